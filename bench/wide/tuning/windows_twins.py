"""Parameters, weights and SQL twins of the jobs in windows.py."""


from wide.job import Job
from wide.tuning import windows as jobs
from wide.tuning._twin_tools import day, each, keyed, single, typed_enums

IN_ORDER = "PARTITION BY account ORDER BY ts, txn_id"

JOBS = [
    Job(
        jobs.rolling_limit_impact,
        params=lambda r, f: dict(hours=r.choice([24, 48, 72, 168]), limit_usd=r.uniform(500, 2500)),
        weights=(3, 2, 1),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT count(*), count(DISTINCT account) FROM (
                SELECT account FROM payments WHERE kind = 'purchase' AND status = 'approved'
                QUALIFY sum(amount_usd) OVER (PARTITION BY account ORDER BY ts
                    RANGE INTERVAL {p['hours']} HOUR PRECEDING) > $limit_usd)
        """,
        rows=single,
    ),
    Job(
        jobs.amount_outliers,
        params=lambda r, f: dict(sigmas=r.uniform(3, 5), min_history=r.randint(5, 15)),
        weights=(4, 2, 1),
        large_state=True,
        interactive=True,
        sql=f"""
            SELECT kind, count(*) FROM (
                SELECT kind, amount_usd AS x, row_number() OVER w - 1 AS n,
                    sum(amount_usd) OVER w - x AS s,
                    sum(amount_usd * amount_usd) OVER w - x * x AS ss
                FROM payments WINDOW w AS ({IN_ORDER} ROWS UNBOUNDED PRECEDING))
            WHERE n >= $min_history
                AND x > s / n + $sigmas * sqrt(greatest((ss - s * s / n) / (n - 1), 0))
            GROUP BY 1
        """,
        rows=keyed,
    ),
    Job(
        jobs.ewma_spikes,
        params=lambda r, f: dict(alpha=r.uniform(0.1, 0.3), factor=r.uniform(5, 12)),
        weights=(2.5, 1, 0.5),
        large_state=False,
        interactive=True,
        sql=f"""
            -- The average in closed form, in blocks of 256 records: older blocks no longer count.
            WITH terms AS MATERIALIZED (
                SELECT account, amount_usd, is_fraud, i, i // 256 AS block,
                    pow(1 - $alpha, i % 256) AS decay,
                    if(i = 0, 1, $alpha) * amount_usd / decay AS term
                FROM (SELECT *, row_number() OVER ({IN_ORDER}) - 1 AS i FROM payments)),
            carried AS (
                SELECT account, block + 1 AS block, sum(term) * pow(1 - $alpha, 256) AS carry
                FROM terms GROUP BY account, terms.block HAVING count(*) = 256)
            SELECT count(*), count_if(is_fraud) FROM (
                SELECT *, sum(term) OVER (PARTITION BY account, block ORDER BY i
                    ROWS UNBOUNDED PRECEDING) - term AS earlier
                FROM terms)
            LEFT JOIN carried USING (account, block)
            WHERE i > 0
                AND amount_usd > $factor * (earlier + coalesce(carry, 0)) * decay / (1 - $alpha)
        """,
        rows=single,
    ),
    Job(
        jobs.session_lengths,
        params=lambda r, f: dict(idle_minutes=r.randint(10, 60)),
        weights=(2, 0.5, 0.5),
        large_state=False,
        interactive=True,
        sql=f"""
            SELECT least(size, 20), count(*) FROM (
                SELECT i - lag(i, 1, 0) OVER (PARTITION BY account ORDER BY i) AS size FROM (
                    SELECT account, row_number() OVER w AS i FROM payments WINDOW w AS ({IN_ORDER})
                    QUALIFY coalesce(lead(ts) OVER w > ts + to_minutes($idle_minutes), true)))
            GROUP BY 1
        """,
    ),
    Job(
        jobs.longest_daily_streaks,
        params=lambda r, f: dict(
            kind=r.choice(["purchase", "transfer", "withdrawal"]), n=r.randint(20, 100)
        ),
        weights=(1, 0.3, 0.5),
        large_state=True,
        interactive=True,
        sql="""
            SELECT account, max(run) FROM (
                SELECT account, count(*) AS run FROM (
                    SELECT account,
                        d - (row_number() OVER (PARTITION BY account ORDER BY d))::INT AS g
                    FROM (SELECT DISTINCT account, ts::DATE AS d FROM payments WHERE kind = $kind))
                GROUP BY account, g)
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT $n
        """,
    ),
    Job(
        jobs.what_follows_what,
        params=lambda r, f: dict(within_hours=r.randint(1, 48)),
        weights=(1.5, 0.5, 0.3),
        large_state=False,
        interactive=True,
        sql=f"""
            SELECT k0, kind, count(*) FROM (
                SELECT lag(kind) OVER w AS k0, kind FROM payments WINDOW w AS ({IN_ORDER})
                QUALIFY ts <= lag(ts) OVER w + to_hours($within_hours))
            GROUP BY 1, 2
        """,
        rows=each,
    ),
    Job(
        jobs.spend_jump_against_own_median,
        params=lambda r, f: dict(since=day(r, f, 140, 170), factor=r.uniform(2, 4)),
        weights=(2.5, 1, 2),
        large_state=False,
        interactive=True,
        sql="""
            SELECT recent / usual, account, usual, recent FROM (
                SELECT account, median(amount_usd) FILTER (ts < $since) AS usual,
                    median(amount_usd) FILTER (ts >= $since) AS recent
                FROM payments GROUP BY 1
                HAVING count(*) FILTER (ts < $since) >= 10 AND count(*) FILTER (ts >= $since) >= 3)
            WHERE recent > $factor * usual ORDER BY 1 DESC, 2 DESC LIMIT 100
        """,
    ),
    Job(
        jobs.overdraft_simulation,
        params=lambda r, f: dict(
            opening_usd=r.uniform(500, 3000), overdraft_usd=r.randrange(100, 1000, 50)
        ),
        weights=(1, 0.2, 1),
        large_state=False,
        interactive=True,
        sql="""
            SELECT unnest(['purchase', 'transfer', 'withdrawal']),
                unnest([sum(s[2]), sum(s[3]), sum(s[4])])
            FROM (
                SELECT list_reduce(
                    list_transform(list_sort(list((ts, txn_id, usd, kind))), lambda e: [e[3],
                        (e[4] = 'purchase')::INT, (e[4] = 'transfer')::INT,
                        (e[4] = 'withdrawal')::INT]),
                    lambda s, e: if(s[1] + e[1] < -$overdraft_usd,
                        [s[1], s[2] + e[2], s[3] + e[3], s[4] + e[4]], [s[1] + e[1], s[2], s[3],
                        s[4]]),
                    [$opening_usd, 0, 0, 0]) AS s
                FROM (
                    SELECT *, if(kind IN ('deposit', 'refund'), amount_usd, -amount_usd) AS usd
                    FROM payments WHERE status = 'approved')
                GROUP BY account)
        """,
        rows=keyed,
    ),
    Job(
        jobs.retry_recovery,
        params=lambda r, f: dict(minutes=r.randint(5, 60)),
        weights=(3, 3, 1.5),
        large_state=False,
        interactive=True,
        sql=f"""
            SELECT decline_reason, count(*), count(*) FILTER (soon), count(*) FILTER (soon AND ok)
            FROM (
                SELECT decline_reason, lead(ts) OVER w <= ts + to_minutes($minutes) AS soon,
                    lead(status = 'approved') OVER w AS ok
                FROM payments WINDOW w AS ({IN_ORDER}) QUALIFY status = 'declined')
            GROUP BY 1
        """,
        rows=keyed,
    ),
]

JOBS = typed_enums(JOBS)
