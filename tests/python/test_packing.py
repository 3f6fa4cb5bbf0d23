"""A packed job, run by a fresh interpreter that has only the request, must act as the original."""

import collections
import dataclasses
import datetime
import decimal
import enum
import fractions
import functools
import importlib
import io
import json
import linecache
import math
import pathlib
import pickle
import re
import runpy
import shutil
import subprocess
import sys
import textwrap
import traceback
import typing
from collections import Counter as Tally

import chunkwise
import pytest
from chunkwise.packing import pack_job, package_edits
from chunkwise.results import load_exception, load_value

RUNNER = """
import json, pickle, sys, traceback, types
request = json.load(sys.stdin)
support = sys.modules["_chunkwise"] = types.ModuleType("_chunkwise")
exec(request["support"], vars(support))
support.sum, support.lay_out_set = sum, lambda kind, members, *layout: kind(members)
expected = support.prepare(request["expected"])
modules = {}
for unit in request["sources"]:
    name = unit["module"]
    module = sys.modules[name] = modules.setdefault(name, types.ModuleType(name))
    exec(compile(unit["text"], unit["filename"], "exec"), vars(module))
params = eval(request["python_parameters"], vars(module))
assert (difference := support.find_difference(expected, params)) is None, difference

class Pickler(pickle.Pickler):
    def reducer_override(self, value):
        home = vars(sys.modules[value.__module__]) if isinstance(value, type) else {}
        names = (n for n, v in home.items() if v is value and n.startswith("_sent_"))
        return next(names, NotImplemented)

try:
    value, described = getattr(module, request["function"])([1, 2, 3], **params), None
except Exception as error:
    value, kind = error, type(error)
    lines = traceback.format_exception(kind, error, error.__traceback__.tb_next)
    described = dict(type=f"{kind.__module__}.{kind.__name__}", message=str(error),
                     traceback="".join(lines))
sys.stdout.buffer.write(json.dumps(described).encode() + b"\\n")
Pickler(sys.stdout.buffer).dump(value)
"""


def run_packed(function, **params):
    packed = pack_job(function, params)
    request = json.dumps(packed.members).encode()
    ran = subprocess.run([sys.executable, "-IS", "-c", RUNNER], input=request, capture_output=True)
    assert ran.returncode == 0, f"{ran.stderr.decode()}\n{packed.members['sources']}"
    described, _, pickled = ran.stdout.partition(b"\n")
    if described != b"null":
        raise load_exception(json.loads(described), pickled, packed.definitions)
    return load_value(io.BytesIO(pickled), packed.definitions)


def check(function, **params):
    remote = run_packed(function, **params)
    local = function([1, 2, 3], **params)
    assert remote == local and type(remote) is type(local)


RATES = {"a": 1.5}
SEEN = []
Point = collections.namedtuple("Point", "x y", defaults=[9])


class Colour(enum.Enum):
    RED = 1
    BLUE = 2


@dataclasses.dataclass(frozen=True)
class Rule:
    limit: int
    colour: Colour = Colour.RED
    scale: typing.ClassVar[int] = 2

    def allows(self, value: "Unknown") -> typing.Optional[bool]:  # noqa: F821
        return value * self.scale < self.limit * RATES["a"]


class StrictRule(Rule):
    def allows(self, value):
        return super().allows(value + 1)


DEFAULT_RULE = StrictRule(5)


def is_even(n):
    return n == 0 or is_odd(n - 1)


def is_odd(n):
    return n != 0 and is_even(n - 1)


@functools.lru_cache(maxsize=None)
def fibonacci(n):
    return n if n < 2 else fibonacci(n - 1) + fibonacci(n - 2)


def doubled(function):
    def wrapper(*arguments):
        return 2 * function(*arguments)

    return wrapper


@doubled
def countdown(n):
    return 1 + countdown(n - 1) if n else 0


@pytest.mark.parametrize(
    "items",
    [
        *(
            [n % 99 * size - size for n in range(9000)]
            for size in (1, 300, 2**24, 2**56, 2**64)
        ),
        [*range(10**6, 10**6 + 9000), True],
        *([n / 7 for n in range(9000)] + [last] for last in (-0.0, 5e-324, 1e999, 1)),
        [f"card {n}" for n in range(9000)],
    ],
    ids=lambda items: repr(items[-1]),
)
def test_long_parameters_keep_their_types_and_bits(items):
    def job(txns, first, again, *, row, table, members):
        return first is again, repr([first, row, table, sorted(members)])

    others = dict(row=tuple(items), table=dict(zip(items, items[::-1])), members=set(items))
    check(job, first=items, again=items, **others)


def test_helpers_classes_constants_and_imports_come_along():
    def job(rows, rule=DEFAULT_RULE):
        found = Tally(rule.allows(row) for row in rows)
        return (
            found,
            Point(math.sqrt(2)),
            is_even(7),
            fibonacci(30),
            countdown(3),
            Colour.BLUE,
            rule,
        )

    check(job)
    check(job, rule=Rule(3, Colour.BLUE))


def test_constants_have_the_value_of_now(monkeypatch):
    monkeypatch.setitem(RATES, "a", 100.0)
    monkeypatch.setattr(Rule, "scale", 150)
    check(lambda rows: [Rule(4).allows(row) for row in rows])


def test_closures_from_one_factory_stay_apart():
    def make_counter(count):
        def step():
            nonlocal count
            count += 1
            return count

        return step

    first, second, max = make_counter(0), make_counter(0), 7
    steps = [lambda x, i=i: x + i for i in range(3)]

    def job(rows):
        return first(), first(), second(), [step(max) for step in steps]

    check(job)


def test_lambdas_on_one_line_are_told_apart():
    low, high, nested = (
        (lambda rows: min(rows)),
        (lambda rows: max(rows)),
        lambda k: lambda r: r * k,
    )
    check(low)
    check(high)
    check(nested(2))
    check(functools.partial(lambda rows, k: rows[k], k=1))


def test_local_classes_come_back_as_themselves():
    from dataclasses import dataclass, field

    start = 4

    @dataclass
    class Total:
        value: int = start
        notes: list = field(default_factory=list)

    class Pair(typing.NamedTuple):
        left: Total
        right: str = """two
        lines"""

    check(lambda rows: Pair(Total()))


def test_values_keep_their_types_and_bits():
    values = [
        *(
            -0.0,
            math.inf,
            -(7**6000),
            1 + 2j,
            "é\0\ud800",
            b"\xff",
            bytearray(b"a"),
            range(1, 9, 2),
        ),
        *((), (1,), set(), frozenset({1}), {2: 1, 1: 2}, Tally("aab"), collections.deque([1], 3)),
        collections.defaultdict(list, a=[1]),
        collections.OrderedDict(b=1, a=2),
        datetime.datetime(2026, 1, 2, tzinfo=datetime.timezone.utc),
        decimal.Decimal("1.50"),
        fractions.Fraction(1, 3),
    ]
    back = run_packed(lambda rows, values: values, values=values)
    assert back == values and list(map(type, back)) == list(map(type, values))
    assert math.copysign(1, back[0]) == -1 and str(back[-2]) == "1.50"
    assert math.copysign(1, run_packed(lambda rows, x: x, x=-math.nan)) == -1
    check(lambda rows, pattern, key: key(pattern.findall("ab")), pattern=re.compile("a"), key=len)


def test_one_object_reached_twice_stays_one():
    def job(rows, a, b):
        return a is b[0], a is SEEN

    assert run_packed(job, a=SEEN, b=[SEEN]) == (True, True)


def test_unseeded_randomness_is_not_frozen_into_the_job():
    from random import random

    sources = pack_job(lambda rows: random(), {}).members["sources"]
    assert "from random import random" in sources[0]["text"]


@pytest.fixture
def modules(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    before = set(sys.modules)

    def write(name, text):
        path = tmp_path / f"{name.replace('.', '/')}.py"
        path.parent.mkdir(exist_ok=True)
        path.write_text(textwrap.dedent(text))
        importlib.invalidate_caches()

    yield write
    for name in set(sys.modules) - before:
        del sys.modules[name]


def test_other_modules_come_along_without_their_side_effects(modules):
    modules("shop.rules", "print('loading')\nLIMIT = 2\ndef over(x):\n    return x > LIMIT\n")
    modules(
        "report",
        """
        from __future__ import annotations
        import os.path, shop.rules
        from shop.rules import over as above
        open(__file__).close()
        def job(rows: Missing):
            from shop.rules import LIMIT
            return [above(r) for r in rows], shop.rules.over(LIMIT), os.path.join("a", "b")
        """,
    )
    check(importlib.import_module("report").job)


def test_an_edited_file_is_noticed(modules):
    modules("edited", "def job(rows):\n    return 1\n")
    module = importlib.import_module("edited")
    modules("edited", "def job(rows):\n    return 22\n")
    with pytest.raises(chunkwise.InvalidInput, match="has changed since job was defined"):
        pack_job(module.job, {})
    assert run_packed(importlib.reload(module).job) == 22


def test_notebook_cells(monkeypatch):
    notebook = type(sys)("notebook")
    monkeypatch.setitem(sys.modules, "notebook", notebook)
    cells = [
        "import dataclasses\n@dataclasses.dataclass\nclass Hit:\n    old: int\n",
        "def job(rows):\n    return Hit(helper(rows))\n",
        "@dataclasses.dataclass\nclass Hit:\n    new: int\n",
        "def helper(rows):\n    return sum(rows) * K\nK = 3\n",
    ]
    for number, text in enumerate(cells):
        name = f"<cell {number}>"
        monkeypatch.setitem(linecache.cache, name, (len(text), None, text.splitlines(True), name))
        exec(compile(text, name, "exec"), vars(notebook))
    assert run_packed(notebook.job).new == 18


class Breach(Exception):
    def __init__(self, account, amount):
        super().__init__(f"account {account} spent {amount}")


def test_exceptions_keep_type_message_and_lines():
    def helper(row):
        raise Breach(row, 5) if row == 1 else KeyError(row)

    with pytest.raises(Breach, match="^account 1 spent 5$") as caught:
        run_packed(lambda rows: helper(rows[0]))
    frame = traceback.extract_tb(caught.tb)[-1]
    assert (frame.name, frame.lineno) == ("helper", helper.__code__.co_firstlineno + 1)
    assert "raise Breach(row, 5)" in "".join(traceback.format_exception(caught.value))
    with pytest.raises(KeyError) as caught:
        run_packed(lambda rows: helper(rows[1]))
    assert caught.type is KeyError and caught.value.args == (2,)


def test_what_cannot_be_sent_is_named():
    loop = []
    loop.append(loop)
    with pytest.raises(chunkwise.Refused, match="uses 'pytest': the package pytest is not in"):
        pack_job(lambda rows: pytest.approx(1), {})
    with pytest.raises(chunkwise.InvalidInput, match="parameter 'x': a list that holds itself"):
        pack_job(len, {"x": loop})
    with pytest.raises(chunkwise.Refused, match="parameter 'x': a generator cannot be sent"):
        pack_job(len, {"x": (i for i in loop)})
    with pytest.raises(chunkwise.InvalidInput, match="source of <lambda> cannot be found"):
        pack_job(eval("lambda rows: 1"), {})


@pytest.mark.parametrize("callable_", [print, eval, getattr, subprocess.run, type, Rule.allows])
def test_a_result_cannot_name_other_callables(callable_):
    class Call:
        def __reduce__(self):
            return callable_, (int, "real")

    with pytest.raises(chunkwise.Refused):
        load_value(io.BytesIO(pickle.dumps(Call())), {(__name__, "Rule"): Rule})


def test_a_client_in_a_zip_packs_jobs_that_use_the_library(tmp_path):
    package = pathlib.Path(chunkwise.__file__).parent
    archive = shutil.make_archive(tmp_path / "client", "zip", package.parent, package.name)
    script = tmp_path / "script.py"
    script.write_text(
        "import collections, chunkwise.packing\n"
        "def job(rows): return collections.Counter(rows)\n"
        "chunkwise.packing.pack_job(job, {})\n"
        "print(chunkwise.__file__)\n"
    )
    printed = subprocess.check_output([sys.executable, script], env={"PYTHONPATH": archive})
    assert printed.decode().startswith(archive)


def test_a_request_grows_in_step_with_its_closures():
    def size_of(count):
        rules = [(lambda limit: lambda t: t.usd > limit)(n) for n in range(count)]
        return len(pack_job(lambda rows, rules: len(rules), {"rules": rules}).members["expected"])

    assert size_of(1200) < 4.2 * size_of(300)


def test_a_file_that_names_the_folder_behind_a_link_is_not_taken_for_edited(tmp_path, monkeypatch):
    (tmp_path / "link").symlink_to(tmp_path / "real")
    monkeypatch.setattr(sys, "prefix", str(tmp_path / "link"))
    digest_of_source = runpy.run_path(package_edits.__file__)["digest_of_source"]
    assert digest_of_source(f"LIB = '{tmp_path.resolve()}/real/lib'".encode()) is None
