"""The monthly close, and the board pack."""

import random
from collections import Counter, defaultdict
from dataclasses import dataclass
from decimal import ROUND_HALF_UP, Decimal

from wide.batch7 import constants as c
from wide.batch7 import frames, predicates, stats, util
from wide.batch7.models import Position
from wide.batch7.reports import Count, Pivot, Report, Sum


@dataclass(frozen=True)
class Tariff:
    rate: Decimal
    fixed: Decimal

    def charge(self, amount: Decimal) -> Decimal:
        return (amount * self.rate + self.fixed).quantize(c.CENT, rounding=ROUND_HALF_UP)


TARIFFS = {
    "present": Tariff(Decimal("0.0115"), Decimal("0.05")),
    "remote": Tariff(Decimal("0.0180"), Decimal("0.10")),
    "restricted": Tariff(Decimal("0.0295"), Decimal("0.25")),
}


class MerchantLedger:
    """What we owe one merchant, in dollars."""

    def __init__(self) -> None:
        self.sales = self.refunds = self.fees = c.ZERO

    def post(self, p) -> None:
        usd = Decimal(str(p.amount_usd))
        if p.kind == c.Kind.REFUND:
            self.refunds += usd
        else:
            self.sales += usd
            self.fees += p.fee or c.ZERO

    @property
    def payable(self) -> Decimal:
        return self.sales - self.refunds - self.fees


def booked_in(payments, year: int, month: int):
    """The approved payments of one accounting period."""
    in_period = predicates.between(*util.month_bounds(year, month))
    return frames.where(payments, predicates.all_of(in_period, predicates.is_approved))


def fee_revenue_by_sector(payments) -> dict:
    table = Pivot(zero=c.ZERO)
    for p in payments:
        if p.fee is not None:
            line = "cash" if p.mcc is None else util.sector(p.mcc)
            table.add(line, util.month_label(p.ts), p.fee)
    return table.to_dict()


def currency_position(payments, year: int, month: int) -> dict:
    book = defaultdict(Position)
    for p in booked_in(payments, year, month):
        match p.kind:
            case c.Kind.DEPOSIT | c.Kind.REFUND:
                book[p.currency].credits += p.amount
            case c.Kind.PURCHASE | c.Kind.WITHDRAWAL:
                book[p.currency].debits += p.amount
            case _:
                pass  # Transfers stay on our books.
    return {ccy: (pos.credits, pos.debits, pos.net) for ccy, pos in sorted(book.items())}


def merchant_payables(payments, year: int, month: int, n: int = 30) -> list:
    ledgers = defaultdict(MerchantLedger)
    for p in booked_in(payments, year, month):
        if p.merchant is not None:
            ledgers[p.merchant].post(p)
    ranked = sorted(ledgers.items(), key=lambda item: (-item[1].payable, item[0]))
    return [(name, x.sales, x.refunds, x.fees, x.payable) for name, x in ranked[:n]]


def _tier(p) -> str:
    if predicates.is_high_risk_merchant(p):
        return "restricted"
    return "remote" if predicates.is_remote(p) else "present"


def interchange_accrual(payments, year: int, month: int, currency: str) -> dict:
    accrued = dict.fromkeys(TARIFFS, c.ZERO)
    for p in booked_in(payments, year, month):
        if p.kind == c.Kind.PURCHASE and p.currency == currency:
            tier = _tier(p)
            accrued[tier] += TARIFFS[tier].charge(p.amount)
    return accrued


def cross_border_corridors(payments, since) -> list:
    rows = (
        Report("home_country", "country")
        .where(predicates.is_abroad)
        .where(predicates.is_sale)
        .where(lambda p: p.ts >= since)
        .measure(sales=Count(), usd=Sum("amount_usd"), fees=Sum("fee"))
        .run(payments)
    )
    return sorted(rows, key=lambda row: -row["sales"])[:20]


def unmatched_refunds(payments, since) -> dict:
    """By sector: refunds, and those with no earlier sale to that account by that merchant."""
    result = defaultdict(stats.Rate)
    sold = set()
    for p in frames.where(payments, predicates.is_approved):
        if p.kind == c.Kind.PURCHASE:
            sold.add((p.account, p.merchant))
        elif p.kind == c.Kind.REFUND and p.ts >= since:
            result[util.sector(p.mcc)].observe((p.account, p.merchant) not in sold)
    return {name: (rate.total, rate.hits) for name, rate in result.items()}


def cohort_retention(payments, home_country: str) -> dict:
    """Accounts that bought in each month, by the month of their first sale."""
    triangle = Pivot()
    for _, rows in frames.by_account(payments):
        months = {
            util.month_label(p.ts)
            for p in rows
            if p.home_country == home_country and predicates.is_sale(p)
        }
        for month in months:
            triangle.add(min(months), month)
    return triangle.to_dict()


def spend_concentration(payments, year: int, month: int) -> dict:
    spend = Counter()
    for p in booked_in(payments, year, month):
        if p.kind == c.Kind.PURCHASE:
            spend[p.account] += p.amount_usd
    amounts = sorted(spend.values(), reverse=True)
    top = amounts[: max(len(amounts) // 100, 1)]
    return {
        "accounts": len(amounts),
        "gini": stats.gini(amounts),
        "top_1_percent": sum(top) / sum(amounts),
    }


def _merchant_sales(payments, year: int, month: int) -> dict:
    sales = frames.where(booked_in(payments, year, month), predicates.is_sale)
    return frames.sum_by(sales, lambda p: p.merchant, lambda p: util.cents(p.amount_usd))


def merchant_movers(payments, year: int, month: int) -> list:
    now = _merchant_sales(payments, year, month)
    before = _merchant_sales(payments, *((year, month - 1) if month > 1 else (year - 1, 12)))
    change = {m: abs(now.get(m, 0) - before.get(m, 0)) for m in now.keys() | before.keys()}
    return [
        (m, before.get(m, 0) / 100, now.get(m, 0) / 100) for m, _ in frames.top_items(change, 20)
    ]


def audit_sample(payments, year: int, month: int, size: int, seed: int) -> list:
    """A reservoir sample that the auditors can reproduce from the seed."""
    rng = random.Random(seed)
    sample = []
    for seen, p in enumerate(booked_in(payments, year, month)):
        if seen < size:
            sample.append((p.txn_id, p.amount, p.currency))
        elif (slot := rng.randrange(seen + 1)) < size:
            sample[slot] = (p.txn_id, p.amount, p.currency)
    return sorted(sample)


def payout_batches(payments, year: int, month: int, cap_usd: int) -> dict:
    """The bank caps each file. Fills files in table order, and opens another when one is full."""
    cap = cap_usd * 100
    files = filled = longest = lines = 0
    for p in booked_in(payments, year, month):
        if p.kind != c.Kind.TRANSFER:
            continue
        amount = util.cents(p.amount_usd)
        if not files or filled + amount > cap:
            files += 1
            filled = lines = 0
        filled += amount
        lines += 1
        longest = max(longest, lines)
    return {"files": files, "most_lines": longest, "last_file_usd": filled / 100}
