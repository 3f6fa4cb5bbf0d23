"""The runbooks of recovery.md, as they are printed, while clients write, on a cluster with a past.

RUNBOOK_SEED gives other writes."""

import dataclasses
import itertools
import os
import random
import shutil
import threading
import time

import pytest
from local_cluster import wait_until
from operated_cluster import OperatedCluster, printed

import chunkwise

KEYS = 600
WRITERS = 3
COLUMNS = {"id": "int", "value": "int"}
SEED = int(os.environ.get("RUNBOOK_SEED", 1))


@dataclasses.dataclass
class Change:
    value: int | None
    sent: float
    is_acknowledged: bool = False


class Clients:
    """Each writes and deletes keys of its own, one batch at a time. Half of the keys rest."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.values = itertools.count(1)
        self.history = {key: [Change(0, 0, True)] for key in range(KEYS)}
        self.batches = 0
        self.threads = []

    def start(self):
        self.is_stopping = False
        for number in range(WRITERS):
            arguments = [self.cluster.connect(), number]
            self.threads.append(threading.Thread(target=self.write, args=arguments, daemon=True))
            self.threads[-1].start()

    def write(self, db, number):
        draw = random.Random(f"{SEED} {number} {len(self.threads)} {self.batches}")
        with db:
            table = db.table("t")
            while not self.is_stopping:
                keys = draw.sample(range(2 * number, KEYS, 2 * WRITERS), draw.choice([1, 5]))
                change = Change(next(self.values) if draw.random() < 0.7 else None, time.time())
                for key in keys:
                    self.history[key].append(change)
                try:
                    if change.value:
                        table.write([{"id": key, "value": change.value} for key in keys], timeout=5)
                    else:
                        table.delete(keys, timeout=5)
                    change.is_acknowledged = True
                    self.batches += 1
                except chunkwise.Unavailable:
                    for key in keys:
                        self.history[key].pop()
                except chunkwise.OutcomeUnknown:
                    pass
                time.sleep(0.02)

    def go_on(self):
        wanted = self.batches + 30
        wait_until(lambda: self.batches >= wanted, what="more writes")

    def stop(self):
        assert all(thread.is_alive() for thread in self.threads)
        self.is_stopping = True
        while self.threads:
            self.threads.pop().join()

    def check(self, backed_up=0.0, lost=0.0):
        """A key whose last change was sent before the loss may be as it was at the backup, or at
        any time since. Any other is as that change left it."""
        self.stop()
        with self.cluster.connect() as db:
            found = {record.id: record.value for record in db.table("t").scan()}
        for key, changes in self.history.items():
            sure = [place for place, change in enumerate(changes) if change.is_acknowledged]
            if changes[sure[-1]].sent < lost:
                # The last that was sent before the backup may have committed after it.
                sure = [place for place in sure if changes[place].sent < backed_up][-2:][:1]
            unknown = [change for change in changes if not change.is_acknowledged]
            allowed = [change.value for change in changes[sure[-1] :] + unknown]
            assert found.get(key) in allowed, f"key {key}: {changes}"
            self.history[key] = [*unknown, Change(found.get(key), 0, True)]
        self.start()


@pytest.fixture
def cluster(tmp_path):
    made = OperatedCluster(tmp_path, 9)
    yield made
    made.close()


def take_the_votes_of_two_seeds(cluster):
    cluster.power_off(1, 2)
    wait_until(lambda: len(voters := cluster.voters()) == 5 and not voters & {1, 2})
    cluster.start(1, 2)
    cluster.settle()


def replace_a_machine(cluster, old, new):
    cluster.power_off(old)
    shutil.rmtree(cluster.disk(old))
    cluster.start(new)
    if new != old:
        assert printed("Replacing a disk or a machine", 2) == ["drain"]
        cluster.drain(old)
    cluster.settle()


def lose_every_range(cluster, clients, place):
    backed_up = time.time()
    cluster.run(f"backup {place} --table t")
    clients.go_on()
    nodes = list(cluster.running)
    cluster.power_off(*nodes)
    for node in nodes:
        shutil.rmtree(cluster.data(node) / "segments", ignore_errors=True)
    lost = time.time()
    cluster.start(*nodes)
    wait_until(lambda: cluster.status().get("ranges_lost") and cluster.voters())
    wait_until(lambda: all(node["up"] for node in cluster.status()["nodes"]))
    [listing] = printed("Lost ranges", 1)
    wait_until(lambda: "No copy in reach" in cluster.run(listing, check=False, TABLE="t"))
    while "Every range of t has a copy" not in cluster.run(listing, check=False, TABLE="t"):
        said = cluster.run(f"{listing} --accept-loss", check=False, TABLE="t")
        assert "Emptied" not in said or "Kept" in said
    clients.go_on()
    for line in printed("Lost ranges", 4):
        cluster.run(line, TABLE="t", PLACE=place)
    clients.check(backed_up, lost)
    cluster.settle()


def lose_two_logs_in_a_power_cut(cluster):
    emptied, other, late = sorted(cluster.voters() - {0})[:3]
    nodes = list(cluster.running)
    cluster.power_off(*nodes)
    shutil.rmtree(cluster.data(emptied))
    # Two whole disks could be the only ones with the last batch.
    for log in cluster.data(other).glob("commit-log*"):
        log.unlink()
    cluster.start(*set(nodes) - {late})
    named = f"{cluster.addresses[late]} does not answer, and may have more of the log"
    wait_until(lambda: named in cluster.run("status", check=False))
    [trust] = printed("The commit log waits", 5)
    assert cluster.addresses[late] in cluster.run(trust, check=False)
    cluster.start(late)
    wait_until(lambda: cluster.status().get("log", {}).get("silent") == [])
    said = cluster.run(trust)
    assert "The commit log serves" in said and "lost" not in said
    cluster.settle()


def restore_the_whole_cluster(cluster, clients, place):
    clients.check()
    clients.stop()
    with cluster.connect() as old:
        table = old.table("t")
        found = {record.id: record.value for record in table.scan()}
        cluster.run(f"backup {place}")
        for node in list(cluster.running):
            cluster.power_off(node)
            shutil.rmtree(cluster.disk(node))
        cluster.make_credentials()
        cluster.start(0, 1, 2, founder=0)
        cluster.settle()
        [restore] = printed("Restoring a whole cluster", 4)
        cluster.run(restore, PLACE=place)
        with pytest.raises(chunkwise.Unavailable):
            table.write([{"id": -1, "value": -1}], timeout=1)
    with cluster.connect() as db:
        assert {record.id: record.value for record in db.table("t").scan()} == found


def test_no_runbook_undoes_what_clients_were_told(cluster, tmp_path):
    cluster.start(*range(5), founder=0)
    cluster.settle()
    cluster.start(5, 6, 7)
    cluster.settle()
    with cluster.connect() as db:
        table = db.create_table("t", COLUMNS, "id")
        table.presplit([{"id": key} for key in range(KEYS)], total_bytes=1 << 29)
        table.load([{"id": key, "value": 0} for key in range(KEYS)])
    clients = Clients(cluster)
    clients.start()

    take_the_votes_of_two_seeds(cluster)
    clients.check()
    lose_every_range(cluster, clients, tmp_path / "first")

    cluster.run("tag before")
    with cluster.connect() as db:
        tagged = [(record.id, record.value) for record in db.table("t").scan(snapshot="before")]
    replace_a_machine(cluster, 0, 0)
    replace_a_machine(cluster, 3, 8)
    lose_two_logs_in_a_power_cut(cluster)
    clients.go_on()
    clients.check()
    with cluster.connect() as db:
        assert [(each.id, each.value) for each in db.table("t").scan(snapshot="before")] == tagged

    lose_every_range(cluster, clients, tmp_path / "second")
    restore_the_whole_cluster(cluster, clients, tmp_path / "third")
