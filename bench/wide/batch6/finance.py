"""Treasury, pricing and internal audit."""
import heapq
import statistics
from bisect import bisect_right
from collections import Counter, defaultdict
from decimal import ROUND_HALF_UP, Decimal
from itertools import accumulate

SIGN = {"deposit": 1, "refund": 1, "purchase": -1, "withdrawal": -1, "transfer": -1}


def net_position(payments, start, end):
    position = defaultdict(Decimal)
    for p in payments:
        if start <= p.ts < end and p.status == "approved":
            position[p.currency] += SIGN[p.kind] * p.amount
    return dict(position)


def cash_needed_by_weekday(payments, country):
    daily = defaultdict(float)
    for p in payments:
        if p.kind == "withdrawal" and p.country == country and p.status == "approved":
            daily[p.ts.date()] += p.amount_usd
    weekdays = defaultdict(list)
    for day, total in daily.items():
        weekdays[day.isoweekday()].append(total)
    return {d: (statistics.mean(v), max(v)) for d, v in sorted(weekdays.items())}


def running_fee_income(payments, start, end):
    fees = defaultdict(Decimal)
    for p in payments:
        if p.fee is not None and start <= p.ts < end:
            fees[p.ts.day] += p.fee
    days = sorted(fees)
    return list(zip(days, accumulate(fees[d] for d in days)))


def corridor_volumes(payments, start, end):
    result = {}
    for row in payments:
        if row.ts >= start and row.ts < end:
            if row.country != row.home_country and row.status == "approved":
                key = row.home_country + "->" + row.country
                if key not in result:
                    result[key] = [0, 0]
                result[key][0] = result[key][0] + 1
                result[key][1] = result[key][1] + row.amount_usd
    return result


def reprice_what_if(payments, rate, fixed, since):
    totals = defaultdict(lambda: {"today": Decimal(0), "proposed": Decimal(0)})
    for p in payments:
        if p.kind == "purchase" and p.fee is not None and p.currency == "USD" and p.ts >= since:
            totals[p.mcc]["today"] += p.fee
            totals[p.mcc]["proposed"] += (p.amount * rate + fixed).quantize(
                Decimal("0.01"), ROUND_HALF_UP
            )
    return dict(totals)


def take_rate_by_ticket(payments, channel):
    edges = [5, 10, 25, 50, 100, 250, 1000]
    fees = [0.0] * (len(edges) + 1)
    volume = [0.0] * (len(edges) + 1)
    for p in payments:
        if p.channel == channel and p.fee:
            i = bisect_right(edges, p.amount_usd)
            fees[i] += float(p.fee)
            volume[i] += p.amount_usd
    return [(i, 10000 * f / v) for i, (f, v) in enumerate(zip(fees, volume)) if v]


def first_digit_test(payments, kind, start, end):
    digits = Counter(
        str(p.amount)[0]
        for p in payments
        if p.kind == kind and p.amount >= 1 and start <= p.ts < end
    )
    n = sum(digits.values())
    return {int(d): count / n for d, count in sorted(digits.items())}


def audit_sample(payments, start, end, residue):
    population = (p for p in payments if start <= p.ts < end and p.txn_id % 97 == residue)
    chosen = heapq.nsmallest(60, population, key=lambda p: p.txn_id)
    return [(p.txn_id, p.account, p.kind, p.amount, p.currency) for p in chosen]


def control_totals(payments, start, end):
    checks = dict.fromkeys(
        ["rows", "unscored", "fee_missing", "self_transfer", "fraud_approved"], 0
    )
    for p in payments:
        if not start <= p.ts < end:
            continue
        approved = p.status == "approved"
        checks["rows"] += 1
        if p.risk_score is None:
            checks["unscored"] += 1
        if approved and p.kind in ("purchase", "withdrawal") and p.fee is None:
            checks["fee_missing"] += 1
        if p.counterparty == p.account:
            checks["self_transfer"] += 1
        if approved and p.is_fraud:
            checks["fraud_approved"] += 1
    return checks


def largest_of_the_day(payments, start, end, n):
    rows = (
        (p.amount_usd, p.txn_id, p.account, p.kind, p.country)
        for p in payments
        if start <= p.ts < end and p.status == "approved"
    )
    return heapq.nlargest(n, rows)


def monthly_statement(payments, account):
    months = defaultdict(Decimal)
    for p in payments:
        if p.account == account and p.status == "approved":
            months[p.ts.strftime("%Y-%m"), p.currency] += p.amount * SIGN[p.kind]
    return dict(months)


def daily_limit_replay(payments, limit, since):
    """What a daily limit would have blocked. A blocked payment uses none of the limit."""
    key, used = None, 0.0
    blocked = Counter()
    for p in payments:
        if p.ts < since or p.status != "approved" or SIGN[p.kind] > 0:
            continue
        if (p.account, p.ts.date()) != key:
            key, used = (p.account, p.ts.date()), 0.0
        if used + p.amount_usd > limit:
            blocked[p.kind] += 1
        else:
            used += p.amount_usd
    return blocked
