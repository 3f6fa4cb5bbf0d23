"""Parameters, model-labelled weights and twins for product.py."""

from wide.batch5 import draws, product
from wide.batch5.draws import flat
from wide.job import Job

JOBS = [
    Job(
        product.approval_dashboard,
        lambda rng, f: dict(since=draws.since(rng, f, 1, 14)),
        weights=(9, 8, 4),
        large_state=False,
        interactive=True,
        sql="""SELECT channel, CASE WHEN home THEN 'domestic' ELSE 'abroad' END, n, 100 * ok / n
            FROM (SELECT channel, country = home_country AS home, count(*) AS n,
                    count(*) FILTER (status = 'approved') AS ok
                FROM payments WHERE ts >= $since GROUP BY 1, 2)""",
        rows=flat,
    ),
    Job(
        product.checkout_latency,
        lambda rng, f: draws.window(rng, f, 1, 7),
        weights=(5, 7, 2),
        large_state=True,
        interactive=True,
        sql="""SELECT channel, min(latency_ms) FILTER (upto * 100 >= total * 50),
                min(latency_ms) FILTER (upto * 100 >= total * 95),
                min(latency_ms) FILTER (upto * 100 >= total * 99)
            FROM (SELECT channel, latency_ms,
                    sum(count(*)) OVER (PARTITION BY channel ORDER BY latency_ms) AS upto,
                    sum(count(*)) OVER (PARTITION BY channel) AS total
                FROM payments WHERE ts >= $start AND ts < $end GROUP BY 1, 2)
            GROUP BY 1""",
        rows=flat,
    ),
    Job(
        product.daily_active_users,
        lambda rng, f: dict(
            channel=rng.choice(["app", "web", "p2p"]), since=draws.since(rng, f, 7, 30)
        ),
        weights=(5, 1, 4),
        large_state=True,
        interactive=True,
        sql="""SELECT (ts::DATE)::VARCHAR, count(DISTINCT account) FROM payments
            WHERE channel = $channel AND ts >= $since GROUP BY ts::DATE""",
        rows=flat,
    ),
    Job(
        product.cohort_retention,
        lambda rng, f: dict(channel=rng.choice(["app", "web", "p2p"])),
        weights=(1, 0.2, 4),
        large_state=True,
        interactive=True,
        sql="""WITH a AS (
                SELECT bit_or(1 << month(ts)) AS mask, min(month(ts)) AS cohort FROM payments
                WHERE channel = $channel AND status = 'approved' GROUP BY account),
            g AS (SELECT mask, cohort, count(*) AS n FROM a GROUP BY 1, 2)
            SELECT cohort, m - cohort, sum(n), sum(n) / max(sum(n)) OVER (PARTITION BY cohort)
            FROM g, range(1, 13) AS months(m) WHERE (mask >> m) & 1 = 1 GROUP BY cohort, m""",
        rows=flat,
    ),
    Job(
        product.weekly_heatmap,
        lambda rng, f: dict(mcc=rng.choice([4121, 5411, 5541, 5812, 5814, 7832, 7995])),
        weights=(3, 0.5, 1),
        large_state=False,
        interactive=True,
        sql="""SELECT isodow(ts) - 1, hour(ts), count(*) FROM payments
            WHERE mcc = $mcc AND kind = 'purchase' GROUP BY 1, 2""",
        rows=lambda grid: [(d, h, n) for d, row in enumerate(grid) for h, n in enumerate(row) if n],
    ),
    Job(
        product.facilitator_share,
        lambda rng, f: dict(country=rng.choice(draws.COUNTRIES), since=draws.since(rng, f, 7, 90)),
        weights=(2, 0.3, 3),
        large_state=False,
        interactive=True,
        sql="""SELECT CASE WHEN descriptor LIKE 'SQ *%' THEN 'Square'
                    WHEN descriptor LIKE 'PAYPAL *%' THEN 'PayPal'
                    WHEN descriptor LIKE 'TST*%' THEN 'Toast'
                    WHEN descriptor LIKE 'SP %' THEN 'Shopify' ELSE 'direct' END,
                count(*), count(*) / sum(count(*)) OVER ()
            FROM payments WHERE kind = 'purchase' AND country = $country AND ts >= $since
            GROUP BY 1""",
    ),
    Job(
        product.customers_also_shop_at,
        lambda rng, f: dict(merchant=draws.merchant(rng, f), since=draws.since(rng, f, 30, 90)),
        weights=(2, 0.5, 1),
        large_state=True,
        interactive=True,
        sql="""SELECT merchant, count(DISTINCT account) FROM payments
            WHERE ts >= $since AND merchant <> $merchant AND account IN (
                SELECT account FROM payments WHERE merchant = $merchant AND ts >= $since)
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 15""",
    ),
]
