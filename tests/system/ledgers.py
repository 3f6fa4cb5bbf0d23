"""A small table of (account, n, amount) with a model of its contents, and jobs that notice any
record that is missing, repeated or out of order."""

import threading
from collections import namedtuple
from contextlib import closing, contextmanager

from local_cluster import wait_until

from chunkwise.database import Database
from chunkwise.transport import Transport

Entry = namedtuple("Entry", "account n amount")

# Keeps ranges as a test has cut them.
FIXED_RANGES = {"range_bytes": "1T", "spread_bytes": "1T", "merge_after": "1h"}
# Every round goes to all holders, however fast the machine is, and none is passed over for being
# starved of the processor.
SHARED_ROUNDS = {"least_piece_time": "1us", "silence_limit": "2s"}


def audit(entries):
    count, total, odd = 0, 0, []
    for e in entries:
        count += 1
        total += e.amount * e.n
        if e.amount % 101 == 0:
            odd.append((e.account, e.n))
    return count, total, odd


def slow_audit(entries, effort=0, never=-1):
    """Its answer does not depend on the effort."""
    total, odd = 0.0, []
    for e in entries:
        x = e.amount
        for _ in range(effort):
            x = (x * 31 + 7) % 1_000_003
        total += e.amount / 7
        if e.amount % 101 == 0 or x == never:
            odd.append((e.account, e.n))
    return total, odd


def audit_in_order(entries):
    digest = 0
    for e in entries:
        digest = hash((digest, e.account, e.n, e.amount))
    return digest


def transport_to(cluster, node):
    return Transport(lambda: [cluster.nodes[node]["address"]], cluster.token, None)


def connect_through(cluster, node):
    """A client that knows of no other node."""
    return Database(transport_to(cluster, node))


def probe(cluster, name, nodes=None):
    """How often a rare path has run, on `nodes` or on all that are running."""
    total = 0
    for node in filter(cluster.is_running, nodes or range(cluster.size)):
        with closing(transport_to(cluster, node)) as transport:
            total += transport.get_json("/v1/node")["probes"].get(name, 0)
    return total


def submit_stalled(cluster, table, function=slow_audit, params={"effort": 100}):
    """Returns a job that has a piece stuck on each node, until that node is released."""
    nodes = range(cluster.size)
    before = [probe(cluster, "jobs.piece_overran", [node]) for node in nodes]
    cluster.stall(*nodes)
    job = table.submit(function, params, timeout=120)
    for node in nodes:
        wait_until(
            lambda: probe(cluster, "jobs.piece_overran", [node]) > before[node] or job.done(),
            what=f"a piece on node {node}",
        )
    return job


def wait_for_path(cluster, name, before, shares_stay, node=0):
    """Unless `shares_stay`, the share may have been asked of others for being stuck instead."""

    def was_taken():
        was_stuck = not shares_stay and probe(cluster, "jobs.hedged_stuck", [0])
        return was_stuck or probe(cluster, name, [node]) > before

    wait_until(was_taken, what=name)


def range_count(db):
    return db.status()["tables"][0]["ranges"]


class Ledger:
    def __init__(self, db, accounts, ranges):
        self.table = db.create_table(
            "ledger", dict.fromkeys(Entry._fields, "int"), key=("account", "n")
        )
        self._writes = []
        sample = [{"account": i * accounts // ranges, "n": 0} for i in range(ranges)]
        if ranges > 1:
            assert self.table.presplit(sample, total_bytes=1 << 60) == ranges

    def write(self, keys, how="write"):
        version = len(self._writes)
        entries = [Entry(a, n, (a * 7919 + n * 104_729 + version) % 10_007) for a, n in keys]
        snapshot = getattr(self.table, how)([entry._asdict() for entry in entries]).snapshot
        self._writes.append((snapshot, entries))
        return snapshot

    def fill(self, accounts, per_account):
        return self.write((a, n) for a in accounts for n in range(per_account))

    def load(self, accounts, per_account):
        return self.write(((a, n) for a in accounts for n in range(per_account)), "load")

    def entries(self, snapshot):
        latest = {e[:2]: e for epoch, batch in self._writes if epoch <= snapshot for e in batch}
        return sorted(latest.values())

    def check(self, job, function=audit, **params):
        """Returns the receipt of the job's one pass, once its answer has proved right."""
        assert job.result() == function(self.entries(job.receipt["snapshot"]), **params)
        return job.receipt["passes"][0]

    def run(self, function=audit, **params):
        return self.check(self.table.submit(function, params), function, **params)

    def warm(self, cluster):
        """Afterwards every node has a worker, and knows what `slow_audit` costs."""
        wait_until(lambda: self.run(slow_audit, effort=100)["nodes"] == cluster.size, what="warmth")

    @contextmanager
    def writing(self, next_keys):
        """Writes batches from another thread. Check jobs afterwards, when all are in the model."""
        stop, failures = threading.Event(), []

        def write_until_stopped():
            try:
                while not stop.wait(0.02):
                    self.write(next_keys())
            except Exception as error:
                failures.append(error)

        thread = threading.Thread(target=write_until_stopped)
        thread.start()
        try:
            yield
        finally:
            stop.set()
            thread.join()
            assert not failures
