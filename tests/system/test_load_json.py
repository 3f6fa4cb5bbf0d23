"""JSON whose values fit no one type loads unchanged, or is refused with advice that works."""

import json
import re

import pytest

LARGE = str(2**64 - 1)


def lines(*values):
    return "".join(f'{{"id": {n}, "v": {value} }}\n' for n, value in enumerate(values))


@pytest.fixture
def values(load):
    def run(texts, options="", table=None):
        result = load(texts, f"--key id {options}", table, suffix=".jsonl")
        return result if isinstance(result, str) else [value for _, value in result]

    return run


@pytest.mark.parametrize("options", ["", "--type v=str"])
def test_numbers_that_no_type_holds_keep_their_digits(values, options):
    assert values(lines(5, LARGE, "null"), options) == ["5", LARGE, None]
    assert values(lines("1.50", 2**53 + 1), options) == ["1.50", str(2**53 + 1)]
    assert values([lines(5), f'{{"id": 1, "v": {LARGE}}}'], options) == ["5", LARGE]


def test_a_large_id_can_be_the_key(load):
    assert load(lines(5, LARGE), "--key v", suffix=".jsonl") == [(1, LARGE), (0, "5")]


@pytest.mark.parametrize(
    "given, named, outcomes",
    [
        ((5, '"n/a"', 6), 2, {"int": [5, None, 6], "str": ["5", "n/a", "6"]}),
        ((*['""'] * 30, 1.5), 1, {"float": [None] * 30 + [1.5], "str": [""] * 30 + ["1.5"]}),
        (("true", '"N/A"'), 2, {"bool": [True, None], "str": ["true", "N/A"]}),
        ((LARGE, '"n/a"'), 2, {"str": [LARGE, "n/a"]}),
        ((5, '"n/a"', '"many"', 6), 3, {"str": ["5", "n/a", "many", "6"]}),
        (('"a"', '"b"', "1e3"), 3, {"str": ["a", "b", "1e3"]}),
        ((1, 2, "false"), 3, {"str": ["1", "2", "false"]}),
        (("null", '{"a": [1, "}\\""]}', "[]"), 2, {"str": [None, '{"a": [1, "}\\""]}', "[]"]}),
    ],
)
def test_each_advised_type_works(values, given, named, outcomes):
    complaint = values(lines(*given))
    assert f"line {named}: column 'v'" in complaint
    assert re.findall(r"--type v=(\w+)", complaint) == list(outcomes)
    for kind, expected in outcomes.items():
        assert values(lines(*given), f"--type v={kind}") == expected


def test_strings_alone_stay_as_they_are(values):
    assert values(lines('"n/a"', '""')) == ["n/a", ""]
    assert values(lines('"n/a"', '"2026-01-31"')) == ["n/a", "2026-01-31"]


def test_other_text_is_not_taken_for_none(values):
    assert '"many"' in values(lines(5, '"n/a"', '"many"'), "--type v=int")


@pytest.mark.parametrize(
    "kind, value, stored", [("str", 5, "5"), ("str", [1], "[1]"), ("int", "n/a", None)]
)
def test_a_table_that_exists_changes_a_value_only_when_told(values, table, kind, value, stored):
    target, text = table({"id": "int", "v": kind + "?"}, "id"), lines(json.dumps(value))
    assert f"--type v={kind}" in values(text, table=target)
    assert values(text, f"--type v={kind}", target) == [stored]
