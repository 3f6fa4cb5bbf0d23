from collections import defaultdict
from decimal import Decimal
from typing import NamedTuple


class Line(NamedTuple):
    gl_code: int
    debit: Decimal
    credit: Decimal


def job(records, currency):
    debits, credits = defaultdict(Decimal), defaultdict(Decimal)
    for e in records:
        if e.currency != currency:
            continue
        side = credits if e.amount > 0 else debits
        side[e.gl_code] += abs(e.amount)
    lines = [Line(code, debits[code], credits[code]) for code in sorted({*debits, *credits})]
    return lines, sum(line.credit - line.debit for line in lines)
