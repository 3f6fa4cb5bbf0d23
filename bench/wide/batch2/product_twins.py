"""Parameters, weights and SQL twins of the jobs in product.py."""

from wide.batch2 import product
from wide.batch2._draw import big_merchant, since
from wide.job import Job
from wide.tuning._twin_tools import COUNTRIES, each, keyed, period, typed_enums

CHANNELS = ["pos", "web", "app"]


def bands_sql(p):
    band = " + ".join(f"(amount_usd > {edge})::INT" for edge in p["edges"])
    return f"""SELECT {band}, count(*), avg((status = 'approved')::INT)
        FROM payments WHERE channel = '{p['channel']}' GROUP BY 1"""


JOBS = typed_enums(
    [
        Job(
            product.latency_tail_by_route,
            lambda r, f: dict(**period(r, f, 1, 30)),
            weights=(5, 5, 2),
            large_state=True,
            interactive=True,
            sql="""
                SELECT country::VARCHAR || '/' || channel::VARCHAR, q[1], q[2], q[3] FROM (SELECT
                country, channel, quantile_disc(latency_ms, [0.5, 0.95, 0.99]) q
                FROM payments WHERE ts >= $since AND ts < $until
                GROUP BY ALL)
            """,
            rows=keyed,
        ),
        Job(
            product.merchant_hourly_health,
            lambda r, f: dict(**big_merchant(r, f), **period(r, f, 1, 5)),
            weights=(4, 12, 1),
            large_state=False,
            interactive=True,
            sql="""
                SELECT date_trunc('hour', ts), count(*), avg((status = 'declined')::INT)
                FROM payments WHERE merchant = $merchant AND ts >= $since AND ts < $until
                GROUP BY 1
            """,
            rows=each,
        ),
        Job(
            product.decline_reason_mix,
            lambda r, f: dict(country=r.choice(COUNTRIES), **since(r, f)),
            weights=(7, 5, 2),
            large_state=False,
            interactive=True,
            sql="""
                SELECT channel, decline_reason, count(*)
                FROM payments WHERE status = 'declined' AND country = $country AND ts >= $since
                GROUP BY ALL
            """,
            rows=keyed,
        ),
        Job(
            product.weekly_actives,
            lambda r, f: dict(channel=r.choice(CHANNELS)),
            weights=(4, 0, 4),
            large_state=True,
            interactive=True,
            sql="""
                SELECT week(ts), count(DISTINCT account)
                FROM payments WHERE channel = $channel AND status = 'approved'
                GROUP BY 1
            """,
            rows=keyed,
        ),
        Job(
            product.category_retention,
            lambda r, f: dict(mcc=r.choice([4121, 5411, 5541, 5812, 5814, 5999])),
            weights=(1, 0, 3),
            large_state=True,
            interactive=True,
            sql="""
                SELECT c, m - c, count(*) FROM (SELECT min(month(ts)) c, unnest(list(DISTINCT
                month(ts))) m
                FROM payments WHERE mcc = $mcc
                GROUP BY account)
                GROUP BY ALL
            """,
            rows=keyed,
        ),
        Job(
            product.processor_scoreboard,
            lambda r, f: dict(**period(r, f, 7, 60)),
            weights=(3, 2, 3),
            large_state=False,
            interactive=True,
            sql="""
                SELECT CASE WHEN descriptor ^@ 'SQ *' THEN 'Square' WHEN descriptor ^@ 'PAYPAL *'
                THEN 'PayPal' WHEN descriptor ^@ 'TST* ' THEN 'Toast' WHEN descriptor ^@ 'SP '
                THEN 'Shopify' ELSE 'direct' END, count(*), avg((status = 'approved')::INT),
                sum(if(status = 'approved', amount_usd, 0))
                FROM payments WHERE kind = 'purchase' AND ts >= $since AND ts < $until
                GROUP BY 1
            """,
            rows=each,
        ),
        Job(
            product.retry_outcomes,
            lambda r, f: dict(minutes=r.randint(2, 30)),
            weights=(2, 2, 1),
            large_state=False,
            interactive=True,
            sql="""
                SELECT reason, status, count(*) FROM (SELECT status, ts, lag(decline_reason) OVER
                w reason, lag(ts) OVER w t
                FROM payments WINDOW w AS (PARTITION BY account ORDER BY ts, txn_id)) WHERE reason
                IS NOT NULL AND ts <= t + to_minutes($minutes)
                GROUP BY ALL
            """,
            rows=keyed,
        ),
        Job(
            product.approval_by_amount_band,
            lambda r, f: dict(
                edges=sorted(r.sample([5, 10, 20, 50, 100, 250, 500, 1000], 5)),
                channel=r.choice(CHANNELS),
            ),
            weights=(4, 2, 2),
            large_state=False,
            interactive=True,
            sql=bands_sql,
            rows=each,
        ),
        Job(
            product.shoppers_also_visit,
            lambda r, f: dict(**big_merchant(r, f), **since(r, f)),
            weights=(2, 2, 1),
            large_state=False,
            interactive=True,
            sql="""
                SELECT merchant, count(DISTINCT account)
                FROM payments WHERE merchant <> $merchant AND ts >= $since AND account IN (SELECT
                account
                FROM payments WHERE merchant = $merchant AND ts >= $since)
                GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 25
            """,
            rows=each,
        ),
        Job(
            product.find_customer_charge,
            lambda r, f: dict(
                text=r.choice(["Harbor", "Nova", "Games", "London"]),
                low=r.randint(20, 28),
                high=r.randint(30, 36),
            ),
            weights=(6, 3, 2),
            large_state=False,
            interactive=True,
            sql="""
                SELECT ts, txn_id, account, descriptor, status
                FROM payments WHERE amount_usd BETWEEN $low AND $high AND
                contains(lower(descriptor), lower($text)) ORDER BY 1 DESC, 2 DESC LIMIT 50
            """,
            rows=each,
        ),
    ]
)
