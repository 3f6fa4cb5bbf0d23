"""Parameters, model-labelled weights and twins for credit.py."""

from wide.batch5 import credit, draws
from wide.batch5.draws import flat, listed
from wide.job import Job

SCORE = """greatest(300, 620 + 2 * least(count(*), 50)
    + 15 * least(count(*) FILTER (kind = 'deposit'), 6)
    - 40 * count(*) FILTER (decline_reason = 'insufficient_funds')
    - 20 * count(*) FILTER (mcc = 7995))"""


def grades_sql(p):
    cases = " ".join(f"WHEN score < {c} THEN '{g}'" for c, g in zip(p["cutoffs"], "EDCB"))
    return f"""SELECT CASE {cases} ELSE 'A' END, count(*) FROM (
            SELECT {SCORE} AS score FROM payments
            WHERE ts >= TIMESTAMP '{p['since']:%Y-%m-%d}' GROUP BY account)
        GROUP BY 1"""


JOBS = [
    Job(
        credit.applicant_cash_flow,
        lambda rng, f: dict(account=draws.account(rng, f)),
        weights=(8, 2, 5),
        large_state=False,
        interactive=True,
        sql="""SELECT m, i, o, i - o FROM (
            SELECT month(ts) AS m,
                coalesce(sum(amount_usd) FILTER (kind IN ('deposit', 'refund')), 0) AS i,
                coalesce(sum(amount_usd) FILTER (kind NOT IN ('deposit', 'refund')), 0) AS o
            FROM payments WHERE account = $account AND status = 'approved' GROUP BY 1)""",
    ),
    Job(
        credit.score_applicants,
        lambda rng, f: dict(
            applicants=set(draws.accounts(rng, f, 10, 50)), since=draws.since(rng, f, 90, 180)
        ),
        weights=(6, 1, 4),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""SELECT account, {SCORE} FROM payments
            WHERE account IN ({listed(p['applicants'])})
                AND ts >= TIMESTAMP '{p['since']:%Y-%m-%d}' GROUP BY 1""",
        rows=flat,
    ),
    Job(
        credit.book_by_grade,
        lambda rng, f: dict(
            since=draws.since(rng, f, 60, 120),
            cutoffs=[c + rng.randint(-10, 10) for c in (560, 610, 650, 700)],
        ),
        weights=(1, 0.3, 5),
        large_state=True,
        interactive=True,
        sql=grades_sql,
        rows=flat,
    ),
    Job(
        credit.lowest_balance,
        lambda rng, f: dict(
            account=draws.account(rng, f, 0.1), opening_usd=rng.choice([0, 500, 2000])
        ),
        weights=(4, 3, 3),
        large_state=False,
        interactive=True,
        sql="""WITH t AS (
                SELECT ts, rowid AS r, round(amount_usd * 100)::BIGINT
                    * CASE WHEN kind IN ('deposit', 'refund') THEN 1 ELSE -1 END AS cents
                FROM payments WHERE account = $account AND status = 'approved'),
            b AS (SELECT ts, cents, sum(cents) OVER (ORDER BY r ROWS UNBOUNDED PRECEDING) AS run
                FROM t)
            SELECT ($opening_usd * 100 + least(min(run), 0)) / 100,
                CASE WHEN min(run) < 0 THEN min((run, ts))[2] END,
                ($opening_usd * 100 + coalesce(sum(cents), 0)) / 100 FROM b""",
        rows=lambda answer: [answer],
    ),
    Job(
        credit.rising_distress,
        lambda rng, f: dict(month=rng.randint(8, 12), min_bounces=rng.randint(2, 3)),
        weights=(1.5, 0.3, 5),
        large_state=True,
        interactive=True,
        sql="""SELECT account, count(*) FILTER (month(ts) < $month) AS before,
                count(*) FILTER (month(ts) = $month) AS n
            FROM payments WHERE decline_reason IN ('insufficient_funds', 'limit_exceeded')
                AND month(ts) BETWEEN $month - 1 AND $month
            GROUP BY 1 HAVING n >= $min_bounces AND n >= 2 * before
            ORDER BY before - n, 1 LIMIT 100""",
    ),
    Job(
        credit.spend_volatility,
        lambda rng, f: dict(
            home_country=rng.choice(draws.COUNTRIES), min_purchases=rng.choice([5, 10, 20])
        ),
        weights=(1, 0.2, 2),
        large_state=True,
        interactive=True,
        sql="""SELECT least(floor(cv * 4), 12) / 4, count(*) FROM (
                SELECT stddev_samp(amount_usd) / avg(amount_usd) AS cv FROM payments
                WHERE home_country = $home_country AND kind = 'purchase' AND status = 'approved'
                GROUP BY account HAVING count(*) >= $min_purchases)
            GROUP BY 1""",
    ),
    Job(
        credit.merchant_reserve_candidates,
        lambda rng, f: dict(since=draws.since(rng, f, 30, 90), min_sales=rng.choice([20, 50])),
        weights=(2, 1, 5),
        large_state=True,
        interactive=True,
        sql="""SELECT merchant, sum(amount_usd) FILTER (kind = 'purchase') AS sales,
                coalesce(sum(amount_usd)
                    FILTER (kind = 'refund' OR status = 'reversed' OR is_fraud), 0) / sales
            FROM payments WHERE merchant IS NOT NULL AND ts >= $since AND status <> 'declined'
            GROUP BY 1 HAVING count(*) FILTER (kind = 'purchase') >= $min_sales
            ORDER BY 3 DESC, 1 LIMIT 30""",
    ),
]
