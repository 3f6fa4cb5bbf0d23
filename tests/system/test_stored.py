"""Folders that earlier builds wrote give the answers that they gave then."""

import json
import re
import shutil
import struct
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import pytest
import stored_placement
from ledgers import probe
from local_cluster import wait_until
from stored_cluster import at_the_addresses, expected_records
from test_backups_after_purges import checksum
from test_http import Api

import chunkwise

FOLDERS = sorted((Path(__file__).parent / "stored").iterdir())
ENCRYPTED = [folder for folder in FOLDERS if (folder / "encrypted-backup").exists()]
PLACEMENTS = sorted((Path(__file__).parent / "stored_placements").iterdir())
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


@pytest.mark.parametrize("age", ["&first_tried_after=1", ""])
def test_a_retry_of_a_write_that_0_4_made_is_not_applied_again(tmp_path, age):
    stored = Path(__file__).parent / "stored/0.4/cluster"
    with at_the_addresses(shutil.copytree(stored, tmp_path / "cluster")) as cluster:
        cluster.up()
        table = cluster.connect().table("payments")
        # In the log, a batch is its table, its writer and its sequence.
        batch = re.escape(bytes.fromhex(table.id)[::-1]) + rb"([^\0]{8}[^\0]\0{7})"
        log = (stored / "node1/commit-log").read_bytes()
        writer, sequence = struct.unpack("<QQ", re.findall(batch, log)[-1])
        query = f"writer={writer}&sequence={sequence}{age}"
        key = {name: expected_records()[0][name] for name in table.key}
        with closing((api := Api(cluster)).connection):
            api.post(f"/v1/tables/payments/delete?{query}", [key])
        assert len(table) == len(expected_records())


def test_a_load_that_0_4_committed_is_not_applied_again(tmp_path):
    stored = Path(__file__).parent / "stored/0.4/cluster"
    with at_the_addresses(shutil.copytree(stored, tmp_path / "cluster")) as cluster:
        cluster.up()
        log = (stored / "node1/commit-log").read_bytes()
        (load,) = struct.unpack("<Q", re.findall(rb"(?s)StagePage\.2 (.{8})", log)[0])
        path, newest = "/v1/tables/payments", cluster.status()["epoch"]
        with closing((api := Api(cluster)).connection):
            record = api.post(f"{path}/scan", {"limit": 1})["rows"]
            refusal = api.send("POST", f"{path}/stage?load={load}&page=0", record)[1]
            assert "already been committed" in str(refusal)
            assert api.post(f"{path}/commit?load={load}&pages=1")["snapshot"] < newest


@stored_folders
def test_a_stored_backup_is_restored(stored, start_cluster):
    cluster = start_cluster(1)
    cluster.command("restore", stored / "backup")
    assert repr(scanned(cluster.connect().table("payments"))) == repr(expected_records([]))


@pytest.mark.parametrize("stored", ENCRYPTED, ids=lambda folder: folder.name)
def test_a_stored_encrypted_backup_is_restored(stored, start_cluster):
    cluster = start_cluster(1)
    cluster.command("restore", stored / "encrypted-backup", "--key-file", stored / "backup.key")
    assert repr(scanned(cluster.connect().table("payments"))) == repr(expected_records([]))


@pytest.mark.parametrize("stored", PLACEMENTS, ids=lambda folder: folder.name)
def test_replaying_a_stored_log_leaves_every_range_with_its_holders(stored, tmp_path):
    def segments(folder):
        return sorted(each.relative_to(folder) for each in folder.glob("node*/segments/*"))

    log = (stored / "node1/commit-log").read_bytes()
    assert log.count(b"CreateTable") >= len(stored_placement.TABLES) and b"PresplitTable" in log
    folder = shutil.copytree(stored, tmp_path / "cluster")
    with at_the_addresses(folder, stored_placement.ADDRESSES) as cluster:
        # Nothing is to be merged or repaired meanwhile.
        cluster.settings = stored_placement.SETTINGS | {"merge_after": "1h", "replace_after": "1h"}
        cluster.up()
        db = cluster.connect()
        for name, ids in stored_placement.TABLES.items():
            assert [record.id for record in db.table(name).scan()] == list(ids)
        wait_until(lambda: cluster.status()["ranges_short_of_copies"] == 0, what="three copies")
        assert segments(folder) == segments(stored)


def test_a_table_from_a_backup_of_0_4_counts_for_its_maker(start_cluster):
    """Release 0.4 saved one empty table, `own`, that the user ann had made."""
    cluster = start_cluster(1, node_memory_bytes="256M")
    cluster.command("restore", Path(__file__).parent / "stored_backups/0.4-a-users-table")
    with closing((api := Api(cluster)).connection):
        assert [table["creator"] for table in api.post("/v1/backup")["tables"]] == ["ann"]


@pytest.mark.parametrize("owner", ["bob", ""])
def test_an_old_table_with_two_administrators_needs_its_owner(start_cluster, tmp_path, owner):
    place = shutil.copytree(Path(__file__).parent / "stored/0.3/backup", tmp_path / "backup")
    sealed = json.loads((place / "backup.json").read_text())
    sealed["contents"]["users"] += [
        {"name": name, "admin": False, "rights": {"payments": "admin"}} for name in ("ann", "bob")
    ]
    contents = json.dumps(sealed["contents"], separators=(",", ":"), ensure_ascii=False)
    sealed["checksum"] = checksum(contents.encode())
    (place / "backup.json").write_text(json.dumps(sealed))
    cluster = start_cluster(1, node_memory_bytes="256M")
    assert "which of ann, bob made" in cluster.command("restore", place, check=False).stderr
    for wrong in "payments", "payments=cy", "refunds=bob", "payments==bob":
        refusal = cluster.command("restore", place, "--owner", wrong, check=False)
        assert "--owner takes TABLE=USER" in refusal.stderr
    both = "--owner=payments=ann", "--owner=payments=bob"
    assert "two users" in cluster.command("restore", place, *both, check=False).stderr
    assert cluster.connect().tables() == []
    cluster.command("restore", place, "--owner", f"payments={owner}")
    with closing((api := Api(cluster)).connection):
        assert [table["creator"] for table in api.post("/v1/backup")["tables"]] == [owner]
