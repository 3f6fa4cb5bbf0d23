from wide.batch7 import operations
from wide.batch7 import twinkit as k
from wide.job import Job

KEYWORDS = ["crypto", "bitcoin", "loan", "urgent", "casino", "prize", "gift"]


def memo_sql(q):
    counts = ", ".join(
        f"count(*) FILTER (regexp_matches(m, '(^|[^a-z]){word}([^a-z]|$)')) AS {word}"
        for word in q["keywords"]
    )
    return f"""SELECT * FROM (UNPIVOT (SELECT {counts} FROM (
            SELECT lower(memo) AS m FROM payments WHERE memo IS NOT NULL
                AND ts >= TIMESTAMP '{q["since"]:%Y-%m-%d %H:%M:%S}'))
        ON COLUMNS(*) INTO NAME word VALUE n) WHERE n > 0"""


JOBS = [
    Job(
        operations.channel_health,
        k.recent(1, 14),
        weights=(9, 8, 3),
        large_state=False,
        interactive=True,
        sql="""SELECT channel, kind, count(*), count_if(status = 'approved'), sum(amount_usd)
            FROM payments WHERE ts >= $since GROUP BY 1, 2""",
        rows=k.records,
    ),
    Job(
        operations.decline_reasons_by_country,
        k.recent(1, 30),
        weights=(8, 8, 2),
        large_state=False,
        interactive=True,
        sql="""SELECT country, decline_reason, count(*) FROM payments
            WHERE status = 'declined' AND ts >= $since GROUP BY 1, 2""",
        rows=k.cells,
    ),
    Job(
        operations.latency_bands,
        k.recent(1, 7),
        weights=(5, 6, 1),
        large_state=False,
        interactive=True,
        sql="""SELECT channel, count_if(latency_ms < 50), count_if(latency_ms BETWEEN 50 AND 99),
                count_if(latency_ms BETWEEN 100 AND 199), count_if(latency_ms BETWEEN 200 AND 399),
                count_if(latency_ms BETWEEN 400 AND 799), count_if(latency_ms >= 800)
            FROM payments WHERE ts >= $since GROUP BY 1""",
        rows=k.keyed,
    ),
    Job(
        operations.latency_percentiles,
        k.recent(1, 30),
        weights=(3, 7, 3),
        large_state=True,
        interactive=True,
        sql="""SELECT channel, q[1], q[2], q[3] FROM (
                SELECT channel, quantile_cont(latency_ms, [0.5, 0.95, 0.99]) AS q
                FROM payments WHERE ts >= $since GROUP BY 1)""",
        rows=k.keyed,
    ),
    Job(
        operations.weekly_load_shape,
        k.one_of(country=["US", "GB", "DE", "BR", "IN"]),
        weights=(3, 1, 2),
        large_state=False,
        interactive=True,
        sql="""SELECT isodow(ts) - 1, hour(ts), count(*) FROM payments
            WHERE country = $country GROUP BY 1, 2""",
        rows=lambda grid: [
            (day, hour, n) for day, line in enumerate(grid) for hour, n in enumerate(line) if n
        ],
    ),
    Job(
        operations.largest_payments,
        k.recent(1, 14, kind=["purchase", "transfer", "withdrawal"], n=[10, 25, 50]),
        weights=(7, 5, 3),
        large_state=False,
        interactive=True,
        sql=f"""SELECT {k.LINE} FROM payments
            WHERE kind = $kind AND ts >= $since AND status = 'approved'
            ORDER BY amount_usd DESC, txn_id DESC LIMIT $n""",
    ),
    Job(
        operations.feed_quality,
        k.recent(1, 31),
        weights=(5, 2, 4),
        large_state=False,
        interactive=True,
        sql="""SELECT count(*) - count(risk_score),
                count(*) FILTER (status = 'declined' AND decline_reason IS NULL),
                count(*) FILTER (device IS NOT NULL AND ip IS NULL),
                count(*) FILTER (counterparty = account),
                count(*) FILTER (fee::DOUBLE > amount_usd), count(*) FILTER (latency_ms > 1000)
            FROM payments WHERE ts >= $since""",
        rows=k.one_record,
    ),
    Job(
        operations.worst_decline_slots,
        k.recent(1, 7, minutes=[10, 15, 30]),
        weights=(4, 8, 0),
        large_state=False,
        interactive=True,
        sql="""SELECT time_bucket(to_minutes($minutes), ts) AS slot, count(*) AS n,
                count_if(status = 'declined') / count(*) AS rate
            FROM payments WHERE ts >= $since GROUP BY 1 HAVING n >= 5
            ORDER BY rate DESC, slot LIMIT 12""",
    ),
    Job(
        operations.memo_keyword_hits,
        lambda rng, facts: dict(
            keywords=rng.sample(KEYWORDS, 4), since=k.days_ago(rng, facts, 7, 60)
        ),
        weights=(4, 2, 2),
        large_state=False,
        interactive=True,
        sql=memo_sql,
        rows=k.items,
    ),
    Job(
        operations.processor_mix,
        k.recent(7, 60),
        weights=(3, 1, 3),
        large_state=False,
        interactive=True,
        sql="""SELECT CASE WHEN descriptor ^@ 'SQ *' THEN 'Square'
                WHEN descriptor ^@ 'PAYPAL *' THEN 'PayPal' WHEN descriptor ^@ 'TST* ' THEN 'Toast'
                WHEN descriptor ^@ 'SP ' THEN 'Shopify' ELSE 'direct' END, count(*)
            FROM payments WHERE kind = 'purchase' AND ts >= $since GROUP BY 1""",
        rows=k.items,
    ),
]
