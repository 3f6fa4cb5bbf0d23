"""Large collections stay in the cluster on their way through shared code, wherever that lives."""

import harness
import moved
import pytest
import random_classes
import random_mixes
import tables

SHARED = """
import functools, json, statistics
from collections import Counter, defaultdict
from dataclasses import asdict, dataclass, field, replace
from operator import attrgetter
from typing import NamedTuple
def amounts(txns): return {t.seq: t.seq % 13 for t in txns}
def heavy(d, floor=6): return sum(1 for v in d.values() if v > floor)
def both(txns): return amounts(txns), [t.seq * 2 for t in txns]
def logged(function):
    @functools.wraps(function)
    def wrapper(*args, **kwargs): return function(*args, **kwargs)
    return wrapper
@logged
def doubled(d): return {k: 2 * v for k, v in d.items()}
@dataclass
class Profile:
    sums: dict
    name: str = "p"
    seen: Counter = field(default_factory=Counter)
    def count(self, txns):
        for t in txns: self.seen[t.seq % 90] += 1
@dataclass(frozen=True, slots=True)
class Frozen:
    name: str
    table: dict
class Pair(NamedTuple):
    n: int
    items: list
class Base:
    def __init__(self, rows): self._rows = rows
    @property
    def rows(self): return self._rows
    def __len__(self): return len(self._rows)
class Index(Base):
    def __init__(this, rows, label):
        super().__init__(rows)
        this.label = label.replace("a", "b")
    @classmethod
    def of(cls, txns): return cls(amounts(txns), "all")
    @staticmethod
    def size(d): return len(d)
    def __iter__(self): return iter(self._rows)
    def __call__(self, other): return heavy(other) + len(self)
class Data:
    def __init__(self, source): self.source, self.parts = source, {}
    def __iter__(self):
        for t in self.source:
            if t.seq % 3: yield t
    def keep(self, name, part): self.parts[name] = part
    @functools.cached_property
    def sums(self): return amounts(self.source)
@dataclass
class Sum:
    n: int = 0
def sums(txns):
    d = defaultdict(Sum)
    for t in txns: d[t.seq % 90].n += t.k
    return d
def tally(counts, txns):
    for t in txns: counts[t.seq % 90] += 1
STEPS = {"double": doubled, "same": lambda d: d}
"""


def job(body, shared=SHARED):
    return shared + "def job(txns):\n" + "".join(f"    {line}\n" for line in body.split("; "))


def fills(run):
    return [note for note in run.collections if "driver" in note or "cannot stay" in note]


@pytest.mark.parametrize(
    "body",
    [
        "return heavy(amounts(txns))",
        "return heavy(floor=3, d=amounts(txns))",
        "return amounts(txns)",
        "p = Profile(sums(txns)); return sum(p.sums[t.seq].n > 3 for t in txns), len(p.sums)",
        "d, xs = both(txns); return heavy(d), sum(xs)",
        "found = both(txns); return heavy(found[0]), sum(found[1]), len(found)",
        "found = {'d': amounts(txns), 'n': 3}; return heavy(found['d'], found['n'])",
        "parts = [amounts(txns), {t.seq: 9 for t in txns}]; return [heavy(p) for p in parts]",
        "by = {'a': amounts(txns)}; return {name: heavy(d) for name, d in by.items()}",
        "return heavy(doubled(amounts(txns)))",
        "return heavy(doubled(d=amounts(txns)))",
        "return heavy(STEPS['same'](STEPS['double'](amounts(txns))))",
        "step = heavy; return step(amounts(txns))",
        "p = Profile(amounts(txns)); p.count(txns); return heavy(p.sums), len(p.seen)",
        "p = Profile({}); tally(p.seen, txns); return heavy(p.seen, 2), getattr(p, 'name')",
        "return heavy(Frozen('f', table=amounts(txns)).table)",
        "pair = Pair(1, [t.seq for t in txns]); n, xs = pair; return sum(pair.items), len(xs) + n",
        "index = Index.of(txns); return len(index), heavy(index.rows), Index.size(index.rows)",
        "return Index({}, 'a')(amounts(txns))",
        "index = Index.of(txns); return sum(k % 5 for k in index), max(index)",
        "return heavy(amounts(Data(txns))), len(list(Data(txns)))",
        "data = Data(txns); return heavy(data.sums), len(data.sums)",
        "data = Data(txns); data.keep('a', amounts(txns)); return heavy(data.parts['a'])",
        "by = {}; for n in 'ab': by[n] = amounts(txns); return [heavy(by[n]) for n in by]",
        "ds = []; for n in 'ab': ds.append(amounts(txns)); a, b = ds; return heavy(a), len(b)",
        "by = {n: amounts(txns) for n in 'ab'}; return [heavy(d) for d in by.values()]",
        "ds = [amounts(txns) for n in 'ab']; return [heavy(ds[i]) for i in range(2)]",
        "d = amounts(txns); return isinstance(d, dict), isinstance(d, (list, Counter)), heavy(d)",
        "return statistics.median(both(txns)[1])",
    ],
)
def test_it_stays_in_the_cluster(body):
    run, modules = moved.check(job(body))
    assert modules > 10 and run.modes == {"parallel"}, run.reasons
    assert run.collections and not fills(run), run.collections


@pytest.mark.parametrize(
    "body",
    [
        "found = both(txns); return heavy(found[0]), json.dumps(found)",
        "found = both(txns); return heavy(found[0]), [type(x).__name__ for x in found[:]]",
        "found = {'d': (1, amounts(txns))}; return heavy(found['d'][1]), json.dumps(found)",
        "xs = [amounts(txns)]; ys = xs; ys += [1] * 99; return heavy(xs[0]), json.dumps(ys)",
        "xs = [amounts(txns)]; xs.insert(0, 5); return heavy(xs[1]), type(xs[1]).__name__",
        "found = both(txns); return heavy(found[0]), found",
        "found = both(txns); a, *b = found; return heavy(found[0]), type(a).__name__, b",
        "found = both(txns); return sum(found[0][t.seq] for t in txns)",
        "p = Profile(amounts(txns)); return json.dumps(asdict(p))",
        "p = Profile({'in': Profile(amounts(txns))}); return json.dumps(asdict(p))",
        "p = Profile(amounts(txns)); return json.dumps(vars(p)), json.dumps(p.__dict__)",
        "p = Profile(amounts(txns)); return json.dumps(p, default=vars)",
        "p = Profile(amounts(txns)); return json.dumps(replace(p, name='q').sums)",
        "p = Profile(amounts(txns)); return json.dumps(getattr(p, 'su' + 'ms'))",
        "p = Profile(amounts(txns)); return json.dumps(attrgetter('sums')(p))",
        "p = Profile(amounts(txns)); return p, f'{p}', p == Profile({})",
        "ps = [Profile(amounts(txns))]; return sum(p.sums[t.seq] for t in txns for p in ps)",
        "pair = Pair(1, [t.seq for t in txns]); return sum(pair.items), json.dumps(pair._asdict())",
        "step = json.dumps if txns else heavy; return step(amounts(txns))",
        "return json.dumps(list(map(amounts, [txns]))), len(amounts(txns))",
        "return json.dumps(functools.partial(amounts, txns)()), len(amounts(txns))",
        "return logged(json.dumps)(amounts(txns)), logged(json.dumps)(obj=both(txns))",
        "by = {}; same = by; by['a'] = amounts(txns); return heavy(by['a']), json.dumps(same)",
        "ds = [amounts(txns)]; for i in range(99): ds.append(i); return len(ds[0]), json.dumps(ds)",
        "by = {0: amounts(txns)}; for i in range(70): by[~i]=i; return len(by[0]), json.dumps(by)",
        "d = amounts(txns); ds = [d for i in range(70)]; return len(ds[0]), json.dumps(ds)[-99:]",
        "d = amounts(txns); ds = [d for t in txns]; return len(ds[0]), json.dumps(ds[7:9])",
        "ds = [1, amounts(txns)]; part = slice(1, 2); return len(ds[1]), json.dumps(ds[part])",
        "ds = [1, amounts(txns)]; ds[slice(0, 1)] = []; return json.dumps(ds[0]), len(ds[-1])",
        "data = Data(txns); seen = vars(data); data.sums; return json.dumps(seen['sums'])",
        "data = Data(txns); return len(data.sums), json.dumps(getattr(data, '__dict__')['sums'])",
        "import pickle; return pickle.dumps(Profile(amounts(txns)))[-400:]",
        "return Profile(amounts(txns), 1, 2, 3)",
    ],
)
def test_other_code_gets_the_real_collection(body):
    run, _ = moved.check(job(body))
    assert "sequential" not in run.modes, run.reasons


@pytest.mark.parametrize(
    "shared, use",
    [
        (
            "class Box:\n def __new__(cls, d): return json.dumps(d)\n def __init__(s, d): s.d = d",
            "Box(d)",
        ),
        ("class Box(dict):\n d: dict", "Box(d)"),
        (
            "class Box(NamedTuple):\n d: dict\n text = property(lambda s: json.dumps(s[0]))",
            "Box(d).text, len(Box(d).d)",
        ),
        (
            "@dataclass(kw_only=True)\nclass A:\n a: int = 0\n@dataclass\nclass Box(A):\n d: dict",
            "json.dumps(Box(d).d)",
        ),
        ("@functools.cache\ndef box(n): return kept[n]\nkept = [0]", "json.dumps(box(0))"),
        ("def box(x): return json.dumps(locals())", "box(d)"),
        ("def box(x):\n global kept\n kept = x", "box(d), json.dumps(kept)"),
    ],
)
def test_a_wrong_guess_at_the_callee_fills(shared, use):
    moved.check(job(f"d = amounts(txns); return {use}", f"{SHARED}{shared}\n"))


@pytest.mark.parametrize(
    "imports, use",
    [
        ("import job_lib", "job_lib.KEPT"),
        ("import job_lib as lib", "getattr(lib, 'KEPT')"),
        ("import job_lib", "[__import__('job_lib').KEPT][0]"),
    ],
)
def test_another_modules_global_is_followed(imports, use):
    library = "KEPT = {}\ndef keep(txns):\n    for t in txns: KEPT[t.seq] = t.k\n"
    source = f"""{imports}
import json
from job_lib import keep as run
def job(txns):
    run(txns)
    return len({use}), json.dumps({use})
"""
    run = moved.run_of(source, {"job_lib": library}, threshold=0, piece_records=40)
    assert "KEPT stays in the cluster" in " ".join(run.collections)


def test_a_loop_over_a_constant_set_keeps_cpythons_order():
    body = "d, xs = amounts(txns), []; for k in {32, 8, 0, 16, 64, 128}: xs.append((k, d[k]))"
    moved.check(job(body + "; return xs"))


@pytest.mark.parametrize("seed", range(20))
def test_moving_a_generated_jobs_classes_keeps_its_plan(seed):
    _, modules = moved.check(random_classes.write(seed), random_classes.table(90, seed), seed)
    assert modules > 1


@pytest.mark.parametrize("seed", range(20))
def test_moving_a_generated_jobs_functions_keeps_its_plan(seed):
    _, modules = moved.check(random_mixes.write(seed), seed=seed)
    assert modules > 1


def test_a_list_of_a_wrapper_asks_for_its_length():
    once = "class Once(Data):\n def __len__(self): return sum(1 for _ in self.source)\n"
    moved.check(job("return len(list(Once(t for t in txns)))", SHARED + once))


def test_a_returned_generator_of_rows_stays_in_the_cluster():
    table = tables.awkward()
    run = harness.split(job("return (dict(id=t.seq) for t in txns)"), table, threshold=0)
    assert harness.as_the_client_loads(run.value) == [{"id": t.seq} for t in table.records()]
    assert run.collections and not fills(run), run.collections


def test_a_missing_append_is_noticed_before_its_argument_runs():
    make = "def make(txns):\n print('made')\n return [t.seq for t in txns]\n"
    moved.run_of(job("xs = (); xs.append(make(txns)); return len(xs[0])", make), {})
