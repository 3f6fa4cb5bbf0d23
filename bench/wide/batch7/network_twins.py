from wide.batch7 import network
from wide.batch7 import twinkit as k
from wide.job import Job

LINK = f"{k.SENT} AND amount_usd >= $min_usd AND counterparty <> account"
EDGES = f"""e AS MATERIALIZED (
    SELECT DISTINCT account AS s, counterparty AS t FROM payments WHERE {LINK})"""


def follow_sql(q):
    hops = range(1, q["hops"] + 1)
    steps = ["h0 AS (SELECT $account AS a)"]
    for i in hops:
        unseen = " ".join(f"EXCEPT SELECT a FROM h{j}" for j in range(i))
        steps.append(
            f"""h{i} AS MATERIALIZED (SELECT counterparty AS a FROM payments
            WHERE {LINK} AND account IN (SELECT a FROM h{i - 1}) {unseen})"""
        )
    layers = " UNION ALL ".join(f"SELECT {i} AS hop, a FROM h{i}" for i in hops)
    return f"""WITH {", ".join(steps)}
        SELECT hop, count(*), unnest(min(a, 10)) FROM ({layers}) GROUP BY hop"""


def pagerank_sql(q):
    steps = "".join(
        f""", r{i + 1} AS MATERIALIZED (
            SELECT node, 0.15::DOUBLE + 0.85 * coalesce(got, 0) AS r FROM nodes LEFT JOIN (
                SELECT t AS node, sum(r / degree) AS got FROM w JOIN r{i} ON s = r{i}.node
                GROUP BY 1) USING (node))"""
        for i in range(q["rounds"])
    )
    return f"""WITH {EDGES},
        w AS MATERIALIZED (SELECT s, t, count(*) OVER (PARTITION BY s) AS degree FROM e),
        nodes AS MATERIALIZED (SELECT s AS node FROM e UNION SELECT t FROM e),
        r0 AS (SELECT node, 1::DOUBLE AS r FROM nodes){steps}
        SELECT node, r FROM r{q["rounds"]} ORDER BY r DESC, node LIMIT 20"""


JOBS = [
    # Large: a walk that reaches the hot account goes on to a share of all accounts.
    Job(
        network.follow_the_money,
        lambda rng, facts: dict(
            account=rng.choice([facts.hot_account, *k.ordinary_accounts(rng, facts, 2)]),
            hops=rng.choice([2, 3]),
            min_usd=rng.choice([25, 100]),
        ),
        weights=(2, 8, 1),
        large_state=True,
        interactive=True,
        sql=follow_sql,
        rows=lambda answer: [(hop, n, a) for hop, n, first in answer for a in first],
    ),
    Job(
        network.device_rings,
        k.recent(60, 180),
        weights=(0.5, 3, 2),
        large_state=True,
        interactive=False,
        sql="""WITH RECURSIVE used AS (
                SELECT DISTINCT device, account FROM payments
                WHERE device IS NOT NULL AND ts >= $since AND (is_fraud OR status = 'declined')),
            star AS (
                SELECT account AS a, min(account) OVER (PARTITION BY device) AS b FROM used
                QUALIFY a <> b),
            e AS MATERIALIZED (SELECT a, b FROM star UNION SELECT b, a FROM star),
            ring(node, root) USING KEY (node) AS (
                SELECT DISTINCT a, a FROM e
                UNION
                SELECT e.b, min(changed.root) FROM ring changed JOIN e ON e.a = changed.node
                JOIN recurring.ring known ON known.node = e.b
                WHERE changed.root < known.root GROUP BY e.b)
            SELECT root, count(*) AS n FROM ring GROUP BY 1 ORDER BY n DESC, root LIMIT 15""",
    ),
    Job(
        network.central_accounts,
        k.one_of(min_usd=[50, 100, 250], rounds=[5, 8]),
        weights=(0.3, 1, 2),
        large_state=True,
        interactive=False,
        sql=pagerank_sql,
    ),
    Job(
        network.round_trips,
        k.one_of(min_usd=[25, 50, 100]),
        weights=(0.3, 2, 2),
        large_state=True,
        interactive=False,
        sql=f"""WITH {EDGES}
            SELECT account, count(*) AS n FROM (
                SELECT unnest([x.s, y.s, z.s]) AS account
                FROM e x JOIN e y ON y.s = x.t JOIN e z ON z.s = y.t AND z.t = x.s
                WHERE x.s < x.t AND x.s < y.t)
            GROUP BY 1 ORDER BY n DESC, account LIMIT 20""",
    ),
]
