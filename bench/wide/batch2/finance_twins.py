"""Parameters, weights and SQL twins of the jobs in finance.py."""

from wide.batch2 import finance
from wide.batch2._draw import big_merchant, since, suspect
from wide.job import Job
from wide.tuning._twin_tools import day, each, keyed, month, typed_enums

ZONES = ["America/New_York", "Europe/London", "America/Sao_Paulo", "Asia/Tokyo"]


def concentration_sql(p):
    shares = ", ".join(f"sum(s) FILTER (i <= {n})" for n in p["tops"])
    return f"""WITH a AS MATERIALIZED (SELECT sum(fee) s FROM payments
        WHERE fee > 0 AND ts >= TIMESTAMP '{p['since']:%Y-%m-%d}' GROUP BY account)
        SELECT unnest({p['tops']}), unnest([{shares}]) / (SELECT sum(s) FROM a)
        FROM (SELECT s, row_number() OVER (ORDER BY s DESC) i
        FROM (FROM a ORDER BY s DESC LIMIT {max(p['tops'])}))"""


JOBS = typed_enums(
    [
        Job(
            finance.trial_balance,
            lambda r, f: dict(**month(r, f)),
            weights=(2, 0, 10),
            large_state=False,
            interactive=True,
            sql="""
                SELECT currency, sum(if(kind = 'deposit' OR kind = 'refund', 0, amount)),
                sum(if(kind = 'deposit' OR kind = 'refund', amount, 0))
                FROM payments WHERE status = 'approved' AND ts >= $since AND ts < $until
                GROUP BY 1
            """,
            rows=keyed,
        ),
        Job(
            finance.fees_by_business_day,
            lambda r, f: dict(zone=r.choice(ZONES), **month(r, f)),
            weights=(2, 0, 8),
            large_state=False,
            interactive=True,
            sql="""
                SELECT timezone($zone, make_timestamp(h *
                3600000000)::TIMESTAMPTZ)::DATE::VARCHAR, sum(s) FROM (SELECT epoch_us(ts) //
                3600000000 h, sum(fee) s
                FROM payments WHERE fee IS NOT NULL AND ts >= $since AND ts < $until
                GROUP BY 1)
                GROUP BY 1
            """,
            rows=each,
        ),
        Job(
            finance.merchant_settlement,
            lambda r, f: dict(**big_merchant(r, f), **month(r, f)),
            weights=(3, 5, 8),
            large_state=False,
            interactive=True,
            sql="""
                SELECT currency, sum(if(kind = 'refund', 0, amount)), sum(if(kind = 'refund',
                amount, 0)), count(*)
                FROM payments WHERE merchant = $merchant AND status = 'approved' AND ts >= $since
                AND ts < $until
                GROUP BY 1
            """,
            rows=keyed,
        ),
        Job(
            finance.cross_border_markup,
            lambda r, f: dict(basis_points=r.randint(75, 300), **month(r, f)),
            weights=(1, 0, 6),
            large_state=False,
            interactive=True,
            sql="""
                SELECT home_country, currency, sum(((amount * 100)::BIGINT * $basis_points + 5000)
                // 10000) / 100
                FROM payments WHERE country <> home_country AND status = 'approved' AND ts >=
                $since AND ts < $until
                GROUP BY ALL
            """,
            rows=keyed,
        ),
        Job(
            finance.fee_concentration,
            lambda r, f: dict(**since(r, f), tops=[10, 100, r.randint(500, 5000)]),
            weights=(1, 0, 3),
            large_state=True,
            interactive=True,
            sql=concentration_sql,
            rows=keyed,
        ),
        Job(
            finance.ticket_size_by_category,
            lambda r, f: dict(**month(r, f)),
            weights=(2, 0, 5),
            large_state=True,
            interactive=True,
            sql="""
                SELECT mcc, count(*), avg(amount_usd), median(amount_usd)
                FROM payments WHERE kind = 'purchase' AND ts >= $since AND ts < $until
                GROUP BY 1
            """,
            rows=keyed,
        ),
        Job(
            finance.merchants_losing_volume,
            lambda r, f: dict(until=day(r, f, 62, 184), days=r.choice([7, 14, 30])),
            weights=(2, 1, 5),
            large_state=False,
            interactive=True,
            sql="""
                SELECT round(sum(if(ts < $until - to_days($days), -amount_usd, amount_usd)), 2),
                merchant
                FROM payments WHERE kind = 'purchase' AND status = 'approved' AND ts < $until AND
                ts >= $until - to_days(2 * $days)
                GROUP BY 2 HAVING min(ts) < $until - to_days($days) ORDER BY 1, 2 LIMIT 30
            """,
            rows=each,
        ),
        Job(
            finance.account_statement,
            lambda r, f: dict(**suspect(r, f), **since(r, f)),
            weights=(4, 6, 3),
            large_state=False,
            interactive=True,
            sql="""
                SELECT ts, descriptor, amount, currency, sum(if(kind = 'deposit' OR
                kind = 'refund', amount, -amount)) OVER (PARTITION BY currency ORDER BY ts, txn_id
                ROWS UNBOUNDED PRECEDING)
                FROM payments WHERE account = $account AND status = 'approved' QUALIFY ts >=
                $since ORDER BY ts, txn_id LIMIT 1000
            """,
            rows=each,
        ),
        Job(
            finance.refunds_without_purchase,
            lambda r, f: dict(**since(r, f)),
            weights=(1, 1, 3),
            large_state=True,
            interactive=True,
            sql="""
                SELECT mcc, count(*), sum(amount_usd) FROM (FROM payments WHERE kind = 'refund'
                AND status = 'approved' AND ts >= $since) r ANTI JOIN (FROM payments WHERE
                kind = 'purchase' AND status = 'approved') p ON p.account = r.account AND
                p.merchant = r.merchant AND p.ts <= r.ts
                GROUP BY 1
            """,
            rows=keyed,
        ),
        Job(
            finance.audit_sample,
            lambda r, f: dict(
                modulus=r.choice([499, 997, 1009]),
                remainder=r.randrange(499),
                min_usd=r.randint(10, 100),
            ),
            weights=(1, 0, 3),
            large_state=False,
            interactive=False,
            sql="""
                SELECT txn_id, account, ts, kind, amount, currency
                FROM payments WHERE amount_usd >= $min_usd AND txn_id % (SELECT $modulus *
                greatest(1, count(*) // 1000000)
                FROM payments) = $remainder
            """,
            rows=each,
        ),
    ]
)
