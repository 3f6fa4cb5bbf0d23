"""Parameters, weights and SQL twins of the jobs in dashboards.py."""


from wide.job import Job
from wide.tuning import dashboards as jobs
from wide.tuning._twin_tools import IN_PERIOD, day, keyed, period, single, typed_enums

ZONES = [
    dict(country="US", zone="America/New_York"),
    dict(country="US", zone="America/Chicago"),
    dict(country="GB", zone="Europe/London"),
    dict(country="DE", zone="Europe/Berlin"),
    dict(country="IN", zone="Asia/Kolkata"),
    dict(country="BR", zone="America/Sao_Paulo"),
]

JOBS = [
    Job(
        jobs.headline_kpis,
        params=lambda r, f: period(r, f, 1, 31),
        weights=(12, 8, 10),
        large_state=False,
        interactive=True,
        sql=f"""
            SELECT count(*), count(usd) / count(*), sum(usd), avg(usd),
                1e4 * sum(if(is_fraud, usd, 0)) / sum(usd)
            FROM (
                SELECT if(status = 'approved', amount_usd, NULL) AS usd, is_fraud
                FROM payments WHERE {IN_PERIOD})
        """,
        rows=single,
    ),
    Job(
        jobs.daily_volume,
        params=lambda r, f: dict(since=day(r, f, 0, 150)),
        weights=(10, 4, 8),
        large_state=False,
        interactive=True,
        sql="""
            SELECT d::VARCHAR, n, usd FROM (
                SELECT ts::DATE AS d, count(*) AS n, sum(amount_usd) AS usd FROM payments
                WHERE status = 'approved' AND ts >= $since GROUP BY 1)
        """,
        rows=keyed,
    ),
    Job(
        jobs.approval_by_country_and_channel,
        params=lambda r, f: period(r, f, 1, 60),
        weights=(9, 6, 5),
        large_state=False,
        interactive=True,
        sql=f"""
            SELECT country, channel, count(*), 100 * avg((status = 'approved')::INT)
            FROM payments WHERE {IN_PERIOD} GROUP BY 1, 2
        """,
    ),
    Job(
        jobs.decline_reasons,
        params=lambda r, f: dict(
            channel=r.choice(["pos", "web", "app", "atm"]), since=day(r, f, 60, 175)
        ),
        weights=(8, 8, 2),
        large_state=False,
        interactive=True,
        sql="""
            SELECT decline_reason, count(*) FROM payments
            WHERE status = 'declined' AND channel = $channel AND ts >= $since GROUP BY 1
        """,
    ),
    Job(
        jobs.local_time_heatmap,
        params=lambda r, f: dict(r.choice(ZONES)),
        weights=(2, 0.5, 1),
        large_state=False,
        interactive=True,
        sql="""
            SELECT isodow(t) - 1, hour(t), sum(n) FROM (
                SELECT timezone($zone, to_timestamp(half_hour * 1800)) AS t, n FROM (
                    SELECT epoch_us(ts) // 1800000000 AS half_hour, count(*) AS n FROM payments
                    WHERE country = $country AND kind = 'purchase' GROUP BY 1))
            GROUP BY 1, 2
        """,
        rows=lambda a: [(d, h, n) for d in range(7) for h, n in enumerate(a[d]) if n],
    ),
    Job(
        jobs.ticket_size_histogram,
        params=lambda r, f: dict(
            edges=sorted(r.sample([5, 10, 20, 25, 50, 75, 100, 250, 500, 1000, 5000], 7))
        ),
        weights=(3, 1, 2),
        large_state=False,
        interactive=True,
        sql=lambda p: "SELECT CASE "
        + " ".join(f"WHEN amount_usd < {edge} THEN {i}" for i, edge in enumerate(p["edges"]))
        + " ELSE 7 END, count(*) FROM payments GROUP BY 1",
        rows=lambda a: [(i, n) for i, n in enumerate(a) if n],
    ),
    Job(
        jobs.top_merchants,
        params=lambda r, f: dict(period(r, f, 7, 92), n=r.choice([10, 20, 50])),
        weights=(8, 4, 8),
        large_state=True,
        interactive=True,
        sql=f"""
            SELECT merchant, sum(amount_usd) FROM payments
            WHERE kind = 'purchase' AND status = 'approved' AND {IN_PERIOD}
            GROUP BY 1 ORDER BY 2 DESC LIMIT $n
        """,
    ),
    Job(
        jobs.daily_active_accounts,
        params=lambda r, f: period(r, f, 14, 60),
        weights=(6, 1, 5),
        large_state=True,
        interactive=True,
        sql=f"""
            SELECT ts::DATE, count(DISTINCT account) FROM payments WHERE {IN_PERIOD} GROUP BY 1
        """,
        rows=keyed,
    ),
    Job(
        jobs.week_over_week,
        params=lambda r, f: dict(as_of=day(r, f, 14, 184)),
        weights=(5, 2, 2),
        large_state=False,
        interactive=True,
        sql="""
            SELECT mcc, sum(amount_usd) FILTER (ts >= $as_of - INTERVAL 7 DAY) AS cur,
                sum(amount_usd) FILTER (ts < $as_of - INTERVAL 7 DAY) AS prev, cur / prev
            FROM payments
            WHERE ts >= $as_of - INTERVAL 14 DAY AND ts < $as_of
                AND mcc IS NOT NULL AND status = 'approved'
            GROUP BY 1 HAVING cur IS NOT NULL AND prev IS NOT NULL
        """,
    ),
]

JOBS = typed_enums(JOBS)
