"""Parameters, weights and SQL twins of the jobs in listings.py."""

import json
from decimal import Decimal

from wide.job import Job
from wide.tuning import listings as jobs
from wide.tuning._twin_tools import COUNTRIES, IN_PERIOD, day, each, month, period, typed_enums

REASONS = ["insufficient_funds", "do_not_honor", "expired_card", "suspected_fraud"]


def audit_sample(r, f):
    one_in = max(f.records // r.randint(3000, 9000), 2)
    return dict(month(r, f), one_in=one_in, offset=r.randrange(one_in))


def subpoena(r, f):
    """Ordinary accounts, from the upper half of the numbers."""
    accounts = r.sample(range(f.accounts // 2, f.accounts), r.randint(3, 12))
    return dict(accounts=accounts, zone=r.choice(["America/New_York", "Europe/London"]))


JOBS = [
    Job(
        jobs.look_up_transactions,
        params=lambda r, f: dict(txn_ids=r.sample(range(f.records), r.randint(5, 50))),
        weights=(7, 6, 3),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT txn_id, account, ts, amount, currency, status, descriptor FROM payments
            WHERE txn_id IN {tuple(p['txn_ids'])}
        """,
    ),
    Job(
        jobs.largest_payments,
        params=lambda r, f: dict(
            period(r, f, 1, 31),
            kind=r.choice(["purchase", "transfer", "withdrawal"]),
            n=r.choice([25, 100, 500]),
        ),
        weights=(5, 3, 5),
        large_state=True,
        interactive=True,
        sql=f"""
            SELECT amount_usd, txn_id, account, ts, country FROM payments
            WHERE kind = $kind AND status = 'approved' AND {IN_PERIOD}
            ORDER BY 1 DESC, 2 DESC LIMIT $n
        """,
    ),
    Job(
        jobs.first_examples,
        params=lambda r, f: dict(
            reason=r.choice(REASONS),
            country=r.choice(COUNTRIES),
            min_usd=r.randint(20, 200),
            n=r.choice([10, 20, 50]),
        ),
        weights=(6, 5, 1),
        large_state=False,
        interactive=True,
        sql="""
            SELECT account, ts, txn_id, descriptor, risk_score FROM payments
            WHERE decline_reason = $reason AND country = $country AND amount_usd > $min_usd
            ORDER BY account, ts, txn_id LIMIT $n
        """,
    ),
    Job(
        jobs.review_queue,
        params=lambda r, f: dict(period(r, f, 1, 3), capacity=r.randrange(100, 600, 50)),
        weights=(8, 5, 2),
        large_state=False,
        interactive=True,
        sql=f"""
            SELECT risk_score * amount_usd, txn_id, account,
                concat_ws(',', if(risk_score > 0.5, 'score', NULL),
                    if(country <> home_country, 'abroad', NULL),
                    if(mcc IN (4829, 6051, 7995), 'category', NULL))
            FROM payments WHERE {IN_PERIOD} AND status = 'approved' AND risk_score IS NOT NULL
                AND (risk_score > 0.5 OR country <> home_country OR mcc IN (4829, 6051, 7995))
            ORDER BY 1 DESC, 2 DESC LIMIT $capacity
        """,
    ),
    Job(
        jobs.audit_sample_csv,
        params=audit_sample,
        weights=(0.5, 0, 4),
        large_state=False,
        interactive=True,
        sql=f"""
            SELECT concat_ws(',', txn_id, strftime(ts, '%d/%m/%Y'), kind, amount, currency,
                '****' || right(card, 4))
            FROM payments WHERE txn_id % $one_in = $offset AND {IN_PERIOD}
        """,
        rows=lambda text: [(line,) for line in text.splitlines()[1:]],
    ),
    Job(
        jobs.subpoena_export,
        params=subpoena,
        weights=(2, 2, 1),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT txn_id, strftime(timezone($zone, ts::TIMESTAMPTZ), '%Y-%m-%d %H:%M:%S'),
                account, counterparty, amount::VARCHAR, memo
            FROM payments
            WHERE account IN {tuple(p['accounts'])} OR counterparty IN {tuple(p['accounts'])}
        """,
        rows=lambda lines: each(map(json.loads, lines)),
    ),
    Job(
        jobs.possible_double_charges,
        params=lambda r, f: dict(
            minutes=r.randint(3, 15), tolerance=Decimal(r.randint(2, 10)) / 100
        ),
        weights=(3, 4, 3),
        large_state=False,
        interactive=True,
        sql="""
            SELECT ts, lag(txn_id) OVER w, txn_id, merchant, amount FROM payments
            WHERE kind = 'purchase' AND status = 'approved'
            WINDOW w AS (PARTITION BY account ORDER BY ts, txn_id)
            QUALIFY lag(merchant) OVER w = merchant AND ts < lag(ts) OVER w + to_minutes($minutes)
                AND abs(amount - lag(amount) OVER w) <= $tolerance * lag(amount) OVER w
            ORDER BY 1 DESC, 2 DESC LIMIT 1000
        """,
    ),
    Job(
        jobs.biggest_frauds_per_country,
        params=lambda r, f: dict(month(r, f), k=r.randint(3, 20)),
        weights=(2, 1, 4),
        large_state=False,
        interactive=True,
        sql=f"""
            SELECT country,
                row_number() OVER (PARTITION BY country ORDER BY amount_usd DESC, txn_id) AS place,
                txn_id, amount_usd, lower(descriptor)
            FROM payments WHERE is_fraud AND {IN_PERIOD} QUALIFY place <= $k
        """,
    ),
    Job(
        jobs.cards_left_declined,
        params=lambda r, f: dict(
            as_of=day(r, f, 120, 184), reason=r.choice(REASONS), n=r.choice([100, 300, 1000])
        ),
        weights=(2, 2, 0.5),
        large_state=True,
        interactive=True,
        sql="""
            SELECT max(ts), card, arg_max(account, ts) FROM payments WHERE ts < $as_of
            GROUP BY card HAVING max(ts) = max(ts) FILTER (decline_reason = $reason)
            ORDER BY 1 DESC, 2 DESC LIMIT $n
        """,
    ),
]

JOBS = typed_enums(JOBS)
