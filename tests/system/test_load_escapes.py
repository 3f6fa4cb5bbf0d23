"""Files with backslashes, as Spark and MySQL write them, load exactly or stop the load."""

import random
import re

import pytest


def spark(text):
    escaped = re.sub(r'["\\]', r"\\\g<0>", text)
    return f'"{escaped}"' if re.search(r'[",\n]', text) else text


def mysql(text, special=r"[\\\t\n]"):
    return r"\N" if text is None else re.sub(special, r"\\\g<0>", text).replace("\0", r"\0")


def mysql_enclosed(text):
    return r"\N" if text is None else '"' + mysql(text, r'[\\"\n]') + '"'


def postgres(text):
    return mysql(text, r"\\").replace("\t", r"\t").replace("\n", r"\n")


@pytest.mark.parametrize(
    "write, delimiter, options, odd",
    [
        (spark, ",", "--escapes quoted", []),
        (mysql, "\t", "--escapes all --quotes none", [None, ""]),
        (mysql_enclosed, ",", "--escapes all", [None, ""]),
        (postgres, "\t", "--escapes all --quotes none", [None, ""]),
    ],
)
@pytest.mark.parametrize("padding", [0, 3000], ids=["one block", "several blocks"])
def test_any_text_loads_exactly(load, write, delimiter, options, odd, padding):
    rng = random.Random(0)

    def text():
        parts = rng.choices(['"', "\\", "\\", "N", "n", ",", "\t", "\n", "é", "\0"], k=4)
        return rng.choice([*odd, r"\N", *["".join(parts)] * 8])

    rows = [(i, text(), "x" * padding + "y", text()) for i in range(3000)]
    lines = [["id", "a", "b", "c"], *([str(i), *map(write, rest)] for i, *rest in rows)]
    saved = "".join(delimiter.join(line) + "\n" for line in lines)
    assert load(saved, f"--key id {options}") == rows
    line = saved.count("\n") + 1
    assert f"line {line}: the row has 2" in load(f"{saved}1{delimiter}2\n", f"--key id {options}")


@pytest.mark.parametrize("text", ['Bar "Sol" Madrid', '5"', '"', 'a",b'])
def test_a_quote_of_spark_stops_the_load_with_the_option_that_reads_it(load, text):
    saved = f"id,s\n1,{spark(text)}\n2,Kiosk\n"
    option = re.search(r"line 2: .*?(--\w+ \w+)", load(saved, "--key id"))[1]
    assert load(saved, f"--key id {option}") == [(1, text), (2, "Kiosk")]


@pytest.mark.parametrize(
    "row, read, kept",
    [("\\N\t5", (None, 5), ("\\N", 5)), ("C:\\\\x\t\\N", ("C:\\x", None), ("C:\\\\x", None))],
)
def test_the_null_of_mysql_shows_that_text_may_have_escapes(load, row, read, kept):
    saved = f"id\ts\tn\n1\t{row}\n2\tx\t6\n"
    refusal = load(saved, "--key id")
    assert "line 2: column 's'" in refusal and "--escapes all" in refusal
    assert load(saved, "--key id --escapes all")[0][1:] == read
    assert load(saved, "--key id --escapes none")[0][1:] == kept


def test_backslashes_are_otherwise_text(load):
    assert load('id,s\n1,"C:\\"\n2,\\\\host\\new\n', "--key id") == [
        (1, "C:\\"),
        (2, r"\\host\new"),
    ]
    assert load("id,s,n\n1,x,\\N\n2,y,5\n", "--key id") == [(1, "x", None), (2, "y", 5)]


@pytest.mark.parametrize("odd", [("\ra", "b"), ("c", "d\r"), ("c", "\r"), ("\ufeffe", "f")])
def test_a_dump_loses_nothing_at_the_ends_of_its_rows(load, odd):
    rows = [("k1", "x"), ("k2", "x"), odd, ("k3", "x")]
    options = "--columns k,v --key k --escapes all --quotes none --second-header load"
    saved = "".join(f"{k}\t{v}\n" for k, v in rows)
    assert re.search("line 3: it .* with (a carriage return|U\\+FEFF)", load(saved, options))
    escaped = saved.replace("\r", "\\r").replace("\ufeff", "\\\ufeff")
    assert load(escaped, options) == sorted(rows)


@pytest.mark.parametrize("end", ["\n", "\r\n"])
def test_a_carriage_return_that_ends_a_row_of_a_dump_with_quotes(load, end):
    saved = end.join(["id,v", '1,"a"', "2,b\r", "3,c", ""])
    assert "line 3: it ends with a carriage return" in load(saved, "--key id --escapes all")


@pytest.mark.parametrize(
    "saved, wanted",
    [
        ("id,v\n1,a\r\n2,b\r\n", "ab"),
        ("id,v\r\n1,a\r\n2,b", "ab"),
        ('id,v\n1,"a"\n2,"b"\r\n', "ab"),
        ("id,v\n1,a\nid,v\r\n2,b\r\n", "ab"),
        ("id,v\n1,5\n2,6\r\n", [5, 6]),
    ],
)
def test_a_line_end_that_can_be_no_value_stops_no_dump(load, saved, wanted):
    assert load(saved, "--key id --escapes all") == list(enumerate(wanted, 1))


def test_a_carriage_return_after_a_code_may_be_a_part_of_it(load):
    assert "line 3: it ends with" in load("id,v\n1,001\n2,007\r\n3,009\n", "--key id --escapes all")


def test_joined_dumps_may_differ_in_their_line_ends_and_marks(load):
    options = "--columns k,v --key k --escapes all --quotes none --second-header load"
    joined = "a\tx\nb\tx\nc\tx\n\ufeffd\tx\r\ne\t\\N\r\n"
    assert load(joined, options) == [*((k, "x") for k in "abcd"), ("e", None)]
    assert load("a\tb\r\nc\td\r\n", options) == [("a", "b"), ("c", "d")]
    assert load("\ufeffa\tb\n\ufeffc\td\n", options) == [("a", "b"), ("c", "d")]
