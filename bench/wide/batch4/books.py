"""Jobs of finance, treasury and customer care."""

import bisect
import heapq
from collections import Counter, defaultdict
from decimal import ROUND_HALF_UP, Decimal
from typing import NamedTuple

CENT = Decimal("0.01")
SIGN = {"deposit": 1, "refund": 1, "purchase": -1, "withdrawal": -1, "transfer": -1}


def is_sale(payment):
    return payment.kind == "purchase" and payment.status == "approved"


def fee_cap_rebate(payments, start, end, cap_cents):
    """What we would hand back in each market if fees were capped."""
    cap = Decimal(cap_cents) / 100
    rebate = defaultdict(Decimal)
    for payment in payments:
        if payment.fee is not None and payment.fee > cap and start <= payment.ts < end:
            rebate[payment.country] += payment.fee - cap
    return {country: x.quantize(CENT, ROUND_HALF_UP) for country, x in rebate.items()}


def rolling_reserve(payments, start, end, percent_by_mcc):
    """Money held back from merchants in risky trades, rounded payment by payment."""
    held = defaultdict(Decimal)
    for payment in payments:
        percent = percent_by_mcc.get(payment.mcc)
        if percent and is_sale(payment) and start <= payment.ts < end:
            reserve = (payment.amount * percent / 100).quantize(CENT, rounding=ROUND_HALF_UP)
            held[payment.mcc, payment.currency] += reserve
    return dict(held)


def interest_accrual(payments, start, end, annual_rate):
    """Interest owed on the month's average balance, where that is positive."""
    days = (end - start).days
    dollar_days = {}
    for payment in payments:
        if payment.status != "approved" or payment.ts >= end:
            continue
        held_for = min((end.date() - payment.ts.date()).days, days)
        key = (payment.home_country, payment.account)
        movement = SIGN[payment.kind] * payment.amount_usd
        dollar_days[key] = dollar_days.get(key, 0.0) + movement * held_for
    owed = defaultdict(float)
    for (market, _account), total in dollar_days.items():
        owed[market] += max(total, 0.0) * annual_rate / 365
    return dict(owed)


def implied_exchange_rates(payments, start, end, min_usd):
    book = {}
    for payment in payments:
        if payment.currency == "USD" or payment.amount_usd < min_usd:
            continue
        if not (start <= payment.ts < end):
            continue
        rate = float(payment.amount) / payment.amount_usd
        try:
            line = book[payment.currency]
        except KeyError:
            line = book[payment.currency] = dict(low=rate, high=rate, local=Decimal(0), usd=0.0)
        line["low"] = min(line["low"], rate)
        line["high"] = max(line["high"], rate)
        line["local"] += payment.amount
        line["usd"] += payment.amount_usd
    return {c: (x["low"], float(x["local"]) / x["usd"], x["high"]) for c, x in book.items()}


def price_endings(payments, currency, since):
    endings = Counter(
        int(p.amount % 1 * 100)
        for p in payments
        if p.currency == currency and is_sale(p) and p.ts >= since
    )
    return sorted(endings.items(), key=lambda pair: (-pair[1], pair[0]))[:15]


def loyalty_tier_moves(payments, review_date, thresholds, bonus_mccs):
    """How many members move between tiers from one period to the next."""
    tiers = ("blue", "silver", "gold", "platinum")
    points = defaultdict(lambda: [0, 0])
    for payment in filter(is_sale, payments):
        earned = int(payment.amount_usd) * (3 if payment.mcc in bonus_mccs else 1)
        points[payment.account][1 if payment.ts >= review_date else 0] += earned

    def tier(total):
        return tiers[bisect.bisect_right(thresholds, total)]

    return dict(Counter((tier(before), tier(after)) for before, after in points.values()))


def league_table(payments, month, size):
    """The busiest merchants of a month, with their places in the month before."""
    sales = {month: Counter(), month - 1: Counter()}
    for payment in payments:
        if payment.ts.month in sales and is_sale(payment):
            sales[payment.ts.month][payment.merchant] += 1

    def places(counts):
        ordered = sorted(counts, key=lambda name: (-counts[name], name))
        return {name: place for place, name in enumerate(ordered, start=1)}

    now, before = places(sales[month]), places(sales[month - 1])
    return [(now[name], name, sales[month][name], before.get(name)) for name in list(now)[:size]]


class Expense(NamedTuple):
    txn_id: int
    day: str
    payee: str
    amount: str
    card: str


def expense_claim_lines(payments, account, start, end, mccs):
    return [
        Expense(
            p.txn_id,
            f"{p.ts:%d/%m/%Y}",
            p.descriptor[:22].strip(),
            f"{p.amount:,.2f} {p.currency}",
            "*" + p.card[-4:],
        )
        for p in payments
        if p.account == account and p.mcc in mccs and start <= p.ts < end and is_sale(p)
    ]


def steepest_fees(payments, start, end, min_usd, count):
    """The fees that are largest for the size of the payment, for the conduct review."""
    charged = (p for p in payments if p.fee and p.amount_usd >= min_usd and start <= p.ts < end)
    worst = heapq.nlargest(count, charged, key=lambda p: (float(p.fee) / p.amount_usd, p.txn_id))
    return [(p.txn_id, p.account, p.ts, p.kind, p.amount_usd, p.fee) for p in worst]


def goodwill_credits(payments, start, end, slow_ms, credit, budget):
    """One credit for each customer who was declined slowly, earliest first, while money lasts."""
    first_hit = {}
    for payment in payments:
        if (
            payment.status == "declined"
            and payment.latency_ms >= slow_ms
            and start <= payment.ts < end
        ):
            first_hit.setdefault(payment.account, payment)
    credits = []
    for payment in sorted(first_hit.values(), key=lambda p: (p.ts, p.account)):
        if budget < credit:
            break
        budget -= credit
        credits.append((payment.account, payment.ts, payment.decline_reason, budget))
    return credits
