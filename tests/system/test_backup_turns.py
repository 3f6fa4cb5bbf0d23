"""No backup is lost on an S3 server that ignores or refuses the conditions of a put."""

import contextlib
import itertools
import signal
import threading

import pytest
from local_cluster import wait_until
from test_backups import s3  # noqa: F401
from test_backups import PLACE, check_restore, listed, make_table, rows, started

BOTH = ["if-match", "if-none-match"]


@pytest.fixture
def careless(s3):  # noqa: F811
    s3.ignored = BOTH
    return s3


def numbers(cluster):
    return [entry["backup"] for entry in listed(cluster, PLACE) if entry["finished"]]


@pytest.mark.parametrize("refused", [BOTH, BOTH[:1]], ids=["both", "one"])
def test_a_server_that_refuses_conditions_keeps_backups(start_cluster, s3, refused):  # noqa: F811
    s3.refused = refused
    cluster = start_cluster(1)
    table = make_table(cluster.connect(), ranges=1)
    cluster.command("backup", PLACE)
    first = dict(s3.objects)
    table.write(rows([1], [20]))
    cluster.command("backup", PLACE)
    s3.objects.update(first)  # As if those puts came late.
    assert numbers(cluster) == [1, 2]
    cluster.command("backups", "remove", PLACE, 1)
    check_restore(cluster, PLACE)


@pytest.mark.parametrize("ignored", [BOTH, BOTH[1:]], ids=["both", "one"])
def test_a_command_that_wakes_undoes_no_later_backup(start_cluster, careless, ignored):
    careless.ignored = ignored
    cluster = start_cluster(1)
    table = make_table(cluster.connect(), ranges=1)
    reached, opened = threading.Event(), threading.Event()

    def hold_one(method, key):
        if method == "PUT" and key.endswith("catalog.json") and not reached.is_set():
            reached.set()
            opened.wait(120)

    careless.fault = hold_one
    with started(cluster, "backup", PLACE) as first:
        assert reached.wait(60)
        first.send_signal(signal.SIGSTOP)
        for n in 20, 21:
            table.write(rows([1], [n]))
            cluster.command("backup", PLACE)
        before, sent = listed(cluster, PLACE), careless.bytes_put
        opened.set()
        wait_until(lambda: careless.bytes_put > sent)
        first.send_signal(signal.SIGCONT)
        said = first.communicate(timeout=120)[0]
    assert listed(cluster, PLACE) == before and numbers(cluster) == [1, 2]
    assert "another command took" in said
    cluster.command("backups", "remove", PLACE, 1)
    check_restore(cluster, PLACE)


@pytest.mark.parametrize("ignored", [BOTH, BOTH[:1]], ids=["both", "one"])
def test_puts_that_come_late_undo_nothing(start_cluster, careless, ignored):
    careless.ignored = ignored
    cluster, oldest = start_cluster(1), {}
    make_table(cluster.connect(), ranges=1)

    def note_files(method, key):
        with careless.lock:
            oldest.update(careless.objects | oldest)

    careless.fault = note_files
    for _ in range(2):
        cluster.command("backup", PLACE, "--full")
    cluster.command("backups", "remove", PLACE, 1)
    assert sum(".turn-" in key for key in careless.objects) == 1
    careless.objects.update(oldest)
    assert numbers(cluster) == [2]
    check_restore(cluster, PLACE)


def test_each_success_of_commands_that_start_together_is_kept(start_cluster, careless):
    cluster = start_cluster(1)
    make_table(cluster.connect(), ranges=2)
    together, puts = threading.Barrier(3), itertools.count()

    def line_up(method, key):
        if method == "PUT" and next(puts) < together.parties:
            together.wait(60)

    careless.fault = line_up
    with contextlib.ExitStack() as stack:
        runs = [stack.enter_context(started(cluster, "backup", PLACE)) for _ in range(3)]
        said = [run.communicate(timeout=120)[0] for run in runs]
    assert len(numbers(cluster)) >= sum(run.returncode == 0 for run in runs) > 0, said
    for number in numbers(cluster):
        check_restore(cluster, PLACE, f"--backup={number}")


def test_a_lone_backup_needs_no_right_to_delete(start_cluster, careless):
    cluster = start_cluster(1)
    make_table(cluster.connect(), ranges=1)
    careless.fault = lambda method, key: 403 if method == "DELETE" else None
    for _ in range(2):
        cluster.command("backup", PLACE)
    assert numbers(cluster) == [1, 2]
    check_restore(cluster, PLACE)
