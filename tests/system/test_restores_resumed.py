"""A restore goes on only from loads that hold the pages that it would have put in them."""

import json
import shutil
import subprocess
from contextlib import closing

import pytest
from faulty_link import FaultyLink
from ledgers import FIXED_RANGES
from test_backup_limits import post
from test_backups_after_purges import editing_listing

from chunkwise.command import find_program

RANGES = 100


def kill_after_first_load(cluster, place):
    address = cluster.nodes[0]["address"]
    with closing(FaultyLink(cluster, address)) as link:
        link.catch(b"/commit")
        line = [find_program(), "restore", place, f"--address={link.address}"]
        with subprocess.Popen([*line, "--credentials", cluster.folder]) as command:
            commit = link.caught()
            command.kill()
        commit.deliver(address)
        assert commit.reply().startswith(b"HTTP/1.1 200")


@pytest.mark.parametrize("then", ["in the same loads", "in one load"])
def test_a_restore_with_a_short_first_load_is_finished(start_cluster, tmp_path, then):
    """Release 0.4's command takes any 2,000 pages for one load, as this one does with `narrow`."""
    cluster = start_cluster(1, node_memory_bytes="1G", **FIXED_RANGES)
    db = cluster.connect()
    table = db.create_table("t", {"k": "str"}, "k")
    keys = [f"{n:05}" for n in range(RANGES * RANGES)]
    keys[RANGES] += "x" * 4000
    post(cluster, "/v1/tables/t/presplit", [[k] for k in keys[::RANGES]], ranges=RANGES)
    table.write([{"k": k} for k in keys])
    narrow, wide = tmp_path / "narrow", tmp_path / "wide"
    cluster.command("backup", narrow)
    db.drop_table("t")
    # One load cannot describe a part in every range, at such keys, for each of these pages.
    with editing_listing(shutil.copytree(narrow, wide)) as lines:
        span = {"from": "", "before": ""}
        lines[2:] = [json.dumps(json.loads(line) | span).encode() for line in lines[2:]]

    kill_after_first_load(cluster, wide)
    printed = cluster.command("restore", wide if then == "in the same loads" else narrow).stdout
    assert [record.k for record in db.table("t").scan()] == keys
    assert ("going on" in printed) == (then == "in the same loads")
