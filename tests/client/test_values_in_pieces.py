"""The values of packages are the same in the pieces of a loop, and when they come back."""

import inspect

import pytest
from exact_values import needs_runner
from sample_rows import ROWS
from test_package_jobs import cluster, txns  # noqa: F401

import chunkwise

np = pytest.importorskip("numpy")
pytestmark = needs_runner


@pytest.mark.parametrize(
    "made, used",
    [
        (
            "v = pd.offsets.CDay(calendar=np.busdaycalendar('Sun Mon Tue Wed Thu'))",
            "(pd.Timestamp('2026-01-01') + pd.Timedelta(days=t.id % 7) + v).day_name()",
        ),
        ("v = pd.Series([1.0], ['a']); v.cap = 3.0; v['cap'] = 50.0", "float(t.id + v.cap)"),
        ("v = np.ma.array([1.0, 2, 3])", "str(v * t.id)"),
    ],
)
def test_a_loop_sees_what_a_values_pickle_would_lose(notebook, made, used):
    pytest.importorskip("pandas")
    notebook.run("import numpy as np, pandas as pd")
    notebook.run(f"def job(rows): {made}; return [{used} for t in rows]")
    assert notebook.table.run(notebook.module.job) == notebook.module.job(notebook.rows)


def test_a_kept_array_keeps_its_byte_order(txns):  # noqa: F811
    kept = txns.run(lambda rows: [np.array([t.id], ">i4") for t in rows])
    assert {each.dtype.str for each in kept} == {">i4"}


@pytest.mark.parametrize("labels", [None, ["eu", "us"]])
def test_series_that_a_loop_keeps_share_their_index(txns, labels):  # noqa: F811
    pd = pytest.importorskip("pandas")

    def job(rows):
        weights = pd.Series([0.25, 0.75], labels)
        parts = [weights * 2 for t in rows]
        weights.index.name = "region"
        return [part.index.name for part in parts]

    assert txns.run(job) == job(ROWS)


CHANGED_BY_PICKLE = [r"np.str_('a\0')", r"np.bytes_(b'a\0')", "np.longlong(3)", "np.ulonglong(3)"]


def seen(value):
    return type(value).__name__, len(value) if isinstance(value, str | bytes) else int(value)


@pytest.mark.parametrize("made", CHANGED_BY_PICKLE)
@pytest.mark.parametrize(
    "body",
    [
        "v = {}; return [seen(v) for t in rows]",
        "v = np.array([{}, None], object); return [seen(v[t.id * 0]) for t in rows]",
        "kept = [{} for t in rows]; return [*map(seen, kept)]",
    ],
)
def test_a_scalar_keeps_its_class_and_its_last_nul_in_a_loop(txns, made, body):  # noqa: F811
    head = "import numpy as np\n" + inspect.getsource(seen)
    job = chunkwise.Source(f"{head}def job(rows): {body.format(made)}", "job")
    assert txns.run(job) == [seen(eval(made))] * len(ROWS)


@pytest.mark.parametrize("made", CHANGED_BY_PICKLE)
def test_a_scalar_keeps_its_class_and_its_last_nul_to_a_job_and_back(txns, made):  # noqa: F811
    def job(rows, alone, listed, held):
        values = [alone, *listed, held[0]]
        return [*map(seen, values)], values

    value = eval(made)
    there, back = txns.run(job, alone=value, listed=[value] * 2, held=np.array([value], object))
    assert there == [*map(seen, back)] == [seen(value)] * 4


def test_an_array_of_longlong_keeps_its_class(txns):  # noqa: F811
    def job(rows, sent):
        return sum(isinstance(sent[t.id % 2], np.int64) for t in rows), sent.dtype.char

    assert txns.run(job, sent=np.ones(2, "q")) == (0, "q")


@pytest.mark.parametrize("dtype", [">q", ("q", {"low": ("i4", 0), "high": ("i4", 4)})])
def test_an_unusual_array_of_longlong_keeps_its_items(txns, dtype):  # noqa: F811
    def job(rows, sent):
        return sent.tolist(), sent.dtype.names or sent.dtype.char

    assert txns.run(job, sent=np.ones(2, dtype)) == job([], np.ones(2, dtype))


def test_a_text_is_stored_with_its_last_nul(cluster, txns):  # noqa: F811
    txns.save(lambda rows: {np.str_("a\0"): np.bytes_(b"b\0")}, {}, to="texts")
    cluster.table("texts").write([{"key": np.str_("c\0"), "value": np.bytes_(b"d\0")}])
    stored = [(each.key, each.value) for each in cluster.table("texts").scan()]
    assert stored == [("a\0", b"b\0"), ("c\0", b"d\0")]
