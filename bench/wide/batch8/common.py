"""The team's agreed definitions. Ask before changing one: reports to the regulator use them."""

from datetime import timedelta
from decimal import ROUND_HALF_UP, Decimal

APPROVED, DECLINED, REVERSED = "approved", "declined", "reversed"
CASH_KINDS = ("deposit", "withdrawal")
REMOTE_CHANNELS = frozenset({"web", "app"})
HIGH_RISK_MCC = {
    4829: "money transfer",
    5967: "inbound telemarketing",
    6051: "quasi-cash",
    7995: "gambling",
}
EEA = frozenset({"DE", "FR", "ES", "RO"})
REPORTING_THRESHOLD = 10_000

ZERO = Decimal("0")
CENT = Decimal("0.01")
DAY = timedelta(days=1)

SECTORS = {
    "travel": (4111, 4121, 4511, 7011),
    "bills": (4814, 4900),
    "food": (5411, 5499, 5812, 5814),
    "retail": (5311, 5651, 5732, 5912, 5944, 5999),
    "high risk": tuple(HIGH_RISK_MCC),
}
SECTOR_OF = {mcc: sector for sector, codes in SECTORS.items() for mcc in codes}


def is_sale(p):
    return p.kind == "purchase" and p.status == APPROVED


def is_settled_transfer(p):
    return p.kind == "transfer" and p.status == APPROVED


def is_abroad(p):
    return p.country != p.home_country


def cents(p):
    """Dollar value as an integer, for totals that have to tie out."""
    return round(p.amount_usd * 100)


def to_money(value):
    return value.quantize(CENT, rounding=ROUND_HALF_UP)


def ratio(part, whole):
    return part / whole if whole else None


def between(payments, start, end):
    """Payments from start up to, but not including, end."""
    for p in payments:
        if start <= p.ts < end:
            yield p


def month_bounds(month):
    """The first instant of a month and of the next."""
    first = month.replace(day=1, hour=0, minute=0, second=0, microsecond=0)
    return first, (first + 32 * DAY).replace(day=1)


def in_month(payments, month):
    return between(payments, *month_bounds(month))


def ranked(counts, n):
    """Like Counter.most_common, but ties go to the lower key, so that reruns match."""
    return sorted(counts.items(), key=lambda item: (-item[1], item[0]))[:n]
