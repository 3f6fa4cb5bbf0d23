"""A job that is accepted at a tag's number keeps what it needs."""

import json
from contextlib import closing
from datetime import timedelta

from detached import ENDLESS, send
from local_cluster import wait_until
from test_tags import COLUMNS, QUICK, read_for_ever, rows

import chunkwise


def let_time_pass(db, table, seconds):
    db.tag("timer", keep=timedelta(seconds=seconds))
    wait_until(lambda: table.delete([-1]) and "timer" not in [tag.name for tag in db.tags()])


def test_a_late_reader_keeps_a_removed_tag(start_cluster):
    db = start_cluster(1, **QUICK | {"snapshot_retention": "12s"}).connect()
    notes, clock = (db.create_table(name, COLUMNS, "id") for name in ("notes", "clock"))
    notes.write(rows(1, range(10)))
    snapshot = db.tag("old").snapshot
    before = notes.write(rows(2, range(10))).snapshot
    let_time_pass(db, clock, 1)
    db.untag("old")
    after = clock.delete([-1]).snapshot

    def wait_for_expiry(epoch):
        wait_until(lambda: clock.delete([-1]) and db.status()["oldest_snapshot"] >= epoch)

    wait_for_expiry(before)
    try:
        job = notes.submit(read_for_ever, {"other": notes}, snapshot=snapshot)
    except chunkwise.SnapshotExpired:  # It came too late, as may happen on a busy machine.
        assert not db.jobs()
        return
    wait_for_expiry(after)
    assert notes.get(0, snapshot=snapshot).text == "version 1 of 0"
    assert db.jobs()[0]["state"] in ("queued", "running")
    job.cancel()


def test_a_save_at_the_number_of_a_new_tag_may_outlast_the_retention(start_cluster):
    cluster = start_cluster(1, running_jobs=1, **QUICK | {"snapshot_retention": "4s"})
    db = cluster.connect()
    table = db.create_table("t", COLUMNS, "id")
    table.write(rows(1, range(10)))

    def start(job, query=""):
        count = len(db.jobs())
        link = send(cluster, 0, "POST", f"/v1/tables/t/jobs{query}", {"function": "f", **job})
        wait_until(lambda: len(db.jobs()) > count)
        return link

    # The first job keeps the number from expiring, and the second keeps the save waiting.
    with closing(start({"source": ENDLESS})):
        snapshot = db.tag("before").snapshot
        table.delete([-1])
        second = start({"source": ENDLESS})
        save_as = {"table": "t", "mode": "append", "columns": ["id", "text"], "key": ["id"]}
        source = "def f(t): return {2 * r.id: 'saved' for r in t}"
        save = start({"source": source, "save_as": save_as}, f"?snapshot={snapshot}")
    with closing(second):
        let_time_pass(db, table, 8)
    with closing(save):
        assert "error" not in json.load(save.getresponse())
    assert table.get(0).text == "saved"
