"""What a job prints and logs arrives while it runs, and after its timeout."""

import collections
import contextlib
import inspect
import io
import logging
import subprocess
import threading

import pytest
from local_cluster import find_program

import chunkwise
from chunkwise.packing.support.messages import LOG_MARK
from chunkwise.printed import Printed


def endless(rows):
    print("before the table")
    logging.getLogger("live").warning("%d rows", sum(1 for _ in rows))
    print("after it")
    while True:
        pass


def test_lines_arrive_while_the_job_runs(numbers, caplog):
    class Screen(io.StringIO):
        def write(self, text):
            written = super().write(text)
            if self.getvalue().endswith("after it\n") and text:
                threading.Thread(target=job.cancel).start()
            return written

    job = numbers.submit(endless, timeout=120)
    with contextlib.redirect_stdout(Screen()) as screen, pytest.raises(chunkwise.Cancelled):
        job.result()
    assert screen.getvalue() == "before the table\nafter it\n"
    assert caplog.messages == [f"{len(numbers)} rows"]


def test_the_command_shows_lines_while_the_job_runs(start_cluster, tmp_path):
    cluster = start_cluster(1)
    db = cluster.connect()
    db.create_table("t", {"id": "int"}, "id").write([{"id": 1}])
    (tmp_path / "jobs.py").write_text(f"import logging\n{inspect.getsource(endless)}")
    line = [find_program(), "run", f"{tmp_path}/jobs.py:endless", "--table", "t"]
    line += ["--dir", cluster.folder, "--timeout", "120"]
    with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as run:
        shown = [run.stdout.readline() for _ in range(3)]
        (job,) = db.jobs()
        cluster.command("cancel", job["id"])
        rest, complaint = run.communicate()
    assert shown == ["before the table\n", "1 rows\n", "after it\n"]
    assert rest == "" and "cancel" in complaint


def test_lines_arrive_after_a_timeout(numbers, capsys):
    """Nobody waits for the job meanwhile. A busy machine may need longer to get it to its loop."""
    for timeout in 1, 8, 64:
        job = numbers.submit(endless, timeout=timeout)
        if (job.receipt or {}).get("last_loop"):
            break
    with pytest.raises(chunkwise.LimitExceeded, match="timeout"):
        job.result()
    assert capsys.readouterr().out.startswith("before the table\n")


def beside_a_lazy_dict(rows, fails_at, then):
    print("started")
    sum(range(30_000_000))  # If the job starts again, its node has time to pass its lines on.
    shares = collections.defaultdict(float)
    for row in rows:
        shares[row.id] += row.amount / (row.id - fails_at)
    logging.getLogger("live").warning("every record is valid")
    print("searching")
    while then == "spin":
        pass
    while then == "scan":
        sum(1 for row in rows if row.id % 7)
    return "done"


@pytest.fixture
def many(start_cluster):
    table = (
        start_cluster(1, hold_above=10)
        .connect()
        .create_table("t", {"id": "int", "amount": "float"}, "id")
    )
    table.load({"id": n, "amount": n / 8} for n in range(300_000))
    return table


def test_lines_arrive_while_a_loop_is_put_off(many):
    class Screen(io.StringIO):
        def write(self, text):
            if "searching" in text:
                threading.Thread(target=job.cancel).start()
            return super().write(text)

    for then in "spin", "scan":
        job = many.submit(beside_a_lazy_dict, {"fails_at": -1, "then": then}, timeout=60)
        with contextlib.redirect_stdout(Screen()) as screen, pytest.raises(chunkwise.Cancelled):
            job.result()
        assert screen.getvalue() == "started\nsearching\n"


def test_lines_after_a_loop_that_fails_never_arrive(many, caplog, capsys):
    for _ in range(2):
        with pytest.raises(ZeroDivisionError):
            many.run(beside_a_lazy_dict, fails_at=290_000, then="end")
        assert capsys.readouterr().out == "started\n" and not caplog.messages


def test_each_line_is_shown_once_across_attempts(capsys):
    def record(time):
        return f'{LOG_MARK}["unheard", {{"msg": "logged", "created": {time}}}]\n'

    printed = Printed()
    printed.show("a\n" + record(1.5))
    printed.show("a\n")
    printed.show("a\n" + record(22.25) + "b\nc", is_all=True)
    assert capsys.readouterr().out == "a\nlogged\nb\nc"


@pytest.mark.parametrize("final", ["a\n", "a\nx\n"])
def test_lines_of_a_run_that_was_given_up_are_taken_back(capsys, final):
    printed = Printed()
    printed.show("a\nb\n")
    printed.show(final, is_all=True)
    shown, notice, again = capsys.readouterr().out.partition("do not count]\n")
    assert shown.startswith("a\nb\n[the job started again") and notice and again == final
