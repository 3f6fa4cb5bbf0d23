"""What can still go wrong with late writes, lowered rights and retention."""

import contextlib
import http.client
import json
import subprocess
import time
from datetime import UTC, datetime, timedelta

import pytest

CLOCK_A_YEAR_AHEAD = """
#include <time.h>
time_t time(time_t* out) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  now.tv_sec += 365 * 86400;
  if (out) *out = now.tv_sec;
  return now.tv_sec;
}
"""


def begin_write(cluster, rows, query="", token=None):
    link = http.client.HTTPConnection(cluster.nodes[0]["address"], timeout=60)
    headers = {"Authorization": f"Bearer {token or cluster.token}"}
    link.request("POST", f"/v1/tables/t/write?{query}", json.dumps(rows), headers)
    return link


def status_of(link):
    with contextlib.closing(link):
        return link.getresponse().status


@pytest.mark.known_issue("loss-16")
def test_a_late_first_attempt_that_does_not_say_its_age_is_not_applied_again(start_cluster):
    cluster = start_cluster(1, max_writers=4)
    table = cluster.connect().create_table("t", {"key": "int", "value": "int"}, "key")
    for writer in [*range(1, 8), 1]:
        status_of(
            begin_write(cluster, [{"key": 1, "value": writer}], f"writer={writer}&sequence=1")
        )
    assert table.get(1).value == 7


@pytest.mark.known_issue("hole-1", race=True)
def test_a_write_that_waits_does_not_commit_after_its_right_has_gone(start_cluster):
    cluster = start_cluster(1, seal_interval="3s")
    db = cluster.connect()
    table = db.create_table("t", {"n": "int"}, "n")
    token = db.users.add("ann")
    db.users.grant("ann", "write", "t")
    # Writes that come together make the next ones wait for the interval.
    list(map(status_of, [begin_write(cluster, [{"n": 0}]) for _ in range(20)]))
    waiting = begin_write(cluster, [{"n": 1}], token=token)
    db.users.grant("ann", "read", "t")
    was_there = table.get(1)
    status_of(waiting)
    assert table.get(1) == was_there


@pytest.mark.known_issue("loss-15", race=True)
def test_a_wrong_clock_expires_nothing_in_a_cluster_of_one(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(1)
    table = cluster.connect().create_table("t", {"at": "timestamp"}, "at")
    table.write([{"at": datetime.now(UTC)}])
    table.set_retention("at", timedelta(days=90))
    build = ["clang-19", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "clock.so"]
    subprocess.run(build, input=CLOCK_A_YEAR_AHEAD, text=True, check=True)
    cluster.command("down")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "clock.so"))
        cluster.up()
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        assert len(list(table.scan())) == 1
        time.sleep(0.1)
