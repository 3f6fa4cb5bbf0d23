"""Jobs as an analyst meets them: listed, cancelled, picked up, and watched while they run."""

import inspect
import json
import os
import signal
import subprocess
import sys
import textwrap
from dataclasses import dataclass
from pathlib import Path

import pytest
from ledgers import FIXED_RANGES, SHARED_ROUNDS, Ledger, connect_through, slow_audit, submit_stalled
from local_cluster import wait_until

import chunkwise
from chunkwise.command import find_program

ENVIRONMENT = {**os.environ, "PYTHONPATH": str(Path(chunkwise.__file__).parents[1])}
JOBS = """
def total(records, scale=1):
    print("adding")
    return scale * sum(r.n for r in records)

def forever(records):
    while True:
        pass
"""


@dataclass
class Summary:
    total: int
    padding: bytes


def summarize(records, size):
    return Summary(sum(r.n for r in records), bytes(size))


@pytest.fixture
def jobs_file(tmp_path):
    (tmp_path / "jobs.py").write_text(JOBS)
    return tmp_path / "jobs.py"


def states(db, table):
    return [job.state for job in db.jobs(table=table.name)]


def script(cluster, table, jobs_file, last_line):
    """The command line of a Python program that ends with `last_line`."""
    opening = f"""
        import chunkwise, os
        table = chunkwise.connect({str(cluster.folder)!r}).table({table.name!r})
    """
    jobs_file.write_text(JOBS + textwrap.dedent(opening) + last_line)
    return [sys.executable, jobs_file]


def test_a_job_outlives_its_client_and_is_picked_up_through_any_node(
    shared_cluster, db, numbers, jobs_file, capsys
):
    last = "print(table.submit(total, {'scale': 10}).id, flush=True); os._exit(0)"
    line = script(shared_cluster, numbers, jobs_file, last)
    job_id = subprocess.check_output(line, env=ENVIRONMENT, text=True).strip()
    assert [job.id for job in db.jobs(table=numbers.name)] == [job_id]
    for node in shared_cluster.nodes:
        with chunkwise.connect([node["address"]], token=shared_cluster.token) as other:
            job = other.job(job_id)
            assert job.result() == 30 and job.receipt["passes"][0]["records"] == 2
    assert capsys.readouterr().out == "adding\n" * 3


def test_a_large_result_of_the_analysts_own_class_is_picked_up(db, numbers):
    job = numbers.submit(summarize, {"size": 20 << 20})
    assert db.job(job.id, summarize).result() == job.result() == Summary(3, bytes(20 << 20))


@pytest.mark.parametrize("way", ["run", "submit", "command"])
def test_ctrl_c_cancels_on_the_cluster(shared_cluster, db, numbers, jobs_file, way):
    line = [find_program(), "run", f"{jobs_file}:forever", "--table", numbers.name]
    line += ["--dir", shared_cluster.folder]
    if way != "command":
        last = "table.run(forever)" if way == "run" else "table.submit(forever).result()"
        line = script(shared_cluster, numbers, jobs_file, last)
    with subprocess.Popen(
        line,
        env=ENVIRONMENT,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as client:
        wait_until(lambda: states(db, numbers) == ["running"])
        client.send_signal(signal.SIGINT)
    wait_until(lambda: states(db, numbers) == ["cancelled"], 10)


def test_the_command_line_detaches_lists_cancels_and_picks_up(shared_cluster, numbers, jobs_file):
    def detach(function, *options):
        line = ["run", f"{jobs_file}:{function}", "--table", numbers.name, "--detach", *options]
        return shared_cluster.command(*line).stdout.strip()

    endless, short = detach("forever"), detach("total", "--param", "scale=2", "--json")
    assert json.loads(shared_cluster.command("result", short).stdout) == 6
    listed = shared_cluster.command("jobs", "--table", numbers.name).stdout.splitlines()
    assert [line.split()[0] for line in listed] == ["id", endless, short]
    assert "is cancelled" in shared_cluster.command("cancel", endless).stdout
    assert "Cancelled" in shared_cluster.command("result", endless, check=False).stderr
    assert "had ended" in shared_cluster.command("cancel", short).stdout


def test_progress_counts_the_finished_pieces(start_cluster, shares_stay, monkeypatch, capsys):
    cluster = start_cluster(workers=1, **SHARED_ROUNDS, **FIXED_RANGES)
    ledger = Ledger(connect_through(cluster, 0), accounts=600, ranges=30)
    ledger.fill(range(600), 10)
    ledger.warm(cluster)
    monkeypatch.setenv("CHUNKWISE_PROGRESS", "1")
    job = submit_stalled(cluster, ledger.table)
    cluster.release(0)
    if not shares_stay:
        cluster.release(1, 2)
        while not job.done():
            assert 0 <= (job.progress.get("fraction") or 0) <= 1
        ledger.check(job, slow_audit)
        return
    wait_until(lambda: job.progress.get("fraction"))
    assert job.progress["fraction"] < 1 and job.progress["text"].startswith("round 1")

    def bar_is_drawn():
        with pytest.raises(TimeoutError):
            job.result(timeout=0.6)
        return "round 1" in capsys.readouterr().err

    wait_until(bar_is_drawn)
    job.cancel()


def squares(records, count):
    return {n: n * n for n in range(count)}


def test_a_large_result_is_streamed_or_saved(shared_cluster, db, numbers):
    expected = squares([], 300_000)
    assert numbers.run(squares, count=300_000) == expected
    line = ["--table", numbers.name, "--param", "count=300000"]
    source = shared_cluster.folder / "squares.py"
    source.write_text(inspect.getsource(squares))
    assert shared_cluster.command("run", f"{source}:squares", *line).stdout == f"{expected}\n"
    as_json = shared_cluster.command("run", f"{source}:squares", *line, "--json").stdout
    assert json.loads(as_json) == json.loads(json.dumps(expected))

    assert numbers.save(squares, {"count": 9}, to="squares", columns=["n", "square"]) == 9
    assert db.table("squares").get(3) == {"n": 3, "square": 9}
    db.drop_table("squares")


def test_types_defined_inside_the_job_come_back_as_lookalikes(numbers):
    def job(records):
        from collections import defaultdict, namedtuple

        @dataclass
        class Box:
            n: int

        table = defaultdict(lambda: [0])
        for r in records:
            table[r.n].append(Box(r.n))
        return namedtuple("Pair", "name table")("x", table)

    pair = numbers.submit(job, timeout=30).result()
    assert (pair.name, pair.table[2][1].n, pair.table[9]) == ("x", 2, [0])
