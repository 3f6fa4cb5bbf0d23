"""Parameters, weights and SQL twins of the jobs in aml.py."""

from wide.batch2 import aml
from wide.batch2._draw import since, suspect
from wide.job import Job
from wide.tuning._twin_tools import each, keyed, month, period, typed_enums

WORDS = ["crypto", "bitcoin", "loan", "urgent", "casino", "prize", "gift card"]


def upstream_sql(p):
    steps = [
        f"e AS MATERIALIZED (SELECT account a, counterparty c FROM payments "
        f"WHERE counterparty IS NOT NULL AND amount_usd >= {p['min_usd']})",
        f"h0 AS (SELECT {p['account']} a)",
    ]
    hops = range(1, p["hops"] + 1)
    for i in hops:
        known = "".join(f" EXCEPT FROM h{j}" for j in range(i))
        steps.append(f"h{i} AS MATERIALIZED (SELECT a FROM e WHERE c IN (FROM h{i - 1}){known})")
    counts = " UNION ALL ".join(f"SELECT {i}, count(*) FROM h{i}" for i in hops)
    return f"WITH {', '.join(steps)} {counts}"


def watchword_sql(p):
    cells = ", ".join(
        f"{{w: '{w}', n: count_if(contains(m, '{w}')), s: sum(if(contains(m, '{w}'), usd, 0))}}"
        for w in p["words"]
    )
    return f"""FROM (SELECT unnest([{cells}], recursive := true) FROM (
        SELECT lower(memo) m, amount_usd usd FROM payments
        WHERE memo IS NOT NULL AND ts >= TIMESTAMP '{p['since']:%Y-%m-%d}')) WHERE n > 0"""


def watchlist_sql(p):
    ids = ", ".join(map(str, p["accounts"]))
    return f"""SELECT txn_id, ts, account, counterparty, amount, currency, memo FROM payments
        WHERE (account IN ({ids}) OR counterparty IN ({ids}))
        AND ts >= TIMESTAMP '{p['since']:%Y-%m-%d}' AND ts < TIMESTAMP '{p['until']:%Y-%m-%d}'"""


JOBS = typed_enums(
    [
        Job(
            aml.daily_cash_reports,
            lambda r, f: dict(**month(r, f), limit=r.randint(3000, 9000) + 0.005),
            weights=(2, 0, 5),
            large_state=True,
            interactive=True,
            sql="""
                SELECT account, d::VARCHAR, usd FROM (SELECT account, ts::DATE d,
                round(sum(amount_usd), 2) usd
                FROM payments WHERE channel = 'atm' AND status = 'approved' AND ts >= $since AND
                ts < $until
                GROUP BY ALL HAVING usd > $limit ORDER BY 3 DESC, 1, 2 LIMIT 2000)
            """,
            rows=each,
        ),
        Job(
            aml.conduit_accounts,
            lambda r, f: dict(**since(r, f), tolerance=r.uniform(0.05, 0.15)),
            weights=(2, 2, 2),
            large_state=True,
            interactive=True,
            sql="""
                SELECT a, sum(i), sum(o), count(*) FROM (SELECT unnest([account, counterparty]) a,
                unnest([0, amount_usd]) i, unnest([amount_usd, 0]) o
                FROM payments WHERE kind = 'transfer' AND status = 'approved' AND ts >= $since)
                GROUP BY a HAVING count(*) >= 6 AND abs(sum(i) - sum(o)) < $tolerance * sum(i)
                ORDER BY 4 DESC, 1 LIMIT 250
            """,
            rows=each,
        ),
        Job(
            aml.upstream_of_account,
            lambda r, f: dict(**suspect(r, f), hops=r.randint(2, 3), min_usd=r.randint(100, 600)),
            weights=(1, 5, 0),
            large_state=True,
            interactive=True,
            sql=upstream_sql,
            rows=keyed,
        ),
        Job(
            aml.two_way_pairs,
            lambda r, f: dict(min_usd=r.randint(20, 200)),
            weights=(1, 1, 1),
            large_state=True,
            interactive=True,
            sql="""
                WITH e AS (SELECT least(account, counterparty) a, greatest(account, counterparty)
                b, count_if(account < counterparty) n, count_if(account > counterparty) m
                FROM payments WHERE counterparty IS NOT NULL AND amount_usd >= $min_usd
                GROUP BY ALL) FROM e WHERE n > 0 AND m > 0 ORDER BY n + m DESC, a, b LIMIT 100
            """,
            rows=each,
        ),
        Job(
            aml.watchword_summary,
            lambda r, f: dict(words=r.sample(WORDS, 4), **since(r, f)),
            weights=(4, 2, 2),
            large_state=False,
            interactive=True,
            sql=watchword_sql,
            rows=keyed,
        ),
        Job(
            aml.identifiers_in_memos,
            lambda r, f: dict(**period(r, f, 14, 90)),
            weights=(1, 0, 2),
            large_state=False,
            interactive=True,
            sql=r"""
                SELECT unnest(['email', 'url', 'invoice']), unnest([count_if(regexp_matches(memo,
                '[\w.]@[\w.]')), count_if(regexp_matches(memo, 'https?://|www\.')),
                count_if(regexp_matches(memo, 'INV-\d'))])
                FROM payments WHERE memo IS NOT NULL AND ts >= $since AND ts < $until
            """,
            rows=keyed,
        ),
        Job(
            aml.invoices_paid_by_many,
            lambda r, f: dict(min_usd=r.randint(20, 300)),
            weights=(1, 0, 1),
            large_state=True,
            interactive=True,
            sql=r"""
                SELECT regexp_extract(memo, 'INV-(\d+)', 1) n, count(DISTINCT account)
                FROM payments WHERE kind = 'transfer' AND amount_usd >= $min_usd AND
                contains(memo, 'INV-')
                GROUP BY 1 HAVING n <> '' ORDER BY 2 DESC, 1 LIMIT 50
            """,
            rows=each,
        ),
        Job(
            aml.woken_accounts,
            lambda r, f: dict(quiet_days=r.randint(20, 60), min_usd=r.randint(300, 1000)),
            weights=(3, 1, 2),
            large_state=False,
            interactive=True,
            sql="""
                SELECT amount_usd, txn_id, gap FROM (SELECT amount_usd, txn_id, kind,
                (epoch_us(ts) - epoch_us(lag(ts) OVER (PARTITION BY account ORDER BY ts, txn_id)))
                // 86400000000 gap
                FROM payments) WHERE kind = 'transfer' AND amount_usd >= $min_usd AND gap >=
                $quiet_days ORDER BY 1 DESC, 2 LIMIT 500
            """,
            rows=each,
        ),
        Job(
            aml.watchlist_activity,
            lambda r, f: dict(
                accounts=[a for a in r.sample(range(f.accounts), 40) if a != f.hot_account],
                **period(r, f, 7, 45),
            ),
            weights=(5, 4, 2),
            large_state=False,
            interactive=True,
            sql=watchlist_sql,
            rows=each,
        ),
        Job(
            aml.largest_senders_to,
            lambda r, f: dict(**suspect(r, f), **since(r, f)),
            weights=(3, 9, 1),
            large_state=False,
            interactive=True,
            sql="""
                SELECT account, sum(round(amount_usd * 100)::BIGINT) / 100
                FROM payments WHERE counterparty = $account AND status = 'approved' AND ts >=
                $since
                GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 40
            """,
            rows=each,
        ),
    ]
)
