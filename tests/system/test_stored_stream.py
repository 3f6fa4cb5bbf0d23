"""A stream of 0.4, whose log says nothing of when it began or last caught up.

With that release's program, this wrote the folder. Its secret and token guard nothing.

    PYTHONPATH=python:bench python3 tests/system/test_stored_stream.py
"""

import shutil
import tempfile
from contextlib import closing
from pathlib import Path

import pytest
from scripted_broker import ScriptedBroker
from stored_cluster import at_the_addresses, prepare, write_cluster_file
from test_stream_doubts import catch_up, commit, new_stream
from test_streams import Stream

STORED = Path(__file__).parent / "stored_streams/0.4"
ADDRESSES = ["127.0.8.31:2500"]
# The record dates the stream, which is thus never behind for long.
YEAR_2200 = 7_258_118_400_000


def broker_with_one_record():
    broker = ScriptedBroker("127.0.8.31", 2600)
    broker.settings = None
    broker.partitions[0].append({"n": 0}, at=YEAR_2200)
    return closing(broker)


@pytest.mark.parametrize("is_compacted", [True, False])
def test_a_stream_of_0_4_stops_where_compaction_has_overtaken_it(tmp_path, is_compacted):
    folder = shutil.copytree(STORED, tmp_path / "cluster")
    with at_the_addresses(folder, ADDRESSES) as cluster, broker_with_one_record() as broker:
        (log,) = broker.partitions
        log.append(... if is_compacted else {"n": 1})
        commit(log, 2, 3)
        cluster.up()
        stop = Stream(cluster, cluster.connect().table("t")).stop_before(log.end)
        assert "tombstones at the offsets 1 to 1" in str(stop) if is_compacted else stop is None


if __name__ == "__main__":
    with at_the_addresses(tempfile.mkdtemp(), ADDRESSES) as old, broker_with_one_record() as kafka:
        prepare(old, ADDRESSES)
        old.up()
        catch_up(new_stream(old), kafka)
        old.kill_all()
        ignored = shutil.ignore_patterns("*.log", "*.key", "audit", "reserve")
        shutil.copytree(old.folder, STORED, ignore=ignored)
    write_cluster_file(STORED, True, ADDRESSES)
