"""Parquet loads on several threads, and from several machines."""

import contextlib
import copy
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from faulty_link import FaultyLink
from local_cluster import wait_until
from test_outcomes import UNAVAILABLE

import chunkwise
from chunkwise import parquet_pages
from chunkwise.shared_loads import Share


@pytest.fixture
def write(tmp_path, monkeypatch):
    """`write(name, ids, values)` makes a file with a run for every ten records."""
    pyarrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    monkeypatch.setattr(chunkwise.parquet, "BATCH_RECORDS", 10)

    def make(name, ids, values):
        records = pyarrow.table({"id": ids, "v": values})
        parquet.write_table(records, tmp_path / f"{name}.parquet", row_group_size=5)

    return make


@pytest.fixture
def target(table):
    return table({"id": "int", "v": "int"}, "id")


def values(table):
    return [record.v for record in table.scan()]


def test_pages_are_made_side_by_side_and_only_so_far_ahead(monkeypatch):
    monkeypatch.setattr(parquet_pages, "BYTES_AHEAD", 10)
    together, made = threading.Barrier(4, timeout=60), []

    def make(item):
        if item < 4:
            together.wait()
        for page in range(100):
            made.append(page)
            yield bytes([item, page])

    pages = parquet_pages.in_order(make, range(50), 4)
    for taken, page in enumerate(itertools.islice(pages, 600)):
        assert page == bytes(divmod(taken, 100)) and len(made) <= taken + 30
    pages.close()
    assert len(made) <= 630


def test_the_later_record_wins_and_a_bad_one_is_named(write, target, tmp_path, capsys):
    write("a", [n % 7 for n in range(203)], range(203))
    write("b", [], [])
    write("c", [0], [-1])
    assert target.load(tmp_path, repeats="last").records == 204
    assert values(target) == [-1, *range(197, 203)]
    assert "197 of 204 records have the key" in capsys.readouterr().err
    write("d", range(50), [*range(41), None, *range(8)])
    with pytest.raises(chunkwise.InvalidInput, match="record 246 is missing"):
        target.load(tmp_path)
    assert len(values(target)) == 7


@pytest.mark.parametrize("shares", [1, 3, 20])
def test_shares_appear_together(write, target, tmp_path, shares):
    write("a", range(103), range(103))

    def send(share, wait=True):
        return target.load_share(tmp_path, name="monday", share=share, of=shares, wait=wait)

    for share in range(1, shares, 2):
        assert send(share, wait=False) is None and values(target) == []
    with ThreadPoolExecutor(shares) as pool:
        (ack,) = set(pool.map(send, range(shares)))
    assert ack.records == 103 and values(target) == list(range(103))
    target.delete([0])
    assert send(0) == ack and len(values(target)) == 102


@pytest.mark.parametrize("order", [[0, 1], [2, 0, 1], [6, 5, 4, 3, 2, 1, 0]])
def test_of_shares_with_one_key_the_later_record_wins(write, target, tmp_path, order):
    ids = random.Random(1).choices(range(150), k=403)
    write("a", ids[:200], range(200))
    write("b", ids[200:], range(200, 403))
    for share in order:
        target.load_share(
            tmp_path, name="monday", share=share, of=len(order), wait=False, repeats="last"
        )
    assert {record.id: record.v for record in target.scan()} == dict(zip(ids, range(403)))


@pytest.mark.parametrize("offset", [0, 1000])
def test_a_share_that_was_stopped_goes_on_only_with_the_same_files(
    write, target, tmp_path, monkeypatch, offset
):
    def stop_early(*arguments):
        yield from itertools.islice(parquet_pages.pages_of(*arguments), 20)
        raise KeyboardInterrupt

    write("a", range(300), range(300))
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(chunkwise.table, "pages_of", stop_early)
        target.load_share(tmp_path, name="monday", share=0, of=1)
    write("a", range(300), range(offset, offset + 300))
    target.load_share(tmp_path, name="monday", share=0, of=1)
    assert values(target) == list(range(offset, offset + 300))


def test_a_share_goes_on_with_the_same_pages_after_a_new_column(
    write, target, tmp_path, monkeypatch
):
    def stop_early(*arguments):
        yield from itertools.islice(parquet_pages.pages_of(*arguments), 20)
        raise KeyboardInterrupt

    monkeypatch.setattr(chunkwise.loading, "MAX_PAGE_FIELDS", 20)
    write("a", range(300), range(300))
    older = copy.copy(target)
    target.add_column("reviewed", "bool")
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(chunkwise.table, "pages_of", stop_early)
        target.load_share(tmp_path, name="monday", share=0, of=1)
    older.load_share(tmp_path, name="monday", share=0, of=1)
    assert values(target) == list(range(300))


@pytest.mark.parametrize("before, after", [([0], [0, 1]), ([0], [1, 0]), ([0, 1], [0, 1])])
def test_shares_of_a_corrected_file_keep_nothing_of_the_old(target, tmp_path, before, after):
    pyarrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    amounts = random.Random(1).sample(range(1 << 60), 200_000)
    for amounts[7], shares in (1 << 59, before), (3 << 58, after):
        for first in 0, 200_000:
            records = pyarrow.table({"v": amounts, "id": range(first, first + 200_000)})
            parquet.write_table(records, tmp_path / f"{first}.parquet", compression="none")
        for share in shares:
            ack = target.load_share(tmp_path, name="monday", share=share, of=2, wait=False)
            assert ack is None or target.get(7).v == amounts[7]
    assert ack.records == len(target) == 400_000


def test_a_file_that_changes_under_a_share_ends_the_load(write, target, tmp_path, monkeypatch):
    def after_a_change(*arguments):
        write("a", range(30), [0] * 30)
        return parquet_pages.pages_of(*arguments)

    write("a", range(30), range(30))
    monkeypatch.setattr(chunkwise.table, "pages_of", after_a_change)
    with pytest.raises(chunkwise.InvalidInput, match="changed while it was being read"):
        target.load_share(tmp_path, name="monday", share=0, of=1)
    assert values(target) == []


def test_one_bad_share_ends_the_load_for_all(write, target, tmp_path):
    write("a", range(40), [*range(39), None])
    send = {"name": "monday", "of": 2}
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(target.load_share, tmp_path, share=0, **send)
        with pytest.raises(chunkwise.InvalidInput, match="record 40"):
            target.load_share(tmp_path, share=1, **send)
        assert isinstance(waiting.exception(), chunkwise.Unavailable | chunkwise.InvalidInput)
    assert values(target) == []
    with pytest.raises(chunkwise.InvalidInput, match="numbered from 0"):
        target.load_share(tmp_path, share=2, **send)


def test_a_share_that_is_cut_off_once_it_is_sent_is_in_doubt(
    shared_cluster, write, target, tmp_path
):
    def cut_after_the_last_page(request):
        if b"page=0&" in request:
            link.answer = lambda request: UNAVAILABLE

    write("a", range(40), range(40))
    send = {"name": "monday", "of": 2}
    with contextlib.closing(FaultyLink(shared_cluster, shared_cluster.nodes[0]["address"])) as link:
        link.answer = cut_after_the_last_page
        with pytest.raises(chunkwise.OutcomeUnknown, match="may yet be loaded"):
            link.db.table(target.name).load_share(tmp_path, share=0, timeout=8, **send)
    target.load_share(tmp_path, share=1, **send)
    assert values(target) == list(range(40))


def test_a_load_that_ends_just_before_a_shares_last_page_wrote_nothing(
    write, target, tmp_path, monkeypatch
):
    def after_its_end(share, numbers):
        wait_until(lambda: share._load.abandon() or share._load.progress()["state"] != "open")
        stage(share, numbers)

    stage = Share._stage_empty
    monkeypatch.setattr(Share, "_stage_empty", after_its_end)
    write("a", range(40), range(40))
    with pytest.raises(chunkwise.Unavailable, match="the load wrote nothing"):
        target.load_share(tmp_path, name="monday", share=0, of=2)
