from wide.batch7 import entities
from wide.batch7 import twinkit as k
from wide.job import Job

JOBS = [
    Job(
        entities.shared_devices,
        k.recent(14, 90, min_accounts=[2, 3]),
        weights=(2.5, 6, 2),
        large_state=True,
        interactive=True,
        sql="""SELECT device, count(DISTINCT account) AS n FROM payments
            WHERE device IS NOT NULL AND ts >= $since GROUP BY 1 HAVING n >= $min_accounts
            ORDER BY n DESC, device LIMIT 25""",
    ),
    Job(
        entities.noisy_subnets,
        k.recent(1, 14),
        weights=(2, 7, 0),
        large_state=True,
        interactive=True,
        sql=r"""SELECT net || '.0/24', bad, n FROM (
                SELECT regexp_replace(ip, '\.\d+\z', '') AS net, count(*) AS n,
                    count_if(status = 'declined') AS bad
                FROM payments WHERE ip IS NOT NULL AND ts >= $since GROUP BY 1)
            WHERE bad > 0 ORDER BY bad DESC, net LIMIT 20""",
    ),
    Job(
        entities.common_point_of_purchase,
        k.recent(14, 45, min_cards=[2, 3, 5]),
        weights=(1, 6, 1),
        large_state=True,
        interactive=True,
        sql=f"""WITH hit AS (SELECT DISTINCT card FROM payments WHERE is_fraud AND ts >= $since),
            used AS (SELECT DISTINCT merchant, card FROM payments WHERE ts < $since AND {k.SALE})
            SELECT merchant, count(*), count(hit.card) / count(*) AS share
            FROM used LEFT JOIN hit ON used.card = hit.card GROUP BY 1
            HAVING count(hit.card) >= $min_cards ORDER BY share DESC, merchant LIMIT 15""",
    ),
    Job(
        entities.merchants_above_peers,
        k.recent(30, 90, min_sales=[20, 50]),
        weights=(2, 2, 6),
        large_state=True,
        interactive=True,
        sql=f"""WITH m AS (
                SELECT merchant, mcc, count(*) AS n, count_if(is_fraud) AS f FROM payments
                WHERE {k.SALE} AND ts >= $since GROUP BY 1, 2)
            SELECT merchant, f - n * (sum(f) OVER w / sum(n) OVER w) AS excess FROM m
            WINDOW w AS (PARTITION BY mcc) QUALIFY n >= $min_sales
            ORDER BY excess DESC, merchant LIMIT 20""",
    ),
    Job(
        entities.device_neighbours,
        lambda rng, facts: dict(account=k.ordinary_account(rng, facts)),
        weights=(6, 6, 0),
        large_state=False,
        interactive=True,
        sql="""SELECT account, count(*) AS n FROM payments WHERE account <> $account
                AND device IN (SELECT device FROM payments WHERE account = $account)
            GROUP BY 1 ORDER BY n DESC, account LIMIT 30""",
    ),
]
