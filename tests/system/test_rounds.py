"""Carried state and float sums on many ranges in several cells."""

import random
from collections import defaultdict, deque
from itertools import groupby

import pytest
import random_hot_keys
import random_orders
import random_windows
import tables
from ledgers import FIXED_RANGES, SHARED_ROUNDS, Entry, connect_through, probe
from local_cluster import LocalCluster

import chunkwise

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


def receipt_of(cluster, function, **params):
    job = cluster.connect().table("hot").submit(function, params, timeout=120)
    assert repr(job.result()) == repr(function(ENTRIES, **params))
    return job.receipt


def run(cluster, function, **params):
    return receipt_of(cluster, function, **params)["passes"][0]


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


def rare_and_common_sums(entries, common):
    rare = total = 0.0
    for e in entries:
        if e.amount % 3 == 0:
            rare += e.amount / 7
        if common:
            total += e.amount / 3
    return rare, total


@pytest.mark.parametrize("common", [False, True])
def test_addends_that_are_few_in_each_piece_but_many_in_all_stay_there(cluster, common):
    receipt = run(cluster, rare_and_common_sums, common=common)
    assert receipt["rounds"] == 2 and receipt["result_bytes"] < len(ENTRIES) / 3


def sums_in_many_groups(entries):
    sums = defaultdict(float)
    for e in entries:
        sums[e.n % 300] += 1e6 if e.n < 300 else e.amount / 7e3
    return dict(sums)


def test_addends_that_are_few_in_each_group_of_a_piece_do_not_pile_up(start_cluster):
    settings = dict(hold_above=4000, workers=1, cut_ranges="false", **FIXED_RANGES, **SHARED_ROUNDS)
    db = start_cluster(3, **settings).connect()
    table = db.create_table("hot", dict.fromkeys(Entry._fields, "int"), key=("account", "n"))
    table.presplit([{"account": 7, "n": e.n} for e in ENTRIES[::1500]], total_bytes=1 << 60)
    table.load(entry._asdict() for entry in ENTRIES)
    job = table.submit(sums_in_many_groups, timeout=120)
    assert repr(job.result()) == repr(sums_in_many_groups(ENTRIES))
    assert sum(each["result_bytes"] for each in job.receipt["passes"]) < 9 * len(ENTRIES)


def checksum(entries):
    x = 0
    for e in entries:
        x = (x * 31 + e.amount) % 1_000_003
    return x


def total_and_busy_work(entries, turns):
    x = sum(e.amount for e in entries)
    for turn in range(turns):
        x = (x * 31 + turn) % 1_000_003
    return x


def test_pieces_that_run_side_by_side_are_one_step(cluster):
    receipt = receipt_of(cluster, total_and_busy_work, turns=0)
    serial = receipt["serial"]
    assert serial["steps"] == 1 and 0 < serial["largest_piece_records"] < len(ENTRIES)
    assert 0 < serial["largest_piece_nanoseconds"] <= serial["path_nanoseconds"]
    assert serial["path_nanoseconds"] < receipt["costs"]["nanoseconds"]


def test_hand_overs_along_a_lane_are_steps(cluster):
    before = probe(cluster, "jobs.seed_handed_on")
    receipt = receipt_of(cluster, checksum)
    hand_overs = probe(cluster, "jobs.seed_handed_on") - before
    rounds = receipt["passes"][0]["rounds"]
    assert rounds < receipt["serial"]["steps"] <= rounds + hand_overs  # Lanes may run side by side.


def test_the_receipt_has_the_drivers_processor_time(cluster):
    turns = 2_000_000
    receipt = receipt_of(cluster, total_and_busy_work, turns=turns)
    assert receipt["serial"]["driver_nanoseconds"] > 5 * turns  # No interpreter is that quick.


def outcome_of(run_job):
    try:
        return repr(run_job())
    except (ValueError, ZeroDivisionError) as error:
        return repr(error)


def test_random_windows_outlive_a_lost_node(start_cluster):
    cluster = start_cluster(9, cell_size=3, workers=1, **FIXED_RANGES, **SHARED_ROUNDS)
    r = random.Random(1)
    model = random_windows.table_of(r)
    table = connect_through(cluster, 0).create_table("t", model.columns, model.key)
    cuts = [{name: row[name] for name in model.key} for row in r.sample(model.rows, 40)]
    table.presplit(cuts, total_bytes=1 << 60)
    table.load(model.rows)
    for seed in range(24):
        source, names = random_windows.write(seed), {}
        exec(source, names)
        job = table.submit(chunkwise.Source(source, "job"), timeout=120)
        if seed == 12:
            cluster.kill(7)
        assert outcome_of(job.result) == outcome_of(lambda: names["job"](model.records())), source
    assert probe(cluster, "jobs.seed_handed_on") > 0


def test_a_hot_keys_records_stay_in_the_cluster(start_cluster):
    def above_the_middle(entries):
        found = []
        for account, rows in groupby(entries, lambda e: e.account):
            rows = list(rows)
            middle = rows[len(rows) // 2].n
            found.append((account, sum(e.n > middle for e in rows)))
        return found, next(iter(entries)).amount  # A column that the loop does not read.

    cluster = start_cluster(3, hold_above=100, workers=1, **FIXED_RANGES, **SHARED_ROUNDS)
    entries = ENTRIES[: 6 * PER_RANGE]
    columns = dict.fromkeys(Entry._fields, "int")
    table = cluster.connect().create_table("hot", columns, key=("account", "n"))
    table.presplit([{"account": 7, "n": e.n} for e in entries[::PER_RANGE]], total_bytes=1 << 60)
    table.load(entry._asdict() for entry in entries)
    job = table.submit(above_the_middle, timeout=120)
    assert job.result() == above_the_middle(entries)
    assert job.receipt["passes"][0]["mode"] == "parallel"
    assert probe(cluster, "jobs.seed_handed_on") == 0 and job.receipt["serial"]["steps"] < 50


def load_in_ranges(cluster, model):
    table = connect_through(cluster, 0).create_table("t", model.columns, model.key)
    cuts = random.Random(1).sample(model.rows, 30)
    table.presplit([{name: row[name] for name in model.key} for row in cuts], total_bytes=1 << 60)
    table.load(model.rows)
    return table


def test_random_hot_keys_outlive_a_lost_node(start_cluster):
    cluster = start_cluster(5, hold_above=1, workers=1, **FIXED_RANGES, **SHARED_ROUNDS)
    model = tables.awkward(600)
    table = load_in_ranges(cluster, model)
    for seed in range(24):
        source, names = random_hot_keys.write(seed), {}
        if "t.wild" in source or "Pair(" in source:  # A NaN and a class have no equal here.
            continue
        exec(source, names)
        job = table.submit(chunkwise.Source(source, "job"), timeout=120)
        if seed == 12:
            cluster.kill(3)
        assert outcome_of(job.result) == outcome_of(lambda: names["job"](model.records())), source


def test_relays_and_streams_outlive_a_lost_node(start_cluster):
    cluster = start_cluster(5, hold_above=100, workers=1, **FIXED_RANGES, **SHARED_ROUNDS)
    model = tables.awkward(600)
    table = load_in_ranges(cluster, model)
    for seed in range(40):
        source, names = random_orders.write(seed), {"__name__": "job"}
        if "t.wild" in source:  # A NaN has no equal here.
            continue
        exec(source, names)
        job = table.submit(chunkwise.Source(source, "job"), timeout=120)
        if seed == 29:
            assert probe(cluster, "jobs.seed_handed_on") > 0
            cluster.kill(3)
        assert outcome_of(job.result) == outcome_of(lambda: names["job"](model.records())), source


def rates_by_remainder(entries, rates):
    return sum(rates[e.n % len(rates)] * e.amount for e in entries)


def test_each_job_computes_with_its_own_large_parameter(cluster):
    """They differ only far beyond the part that rides on a round's orders."""
    before = probe(cluster, "exchange.broadcast_fetched")
    table = cluster.connect().table("hot")
    lists = [[n / 7 for n in range(60_000)] + [last] for last in (1e6, 2e6, 3e6, 4e6)]
    jobs = [table.submit(rates_by_remainder, {"rates": rates}, timeout=120) for rates in lists]
    assert [job.result() for job in jobs] == [rates_by_remainder(ENTRIES, each) for each in lists]
    assert probe(cluster, "exchange.broadcast_fetched") > before


def draws(entries):
    rng = random.Random(1)
    return [rng.gauss() for e in entries if e.amount == 7]


def test_a_node_whose_cell_has_none_of_a_table_does_not_take_it_for_empty(cluster):
    columns = dict.fromkeys(Entry._fields, "int")
    table = cluster.connect().create_table("one_range", columns, key=("account", "n"))
    table.load(entry._asdict() for entry in ENTRIES)
    for node in range(cluster.size):
        job = connect_through(cluster, node).table("one_range").submit(draws, timeout=120)
        assert job.result() == draws(ENTRIES)
        assert job.receipt["passes"][0]["mode"] == "partly"  # Its records were picked.
