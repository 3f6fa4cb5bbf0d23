"""How much longer jobs and writes wait when one node is killed or paused, for each kind of node."""

import argparse
import contextlib
import itertools
import os
import random
import signal
import sys
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from operator import itemgetter
from pathlib import Path

import chunkwise
from chunkwise.command import run_program
from chunkwise.transport import Transport
from rig.checking import check
from rig.dataset import Dataset
from rig.ingest import Ingest
from rig.processes import nodes_of
from rig.target import Target
from rig.traffic import Run, draw_params, run_job
from rig.users import Turns, Users, add_users_option

JOBS = (
    "amount_histogram",
    "most_declined_merchants",
    "riskiest",
    "velocity",
    "unusual_amounts",
    "reach",
)
# The seconds that losing each kind of node may add to a wait.
TARGETS = {"data": 1.0, "contact": 1.0, "relay": 1.0, "leader": 2.0}
ACTIONS = ("kill", "pause")
SETTLE_SECONDS = 2.0
MOST_JOBS_IN_FLIGHT = 256


@dataclass(frozen=True)
class Fault:
    """Times are on the monotonic clock."""

    action: str
    role: str
    calm_from: float
    began: float
    ended: float


class Nodes:
    """A local cluster's processes. Clients talk to all of them but one, the plain data node."""

    def __init__(self, db: chunkwise.Database) -> None:
        assert db.folder is not None
        self._db = db
        self._folder: Path = db.folder
        self._data_node = self._plain_nodes()[0]

    def connect(self, token: str) -> chunkwise.Database:
        contacts = [address for address in self._processes() if address != self._data_node]
        return chunkwise.Database(Transport(lambda: contacts, token, None))

    def find(self, role: str) -> str:
        return {
            "data": self._data_node,
            "contact": self._plain_nodes()[-1],
            "relay": self._relays()[0],
            "leader": str(self._db.status()["log"]["leader"]),
        }[role]

    @contextlib.contextmanager
    def without(self, address: str, action: str) -> Iterator[None]:
        process = self._processes()[address]
        os.kill(process, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
        try:
            yield
        finally:
            if action == "kill":
                run_program("up", "--dir", self._folder)
            else:
                os.kill(process, signal.SIGCONT)

    def _processes(self) -> dict[str, int]:
        nodes = nodes_of(self._folder)
        return {node["address"]: node["pid"] for node in nodes}

    def _relays(self) -> list[str]:
        """A cell's relay is its newest node."""
        nodes = sorted(self._db.status()["nodes"], key=itemgetter("id"))
        return list({node["cell"]: node["address"] for node in nodes}.values())

    def _plain_nodes(self) -> list[str]:
        status = self._db.status()
        special = {*status["log"]["voters"], *self._relays()}
        return [
            n["address"] for n in status["nodes"] if n["ranges"] and n["address"] not in special
        ]


@contextlib.contextmanager
def steady_jobs(turns: Turns, dataset: Dataset, rate: float) -> Iterator[list[Run]]:
    """Submits the jobs in turn, however slow the answers are. The list is filled at the end."""
    runs: list[Run] = []
    submitted: list[Future[Run]] = []
    stopping = threading.Event()

    def submit_until_stopped() -> None:
        rng, start = random.Random(dataset.seed), time.monotonic()
        for number, job in enumerate(itertools.cycle(JOBS)):
            due = start + number / rate
            if stopping.wait(due - time.monotonic()):
                return
            params = draw_params(job, rng, dataset)
            submitted.append(pool.submit(run_job, next(turns), job, params, due))

    with ThreadPoolExecutor(MOST_JOBS_IN_FLIGHT) as pool:
        submitter = pool.submit(submit_until_stopped)
        try:
            yield runs
        finally:
            stopping.set()
            submitter.result()
    runs += [run.result() for run in submitted]


def warm_up(turns: Turns, dataset: Dataset, nodes: int) -> None:
    """Has the nodes that the clients use compile every job."""
    for job in JOBS:
        params = draw_params(job, random.Random(dataset.seed), dataset)
        with ThreadPoolExecutor(4) as pool:
            for _ in range(nodes):
                pool.submit(run_job, next(turns), job, params)


def inject(nodes: Nodes, action: str, role: str, seconds: float) -> Fault:
    time.sleep(SETTLE_SECONDS)
    calm_from = time.monotonic()
    time.sleep(seconds)
    with nodes.without(nodes.find(role), action):
        began = time.monotonic()
        time.sleep(seconds)
        return Fault(action, role, calm_from, began, time.monotonic())


def worst_waits(fault: Fault, spans: Iterable[tuple[float, float]]) -> tuple[float, float]:
    """The longest wait that ended before the fault, and the longest that overlapped it."""
    before = after = 0.0
    for due, finished in spans:
        if fault.calm_from <= due and finished < fault.began:
            before = max(before, finished - due)
        elif due < fault.ended and finished >= fault.began:
            after = max(after, finished - due)
    return before, after


def report(faults: list[Fault], runs: list[Run], ingest: Ingest) -> None:
    jobs = [(run.finished - run.seconds, run.finished) for run in runs]
    writes = [(write.due, write.acknowledged) for write in ingest.writes]
    print("worst wait (s)   job: before  after  write: before  after   added  target")
    for fault in faults:
        job, write = worst_waits(fault, jobs), worst_waits(fault, writes)
        added, target = max(job[1] - job[0], write[1] - write[0]), TARGETS[fault.role]
        print(
            f"{fault.action:<6}{fault.role:<8}{job[0]:14.2f}{job[1]:7.2f}{write[0]:15.2f}"
            f"{write[1]:7.2f}{added:8.2f}{target:8.0f}{'  MISSED' if added > target else ''}"
        )
    print(f"load average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--nodes", type=int, default=32, help="node processes, each with one worker (32)")
    add("--cell-size", type=int, default=32, help="nodes in a cell (32)")
    add("--records", type=int, default=500_000, help="the table's size (500000)")
    add("--seed", type=int, default=1, help="of data and jobs (1)")
    add("--rate", type=float, default=15, help="jobs a second (15)")
    add_users_option(parser)
    add("--ingest", type=float, default=1000, help="records written a second (1000)")
    add("--seconds", type=float, default=4, help="of calm before each fault, and of the fault (4)")
    add("--roles", nargs="+", choices=TARGETS, default=list(TARGETS), help="only these nodes")
    add("--actions", nargs="+", choices=ACTIONS, default=ACTIONS, help="only these faults")
    options = parser.parse_args()
    if options.nodes < 10:
        parser.error("it takes 10 nodes to have some that neither vote nor relay")
    return options


def main() -> int:
    options = parse_options()
    dataset = Dataset(options.records, options.seed)
    with chunkwise.local(options.nodes, workers=1, cell_size=options.cell_size) as db:
        dataset.load(db)
        assert db.folder is not None
        nodes, users = Nodes(db), Users.enrol(Target(db.folder), options.users)
        with nodes.connect(users.target.token) as writers, users.turns(nodes.connect) as turns:
            warm_up(turns, dataset, options.nodes)
            with (
                Ingest(writers.table("txns"), dataset, options.ingest) as ingest,
                steady_jobs(turns, dataset, options.rate) as runs,
            ):
                faults = [
                    inject(nodes, action, role, options.seconds)
                    for action in options.actions
                    for role in options.roles
                ]
    report(faults, runs, ingest)

    answered = sorted((run for run in runs if not run.error), key=lambda run: run.seconds)
    slowest = list({run.job: run for run in answered}.values())
    return 0 if check(dataset, ingest.log, runs, slowest, options.users) else 1


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    sys.exit(main())
