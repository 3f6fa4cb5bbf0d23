from wide.batch7 import finance
from wide.batch7 import twinkit as k
from wide.batch7.constants import SECTORS
from wide.job import Job

BOOKED = f"status = 'approved' AND {k.IN_MONTH}"
SECTOR = "CASE WHEN mcc IS NULL THEN 'cash' {} ELSE 'other' END".format(
    " ".join(f"WHEN mcc IN {codes} THEN '{name}'" for name, codes in SECTORS.items())
)

JOBS = [
    Job(
        finance.fee_revenue_by_sector,
        k.one_of(),
        weights=(2, 0, 9),
        large_state=False,
        interactive=True,
        sql=f"""SELECT {SECTOR}, strftime(m, '%Y-%m'), sum(fees) FROM (
                SELECT mcc, date_trunc('month', ts) AS m, sum(fee) AS fees FROM payments
                WHERE fee IS NOT NULL GROUP BY 1, 2) GROUP BY 1, 2""",
        rows=k.cells,
    ),
    Job(
        finance.currency_position,
        k.a_month(),
        weights=(4, 1, 10),
        large_state=False,
        interactive=True,
        sql=f"""SELECT currency, sum(if(kind IN ('deposit', 'refund'), amount, 0)) AS credits,
                sum(if(kind IN ('purchase', 'withdrawal'), amount, 0)) AS debits, credits - debits
            FROM payments WHERE {BOOKED} AND kind <> 'transfer' GROUP BY 1""",
        rows=k.keyed,
    ),
    Job(
        finance.merchant_payables,
        k.a_month(),
        weights=(1, 0, 10),
        large_state=True,
        interactive=True,
        sql=f"""SELECT merchant,
                sum(if(kind = 'purchase', amount_usd, 0)::DECIMAL(14, 2)) AS sales,
                sum(if(kind = 'refund', amount_usd, 0)::DECIMAL(14, 2)) AS refunds,
                coalesce(sum(fee), 0) AS fees, sales - refunds - fees AS payable
            FROM payments WHERE {BOOKED} AND merchant IS NOT NULL
            GROUP BY 1 ORDER BY payable DESC, merchant LIMIT 30""",
    ),
    Job(
        finance.interchange_accrual,
        k.a_month(currency=["USD", "EUR", "GBP"]),
        weights=(2, 0, 8),
        large_state=False,
        interactive=True,
        sql=f"""SELECT CASE WHEN mcc IN (4829, 5967, 6051, 7995) THEN 'restricted'
                    WHEN channel IN ('web', 'app') THEN 'remote' ELSE 'present' END,
                sum(round(CASE WHEN mcc IN (4829, 5967, 6051, 7995) THEN amount * 0.0295 + 0.25
                    WHEN channel IN ('web', 'app') THEN amount * 0.0180 + 0.10
                    ELSE amount * 0.0115 + 0.05 END, 2))
            FROM payments WHERE {BOOKED} AND kind = 'purchase' AND currency = $currency
            GROUP BY 1""",
        rows=lambda answer: [(tier, total) for tier, total in answer.items() if total],
    ),
    Job(
        finance.cross_border_corridors,
        k.recent(14, 90),
        weights=(3, 1, 6),
        large_state=False,
        interactive=True,
        sql=f"""SELECT home_country, country, count(*) AS n, sum(amount_usd), sum(fee) FROM payments
            WHERE country <> home_country AND {k.SALE} AND ts >= $since
            GROUP BY 1, 2 ORDER BY n DESC, home_country::VARCHAR, country::VARCHAR LIMIT 20""",
        rows=k.records,
    ),
    Job(
        finance.unmatched_refunds,
        k.recent(14, 45),
        weights=(1, 1, 6),
        large_state=True,
        interactive=True,
        sql=f"""WITH refunds AS (
                SELECT account, merchant, mcc, rowid AS at_row FROM payments
                WHERE kind = 'refund' AND status = 'approved' AND ts >= $since),
            sold AS (
                SELECT account, merchant, min(p.rowid) AS first_row
                FROM payments p SEMI JOIN refunds USING (account, merchant)
                WHERE {k.SALE} GROUP BY 1, 2)
            SELECT {SECTOR}, count(*), count_if(first_row IS NULL OR first_row > at_row)
            FROM refunds LEFT JOIN sold USING (account, merchant) GROUP BY 1""",
        rows=k.keyed,
    ),
    Job(
        finance.cohort_retention,
        k.one_of(home_country=["US", "GB", "DE", "BR"]),
        weights=(2, 0, 6),
        large_state=False,
        interactive=True,
        sql=f"""SELECT strftime(cohort, '%Y-%m'), strftime(m, '%Y-%m'), count(*) FROM (
                SELECT m, min(m) OVER (PARTITION BY account) AS cohort FROM (
                    SELECT DISTINCT account, date_trunc('month', ts) AS m FROM payments
                    WHERE home_country = $home_country AND {k.SALE}))
            GROUP BY cohort, m""",
        rows=k.cells,
    ),
    Job(
        finance.spend_concentration,
        k.a_month(),
        weights=(0.5, 0, 6),
        large_state=True,
        interactive=True,
        sql=f"""WITH spend AS (
                SELECT sum(amount_usd) AS x FROM payments WHERE {BOOKED} AND kind = 'purchase'
                GROUP BY account),
            ranked AS (
                SELECT x, row_number() OVER (ORDER BY x) AS i, count(*) OVER () AS n FROM spend)
            SELECT n, 2 * sum(i * x) / (n * sum(x)) - (n + 1) / n,
                sum(x) FILTER (i > n - greatest(n // 100, 1)) / sum(x)
            FROM ranked GROUP BY n""",
        rows=k.one_record,
    ),
    Job(
        finance.merchant_movers,
        k.a_month(),
        weights=(1, 0, 7),
        large_state=True,
        interactive=True,
        sql=f"""SELECT merchant, earlier / 100, later / 100 FROM (
                SELECT merchant,
                    sum(if(ts < make_date($year, $month, 1), {k.CENTS}, 0)) AS earlier,
                    sum(if(ts >= make_date($year, $month, 1), {k.CENTS}, 0)) AS later
                FROM payments WHERE {k.SALE}
                    AND ts >= make_date($year, $month, 1) - INTERVAL 1 MONTH
                    AND ts < make_date($year, $month, 1) + INTERVAL 1 MONTH GROUP BY 1)
            ORDER BY abs(later - earlier) DESC, merchant LIMIT 20""",
    ),
    # No twin: the sample depends on Python's generator.
    Job(
        finance.audit_sample,
        k.a_month(size=[25, 40, 60], seed=range(1000)),
        weights=(0.3, 0, 2),
        large_state=False,
        interactive=False,
        splittable=False,
    ),
    # No twin: where a file ends depends on where every earlier one ended.
    Job(
        finance.payout_batches,
        k.a_month(cap_usd=[50_000, 100_000, 250_000]),
        weights=(0.3, 0, 2),
        large_state=False,
        interactive=False,
        splittable=False,
    ),
]
