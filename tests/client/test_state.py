"""The job that runs is the one that the analyst has: its answer is this Python's, or a refusal."""

import importlib
import os
import random
import sys
import warnings

import cases
import pytest

import chunkwise


@pytest.mark.parametrize("outcome, cells", cases.read("state.txt") + cases.read("aliases.txt"))
def test_case(notebook, outcome, cells):
    cases.check(notebook, outcome, cells)


# In each, {k} is a number, and {f} and {g} name functions.
DEFINITIONS = [
    "K = {k}",
    "def {f}(n, k=K):\n    return n * k + K + {k}",
    "{f} = lambda n, k=K: n + k + len(HELD)",
    "{f} = scaled(K)({g})",
    "@scaled(K + {k})\ndef {f}(n):\n    return n - K",
    "@held\ndef {f}(n):\n    return n % {k}",
    "@functools.singledispatch\ndef {f}(n):\n    return {k}",
    "class Base:\n    rate = K\n    def v(self, n, k=K):\n        return n * self.rate + k",
    "class Model(Base):\n    def v(self, n):\n        return super().v(n) + {f}(n)",
    "class Model(Base):\n    @staticmethod\n    @scaled(K)\n    def v(n):\n        return n + K",
    "@dataclass\nclass Options:\n    limit: int = K\n    more: list = field(default_factory=list)",
    "class Options(typing.NamedTuple):\n    limit: int = K + {k}\n    more: tuple = (K,)",
    "class Level(enum.Enum):\n    LOW = -K\n    HIGH = K + {k}",
    "MODEL, OPTIONS = Model(), Options()",
]
CHANGES = [
    "K += {k}",
    "{f} = {g}",
    "HELD.append({f})",
    "HELD.append(MODEL.v)",
    "HELD[:] = HELD[1:]",
    "{f} = functools.partial({g})",
    "{f}.note = {k}",
    "if getattr({f}, '__defaults__', None):\n    {f}.__defaults__ = ({k}.0,)",
    "if hasattr({f}, 'dispatch'):\n    {f}.register(int, lambda n: n * K)",
    "Base.rate = {k}",
    "type(MODEL).rate = K",
    "vars(MODEL)['rate'] = {k}",
    "Base.v = lambda self, n, k=K: n - k",
    "Model.v = lambda self, n, f={f}: f(n)",
    "if 'v' in vars(Model):\n    del Model.v",
    "Base.rate = property(lambda self: {k})",
    "if isinstance(OPTIONS.more, list):\n    OPTIONS.more.append(K)\n    Options.spare = {k}",
    "SEEN.add({k} * 8)",
    "SEEN.discard({k} * 8)",
    "decimal.getcontext().prec = 3 + {k}",
    "decimal.getcontext().rounding = decimal.ROUND_UP",
]
OPENING = """
HELD, SEEN, K = [], set(range(0, 64, 8)), 1
def held(f):
    HELD.append(f)
    return f
def scaled(k):
    def decorate(f):
        @functools.wraps(f, updated=())
        def wrapper(n):
            return k * f(n)
        return wrapper
    return decorate
def a(n): return n
def b(n): return -n
def job(rows):
    total = sum(a(t.n) + b(t.id) + MODEL.v(t.n) + Model().v(t.n)
                for t in rows if t.n < Options().limit)
    functions = [(f(3), getattr(f, "__name__", 0), getattr(f, "note", 0)) for f in [a, b, *HELD]]
    classes = isinstance(MODEL, Base), OPTIONS, Options(), getattr(Options, "spare", 0), Level.HIGH
    return total, functions, classes, a is b, a in HELD, list(SEEN), Decimal(K) / 7
"""


@pytest.mark.parametrize("seed", range(int(os.environ.get("NOTEBOOKS", 25))))
def test_generated_cells(notebook, seed):
    draw = random.Random(seed)
    notebook.run(OPENING)
    cells = [*DEFINITIONS[7:], *draw.choices(DEFINITIONS + CHANGES, k=30)]
    for number, cell in enumerate(cells):
        text = cell.format(k=draw.randint(1, 9), f=draw.choice("ab"), g=draw.choice("ab"))
        print(text)
        notebook.run(text + "\n")
        if number > 7 and number % 6 == 0:
            notebook.compare()


@pytest.fixture
def module(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    path = tmp_path / "rules.py"

    def load(text):
        path.write_text(text)
        importlib.invalidate_caches()
        return importlib.import_module("rules")

    yield load
    del sys.modules["rules"]


@pytest.mark.parametrize(
    "text",
    [
        "def job(rows):\n    return 1000 * sum(t.n for t in rows)\n",
        "def job(rows):\n    return len(rows) in {1000, 200, 3}\n",
        "class M:\n    def v(self):\n        return [1000 for _ in 'a']\njob = lambda _: M()\n",
    ],
)
def test_an_edited_function_is_refused(txns, module, text):
    job = module(text).job
    module(text.replace("1000", "77"))
    with pytest.raises(chunkwise.InvalidInput, match="rules.py has changed since"):
        txns.run(job)


def test_an_edited_class_is_sent_as_it_was_imported(txns, module):
    text = "import dataclasses\n@dataclasses.dataclass\nclass P:\n    a: int = 1000\n"
    kind = module(text).P
    module(text.replace("1000", "77"))
    assert txns.run(lambda rows: kind()) == kind(1000)


def test_a_module_that_is_searched_is_sent_whole(txns, module):
    rules = module("def rule_a():\n    return 1\ndef rule_b():\n    return 2\n")
    assert txns.run(lambda rows: [getattr(rules, n)() for n in dir(rules) if "rule" in n]) == [1, 2]


# Each makes `a` from `b`, and gives a statement that changes one and an expression that reads one.
VIEWS = [
    ("{a} = {b}", "{a}[t.n] = t.id", "{a}.get(t.n)"),
    ("{a} = types.MappingProxyType({b})", "pass", "{a}.get(t.n)"),
    ("{a} = {b}.keys()", "pass", "t.n in {a}"),
    ("{a} = {b}.items()", "pass", "len({a})"),
    ("{a} = {b}.get", "pass", "{a}(t.n)"),
    ("{a} = {b}.__setitem__", "{a}(t.n, t.name)", "0"),
    ("{a} = functools.partial({b}.get, 3)", "pass", "{a}()"),
    ("{a} = collections.ChainMap({b}, {{}})", "{a}[t.n] = -t.id", "{a}.get(t.n)"),
    ("{a} = collections.UserDict(); {a}.data = {b}", "{a}[t.n] = t.x", "{a}.get(t.n)"),
    ("{a} = Plain(); {a}.__dict__ = {b}", "{a}.k = t.n", "{a}.k"),
    ("{a} = Plain(); {a}.held = [{b}]", "{a}.held[0]['k'] += t.n", "{a}.held[0]['k']"),
    ("{a} = types.SimpleNamespace(held={b})", "{a}.held.pop(t.n, 0)", "len({a}.held)"),
    ("{a} = lambda key, held={b}: held.get(key)", "pass", "{a}('k')"),
]


@pytest.mark.parametrize("seed", range(int(os.environ.get("NOTEBOOKS", 25))))
def test_generated_views(notebook, seed):
    draw = random.Random(seed)
    cell = ["import types", "class Plain: pass", "R, S = {'k': 1, 3: 4}, {'k': 2}"]
    changes, reads = ["R[t.n] = t.n", "S['k'] += 1"], ["R.get(t.n)"]
    for number, view in enumerate(draw.choices(VIEWS, k=5)):
        for texts, text in zip((cell, changes, reads), view):
            texts.append(text.format(a=f"V{number}", b=draw.choice("RS")))
    cell += ["def job(rows):", "    seen = []"]
    for _ in range(3):
        body = [draw.choice(changes), f"seen.append({draw.choice(reads)})"]
        cell += ["    for t in rows:", *(f"        {line}" for line in draw.sample(body, 2))]
    text = "\n".join([*cell, "    return seen, R, S\n"])
    print(text)
    notebook.run(text)
    notebook.compare()
    assert not notebook.raised


@pytest.mark.parametrize("stored", ["label, legs", "legs, label"])
@pytest.mark.bare
def test_an_enum_whose_mix_in_stores_its_arguments(notebook, stored):
    init = f"def __init__(self, label, legs=4): self.label, self.legs = {stored}"
    notebook.run(f"class Size:\n    {init}")
    notebook.run("class Animal(Size, enum.Enum):\n    HEN = 'small', 2\n    CAT = 'medium'")
    notebook.run("def job(rows): return [(a.name, a.label, a.legs) for a in Animal]")
    # In later releases the value is a tuple, unlike the cluster's.
    if stored == "label, legs" and type(notebook.module.Animal.HEN.value) is not tuple:
        notebook.compare()
    else:
        with pytest.raises(chunkwise.Refused, match="Animal"):
            notebook.compare()


@pytest.mark.parametrize(
    "more",
    [
        pytest.param(
            "def twice(self): return 2 * self.legs",
            marks=[pytest.mark.known_issue("promise-50")] * (sys.version_info[:3] > (3, 11, 2)),
        ),
        pytest.param(
            "def __hash__(self): return self.legs", marks=pytest.mark.known_issue("promise-50")
        ),
    ],
)
@pytest.mark.bare
def test_an_enum_whose_mix_in_has_an_init(notebook, more):
    notebook.run(f"class Size:\n def __init__(self, pairs): self.legs = 2 * pairs\n {more}")
    notebook.run("class Animal(Size, enum.Enum):\n    DOG = 2; CAT = 2; ANT = 3")
    notebook.run(
        "def job(rows): return [(a.legs, a.value.legs, Animal(a.value).name) for a in Animal]"
    )
    notebook.compare()


GUARDED = """vars sum id random.seed random.random random.Random.setstate warnings.simplefilter
    operator.is_ abc.ABCMeta.register zoneinfo.available_timezones sys.getsizeof""".split()


@pytest.mark.skipif(sys.version_info.minor > 11, reason="the docstrings are those of 3.11")
@pytest.mark.parametrize("name", GUARDED)
@pytest.mark.bare
def test_a_guarded_function_has_its_docstring(notebook, name):
    notebook.run("import abc, operator, random, sys, warnings, zoneinfo")
    notebook.run(f"def job(rows): return {name}.__name__, {name}.__qualname__, {name}.__doc__")
    notebook.compare()


@pytest.mark.skipif(sys.version_info.minor < 12, reason="the cluster has this Python's")
@pytest.mark.parametrize(
    "body",
    ["random.seed.__doc__", "[f.__doc__ for f in (job, len)]", "getattr(dict.get, '__doc__')"],
)
@pytest.mark.bare
def test_a_docstring_of_another_library_is_refused(notebook, body):
    notebook.run(f"import random\ndef job(rows): return {body}")
    with pytest.raises(chunkwise.Refused, match="docstring of"):
        notebook.compare()


@pytest.mark.parametrize(
    "body",
    [
        "type(warnings.simplefilter).__name__",
        "quiet.__class__.__name__",
        "[type(f).__name__ for f in (len, random.Random.seed)]",
        "isinstance(quiet, types.FunctionType)",
        "list(map(type, RULES))",
        "[type(getattr(warnings, name + 'filter')).__name__ for name in ['simple']]",
    ],
)
def test_the_class_of_a_guarded_function_is_refused(notebook, body):
    notebook.module.allow_any_library()
    notebook.run("import random, types, warnings\nfrom warnings import simplefilter as quiet")
    notebook.run(f"RULES = [quiet]\ndef job(rows): return {body}")
    with pytest.raises(chunkwise.Refused, match="the class of (.*filter.*|seed)"):
        notebook.compare()


def test_a_job_may_carry_a_clock_as_a_default_and_look_at_classes(notebook):
    notebook.module.allow_any_library()
    notebook.run(
        "from datetime import date, datetime\n@dataclass\nclass Alert:\n"
        "    id: int\n    at: object = field(default_factory=datetime.now)\n"
        "def kind(value, clock=date.today): return type(value).__name__, type(clock).__name__\n"
        "def job(rows): return kind(sum(Alert(t.id, 0).id for t in rows))"
    )
    assert notebook.compare() == {"parallel"}
    for used in "Alert(t.id).at", "times[t.id]", "datetime.today()", "[date.today][t.id * 0]()":
        notebook.run(
            "def job(rows):\n    times = collections.defaultdict(datetime.utcnow)\n"
            f"    return [{used} for t in rows]"
        )
        with pytest.raises(chunkwise.Refused, match="clock"):
            notebook.compare()


def test_a_job_may_look_at_its_own_values_and_call_the_library(notebook):
    notebook.module.allow_any_library()
    notebook.run(
        "import datetime, random, warnings\ndef rule(t): 'Large.'\ndef job(rows):\n"
        "    warnings.simplefilter('default', UserWarning), random.seed(1)\n"
        "    times = collections.defaultdict(datetime.datetime.now)\n"
        "    names = sorted((t.name for t in rows if isinstance(t.n, (int, float))), key=len)\n"
        "    return [(type(f).__name__, f.__doc__) for f in [rule]], type(random.seed).__name__"
    )
    with warnings.catch_warnings():
        notebook.compare()
    notebook.run("def job(rows, name='gauss'): return type([getattr(random, name)][0]).__name__")
    notebook.compare()


@pytest.mark.skipif(sys.version_info[:3] > (3, 11, 2), reason="such an enum is refused")
@pytest.mark.parametrize("own", ["pass", "def __str__(self): return 'own'"])
@pytest.mark.parametrize("method", ["__str__", "__repr__", "__format__"])
@pytest.mark.bare
def test_the_text_of_an_enum_whose_mix_in_computes(notebook, method, own):
    notebook.run(
        "class Channel:\n def __init__(self, label): self.label = label.title()\n"
        f" def {method}(self, *_): return self.label"
    )
    notebook.run(f"class Kind(Channel, enum.Enum):\n WEB = 'web'\n {own}")
    notebook.run("def job(rows): return str(Kind.WEB), f'{Kind.WEB}'")
    notebook.compare()
    if method == "__repr__":
        notebook.run("def job(rows): return repr(Kind.WEB)")
        notebook.compare()
