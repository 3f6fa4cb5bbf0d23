"""Parameters, weights and SQL twins of the jobs in devices.py."""


from wide.job import Job
from wide.tuning import devices as jobs
from wide.tuning._twin_tools import IN_PERIOD, day, keyed, period, quoted, single, typed_enums


def blocklist_sql(p):
    """The networks are all /8, so a prefix decides."""
    octets = quoted(cidr.split(".")[0] for cidr in p["cidrs"])
    return f"""
        SELECT octet || '.0.0.0/8', status, count(*) FROM (
            SELECT split_part(ip, '.', 1) AS octet, status FROM payments
            WHERE ip IS NOT NULL AND {IN_PERIOD})
        WHERE octet IN ({octets}) GROUP BY octet, status
    """


JOBS = [
    Job(
        jobs.shared_devices,
        params=lambda r, f: dict(min_accounts=r.randint(2, 5)),
        weights=(4, 4, 1),
        large_state=True,
        interactive=True,
        sql="""
            SELECT device, count(DISTINCT account) AS n FROM payments WHERE device IS NOT NULL
            GROUP BY 1 HAVING n >= $min_accounts ORDER BY 2 DESC, 1 LIMIT 100
        """,
    ),
    Job(
        jobs.noisy_subnets,
        params=lambda r, f: dict(since=day(r, f, 60, 150), min_attempts=r.randint(5, 15)),
        weights=(2, 4, 0.2),
        large_state=True,
        interactive=True,
        sql="""
            SELECT avg((status = 'declined')::INT), count(*), net || '0/24' FROM (
                SELECT rtrim(ip, '0123456789') AS net, status FROM payments
                WHERE ip IS NOT NULL AND ts >= $since)
            GROUP BY net HAVING count(*) >= $min_attempts ORDER BY 1 DESC, 2 DESC, 3 DESC LIMIT 50
        """,
    ),
    Job(
        jobs.blocklisted_networks,
        params=lambda r, f: dict(
            period(r, f, 3, 21), cidrs=[f"{n}.0.0.0/8" for n in r.sample(range(11, 220), 6)]
        ),
        weights=(1.5, 3, 0.5),
        large_state=False,
        interactive=True,
        sql=blocklist_sql,
        rows=keyed,
    ),
    Job(
        jobs.new_device_big_transfer,
        params=lambda r, f: dict(min_usd=r.randint(200, 900), learn_until=day(r, f, 45, 120)),
        weights=(4, 3, 0.5),
        large_state=False,
        interactive=True,
        sql="""
            WITH firsts AS (
                SELECT account, device, min(ts) AS ts FROM payments WHERE device IS NOT NULL
                GROUP BY 1, 2 HAVING min(ts) >= $learn_until)
            SELECT amount_usd, txn_id, account, device
            FROM payments JOIN firsts USING (account, device, ts)
            WHERE kind = 'transfer' AND ts >= $learn_until AND amount_usd > $min_usd
            ORDER BY 1 DESC, 2 DESC LIMIT 200
        """,
    ),
    Job(
        jobs.devices_tainted_by_fraud,
        params=lambda r, f: dict(cutoff=day(r, f, 60, 150)),
        weights=(2, 2, 0.5),
        large_state=True,
        interactive=True,
        sql="""
            SELECT count(*), sum(if(is_fraud, amount_usd, 0)), sum(if(is_fraud, 0, amount_usd))
            FROM payments WHERE ts >= $cutoff
                AND device IN (SELECT device FROM payments WHERE is_fraud AND ts < $cutoff)
        """,
        rows=single,
    ),
    Job(
        jobs.accounts_linked_by_device,
        params=lambda r, f: dict(account=f.hot_account, since=day(r, f, 120, 175)),
        weights=(1.5, 8, 0),
        large_state=True,
        interactive=True,
        sql="""
            SELECT account, count(*) FROM payments WHERE account <> $account
                AND device IN (
                    SELECT device FROM payments WHERE account = $account AND ts >= $since)
            GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100
        """,
    ),
    Job(
        jobs.device_hopping,
        params=lambda r, f: dict(hours=r.randint(2, 24), since=day(r, f, 60, 150)),
        weights=(1, 2, 0.2),
        large_state=True,
        interactive=True,
        sql="""
            SELECT count(*), device FROM (
                SELECT device FROM payments WHERE ts >= $since AND device IN (
                    SELECT device FROM payments WHERE device IS NOT NULL AND ts >= $since
                    GROUP BY 1 HAVING min(account) < max(account))
                WINDOW w AS (PARTITION BY device ORDER BY ts, account)
                QUALIFY lag(account) OVER w <> account AND ts <= lag(ts) OVER w + to_hours($hours))
            GROUP BY 2 ORDER BY 1 DESC, 2 DESC LIMIT 50
        """,
    ),
    Job(
        jobs.addresses_per_card,
        params=lambda r, f: period(r, f, 14, 60),
        weights=(1, 1, 0.3),
        large_state=True,
        interactive=True,
        sql=f"""
            SELECT least(n, 10), count(*) FROM (
                SELECT count(DISTINCT ip) AS n FROM payments
                WHERE channel IN ('web', 'app') AND {IN_PERIOD} GROUP BY card)
            GROUP BY 1
        """,
    ),
    Job(
        jobs.fraud_rate_after_device_switch,
        params=lambda r, f: dict(minutes=r.randint(5, 120)),
        weights=(1.5, 1, 0.2),
        large_state=False,
        interactive=True,
        sql="""
            SELECT label, count(*), avg(is_fraud::INT) FROM (
                SELECT is_fraud, CASE WHEN lag(device) OVER w <> device THEN 'other device'
                    WHEN lag(ip) OVER w <> ip THEN 'other address' ELSE 'same' END AS label
                FROM payments WHERE device IS NOT NULL
                WINDOW w AS (PARTITION BY account ORDER BY ts, txn_id)
                QUALIFY ts <= lag(ts) OVER w + to_minutes($minutes))
            GROUP BY 1
        """,
        rows=keyed,
    ),
]

JOBS = typed_enums(JOBS)
