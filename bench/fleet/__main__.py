"""The command line: python3 -m fleet COMMAND. See docs/internals/benchmark.md."""

import argparse
import contextlib
import multiprocessing
import sys
from collections.abc import Callable
from pathlib import Path

import chunkwise
from rig.dataset import Dataset
from rig.target import Target
from rig.users import add_users_option

from . import costs, load, logbook, report, tails, verify
from .drive import Driver
from .plan import Plan
from .tend import Tender

COMMANDS = {
    "create": "create the table and cut it into ranges",
    "stage": "make and stage one part of the table",
    "commit": "make the staged parts appear",
    "drive": "run one part of a plan's jobs and writes",
    "tend": "run beside the node at --address, noting its costs and injecting its faults",
    "report": "print the figures of a folder of logs",
    "plot": "draw a folder of logs, with matplotlib",
    "verify": "check answers in a folder of logs",
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("fleet", description=__doc__)
    subparsers = parser.add_subparsers(dest="command", required=True)
    commands = {name: subparsers.add_parser(name, help=text) for name, text in COMMANDS.items()}

    def add(names: str, flag: str, kind: type, text: str, default: object = None) -> None:
        for name in names.split():
            commands[name].add_argument(
                flag, type=kind, help=text, default=default, required=default is None
            )

    data, running = "create stage commit drive", "drive tend"
    add(f"{data} tend", "--address", str, "HOST:PORT,...")
    add(f"{data} tend", "--credentials", Path, "the folder with the token and ca.pem")
    add(data, "--table", str, "its name", "txns")
    add(data, "--kind", str, "`payments` for the wide set's mixes", "txns")
    add(data, "--records", int, "the table's size")
    add(data, "--seed", int, "of the table")
    add(data, "--hot-account", int, "0 leaves it out", 1)
    add(f"stage {running}", "--part", int, "this process's number, from 0")
    add(f"stage {running}", "--parts", int, "how many there are")
    add(running, "--plan", Path, "a file like those in plans/")
    add(running, "--start", float, "when it begins, in Unix time")
    add(f"{running} report plot verify", "--logs", Path, "the folder of logs")
    add("drive", "--nodes", int, "the cluster's size, by which write rates are multiplied")
    add("drive", "--first-batch", int, "for fresh records on a table that an earlier run wrote", 0)
    add_users_option(commands["drive"])
    add("tend", "--pid-file", Path, "holds the node's process id")
    add("tend", "--restart", str, "a shell command that starts the node and writes that file")
    add("tend", "--dir", Path, "the node's folder")
    add("tend", "--domain", int, "the number of its failure domain; a plan's faults hit 0", 1)
    add("report", "--phases", str, "NAME,... to show by job and by method", "")
    add("plot", "--to", Path, "the picture's file")
    add("verify", "--each", int, "answers of each job: so many at faults, and so many others", 1)
    add("verify", "--jobs", str, "NAME,... to check, or else all", "")
    return parser.parse_args()


def print_report(entries: logbook.Entries, detailed: list[str]) -> None:
    report.print_waits(entries)
    if entries["fault"]:
        report.print_faults(entries)
    costs.print_costs(entries)
    for number, phase in enumerate(report.phases_of(entries)):
        if phase.name in detailed:
            report.print_jobs(entries, phase)
            costs.print_methods(entries, number)
    costs.print_time(entries)
    if entries["traced"]:
        tails.print_tails(entries)
    report.print_hot_range(entries)
    report.print_failures(entries)


def tend(options: argparse.Namespace, target: Target) -> None:
    place = options.domain, options.part, options.parts
    tender = Tender(target.transport(), options.pid_file, options.restart, options.dir, *place)
    with contextlib.closing(logbook.Logbook(options.logs / f"node{options.part}")) as log:
        tender.run(Plan.read(options.plan, options.start), log)


def drive(options: argparse.Namespace, target: Target, dataset: Dataset) -> None:
    plan = Plan.read(options.plan, options.start)
    driver = Driver(target, dataset, plan, options.nodes, options.part, options.parts)

    def run(name: str, work: Callable[[logbook.Logbook, int], None], argument: int) -> None:
        with contextlib.closing(logbook.Logbook(options.logs / f"{name}{options.part}")) as log:
            work(log, argument)

    # Unpickling one large answer stops a process's other threads for seconds.
    writers = multiprocessing.get_context("fork").Process(
        target=run, args=("writers", driver.run_writers, options.first_batch), daemon=True
    )
    writers.start()
    run("clients", driver.run_jobs, options.users)
    writers.join()
    if writers.exitcode:
        raise SystemExit("its writers failed")


def use_table(options: argparse.Namespace) -> None:
    target = Target(options.credentials, options.address.split(","), options.table)
    dataset = Dataset(options.records, options.seed, bool(options.hot_account), kind=options.kind)
    if options.command == "create":
        with target.connect() as db:
            dataset.create(db, target.table)
    elif options.command == "stage":
        load.stage(target, dataset, options.part, options.parts)
    elif options.command == "commit":
        print(f"loaded at snapshot {load.commit(target, dataset)}")
    else:
        drive(options, target, dataset)


def main() -> int:
    options = parse_options()
    if options.command == "verify":
        return 0 if verify.verify(logbook.read(options.logs), options.each, options.jobs) else 1
    if options.command == "report":
        print_report(logbook.read(options.logs), options.phases.split(","))
    elif options.command == "plot":
        from .plots import plot  # The machines under test need not have matplotlib.

        plot(logbook.read(options.logs), options.to)
    elif options.command == "tend":
        tend(options, Target(options.credentials, [options.address]))
    else:
        use_table(options)
    return 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except chunkwise.Error as error:
        sys.exit(f"{type(error).__name__}: {error}")
