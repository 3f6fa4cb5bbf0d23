"""Parameters, weights and SQL twins of the jobs in boards.py."""

from wide.batch3._draw import calendar_month, items, merchant, records, since, single, span, stamp
from wide.batch4 import boards
from wide.batch4._sql import APPROVED, DECLINED, SALE, has, within
from wide.job import Job

JOBS = [
    Job(
        boards.fraud_ticker,
        lambda r, f: span(r, f, 1, 14),
        weights=(8, 10, 3),
        large_state=False,
        interactive=True,
        rows=single,
        sql=lambda p: f"""
            SELECT count(*), count(*) FILTER (ok), count(DISTINCT account) FILTER (ok),
                coalesce(sum(amount_usd) FILTER (ok), 0), coalesce(max(amount_usd) FILTER (ok), 0)
            FROM (SELECT *, {APPROVED} ok FROM payments WHERE is_fraud AND {within(p)})""",
    ),
    Job(
        boards.error_budget_burn,
        lambda r, f: dict(
            **calendar_month(r, f),
            slow_ms=r.randint(300, 700),
            objective=r.choice([0.95, 0.99, 0.995]),
        ),
        weights=(5, 7, 3),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            WITH g AS (SELECT ts::DATE d, count(*) n, count_if(latency_ms > {p["slow_ms"]}) s
                FROM payments WHERE {within(p)} GROUP BY 1)
            SELECT d::VARCHAR, s, sum(s) OVER (ORDER BY d) / sum(n) OVER () / {1 - p["objective"]}
            FROM g QUALIFY s > 0""",
    ),
    Job(
        boards.travel_destinations,
        lambda r, f: dict(home=r.choice(["US", "US", "GB", "DE"]), **span(r, f, 28, 92)),
        weights=(3, 0.5, 2),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT country, count(DISTINCT account) n, sum(amount_usd) usd, usd / n FROM payments
            WHERE {has("home_country", p["home"])} AND NOT {has("country", p["home"])}
            AND {has("channel", "pos", "atm")} AND {APPROVED} AND {within(p)} GROUP BY 1""",
    ),
    Job(
        boards.trading_pattern,
        lambda r, f: dict(**merchant(r, f), utc_offset=r.choice([-8, -6, -5, -3, 1, 2, 9])),
        weights=(6, 2, 3),
        large_state=False,
        interactive=True,
        rows=items,
        sql=lambda p: f"""
            SELECT ['Mon', 'Tue', 'Wed', 'Thu', 'Fri', 'Sat', 'Sun'][d],
                ['night', 'morning', 'afternoon', 'evening'][s + 1], n, usd
            FROM (SELECT isodow(t) d, hour(t) // 6 s, count(*) n, sum(amount_usd) usd
                FROM (SELECT ts + to_hours({p["utc_offset"]}) t, amount_usd FROM payments
                    WHERE merchant = '{p["merchant"]}' AND {SALE}) GROUP BY ALL)""",
    ),
    Job(
        boards.cash_machines_to_refill,
        lambda r, f: dict(**span(r, f, 3, 14), top=r.randint(30, 120)),
        weights=(4, 1, 2),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT country::VARCHAR, machine, cents / 100 FROM (
                SELECT country, split_part(descriptor, ' ', 2) machine,
                sum(round(amount_usd * 100)::BIGINT * if({has("kind", "withdrawal")}, 1, -1)) cents
                FROM payments WHERE {has("channel", "atm")} AND {APPROVED} AND {within(p)}
                GROUP BY ALL)
            ORDER BY cents DESC, 1, 2 LIMIT {p["top"]}""",
    ),
    Job(
        boards.typical_monthly_spend,
        lambda r, f: dict(since=f.start.replace(month=r.randint(7, 10))),
        weights=(2, 0.5, 5),
        large_state=True,
        interactive=True,
        rows=items,
        sql=lambda p: f"""
            SELECT home_country, m, count(*), median(usd), avg(usd) FROM (
                SELECT home_country, month(ts) m, account, sum(amount_usd) usd FROM payments
                WHERE {SALE} AND ts >= {stamp(p["since"])} GROUP BY ALL) GROUP BY ALL""",
    ),
    Job(
        boards.share_of_wallet,
        lambda r, f: dict(**merchant(r, f), **since(r, f)),
        weights=(2, 0.5, 2),
        large_state=True,
        interactive=True,
        sql=lambda p: f"""
            SELECT 10 * here // total, count(*) FROM (
                SELECT sum(c) total, sum(if(merchant = '{p["merchant"]}', c, 0)) here
                FROM (SELECT account, merchant, round(amount_usd * 100)::BIGINT c FROM payments
                    WHERE {SALE} AND ts >= {stamp(p["since"])}) GROUP BY account)
            WHERE here > 0 GROUP BY 1""",
    ),
    Job(
        boards.decline_map,
        lambda r, f: dict(
            **span(r, f, 2, 30), cell=r.choice([0.5, 1.0, 2.0]), min_attempts=r.randint(5, 20)
        ),
        weights=(3, 6, 1),
        large_state=False,
        interactive=True,
        rows=records,
        sql=lambda p: f"""
            SELECT y * {p["cell"]}, x * {p["cell"]}, n, d / n FROM (
                SELECT floor(lat / {p["cell"]})::INT y, floor(lon / {p["cell"]})::INT x,
                    count(*) n, count_if({DECLINED}) d
                FROM payments WHERE lat IS NOT NULL AND {within(p)} GROUP BY ALL)
            WHERE n >= {p["min_attempts"]}""",
    ),
    Job(
        boards.smoothed_sales,
        lambda r, f: dict(channel=r.choice(["pos", "web", "app"]), days=r.choice([7, 14, 28])),
        weights=(7, 2, 5),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT d::VARCHAR, usd, avg(usd) OVER (ORDER BY d ROWS {p["days"] - 1} PRECEDING)
            FROM (SELECT ts::DATE d, sum(amount_usd) usd FROM payments
                WHERE {SALE} AND {has("channel", p["channel"])} GROUP BY 1)""",
    ),
    Job(
        boards.app_and_web_overlap,
        lambda r, f: span(r, f, 28, 92),
        weights=(2, 0.5, 2),
        large_state=True,
        interactive=True,
        rows=single,
        sql=lambda p: f"""
            SELECT count_if(NOT web), count_if(NOT app), count_if(app AND web) FROM (
                SELECT bool_or({has("channel", "web")}) web,
                    bool_or(NOT {has("channel", "web")}) app
                FROM payments WHERE device IS NOT NULL AND {within(p)} GROUP BY device)""",
    ),
]
