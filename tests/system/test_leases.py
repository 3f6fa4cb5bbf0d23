"""An old snapshot is kept of all tables that its reader may read, and of no others."""

import pytest
from ledgers import connect_through
from local_cluster import wait_until
from test_audit_bounds import ENDLESS, new_user
from test_erasing import files_with
from test_tag_numbers import let_time_pass
from test_tags import COLUMNS, has_expired, pass_retention, rows, texts

import chunkwise

QUICK = dict(snapshot_retention="4s", flush_interval="200ms", node_memory_bytes="1G")


def texts_of(version):
    return [row["text"] for row in rows(version)]


def test_a_job_keeps_its_snapshot_of_the_tables_that_its_user_may_read(start_cluster):
    cluster = start_cluster(1, **QUICK)
    db, bob = connect_through(cluster, 0), new_user(cluster, "bob")
    own = bob.create_table("own", COLUMNS, "id")
    shared, private = (db.create_table(name, COLUMNS, "id") for name in ("shared", "private"))
    db.users.grant("bob", "read", "shared")
    private.write([{"id": 0, "text": "overwritten"}])
    own.write(rows(1))
    shared.write(rows(1))
    job = own.submit(ENDLESS)
    old = next(each.snapshot for each in bob.jobs())
    segments = cluster.folder / cluster.nodes[0]["dir"] / "segments"
    wait_until(lambda: files_with(segments, "overwritten"))

    def has_freed_the_disk():
        for table in own, shared, private:
            table.write(rows(2, range(4000)))
        return not files_with(segments, "overwritten")

    wait_until(has_freed_the_disk)
    pass_retention(db, private)
    assert has_expired(private, old)
    late = bob.table("shared").submit(texts, {"other": own}, snapshot=old)
    assert late.result() == (texts_of(1), 3000)
    assert [record.text for record in own.scan(snapshot=old)] == texts_of(1)
    assert [record.text for record in shared.scan(snapshot=old)] == texts_of(1)
    db.users.grant("bob", "read", "private")
    with pytest.raises(chunkwise.SnapshotExpired):
        own.submit(texts, {"other": bob.table("private")}, snapshot=old).result()
    job.cancel()


def test_the_tag_of_one_who_reads_fewer_tables_does_not_replace_a_lease(start_cluster):
    cluster = start_cluster(1, **QUICK)
    db, bob = connect_through(cluster, 0), new_user(cluster, "bob")
    bob.create_table("own", COLUMNS, "id").write(rows(1))
    private = db.create_table("private", COLUMNS, "id")
    private.write(rows(1))
    first = private.submit(ENDLESS)  # So that the number is still young on a busy machine.
    old = bob.tag("bobs").snapshot
    job = db.table("own").submit(ENDLESS, snapshot=old)
    first.cancel()
    private.write(rows(2))
    let_time_pass(db, private, 10)
    assert [record.text for record in private.scan(snapshot=old)] == texts_of(1)
    job.cancel()


def test_reads_by_a_tags_name_keep_no_other_table(start_cluster):
    cluster = start_cluster(1, **QUICK)
    db, bob = connect_through(cluster, 0), new_user(cluster, "bob")
    bob.create_table("own", COLUMNS, "id").write(rows(1))
    own, private = db.table("own"), db.create_table("private", COLUMNS, "id")
    private.write(rows(1))
    first = private.submit(ENDLESS)  # So that the number is still young on a busy machine.
    old = bob.tag("bobs").snapshot
    assert own.get(0, snapshot="bobs")
    first.cancel()
    wait_until(
        lambda: own.get(0, snapshot="bobs")
        and private.delete([-1])
        and db.status()["oldest_snapshot"] > old
    )
    assert has_expired(private, old)
