"""A save at a tag that is older than all leases undoes no change, and others do not stop it."""

import pytest
from local_cluster import wait_until
from test_erasing import files_with
from test_tags import COLUMNS, pass_retention, rows

import chunkwise

SAVED = chunkwise.Source("def f(t, keys): return {key: 'saved' for key in keys}", "f")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, snapshot_retention="3s", flush_interval="200ms", node_memory_bytes="1G")


def save(table, *keys):
    options = {"to": table.name, "mode": "append", "columns": list(COLUMNS), "snapshot": "old"}
    return table.save(SAVED, {"keys": list(keys)}, **options)


def test_only_a_change_to_its_own_keys_refuses_it(cluster):
    db = cluster.connect()
    names = "written", "deleted", "by_prefix"
    written, deleted, by_prefix = tables = [db.create_table(n, COLUMNS, "id") for n in names]
    for table in tables:
        table.write(rows(1, range(10)))
    db.tag("old")
    for table in tables:
        table.write(rows(1, [1, 11, 14]))
        table.load(rows(2, [2, 12]))
        table.update(rows(2, [3]))
    deleted.delete([4, 14])
    for key in 4, 14:
        by_prefix.delete(prefix=key)
    witness = db.create_table("witness", COLUMNS, "id")  # Too small to be compressed.
    witness.write([{"id": 100, "text": "overwritten"}])
    segments = cluster.folder / cluster.nodes[0]["dir"] / "segments"
    wait_until(lambda: files_with(segments, "overwritten"))

    def are_merged():
        for table in *tables, witness:
            table.write(rows(3, range(100, 200)))
        return not files_with(segments, "overwritten")

    wait_until(are_merged)
    pass_retention(db, deleted)
    for table in tables:
        for key in [1, 2, 3] + ([11, 12] if table is written else [4]):
            with pytest.raises(chunkwise.InvalidInput, match=rf"record \({key}\)"):
                save(table, 0, key)
        if table is not written:
            with pytest.raises(chunkwise.SnapshotExpired, match="bring a deleted record back"):
                save(table, 0, 14)
        assert save(table, 0, 9) == 2
    assert save(written, 5, 50) == 2


def test_a_purge_that_spares_a_young_tag_refuses_only_what_it_may_hide(start_cluster):
    db = start_cluster(1, snapshot_retention="10min", node_memory_bytes="1G").connect()
    filled, empty = (db.create_table(name, COLUMNS, "id") for name in ("filled", "empty"))
    filled.write(rows(1, range(10)))
    db.tag("old")
    empty.write(rows(1, [9]))
    filled.purge()
    for table in filled, empty:
        table.write(rows(1, [14]))
        table.delete([9, 14])
    empty.purge()
    assert save(filled, 0, 50) == 2
    for key in 9, 14:
        with pytest.raises(chunkwise.InvalidInput, match=rf"record \({key}\)"):
            save(filled, key)
    with pytest.raises(chunkwise.SnapshotExpired):
        save(empty, 14)


@pytest.mark.known_issue("promise-400", raises=chunkwise.SnapshotExpired)
def test_a_new_key_is_saved_though_another_was_deleted(cluster):
    db = cluster.connect()
    table = db.create_table("t", COLUMNS, "id")
    table.write(rows(1, range(10)))
    db.tag("old")
    table.delete([0])
    pass_retention(db, table)
    assert save(table, 50) == 1
