from wide.batch7 import scoring
from wide.batch7 import twinkit as k
from wide.job import Job

SCORED = "risk_score IS NOT NULL AND ts >= $since"


def sweep_sql(q):
    counts = ", ".join(
        f"{{'c': {c}::DOUBLE, 'n': count_if(risk_score >= {c}),"
        f" 'tp': count_if(is_fraud AND risk_score >= {c})}}"
        for c in q["cutoffs"]
    )
    return f"""SELECT r.c, r.n, r.tp / greatest(r.n, 1), r.tp / greatest(frauds, 1) FROM (
        SELECT unnest([{counts}]) AS r, count_if(is_fraud) AS frauds
        FROM payments WHERE {SCORED})"""


JOBS = [
    Job(
        scoring.threshold_sweep,
        k.recent(14, 90, cutoffs=[[0.3, 0.5, 0.7, 0.9], [0.4, 0.5, 0.6, 0.7, 0.8]]),
        weights=(5, 3, 4),
        large_state=False,
        interactive=True,
        sql=sweep_sql,
    ),
    Job(
        scoring.calibration_table,
        k.recent(14, 90),
        weights=(4, 1, 5),
        large_state=False,
        interactive=True,
        sql=f"""SELECT least(floor(risk_score * 10), 9)::INT, count(*), avg(risk_score),
                avg(is_fraud::INT) FROM payments WHERE {SCORED} GROUP BY 1""",
    ),
    Job(
        scoring.score_drift,
        k.recent(7, 30),
        weights=(4, 3, 4),
        large_state=False,
        interactive=True,
        sql="""WITH counts AS (
                SELECT channel, least(floor(risk_score * 10), 9)::INT AS band,
                    count_if(ts < $since) AS earlier, count_if(ts >= $since) AS later
                FROM payments WHERE risk_score IS NOT NULL GROUP BY 1, 2),
            smoothed AS (
                SELECT channel, coalesce(earlier, 0) + 1 AS e, coalesce(later, 0) + 1 AS a
                FROM (SELECT DISTINCT channel FROM counts) CROSS JOIN range(10) bands(band)
                LEFT JOIN counts USING (channel, band)),
            shares AS (
                SELECT channel, e / sum(e) OVER w AS e, a / sum(a) OVER w AS a FROM smoothed
                WINDOW w AS (PARTITION BY channel))
            SELECT channel, sum((a - e) * ln(a / e)) FROM shares GROUP BY 1""",
        rows=k.items,
    ),
    Job(
        scoring.category_outliers,
        k.recent(3, 21, sigmas=[2.5, 3.0]),
        weights=(4, 3, 2),
        large_state=False,
        interactive=True,
        sql=k.queue_sql(
            f"""SELECT account, txn_id, (ln(1 + amount_usd) - mu) / sd AS score
                FROM payments JOIN (
                    SELECT mcc, avg(ln(1 + amount_usd)) AS mu, stddev_samp(ln(1 + amount_usd)) AS sd
                    FROM payments WHERE {k.SALE} GROUP BY 1) USING (mcc)
                WHERE {k.SALE} AND ts >= $since AND score >= $sigmas"""
        ),
        rows=k.queue_rows,
    ),
    Job(
        scoring.model_auc,
        k.recent(14, 60),
        weights=(1.5, 1, 6),
        large_state=True,
        interactive=True,
        sql=f"""SELECT sum(f * (upto - g / 2)) / nullif(sum(f) * sum(g), 0) FROM (
                SELECT count_if(is_fraud) AS f, count_if(NOT is_fraud) AS g,
                    sum(g) OVER (ORDER BY risk_score) AS upto
                FROM payments WHERE {SCORED} GROUP BY risk_score)""",
        rows=lambda answer: [(answer,)],
    ),
    Job(
        scoring.typical_ticket,
        k.recent(7, 45),
        weights=(2, 1, 5),
        large_state=True,
        interactive=True,
        sql=f"""SELECT country, median(amount_usd), mad(amount_usd) FROM payments
            WHERE {k.SALE} AND ts >= $since GROUP BY 1""",
        rows=k.keyed,
    ),
]
