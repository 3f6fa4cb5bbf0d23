"""A load drops no record for sharing a key, unless it is told to."""

import itertools
import sys
from decimal import Decimal

import pandas
import pytest

import chunkwise
from chunkwise import repeats

_names = (f"repeating{number}" for number in itertools.count())
TEXT = "who,n\nAnn,1\nBob,2\nAnn,3\n"
ROWS = [{"who": "Ann", "n": 1}, {"who": "Bob", "n": 2}, {"who": "Ann", "n": 3}]
LAST = [("Ann", 3), ("Bob", 2)]
COUNTED = "1 of 3 records have the key (who) of an earlier one"


def values(table):
    return [tuple(record.values()) for record in table.scan()]


@pytest.mark.parametrize("dry_run", ["", "--dry-run"])
def test_the_command_names_both_lines(load, dry_run):
    refusal = load(TEXT, f"--key who {dry_run}")
    assert "0.csv, line 4: " in refusal and "Ann" in refusal and "line 2," in refusal
    assert COUNTED in refusal and "--repeats last" in refusal


def test_the_ways_out_that_the_command_names(load):
    assert load(TEXT, "--key who --repeats last") == LAST and f"note: {COUNTED}" in load.said
    assert len(load(TEXT, "--key who,n")) == 3
    assert len(load(TEXT, "--line-column line --header-line 1")) == 3


@pytest.mark.parametrize(
    "texts, suffix",
    [
        (["id,n\n1,5\n", "id,n\n2,6\n1,7\n"], ".csv"),
        (["day,id\nx,31.01.2026\n", "day,id\ny,30.01.2026\nz,31.01.2026\n"], ".csv"),
        (['{"id": 1}\n', '\n{"id": 2}\n{"id": 1}\n'], ".jsonl"),
    ],
)
def test_a_key_may_come_again_in_another_file(load, texts, suffix):
    refusal = load(texts, "--key id", suffix=suffix)
    assert f"1{suffix}, line 3: " in refusal and f"0{suffix}, and would replace it" in refusal


def test_repeats_are_found_to_the_end_of_a_large_load(load):
    keys = [*range(3_000_000), 1_500_000, 5, 2_999_999, 5]
    refusal = load("id\n" + "\n".join(map(str, keys)), "--key id")
    assert "line 3000002: " in refusal and "line 1500002," in refusal
    assert "4 of 3000004 records have the key (id)" in refusal


def test_a_table_that_exists_loses_no_record_of_a_load_either(load, table):
    made = table({"who": "str", "n": "int"}, "who")
    for options in "", "--dry-run", "--repeats refuse":
        assert "line 4: " in load(TEXT, options, made)
    for rows, given in (ROWS, None), (iter(ROWS), None), (ROWS, "refuse"):
        with pytest.raises(chunkwise.InvalidInput, match="1 of 3 records"):
            made.load(rows, repeats=given)
    with pytest.raises(chunkwise.InvalidInput, match='"last" or "refuse"'):
        made.load(ROWS, repeats="first")
    assert values(made) == []
    assert load(TEXT, "--repeats last", made) == LAST and f"note: {COUNTED}" in load.said
    assert "line 4: " in load(TEXT, "", made)
    made.load(ROWS[:2])  # It may replace what the table has.
    assert values(made) == [("Ann", 1), ("Bob", 2)]


@pytest.mark.parametrize("form", ["dicts", "frame", "csv", "arrow", "parquet", "folders"])
def test_the_client_makes_no_table_that_lacks_records(db, tmp_path, capsys, form):
    source, frame = tmp_path / "source", pandas.DataFrame(ROWS)
    if form in ("arrow", "parquet", "folders"):
        pyarrow = pytest.importorskip("pyarrow")
        frame.to_parquet(source, partition_cols=["who"] if form == "folders" else None)
        source = pyarrow.table(frame) if form == "arrow" else source
    else:
        source.write_text(TEXT)
        source = {"dicts": ROWS, "frame": frame, "csv": source}[form]
    name = next(_names)
    with pytest.raises(chunkwise.InvalidInput, match="Ann.*1 of 3 records.*repeats"):
        db.load(name, source, "who")
    assert name not in [each.name for each in db.tables()]
    made = db.load(name, source, "who", repeats="last")
    assert [(record.who, record.n) for record in made.scan()] == LAST
    assert f"note: {COUNTED}" in capsys.readouterr().err


@pytest.mark.parametrize("has_numpy", [True, False])
@pytest.mark.parametrize(
    "keys", [[-1, -2, -1], [0.0, 1.5, -0.0], [Decimal("1.0"), Decimal(2), Decimal("1.00")]], ids=str
)
def test_keys_are_equal_as_the_table_has_them(db, monkeypatch, keys, has_numpy):
    if not has_numpy:
        monkeypatch.delitem(sys.modules, "numpy")
    with pytest.raises(chunkwise.InvalidInput, match="records 1 and 3 both"):
        db.load(next(_names), [{"k": key} for key in keys], "k")


def test_two_keys_with_one_hash_are_no_repeat(db, monkeypatch):
    monkeypatch.setattr(repeats, "_parts_to_hash", lambda column: [map(len, column.to_list())])
    assert len(db.load(next(_names), ROWS[:2], "who")) == 2


def test_hashes_that_wait_in_a_file_are_compared_too(db, monkeypatch):
    monkeypatch.setattr(repeats, "_MOST_WAITING_BYTES", 5000)
    monkeypatch.setattr(chunkwise.loading, "MAX_PAGE_RECORDS", 400)
    rows = [{"id": number} for number in [*range(5000), *range(7, 5000, 10)]]
    with pytest.raises(chunkwise.InvalidInput, match="records 8 and 5001 .* 500 of 5500 records"):
        db.load(next(_names), rows, "id")


@pytest.mark.parametrize("order", [[0, 1], [1, 0]])
def test_shares_drop_no_record(table, tmp_path, order):
    pytest.importorskip("pyarrow")
    pandas.DataFrame(ROWS[:2]).to_parquet(tmp_path / "a.parquet")
    pandas.DataFrame(ROWS[2:]).to_parquet(tmp_path / "b.parquet")
    made = table({"who": "str", "n": "int"}, "who")

    def send(name, share, **options):
        return made.load_share(tmp_path, name=name, share=share, of=2, wait=False, **options)

    if order[0] == 1:
        assert send("first", 1) is None
    with pytest.raises(chunkwise.InvalidInput, match="records 1 and 3 both"):
        send("first", 0)
    with pytest.raises(chunkwise.InvalidInput, match="has failed"):
        send("first", 1)
    assert values(made) == []
    assert [send("second", share, repeats="last") for share in order][-1] and values(made) == LAST
    with pytest.raises(chunkwise.InvalidInput, match="records 1 and 3 both"):
        send("third", 0)


def test_an_option_that_is_none_is_not_given(db, tmp_path):
    (file := tmp_path / "a.csv").write_text(TEXT)
    options = {"line_column": "line", "header_line": 1, "dates": None, "ignore": None}
    assert len(db.load(next(_names), file, key=None, **options)) == 3
    for source, options, complaint in [
        (file, {"key": 5}, "must be a column's name"),
        (file, {"key": "n", "types": ["n"]}, "types= takes a dict"),
        (ROWS, {"key": None}, "key"),
        (ROWS, {"key": None, "line_column": "line"}, "line_column is only for CSV"),
    ]:
        with pytest.raises(chunkwise.InvalidInput, match=complaint):
            db.load(next(_names), source, **options)
