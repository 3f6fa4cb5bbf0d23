"""Jobs that only just miss the conditions of a rewrite (conditions.md), against CPython."""

import re

import pytest
import tables
from harness import check, split
from test_language import load

KINDS = [
    "attributes",
    "top_k",
    "timing",
    "shared_elements",
    "names",
    "types",
    "statements",
    "orders",
    "models",
]


@pytest.mark.parametrize("source", [case for kind in KINDS for case in load(f"near/{kind}.txt")])
@pytest.mark.parametrize("cut, seed", [(3, 1), (60, 3)])
@pytest.mark.parametrize("threshold", [0, 20])
def test_gets_the_answer_of_cpython(source, cut, seed, threshold):
    check(source, tables.awkward(), seed=seed, cuts=[cut], thresholds=[threshold])


@pytest.mark.parametrize("source", load("near/still_parallel.txt"))
def test_is_parallel_where_the_conditions_hold(source):
    run = check(source, tables.awkward(), cuts=(3, 60))
    assert run.modes == {"parallel"} and run.engines == {"native"}, run.reasons


def test_a_frozenset_and_a_dict_s_keys_are_parallel():
    source = """
        def job(txns):
            wanted = frozenset({"a", "b"})
            return sum(len(wanted & {t.tag: 1}.keys()) for t in txns)
        """
    assert check(source, tables.awkward(), cuts=[60]).modes == {"parallel"}


@pytest.mark.parametrize("links", [150, 250, 3000])
@pytest.mark.parametrize(
    "head, link, tail",
    [
        ("", "\n  if c == {0}: return {0} % 7", "\n  return 9"),
        ("\n  match c:", "\n    case {0}: return {0} % 7", "\n  return 9"),
        ("\n  return c < 0", " or c == {0} * 3", ""),
        ("\n  if c >= 0", " and c != {0} * 3", ": return 1\n  return 2"),
    ],
)
def test_a_long_chain_of_tests(head, link, tail, links):
    chain = "".join(link.format(i) for i in range(links))
    job = "\ndef job(txns): return sum(risk(t.seq) for t in txns)"
    check("def risk(c):" + head + chain + tail + job, tables.awkward(), cuts=[100])


def test_a_long_chain_of_elifs():
    chain = "".join(f"\n  elif c == {i}: r = {i % 7}" for i in range(250))
    job = "\n  return r\ndef job(txns): return sum(risk(t.seq) for t in txns)"
    check("def risk(c):\n  r = 9\n  if c < 0: r = 0" + chain + job, tables.awkward(), cuts=[100])


@pytest.mark.parametrize(
    "first, last",
    [
        ("owed = t.x", "total += owed"),
        ("owed = start", "total += owed * t.x"),
        ("owed = total + t.x", "total = owed / 2"),
        ("owed = by[t.tag] + t.x", "by[t.tag] = owed / 2"),
        ("owed = t.x", "total = max(total, owed)"),
    ],
)
def test_a_value_that_is_used_twice_in_each_of_many_steps(first, last):
    source = f"""
        from collections import Counter
        def job(txns, start):
            total, by = 0.0, Counter()
            for t in txns:
                {first}
                for month in range(48):
                    owed += owed * 0.01
                {last}
            return total, by
        """
    check(source, tables.awkward(), cuts=[100], start=2.5)


@pytest.mark.parametrize("change", ["left -= ring", "left |= ring", "left.update(ring)"])
def test_small_changes_to_a_large_set_do_not_each_make_a_pass(change):
    source = f"""
        def job(txns):
            left = {{t.seq for t in txns}}
            for start in range(0, 400, 4):
                ring = {{start, start + 1}}
                {change}
            return list(left)
        """
    check(source, tables.awkward(), cuts=[100], thresholds=[20])
    assert len(split(source, tables.awkward(), threshold=20).passes) < 20


@pytest.mark.parametrize("part", ["items", "keys", "values"])
def test_a_view_of_a_held_dict_is_returned_like_that_of_a_small_one(part):
    source = f"def job(txns):\n  d = {{t.seq: t.k for t in txns}}\n  return d.{part}()"
    held, small = (split(source, tables.awkward(), threshold=n) for n in (0, 10**9))
    assert (held.value, held.failure, held.exception) == (
        small.value,
        small.failure,
        small.exception,
    )


@pytest.mark.parametrize(
    "table, change, undo, call",
    [
        (
            "calendar",
            "calendar.mdays[2] = 30",
            "calendar.mdays[2] = 28",
            "calendar.monthrange(2021, t.k % 2 + 1)",
        ),
        (
            "html.entities",
            "html.entities.html5['a;'] = 'X'",
            "del html.entities.html5['a;']",
            "html.unescape(f'&{t.tag};')",
        ),
        (
            "json",
            "json.dumps.__kwdefaults__['indent'] = 1",
            "json.dumps.__kwdefaults__['indent'] = None",
            "json.dumps([t.k])",
        ),
        (
            "json",
            "json._default_encoder.item_separator = ';'",
            "del json._default_encoder.item_separator",
            "json.dumps([t.k, 1])",
        ),
        (
            "re",
            "old = re.sub.__defaults__; re.sub.__defaults__ = 0, re.I | re.M",
            "re.sub.__defaults__ = old",
            "re.sub('A', 'z', t.tag)",
        ),
        (
            "uuid",
            "uuid.UUID.__format__ = lambda *_: 'x'",
            "del uuid.UUID.__format__",
            "format(uuid.UUID(int=t.k))",
        ),
        (
            "codecs",
            "codecs.register_error('ignore', lambda e: ('*', e.end))",
            "codecs.register_error('ignore', codecs.ignore_errors)",
            "t.tag.encode('ascii', 'ignore')",
        ),
        (
            "urllib.parse",
            "urllib.parse.uses_relative.append('s3')",
            "urllib.parse.uses_relative.pop()",
            "urllib.parse.urljoin('s3://bucket/day/', t.tag)",
        ),
        (
            "ipaddress",
            "ipaddress._IPv4Constants._private_networks.append(ipaddress.ip_network('9.0.0.0/8'))",
            "ipaddress._IPv4Constants._private_networks.pop()",
            "ipaddress.ip_address(f'9.0.0.{t.k}').version",
        ),
    ],
)
def test_a_change_to_a_table_of_the_library_keeps_loops_in_the_driver(table, change, undo, call):
    source = f"""
        import {table}
        def job(txns):
            {change}
            try:
                return [{call} for t in txns]
            finally:
                {undo}
        """
    assert check(source, tables.awkward(), cuts=[100]).modes == {"sequential"}


def test_a_list_with_one_named_tuple_twice_stays_held():
    source = """
        from collections import namedtuple
        Row = namedtuple("Row", "seq x")
        def job(txns):
            rows = []
            for t in txns:
                rows.append(Row(t.seq, t.x))
            return (rows + rows)[5]
        """
    check(source, tables.awkward(), cuts=[100], thresholds=[20])
    assert "cannot stay" not in str(split(source, tables.awkward(), threshold=20).collections)


def test_the_checklist_names_files_that_exist():
    text = (tables.ROOT / "tests/differential/conditions.md").read_text()
    files = [f"/{path}" for top in ("src", "tests") for path in tables.ROOT.glob(f"{top}/**/*.*")]
    named = set(re.findall(r"`([\w/]+\.(?:h|cpp|py))`", text))
    assert not [name for name in named if not any(file.endswith(f"/{name}") for file in files)]
