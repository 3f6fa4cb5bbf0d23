from wide.batch7 import fraud
from wide.batch7 import twinkit as k
from wide.job import Job


def backtest_sql(q):
    t = q["thresholds"]
    tests = {
        "high_score": f"risk_score >= {t['high_score']}",
        "large_abroad": f"country <> home_country AND amount_usd >= {t['large_abroad']}",
        "restricted_online": "channel IN ('web', 'app') AND mcc IN (4829, 5967, 6051, 7995)"
        f" AND amount_usd >= {t['restricted_online']}",
    }
    counts = ", ".join(
        f"{{'name': '{name}', 'n': count(*) FILTER ({test}),"
        f" 'tp': count(*) FILTER (is_fraud AND {test})}}"
        for name, test in tests.items()
    )
    return f"""SELECT r.name, r.tp, r.n - r.tp, r.tp / greatest(r.n, 1), r.tp / greatest(frauds, 1)
        FROM (SELECT unnest([{counts}]) AS r, count_if(is_fraud) AS frauds FROM payments)"""


def alert_load_sql(q):
    declines = " AND ".join(
        f"lag(status, {i + 1}) OVER w = 'declined'" for i in range(q["declines"])
    )
    return f"""SELECT strftime(day, '%Y-%m-%d'), severity, count(*) FROM (
            SELECT ts, ts::DATE AS day,
                CASE WHEN risk_score >= $score OR ({declines}) THEN 'HIGH'
                    WHEN lag(ts, {q["velocity"] - 1}) OVER w >= ts - INTERVAL 1 HOUR
                    THEN 'MEDIUM' END AS severity
            FROM payments WINDOW w AS ({k.HISTORY}))
        WHERE ts >= $since AND severity IS NOT NULL GROUP BY day, severity"""


JOBS = [
    Job(
        fraud.backtest_rules,
        lambda rng, facts: dict(
            thresholds=dict(
                high_score=rng.choice([0.5, 0.6, 0.75]),
                large_abroad=rng.choice([200, 500]),
                restricted_online=rng.choice([50, 150]),
            )
        ),
        weights=(6, 4, 4),
        large_state=False,
        interactive=True,
        sql=backtest_sql,
        rows=k.keyed,
    ),
    Job(
        fraud.alert_load_by_day,
        k.recent(7, 30, velocity=[3, 4, 5], declines=[2, 3], score=[0.6, 0.8]),
        weights=(4, 4, 2),
        large_state=False,
        interactive=True,
        sql=alert_load_sql,
        rows=k.cells,
    ),
    Job(
        fraud.card_velocity_peaks,
        k.recent(3, 30, minutes=[10, 30, 60]),
        weights=(2, 7, 1),
        large_state=True,
        interactive=True,
        sql="""SELECT card, max(n) AS peak FROM (
                SELECT card, count(*) OVER (PARTITION BY card ORDER BY ts
                    RANGE to_minutes($minutes) PRECEDING) AS n
                FROM payments WHERE ts >= $since)
            GROUP BY 1 ORDER BY peak DESC, card LIMIT 25""",
    ),
    Job(
        fraud.impossible_travel,
        k.recent(7, 30, max_kmh=[800, 1000]),
        weights=(5, 4, 1),
        large_state=False,
        interactive=True,
        sql=k.queue_sql(
            f"""SELECT account, txn_id, 2 * 6371.0 * asin(sqrt(least(1,
                    sin((radians(lat) - radians(lat0)) / 2) ** 2 + cos(radians(lat0))
                    * cos(radians(lat)) * sin(radians(lon - lon0) / 2) ** 2))) AS score
                FROM (SELECT account, txn_id, ts, lat, lon, lag(lat) OVER w AS lat0,
                        lag(lon) OVER w AS lon0, lag(ts) OVER w AS ts0
                    FROM payments WHERE lat IS NOT NULL WINDOW w AS ({k.HISTORY}))
                WHERE ts >= $since AND score > 500
                    AND score > $max_kmh * epoch(ts - ts0) / 3600"""
        ),
        rows=k.queue_rows,
    ),
    # The average is a weighted sum. Sales more than 128 back weigh less than 1e-12 together.
    Job(
        fraud.spend_spikes,
        k.recent(3, 21, factor=[5, 8, 12]),
        weights=(4, 3, 1),
        large_state=False,
        interactive=True,
        sql=k.queue_sql(
            f"""SELECT account, txn_id,
                    amount_usd / list_reduce(earlier, lambda m, x: 0.2 * x + 0.8 * m) AS score
                FROM (SELECT account, txn_id, ts, amount_usd, list(amount_usd) OVER ({k.HISTORY}
                        ROWS BETWEEN 128 PRECEDING AND 1 PRECEDING) AS earlier
                    FROM payments WHERE {k.SALE})
                WHERE ts >= $since AND CASE WHEN len(earlier) >= 5 THEN score >= $factor END"""
        ),
        rows=k.queue_rows,
    ),
    Job(
        fraud.card_testing,
        k.recent(7, 30, minutes=[10, 30], min_usd=[50, 100]),
        weights=(5, 6, 1),
        large_state=False,
        interactive=True,
        sql=k.queue_sql(
            """SELECT account, txn_id,
                    count(*) FILTER (status = 'declined' OR amount_usd < 10) OVER (
                        PARTITION BY account ORDER BY ts
                        RANGE to_minutes($minutes) PRECEDING) AS score
                FROM payments WHERE kind = 'purchase' AND ts >= $since
                    AND (status = 'declined' OR amount_usd < 10 OR amount_usd >= $min_usd)
                QUALIFY status = 'approved' AND amount_usd >= $min_usd AND score > 0"""
        ),
        rows=k.queue_rows,
    ),
    Job(
        fraud.new_device_cashouts,
        k.recent(14, 60, min_usd=[100, 250]),
        weights=(2, 5, 1),
        large_state=True,
        interactive=True,
        sql=k.queue_sql(
            """WITH firsts AS (
                    SELECT account, min(rowid) AS r FROM payments WHERE device IS NOT NULL
                    GROUP BY account, device QUALIFY r > min(r) OVER (PARTITION BY account))
                SELECT account, txn_id, amount_usd AS score FROM payments
                WHERE kind = 'transfer' AND amount_usd >= $min_usd AND ts >= $since
                    AND rowid IN (SELECT r FROM firsts)"""
        ),
        rows=k.queue_rows,
    ),
    Job(
        fraud.repeat_charges,
        k.recent(14, 60, seconds=[120, 300, 600]),
        weights=(4, 4, 3),
        large_state=False,
        interactive=True,
        sql=f"""SELECT count(*), coalesce(sum(amount_usd), 0) FROM (
                SELECT amount_usd FROM payments WHERE {k.SALE} AND ts >= $since
                WINDOW w AS ({k.HISTORY})
                QUALIFY lag(card) OVER w = card AND lag(merchant) OVER w = merchant
                    AND ts - lag(ts) OVER w <= to_seconds($seconds))""",
        rows=k.one_record,
    ),
    Job(
        fraud.woken_accounts,
        k.recent(7, 30, quiet_days=[45, 60, 90]),
        weights=(4, 2, 2),
        large_state=False,
        interactive=True,
        sql=f"""SELECT account, txn_id, amount_usd FROM payments
            QUALIFY ts >= $since AND ts - lag(ts) OVER ({k.HISTORY}) >= to_days($quiet_days)
            ORDER BY amount_usd DESC, account, txn_id LIMIT 25""",
    ),
]
