"""Parameters, labels and twins for aml.py. The labels are model-labelled."""

from wide.batch6 import aml, draws
from wide.job import Job

JOBS = [
    Job(
        aml.just_under_the_threshold,
        lambda rng, facts: dict(floor=rng.choice([9000, 9500]), at_least=rng.randint(1, 3)),
        weights=(3, 1, 5),
        large_state=True,
        interactive=True,
        sql="""
            SELECT account, count(*) n, sum(amount) s FROM payments WHERE kind IN
            ('deposit', 'withdrawal', 'transfer') AND amount >= $floor AND amount <
            10000 GROUP BY 1 HAVING n >= $at_least ORDER BY n DESC, s DESC, 1 LIMIT 100
        """,
    ),
    Job(
        aml.watchlist_exposure,
        lambda rng, facts: dict(watchlist=draws.accounts(rng, facts, 40)),
        weights=(5, 2, 3),
        large_state=False,
        interactive=True,
        sql="""
            WITH w AS (SELECT unnest($watchlist) a), o AS (SELECT account a,
            sum(amount_usd) s FROM payments WHERE kind = 'transfer' AND status =
            'approved' AND account IN (FROM w) GROUP BY 1), i AS (SELECT counterparty a,
            sum(amount_usd) r FROM payments WHERE kind = 'transfer' AND status =
            'approved' AND counterparty IN (FROM w) GROUP BY 1) SELECT a, coalesce(s,
            0), coalesce(r, 0) FROM w LEFT JOIN o USING (a) LEFT JOIN i USING (a)
        """,
        rows=draws.flat,
    ),
    Job(
        aml.follow_the_money,
        lambda rng, facts: dict(
            source=draws.account(rng, facts),
            hops=rng.randint(2, 3),
            since=draws.since(rng, facts, 60, 180),
        ),
        weights=(3, 6, 1),
        large_state=True,
        interactive=True,
        sql="""
            WITH RECURSIVE walk(a, hop) AS (SELECT $source::INTEGER, 0 UNION SELECT
            counterparty, hop + 1 FROM walk JOIN payments ON account = a WHERE hop <
            $hops AND kind = 'transfer' AND status = 'approved' AND ts >= $since) SELECT
            h, count(*) FROM (SELECT min(hop) h FROM walk GROUP BY a) WHERE h > 0 GROUP
            BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        aml.memo_screening,
        lambda rng, facts: dict(
            terms=rng.sample(["crypto", "bitcoin", "casino", "prize", "loan", "urgent"], 3),
            since=draws.since(rng, facts),
        ),
        weights=(4, 2, 3),
        large_state=False,
        interactive=True,
        sql=r"""
            SELECT lower(regexp_extract(memo, '(?i)\b(' || array_to_string($terms, '|')
            || ')\b', 1)) t, home_country, count(*) FROM payments WHERE ts >= $since AND
            memo IS NOT NULL AND t <> '' GROUP BY 1, 2
        """,
        rows=draws.flat,
    ),
    Job(
        aml.quick_in_and_out,
        lambda rng, facts: dict(hours=rng.choice([12, 24, 48])),
        weights=(2, 1, 3),
        large_state=True,
        interactive=True,
        sql="""
            SELECT account, count(*) n FROM (SELECT account, kind, ts, amount_usd,
            last_value(CASE WHEN kind = 'deposit' THEN ts END IGNORE NULLS) OVER w dt,
            last_value(CASE WHEN kind = 'deposit' THEN amount_usd END IGNORE NULLS) OVER
            w da FROM payments WHERE status = 'approved' AND kind IN ('deposit',
            'transfer', 'withdrawal') WINDOW w AS (PARTITION BY account ORDER BY ts,
            txn_id ROWS UNBOUNDED PRECEDING)) WHERE kind <> 'deposit' AND ts - dt <=
            to_hours($hours) AND amount_usd >= 0.8::DOUBLE * da GROUP BY 1 ORDER BY n
            DESC, 1 LIMIT 50
        """,
    ),
    Job(
        aml.collection_accounts,
        draws.recent,
        weights=(2, 3, 3),
        large_state=True,
        interactive=True,
        sql="""
            SELECT counterparty, count(DISTINCT account) n FROM payments WHERE kind =
            'transfer' AND status = 'approved' AND ts >= $since GROUP BY 1 ORDER BY n
            DESC, 1 LIMIT 30
        """,
    ),
    Job(
        aml.round_trips,
        lambda rng, facts: dict(**draws.month(rng, facts), min_usd=rng.choice([50, 100, 250])),
        weights=(1, 1, 3),
        large_state=True,
        interactive=True,
        sql="""
            WITH e AS MATERIALIZED (SELECT account a, counterparty b, count(*) n FROM
            payments WHERE kind = 'transfer' AND status = 'approved' AND ts >= $start
            AND ts < $end AND amount_usd >= $min_usd GROUP BY ALL) SELECT x.a, x.b, x.n
            + y.n FROM e x JOIN e y ON x.a = y.b AND x.b = y.a WHERE x.a < x.b ORDER BY
            3 DESC, 1, 2 LIMIT 40
        """,
    ),
    Job(
        aml.who_paid_this_account,
        lambda rng, facts: dict(
            account=draws.account(rng, facts, 0.4), since=draws.since(rng, facts, 30, 120)
        ),
        weights=(5, 9, 1),
        large_state=True,
        interactive=True,
        sql="""
            SELECT account, sum(round(amount_usd * 100)::BIGINT) / 100 s FROM payments
            WHERE counterparty = $account AND status = 'approved' AND ts >= $since GROUP
            BY 1 ORDER BY s DESC, 1 LIMIT 25
        """,
    ),
    Job(
        aml.accounts_on_the_same_devices,
        lambda rng, facts: dict(account=draws.account(rng, facts)),
        weights=(4, 6, 1),
        large_state=True,
        interactive=True,
        sql="""
            SELECT account, count(DISTINCT device) n FROM payments WHERE account <>
            $account AND device IN (SELECT device FROM payments WHERE account =
            $account) GROUP BY 1 ORDER BY n DESC, 1 LIMIT 50
        """,
    ),
    Job(
        aml.due_diligence_tiers,
        lambda rng, facts: dict(since=draws.since(rng, facts, 60, 180)),
        weights=(1, 0, 5),
        large_state=True,
        interactive=True,
        sql="""
            SELECT CASE WHEN s >= 40 THEN 'high' WHEN s >= 15 THEN 'medium' ELSE 'low'
            END, count(*) FROM (SELECT 3 * count(*) FILTER (mcc IN (4829, 6051, 7995)) +
            5 * count(*) FILTER (channel = 'atm' AND amount_usd > 1000) + 8 * count(*)
            FILTER (decline_reason = 'suspected_fraud') + 4 * (count(DISTINCT country) -
            1) s FROM payments WHERE ts >= $since GROUP BY account) GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        aml.transfer_rings,
        lambda rng, facts: dict(min_usd=rng.choice([1000, 2500]), since=draws.since(rng, facts)),
        weights=(0.3, 1, 1),
        large_state=True,
        interactive=False,
    ),
]
