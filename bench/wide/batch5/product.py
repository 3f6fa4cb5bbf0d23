"""Product dashboards."""

import math
from collections import Counter, defaultdict


def approval_dashboard(payments, since):
    attempts = Counter()
    approved = Counter()
    for p in payments:
        if p.ts < since:
            continue
        segment = (p.channel, "domestic" if p.country == p.home_country else "abroad")
        attempts[segment] += 1
        approved[segment] += p.status == "approved"
    return {segment: (n, 100 * approved[segment] / n) for segment, n in attempts.items()}


def percentile(ordered, pct):
    return ordered[math.ceil(len(ordered) * pct / 100) - 1]


def checkout_latency(payments, start, end):
    samples = defaultdict(list)
    for p in payments:
        if start <= p.ts < end:
            samples[p.channel].append(p.latency_ms)
    report = {}
    for channel, values in samples.items():
        values.sort()
        report[channel] = {f"p{q}": percentile(values, q) for q in (50, 95, 99)}
    return report


def daily_active_users(payments, channel, since):
    active = defaultdict(set)
    for p in payments:
        if p.channel == channel and p.ts >= since:
            active[p.ts.date().isoformat()].add(p.account)
    return {day: len(users) for day, users in sorted(active.items())}


def cohort_retention(payments, channel):
    months_active = defaultdict(set)
    for p in payments:
        if p.channel == channel and p.status == "approved":
            months_active[p.account].add(p.ts.month)
    triangle = Counter()
    for months in months_active.values():
        cohort = min(months)
        triangle.update((cohort, m - cohort) for m in months)
    return {key: (n, n / triangle[key[0], 0]) for key, n in triangle.items()}


def weekly_heatmap(payments, mcc):
    grid = [[0] * 24 for _ in range(7)]
    for p in payments:
        if p.mcc == mcc and p.kind == "purchase":
            grid[p.ts.weekday()][p.ts.hour] += 1
    return grid


def facilitator(descriptor):
    if descriptor.startswith("SQ *"):
        return "Square"
    elif descriptor.startswith("PAYPAL *"):
        return "PayPal"
    elif descriptor.startswith("TST*"):
        return "Toast"
    elif descriptor.startswith("SP "):
        return "Shopify"
    return "direct"


def facilitator_share(payments, country, since):
    counts = Counter(
        facilitator(p.descriptor)
        for p in payments
        if p.kind == "purchase" and p.country == country and p.ts >= since
    )
    total = sum(counts.values())
    return [(name, n, n / total) for name, n in counts.most_common()]


def customers_also_shop_at(payments, merchant, since):
    customers = {p.account for p in payments if p.merchant == merchant and p.ts >= since}
    visits = {
        (p.account, p.merchant)
        for p in payments
        if p.account in customers and p.ts >= since and p.merchant not in (None, merchant)
    }
    overlap = Counter(m for _, m in visits)
    return sorted(overlap.items(), key=lambda x: (-x[1], x[0]))[:15]
