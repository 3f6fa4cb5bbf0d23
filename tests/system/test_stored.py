"""Folders that earlier builds wrote give the answers that they gave then."""

import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest
from ledgers import probe
from stored_cluster import at_the_addresses, expected_records

import chunkwise

FOLDERS = sorted((Path(__file__).parent / "stored").iterdir())
stored_folders = pytest.mark.parametrize("stored", FOLDERS, ids=lambda folder: folder.name)


def spend(payments):
    totals = {}
    for p in payments:
        if not p.declined:
            totals[p.account] = totals.get(p.account, 0.0) + p.usd
    return totals


def scanned(table):
    return [dict(record.items()) for record in table.scan()]


@stored_folders
def test_a_stored_cluster_opens_with_its_records_users_and_audit_record(stored, tmp_path):
    expected = [each | {"label": each.get("label")} for each in expected_records()]
    with at_the_addresses(shutil.copytree(stored / "cluster", tmp_path / "cluster")) as cluster:
        cluster.up()
        token = (stored / "reader.token").read_text()
        with chunkwise.connect(cluster.folder, token=token) as db:
            table = db.table("payments")
            assert repr(scanned(table)) == repr(expected)
            assert table.run(spend) == spend(SimpleNamespace(**each) for each in expected)
            with pytest.raises(chunkwise.Denied):
                table.write(expected[:1])
        assert "POST /v1/users/reader/grant" in cluster.command("audit").stdout
        cluster.connect().table("payments").delete([(expected[0]["account"], expected[0]["n"])])
        assert cluster.connect().table("payments").run(len) == len(expected) - 1
        # A node that could not read its own files would quietly copy a peer's.
        assert probe(cluster, "cluster.replica_replaced") == 0


@stored_folders
def test_a_stored_backup_is_restored(stored, start_cluster):
    cluster = start_cluster(1)
    cluster.command("restore", stored / "backup")
    assert repr(scanned(cluster.connect().table("payments"))) == repr(expected_records([]))
