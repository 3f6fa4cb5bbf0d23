"""A stream's reader does not put erased records back on the disks."""

import json
import threading
import time
from contextlib import closing

from detached import follower
from local_cluster import wait_until
from test_erasing import files_with
from test_http import Api
from test_purge_faults import QUICK, folder_of
from test_streams import Stream, scripted  # noqa: F401


def test_a_reader_that_another_has_overtaken_stores_nothing(start_cluster, scripted):  # noqa: F811
    cluster = start_cluster(heartbeat_interval="250ms", **QUICK | {"replace_after": "10min"})
    addresses = [node["address"] for node in cluster.nodes]
    people = cluster.connect().create_table("people", {"name": "str"}, "name")
    stream, log = Stream(cluster, people), scripted.partitions[0]

    def reader(node):
        with closing((api := Api(cluster, node)).connection):
            streams = json.loads(api.send("GET", "/v1/streams")[1]).get("streams")
        return streams[0]["partitions"][0]["node"] if streams else None

    follower(cluster)
    stream.add(scripted)
    first = addresses.index(wait_until(lambda: reader(0)))
    cluster.pause(first)
    wait_until(lambda: reader((first + 1) % 3) in set(addresses) - {addresses[first]})
    cluster.resume(first)
    log.append({"name": "ann"})
    stream.reach(1)
    time.sleep(1)  # For the first reader's node to be trusted again.

    # A new leader gives the partition back to that node, and the second reads on for seconds.
    leader = addresses.index(wait_until(lambda: cluster.status()["log"]["leader"]))
    fetchers, erased = set(), threading.Event()
    scripted.before = lambda request: request == "fetch" and fetchers.add(threading.get_ident())
    wait_until(lambda: fetchers)
    time.sleep(0.3)
    scripted.before = lambda request: threading.get_ident() in fetchers and erased.wait(8)
    time.sleep(0.1)
    log.append({"name": "zoe_gone"})
    cluster.pause(leader)
    time.sleep(0.9)
    cluster.resume(leader)
    wait_until(lambda: people.get("zoe_gone"))
    people.delete(prefix="zoe_gone")
    away = people.purge()
    erased.set()
    time.sleep(0.5)
    for node, address in enumerate(addresses):
        assert address in away or not files_with(folder_of(cluster, node), "zoe_gone")

    log.append({"name": "tom"})
    stream.reach(3)
    assert [record.name for record in people.scan()] == ["ann", "tom"]


def test_a_stream_from_a_slow_broker_goes_on_between_purges(start_cluster, scripted):  # noqa: F811
    cluster = start_cluster()
    numbers = cluster.connect().create_table("numbers", {"n": "int"}, "n")
    stream, log = Stream(cluster, numbers), scripted.partitions[0]
    log.append({"n": 0})
    stream.add(scripted)
    stream.reach(1)
    scripted.before = lambda request: time.sleep(1.5)
    for n in range(1, 9):
        numbers.delete([-1])
        numbers.purge()
        log.append({"n": n})
    assert len(numbers) > 2


def test_a_purge_names_what_it_does_not_reach(start_cluster, scripted, capsys):  # noqa: F811
    db = (cluster := start_cluster(1)).connect()
    people, other = (db.create_table(name, {"name": "str"}, "name") for name in ("people", "other"))
    names = [{"name": name} for name in ("ann", "mia", "zoe")]
    assert Api(cluster).post("/v1/tables/people/presplit?ranges=3", names) == {"ranges": 3}
    people.write(names)
    scripted.partitions[0].append(b"bad")
    (stream := Stream(cluster, people)).add(scripted, "--rejects=bad")
    stream.reach(1)
    stream.command("remove")
    people.delete(prefix="zoe")
    notes = cluster.command("purge", "people").stderr
    assert "bad has rejected messages" in notes and "zoe" in notes and "mia" not in notes
    people.purge()
    assert "rejects: ['bad']" in capsys.readouterr().err
    assert cluster.command("purge", other.name).stderr == ""
