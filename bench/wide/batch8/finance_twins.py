"""Twins of finance.py."""

from wide.batch8 import finance
from wide.batch8.common import SECTORS
from wide.batch8.draws import CENTS, MONTH, SALE, flat, month, nested, since
from wide.job import Job

EEA = "('DE', 'FR', 'ES', 'RO')"
SECTOR = (
    "CASE "
    + " ".join(f"WHEN mcc IN {codes} THEN '{name}'" for name, codes in SECTORS.items())
    + " ELSE 'other' END"
)
POSTINGS = ", ".join(str((kind, *books)) for kind, books in finance.POSTINGS.items())


def market(rng, facts):
    return dict(home_country=rng.choice(["US", "US", "GB", "DE", "BR", "IN"]))


JOBS = [
    Job(
        finance.fee_income,
        month(),
        weights=(3, 0, 10),
        large_state=False,
        interactive=True,
        sql=f"""SELECT home_country, channel, round(sum(fee), 2) FROM payments
            WHERE {MONTH} AND fee IS NOT NULL GROUP BY ALL""",
        rows=flat,
    ),
    Job(
        finance.trial_balance,
        month(),
        weights=(1, 0, 9),
        large_state=False,
        interactive=True,
        sql=f"""WITH totals AS (
                SELECT currency, kind::VARCHAR AS kind, sum(amount) AS total FROM payments
                WHERE {MONTH} AND status = 'approved' GROUP BY ALL),
            posted AS (SELECT * FROM totals
                JOIN (VALUES {POSTINGS}) p(kind, debit, credit) USING (kind))
            SELECT currency, book, sum(dr), sum(cr) FROM (
                SELECT currency, debit AS book, total AS dr, 0 AS cr FROM posted
                UNION ALL SELECT currency, credit, 0, total FROM posted) GROUP BY 1, 2""",
    ),
    Job(
        finance.sector_sales_by_month,
        market,
        weights=(2, 0, 6),
        large_state=False,
        interactive=True,
        sql=f"""SELECT sector, coalesce(strftime(m, '%Y-%m'), 'total'), sum(c) FROM (
                SELECT {SECTOR} AS sector, date_trunc('month', ts) AS m, {CENTS} AS c FROM payments
                WHERE {SALE} AND home_country = $home_country)
            GROUP BY GROUPING SETS ((sector, m), (sector))""",
        rows=nested,
    ),
    Job(
        finance.fraud_return,
        month(),
        weights=(0.5, 0, 7),
        large_state=False,
        interactive=True,
        sql=f"""SELECT channel,
                CASE WHEN country = home_country THEN 'domestic' WHEN country IN {EEA} THEN 'EEA'
                    ELSE 'non-EEA' END,
                count(*), sum({CENTS}), count(*) FILTER (is_fraud),
                    coalesce(sum({CENTS}) FILTER (is_fraud), 0)
            FROM payments WHERE {MONTH} AND status = 'approved' AND kind <> 'deposit'
            GROUP BY 1, 2""",
        rows=flat,
    ),
    Job(
        finance.interchange_accrual,
        month(),
        weights=(1, 0, 7),
        large_state=False,
        interactive=True,
        sql=f"""SELECT currency, tier,
                sum(round(amount * CASE tier WHEN 'eea' THEN 0.0020 WHEN 'present' THEN 0.0115
                    ELSE 0.0165 END, 2))
            FROM (SELECT currency, amount, CASE WHEN country IN {EEA}
                AND home_country IN {EEA} THEN 'eea'
                    WHEN channel = 'pos' THEN 'present' ELSE 'remote' END AS tier
                FROM payments WHERE {MONTH} AND {SALE}) GROUP BY 1, 2""",
        rows=flat,
    ),
    Job(
        finance.merchant_payouts,
        month(top=[50, 100, 200]),
        weights=(1, 0, 9),
        large_state=True,
        interactive=True,
        sql=f"""SELECT *, gross - refunds - fees AS net FROM (
                SELECT merchant, coalesce(sum(amount_usd::DECIMAL(14, 2)) FILTER
                    (kind = 'purchase'), 0) AS gross,
                    coalesce(sum(amount_usd::DECIMAL(14, 2)) FILTER (kind = 'refund'), 0)
                        AS refunds,
                    coalesce(sum(fee), 0) AS fees
                FROM payments WHERE {MONTH} AND merchant IS NOT NULL AND status = 'approved'
                GROUP BY 1)
            ORDER BY net DESC, merchant LIMIT $top""",
    ),
    Job(
        finance.net_currency_position,
        since(1, 7),
        weights=(5, 1, 5),
        large_state=False,
        interactive=True,
        sql="""SELECT currency,
            sum(CASE WHEN kind IN ('deposit', 'refund') THEN amount ELSE -amount END)
            FROM payments WHERE ts >= $since AND status = 'approved' AND kind <> 'transfer'
            GROUP BY 1""",
        rows=flat,
    ),
    Job(
        finance.unmatched_refunds,
        month(9),
        weights=(1, 1, 6),
        large_state=True,
        interactive=True,
        sql=f"""SELECT currency, count(*), sum(amount)
            FROM (SELECT *, rowid AS place FROM payments
            WHERE kind = 'refund' AND status = 'approved' AND {MONTH}) r
            ANTI JOIN (SELECT account, merchant, rowid AS place FROM payments WHERE {SALE}) b
                ON r.account = b.account AND r.merchant = b.merchant AND b.place < r.place
            GROUP BY 1""",
    ),
    Job(
        finance.cohort_retention,
        market,
        weights=(0.5, 0, 5),
        large_state=True,
        interactive=True,
        sql=f"""SELECT cohort, m - cohort, count(*) FROM (
                SELECT m, min(m) OVER (PARTITION BY account) AS cohort FROM (
                    SELECT DISTINCT account, month(ts) AS m FROM payments
                    WHERE home_country = $home_country AND {SALE}))
            GROUP BY 1, 2""",
        rows=flat,
    ),
]
