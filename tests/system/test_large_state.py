"""Jobs whose state stays in the cluster, on real processes: exact through spills, retries and lost
nodes, within their memory, and leaving nothing behind."""

import importlib
import inspect
import json
import subprocess
import textwrap
from collections import defaultdict, namedtuple
from pathlib import Path

import pytest
from ledgers import (
    FIXED_RANGES,
    SHARED_ROUNDS,
    connect_through,
    probe,
    submit_stalled,
    wait_for_path,
)
from local_cluster import wait_until
from rig import narrow
from rig.dataset import Dataset
from rig.reference import identical
from workload import jobs, large_jobs

import chunkwise
from chunkwise.command import find_program

SIXTEEN_NODES = dict(nodes=16, cell_size=4, workers=1, **FIXED_RANGES)
MEMORY = 64 << 20
Payment = namedtuple("Payment", "account n payee amount")


def payments(accounts, each):
    return [
        Payment(a, n, (a * 7919 + n * 104_729) % accounts, (a * 31 + n * 17) % 997 / 7)
        for a in range(accounts)
        for n in range(each)
    ]


def load(db, records, ranges):
    columns = {"account": "int", "n": "int", "payee": "int", "amount": "float"}
    table = db.create_table("payments", columns, key=("account", "n"))
    sample = records[:: len(records) // ranges]
    table.presplit([{"account": r.account, "n": 0} for r in sample], total_bytes=1 << 60)
    table.load(r._asdict() for r in records)
    return table


def spilled(cluster, node):
    return any(Path(cluster.nodes[node]["dir"]).glob("scratch/*"))


def statements(txns, width, effort=0):
    """Its state has `width` bytes for each record, in an order and with sums that show any slip."""
    lines, total = defaultdict(list), defaultdict(float)
    for t in txns:
        amount = t.amount
        for _ in range(effort):
            amount = amount * 0.999 + 0.001
        lines[t.payee].append(str(t.account).ljust(width, "."))
        total[t.payee] += amount
    digest = {payee: (len(each), each[0][:6], each[-1][:6]) for payee, each in lines.items()}
    return [(payee, digest[payee], total[payee]) for payee in digest if payee % 97 == 0]


def test_graph_and_regrouping_jobs_are_exact_across_cells(start_cluster):
    # Nodes with more memory would keep tables this small inside one cell, and among fewer cells
    # their rows would go straight to their few owners.
    cluster = start_cluster(
        **{**SIXTEEN_NODES, "cell_size": 3},
        hold_above=100,
        least_piece_time="10us",
        job_memory_bytes="64M",
    )
    dataset = Dataset(records=100_000, seed=3)
    table = narrow.load(dataset, cluster.connect())
    records = list(narrow.Records(dataset))
    for job, draw in [
        (jobs.follow_the_money, lambda n: dict(source=n // 2, floor=150.0, depth=3)),
        (jobs.account_rank, lambda n: dict(rounds=3, floor=20.0, k=20)),
        *large_jobs.LARGE,
    ]:
        parameters = draw(dataset.accounts)
        run = table.submit(job, parameters)
        assert identical(run.result(), job(records, **parameters)), job.__name__
        ways = [(each["mode"], each["engine"]) for each in run.receipt["passes"]]
        first = "partly" if job is large_jobs.rings else "parallel"
        assert ways == [(first, "native")] + [("parallel", "native")] * len(ways[1:]), job.__name__
    assert probe(cluster, "exchange.two_hops") > 0
    assert probe(cluster, "jobs.started_again") == 0


def test_many_passes_with_one_filter_are_exact(start_cluster):
    def shares(txns):
        weights = defaultdict(lambda: 1.0)
        for _ in range(10):
            received = defaultdict(float)
            for t in txns:
                if t.amount > 140.0:
                    received[t.payee] += weights.get(t.account, 1.0) / 2
            weights = received
        return list(weights.items())

    records = payments(20_000, 5)
    table = load(start_cluster(3, hold_above=100, **FIXED_RANGES).connect(), records, ranges=6)
    assert identical(table.run(shares), shares(records))


def test_state_of_five_times_the_limit_outlives_a_node_killed_in_mid_exchange(start_cluster):
    cluster = start_cluster(**SIXTEEN_NODES, job_memory_bytes=MEMORY)
    records = payments(40_000, 5)
    table = load(connect_through(cluster, 0), records, ranges=64)
    width = 5 * MEMORY // len(records) + 1
    expected = statements(records, width)
    assert identical(table.run(statements, width=width), expected)
    assert probe(cluster, "exchange.spilled") > 0
    wait_until(lambda: not any(spilled(cluster, node) for node in range(16)))

    job = table.submit(statements, {"width": width})
    cluster.kill(wait_until(lambda: [n for n in range(3, 16) if spilled(cluster, n)])[0])
    assert identical(job.result(), expected)
    assert {each["mode"] for each in job.receipt["passes"]} == {"parallel"}
    assert probe(cluster, "jobs.started_again", [0]) + probe(cluster, "jobs.retried", [0]) > 0


def test_a_retried_shuffle_routes_records_differently_from_the_first_attempt(
    start_cluster, shares_stay
):
    cluster = start_cluster(3, workers=1, hold_above=0, **SHARED_ROUNDS, **FIXED_RANGES)
    records = payments(2_000, 10)
    table = load(connect_through(cluster, 0), records, ranges=30)
    parameters = {"width": 8, "effort": 300}
    expected = statements(records, **parameters)
    assert identical(table.run(statements, **parameters), expected)
    wait_until(lambda: table.submit(statements, parameters).receipt["passes"][0]["nodes"] == 3)

    # The node's share goes to the two others, cut otherwise; then it wakes and writes its own runs.
    job = submit_stalled(cluster, table, statements, parameters)
    cluster.pause(2)
    wait_for_path(cluster, "jobs.hedged_silent", 0, shares_stay)
    cluster.resume(2)
    cluster.release(0, 1, 2)
    assert identical(job.result(), expected)


def test_a_cancelled_or_abandoned_job_frees_what_it_spilled(start_cluster, tmp_path):
    def never_ends(txns):
        lines = defaultdict(list)
        for t in txns:
            lines[t.payee].append(str(t.account).ljust(1000, "."))
        while len(lines):
            pass

    cluster = start_cluster(3, workers=1, job_memory_bytes=MEMORY, **FIXED_RANGES)
    table = load(cluster.connect(), payments(40_000, 5), ranges=30)
    job = table.submit(never_ends)
    wait_until(lambda: all(spilled(cluster, node) for node in range(3)))
    job.cancel()
    wait_until(lambda: not any(spilled(cluster, node) for node in range(3)))

    (tmp_path / "endless.py").write_text(
        "from collections import defaultdict\n" + textwrap.dedent(inspect.getsource(never_ends))
    )
    line = ["run", f"{tmp_path}/endless.py:never_ends", "--table=payments", "--dir", cluster.folder]
    with subprocess.Popen([find_program(), *line]) as client:
        try:
            wait_until(lambda: all(spilled(cluster, node) for node in range(3)))
        finally:
            client.kill()
    wait_until(lambda: not any(spilled(cluster, node) for node in range(3)))


def test_pieces_that_fit_only_one_at_a_time_take_turns(start_cluster):
    def hoard(txns, size):
        total = 0
        for t in txns:
            kept = [str(t.n + i) * size for i in range(100)]
            total += sum(len(each.replace("1", "11")) for each in kept)
        return total

    cluster = start_cluster(
        1, workers=4, job_memory_bytes=200 << 20, cut_ranges="false", **FIXED_RANGES
    )
    records = payments(8, 1)
    table = load(cluster.connect(), records, ranges=8)
    run = table.submit(hoard, {"size": 500_000})
    assert run.result() == hoard(records, 500_000)
    assert probe(cluster, "worker.evicted") > 0


def test_a_held_result_is_streamed_or_saved_and_never_whole_in_the_driver(start_cluster):
    def by_payee(txns, width, shape):
        lines = defaultdict(str)
        for t in txns:
            lines[t.payee] = str(t.account).ljust(width, ".")
        if shape == "list":
            return [(payee, line) for payee, line in lines.items()]
        if shape == "set":
            return {line for line in lines.values()}
        return lines

    cluster = start_cluster(3, workers=1, job_memory_bytes=MEMORY, **FIXED_RANGES)
    records = payments(80_000, 1)
    table = load(cluster.connect(), records, ranges=30)
    for shape in ("dict", "list", "set"):
        parameters = {"width": 1000, "shape": shape}
        assert identical(table.run(by_payee, **parameters), by_payee(records, **parameters))
    assert table.save(by_payee, {"width": 1000, "shape": "dict"}, to="lines") == 80_000
    saved = {record.key: record.value for record in cluster.connect().table("lines").scan()}
    assert saved == by_payee(records, 1000, "dict")


SHAPES = """
from collections import Counter, defaultdict, namedtuple

Pair = namedtuple("Pair", "account amount")

def shaped(txns, shape):
    counts, amounts = Counter(), defaultdict(list)
    for t in txns:
        counts[t.payee] += 1
        amounts[t.payee].append(t.amount)
    if shape == "counter":
        return counts
    if shape == "lists":
        return amounts
    if shape == "pairs":
        return [Pair(payee, each[0]) for payee, each in amounts.items()]
    return {str(payee): count for payee, count in counts.items()}
"""


def test_a_held_result_is_the_same_in_every_format(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(1, hold_above=0)
    records = payments(2_500, 2)
    table = load(cluster.connect(), records, ranges=3)
    (tmp_path / "shapes.py").write_text(SHAPES)
    monkeypatch.syspath_prepend(tmp_path)
    shaped = importlib.import_module("shapes").shaped
    for shape in ("counter", "lists", "pairs", "dict"):
        expected = shaped(records, shape)
        line = [f"{tmp_path}/shapes.py:shaped", "--table=payments", f"--param=shape={shape}"]
        assert repr(table.run(shaped, shape=shape)) == repr(expected)
        assert cluster.command("run", *line).stdout == f"{expected!r}\n"
        as_json = cluster.command("run", *line, "--json").stdout
        assert identical(json.loads(as_json), json.loads(json.dumps(expected)))


@pytest.mark.parametrize(
    "value, why",
    [
        ("3", "only a dict, list or set"),
        ("{1: 2, 2: 'x'}", "both int and str"),
        ("{1: (1, 2), 2: (1,)}", "the same fields"),
        ("{None: 1}", "None"),
        ("[2**70]", "fits no column type"),
    ],
)
def test_a_result_that_makes_no_table_leaves_none(db, table, value, why):
    source = table({"n": "int"}, ["n"])

    def constant(txns, value):
        return value

    with pytest.raises(chunkwise.InvalidInput, match=why):
        source.save(constant, {"value": eval(value)}, to=f"{source.name}_saved")
    wait_until(lambda: f"{source.name}_saved" not in [each.name for each in db.tables()])
