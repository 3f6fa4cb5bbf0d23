"""Anti-money-laundering scenarios."""

import heapq
from collections import Counter, defaultdict, deque
from dataclasses import dataclass
from datetime import timedelta
from decimal import Decimal
from itertools import groupby
from operator import attrgetter

REPORTING_LIMIT = 10_000
CASH = ("deposit", "withdrawal")


def structuring(table, floor, days):
    """Accounts with repeated amounts just under the reporting limit."""
    alerts = []
    near = (t for t in table if floor <= t.amount < REPORTING_LIMIT and t.kind != "purchase")
    for account, txns in groupby(near, attrgetter("account")):
        window = deque()
        worst = 0
        for t in txns:
            window.append(t.ts)
            while window[0] < t.ts - timedelta(days=days):
                window.popleft()
            worst = max(worst, len(window))
        if worst >= 2:
            alerts.append((account, worst))
    alerts.sort(key=lambda a: (-a[1], a[0]))
    return alerts[:500]


def daily_cash_reports(table, since, until, threshold):
    cash = defaultdict(float)
    for t in table:
        if t.kind in CASH and t.status == "approved" and since <= t.ts < until:
            cash[(t.account, t.ts.date())] += t.amount_usd
    due = [(round(usd, 2), acct, day) for (acct, day), usd in cash.items() if usd > threshold]
    return sorted(due, reverse=True)[:1000]


def rapid_movement(table, hours, min_usd):
    # money in, and most of it straight out again
    cases = []
    deposit = None
    for t in table:
        if t.status != "approved":
            continue
        if t.kind == "deposit":
            deposit = t
        elif t.kind in ("transfer", "withdrawal") and deposit and deposit.account == t.account:
            quick = t.ts - deposit.ts < timedelta(hours=hours)
            similar = 0.8 * deposit.amount_usd <= t.amount_usd <= deposit.amount_usd
            if quick and similar and deposit.amount_usd >= min_usd:
                cases.append((t.amount_usd, t.txn_id, t.account, deposit.txn_id))
    return heapq.nlargest(100, cases)


@dataclass
class Flow:
    received: float = 0.0
    sent: float = 0.0
    credits: int = 0


def pass_through_accounts(table, min_usd, tolerance):
    flows = defaultdict(Flow)
    for t in table:
        if t.kind == "transfer" and t.status == "approved":
            flows[t.account].sent += t.amount_usd
            flows[t.counterparty].received += t.amount_usd
            flows[t.counterparty].credits += 1
    mules = [
        (account, round(f.received, 2), round(f.sent, 2), f.credits)
        for account, f in flows.items()
        if f.received >= min_usd and abs(f.sent / f.received - 1) < tolerance
    ]
    return sorted(mules, key=lambda m: (-m[1], m[0]))[:100]


def round_amount_share(table, multiple):
    step = Decimal(multiple)
    total, rounded = Counter(), Counter()
    for t in table:
        total[t.kind, t.currency] += 1
        if t.amount % step == 0:
            rounded[t.kind, t.currency] += 1
    return {key: rounded[key] / n for key, n in total.items()}


def high_risk_corridors(table, countries, since, until):
    corridors = {}
    for t in table:
        if t.country in countries and t.country != t.home_country and since <= t.ts < until:
            name = f"{t.home_country}->{t.country}"
            n, usd, biggest = corridors.get(name, (0, 0.0, 0.0))
            corridors[name] = (n + 1, usd + t.amount_usd, max(biggest, t.amount_usd))
    return corridors


def benford_test(table, kind, currency):
    digits = Counter(
        str(t.amount)[0]
        for t in table
        if t.kind == kind and t.currency == currency and t.amount >= 1
    )
    n = sum(digits.values())
    return [(int(d), count, count / n) for d, count in sorted(digits.items())]


def dormant_then_active(table, quiet_days, min_usd):
    woke = []
    last_account = last_ts = None
    for t in table:
        if t.account == last_account:
            gap = (t.ts - last_ts).days
            if gap >= quiet_days and t.amount_usd >= min_usd:
                woke.append(
                    {"account": t.account, "txn": t.txn_id, "gap": gap, "usd": t.amount_usd}
                )
        last_account, last_ts = t.account, t.ts
    woke.sort(key=lambda w: (-w["usd"], w["txn"]))
    return woke[:250]


def customer_risk_rating(table, risky_mccs, cash_limit):
    """The periodic review: points for each risk factor, then customers per band."""

    def rate(txns):
        points = 0
        if sum(t.amount_usd for t in txns if t.kind in CASH) > cash_limit:
            points += 3
        if any(t.mcc in risky_mccs for t in txns):
            points += 1
        if len({t.country for t in txns}) >= 4:
            points += 2
        if max(t.amount_usd for t in txns) > 5000:
            points += 2
        return "high" if points >= 5 else "medium" if points >= 3 else "low"

    bands = Counter()
    for _, group in groupby(table, key=attrgetter("account")):
        txns = list(group)
        bands[txns[0].home_country, rate(txns)] += 1
    return sorted(bands.items())
