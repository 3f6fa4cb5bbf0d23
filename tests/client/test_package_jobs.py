"""Jobs with packages, in the test's own environment. Each case of package_jobs.txt is right bit for
bit, or is refused in the words before its title. It is skipped if a package is missing here."""

import base64
import collections
import contextlib
import hashlib
import io
import os
import pickle
import random
import re
import shutil
import subprocess
import sys
import warnings
from pathlib import Path

import pytest
from exact_values import RUNNER, bits, needs_runner, outcome
from sample_rows import ROWS

import chunkwise
from chunkwise.command import find_program
from chunkwise.package_results import package_value
from chunkwise.results import WITH_PACKAGES, load_value

np = pytest.importorskip("numpy")
pytestmark = needs_runner
CASES = re.findall(
    r"(?ms)^=== (.*?): (.*?)\n(.*?)(?=^===|\Z)",
    Path(__file__).with_name("package_jobs.txt").read_text(),
)


@pytest.fixture(scope="module")
def cluster():
    with chunkwise.local(nodes=1, workers=2, node_memory_bytes="4G") as db:
        yield db


@pytest.fixture(scope="module")
def txns(cluster):
    columns = {"id": "int", "n": "int", "x": "float", "amount": "decimal", "name": "str"}
    table = cluster.create_table("txns", columns, "id")
    table.write(ROWS)
    return table


@pytest.mark.parametrize("verdict, text", [pytest.param(v, t, id=f"{v}: {n}") for v, n, t in CASES])
def test_case(cluster, notebook, verdict, text):
    notebook.module.ADDRESS = cluster.status()["nodes"][0]["address"]
    try:
        notebook.run(text)
    except ModuleNotFoundError as error:
        pytest.skip(str(error))
    function, params = notebook.module.job, getattr(notebook.module, "PARAMS", {})
    job = notebook.table.submit(function, params)
    if verdict not in ("right", "parallel", "native"):
        with pytest.raises(chunkwise.Refused, match=verdict):
            job.result()
        return
    assert outcome(job.result) == outcome(lambda: function(notebook.rows, **params))
    if verdict == "native":
        assert {(p["engine"], p["reason"]) for p in job.receipt["passes"]} == {("native", "")}
    if verdict == "parallel":
        assert {
            (p["mode"], p["reason"] * (p["mode"] != verdict)) for p in job.receipt["passes"]
        } == {("parallel", "")}


GRAMMAR = {
    "NUM": """t.x; t.n; LIMIT; COUNT; SINGLE; W[t.n % 3]; RATES[t.n]; np.sqrt(NUM); np.float32(NUM);
        (NUM + NUM); (NUM * NUM); (NUM / NUM); (NUM // 2); -NUM; abs(NUM); float(NUM); int(NUM);
        round(NUM, 1); max(NUM, NUM); sum([NUM, NUM, 0.1]); sum(ARRAY); ARRAY.mean(); ARRAY[1];
        (ARRAY @ W); np.median(ARRAY); TEST; (NUM if TEST else NUM); ARRAY.tolist()[0];
        min(ARRAY)""",
    "ARRAY": """W; np.array([t.x, t.n, 2]); np.full(3, NUM); (ARRAY * NUM); (ARRAY > NUM);
        np.sort(ARRAY); ARRAY[::-1]; ARRAY.cumsum(); ([1, 2, 3] + ARRAY)""",
    "TEST": """(t.x > LIMIT); (COUNT == t.n); (NUM < NUM); (not TEST); (TEST and TEST);
        (NUM in ARRAY); isinstance(NUM, float); isinstance(NUM, int); (NUM in (1, 2.0));
        (TEST is True); ARRAY.any()""",
    "ANY": "NUM; NUM; NUM; TEST; ARRAY; (NUM, t.name); str(NUM); f'{NUM:.2f}'; list(ARRAY)",
    "STEP": """out.append(ANY); total += NUM; total = max(total, NUM); last = ANY; seen.add(NUM);
        by[t.name] = ANY; by[t.n] = by.get(t.n, 0) + NUM; by.setdefault(t.name, []).append(NUM);
        by[TEST] = t.id; counts[NUM] += 1; counts[t.name] += TEST; total += 1;
        last = (last, NUM)[TEST and 1 or 0]""",
}
RANDOM_JOB = """
import collections, numpy as np
LIMIT, COUNT, SINGLE, W = np.float64(0.7), np.int64(3), np.float32(0.1), np.array([0.5, -1, 3])
RATES = dict(enumerate(np.arange(11) / 4))
def job(txns):
    out, total, last, seen, by, counts = [], 0, None, set(), {}, collections.Counter()
    for t in txns:
        if TEST:
            STEP
        STEP
    return out, total, last, len(seen), list(by.items()), list(counts.items())
"""


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("seed", range(int(os.environ.get("CHUNKWISE_PACKAGE_JOBS", 60))))
def test_a_random_job(cluster, notebook, seed):
    def expand(text, depth):
        def choose(word):
            forms = GRAMMAR[word[0]].split(";")
            return expand(rng.choice(forms if depth < 4 else forms[:2]).strip(), depth + 1)

        return re.sub("|".join(GRAMMAR), choose, text)

    rng = random.Random(seed)
    notebook.run(text := expand(RANDOM_JOB, 0))
    job = notebook.module.job
    assert outcome(lambda: notebook.table.run(job)) == outcome(lambda: job(notebook.rows)), text


def test_an_array_may_be_larger_than_any_other_request(txns):
    def job(rows, weights):
        return weights[[t.id * 100_000 for t in rows]].sum()

    weights = np.arange(25e6)
    assert txns.run(job, weights=weights) == weights[: 200 * 100_000 : 100_000].sum()


def test_a_source_may_import_packages(txns):
    source = chunkwise.Source(
        "import numpy\ndef job(rows): return numpy.int8(len(rows) // 2)", "job"
    )
    assert bits(txns.run(source)) == bits(np.int8(100))


def test_a_result_is_picked_up_without_its_function(cluster, txns):
    job = txns.submit(lambda rows: np.arange(len(rows)), {})
    assert bits(cluster.job(job.id).result()) == bits(np.arange(200))


def test_numbers_of_numpy_are_saved(cluster, txns):
    txns.save(lambda rows: {np.int64(t.id): np.sqrt(t.x) for t in rows}, {}, to="roots")
    assert cluster.table("roots").get(7).value == np.sqrt(ROWS[7]["x"])


def test_a_job_leaves_nothing_in_a_package_for_the_next(txns):
    def leave(rows):
        np.random.seed(1)
        np.typecodes["mine"] = ""

    txns.run(leave)
    assert txns.run(lambda rows: "mine" in np.typecodes) is False
    with pytest.raises(chunkwise.Refused, match="unseeded"):
        txns.run(lambda rows: np.random.rand())


def test_another_version_of_a_package_is_named(txns, monkeypatch):
    monkeypatch.setattr("chunkwise.packing.packages.requirements", lambda _: ["numpy 0.1", "odd 2"])
    wanted = f"with numpy 0.1, odd 2, .* has numpy {np.__version__}, no odd.* python_environments"
    with pytest.raises(chunkwise.Refused, match=wanted):
        txns.run(lambda rows: np.nan)


def test_a_hard_mask_is_not_lost(txns):
    assert txns.run(lambda rows, a: a.hardmask, a=np.ma.array([1], mask=[1], hard_mask=True))
    assert txns.run(lambda rows: np.ma.array([1], mask=[1], hard_mask=True)).hardmask


def test_a_longdouble_is_not_saved(txns):
    with pytest.raises(chunkwise.InvalidInput, match="fits no column type"):
        txns.save(lambda rows: {1: np.longdouble(1) / 3}, {}, to="thirds")


def test_ignored_warnings_are_not_printed(txns, capsys):
    with warnings.catch_warnings(action="ignore"):
        assert txns.run(lambda rows: np.log(np.zeros(1))[0]) == -np.inf
    assert capsys.readouterr().out == ""


def test_what_a_package_prints_in_a_loop_is_printed(txns, capsys):
    lightgbm = pytest.importorskip("lightgbm")
    seen = np.random.default_rng(0).normal(size=(99, 2))
    model = lightgbm.LGBMRegressor(n_estimators=2, min_data_in_leaf=5, n_jobs=1, verbose=1)
    model.fit(seen, seen[:, 0])

    def job(rows):
        return [model.predict(np.array([[t.x, t.n]]))[0] for t in rows if t.id % 50 == 0]

    capsys.readouterr()
    with warnings.catch_warnings(action="ignore"):
        expected = job(list(txns.scan())), capsys.readouterr().out
        assert expected[1] and (txns.run(job), capsys.readouterr().out) == expected


def test_a_loop_over_a_held_dict_follows_numpys_settings():
    def job(rows, looks_up):
        totals = collections.defaultdict(float)
        for t in rows:
            totals[t.id % 150] += np.log1p(t.id % 150)
        with np.errstate(divide="raise"):
            if looks_up:
                return max(1 / totals[t.id % 150] for t in rows)
            return max(1 / total for total in totals.values())

    with chunkwise.local(nodes=1, workers=2, node_memory_bytes="4G", hold_above=20) as db:
        table = db.create_table("t", {"id": "int"}, "id")
        table.write({"id": i} for i in range(600))
        for looks_up in False, True:
            with pytest.raises(FloatingPointError):
                table.run(job, looks_up=looks_up)


EDITED = """
import chunkwise, pathlib, sys
def job(rows):
    import fees
    return fees.RATE
with chunkwise.local(nodes=1, workers=1, python_environments=sys.argv[1]) as db:
    table = db.create_table("t", {"id": "int"}, "id")
    for rates in (2, 2), (3, 2), (2, 3), (3, 3):
        for path, rate in zip(sys.argv[2:], rates):
            pathlib.Path(path).write_text(f"RATE = {rate}" + " " * rate)
        try:
            print(table.run(job))
        except chunkwise.Refused as refusal:
            print(refusal)
"""


def install_fees(venv, text, has_record):
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", venv], check=True)
    site = next(venv.glob("lib/python*/site-packages"))
    (site / "fees.py").write_bytes(text)
    digest = base64.urlsafe_b64encode(hashlib.sha256(text).digest()).decode().rstrip("=")
    (info := site / "fees-1.0.dist-info").mkdir()
    (info / "METADATA").write_text("Name: fees\nVersion: 1.0\n")
    if has_record:
        (info / "RECORD").write_text(f"fees.py,sha256={digest},{len(text)}\n")
    return site / "fees.py"


def output_of(venv, text, *arguments):
    (script := venv / "script.py").write_text(text)
    path = {"PYTHONPATH": str(Path(chunkwise.__file__).parents[1])}
    command = [venv / "bin/python", script, *arguments]
    return subprocess.check_output(command, env=os.environ | path, text=True)


@pytest.mark.parametrize(
    "records, in_client, in_cluster",
    [
        ((True, True), "fees.py was edited in the client", "fees.py was edited in the cluster"),
        ((False, False), "fees.py differs", "fees.py differs"),
        ((True, False), "a module of fees differs", "a module of fees differs"),
        ((False, True), "fees.py differs", "fees.py differs"),
    ],
)
def test_a_package_that_is_edited_on_one_side_is_refused(tmp_path, records, in_client, in_cluster):
    client, cluster = tmp_path / "client", tmp_path / "cluster"
    files = [
        install_fees(venv, b"RATE = 2  ", has) for venv, has in zip((client, cluster), records)
    ]
    lines = output_of(client, EDITED, cluster, *files).splitlines()
    assert (lines[0], lines[3]) == ("2", "3")
    assert in_client in lines[1] and in_cluster in lines[2]


def test_an_unseeded_draw_in_c_is_refused(txns):
    compute = pytest.importorskip("pyarrow.compute")
    with pytest.raises(chunkwise.Refused, match="unseeded"):
        txns.run(lambda rows: compute.random(2).to_pylist())
    seeded = txns.run(lambda rows: compute.random(2, initializer=1).to_pylist())
    assert seeded == compute.random(2, initializer=1).to_pylist()


@pytest.mark.skipif(sys.base_prefix == "/usr", reason="only a runner sees threads start in C")
def test_a_thread_of_arrow_is_refused(txns):
    csv = pytest.importorskip("pyarrow.csv")
    with pytest.raises(chunkwise.Refused, match="may not"):
        txns.submit(
            lambda rows: csv.open_csv(io.BytesIO(b"a\n1")).schema.names, timeout=60
        ).result()


def test_an_index_can_be_shown(txns):
    pd = pytest.importorskip("pandas")
    assert txns.run(lambda rows: str(pd.Index([1, 2]))) == str(pd.Index([1, 2]))


def test_numbers_of_a_numpy_outside_the_environment_are_sent_as_plain_ones(tmp_path):
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", tmp_path], check=True)
    (tmp_path / "script.py").write_text(
        "import chunkwise, numpy\n"
        "with chunkwise.local(nodes=1, workers=1) as db:\n"
        "    table = db.create_table('t', {'id': 'int'}, 'id')\n"
        "    print(table.run(lambda rows, x: x + 1, x=numpy.float64(2)))\n"
    )
    path = os.pathsep.join(str(Path(each.__file__).parents[1]) for each in (chunkwise, np))
    command = [tmp_path / "bin/python", tmp_path / "script.py"]
    assert subprocess.check_output(command, env=os.environ | {"PYTHONPATH": path}) == b"3.0\n"


class Made:
    def __init__(self, *parts):
        self.parts = parts

    def __reduce__(self):
        return package_value, self.parts


def ints(*items):
    return Made("array", "i8", (len(items),), "C", np.array(items, "i8").tobytes())


def made(*parts):
    """The start of a pickle that calls one of the client's makers."""
    return pickle.dumps(Made(*parts), 3)[:-1].replace(b"chunkwise.package_results", b"_chunkwise")


@pytest.mark.parametrize(
    "pickled",
    [
        pickle.dumps(np.zeros(2))[:-1],
        pickle.dumps(os.getcwd)[:-1],
        made("scalar", "O", b"12345678"),
        made("array", [("a", "O")], (2,), "C", b""),
        made("array", "i8", (1,), "C", b"12345678") + pickle.dumps((1, (9,)), 3)[2:-1] + b"b",
        made("statistics", "os", "stat_result", (), {}),
        made("sparse", "load_npz", "file", (), None),
        made("sparse", "csr_matrix", ints(1), (ints(10**6), ints(0, 1)), (1, 1)),
        made("graph", "read_gml", {}, False),
        made("view", ints(1), Made("dtype", "O", False, {}), (1,), 0, (8,), True),
        made("view", ints(1), Made("dtype", "i8", False, {}), (2,), 0, (8,), True),
        made("loss", "os", "terminal_size", ()),
        made("estimator", "sklearn.svm._classes", "SVC", {}),
        made("estimator", "sklearn.pipeline", "Bunch", {}),
        made("graph_part", "os", "terminal_size", ()),
        made("graph_filter", "os", "popen", 1, ()),
    ],
    ids=range(16),
)
def test_a_result_calls_only_the_checked_makers(pickled):
    assert load_value(io.BytesIO(made("scalar", "u1", b"\7") + b"."), WITH_PACKAGES) == 7
    with pytest.raises(chunkwise.Refused):
        load_value(io.BytesIO(pickled + b"."), WITH_PACKAGES)


@pytest.mark.skipif(sys.base_prefix == "/usr", reason="the built-in Python needs no runner")
def test_a_runner_of_another_build_is_named(tmp_path, monkeypatch):
    shutil.copy(find_program(), tmp_path)
    (runner := tmp_path / RUNNER.name).write_text("#!/bin/sh\nexit 2\n")
    runner.chmod(0o755)
    monkeypatch.setenv("CHUNKWISE_BIN", str(tmp_path / "chunkwise"))
    with chunkwise.local(nodes=1, workers=1) as db:
        with pytest.raises(chunkwise.Refused, match=f"{runner} is from another build"):
            db.create_table("t", {"id": "int"}, "id").run(lambda rows: np.nan)


def test_changed_data_that_only_the_package_names_is_refused(txns, monkeypatch):
    monkeypatch.setitem(np.ma.core.default_filler, "f", 7.0)
    with pytest.raises(chunkwise.Refused, match="numpy.ma.core.default_filler was changed"):
        txns.run(lambda rows: np.ma.array([1.0]).fill_value)


USES_NUMPY = """
import chunkwise, numpy.ma, numpy.polynomial.legendre, sys
def job(rows):
    return numpy.polynomial.legendre.legval(1, [1, 1]) + len(numpy.ma.masked.shape)
with chunkwise.local(nodes=1, workers=1) as db:
    table = db.create_table("t", {"id": "int"}, "id")
    for slope in map(int, sys.argv[1:]):
        numpy.polynomial.legendre.legx[1] = slope
        try:
            print(table.run(job))
        except chunkwise.Refused as refusal:
            print(refusal)
"""


def test_changed_data_that_a_preloaded_package_computes_is_refused(tmp_path):
    """The second client goes by what the first has kept on disk."""
    (script := tmp_path / "script.py").write_text(USES_NUMPY)
    variables = os.environ | {"XDG_CACHE_HOME": str(tmp_path / "cache")}
    refusal = "numpy.polynomial.legendre.legx was changed in the client"
    for slopes in "141", "41":
        said = subprocess.check_output([sys.executable, script, *slopes], env=variables, text=True)
        outcomes = [line.partition(";")[0] for line in said.splitlines()]
        assert outcomes == ["2.0" if slope == "1" else refusal for slope in slopes]
        assert any((tmp_path / "cache/chunkwise/packages").iterdir())


FEES = """
import dataclasses, decimal, os, sys, types
RATE = 2
CAP = None
SKIP = []
STRICT = True
FLOOR = decimal.Decimal("0.5") * 2
ZONE = os.sep * 2
STEPS = {n: n * n for n in range(3)}
TOKEN = os.urandom(8).hex()
PROGRAM = os.path.basename(sys.argv[0])
tally = dict.fromkeys("ab", 0)
seen = []
known = {}
first = None
@dataclasses.dataclass
class Plan:
    days: int = 30
plan = Plan()
PLANS = {"long": Plan(90)}
usual = dataclasses.replace(plan)
class Policy:
    ORDER = min
    def __init__(self, level):
        self.level = level
        self.uses = 0
    def use(self):
        self.uses += 1
policy = Policy(1)
policies = [Policy(2)]
def disable_checks():
    global STRICT
    STRICT = False
def cap_at(most):
    global CAP
    CAP = most
LIMITS = {"web": 1}
calls = 0
is_ready = False
options = types.SimpleNamespace(extra=0)
def set_rate(rate):
    global RATE
    RATE = rate
def configure(**limits):
    LIMITS.update(limits)
def fee():
    global calls, first, is_ready
    calls, is_ready = calls + 1, True
    first, notes = first or 1, known
    notes[len(notes)] = seen.append(policy.use())
    counts = tally
    counts["a"] += policies[0].use() or 1
    settings = CAP, len(SKIP), STRICT, FLOOR, ZONE, plan.days, policy.level, LIMITS.get("pos")
    return RATE * LIMITS["web"] + options.extra + len(repr(settings)) + first
"""
USES_FEES = """
import chunkwise, fees, sys
from fees import fee
exec(sys.argv[1])
with chunkwise.local(nodes=1, workers=1) as db:
    table = db.create_table("t", {"id": "int"}, "id")
    try:
        print(table.run(lambda rows: fee() + sum(t.calls for t in rows)) == fee())
    except chunkwise.Refused as refusal:
        print(refusal)
"""


@pytest.mark.parametrize(
    "use, outcome",
    [
        ("fee()", "True"),
        ("fees.set_rate(3)", "fees.RATE was changed"),
        ("fees.configure(web=3)", "fees.LIMITS was changed"),
        ("fees.options.extra = 1", "fees.options.extra was changed"),
        ("fees.plan.days = 1", "fees.plan.days was changed"),
        ("fees.policy.level = 20", "fees.policy.level was changed"),
        ("fees.LIMITS['pos'] = 5", "fees.LIMITS was changed"),
        ("fees.SKIP += range(10)", "fees.SKIP was changed"),
        ("fees.FLOOR *= 10", "fees.FLOOR was changed"),
        ("fees.cap_at(3)", "fees.CAP was changed"),
        ("fees.disable_checks()", "fees.STRICT was changed"),
        ("fees.ZONE = 'north'", "fees.ZONE was changed"),
        ("fees.STEPS[1] = 7", "fees.STEPS was changed"),
        ("fees.STEPS.clear()", "fees.STEPS was changed"),
        ("fees.PLANS['long'].days = 1", "fees.PLANS was changed"),
        ("fees.PLANS['new'] = fees.PLANS.pop('long')", "fees.PLANS was changed"),
        ("fees.usual.days = 1", "fees.usual was changed"),
        ("fees.Policy.ORDER = max", "fees.Policy.ORDER was changed"),
        pytest.param(
            "fees.first = 100", "True|was changed", marks=pytest.mark.known_issue("wrong-412")
        ),
    ],
)
def test_a_packages_settings_are_told_from_its_own_state(tmp_path, use, outcome):
    install_fees(tmp_path, FEES.encode(), has_record=True)
    assert re.search(outcome, output_of(tmp_path, USES_FEES, use))


@pytest.mark.parametrize("kind", ["Graph", "DiGraph", "MultiGraph", "MultiDiGraph"])
def test_a_returned_view_follows_its_returned_graph(txns, kind):
    nx = pytest.importorskip("networkx")

    def job(rows):
        graph = nx.path_graph(9, getattr(nx, kind))
        views = [graph.subgraph([0, 1, 2]), graph.subgraph(range(6)).subgraph([2, 0])]
        views += [graph.edge_subgraph(list(graph.edges)[:2]), nx.restricted_view(graph, [3], [])]
        views += [graph.to_undirected(as_view=True), graph.to_directed(as_view=True)]
        return [*views, views[-1].reverse(copy=False).subgraph([0, 2]), graph]

    def changed(graphs):
        graphs[-1].add_edge(0, 2, weight=3)
        graphs[-1].remove_node(1)
        return [(bits(each), nx.is_frozen(each), list(each.degree)) for each in graphs]

    assert changed(txns.run(job)) == changed(job([]))


def test_a_returned_graph_keeps_attributes_with_the_names_of_caches(txns):
    nx = pytest.importorskip("networkx")

    def job(rows):
        graph = nx.path_graph(2)
        graph._id, graph._cache = 7, len(graph.edges)
        return graph

    graph = txns.run(job)
    assert (graph._id, graph._cache) == (7, 1)


def test_a_view_with_a_filter_of_the_job_comes_back_only_alone(txns):
    nx = pytest.importorskip("networkx")

    def job(rows, count):
        graph = nx.path_graph(4)
        return [nx.subgraph_view(graph, filter_node=lambda n: n > 1), graph][:count]

    assert list(txns.run(job, count=1)[0]) == [2, 3]
    with pytest.raises(chunkwise.Refused, match="a filter of your own"):
        txns.run(job, count=2)


@pytest.mark.parametrize("made", ["(np.arange(400) * t.x)[1:]", "np.arange(400) * t.x"])
@pytest.mark.parametrize(
    "asked",
    [
        "kept[-1].base",
        "getattr(kept[-1], 'fl' + 'ags').owndata",
        "kept.pop().resize(2)",
        "np.ndarray.__sizeof__(kept[-1])",
    ],
)
def test_an_array_that_a_loop_keeps_has_its_base(notebook, made, asked):
    notebook.run("import numpy as np")
    notebook.run(f"def job(rows): kept = [{made} for t in rows]; return {asked}")
    job = notebook.module.job
    assert outcome(lambda: notebook.table.run(job)) == outcome(lambda: job(notebook.rows))


def test_a_small_view_has_its_large_base(txns):
    assert txns.run(lambda rows, view: view.base.size, view=np.zeros(3_000_000)[:9]) == 3_000_000


def test_large_arrays_that_are_sent_own_their_memory(txns):
    def job(rows, arrays):
        return [(a.base is None, a.flags.owndata, a.strides, str(a[[1, -2]])) for a in arrays]

    numbers = np.arange(2_200_000)
    arrays = [numbers.reshape(-1, 2).copy("F"), numbers.astype("M8[s]")]
    arrays = np.fromiter(arrays, object)  # They are in one pickle.
    assert txns.run(job, arrays=arrays) == job([], arrays)


@pytest.mark.parametrize(
    "body, warning",
    [
        ("return [np.log(abs(t.id - 100)) for t in rows]", "divide by zero"),
        ("return sum(np.float64(t.x + 1) / (t.id % 2) > 3 for t in rows)", "divide by zero"),
        ("return sum(np.mean([t.x][: t.id % 2]) > 1 for t in rows)", "Mean of empty slice"),
        ("with np.errstate(all='ignore'): return [np.log(t.id % 2) for t in rows]", None),
        ("warnings.simplefilter('ignore'); return [np.log(t.id % 2) for t in rows]", None),
        ("return next(t.id for t in rows if np.log(100 - t.id) < 3)", None),
    ],
)
def test_a_packages_warning_in_a_split_loop_is_printed(notebook, capsys, body, warning):
    notebook.run(f"import warnings, numpy as np\ndef job(rows):\n {body}")
    for _ in range(2):
        with warnings.catch_warnings(action="default"):
            (job := notebook.table.submit(notebook.module.job)).result()
        assert capsys.readouterr().out.count(f"Warning: {warning or ''}") == bool(warning)
        assert {each["mode"] for each in job.receipt["passes"]} == {"parallel"}


def test_a_job_that_reads_its_warnings_gets_them_all(txns):
    def job(rows):
        with contextlib.redirect_stderr(io.StringIO()) as text:
            least = min(np.log(t.id % 50) for t in rows)
        return least, text.getvalue().count("divide by zero")

    with warnings.catch_warnings(action="always"):
        assert txns.run(job) == (-np.inf, sum(row["id"] % 50 == 0 for row in ROWS))


def test_any_unseeded_draw_of_arrow_is_refused(txns):
    compute = pytest.importorskip("pyarrow.compute")
    for _ in range(2):
        with pytest.raises(chunkwise.Refused, match="unseeded"):
            txns.run(lambda rows: compute.get_function("random").call([], length=2).to_pylist())


DRAWS_IN_C = b"""
import ctypes
def fee():
    ctypes.CDLL(None).getrandom(seed := ctypes.create_string_buffer(8), 8, 0)
    return int.from_bytes(seed.raw)
"""


@pytest.mark.known_issue("promise-703")
def test_any_unseeded_draw_in_c_is_refused(tmp_path):
    install_fees(tmp_path, DRAWS_IN_C, has_record=True)
    assert "unseeded" in output_of(tmp_path, USES_FEES, "")


@pytest.mark.parametrize("rows", ["rows", "list(rows)", "[t for t in rows if t.id % 9]"])
def test_a_frame_that_cannot_fit_is_refused_before_it_is_made(rows):
    def job(text):
        return chunkwise.Source(f"import pandas as pd\ndef f(rows):\n    return len({text})", "f")

    pd = pytest.importorskip("pandas")
    columns = ["id", *"abcdefghijklm"]
    with chunkwise.local(nodes=1, workers=1, job_memory_bytes="256M") as db:
        table = db.load("t", pd.DataFrame(dict.fromkeys(columns, np.arange(700_000))), key="id")
        with pytest.raises(chunkwise.LimitExceeded, match="line 3, a DataFrame of .* only the col"):
            table.run(job(f"pd.DataFrame({rows})"))
        assert table.run(job(f"pd.DataFrame({rows}[:50_000])")) == 50_000
