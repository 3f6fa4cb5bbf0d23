"""Twins of modelrisk.py."""

from wide.batch8 import modelrisk
from wide.batch8.draws import MONTH, flat, month, since, single
from wide.job import Job

JOBS = [
    Job(
        modelrisk.score_calibration,
        since(14, 90),
        weights=(4, 1, 4),
        large_state=False,
        interactive=True,
        sql="""SELECT least(floor(risk_score * 10)::INT, 9), count(*), avg(risk_score),
            avg(is_fraud::INT)
            FROM payments WHERE risk_score IS NOT NULL AND ts >= $since GROUP BY 1""",
    ),
    Job(
        modelrisk.score_drift,
        since(3, 30),
        weights=(4, 2, 3),
        large_state=False,
        interactive=True,
        sql="""WITH counts AS (
                SELECT CASE WHEN risk_score < 0.05 THEN 0 WHEN risk_score < 0.1 THEN 1
                    WHEN risk_score < 0.2 THEN 2
                        WHEN risk_score < 0.4 THEN 3 WHEN risk_score < 0.7 THEN 4 ELSE 5 END AS bin,
                    count(*) FILTER (ts < $since) AS earlier,
                        count(*) FILTER (ts >= $since) AS later
                FROM payments WHERE risk_score IS NOT NULL GROUP BY 1),
            smoothed AS (
                SELECT coalesce(earlier, 0) + 0.5::DOUBLE AS r,
                    coalesce(later, 0) + 0.5::DOUBLE AS c
                FROM range(6) bins(bin) LEFT JOIN counts USING (bin))
            SELECT sum((c - r) * ln(c / r))
            FROM (SELECT r / sum(r) OVER () AS r, c / sum(c) OVER () AS c FROM smoothed)""",
        rows=lambda psi: [(psi,)],
    ),
    Job(
        modelrisk.score_auc,
        month(),
        weights=(1, 0, 5),
        large_state=True,
        interactive=True,
        sql=f"""WITH scores AS (
                SELECT risk_score, count(*) FILTER (is_fraud) AS p,
                    count(*) FILTER (NOT is_fraud) AS q
                FROM payments WHERE {MONTH} AND risk_score IS NOT NULL GROUP BY 1)
            SELECT sum(p * (up_to - q / 2)) / nullif(sum(p) * sum(q), 0), sum(p)
            FROM (SELECT p, q, sum(q) OVER (ORDER BY risk_score) AS up_to FROM scores)""",
        rows=single,
    ),
    Job(
        modelrisk.cutoff_tradeoff,
        since(14, 60, cutoffs=[[0.3, 0.5, 0.7, 0.9], [0.5, 0.55, 0.6, 0.65, 0.7, 0.75, 0.8]]),
        weights=(3, 4, 2),
        large_state=False,
        interactive=True,
        sql="""SELECT cutoff, count(risk_score), coalesce(sum(amount_usd) FILTER (is_fraud), 0),
                coalesce(sum(amount_usd) FILTER (NOT is_fraud), 0)
            FROM (SELECT unnest($cutoffs::DOUBLE[]) AS cutoff)
            LEFT JOIN (SELECT risk_score, amount_usd, is_fraud FROM payments
                       WHERE ts >= $since AND status = 'approved') ON risk_score >= cutoff
            GROUP BY 1""",
        rows=flat,
    ),
    Job(
        modelrisk.ticket_size_quantiles,
        since(7, 30),
        weights=(2, 1, 4),
        large_state=True,
        interactive=True,
        sql="""SELECT kind, q[1], q[2], q[3] FROM (
                SELECT kind, quantile_cont(amount_usd, [0.5, 0.9, 0.99]) AS q FROM payments
                WHERE ts >= $since AND status = 'approved' GROUP BY 1)""",
        rows=flat,
    ),
    # Every step needs the weights from the step before, so there is no split and no set-based twin.
    Job(
        modelrisk.fit_challenger,
        since(14, 45, lr=[0.01, 0.05]),
        weights=(0.5, 0, 1),
        large_state=False,
        interactive=False,
        splittable=False,
        rows=flat,
    ),
]
