"""Parameters of many objects fit a job's memory, or the error names them."""

import dataclasses
from typing import Any

import pytest

import chunkwise


@dataclasses.dataclass
class Shop:
    id: int
    fee: float


def count_shops(_: Any, shops: Any) -> int:
    return len(shops)


@pytest.fixture
def rows(start_cluster: Any) -> Any:
    db = start_cluster(1, workers=1, node_memory_bytes="1G", job_memory_bytes="64M").connect()
    return db.create_table("rows", {"n": "int"}, "n")


def test_parameters_that_do_not_fit_are_named(rows: Any) -> None:
    with pytest.raises(chunkwise.LimitExceeded, match="its parameters are being read"):
        rows.run(count_shops, shops=[{0: [0]} for _ in range(400_000)])


def test_a_few_megabytes_of_objects_fit(rows: Any) -> None:
    assert rows.run(count_shops, shops={n: Shop(n, 0.5) for n in range(20_000)}) == 20_000


def test_a_parameter_that_goes_in_parts_arrives_whole(rows: Any) -> None:
    shared = Shop(-1, 0.0)
    shops = [Shop(n, n / 7) for n in range(2000)]
    sent = {"first": shared, "all": shops, **{n: [f"'{n}\\", shared] for n in range(4000)}}
    text, is_shared = rows.run(lambda _, got: (repr(got), got["first"] is got[7][1]), got=sent)
    assert text == repr(sent) and is_shared
