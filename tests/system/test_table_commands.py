"""Listing, describing, widening, ageing and dropping a table, by command and from Python."""

from datetime import datetime, timedelta, timezone

import pytest
from local_cluster import wait_until

import chunkwise

NOW = datetime.now(timezone.utc)


@pytest.mark.parametrize("by_command", [True, False])
def test_a_tables_life(shared_cluster, db, table, by_command):
    rows = [{"id": 1, "at": NOW - timedelta(days=400)}, {"id": 2, "at": NOW}]
    made = table({"id": "int", "at": "timestamp"}, "id", rows)
    command = shared_cluster.command
    assert made.name in command("tables").stdout.split()

    if by_command:
        command("add-column", made.name, "note", "str")
        command("retention", made.name, "--column", "at", "--keep", "90d")
    else:
        made.add_column("note", "str")
        made.set_retention("at", timedelta(days=90))
    described = command("describe", made.name).stdout
    assert "note" in described and "str?" in described

    def left():
        return [(record["id"], record["note"]) for record in map(dict, db.table(made.name).scan())]

    wait_until(lambda: left() == [(2, None)], what="the old record to expire")

    command("drop", made.name)
    with pytest.raises(chunkwise.InvalidInput, match=made.name):
        db.table(made.name)


@pytest.mark.parametrize("unit, wrong, per_second", [("s", "ms", 1), ("ms", "ns", 1000)])
def test_a_unit_that_would_expire_every_record_is_refused(table, unit, wrong, per_second):
    times = [None, (SECOND - 100 * 86_400) * per_second, SECOND * per_second]
    made = table({"id": "int", "at": "int?"}, "id", [{"id": i, "at": times[i]} for i in range(3)])
    with pytest.raises(chunkwise.InvalidInput, match=f"seem to be in '{unit}'"):
        made.set_retention("at", timedelta(days=90), unit=wrong)
    made.set_retention("at", timedelta(days=90), unit=unit)
    wait_until(lambda: [record.id for record in made.scan()] == [0, 2])


SECOND = int(NOW.timestamp())


@pytest.mark.parametrize(
    "unit, value",
    [
        ("s", 20260131),
        ("s", 20_484),
        ("s", 2026013114),
        ("s", 1_769_868_300_000),
        ("ms", 202601311405),
        ("us", 20260131140509),
    ],
)
def test_a_column_that_does_not_count_in_the_unit_is_refused(table, unit, value):
    rows = [{"id": i, "at": None} for i in range(5000)] + [{"id": 5000, "at": value}]
    made = table({"id": "int", "at": "int?"}, "id", rows)
    with pytest.raises(chunkwise.InvalidInput, match=f"column 'at' has values such as {value}"):
        made.set_retention("at", timedelta(days=90), unit=unit)


@pytest.mark.parametrize("unit, per_second", [("s", 1), ("ns", 10**9)])
@pytest.mark.parametrize("origin", [1980, 2001, 2010])
def test_a_count_from_another_year_is_not_taken_for_old(table, origin, unit, per_second):
    count = SECOND - int(datetime(origin, 1, 6, tzinfo=timezone.utc).timestamp())
    rows = [{"id": 1, "at": SECOND * per_second}, {"id": 2, "at": count * per_second}]
    made = table({"id": "int", "at": "int"}, "id", rows)
    year = datetime.fromtimestamp(count, timezone.utc).year
    with pytest.raises(chunkwise.InvalidInput, match=f"{count * per_second}.*--oldest-year {year}"):
        made.set_retention("at", timedelta(days=90), unit=unit)
    with pytest.raises(chunkwise.InvalidInput, match="may count from a later year"):
        made.set_retention("at", timedelta(days=90), unit=unit, oldest_year=year + 1)
    made.set_retention("at", timedelta(days=90), unit=unit, oldest_year=year)
    wait_until(lambda: [record.id for record in made.scan()] == [1])


@pytest.mark.parametrize(
    "unit, mark, year",
    [
        ("s", 0, 1970),
        ("s", -1, 1969),
        ("ms", -9999, 1969),
        ("s", -62_135_596_800, 1),
        ("ns", -(2**63), 1677),
        (None, datetime(1970, 1, 1, tzinfo=timezone.utc), 1970),
        (None, datetime(1970, 1, 21, 11, 37, tzinfo=timezone.utc), 1970),
        (None, datetime(1899, 12, 30, tzinfo=timezone.utc), 1899),
        (None, datetime(1, 1, 1, tzinfo=timezone.utc), 1),
    ],
    ids=str,
)
def test_a_mark_for_no_time_is_not_taken_for_old(table, unit, mark, year):
    now = {None: NOW, "s": SECOND, "ms": SECOND * 10**3, "ns": SECOND * 10**9}[unit]
    rows = [{"id": 1, "at": now}, {"id": 2, "at": mark}, {"id": 3, "at": None}]
    made = table({"id": "int", "at": "int?" if unit else "timestamp?"}, "id", rows)
    for vouched in None, year + 1:
        with pytest.raises(chunkwise.InvalidInput, match=f"no time at all.*--oldest-year {year} "):
            made.set_retention("at", timedelta(days=90), unit=unit, oldest_year=vouched)
    made.set_retention("at", timedelta(days=90), unit=unit, oldest_year=year)
    wait_until(lambda: [record.id for record in made.scan()] == [1, 3])


@pytest.mark.parametrize("value", [20260131, 820_000_000, 0])
def test_a_rule_pauses_while_it_would_delete_what_is_not_a_time(start_cluster, value):
    cluster = start_cluster(1, snapshot_retention="4s")
    db = cluster.connect()
    odd, witness = (db.create_table(n, {"id": "int", "at": "int"}, "id") for n in ("odd", "w"))
    for made in odd, witness:
        made.set_retention("at", timedelta(seconds=60), unit="s")
    recent = [{"id": i, "at": SECOND + 86_400} for i in range(2, 20_000)]
    odd.write([{"id": 1, "at": SECOND - 3600}, *recent, {"id": 20_000, "at": value}])
    for _ in range(2):
        witness.write([{"id": 1, "at": SECOND - 3600}])
        wait_until(lambda: witness.get(1) is None)
    assert odd.get(1) and odd.get(20_000)
    assert f"such as {value}" in cluster.command("describe", "odd").stdout
    odd.delete([20_000])
    wait_until(lambda: odd.get(1) is None)


@pytest.mark.parametrize(
    "value, repeating, distinct",
    [
        ([(1, "a"), (2, "b"), (1, "c")], "value1", "value2"),
        ({1: "a", 2: "b", 3: "a"}, "value", ["value", "key"]),
        ({(1, 1), (1, 2), (2, 3)}, "key1", "key2"),
    ],
)
def test_a_saved_result_loses_no_entry_to_its_key(db, table, value, repeating, distinct):
    source = table({"n": "int"}, "n")
    job, name = (lambda records, value: value), f"{source.name}_saved"
    with pytest.raises(chunkwise.InvalidInput, match=rf"1 of its 3 entries .* \({repeating}\)"):
        source.save(job, {"value": value}, to=name, key=repeating)
    assert source.save(job, {"value": value}, to=name, key=distinct) == 3
    assert len(list(db.table(name).scan())) == 3


def test_an_age_that_overflows_is_refused(shared_cluster, table):
    made = table({"at": "timestamp"}, "at")
    words = ["retention", made.name, "--column=at", "--keep=213504d"]
    assert "too long" in shared_cluster.command(*words, check=False).stderr


def test_a_rule_that_could_only_pause_is_refused(table):
    made = table({"at": "int"}, "at")
    with pytest.raises(chunkwise.InvalidInput, match="oldest-year"):
        made.set_retention("at", timedelta(days=3650), unit="s")
    made.set_retention("at", timedelta(days=3650), unit="s", oldest_year=2005)


@pytest.mark.parametrize("keep", [90, 90.0, "90", True, None])
def test_a_period_without_a_unit_sets_no_rule(table, keep):
    made = table({"at": "int"}, "at")
    with pytest.raises(chunkwise.InvalidInput, match=r"timedelta\(days=90\)"):
        made.set_retention("at", keep, unit="s")


@pytest.mark.parametrize("verb", ["write", "update"])
def test_a_column_that_another_client_added_can_be_written(db, numbers, verb):
    db.table(numbers.name).add_column("fraud", "bool")
    getattr(numbers, verb)({**record, "fraud": True} for record in numbers.scan())
    assert [record.fraud for record in numbers.scan()] == [True, True]
