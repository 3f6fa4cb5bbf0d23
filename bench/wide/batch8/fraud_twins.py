"""Twins of fraud.py."""

from wide.batch8 import fraud
from wide.batch8.draws import CENTS, HISTORY, SALE, flat, records, since, single
from wide.job import Job

CANDIDATES = [
    [("risk_score", ">=", 0.5), ("channel", "in", ("web", "app"))],
    [("mcc", "in", (6051, 7995, 4829)), ("amount_usd", ">=", 100)],
    [("kind", "==", "transfer"), ("amount_usd", ">=", 400), ("risk_score", ">=", 0.3)],
    [("country", "!=", "US"), ("channel", "==", "web"), ("amount_usd", "<", 10)],
]


def backtest_sql(params):
    rule = " AND ".join(f"{name} {op} {value!r}" for name, op, value in params["conditions"])
    return f"""SELECT count(*) FILTER (hit), avg(is_fraud::INT) FILTER (hit),
        avg(hit::INT) FILTER (is_fraud)
        FROM (SELECT coalesce({rule}, false) AS hit, is_fraud FROM payments
              WHERE ts >= TIMESTAMP '{params["since"]:%Y-%m-%d %H:%M:%S}')"""


JOBS = [
    Job(
        fraud.live_rule_performance,
        since(7, 30),
        weights=(6, 4, 3),
        large_state=False,
        interactive=True,
        sql="""WITH fired AS (
                SELECT is_fraud, amount_usd, coalesce(risk_score >= 0.8, false) AS "R01 high score",
                    channel IN ('web', 'app') AND country <> home_country
                        AND amount_usd >= 150 AS "R04 remote abroad",
                    coalesce(mcc IN (4829, 5967, 6051, 7995), false)
                        AND (hour(ts) < 5 OR country <> home_country)
                        AS "R07 risky category",
                    kind = 'withdrawal' AND hour(ts) < 5 AND amount_usd >= 300 AS "R09 night cash",
                    risk_score IS NULL AND amount_usd >= 500 AS "R12 unscored"
                FROM payments WHERE ts >= $since)
            SELECT name, count(*) FILTER (hit), count(*) FILTER (hit AND is_fraud),
                coalesce(sum(amount_usd) FILTER (hit AND is_fraud), 0)
            FROM fired UNPIVOT (hit FOR name IN (COLUMNS('^R[0-9]'))) GROUP BY 1""",
        rows=records,
    ),
    Job(
        fraud.backtest_candidate_rule,
        since(30, 120, conditions=CANDIDATES),
        weights=(6, 6, 1),
        large_state=False,
        interactive=True,
        sql=backtest_sql,
        rows=single,
    ),
    Job(
        fraud.velocity_queue,
        since(2, 14, minutes=[10, 30, 60], limit=[3, 4]),
        weights=(6, 7, 0),
        large_state=False,
        interactive=True,
        sql="""SELECT account, max(n) AS peak FROM (
                SELECT account, count(*) OVER (
                    PARTITION BY account ORDER BY ts RANGE to_minutes($minutes) PRECEDING) AS n
                FROM payments WHERE ts >= $since)
            GROUP BY 1 HAVING peak >= $limit ORDER BY 2 DESC, 1 LIMIT 50""",
    ),
    Job(
        fraud.impossible_journeys,
        since(3, 21),
        weights=(3, 4, 0),
        large_state=True,
        interactive=True,
        sql=f"""WITH legs AS (
                SELECT account, txn_id, (epoch_us(ts) - epoch_us(lag(ts) OVER w)) / 6e7 AS mins,
                    2 * 6371.0 * asin(sqrt(pow(sin(radians(lat - lag(lat) OVER w) / 2), 2)
                        + cos(radians(lat)) * cos(radians(lag(lat) OVER w))
                        * pow(sin(radians(lon - lag(lon) OVER w) / 2), 2))) AS km
                FROM payments WHERE lat IS NOT NULL AND ts >= $since WINDOW w AS ({HISTORY}))
            SELECT account, txn_id, km, mins FROM legs WHERE km > 500 AND km > 900 * mins / 60
            ORDER BY mins, txn_id LIMIT 50""",
    ),
    Job(
        fraud.approved_after_declines,
        since(14, 90, run=[2, 3]),
        weights=(3, 4, 1),
        large_state=False,
        interactive=True,
        sql=lambda params: f"""SELECT channel, count(*), count(*) FILTER (is_fraud) FROM (
                SELECT channel, is_fraud, status, ts, sum((status = 'declined')::INT) OVER (
                    {HISTORY} ROWS BETWEEN {params["run"]} PRECEDING AND 1 PRECEDING) AS declines
                FROM payments)
            WHERE declines = {params["run"]} AND status = 'approved'
                AND ts >= TIMESTAMP '{params["since"]:%Y-%m-%d %H:%M:%S}' GROUP BY 1""",
        rows=flat,
    ),
    Job(
        fraud.out_of_character_spend,
        since(1, 14, sigmas=[3.0, 4.0, 6.0]),
        weights=(4, 3, 0),
        large_state=False,
        interactive=True,
        sql=f"""WITH baseline AS (
                SELECT account, avg(amount_usd) AS mean, stddev_samp(amount_usd) AS sd FROM payments
                WHERE {SALE} AND ts < $since GROUP BY 1 HAVING count(*) >= 8 AND sd > 1)
            SELECT (amount_usd - mean) / sd AS z, txn_id, account
            FROM payments JOIN baseline USING (account)
            WHERE {SALE} AND ts >= $since AND z >= $sigmas ORDER BY 1 DESC, 2 DESC LIMIT 50""",
    ),
    Job(
        fraud.first_use_of_device,
        since(14, 60, min_usd=[50, 100, 250]),
        weights=(3, 3, 1),
        large_state=False,
        interactive=True,
        sql="""SELECT CASE WHEN nth = 1 THEN 'new' ELSE 'known' END, count(*), avg(is_fraud::INT)
            FROM (
                SELECT ts, amount_usd, is_fraud,
                    row_number() OVER (PARTITION BY account, device ORDER BY ts, txn_id) AS nth
                FROM payments WHERE device IS NOT NULL)
            WHERE ts >= $since AND amount_usd >= $min_usd GROUP BY 1""",
        rows=flat,
    ),
    Job(
        fraud.card_testing_targets,
        since(3, 30, max_usd=[3, 5, 10]),
        weights=(3, 6, 0),
        large_state=True,
        interactive=True,
        sql="""SELECT merchant, count(DISTINCT card) FROM payments
            WHERE channel = 'web' AND status = 'declined' AND amount_usd <= $max_usd
                AND ts >= $since
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 25""",
    ),
    Job(
        fraud.common_point_of_purchase,
        since(14, 30, lookback_days=[30, 45, 60]),
        weights=(1, 6, 1),
        large_state=True,
        interactive=True,
        sql=f"""WITH visits AS (
                SELECT DISTINCT merchant, card FROM payments
                WHERE {SALE} AND ts < $since AND ts >= $since - to_days($lookback_days)),
            compromised AS (SELECT DISTINCT card FROM payments WHERE is_fraud AND ts >= $since)
            SELECT merchant, count(c.card) AS hit, count(*) AS cards, hit / cards
            FROM visits v LEFT JOIN compromised c ON v.card = c.card
            GROUP BY 1 HAVING hit >= 2 AND cards >= 10 ORDER BY 4 DESC, 1 LIMIT 20""",
    ),
    Job(
        fraud.riskiest_segments,
        since(30, 120, min_count=[50, 100]),
        weights=(4, 2, 3),
        large_state=False,
        interactive=True,
        sql="""SELECT mcc, channel::VARCHAR, n,
                (p + z * z / (2 * n) - z * sqrt(p * (1 - p) / n + z * z / (4 * n * n))) /
                    (1 + z * z / n)
            FROM (SELECT mcc, channel, count(*) AS n, avg(is_fraud::INT) AS p, 1.96::DOUBLE AS z
            FROM payments
                  WHERE kind = 'purchase' AND ts >= $since GROUP BY 1, 2)
            WHERE n >= $min_count AND p > 0 ORDER BY 4 DESC, 1, 2 LIMIT 15""",
    ),
    Job(
        fraud.manual_review_queue,
        since(1, 3, threshold=[0.4, 0.5, 0.7]),
        weights=(9, 6, 1),
        large_state=False,
        interactive=True,
        sql="""SELECT txn_id, account, risk_score * amount_usd FROM payments
            WHERE ts >= $since AND status = 'approved' AND risk_score >= $threshold
            ORDER BY 3 DESC, 1 DESC LIMIT 50""",
        rows=records,
    ),
    Job(
        fraud.simulate_daily_cap,
        since(14, 60, cap_usd=[250, 500, 1000]),
        weights=(2, 3, 1),
        large_state=False,
        interactive=True,
        sql=f"""WITH days AS (
                SELECT list([{CENTS}, 1, is_fraud::BIGINT] ORDER BY ts, txn_id) AS buys
                FROM payments
                WHERE ts >= $since AND {SALE} GROUP BY account, ts::DATE
                HAVING sum({CENTS}) > $cap_usd * 100),
            replayed AS (
                SELECT list_reduce(list_prepend([0, 0, 0]::BIGINT[], buys), lambda s, b:
                    CASE WHEN s[1] + b[1] > $cap_usd * 100 THEN [s[1], s[2] + b[2], s[3] + b[3]]
                    ELSE [s[1] + b[1], s[2], s[3]] END) AS state
                FROM days)
            SELECT coalesce(sum(state[2]), 0), coalesce(sum(state[3]), 0) FROM replayed""",
        rows=single,
    ),
]
