"""The numbers on the walls."""

from collections import Counter, defaultdict
from datetime import timedelta
from bisect import bisect_right
from zoneinfo import ZoneInfo


def headline_kpis(table, since, until):
    attempts = approved = 0
    volume = fraud = 0.0
    for p in table:
        if p.ts < since or p.ts >= until:
            continue
        attempts += 1
        if p.status == "approved":
            approved += 1
            volume += p.amount_usd
            if p.is_fraud:
                fraud += p.amount_usd
    return {
        "attempts": attempts,
        "approval_rate": approved / attempts,
        "volume": round(volume, 2),
        "avg_ticket": volume / approved,
        "fraud_bps": fraud / volume * 1e4,
    }


def daily_volume(table, since):
    days = defaultdict(lambda: {"count": 0, "usd": 0.0})
    for p in table:
        if p.status == "approved" and p.ts >= since:
            day = days[p.ts.strftime("%Y-%m-%d")]
            day["count"] += 1
            day["usd"] += p.amount_usd
    return dict(sorted(days.items()))


def approval_by_country_and_channel(table, since, until):
    seen = Counter()
    ok = Counter()
    for p in table:
        if since <= p.ts < until:
            key = (p.country, p.channel)
            seen[key] += 1
            ok[key] += p.status == "approved"
    return [(*key, seen[key], 100 * ok[key] / seen[key]) for key in sorted(seen)]


def decline_reasons(table, channel, since):
    return Counter(
        p.decline_reason
        for p in table
        if p.status == "declined" and p.channel == channel and p.ts >= since
    ).most_common()


def local_time_heatmap(table, country, zone):
    tz = ZoneInfo(zone)
    grid = [[0] * 24 for _ in range(7)]
    for p in table:
        if p.country == country and p.kind == "purchase":
            local = p.ts.astimezone(tz)
            grid[local.weekday()][local.hour] += 1
    return grid


def ticket_size_histogram(table, edges):
    counts = [0] * (len(edges) + 1)
    for p in table:
        counts[bisect_right(edges, p.amount_usd)] += 1
    return counts


def top_merchants(table, since, until, n):
    sales = Counter()
    for p in table:
        if p.kind == "purchase" and p.status == "approved" and since <= p.ts < until:
            sales[p.merchant] += p.amount_usd
    return [(merchant, round(usd, 2)) for merchant, usd in sales.most_common(n)]


def daily_active_accounts(table, since, until):
    active = defaultdict(set)
    for p in table:
        if since <= p.ts < until:
            active[p.ts.date()].add(p.account)
    return {day: len(accounts) for day, accounts in sorted(active.items())}


def week_over_week(table, as_of):
    week = timedelta(days=7)

    def spend(start, end):
        totals = defaultdict(float)
        for p in table:
            if start <= p.ts < end and p.mcc is not None and p.status == "approved":
                totals[p.mcc] += p.amount_usd
        return totals

    this = spend(as_of - week, as_of)
    last = spend(as_of - 2 * week, as_of - week)
    return [
        (mcc, this[mcc], last[mcc], this[mcc] / last[mcc]) for mcc in sorted(this) if mcc in last
    ]
