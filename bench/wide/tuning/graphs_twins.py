"""Parameters, weights and SQL twins of the jobs in graphs.py."""


from wide.job import Job
from wide.tuning import graphs as jobs
from wide.tuning._twin_tools import IN_PERIOD, day, keyed, month, nested, typed_enums

TRANSFER = "kind = 'transfer' AND status = 'approved'"


def reach_sql(p):
    steps = [
        f"e AS MATERIALIZED (SELECT account, counterparty FROM payments"
        f" WHERE {TRANSFER} AND amount_usd >= $min_usd)",
        "h0 AS (SELECT $source AS node)",
    ]
    for hop in range(1, p["hops"] + 1):
        seen = "".join(f" EXCEPT FROM h{before}" for before in range(hop))
        steps.append(
            f"h{hop} AS MATERIALIZED (SELECT counterparty AS node FROM e"
            f" SEMI JOIN h{hop - 1} ON account = node{seen})"
        )
    counts = [f"SELECT {h}, count(*) AS n FROM h{h} HAVING n > 0" for h in range(p["hops"] + 1)]
    return f"WITH {', '.join(steps)} {' UNION ALL '.join(counts)}"


def trace_sql(p):
    steps = [
        f"e AS MATERIALIZED (SELECT account, counterparty, ts, amount_usd FROM payments"
        f" WHERE {TRANSFER} AND amount_usd >= $min_usd AND ts > $since)",
        "h0 AS (SELECT $source AS node, $since AS got)",
    ]
    totals = []
    for hop in range(1, p["hops"] + 1):
        steps.append(
            f"h{hop} AS MATERIALIZED (SELECT counterparty AS node, min(ts) AS got,"
            f" sum(amount_usd) AS usd FROM e JOIN h{hop - 1} ON account = node AND ts > got"
            " GROUP BY 1)"
        )
        totals.append(f"SELECT {hop}, count(*), coalesce(sum(usd), 0) FROM h{hop}")
    return f"WITH {', '.join(steps)} {' UNION ALL '.join(totals)}"


def pagerank_sql(p):
    steps = [
        f"t AS MATERIALIZED (SELECT account AS src, counterparty AS dst FROM payments"
        f" WHERE {TRANSFER} AND ts >= $since)",
        "e AS MATERIALIZED (SELECT src, dst, w FROM t"
        " JOIN (SELECT src, 1 / count(*) AS w FROM t GROUP BY 1) USING (src))",
        "r1 AS (SELECT dst AS node, (1 - $damping) * (1 + $damping * sum(w)) AS r"
        " FROM e GROUP BY 1)",
    ]
    for n in range(2, p["rounds"] + 1):
        steps.append(
            f"r{n} AS (SELECT dst AS node,"
            " 1 - $damping + $damping * sum(coalesce(r, 1 - $damping) * w) AS r"
            f" FROM e LEFT JOIN r{n - 1} ON src = node GROUP BY 1)"
        )
    return f"WITH {', '.join(steps)} FROM r{p['rounds']} ORDER BY r DESC, node DESC LIMIT 20"


JOBS = [
    Job(
        jobs.fan_in_hubs,
        params=lambda r, f: dict(since=day(r, f, 0, 150), n=r.choice([20, 50, 100])),
        weights=(3, 4, 2),
        large_state=True,
        interactive=True,
        sql=f"""
            SELECT count(DISTINCT account), counterparty FROM payments
            WHERE {TRANSFER} AND ts >= $since GROUP BY 2 ORDER BY 1 DESC, 2 DESC LIMIT $n
        """,
    ),
    Job(
        jobs.reach_by_hops,
        params=lambda r, f: dict(
            source=f.hot_account, hops=r.randint(2, 4), min_usd=r.randint(100, 600)
        ),
        weights=(1, 5, 0.2),
        large_state=True,
        interactive=True,
        sql=reach_sql,
        rows=keyed,
    ),
    Job(
        jobs.trace_funds_forward,
        params=lambda r, f: dict(
            source=f.hot_account,
            since=day(r, f, 60, 150),
            hops=r.randint(2, 4),
            min_usd=r.randint(100, 400),
        ),
        weights=(1, 6, 0.2),
        large_state=True,
        interactive=True,
        sql=trace_sql,
    ),
    Job(
        jobs.reciprocal_pairs,
        params=lambda r, f: dict(min_usd=r.uniform(100, 400)),
        weights=(1.5, 1, 1),
        large_state=True,
        interactive=True,
        sql=f"""
            SELECT round(sum(amount_usd), 2), least(account, counterparty) AS a,
                greatest(account, counterparty) AS b
            FROM payments WHERE {TRANSFER} GROUP BY a, b
            HAVING sum(amount_usd) FILTER (account < counterparty) >= $min_usd
                AND sum(amount_usd) FILTER (account > counterparty) >= $min_usd
            ORDER BY 1 DESC, 2 DESC, 3 DESC LIMIT 100
        """,
    ),
    Job(
        jobs.three_party_cycles,
        params=lambda r, f: dict(min_usd=r.randint(200, 500)),
        weights=(0.5, 1, 0.5),
        large_state=True,
        interactive=False,
        sql=f"""
            WITH e AS MATERIALIZED (
                SELECT DISTINCT account AS s, counterparty AS d FROM payments
                WHERE {TRANSFER} AND amount_usd >= $min_usd AND account <> counterparty)
            SELECT count(*) OVER (), x.s, y.s, z.s
            FROM e x JOIN e y ON x.d = y.s JOIN e z ON y.d = z.s AND z.d = x.s
            WHERE x.s < x.d AND z.d < z.s ORDER BY 2, 3, 4 LIMIT 50
        """,
        rows=lambda a: [(a["count"], *cycle) for cycle in a["examples"]],
    ),
    Job(
        jobs.suspicious_rings,
        params=lambda r, f: dict(min_score=r.uniform(0.4, 0.6), min_usd=r.randint(50, 200)),
        weights=(1, 2, 0.5),
        large_state=True,
        interactive=False,
        sql=f"""
            WITH RECURSIVE e AS MATERIALIZED (
                SELECT DISTINCT unnest([account, counterparty]) AS a,
                    unnest([counterparty, account]) AS b
                FROM payments
                WHERE {TRANSFER} AND amount_usd >= $min_usd AND risk_score >= $min_score),
            ring(node, label) USING KEY (node) AS (
                SELECT a, least(a, min(b)) FROM e GROUP BY a
                UNION
                SELECT e.b, min(changed.label)
                FROM ring changed JOIN e ON e.a = changed.node
                    JOIN recurring.ring known ON known.node = e.b
                WHERE changed.label < known.label GROUP BY e.b)
            SELECT label, count(*) FROM ring GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 30
        """,
    ),
    Job(
        jobs.account_pagerank,
        params=lambda r, f: dict(
            since=day(r, f, 60, 150), damping=r.uniform(0.8, 0.9), rounds=r.randint(5, 10)
        ),
        weights=(0.4, 0.4, 0.4),
        large_state=True,
        interactive=False,
        sql=pagerank_sql,
    ),
    Job(
        jobs.exposure_to_fraud_accounts,
        params=lambda r, f: dict(min_frauds=r.randint(1, 3), since=day(r, f, 0, 150)),
        weights=(1.5, 3, 1),
        large_state=True,
        interactive=True,
        sql=f"""
            WITH bad AS MATERIALIZED (
                SELECT account FROM payments WHERE is_fraud
                GROUP BY 1 HAVING count(*) >= $min_frauds)
            SELECT home_country, sum(amount_usd)
            FROM payments p SEMI JOIN bad ON p.counterparty = bad.account
                ANTI JOIN bad b ON p.account = b.account
            WHERE {TRANSFER} AND ts >= $since GROUP BY 1
        """,
        rows=keyed,
    ),
    Job(
        jobs.cross_border_transfer_matrix,
        params=month,
        weights=(0.7, 0.2, 4),
        large_state=True,
        interactive=True,
        sql=f"""
            SELECT origin, coalesce(home::VARCHAR, 'unknown'), sum(amount_usd)
            FROM (
                SELECT home_country AS origin, counterparty, amount_usd FROM payments
                WHERE {TRANSFER} AND {IN_PERIOD})
            LEFT JOIN (SELECT account, any_value(home_country) AS home FROM payments GROUP BY 1)
                ON account = counterparty
            GROUP BY origin, home
        """,
        rows=nested,
    ),
]

JOBS = typed_enums(JOBS)
