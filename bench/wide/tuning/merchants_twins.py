"""Parameters, weights and SQL twins of the jobs in merchants.py."""


from wide.job import Job
from wide.tuning import merchants as jobs
from wide.tuning._twin_tools import IN_PERIOD, day, each, keyed, month, period, single, typed_enums


def large(r, f):
    """Mostly the largest merchant, else one close behind it."""
    return f.merchant(r.choice([0, 0, 0, 1, 2]))


def large_since(first, last):
    return lambda r, f: dict(merchant=large(r, f), since=day(r, f, first, last))


JOBS = [
    Job(
        jobs.merchant_daily_health,
        params=large_since(60, 170),
        weights=(5, 14, 2),
        large_state=False,
        interactive=True,
        sql="""
            SELECT d::VARCHAR, * EXCLUDE (d) FROM (
                SELECT ts::DATE AS d, count(*), count_if(status = 'declined'),
                    count(*) FILTER (is_fraud), sum(amount_usd)
                FROM payments WHERE merchant = $merchant AND ts >= $since GROUP BY 1)
        """,
        rows=keyed,
    ),
    Job(
        jobs.merchant_decline_breakdown,
        params=lambda r, f: dict(
            period(r, f, 1, 14),
            merchant=large(r, f),
            by=r.choice(["country", "channel", "currency"]),
        ),
        weights=(3, 12, 0.5),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT {p['by']}, coalesce(decline_reason::VARCHAR, 'none'), count(*),
                count(*) / sum(count(*)) OVER ()
            FROM payments WHERE merchant = $merchant AND {IN_PERIOD}
            GROUP BY {p['by']}, decline_reason
        """,
    ),
    Job(
        jobs.merchant_ticket_percentiles,
        params=large_since(0, 150),
        weights=(2, 4, 1),
        large_state=True,
        interactive=True,
        sql="""
            SELECT channel, q[1], q[2], q[3], q[4] FROM (
                SELECT channel, quantile_cont(amount_usd, [0.1, 0.5, 0.9, 0.99]) AS q FROM payments
                WHERE merchant = $merchant AND kind = 'purchase' AND ts >= $since
                GROUP BY 1 HAVING count(*) >= 2)
        """,
        rows=keyed,
    ),
    Job(
        jobs.cards_exposed_in_breach,
        params=lambda r, f: dict(period(r, f, 14, 60), merchant=f.merchant(0)),
        weights=(0.5, 9, 0.2),
        large_state=True,
        interactive=True,
        sql=f"""
            WITH exposed AS MATERIALIZED (
                SELECT card, min(ts) AS t0 FROM payments
                WHERE merchant = $merchant AND {IN_PERIOD} GROUP BY 1)
            SELECT (SELECT count(*) FROM exposed), count(DISTINCT card),
                coalesce(sum(amount_usd), 0)
            FROM payments JOIN exposed USING (card) WHERE is_fraud AND ts > t0 AND ts > $since
        """,
        rows=single,
    ),
    Job(
        jobs.merchant_customers_also_shop,
        params=large_since(60, 160),
        weights=(1, 3, 0.5),
        large_state=True,
        interactive=True,
        sql="""
            SELECT merchant, count(*) FROM payments WHERE ts >= $since AND merchant <> $merchant
                AND account IN (
                    SELECT account FROM payments WHERE merchant = $merchant AND ts >= $since)
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 25
        """,
    ),
    Job(
        jobs.monitoring_programme,
        params=lambda r, f: dict(
            month(r, f),
            min_sales=r.randint(30, 100),
            tiers=[("excessive", r.uniform(0.035, 0.05)), ("warning", r.uniform(0.018, 0.025))],
        ),
        weights=(2, 1, 8),
        large_state=True,
        interactive=True,
        sql=lambda p: f"""
            SELECT merchant, if(ratio >= {p['tiers'][0][1]}, 'excessive', 'warning'), n, ratio
            FROM (
                SELECT merchant, count(*) AS n,
                    count(*) FILTER (is_fraud OR status = 'reversed') / n AS ratio
                FROM payments WHERE kind = 'purchase' AND status <> 'declined' AND {IN_PERIOD}
                GROUP BY 1)
            WHERE n >= $min_sales AND ratio >= {p['tiers'][1][1]} ORDER BY 4 DESC, 1 LIMIT 500
        """,
    ),
    Job(
        jobs.refunds_without_purchase,
        params=lambda r, f: dict(days=r.randint(30, 120)),
        weights=(2, 1, 2),
        large_state=False,
        interactive=True,
        sql="""
            WITH r AS MATERIALIZED (
                SELECT account, merchant, ts, mcc, amount_usd FROM payments WHERE kind = 'refund'),
            p AS (
                SELECT account, merchant, ts FROM payments SEMI JOIN r USING (account, merchant)
                WHERE kind = 'purchase')
            SELECT mcc, count(*), sum(amount_usd)
            FROM r ASOF LEFT JOIN p
                ON r.account = p.account AND r.merchant = p.merchant AND r.ts >= p.ts
            WHERE p.ts IS NULL OR r.ts > p.ts + to_days($days) GROUP BY 1
        """,
        rows=keyed,
    ),
    Job(
        jobs.merchant_worst_minutes,
        params=lambda r, f: dict(
            merchant=f.merchant(0), minutes=r.choice([1, 5, 10, 15]), since=day(r, f, 140, 177)
        ),
        weights=(1, 9, 0),
        large_state=False,
        interactive=True,
        sql="""
            SELECT epoch_us(ts) // ($minutes::BIGINT * 60000000) * $minutes * 60,
                count_if(status = 'declined') AS declined, count(*)
            FROM payments WHERE merchant = $merchant AND ts >= $since
            GROUP BY 1 HAVING declined > 0 ORDER BY 2 DESC, 1 LIMIT 20
        """,
    ),
    Job(
        jobs.merchant_fraud_cases,
        params=large_since(30, 140),
        weights=(2, 9, 0.5),
        large_state=False,
        interactive=True,
        sql="""
            SELECT ts, txn_id, card, amount || ' ' || currency, coalesce(ip, '-') FROM payments
            WHERE is_fraud AND merchant = $merchant AND ts >= $since
            ORDER BY 1 DESC, 2 DESC LIMIT 500
        """,
        rows=each,
    ),
]

JOBS = typed_enums(JOBS)
