"""Parameters, labels and twins for finance.py. The labels are model-labelled."""

from decimal import Decimal

from wide.batch6 import draws, finance
from wide.job import Job

JOBS = [
    Job(
        finance.net_position,
        draws.day,
        weights=(8, 3, 6),
        large_state=False,
        interactive=True,
        sql="""
            SELECT currency, sum(CASE WHEN kind IN ('deposit', 'refund') THEN amount
            ELSE -amount END) FROM payments WHERE ts >= $start AND ts < $end AND status
            = 'approved' GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        finance.cash_needed_by_weekday,
        lambda rng, facts: dict(country=rng.choice(["US", "GB", "DE", "BR", "IN"])),
        weights=(2, 0, 3),
        large_state=False,
        interactive=True,
        sql="""
            SELECT isodow(d), avg(s), max(s) FROM (SELECT ts::DATE d, sum(amount_usd) s
            FROM payments WHERE kind = 'withdrawal' AND country = $country AND status =
            'approved' GROUP BY 1) GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        finance.running_fee_income,
        draws.month,
        weights=(4, 0, 9),
        large_state=False,
        interactive=True,
        sql="""
            SELECT d, sum(s) OVER (ORDER BY d) FROM (SELECT day(ts) d, sum(fee) s FROM
            payments WHERE fee IS NOT NULL AND ts >= $start AND ts < $end GROUP BY 1)
        """,
    ),
    Job(
        finance.corridor_volumes,
        draws.month,
        weights=(2, 0, 7),
        large_state=False,
        interactive=True,
        sql="""
            SELECT concat(home_country, '->', country), count(*), sum(amount_usd) FROM
            payments WHERE ts >= $start AND ts < $end AND country <> home_country AND
            status = 'approved' GROUP BY home_country, country
        """,
        rows=draws.flat,
    ),
    Job(
        finance.reprice_what_if,
        lambda rng, facts: dict(
            rate=Decimal(rng.randint(150, 290)) / 10000,
            fixed=Decimal(rng.randint(5, 30)) / 100,
            since=draws.since(rng, facts),
        ),
        weights=(2, 0, 4),
        large_state=False,
        interactive=True,
        sql="""
            SELECT mcc, sum(fee), sum(round(amount * $rate::DECIMAL(4, 4) +
            $fixed::DECIMAL(4, 2), 2)) FROM payments WHERE kind = 'purchase' AND fee IS
            NOT NULL AND currency = 'USD' AND ts >= $since GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        finance.take_rate_by_ticket,
        lambda rng, facts: dict(channel=rng.choice(["pos", "web", "app"])),
        weights=(2, 0, 5),
        large_state=False,
        interactive=True,
        sql="""
            SELECT CASE WHEN amount_usd < 5 THEN 0 WHEN amount_usd < 10 THEN 1 WHEN
            amount_usd < 25 THEN 2 WHEN amount_usd < 50 THEN 3 WHEN amount_usd < 100
            THEN 4 WHEN amount_usd < 250 THEN 5 WHEN amount_usd < 1000 THEN 6 ELSE 7
            END, 10000 * sum(fee)::DOUBLE / sum(amount_usd) FROM payments WHERE channel
            = $channel AND fee <> 0 GROUP BY 1
        """,
    ),
    Job(
        finance.first_digit_test,
        lambda rng, facts: dict(
            kind=rng.choice(["transfer", "refund", "deposit"]), **draws.month(rng, facts)
        ),
        weights=(0.5, 0, 3),
        large_state=False,
        interactive=True,
        sql="""
            SELECT left(amount::VARCHAR, 1)::INTEGER, count(*) / sum(count(*)) OVER ()
            FROM payments WHERE kind = $kind AND amount >= 1 AND ts >= $start AND ts <
            $end GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        finance.audit_sample,
        lambda rng, facts: dict(**draws.month(rng, facts), residue=rng.randrange(97)),
        weights=(1, 0, 5),
        large_state=False,
        interactive=True,
        sql="""
            SELECT txn_id, account, kind, amount, currency FROM payments WHERE ts >=
            $start AND ts < $end AND txn_id % 97 = $residue ORDER BY txn_id LIMIT 60
        """,
    ),
    Job(
        finance.control_totals,
        draws.month,
        weights=(2, 1, 8),
        large_state=False,
        interactive=True,
        sql="""
            SELECT count(*), count(*) - count(risk_score), count_if(status = 'approved'
            AND kind IN ('purchase', 'withdrawal') AND fee IS NULL), count(*) FILTER
            (counterparty = account), count_if(status = 'approved' AND is_fraud) FROM
            payments WHERE ts >= $start AND ts < $end
        """,
        rows=draws.one,
    ),
    Job(
        finance.largest_of_the_day,
        lambda rng, facts: dict(**draws.day(rng, facts), n=rng.choice([10, 25, 100])),
        weights=(7, 4, 3),
        large_state=False,
        interactive=True,
        sql="""
            SELECT amount_usd, txn_id, account, kind, country FROM payments WHERE ts >=
            $start AND ts < $end AND status = 'approved' ORDER BY 1 DESC, 2 DESC LIMIT
            $n
        """,
    ),
    Job(
        finance.monthly_statement,
        lambda rng, facts: dict(account=draws.account(rng, facts)),
        weights=(8, 4, 8),
        large_state=False,
        interactive=True,
        sql="""
            SELECT strftime(date_trunc('month', ts), '%Y-%m'), currency, sum(CASE WHEN
            kind IN ('deposit', 'refund') THEN amount ELSE -amount END) FROM payments
            WHERE account = $account AND status = 'approved' GROUP BY ALL
        """,
        rows=draws.flat,
    ),
    Job(
        finance.daily_limit_replay,
        lambda rng, facts: dict(limit=rng.choice([500, 1000, 2500]), since=draws.since(rng, facts)),
        weights=(1, 1, 2),
        large_state=False,
        interactive=True,
    ),
]
