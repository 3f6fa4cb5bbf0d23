from collections import defaultdict, namedtuple
from decimal import Decimal

Line = namedtuple("Line", "volume fees spread", defaults=[Decimal(0)] * 3)


def job(records):
    book = defaultdict(Line)
    for t in records:
        amount = Decimal(str(t.amount))
        key = f"{t.origin}>{t.destination}"
        old = book[key]
        book[key] = Line(
            old.volume + amount, old.fees + t.fee, old.spread + amount * t.margin_bps / 10000
        )
    return [
        (corridor, line.volume, round(100 * (line.fees + line.spread) / line.volume, 2))
        for corridor, line in sorted(book.items(), key=lambda kv: -kv[1].volume)
    ]
