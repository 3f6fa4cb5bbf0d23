"""Parameters, weights and SQL twins of the jobs in product.py."""


from wide.job import Job
from wide.tuning import product as jobs
from wide.tuning._twin_tools import IN_PERIOD, day, each, keyed, nested, period, single, typed_enums


def funnel_sql(p):
    steps = [
        "s0 AS MATERIALIZED (SELECT account, min(ts) AS t FROM payments"
        f" WHERE status = 'approved' AND ts >= $since AND kind = '{p['steps'][0]}' GROUP BY 1)"
    ]
    for i, kind in enumerate(p["steps"][1:]):
        steps.append(
            f"s{i + 1} AS MATERIALIZED (SELECT account, min(ts) AS t"
            f" FROM payments JOIN s{i} USING (account) WHERE status = 'approved'"
            f" AND kind = '{kind}' AND ts >= $since AND ts > s{i}.t GROUP BY 1)"
        )
    counts = ", ".join(f"(SELECT count(*) FROM s{i})" for i in range(len(steps)))
    return f"WITH {', '.join(steps)} SELECT {counts}"


def cashback_sql(p):
    cases = " ".join(f"WHEN {mcc} THEN {rate}::DOUBLE" for mcc, rate in p["rates"].items())
    return f"""
        SELECT m, sum(least(earned, $monthly_cap)) FROM (
            SELECT month(ts) AS m, sum(amount_usd * CASE mcc {cases} END) AS earned FROM payments
            WHERE kind = 'purchase' AND status = 'approved' AND mcc IN {tuple(p['rates'])}
            GROUP BY account, m)
        GROUP BY 1
    """


JOBS = [
    Job(
        jobs.cohort_retention,
        params=lambda r, f: dict(channel=r.choice(["app", "web", "pos", "p2p"])),
        weights=(2.5, 0, 5),
        large_state=True,
        interactive=True,
        sql="""
            WITH masks AS (
                SELECT mask, bit_count((mask & -mask) - 1) AS cohort, count(*) AS n FROM (
                    SELECT bit_or(1 << month(ts)) AS mask FROM payments
                    WHERE channel = $channel AND status = 'approved' GROUP BY account)
                GROUP BY 1)
            SELECT cohort, m - cohort, sum(n)
            FROM masks, range(1, 13) r(m) WHERE mask & (1 << m) <> 0 GROUP BY 1, 2
        """,
        rows=nested,
    ),
    Job(
        jobs.activation_funnel,
        params=lambda r, f: dict(
            steps=["deposit"] + r.sample(["purchase", "transfer", "withdrawal"], r.randint(2, 3)),
            since=day(r, f, 0, 120),
        ),
        weights=(3, 0.2, 2),
        large_state=True,
        interactive=True,
        sql=funnel_sql,
        rows=single,
    ),
    Job(
        jobs.rfm_segments,
        params=lambda r, f: dict(
            as_of=day(r, f, 120, 184),
            recent_days=r.randint(14, 45),
            frequent=r.randint(10, 30),
            big_usd=r.uniform(800, 2500),
        ),
        weights=(2, 0, 3),
        large_state=True,
        interactive=True,
        sql="""
            SELECT CASE WHEN latest < $as_of - to_days($recent_days)
                    THEN if(usd >= $big_usd, 'at risk', 'lapsed')
                WHEN n >= $frequent THEN if(usd >= $big_usd, 'champion', 'loyal') ELSE 'casual' END,
                count(*)
            FROM (
                SELECT max(ts) AS latest, count(*) AS n, sum(amount_usd) AS usd FROM payments
                WHERE kind = 'purchase' AND status = 'approved' AND ts < $as_of GROUP BY account)
            GROUP BY 1
        """,
        rows=keyed,
    ),
    Job(
        jobs.experiment_readout,
        params=lambda r, f: dict(
            period(r, f, 14, 42), experiment=f"checkout-{r.randint(100, 999)}"
        ),
        weights=(4, 0.2, 1.5),
        large_state=True,
        interactive=True,
        sql=f"""
            SELECT if(('0x' || md5($experiment || ':' || account)[8])::INT % 2 = 1,
                'treatment', 'control'), count(*), avg(usd), stddev(usd)
            FROM (
                SELECT account, sum(amount_usd) AS usd FROM payments
                WHERE channel = 'app' AND status = 'approved' AND {IN_PERIOD} GROUP BY 1)
            GROUP BY 1
        """,
        rows=keyed,
    ),
    Job(
        jobs.channel_combinations,
        params=lambda r, f: period(r, f, 28, 92),
        weights=(1.5, 0, 2),
        large_state=False,
        interactive=True,
        sql=f"""
            SELECT concat_ws('+', if(a, 'app', NULL), if(b, 'atm', NULL), if(c, 'p2p', NULL),
                if(d, 'pos', NULL), if(e, 'web', NULL)), count(*)
            FROM (
                SELECT bool_or(channel = 'app') AS a, bool_or(channel = 'atm') AS b,
                    bool_or(channel = 'p2p') AS c, bool_or(channel = 'pos') AS d,
                    bool_or(channel = 'web') AS e
                FROM payments WHERE {IN_PERIOD} GROUP BY account)
            GROUP BY a, b, c, d, e
        """,
    ),
    Job(
        jobs.categories_bought_together,
        params=lambda r, f: period(r, f, 28, 92),
        weights=(1, 0, 0.7),
        large_state=False,
        interactive=True,
        sql=f"""
            WITH b AS MATERIALIZED (
                SELECT DISTINCT account, mcc FROM payments WHERE kind = 'purchase' AND {IN_PERIOD})
            SELECT x.mcc, y.mcc, count(*) FROM b x JOIN b y ON x.account = y.account
                AND x.mcc < y.mcc
            GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 30
        """,
        rows=each,
    ),
    Job(
        jobs.likely_subscriptions,
        params=lambda r, f: dict(min_charges=r.randint(3, 4), slack_days=r.randint(5, 12)),
        weights=(1, 0, 1),
        large_state=True,
        interactive=True,
        sql="""
            WITH charges AS MATERIALIZED (
                SELECT account, merchant, ts::DATE AS d FROM payments
                WHERE kind = 'purchase' AND status = 'approved' AND channel <> 'pos'),
            plausible AS (
                SELECT account, merchant FROM charges GROUP BY 1, 2
                HAVING count(*) >= $min_charges
                    AND abs(max(d) - min(d) - 30 * (count(*) - 1)) <= $slack_days * (count(*) - 1))
            SELECT merchant, count(*) FROM (
                SELECT account, merchant, list_sort(list(d)) AS ds
                FROM charges SEMI JOIN plausible USING (account, merchant) GROUP BY ALL)
            WHERE list_max(list_transform(range(1, len(ds)), lambda i: abs(ds[i + 1] - ds[i] - 30)))
                <= $slack_days
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 50
        """,
    ),
    Job(
        jobs.cashback_cost,
        params=lambda r, f: dict(
            rates={
                mcc: r.choice([0.01, 0.02, 0.03, 0.05])
                for mcc in r.sample([4111, 4121, 5411, 5541, 5812, 5814, 7832], 4)
            },
            monthly_cap=r.randint(5, 25),
        ),
        weights=(1.5, 0, 3),
        large_state=False,
        interactive=True,
        sql=cashback_sql,
        rows=keyed,
    ),
    Job(
        jobs.churn_by_country,
        params=lambda r, f: dict(split=day(r, f, 60, 140), days=r.randint(21, 42)),
        weights=(2, 0.2, 4),
        large_state=True,
        interactive=True,
        sql="""
            SELECT home, count(*), avg((latest < $split)::INT) FROM (
                SELECT any_value(home_country) AS home, max(ts) AS latest FROM payments
                WHERE ts >= $split - to_days($days) AND ts < $split + to_days($days)
                GROUP BY account HAVING min(ts) < $split)
            GROUP BY 1
        """,
        rows=keyed,
    ),
]

JOBS = typed_enums(JOBS)
