"""Parameters, weights and SQL twins of the jobs in finance.py."""

from decimal import Decimal

from wide.job import Job
from wide.tuning import finance as jobs
from wide.tuning._twin_tools import IN_PERIOD, keyed, month, period, single, typed_enums


def price_list(r, f):
    mccs = r.sample([4111, 4511, 4900, 5411, 5541, 5812, 5814, 7011, 7995], 5)
    return dict(
        rates={mcc: Decimal(r.randint(80, 320)) / 10000 for mcc in mccs},
        default_rate=Decimal(r.randint(150, 250)) / 10000,
        fixed=Decimal(r.randint(5, 30)) / 100,
    )


def repricing_sql(p):
    cases = " ".join(f"WHEN {mcc} THEN {rate}" for mcc, rate in p["rates"].items())
    return f"""
        SELECT mcc, sum(fee) AS actual, sum(round(
            amount * CASE mcc {cases} ELSE {p['default_rate']} END + {p['fixed']}, 2)) AS proposed,
            proposed - actual
        FROM payments WHERE kind = 'purchase' AND currency = 'USD' AND fee IS NOT NULL GROUP BY 1
    """


def trial_balance_sql(p):
    postings = ", ".join(str((kind, *sides)) for kind, sides in jobs.POSTINGS.items())
    return f"""
        WITH totals AS (
            SELECT kind, currency, sum(amount) AS total FROM payments
            WHERE status = 'approved' AND {IN_PERIOD} GROUP BY 1, 2)
        SELECT book, currency, sum(if(book = dr, total, 0)), sum(if(book = cr, total, 0))
        FROM (
            SELECT *, unnest([dr, cr]) AS book
            FROM totals JOIN (VALUES {postings}) p(k, dr, cr) ON kind = k)
        GROUP BY 1, 2
    """


JOBS = [
    Job(
        jobs.fee_revenue,
        params=lambda r, f: dict(year=2026, month=r.randint(7, 12)),
        weights=(3, 0.5, 12),
        large_state=False,
        interactive=True,
        sql="""
            SELECT country, channel, round(sum(fee), 2) FROM payments
            WHERE fee IS NOT NULL AND ts >= make_timestamp($year, $month, 1, 0, 0, 0)
                AND ts < make_timestamp($year, $month, 1, 0, 0, 0) + INTERVAL 1 MONTH
            GROUP BY 1, 2
        """,
        rows=keyed,
    ),
    Job(
        jobs.trial_balance,
        params=month,
        weights=(1, 0.2, 12),
        large_state=False,
        interactive=True,
        sql=trial_balance_sql,
        rows=keyed,
    ),
    Job(
        jobs.merchant_settlement,
        params=lambda r, f: dict(month(r, f), currency=r.choice(["USD", "USD", "EUR", "GBP"])),
        weights=(3, 1, 10),
        large_state=True,
        interactive=True,
        sql=f"""
            SELECT merchant, count(*), sum(if(kind = 'refund', 0, amount)) AS sales,
                sum(if(kind = 'refund', amount, 0)) AS refunds, sales - refunds
            FROM payments
            WHERE merchant IS NOT NULL AND currency = $currency AND status = 'approved'
                AND {IN_PERIOD}
            GROUP BY 1 ORDER BY 5 DESC, 1 LIMIT 2000
        """,
    ),
    Job(
        jobs.repricing_impact,
        params=price_list,
        weights=(1.5, 0, 3),
        large_state=False,
        interactive=True,
        sql=repricing_sql,
    ),
    Job(
        jobs.fx_exposure,
        params=lambda r, f: period(r, f, 1, 31),
        weights=(3, 0.5, 7),
        large_state=False,
        interactive=True,
        sql=f"""
            SELECT currency, sum(amount), sum(amount_usd), sum(amount) / sum(amount_usd)
            FROM payments WHERE {IN_PERIOD} AND status = 'approved' AND currency <> 'USD'
            GROUP BY 1
        """,
        rows=keyed,
    ),
    Job(
        jobs.liquidity_by_value_date,
        params=lambda r, f: dict(
            currency=r.choice(["USD", "EUR", "GBP"]), cutoff_hour=r.randint(14, 22)
        ),
        weights=(2, 0.5, 5),
        large_state=False,
        interactive=True,
        sql="""
            SELECT v, sum(net), sum(sum(net)) OVER (ORDER BY v) FROM (
                SELECT d + CASE isodow(d) WHEN 6 THEN 2 WHEN 7 THEN 1 ELSE 0 END AS v, net FROM (
                    SELECT (ts + to_hours(24 - $cutoff_hour))::DATE AS d,
                        sum(if(kind IN ('deposit', 'refund'), amount, -amount)) AS net
                    FROM payments
                    WHERE currency = $currency AND status = 'approved' AND kind <> 'transfer'
                    GROUP BY 1))
            GROUP BY v
        """,
    ),
    Job(
        jobs.safeguarded_balances,
        params=lambda r, f: dict(as_of=month(r, f)["until"]),
        weights=(1, 0.2, 7),
        large_state=True,
        interactive=True,
        sql="""
            WITH t AS NOT MATERIALIZED (
                SELECT *, (amount_usd * 100)::BIGINT AS c FROM payments
                WHERE status = 'approved' AND ts < $as_of),
            balances AS (
                SELECT sum(c) AS b FROM (
                    SELECT account, if(kind IN ('deposit', 'refund'), c, -c) AS c FROM t
                    UNION ALL SELECT counterparty, c FROM t WHERE counterparty IS NOT NULL)
                GROUP BY account)
            SELECT count(*) FILTER (b > 0), sum(greatest(b, 0)) / 100,
                count(*) FILTER (b < 0), -sum(least(b, 0)) / 100
            FROM balances
        """,
        rows=single,
    ),
    Job(
        jobs.monthly_profit_and_loss,
        params=lambda r, f: dict(
            cost_per_auth=r.uniform(0.01, 0.05), recovery_rate=r.uniform(0.1, 0.5)
        ),
        weights=(1, 0, 9),
        large_state=False,
        interactive=True,
        sql="""
            SELECT strftime(d, '%Y-%m'), sum(fees) AS a, sum(n) * $cost_per_auth AS b,
                sum(lost) * (1 - $recovery_rate) AS c, a - b - c
            FROM (
                SELECT ts::DATE AS d, sum(fee) AS fees, count(*) AS n,
                    sum(if(is_fraud AND status = 'approved', amount_usd, 0)) AS lost
                FROM payments GROUP BY 1)
            GROUP BY 1
        """,
    ),
    Job(
        jobs.revenue_concentration,
        params=lambda r, f: period(r, f, 30, 184),
        weights=(0.5, 0, 3),
        large_state=True,
        interactive=True,
        sql=f"""
            WITH ranked AS (
                SELECT fees, row_number() OVER (ORDER BY fees DESC) AS i, count(*) OVER () AS n
                FROM (
                    SELECT sum(fee) AS fees FROM payments WHERE fee <> 0 AND {IN_PERIOD}
                    GROUP BY account))
            SELECT sum(fees) FILTER (i <= n // 100) / sum(fees),
                sum(fees) FILTER (i <= n // 20) / sum(fees),
                sum(fees) FILTER (i <= n // 5) / sum(fees),
                sum(fees) FILTER (i <= n // 2) / sum(fees)
            FROM ranked
        """,
        rows=single,
    ),
]

JOBS = typed_enums(JOBS)
