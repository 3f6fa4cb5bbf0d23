"""Parameters, weights and SQL twins of the jobs in aml.py."""


from wide.job import Job
from wide.tuning import aml as jobs
from wide.tuning._twin_tools import COUNTRIES, IN_PERIOD, each, keyed, period, quoted, typed_enums

JOBS = [
    Job(
        jobs.structuring,
        params=lambda r, f: dict(floor=r.randrange(8000, 9600, 50), days=r.randint(7, 30)),
        weights=(4, 2, 4),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT account, max(n) AS worst FROM (
                SELECT account, count(*) OVER (PARTITION BY account ORDER BY ts
                    RANGE INTERVAL {p['days']} DAY PRECEDING) AS n
                FROM payments WHERE amount >= {p['floor']} AND amount < 10000
                AND kind <> 'purchase')
            GROUP BY 1 HAVING worst >= 2 ORDER BY 2 DESC, 1 LIMIT 500
        """,
    ),
    Job(
        jobs.daily_cash_reports,
        params=lambda r, f: dict(period(r, f, 7, 31), threshold=r.uniform(3000, 9000)),
        weights=(3, 1, 6),
        large_state=True,
        interactive=True,
        sql=f"""
            SELECT round(sum(amount_usd), 2), account, ts::DATE FROM payments
            WHERE kind IN ('deposit', 'withdrawal') AND status = 'approved' AND {IN_PERIOD}
            GROUP BY 2, 3 HAVING sum(amount_usd) > $threshold
            ORDER BY 1 DESC, 2 DESC, 3 DESC LIMIT 1000
        """,
    ),
    Job(
        jobs.rapid_movement,
        params=lambda r, f: dict(hours=r.randint(24, 72), min_usd=r.randint(100, 400)),
        weights=(3, 2, 2),
        large_state=False,
        interactive=True,
        sql="""
            SELECT amount_usd, txn_id, account, d.id FROM (
                SELECT amount_usd, txn_id, account, ts, kind,
                    last_value(if(kind = 'deposit',
                        {'id': txn_id, 'ts': ts, 'usd': amount_usd}, NULL)
                        IGNORE NULLS) OVER (PARTITION BY account ORDER BY ts, txn_id
                        ROWS UNBOUNDED PRECEDING) AS d
                FROM payments
                WHERE status = 'approved' AND kind IN ('deposit', 'transfer', 'withdrawal'))
            WHERE kind <> 'deposit' AND ts < d.ts + to_hours($hours) AND d.usd >= $min_usd
                AND amount_usd BETWEEN 0.8 * d.usd AND d.usd
            ORDER BY 1 DESC, 2 DESC LIMIT 100
        """,
    ),
    Job(
        jobs.pass_through_accounts,
        params=lambda r, f: dict(min_usd=r.uniform(1000, 3000), tolerance=r.uniform(0.03, 0.15)),
        weights=(2, 2, 2),
        large_state=True,
        interactive=True,
        sql="""
            WITH t AS NOT MATERIALIZED (
                FROM payments WHERE kind = 'transfer' AND status = 'approved'),
            i AS (
                SELECT counterparty AS account, sum(amount_usd) AS got, count(*) AS n
                FROM t GROUP BY 1 HAVING got >= $min_usd),
            o AS (SELECT account, sum(amount_usd) AS sent FROM t GROUP BY 1)
            SELECT account, round(got, 2), sent, n FROM i JOIN o USING (account)
            WHERE abs(sent / got - 1) < $tolerance ORDER BY 2 DESC, 1 LIMIT 100
        """,
    ),
    Job(
        jobs.round_amount_share,
        params=lambda r, f: dict(multiple=r.choice([10, 20, 50, 100, 500, 1000])),
        weights=(1, 0.5, 1),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT kind, currency, avg((amount % {p['multiple']} = 0)::INT)
            FROM payments GROUP BY 1, 2
        """,
        rows=keyed,
    ),
    Job(
        jobs.high_risk_corridors,
        params=lambda r, f: dict(period(r, f, 28, 92), countries=r.sample(COUNTRIES[3:], 3)),
        weights=(3, 1, 5),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT home_country || '->' || country, count(*), sum(amount_usd), max(amount_usd)
            FROM payments
            WHERE country IN ({quoted(p['countries'])}) AND country <> home_country AND {IN_PERIOD}
            GROUP BY home_country, country
        """,
        rows=keyed,
    ),
    Job(
        jobs.benford_test,
        params=lambda r, f: dict(
            kind=r.choice(["transfer", "deposit", "purchase"]),
            currency=r.choice(["USD", "EUR", "GBP"]),
        ),
        weights=(0.5, 0.2, 1.5),
        large_state=False,
        interactive=True,
        sql="""
            SELECT digit::INT, count(*), count(*) / sum(count(*)) OVER () FROM (
                SELECT left(amount::VARCHAR, 1) AS digit FROM payments
                WHERE kind = $kind AND currency = $currency AND amount >= 1)
            GROUP BY digit
        """,
    ),
    Job(
        jobs.dormant_then_active,
        params=lambda r, f: dict(quiet_days=r.randint(30, 75), min_usd=r.randint(200, 1000)),
        weights=(3, 1, 2),
        large_state=False,
        interactive=True,
        sql="""
            SELECT account, txn_id, (epoch_us(ts) - lag(epoch_us(ts))
                OVER (PARTITION BY account ORDER BY ts, txn_id)) // 86400000000 AS gap, amount_usd
            FROM payments QUALIFY gap >= $quiet_days AND amount_usd >= $min_usd
            ORDER BY 4 DESC, 2 LIMIT 250
        """,
        rows=each,
    ),
    Job(
        jobs.customer_risk_rating,
        params=lambda r, f: dict(
            risky_mccs=r.sample([4829, 5944, 5967, 6051, 7995], 3), cash_limit=r.uniform(2000, 8000)
        ),
        weights=(1, 0.2, 4),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT home, CASE WHEN pts >= 5 THEN 'high' WHEN pts >= 3 THEN 'medium' ELSE 'low' END,
                count(*)
            FROM (
                SELECT any_value(home_country) AS home,
                    if(sum(if(kind IN ('deposit', 'withdrawal'), amount_usd, 0))
                        > $cash_limit, 3, 0)
                    + if(bool_or(mcc IN {tuple(p['risky_mccs'])}), 1, 0)
                    + if(bit_count(bit_or(1::INT << enum_code(country))) >= 4, 2, 0)
                    + if(max(amount_usd) > 5000, 2, 0) AS pts
                FROM payments GROUP BY account)
            GROUP BY 1, 2
        """,
        rows=each,
    ),
]

JOBS = typed_enums(JOBS)
