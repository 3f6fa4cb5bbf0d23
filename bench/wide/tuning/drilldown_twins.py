"""Parameters, weights and SQL twins of the jobs in drilldown.py."""


from wide.job import Job
from wide.tuning import drilldown as jobs
from wide.tuning._twin_tools import IN_PERIOD, day, each, keyed, period, single, typed_enums


def ordinary_account(r, f):
    account = r.randrange(f.accounts - 1)
    return account + (account >= f.hot_account)


JOBS = [
    Job(
        jobs.account_summary,
        params=lambda r, f: dict(
            account=f.hot_account if r.random() < 0.5 else ordinary_account(r, f)
        ),
        weights=(10, 12, 2),
        large_state=False,
        interactive=True,
        sql="""
            SELECT count(*), min(ts), max(ts), sum(amount_usd), median(amount_usd),
                count(DISTINCT card), count_if(status = 'declined')
            FROM payments WHERE account = $account HAVING count(*) > 0
        """,
        rows=lambda a: single(a) if a else [],
    ),
    Job(
        jobs.account_statement,
        params=lambda r, f: dict(account=ordinary_account(r, f), since=day(r, f, 0, 60)),
        weights=(10, 6, 4),
        large_state=False,
        interactive=True,
        sql="""
            SELECT ts, txn_id, left(descriptor, 22),
                if(kind IN ('deposit', 'refund'), amount_usd, -amount_usd) AS usd,
                round(sum(usd) OVER (ORDER BY ts, txn_id), 2)
            FROM payments WHERE account = $account AND status = 'approved' QUALIFY ts >= $since
        """,
    ),
    Job(
        jobs.account_hourly_timeline,
        params=lambda r, f: dict(period(r, f, 2, 14), account=f.hot_account),
        weights=(1, 14, 0.2),
        large_state=False,
        interactive=True,
        sql=f"""
            SELECT date_trunc('hour', ts), count(*), count_if(status = 'declined'),
                sum(amount_usd)
            FROM payments WHERE account = $account AND {IN_PERIOD} GROUP BY 1
        """,
        rows=each,
    ),
    Job(
        jobs.account_cards,
        params=lambda r, f: dict(account=f.hot_account, cutoff=r.uniform(0.4, 0.9)),
        weights=(1, 10, 0.5),
        large_state=False,
        interactive=True,
        sql="""
            SELECT card, count(*), count(*) FILTER (risk_score > $cutoff), sum(amount_usd),
                bit_count(bit_or(1::INT << enum_code(country)))
            FROM payments WHERE account = $account GROUP BY 1
        """,
    ),
    Job(
        jobs.who_paid_account,
        params=lambda r, f: dict(account=f.hot_account, since=day(r, f, 0, 160)),
        weights=(2, 10, 0.5),
        large_state=True,
        interactive=True,
        sql="""
            SELECT account, count(*), round(sum(amount_usd), 2) FROM payments
            WHERE counterparty = $account AND status = 'approved' AND ts >= $since
            GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 50
        """,
    ),
    Job(
        jobs.account_peak_burst,
        params=lambda r, f: dict(account=f.hot_account, minutes=r.randint(1, 60)),
        weights=(0.5, 7, 0),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT count(*) OVER (ORDER BY ts RANGE INTERVAL {p['minutes']} MINUTE PRECEDING), ts
            FROM payments WHERE account = $account ORDER BY 1 DESC, 2 LIMIT 1
        """,
        rows=single,
    ),
    Job(
        jobs.account_new_devices,
        params=lambda r, f: dict(account=f.hot_account, since=day(r, f, 3, 45)),
        weights=(1, 7, 0),
        large_state=False,
        interactive=True,
        sql="""
            SELECT device, min(ts), arg_min(ip, ts) FROM payments
            WHERE account = $account AND device IS NOT NULL
            GROUP BY 1 HAVING min(ts) >= $since ORDER BY 2 LIMIT 100
        """,
        rows=each,
    ),
    Job(
        jobs.account_latest_declines,
        params=lambda r, f: dict(
            account=f.hot_account, before=day(r, f, 90, 184), n=r.choice([20, 50, 100])
        ),
        weights=(2, 10, 0),
        large_state=False,
        interactive=True,
        sql="""
            SELECT ts, card, amount, currency, decline_reason, descriptor FROM payments
            WHERE account = $account AND status = 'declined' AND ts < $before
            ORDER BY ts DESC, txn_id DESC LIMIT $n
        """,
    ),
    Job(
        jobs.account_against_peers,
        params=lambda r, f: dict(account=f.hot_account, since=day(r, f, 30, 170)),
        weights=(1, 4, 0.5),
        large_state=False,
        interactive=True,
        sql="""
            SELECT mcc, mine / sum(mine) OVER (), theirs / sum(theirs) OVER () FROM (
                SELECT mcc, sum(amount_usd) FILTER (account = $account) AS mine,
                    sum(if(account = $account, 0, amount_usd)) AS theirs
                FROM payments WHERE kind = 'purchase' AND ts >= $since GROUP BY 1)
            QUALIFY mine IS NOT NULL
        """,
        rows=keyed,
    ),
]

JOBS = typed_enums(JOBS)
