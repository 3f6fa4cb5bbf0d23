"""Twins of incident.py."""

from wide.batch8 import incident
from wide.batch8.draws import TRANSFER, ago, pick, since
from wide.job import Job

EDGES = f"""SELECT DISTINCT account AS src, counterparty AS dst FROM payments
    WHERE {TRANSFER} AND ts >= $since AND amount_usd >= $min_usd AND counterparty <> account"""


def hot(low, high, **choices):
    return lambda rng, facts: dict(
        account=facts.hot_account, since=ago(rng, facts, low, high), **pick(rng, choices)
    )


JOBS = [
    Job(
        incident.account_timeline,
        hot(1, 7),
        weights=(1, 10, 0),
        large_state=False,
        interactive=True,
        sql="""SELECT date_trunc('hour', ts), count(*), count(*) FILTER (status = 'declined'),
            sum(amount_usd)
            FROM payments WHERE account = $account AND ts >= $since GROUP BY 1""",
    ),
    # Trading names come from a vocabulary, and are taken not to grow with the table.
    Job(
        incident.where_the_money_went,
        hot(1, 14),
        weights=(1, 8, 0),
        large_state=False,
        interactive=True,
        sql=r"""SELECT trim(regexp_replace(regexp_replace(descriptor,
            '^(SQ \*|PAYPAL \*|TST\* |SP )', ''),
                ' (REF)?[0-9].*$', '')), count(*)
            FROM payments WHERE account = $account AND ts >= $since AND kind = 'purchase'
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 30""",
    ),
    Job(
        incident.accounts_on_same_devices,
        hot(3, 30),
        weights=(1, 9, 0),
        large_state=True,
        interactive=True,
        sql="""SELECT account, count(DISTINCT device) FROM payments
            WHERE account <> $account
                AND device IN (SELECT device FROM payments
                WHERE account = $account AND ts >= $since)
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 50""",
    ),
    Job(
        incident.hostile_subnets,
        since(1, 14),
        weights=(2, 7, 0),
        large_state=False,
        interactive=True,
        sql="""SELECT split_part(ip, '.', 1) || '.' || split_part(ip, '.', 2) || '.0.0/16', count(*)
            FROM payments
            WHERE ts >= $since AND ip IS NOT NULL
                AND (is_fraud OR decline_reason = 'suspected_fraud')
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 25""",
    ),
    Job(
        incident.follow_the_money,
        hot(7, 30, hops=[2, 3], min_usd=[50, 100, 250]),
        weights=(0.5, 8, 0),
        large_state=True,
        interactive=True,
        sql=f"""WITH RECURSIVE edges AS MATERIALIZED ({EDGES}),
            walk(node, hop) AS (
                SELECT $account::INT, 0
                UNION SELECT dst, hop + 1 FROM walk JOIN edges ON src = node WHERE hop < $hops)
            SELECT hop, count(*) FROM (SELECT min(hop) AS hop FROM walk GROUP BY node) WHERE hop > 0
            GROUP BY 1""",
    ),
    Job(
        incident.round_trips,
        since(30, 90, min_usd=[100, 200]),
        weights=(0.5, 2, 2),
        large_state=True,
        interactive=False,
        sql=f"""WITH edges AS MATERIALIZED ({EDGES})
            SELECT a.src, b.src, c.src FROM edges a JOIN edges b ON b.src = a.dst
                JOIN edges c ON c.src = b.dst AND c.dst = a.src
            WHERE a.dst > a.src AND b.dst > a.src ORDER BY 1, 2, 3 LIMIT 100""",
    ),
    Job(
        incident.mule_rings,
        since(14, 60, min_score=[0.4, 0.5, 0.6]),
        weights=(0.5, 3, 1),
        large_state=True,
        interactive=False,
        sql="""WITH RECURSIVE risky AS (
                SELECT account, counterparty FROM payments
                WHERE kind = 'transfer' AND ts >= $since AND risk_score >= $min_score),
            links AS MATERIALIZED (
                SELECT account AS a, counterparty AS b FROM risky UNION SELECT counterparty, account
                FROM risky),
            labels(node, ring) USING KEY (node) AS (
                SELECT DISTINCT a, a FROM links
                UNION ALL
                SELECT b, min(changed.ring) FROM labels changed JOIN links ON a = changed.node
                    JOIN recurring.labels known ON known.node = b
                WHERE changed.ring < known.ring GROUP BY b)
            SELECT ring, count(*) FROM labels GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 25""",
    ),
]
