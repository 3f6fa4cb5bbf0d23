from wide.batch7 import aml
from wide.batch7 import twinkit as k
from wide.job import Job

JOBS = [
    Job(
        aml.structuring,
        k.one_of(days=[3, 7, 14]),
        weights=(4, 2, 5),
        large_state=False,
        interactive=True,
        sql="""SELECT account, max(n) AS peak FROM (
                SELECT account, count(*) OVER (PARTITION BY account ORDER BY ts
                    RANGE to_days($days) PRECEDING) AS n
                FROM payments WHERE amount >= 9000 AND amount < 10000)
            GROUP BY 1 ORDER BY peak DESC, account LIMIT 25""",
    ),
    Job(
        aml.daily_cash_reports,
        k.recent(7, 31, limit_usd=[1000, 3000]),
        weights=(5, 1, 5),
        large_state=False,
        interactive=True,
        sql=f"""SELECT strftime(day, '%Y-%m-%d'), count(*) FROM (
                SELECT ts::DATE AS day FROM payments
                WHERE kind IN ('deposit', 'withdrawal') AND status = 'approved' AND ts >= $since
                GROUP BY account, day HAVING sum({k.CENTS}) >= $limit_usd * 100)
            GROUP BY day""",
    ),
    Job(
        aml.pass_through_accounts,
        k.recent(30, 90, min_usd=[500, 1000]),
        weights=(1.5, 4, 5),
        large_state=True,
        interactive=True,
        sql=f"""WITH got AS (
                SELECT counterparty AS account, sum({k.CENTS}) AS c_in FROM payments
                WHERE {k.SENT} AND ts >= $since GROUP BY 1 HAVING c_in >= $min_usd * 100),
            sent AS (
                SELECT account, sum({k.CENTS}) AS c_out FROM payments
                WHERE kind IN ('transfer', 'withdrawal') AND status = 'approved' AND ts >= $since
                GROUP BY 1)
            SELECT account, c_in / 100, c_out / 100 FROM got JOIN sent USING (account)
            WHERE abs(c_in - c_out) * 10 <= c_in ORDER BY c_in DESC, account LIMIT 25""",
    ),
    Job(
        aml.funnel_accounts,
        k.recent(7, 45, min_senders=[3, 5]),
        weights=(2, 5, 4),
        large_state=True,
        interactive=True,
        sql=f"""SELECT counterparty, count(DISTINCT account) AS n, sum(amount_usd) FROM payments
            WHERE {k.SENT} AND ts >= $since GROUP BY 1 HAVING n >= $min_senders
            ORDER BY n DESC, counterparty LIMIT 20""",
    ),
    Job(
        aml.benford_test,
        k.one_of(kind=["transfer", "deposit", "refund"]),
        weights=(1, 0, 4),
        large_state=False,
        interactive=True,
        sql="""SELECT d, n, n / sum(n) OVER (), log10(1 + 1 / d) FROM (
                SELECT left(amount::VARCHAR, 1)::INT AS d, count(*) AS n FROM payments
                WHERE kind = $kind AND amount >= 1 GROUP BY 1)""",
    ),
    Job(
        aml.listed_party_exposure,
        lambda rng, facts: dict(listed=k.ordinary_accounts(rng, facts, rng.randint(5, 25))),
        weights=(6, 5, 3),
        large_state=False,
        interactive=True,
        sql=lambda q: f"""SELECT account, 'sent', count(*), sum(amount_usd) FROM payments
            WHERE {k.SENT} AND account IN ({k.listed(q["listed"])}) GROUP BY 1
            UNION ALL SELECT counterparty, 'received', count(*), sum(amount_usd) FROM payments
            WHERE {k.SENT} AND counterparty IN ({k.listed(q["listed"])}) GROUP BY 1""",
    ),
]
