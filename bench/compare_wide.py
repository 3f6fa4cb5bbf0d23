"""Measures a local cluster and DuckDB in turn on the wide set, on the same cores and records."""

import argparse
import contextlib
import os
import random
import signal
import sys
from collections import defaultdict
from pathlib import Path

import chunkwise
from peers.remote import DEFAULT_ENVIRONMENT, MixResult, Peer, install
from rig import coverage, wide_scorecard
from rig.checking import check
from rig.dataset import Dataset
from rig.ingest import WriteLog
from rig.processes import cluster_cpu_seconds
from rig.scorecard import US
from rig.target import Target
from rig.traffic import Mix, Run, draw_params, run_job
from rig.users import Turns, Users, add_users_option, describe_users
from rig.wide_scorecard import Alone
from run import positive
from wide import catalog
from wide.job import MIXES

PARTS = ["alone", *MIXES, "small_state"]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("./dev compare wide", description=__doc__)
    add = parser.add_argument
    add("--records", type=positive, default=20_000_000, help="the table's size (20e6)")
    add("--seed", type=int, default=random.randrange(10**6), help="of data and jobs (random)")
    add("--nodes", type=positive, default=3, help="node processes (3)")
    catalog.add_options(parser)
    add("--state", choices=["small", "large"], help="only jobs with such state")
    add("--parts", nargs="+", choices=PARTS, default=PARTS, help="(all)")
    add("--no-peer", action="store_true", help="leave DuckDB out")
    add("--rounds", type=positive, default=3, help="turns that each system takes (3)")
    add("--seconds", type=positive, default=30, help="how long a mix runs in each turn (30)")
    add("--clients", type=positive, default=40, help="jobs in flight (40)")
    add("--arrivals", type=float, metavar="RATE", help="random arrivals a second, not back to back")
    add_users_option(parser)
    add("--timeout", type=float, default=60, help="seconds after which a job fails (60)")
    add("--check", type=int, default=1, metavar="N", help="answers to check for each job (1)")
    add("--answers", type=Path, help="keep CPython's answers here, for later runs with one --seed")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a cluster setting")
    add("--dir", type=Path, help="keep the cluster here; with one --seed, it is loaded only once")
    add("--environment", type=Path, default=DEFAULT_ENVIRONMENT, help="the peers' packages")
    options = parser.parse_args()
    if options.arrivals and not options.no_peer:
        parser.error("--arrivals needs --no-peer")
    return options


class Comparison:
    def __init__(
        self,
        options: argparse.Namespace,
        dataset: Dataset,
        db: chunkwise.Database,
        duck: Peer | None,
    ) -> None:
        assert db.folder is not None
        self.options, self.dataset, self.duck = options, dataset, duck
        self.target = Target(db.folder, table=f"payments_{dataset.records}_{dataset.seed}")
        self.runs: list[Run] = []
        self.jobs = [
            name
            for name in catalog.select(options.batch, options.jobs, options.score)
            if options.state in (None, "large" if catalog.job_named(name).large_state else "small")
        ]
        if self.target.table not in (table.name for table in db.tables()):
            dataset.load(db, self.target.table)
        self.users = Users.enrol(self.target, options.users)

    def time_alone(self) -> None:
        with self.users.turns() as turns:
            timings = [self._time_job(turns, job) for job in self.jobs]
        wide_scorecard.print_alone(timings, self.dataset.records)
        last_runs = [timing.ours.runs[-1] for timing in timings]
        coverage.print_coverage(coverage.measure(last_runs, self.dataset))

    def _time_job(self, turns: Turns, job: str) -> Alone:
        """The first run compiles, and counts only if it fails."""
        rng = random.Random(f"{self.dataset.seed} {job}")
        timing = Alone(job)
        for turn in range(1 + self.options.rounds):
            params = draw_params(job, rng, self.dataset)
            before = cluster_cpu_seconds(self.target.folder)
            run = run_job(next(turns), job, params, timeout=self.options.timeout)
            self.runs.append(run)
            if turn > 0 or run.error:
                timing.ours.add(run, cluster_cpu_seconds(self.target.folder) - before)
            if self.duck and catalog.job_named(job).sql:
                before = self.duck.cpu_seconds()
                twin = self.duck.run(job, params)
                if turn > 0 or run.error:
                    timing.theirs.add(twin, self.duck.cpu_seconds() - before)
            if run.error:
                break
        return timing

    def time_mix(self, name: str) -> None:
        """`small_state` is the everyday mix without its jobs that have large state."""
        options = self.options
        jobs = [job for job in self.jobs if catalog.job_named(job).sql]
        if name == "small_state":
            jobs = [job for job in jobs if not catalog.job_named(job).large_state]
        shares = catalog.shares(jobs, "everyday" if name == "small_state" else name)
        results = defaultdict(list)
        for _ in range(options.rounds):
            mix = Mix(
                self.users,
                self.dataset,
                shares,
                options.clients,
                options.seconds,
                options.arrivals,
                options.timeout,
            )
            runs, start = mix.run()
            self.runs += runs
            results[US].append(MixResult.of(runs, start, options.seconds))
            if self.duck:
                results["DuckDB"].append(self.duck.mix(shares, options.clients, options.seconds))
        wide_scorecard.print_mix(f"the {name} mix, {describe_users(options.users)}", results)

    def check(self) -> bool:
        """The last answers of each job, which are a mix's where one ran."""
        checked = []
        for job in self.jobs if self.options.check else []:
            answered = [run for run in self.runs if run.job == job and run.error is None]
            checked += answered[-self.options.check :]
        users, kept = self.options.users, self.options.answers
        return check(self.dataset, WriteLog(0, []), self.runs, checked, users, kept)


def main() -> int:
    options = parse_options()
    dataset = Dataset(options.records, options.seed, kind="payments")
    cores = len(os.sched_getaffinity(0))
    print(f"{dataset.records:,} records, seed {dataset.seed}, {options.nodes} nodes, {cores} cores")
    settings = dict(setting.partition("=")[::2] for setting in options.set)
    with contextlib.ExitStack() as stack:
        db = stack.enter_context(chunkwise.local(options.nodes, options.dir, **settings))
        duck = None
        if not options.no_peer:
            install(options.environment)
            duck = stack.enter_context(Peer("wide_duck", options.environment, dataset))
        comparison = Comparison(options, dataset, db, duck)
        if "alone" in options.parts:
            comparison.time_alone()
        for mix in PARTS[1:]:
            if mix in options.parts:
                comparison.time_mix(mix)
    return 0 if comparison.check() else 1


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    sys.exit(main())
