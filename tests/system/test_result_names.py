"""The names that a result's keys and fields get, in JSON and in a saved table."""

import json

import pytest

import chunkwise

RATES = """
from dataclasses import InitVar, dataclass
from typing import ClassVar

@dataclass
class Row:
    RATE: ClassVar[float] = 0.2
    n: int
    seed: InitVar[int] = 0

def f(rows):
    return {1: Row(5)}
"""


def test_a_saved_dataclass_has_only_its_fields(db, numbers):
    numbers.save(chunkwise.Source(RATES, "f"), to=f"{numbers.name}_saved")
    assert [dict(r) for r in db.table(f"{numbers.name}_saved").scan()] == [{"key": 1, "n": 5}]


@pytest.mark.parametrize("first, last", [(None, "null"), (-1, "-1"), (None, "None")])
def test_a_large_dict_has_no_key_twice_in_json(start_cluster, tmp_path, first, last):
    cluster = start_cluster(1, hold_above=50)
    cluster.connect().load("t", [{"n": n} for n in range(40_000)], "n")
    key = f"{first!r} if r.n == 0 else {last!r} if r.n == 39_999 else str(r.n)"
    (tmp_path / "f.py").write_text(f"def f(t):\n    return {{({key}): r.n for r in t}}\n")
    done = cluster.command("run", tmp_path / "f.py:f", "--table=t", "--json", check=False)
    if last == "None":
        assert len(json.loads(done.stdout)) == 40_000
    else:
        assert done.returncode != 0 and "same as text" in done.stderr
