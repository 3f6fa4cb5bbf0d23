"""Parameters, weights and SQL twins of the jobs in risk.py."""

from wide.batch3 import risk
from wide.batch3._draw import items, records, since, span, stamp
from wide.job import Job
from wide.tuning._twin_tools import typed_enums


def step_up_sql(p):
    return f"""
        SELECT ['risky category', 'abroad at night', 'unscored', 'high score', 'frictionless'][k],
            n, f, usd
        FROM (SELECT CASE
            WHEN amount_usd > {p["big_ticket"] / 4} AND mcc IN {tuple(p["risky_mccs"])} THEN 1
            WHEN country <> home_country AND hour(ts) NOT BETWEEN 6 AND 22 THEN 2
            WHEN risk_score IS NULL AND amount_usd > {p["big_ticket"]} THEN 3
            WHEN risk_score >= {p["score"]} THEN 4 ELSE 5 END k,
            count(*) n, count_if(is_fraud) f, sum(if(is_fraud, amount_usd, 0)) usd
        FROM payments WHERE ts >= {stamp(p["since"])}
        AND (channel = cast_to_type('web', channel) OR channel = cast_to_type('app', channel))
        GROUP BY 1)"""


def cutoff_sql(p):
    cutoffs = p["cutoffs"]
    band = " ".join(f"WHEN risk_score < {c} THEN {i}" for i, c in enumerate(cutoffs[1:]))
    values = ", ".join(f"({i}, {c})" for i, c in enumerate(cutoffs))
    return f"""
        WITH b AS (SELECT CASE {band} ELSE {len(cutoffs) - 1} END k, is_fraud, sum(amount_usd) usd
            FROM payments
            WHERE status = cast_to_type('approved', status) AND risk_score >= {cutoffs[0]}
            GROUP BY ALL)
        SELECT c, sum(if(is_fraud, usd, 0)) s, sum(if(NOT is_fraud, usd, 0)) * {p["margin"]} l,
            s - l
        FROM (VALUES {values}) v(i, c) LEFT JOIN b ON k >= i GROUP BY c"""


JOBS = typed_enums(
    [
        Job(
            risk.step_up_policy,
            lambda r, f: dict(
                **since(r, f),
                big_ticket=r.randint(150, 600),
                score=r.randint(40, 80) / 100,
                risky_mccs=sorted(r.sample([4829, 5732, 5944, 5967, 6051, 7995], 3)),
            ),
            weights=(5, 6, 1),
            large_state=False,
            interactive=True,
            sql=step_up_sql,
            rows=items,
        ),
        Job(
            risk.cutoff_economics,
            lambda r, f: dict(
                cutoffs=[c / 100 for c in range(r.randint(20, 29), 100, 10)],
                margin=r.randint(10, 30) / 1000,
            ),
            weights=(3, 3, 2),
            large_state=False,
            interactive=True,
            sql=cutoff_sql,
        ),
        Job(
            risk.probe_then_cash_out,
            lambda r, f: dict(
                probe_usd=r.randint(4, 10), multiple=r.randint(10, 25), hours=r.randint(1, 12)
            ),
            weights=(3, 6, 0),
            large_state=True,
            interactive=True,
            sql="""
                SELECT txn_id, card, p.usd, amount_usd FROM (
                    SELECT txn_id, card, amount_usd, ts, lag({'ts': ts, 'usd': amount_usd})
                        OVER (PARTITION BY card ORDER BY account, ts, txn_id) p
                    FROM payments WHERE kind = 'purchase')
                WHERE p.usd <= $probe_usd AND amount_usd >= p.usd * $multiple
                AND ts <= p.ts + to_hours($hours) ORDER BY 4 DESC, 1 LIMIT 300
            """,
            rows=records,
        ),
        Job(
            risk.merchant_underwriting_features,
            lambda r, f: dict(**since(r, f), min_attempts=r.randint(20, 60)),
            weights=(2, 1, 3),
            large_state=True,
            interactive=True,
            sql="""
                SELECT merchant, sum(d) / sum(n), sum(h) / sum(n), sum(n) / count(*), max(b)
                FROM (SELECT merchant, card, count(*) n, count_if(status = 'declined') d,
                    count_if(hour(ts) < 6) h, max(amount_usd) b
                    FROM payments WHERE kind = 'purchase' AND ts >= $since GROUP BY ALL)
                GROUP BY 1 HAVING sum(n) >= $min_attempts ORDER BY 2 DESC, 1 LIMIT 500
            """,
        ),
        Job(
            risk.weight_of_evidence,
            lambda r, f: dict(**since(r, f), step=r.choice([20, 25, 40, 50, 75])),
            weights=(2, 0, 1),
            large_state=False,
            interactive=True,
            sql="""
                WITH c AS MATERIALIZED (SELECT channel, country <> home_country abroad,
                    least(floor(amount_usd / $step), 9)::TINYINT a, hour(ts) // 6 h, is_fraud f,
                    count(*) n FROM payments WHERE ts >= $since GROUP BY ALL),
                b AS (SELECT unnest(['channel', 'abroad', 'amount', 'daypart']) k, unnest(
                    [channel::VARCHAR, if(abroad, 'yes', 'no'), a::VARCHAR, h::VARCHAR]) v, f, n
                    FROM c)
                SELECT k, v, ln(good / bad
                    * (SELECT sum(n) FILTER (f) / sum(n) FILTER (NOT f) FROM c))
                FROM (SELECT k, v, sum(n) FILTER (NOT f) good, sum(n) FILTER (f) bad
                    FROM b GROUP BY ALL)
                WHERE good > 0 AND bad > 0
            """,
            rows=items,
        ),
        Job(
            risk.basket_diversity,
            lambda r, f: dict(**since(r, f), min_purchases=r.randint(3, 10)),
            weights=(1, 0, 1),
            large_state=False,
            interactive=True,
            sql="""
                SELECT k, count(*), avg(bits) FROM (
                    SELECT count(*) k, log2(sum(n)) - sum(n * log2(n)) / sum(n) bits
                    FROM (SELECT account, mcc, count(*) n FROM payments
                        WHERE kind = 'purchase' AND ts >= $since GROUP BY ALL)
                    GROUP BY account HAVING sum(n) >= $min_purchases)
                GROUP BY k
            """,
        ),
        Job(
            risk.score_correlations,
            lambda r, f: span(r, f, 30, 150),
            weights=(2, 1, 1),
            large_state=False,
            interactive=True,
            sql="""
                SELECT unnest(['log_amount', 'latency', 'hour']), unnest([a, b, c]) FROM (
                    SELECT corr(risk_score, ln(1 + amount_usd)) a, corr(risk_score, latency_ms) b,
                        corr(risk_score, hour(ts)) c
                    FROM payments WHERE risk_score IS NOT NULL AND ts >= $start AND ts < $end)
            """,
            rows=items,
        ),
        Job(
            risk.decayed_velocity_lift,
            lambda r, f: dict(half_life_days=r.randint(10, 140) / 10),
            weights=(2, 1, 0),
            large_state=False,
            interactive=True,
            sql="""
                SELECT least(floor(level - 0.5), 12), count(*), count_if(is_fraud) / count(*)
                FROM (SELECT is_fraud, sum(g) OVER (PARTITION BY account ORDER BY ts, txn_id
                        ROWS UNBOUNDED PRECEDING) / g AS level
                    FROM (SELECT account, ts, txn_id, is_fraud,
                        pow(2, (epoch_us(ts) - epoch_us(TIMESTAMP '2026-10-01'))
                            / (86400e6 * $half_life_days)) g FROM payments))
                GROUP BY 1
            """,
            rows=items,
        ),
        Job(
            risk.train_perceptron,
            lambda r, f: dict(
                **since(r, f), rate=r.uniform(0.01, 0.1), fraud_weight=r.randint(5, 40)
            ),
            weights=(0.5, 0, 0),
            large_state=False,
            interactive=False,
            splittable=False,
        ),
        Job(
            risk.far_from_usual_place,
            lambda r, f: dict(**since(r, f), km=r.randint(250, 900)),
            weights=(2, 2, 0),
            large_state=True,
            interactive=True,
            sql="""
                SELECT country, count(*), count_if(is_fraud)
                FROM payments JOIN (SELECT account, avg(lat) y, avg(lon) x FROM payments
                    WHERE lat IS NOT NULL AND ts < $since AND country = home_country GROUP BY 1)
                    USING (account)
                WHERE lat IS NOT NULL AND ts >= $since
                AND (lat - y) ** 2 + ((lon - x) * cos(radians(lat))) ** 2 > ($km / 111.2) ** 2
                GROUP BY 1
            """,
            rows=items,
        ),
    ]
)
