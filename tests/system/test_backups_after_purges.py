"""What a purge has erased leaves a place with the backups from before it."""

import ctypes
import json
import subprocess
from contextlib import closing, contextmanager

import pytest
from test_backups import added_by, check_restore, make_table
from test_http import Api


def checksum(data):
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype = ctypes.c_uint64
    return f"{xxh3(data, ctypes.c_size_t(len(data))):016x}"


@contextmanager
def editing_listing(place):
    """The lines of the newest backup's listing. It keeps its name."""
    catalog = json.loads((place / "catalog.json").read_text())
    file = catalog["contents"]["backups"][-1]["listing"]
    lines = subprocess.check_output(["zstd", "-dc", place / file[0]]).splitlines()
    yield lines
    text = b"\n".join(lines)
    data = subprocess.check_output(["zstd", "-c", f"--stream-size={len(text)}"], input=text)
    (place / file[0]).write_bytes(data)
    file[1:3] = checksum(data), len(data)
    catalog["checksum"] = checksum(json.dumps(catalog["contents"], separators=",:").encode())
    (place / "catalog.json").write_text(json.dumps(catalog))


def describe_as_0_4_does(cluster, place):
    """Its listing has the nodes' newest description of the table, over the old layers."""
    with closing((api := Api(cluster)).connection):
        (table,) = api.post("/v1/backup")["tables"]
    with editing_listing(place) as lines:
        lines[1] = json.dumps(json.loads(lines[1]) | {"table": table}).encode()


@pytest.mark.parametrize("then", ["nothing", "made anew", "saved by 0.4"])
def test_a_backup_after_a_purge_shares_no_file_with_earlier_ones(start_cluster, tmp_path, then):
    cluster = start_cluster(1)
    table = make_table(cluster.connect(), ranges=1)
    place = tmp_path / "backups"
    cluster.command("backup", place)
    old = {*place.glob("*.zst"), *place.glob("*.keys")}
    table.delete([(7, 0)])
    table.purge()
    if then == "made anew":
        cluster.connect().drop_table("t")
        make_table(cluster.connect(), ranges=1).delete([(7, 0)])
    if then == "saved by 0.4":
        describe_as_0_4_does(cluster, place)
    whole = added_by(cluster.command("backup", place))
    assert added_by(cluster.command("backup", place)) < whole / 10
    cluster.command("backups", "remove", place, "1")
    assert old and old.isdisjoint(place.iterdir())
    check_restore(cluster, place)
