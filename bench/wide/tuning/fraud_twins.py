"""Parameters, weights and SQL twins of the jobs in fraud.py."""


from wide.job import Job
from wide.tuning import fraud as jobs
from wide.tuning._twin_tools import COUNTRIES, IN_PERIOD, day, keyed, period, single, typed_enums


def rulebook(r, f):
    return {
        "rules": {
            "big_web": [("channel", "==", "web"), ("amount_usd", ">", r.randint(300, 900))],
            "high_score": [("risk_score", ">", r.uniform(0.6, 0.9))],
            "gambling": [("mcc", "==", 7995), ("amount_usd", ">", r.randint(50, 200))],
            "micro": [("amount_usd", "<", r.uniform(1, 4)), ("channel", "!=", "pos")],
            "cash_out": [
                ("kind", "==", "withdrawal"),
                ("country", "==", r.choice(COUNTRIES)),
                ("risk_score", ">", r.uniform(0.1, 0.4)),
            ],
        }
    }


def rulebook_sql(p):
    counts = []
    for conditions in p["rules"].values():
        test = " AND ".join(f"{field} {op} {value!r}" for field, op, value in conditions)
        counts.append(f"count_if({test}), count_if({test} AND is_fraud)")
    return f"SELECT {', '.join(counts)} FROM payments"


def declined_before(streak):
    return " AND ".join(f"lag(status, {n + 1}) OVER w = 'declined'" for n in range(streak))


JOBS = [
    Job(
        jobs.backtest_simple_rule,
        params=lambda r, f: dict(min_usd=r.randint(50, 500), min_score=r.uniform(0.3, 0.8)),
        weights=(10, 5, 2),
        large_state=False,
        interactive=True,
        sql="""
            SELECT count(*), count_if(is_fraud),
                coalesce(sum(amount_usd) FILTER (is_fraud), 0)
            FROM payments WHERE amount_usd > $min_usd AND risk_score > $min_score
        """,
        rows=single,
    ),
    Job(
        jobs.backtest_rulebook,
        params=rulebook,
        weights=(7, 4, 2),
        large_state=False,
        interactive=True,
        sql=rulebook_sql,
        rows=single,
    ),
    Job(
        jobs.velocity_breaches,
        params=lambda r, f: dict(minutes=r.randint(10, 90), limit=r.randint(2, 4)),
        weights=(7, 6, 1),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT channel, count(*) FROM (
                SELECT channel, ts,
                    lag(ts, {p['limit']}) OVER (PARTITION BY account ORDER BY ts, txn_id) AS back
                FROM payments)
            WHERE ts <= back + INTERVAL {p['minutes']} MINUTE GROUP BY 1
        """,
        rows=keyed,
    ),
    Job(
        jobs.impossible_travel,
        params=lambda r, f: dict(max_kmh=r.randint(700, 1100), min_km=r.randint(200, 800)),
        weights=(4, 2, 1),
        large_state=False,
        interactive=True,
        sql="""
            WITH hops AS (
                SELECT country, ts, lat, lon, lag(country) OVER w AS c0, lag(ts) OVER w AS ts0,
                    lag(lat) OVER w AS lat0, lag(lon) OVER w AS lon0
                FROM payments WHERE lat IS NOT NULL
                WINDOW w AS (PARTITION BY account ORDER BY ts, txn_id))
            SELECT c0, country, count(*) FROM hops
            WHERE c0 IS NOT NULL AND 12742 * asin(sqrt(pow(sin(radians(lat - lat0) / 2), 2)
                + cos(radians(lat0)) * cos(radians(lat)) * pow(sin(radians(lon - lon0) / 2), 2)))
                > greatest($min_km, $max_kmh * ((epoch_us(ts) - epoch_us(ts0)) / 3.6e9))
            GROUP BY 1, 2
        """,
        rows=keyed,
    ),
    Job(
        jobs.card_testing,
        params=lambda r, f: dict(
            small_usd=r.uniform(3, 8), big_usd=r.randint(100, 300), hours=r.randint(1, 24)
        ),
        weights=(4, 4, 1),
        large_state=True,
        interactive=True,
        sql="""
            SELECT amount_usd, txn_id, card FROM payments WHERE kind = 'purchase'
            WINDOW w AS (PARTITION BY card ORDER BY ts, txn_id)
            QUALIFY amount_usd > $big_usd AND lag(amount_usd) OVER w < $small_usd
                AND ts <= lag(ts) OVER w + to_hours($hours)
            ORDER BY 1 DESC, 2 DESC LIMIT 200
        """,
    ),
    Job(
        jobs.approved_after_declines,
        params=lambda r, f: dict(streak=r.randint(2, 3)),
        weights=(3, 3, 0.5),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT kind, count(*), count_if(is_fraud) FROM (
                SELECT kind, is_fraud FROM payments
                WINDOW w AS (PARTITION BY account ORDER BY ts, txn_id)
                QUALIFY status = 'approved' AND {declined_before(p['streak'])})
            GROUP BY 1
        """,
        rows=keyed,
    ),
    Job(
        jobs.fraud_bps_by_category,
        params=lambda r, f: period(r, f, 14, 90),
        weights=(6, 2, 7),
        large_state=False,
        interactive=True,
        sql=f"""
            SELECT mcc, 10000 * sum(if(is_fraud, amount_usd, 0)) / sum(amount_usd) FROM payments
            WHERE kind = 'purchase' AND status = 'approved' AND {IN_PERIOD} GROUP BY 1
        """,
        rows=keyed,
    ),
    Job(
        jobs.common_point_of_purchase,
        params=lambda r, f: dict(
            since=day(r, f, 0, 40), until=day(r, f, 60, 90), min_cards=r.randint(10, 40)
        ),
        weights=(2, 4, 0.5),
        large_state=True,
        interactive=True,
        sql=f"""
            WITH bad AS (SELECT DISTINCT card FROM payments WHERE is_fraud AND ts >= $until),
            visits AS (
                SELECT DISTINCT merchant, card FROM payments
                WHERE merchant IS NOT NULL AND {IN_PERIOD})
            SELECT count(bad.card) / count(*), merchant, count(*)
            FROM visits LEFT JOIN bad ON visits.card = bad.card
            GROUP BY merchant HAVING count(*) >= $min_cards ORDER BY 1 DESC, 2 DESC LIMIT 25
        """,
    ),
    Job(
        jobs.first_time_abroad,
        params=lambda r, f: dict(min_usd=r.randint(50, 400)),
        weights=(3, 1, 0.5),
        large_state=False,
        interactive=True,
        sql="""
            SELECT country, count(*), count_if(fraud) FROM (
                SELECT country, arg_min(amount_usd, ts) AS usd, arg_min(is_fraud, ts) AS fraud
                FROM payments WHERE country <> home_country GROUP BY account, country)
            WHERE usd >= $min_usd GROUP BY 1
        """,
    ),
]

JOBS = typed_enums(JOBS)
