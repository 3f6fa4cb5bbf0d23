"""A change that may have been made ends as done or as OutcomeUnknown, never as a refusal."""

import multiprocessing
import os
import re
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import wait_until
from test_job_control import ENVIRONMENT, script, states

import chunkwise
from chunkwise.command import find_program

FOREVER = chunkwise.Source("def job(rows):\n    while True: pass", "job")


def reply(status, body):
    return b"HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%b" % (status, len(body), body)


DENIED = reply(403, b'{"error": {"code": "Denied", "message": "the token was revoked"}}')
UNAVAILABLE = reply(503, b'{"error": {"code": "Unavailable", "message": "it is cut off"}}')


def complaint_of(cluster, link, *words):
    line = [find_program(), *words, f"--address={link.address}", f"--credentials={cluster.folder}"]
    return subprocess.run(line, capture_output=True, text=True, timeout=300).stderr


def test_a_write_whose_database_is_closed_before_its_retry(shared_cluster, link, numbers):
    table = link.db.table(numbers.name)
    link.catch(b"/write?")
    with ThreadPoolExecutor(1) as pool:
        link.answer = lambda request: b"/write?" in request and UNAVAILABLE
        writing = pool.submit(table.write, {"n": 3})
        link.caught().deliver(shared_cluster.nodes[0]["address"])
        link.caught().reply()
        link.db.close()
        link.caught().cut()
        assert isinstance(writing.exception(), chunkwise.OutcomeUnknown)


def test_a_write_that_a_save_holds_up_gets_the_time_to_wait_for_it(link, numbers):
    words = b"a save is about to commit among the write's keys"
    held = reply(503, b'{"error": {"code": "Unavailable", "message": "%b"}}' % words)
    timeouts = []

    def answer(request):
        timeouts.extend(map(float, re.findall(rb"/write\?\S*timeout=([\d.]+)", request)))
        return b"Chunkwise-More-Time: true" in request and held

    link.answer = answer
    link.db.table(numbers.name).write({"n": 3})
    assert sum(timeouts) > 3.99  # An attempt waits for half of its own.


def test_a_purge_that_is_refused_while_it_is_watched(shared_cluster, link, numbers):
    link.answer = lambda request: request.startswith(b"GET") and b"/purge" in request and DENIED
    numbers.delete([1])
    with pytest.raises(chunkwise.OutcomeUnknown, match="goes on.*revoked"):
        link.db.table(numbers.name).purge()
    numbers.delete([2])
    assert "OutcomeUnknown" in complaint_of(shared_cluster, link, "purge", numbers.name)


def test_a_proxys_own_error_leaves_a_commands_change_in_doubt(shared_cluster, link):
    link.answer = lambda request: request.startswith(b"POST") and reply(504, b"Gateway Timeout")
    assert "OutcomeUnknown" in complaint_of(shared_cluster, link, "user", "add", "ines")


def test_a_load_after_which_its_table_cannot_be_opened(link, numbers, tmp_path):
    (tmp_path / "more.jsonl").write_text('{"n": 3}\n')
    link.answer = lambda request: b"Accept-Encoding" in request and DENIED  # Only Python sends it.
    with pytest.raises(chunkwise.OutcomeUnknown, match="the load was made"):
        link.db.load(numbers.name, tmp_path / "more.jsonl")
    assert len(numbers) == 3


def test_a_load_whose_program_is_killed(numbers, tmp_path, monkeypatch):
    (tmp_path / "more.jsonl").write_text('{"n": 3}\n')
    (tmp_path / "program").write_text(f'#!/bin/sh\n"{find_program()}" "$@"\nkill -9 $$\n')
    (tmp_path / "program").chmod(0o755)
    monkeypatch.setenv("CHUNKWISE_BIN", str(tmp_path / "program"))
    with pytest.raises(chunkwise.OutcomeUnknown):
        numbers.load(tmp_path / "more.jsonl")
    assert len(numbers) == 3


def test_a_cancel_that_does_not_reach_the_cluster(db, link, numbers):
    job = link.db.table(numbers.name).submit(FOREVER)
    link.answer = lambda request: b"/cancel?" in request and DENIED
    try:
        for call in job.cancel, job.result:
            with pytest.raises(chunkwise.OutcomeUnknown, match="may go on"):
                call()
    finally:
        db.cancel(job.id)


FORKS_DURING_A_SAVE = """
import sys, threading
def fork():
    sys.stdin.readline()
    if os.fork():
        return print("forked", flush=True)
    os.read(0, 1)
    os._exit(0)
threading.Thread(target=fork).start()
table.save(forever, to=table.name, mode="replace")
"""


@pytest.mark.parametrize("end", [signal.SIGINT, signal.SIGKILL])
def test_a_save_ends_with_its_client_beside_a_forked_child(
    shared_cluster, db, numbers, tmp_path, end
):
    with subprocess.Popen(
        script(shared_cluster, numbers, tmp_path / "jobs.py", FORKS_DURING_A_SAVE),
        env=ENVIRONMENT,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as client:
        wait_until(lambda: "running" in states(db, numbers))
        os.write(client.stdin.fileno(), b"\n")
        assert client.stdout.readline() == b"forked\n"
        client.send_signal(end)
        wait_until(lambda: "running" not in states(db, numbers), 30)


def in_a_child(work):
    child = multiprocessing.get_context("fork").Process(target=work)
    child.start()
    child.join(30)
    child.kill()
    return child.exitcode


def test_a_child_that_is_forked_while_a_thread_chooses_a_connection(numbers, monkeypatch):
    is_inside, may_go = threading.Event(), threading.Event()
    parent = os.getpid()

    def held_up(connection):
        is_inside.set()
        return os.getpid() == parent and may_go.wait()

    monkeypatch.setattr(chunkwise.transport, "_is_closed", held_up)
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(numbers.get, 1)
        assert is_inside.wait(30)
        status = in_a_child(lambda: os._exit(numbers.get(2).n))
        may_go.set()
    assert (status, reading.result().n) == (2, 1)


def test_a_child_does_not_wait_for_its_parents_job(numbers):
    job = numbers.submit(FOREVER)

    def wait():
        with pytest.raises(chunkwise.InvalidInput, match=f"db.job.*{job.id}"):
            job.result()

    status = in_a_child(wait)
    job.cancel()
    assert status == 0
