from dataclasses import astuple

from wide.batch7 import casework
from wide.batch7 import twinkit as k
from wide.job import Job

JOBS = [
    Job(
        casework.account_snapshot,
        lambda rng, facts: dict(account=k.ordinary_account(rng, facts)),
        weights=(10, 6, 2),
        large_state=False,
        interactive=True,
        sql=f"""SELECT count(*), count(*) FILTER (status = 'declined'),
            coalesce(sum(amount_usd) FILTER ({k.SALE}), 0), count(DISTINCT card),
            count(DISTINCT device), min(ts), max(ts) FROM payments WHERE account = $account""",
        rows=lambda answer: [astuple(answer)],
    ),
    Job(
        casework.latest_activity,
        lambda rng, facts: dict(
            account=rng.choice([facts.hot_account, *k.ordinary_accounts(rng, facts, 3)]),
            n=rng.choice([10, 20, 50]),
        ),
        weights=(10, 9, 1),
        large_state=False,
        interactive=True,
        sql=f"""SELECT {k.LINE} FROM payments WHERE account = $account
            ORDER BY ts DESC, txn_id DESC LIMIT $n""",
    ),
    Job(
        casework.running_statement,
        lambda rng, facts: dict(
            account=k.ordinary_account(rng, facts), since=k.days_ago(rng, facts, 30, 120)
        ),
        weights=(8, 2, 6),
        large_state=False,
        interactive=True,
        sql="""SELECT strftime(ts, '%Y-%m-%d'), descriptor, usd, balance FROM (
                SELECT ts, txn_id, descriptor,
                    if(kind IN ('deposit', 'refund'), amount_usd, -amount_usd) AS usd,
                    sum(round(usd * 100)) OVER (ORDER BY ts, txn_id) / 100 AS balance
                FROM payments WHERE account = $account AND status = 'approved')
            WHERE ts >= $since ORDER BY ts, txn_id LIMIT 200""",
    ),
    Job(
        casework.watchlist_review,
        lambda rng, facts: dict(
            accounts=k.ordinary_accounts(rng, facts, rng.randint(5, 30)),
            since=k.days_ago(rng, facts, 7, 60),
        ),
        weights=(8, 5, 2),
        large_state=False,
        interactive=True,
        sql=lambda q: f"""SELECT account, coalesce(n, 0), coalesce(usd, 0), coalesce(score, 0)
            FROM (SELECT unnest({q["accounts"]}) AS account) LEFT JOIN (
                SELECT account, count(*) AS n, sum(amount_usd) AS usd, max(risk_score) AS score
                FROM payments WHERE account IN ({k.listed(q["accounts"])}) AND ts >= $since
                GROUP BY 1) USING (account)""",
        rows=lambda answer: [(a, *entry.values()) for a, entry in answer.items()],
    ),
    Job(
        casework.find_disputed_charge,
        k.recent(14, 45, text=["paypal", "harbor", "nova"], about_usd=[12.0, 19.99, 25.0, 42.5]),
        weights=(2, 1, 0.5),
        large_state=True,
        interactive=True,
        sql=f"""SELECT {k.LINE} FROM payments
            WHERE ts >= $since AND abs(amount_usd - $about_usd) <= 0.5
                AND contains(descriptor, upper($text))
            ORDER BY ts DESC, txn_id DESC LIMIT 20""",
    ),
    Job(
        casework.case_timeline,
        lambda rng, facts: dict(
            account=k.ordinary_account(rng, facts), gap_minutes=rng.choice([15, 30, 60])
        ),
        weights=(7, 4, 1),
        large_state=False,
        interactive=True,
        sql="""WITH marked AS (
                SELECT ts, txn_id, country, is_fraud,
                    coalesce(ts - lag(ts) OVER (ORDER BY ts, txn_id)
                        > to_minutes($gap_minutes), true) AS opens
                FROM payments WHERE account = $account),
            numbered AS (SELECT *, sum(opens::INT) OVER (ORDER BY ts, txn_id) AS burst FROM marked)
            SELECT min(ts), max(ts), count(*),
                array_to_string(list_sort(list(DISTINCT country::VARCHAR)), '/'), bool_or(is_fraud)
            FROM numbered GROUP BY burst ORDER BY burst DESC LIMIT 40""",
        rows=k.records,
    ),
    Job(
        casework.merchant_scorecard,
        lambda rng, facts: dict(merchant=facts.merchant(rng.randrange(50))),
        weights=(7, 3, 4),
        large_state=False,
        interactive=True,
        sql="""SELECT strftime(ts, '%Y-%m'), count(*), avg((status = 'approved')::INT),
                coalesce(count_if(kind = 'refund') / nullif(count_if(kind = 'purchase'), 0), 0),
                count_if(is_fraud)
            FROM payments WHERE merchant = $merchant GROUP BY 1""",
        rows=k.keyed,
    ),
    Job(
        casework.account_by_hour,
        lambda rng, facts: dict(account=facts.hot_account, since=k.days_ago(rng, facts, 1, 3)),
        weights=(2, 10, 0),
        large_state=False,
        interactive=True,
        sql="""SELECT date_trunc('hour', ts), count(*), count_if(status = 'declined')
            FROM payments WHERE account = $account AND ts >= $since GROUP BY 1""",
    ),
    Job(
        casework.top_senders_to,
        lambda rng, facts: dict(account=facts.hot_account),
        weights=(1, 9, 1),
        large_state=True,
        interactive=True,
        sql=f"""SELECT account, sum({k.CENTS}) / 100 AS usd FROM payments
            WHERE counterparty = $account AND {k.SENT}
            GROUP BY 1 ORDER BY usd DESC, account LIMIT 15""",
    ),
]
