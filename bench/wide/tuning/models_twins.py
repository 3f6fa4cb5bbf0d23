"""Parameters, weights and SQL twins of the jobs in models.py."""


from wide.job import Job
from wide.tuning import models as jobs
from wide.tuning._twin_tools import IN_PERIOD, day, each, keyed, period, single, typed_enums

SPLITS = {
    "amount_usd": (5, 500),
    "risk_score": (0.05, 0.8),
    "latency_ms": (60, 400),
    "mcc": (4500, 7000),
}


def challenger(r, f):
    coef = dict(
        log_amount=r.uniform(0.1, 0.4),
        abroad=r.uniform(0.5, 1.5),
        night=r.uniform(0.1, 0.7),
        online=r.uniform(0.2, 0.8),
        vendor_score=r.uniform(4, 6),
    )
    return dict(coef=coef, intercept=r.uniform(-7, -6), threshold=r.uniform(0.05, 0.2))


def challenger_sql(p):
    c = {name: f"{value:.17e}" for name, value in p["coef"].items()}
    return f"""
        SELECT count_if(hit AND is_fraud), count_if(hit AND NOT is_fraud),
            count_if(is_fraud AND NOT hit), count_if(NOT hit AND NOT is_fraud)
        FROM (
            SELECT is_fraud, {c['log_amount']} * ln(1 + amount_usd)
                + if(country <> home_country, {c['abroad']}, 0) + if(hour(ts) < 6, {c['night']}, 0)
                + if(channel IN ('web', 'app'), {c['online']}, 0)
                + {c['vendor_score']} * coalesce(risk_score, 0.1)
                >= ln($threshold / (1 - $threshold)) - $intercept AS hit
            FROM payments)
    """


def tree(r, depth):
    if depth == 0:
        return r.uniform(-0.3, 0.3)
    feature = r.choice(list(SPLITS))
    return dict(
        feature=feature,
        split=r.uniform(*SPLITS[feature]),
        left=tree(r, depth - 1),
        right=tree(r, depth - 1),
    )


def tree_sql(node):
    if not isinstance(node, dict):
        return f"{node:.17e}"
    test = f"{node['feature']} >= {node['split']:.17e}"
    return f"if({test}, {tree_sql(node['right'])}, {tree_sql(node['left'])})"


def descent_sql(p):
    steps = [
        "x AS MATERIALIZED (SELECT risk_score AS s, ln(1 + amount_usd) AS a, is_fraud::INT AS y"
        f" FROM payments WHERE risk_score IS NOT NULL AND {IN_PERIOD})",
        "w0 AS (SELECT -5e0 AS b, 0e0 AS u, 0e0 AS v)",
    ]
    for n in range(p["steps"]):
        steps.append(
            f"w{n + 1} AS (SELECT first(b) - $learning_rate * avg(e) AS b,"
            " first(u) - $learning_rate * avg(e * s) AS u,"
            " first(v) - $learning_rate * avg(e * a) AS v"
            f" FROM (SELECT *, 1 / (1 + exp(-(b + u * s + v * a))) - y AS e FROM x, w{n}))"
        )
    return f"WITH {', '.join(steps)} FROM w{p['steps']}"


def account_slice(r, f):
    modulus = max(f.accounts // r.randint(500, 2000), 2)
    return dict(modulus=modulus, remainder=r.randrange(modulus), as_of=day(r, f, 120, 184))


JOBS = [
    Job(
        jobs.challenger_confusion_matrix,
        params=challenger,
        weights=(5, 2, 2),
        large_state=False,
        interactive=True,
        sql=challenger_sql,
        rows=single,
    ),
    Job(
        jobs.boosted_trees_log_loss,
        params=lambda r, f: dict(
            trees=[tree(r, 3) for _ in range(r.randint(8, 16))],
            base=r.uniform(-5.5, -5),
            since=day(r, f, 120, 165),
        ),
        weights=(2.5, 0.5, 1),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT avg(ln(1 + exp(if(is_fraud, -1, 1)
                * ($base + {' + '.join(map(tree_sql, p['trees']))}))))
            FROM payments WHERE ts >= $since
        """,
        rows=single,
    ),
    Job(
        jobs.score_calibration,
        params=lambda r, f: dict(bins=r.choice([10, 20, 50]), since=day(r, f, 0, 150)),
        weights=(4, 1, 4),
        large_state=False,
        interactive=True,
        sql="""
            SELECT least(floor(risk_score * $bins)::INT, $bins - 1), count(*), avg(risk_score),
                avg(is_fraud::INT)
            FROM payments WHERE risk_score IS NOT NULL AND ts >= $since GROUP BY 1
        """,
    ),
    Job(
        jobs.score_auc,
        params=lambda r, f: period(r, f, 14, 45),
        weights=(3, 0.5, 3),
        large_state=True,
        interactive=True,
        sql=f"""
            SELECT sum(pos * (upto - neg / 2)) / (sum(pos) * sum(neg)) FROM (
                SELECT count(*) FILTER (is_fraud) AS pos, count(*) FILTER (NOT is_fraud) AS neg,
                    sum(neg) OVER (ORDER BY risk_score ROWS UNBOUNDED PRECEDING) AS upto
                FROM payments WHERE risk_score IS NOT NULL AND {IN_PERIOD} GROUP BY risk_score)
        """,
        rows=single,
    ),
    Job(
        jobs.population_stability,
        params=lambda r, f: dict(split=day(r, f, 90, 160)),
        weights=(2, 0.5, 3),
        large_state=False,
        interactive=True,
        sql="""
            WITH counts AS (
                SELECT channel, least(floor(log2(amount_usd + 1))::INT, 12),
                    count(*) FILTER (ts < $split) AS n0, count(*) FILTER (ts >= $split) AS n1
                FROM payments GROUP BY 1, 2)
            SELECT channel, sum((a - e) * ln(a / e)) FROM (
                SELECT channel, n0 / sum(n0) OVER w AS e, n1 / sum(n1) OVER w AS a
                FROM counts WINDOW w AS (PARTITION BY channel))
            WHERE a > 0 AND e > 0 GROUP BY 1
        """,
        rows=keyed,
    ),
    Job(
        jobs.merchant_target_encoding,
        params=lambda r, f: dict(train_until=day(r, f, 90, 150), smoothing=r.randint(20, 200)),
        weights=(1.5, 0.2, 0.5),
        large_state=True,
        interactive=True,
        sql="""
            WITH m AS MATERIALIZED (
                SELECT count(*) FILTER (ts < $train_until) AS n,
                    count(*) FILTER (ts < $train_until AND is_fraud) AS bad,
                    count(*) FILTER (ts >= $train_until AND is_fraud) AS pos,
                    count(*) - n - pos AS neg
                FROM payments WHERE merchant IS NOT NULL GROUP BY merchant)
            SELECT unnest([true, false]), unnest([sum(e * pos) / sum(pos), sum(e * neg) / sum(neg)])
            FROM (
                SELECT *,
                    (bad + $smoothing * (SELECT sum(bad) / sum(n) FROM m)) / (n + $smoothing) AS e
                FROM m)
        """,
        rows=keyed,
    ),
    Job(
        jobs.account_feature_rows,
        params=account_slice,
        weights=(3, 0.5, 1),
        large_state=False,
        interactive=True,
        sql="""
            SELECT account, count(*), avg(amount_usd), stddev_pop(amount_usd),
                count(DISTINCT merchant), avg((status = 'declined')::INT),
                (epoch_us($as_of) - epoch_us(max(ts))) // 86400000000, bool_or(is_fraud)
            FROM payments WHERE account % $modulus = $remainder AND ts < $as_of GROUP BY 1
        """,
        rows=each,
    ),
    Job(
        jobs.fit_logistic_regression,
        params=lambda r, f: dict(
            period(r, f, 14, 45), learning_rate=r.uniform(1, 5), steps=r.randint(3, 6)
        ),
        weights=(0.7, 0, 0.2),
        large_state=False,
        interactive=True,
        sql=descent_sql,
        rows=single,
    ),
    # The answer depends on Python's random generator, so there is no twin.
    Job(
        jobs.labelling_sample,
        params=lambda r, f: dict(
            k=r.choice([100, 200, 500]), min_score=r.uniform(0.3, 0.7), seed=r.randrange(10**6)
        ),
        weights=(1.5, 0.5, 1),
        large_state=False,
        interactive=False,
        splittable=False,
    ),
]

JOBS = typed_enums(JOBS)
