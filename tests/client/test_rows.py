"""A value of each row of the table of types acts the same on the other side of every border."""

import inspect
import io
import pickle
import re
import threading
from pathlib import Path

import looks
import pytest
from exact_values import needs_runner
from package_samples import HEAD, OTHERS, SMALL, behaviour, sample
from test_package_jobs import cluster, txns  # noqa: F401

import chunkwise
from chunkwise.packing.package_values import _checked_recipe
from chunkwise.packing.support import rows

PRELUDE, BOTH_WAYS, ONE_WAY = re.split(
    r"^=== .*\n", (Path(__file__).parent / "rows.txt").read_text(), flags=re.MULTILINE
)
RETURNED, SENT = (re.split(r"; |\n", text.strip()) for text in (BOTH_WAYS, ONE_WAY))
JOBS = """
def make(): return {made}
def parameter(rows, value): return look(value)
def to_pieces(rows):
    value = {made}
    seen = [(value, type(value).__name__, getattr(value, "tag", 0)) for t in rows]
    return look(seen[-1][0]), text(seen[-1][1:])
def from_pieces(rows): return look([{made} for t in rows][-1])
def result(rows): return [make()]
def large_result(rows): return [*range(300), make()]
"""
# What they tell pickle is not what they hold, and a parameter is checked against the original.
REFUSED_AS_PARAMETERS = "Cached()", "Remade(1)"
np = pytest.importorskip("numpy")
pytestmark = needs_runner


def jobs_for(notebook, made):
    notebook.run(inspect.getsource(looks))
    notebook.run(PRELUDE + JOBS.format(made=made))
    return notebook.module


@pytest.mark.parametrize("made", RETURNED + SENT)
def test_a_value_acts_the_same_across_every_border(notebook, made):
    jobs, run = jobs_for(notebook, made), notebook.table.run
    if made in REFUSED_AS_PARAMETERS:
        with pytest.raises(chunkwise.Refused, match="cannot be sent as it is"):
            run(jobs.parameter, value=jobs.make())
    else:
        assert run(jobs.parameter, value=jobs.make()) == jobs.look(jobs.make())
    for job in jobs.to_pieces, jobs.from_pieces:
        assert run(job) == job(notebook.rows)
    for job in jobs.result, jobs.large_result:
        if made in SENT:
            with pytest.raises((chunkwise.Refused, chunkwise.InvalidInput), match="job's result"):
                run(job)
        else:
            assert jobs.look(run(job)[-1]) == jobs.look(job([])[-1])


@pytest.mark.parametrize("made", [made for made in RETURNED if not made.startswith("local_")])
def test_a_value_acts_the_same_inside_an_array(notebook, made):
    jobs = jobs_for(notebook, made)
    notebook.run("def inside(rows, array): return look(array[0]), array")
    (array := np.empty(1, object))[0] = jobs.make()
    if made == "counter()":  # A look at it counts, and the client's own would not show that.
        with pytest.raises(chunkwise.Refused, match="may have changed count"):
            notebook.table.run(jobs.inside, array=array)
        return
    there, back = notebook.table.run(jobs.inside, array=array)
    assert there == jobs.look(back[0]) == jobs.look(jobs.make())


def seen_of(rows, value, points):
    return repr(behaviour(value, points))


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("made", SMALL + OTHERS)
def test_a_value_of_a_package_acts_the_same_as_a_parameter(txns, made):  # noqa: F811
    value, points = sample(made)
    assert txns.run(seen_of, value=value, points=points) == seen_of([], value, points)


@pytest.mark.parametrize("made", SMALL)
def test_a_value_of_a_package_acts_the_same_as_a_result(txns, made):  # noqa: F811
    value, points = sample(made)
    back = txns.run(chunkwise.Source(f"{HEAD}def job(rows): return [{made}]", "job"))
    assert seen_of([], *back, points) == seen_of([], value, points)


@pytest.mark.parametrize(
    "made", ["Timestamp(0)", "Timedelta(1)", "Period('2026')", "CategoricalDtype()", "Index([1])"]
)
def test_a_value_of_pandas_is_sent_with_an_added_attribute(txns, made):  # noqa: F811
    value = eval(made, vars(pytest.importorskip("pandas")).copy())
    value._tag = "EUR"
    assert txns.run(lambda rows, value: value._tag, value=value) == "EUR"


class Meter:
    """As a package may write it."""

    def __init__(self, unit):
        self.unit, self._readings, self._lock = unit, [], threading.Lock()

    def __reduce__(self):
        return Meter, (self.unit,)


def test_a_class_with_no_row_keeps_the_data_that_its_own_pickle_resets():
    class Sender(pickle.Pickler):
        def reducer_override(self, part):
            return _checked_recipe(part) if type(part) is Meter else NotImplemented

    (meter := Meter("kWh"))._readings.append(1.5)
    Sender(sent := io.BytesIO()).dump(meter)
    assert pickle.loads(sent.getvalue())._readings == [1.5]


def test_a_returned_time_that_its_zone_skips_is_refused(txns):  # noqa: F811
    pytest.importorskip("pandas")
    made = "pd.Timestamp(dt.datetime(2026, 3, 29, 2, 30, tzinfo=BERLIN))"
    with pytest.raises(chunkwise.Refused, match="Timestamp that would not come back"):
        txns.run(chunkwise.Source(f"{HEAD}def job(rows): return {made}", "job"))


def test_each_row_that_returns_has_a_value(notebook):
    jobs = jobs_for(notebook, f"[{', '.join(RETURNED)}]")
    tried = {type(value).__name__ for value in jobs.make()}
    listed = {
        name for name, found in rows._rows_by_name.items() for r in found.values() if r.returns
    }
    assert listed - tried - {*dir(jobs.collections.abc), "Day", "Month"} == set()
