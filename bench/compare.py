"""Measures a local cluster and its peers in turn, on the same cores and records."""

import argparse
import contextlib
import os
import random
import signal
import sys
import time
from collections import defaultdict
from collections.abc import Mapping
from pathlib import Path

import chunkwise
from peers.remote import DEFAULT_ENVIRONMENT, MixResult, Peer, install
from rig import cold, scorecard, small_table
from rig.checking import check, choose_checked
from rig.dataset import Dataset
from rig.ingest import Ingest, WriteLog
from rig.processes import cluster_cpu_seconds
from rig.scorecard import US, Rounds
from rig.target import Target
from rig.traffic import JOBS, Mix, Run, draw_params, fixed_shares, run_job
from rig.users import Turns, Users, add_users_option, describe_users
from run import RECORDS_PER_SECOND_PER_NODE, positive

PEERS = {"duck": "DuckDB", "native": "C++", "spark": "PySpark"}
PARTS = ["small", "cold", "alone", "mix", "ingest"]
NOT_IN_SQL = "unusual_amounts"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("./dev compare", description=__doc__)
    add = parser.add_argument
    add("--records", type=positive, default=64_000_000, help="the table's size (64e6)")
    add("--seed", type=int, default=random.randrange(10**6), help="of data and jobs (random)")
    add("--nodes", type=positive, default=3, help="node processes (3)")
    add("--peers", nargs="*", choices=PEERS, default=["duck", "native"], help="(duck native)")
    add("--parts", nargs="+", choices=PARTS, default=PARTS, help="what to measure (all)")
    add("--jobs", nargs="+", choices=JOBS, default=list(JOBS), metavar="JOB", help="only these")
    add("--rounds", type=positive, default=3, help="turns that each system takes (3)")
    add("--repeats", type=positive, default=5, help="runs of a job alone in each turn (5)")
    add("--warmups", type=int, default=5, help="runs before those, for every worker's sake (5)")
    add("--seconds", type=positive, default=20, help="how long the mix runs in each turn (20)")
    add("--clients", type=positive, default=40, help="jobs in flight (40)")
    add_users_option(parser)
    add("--check", type=int, default=1, metavar="N", help="answers to check for each job (1)")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a cluster setting")
    add("--dir", type=Path, help="keep the cluster here; with one --seed, it is loaded only once")
    add("--environment", type=Path, default=DEFAULT_ENVIRONMENT, help="the peers' packages")
    return parser.parse_args()


class Comparison:
    def __init__(
        self, options: argparse.Namespace, db: chunkwise.Database, peers: Mapping[str, Peer]
    ) -> None:
        assert db.folder is not None
        self.options = options
        self.dataset = Dataset(options.records, options.seed)
        self.target = Target(db.folder, table=f"txns_{options.records}_{options.seed}")
        self.peers = peers
        self.runs: list[Run] = []
        self.log = WriteLog(0, [])
        self.disagreements: list[str] = []
        if self.target.table not in (table.name for table in db.tables()):
            self.dataset.load(db, self.target.table)
        self.table = db.table(self.target.table)
        self.users = Users.enrol(self.target, options.users)

    def time_alone(self, turns: Turns) -> None:
        timings: dict[str, dict[str, Rounds]] = defaultdict(lambda: defaultdict(list))
        cpu_ns = defaultdict(list)
        for turn in range(self.options.rounds):
            for job in self.options.jobs:
                ours, cpu_seconds = self._our_turn(turns, job, turn)
                timings[job][US].append(ours)
                cpu_ns[job].append(cpu_seconds * 1e9 / len(ours) / self.dataset.records)
                for name, peer in self.peers.items():
                    if job in peer.jobs:
                        timings[job][name].append(self._peer_turn(name, ours))
        scorecard.print_alone(timings, cpu_ns)

    def time_cold(self, turns: Turns) -> None:
        rng = random.Random(self.dataset.seed)
        cold.measure(
            self.target.folder,
            self.dataset.records,
            self.options.rounds,
            lambda job: self._run(turns, job, rng),
        )

    def _run(self, turns: Turns, job: str, rng: random.Random) -> Run:
        self.runs.append(run_job(next(turns), job, draw_params(job, rng, self.dataset)))
        return self.runs[-1]

    def _our_turn(self, turns: Turns, job: str, turn: int) -> tuple[list[Run], float]:
        rng = random.Random(f"{self.dataset.seed} {job} {turn}")

        for _ in range(self.options.warmups):
            self._run(turns, job, rng)
        before = cluster_cpu_seconds(self.target.folder)
        runs = [self._run(turns, job, rng) for _ in range(self.options.repeats)]
        return runs, cluster_cpu_seconds(self.target.folder) - before

    def _peer_turn(self, name: str, ours: list[Run]) -> list[Run]:
        peer = self.peers[name]
        peer.run(ours[0].job, ours[0].params)  # It warms up in one run.
        theirs = [peer.run(run.job, run.params) for run in ours]
        for our, their in zip(ours, theirs):
            if our.error is None and not scorecard.agree(our.value, their.value):
                self.disagreements.append(f"{name} differs on {our.job}(**{our.params})")
        return theirs

    def time_mix(self) -> None:
        options = self.options
        jobs = fixed_shares(job for job in options.jobs if job != NOT_IN_SQL)
        results = defaultdict(list)
        for _ in range(options.rounds if "mix" in options.parts else 0):
            results[US].append(self._our_mix(jobs))
            if duck := self.peers.get("DuckDB"):
                results["DuckDB"].append(duck.mix(jobs, options.clients, options.seconds))
        if "ingest" in options.parts:  # Last, as it changes the table.
            rate = RECORDS_PER_SECOND_PER_NODE * options.nodes
            with Ingest(self.table, self.dataset, rate) as ingest:
                results[f"{US}, ingest on"] = [self._our_mix(jobs) for _ in range(options.rounds)]
            self.log = ingest.log
        scorecard.print_mix(
            {name: [turn.jobs_per_second for turn in turns] for name, turns in results.items()},
            {name: [turn.p99() for turn in turns] for name, turns in results.items()},
            {
                name: [turn.p99(only_interactive=True) for turn in turns]
                for name, turns in results.items()
            },
            f"{options.clients} clients, {describe_users(options.users)}",
        )

    def _our_mix(self, shares: dict[str, float]) -> MixResult:
        clients, seconds = self.options.clients, self.options.seconds
        mix = Mix(self.users, self.dataset, shares, clients, seconds)
        runs, start = mix.run()
        self.runs += runs
        return MixResult.of(runs, start, seconds)

    def check(self) -> bool:
        for disagreement in self.disagreements:
            print(f"WRONG: {disagreement}")
        checked = choose_checked(self.runs, self.options.check, self.dataset.seed)
        is_right = check(self.dataset, self.log, self.runs, checked, self.options.users)
        return is_right and not self.disagreements


def main() -> int:
    options = parse_options()
    if options.dir and "ingest" in options.parts:
        sys.exit("ingest would change the kept table; with --dir, leave it out of --parts")
    dataset = Dataset(options.records, options.seed)
    cores = len(os.sched_getaffinity(0))
    print(f"{dataset.records:,} records, seed {dataset.seed}, {options.nodes} nodes, {cores} cores")
    settings = dict(setting.partition("=")[::2] for setting in options.set)
    with contextlib.ExitStack() as stack:
        db = stack.enter_context(chunkwise.local(options.nodes, options.dir, **settings))
        small_is_right = "small" not in options.parts or small_table.measure(db, options.seed)
        peers = {}
        for module in options.peers:
            install(options.environment)
            peers[PEERS[module]] = stack.enter_context(Peer(module, options.environment, dataset))
        started = time.monotonic()
        comparison = Comparison(options, db, peers)
        print(f"the table was ready in {time.monotonic() - started:.0f} s", flush=True)
        for part, measure in ("cold", comparison.time_cold), ("alone", comparison.time_alone):
            if part in options.parts:
                with comparison.users.turns() as turns:
                    measure(turns)
        if {"mix", "ingest"} & set(options.parts):
            comparison.time_mix()
    return 0 if comparison.check() and small_is_right else 1


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    sys.exit(main())
