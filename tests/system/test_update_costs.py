"""Updates and tags stop no reads and keep no needless bytes, even with no periodic flush."""

from datetime import datetime, timedelta, timezone
from pathlib import Path
from random import Random

import pytest
from local_cluster import wait_until

import chunkwise


def segment_bytes(cluster):
    try:
        return sum(f.stat().st_size for f in Path(cluster.nodes[0]["dir"], "segments").iterdir())
    except FileNotFoundError:  # One has just been removed.
        return segment_bytes(cluster)


def wait_for_flush(db, acknowledgement):
    wait_until(lambda: db.status()["trim_epoch"] >= acknowledgement.snapshot, what="a flush")


def test_a_large_record_is_read_after_many_small_updates(start_cluster):
    cluster = start_cluster(1, node_memory_bytes="512M", flush_interval="5s")
    db = cluster.connect()
    docs = db.create_table("docs", {"id": "int", "body": "bytes", "views": "int"}, "id")
    body = Random(1).randbytes(4 << 20)
    docs.write([{"id": 0, "body": body, "views": -1}])
    acks = [docs.update([{"id": 0, "views": n}]) for n in range(300)]
    wait_for_flush(db, acks[-1])
    for n in (0, 150, 299):
        record = docs.get(0, snapshot=acks[n].snapshot)
        assert (record.views, record.body == body) == (n, True)
    status = Path(f"/proc/{cluster.nodes[0]['pid']}/status").read_text()
    assert int(status.split("VmHWM:")[1].split()[0]) >> 10 < 512


@pytest.mark.parametrize("read", ["head", "sample"])
def test_a_read_after_a_back_fill_needs_no_periodic_flush(start_cluster, read):
    def fill(t):
        return {r.id: {"score": r.x / 2} for r in t}

    def mean(t):
        return sum(r.x for r in t) / sum(1 for r in t)

    db = start_cluster(1, node_memory_bytes="1G", flush_interval="1h").connect()
    t = db.create_table("t", {"id": "int", "raw": "str", "x": "int", "score": "float?"}, "id")
    t.load({"id": n, "raw": f"{n:0100}", "x": 3} for n in range(100_000))
    t.save(fill, to="t", mode="update")
    if read == "head":
        assert t.head(1)[0].score == 1.5
    else:
        assert t.sample(0.5).submit(mean, timeout=60).result() == 3


def test_a_tag_keeps_only_the_expired_records_that_it_sees(start_cluster):
    cluster = start_cluster(1, snapshot_retention="1s", flush_interval="1s")
    db = cluster.connect()
    events = db.create_table("events", {"id": "int", "ts": "timestamp", "data": "bytes"}, "id")
    other = db.create_table("other", {"id": "int"}, "id")
    old, random = datetime.now(timezone.utc) - timedelta(days=40), Random(1)
    rows = [{"id": n, "ts": old, "data": random.randbytes(1000)} for n in range(3000)]
    events.write(rows[:1000])
    db.tag("launch")
    wait_for_flush(db, events.write(rows[1000:]))
    assert segment_bytes(cluster) > 3_000_000
    events.set_retention("ts", timedelta(days=30))
    wait_until(lambda: other.write([{"id": 0}]) and segment_bytes(cluster) < 1_500_000)
    assert (len(events), events.count(snapshot="launch")) == (0, 1000)
    db.untag("launch")
    wait_until(lambda: other.write([{"id": 0}]) and segment_bytes(cluster) < 500_000)


@pytest.mark.parametrize("other_key_changes", [False, True])
def test_a_save_at_an_old_tag_is_made_if_its_keys_have_not_changed(
    start_cluster, other_key_changes
):
    def shifted(t):
        return {r.id + 1000: r.x for r in t}

    db = start_cluster(1, snapshot_retention="3s", flush_interval="1s").connect()
    t = db.create_table("t", {"id": "int", "x": "int"}, "id")
    other = db.create_table("other", {"id": "int"}, "id")
    t.write({"id": n, "x": n} for n in range(100))
    db.tag("month_end")
    if other_key_changes:
        t.write([{"id": 0, "x": 1}])
    later = other.write([{"id": 0}]).snapshot
    wait_until(lambda: other.write([{"id": 0}]) and db.status()["oldest_snapshot"] > later)
    options = {"to": "t", "mode": "append", "columns": ["id", "x"], "snapshot": "month_end"}
    assert t.save(shifted, **options) == 100
    t.delete([1000])
    with pytest.raises(chunkwise.SnapshotExpired, match="has changed since the tag"):
        t.save(shifted, **options)
    assert len(t) == 199
