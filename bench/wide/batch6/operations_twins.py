"""Parameters, labels and twins for operations.py. The labels are model-labelled."""

from wide.batch6 import draws, operations
from wide.job import Job

JOBS = [
    Job(
        operations.latency_board,
        draws.day,
        weights=(8, 8, 2),
        large_state=True,
        interactive=True,
        sql="""
            WITH h AS (SELECT channel, latency_ms l, sum(count(*)) OVER (PARTITION BY
            channel ORDER BY latency_ms) c, sum(count(*)) OVER (PARTITION BY channel) -
            1 n FROM payments WHERE ts >= $start AND ts < $end GROUP BY 1, 2) SELECT
            channel, min(l) FILTER (c > n * 50 // 100), min(l) FILTER (c > n * 95 //
            100), min(l) FILTER (c > n * 99 // 100) FROM h GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        operations.error_budget,
        lambda rng, facts: dict(since=draws.since(rng, facts), slo_ms=rng.choice([300, 500, 800])),
        weights=(6, 6, 4),
        large_state=False,
        interactive=True,
        sql="""
            SELECT country, 100 * count_if(latency_ms > $slo_ms) / count(*) FROM
            payments WHERE ts >= $since GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        operations.incident_timeline,
        lambda rng, facts: dict(account=facts.hot_account, **draws.day(rng, facts)),
        weights=(1, 10, 0),
        large_state=False,
        interactive=True,
        sql="""
            SELECT time_bucket(INTERVAL 15 MINUTE, ts), count(*), count_if(status =
            'declined'), max(latency_ms) FROM payments WHERE account = $account AND ts
            >= $start AND ts < $end GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        operations.busiest_window,
        lambda rng, facts: dict(
            account=draws.account(rng, facts, 0.6), minutes=rng.choice([1, 5, 10])
        ),
        weights=(2, 7, 0),
        large_state=True,
        interactive=True,
        sql="""
            SELECT coalesce(max(n), 0) FROM (SELECT count(*) OVER (ORDER BY ts RANGE
            to_minutes($minutes) PRECEDING) n FROM payments WHERE account = $account)
        """,
        rows=lambda peak: [(peak,)],
    ),
    Job(
        operations.noisy_networks,
        lambda rng, facts: dict(account=facts.hot_account, since=draws.since(rng, facts)),
        weights=(1, 8, 0),
        large_state=False,
        interactive=True,
        sql="""
            SELECT split_part(ip, '.', 1) || '.' || split_part(ip, '.', 2), count(*) n
            FROM payments WHERE account = $account AND ip IS NOT NULL AND ts >= $since
            AND status = 'declined' GROUP BY 1 ORDER BY n DESC, 1 LIMIT 20
        """,
    ),
    Job(
        operations.decline_streaks,
        draws.recent,
        weights=(2, 4, 1),
        large_state=False,
        interactive=True,
        sql="""
            SELECT least(n, 8), count(*) FROM (SELECT count(*) n FROM (SELECT account,
            status, count_if(status <> 'declined') OVER (PARTITION BY account ORDER BY
            ts, txn_id ROWS UNBOUNDED PRECEDING) g FROM payments WHERE ts >= $since)
            WHERE status = 'declined' GROUP BY account, g) GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        operations.cloned_card_signals,
        lambda rng, facts: dict(since=draws.since(rng, facts), km=rng.choice([500, 1000])),
        weights=(2, 3, 1),
        large_state=True,
        interactive=True,
        sql="""
            SELECT country, count(*) FROM (SELECT country, ts, lat, lon, lag(ts) OVER w
            t0, lag(lat) OVER w a, lag(lon) OVER w o FROM payments WHERE lat IS NOT NULL
            AND ts >= $since WINDOW w AS (PARTITION BY card ORDER BY account, ts,
            txn_id)) WHERE ts - t0 < INTERVAL 1 HOUR AND 2 * 6371 *
            asin(sqrt(pow(sin(radians(lat - a) / 2), 2) + cos(radians(a)) *
            cos(radians(lat)) * pow(sin(radians(lon - o) / 2), 2))) > $km GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        operations.calibration_table,
        draws.month,
        weights=(2, 1, 6),
        large_state=False,
        interactive=True,
        sql="""
            SELECT least(floor(risk_score * 10)::INTEGER, 9), count(*), avg(risk_score),
            avg(is_fraud::INTEGER) FROM payments WHERE risk_score IS NOT NULL AND ts >=
            $start AND ts < $end GROUP BY 1
        """,
    ),
    Job(
        operations.threshold_sweep,
        lambda rng, facts: dict(
            thresholds=[t / 100 for t in sorted(rng.sample(range(20, 95), 5))],
            since=draws.since(rng, facts),
        ),
        weights=(2, 2, 4),
        large_state=False,
        interactive=True,
        sql="""
            SELECT t, sum(n * (r >= t AND is_fraud)::INTEGER), sum(n * (r >= t AND NOT
            is_fraud)::INTEGER), sum(n * (r < t AND is_fraud)::INTEGER) FROM (SELECT
            risk_score r, is_fraud, count(*) n FROM payments WHERE ts >= $since AND
            risk_score IS NOT NULL GROUP BY ALL), (SELECT unnest($thresholds) t) GROUP
            BY 1
        """,
        rows=draws.records,
    ),
    Job(
        operations.score_stability,
        lambda rng, facts: dict(month=rng.randint(8, 12)),
        weights=(1, 0, 5),
        large_state=False,
        interactive=True,
        sql="""
            WITH s AS (SELECT m, b, n / sum(n) OVER (PARTITION BY m) f FROM (SELECT
            month(ts) m, least(floor(risk_score * 20), 19) b, count(*) n FROM payments
            WHERE month(ts) IN (7, $month) AND risk_score IS NOT NULL GROUP BY ALL))
            SELECT sum((y.f - x.f) * ln(y.f / x.f)) FROM s x JOIN s y USING (b) WHERE
            x.m = 7 AND y.m = $month
        """,
        rows=lambda psi: [(psi,)],
    ),
    Job(
        operations.challenger_log_loss,
        draws.recent,
        weights=(2, 1, 3),
        large_state=False,
        interactive=True,
        sql="""
            SELECT channel, -avg(ln(CASE WHEN is_fraud THEN q ELSE 1 - q END)) FROM
            (SELECT channel, is_fraud, 1 / (1 + exp(5 - 4 * coalesce(risk_score, 0) -
            0.2 * ln(1 + amount_usd) - 0.8 * (country <> home_country)::INTEGER - 0.4 *
            (hour(ts) < 5)::INTEGER)) q FROM payments WHERE ts >= $since) GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        operations.unusual_amounts,
        lambda rng, facts: dict(accounts=draws.accounts(rng, facts, rng.randint(3, 12))),
        weights=(6, 3, 1),
        large_state=False,
        interactive=True,
        sql="""
            WITH x AS MATERIALIZED (SELECT account, amount_usd v FROM payments WHERE
            account IN (SELECT unnest($accounts))), s AS (SELECT account, avg(v) m,
            stddev_samp(v) sd, median(v) md FROM x GROUP BY 1 HAVING count(*) >= 3)
            SELECT account, md, sd, count_if(v > m + 2 * sd) FROM x JOIN s USING
            (account) GROUP BY ALL
        """,
    ),
    Job(
        operations.new_device_fraud_rate,
        draws.recent,
        weights=(2, 2, 2),
        large_state=False,
        interactive=True,
        sql="""
            SELECT CASE WHEN i = 1 THEN 'new' ELSE 'known' END, count(*),
            avg(is_fraud::INTEGER) FROM (SELECT ts, is_fraud, row_number() OVER
            (PARTITION BY account, device ORDER BY ts, txn_id) i FROM payments WHERE
            device IS NOT NULL) WHERE ts >= $since GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        operations.review_queue,
        lambda rng, facts: dict(
            since=draws.since(rng, facts, 1, 4), cutoff=rng.choice([0.5, 0.6, 0.7])
        ),
        weights=(8, 6, 1),
        large_state=True,
        interactive=True,
        sql="""
            SELECT txn_id, account, risk_score * amount_usd FROM payments WHERE ts >=
            $since AND status = 'approved' AND risk_score > $cutoff ORDER BY 3 DESC, 1
            LIMIT 100
        """,
    ),
]
