"""No column is lost, split or changed by its name, its type or its place in a load."""

import json
import re
from datetime import UTC, datetime
from decimal import Decimal
from types import SimpleNamespace

import pandas
import pytest

import chunkwise


def test_ignore_leaves_out_one_column(load, table):
    text = "id,Fee,Fee %\n1,5.5,10\n"
    assert load(text, ["--key=id", "--ignore=Fee %"]) == [(1, 5.5)]
    assert 'columns left out: "Fee %"' in load.said
    assert load(text, "--key=id --ignore=Fee") == [(1, 10)]
    assert 'may mean "Fee" or "Fee %"' in load(text, "--key=id --ignore=fee")
    assert load([text, "id,Fee\n2,6\n"], ["--key=id", "--ignore=Fee %"]) == [(1, 5.5), (2, 6)]
    assert "only some files" in load([text, "id,Fee %\n2,6\n"], "--key=id --ignore=Fee")
    documents = '{"_id": "a", "k": 1}\n{"id": 7, "k": 2}\n'
    assert load(documents, "--key=k --ignore=_id") == [(1, None), (2, 7)]
    assert load('{"_id": "a", "id": 1}', "--key=id --ignore=_id") == [(1,)]


@pytest.mark.parametrize(
    "one, other",
    [("Änderung", "änderung"), ("STRASSE", "Straße"), ("ΟΔΟΣ", "οδος"), ("Change", "change")],
)
def test_names_match_in_any_case(load, table, one, other):
    both = [(1, 5), (2, 6)]
    first, second = json.dumps({"id": 1, one: 5}), json.dumps({"id": 2, other: 6})
    assert load([f"id,{one}\n1,5", f"id,{other}\n2,6"], "--key id") == both
    assert f"--type {one}=TYPE to make them one" in load([first, second], "--key id")
    assert load([first, second], f"--key id --type {one}=int") == both
    assert f'"{other}" as {one}' in load.said
    assert load([first, f"id,{other}\n2,6"], "--key id") == both
    assert load(f"ID,{one}\n1,5", table=table({"id": "int", other: "int"}, "id")) == both[:1]


def test_json_members_that_differ_in_case_are_two_columns(load, table):
    lower, upper, both = '{"id": 1, "t": 5}\n', '{"ID": 2, "T": 6}\n', '{"id": 3, "t": 7, "T": 8}\n'
    records = [(1, 5, None), (2, None, 6), (3, 7, 8)]
    assert load(lower + upper, "--key id") == records[:2]
    assert "'t' and 'T' are two columns" in load.said
    assert load(lower * 3 + upper + both, "--key id --repeats last") == records
    assert load([lower, upper, both], "--key id --type t=int --type T=int") == records
    assert "name this file first" in load([lower, upper, both], "--key id --type t=int")
    assert "no column 'T'" in load(lower + upper, table=table({"id": "int", "t": "int?"}, "id"))


def test_names_that_may_mean_two_things_are_not_merged(load, table):
    assert "would both be" in load('{"id": 1, "Sum ($)": 5}\n{"id": 2, "Sum (€)": 6}', "--key id")
    assert "would both be" in load(["id,Fee\n1,5", "id,Fee %\n2,6"], "--key id")
    assert load('{"id": 1, "a": 5, "A": 6}', "--key id") == [(1, 5, 6)]
    twins = table({"id": "int", "Ab": "int?", "aB": "int?"}, "id")
    assert "may be the column" in load("id,AB\n1,5", table=twins)


@pytest.mark.parametrize("name, below", [("year", ""), ("sale-year", ""), ("sale year", "batch")])
def test_a_column_in_a_folders_name_is_not_dropped(shared_cluster, tmp_path, name, below):
    files = [tmp_path / f"{name}={year}" / below / "part.csv" for year in (2025, 2026)]
    for file in files:
        file.parent.mkdir(parents=True)
        file.write_text("id,n\n1,5\n")
    line = "load", f"in_folders_{name.encode().hex()}", *files, "--key=id"
    assert f"'{name}' is in the folder's name" in shared_cluster.command(*line, check=False).stderr
    assert (
        "would replace it" in shared_cluster.command(*line, f"--ignore={name}", check=False).stderr
    )
    shared_cluster.command(*line, f"--ignore={name}", "--repeats=last")


@pytest.mark.parametrize(
    "kind, value, option, complaint",
    [
        ("float", "12345678901234567.89", "--type=v=decimal", "that column is float"),
        ("int", "01234", "--type=v=str", "that column is int"),
        ("int", "01234", "--type=w=int", "which the table lacks"),
        ("int", "01234", "--type=id=int", "looks like a code"),
        ("decimal", "01234", "", "looks like a code"),
        ("int", "555 123 456", "", "looks like a code"),
        ("decimal", "$5\n2,€6", "--type=v=decimal", "several currencies"),
        ("timestamp", "2026-12-31 23:59:60", "--type=v=timestamp", "takes values of type"),
    ],
)
def test_a_type_switches_off_no_other_check(load, table, kind, value, option, complaint):
    target = table({"id": "int", "v": kind}, "id")
    assert complaint in load(f"id,v\n1,{value}\n", option, table=target)
    assert list(target.scan()) == []


def test_what_a_chosen_type_changes_is_named(load, db, table):
    assert "several currencies" in load("id,v\n1,$5\n2,€6", "--key id --type v=decimal")
    assert load("id,v\n1,007", "--key id --type v=decimal") == [(1, Decimal(7))]
    assert '"007", which looks like a code' in load.said
    assert load('{"id": 1, "v": 9007199254740993}', "--key id --type v=float") == [(1, 2.0**53)]
    with pytest.raises(chunkwise.InvalidInput, match="that column is float"):
        db.load(load.table, [{"id": 2, "v": 1}], types={"v": "decimal"})


JANUARY = "id,day\n1,30.01.2026\n"


@pytest.mark.parametrize(
    "later, complaint, option, last",
    [
        ("2,14.02.26", "whose year has two digits", "--dates dmy", "2026-02-14"),
        ("2,open\n3,14.02.2026", "not a date like the others", "--type day=date", "2026-02-14"),
        ("2,open\n" * 40 + "3,14.02.2026", "not a date", "--type day=date", "2026-02-14"),
        ("2,14.02.2026 00:00", "among times", "--type day=str", "14.02.2026 00:00"),
        ("2,02.03.2026\n3,x", "not a date", "--type day=date --dates mdy", "x"),
    ],
)
def test_a_later_files_dates_are_stored_like_the_first(load, db, later, complaint, option, last):
    later = f"id,day\n{later}\n"
    if "times" not in complaint:
        assert complaint in load([JANUARY, later], "--key id")
    assert load(JANUARY, "--key id") == [(1, "2026-01-30")]
    made = db.table(load.table)
    assert complaint in load(later, table=made)
    assert load(later, f"{option} --repeats last", table=made)[-1][-1] == last


def test_dates_kept_as_written_are_not_joined_by_rewritten_ones(load, db):
    assert load(JANUARY, "--key id --type day=str") == [(1, "30.01.2026")]
    assert "the table has other text" in load("id,day\n2,31.01.2026", table=db.table(load.table))


def test_files_of_one_source_settle_each_other(load):
    shown, unclear = "id\tn\tday\n1\t7,25\t01/13/2026\n", "id\tn\tday\n2\t1.500\t02/03/2026\n"
    assert load([unclear, shown], "--key id") == [(1, 7.25, "2026-01-13"), (2, 1500, "2026-02-03")]
    said = load(["id;n\n1;7,25\n", "id,n\n2,1.500\n"], "--key id")
    assert "1.csv, line 2" in said and "point for 1.500, --decimal comma for 1500" in said
    said = load(["id;d\n1;13.01.2026\n", "id,d\n2,02.03.2026\n"], "--key id")
    assert "dmy for 2026-03-02, --dates mdy for 2026-02-03" in said
    times = load(["id,t\n1,2026-01-31\n", "id,t\n2,2026-01-31 10:00\n"], "--key id")
    assert times[0] == (1, datetime(2026, 1, 31, tzinfo=UTC))
    zones = ["id,t\n1,2026-01-31 10:00+01:00\n", "id,t\n2,2026-01-31 10:00\n"]
    assert "has no offset" in load(zones, "--key id")


def test_the_order_of_dates_does_not_rewrite_codes(load):
    text = "id,day,sort\n1,02/03/2026,20-11-03\n"
    assert "may be a date or a code" in load(text, "--key id --dates dmy")
    assert load(text, "--key id --dates dmy --type sort=str") == [(1, "2026-03-02", "20-11-03")]
    assert load(text, "--key id --dates dmy --type sort=date") == [(1, "2026-03-02", "2003-11-20")]
    text = "id;a;b\n1;02.03.26;03.03.26\n"
    assert load(text, "--key id --dates dmy") == [(1, "2026-03-02", "2026-03-03")]


def test_a_frames_index_is_never_dropped(table):
    made = table({"id": "int", "day": "str?"}, "id")
    for name, complaint in (
        ("Day", "unknown column 'Day'"),
        (None, "no name"),
        ("id", "other values"),
    ):
        frame = pandas.DataFrame({"id": [1, 2]}, index=pandas.Index(["mon", "tue"], name=name))
        for put in made.load, made.write:
            with pytest.raises(chunkwise.InvalidInput, match=complaint):
                put(frame)
    made.load(frame.rename_axis("day"))
    made.write(pandas.DataFrame({"id": [3]}).set_index("id", drop=False))
    made.delete(frame.iloc[:1].rename_axis("Day"))
    assert list(made.scan()) == [{"id": 2, "day": "tue"}, {"id": 3, "day": None}]


@pytest.mark.parametrize("kind", "int float bool str bytes timestamp decimal".split())
def test_a_column_may_be_none_throughout(table, kind):
    made = table({"id": "int", "v": f"{kind}?"}, "id")
    made.write([{"id": 1, "v": None}])
    made.write([{"id": 2}])
    made.load(pandas.DataFrame({"id": [3], "v": [None]}))
    assert [record.v for record in made.scan()] == [None] * 3


def test_a_folder_further_up_that_names_a_column_is_not_ignored(shared_cluster, table, tmp_path):
    made = table({"id": "int", "year": "int?"}, "id")
    (folder := tmp_path / "year=2026" / "batch").mkdir(parents=True)
    (folder / "a.csv").write_text("id\n1\n")
    done = shared_cluster.command("load", made.name, folder / "a.csv", check=False)
    assert "'year' is in the folder's name" in done.stderr


def test_null_is_no_base64(load, table):
    made = table({"id": "int", "b": "bytes?"}, "id")
    loaded = load('id,b\n1,aGk=\n2,NULL\n3,None\n4,"=""NULL"""\n', table=made)
    assert loaded == [(1, b"hi"), (2, None), (3, None), (4, b"5B\xcb")]


def column_of(load, values, options=""):
    text = "id;v\n" + "".join(f"{i};{value}\n" for i, value in enumerate(values.split("|")))
    loaded = load(text, "--key id " + options)
    return loaded if isinstance(loaded, str) else [value for _, value in loaded]


@pytest.mark.parametrize(
    "values, wanted",
    [
        ("12,-|1.200,-|15,50|12,50-", [12.0, 1200.0, 15.5, -12.5]),
        ("120.-|1'200.--|-5.\u2013|7.00-", [120.0, 1200.0, -5.0, -7.0]),
        ("(1.200)|(3)|15,50", [-1200.0, -3.0, 15.5]),
        ("1,012.5|(1.1)", [1012.5, -1.1]),
        ("$12.5|(1.1)", [12.5, -1.1]),
        ("3|(12.50)", [3, -12.5]),
        ("3.75|(12.25)", [3.75, -12.25]),
        ("($1.10)|($2)", [-1.1, -2]),
        ("(1,200.50)|(3.75)", [-1200.5, -3.75]),
        ("+5|-3|0", [5, -3, 0]),
        ("12,5|7,25|3", [12.5, 7.25, 3.0]),
        ("1,234,567|2,050", [1234567, 2050]),
        ("€ 45,-|45,- €|3,50 €-", [45.0, 45.0, -3.5]),
        ("1.9|1.10|2.50|1.05", [1.9, 1.1, 2.5, 1.05]),
        ("1.10|1.20|1.90", [1.1, 1.2, 1.9]),
        ("31.12.9999|31.12.4712|30.06.2023", ["9999-12-31", "4712-12-31", "2023-06-30"]),
        ("1/1/0001|1/1/3000|6/30/2023", ["0001-01-01", "3000-01-01", "2023-06-30"]),
        ("2026/1/5|9999/12/31|2026/2/1", ["2026-01-05", "9999-12-31", "2026-02-01"]),
    ],
)
def test_a_value_keeps_its_meaning(load, values, wanted):
    assert column_of(load, values) == wanted


@pytest.mark.parametrize(
    "values",
    [
        "1.9|1.10|1.1",
        "3.8|3.9|3.10|3.11",
        "1001-1-2|3300-2-5",
        "2001-1-2|1950-3-4|3300-2-5",
        "2024.1.3|2024.2.1",
        "2021.06.06|2021.12.17",
        "2026-01-05 09:00-12:00|2026-01-05 13:00-17:30",
        "15.01.2026 14:00-16:00",
    ],
)
def test_versions_codes_and_spans_of_time_stay_text(load, values):
    assert column_of(load, values) == values.split("|")


def test_an_offset_that_may_be_the_end_of_a_span(load):
    spans = "2026-01-05 09:00-12:00|2026-01-06 08:00-10:00"
    assert "may be a span of time" in column_of(load, spans)
    assert column_of(load, spans, "--type v=str") == spans.split("|")
    assert [time.hour for time in column_of(load, spans, "--type v=timestamp")] == [21, 18]
    times = "2026-01-05 02:00-05:00|2026-01-05 14:00-05:00|2026-01-05T01:00-05:00"
    assert [time.hour for time in column_of(load, times)] == [7, 19, 6]


def test_a_file_of_open_ends_or_of_codes_beside_one_of_dates(load):
    dates = "id;v\n1;28.02.2025\n"
    assert load([dates, "id;v\n2;31.12.9999\n"], "--key id") == [
        (1, "2025-02-28"),
        (2, "9999-12-31"),
    ]
    refusal = load([dates, "id;v\n2;3300-2-5\n"], "--key id")
    assert "line 2" in refusal and "may be a code" in refusal


def test_versions_in_two_files_stay_text(load):
    loaded = load(["id;v\n1;3.8\n2;3.9\n", "id;v\n3;3.10\n4;3.11\n"], "--key id")
    assert [value for _, value in loaded] == ["3.8", "3.9", "3.10", "3.11"]


def test_two_spellings_of_a_number_in_two_files_or_for_a_key(load, table):
    assert 'other than "1.1"' in load(["id,v\n1,1.1\n2,1.04\n", "id,v\n3,1.10\n"], "--key id")
    prices = ["id,v\n1,2.5\n", "id,v\n2,2.50\n"]
    assert load(prices, "--key id") == [(1, 2.5), (2, 2.5)]
    assert "line 2: column 'v' has \"2.50\"" in load(prices, "--key v")
    columns, both = {"id": "int", "v": "float"}, "id,v\n1,2.5\n2,2.50\n"
    assert load(both, table=table(columns, "id")) == [(1, 2.5), (2, 2.5)]
    assert "--type v=float" in load(both, table=table(columns, "v"))


@pytest.mark.parametrize("stem", ["2024001.", "4500012345.", "1,"])
def test_two_spellings_of_a_key_replace_no_record(load, stem):
    text = "id;v\n" + "".join(f"{stem}{item};x\n" for item in ("1", "10", "04"))
    assert f'other than "{stem}1"' in load(text, "--key id")


@pytest.mark.parametrize("values", ["0.0|0.00|1.2", "2.5|2.50", "3.1|3.10|19.99", "1.2|1.20|-4"])
def test_amounts_may_be_typed_in_two_ways(load, values):
    assert column_of(load, values) == [float(value) for value in values.split("|")]


@pytest.mark.parametrize("key", ["id", "v"])
def test_two_spellings_of_a_number_after_thousands_of_others(load, key):
    many = "id,v\n" + "".join(f"{n},{n + 2}.04\n" for n in range(5000))
    twins = '"1.10", which may be a version or a code other than "1.1"'
    assert f"line 5003: column 'v' has {twins}" in load(
        f"{many}5000,1.1\n5001,1.10\n", f"--key {key}"
    )
    assert twins in load([f"{many}5000,1.1\n", "id,v\n5001,1.10\n"], f"--key {key}")
    assert len(load(f"{many}5000,1.2\n5001,1.10\n", f"--key {key}")) == 5002


@pytest.mark.parametrize("name", ["conversion", "released_amount", "promo_code_discount"])
def test_a_word_inside_a_name_makes_no_version(load, name):
    assert load(f"id,{name}\n1,0.5\n2,0.50\n", "--key id") == [(1, 0.5), (2, 0.5)]


@pytest.mark.parametrize("name", ["icd9_dx", "version_name", "releaseTag"])
def test_codes_are_known_by_any_word_of_their_name_and_across_files(load, name):
    assert 'other than "1.5"' in load([f"id,{name}\n1,1.5\n", f"id,{name}\n2,1.50\n"], "--key id")


def test_what_looks_like_amounts_hides_no_versions(load):
    assert 'other than "1.1"' in column_of(load, "1.0|1.00|1.1|1.10")
    assert 'other than "1.5"' in load("id,app_version\n1,1.5\n2,1.50\n", "--key id")


def test_versions_that_begin_with_a_year_are_dates_only_when_told(load):
    assert column_of(load, "2025.1.1|2025.12.1") == ["2025.1.1", "2025.12.1"]
    assert "only with --type v=date" in load.said
    assert column_of(load, "2025.1.1|2025.12.1", "--type v=date") == ["2025-01-01", "2025-12-01"]


def test_night_shifts_are_times_only_when_told(load):
    shifts = "2026-01-05 22:00-06:00|2026-01-06 23:00-07:00"
    assert "line 2: column 'v' has \"2026-01-05 22:00-06:00\"" in column_of(load, shifts)
    assert column_of(load, shifts, "--type v=str") == shifts.split("|")
    assert [time.hour for time in column_of(load, shifts, "--type v=timestamp")] == [4, 6]


@pytest.mark.parametrize(
    "values, kind, numbers",
    [
        ("(1)|(2)", "int", [-1, -2]),
        ("(1.1)|(1.2)", "float", [-1.1, -1.2]),
        ("(1,2)|(30,4)", "float", [-1.2, -30.4]),
        ("(101,102,103)|(7)", "int", [-101102103, -7]),
        ("12.5|(1)|3.75", "float", [12.5, -1, 3.75]),
        ("12.5|(1.1)", "float", [12.5, -1.1]),
        ("2.3|(1.12)|4", "float", [2.3, -1.12, 4]),
        ("2.3|1.7-", "float", [2.3, -1.7]),
        ("1.1|1.10|1.04|2.5", "float", [1.1, 1.1, 1.04, 2.5]),
        ("2.20|2.2", "float", [2.2, 2.2]),
        ("250.4|401.9|250.40", "float", [250.4, 401.9, 250.4]),
        ("1|2-|3", "int", [1, -2, 3]),
        ("+44|+1|+353", "int", [44, 1, 353]),
        ("3E2|4E1", "float", [300, 40]),
        ("4,7|5|6,20", "float", [4.7, 5, 6.2]),
        ("101,102,103|205,310", "int", [101102103, 205310]),
        ("22,443,993|25", "int", [22443993, 25]),
    ],
)
def test_what_may_be_no_number_becomes_one_only_when_told(load, values, kind, numbers):
    refusal = column_of(load, values)
    assert ", line " in refusal and f"--type v={kind}" in refusal and "--type v=str" in refusal
    assert column_of(load, values, "--type v=str") == values.split("|")
    assert column_of(load, values, f"--type v={kind}") == numbers


@pytest.mark.parametrize("delimiter, other", [("\t", "x"), ("|", "x"), ("\t", 1.5), (";", 1.5)])
def test_pairs_are_prices_only_if_the_file_shows_decimal_commas(load, delimiter, other):
    text = f"id;v;w\n1;12,34;{other}\n".replace(";", delimiter)
    assert "which may be a list" in load(text, "--key id")
    assert load(text, "--key id --type v=str") == [(1, "12,34", other)]
    assert load(text, "--key id --type v=float") == [(1, 12.34, other)]
    assert load(text.replace("12,34", "12,05"), "--key id") == [(1, 12.05, other)]


def test_versions_for_a_float_column_of_a_table_stop_the_load(load, table):
    def into_floats(texts, options=""):
        return load(texts, options, table({"id": "int", "v": "float"}, "id"))

    versions = "id,v\n1,3.9\n2,3.10\n"
    for texts in versions, ["id,v\n1,3.9\n", "id,v\n2,3.10\n"], [versions, "id,v\n3,0.05\n"]:
        refusal = into_floats(texts)
        assert '"3.10", which may be a version' in refusal and "--type v=float" in refusal
    assert into_floats(versions, "--type v=float") == [(1, 3.9), (2, 3.1)]
    assert into_floats("id,v\n1,12.50\n2,3.10\n3,3.9\n") == [(1, 12.5), (2, 3.1), (3, 3.9)]
    assert into_floats("id,v\n1,3.10\n") == [(1, 3.1)]
    assert into_floats('{"id": 1, "v": 3.9}\n{"id": 2, "v": 3.10}\n') == [(1, 3.9), (2, 3.1)]


def test_commas_beside_a_column_with_decimal_points_may_be_those_of_lists(load, table):
    text = 'id,v,price\n1,"1,3",12.50\n2,2,3.75\n3,"2,10",4.10\n'
    floats = table({"id": "int", "v": "float", "price": "float"}, "id")
    for refusal in load(text, "--key id"), load(text, table=floats):
        assert "line 2: column 'v' has \"1,3\", which may be a list" in refusal
    assert [row[1] for row in load(text, "--key id --type v=str")] == ["1,3", "2", "2,10"]
    for option in "--type v=float", "--decimal comma":
        assert [row[1] for row in load(text, f"--key id {option}")] == [1.3, 2, 2.1]
    assert [row[1] for row in load(text.replace("2,10", "2,05"), "--key id")] == [1.3, 2, 2.05]


@pytest.mark.parametrize("delimiter", ",\t|")
def test_what_shows_that_commas_are_no_lists(load, table, delimiter):
    text = 'id;v;w\n1;"1,3";x\n2;2;y\n3;"2,4";z\n'.replace(";", delimiter)
    assert "line 2: column 'v' has \"1,3\", which may be a list" in load(text, "--key id")
    floats = table({"id": "int", "v": "float", "w": "str"}, "id")
    beside = re.sub("[xyz]", '"2,05"', text)
    for loaded in load(text, table=floats), load(beside, "--key id"):
        assert [row[1] for row in loaded] == [1.3, 2, 2.4]


def test_a_frame_of_namespaces_has_the_attributes_of_all():
    items = [SimpleNamespace(id=1), SimpleNamespace(id=2, limit=5)]
    for each in items, items[::-1]:
        frame = chunkwise.to_pandas(each).sort_values("id")
        assert list(frame.columns) == ["id", "limit"]
        assert frame["limit"].fillna(0).tolist() == [0, 5]


def test_names_whose_digits_are_parted_otherwise_are_two_columns(load, table):
    two = [(1, 5, None), (2, None, 6)]
    assert load(["id,Q1.11\n1,5\n", "id,Q11.1\n2,6\n"], "--key id") == two
    assert load('{"id": 1, "Q1.11": 5}\n{"id": 2, "Q11.1": 6}\n', "--key id") == two
    answers = table({"id": "int", "Q1_11": "int?"}, "id")
    assert "no column 'q11_1'" in load("id,Q11.1\n1,5\n", table=answers)
    assert load("id,q1.11\n1,5\n", table=answers) == [(1, 5)]


@pytest.mark.parametrize("values", ["1.085 12.500 950 2.000", "1.085 95 3.412", "2.500 3"])
def test_points_beside_counts_below_a_thousand_are_asked_about(load, values):
    text = "id,units\n" + "".join(f"{n},{value}\n" for n, value in enumerate(values.split()))
    assert "--decimal comma" in load(text, "--key id")
    counts = [int(value.replace(".", "")) for value in values.split()]
    assert [units for _, units in load(text, "--key id --decimal comma")] == counts


@pytest.mark.parametrize("values", ["1.085 1.090 1", "1.085 12.500", "1.085 2", "1.085 0.950 20"])
def test_rates_load_as_fractions(load, values):
    text = "id,rate\n" + "".join(f"{n},{value}\n" for n, value in enumerate(values.split()))
    assert [rate for _, rate in load(text, "--key id")] == list(map(float, values.split()))


@pytest.mark.parametrize("slot", ["9:00-11", "10:00-1200"])
def test_a_slot_of_time_is_not_taken_for_an_offset(load, slot):
    assert "may be a span of time" in load(f"id,slot\n1,2026-01-31 {slot}\n", "--key id")


def test_an_offset_apart_from_its_time_is_no_slot(load):
    [(_, at)] = load("id,at\n1,2026-01-31 14:05 -0500\n", "--key id")
    assert (at.hour, at.minute) == (19, 5)


def test_counts_below_a_thousand_may_be_in_another_file(load):
    assert "--decimal comma" in load(["id,n\n1,1.085\n2,12.500\n", "id,n\n3,950\n"], "--key id")


def test_an_ignore_that_matches_nothing_stops_the_load(load, table):
    text, made = "id,card_number\n1,x\n", table({"id": "int", "card_number": "str?"}, "id")
    for options, into in ("--key id", None), ("", made):
        assert '--ignore names "card_no"' in load(text, f"{options} --ignore card_no", into)
    assert load('{"id": 1}', "--ignore debug", made, ".jsonl") == [(1, None)]


def test_an_old_table_takes_no_file_under_another_key(db, table, tmp_path):
    old = table({"id": "int", "account": "int"}, "id")
    db.drop_table(old.name)
    db.create_table(old.name, old.columns, "account")
    (file := tmp_path / "a.csv").write_text("id,account\n1,7\n")
    for send in old.load, old.update:
        with pytest.raises(chunkwise.InvalidInput):
            send(file)


@pytest.mark.parametrize("is_made_anew", [False, True])
def test_a_table_that_goes_as_its_load_begins(db, table, tmp_path, monkeypatch, is_made_anew):
    old, run_program = table({"id": "int", "account": "int"}, "id"), chunkwise.loading.run_program

    def replace_and_run(*arguments, **options):
        db.drop_table(old.name)
        if is_made_anew:
            db.create_table(old.name, old.columns, "account")
        return run_program(*arguments, **options)

    monkeypatch.setattr(chunkwise.loading, "run_program", replace_and_run)
    (file := tmp_path / "a.csv").write_text("id,account\n1,7\n")
    with pytest.raises(chunkwise.InvalidInput, match="dropped or made anew"):
        old.load(file, **({} if is_made_anew else {"key": "id"}))
