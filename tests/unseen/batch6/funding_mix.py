from collections import defaultdict
from dataclasses import asdict, dataclass
from decimal import Decimal


@dataclass
class Line:
    transfers: int = 0
    failed: int = 0
    fees: Decimal = Decimal("0")
    largest: float = 0.0


def job(records):
    lines = defaultdict(Line)
    for t in records:
        line = lines[t.funding]
        line.transfers += 1
        if t.status == "completed":
            line.fees += t.fee
            line.largest = max(line.largest, t.amount)
        else:
            line.failed += 1
    return {name: asdict(lines[name]) for name in sorted(lines)}
