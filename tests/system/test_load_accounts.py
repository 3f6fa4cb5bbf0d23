"""Every byte, row and column of a load is accounted for, or the load stops and says why."""

import gzip
import io
import itertools
import json
import subprocess
import tarfile
from datetime import UTC, datetime
from decimal import Decimal

import pandas
import pytest

import chunkwise

_names = (f"accounted{number}" for number in itertools.count())
KEYLESS = "--line-column=line"


@pytest.fixture
def load(shared_cluster, db, tmp_path):
    """`load(texts, "options")` gives the records without their lines, or else the complaint."""

    def run(texts, options="", table=None, suffix=".csv"):
        files = []
        for text in texts if isinstance(texts, list) else [texts]:
            files.append(tmp_path / f"{len(files)}{suffix}")
            files[-1].write_bytes(text if isinstance(text, bytes) else text.encode())
        name = table.name if table else next(_names)
        words = options.split() if isinstance(options, str) else options
        done = shared_cluster.command("load", name, *files, *words, check=False)
        run.said, run.table = done.stderr, name
        if done.returncode != 0:
            assert table or name not in [each.name for each in db.tables()]
            return done.stderr
        return [tuple(v for k, v in r.items() if k != "line") for r in db.table(name).scan()]

    return run


def packed(data, *command):
    return subprocess.run(command, input=data, capture_output=True, check=True).stdout


def archive(data):
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w:gz") as tar:
        member = tarfile.TarInfo("a.csv")
        member.size = len(data)
        tar.addfile(member, io.BytesIO(data))
    return out.getvalue()


ONE, TWO = b"id,name\n1,Ann\n", b"2,Bob\n"
FIRST, SECOND = gzip.compress(ONE, mtime=0), gzip.compress(TWO, mtime=0)
SOUND = {
    "padded members": lambda: FIRST + bytes(700) + SECOND + bytes(3),
    "tiny members": lambda: b"".join(gzip.compress(bytes([byte])) for byte in ONE + TWO),
    "tiny frames": lambda: packed(ONE[:1], "zstd") + packed(ONE[1:] + TWO, "zstd"),
    "pzstd": lambda: packed(ONE + TWO, "pzstd", "-c"),
    "long window": lambda: packed(ONE + TWO, "zstd", "--long=31"),
    "utf-32": lambda: (ONE + TWO).decode().encode("utf-32"),
    "utf-32-be": lambda: ("\ufeff" + (ONE + TWO).decode()).encode("utf-32-be"),
    "joined with marks": lambda: ONE + '\ufeff"id","name"\n'.encode() + TWO,
    "a mark before a record": lambda: ONE + "\ufeff".encode() + TWO,
    "a title that opens a quote": lambda: b'"Best" shops\n' + ONE + TWO,
    "json with CR": lambda: b'{"id": 1, "name": "Ann"}\r{"id": 2, "name": "Bob"}\r',
}


@pytest.mark.parametrize("name", SOUND)
def test_all_of_a_sound_file_is_read(load, name):
    assert load(SOUND[name](), "--key id") == [(1, "Ann"), (2, "Bob")]


DAMAGED = {
    "a flipped bit": (FIRST + b"\x1e" + SECOND[1:], "damaged"),
    "appended text": (FIRST + TWO, "damaged"),
    "text after padding": (FIRST + bytes(9) + TWO, "damaged"),
    "a member's first byte": (FIRST + SECOND[:1], "cut short"),
    "tar": (archive(ONE), "packed with tar"),
    "xz": (b"\xfd7zXZ\0\0", "packed with xz"),
    "utf-16 without a mark": (ONE.decode().encode("utf-16-le"), "not UTF-8"),
}


@pytest.mark.parametrize("options", ["--key id", "--key a --columns a,b"])
@pytest.mark.parametrize("name", DAMAGED)
def test_bytes_that_cannot_be_read_stop_the_load(load, name, options):
    assert DAMAGED[name][1] in load(DAMAGED[name][0], options)


@pytest.mark.parametrize("encoding, name", [("windows-1255", "דוד"), ("windows-1258", "Vinh")])
def test_the_last_letter_is_kept(load, encoding, name):
    assert load(f"id,n\n1,{name}".encode(encoding), f"--key id --encoding {encoding}") == [
        (1, name)
    ]


@pytest.mark.parametrize(
    "text, options, records",
    [
        ("a,b\nAnn,Paris,\nBob,Rome,\n", KEYLESS, [("Ann", "Paris"), ("Bob", "Rome")]),
        (",city\nann,Bonn\nbob,Rome\n", KEYLESS, [("ann", "Bonn"), ("bob", "Rome")]),
        ("Report,\na,b\nAnn,Paris\n", KEYLESS, [("Ann", "Paris")]),
        ("Report\na,n\nAnn,5\n", KEYLESS, [("Ann", 5)]),
        ("Report, May\n\na;n\nAnn;5,5\nBob;6,5\n", KEYLESS, [("Ann", 5.5), ("Bob", 6.5)]),
        (",Who,,Much\na,b,c,n\nx,y,z,5\n", KEYLESS, [("x", "y", "z", 5)]),
        ("land,2025,2026\nDE,5,6\n", KEYLESS, [("DE", 5, 6)]),
        (
            'tags\nred\n""\nred;blue\n',
            KEYLESS + " --header-line 1",
            [("red",), ("",), ("red;blue",)],
        ),
        ("Shop;Sum, EUR\nInn;12,50\nBar;7,25\n", KEYLESS, [("Inn", 12.5), ("Bar", 7.25)]),
        ("Ann;12,50\nBob;7,25\n", "--key a --columns a,n", [("Ann", 12.5), ("Bob", 7.25)]),
        ("1\t12,50\n2\t7,25\n", "--key a --columns a,n", [(1, 12.5), (2, 7.25)]),
        ("sep=;\n1;12,50\n", "--key a --columns a,n", [(1, 12.5)]),
        ("id;tongues\n1;en,id,fr\n2;de,it,es\n", "--key id", [(1, "en,id,fr"), (2, "de,it,es")]),
        ("Made by:,Ann\nid,city\nx,Bonn\n", "--key id", [("x", "Bonn")]),
        ("id, s\n\n1, x\n\n2, y\n", "--key id --quotes none", [(1, "x"), (2, "y")]),
        (
            'a,b\rx,"1.\n\n2."\ry,"3\nHill, 5\n4"\r',
            "--key a",
            [("x", "1.\n\n2."), ("y", "3\nHill, 5\n4")],
        ),
        ('a,b\nx,"1\r2\r3\r4\r5\r6\r7"\n', "--key a", [("x", "1\r2\r3\r4\r5\r6\r7")]),
        (
            "a,n\nAnn,unknown\nBob,5\nCy,none\n",
            "--key a",
            [("Ann", "unknown"), ("Bob", "5"), ("Cy", "none")],
        ),
        ("id,n\n,(kg)\n1,5\n", "--key id --second-header skip", [(1, 5)]),
        ("word,gloss\nword,a unit\n", "--key word --second-header load", [("word", "a unit")]),
    ],
)
def test_the_header_and_delimiter_are_found(load, text, options, records):
    assert load(text, options) == records


@pytest.mark.parametrize(
    "text, options, complaint",
    [
        ("tags\nred\nred;blue\nblue;green\n", KEYLESS, "line 1: this looks like part of"),
        ("a,b\nA,P\nB,R\nC,O,red\nD,B,blue\nE,N,red\nF,B,blue\n", KEYLESS, "part of a table"),
        ("Ann,2026-01-01\nBob,2026-01-02\n", KEYLESS, "line 1: this looks like a record"),
        ("Ann,1984\nBob,1990\n", KEYLESS, "line 1: this looks like a record"),
        ("By,Ann\n\nname,city\nBob,Rome\n", KEYLESS, "--header-line 1 or --header-line 3"),
        ("May, Ann\nname,city\nBob,Rome\n", KEYLESS, "--header-line 1 or --header-line 2"),
        ("Ann,Paris\nname,city\nBob,Rome\n", "--key name", "line 1: this looks like part of"),
        ("Ann\nname\nBob\n", "--key name", "line 1: this looks like part of"),
        ("shop,n\nInn,5\nBar,6\n\nid,a,b\n1,2,3\n", "--key id", "line 1: this looks like part of"),
        ("id;tongues\n1\n2;en,id,fr\n3;de,it,es\n", "--key id", "line 1: this looks like part of"),
        ("1;2,5\n2;3,5\n", "--key a --columns a,b", "say --delimiter ',' or --delimiter ';'"),
        ("a, b;c\nx, y;z\n", KEYLESS, "--delimiter"),
        (
            "id,land,city\nA,DE,Bonn\nid,boss,team\nA,Ann,red\n",
            "--key id",
            "line 3: this looks like a second",
        ),
        (
            "id,land,city\nA,DE,Bonn\nboss,ID,\nAnn,A,\n",
            "--key id",
            "line 3: this looks like a second",
        ),
        ("id,n\n1,5\nsku,count\n1,3\n", "--key id", "line 3: this looks like a second"),
        ("shop,n\nInn,5\n\nclerk,age\nAnn,30\n", KEYLESS, "line 4: this looks like a second"),
        (
            "id,2023,2024\nA,5,6\nid,2025,2026\nA,7,8\n",
            "--key id",
            "line 3: this looks like a second",
        ),
        (
            "id,n,m\n,$,\nA,5,6\n",
            "--key id",
            "line 2: this looks like a second header or a row of units",
        ),
        (
            "Name,Betrag\nAnn,5\n",
            "--key a --columns a,n",
            "line 1: this looks like a second header",
        ),
        ("id,n\n1,5\nsku,count\n1,3\n", "--key id --second-header skip", "line 3"),
        ('a,b\nx,y\ru,"v\nw,w\nz"\n', "--key a", "line end of another kind"),
        ("a\nx\ry\nz\n", "--key a --quotes none", "line end of another kind"),
    ],
)
def test_a_row_that_may_be_two_things_stops_the_load(load, text, options, complaint):
    assert complaint in load(text, options)


SHOPS = "shop,city,amount\nInn,Bonn,5.5\nBar,Rome,6\n"
RECORDS = [("Inn", "Bonn", 5.5), ("Bar", "Rome", 6.0)]


@pytest.mark.parametrize(
    "row",
    [
        "Total amount,,11.5",
        "Total (2 shops),,11.5",
        "Gesamtergebnis,,11.5",
        "Grand Total:,2,11.5",
        "Shops total,-,11.5",
        "** Sum **,,11.5",
        "2026,Total,11.5",
        "Итого,,11.5",
        ",,11.5",
        "2026,Total amount,11.5",
        "Total,11.5",
    ],
)
def test_a_row_of_totals_is_never_a_record_unasked(load, row):
    assert "line 4: this looks like a row of totals" in load(SHOPS + row, KEYLESS)
    assert load(SHOPS + row + "\n,,\n", KEYLESS + " --totals skip") == RECORDS
    assert "rows of totals left out: line 4" in load.said


@pytest.mark.parametrize(
    "row",
    [
        "TOTAL EUR,all,11.5",
        "All shops,,11.5",
        "Total amount,,99",
        "Grand total in EUR,all,11.5",
        "Totalbetrag,all,11.5",
        "Total amount,,11.5 EUR",
        "Total Wine,,7",
        "Total Energies,Paris,11.5",
        "Total,Paris,11.5",
        "Kiosk,,11.5",
    ],
)
def test_a_row_that_may_be_a_record_is_left_out_only_by_its_line(load, row):
    for options in KEYLESS, KEYLESS + " --totals skip":
        said = load(SHOPS + row, options)
        assert "line 4: this looks like a row of totals" in said and "--totals 4" in said
    assert load(SHOPS + row + "\n,,\n", KEYLESS + " --totals 4") == RECORDS
    assert "rows of totals left out: line 4" in load.said
    assert len(load(SHOPS + row, KEYLESS + " --totals load")) == 3


@pytest.mark.parametrize(
    "text, line",
    [
        ("shop,n\nA,2\nB,3\nTotal Wine,5\nC,4\n", 4),
        ("shop,n\nA,2\nB,3\nTotal Wine,5\n", 4),
        ("shop,n\nA,2\nB,3\nDim Sum,5\nC,4\nTotal,14\n", 4),
        ("shop,n\nA,2\nB,3\nTotal,5\nC,4\n", 4),
        ("shop,city,n,m\nA,Ulm,2,7\nB,Rome,3,1\nTotal Wine,,5,4\nC,Ulm,4,4\n", 4),
        ("shop,city,n\nA,Ulm,2\nB,Rome,3\nTotal Wine,,5\nC,Ulm,4\nTotal,,14\n", 6),
        ("id,shop,n\n1,A,5\n2,B,6\n3,Total,11\n", 4),
        ("id,shop,n\n1,A,10\n2,B,20\n3,Total,30\n", 4),
        ("n,shop\n5,A\n6,B\n99,Total\n", 4),
        ("n,city,shop\n5,Ulm,A\n6,Rome,B\n11,all,Total amount\n", 4),
        ("shop,n\nA,5\n\nEnd of report,\n", 4),
        ("Sales,\nshop,n\nA,5\nSales (continued),\nB,6\n", 4),
        ("shop,city,n\nA,,2\nB,Rome,3\nTotal,,9\n", 4),
        ("shop,city,n\nA,Bonn,2\nTotal,,9\nB,Rome,3\n", 3),
    ],
)
def test_skipping_totals_drops_no_record(load, text, line):
    assert f"line {line}: this looks like" in load(text, KEYLESS + " --totals skip")


def test_the_lines_of_totals_are_rows_of_one_file(load):
    text = SHOPS + "Total Wine,,7\nTotal,,18.5\n"
    assert load(text, KEYLESS + " --totals 5") == [*RECORDS, ("Total Wine", "", 7.0)]
    assert load(text, KEYLESS + " --totals 4,5") == RECORDS
    assert "line 6: --totals names it" in load(text, KEYLESS + " --totals 5,6")
    assert "one file" in load([text, text], KEYLESS + " --totals 5")


@pytest.mark.parametrize(
    "text",
    [
        "n,shop\n5,A\n6,B\n11,Total\n",
        "n,m,shop\n5,1,A\n6,4,B\n11,5,Total:\n",
        "id,n,shop\n1,5,A\n2,6,B\n,11,Grand total\n",
        "a,b,c,d,e,shop\n1,2,3,4,5,A\n4,1,1,1,1,B\n5,3,4,5,6,Total\n",
        "day,n,city,shop\n2026-01-01,5,Bonn,A\n2026-01-02,6,Rome,B\n,11,,Total amount\n",
        "n,shop\n11,Total\n5,A\n6,B\n",
    ],
)
def test_the_word_may_come_after_the_sums(load, text):
    assert "this looks like a row of totals" in load(text, KEYLESS)
    assert [row[-1] for row in load(text, KEYLESS + " --totals skip")] == ["A", "B"]


@pytest.mark.parametrize("options", [KEYLESS, "--key {}"])
@pytest.mark.parametrize(
    "text",
    [
        "shop,n\nShell,40\nTotal,45\nAral,30\n",
        "shop,n\nTotal,45\nShell,40\nAral,30\n",
        "shop,n,memo\nShell,40,fuel\nTotal,45,\nAral,30,\n",
        "shop,city,n,memo\nShell,Bonn,40,x\nTotal,Nice,45,\nAral,Rome,30,y\n",
        "shop,city,n\nShell,Bonn,40\nAral,Rome,30\nTotal Energies,Nice,\n",
        "id,shop,n\n1,Shell,50\n2,Total,50\n3,Aral,7\n",
        "id,shop,n\n1,Shell,40\n2,Aral,30\n3,Total,45\n",
        "shop,city,n\nA,Bonn,10\nB,Rome,20\nC,,30\n",
        "shop,city,n\nA,Bonn,0\nB,Rome,20\nC,,20\n",
        "name,age\nAnn,unknown\nBob,5\n",
        "user,role\nann,admin\nbob,user\n",
        "id,state\nk1,TX\nk2,ID\n",
        "city,kind\nBonn,city\nOye,village\n",
        "code,name,kind\nA1,Pen,tool\nA2,Name,tag\nA3,Cup,dish\n",
    ],
)
def test_an_ordinary_record_is_neither_totals_nor_a_header(load, text, options):
    key = text.split(",")[0]
    if options == KEYLESS and key == "user":
        options += " --header-line 1"
    loaded = load(text, options.format(key))
    assert isinstance(loaded, list) and len(loaded) == text.count("\n") - 1, loaded


@pytest.mark.parametrize(
    "titles",
    [
        "Sales report\n",
        "Sales report,,\n",
        ",Sales report,\n",
        "Sales report,,Page {}\nAccount:,DE89,\n\n",
        "Page {} of 12,,\n",
        "sep=,\nSales report\n",
    ],
)
def test_the_titles_of_later_pages_are_left_out(load, titles):
    pages = [titles.format(n * 5) + f"shop,city,n\nS{n},Bonn,{n}\n" for n in (1, 2, 3)]
    assert load("".join(pages), "--key shop") == [(f"S{n}", "Bonn", n) for n in (1, 2, 3)]


@pytest.mark.parametrize(
    "first, later",
    [
        ("May,,\nIn euros,,\n", "June,,\nIn euros,,\n"),
        ("Period:,May,\n", "Period:,June,\n"),
        (",May,\n", ",June,\n"),
        ("", "June,,\n"),
    ],
)
def test_another_title_above_a_later_header_stops_the_load(load, first, later):
    text = f"{first}shop,city,n\nA,Bonn,1\n{later}shop,city,n\nB,Rome,2\n"
    assert f"line {first.count(chr(10)) + 3}: this looks like the title" in load(text, "--key shop")


@pytest.mark.parametrize("title", ["June,,\n", "Page 2,,\nB,Rome,2\n"])
def test_a_title_at_the_end_of_a_block_stops_the_load_too(load, title):
    header, block = "shop,city,n\n", 4 << 20
    rows = [f"S{n:05},{'x' * 1000},1\n" for n in range(block // 1010 - 1)]
    room = block - len(header) - len("".join(rows)) - len("A,,1\n") - 1
    text = "".join(
        ["Page 1,,\n", header, *rows, f"A,{'x' * room},1\n", title, header, "C,Graz,3\n"]
    )
    assert f"line {len(rows) + 4}: this looks like the" in load(text, "--key shop")


@pytest.mark.known_issue("file-24")
def test_a_first_record_with_a_word_for_a_number_is_not_lost(load):
    loaded = load("Ann,unknown\nBob,5\nCy,6\n", KEYLESS)
    assert isinstance(loaded, str) or len(loaded) == 3


def test_a_title_that_no_header_follows_may_be_a_record(load):
    for rest in "", "Bar,6\n":
        text = "May,\nshop,n\nInn,5\nMay,\n" + rest
        assert "line 4: this looks like the file's title" in load(text, "--key shop")
        assert ("May", None) in load(text, "--key shop --second-header load")
        assert ("May", None) not in load(text, "--key shop --second-header skip")


@pytest.mark.parametrize(
    "text",
    [
        "Ann,Paris\nBob,Rome\n",
        "ann,red\nbob,blue\n",
        "Ann\nBob\n",
        "Ann,true\nBob,false\n",
        "Ann,NA\nBob,5\n",
        "Ann,,x\nBob,5,y\n",
        "Ann,1984\nBob,5\n",
        "Ann,2026-01-01,2026-02-01\nBob,open,open\n",
        "0,1,5\n1,0,7\n",
        "A1,ann@example.org\nA2,bob@example.org\n",
        "Guests,\nAnn,Paris\nBob,Rome\n",
    ],
)
def test_a_first_record_is_not_taken_for_the_header(load, text):
    assert "this looks like a record" in load(text, KEYLESS)
    names = ",".join("abc"[: text.splitlines()[-1].count(",") + 1])
    assert len(load(text, f"{KEYLESS} --columns {names}")) == text.count("\n")


def test_totals_at_the_top_between_groups_and_without_gaps(load):
    text = "shop;n\nTotal shops;10\nA;1\nB;2\nNorth total;3\nC;3\nD;4\nSouth total;7\nTotal;10\n"
    assert "row of totals" in load(text, KEYLESS)
    assert load(text, KEYLESS + " --totals skip") == [("A", 1), ("B", 2), ("C", 3), ("D", 4)]
    assert len(load(text, KEYLESS + " --totals load")) == 8


def test_a_record_with_such_a_name_is_never_left_out(load):
    firms = "Total Energies,Paris,7\nSummer,,8\nTotal,Nice,9\nDim Sum,Oslo,1\n"
    assert len(load(SHOPS + firms, KEYLESS)) == 6
    assert len(load(SHOPS + firms + "Total amount,,36.5\n", KEYLESS + " --totals skip")) == 6
    text = SHOPS + "Total Wine,,7\nTotal,,18.5\n"
    assert "line 4: this looks like a row of totals" in load(text, KEYLESS + " --totals skip")


def test_a_last_row_that_may_be_either_is_not_loaded_when_totals_are_skipped(load):
    assert "is not the sum" in load(SHOPS + "Total amount,EUR,99", KEYLESS + " --totals skip")


def test_the_title_of_a_joined_file_is_no_record(load):
    may, rest = "May,\nshop,n\nInn,5\n", ",\nshop,n\nBar,6\n"
    assert load(may + "May" + rest, "--key shop") == [("Bar", 6), ("Inn", 5)]
    assert "line 4: this looks like the title" in load(may + "June" + rest, "--key shop")
    assert ("June", None) in load(may + "June" + rest, "--key shop --second-header load")


def test_totals_are_known_across_the_blocks_of_a_large_file(load):
    text = "shop,n\n" + "".join(f"shop number {i},{i}\n" for i in range(300_000))
    text += f"Total of shops,{sum(range(300_000))}\n"
    assert "line 300002: this looks like a row of totals" in load(text, "--key shop --dry-run")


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
    assert load(lower * 3 + upper + both, "--key id") == records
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
    line = "load", next(_names), *files, "--key=id"
    assert f"'{name}' is in the folder's name" in shared_cluster.command(*line, check=False).stderr
    shared_cluster.command(*line, f"--ignore={name}")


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
    assert load(later, option, table=made)[-1][-1] == last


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
    assert db.load(next(_names), tmp_path / "a", "id").run(count) == records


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
    made.load({"k": key} for key in keys)
    assert "1 of 4 records have the key (k)" in capsys.readouterr().err and made.run(count) == 3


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
