"""Keys that differ in Python may be one when they are stored. No entry may vanish."""

import dataclasses
from collections import namedtuple
from datetime import date, datetime, timedelta, timezone
from zoneinfo import ZoneInfo

import pytest

import chunkwise

COUNT = 3000


@dataclasses.dataclass(eq=False)
class Visit:
    account: int


class Pair(namedtuple("Pair", "left right")):
    __eq__ = object.__eq__
    __hash__ = object.__hash__


def by_key(rows, make):
    return {make(r.n): r.n for r in rows}


def keys_alone(rows, make):
    return {make(r.n) for r in rows}


def local_hour(n):
    return datetime(2026, 3, 1, tzinfo=ZoneInfo("America/New_York")) + timedelta(hours=n)


def naive_hour(n):
    return datetime(2026, 3, 1) + timedelta(hours=n)


MERGING = {
    "a clock change": local_hour,
    "a clock change in a tuple": lambda n: ("a", local_hour(n)),
    "a date beside its midnight": lambda n: date(2026, 3, 2) if n == 1 else naive_hour(n),
    "a date beside its text": lambda n: {0: date(2026, 3, 2), 1: "2026-03-02"}.get(n, str(n)),
    "naive beside UTC": lambda n: naive_hour(n // 2).replace(
        tzinfo=timezone.utc if n % 2 else None
    ),
    "objects": lambda n: Visit(n % 10),
    "named tuples": lambda n: Pair(n % 10, 0),
    "a tuple of one": lambda n: (0,) if n == COUNT - 1 else n,
}


@pytest.fixture
def rows(table):
    return table({"n": "int"}, "n", [{"n": n} for n in range(COUNT)])


@pytest.mark.parametrize("job", [by_key, keys_alone])
@pytest.mark.parametrize("kind", MERGING)
def test_keys_that_become_one_are_refused(db, rows, job, kind):
    with pytest.raises(chunkwise.InvalidInput, match="of another once stored"):
        rows.save(job, {"make": MERGING[kind]}, to=f"{rows.name}_saved")
    assert f"{rows.name}_saved" not in [table.name for table in db.tables()]


@pytest.mark.parametrize("make", [naive_hour, Visit])
def test_keys_that_stay_apart_are_saved(db, rows, make):
    assert rows.save(by_key, {"make": make}, to=f"{rows.name}_saved") == COUNT
    assert [r.value for r in db.table(f"{rows.name}_saved").scan()] == list(range(COUNT))
