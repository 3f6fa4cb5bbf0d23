"""What `chunkwise run` makes of a parameter's word, and of a result as JSON."""

import json
from datetime import UTC, datetime
from decimal import Decimal

import pytest

HEAD = """
import collections, enum, functools, ipaddress, types
from datetime import date
from decimal import Decimal
from typing import Optional
def logged(g):
    @functools.wraps(g)
    def call(*a, **k): return g(*a, **k)
    return call
def has(r, wanted): return r.account == wanted
def first(rows, n): return rows[:n]
class Pair:
    __slots__ = "low", "high"
    def __init__(self): self.low, self.high = 1, 2
class Right(enum.Flag):
    READ = 1
    WRITE = 2
"""
COLUMNS = {"account": "str", "month": "int", "price": "decimal", "at": "timestamp", "ok": "bool"}
RECORD = "1042", 1, Decimal("19.99"), datetime(2026, 1, 1, tzinfo=UTC), False
EITHER = "sum(x in (r.account, '12J') for r in t)"
WORDS = [
    ("x: str", EITHER, "12J", 1),
    ("x: Optional[str] = None", EITHER, "1042", 1),
    ("x: 'str | None'", EITHER, "1042", 1),
    ("x", "sum(r['account'] == x for r in t)", "1042", 1),
    ("x", "sum(r.account[:2] == x for r in t)", "10", 1),
    ("x", "sum(r.account.startswith(x) for r in t)", "10", 1),
    ("x", "sum(has(r, x) for r in t)", "1042", 1),
    ("x", "{r.account: r.month for r in t}.get(x, 0)", "1042", 1),
    ("x", "collections.Counter(r.month for r in t if r.account)[x]", "1", 1),
    ("x: int", "sum(r.month == x for r in t)", "01", 1),
    ("x", "sum(r.month == x for r in t)", "01", 1),
    ("x", "sum(r.price == x for r in t)", "19.99", 1),
    ("x", "sum(r.at == x for r in t)", "2026-01-01T00:00Z", 1),
    ("x", "sum(r.ok == x for r in t)", "false", 1),
    ("x: bool = True", "0 if x else 1", "false", 1),
    ("x", "len(first([r.account for r in t], x))", "10", 1),
    ("x", "sum(r.month in x for r in t)", "1,2", 1),
    ("x", "x", "10", 10),
    ("x: Decimal", "x / 1000 == Decimal('0.1')", "100", True),
    ("x=Decimal(1)", "x / 1000 == Decimal('0.1')", "100", True),
    ("x: float", "f'{x}'", "100", "100.0"),
    ("x=float('inf')", "len(t[:x])", "3", 1),
    ("x", "sum(r.get('account') == x for r in t)", "1042", 1),
    ("x", "sum(round(r['price'], 2) <= x for r in t)", "19.99", 1),
    ("x: int | float", "f'{x}'", "100", "100"),
    ("x", "sum(abs(-r.price) == x for r in t)", "19.99", 1),
    ("x", "sum(r.at.replace(hour=0) == x for r in t)", "2026-01-01T00:00Z", 1),
    ("x", "sum(r.at.isocalendar()[1] == x for r in t if r.account)", "1", 1),
    ("x", "sum(r.at.strftime('%F') == x for r in t)", "2026-01-01", 1),
    ("x: date", "sum(r.at.date() == x for r in t)", "2026-01-01", None),
    ("x=-1", "sum(r.account == x for r in t)", "1042", 1),
    ("x", "sum(x == 0 or x in ('all', r.account) for r in t)", "1042", 1),
    ("x", "x >= 0 and sum(r.price <= x for r in t)", "19.99", 1),
    ("x", "sum(r.ok is x for r in t)", "0", 1),
    ("x: bool", "x is True", "1", True),
    ("x: bool", "x", "2", None),
    ("x: Right | None", "x is Right.READ", "READ", None),
    ("x=Right.WRITE", "x is Right.READ", "READ", None),
    ("x: Right", "x == Right.READ", "1", None),
    ("x", "sum(r.at.date() == x for r in t)", "2026-01-01", None),
    ("x", "sum(max(r.price, 0) == x for r in t)", "19.99", 1),
    ("x: float", "sum(r.month == x for r in t)", "1,000", None),
    ("x", "sum(r.month == x for r in t)", "May", None),
    ("x", "0 if x else 1", "false", None),
    ("x", "sum(r.account in x for r in t)", "1042,7", None),
    ("x", "dict((r.account, 1) for r in t).get(x, 0)", "1042", 1),
]
RESULTS = [
    ("collections.ChainMap({'a': 5}, {'b': 0})", {"a": 5, "b": 0}),
    ("[types.MappingProxyType({1: 2}), collections.UserDict(a=1)]", [{"1": 2}, {"a": 1}]),
    ("{None: 1, True: 2, 1.5: 3, (1, 2): 4}", {"null": 1, "true": 2, "1.5": 3, "(1, 2)": 4}),
    ("[ipaddress.ip_network('10.0.0.0/8'), collections.UserString('ab')]", ["10.0.0.0/8", "ab"]),
    ("[Pair(), Right.READ | Right.WRITE, KeyError(1)]", [{"low": 1, "high": 2}, 3, "1"]),
    ("[float('nan'), float('-inf')]", ["NaN", "-Infinity"]),
    ("{1: 'number', '1': 'text'}", None),
    ("{None: 0, 'null': 1}", None),
]


@pytest.fixture
def run(shared_cluster, table, tmp_path):
    name = table(COLUMNS, ["account"], [dict(zip(COLUMNS, RECORD))]).name

    def run(text, *options):
        (path := tmp_path / "job.py").write_text(HEAD + text)
        line = ["run", f"{path}:f", "--table", name, "--json", *options]
        finished = shared_cluster.command(*line, check=False)
        assert finished.returncode == 0 or "InvalidInput" in finished.stderr, finished.stderr
        return json.loads(finished.stdout) if finished.returncode == 0 else None

    return run


@pytest.mark.parametrize("parameter, expression, word, expected", WORDS)
def test_a_word_has_the_type_that_the_job_wants(run, parameter, expression, word, expected):
    text = f"@logged\ndef f(t, {parameter}): return {expression}"
    assert run(text, "--param", f"x={word}") == expected


@pytest.mark.parametrize(
    "made",
    ["{'account': len({r.account for r in t})}", "collections.Counter('account' for r in t)"],
)
def test_a_key_of_the_jobs_own_dict_is_no_column(run, made):
    text = f"def f(t, x):\n    own = {made}\n    return own['account'] == x"
    assert run(text, "--param", "x=1") is True


def test_a_word_for_a_column_whose_name_is_in_a_variable(run):
    text = "COLUMN = 'price'\ndef f(t, x): return sum(r[COLUMN] <= x for r in t)"
    assert run(text, "--param", "x=19.99") == 1


@pytest.mark.parametrize("expression, expected", RESULTS)
def test_json_keeps_every_value(run, expression, expected):
    assert run(f"def f(t): return {expression}") == expected


def test_a_job_without_a_python_client_gets_the_nodes_zones(run):
    text = "import zoneinfo\ndef f(t): return 'Europe/London' in zoneinfo.available_timezones()"
    assert run(text) is True
