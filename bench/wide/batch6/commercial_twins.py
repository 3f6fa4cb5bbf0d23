"""Parameters, labels and twins for commercial.py. The labels are model-labelled."""

from wide.batch6 import commercial, draws
from wide.job import Job

JOBS = [
    Job(
        commercial.merchant_weekly_review,
        lambda rng, facts: dict(merchant=draws.merchant(rng, facts)),
        weights=(9, 1, 5),
        large_state=False,
        interactive=True,
        sql="""
            SELECT week(ts), count(*), count_if(status = 'approved') / count(*),
            coalesce(sum(amount_usd) FILTER (status = 'approved'), 0) FROM payments
            WHERE merchant = $merchant AND kind = 'purchase' GROUP BY 1
        """,
    ),
    Job(
        commercial.repeat_customers,
        lambda rng, facts: dict(merchant=draws.merchant(rng, facts)),
        weights=(4, 0, 3),
        large_state=True,
        interactive=True,
        sql="""
            SELECT least(n, 10), count(*) FROM (SELECT count(*) n FROM payments WHERE
            merchant = $merchant AND kind = 'purchase' GROUP BY account) GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        commercial.customers_also_shop_at,
        lambda rng, facts: dict(merchant=draws.merchant(rng, facts), since=draws.since(rng, facts)),
        weights=(3, 0, 2),
        large_state=True,
        interactive=True,
        sql="""
            SELECT merchant, count(*) n FROM payments WHERE ts >= $since AND merchant <>
            $merchant AND account IN (SELECT account FROM payments WHERE merchant =
            $merchant AND ts >= $since) GROUP BY 1 ORDER BY n DESC, 1 LIMIT 15
        """,
    ),
    Job(
        commercial.ticket_quartiles,
        lambda rng, facts: dict(merchant=draws.merchant(rng, facts)),
        weights=(4, 0, 2),
        large_state=True,
        interactive=True,
        sql="""
            SELECT channel, q[1], q[2], q[3] FROM (SELECT channel,
            quantile_cont(amount_usd, [0.25, 0.5, 0.75]) q FROM payments WHERE merchant
            = $merchant AND status = 'approved' GROUP BY 1 HAVING count(*) > 1)
        """,
        rows=draws.flat,
    ),
    Job(
        commercial.merchants_losing_sales,
        lambda rng, facts: dict(month=rng.randint(8, 12)),
        weights=(1, 0, 6),
        large_state=True,
        interactive=True,
        sql="""
            SELECT merchant, sum(CASE WHEN month(ts) = $month THEN -1 ELSE 1 END) n FROM
            payments WHERE kind = 'purchase' AND status = 'approved' AND month(ts) IN
            ($month, $month - 1) GROUP BY 1 HAVING n > 0 ORDER BY n DESC, 1 LIMIT 30
        """,
    ),
    Job(
        commercial.merchant_declines_today,
        lambda rng, facts: dict(merchant=draws.merchant(rng, facts), **draws.day(rng, facts)),
        weights=(9, 5, 1),
        large_state=False,
        interactive=True,
        sql="""
            SELECT coalesce(decline_reason::VARCHAR, status::VARCHAR), count(*) FROM
            payments WHERE merchant = $merchant AND ts >= $start AND ts < $end GROUP BY
            decline_reason, status
        """,
        rows=draws.flat,
    ),
    Job(
        commercial.daily_active_accounts,
        lambda rng, facts: dict(since=draws.since(rng, facts, 7, 28)),
        weights=(5, 1, 4),
        large_state=True,
        interactive=True,
        sql="""
            SELECT ts::DATE, count(DISTINCT account) FROM payments WHERE ts >= $since
            AND status = 'approved' GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        commercial.app_cohort_retention,
        lambda rng, facts: dict(home=rng.choice(["US", "GB", "DE", "BR", "IN"])),
        weights=(1, 0, 5),
        large_state=False,
        interactive=True,
        sql="""
            SELECT f, m - f, count(*) FROM (SELECT m, min(m) OVER (PARTITION BY account)
            f FROM (SELECT DISTINCT account, month(ts) m FROM payments WHERE channel =
            'app' AND home_country = $home)) GROUP BY ALL
        """,
        rows=draws.flat,
    ),
    Job(
        commercial.win_back_audience,
        lambda rng, facts: dict(
            quiet_since=draws.since(rng, facts, 21, 60), min_purchases=rng.randint(3, 8)
        ),
        weights=(1, 0, 3),
        large_state=True,
        interactive=True,
        sql="""
            SELECT h, count(*) FROM (SELECT any_value(home_country) h FROM payments
            GROUP BY account HAVING max(ts) < $quiet_since AND count_if(kind =
            'purchase') >= $min_purchases) GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        commercial.next_category,
        lambda rng, facts: dict(mcc=rng.choice([4511, 5411, 5541, 5812, 7011])),
        weights=(1, 0, 1),
        large_state=False,
        interactive=True,
        sql="""
            SELECT nxt, count(*) FROM (SELECT mcc, lead(mcc) OVER (PARTITION BY account
            ORDER BY ts, txn_id) nxt FROM payments WHERE kind = 'purchase') WHERE mcc =
            $mcc AND nxt IS NOT NULL GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        commercial.spending_profile,
        lambda rng, facts: dict(account=draws.account(rng, facts, 0)),
        weights=(7, 1, 2),
        large_state=False,
        interactive=True,
        sql="""
            SELECT mcc, sum(amount_usd) / sum(sum(amount_usd)) OVER () FROM payments
            WHERE account = $account AND kind = 'purchase' GROUP BY 1
        """,
        rows=draws.flat,
    ),
    Job(
        commercial.what_people_send_money_for,
        lambda rng, facts: dict(
            home=rng.choice(["US", "GB", "DE", "BR", "IN"]), since=draws.since(rng, facts)
        ),
        weights=(1, 0, 1),
        large_state=False,
        interactive=True,
        sql=r"""
            SELECT w, count(*) n FROM (SELECT unnest(string_split(lower(memo), ' ')) w
            FROM payments WHERE kind = 'transfer' AND home_country = $home AND ts >=
            $since) GROUP BY 1 HAVING regexp_full_match(w, '\pL{4,}') ORDER BY n DESC, 1
            LIMIT 25
        """,
    ),
    Job(
        commercial.spend_concentration,
        draws.month,
        weights=(0.5, 0, 4),
        large_state=True,
        interactive=True,
        sql="""
            WITH r AS (SELECT s, row_number() OVER (ORDER BY s DESC) i, count(*) OVER ()
            n FROM (SELECT sum(amount_usd) s FROM payments WHERE kind = 'purchase' AND
            status = 'approved' AND ts >= $start AND ts < $end GROUP BY account)) SELECT
            pct, sum(s) FILTER (i <= n * pct // 100) / sum(s) FROM r, (VALUES (1), (10),
            (50)) v(pct) GROUP BY 1
        """,
    ),
]
