"""Parameters, weights and SQL twins of the jobs in fraud.py."""

from wide.batch2 import fraud
from wide.batch2._draw import big_merchant, since, suspect
from wide.job import Job
from wide.tuning._twin_tools import day, each, keyed, period, typed_enums


def rulebook(r, f):
    rules = {
        "large_web": [("channel", "==", "web"), ("amount_usd", ">", r.randint(300, 900))],
        "foreign_cash": [("kind", "==", "withdrawal"), ("country", "!=", "US")],
        "penny_test": [("amount_usd", "<", r.randint(2, 5)), ("status", "==", "declined")],
        "slow_transfer": [("kind", "==", "transfer"), ("latency_ms", ">", r.randint(300, 600))],
    }
    return {"rules": rules, **since(r, f)}


def rulebook_sql(p):
    counts, lines = [], []
    for i, (name, conditions) in enumerate(p["rules"].items()):
        test = " AND ".join(f"{field} {op} {value!r}" for field, op, value in conditions)
        counts.append(f"count_if({test}) h{i}, count_if(is_fraud AND {test}) f{i}")
        lines.append(f"SELECT '{name}', h{i}, f{i} FROM c")
    source = f"FROM payments WHERE ts >= TIMESTAMP '{p['since']:%Y-%m-%d}'"
    return f"WITH c AS MATERIALIZED (SELECT {', '.join(counts)} {source}) " + " UNION ALL ".join(
        lines
    )


JOBS = typed_enums(
    [
        Job(
            fraud.decline_runs_then_approval,
            lambda r, f: dict(run=r.randint(2, 3)),
            weights=(3, 2, 1),
            large_state=True,
            interactive=True,
            sql="""
                WITH n AS (SELECT amount_usd, txn_id, card, status, account, row_number() OVER
                (PARTITION BY card ORDER BY ts, txn_id) i
                FROM payments), g AS (SELECT *, i - 1 - lag(i, 1, 0) OVER (PARTITION BY card ORDER
                BY i) streak FROM n WHERE status <> 'declined') SELECT amount_usd, txn_id, card,
                streak FROM g WHERE status = 'approved' AND streak >= $run ORDER BY 1 DESC, 2 DESC
                LIMIT 200
            """,
            rows=each,
        ),
        Job(
            fraud.backtest_rulebook,
            rulebook,
            weights=(6, 4, 2),
            large_state=False,
            interactive=True,
            sql=rulebook_sql,
            rows=keyed,
        ),
        Job(
            fraud.scorecard_bands,
            lambda r, f: dict(
                intercept=r.uniform(-5, -3),
                w_amount=r.uniform(0.2, 0.5),
                w_abroad=r.uniform(0.5, 1.5),
            ),
            weights=(4, 1, 2),
            large_state=False,
            interactive=True,
            sql="""
                SELECT floor(20 / (1 + exp(-($intercept + $w_amount * ln(1 + amount_usd) + 3 *
                coalesce(risk_score, 0.1) + if(country <> home_country, $w_abroad, 0) +
                if(hour(ts) < 5, 0.4, 0)))))::INT, count(*), avg(is_fraud::INT)
                FROM payments WHERE kind = 'purchase'
                GROUP BY 1
            """,
            rows=each,
        ),
        Job(
            fraud.devices_touching_fraud,
            lambda r, f: dict(**since(r, f), top=r.randint(50, 200)),
            weights=(3, 3, 1),
            large_state=True,
            interactive=True,
            sql="""
                SELECT device, count(DISTINCT account)
                FROM payments WHERE device IN (SELECT device
                FROM payments WHERE is_fraud AND ts >= $since)
                GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT $top
            """,
            rows=each,
        ),
        Job(
            fraud.peak_spend_in_window,
            lambda r, f: dict(hours=r.randint(1, 48)),
            weights=(3, 2, 1),
            large_state=True,
            interactive=True,
            sql="""
                SELECT account, max(s) / 100 FROM (SELECT account, sum(round(amount_usd *
                100)::BIGINT) OVER (PARTITION BY account ORDER BY ts RANGE to_hours($hours)
                PRECEDING) s
                FROM payments WHERE kind = 'purchase' AND status = 'approved')
                GROUP BY 1 ORDER BY 2 DESC, 1 DESC LIMIT 100
            """,
            rows=each,
        ),
        Job(
            fraud.country_hops,
            lambda r, f: dict(minutes=r.randint(20, 180)),
            weights=(3, 1, 1),
            large_state=False,
            interactive=True,
            sql="""
                SELECT c, country, count(*) FROM (SELECT country, ts, lag(country) OVER w c,
                lag(ts) OVER w t
                FROM payments WHERE channel = 'pos' OR channel = 'atm' WINDOW w AS (PARTITION BY
                account ORDER BY ts, txn_id)) WHERE c <> country AND ts <= t +
                to_minutes($minutes)
                GROUP BY ALL
            """,
            rows=keyed,
        ),
        Job(
            fraud.review_queue,
            lambda r, f: dict(**period(r, f, 1, 7), size=r.randint(100, 500)),
            weights=(8, 4, 2),
            large_state=False,
            interactive=True,
            sql="""
                SELECT risk_score * amount_usd, txn_id, account, descriptor
                FROM payments WHERE ts >= $since AND ts < $until AND status = 'approved' AND
                risk_score IS NOT NULL ORDER BY 1 DESC, 2 DESC LIMIT $size
            """,
            rows=each,
        ),
        Job(
            fraud.cards_exposed_at_merchant,
            lambda r, f: dict(
                **big_merchant(r, f), since=day(r, f, 0, 40), until=day(r, f, 60, 100)
            ),
            weights=(1, 8, 0),
            large_state=True,
            interactive=True,
            sql="""
                SELECT channel, count(*), sum(amount_usd)
                FROM payments WHERE is_fraud AND ts >= $until AND card IN (SELECT card
                FROM payments WHERE merchant = $merchant AND ts >= $since AND ts < $until)
                GROUP BY 1
            """,
            rows=keyed,
        ),
        Job(
            fraud.fraud_rate_on_first_device_use,
            lambda r, f: dict(**since(r, f)),
            weights=(2, 1, 1),
            large_state=True,
            interactive=True,
            sql="""
                WITH d AS (SELECT min(ts) >= $since fresh, arg_min(is_fraud, ts) bad, count_if(ts
                >= $since) n, count_if(is_fraud AND ts >= $since) b
                FROM payments WHERE device IS NOT NULL
                GROUP BY account, device), s AS (SELECT count_if(fresh) fn, count_if(fresh AND
                bad) fb, sum(n) n, sum(b) b FROM d) SELECT 'new', fn, fb / fn FROM s WHERE fn > 0
                UNION ALL SELECT 'known', n - fn, (b - fb) / (n - fn) FROM s WHERE n > fn
            """,
            rows=keyed,
        ),
        Job(
            fraud.account_ip_history,
            lambda r, f: dict(**suspect(r, f), **since(r, f)),
            weights=(4, 10, 1),
            large_state=False,
            interactive=True,
            sql="""
                SELECT ip, min(ts), max(ts), count(*), count_if(status = 'declined')
                FROM payments WHERE account = $account AND ip IS NOT NULL AND ts >= $since
                GROUP BY 1 ORDER BY 4 DESC, 1 LIMIT 100
            """,
            rows=each,
        ),
    ]
)
