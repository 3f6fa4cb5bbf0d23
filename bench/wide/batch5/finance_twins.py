"""Parameters, model-labelled weights and twins for finance.py."""

from dataclasses import astuple
from decimal import Decimal

from wide.batch5 import draws, finance
from wide.batch5.draws import flat, in_month
from wide.job import Job

REGION = " ".join(f"WHEN '{country}' THEN '{name}'" for country, name in finance.REGIONS.items())

JOBS = [
    Job(
        finance.daily_flash,
        lambda rng, f: dict(day=draws.since(rng, f, 1, 10).date()),
        weights=(7, 3, 6),
        large_state=False,
        interactive=True,
        sql="""SELECT channel, sum(amount_usd) FILTER (ts >= $day) AS usd,
                usd / sum(amount_usd) FILTER (ts < $day) - 1
            FROM payments WHERE status = 'approved'
                AND ts >= $day - INTERVAL 7 DAY AND ts < $day + INTERVAL 1 DAY
                AND (ts >= $day OR ts < $day - INTERVAL 6 DAY)
            GROUP BY 1 HAVING usd IS NOT NULL""",
        rows=flat,
    ),
    Job(
        finance.fee_income_by_region,
        lambda rng, f: dict(year=2026, month=rng.randint(7, 12)),
        weights=(2, 0.5, 10),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""SELECT CASE country {REGION} ELSE 'Rest of world' END, channel,
                sum(n), sum(usd), sum(fees)
            FROM (SELECT country, channel, count(*) AS n, sum(amount_usd) AS usd, sum(fee) AS fees
                FROM payments WHERE {in_month(p)} AND fee IS NOT NULL GROUP BY 1, 2)
            GROUP BY 1, 2""",
        rows=lambda answer: [(*key, *astuple(line)) for key, line in answer.items()],
    ),
    Job(
        finance.trial_balance,
        lambda rng, f: dict(year=2026, month=rng.randint(7, 12)),
        weights=(1, 0.5, 10),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""SELECT currency,
                coalesce(sum(amount) FILTER (kind NOT IN ('deposit', 'refund')), 0) AS debit,
                coalesce(sum(amount) FILTER (kind IN ('deposit', 'refund')), 0) AS credit,
                debit - credit
            FROM payments WHERE {in_month(p)} AND status = 'approved' GROUP BY 1""",
    ),
    Job(
        finance.merchant_invoice,
        lambda rng, f: dict(
            merchant=draws.merchant(rng, f),
            rate=Decimal(rng.choice(["0.0125", "0.019", "0.029"])),
            **draws.month(rng),
        ),
        weights=(3, 0.5, 9),
        large_state=False,
        interactive=True,
        sql="""SELECT currency,
                sum(CASE WHEN kind = 'refund' THEN -amount ELSE amount END) AS gross,
                coalesce(sum(round(amount * $rate, 2)) FILTER (kind <> 'refund'), 0) AS cut,
                gross - cut
            FROM payments WHERE merchant = $merchant AND status = 'approved'
                AND ts >= $start AND ts < $end GROUP BY 1""",
        rows=flat,
    ),
    Job(
        finance.revenue_concentration,
        lambda rng, f: dict(top=rng.choice([10, 25, 100]), **draws.month(rng)),
        weights=(2, 0.3, 7),
        large_state=True,
        interactive=True,
        sql="""WITH m AS MATERIALIZED (
                SELECT merchant, sum(fee) AS fees FROM payments
                WHERE merchant IS NOT NULL AND fee <> 0 AND ts >= $start AND ts < $end GROUP BY 1)
            SELECT row_number() OVER w, merchant, fees,
                100 * sum(fees) OVER w / (SELECT sum(fees) FROM m)
            FROM (SELECT * FROM m ORDER BY fees DESC, merchant LIMIT $top)
            WINDOW w AS (ORDER BY fees DESC, merchant)""",
    ),
    Job(
        finance.fraud_loss_basis_points,
        lambda rng, f: dict(country=rng.choice(draws.COUNTRIES)),
        weights=(2, 2, 7),
        large_state=False,
        interactive=True,
        sql="""SELECT strftime(m, '%Y-%m'), usd, loss, 10000 * loss / usd FROM (
            SELECT date_trunc('month', ts) AS m, sum(amount_usd) AS usd,
                coalesce(sum(amount_usd) FILTER (is_fraud), 0) AS loss
            FROM payments WHERE home_country = $country AND status = 'approved' GROUP BY 1)""",
    ),
    Job(
        finance.funding_calendar,
        lambda rng, f: dict(
            currency=rng.choice(["USD", "USD", "EUR", "GBP", "BRL", "INR"]),
            since=draws.since(rng, f, 5, 31),
            cutoff_hour=rng.randint(15, 22),
        ),
        weights=(3, 1, 6),
        large_state=False,
        interactive=True,
        sql="""SELECT d + CASE isodow(d) WHEN 6 THEN 2 WHEN 7 THEN 1 ELSE 0 END, sum(net) FROM (
                SELECT (ts + to_hours(24 - $cutoff_hour))::DATE AS d,
                    sum(CASE WHEN kind = 'refund' THEN -amount ELSE amount END) AS net
                FROM payments WHERE currency = $currency AND ts >= $since AND status = 'approved'
                    AND kind IN ('purchase', 'refund') GROUP BY 1)
            GROUP BY 1""",
    ),
    Job(
        finance.customer_fee_file,
        lambda rng, f: dict(
            year=2026, month=rng.randint(7, 12), minimum=Decimal(rng.choice([5, 10, 20]))
        ),
        weights=(0.1, 0, 2),
        large_state=True,
        interactive=False,
        sql=lambda p: f"""SELECT account, round(sum(fee), 2) FROM payments WHERE {in_month(p)}
            GROUP BY 1 HAVING sum(fee) >= {p['minimum']}""",
    ),
    Job(
        finance.key_account_exposure,
        lambda rng, f: dict(account=f.hot_account, **draws.window(rng, f, 1, 31)),
        weights=(1, 9, 3),
        large_state=False,
        interactive=True,
        sql="""WITH g AS MATERIALIZED (
                SELECT kind, status, sum(amount_usd) AS usd,
                    sum(amount_usd) FILTER (is_fraud) AS lost
                FROM payments WHERE account = $account AND ts >= $start AND ts < $end GROUP BY 1, 2)
            SELECT kind, status::VARCHAR, usd FROM g UNION ALL
            SELECT kind, 'fraud paid out', lost FROM g
            WHERE status = 'approved' AND lost IS NOT NULL""",
        rows=lambda answer: [(k, s, usd) for k, by in answer.items() for s, usd in by.items()],
    ),
]
