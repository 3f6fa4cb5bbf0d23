"""Parameters, model-labelled weights and twins for fraud.py."""

from wide.batch5 import draws, fraud
from wide.batch5.draws import flat, listed
from wide.job import Job

JOBS = [
    Job(
        fraud.review_queue,
        lambda rng, f: dict(since=draws.since(rng, f, 1, 7), size=rng.choice([50, 100, 200])),
        weights=(7, 6, 2),
        large_state=False,
        interactive=True,
        sql=f"""SELECT 25 * (country <> home_country)::INT
                + CASE WHEN mcc IN ({listed(fraud.RISKY_MCC)}) THEN 20 ELSE 0 END
                + 10 * (hour(ts) < 5)::INT
                + CASE WHEN amount_usd > 1000 THEN 25 WHEN amount_usd > 250 THEN 10 ELSE 0 END
                + coalesce(floor(risk_score * 40)::INT, 5), txn_id, account, amount_usd
            FROM payments WHERE ts >= $since AND status = 'approved'
            ORDER BY 1 DESC, 2 DESC LIMIT $size""",
    ),
    Job(
        fraud.hourly_pulse,
        lambda rng, f: dict(account=f.hot_account, start=draws.since(rng, f, 1, 7), end=f.end),
        weights=(1, 10, 0.5),
        large_state=False,
        interactive=True,
        sql="""SELECT date_trunc('hour', ts), count(*), count(*) FILTER (status = 'declined'),
                sum(amount_usd)
            FROM payments WHERE account = $account AND ts >= $start AND ts < $end GROUP BY 1""",
    ),
    Job(
        fraud.cards_to_block,
        lambda rng, f: dict(
            account=f.hot_account,
            since=draws.since(rng, f, 2, 21),
            minutes=rng.choice([10, 30, 60]),
        ),
        weights=(0.5, 8, 0.2),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""SELECT card, max(n) FROM (
                SELECT card, count(*) OVER (PARTITION BY card ORDER BY ts
                    RANGE BETWEEN INTERVAL {p['minutes']} MINUTE PRECEDING AND CURRENT ROW) AS n
                FROM payments WHERE account = {p['account']}
                    AND ts >= TIMESTAMP '{p['since']:%Y-%m-%d}')
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 25""",
    ),
    Job(
        fraud.declines_then_success,
        lambda rng, f: dict(min_declines=rng.randint(2, 4), since=draws.since(rng, f, 7, 45)),
        weights=(3, 3, 1),
        large_state=True,
        interactive=True,
        sql="""WITH ends AS (
                SELECT rowid AS r, account, ts, status, amount_usd, txn_id,
                    lag(rowid) OVER (PARTITION BY account ORDER BY rowid) AS before
                FROM payments WHERE status <> 'declined'
                QUALIFY status = 'approved' AND ts >= $since
                    AND (before IS NULL OR r - before > $min_declines)),
            firsts AS (SELECT account, min(rowid) AS r0 FROM payments GROUP BY 1)
            SELECT amount_usd, txn_id, account, r - coalesce(before + 1, r0) AS streak
            FROM ends JOIN firsts USING (account) WHERE streak >= $min_declines
            ORDER BY 1 DESC, 2 DESC LIMIT 100""",
    ),
    Job(
        fraud.cloned_card_corridors,
        lambda rng, f: dict(since=draws.since(rng, f, 14, 60), max_kmh=rng.choice([800, 1000])),
        weights=(2, 2, 1),
        large_state=False,
        interactive=True,
        sql="""SELECT c0, country, count(*) FROM (
                SELECT country, lat, lon, ts, lag(country) OVER w AS c0, lag(lat) OVER w AS lat0,
                    lag(lon) OVER w AS lon0, lag(ts) OVER w AS ts0
                FROM payments WHERE lat IS NOT NULL AND ts >= $since
                WINDOW w AS (PARTITION BY account, card ORDER BY rowid))
            WHERE c0 <> country AND 2 * 6371 * asin(sqrt(pow(sin(radians(lat - lat0) / 2), 2)
                + cos(radians(lat0)) * cos(radians(lat)) * pow(sin(radians(lon - lon0) / 2), 2)))
                > $max_kmh * ((epoch_us(ts) - epoch_us(ts0)) / 3.6e9)
            GROUP BY 1, 2""",
        rows=flat,
    ),
    Job(
        fraud.shares_a_device_with,
        lambda rng, f: dict(account=draws.account(rng, f, 0.25)),
        weights=(4, 6, 1),
        large_state=True,
        interactive=True,
        sql="""SELECT account, count(DISTINCT device), count(*) FILTER (is_fraud) FROM payments
            WHERE account <> $account
                AND device IN (SELECT device FROM payments WHERE account = $account)
            GROUP BY 1 ORDER BY 3 DESC, 2 DESC, 1 LIMIT 50""",
    ),
    Job(
        fraud.point_of_compromise,
        lambda rng, f: dict(min_cards=rng.choice([10, 20]), **draws.window(rng, f, 7, 14)),
        weights=(1, 3, 0.5),
        large_state=True,
        interactive=True,
        sql="""WITH victims AS (
                SELECT DISTINCT card FROM payments
                WHERE is_fraud AND ts >= $end AND ts < $end + INTERVAL 30 DAY),
            visits AS (
                SELECT DISTINCT merchant, card FROM payments
                WHERE kind = 'purchase' AND ts >= $start AND ts < $end)
            SELECT merchant, count(*), count(v.card), count(v.card) / count(*)
            FROM visits LEFT JOIN victims v ON v.card = visits.card
            GROUP BY 1 HAVING count(*) >= $min_cards ORDER BY 4 DESC, 1 LIMIT 20""",
    ),
    Job(
        fraud.takeover_timeline,
        lambda rng, f: dict(
            accounts=draws.accounts(rng, f, 2, 10), since=draws.since(rng, f, 30, 90)
        ),
        weights=(5, 4, 1),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""SELECT account, ts, concat_ws(', ',
                CASE WHEN device IS NOT NULL AND row_number()
                    OVER (PARTITION BY account, device ORDER BY rowid) = 1 THEN 'new device' END,
                CASE WHEN row_number() OVER (PARTITION BY account, country ORDER BY rowid) = 1
                    THEN 'new country' END,
                CASE WHEN amount_usd > coalesce(max(amount_usd) OVER (PARTITION BY account
                    ORDER BY rowid ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING), 0)
                    THEN 'largest yet' END) AS odd
            FROM payments WHERE account IN ({listed(p['accounts'])})
            QUALIFY odd <> '' AND ts >= TIMESTAMP '{p['since']:%Y-%m-%d}'""",
    ),
    Job(
        fraud.noisy_subnets,
        lambda rng, f: dict(account=f.hot_account, since=draws.since(rng, f, 1, 30)),
        weights=(0.5, 7, 0.2),
        large_state=True,
        interactive=True,
        sql=r"""SELECT regexp_replace(ip, '\d+\z', '0/24'), sum(n), sum(bad), count(DISTINCT card)
            FROM (SELECT ip, card, count(*) AS n,
                    count(*) FILTER (is_fraud OR decline_reason = 'suspected_fraud') AS bad
                FROM payments WHERE account = $account AND ip IS NOT NULL AND ts >= $since
                GROUP BY 1, 2)
            GROUP BY 1 ORDER BY 3 DESC, 2 DESC, 1 LIMIT 30""",
    ),
    Job(
        fraud.try_rule,
        lambda rng, f: dict(
            min_score=rng.randint(30, 80) / 100,
            min_usd=rng.choice([0, 25, 100, 250]),
            channels=rng.choice([("web",), ("web", "app"), ("pos", "atm"), ("p2p",)]),
        ),
        weights=(5, 7, 2),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""SELECT count(*) FILTER (fires AND is_fraud),
                count(*) FILTER (is_fraud AND NOT fires), count(*) FILTER (fires AND NOT is_fraud),
                coalesce(sum(amount_usd) FILTER (fires AND is_fraud), 0)
            FROM (SELECT is_fraud, amount_usd, channel IN ({listed(p['channels'])})
                    AND amount_usd >= {p['min_usd']}
                    AND coalesce(risk_score, 0) > {p['min_score']}::DOUBLE AS fires
                FROM payments WHERE status = 'approved')""",
        rows=lambda answer: [tuple(answer.values())],
    ),
]
