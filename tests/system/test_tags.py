"""Tags keep a snapshot readable."""

import json
from datetime import timedelta

import pytest
from local_cluster import wait_until

import chunkwise

COLUMNS = {"id": "int", "text": "str"}
QUICK = {"snapshot_retention": "1s", "flush_interval": "200ms", "range_bytes": 64 << 10}


def rows(version, ids=range(3000)):
    return [{"id": i, "text": f"version {version} of {i}"} for i in ids]


def texts(records, other):
    return [r.text for r in records], sum(1 for _ in other)


def has_expired(table, snapshot):
    table.delete([-1])
    try:
        table.get(0, snapshot=snapshot)
    except chunkwise.SnapshotExpired:
        return True
    return False


def pass_retention(db, table):
    last = table.delete([-1]).snapshot
    wait_until(lambda: table.delete([-1]) and db.status()["oldest_snapshot"] > last)


def segments(cluster):
    try:
        return b"".join(path.read_bytes() for path in cluster.folder.glob("*/segments/*"))
    except FileNotFoundError:
        return segments(cluster)


def test_a_tag_outlasts_rewrites_restarts_and_repair_and_keeps_only_its_versions(start_cluster):
    cluster = start_cluster(4, replace_after="2s", **QUICK)
    db = cluster.connect()
    notes = db.create_table("notes", COLUMNS, "id")
    notes.write(rows(1))
    tag = db.tag("2026-q4", keep=timedelta(days=30))
    assert [dict(each, bytes=0) for each in db.tags()] == [dict(tag, bytes=0)]
    notes.write(rows(2))
    notes.update(rows(3))
    notes.delete(range(1000))
    notes.write(rows(3, range(3000, 9000)))
    pass_retention(db, notes)
    wait_until(lambda: b"version 2 of" not in segments(cluster))
    cluster.kill_all()
    cluster.up()
    cluster.kill(1)
    wait_until(lambda: min(node["ranges"] for node in db.status()["nodes"]) == 0)

    for snapshot in "2026-q4", tag.snapshot:
        assert [dict(record) for record in notes.scan(snapshot=snapshot)] == rows(1)
        job = notes.submit(texts, {"other": notes}, snapshot=snapshot)
        assert job.result() == ([row["text"] for row in rows(1)], 3000)
        assert job.receipt["snapshot"] == tag.snapshot
    assert [dict(record) for record in notes.scan()] == rows(3, range(1000, 9000))
    assert has_expired(notes, tag.snapshot + 1)
    wait_until(lambda: db.status()["tags"][0]["bytes"] > 3 * 3000 * 10)
    assert "tag 2026-q4: snapshot" in cluster.command("status").stdout

    cluster.up()
    db.untag("2026-q4")
    with pytest.raises(chunkwise.InvalidInput, match="no tag '2026-q4'"):
        notes.get(0, snapshot="2026-q4")
    wait_until(lambda: b"version 1 of 5" not in segments(cluster))
    assert has_expired(notes, tag.snapshot)


def test_a_tag_goes_when_its_time_is_up(db):
    db.tag("brief", keep=timedelta(seconds=1))
    db.tag("lasting")
    wait_until(lambda: "brief" not in [tag.name for tag in db.tags()])
    assert [tag.expires for tag in db.tags() if tag.name == "lasting"] == [None]
    db.untag("lasting")


@pytest.mark.parametrize(
    "name, keep",
    [(name, timedelta(seconds=1)) for name in ("", "2026", "a b", "-a", "a" * 200, 7)]
    + [
        ("a", keep) for keep in (90, "1d", timedelta(), timedelta(days=-1), timedelta(days=10**6))
    ],
)
def test_a_bad_tag_is_refused(db, name, keep):
    with pytest.raises(chunkwise.InvalidInput):
        db.tag(name, keep)
    assert name not in [tag.name for tag in db.tags()]


def test_tags_from_the_command_line(shared_cluster, numbers, tmp_path):
    command = shared_cluster.command
    command("tag", "typed", "--keep", "90d")
    assert "already a tag" in command("tag", "typed", check=False).stderr
    numbers.write([{"n": 3}])
    (tmp_path / "job.py").write_text("def total(rs):\n    return sum(r.n for r in rs)\n")
    run = command("run", f"{tmp_path}/job.py:total", "--table", numbers.name, "--snapshot", "typed")
    assert run.stdout == "3\n"
    assert "typed" in [tag["name"] for tag in json.loads(command("tags", "--json").stdout)]
    command("untag", "typed")
    assert "typed" not in command("tags").stdout
    assert "no tag" in command("untag", "typed", check=False).stderr


def test_readers_make_tags_and_only_owners_and_administrators_remove_them(
    shared_cluster, db, numbers
):
    with chunkwise.connect(shared_cluster.folder, token=db.users.add("tagger")) as theirs:
        with pytest.raises(chunkwise.Denied):
            theirs.tag("theirs")
        db.users.grant("tagger", "read", numbers.name)
        theirs.tag("theirs")
        db.tag("ours")
        with pytest.raises(chunkwise.Denied):
            theirs.untag("ours")
    db.untag("theirs")
    db.untag("ours")
    assert [(event.action, event.status) for event in db.audit(user="tagger")] == [
        ("DELETE /v1/tags/ours", 403),
        ("POST /v1/tags", 200),
        ("POST /v1/tags", 403),
    ]


def read_for_ever(records, other):
    while True:
        for table in records, other:
            if not [r.text for r in table]:
                return


@pytest.mark.parametrize("kind", ["of one table", "old"])
def test_a_job_at_a_tags_number_keeps_its_snapshot(start_cluster, kind):
    cluster = start_cluster(1, **QUICK | {"snapshot_retention": "4s"})
    db = cluster.connect()
    notes, other, clock = (db.create_table(name, COLUMNS, "id") for name in ("notes", "b", "c"))
    for table in notes, other:
        table.write(rows(1, range(10)))
    with chunkwise.connect(cluster.folder, token=db.users.add("bob")) as bob:
        db.users.grant("bob", "read", "notes")
        tag = (db if kind == "old" else bob).tag("mine")
    job = notes.submit(read_for_ever, {"other": other}, snapshot=tag.snapshot)
    other.write(rows(2, range(10)))
    if kind == "old":
        pass_retention(db, clock)
    db.untag("mine")
    db.tag("timer", keep=timedelta(seconds=6))
    wait_until(lambda: clock.delete([-1]) and not db.tags())
    assert other.get(0, snapshot=tag.snapshot).text == "version 1 of 0"
    assert db.jobs()[0]["state"] == "running"
    assert other.purge(timeout=60) == []
    with pytest.raises(chunkwise.SnapshotExpired):
        job.result()
