"""Twins of daily.py."""

from decimal import Decimal

from wide.batch8 import daily, draws
from wide.batch8.draws import SALE, ago, flat, since, single
from wide.job import Job

ONE_DAY = "ts >= $day AND ts < $day + INTERVAL 1 DAY"

JOBS = [
    Job(
        daily.approval_rate_by_channel,
        since(1, 7),
        weights=(10, 7, 2),
        large_state=False,
        interactive=True,
        sql="""SELECT channel, count(*), avg((status = 'approved')::INT) FROM payments
            WHERE ts >= $since GROUP BY 1""",
        rows=flat,
    ),
    Job(
        daily.why_declined,
        since(1, 14, country=["US", "US", "GB", "BR", "NG", "IN"]),
        weights=(8, 7, 1),
        large_state=False,
        interactive=True,
        sql="""SELECT decline_reason, count(*) FROM payments
            WHERE decline_reason IS NOT NULL AND country = $country AND ts >= $since GROUP BY 1""",
        rows=flat,
    ),
    Job(
        daily.sales_per_day,
        since(7, 45),
        weights=(9, 2, 6),
        large_state=False,
        interactive=True,
        sql=f"""SELECT ts::DATE::VARCHAR, count(*), round(sum(amount_usd), 2) FROM payments
            WHERE ts >= $since AND {SALE} GROUP BY ts::DATE""",
    ),
    Job(
        daily.biggest_of_the_day,
        lambda rng, facts: dict(day=ago(rng, facts, 1, 5)),
        weights=(7, 4, 1),
        large_state=False,
        interactive=True,
        sql=f"""SELECT txn_id, account, kind, amount_usd, descriptor FROM payments
            WHERE {ONE_DAY} AND status = 'approved'
            ORDER BY amount_usd DESC, txn_id DESC LIMIT 25""",
    ),
    Job(
        daily.recent_activity,
        lambda rng, facts: dict(account=draws.account(rng, facts)),
        weights=(10, 6, 2),
        large_state=False,
        interactive=True,
        sql="""SELECT ts, descriptor, amount, currency, status FROM payments
            WHERE account = $account
            ORDER BY ts DESC, txn_id DESC LIMIT 30""",
    ),
    Job(
        daily.cards_on_account,
        lambda rng, facts: dict(account=rng.choice([facts.hot_account, draws.account(rng, facts)])),
        weights=(5, 7, 0),
        large_state=False,
        interactive=True,
        sql="""SELECT card, min(ts), max(ts), count(*) FROM payments WHERE account = $account
            GROUP BY 1""",
        rows=flat,
    ),
    Job(
        daily.merchant_snapshot,
        lambda rng, facts: dict(merchant=draws.merchant(rng, facts), since=ago(rng, facts, 7, 90)),
        weights=(8, 5, 2),
        large_state=False,
        interactive=True,
        sql=f"""SELECT count(*), count(*) FILTER (status = 'declined'), count(*) FILTER (is_fraud),
                coalesce(round(sum(amount_usd) FILTER ({SALE}), 2), 0)
            FROM payments WHERE merchant = $merchant AND ts >= $since""",
        rows=single,
    ),
    Job(
        daily.fraud_loss_to_date,
        since(1, 31),
        weights=(7, 5, 4),
        large_state=False,
        interactive=True,
        sql="""SELECT coalesce(sum(amount_usd), 0) FROM payments
            WHERE is_fraud AND status = 'approved' AND ts >= $since""",
        rows=lambda loss: [(loss,)],
    ),
    Job(
        daily.traffic_heatmap,
        since(14, 56, channel=["pos", "web", "app", "atm", "p2p"]),
        weights=(3, 1, 1),
        large_state=False,
        interactive=True,
        sql="""SELECT isodow(ts) - 1, hour(ts), count(*) FROM payments
            WHERE channel = $channel AND ts >= $since GROUP BY ALL""",
        rows=lambda grid: [
            (day, hour, n) for day, line in enumerate(grid) for hour, n in enumerate(line) if n
        ],
    ),
    Job(
        daily.slow_authorisations,
        lambda rng, facts: dict(day=ago(rng, facts, 1, 7), sla_ms=rng.choice([300, 500, 1000])),
        weights=(5, 6, 1),
        large_state=False,
        interactive=True,
        sql=f"""SELECT hour(ts), count(*), count(*) FILTER (latency_ms > $sla_ms), max(latency_ms)
            FROM payments WHERE {ONE_DAY} GROUP BY 1""",
    ),
    Job(
        daily.travel_corridors,
        since(7, 60),
        weights=(3, 1, 2),
        large_state=False,
        interactive=True,
        sql="""SELECT home_country || '->' || country, count(*) FROM payments
            WHERE ts >= $since AND channel = 'pos' AND country <> home_country
            GROUP BY home_country, country ORDER BY 2 DESC, 1 LIMIT 15""",
    ),
    Job(
        daily.processor_share,
        since(7, 90),
        weights=(2, 0, 3),
        large_state=False,
        interactive=True,
        sql=f"""SELECT CASE WHEN descriptor LIKE 'SQ *%' THEN 'Square'
            WHEN descriptor LIKE 'PAYPAL *%' THEN 'PayPal'
                    WHEN descriptor LIKE 'TST* %' THEN 'Toast'
                        WHEN descriptor LIKE 'SP %' THEN 'Shopify'
                    ELSE 'direct' END,
                100 * sum(amount_usd) / sum(sum(amount_usd)) OVER ()
            FROM payments WHERE {SALE} AND ts >= $since GROUP BY 1""",
        rows=flat,
    ),
    Job(
        daily.find_disputed_charge,
        lambda rng, facts: dict(
            text=rng.choice(["harbor", "nova", "games", "paypal", "blue"]),
            amount=Decimal(rng.randint(1200, 4500)) / 100,
            day=ago(rng, facts, 2, 45),
        ),
        weights=(5, 2, 1),
        large_state=False,
        interactive=True,
        sql=f"""SELECT abs(amount - $amount), txn_id, account, descriptor FROM payments
            WHERE {ONE_DAY} AND contains(descriptor, upper($text)) AND abs(amount - $amount) <= 10
            ORDER BY 1, 2 LIMIT 20""",
    ),
    Job(
        daily.feed_health,
        since(1, 3),
        weights=(5, 2, 3),
        large_state=False,
        interactive=True,
        sql="""WITH checks AS (
                SELECT count(*) AS "rows", count(*) FILTER (risk_score IS NULL) AS "no score",
                    count(*) FILTER (kind IN ('purchase', 'refund') AND coalesce(merchant, '') = '')
                        AS "no merchant",
                    count(*) FILTER (channel IN ('pos', 'atm') AND (lat IS NULL OR lon IS NULL))
                        AS "no location",
                    count(*) FILTER (status = 'declined' AND decline_reason IS NULL) AS "no reason",
                    count(*) FILTER (length(descriptor) > 40) AS "long descriptor"
                FROM payments WHERE ts >= $since)
            SELECT * FROM checks UNPIVOT (n FOR problem IN (COLUMNS(*))) WHERE n > 0""",
        rows=flat,
    ),
    Job(
        daily.active_customers,
        since(1, 30),
        weights=(4, 1, 6),
        large_state=True,
        interactive=True,
        sql="""SELECT count(DISTINCT account) FROM payments
            WHERE ts >= $since AND status = 'approved'""",
        rows=lambda n: [(n,)],
    ),
    Job(
        daily.busiest_merchants,
        since(1, 30),
        weights=(4, 2, 4),
        large_state=True,
        interactive=True,
        sql=f"""SELECT merchant, count(*) FROM payments WHERE {SALE} AND ts >= $since
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20""",
    ),
]
