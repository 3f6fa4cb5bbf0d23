"""A large result of a local dataclass with defaults streams, and has every field."""

import dataclasses
from typing import Any, ClassVar

import pytest


def scored(rows: Any) -> Any:
    @dataclasses.dataclass
    class Scored:
        n: int
        flagged: bool = False

    return [Scored(t.n, t.n % 3 == 0) for t in rows]


def test_a_default_does_not_bring_the_result_to_the_driver(start_cluster: Any) -> None:
    db = start_cluster(1, workers=2, node_memory_bytes="1G", job_memory_bytes="96M").connect()
    rows = db.create_table("rows", {"n": "int"}, "n")
    rows.load({"n": n} for n in range(400_000))
    got = [(each.n, each.flagged) for each in rows.run(scored)]
    assert got == [(n, n % 3 == 0) for n in range(400_000)]


def unset(rows: Any) -> Any:
    @dataclasses.dataclass
    class Scored:
        n: int
        flagged: bool = dataclasses.field(init=False, default=True)

    return [Scored(t.n) for t in rows]


def deleted(rows: Any) -> Any:
    @dataclasses.dataclass
    class Scored:
        n: int
        flagged: bool = True
        unit: ClassVar[str] = "usd"

    found = [Scored(n, False) for n in range(len(rows))]
    del found[-1].flagged
    return found


def computed(rows: Any) -> Any:
    @dataclasses.dataclass
    class Scored:
        n: int
        flagged: bool = False

    found = [Scored(n) for n in range(len(rows))]
    setattr(Scored, "flagged", property(lambda self: self.n % 2 == 0))
    return found


def on_demand(rows: Any) -> Any:
    @dataclasses.dataclass
    class Scored:
        n: int
        flagged: bool = dataclasses.field(init=False)

        def __getattr__(self, name: str) -> bool:
            if name != "flagged":
                raise AttributeError(name)
            return True

    return [Scored(t.n) for t in rows]


def overridden(rows: Any) -> Any:
    @dataclasses.dataclass
    class Scored:
        n: int
        flagged: bool

        def __getattribute__(self, name: str) -> Any:
            return name == "flagged" or object.__getattribute__(self, name)

    return [Scored(t.n, False) for t in rows]


@pytest.mark.parametrize("job", [unset, deleted, computed, on_demand, overridden])
def test_a_field_that_the_class_gives_comes_back(table: Any, job: Any) -> None:
    rows = table({"n": "int"}, "n")
    rows.load({"n": n} for n in range(40_000))
    expected = [(each.n, each.flagged) for each in job(list(rows.scan()))]
    assert [(each.n, each.flagged) for each in rows.run(job)] == expected
