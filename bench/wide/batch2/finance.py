"""Jobs of the finance team."""

import statistics
from collections import defaultdict
from dataclasses import dataclass
from datetime import timedelta
from decimal import ROUND_HALF_UP, Decimal
from zoneinfo import ZoneInfo

CENT = Decimal("0.01")
CREDITS = ("deposit", "refund")


@dataclass
class Settlement:
    sales: Decimal = Decimal(0)
    refunds: Decimal = Decimal(0)
    count: int = 0


def trial_balance(payments, since, until):
    ledger = defaultdict(lambda: {"debit": Decimal(0), "credit": Decimal(0)})
    for p in payments:
        if p.status == "approved" and since <= p.ts < until:
            side = "credit" if p.kind in CREDITS else "debit"
            ledger[p.currency][side] += p.amount
    return dict(ledger)


def fees_by_business_day(payments, zone, since, until):
    tz = ZoneInfo(zone)
    days = defaultdict(Decimal)
    for p in payments:
        if p.fee is not None and since <= p.ts < until:
            days[p.ts.astimezone(tz).strftime("%Y-%m-%d")] += p.fee
    return sorted(days.items())


def merchant_settlement(payments, merchant, since, until):
    book = {}
    for p in payments:
        if p.merchant != merchant or p.status != "approved":
            continue
        if not since <= p.ts < until:
            continue
        if p.currency not in book:
            book[p.currency] = Settlement()
        line = book[p.currency]
        line.count += 1
        if p.kind == "refund":
            line.refunds += p.amount
        else:
            line.sales += p.amount
    return book


def cross_border_markup(payments, basis_points, since, until):
    rate = Decimal(basis_points) / 10000
    earned = defaultdict(Decimal)
    for p in payments:
        if p.country != p.home_country and p.status == "approved" and since <= p.ts < until:
            earned[p.home_country, p.currency] += (p.amount * rate).quantize(CENT, ROUND_HALF_UP)
    return dict(earned)


def fee_concentration(payments, since, tops):
    """The share of fees that the best accounts bring in."""
    by_account = defaultdict(float)
    for p in payments:
        if p.fee and p.ts >= since:
            by_account[p.account] += float(p.fee)
    ranked = sorted(by_account.values(), reverse=True)
    total = sum(ranked)
    return {n: sum(ranked[:n]) / total for n in tops}


def ticket_size_by_category(payments, since, until):
    tickets = defaultdict(list)
    for p in payments:
        if p.kind == "purchase" and since <= p.ts < until:
            tickets[p.mcc].append(p.amount_usd)
    return {
        mcc: (len(values), statistics.fmean(values), statistics.median(values))
        for mcc, values in sorted(tickets.items())
    }


def merchants_losing_volume(payments, until, days):
    middle = until - timedelta(days=days)
    start = middle - timedelta(days=days)
    before, after = defaultdict(float), defaultdict(float)
    for p in payments:
        if p.kind == "purchase" and p.status == "approved":
            if start <= p.ts < middle:
                before[p.merchant] += p.amount_usd
            elif middle <= p.ts < until:
                after[p.merchant] += p.amount_usd
    changes = [(round(after[m] - usd, 2), m) for m, usd in before.items()]
    return sorted(changes)[:30]


def account_statement(payments, account, since):
    balances = defaultdict(Decimal)
    lines = []
    for p in payments:
        if p.account == account and p.status == "approved":
            balances[p.currency] += p.amount if p.kind in CREDITS else -p.amount
            if p.ts >= since:
                lines.append((p.ts, p.descriptor, p.amount, p.currency, balances[p.currency]))
    return lines[:1000]


def refunds_without_purchase(payments, since):
    bought = set()
    orphans = defaultdict(lambda: [0, 0.0])
    for p in payments:
        if p.status != "approved":
            continue
        if p.kind == "purchase":
            bought.add((p.account, p.merchant))
        elif p.kind == "refund" and p.ts >= since and (p.account, p.merchant) not in bought:
            orphans[p.mcc][0] += 1
            orphans[p.mcc][1] += p.amount_usd
    return dict(orphans)


def audit_sample(payments, modulus, remainder, min_usd):
    step = modulus * max(1, len(payments) // 1_000_000)
    sample = [p for p in payments if p.txn_id % step == remainder and p.amount_usd >= min_usd]
    return [(p.txn_id, p.account, p.ts, p.kind, p.amount, p.currency) for p in sample]
