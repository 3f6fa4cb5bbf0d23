"""What a trickle of writes costs jobs, on local nodes with one core and its share of data each.

Needs a core for each node, and one or two for the clients.
"""

import argparse
import os
import sys
import time
from pathlib import Path

import psutil

import chunkwise
from rig.checking import check, choose_checked
from rig.dataset import Dataset
from rig.ingest import Ingest
from rig.processes import cluster_processes, cpu_seconds_with_ended_children, family_of, nodes_of
from rig.target import Target
from rig.traffic import JOBS, Mix, Run, fixed_shares, is_interactive
from rig.users import Users, add_users_option

RECORDS_PER_NODE = 1_250_000
RECORDS_PER_SECOND_PER_NODE = 250
MIX = list(filter(is_interactive, JOBS))


def pin(folder: Path) -> None:
    """Processes that the nodes start later inherit it."""
    cores = sorted(os.sched_getaffinity(0))
    nodes = nodes_of(folder)
    for node, core in zip(nodes, cores):
        for pid in family_of(node["pid"]):
            for thread in psutil.Process(pid).threads():
                os.sched_setaffinity(thread.id, {core})
    os.sched_setaffinity(0, cores[len(nodes) :])


def processor_seconds(folder: Path) -> float:
    return sum(map(cpu_seconds_with_ended_children, cluster_processes(folder)))


def measure(name: str, mix: Mix, nodes: int) -> list[Run]:
    before = processor_seconds(mix.users.target.folder)
    runs, start = mix.run()
    spent = processor_seconds(mix.users.target.folder) - before
    assert not any(run.error for run in runs), [run.error for run in runs if run.error][0]
    waits = sorted(run.seconds for run in runs)
    print(
        f"{name:<10} {len(runs) / (max(run.finished for run in runs) - start):6.1f} jobs a second,"
        f" p99 {1000 * waits[len(waits) * 99 // 100]:5.0f} ms;"
        f" {1000 * spent / len(runs) / nodes:5.2f} ms of processor time for each job and node",
        flush=True,
    )
    return runs


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--seconds", type=float, default=10, help="of each measurement")
    parser.add_argument("--spells", type=int, default=3, help="measurements while writes go on")
    parser.add_argument("--seed", type=int, default=int(time.time()) % 10**6)
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=MIX)
    parser.add_argument("--check", type=int, default=1, help="answers to check for each job")
    add_users_option(parser)
    options = parser.parse_args()
    dataset = Dataset(options.nodes * RECORDS_PER_NODE, options.seed)
    with chunkwise.local(options.nodes, workers=1, cpu_threads=2) as db:
        assert db.folder is not None
        table, _ = dataset.load(db)
        users = Users.enrol(Target(db.folder), options.users)
        cores = os.sched_getaffinity(0)
        pin(db.folder)
        mix = Mix(users, dataset, fixed_shares(options.jobs), 40, options.seconds)
        measure("warming up", mix, options.nodes)
        runs = measure("no writes", mix, options.nodes)
        with Ingest(table, dataset, options.nodes * RECORDS_PER_SECOND_PER_NODE) as ingest:
            for _ in range(options.spells):
                runs += measure("writes", mix, options.nodes)
    os.sched_setaffinity(0, cores)
    checked = choose_checked(runs, options.check, options.seed)
    return 0 if check(dataset, ingest.log, runs, checked, options.users) else 1


if __name__ == "__main__":
    sys.exit(main())
