"""No record is taken for a header or a title, and none of those for a record."""

import re

import pytest

KEYLESS = "--line-column=line"


@pytest.fixture
def confirm(load):
    """`load`, by a user who agrees when it asks whether a row of words is the header."""

    def run(text, options):
        loaded = load(text, options)
        asked = re.search(r"a record of words; say (--header-line \d+)", str(loaded))
        return load(text, f"{options} {asked[1]}") if asked else loaded

    return run


@pytest.mark.parametrize(
    "text, options, records",
    [
        ("a,b\nAnn,Paris,\nBob,Rome,\n", KEYLESS, [("Ann", "Paris"), ("Bob", "Rome")]),
        (
            ",city\nann,Bonn\nbob,Rome\n",
            KEYLESS + " --header-line 1",
            [("ann", "Bonn"), ("bob", "Rome")],
        ),
        ("Report,\na,b\nAnn,Paris\n", KEYLESS, [("Ann", "Paris")]),
        ("Report\na,n\nAnn,5\n", KEYLESS, [("Ann", 5)]),
        ("Report, May\n\na;n\nAnn;5,5\nBob;6,5\n", KEYLESS, [("Ann", 5.5), ("Bob", 6.5)]),
        (",Who,,Much\na,b,c,n\nX,y,z,5\n", KEYLESS, [("X", "y", "z", 5)]),
        ("Day,Shop,Sum\n2026-01-02,Inn,5\n", KEYLESS, [("2026-01-02", "Inn", 5)]),
        ("land,2025,2026\nDE,5,6\n", KEYLESS, [("DE", 5, 6)]),
        (
            'tags\nred\n""\nred;blue\n',
            KEYLESS + " --header-line 1",
            [("red",), ("",), ("red;blue",)],
        ),
        ("shop;Sum, EUR\nInn;12,50\nBar;7,25\n", KEYLESS, [("Inn", 12.5), ("Bar", 7.25)]),
        ("Ann;12,50\nBob;7,25\n", "--key a --columns a,n", [("Ann", 12.5), ("Bob", 7.25)]),
        ("1\t12,50\n2\t7,05\n", "--key a --columns a,n", [(1, 12.5), (2, 7.05)]),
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
def test_the_header_and_delimiter_are_found(confirm, text, options, records):
    assert confirm(text, options) == records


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
        (
            "shop,n\nInn,5\n\nclerk,age\nAnn,30\n",
            KEYLESS + " --header-line 1",
            "line 4: this looks like a second",
        ),
        ("shop,n\nInn,5\n\nClerk,Age\nAnn,30\n", KEYLESS, "line 4: this looks like a second"),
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
def test_a_row_that_may_be_two_things_stops_the_load(confirm, text, options, complaint):
    assert complaint in confirm(text, options)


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


@pytest.mark.parametrize(
    "text",
    [
        "Ann,unknown\nBob,5\nCy,6\n",
        "Ann,Unknown\nBob,5\nCy,6\n",
        "A1,Not available\nB2,5\n",
        "Bob,absent,excused\nAnn,5,6\n",
        "Ann,Late\nBob,5\nCy,Late\n",
        "Ann,Retired\nBob,5\nCy,6\n",
        "ann,retired\nbob,5\ncy,6\n",
        "Ann,Absent,Excused\nBob,5,6\n",
        "Pending,Ann\n2026-01-02,Bob\n",
        "Ann,Withheld\nBob,bob@example.org\n",
        "Ann,1984,1990\nBob,5,6\n",
        "Pending,Ann,Withheld\n2026-01-02,Bob,5\n2026-01-03,Ann,6\n",
        "Pending,Unknown,Withheld\n2026-01-02,Bob,5\n",
        "Pending,NULL,Withheld\n2026-01-02,Bob,5\n",
        "Pending\n5\n6\n",
        "Pending,Zoe,Withheld\n2026-01-02,Ann,5\n2026-01-03,Bob,6\n",
        "anonymous,pending\nAnn,5\nBob,6\n",
        ",Zoe,Withheld\n0,Ann,5\n",
    ],
)
def test_a_first_record_with_a_word_for_a_number_is_not_lost(load, text):
    assert re.search("line 1: .* a record .*--header-line 1 .*--columns", load(text, KEYLESS))
    names = ",".join("abc"[: text.splitlines()[0].count(",") + 1])
    assert len(load(text, f"{KEYLESS} --columns {names} --second-header load")) == text.count("\n")


@pytest.mark.parametrize(
    "titles, rows, options",
    [
        ("May,\nIn euros,\n", "May,\n", ""),
        ("May,\nIn euros,\n", "In euros,\nIn euros,\n", ""),
        ("Pub,4\n", "Pub,4\n", "--header-line 2"),
    ],
)
def test_a_record_that_equals_a_title_may_end_a_joined_file(confirm, titles, rows, options):
    text, options = f"{titles}shop,n\nInn,5\n{rows}shop,n\nBar,6\n", f"{KEYLESS} {options}"
    for more in "", " --second-header skip":
        assert "looks like the file's title again" in confirm(text, options + more)
    assert len(confirm(text, options + " --second-header load")) == 2 + rows.count("\n")
    assert len(confirm(text, options + " --second-header skip-titles")) == 2


def test_a_title_that_no_header_follows_may_be_a_record(load):
    for rest in "", "Bar,6\n":
        text = "May,\nshop,n\nInn,5\nMay,\n" + rest
        assert "line 4: this looks like the file's title" in load(text, "--key shop")
        assert ("May", None) in load(text, "--key shop --second-header load")
        assert ("May", None) not in load(text, "--key shop --second-header skip-titles")
        assert "titles left out: line 4" in load.said


def test_skipping_a_row_of_units_drops_no_record_that_equals_a_title(load):
    text = "May,\nshop,n\n,(kg)\nInn,5\nMay,\nBar,6\n"
    assert "line 5: this looks like the file's title" in load(
        text, "--key shop --second-header skip"
    )
    assert len(load(text, "--key shop --second-header skip,load")) == 3
    assert len(load(text, "--key shop --second-header skip,skip-titles")) == 2
    text = "Total,11\nshop,n\nA,5\nB,6\nTotal,11\n"
    assert "line 5: " in load(text, "--key shop --header-line 2 --second-header skip")


def test_skipping_titles_drops_no_first_record(load):
    text = "May,,\nshop,a,b\nInn,shut,shut\nMay,,\nBar,5,6\n"
    assert "line 3: " in load(text, "--key shop --second-header skip-titles")
    assert len(load(text, "--key shop --second-header skip-titles,load")) == 2


def test_a_record_that_equals_the_title_below_it_is_not_lost(load):
    text = "May,\nshop,n\nInn,5\nMay,\nMay,\nshop,n\nBar,6\n"
    assert "line 4: this looks like the file's title" in load(text, "--key shop")


@pytest.mark.parametrize(
    "rows",
    [
        "Ann,Bonn,1\nEve,,\nDan,Ulm,4\nBob,,\n{}Cy,Rome,2\n",
        "Ann,Bonn,1\nBob,,\n{}Eve,,\nCy,Rome,2\n",
        "Ann,Bonn,1\n{}Dan,Ulm,4\nBob,,\n{}Cy,Rome,2\n",
        "A9,Bonn,1\nA10,,\n{}A11,Rome,2\n",
        "Bob,Bonn,1\nBob,,\n{}Cy,Rome,2\n",
    ],
)
def test_a_record_of_one_field_may_end_a_joined_file(confirm, rows):
    header = "name,city,n\n"
    loaded = confirm(header + rows.replace("{}", header), KEYLESS)
    assert isinstance(loaded, list) and len(loaded) == rows.count("\n"), loaded


@pytest.mark.parametrize(
    "above",
    ["June,,\nIn euros,,\n", "Eve,,\nDan,Ulm,4\n\nJune,,\n"],
)
def test_records_of_one_field_hide_no_title(confirm, above):
    header = "name,city,n\n"
    assert "looks like the title" in confirm(
        f"{header}Ann,Bonn,1\n{above}{header}Cy,Rome,2\n", KEYLESS
    )


@pytest.mark.parametrize("has_ids", [False, True])
@pytest.mark.parametrize(
    "questions, answers",
    [
        ("Response ID,Your name,Your age", "R_1a,Ann,33\nR_2b,Bob,41\n"),
        ("Respondent,Your name,Your age", "R_1a,Ann,33\nR_2b,Bob,41\n"),
        ("Respondent,What is your name?,Colour", "1,Ann,red\n2,Bob,blue\n"),
        ("Respondent,What is your name?,Which colour? Pick one", "a,Ann,red\nb,Bob,blue\n"),
    ],
)
def test_the_questions_of_a_survey_are_no_record(load, questions, answers, has_ids):
    header = "ResponseId,Q1,Q2\n"
    ids = ",".join(f'"{{""ImportId"":""QID{n}""}}"' for n in range(3)) + "\n"
    text = f"{header}{questions}\n{ids * has_ids}{answers}"
    assert "line 2: this looks like a second header" in load(text, "--key ResponseId")
    plain = load(header + answers, "--key ResponseId")
    assert load(text, "--key ResponseId --second-header skip") == plain and len(plain) == 2


def test_further_rows_of_a_header_are_neither_loaded_nor_dropped_unasked(load):
    text = "id,t,v\nno,degrees,volts\n,mean,least\n1,5,6\n"
    assert "line 3: this looks like a third row" in load(text, "--key id --second-header skip")
    assert load(text, "--key id --second-header skip --totals 3") == [(1, 5, 6)]
    text = "Respondent,Colours,,Age\n,Red,Blue,Response\n101,Red,,young\n102,,Blue,old\n"
    assert "line 2: this looks like a second header" in load(text, KEYLESS + " --header-line 1")


@pytest.mark.parametrize(
    "text",
    [
        "id,ask,reply\nintro,How are you?,Fine\nend,See you?,Yes\nmid,Say more,No\n",
        "id,age\nguest,unknown\nu1,74\nu2,unknown\nu3,57\n",
        "id,code,ask\nguest,A56,How much is it?\nu1,A24,Say more\nu2,A7,Name one\n",
        "id,name,role\nroot,Root,admin\nu1,Ann,clerk\nu2,Bob,clerk\n",
        'id,a,b\n"{""x"":1}","{""y"":1}","{""z"":1}"\n"{""x"":2}","{""y"":1}","{""z"":1}"\n',
    ],
)
def test_a_first_record_with_one_odd_field_is_no_second_header(load, text):
    loaded = load(text, "--key id")
    assert isinstance(loaded, list) and len(loaded) == text.count("\n") - 1, loaded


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
    assert "name the columns with --columns" in load(text, KEYLESS)
    names = ",".join("abc"[: text.splitlines()[-1].count(",") + 1])
    assert len(load(text, f"{KEYLESS} --columns {names}")) == text.count("\n")


def test_the_title_of_a_joined_file_is_no_record(load):
    may, rest = "May,\nshop,n\nInn,5\n", ",\nshop,n\nBar,6\n"
    assert load(may + "May" + rest, "--key shop") == [("Bar", 6), ("Inn", 5)]
    assert "line 4: this looks like the title" in load(may + "June" + rest, "--key shop")
    assert ("June", None) in load(may + "June" + rest, "--key shop --second-header load")


@pytest.mark.parametrize("padding", ["", ","])
def test_a_title_with_another_year_begins_another_table(load, padding):
    text = f"Sales 2025{padding}\nshop,n\nA,5\n\nSales 2026{padding}\nshop,n\nA,7\n"
    assert "line 5: this looks like the title of a second table" in load(text, "--key shop")


@pytest.mark.parametrize(
    "text, options, count",
    [
        ("Store 12,,\nshop,a,n\nStore 1,x,5\nStore 2,,\nStore 12,,\nshop,a,n\nInn,y,7\n", "", 3),
        ("Date:,2026-01-31\nshop,n\nInn,5\nBar,6\nshop,n\nPub,7\n", "", 3),
        ("shop,mail\n\nInn,a@example.org\n\nBar,\n\n", "", 2),
        (",shop,city\n0,inn,rome\n1,bar,nice\n", KEYLESS, 2),
        ("Shop,Amount\nInn,5\n", KEYLESS + " --header-line 1", 1),
        ("id,age\nk0,unknown\nk1,43\n", KEYLESS, 2),
        ("ID,amount\nA1,5\n", KEYLESS, 1),
        ('"shop","a",b\n"Inn","x","y"\n"shop","a","b"\n"Bar","x","y"\n', "", 2),
    ],
)
def test_each_record_of_an_ordinary_file_loads(confirm, text, options, count):
    loaded = confirm(text, options or "--key shop")
    assert isinstance(loaded, list) and len(loaded) == count, loaded


def test_a_header_in_quotes_below_an_export_is_no_record(load):
    text = '"id","a",b\n"k1","x","y"\n"id","b","a"\n"k2","y","x"\n'
    assert "line 3: this looks like a second header" in load(text, "--key id")


@pytest.mark.parametrize(
    "first, later",
    [
        ("Page views 2025", "Page views 2026"),
        ("Page 1 Account 7", "Page 2 Account 8"),
        ("Sales", "Sales (2026)"),
        ("Sales", "Sales (North)"),
    ],
)
def test_only_the_number_of_a_page_may_differ_in_a_title(load, first, later):
    text = f"{first},\nmonth,n\nJan,5\n{later},\nmonth,n\nJan,7\n"
    assert "line 4: this looks like the title of a second table" in load(text, "--key month")


@pytest.mark.parametrize(
    "rows, line",
    [
        ("A,x,5\nB,y,6\nTotal,,11\n", 4),
        (",,88.25\nA,x,50.5\nB,y,30.25\nC,z,7.5\n", 2),
        ("A,x,5\n,,-----\nB,y,6\n", 3),
        (",,(kg)\nA,x,5\n", 2),
        ("A,x,5\nJune,,\nshop,city,n\nB,y,6\n", 3),
        ("A,x,5\ncity,shop,n\ny,B,6\n", 3),
        ("A,x,5\n\nPrinted by Ann,,\n", 4),
    ],
)
def test_a_later_file_and_a_table_that_exists_get_the_same_checks(load, table, rows, line):
    header = "shop,city,n\n"
    assert f"1.csv, line {line}: " in load([header + "Inn,Bonn,1\n", header + rows], "--key shop")
    existing = table({"shop": "str", "city": "str?", "n": "str?"}, "shop")
    assert f"0.csv, line {line}: " in load(header + rows, table=existing)
    assert list(existing.scan()) == []


def test_skipping_one_files_units_drops_no_record_of_another(load):
    units, closed = "shop,a,b\n,(kg),(m)\nPub,1,2\n", "shop,a,b\nInn,shut,shut\nBar,5,6\n"
    options = "--key shop --second-header skip"
    for texts in [units, closed], [closed, units]:
        refusal = load(texts, options)
        assert "1.csv, line 2: " in refusal and "differs from line 2 of" in refusal
    alike, plain = "B,Shop,A\n(m),,(kg)\n4,Bar,3\n", "shop,a,b\nInn,5,6\n"
    assert load([units, plain, alike], options) == [("Bar", 3, 4), ("Inn", 5, 6), ("Pub", 1, 2)]


WORDS_FIRST = "Pending,Zoe,Withheld\n2026-01-02,Ann,5\n2026-01-03,Bob,6\n"


@pytest.mark.parametrize("option", ["--type sum=int", "--ignore Shop", "--rename Sum=n"])
def test_an_option_that_names_a_column_shows_the_header(db, load, option):
    text = "Day,Shop,Sum\n2026-01-02,Inn,5\n"
    assert len(load(text, f"{KEYLESS} {option}")) == 1
    made = db.table(load.table)
    assert len(load(text, f"{KEYLESS} {option}", made)) == 2
    assert 'whether "Pending, Zoe, Withheld" is the header' in load(WORDS_FIRST, KEYLESS, made)


def test_a_first_record_of_words_loads_once_the_columns_are_named(load):
    assert load(WORDS_FIRST, KEYLESS + " --columns day,name,sum --second-header load") == [
        ("Pending", "Zoe", "Withheld"),
        ("2026-01-02", "Ann", "5"),
        ("2026-01-03", "Bob", "6"),
    ]


@pytest.mark.parametrize(
    "text, line, records",
    [
        (",Who,,Much\na,b,c,n\nx,y,z,5\n", 2, [("x", "y", "z", 5)]),
        ("Shop;Sum, EUR\nInn;12,50\nBar;7,25\n", 1, [("Inn", 12.5), ("Bar", 7.25)]),
    ],
)
def test_a_header_that_may_be_a_record_is_asked_about(load, text, line, records):
    assert "--header-line" in load(text, KEYLESS)
    assert load(text, f"{KEYLESS} --header-line {line}") == records


def test_agreeing_to_one_header_takes_no_record_of_a_later_file(confirm):
    """As `split` leaves them: only the first part has the header."""
    parts = ["day,name,sum\n2026-01-01,Ann,5\n", "2026-01-02,Bob,6\n2026-01-03,Cy,7\n"]
    assert "1.csv, line 1: " in confirm(parts, KEYLESS)
