"""A job that starts again while its result is on its way gives that result once, and whole."""

import contextlib
import json
import os
import signal
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import pytest
from ledgers import probe

import chunkwise

COUNT = 150_000
NOTES = """
def notes(rows):
    found = {}
    for r in rows:
        found[r.n] = str(r.n).ljust(100)
    return found
"""
EXPECTED = {n: str(n).ljust(100) for n in range(COUNT)}


def streamed(cluster, table):
    return table.run(chunkwise.Source(NOTES, "notes"))


def kept(cluster, table):
    return table.submit(chunkwise.Source(NOTES, "notes")).result()


def by_command(cluster, table):
    (cluster.folder / "job.py").write_text(NOTES)
    job = f"{cluster.folder}/job.py:notes"
    printed = cluster.command("run", job, "--table", "t", "--json").stdout
    pairs = json.loads(printed, object_pairs_hook=list)
    assert len(pairs) == COUNT
    return {int(key): value for key, value in pairs}


def saved(cluster, table):
    assert table.save(chunkwise.Source(NOTES, "notes"), to="notes") == COUNT
    db = cluster.connect()
    records = {record.key: record.value for record in db.table("notes").scan()}
    db.drop_table("notes")
    return records


@pytest.mark.parametrize("get", [streamed, kept, by_command, saved])
def test_a_driver_dies_after_some_parts(start_cluster, get):
    cluster = start_cluster(1, hold_above=100)
    table = cluster.connect().create_table("t", {"n": "int"}, "n")
    table.load({"n": n} for n in range(COUNT))
    deadline = time.monotonic() + 120
    while not probe(cluster, "jobs.result_begun_again"):  # The kill may come too late.
        assert time.monotonic() < deadline
        parts = probe(cluster, "jobs.result_part")
        with ThreadPoolExecutor(1) as pool:
            result = pool.submit(get, cluster, table)
            while not result.done() and probe(cluster, "jobs.result_part") < parts + 2:
                time.sleep(0.001)
            for driver in cluster.processes(0, "cw-driver"):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(driver, signal.SIGKILL)
            assert result.result() == EXPECTED


def largest_share(rows, usual, wanted=False):
    try:
        shares = defaultdict(int)
        for r in rows:
            shares[r.group] += 100 // r.n
        largest = 0
        if wanted:
            for share in shares.values():
                largest = max(largest, share)
        return largest or usual
    except ZeroDivisionError:
        return {"none": "a record has no n"}


@pytest.mark.parametrize("usual", [{1: 2}, {}, {"a": None}, None])
def test_a_run_that_skipped_a_failing_loop_has_no_say_in_what_is_saved(db, table, usual):
    rows = table({"group": "int", "n": "int"}, ["group", "n"])
    rows.load({"group": n // 10, "n": n} for n in range(100_000))
    name = f"{rows.name}_shares"
    assert rows.save(largest_share, {"usual": usual}, to=name) == 1
    assert list(db.table(name).scan()) == [{"key": "none", "value": "a record has no n"}]
    assert db.table(name).columns == {"key": "str", "value": "str?"}
