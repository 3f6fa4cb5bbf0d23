"""Twins of compliance.py."""

from wide.batch8 import compliance, draws
from wide.batch8.draws import (
    CENTS,
    HISTORY,
    MONTH,
    TRANSFER,
    ago,
    flat,
    month,
    records,
    since,
    single,
)
from wide.job import Job

TERMS = ["crypto", "bitcoin", "loan", "urgent", "casino", "prize", "gift", "refund"]

JOBS = [
    Job(
        compliance.structuring_alerts,
        since(30, 120, floor_amount=[8000, 9000], min_count=[2, 3]),
        weights=(3, 2, 6),
        large_state=True,
        interactive=True,
        sql="""SELECT account, count(*), min(ts), max(ts) FROM payments
            WHERE ts >= $since AND status = 'approved'
                AND kind IN ('deposit', 'withdrawal', 'transfer')
                AND amount >= $floor_amount AND amount < 10000
            GROUP BY 1 HAVING count(*) >= $min_count ORDER BY 2 DESC, 1 LIMIT 100""",
        rows=records,
    ),
    Job(
        compliance.cash_reports_due,
        month(threshold_usd=[3000, 5000, 10000]),
        weights=(1, 0, 7),
        large_state=True,
        interactive=True,
        sql=f"""SELECT account, ts::DATE::VARCHAR, kind::VARCHAR, sum({CENTS}) / 100 AS usd
            FROM payments
            WHERE {MONTH} AND kind IN ('deposit', 'withdrawal') AND status = 'approved'
            GROUP BY account, ts::DATE, kind HAVING usd > $threshold_usd
            ORDER BY 4 DESC, 1, 2, 3 LIMIT 100""",
    ),
    Job(
        compliance.rapid_movement_of_funds,
        since(14, 60, hours=[6, 12, 24]),
        weights=(2, 3, 3),
        large_state=False,
        interactive=True,
        sql=f"""SELECT home_country, count(*) FROM (
                SELECT home_country, kind, {CENTS} AS c,
                    sum({CENTS}) FILTER (kind = 'deposit') OVER (
                    PARTITION BY account ORDER BY ts RANGE to_hours($hours) PRECEDING) AS deposited
                FROM payments WHERE status = 'approved' AND ts >= $since
                    AND kind IN ('deposit', 'transfer'))
            WHERE kind = 'transfer' AND deposited >= 10000 AND 10 * c >= 8 * deposited
            GROUP BY 1""",
        rows=flat,
    ),
    Job(
        compliance.funnel_accounts,
        since(14, 60, min_senders=[3, 5]),
        weights=(2, 5, 4),
        large_state=True,
        interactive=True,
        sql=f"""WITH t AS (
                SELECT account, counterparty, {CENTS} AS c FROM payments
                WHERE {TRANSFER} AND ts >= $since),
            inflow AS (SELECT counterparty AS account, count(DISTINCT t.account) AS n, sum(c) AS got
            FROM t GROUP BY 1),
            outflow AS (SELECT account, sum(c) AS sent FROM t GROUP BY 1)
            SELECT account, n, got / 100, sent / 100 FROM inflow JOIN outflow USING (account)
            WHERE n >= $min_senders AND 2 * sent >= got ORDER BY 2 DESC, 1 LIMIT 100""",
    ),
    Job(
        compliance.dormant_reactivations,
        since(7, 30, dormant_days=[45, 60, 90]),
        weights=(3, 1, 3),
        large_state=False,
        interactive=True,
        sql=f"""SELECT kind, count(*), sum(amount_usd)
            FROM (SELECT kind, amount_usd, ts, lag(ts) OVER ({HISTORY}) AS previous FROM payments)
            WHERE ts >= $since AND previous <= ts - to_days($dormant_days) GROUP BY 1""",
        rows=flat,
    ),
    Job(
        compliance.memo_screening,
        lambda rng, facts: dict(since=ago(rng, facts), terms=rng.sample(TERMS, rng.randint(3, 6))),
        weights=(5, 3, 3),
        large_state=False,
        interactive=True,
        sql="""SELECT word, count(*), sum(amount_usd) FROM (
                SELECT unnest(list_distinct(regexp_extract_all(lower(memo), '[a-z]+'))) AS word,
                    amount_usd
                FROM payments WHERE memo IS NOT NULL AND ts >= $since)
            WHERE list_contains($terms, word) GROUP BY 1""",
        rows=flat,
    ),
    Job(
        compliance.personal_data_in_memos,
        since(7, 90),
        weights=(1, 0, 3),
        large_state=False,
        interactive=True,
        sql=r"""SELECT count(*) FILTER
            (regexp_matches(memo, '[A-Za-z0-9._+-]+@[A-Za-z0-9-]+\.[A-Za-z.]+')),
                count(*) FILTER (regexp_matches(memo, '\+?[0-9][0-9 ()-]{7,}[0-9]')),
                count(*) FILTER (regexp_matches(memo, 'https?://|www\.'))
            FROM payments WHERE memo IS NOT NULL AND ts >= $since""",
        rows=single,
    ),
    Job(
        compliance.watchlist_exposure,
        lambda rng, facts: dict(
            watchlist=[draws.account(rng, facts) for _ in range(rng.randint(20, 200))],
            since=ago(rng, facts, 30, 180),
        ),
        weights=(5, 5, 3),
        large_state=False,
        interactive=True,
        sql=f"""SELECT account, 'sent', sum(amount_usd) FROM payments
            WHERE {TRANSFER} AND ts >= $since AND account IN (SELECT unnest($watchlist)) GROUP BY 1
            UNION ALL SELECT counterparty, 'received', sum(amount_usd) FROM payments
            WHERE {TRANSFER} AND ts >= $since AND counterparty IN (SELECT unnest($watchlist))
            GROUP BY 1""",
        rows=flat,
    ),
    Job(
        compliance.audit_sample,
        month(salt=["ia-2026", "ext-q3", "ext-q4"], min_usd=[250, 500, 1000]),
        weights=(0.5, 0, 4),
        large_state=False,
        interactive=True,
        sql=f"""SELECT txn_id, account, amount_usd FROM payments
            WHERE {MONTH} AND status = 'approved' AND amount_usd >= $min_usd
            ORDER BY sha256($salt || ':' || txn_id) LIMIT 40""",
    ),
    Job(
        compliance.invoices_paid_twice,
        since(60, 180),
        weights=(1, 1, 3),
        large_state=True,
        interactive=True,
        sql=rf"""SELECT regexp_extract(memo, '(?i)INV-(\d+)', 1) AS invoice, count(*),
            count(DISTINCT counterparty)
            FROM payments WHERE {TRANSFER} AND ts >= $since AND invoice <> ''
            GROUP BY 1 HAVING count(*) > 1 ORDER BY 2 DESC, 1 LIMIT 100""",
    ),
]
