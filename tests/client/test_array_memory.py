"""Arrays keep their layout and what they share, on their way to a job and back."""

import random

import pytest
from exact_values import bits, needs_runner

import chunkwise

np = pytest.importorskip("numpy")
pytestmark = needs_runner


@pytest.fixture(scope="module")
def table():
    with chunkwise.local(nodes=1, workers=2, node_memory_bytes="4G") as db:
        made = db.create_table("t", {"id": "int"}, "id")
        made.write([{"id": n} for n in range(50)])
        yield made


def odd_arrays():
    arrays = []
    for dtype in float, object, "M8[s]":
        arrays += [np.zeros(shape, dtype, "F") for shape in [(1, 3), (3, 1), (2, 1, 3), (0, 3)]]
        arrays.append(np.zeros((2, 3, 4), dtype).transpose(1, 0, 2).copy("K"))
        arrays += [np.zeros((4, 4), dtype).T[::-2], np.zeros((4, 4), dtype)[:0, ::2]]
        arrays.append(np.broadcast_to(np.zeros(3, dtype), (2, 3)))
        arrays.append(np.zeros(2, dtype))
        arrays[-1].setflags(write=False)
    return [*arrays, np.ndarray(3, float, bytearray(64), 1, (16,))]


def layouts(arrays):
    return [(each.shape, each.strides, str(each.flags)) for each in arrays]


def test_a_sent_array_keeps_its_strides(table):
    assert table.run(lambda rows, sent: layouts(sent), sent=odd_arrays()) == layouts(odd_arrays())


def test_a_returned_array_keeps_its_strides(table):
    assert layouts(table.run(lambda rows: odd_arrays())) == layouts(odd_arrays())


def test_an_array_that_a_loop_keeps_has_its_strides(table):
    job = table.submit(lambda rows: [np.full((1, 3), t.id, order="F") for t in rows])
    assert {each.strides for each in job.result()} == {(8, 8)}
    assert [each["mode"] for each in job.receipt["passes"]] == ["parallel"]


def small_view(seed):
    draw = random.Random(seed)
    base = np.random.default_rng(seed).random((3000, 30, 30)).copy(draw.choice("CF"))
    cuts = [3, slice(None), slice(9), slice(None, None, -1), slice(1, None, 7), slice(1)]
    view = base[: draw.choice([40, 600]) : draw.choice([1, 2]), *draw.choices(cuts, k=2)]
    return view.transpose(draw.sample(range(view.ndim), view.ndim))


def figures(view):
    sums = [view.sum(axis) for axis in (None, *range(view.ndim))]
    corner = view[(slice(40),) * view.ndim]  # Too small for BLAS to use threads here.
    return view.tolist(), sums, corner @ np.ones(corner.shape[-1]), str(view.flags)


@pytest.mark.parametrize("seed", range(12))
def test_a_small_view_of_a_large_array_gives_the_same_bits(table, seed):
    view = small_view(seed)
    wanted = bits(figures(view))
    assert bits(table.run(lambda rows, view: figures(view), view=view)) == wanted
    assert bits(figures(table.run(lambda rows, n: small_view(n), n=seed))) == wanted


@pytest.mark.parametrize(
    "job",
    [
        lambda rows, view: view.strides,
        lambda rows, view: getattr(view[1:], "base").shape,
        lambda rows, view: [t.base.shape for t in [view]] + [t for t in rows if False],
    ],
)
def test_a_job_that_could_look_behind_a_view_gets_its_base(table, job):
    view = np.zeros((3000, 1000))[:, 5]
    assert table.run(job, view=view) == job([], view)


def test_a_column_named_base_does_not_fetch_a_base(table):
    def job(rows, view):
        base = len(view)
        return sum(t.base for t in rows if t.id < 0) + base

    assert table.run(job, view=np.zeros(600 << 20, "u1")[:9]) == 9


def borrowers():
    import pandas as pd
    import pyarrow as pa

    array = np.arange(8.0)
    column = pa.chunked_array([[0.5], pa.array(array, mask=array == 3)[1:5]])
    codes = pa.DictionaryArray.from_arrays(pa.array(array.view("i4")[4:5]), ["a"])
    return (
        array,
        column,
        pd.Series(pd.arrays.ArrowExtensionArray(codes)),
        pd.Series(pd.arrays.ArrowExtensionArray(pa.array(array[2:]))),
    )


def after_a_change(array, *others):
    array[2] = -1
    return [repr(list(each)) for each in others]


def test_arrow_goes_on_using_the_memory_of_a_sent_array(table):
    pa, _ = map(pytest.importorskip, ["pyarrow", "pandas"])
    array, *others = borrowers()
    sent = array, *others, pa.array(array)
    assert table.run(lambda rows, sent: after_a_change(*sent), sent=sent) == after_a_change(*sent)


def test_arrow_goes_on_using_the_memory_of_a_returned_array(table):
    list(map(pytest.importorskip, ["pyarrow", "pandas"]))
    assert after_a_change(*table.run(lambda rows: borrowers())) == after_a_change(*borrowers())


def test_a_buffer_of_arrow_over_a_sent_bytearray_is_refused(table):
    buffer = pytest.importorskip("pyarrow").py_buffer(items := bytearray(3))
    with pytest.raises(chunkwise.Refused, match="overlapping"):
        table.run(lambda rows, pair: 0, pair=(items, buffer))


def behind(view):
    return repr((view.strides, view.base.shape, view.base.tolist(), view.base.flags, view.flags))


@pytest.mark.parametrize(
    "job",
    [
        lambda rows: np.zeros(1000)[:9],
        lambda rows: np.arange(90_000).reshape(300, 300)[::-1, 7],
        lambda rows: np.array(["a", None, 1.5], object)[:1],
        lambda rows: np.ones(9, "i4,f8")["f1"][2:],
    ],
)
def test_a_returned_view_has_its_base(table, job):
    assert behind(table.run(job)) == behind(job([]))


@pytest.mark.known_issue("wrong-702")
@pytest.mark.parametrize(
    "job", [lambda rows: np.zeros(3_000_000)[:9], lambda rows: [np.zeros(9)[:3] for t in rows][0]]
)
def test_a_view_of_a_large_array_or_from_a_loop_has_its_base(table, job):
    assert table.run(job).base.size == job([0]).base.size


def test_bases_add_little_to_a_result(table):
    views = table.run(lambda rows: [np.full(1 << 17, n)[:1] for n in range(99)])
    assert [each[0] for each in views] == list(range(99))
    assert sum(each.base.nbytes for each in views) < 17 << 20


def test_a_base_that_cannot_be_returned_stays_behind(table):
    def job(rows):
        items = bytearray(range(9))
        pair = np.frombuffer(items, "u1", 6)[:1], np.frombuffer(items, "u1", 6, 3)[-1:]
        return np.array([1, (t for t in "a")], object)[:1], *pair

    assert [each.tolist() for each in table.run(job)] == [[1], [0], [8]]
