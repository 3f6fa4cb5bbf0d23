"""Parameters, weights and SQL twins of the jobs in books.py."""

from datetime import timedelta

from wide.batch3._draw import account, calendar_month, items, since, span, stamp
from wide.batch4 import books
from wide.batch4._sql import APPROVED, DECLINED, SALE, has, within
from wide.job import Job


def reserve_sql(p):
    rates = p["percent_by_mcc"]
    share = " ".join(f"WHEN {mcc} THEN {percent / 100:.2f}" for mcc, percent in rates.items())
    return f"""
        SELECT mcc, currency, sum(round(amount * CASE mcc {share} END, 2)) FROM payments
        WHERE mcc IN {tuple(rates)} AND {SALE} AND {within(p)} GROUP BY ALL"""


def tiers_sql(p):
    def tier(points):
        return " + ".join(["1", *(f"({points} >= {t})::INT" for t in p["thresholds"])])

    names = "['blue', 'silver', 'gold', 'platinum']"
    return f"""
        WITH t AS (SELECT account, ts >= {stamp(p["review_date"])} late,
            floor(amount_usd)::BIGINT * if(mcc IN {tuple(p["bonus_mccs"])}, 3, 1) x
            FROM payments WHERE {SALE}),
        g AS (SELECT sum(if(late, 0, x)) a, sum(if(late, x, 0)) b FROM t GROUP BY account)
        SELECT {names}[i], {names}[j], n
        FROM (SELECT {tier("a")} i, {tier("b")} j, count(*) n FROM g GROUP BY ALL)"""


JOBS = [
    Job(
        books.fee_cap_rebate,
        lambda r, f: dict(**calendar_month(r, f), cap_cents=r.randint(40, 200)),
        weights=(1, 0.2, 5),
        large_state=False,
        interactive=True,
        rows=items,
        sql=lambda p: f"""
            SELECT country, round(sum(fee - {p["cap_cents"] / 100:.2f}), 2) FROM payments
            WHERE fee > {p["cap_cents"] / 100:.2f} AND {within(p)} GROUP BY 1""",
    ),
    Job(
        books.rolling_reserve,
        lambda r, f: dict(
            **calendar_month(r, f),
            percent_by_mcc={m: r.randint(3, 15) for m in (4511, 5967, 6051, 7011, 7995)},
        ),
        weights=(2, 0.5, 8),
        large_state=False,
        interactive=True,
        sql=reserve_sql,
        rows=items,
    ),
    Job(
        books.interest_accrual,
        lambda r, f: dict(**calendar_month(r, f), annual_rate=r.randint(100, 450) / 10_000),
        weights=(0.5, 0.2, 8),
        large_state=True,
        interactive=True,
        rows=items,
        sql=lambda p: f"""
            SELECT home_country, sum(greatest(x, 0)) * {p["annual_rate"]} / 365 FROM (
                SELECT home_country,
                    sum(if({has("kind", "deposit", "refund")}, amount_usd, -amount_usd) * least(
                    DATE '{p["end"]:%Y-%m-%d}' - ts::DATE, {(p["end"] - p["start"]).days})) x
                FROM payments WHERE {APPROVED} AND ts < {stamp(p["end"])}
                GROUP BY home_country, account) GROUP BY 1""",
    ),
    Job(
        books.implied_exchange_rates,
        lambda r, f: dict(**span(r, f, 7, 31), min_usd=r.randint(5, 50)),
        weights=(2, 1, 6),
        large_state=False,
        interactive=True,
        rows=items,
        sql=lambda p: f"""
            SELECT currency, min(amount::DOUBLE / amount_usd), sum(amount) / sum(amount_usd),
                max(amount::DOUBLE / amount_usd)
            FROM payments WHERE NOT {has("currency", "USD")} AND amount_usd >= {p["min_usd"]}
            AND {within(p)} GROUP BY 1""",
    ),
    Job(
        books.price_endings,
        lambda r, f: dict(currency=r.choice(["USD", "EUR", "GBP"]), **since(r, f)),
        weights=(1, 0.5, 0.5),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT (x * 100)::INT, n FROM (SELECT amount % 1 x, count(*) n FROM payments
                WHERE {has("currency", p["currency"])} AND {SALE} AND ts >= {stamp(p["since"])}
                GROUP BY 1) ORDER BY n DESC, x LIMIT 15""",
    ),
    Job(
        books.loyalty_tier_moves,
        lambda r, f: dict(
            review_date=f.start + timedelta(days=r.randint(85, 100)),
            thresholds=[r.randint(3, 6) * 100, r.randint(10, 20) * 100, r.randint(4, 8) * 1000],
            bonus_mccs=sorted(r.sample([4511, 5411, 5541, 5812, 7011], 2)),
        ),
        weights=(1, 0.2, 4),
        large_state=True,
        interactive=True,
        sql=tiers_sql,
        rows=items,
    ),
    Job(
        books.league_table,
        lambda r, f: dict(month=r.randint(8, 12), size=r.randint(20, 100)),
        weights=(3, 0.5, 7),
        large_state=True,
        interactive=True,
        sql=lambda p: f"""
            WITH g AS (SELECT merchant, count_if(ts >= TIMESTAMP '2026-{p["month"]:02}-01') n,
                count(*) - n b FROM payments WHERE {SALE}
                AND ts >= TIMESTAMP '2026-{p["month"] - 1:02}-01'
                AND ts < TIMESTAMP '2026-{p["month"]:02}-01' + INTERVAL 1 MONTH GROUP BY 1)
            SELECT row_number() OVER (ORDER BY n DESC, merchant) place, merchant, n,
                if(b > 0, row_number() OVER (ORDER BY b DESC, merchant), NULL)
            FROM g QUALIFY place <= {p["size"]} AND n > 0""",
    ),
    Job(
        books.expense_claim_lines,
        lambda r, f: dict(
            **account(r, f),
            **span(r, f, 7, 31),
            mccs=sorted(r.sample([4111, 4121, 4511, 5541, 5812, 7011], 4)),
        ),
        weights=(6, 2, 7),
        large_state=False,
        interactive=False,
        sql=lambda p: f"""
            SELECT txn_id, strftime(ts, '%d/%m/%Y'), trim(left(descriptor, 22)),
                format('{{:,.2f}} ', amount::DOUBLE) || currency, '*' || right(card, 4)
            FROM payments WHERE account = {p["account"]} AND mcc IN {tuple(p["mccs"])}
            AND {within(p)} AND {SALE} ORDER BY ts, txn_id""",
    ),
    Job(
        books.steepest_fees,
        lambda r, f: dict(
            **calendar_month(r, f), min_usd=r.randint(2, 20), count=r.randint(25, 200)
        ),
        weights=(1.5, 0.5, 4),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT txn_id, account, ts, kind, amount_usd, fee FROM payments
            WHERE fee > 0 AND amount_usd >= {p["min_usd"]} AND {within(p)}
            ORDER BY fee::DOUBLE / amount_usd DESC, txn_id DESC LIMIT {p["count"]}""",
    ),
    Job(
        books.goodwill_credits,
        lambda r, f: dict(
            **span(r, f, 1, 7),
            slow_ms=r.randint(200, 400),
            credit=r.choice([5, 10, 15]),
            budget=r.randint(10, 50) * 100,
        ),
        weights=(0.5, 4, 1),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT *, {p["budget"]} - {p["credit"]} * row_number() OVER (ORDER BY t, account)
            FROM (SELECT account, min(ts) t, arg_min(decline_reason, ts) FROM payments
                WHERE {DECLINED} AND latency_ms >= {p["slow_ms"]} AND {within(p)} GROUP BY 1
                ORDER BY t, account LIMIT {p["budget"] // p["credit"]})""",
    ),
]
