"""Parameters, weights and SQL twins of the jobs in insights.py."""

from datetime import timedelta

from wide.batch3 import insights
from wide.batch3._draw import account, items, merchant, records, since, single, span, stamp
from wide.job import Job
from wide.tuning._twin_tools import typed_enums


def wallboard_sql(p):
    parts = [
        f"""SELECT channel, '{name}', count(*), count_if(status = cast_to_type('approved', status)),
            sum(if(status = cast_to_type('approved', status), amount_usd, 0)), max(latency_ms)
        FROM payments WHERE ts >= {stamp(end - timedelta(hours=p["hours"]))} AND ts < {stamp(end)}
        GROUP BY 1"""
        for name, end in [("today", p["now"]), ("yesterday", p["now"] - timedelta(days=1))]
    ]
    return " UNION ALL ".join(parts)


def repurchase_sql(p):
    return f"""
        SELECT mcc, q[1], q[2], q[3] FROM (
            SELECT mcc, quantile_cont(gap, [0.25, 0.5, 0.75]) q FROM (
                SELECT mcc, (epoch_us(ts) - epoch_us(lag(ts)
                    OVER (PARTITION BY account, mcc ORDER BY ts))) / 86400e6 gap
                FROM payments WHERE mcc IN {tuple(p["categories"])}
                AND kind = cast_to_type('purchase', kind)
                AND status = cast_to_type('approved', status))
            GROUP BY 1 HAVING count(gap) > 1)"""


GROUP = " ".join(
    f"WHEN mcc IN {tuple(codes)} THEN '{name}'" for name, codes in insights.SPENDING_GROUPS.items()
)

JOBS = typed_enums(
    [
        Job(
            insights.wallboard,
            lambda r, f: dict(now=f.end - timedelta(hours=r.randint(0, 96)), hours=r.randint(2, 8)),
            weights=(10, 14, 5),
            large_state=False,
            interactive=True,
            sql=wallboard_sql,
            rows=items,
        ),
        Job(
            insights.apdex_by_country,
            lambda r, f: dict(**span(r, f, 7, 60), target_ms=r.randint(100, 250)),
            weights=(5, 7, 2),
            large_state=False,
            interactive=True,
            sql="""
                SELECT country, avg((latency_ms <= $target_ms)::TINYINT
                    + (latency_ms <= 4 * $target_ms)::TINYINT) / 2
                FROM payments WHERE ts >= $start AND ts < $end GROUP BY 1
            """,
            rows=items,
        ),
        Job(
            insights.merchant_silences,
            lambda r, f: dict(**merchant(r, f), **since(r, f)),
            weights=(2, 6, 0),
            large_state=False,
            interactive=True,
            sql="""
                SELECT (epoch_us(ts) - epoch_us(a)) / 1e6, a, ts FROM (
                    SELECT ts, lag(ts) OVER (ORDER BY ts) a FROM payments
                    WHERE merchant = $merchant AND status = 'approved' AND ts >= $since)
                WHERE a IS NOT NULL ORDER BY 1 DESC, 2 DESC LIMIT 15
            """,
        ),
        Job(
            insights.trailing_decline_rate,
            lambda r, f: dict(
                country=r.choice(["US", "US", "GB", "DE", "BR", "IN"]), days=r.randint(3, 28)
            ),
            weights=(6, 5, 2),
            large_state=False,
            interactive=True,
            sql="""
                SELECT d::VARCHAR, 100 * sum(bad) OVER w / sum(n) OVER w FROM (
                    SELECT ts::DATE d, count(*) n, count_if(status = 'declined') bad
                    FROM payments WHERE country = $country GROUP BY 1)
                WINDOW w AS (ORDER BY d ROWS $days - 1 PRECEDING)
            """,
        ),
        Job(
            insights.where_my_money_went,
            lambda r, f: dict(**account(r, f), **since(r, f)),
            weights=(6, 2, 4),
            large_state=False,
            interactive=True,
            sql=f"""
                SELECT strftime(m, '%Y-%m'), CASE {GROUP} ELSE 'other' END, sum(usd) FROM (
                    SELECT date_trunc('month', ts) m, mcc, sum(amount_usd) usd FROM payments
                    WHERE account = $account AND ts >= $since AND kind = 'purchase'
                    AND status = 'approved' GROUP BY ALL)
                GROUP BY ALL
            """,
            rows=lambda months: [(m, *g) for m, groups in months.items() for g in groups.items()],
        ),
        Job(
            insights.new_and_returning_shoppers,
            lambda r, f: dict(**merchant(r, f), **since(r, f)),
            weights=(4, 0, 3),
            large_state=False,
            interactive=True,
            sql="""
                WITH m AS MATERIALIZED (SELECT account,
                    epoch_us(ts) - epoch_us($since::TIMESTAMP) t
                    FROM payments WHERE merchant = $merchant AND kind = 'purchase')
                SELECT w, coalesce(f, 0), n - coalesce(f, 0)
                FROM (SELECT t // 604800000000 w, count(*) n FROM m WHERE t >= 0 GROUP BY 1)
                LEFT JOIN (SELECT t // 604800000000 w, count(*) f
                    FROM (SELECT min(t) t FROM m GROUP BY account) WHERE t >= 0 GROUP BY 1)
                USING (w)
            """,
        ),
        Job(
            insights.repurchase_intervals,
            lambda r, f: dict(
                categories=sorted(r.sample([4111, 4121, 5411, 5499, 5541, 5812, 5814, 5912], 4))
            ),
            weights=(1, 0, 1),
            large_state=True,
            interactive=True,
            sql=repurchase_sql,
            rows=items,
        ),
        Job(
            insights.growth_accounting,
            lambda r, f: dict(min_usd=r.randint(1, 25)),
            weights=(2, 0, 5),
            large_state=True,
            interactive=True,
            sql="""
                WITH b AS (SELECT bits, count(*) n FROM (
                    SELECT bit_or(1 << month(ts)) bits FROM payments
                    WHERE status = 'approved' AND amount_usd >= $min_usd GROUP BY account)
                    GROUP BY 1)
                SELECT m, sum(if(cur AND NOT ever, n, 0)), sum(if(cur AND prev, n, 0)),
                    sum(if(cur AND ever AND NOT prev, n, 0)), sum(if(prev AND NOT cur, n, 0))
                FROM (SELECT m, n, (bits >> m) & 1 = 1 AS cur, (bits >> (m - 1)) & 1 = 1 AS prev,
                    bits & ((1 << m) - 1) > 0 AS ever FROM b, range(1, 13) r(m))
                GROUP BY m HAVING bool_or(cur)
            """,
            rows=records,
        ),
        Job(
            insights.spending_after_deposit,
            lambda r, f: dict(min_deposit=r.randint(50, 300), days=r.randint(7, 21)),
            weights=(1, 0, 1),
            large_state=False,
            interactive=True,
            sql="""
                SELECT (epoch_us(p.ts) - epoch_us(d.ts)) // 86400000000 age, count(*), avg(usd)
                FROM (SELECT account, ts, amount_usd usd FROM payments
                    WHERE kind = 'purchase' AND status = 'approved') p
                ASOF JOIN (SELECT account, ts FROM payments
                    WHERE kind = 'deposit' AND status = 'approved' AND amount_usd >= $min_deposit) d
                ON p.account = d.account AND p.ts >= d.ts
                WHERE age < $days GROUP BY 1
            """,
        ),
        Job(
            insights.outage_blast_radius,
            lambda r, f: dict(**span(r, f, 1, 3), slow_ms=r.randint(400, 1000)),
            weights=(1, 10, 1),
            large_state=False,
            interactive=True,
            sql="""
                SELECT count(*), count(DISTINCT account), count(DISTINCT merchant),
                    coalesce(sum(amount_usd), 0), min(ts), max(ts)
                FROM payments WHERE ts >= $start AND ts < $end
                AND (decline_reason = 'do_not_honor' OR latency_ms > $slow_ms)
            """,
            rows=single,
        ),
    ]
)
