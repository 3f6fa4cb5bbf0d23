"""Loads fresh data into a cluster, runs the job mix with ingest, and checks the answers."""

import argparse
import contextlib
import random
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import chunkwise
from rig import report
from rig.alone import time_alone, time_cpython
from rig.checking import check, choose_checked
from rig.dataset import Dataset
from rig.ingest import Ingest, WriteLog
from rig.target import Target
from rig.traffic import JOBS, Mix, Run, fixed_shares
from rig.users import Users, add_users_option, describe_users

RECORDS_PER_SECOND_PER_NODE = 250


def positive(text: str) -> int:
    """Also reads 10e6."""
    if (number := int(float(text))) < 1:
        raise argparse.ArgumentTypeError("it must be at least 1")
    return number


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("./dev bench", description=__doc__)
    add = parser.add_argument
    add("--records", type=positive, default=10_000_000, help="the table's size (10e6)")
    add("--seconds", type=positive, default=30, help="how long the mix runs (30)")
    add("--seed", type=int, default=random.randrange(10**6), help="of data and jobs (random)")
    add("--nodes", type=positive, default=5, help="node processes (5)")
    add("--clients", type=positive, default=40, help="jobs in flight (40)")
    add_users_option(parser)
    add("--arrivals", type=float, metavar="RATE", help="random arrivals a second, not back to back")
    add("--ingest", type=float, metavar="RATE", help="records written a second (250 a node)")
    add("--jobs", nargs="+", choices=JOBS, default=list(JOBS), metavar="JOB", help="only these")
    add("--alone", action="store_true", help="time each job by itself, against CPython")
    add("--repeats", type=positive, default=3, help="the least runs of each job when alone (3)")
    add("--check", type=int, default=1, metavar="N", help="answers to check for each job (1)")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a cluster setting")
    add("--dir", type=Path, help="a new folder for the cluster, which is then kept (temporary)")
    add("--address", action="append", help="HOST:PORT of a running cluster, in place of a new one")
    add("--credentials", type=Path, metavar="DIR", help="the folder with its token and ca.pem")
    add("--table", default="txns", help="the table to create; it must not exist (txns)")
    add("--events", type=Path, metavar="CSV", help="write every job and write to this file")
    options = parser.parse_args()
    if bool(options.address) != bool(options.credentials):
        parser.error("--address and --credentials go together")
    if options.address and (options.alone or options.set or options.dir):
        parser.error("--alone, --set and --dir are for a local cluster")
    return options


@contextlib.contextmanager
def cluster(options: argparse.Namespace) -> Iterator[Target]:
    if options.address:
        yield Target(options.credentials, ",".join(options.address).split(","), options.table)
        return
    settings = dict(setting.partition("=")[::2] for setting in options.set)
    with chunkwise.local(options.nodes, options.dir, **settings) as db:
        assert db.folder is not None
        yield Target(db.folder, table=options.table)


def run_mix(options: argparse.Namespace, dataset: Dataset, users: Users) -> list[Run]:
    mix = Mix(
        users,
        dataset,
        fixed_shares(options.jobs),
        options.clients,
        options.seconds,
        options.arrivals,
    )
    crowd = f"{mix.clients} clients and {describe_users(options.users)}"
    print(f"running the mix for {mix.seconds} s with {crowd}", flush=True)
    runs, start = mix.run()
    report.print_mix(runs, start, mix.seconds)
    return runs


def run_alone(options: argparse.Namespace, dataset: Dataset, users: Users) -> list[Run]:
    cpython = time_cpython(dataset.seed, dataset.records, options.jobs)
    with users.turns() as turns:
        timings = {
            job: time_alone(turns, users.target.folder, dataset, job, options.repeats, cpython[job])
            for job in options.jobs
        }
    report.print_alone(timings)
    return [run for timing in timings.values() for run in (timing.first, *timing.runs)]


def measure(options: argparse.Namespace, dataset: Dataset) -> tuple[list[Run], WriteLog]:
    with cluster(options) as target, target.connect() as db:
        nodes = len(db.status()["nodes"])
        print(f"{dataset.records:,} records, seed {dataset.seed}, {nodes} nodes", flush=True)
        started = time.monotonic()
        table, _ = dataset.load(db, target.table)
        seconds = time.monotonic() - started
        print(f"loaded in {seconds:.1f} s: {dataset.records / seconds:,.0f} records a second")

        users = Users.enrol(target, options.users)
        rate = RECORDS_PER_SECOND_PER_NODE * nodes if options.ingest is None else options.ingest
        started = time.monotonic()
        with Ingest(table, dataset, rate) as ingest:
            runs = (run_alone if options.alone else run_mix)(options, dataset, users)
        report.print_ingest(ingest, time.monotonic() - started)
    if options.events:
        report.write_events(options.events, runs, ingest)
    return runs, ingest.log


def main() -> int:
    options = parse_options()
    dataset = Dataset(options.records, options.seed)
    runs, log = measure(options, dataset)
    checked = choose_checked(runs, options.check, dataset.seed)
    return 0 if check(dataset, log, runs, checked, options.users) else 1


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    try:
        sys.exit(main())
    except chunkwise.Error as error:
        sys.exit(f"{type(error).__name__}: {error}")
