"""Parameters, weights and SQL twins of the jobs in backoffice.py."""

from dataclasses import astuple
from datetime import timedelta

from wide.batch3 import backoffice
from wide.batch3._draw import calendar_month, items, merchant, records, since, span, stamp
from wide.job import Job
from wide.tuning._twin_tools import typed_enums


def one_of(column, values):
    return "(" + " OR ".join(f"{column} = cast_to_type('{v}', {column})" for v in values) + ")"


def invoices_sql(p):
    terms, floor = [], 0
    for size, price in p["tiers"]:
        terms.append(f"least(greatest(n - {floor}, 0), {size}) * {price}")
        floor += size
    return f"""
        SELECT merchant, n,
            greatest({" + ".join(terms)} + greatest(n - {floor}, 0), {p["minimum_cents"]}) / 100
        FROM (SELECT merchant, count(*) n FROM payments WHERE merchant IS NOT NULL
            AND ts >= {stamp(p["start"])} AND ts < {stamp(p["end"])} GROUP BY 1)
        ORDER BY 3 DESC, 1 LIMIT 1000"""


def ageing_sql(p):
    bucket = " + ".join(
        f"(t <= {stamp(p['as_of'] - timedelta(days=edge))})::INT" for edge in p["edges"]
    )
    return f"""
        SELECT {bucket}, count(*) FROM (SELECT max(ts) t FROM payments
            WHERE ts < {stamp(p["as_of"])} AND kind <> cast_to_type('refund', kind)
            GROUP BY account)
        GROUP BY 1"""


def portal_sql(p):
    return f"""
        SELECT txn_id, ts, amount, currency, coalesce(decline_reason::VARCHAR, status::VARCHAR),
            descriptor
        FROM (SELECT txn_id, ts, amount, currency, decline_reason, status, descriptor FROM payments
            WHERE merchant = '{p["merchant"]}' AND ts < {stamp(p["before"])}
            AND {one_of("status", p["statuses"])}
            ORDER BY ts DESC, txn_id DESC LIMIT 50 OFFSET {50 * p["page"]})"""


def promotion_sql(p):
    return f"""
        SELECT d::VARCHAR, least(n, remaining) * {p["reward"]} FROM (
            SELECT d, n, {p["budget"] // p["reward"]} + n - sum(n) OVER (ORDER BY d) remaining
            FROM (SELECT t::DATE d, count(*) n FROM (SELECT min(ts) t FROM payments
                WHERE channel = cast_to_type('app', channel)
                AND kind = cast_to_type('purchase', kind)
                AND ts >= {stamp(p["since"])} AND amount_usd >= {p["min_usd"]} GROUP BY account)
                GROUP BY 1))
        WHERE remaining > 0"""


EEA = sorted(backoffice.EEA)
VAT_RATE = " ".join(
    f"WHEN {one_of('home_country', [country])} THEN {percent / 100:.2f}"
    for country, percent in backoffice.VAT_PERCENT.items()
)

JOBS = typed_enums(
    [
        Job(
            backoffice.gateway_invoices,
            lambda r, f: dict(
                **calendar_month(r, f),
                tiers=[(100, r.randint(9, 12)), (900, r.randint(5, 8)), (9000, r.randint(2, 4))],
                minimum_cents=r.choice([250, 500, 1000]),
            ),
            weights=(1, 0, 8),
            large_state=True,
            interactive=True,
            sql=invoices_sql,
        ),
        Job(
            backoffice.vat_on_fees,
            calendar_month,
            weights=(0.5, 0, 7),
            large_state=False,
            interactive=True,
            sql=f"""
                SELECT home_country, sum(fee), sum(round(fee * CASE {VAT_RATE} END, 2))
                FROM payments WHERE fee IS NOT NULL AND ts >= $start AND ts < $end
                AND {one_of("home_country", backoffice.VAT_PERCENT)} GROUP BY 1
            """,
            rows=items,
        ),
        Job(
            backoffice.regulatory_fraud_return,
            lambda r, f: span(r, f, 90, 180),
            weights=(0.5, 1, 5),
            large_state=False,
            interactive=True,
            sql=f"""
                SELECT kind, if(remote, 'remote', 'in person'),
                    ['domestic', 'within EEA', 'outside EEA'][g], n, usd, fn, fusd
                FROM (SELECT kind, device IS NOT NULL AS remote,
                    CASE WHEN country = home_country THEN 1 WHEN {one_of("country", EEA)} THEN 2
                    ELSE 3 END g, count(*) n, sum(amount_usd) usd, count_if(is_fraud) fn,
                    sum(if(is_fraud, amount_usd, 0)) fusd
                FROM payments WHERE {one_of("home_country", EEA)} AND status = 'approved'
                AND ts >= $start AND ts < $end GROUP BY ALL)
            """,
            rows=lambda lines: [key + astuple(line) for key, line in lines.items()],
        ),
        Job(
            backoffice.spare_change_savings,
            lambda r, f: dict(
                **since(r, f), currency=r.choice(["USD", "EUR", "GBP"]), unit=r.choice([1, 2, 5])
            ),
            weights=(1, 0, 2),
            large_state=False,
            interactive=True,
            sql="""
                SELECT month(ts), sum(($unit - amount % $unit) % $unit) FROM payments
                WHERE currency = $currency AND ts >= $since AND kind = 'purchase'
                AND status = 'approved' GROUP BY 1
            """,
            rows=items,
        ),
        Job(
            backoffice.atm_allowance_overruns,
            lambda r, f: dict(free_withdrawals=r.randint(1, 4), charge_cents=r.randint(4, 12) * 25),
            weights=(1, 0, 4),
            large_state=True,
            interactive=True,
            sql="""
                SELECT m, count(*), sum(n - $free_withdrawals) * $charge_cents / 100 FROM (
                    SELECT account, month(ts) m, count(*) n FROM payments
                    WHERE kind = 'withdrawal' AND status = 'approved' GROUP BY ALL)
                WHERE n > $free_withdrawals GROUP BY 1
            """,
            rows=items,
        ),
        Job(
            backoffice.reversals_for_reconciliation,
            lambda r, f: dict(**span(r, f, 1, 7), min_usd=r.randint(20, 150)),
            weights=(4, 2, 7),
            large_state=False,
            interactive=True,
            sql="""
                SELECT txn_id, strftime(ts, '%d/%m/%Y'), '****' || right(card, 4),
                    amount::VARCHAR || ' ' || currency, coalesce(merchant, upper(descriptor))
                FROM (SELECT account, txn_id, ts, card, amount, currency, merchant, descriptor
                    FROM payments WHERE status = 'reversed' AND ts >= $start AND ts < $end
                    AND amount_usd >= $min_usd ORDER BY account, ts, txn_id LIMIT 5000)
            """,
        ),
        Job(
            backoffice.dormancy_ageing,
            lambda r, f: dict(
                as_of=f.end - timedelta(days=r.randint(0, 45)),
                edges=r.choice([[7, 30, 60, 90], [14, 30, 90], [30, 60, 90, 120]]),
            ),
            weights=(1, 0, 4),
            large_state=False,
            interactive=True,
            sql=ageing_sql,
            rows=lambda buckets: [(i, n) for i, n in enumerate(buckets) if n],
        ),
        Job(
            backoffice.reportable_payees,
            lambda r, f: dict(
                **since(r, f), min_payments=r.randint(4, 12), min_usd=r.choice([600, 2500, 5000])
            ),
            weights=(0.5, 0, 3),
            large_state=True,
            interactive=True,
            sql="""
                SELECT counterparty, count(*) n, sum(amount) gross FROM payments
                WHERE kind = 'transfer' AND status = 'approved' AND currency = 'USD'
                AND ts >= $since GROUP BY 1 HAVING n >= $min_payments AND gross >= $min_usd
                ORDER BY 3 DESC, 1 LIMIT 2000
            """,
            rows=records,
        ),
        Job(
            backoffice.merchant_portal_page,
            lambda r, f: dict(
                **merchant(r, f),
                before=f.end - timedelta(hours=r.randint(0, 1000)),
                statuses=r.choice([["approved"], ["declined"], ["declined", "reversed"]]),
                page=r.choice([0, 0, 0, 1, 2]),
            ),
            weights=(8, 7, 5),
            large_state=False,
            interactive=True,
            sql=portal_sql,
        ),
        Job(
            backoffice.promotion_burn_down,
            lambda r, f: dict(
                **since(r, f),
                min_usd=r.randint(10, 50),
                reward=r.choice([5, 10, 15]),
                budget=f.accounts * r.randint(1, 3),
            ),
            weights=(1, 0, 1),
            large_state=True,
            interactive=True,
            sql=promotion_sql,
            rows=items,
        ),
    ]
)
