"""Parameters, weights and SQL twins of the jobs in controls.py."""

from wide.batch3._draw import items, since, span, stamp
from wide.batch4 import controls
from wide.batch4._sql import APPROVED, DECLINED, SALE, has, within
from wide.job import Job

JOBS = [
    Job(
        controls.category_block_preview,
        lambda r, f: dict(
            **since(r, f),
            blocked=sorted(r.sample([4829, 5944, 5967, 6051, 7995], 3)),
            allow_under=r.randint(5, 60),
        ),
        weights=(4, 6, 1),
        large_state=False,
        interactive=True,
        rows=items,
        sql=lambda p: f"""
            SELECT mcc, count(*), sum(if(is_fraud, 0, amount_usd)), sum(if(is_fraud, amount_usd, 0))
            FROM payments WHERE mcc IN {tuple(p["blocked"])} AND ts >= {stamp(p["since"])}
            AND {SALE} AND amount_usd >= {p["allow_under"]} GROUP BY mcc""",
    ),
    Job(
        controls.pin_lockout_preview,
        lambda r, f: dict(**since(r, f), hours=r.randint(2, 72)),
        weights=(1, 2, 0.5),
        large_state=True,
        interactive=True,
        rows=items,
        sql=lambda p: f"""
            WITH w AS (SELECT account, card, ts, txn_id FROM payments
                WHERE {has("decline_reason", "wrong_pin")} AND ts >= {stamp(p["since"])})
            SELECT channel, is_fraud, count(*) FROM (
                SELECT account, card, ts, channel, is_fraud FROM payments
                WHERE {APPROVED} AND ts >= {stamp(p["since"])}) t
            ASOF JOIN w ON t.account = w.account AND t.card = w.card AND t.ts >= w.ts
            WHERE t.ts <= w.ts + INTERVAL {p["hours"]} HOUR GROUP BY ALL""",
    ),
    Job(
        controls.tap_limit_prompts,
        lambda r, f: dict(
            countries=sorted(r.sample(["GB", "DE", "FR", "ES", "RO"], 4)),
            tap_limit=r.randint(45, 130),
            taps_allowed=r.randint(3, 6),
        ),
        weights=(1, 0.5, 1),
        large_state=True,
        interactive=True,
        rows=lambda a: [tuple(a.values())],
        sql=lambda p: f"""
            WITH t AS (SELECT account, card, amount_usd > {p["tap_limit"]} big,
                sum(big::INT) OVER (PARTITION BY account, card ORDER BY ts, txn_id
                    ROWS UNBOUNDED PRECEDING) run
                FROM payments WHERE {has("channel", "pos")} AND {APPROVED}
                AND {has("home_country", *p["countries"])}),
            r AS (SELECT count_if(big) b, count(*) - b n, n // {p["taps_allowed"] + 1} asked
                FROM t GROUP BY account, card, run)
            SELECT sum(n - asked), sum(b), sum(asked) FROM r""",
    ),
    Job(
        controls.naive_bayes_weights,
        lambda r, f: dict(**span(r, f, 60, 150), big=r.randint(200, 900), alpha=r.randint(1, 4)),
        weights=(1.5, 1, 0.5),
        large_state=False,
        interactive=True,
        rows=items,
        sql=lambda p: f"""
            WITH g AS MATERIALIZED (SELECT channel, country, mcc, amount_usd >= {p["big"]} big,
                count_if(is_fraud) f, count(*) - f ok FROM payments WHERE {within(p)} GROUP BY ALL),
            t AS (SELECT unnest(['channel=' || channel, 'country=' || country, 'mcc=' || mcc,
                if(big, 'big', NULL)]) token, f, ok FROM g)
            SELECT token,
                ln((sum(f) + {p["alpha"]}) / ((SELECT sum(f) FROM g) + {2 * p["alpha"]}))
                - ln((sum(ok) + {p["alpha"]}) / ((SELECT sum(ok) FROM g) + {2 * p["alpha"]}))
            FROM t WHERE token IS NOT NULL GROUP BY token""",
    ),
    Job(
        controls.best_amount_splits,
        lambda r, f: dict(
            channel=r.choice(["web", "app", "pos", "p2p"]),
            step=r.choice([10, 20, 25]),
            buckets=r.randint(30, 80),
        ),
        weights=(2, 2, 0.5),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            WITH g AS (SELECT least(floor(amount_usd / {p["step"]})::INT, {p["buckets"] - 1}) b,
                count(*) n, count_if(is_fraud) f
                FROM payments WHERE {has("channel", p["channel"])} GROUP BY 1),
            c AS (SELECT b, sum(n) OVER w nl, sum(f) OVER w fl, sum(n) OVER () - nl nr,
                sum(f) OVER () - fl fr FROM g WINDOW w AS (ORDER BY b))
            SELECT 2 * fl * (nl - fl) / nl + 2 * fr * (nr - fr) / nr, (b + 1) * {p["step"]}
            FROM c WHERE nr > 0 ORDER BY 1, 2 LIMIT 3""",
    ),
    Job(
        controls.fit_standard_scaler,
        lambda r, f: span(r, f, 45, 150),
        weights=(2, 0.5, 1),
        large_state=False,
        interactive=True,
        rows=items,
        sql=lambda p: f"""
            SELECT channel, unnest(['log_amount', 'latency', 'score']), unnest([n, n, k]),
                unnest([a, b, c]), unnest([x, y, z])
            FROM (SELECT channel, count(*) n, count(risk_score) k, avg(v) a, avg(latency_ms) b,
                avg(risk_score) c, stddev_pop(v) x, stddev_pop(latency_ms) y,
                stddev_pop(risk_score) z
            FROM (SELECT *, ln(1 + amount_usd) v FROM payments WHERE {within(p)}) GROUP BY 1)""",
    ),
    Job(
        controls.new_category_lift,
        since,
        weights=(2, 1.5, 0.5),
        large_state=False,
        interactive=True,
        rows=items,
        sql=lambda p: f"""
            WITH g AS (SELECT min(ts) >= {stamp(p["since"])} fresh, arg_min(is_fraud, ts) bad,
                count_if(ts >= {stamp(p["since"])}) n,
                count_if(is_fraud AND ts >= {stamp(p["since"])}) f
                FROM payments WHERE {has("kind", "purchase")} GROUP BY account, mcc),
            s AS (SELECT count_if(fresh) a, count_if(fresh AND bad) b, sum(n) n, sum(f) f FROM g)
            SELECT unnest(['first', 'familiar']), unnest([a, n - a]),
                unnest([b / a, (f - b) / (n - a)]) FROM s""",
    ),
    Job(
        controls.escalating_purchases,
        lambda r, f: dict(factor=r.randint(3, 8), minutes=r.randint(5, 45), top=r.randint(20, 100)),
        weights=(2, 4, 0.5),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT account, count(*) n, max(amount_usd) m FROM (
                SELECT account, amount_usd FROM payments WHERE {has("kind", "purchase")}
                WINDOW w AS (PARTITION BY account ORDER BY ts, txn_id)
                QUALIFY ts <= lag(ts) OVER w + INTERVAL {p["minutes"]} MINUTE
                AND amount_usd >= {p["factor"]} * lag(amount_usd) OVER w)
            GROUP BY account ORDER BY n DESC, m DESC, account LIMIT {p["top"]}""",
    ),
    Job(
        controls.reissue_candidates,
        lambda r, f: dict(**since(r, f), min_attempts=r.randint(6, 15), top=r.randint(50, 200)),
        weights=(2, 3, 1),
        large_state=True,
        interactive=True,
        sql=lambda p: f"""
            SELECT card,
                (2 * count_if({DECLINED}) + count_if(country <> home_country)) / count(*) trouble,
                sum(amount_usd), min(ts), max(ts)
            FROM payments WHERE ts >= {stamp(p["since"])} GROUP BY card
            HAVING count(*) >= {p["min_attempts"]} ORDER BY trouble DESC, card LIMIT {p["top"]}""",
    ),
    Job(
        controls.score_against_recent_scores,
        lambda r, f: dict(lookback=r.randint(3, 10), jump=r.uniform(0.25, 0.55)),
        weights=(2, 2, 0.5),
        large_state=False,
        interactive=True,
        rows=items,
        sql=lambda p: f"""
            SELECT kind, is_fraud, count(*) FROM (
                SELECT kind, is_fraud FROM payments WHERE risk_score IS NOT NULL
                WINDOW w AS (PARTITION BY account ORDER BY ts, txn_id
                    ROWS BETWEEN {p["lookback"]} PRECEDING AND 1 PRECEDING)
                QUALIFY count(*) OVER w = {p["lookback"]}
                AND risk_score > avg(risk_score) OVER w + {p["jump"]}::DOUBLE)
            GROUP BY ALL""",
    ),
]
