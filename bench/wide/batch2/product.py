"""Jobs of the operations and product teams."""

from bisect import bisect_left
from collections import Counter, defaultdict
from datetime import timedelta
from itertools import groupby, pairwise
from operator import attrgetter

PROCESSORS = [("SQ *", "Square"), ("PAYPAL *", "PayPal"), ("TST* ", "Toast"), ("SP ", "Shopify")]


def percentile(ordered, pct):
    return ordered[(len(ordered) * pct + 99) // 100 - 1]


def processor_of(descriptor):
    for prefix, name in PROCESSORS:
        if descriptor.startswith(prefix):
            return name
    return "direct"


def latency_tail_by_route(table, since, until):
    samples = defaultdict(list)
    for row in table:
        if since <= row.ts < until:
            samples[f"{row.country}/{row.channel}"].append(row.latency_ms)
    report = {}
    for route, values in samples.items():
        values.sort()
        report[route] = [percentile(values, pct) for pct in (50, 95, 99)]
    return report


def merchant_hourly_health(table, merchant, since, until):
    hours = defaultdict(Counter)
    for row in table:
        if row.merchant == merchant and since <= row.ts < until:
            hour = row.ts.replace(minute=0, second=0, microsecond=0)
            hours[hour][row.status] += 1
    return [(h, c.total(), c["declined"] / c.total()) for h, c in sorted(hours.items())]


def decline_reason_mix(table, country, since):
    return Counter(
        (row.channel, row.decline_reason)
        for row in table
        if row.status == "declined" and row.country == country and row.ts >= since
    )


def weekly_actives(table, channel):
    active = defaultdict(set)
    for row in table:
        if row.channel == channel and row.status == "approved":
            active[row.ts.isocalendar().week].add(row.account)
    return {week: len(accounts) for week, accounts in sorted(active.items())}


def category_retention(table, mcc):
    months = defaultdict(set)
    for row in table:
        if row.mcc == mcc:
            months[row.account].add(row.ts.month)
    grid = Counter()
    for active in months.values():
        cohort = min(active)
        for month in active:
            grid[cohort, month - cohort] += 1
    return dict(sorted(grid.items()))


def processor_scoreboard(table, since, until):
    attempts, approved, volume = Counter(), Counter(), Counter()
    for row in table:
        if row.kind == "purchase" and since <= row.ts < until:
            name = processor_of(row.descriptor)
            attempts[name] += 1
            if row.status == "approved":
                approved[name] += 1
                volume[name] += row.amount_usd
    return [(name, n, approved[name] / n, volume[name]) for name, n in sorted(attempts.items())]


def retry_outcomes(table, minutes):
    patience = timedelta(minutes=minutes)
    outcomes = Counter()
    for _, history in groupby(table, attrgetter("account")):
        for first, second in pairwise(history):
            if first.status == "declined" and second.ts - first.ts <= patience:
                outcomes[first.decline_reason, second.status] += 1
    return outcomes


def approval_by_amount_band(table, edges, channel):
    total = [0] * (len(edges) + 1)
    ok = [0] * (len(edges) + 1)
    for row in table:
        if row.channel == channel:
            i = bisect_left(edges, row.amount_usd)
            total[i] += 1
            ok[i] += row.status == "approved"
    return [(i, n, ok[i] / n) for i, n in enumerate(total) if n]


def shoppers_also_visit(table, merchant, since):
    overlap = Counter()
    for _, history in groupby(table, attrgetter("account")):
        shops = {row.merchant for row in history if row.merchant and row.ts >= since}
        if merchant in shops:
            overlap.update(shops - {merchant})
    return sorted(overlap.items(), key=lambda kv: (-kv[1], kv[0]))[:25]


def find_customer_charge(table, text, low, high):
    # Support knows a word on the statement and roughly the amount.
    matches = []
    for row in table:
        if low <= row.amount_usd <= high and text.lower() in row.descriptor.lower():
            matches.append((row.ts, row.txn_id, row.account, row.descriptor, row.status))
    matches.sort(reverse=True)
    return matches[:50]
