"""Parameters, model-labelled weights and twins for support.py."""

from dataclasses import astuple

from wide.batch5 import draws, support
from wide.batch5.draws import flat, listed
from wide.job import Job

EXPLAINED = " ".join(
    "WHEN '{}' THEN '{}'".format(reason, text.replace("'", "''"))
    for reason, text in support.EXPLANATIONS.items()
)

JOBS = [
    Job(
        support.recent_activity,
        lambda rng, f: dict(account=draws.account(rng, f, 0.05), n=rng.choice([10, 20, 50])),
        weights=(10, 8, 5),
        large_state=False,
        interactive=True,
        sql="""SELECT ts, descriptor, amount, currency, status FROM payments
            WHERE account = $account ORDER BY ts DESC, txn_id DESC LIMIT $n""",
    ),
    Job(
        support.why_was_i_declined,
        lambda rng, f: dict(account=draws.account(rng, f), since=draws.since(rng, f, 30, 180)),
        weights=(9, 7, 4),
        large_state=False,
        interactive=True,
        sql=f"""SELECT strftime(ts, '%d %b %H:%M') || ' card ..' || right(card, 4) || ' ' || amount
                || ' ' || currency || ': '
                || CASE decline_reason {EXPLAINED} ELSE 'Please contact the bank' END
            FROM payments WHERE account = $account AND status = 'declined' AND ts >= $since""",
        rows=lambda answer: [(line,) for line in answer],
    ),
    Job(
        support.wallet_overview,
        lambda rng, f: dict(account=draws.account(rng, f, 0.15)),
        weights=(7, 7, 3),
        large_state=False,
        interactive=True,
        sql="""SELECT card, min(ts), max(ts), count(*), count(*) FILTER (status = 'declined'),
                arg_max(country, rowid)
            FROM payments WHERE account = $account GROUP BY card""",
        rows=lambda answer: [(card, *astuple(info)) for card, info in answer.items()],
    ),
    Job(
        support.find_unrecognised_charge,
        lambda rng, f: dict(
            account=draws.account(rng, f), about_usd=rng.randint(10, 80), tolerance=0.5
        ),
        weights=(7, 3, 4),
        large_state=False,
        interactive=True,
        sql="""SELECT txn_id, ts::DATE, lower(descriptor), amount_usd FROM payments
            WHERE account = $account AND kind = 'purchase'
                AND abs(amount_usd - $about_usd) <= $about_usd::DOUBLE * $tolerance
            ORDER BY abs(amount_usd - $about_usd), txn_id LIMIT 5""",
        rows=lambda answer: [(i, day, text.lower(), usd) for i, day, text, usd in answer],
    ),
    Job(
        support.where_is_my_refund,
        lambda rng, f: dict(accounts=draws.accounts(rng, f, 3, 15)),
        weights=(6, 2, 3),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""SELECT account, merchant, currency,
                coalesce(sum(amount) FILTER (kind = 'purchase'), 0),
                sum(amount) FILTER (kind = 'refund') AS back, max(ts) FILTER (kind = 'refund')
            FROM payments WHERE account IN ({listed(p['accounts'])}) AND status = 'approved'
            GROUP BY 1, 2, 3 HAVING back IS NOT NULL""",
        rows=flat,
    ),
    Job(
        support.who_paid_me,
        lambda rng, f: dict(account=draws.account(rng, f, 0.1), since=draws.since(rng, f, 14, 120)),
        weights=(6, 5, 3),
        large_state=False,
        interactive=True,
        sql="""SELECT ts, txn_id, account, amount_usd, coalesce(memo, '(no note)') FROM payments
            WHERE counterparty = $account AND status = 'approved' AND ts >= $since
            ORDER BY ts DESC, txn_id DESC LIMIT 50""",
    ),
    Job(
        support.merchant_day_by_day,
        lambda rng, f: dict(merchant=draws.merchant(rng, f), **draws.window(rng, f, 7, 31)),
        weights=(7, 3, 5),
        large_state=False,
        interactive=True,
        sql="""SELECT strftime(ts::DATE, '%Y-%m-%d'),
                count(*) FILTER (status = 'approved' AND kind = 'purchase'),
                coalesce(sum(amount_usd) FILTER (status = 'approved' AND kind = 'purchase'), 0),
                count(*) FILTER (status = 'declined')
            FROM payments WHERE merchant = $merchant AND ts >= $start AND ts < $end
            GROUP BY ts::DATE""",
        rows=flat,
    ),
    Job(
        support.security_questions,
        lambda rng, f: dict(account=draws.account(rng, f)),
        weights=(8, 4, 4),
        large_state=False,
        interactive=True,
        sql="""WITH h AS MATERIALIZED (
                SELECT rowid AS r, home_country, amount, ts, merchant, card FROM payments
                WHERE account = $account AND status = 'approved')
            SELECT any_value(home_country), arg_max(amount, r), max(ts)::DATE,
                (SELECT merchant FROM h WHERE merchant IS NOT NULL GROUP BY 1
                    ORDER BY count(*) DESC, 1 LIMIT 1),
                count(DISTINCT card)
            FROM h HAVING count(*) > 0""",
        rows=lambda answer: [tuple(answer.values())] if answer else [],
    ),
    Job(
        support.charged_again_soon,
        lambda rng, f: dict(accounts=draws.accounts(rng, f, 1, 8), minutes=rng.choice([5, 10, 30])),
        weights=(5, 4, 2),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""SELECT account, lag(txn_id) OVER w, txn_id,
                lag(merchant) OVER w = merchant
            FROM payments WHERE account IN ({listed(p['accounts'])})
                AND kind = 'purchase' AND status <> 'declined'
            WINDOW w AS (PARTITION BY account, card ORDER BY ts, txn_id)
            QUALIFY ts <= lag(ts) OVER w + INTERVAL {p['minutes']} MINUTE""",
    ),
    Job(
        support.search_statement_text,
        lambda rng, f: dict(
            text=rng.choice(["Blue Harbor", "nova games", "Harbor Café", "REF482", "ATM 204"]),
            **draws.window(rng, f, 1, 5),
        ),
        weights=(3, 2, 1),
        large_state=True,
        interactive=True,
        sql="""WITH hits AS MATERIALIZED (
                SELECT ts, txn_id, account, descriptor FROM payments
                WHERE ts >= $start AND ts < $end AND contains(descriptor, upper($text)))
            SELECT (SELECT count(*) FROM hits), * FROM hits ORDER BY ts, txn_id LIMIT 25""",
        rows=lambda answer: [(answer[0], *hit) for hit in answer[1]],
    ),
    Job(
        support.senders_to_notify,
        lambda rng, f: dict(account=f.hot_account, **draws.window(rng, f, 1, 14)),
        weights=(0.3, 6, 0.2),
        large_state=True,
        interactive=True,
        sql="""SELECT account, count(*) FROM payments
            WHERE counterparty = $account AND ts >= $start AND ts < $end
            GROUP BY 1 HAVING NOT bool_or(status = 'approved') ORDER BY 2 DESC, 1 LIMIT 200""",
    ),
]
