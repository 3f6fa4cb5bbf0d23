"""Parameters, labels and twins for disputes.py. The labels are model-labelled."""

from wide.batch6 import disputes, draws
from wide.job import Job

JOBS = [
    Job(
        disputes.latest_activity,
        lambda rng, facts: dict(account=draws.account(rng, facts), n=rng.choice([20, 50])),
        weights=(10, 8, 2),
        large_state=False,
        interactive=True,
        sql="""
            SELECT ts, txn_id, descriptor, amount, status FROM payments WHERE account =
            $account ORDER BY ts DESC, txn_id DESC LIMIT $n
        """,
    ),
    Job(
        disputes.compelling_evidence,
        lambda rng, facts: dict(
            account=draws.account(rng, facts), disputed_at=draws.since(rng, facts)
        ),
        weights=(7, 2, 2),
        large_state=False,
        interactive=True,
        sql="""
            SELECT merchant, count(*) n, min(ts), count(DISTINCT device) FROM payments
            WHERE account = $account AND kind = 'purchase' AND status = 'approved' AND
            NOT is_fraud AND ts <= $disputed_at - INTERVAL 30 DAY GROUP BY 1 HAVING n >=
            2 ORDER BY n DESC, 1 LIMIT 20
        """,
    ),
    Job(
        disputes.double_charges,
        lambda rng, facts: dict(since=draws.since(rng, facts), minutes=rng.choice([2, 5, 10])),
        weights=(3, 3, 2),
        large_state=True,
        interactive=True,
        sql="""
            SELECT merchant, count(*) n FROM (SELECT merchant, ts, lag(merchant) OVER w
            pm, lag(ts) OVER w pt FROM payments WHERE kind = 'purchase' AND status =
            'approved' AND ts >= $since WINDOW w AS (PARTITION BY account ORDER BY ts,
            txn_id)) WHERE pm = merchant AND ts - pt <= to_minutes($minutes) GROUP BY 1
            ORDER BY n DESC, 1 LIMIT 25
        """,
    ),
    Job(
        disputes.reversal_programme,
        lambda rng, facts: dict(**draws.month(rng, facts), min_sales=rng.choice([30, 100])),
        weights=(1, 0, 8),
        large_state=True,
        interactive=True,
        sql="""
            SELECT merchant, count(*) n, count_if(status = 'reversed') r FROM payments
            WHERE kind = 'purchase' AND ts >= $start AND ts < $end AND status <>
            'declined' GROUP BY 1 HAVING n >= $min_sales ORDER BY r / n DESC, 1 LIMIT 50
        """,
        rows=draws.records,
    ),
    Job(
        disputes.orphan_refunds,
        draws.recent,
        weights=(1, 1, 3),
        large_state=True,
        interactive=True,
        sql="""
            SELECT mcc, count(*), sum(amount_usd) FROM payments r WHERE kind = 'refund'
            AND status = 'approved' AND ts >= $since AND NOT EXISTS (SELECT 1 FROM
            payments b WHERE b.kind = 'purchase' AND b.status = 'approved' AND b.account
            = r.account AND b.merchant = r.merchant AND b.ts < r.ts) GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        disputes.find_by_reference,
        lambda rng, facts: dict(reference=f"REF{rng.randint(10000, 99999)}"),
        weights=(6, 2, 1),
        large_state=False,
        interactive=True,
        sql="""
            SELECT ts, txn_id, account, descriptor FROM payments WHERE
            suffix(descriptor, $reference) ORDER BY ts DESC, txn_id DESC LIMIT 30
        """,
    ),
    Job(
        disputes.cards_on_file,
        lambda rng, facts: dict(account=draws.account(rng, facts, 0.3)),
        weights=(8, 9, 1),
        large_state=False,
        interactive=True,
        sql="""
            SELECT card, min(ts), max(ts), count(*), count_if(status = 'declined') FROM
            payments WHERE account = $account GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        disputes.why_was_i_declined,
        lambda rng, facts: dict(
            customers=draws.accounts(rng, facts, 8), since=draws.since(rng, facts, 30, 120)
        ),
        weights=(9, 3, 1),
        large_state=False,
        interactive=True,
        sql="""
            SELECT account, decline_reason, count(*) FROM payments WHERE account IN
            (SELECT unnest($customers)) AND decline_reason IS NOT NULL AND ts >= $since
            GROUP BY ALL
        """,
        rows=draws.flat,
    ),
    Job(
        disputes.fraud_losses_by_facilitator,
        draws.month,
        weights=(1, 1, 6),
        large_state=False,
        interactive=True,
        sql="""
            SELECT CASE WHEN prefix(descriptor, 'SQ *') THEN 'SQ' WHEN
            prefix(descriptor, 'PAYPAL *') THEN 'PAYPAL' WHEN prefix(descriptor,
            'TST* ') THEN 'TST' WHEN prefix(descriptor, 'SP ') THEN 'SP' ELSE 'direct'
            END, currency, sum(amount) FROM payments WHERE is_fraud AND merchant IS NOT
            NULL AND status = 'approved' AND ts >= $start AND ts < $end GROUP BY ALL
        """,
        rows=draws.flat,
    ),
    Job(
        disputes.common_point_of_purchase,
        lambda rng, facts: dict(since=draws.since(rng, facts, 3, 14)),
        weights=(1, 3, 1),
        large_state=True,
        interactive=True,
        sql="""
            SELECT merchant, count(DISTINCT card) n FROM payments WHERE channel = 'pos'
            AND ts < $since AND card IN (SELECT card FROM payments WHERE is_fraud AND ts
            >= $since) GROUP BY 1 ORDER BY n DESC, 1 LIMIT 20
        """,
    ),
]
