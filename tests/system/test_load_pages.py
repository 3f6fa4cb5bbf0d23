"""Large loads are cut into pages that keep and count every record."""

from decimal import Decimal

import pandas
import pytest


LARGE = {
    "a quote in the title": (
        200_000,
        lambda n: '27" screens\nid,s\n'
        + "".join(f'{i},"{i} High Street\nBonn"\n' for i in range(n)),
    ),
    "many optional members": (
        60_000,
        lambda n: "".join(f'{{"id":{i},"p{i % 300}":1}}\n' for i in range(n)),
    ),
    "a long array": (
        1_100_000,
        lambda n: '[{"id":-1,"s":"],\\"{"},'
        + ",".join(f'{{"id":{i}}}' for i in range(n - 1))
        + "]",
    ),
}


def count(records):
    return len(records)


@pytest.mark.bursts
@pytest.mark.parametrize("name", LARGE)
def test_a_large_file_is_cut_into_pages_that_the_cluster_takes(start_cluster, tmp_path, name):
    db = start_cluster(1).connect()  # The shared one would be left with a thousand tiny ranges.
    records, make = LARGE[name]
    (tmp_path / "a").write_text(make(records))
    assert db.load("t", tmp_path / "a", "id").run(count) == records


@pytest.mark.bursts
@pytest.mark.parametrize("form", [iter, pandas.DataFrame])
def test_records_that_get_longer_are_cut_into_pages_too(start_cluster, form):
    made = start_cluster(1).connect().create_table("t", {"id": "int", "note": "str"}, "id")
    note = "x" * 10_000
    rows = [{"id": i, "note": note if i >= 1000 else ""} for i in range(15_000)]
    assert made.load(form(rows)).records == made.run(count) == len(rows)


def test_a_generator_may_reuse_its_dict(table):
    def numbers():
        record = {}
        for record["n"] in range(5000):
            yield record

    for put in "load", "write":
        made = table({"n": "int"}, "n")
        getattr(made, put)(numbers())
        assert made.run(count) == 5000


@pytest.mark.parametrize(
    "kind, keys",
    [
        ("int", [-1, -2, 5, 5]),
        ("float", [0.0, -0.0, -1.0, -2.0]),
        ("str", ["a", "é", "a", ""]),
        ("decimal", [Decimal("1.0"), Decimal("1.00"), Decimal(10**40), Decimal(10**40 + 1)]),
    ],
)
def test_repeated_keys_are_counted_for_a_table_that_exists(table, capsys, kind, keys):
    made = table({"k": kind}, "k")
    made.load(({"k": key} for key in keys), repeats="last")
    assert "1 of 4 records have the key (k)" in capsys.readouterr().err and made.run(count) == 3
