"""Parameters, weights and SQL twins of the jobs in operations.py."""


from wide.job import Job
from wide.tuning import operations as jobs
from wide.tuning._twin_tools import (
    COUNTRIES,
    IN_PERIOD,
    day,
    keyed,
    month,
    period,
    single,
    typed_enums,
)

NULLABLE = ["fee", "merchant", "mcc", "counterparty", "device", "ip", "lat", "risk_score", "memo"]

JOBS = [
    Job(
        jobs.latency_percentiles,
        params=lambda r, f: period(r, f, 1, 31),
        weights=(7, 8, 4),
        large_state=True,
        interactive=True,
        sql=f"""
            SELECT channel, min(ms) FILTER (upto > (n - 1) * 50 // 100),
                min(ms) FILTER (upto > (n - 1) * 95 // 100),
                min(ms) FILTER (upto > (n - 1) * 99 // 100)
            FROM (
                SELECT channel, latency_ms AS ms, sum(count(*)) OVER (PARTITION BY channel) AS n,
                    sum(count(*)) OVER (PARTITION BY channel ORDER BY latency_ms) AS upto
                FROM payments WHERE {IN_PERIOD} GROUP BY 1, 2)
            GROUP BY 1
        """,
        rows=keyed,
    ),
    Job(
        jobs.sla_by_week,
        params=lambda r, f: dict(target_ms=r.randrange(250, 1000, 25)),
        weights=(3, 2, 5),
        large_state=False,
        interactive=True,
        sql="""
            SELECT week(d), sum(n), 100 * (1 - sum(late) / sum(n)) FROM (
                SELECT ts::DATE AS d, count(*) AS n,
                count_if(latency_ms > $target_ms) AS late
                FROM payments GROUP BY 1)
            GROUP BY 1
        """,
    ),
    Job(
        jobs.slowest_authorisations,
        params=lambda r, f: dict(n=r.choice([20, 50, 100]), since=day(r, f, 120, 182)),
        weights=(3, 5, 0.5),
        large_state=False,
        interactive=True,
        sql="""
            SELECT txn_id, ts, channel, country, latency_ms FROM payments WHERE ts >= $since
            ORDER BY latency_ms DESC, txn_id DESC LIMIT $n
        """,
    ),
    Job(
        jobs.peak_throughput,
        params=lambda r, f: period(r, f, 7, 60),
        weights=(2, 3, 2),
        large_state=False,
        interactive=True,
        sql=f"""
            SELECT date_trunc('minute', ts), count(*) / 60 FROM payments WHERE {IN_PERIOD}
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
        """,
    ),
    Job(
        jobs.abnormal_decline_hours,
        params=lambda r, f: dict(country=r.choice(COUNTRIES[:5]), z=r.uniform(2.5, 3.2)),
        weights=(2.5, 5, 0.5),
        large_state=False,
        interactive=True,
        sql="""
            SELECT h::DATE, hour(h), rate FROM (
                SELECT date_trunc('hour', ts) AS h, avg((status = 'declined')::INT) AS rate
                FROM payments WHERE country = $country GROUP BY 1)
            QUALIFY rate > avg(rate) OVER () + $z * stddev(rate) OVER ()
        """,
    ),
    Job(
        jobs.missing_values,
        params=lambda r, f: dict(columns=r.sample(NULLABLE, r.randint(3, 6))),
        weights=(2, 0.5, 2),
        large_state=False,
        interactive=True,
        sql=lambda p: "SELECT "
        + ", ".join(f"1 - count({column}) / count(*)" for column in p["columns"])
        + " FROM payments",
        rows=single,
    ),
    Job(
        jobs.data_quality_checks,
        params=lambda r, f: dict(since=day(r, f, 90, 180)),
        weights=(4, 1, 5),
        large_state=False,
        interactive=True,
        sql="""
            SELECT count_if(status = 'declined' AND decline_reason IS NULL),
                count_if(fee IS NOT NULL AND status <> 'approved'),
                count_if(counterparty = account),
                count_if(channel IN ('web', 'app') AND coalesce(device, '') = ''),
                count_if(risk_score IS NULL AND status = 'approved'),
                count_if(length(descriptor) > 32)
            FROM payments WHERE ts >= $since
        """,
        rows=single,
    ),
    Job(
        jobs.duplicate_transaction_ids,
        params=month,
        weights=(1, 1, 4),
        large_state=True,
        interactive=True,
        sql=f"""
            SELECT count(*), count(*) - count(DISTINCT txn_id) FROM payments WHERE {IN_PERIOD}
        """,
        rows=single,
    ),
    Job(
        jobs.cash_demand_grid,
        params=lambda r, f: dict(cell_degrees=r.choice([0.1, 0.25, 0.5]), since=day(r, f, 60, 160)),
        weights=(1, 0.2, 1),
        large_state=False,
        interactive=True,
        sql="""
            SELECT floor(lat / $cell_degrees) * $cell_degrees,
                floor(lon / $cell_degrees) * $cell_degrees, round(sum(amount_usd), 2)
            FROM payments WHERE kind = 'withdrawal' AND status = 'approved' AND ts >= $since
            GROUP BY 1, 2 ORDER BY 3 DESC, 1 DESC, 2 DESC LIMIT 50
        """,
    ),
]

JOBS = typed_enums(JOBS)
