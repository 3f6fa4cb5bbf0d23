"""A call that is made again with a source that the first one has eaten from never succeeds."""

import itertools

import pytest

import chunkwise

ROWS = [{"id": number, "n": number} for number in range(50)]
_names = (f"eaten{number}" for number in itertools.count())


def reader(rows):
    return pytest.importorskip("pyarrow").Table.from_pylist(rows).to_reader(7)


def of_duckdb(rows):
    return pytest.importorskip("duckdb").from_arrow(reader(rows).read_all()).arrow()


def generator(rows):
    yield from rows


ONCE = [generator, iter, lambda rows: map(dict, rows), reader, of_duckdb]


@pytest.mark.parametrize("make", ONCE)
def test_the_advised_retry_of_a_load(db, table, make):
    made, source = table({"id": "int", "n": "int"}, "id"), make(ROWS + ROWS[:1])
    with pytest.raises(chunkwise.InvalidInput, match='repeats="last".*is used up') as refusal:
        db.load(made.name, source)
    assert str(refusal.value).count("used up") == 1
    with pytest.raises(chunkwise.InvalidInput, match="earlier call has used up"):
        made.load(source, repeats="last")
    assert made.load(make(ROWS + ROWS[:1]), repeats="last") and len(made) == len(ROWS)


@pytest.mark.parametrize("make", ONCE)
@pytest.mark.parametrize("verb", ["write", "update", "load"])
def test_a_retry_after_the_column_was_added(table, make, verb):
    made, source = table({"id": "int"}, "id"), make(ROWS)
    with pytest.raises(chunkwise.InvalidInput, match="unknown column 'n'"):
        getattr(made, verb)(source)
    made.add_column("n", "int")
    with pytest.raises(chunkwise.InvalidInput, match="earlier call has used up"):
        getattr(made, verb)(source)


def test_a_retry_after_the_table_was_made(db, table):
    source = generator(ROWS)
    with pytest.raises(chunkwise.InvalidInput, match="use create_table"):
        db.load(next(_names), source, "id")
    with pytest.raises(chunkwise.InvalidInput, match="earlier call has used up"):
        table({"id": "int", "n": "int"}, "id").load(source)


def test_a_retry_of_a_delete(numbers):
    keys = iter(["one", 1, 2])
    with pytest.raises(chunkwise.InvalidInput, match="is of type str"):
        numbers.delete(keys)
    with pytest.raises(chunkwise.InvalidInput, match="earlier call has used up"):
        numbers.delete(keys)


def test_a_stream_fills_only_one_table(db):
    assert len(db.load(next(_names), source := reader(ROWS), "id")) == len(ROWS)
    with pytest.raises(chunkwise.InvalidInput, match="earlier call has used up"):
        db.load(next(_names), source, "id")
