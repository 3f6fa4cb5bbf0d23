"""Parameters, model-labelled weights and twins for science.py."""

from wide.batch5 import draws, science
from wide.batch5.draws import flat
from wide.job import Job

NULLABLE = ["risk_score", "device", "ip", "lat", "mcc", "merchant", "fee", "memo"]


def log_loss_sql(p):
    w = p["weights"]
    return f"""SELECT count(*), avg(ln(1 + exp(CASE WHEN is_fraud THEN -z ELSE z END))) FROM (
        SELECT is_fraud, {p['bias']} + {w['log_amount']} * ln(1 + amount_usd)
            + {w['abroad']} * (country <> home_country)::DOUBLE
            + {w['online']} * (channel IN ('web', 'app'))::DOUBLE
            + {w['score']} * coalesce(risk_score, 0.1) AS z
        FROM payments WHERE ts >= TIMESTAMP '{p['since']:%Y-%m-%d}')"""


def null_rates_sql(p):
    rates = ", ".join(f"(count(*) - count({column})) / count(*)" for column in p["columns"])
    return f"SELECT {rates} FROM payments WHERE ts >= TIMESTAMP '{p['since']:%Y-%m-%d}'"


JOBS = [
    Job(
        science.calibration_curve,
        lambda rng, f: dict(bins=rng.choice([10, 20]), since=draws.since(rng, f, 14, 90)),
        weights=(3, 2, 3),
        large_state=False,
        interactive=True,
        sql="""SELECT least(floor(risk_score * $bins)::INT, $bins - 1), count(*), avg(risk_score),
                avg(is_fraud::INT)
            FROM payments WHERE risk_score IS NOT NULL AND ts >= $since GROUP BY 1""",
    ),
    Job(
        science.challenger_log_loss,
        lambda rng, f: dict(
            weights={
                "log_amount": rng.randint(5, 30) / 100,
                "abroad": rng.randint(20, 120) / 100,
                "online": rng.randint(10, 60) / 100,
                "score": rng.randint(300, 600) / 100,
            },
            bias=-rng.randint(60, 75) / 10,
            since=draws.since(rng, f, 14, 60),
        ),
        weights=(3, 1, 1),
        large_state=False,
        interactive=True,
        sql=log_loss_sql,
        rows=lambda answer: [answer],
    ),
    Job(
        science.ticket_size_by_category,
        lambda rng, f: dict(country=rng.choice(draws.COUNTRIES)),
        weights=(2, 0.5, 2),
        large_state=False,
        # Each step's rounding depends on all the steps before, so a split changes the last digits.
        interactive=False,
        splittable=False,
        sql="""SELECT mcc, count(*), avg(amount_usd), stddev_samp(amount_usd) FROM payments
            WHERE kind = 'purchase' AND country = $country GROUP BY 1""",
        rows=flat,
    ),
    Job(
        science.null_rates,
        lambda rng, f: dict(
            columns=rng.sample(NULLABLE, rng.randint(3, 6)), since=draws.since(rng, f, 1, 7)
        ),
        weights=(3, 2, 2),
        large_state=False,
        interactive=True,
        sql=null_rates_sql,
        rows=lambda answer: [tuple(answer.values())],
    ),
    Job(
        science.before_and_after,
        lambda rng, f: dict(account=draws.account(rng, f, 0.7), moment=draws.since(rng, f, 2, 30)),
        weights=(0.5, 5, 0.3),
        large_state=True,
        interactive=True,
        sql="""SELECT CASE WHEN late THEN 'after' ELSE 'before' END, n, mean, q[1], q[2], q[3]
            FROM (SELECT ts >= $moment AS late, count(*) AS n, avg(amount_usd) AS mean,
                    quantile_cont(amount_usd, [0.25, 0.5, 0.75]) AS q
                FROM payments WHERE account = $account GROUP BY 1 HAVING n > 1)""",
        rows=flat,
    ),
    Job(
        science.category_transitions,
        lambda rng, f: dict(home_country=rng.choice(draws.COUNTRIES), top=rng.choice([20, 50])),
        weights=(1, 0.2, 0.5),
        large_state=False,
        interactive=True,
        sql="""SELECT before, mcc, count(*) FROM (
                SELECT lag(mcc) OVER (PARTITION BY account ORDER BY rowid) AS before, mcc
                FROM payments WHERE kind = 'purchase' AND home_country = $home_country)
            WHERE before IS NOT NULL GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT $top""",
    ),
    Job(
        science.sample_for_labelling,
        lambda rng, f: dict(
            k=rng.choice([100, 200]), min_score=rng.choice([0.5, 0.7]), seed=rng.randrange(1000)
        ),
        weights=(1, 0.5, 0.5),
        large_state=False,
        interactive=False,
        splittable=False,
    ),
]
