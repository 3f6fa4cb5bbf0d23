"""Arrays keep their layout and what they share, on their way to a job and back."""

import datetime
import random

import pytest
from exact_values import bits, needs_runner

import chunkwise
from chunkwise.packing import package_values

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


def test_a_sent_view_leaves_behind_objects_that_cannot_be_sent(table):
    columns = np.array([["a", "b"], [(t for t in "a"), None]], object)
    assert table.run(lambda rows, sent: list(sent), sent=columns[0]) == ["a", "b"]


def test_bases_add_little_to_a_job(table):
    tops = [np.full(1_500_000, day)[:10] for day in range(50)]
    assert table.run(lambda rows, sent: [int(top[0]) for top in sent], sent=tops) == [*range(50)]


def through_overlaps(views):
    before = repr(bits([figures(each) for each in views]))
    for number, view in enumerate(views):
        view[...] += number + 1
    return before, [each.tolist() for each in views]


OVERLAPS = {
    "row": lambda base: (base[0], base[0, 1:]),
    "column": lambda base: (base[:, 0], base[1:, 0], base[::-2, 0], base[3:4, :1]),
    "corners": lambda base: (base[:3, :3], base[2:5, 1:4].T, base[7, :2]),
}


@pytest.mark.parametrize("views_of", OVERLAPS.values(), ids=OVERLAPS)
def test_sent_views_that_overlap_leave_other_objects_behind(table, views_of):
    base = np.arange(81).reshape(9, 9).astype(object)
    base[1, 8] = (t for t in "a")
    views = views_of(base)
    got = table.run(lambda rows, views: through_overlaps(views), views=views)
    assert got == through_overlaps(views)


@pytest.mark.parametrize("views_of", OVERLAPS.values(), ids=OVERLAPS)
def test_sent_views_that_overlap_leave_a_large_base_behind(table, views_of):
    views = views_of(np.zeros((9000, 9000)))
    for view in views:
        view[...] = np.random.default_rng(0).random(view.shape)
    got = table.run(lambda rows, views: through_overlaps(views), views=views)
    assert got == through_overlaps(views)


def test_a_job_that_could_look_behind_overlapping_views_gets_their_base(table):
    base = np.array([[1, 2], [[3], [4]]], object)
    got = table.run(lambda rows, views: views[1].base.tolist(), views=(base[0], base[0, 1:]))
    assert got == base.tolist()


def shares_and_changes(views):
    shared = [np.shares_memory(one, other) for one in views for other in views]
    return shared, through_overlaps(views)


def comes_through(table, views):
    for view in views:
        view[...] = np.random.default_rng(0).random(view.shape)
    got = table.run(lambda rows, views: shares_and_changes(views), views=views)
    return got == shares_and_changes(views)


SPREAD_OVERLAPS = {
    "first rows of a frame's block": lambda base: (base[:, :100].T, base[0, :100], base[:, :5]),
    "sample": lambda base: (base[::1000], base[::1000, 0]),
    "columns": lambda base: (base[:, :2], base[::-1, 0]),
}


@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize("views_of", SPREAD_OVERLAPS.values(), ids=SPREAD_OVERLAPS)
def test_sent_views_that_span_a_large_base_leave_it_behind(table, views_of, order):
    assert comes_through(table, views_of(np.zeros((9000, 9000), order=order)))


def test_sent_views_at_both_ends_leave_a_large_base_behind(table):
    base = np.zeros(80_000_000)
    assert comes_through(table, (base[:100], base[:10], base[-100:]))
    assert comes_through(table, (base[-99::2], base[1:100], base[:10], base[-100:]))


@pytest.mark.known_issue("promise-884")
def test_sent_views_of_an_array_with_fields_leave_it_behind(table):
    base = np.zeros(40_000_000, "f8,f8")
    assert comes_through(table, (base["f0"][:100], base["f0"][:10]))


@pytest.mark.parametrize("with_whole", [False, True])
def test_slices_of_a_mapped_file_go_on_sharing(table, tmp_path, with_whole):
    np.save(tmp_path / "x.npy", np.zeros(40))
    mapped = np.load(tmp_path / "x.npy", mmap_mode="c")
    views = (mapped[:3], mapped[1:5], np.asarray(mapped)[2:4]) + (mapped,) * with_whole
    assert comes_through(table, views)
    kinds = table.run(lambda rows, views: [type(each).__name__ for each in views], views=views)
    assert kinds == [type(each).__name__ for each in views]


class Periods:
    def __init__(self):
        self.months = 12

    def __getstate__(self):
        days = np.array([datetime.date(2026, month + 1, 1) for month in range(self.months)])
        return {"starts": days[:-1], "ends": days[1:]}

    def __setstate__(self, state):
        self.months = len(state["ends"]) + int(np.shares_memory(*state.values()))


def test_overlapping_views_that_pickling_makes_are_sent(table):
    assert table.run(lambda rows, sent: sent.months, sent=Periods()) == 12


def test_a_packing_is_not_disturbed_by_another_thread_s(monkeypatch):
    class Shared(set):
        def __contains__(self, key):  # Here another thread gets its turn.
            kept.append(np.zeros(1))
            package_values._lenders[-id(kept[-1])] = kept[-1]
            return super().__contains__(key)

    kept = [np.zeros(1), np.zeros(1)]
    monkeypatch.setattr(package_values, "_lenders", {-id(each): each for each in kept})
    assert [*package_values.arrays_to_send(Shared({-id(kept[0])})).lenders] == [id(kept[0])]


@pytest.fixture
def mapped(tmp_path):
    np.save(tmp_path / "x.npy", np.arange(6.0))
    return np.load(str(tmp_path / "x.npy"), mmap_mode="r")


def test_a_slice_of_a_mapped_file_leaves_the_rest_behind(table, tmp_path):
    whole = np.lib.format.open_memmap(tmp_path / "x.npy", "w+", "u1", (500 << 20,))
    assert table.run(lambda rows, part: len(part), part=whole[: 125 << 20]) == 125 << 20


def test_a_masked_array_over_a_mapped_file_is_sent(table, mapped):
    masked = np.ma.array(mapped, mask=mapped > 3)
    assert table.run(lambda rows, sent: float(sent.sum()), sent=masked) == 6


def test_a_mapped_array_comes_back_with_its_members(table, mapped):
    back = table.run(lambda rows, sent: sent, sent=mapped)
    assert type(back) is np.memmap and back.tolist() == mapped.tolist()
    assert (back.filename, back.mode, back.offset) == (mapped.filename, "r", mapped.offset)


def test_a_slice_that_a_job_takes_of_a_mapped_array_is_one_too(table, mapped):
    assert table.run(lambda rows, sent: type(sent[1:]).__name__, sent=mapped) == "memmap"


def test_a_slice_of_a_mapped_array_has_that_as_its_base(table, mapped):
    def job(rows, whole, part):
        whole.flush()
        return part.base is whole, whole[1:].base is whole, type(part[1:]), whole.flags.writeable

    def shown(rows, whole, part):
        return repr(job(rows, whole, part))

    assert table.run(shown, whole=mapped, part=mapped[2:]) == shown([], mapped, mapped[2:])


def test_a_mapped_array_that_was_opened_by_a_path_comes_back(table, tmp_path):
    sent = np.memmap(tmp_path / "x", "u1", "w+", shape=3)
    back = table.run(lambda rows, sent: sent, sent=sent)
    assert (back.filename, type(back[1:])) == (sent.filename, np.memmap)


def test_two_mappings_of_one_file_are_refused_if_one_can_write(table, mapped):
    def job(rows, pair):
        return float(pair[0][1] + pair[1][2])

    assert table.run(job, pair=(mapped, np.load(mapped.filename, mmap_mode="c"))) == 3
    with pytest.raises(chunkwise.Refused, match="mappings of one file"):
        table.run(job, pair=(mapped, np.load(mapped.filename, mmap_mode="r+")))


def test_a_sent_view_has_its_base_for_a_name_that_the_job_puts_together(table):
    def job(rows, view):
        return getattr(view, "esab"[::-1]).size

    assert table.run(job, view=np.zeros(3_000_000)[:9]) == 3_000_000
