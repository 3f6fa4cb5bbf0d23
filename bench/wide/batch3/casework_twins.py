"""Parameters, weights and SQL twins of the jobs in casework.py."""

from wide.batch3 import casework
from wide.batch3._draw import account, items, since, span, stamp
from wide.job import Job
from wide.tuning._twin_tools import typed_enums

PATTERNS = [r"gift\s*cards?", r"bitcoin|crypto\w*", r"inv-\d{3,}", r"\b(?:loan|prize|casino)\b"]
NAMES = ["BLUE HARBOUR", "NOVA GAMEZ", "GOLDEN STAR", "RED LION", "SILVER OAKS", "ROYAL PALM"]


def separation_params(r, f):
    source = r.randrange(f.accounts)
    nearby = {(source + r.randint(1, 300)) % f.accounts for _ in range(10)}
    return dict(
        source=source,
        targets=sorted(nearby | {f.hot_account}),
        min_usd=r.randint(10, 80),
        max_hops=r.randint(3, 5),
    )


def separation_sql(p):
    steps = [
        f"""e AS MATERIALIZED (SELECT account a, counterparty c FROM payments
        WHERE counterparty IS NOT NULL AND status = cast_to_type('approved', status)
        AND amount_usd >= {p["min_usd"]})""",
        f"h0 AS (SELECT {p['source']} a)",
    ]
    targets = ", ".join(map(str, p["targets"]))
    for i in range(1, p["max_hops"] + 1):
        last = f"AND c IN ({targets})" if i == p["max_hops"] else ""
        steps.append(
            f"h{i} AS MATERIALIZED (SELECT DISTINCT c a FROM e WHERE e.a IN (FROM h{i - 1}) {last})"
        )
    reached = " UNION ALL ".join(f"SELECT a, {i} d FROM h{i}" for i in range(p["max_hops"] + 1))
    return f"""WITH {", ".join(steps)}
        SELECT a, min(d) FROM ({reached}) WHERE a IN ({targets}) GROUP BY 1"""


def core_sql(p):
    steps = [
        f"""e0 AS MATERIALIZED (SELECT DISTINCT least(account, counterparty) a,
        greatest(account, counterparty) b FROM payments WHERE kind = cast_to_type('transfer', kind)
        AND ts >= {stamp(p["since"])} AND account <> counterparty)"""
    ]
    counts = []
    for i in range(p["rounds"]):
        steps += [
            f"""k{i} AS MATERIALIZED (SELECT a FROM (SELECT a FROM e{i} UNION ALL
            SELECT b FROM e{i}) GROUP BY a HAVING count(*) >= {p["k"]})""",
            f"e{i + 1} AS MATERIALIZED (FROM e{i} WHERE a IN (FROM k{i}) AND b IN (FROM k{i}))",
        ]
        counts.append(f"SELECT {i}, (SELECT count(*) FROM k{i}), count(*) FROM e{i + 1}")
    return f"WITH {', '.join(steps)} {' UNION ALL '.join(counts)}"


def pivot_sql(p):
    return f"""
        SELECT account, count(*) n, count_if(is_fraud) f, max(ts) FROM payments
        WHERE ip IS NOT NULL AND ts >= {stamp(p["since"])} AND rtrim(ip, '0123456789') IN (
            SELECT rtrim(ip, '0123456789') FROM payments
            WHERE account IN {tuple(p["accounts"])} AND ip IS NOT NULL)
        GROUP BY 1 ORDER BY f DESC, n DESC, 1 LIMIT 150"""


JOBS = typed_enums(
    [
        Job(
            casework.grep_memos,
            lambda r, f: dict(pattern=r.choice(PATTERNS), **span(r, f, 14, 120)),
            weights=(4, 6, 1),
            large_state=False,
            interactive=True,
            sql="""
                SELECT ts, txn_id, account, regexp_extract(memo, $pattern, 0, 'i'), memo FROM (
                    SELECT ts, txn_id, account, memo FROM payments
                    WHERE memo IS NOT NULL AND ts >= $start AND ts < $end
                    AND regexp_matches(memo, $pattern, 'i') ORDER BY ts DESC, txn_id DESC LIMIT 200)
            """,
        ),
        Job(
            casework.fraud_by_memo_tone,
            lambda r, f: dict(**since(r, f), min_usd=r.randint(5, 100)),
            weights=(1, 1, 0),
            large_state=False,
            interactive=True,
            sql=r"""
                SELECT coalesce(nullif(concat_ws('+', if(a, 'shouting', NULL),
                    if(b, 'exclaims', NULL), if(c, 'numbers', NULL), if(d, 'symbols', NULL)), ''),
                    'plain'), n, f
                FROM (SELECT regexp_matches(memo, '(?:^| )\p{Lu}{4,}(?: |$)') a,
                    contains(memo, '!') b, regexp_matches(memo, '[0-9]') c,
                    strlen(memo) <> length(memo) d, count(*) n, count_if(is_fraud) f
                    FROM payments WHERE memo IS NOT NULL AND ts >= $since AND amount_usd >= $min_usd
                    GROUP BY ALL)
            """,
        ),
        Job(
            casework.recycled_references,
            lambda r, f: dict(**span(r, f, 14, 60), min_merchants=r.randint(2, 3)),
            weights=(1, 2, 1),
            large_state=True,
            interactive=True,
            sql=r"""
                SELECT r, count(*) n, min(merchant) FROM (
                    SELECT DISTINCT regexp_extract(descriptor, 'REF(\d+)$', 1) r, merchant
                    FROM payments WHERE merchant IS NOT NULL AND ts >= $start AND ts < $end
                    AND contains(descriptor, 'REF'))
                GROUP BY 1 HAVING r <> '' AND n >= $min_merchants ORDER BY 2 DESC, 1 LIMIT 100
            """,
        ),
        Job(
            casework.phrases_in_risky_transfers,
            lambda r, f: dict(**since(r, f), score=r.randint(10, 40) / 100, top=r.randint(30, 100)),
            weights=(1, 3, 0),
            large_state=False,
            interactive=True,
            sql="""
                SELECT phrase, count(*) FROM (
                    SELECT unnest(w[:-2]) || ' ' || unnest(w[2:]) phrase FROM (
                        SELECT regexp_extract_all(lower(memo), '[a-z]+') w FROM payments
                        WHERE kind = 'transfer' AND memo IS NOT NULL AND ts >= $since
                        AND risk_score >= $score))
                GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT $top
            """,
        ),
        Job(  # DuckDB has other measures of likeness, but not difflib's.
            casework.fuzzy_sanctions_check,
            lambda r, f: dict(
                names=r.sample(NAMES, 4), **span(r, f, 7, 31), cutoff=r.randint(75, 88) / 100
            ),
            weights=(2, 1, 2),
            large_state=False,
            interactive=True,
        ),
        Job(
            casework.degrees_of_separation,
            separation_params,
            weights=(1, 4, 0),
            large_state=True,
            interactive=True,
            sql=separation_sql,
            rows=items,
        ),
        Job(
            casework.accounts_with_same_payees,
            lambda r, f: dict(**account(r, f), **since(r, f)),
            weights=(2, 5, 0),
            large_state=True,
            interactive=True,
            sql="""
                WITH t AS MATERIALIZED (SELECT DISTINCT counterparty FROM payments
                    WHERE account = $account AND kind = 'transfer' AND ts >= $since)
                SELECT account, n, n / (SELECT count(*) FROM t) FROM (
                    SELECT account, count(DISTINCT counterparty) n FROM payments
                    WHERE ts >= $since AND account <> $account AND counterparty IN (FROM t)
                    GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 40)
            """,
        ),
        Job(
            casework.dense_core,
            lambda r, f: dict(**since(r, f), k=r.randint(3, 6), rounds=r.randint(3, 5)),
            weights=(0.5, 1, 0.5),
            large_state=True,
            interactive=False,
            sql=core_sql,
            rows=lambda left: [(i, *sizes) for i, sizes in enumerate(left)],
        ),
        Job(
            casework.pivot_on_addresses,
            lambda r, f: dict(
                accounts=sorted(r.sample(range(f.accounts), r.randint(3, 12))), **since(r, f)
            ),
            weights=(2, 7, 0),
            large_state=False,
            interactive=True,
            sql=pivot_sql,
            rows=items,
        ),
        Job(
            casework.new_payee_sprees,
            lambda r, f: dict(**since(r, f), min_payees=r.randint(2, 4)),
            weights=(3, 3, 1),
            large_state=True,
            interactive=True,
            sql="""
                SELECT account, d::VARCHAR, n, payees FROM (
                    SELECT account, t::DATE d, count(*) n, min(counterparty, 5) payees FROM (
                        SELECT account, counterparty, min(ts) t FROM payments
                        WHERE kind = 'transfer' GROUP BY ALL)
                    WHERE t >= $since GROUP BY ALL HAVING n >= $min_payees
                    ORDER BY 3 DESC, 1, 2 LIMIT 400)
            """,
        ),
    ]
)
