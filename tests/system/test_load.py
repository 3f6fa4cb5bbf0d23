"""Files as people save them load like a clean one, or get a message that says where and why."""

import gzip
import itertools
import json
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from decimal import Decimal

import pandas
import pytest

import chunkwise

CLEAN = """\
account,booked_at,amount,day,memo
007,2026-01-31 14:05:00,1234.5,2026-01-31,café
010,2026-02-01 09:00:00,-0.25,2026-02-01,"a, b; c"
"""
RECORDS = [
    ("007", datetime(2026, 1, 31, 14, 5, tzinfo=UTC), 1234.5, "2026-01-31", "café"),
    ("010", datetime(2026, 2, 1, 9, 0, tzinfo=UTC), -0.25, "2026-02-01", "a, b; c"),
]
COLUMNS = {"account": "str", "booked_at": "timestamp", "amount": "float", "day": "str"}
GERMAN = """\
Kontoauszug;;;;
Account;DE89 3704;;;

Account;Booked At;Amount;Day;Memo
007;31.01.2026 14:05;1.234,50 €;31.01.2026;café
;;;;
010;01.02.2026 09:00;-0,25 €;01.02.2026;"a, b; c"
""".replace(
    "0,25- €", "-0,25 €"
)
AMERICAN = """\
Card activity, "January" 2026
 ACCOUNT ,Booked-At,AMOUNT,Day,Memo,,
007,1/31/2026 2:05 PM,"$1,234.50","Jan 31, 2026",café,,
010,2/1/2026 9:00:00 AM,($0.25),"February 1, 2026","a, b; c",,
"""
BRITISH = """\
account\tbooked at\tamount\tday\tmemo
007\t31/01/2026 15:05 +01:00\t 1 234.5 \t31-Jan-2026\tcafé
010\t01/02/2026 09:00 UTC\t−2.5E-1\t1-feb-2026\ta, b; c
""".replace(
    "bookedAt", "booked at"
)
PADDED = """\
account, booked_at, amount, day, memo
007, 2026/01/31 14:05, 1'234.5, 2026/1/31, café
010, 2026-02-01T09:00:00.000Z, 0.25-, 2026/2/1, "a, b; c"
"""
HEADER, *ROWS = CLEAN.splitlines(keepends=True)


def zstd(data):
    return subprocess.run(["zstd", "-c"], input=data, capture_output=True, check=True).stdout


SAVED = {
    "clean.csv": CLEAN.encode(),
    "excel.csv": CLEAN.replace("\n", "\r\n").encode("utf-8-sig"),
    "old-mac.csv": CLEAN.replace("\n", "\r").encode(),
    "unicode.txt": BRITISH.replace("\n", "\r\n").encode("utf-16"),
    "german.CSV": GERMAN.replace("\n", "\r\n").encode("utf-8-sig"),
    "sep.csv": ("sep=;\n" + GERMAN).encode(),
    "american.csv": AMERICAN.encode(),
    "british.tsv": BRITISH.encode(),
    "padded.csv": PADDED.encode(),
    "blank.csv": ("\n\n" + HEADER + "\n" + ROWS[0] + "  \n,,,,\n" + ROWS[1].strip()).encode(),
    "formulas.csv": CLEAN.replace("007", '="007"').replace('"a, b', '="a, b').encode(),
    "padded-formulas.csv": PADDED.replace("007", '="007"').replace('"a, b', '="a, b').encode(),
    "joined.csv": (HEADER + ROWS[0] + HEADER + ROWS[1]).encode(),
    "two-members.csv.gz": gzip.compress((HEADER + ROWS[0]).encode())
    + gzip.compress(ROWS[1].encode()),
    "packed.csv.zst": lambda: zstd(GERMAN.encode("utf-16")),
}

_names = (f"loaded{number}" for number in itertools.count())


@pytest.fixture
def load(shared_cluster, tmp_path):
    """`load(content, *options)` gives the finished command, with the table's name as `table`."""

    def run(content, *options, name="input.csv", table=None):
        (tmp_path / name).write_bytes(content if isinstance(content, bytes) else content.encode())
        table = table or next(_names)
        finished = shared_cluster.command("load", table, tmp_path / name, *options, check=False)
        finished.table = table
        return finished

    return run


def rows(db, finished):
    assert finished.returncode == 0, finished.stderr
    return [tuple(record.values()) for record in db.table(finished.table).scan()]


@pytest.mark.parametrize("name", SAVED)
def test_it_loads_like_the_clean_file(db, table, load, name):
    content = SAVED[name]() if callable(SAVED[name]) else SAVED[name]
    made = load(content, "--key", "account", name=name)
    assert rows(db, made) == RECORDS
    assert db.table(made.table).columns == COLUMNS | {"memo": "str"}
    existing = table(COLUMNS | {"memo": "str"}, "account")
    assert rows(db, load(content, name=name, table=existing.name)) == RECORDS


@pytest.mark.parametrize(
    "text, complaint, option, last",
    [
        ('id,n\n1,"1,234"', "line 2: column 'n' has \"1,234\"", "--decimal=point", 1234),
        ("id;n\n1;1.234", "thousands or decimals", "--decimal=comma", 1234),
        ("id;a;n\n1;1,50;1.085", "column 'n' has \"1.085\"", "--decimal=comma", 1085),
        ('id,a,n\n1,"1,50",1.085', "column 'n' has \"1.085\"", "--decimal=point", 1.085),
        ('id,a,n\n1,1.50,"1,085"', "column 'n' has \"1,085\"", "--decimal=point", 1085),
        ("id,a,n\n1,1.234.567,1.085", "thousands or decimals", "--decimal=comma", 1085),
        ("id,a,n\n1,31.01.2026,1.085", "thousands or decimals", "--decimal=comma", 1085),
        ("id,n\n1,1.085 €", "thousands or decimals", "--decimal=comma", 1085),
        ("id\tn\n1\t1.085", "thousands or decimals", "--decimal=comma", 1085),
        ("id|n\n1|1.234\n2|2.500", "thousands or decimals", "--decimal=comma", 2500),
        ("id;a;n\n1;2.5;1.085", "column 'n' has \"1.085\"", "--decimal=point", 1.085),
        ("id|a|n\n1|2.5|1.085", "column 'n' has \"1.085\"", "--decimal=comma", 1085),
        ("id\ta\tn\n1\t2.5\t1.085", "column 'n' has \"1.085\"", "--decimal=point", 1.085),
        ("id\n1.085", "thousands or decimals", "--decimal=comma", 1085),
        ("id,a,d\n1,13/03/2026,02/03/2026", "column 'd' has", "--dates=dmy", "2026-03-02"),
        ("id,d\n1,02.03.2026", "the day or the month", "--dates=dmy", "2026-03-02"),
        ("id,t\n1,2026-01-31 14:05:00.0000001", "microsecond", "--type=t=timestamp", RECORDS[0][1]),
        (
            "id,t\n1,2026-01-31 09:00+01:00\n2,2026-01-31 14:05",
            "line 3: column 't' has \"2026-01-31 14:05\", which has no offset",
            "--type=t=timestamp",
            RECORDS[0][1],
        ),
        ("id,d\n1,02/03/2026", "the day or the month", "--dates=mdy", "2026-02-03"),
        ("id,a,d\n1,1/13/2026,02.03.2026", "the day or the month", "--dates=mdy", "2026-02-03"),
        ("id,d\n1,02/03/2026", "--type d=str", "--type=d=str", "02/03/2026"),
        ("id,n\n1,5\nTotal,", "line 3: this looks like a row of totals", "--totals=skip", 5),
        ("1,5\n2,6", "line 1: no header names the key (id)", "--columns=id,n", 6),
        (b"id,s\n1,x\n2,caf\xe9", "line 3: column 's'", "--encoding=windows-1252", "café"),
        ("id:s\n1:x", "no header names the key", "--delimiter=:", "x"),
        ("id,N,n \n1,2,3", "two columns would be called 'n'", "--ignore=n", 2),
        ('{"id": 1, "a": 2, "b": [1]}', "line 1: column 'b'", "--ignore=b", 2),
        ('{"id": 1, "a": 2, "b": {}}', "is a JSON array or object", "--ignore=b", 2),
        ("id,a\n1,5\nid,a,fee\n3,7,1", "line 1: this looks like part of", "--header-line=3", 1),
        ("id,a\nx,y\nid,b,c\nz,u,v", "line 1: this looks like part of", "--header-line=3", "v"),
        ("1,5\n2,6\nid,a\n3,7", "line 1: this looks like part of", "--header-line=3", 7),
        ('id\ts\n1\t"a\n2\tb\n3\t5"', "line 2: a quote opens", "--quotes=none", '5"'),
        ('id,s,n\n1,"a,1\n2,b",2', "line 2: a quote opens", "--quotes=standard", 2),
        ('id\ts\n1\t"a" b', "--quotes none", "--quotes=none", '"a" b'),
    ],
)
def test_where_a_file_is_unclear_the_user_is_asked(db, load, text, complaint, option, last):
    refused = load(text, "--key", "id")
    assert refused.returncode == 1 and "input.csv" in refused.stderr and complaint in refused.stderr
    assert refused.table not in [table.name for table in db.tables()]
    assert rows(db, load(text, "--key", "id", option))[-1][-1] == last


@pytest.mark.parametrize(
    "values, kind, note",
    [
        ("1|2|007", "str", "line 4: column 'v' has \"007\""),
        ("1|2|12345678901234567890", "str", "digits a number would not keep"),
        ("1.5|2|1234567890123456789", "str", "digits a number would not keep"),
        ("1|2|3|4O", "str", "line 5: column 'v' has \"4O\", which is not a number"),
        ("1.5|2.25|2,5", "str", "not a number"),
        ("$1|€2", "str", "several currencies"),
        ("192.168.100.200|172.116.254.101", "str", ""),
        ("555 123 456|+4915112345678", "str", ""),
        ("1/2/26|1/13/26", "str", "--dates"),
        ("2026-01-01 10:00|2026-01-02 10:00|2026-02-31 10:00", "str", "not a date"),
        ("13/01/2026|01/13/2026", "str", ""),
        ("NA|US|DE", "str", ""),
        ("1|N/A|NULL|", "int?", ""),
        ("+4915112345678|+12025550123", "str", "may be a code"),
        ("2310009E13|4100017", "str", "digits a number would not keep"),
        ("TRUE|false", "bool", ""),
        ("1.234|2.500", "float", ""),
        ("2026-01-31 14:05:09.123456000", "timestamp", ""),
    ],
)
def test_no_value_is_silently_misread(db, load, values, kind, note):
    values = values.split("|")
    made = load("id,v\n" + "".join(f'{i},"{v}"\n' for i, v in enumerate(values)), "--key", "id")
    assert note in made.stderr and db.table(made.table).columns["v"] == kind
    if kind == "str":
        assert [row[1] for row in rows(db, made)] == values


@pytest.mark.parametrize("text", ["id,ip,n\n1,192.168.100.200,1.085", '{"id": 1, "n": 1.085}'])
def test_three_decimals_as_programs_write_them(db, load, text):
    assert rows(db, load(text, "--key", "id"))[0][-1] == 1.085


@pytest.mark.parametrize(
    "text, option, wanted",
    [
        ("01.02.2026", "--dates=mdy", ["2026-01-02"]),
        ("01.02.26 10:00", "--dates=mdy", [datetime(2026, 1, 2, 10, tzinfo=UTC)]),
        ("01.02.2026|13.02.2026", None, ["2026-02-01", "2026-02-13"]),
        ("01.02.2026|01.13.2026", None, ["2026-01-02", "2026-01-13"]),
        ("192.168.100.200", None, ["192.168.100.200"]),
        ("192.168.100.200", "--decimal=comma", ["192.168.100.200"]),
        ("555 123 456|555 987 654", None, ["555 123 456", "555 987 654"]),
        ("1.234.567|12", None, [1234567, 12]),
        ("+5.00|-3.00|+$1.25", None, [5.0, -3.0, 1.25]),
        ("+12345678|-3", None, [12345678, -3]),
        ("12345678901234567.89|1", None, [Decimal("12345678901234567.89"), Decimal(1)]),
        ("90.071.992.547.409,93", None, [Decimal("90071992547409.93")]),
        ("0.10000000000000001|0.30000000000000004", None, [0.1, 0.1 + 0.2]),
        ("1.000000000000000056e-01", None, [0.1]),
    ],
)
def test_values_beside_decimal_commas(db, load, text, option, wanted):
    text = "id;v;usd\n" + "".join(f"{i};{v};1,05\n" for i, v in enumerate(text.split("|")))
    made = load(text, "--key", "id", *([option] if option else []))
    assert repr([row[1] for row in rows(db, made)]) == repr(wanted)


@pytest.mark.parametrize(
    "kind, text, cause, value",
    [
        ("int", "id,v\n1,007", "looks like a code", 7),
        ("float", "id,v\n1,+4915112345678", "looks like a code", 4915112345678.0),
        ("timestamp", '{"id": 1, "v": "2026-01-31T14:05:00.0000001Z"}', "microsec", RECORDS[0][1]),
        (
            "timestamp",
            '{"id": 1, "v": "2026-01-31T14:05:00"}\n{"id": 2, "v": "2026-01-31T14:05:00+01:00"}',
            "has no offset",
            RECORDS[0][1],
        ),
    ],
)
def test_a_tables_type_changes_a_value_only_when_told(db, table, load, kind, text, cause, value):
    target = table({"id": "int", "v": kind}, "id")
    refused = load(text, table=target.name)
    assert cause in refused.stderr and f"--type v={kind}" in refused.stderr
    assert list(target.scan()) == []
    assert rows(db, load(text, f"--type=v={kind}", table=target.name))[0] == (1, value)


def test_files_in_two_currencies_do_not_enter_one_column(table, load, tmp_path):
    target = table({"id": "int", "v": "decimal"}, "id")
    (tmp_path / "euros.csv").write_text("id,v\n2,€5")
    refused = load("id,v\n1,$5", tmp_path / "euros.csv", table=target.name)
    assert "several currencies" in refused.stderr and list(target.scan()) == []


def test_a_float_column_rounds_only_when_told(db, table, load):
    target = table({"id": "int", "usd": "float"}, "id").name
    for number in "12345678901234567.89", "9007199254740993":
        assert "float would not keep" in load(f"id,usd\n1,{number}", table=target).stderr
    made = load(f"id,usd\n1,{number}", "--type=usd=float", table=target)
    assert rows(db, made) == [(1, 2.0**53)]


@pytest.mark.parametrize(
    "text, name, cause",
    [
        ("id,a\n1,5\na,id\n6,2", "a.csv", "line 3: this looks like a second header"),
        ("id,a\r1,5\n2,6\n", "a.csv", "line 1: it has a line end of another kind"),
        ("ann,5\nbob,6", "a.csv", "line 1: this looks like a record"),
        ("a,b\n1,x,y\n2,z,w", "a.csv", "line 2: this looks like a record"),
        ('{\n "id": 1\n}', "a.json", "line 1: it ends in '{'"),
        ('# export\n{"id": 1}', "a.jsonl", "line 1: it does not start with '{'"),
    ],
)
def test_no_row_is_lost_or_taken_for_another(load, text, name, cause):
    header = ["--header-line=1"] * ("second header" in cause)
    assert cause in load(text, "--line-column", "line", *header, name=name).stderr


def test_text_may_span_lines_and_hold_its_columns_name(db, load):
    made = load('id,s\n1,"12 Main St\nRome, Italy"', "--key", "id")
    assert rows(db, made) == [(1, "12 Main St\nRome, Italy")]
    assert rows(db, load("word\na\nword", "--key", "word")) == [("a",), ("word",)]


def test_no_line_number_comes_twice(db, load, tmp_path):
    made = load("n\n1\n2\n3\n", "--line-column", "line", "--header-line", "1")
    (tmp_path / "more.json").write_text('[{"n": 7}, {"n": 8}]')
    options = tmp_path / "more.json", "--line-column", "line"
    load('[{"n": 4}, {"n": 5}, {"n": 6}]', *options, name="a.json", table=made.table)
    assert [row[0] for row in rows(db, made)] == [1, 2, 3, 4, 5, 6, 7, 8]


def test_numbered_loads_at_once_never_replace_each_other(db, load):
    made = load("n\n0\n", "--line-column", "line", "--header-line", "1")

    def add(n):
        text = "n\n" + f"{n}\n" * 2000
        return load(text, "--line-column", "line", name=f"{n}.csv", table=made.table)

    with ThreadPoolExecutor(6) as pool:
        results = dict(zip(range(1, 7), pool.map(add, range(1, 7))))
    loaded = {n: 2000 for n, result in results.items() if result.returncode == 0}
    assert loaded and Counter(row[0] for row in rows(db, made)) == {0: 1, **loaded}
    assert all("another load" in results[n].stderr for n in results.keys() - loaded.keys())


def test_a_large_load_that_fails_leaves_no_table(db, load):
    text = "id,n\n" + "".join(f"{i},1\n" for i in range(500_000)) + ",1\n"
    refused = load(text, "--key", "id")
    assert "line 500002" in refused.stderr
    assert refused.table not in [table.name for table in db.tables()]


def test_mixed_decimal_marks_do_not_enter_a_column_of_numbers(table, load):
    target = table({"id": "int", "usd": "decimal"}, "id")
    refused = load("id;usd\n1;2,50\n2;1,75\n3;1.5", table=target.name)
    assert "input.csv, line 4: column 'usd'" in refused.stderr and list(target.scan()) == []
    load("id;usd\n1;1.002,50", table=target.name)
    assert str(target.get(1).usd) == "1002.50"


def test_the_client_loads_a_frame_by_its_key(db, capsys):
    frame = pandas.DataFrame({"who": ["ann", "bob", "ann"], "n": [1, 2, 3]})
    made = db.load(next(_names), frame, "n")
    assert "note" not in capsys.readouterr().err
    with pytest.raises(chunkwise.InvalidInput, match="exists with the key"):
        db.load(made.name, frame, ("n", "who"))


@pytest.mark.parametrize(
    "content, cause",
    [
        (gzip.compress(CLEAN.encode(), mtime=0)[:-12], "cut short"),
        (b"\x28\xb5\x2f\xfd\x04\x58\x99", "cut short"),
        (b"PK\x03\x04", "workbook"),
        (b"", "no records"),
        (b'account,size\n1,5" pipe\n', "line 2: field 2 has a stray quote"),
    ],
)
def test_what_cannot_be_read_is_refused(load, content, cause):
    assert cause in load(content, "--key", "account").stderr


def test_a_json_array_and_other_spellings_of_its_names(db, load):
    text = json.dumps([{"Account ID": 1, "Net Amount": 1.5}, {"account_id": 2}], indent=1)
    assert rows(db, load(text, "--key", "account_id", name="a.json")) == [(1, 1.5), (2, None)]


def test_blocks_of_a_large_file_end_between_rows_and_keep_their_lines(db, load):
    memo = 'said ""hi""\n' * 40
    text = "id;memo;n\n" + "".join(f'{i};"{memo}";{i},5\n' for i in range(30_000))
    lines = text.count("\n")
    refused = load(gzip.compress((text + "1;x").encode(), 1), "--key", "id")
    assert f"line {lines + 1}: the row has 2 fields" in refused.stderr
    loaded = rows(db, load(text, "--key", "id"))
    assert loaded == [(i, memo.replace('""', '"'), i + 0.5) for i in range(30_000)]


def test_the_client_makes_a_table_from_a_file_or_a_frame(db, tmp_path, capsys):
    (tmp_path / "a.csv").write_text("ID;Day;USD\n1;02/03/2026;1,50")
    with pytest.raises(chunkwise.InvalidInput, match="day or the month"):
        db.load(next(_names), tmp_path / "a.csv", "id")
    with pytest.raises(chunkwise.InvalidInput, match="they have id, day, usd"):
        db.load(next(_names), tmp_path / "a.csv", "id", dates="dmy", types={"eur": "decimal"})
    with pytest.raises(chunkwise.InvalidInput, match="--dry-run"):
        db.load(next(_names), tmp_path / "a.csv", "id", dry_run=True)
    made = db.load(next(_names), tmp_path / "a.csv", "id", dates="dmy", types={"usd": "decimal"})
    assert made.get(1) == {"id": 1, "day": "2026-03-02", "usd": Decimal("1.50")}
    assert "(id: int, day: str, usd: decimal)" in capsys.readouterr().err

    when = datetime(2026, 1, 1, tzinfo=UTC)
    frame = pandas.DataFrame({"id": [1, 2], "at": when, "tag": ["a", None], "x": [0.5, None]})
    made = db.load(next(_names), frame.set_index("id"), "id")
    assert made.columns == {"id": "int", "at": "timestamp", "tag": "str?", "x": "float?"}
    assert made.get(2) == {"id": 2, "at": when, "tag": None, "x": None}


def test_what_looks_like_a_formula_inside_quotes_is_kept(db, load):
    text = 'id,memo,code\n1,"a,=""b""\n=""c""",="01"\n'
    assert rows(db, load(text, "--key", "id")) == [(1, 'a,="b"\n="c"', "01")]
