"""Parameters, model-labelled weights and twins for aml.py."""

from wide.batch5 import aml, draws
from wide.batch5.draws import flat, listed
from wide.job import Job

SETTLED = "kind = 'transfer' AND status = 'approved'"
WORDS = ["crypto", "bitcoin", "loan", "urgent", "casino", "prize", "gift"]


def hops_sql(p):
    steps = [f"h0 AS (SELECT {p['source']} AS a)"]
    for hop in range(1, p["hops"] + 1):
        seen = " UNION ALL ".join(f"SELECT a FROM h{i}" for i in range(hop))
        steps.append(
            f"""h{hop} AS MATERIALIZED (SELECT * FROM (
                SELECT counterparty AS a, sum(amount_usd) AS usd FROM payments
                WHERE account IN (SELECT a FROM h{hop - 1}) AND {SETTLED}
                    AND amount_usd >= {p['min_usd']} GROUP BY 1) ANTI JOIN ({seen}) USING (a))"""
        )
    report = " UNION ALL ".join(
        f"SELECT {hop}, count(*), sum(usd) FROM h{hop} HAVING count(*) > 0"
        for hop in range(1, p["hops"] + 1)
    )
    return f"WITH {', '.join(steps)} {report}"


def watchwords_sql(p):
    return rf"""SELECT word, count(*), sum(amount_usd) FROM (
            SELECT amount_usd, unnest(list_distinct(
                regexp_extract_all(lower(memo), '\b({'|'.join(p['words'])})\b'))) AS word
            FROM payments WHERE memo IS NOT NULL AND ts >= TIMESTAMP '{p['since']:%Y-%m-%d}')
        GROUP BY 1"""


JOBS = [
    Job(
        aml.just_under_threshold,
        lambda rng, f: dict(
            threshold=10000, margin=rng.choice([500, 1000]), min_count=rng.randint(2, 3)
        ),
        weights=(3, 1, 5),
        large_state=True,
        interactive=True,
        sql="""SELECT account, count(*), count(DISTINCT ts::DATE), sum(amount) FROM payments
            WHERE kind IN ('deposit', 'withdrawal', 'transfer') AND status = 'approved'
                AND amount >= $threshold - $margin AND amount < $threshold
            GROUP BY 1 HAVING count(*) >= $min_count ORDER BY 2 DESC, 4 DESC, 1 LIMIT 100""",
    ),
    Job(
        aml.follow_the_money,
        lambda rng, f: dict(
            source=draws.account(rng, f, 0.3),
            hops=rng.randint(2, 3),
            min_usd=rng.choice([50, 100, 500]),
        ),
        weights=(3, 6, 1),
        large_state=True,
        interactive=True,
        sql=hops_sql,
    ),
    Job(
        aml.counterparty_sheet,
        lambda rng, f: dict(subject=draws.account(rng, f, 0.25)),
        weights=(5, 7, 2),
        large_state=True,
        interactive=True,
        sql=f"""SELECT CASE WHEN account = $subject THEN counterparty ELSE account END AS other,
                coalesce(sum(amount_usd) FILTER (account = $subject), 0),
                coalesce(sum(amount_usd) FILTER (account <> $subject), 0)
            FROM payments WHERE {SETTLED} AND (account = $subject OR counterparty = $subject)
            GROUP BY 1 ORDER BY round(sum(amount_usd), 2) DESC, 1 LIMIT 40""",
    ),
    Job(
        aml.pass_through_accounts,
        lambda rng, f: dict(min_usd=rng.choice([300, 500, 1000]), **draws.month(rng)),
        weights=(1.5, 1.5, 4),
        large_state=True,
        interactive=True,
        sql="""WITH t AS MATERIALIZED (
                SELECT account, counterparty, round(amount_usd * 100)::BIGINT AS cents FROM payments
                WHERE status = 'approved' AND kind IN ('transfer', 'withdrawal')
                    AND ts >= $start AND ts < $end),
            i AS (SELECT counterparty AS account, sum(cents) AS came FROM t
                WHERE counterparty IS NOT NULL GROUP BY 1 HAVING came >= $min_usd * 100),
            o AS (SELECT account, sum(cents) AS went FROM t GROUP BY 1)
            SELECT account, came / 100, went / 100 FROM i JOIN o USING (account)
            WHERE went / came BETWEEN 0.9 AND 1.1 ORDER BY came DESC, 1 LIMIT 50""",
    ),
    Job(
        aml.memo_watchwords,
        lambda rng, f: dict(
            words=rng.sample(WORDS, rng.randint(3, 6)), since=draws.since(rng, f, 7, 60)
        ),
        weights=(3, 2, 3),
        large_state=False,
        interactive=True,
        sql=watchwords_sql,
        rows=flat,
    ),
    Job(
        aml.watchlist_exposure,
        lambda rng, f: dict(
            watchlist=set(draws.accounts(rng, f, 15, 50)), since=draws.since(rng, f, 7, 90)
        ),
        weights=(4, 3, 3),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""SELECT counterparty, count(DISTINCT account), sum(amount_usd), max(ts)
            FROM payments WHERE counterparty IN ({listed(p['watchlist'])})
                AND ts >= TIMESTAMP '{p['since']:%Y-%m-%d}' GROUP BY 1""",
        rows=flat,
    ),
    Job(
        aml.round_trips,
        lambda rng, f: dict(min_usd=rng.choice([50, 100, 200]), **draws.window(rng, f, 30, 90)),
        weights=(1, 1, 2),
        large_state=True,
        interactive=True,
        sql=f"""SELECT least(account, counterparty) AS a, greatest(account, counterparty) AS b,
                round(sum(amount_usd) FILTER (account < counterparty), 2) AS there,
                round(sum(amount_usd) FILTER (account > counterparty), 2) AS back
            FROM payments WHERE {SETTLED} AND ts >= $start AND ts < $end AND amount_usd >= $min_usd
            GROUP BY 1, 2 HAVING there IS NOT NULL AND back IS NOT NULL
            ORDER BY least(there, back) DESC, a, b LIMIT 50""",
    ),
    Job(
        aml.funnel_accounts,
        lambda rng, f: dict(since=draws.since(rng, f, 7, 30), top=rng.choice([20, 50])),
        weights=(2, 3, 3),
        large_state=True,
        interactive=True,
        sql=f"""SELECT counterparty, n, array_to_string(list_sort(homes::VARCHAR[]), '/') FROM (
                SELECT counterparty, count(DISTINCT account) AS n,
                    list(DISTINCT home_country) AS homes
                FROM payments WHERE ts >= $since AND {SETTLED}
                GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT $top)""",
    ),
    Job(
        aml.large_transfer_networks,
        lambda rng, f: dict(min_usd=rng.choice([2000, 3000, 5000])),
        weights=(0.3, 0.5, 1),
        large_state=True,
        interactive=False,
        sql=f"""WITH RECURSIVE t AS MATERIALIZED (
                SELECT account AS a, counterparty AS b FROM payments
                WHERE {SETTLED} AND amount_usd >= $min_usd),
            e AS MATERIALIZED (SELECT a, b FROM t UNION SELECT b, a FROM t),
            c(node, label) USING KEY (node) AS (
                SELECT DISTINCT a, a FROM e
                UNION
                SELECT e.b, min(c.label) FROM c JOIN e ON e.a = c.node
                    JOIN recurring.c AS old ON old.node = e.b
                WHERE c.label < old.label GROUP BY e.b)
            SELECT label, count(*) FROM c GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20""",
    ),
]
