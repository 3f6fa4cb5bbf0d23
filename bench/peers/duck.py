"""Each job rewritten as SQL, on an uncompressed table in memory whose rowid is the key order.

unusual_amounts is a fold, which has no reasonable SQL.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import duckdb
from rig.dataset import Dataset

from .columns import CHANNELS, CORES, COUNTRIES, arrow_table

Connection = Any


def connect(scratch: Path) -> Connection:
    db = duckdb.connect(
        config={
            "threads": CORES,
            "temp_directory": str(scratch),
            "autoinstall_known_extensions": False,
            "autoload_known_extensions": False,
        }
    )
    db.execute("set enable_progress_bar=false")
    return db


def load(dataset: Dataset, scratch: Path) -> Callable[[], Connection]:
    db = connect(scratch)
    db.execute(f"create type country_t as enum {tuple(COUNTRIES)}")
    db.execute(f"create type channel_t as enum {tuple(CHANNELS)}")
    db.register("records", arrow_table(dataset))
    db.execute(
        """create table t as select * replace (
               country::country_t as country, channel::channel_t as channel) from records"""
    )
    db.unregister("records")
    return lambda: db.cursor()


def rows(db: Connection, sql: str) -> list[Any]:
    return list(db.execute(sql).fetchall())


def double(number: float) -> str:
    """A bare literal would be a DECIMAL."""
    return f"'{number!r}'::double"


def listed(numbers: Iterable[int]) -> str:
    return ",".join(map(str, numbers))


def amount_histogram(db: Connection, width: float, since: int) -> Any:
    sql = f"""select least(trunc(amount_usd / {double(width)}), 199)::utinyint, count(*) from t
              where ts >= {since} and amount_usd > 0 group by 1"""
    found = dict(rows(db, sql))
    return [found.get(i, 0) for i in range(200)]


def spend_by_category(db: Connection, channel: str, since: int) -> Any:
    sql = f"""select mcc, sum(amount_usd) from t
              where channel = '{channel}'::channel_t and not declined and ts >= {since}
              group by 1 order by min(rowid)"""
    return dict(rows(db, sql))


def most_declined_merchants(db: Connection, floor: float, k: int) -> Any:
    sql = f"""select merchant, count(*) n from t where declined and amount_usd >= {double(floor)}
              group by 1 order by n desc, min(rowid) limit {k}"""
    return rows(db, sql)


def riskiest(db: Connection, weights: list[float], k: int) -> Any:
    """Ranks by exp(z / weights[1]), which needs no logarithm, and scores only the best k."""
    flags = ["channel = 'web'::channel_t", "device is null", "ts % 86400 < 18000"]
    rank = "(1 + abs(amount_usd))"
    z = f"{double(weights[0])} + {double(weights[1])} * ln(1 + abs(amount_usd))"
    for flag, weight in zip(flags, weights[2:]):
        rank += f" * (case when {flag} then {double(math.exp(weight / weights[1]))} else 1 end)"
        z += f" + ({flag})::double * {double(weight)}"
    sql = f"""select 1 / (1 + exp(-({z}))) risk, txn_id
              from (from t order by {rank} desc, txn_id desc limit {k})
              order by risk desc, txn_id desc"""
    return rows(db, sql)


def velocity(db: Connection, window: int, limit: int, k: int) -> Any:
    """Relies on the stored order. A streaming window is serial, so the table is split by hand."""
    ((accounts,),) = rows(db, "select max(account) + 1 from t")
    parts = " union all ".join(
        f"""select account from (
                select account, lag(account, {limit}) over () earlier,
                       ts - lag(ts, {limit}) over () gap
                from t where account >= {accounts * part // CORES}
                         and account < {accounts * (part + 1) // CORES})
            where earlier = account and gap <= {window}"""
        for part in range(CORES)
    )
    sql = f"select account, count(*) n from ({parts}) group by 1 order by n desc, account limit {k}"
    return rows(db, sql)


def outliers(db: Connection, country: str, sigmas: float) -> Any:
    source = f"from t where country = '{country}'::country_t"
    ((count, total, squares),) = rows(
        db, f"select count(*), sum(amount_usd), sum(amount_usd * amount_usd) {source}"
    )
    mean = total / count
    cut = mean + sigmas * math.sqrt(squares / count - mean * mean)
    return mean, rows(db, f"select count(*) {source} and amount_usd > {double(cut)}")[0][0]


def longest_decline_run(db: Connection, floor: float) -> Any:
    sql = f"""select coalesce(max(n), 0) from (
                  select count(*) n from (
                      select account, rowid - row_number() over (order by rowid) island
                      from t where declined and amount_usd >= {double(floor)})
                  group by account, island)"""
    return rows(db, sql)[0][0]


def reach(db: Connection, seeds: list[int], hops: int, floor: float) -> Any:
    """One query a hop. An IN list lets zone maps skip row groups."""
    seen, frontier, sizes = set(seeds), set(seeds), []
    for _ in range(hops):
        if frontier:
            sql = f"""select distinct counterparty from t
                      where account in ({listed(frontier)}) and amount_usd >= {double(floor)}"""
            frontier = {payee for payee, in rows(db, sql)} - seen
        seen |= frontier
        sizes.append(len(frontier))
    return sizes, sorted(seen)[:100]


def follow_the_money(db: Connection, source: int, floor: float, depth: int) -> Any:
    """One query a level, keeping the queue's order."""
    distance, frontier = {source: 0}, [source]
    for level in range(1, depth + 1):
        if not frontier:
            break
        sql = f"""select counterparty from t
                  join (select unnest([{listed(frontier)}]) account,
                               unnest(range({len(frontier)})) place) using (account)
                  where amount_usd >= {double(floor)} and not declined
                  group by 1 order by min((place << 40) + t.rowid)"""
        frontier = [payee for payee, in rows(db, sql) if payee not in distance]
        distance.update(dict.fromkeys(frontier, level))
    return Counter(distance.values()), list(distance)[:100]


def account_rank(db: Connection, rounds: int, floor: float, k: int) -> Any:
    steps = "".join(
        f""", r{step + 1} as (
            select payer.account, degree, {double(0.15)} + {double(0.85)} * coalesce(inflow, 0) rank
            from r0 payer left join (
                select counterparty, sum(rank / degree) inflow
                from edges join r{step} using (account) group by 1) on counterparty = payer.account
        )"""
        for step in range(rounds)
    )
    sql = f"""with edges as materialized (
                  select account, counterparty from t where amount_usd >= {double(floor)}),
              r0 as materialized (
                  select account, count(*) degree, 1::double rank from edges group by 1) {steps}
              select account, rank from r{rounds} order by rank desc, account limit {k}"""
    return rows(db, sql)


_JOBS: list[Callable[..., Any]] = [
    amount_histogram,
    spend_by_category,
    most_declined_merchants,
    riskiest,
    velocity,
    outliers,
    longest_decline_run,
    reach,
    follow_the_money,
    account_rank,
]
JOBS = {job.__name__: job for job in _JOBS}
