"""Each row of a package takes its values to the pieces of a loop, and back, as they are."""

import io
import pickle
import warnings

import pytest
from exact_values import needs_runner
from package_samples import HEAD, OTHERS, SMALL, behaviour, sample
from test_package_jobs import cluster, txns  # noqa: F401

from chunkwise.packing.support import package_rows, rows  # noqa: F401

np, pd = pytest.importorskip("numpy"), pytest.importorskip("pandas")


class ByRows(pickle.Pickler):
    def reducer_override(self, part):
        is_code = isinstance(part, type) or "function" in type(part).__name__
        is_plain = rows.row_of(type(part)) is None and rows.is_plain_class(type(part))
        return NotImplemented if is_code or is_plain else rows.recipe_of(part)


@pytest.mark.parametrize("protocol", [4, 5])
@pytest.mark.parametrize("text", SMALL + OTHERS)
def test_a_row_has_all_that_a_job_could_see(text, protocol):
    value, points = sample(text)
    ByRows(file := io.BytesIO(), protocol).dump(value)
    with warnings.catch_warnings(action="ignore"):
        assert behaviour(pickle.loads(file.getvalue()), points) == behaviour(value, points)


def modes_of(notebook, *lines):
    """The job says what it sees of `found`, so that no result changes that."""
    notebook.module.behaviour = behaviour
    body = "\n    ".join([*lines, "return [repr(behaviour(each)) for each in found[-2:]]"])
    notebook.run(f"{HEAD}def job(rows):\n    {body}")
    with warnings.catch_warnings(action="ignore"):
        return notebook.compare()


@needs_runner
@pytest.mark.parametrize("text", SMALL)
def test_a_value_goes_to_pieces_and_back(notebook, text):
    value, _ = sample(text)
    is_container = isinstance(value, np.ndarray | pd.Series | pd.DataFrame)
    kept = "v.take([0])" if getattr(value, "size", 0) else "v.astype(v.dtype)"
    kept = kept if is_container else "np.array([None, v], 'O')"
    modes = modes_of(notebook, f"v = {text}", f"found = [{kept} for t in rows]")
    # Shared labels, pandas' views of times, the bits of a NaN and dateutil's late imports each keep
    # a loop in the driver.
    words = "Categorical cut set_index Series([pd. nan BERLIN 05:30".split()
    may_stay = any(word in text for word in words)
    assert not notebook.raised and (may_stay or modes == {"parallel"})


@needs_runner
@pytest.mark.parametrize("text", SMALL)
def test_a_value_comes_from_pieces(notebook, text):
    sample(text)
    modes_of(notebook, f"found = [{text} for t in rows]")
    assert not notebook.raised


@needs_runner
@pytest.mark.parametrize(
    "made, used",
    [
        ("mark = object(); v = np.array([mark, 1])", "v[t.id % 2] == mark"),
        ("v = pd.Timestamp(0); v.shift = 3", "v.shift + t.id"),
        ("v = pd.Index([1]); v._own = 3", "getattr(v, '_own', 0) + t.id"),
        ("v = pd.CategoricalDtype(['a']); v.rate = 3", "getattr(v, 'rate', 0) + t.id"),
        ("v = np.array([1, 2]).view(np.memmap)", "str(v)"),
        ("v = np.array([zoneinfo.ZoneInfo.no_cache('UTC')])", "str(v[t.id * 0])"),
    ],
)
def test_what_no_row_names_keeps_a_loop_in_the_driver(notebook, made, used):
    assert modes_of(notebook, made, f"found = [{used} for t in rows]") == {"sequential"}
    assert not notebook.raised


@needs_runner
@pytest.mark.parametrize("made", ["pd.Timestamp", "np.float64"])
def test_a_time_or_a_number_that_a_loop_hands_on_is_the_same_object(notebook, made):
    pair = f"v = [{made}(0), {made}(1)]"
    modes_of(notebook, pair, "found = [v[t.id % 2] for t in rows]", "found = [found[1] is v[1]]")
    assert not notebook.raised


@needs_runner
def test_a_time_that_its_zone_skips_keeps_its_hour(notebook):
    skipped = "pd.Timestamp(dt.datetime(2026, 3, 29, 2, t.id % 60, tzinfo=BERLIN))"
    modes_of(notebook, f"found = [{skipped} for t in rows]")


@needs_runner
def test_what_pandas_only_remembers_is_no_reason_to_stay(notebook):
    made = "v = pd.Series(['a', 'b'], ['c', 'd']); v.str, v.index.str, v.index.is_unique"
    assert modes_of(notebook, made, "found = [v.iloc[t.id % 2] for t in rows]") == {"parallel"}
