"""Carried state and float sums on many ranges in several cells."""

from collections import defaultdict, deque

import pytest
from ledgers import FIXED_RANGES, SHARED_ROUNDS, Entry, probe
from local_cluster import LocalCluster

RANGES = 24
PER_RANGE = 6_000
ENTRIES = [Entry(7, n, n * 104_729 % 10_007) for n in range(RANGES * PER_RANGE)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = {"cell_size": 3, "workers": 1, **FIXED_RANGES, **SHARED_ROUNDS}
    started = LocalCluster(tmp_path_factory.mktemp("cells"), 9, settings)
    try:
        started.up()
        columns = dict.fromkeys(Entry._fields, "int")
        table = started.connect().create_table("hot", columns, key=("account", "n"))
        sample = [{"account": 7, "n": entry.n} for entry in ENTRIES[::PER_RANGE]]
        assert table.presplit(sample, total_bytes=1 << 60) == RANGES
        table.load(entry._asdict() for entry in ENTRIES)
        yield started
    finally:
        started.destroy()


def run(cluster, function, **params):
    job = cluster.connect().table("hot").submit(function, params, timeout=120)
    assert repr(job.result()) == repr(function(ENTRIES, **params))
    return job.receipt["passes"][0]


def crowding(entries, width):
    recent = defaultdict(deque)
    total = 0
    for e in entries:
        window = recent[e.account]
        window.append(e.n)
        while window[0] < e.n - width:
            window.popleft()
        total += len(window) * e.amount
    return total


def sums_by_remainder(entries):
    sums = {}
    for e in entries:
        sums[e.amount % 50] = sums.get(e.amount % 50, 0.0) + e.amount / 7
    return sums


@pytest.mark.parametrize("width", [500, 9_000, 40_000])
def test_a_window_takes_few_rounds_however_many_pieces_it_spans(cluster, width):
    assert run(cluster, crowding, width=width)["rounds"] <= 4


def test_heads_work_out_where_their_pieces_float_sums_start(cluster):
    before = probe(cluster, "jobs.seed_divided")
    assert run(cluster, sums_by_remainder)["mode"] == "parallel"
    assert probe(cluster, "jobs.seed_divided") > before
