"""The wide set's twins, on an uncompressed table in memory whose rowid is the key order."""

import re
from collections.abc import Callable
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import Any

from rig.dataset import Dataset
from wide import catalog
from wide.job import Job

from .columns import arrow_table
from .duck import Connection, connect

ENUMS = {
    "kind": ["kind"],
    "channel": ["channel"],
    "status": ["status"],
    "decline_reason": ["decline_reason"],
    "currency": ["currency"],
    "country": ["country", "home_country"],
}
TYPES = {
    "account": "integer",
    "amount": "decimal(14, 2)",
    "fee": "decimal(12, 4)",
    "mcc": "smallint",
    "counterparty": "integer",
    "latency_ms": "integer",
    **{column: f"{enum}_t" for enum, columns in ENUMS.items() for column in columns},
}


def load(dataset: Dataset, scratch: Path) -> Callable[[], Connection]:
    db = connect(scratch)
    db.execute("set global TimeZone = 'UTC'")
    db.register("records", arrow_table(dataset, list(dataset.columns)))
    for enum in ENUMS:
        values = f"select distinct {enum} from records where {enum} is not null order by 1"
        db.execute(f"create type {enum}_t as enum ({values})")
    casts = ", ".join(f"{column}::{kind} as {column}" for column, kind in TYPES.items())
    db.execute(f"create table payments as select * replace ({casts}) from records")
    db.unregister("records")
    return lambda: db.cursor()


def naive(value: Any) -> Any:
    if isinstance(value, datetime) and value.tzinfo:
        return value.astimezone(UTC).replace(tzinfo=None)
    return value


def run_twin(job: Job, db: Connection, /, **params: Any) -> list[Any]:
    assert job.sql is not None
    params = {name: naive(value) for name, value in params.items()}
    sql = job.sql if isinstance(job.sql, str) else job.sql(params)
    used = {name: params[name] for name in re.findall(r"\$(\w+)", sql) if name in params}
    return list(db.execute(sql, used).fetchall())


class _Twins(dict[str, Callable[..., list[Any]]]):
    """Found when they are asked for, so that no other batch is opened."""

    def __missing__(self, name: str) -> Callable[..., list[Any]]:
        return partial(run_twin, catalog.job_named(name))


JOBS = _Twins()
