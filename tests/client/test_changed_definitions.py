"""A function, class or exception comes back with the state that the job gave it, or is refused."""

import pytest
from exact_values import needs_runner

import chunkwise

with_packages = pytest.mark.parametrize("cluster", ["default"], indirect=True)

COUNTING = """
def counting(state, step):
    def rule(t):
        nonlocal state
        state = step(state)
        return state
    return rule
"""
RULES = {
    "variable": COUNTING + "rule = counting(0, lambda n: n + 1)",
    "list": COUNTING + "rule = counting([], lambda s: s.append(1) or s)",
    "bytearray": COUNTING + "rule = counting(bytearray(1), lambda s: s.__setitem__(0, 1) or s)",
    "iterator": COUNTING + "rule = counting(iter(range(999)), lambda s: [s, next(s)][0])",
    "wrapped": COUNTING + "inner = counting(0, lambda n: n + 1)\nrule = lambda t: inner(t)",
    "attribute": "def rule(t): rule.hits += 1\nrule.hits = 0",
    "new attribute": "def rule(t): rule.last = t.id",
    "default": "def rule(t, seen=[]): seen.append(t.id)",
    "global": "SEEN = {}\ndef rule(t): SEEN[t.name] = 1",
    "new global": "def rule(t):\n global last\n last = t.id",
    "cached": "SEEN = []\n@functools.cache\ndef note(n): SEEN.append(n)\nrule = lambda t: note(1)",
    "class": "class R:\n hits = 0\n def __call__(self, t): R.hits += 1\nrule = R()",
    "base": "class B: hits = collections.Counter()\n"
    "class R(B):\n def __call__(self, t): self.hits[t.name] += 1\nrule = R()",
    "property": "HITS = []\nclass R:\n hits = property(lambda self: len(HITS))\n"
    " def __call__(self, t): HITS.append(1)\nrule = R()",
    "member": "class R(enum.Enum):\n A = 1\n def __call__(self, t): self.last = t.id\nrule = R.A",
}
JOB = "\ndef job(rows, rule, used):\n for t in rows[:used]: rule(t)\n return {'rule': [rule]}"


@pytest.mark.parametrize("kind", RULES)
def test_a_rule_does_not_come_back_without_its_hits(notebook, kind):
    notebook.run(RULES[kind] + JOB)
    job, rule = notebook.module.job, notebook.module.rule
    with pytest.raises(chunkwise.Refused, match="the job may have changed"):
        notebook.table.run(job, rule=rule, used=200)
    if kind != "iterator":
        assert notebook.table.run(job, rule=rule, used=0)["rule"][0] is rule


def test_a_rule_comes_back_beside_changes_that_it_does_not_read(notebook):
    notebook.run(
        "LIMITS, SEEN = [1, 2], []\ndef rule(t): return t.n > LIMITS[0]\n"
        "def job(rows):\n SEEN.append(1)\n return rule, lambda t: not rule(t)"
    )
    same, opposite = notebook.table.run(notebook.module.job)
    assert same is notebook.module.rule and opposite(notebook.rows[0]) != same(notebook.rows[0])


ACCOUNTS = """
OPENED = []
class Account:
    ids, made = iter(range(999)), 0
    def __init__(self):
        self.id, self.total = next(Account.ids), 0
        Account.made += 1
        OPENED.append(self)
    def __repr__(self): return repr(vars(self))
def job(rows):
    accounts = collections.defaultdict(lambda: Account())
    for t in rows:
        accounts[t.name].total += t.n
    return accounts, OPENED
"""


def test_a_factory_is_not_called_on_trial(notebook):
    notebook.run(ACCOUNTS)
    accounts, opened = notebook.table.run(notebook.module.job)
    assert repr(opened) == repr(notebook.module.job(notebook.rows)[1])
    with pytest.raises(chunkwise.Refused, match="stayed in the cluster"):
        accounts["new"]


@pytest.mark.parametrize("made", ["len(POOL)", "heapq.heappop(POOL)", "POOL[0]", "size()"])
def test_a_factory_that_reads_what_the_job_filled_is_no_constant(notebook, made):
    notebook.run(
        "import heapq\nPOOL = []\ndef size(): return len(POOL)\n"
        f"def job(rows):\n POOL.extend([0, 0, 7])\n"
        f" return collections.defaultdict(lambda: {made}), POOL"
    )
    numbers, pool = notebook.table.run(notebook.module.job)
    assert pool == [0, 0, 7]
    with pytest.raises(chunkwise.Refused, match="stayed in the cluster"):
        numbers["new"]


@pytest.mark.parametrize(
    "made",
    ["0", "[0.0, math.inf] * 2", "{'n': -1, 'at': (None, set())}", "Decimal('0.00')"]
    + ["collections.Counter()", "collections.deque(maxlen=3)"],
)
def test_a_factory_of_fixed_values_needs_no_code(notebook, made):
    imports = "import collections, math\nfrom decimal import Decimal\n"
    text = f"{imports}def job(rows): return collections.defaultdict(lambda: {made})"
    back = notebook.table.run(chunkwise.Source(text, "job"))
    assert repr(back["new"]) == repr(eval(made, vars(notebook.module)))


@pytest.mark.parametrize(
    "change, use",
    [
        ("numpy.random.seed(1)", "numpy.random.normal(size=n)"),
        ("numpy.random.seed(1)", "amounts.sample(n)"),
        ("numpy.random.seed(1)", "draw(n)"),
        ("numpy.seterr(all='raise')", "numpy.float64(1) / n"),
        ("pandas.set_option('display.precision', 1)", "repr(amounts)"),
        ("logging.getLogger('a').setLevel(5)", "logging.getLogger('a').isEnabledFor(n)"),
    ],
)
@needs_runner
@with_packages
def test_a_function_does_not_use_the_clients_settings_for_the_jobs(notebook, change, use):
    pytest.importorskip("pandas")
    notebook.run(
        "import logging, numpy, pandas\ndef draw(n): return numpy.random.rand(n)\n"
        f"def job(rows, case):\n amounts = pandas.Series([1.25, 2])\n if case: {change}\n"
        f" return (lambda n: {use}) if case < 2 else lambda n: abs(n) + 1"
    )
    run, job = notebook.table.run, notebook.module.job
    with pytest.raises(chunkwise.InvalidInput, match="which the client could not run"):
        run(job, case=1)
    assert callable(run(job, case=0)) and run(job, case=2)(-1) == 2


@needs_runner
@with_packages
def test_a_predictor_comes_back_from_a_job_that_seeded_numpy(notebook):
    pytest.importorskip("numpy")
    notebook.run(
        "import numpy\ndef job(rows):\n numpy.random.seed(1)\n weights = numpy.random.rand(2)\n"
        " return lambda x: float(numpy.dot(weights, x))"
    )
    assert notebook.table.run(notebook.module.job)([1, 0]) == 0.417022004702574


LIMIT_HIT = """
class Rule: limit = 3
NAMES = []
class LimitHit(Exception):
    txn = None
    def __init__(self, part, txn): self.part, self.txn = part, txn
class Named(LimitHit):
    def __str__(self): return f"{NAMES}"
"""


@pytest.mark.parametrize("part", ["Rule()", "{t.name for t in rows}", "(t for t in ())"])
def test_an_exception_keeps_its_class_and_attributes(notebook, part):
    notebook.run(f"{LIMIT_HIT}def job(rows): raise LimitHit({part}, 14)")
    with pytest.raises(notebook.module.LimitHit) as caught:
        notebook.table.run(notebook.module.job)
    assert caught.value.txn == caught.value.args[1] == 14
    if part.startswith("("):
        with pytest.raises(chunkwise.Refused, match="LimitHit.part stayed in the cluster"):
            list(caught.value.part)
    else:
        assert type(caught.value) is notebook.module.LimitHit and caught.value.part


def test_an_exception_keeps_its_attributes_and_the_jobs_message(notebook):
    notebook.run(f"{LIMIT_HIT}def job(rows):\n NAMES.append('a')\n raise Named(1, 14)")
    with pytest.raises(notebook.module.Named, match="'a'") as caught:
        notebook.table.run(notebook.module.job)
    assert (caught.value.txn, caught.value.args) == (14, (1, 14))


@pytest.mark.parametrize("buffer", ["io.StringIO()", "io.BytesIO()"])
def test_a_buffer_is_not_taken_for_an_empty_list(notebook, buffer):
    text = f"import io\ndef job(rows): return {buffer}"
    with pytest.raises(chunkwise.Refused, match=buffer[3:-2]):
        notebook.table.run(chunkwise.Source(text, "job"))


@needs_runner
@with_packages
def test_a_scalar_of_arrow_keeps_its_nanoseconds(notebook):
    pyarrow = pytest.importorskip("pyarrow")
    for kind in pyarrow.time64("ns"), pyarrow.duration("ns"), pyarrow.date64():
        sent = pyarrow.array([1999]).view(kind)[0]
        assert notebook.table.run(lambda rows, sent: sent.value, sent=sent) == 1999


@needs_runner
@with_packages
def test_a_booster_in_training_is_refused(notebook):
    lightgbm, numpy = map(pytest.importorskip, ["lightgbm", "numpy"])
    rows = lightgbm.Dataset(numpy.arange(100.0).reshape(-1, 1), numpy.arange(100.0))
    booster = lightgbm.train({"verbose": -1, "num_threads": 1}, rows, 1, keep_training_booster=True)
    with pytest.raises(chunkwise.Error, match="still in training"):
        notebook.table.run(lambda rows, model: model.num_trees(), model=booster)


@needs_runner
@with_packages
def test_an_array_that_cython_owns_travels_both_ways(notebook):
    transform = pytest.importorskip("scipy.spatial.transform")

    def turned(rows, matrix):
        return matrix, transform.Rotation.from_matrix(matrix).as_matrix()

    matrix = transform.Rotation.from_euler("z", 1).as_matrix()
    back, made = notebook.table.run(turned, matrix=matrix)
    assert (back == matrix).all() and (made == turned([], matrix)[1]).all()


def test_a_class_with_a_recursive_repr_is_sent(notebook):
    notebook.module.allow_any_library()
    notebook.run(
        "import reprlib\nclass Ring:\n @reprlib.recursive_repr('?')\n"
        " def __repr__(self): return f'Ring({self.next!r})'\n"
        "def job(rows):\n ring = Ring()\n ring.next = ring\n return repr(ring)"
    )
    assert notebook.table.run(notebook.module.job) == "Ring(?)"
