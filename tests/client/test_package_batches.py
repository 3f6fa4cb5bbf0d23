"""Batches and long arrays for a package, on a cluster that regroups even a few records."""

import itertools
import os
import random
import re
import textwrap

import pytest
from exact_values import needs_runner, outcome
from sample_rows import ROWS

import chunkwise

pytestmark = [needs_runner, pytest.mark.filterwarnings("ignore")]


@pytest.fixture(scope="module")
def cluster():
    with chunkwise.local(nodes=1, workers=2, node_memory_bytes="4G", hold_above=32) as db:
        yield db


@pytest.fixture(scope="module")
def txns(cluster):
    columns = {"id": "int", "n": "int", "x": "float", "amount": "decimal", "name": "str"}
    table = cluster.create_table("txns", columns, "id")
    table.presplit([{"id": row["id"]} for row in ROWS], 2 << 30)
    table.write(ROWS)
    return table


START = """
import collections, heapq, itertools, numpy as np
W, LIMIT, COUNT = np.array([0.5, -0.1]), np.float64(0.7), np.int64(3)
def chunks(items, size):
    batch = []
    for item in items:
        batch.append(item)
        if len(batch) < size:
            continue
        yield batch
        batch = []
    if batch:
        yield batch
def job(txns):
    out, top, total, by, totals = [], [], 0, collections.Counter(), np.zeros(2)
"""
# In each, USE has `rows` and `ids`. Those after the first few miss a condition.
LOOPS = {
    "batched": """
        for batch in itertools.batched((t for t in txns if KEEP), SIZE):
            rows, ids = [[t.x, t.n] for t in batch], [t.id for t in batch]
            USE""",
    "a generator": """
        for number, batch in enumerate(chunks(txns, SIZE)):
            rows, ids = [[t.x, t.n] for t in batch], [t.id for t in batch]
            USE""",
    "two lists": """
        rows, ids = [], []
        for t in txns:
            if KEEP:
                ids.append(t.id)
                rows.append([t.x, t.n])
            if len(rows) == SIZE:
                USE
                rows, ids = [], []
        out.append((rows, ids))""",
    "pairs": """
        for batch in chunks(((t.id, [t.x, t.n]) for t in txns if KEEP), SIZE):
            ids, rows = zip(*batch)
            USE""",
    "a list of pairs": """
        pairs = []
        for t in txns:
            pairs.append((t.id, [t.x, t.n]))
            if len(pairs) == SIZE:
                ids, rows = [i for i, _ in pairs], [row for _, row in pairs]
                USE
                pairs = []
        out.append(pairs)""",
    "a closure": """
        rows, ids = [(0.5, 1)], [-1]
        def flush():
            nonlocal total
            USE
            rows.clear()
            del ids[:]
        for t in txns:
            rows.append((t.x, t.n))
            ids.append(t.id)
            if len(rows) > SIZE:
                flush()
        if rows:
            flush()""",
    "an exit": """
        rows, ids = [], []
        for t in txns:
            rows.append([t.x, t.n])
            ids.append(t.id)
            if len(rows) >= SIZE:
                USE
                if ids[0] > 120:
                    break
                rows, ids = [], []
        out.append((rows, ids))""",
    "a flush that is put off": """
        rows, ids = [], []
        for t in txns:
            rows.append([t.x, t.n])
            ids.append(t.id)
            if not KEEP:
                continue
            if len(rows) >= SIZE:
                USE
                rows.clear()
                ids.clear()
        out.append((rows, ids))""",
    "a list with two names": """
        first = rows = []
        ids = []
        for t in txns:
            rows.append([t.x, t.n])
            ids.append(t.id)
            if len(rows) == SIZE:
                USE
                rows = []
                ids.clear()
                out.append(ids)
        out.append(first)""",
}
if not hasattr(itertools, "batched"):
    del LOOPS["batched"]
GRAMMAR = {
    "SIZE": "2; 7; 20; 64",
    "KEEP": "True; t.n != 3; t.x > LIMIT",
    "ARRAY": """np.array(rows) @ W; np.array(rows)[:, 0] * 2; np.sqrt(ids[::-1] + W[0] + 1);
        np.array([r[0] if r[1] else np.nan for r in rows]); np.float32(ids); np.array(ids)""",
    "CHANGE": """pass; a[0] = 1; a -= a[-1]; a[a > 1] = 0; b = a; b = a[1:]; b = a.copy(); b *= 2;
        b[-1:] += 1; a[:1] = 2; a.sort(); a = a + 1; out.append(a); out.append(b.sum());
        a, b = b, a""",
    "STEP": """total += a.sum(); total += (a > LIMIT).sum(); out.append(a); out.append(b.tolist());
        out.extend(i for i, p in zip(ids, a) if p > LIMIT); totals += [a.sum(), len(b)];
        for i, p in zip(ids, a): EACH; for i, p in zip(ids, b): EACH""",
    "EACH": """total += p; by[i % 3] += p * LIMIT; by[i] += p > LIMIT; totals[i % 2] += p;
        by[i % 5] = max(by[i % 5], float(p)); total += COUNT if i % 2 else 1;
        heapq.heappush(top, (i % 7, i))""",
}


def job_with(loop, use):
    text = re.sub(r"( *)USE", lambda found: textwrap.indent(use, found[1]), LOOPS[loop])
    body = textwrap.indent(textwrap.dedent(text), "    ")
    return f"{START}{body}\n    return out, top, total, by, totals\n"


def passes_of(notebook, text):
    notebook.run(text)
    job = notebook.table.submit(notebook.module.job, {})
    assert outcome(job.result) == outcome(lambda: notebook.module.job(notebook.rows)), text
    return job.receipt and job.receipt["passes"]


@pytest.mark.parametrize("loop", list(LOOPS)[:-3])
def test_batches_are_parallel(notebook, loop):
    use = "for i, p in zip(ids, np.array(rows) @ W - np.mean(rows)): by[i % 3] += p"
    text = job_with(loop, use).replace("KEEP", "t.n != 3").replace("SIZE", "16")
    assert {each["mode"] for each in passes_of(notebook, text)} == {"parallel"}
    assert "is filled in batches of" in notebook.table.explain(notebook.module.job)


def test_batches_that_are_larger_than_blocks_get_as_many_pieces_as_small_ones():
    import numpy as np

    def job(txns, size):
        rows, means = [], []
        for t in txns:
            rows.append(t.text)
            if len(rows) == size:
                means.append(np.mean([int(text) for text in rows]))
                rows = []
        return means

    def pieces_for(size):
        run = table.submit(job, {"size": size})
        assert run.result() == [first + (size - 1) / 2 for first in range(0, 60_000, size)]
        return run.receipt["passes"][0]["pieces"]

    with chunkwise.local(nodes=1, workers=2, node_memory_bytes="4G") as db:
        table = db.create_table("txns", {"id": "int", "text": "str"}, "id")
        table.load([{"id": i, "text": f"{i:0200}"} for i in range(60_000)])
        assert pieces_for(5000) >= pieces_for(10) - 1


@pytest.mark.parametrize("seed", range(int(os.environ.get("CHUNKWISE_PACKAGE_JOBS", 40))))
def test_random_batches(notebook, seed):
    def expand(text):
        def choose(word):
            return expand(rng.choice(GRAMMAR[word[0]].split(";")).strip())

        return re.sub("|".join(GRAMMAR), choose, text)

    rng = random.Random(seed)
    use = "a = ARRAY\nb = ARRAY\nCHANGE\nCHANGE\nSTEP\nSTEP"
    passes_of(notebook, expand(job_with(rng.choice(list(LOOPS)), use)))


@pytest.mark.parametrize(
    "model, method, is_split",
    [
        ("ensemble.IsolationForest(n_estimators=5)", "score_samples", True),
        ("ensemble.RandomForestClassifier(3)", "predict_proba", True),
        ("ensemble.HistGradientBoostingClassifier(max_iter=3)", "predict_proba", True),
        ("make_pipeline(impute.SimpleImputer(), ensemble.ExtraTreesRegressor(2))", "predict", True),
        ("linear_model.LogisticRegression()", "predict_proba", False),
    ],
)
def test_an_array_of_all_records_is_scored_in_parts(notebook, model, method, is_split):
    pytest.importorskip("sklearn")
    text = f"""
import numpy as np
from sklearn import ensemble, impute, linear_model
from sklearn.pipeline import make_pipeline
X = np.random.default_rng(0).random((90, 2))
MODEL = {model}.fit(X, (X[:, 0] * 3).astype(int))
def job(txns):
    rows = np.array([[t.x, t.n / 11] for t in txns])
    return MODEL.{method}(rows)
"""
    scoring = [each["mode"] for each in passes_of(notebook, text) if each["line"] == 9]
    assert scoring == ["parallel"] * is_split


def test_scores_of_several_outputs_are_joined_output_by_output(notebook):
    pytest.importorskip("sklearn")
    text = """
import numpy as np
from sklearn.tree import DecisionTreeClassifier
X = np.random.default_rng(0).random((90, 2))
MODEL = DecisionTreeClassifier(random_state=0).fit(X, X > 0.5)
def job(txns):
    rows = np.array([[t.x, t.n / 11] for t in txns] * 2)
    return MODEL.predict_proba(rows)
"""
    assert [each["mode"] for each in passes_of(notebook, text) if each["line"] == 8] == ["parallel"]


@pytest.mark.parametrize(
    "back",
    ["rows.extend(two)", "rows += two", "rows = rows + two", "rows[len(rows):] = two",
     "rows.append(two[0]); rows.append(two[1])", "rows.append(list(two)); rows.append(None)"],
)  # fmt: skip
def test_a_row_that_comes_back_twice_from_a_passing_list_stays_one_row(notebook, back):
    body = f"""
    rows = []
    for t in txns:
        row = [t.x, t.n]
        two = [row, row]
        {back}
        if len(rows) == 26:
            total += int(np.sum([len(rows)]))
            rows = []
    first, second = rows[:2] if rows[1] else rows[0]
    assert first is second
    return total"""
    assert passes_of(notebook, START + body)


@pytest.mark.parametrize(
    "use",
    ["a = np.array(rows); a[:, 0] = np.tanh(a[:, 0]); total += int((a > 0.5).sum())",
     "by.update(zip([i % 50 for i in ids], (np.array(rows) @ W).tolist()))"],
)  # fmt: skip
def test_columns_are_replaced_and_dicts_updated_in_pieces(notebook, use):
    text = job_with("a generator", use).replace("SIZE", "16").replace("collections.Counter()", "{}")
    assert {each["mode"] for each in passes_of(notebook, text)} == {"parallel"}


@pytest.mark.parametrize(
    "item, use, is_array",
    [
        ("t.x", "np.percentile(xs, [50, 99]), np.mean(xs), len(xs)", True),
        ("t.n", "np.asarray(xs), np.unique(xs[50:], return_counts=True)", True),
        ("t.n > 3", "np.cumsum(xs), np.array(sorted(xs, reverse=True))", True),
        ("t.x", "np.histogram(xs, bins=0)", True),
        ("t.n", "xs.append(2**63), np.array(xs)", False),
        ("t.n or None", "np.array(xs).tolist()", False),
        ("t.n or 0.5", "np.median(xs)", False),
        ("t.name", "np.sort(xs)", False),
        ("t.x", "np.array(xs, copy=False)", False),
        ("t.x", "np.std(xs, ddof=1), np.histogram(xs, bins=3, range=(0, 9))", True),
        ("t.n * 100", "np.array(xs, 'int16'), np.array(xs, dtype=str)", False),
    ],
)
def test_a_held_list_of_numbers_becomes_an_array_without_objects(notebook, item, use, is_array):
    pytest.importorskip("numpy")
    notebook.run(
        f"import numpy as np\ndef job(txns):\n    xs = [{item} for t in txns]\n    return {use}"
    )
    job = notebook.table.submit(notebook.module.job)
    assert outcome(job.result) == outcome(lambda: notebook.module.job(list(notebook.table.scan())))
    brought = {note["text"] for note in job.receipt["collections"] if "brought" in note["text"]}
    assert (brought == {"is brought to the driver as an array"}) == is_array, brought
