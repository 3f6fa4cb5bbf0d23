"""Parameters, weights and SQL twins of the jobs in inquiries.py."""

from wide.batch3._draw import account, items, records, since, single, span, stamp
from wide.batch4 import inquiries
from wide.batch4._sql import SENT, has, within
from wide.job import Job


def transfers(p):
    return f"payments WHERE {SENT} AND ts >= {stamp(p['since'])}"


def pressure_sql(p):
    pressing = " OR ".join(f"contains(low, '{word}')" for word in p["words"])
    return f"""
        SELECT regexp_matches(memo, '[A-Z]{{4}}')::INT + contains(memo, '!')::INT
            + ({pressing})::INT, count(*), count_if(is_fraud), sum(amount_usd)
        FROM (SELECT *, lower(memo) low FROM payments
            WHERE {has("kind", "transfer")} AND memo <> '' AND ts >= {stamp(p["since"])})
        GROUP BY 1"""


def address_range(rng, facts):
    low = rng.randint(20, 180)
    return dict(
        first_octets=(low, low + rng.randint(2, 15)),
        min_score=rng.randint(20, 60) / 100,
        limit=rng.randint(50, 300),
    )


JOBS = [
    Job(
        inquiries.pressure_in_memos,
        lambda r, f: dict(
            **since(r, f),
            words=r.sample(["urgent", "prize", "gift", "loan", "crypto", "refund"], 4),
        ),
        weights=(2, 3, 1),
        large_state=False,
        interactive=True,
        sql=pressure_sql,
        rows=items,
    ),
    Job(
        inquiries.sites_linked_in_memos,
        lambda r, f: dict(**since(r, f), top=r.randint(20, 60)),
        weights=(2, 4, 0.5),
        large_state=False,
        interactive=True,
        sql=lambda p: rf"""
            SELECT lower(regexp_extract(memo, '(?i)(?:https?://|www\.)([a-z0-9.-]+)', 1)) site,
                count(DISTINCT account) n
            FROM payments WHERE ts >= {stamp(p["since"])}
            AND contains(memo, '.') AND site <> ''
            GROUP BY 1 ORDER BY n DESC, site LIMIT {p["top"]}""",
    ),
    Job(
        inquiries.merchants_with_many_faces,
        lambda r, f: dict(**span(r, f, 30, 90), top=r.randint(20, 80)),
        weights=(1, 1.5, 2),
        large_state=True,
        interactive=True,
        sql=lambda p: f"""
            SELECT merchant, count(*) n, min(face) FROM (
                SELECT DISTINCT merchant,
                    regexp_replace(descriptor, ' (?:REF)?[0-9]+', '', 'g') face
                FROM (SELECT DISTINCT merchant, descriptor FROM payments
                    WHERE merchant IS NOT NULL AND {within(p)}))
            GROUP BY 1 ORDER BY n DESC, merchant LIMIT {p["top"]}""",
    ),
    Job(
        inquiries.descriptor_lint,
        lambda r, f: dict(**span(r, f, 7, 45), max_length=r.randint(22, 40)),
        weights=(1.5, 0.5, 2),
        large_state=False,
        interactive=True,
        rows=single,
        sql=lambda p: f"""
            SELECT count_if(length(descriptor) > {p["max_length"]}),
                count_if(length(descriptor) <> strlen(descriptor)),
                count_if(contains(descriptor, '*')),
                count_if(right(descriptor, 1) BETWEEN '0' AND '9')
            FROM payments WHERE {has("kind", "purchase")} AND {within(p)}""",
    ),
    Job(
        inquiries.likely_landlords,
        lambda r, f: dict(
            **since(r, f),
            word=r.choice(["rent", "rent", "invoice", "loan"]),
            min_usd=r.randint(30, 200),
            top=r.randint(20, 100),
        ),
        weights=(1, 1, 2),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT counterparty, count(DISTINCT account) n, sum(amount_usd) FROM {transfers(p)}
            AND amount_usd >= {p["min_usd"]}
            AND contains(' ' || lower(memo) || ' ', ' {p["word"]} ')
            GROUP BY 1 ORDER BY n DESC, 1 LIMIT {p["top"]}""",
    ),
    Job(
        inquiries.people_you_may_pay,
        lambda r, f: dict(**account(r, f), **since(r, f), top=r.randint(10, 40)),
        weights=(1.5, 1, 0.5),
        large_state=True,
        interactive=True,
        sql=lambda p: f"""
            WITH mine AS MATERIALIZED (SELECT DISTINCT counterparty c FROM {transfers(p)}
                AND account = {p["account"]})
            SELECT counterparty, count(DISTINCT account) n FROM (
                SELECT account, counterparty FROM {transfers(p)} AND account IN (FROM mine))
            ANTI JOIN mine ON counterparty = c WHERE counterparty <> {p["account"]}
            GROUP BY 1 ORDER BY n DESC, 1 LIMIT {p["top"]}""",
    ),
    Job(
        inquiries.follow_the_biggest_transfer,
        lambda r, f: dict(
            suspects=r.sample(range(f.accounts), r.randint(5, 25)),
            **since(r, f),
            hops=r.randint(4, 8),
        ),
        weights=(1, 5, 0.5),
        large_state=True,
        interactive=True,
        sql=lambda p: f"""
            WITH RECURSIVE b AS MATERIALIZED (
                SELECT account, max({{'usd': amount_usd, 'payee': counterparty}}) m
                FROM {transfers(p)} GROUP BY 1),
            w(suspect, hop, node, usd, trail) AS (
                SELECT s, 0, s, 0::DOUBLE, [s] FROM unnest({p["suspects"]}) t(s)
                UNION ALL
                SELECT suspect, hop + 1, m.payee, m.usd, list_append(trail, m.payee)
                FROM w JOIN b ON account = node
                WHERE hop < {p["hops"]} AND NOT list_contains(trail, m.payee))
            SELECT suspect, hop, node, usd FROM w WHERE hop > 0""",
    ),
    Job(
        inquiries.network_roles,
        lambda r, f: dict(**since(r, f), hub_at=r.randint(15, 50)),
        weights=(1, 1.5, 1.5),
        large_state=True,
        interactive=True,
        rows=items,
        sql=lambda p: f"""
            WITH e AS MATERIALIZED (SELECT DISTINCT account a, counterparty b FROM {transfers(p)}),
            d AS (SELECT count(*) n, count_if(sends) o FROM (
                SELECT a, true sends FROM e UNION ALL SELECT b, false FROM e) GROUP BY a)
            SELECT CASE WHEN n >= {p["hub_at"]} THEN 'hub' WHEN o = n THEN 'source'
                WHEN o = 0 THEN 'sink' ELSE 'relay' END, count(*) FROM d GROUP BY 1""",
    ),
    Job(
        inquiries.what_came_before_fraud,
        lambda r, f: dict(**span(r, f, 3, 21), min_usd=r.randint(80, 300)),
        weights=(2, 7, 1),
        large_state=False,
        interactive=False,
        rows=records,
        sql=lambda p: f"""
            WITH f AS MATERIALIZED (SELECT account, ts, txn_id, amount_usd, card FROM payments
                WHERE is_fraud AND amount_usd >= {p["min_usd"]} AND {within(p)})
            SELECT f.txn_id, f.amount_usd, b.descriptor, (epoch_us(f.ts) - epoch_us(b.ts)) / 6e7,
                f.card = b.card
            FROM f ASOF JOIN (SELECT account, ts, descriptor, card FROM payments
                WHERE ts < {stamp(p["end"])} AND account IN (SELECT account FROM f)) b
            ON f.account = b.account AND f.ts > b.ts""",
    ),
    Job(
        inquiries.latest_from_address_range,
        address_range,
        weights=(2, 8, 0.5),
        large_state=False,
        interactive=True,
        sql=lambda p: f"""
            SELECT ts, txn_id, account, ip, device, status, amount_usd FROM payments
            WHERE risk_score >= {p["min_score"]} AND split_part(ip, '.', 1)::INT
                BETWEEN {p["first_octets"][0]} AND {p["first_octets"][1]}
            ORDER BY ts DESC, txn_id DESC LIMIT {p["limit"]}""",
    ),
]
