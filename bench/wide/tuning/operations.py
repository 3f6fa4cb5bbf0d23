"""Platform health and data quality."""

import heapq
import math
import statistics
from collections import Counter, defaultdict


def percentile(ordered, pct):
    return ordered[(len(ordered) - 1) * pct // 100]


def latency_percentiles(table, since, until):
    samples = defaultdict(list)
    for row in table:
        if since <= row.ts < until:
            samples[row.channel].append(row.latency_ms)
    report = {}
    for channel, values in samples.items():
        values.sort()
        report[channel] = [percentile(values, pct) for pct in (50, 95, 99)]
    return report


def sla_by_week(table, target_ms):
    total = Counter()
    late = Counter()
    for row in table:
        week = row.ts.isocalendar().week
        total[week] += 1
        if row.latency_ms > target_ms:
            late[week] += 1
    return [(week, total[week], 100 * (1 - late[week] / total[week])) for week in sorted(total)]


def slowest_authorisations(table, n, since):
    slow = heapq.nlargest(
        n, (row for row in table if row.ts >= since), key=lambda row: (row.latency_ms, row.txn_id)
    )
    return [(row.txn_id, row.ts, row.channel, row.country, row.latency_ms) for row in slow]


def peak_throughput(table, since, until):
    per_minute = Counter(
        row.ts.replace(second=0, microsecond=0) for row in table if since <= row.ts < until
    )
    busiest = sorted(per_minute.items(), key=lambda kv: (-kv[1], kv[0]))[:10]
    return [(minute, n / 60) for minute, n in busiest]


def abnormal_decline_hours(table, country, z):
    hours = defaultdict(lambda: [0, 0])
    for row in table:
        if row.country == country:
            cell = hours[row.ts.date(), row.ts.hour]
            cell[0] += 1
            cell[1] += row.status == "declined"
    rates = {hour: bad / n for hour, (n, bad) in hours.items()}
    limit = statistics.mean(rates.values()) + z * statistics.stdev(rates.values())
    return sorted((day, hour, rate) for (day, hour), rate in rates.items() if rate > limit)


def missing_values(table, columns):
    missing = dict.fromkeys(columns, 0)
    for row in table:
        for column in columns:
            if getattr(row, column) is None:
                missing[column] += 1
    return {column: n / len(table) for column, n in missing.items()}


CHECKS = [
    ("declined without a reason", lambda r: r.status == "declined" and r.decline_reason is None),
    ("fee on a failed payment", lambda r: r.fee is not None and r.status != "approved"),
    ("transfer to self", lambda r: r.counterparty == r.account),
    ("online without a device", lambda r: r.channel in {"web", "app"} and not r.device),
    ("not scored", lambda r: r.risk_score is None and r.status == "approved"),
    ("descriptor too long", lambda r: len(r.descriptor) > 32),
]


def data_quality_checks(table, since):
    failures = {name: 0 for name, _ in CHECKS}
    for row in table:
        if row.ts >= since:
            for name, failed in CHECKS:
                if failed(row):
                    failures[name] += 1
    return failures


def duplicate_transaction_ids(table, since, until):
    seen = set()
    checked = duplicates = 0
    for row in table:
        if since <= row.ts < until:
            checked += 1
            if row.txn_id in seen:
                duplicates += 1
            seen.add(row.txn_id)
    return {"checked": checked, "duplicates": duplicates}


def cash_demand_grid(table, cell_degrees, since):
    """Where to put the cash: withdrawals on a grid over the map."""
    demand = defaultdict(float)
    for row in table:
        if row.kind == "withdrawal" and row.status == "approved" and row.ts >= since:
            cell = math.floor(row.lat / cell_degrees), math.floor(row.lon / cell_degrees)
            demand[cell] += row.amount_usd
    top = heapq.nlargest(50, ((round(usd, 2), cell) for cell, usd in demand.items()))
    return [(y * cell_degrees, x * cell_degrees, usd) for usd, (y, x) in top]
