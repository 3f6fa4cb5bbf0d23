"""Breaks down what a job costs on a table so small that reading it is free.

    python3 bench/fixed_costs.py --batch batch4 --users 1

One client runs the jobs in turn, with fresh parameters. See docs/internals/benchmark.md.
"""

import argparse
import contextlib
import random
import signal
import statistics
import sys
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path

import chunkwise
from chunkwise.job import Job
from rig.checking import check
from rig.dataset import Dataset
from rig.ingest import WriteLog
from rig.processes import family_of, nodes_of, processor_clock
from rig.report import print_table
from rig.target import Target
from rig.traffic import Run, draw_params, function_of, is_interactive
from rig.users import Users, add_users_option
from run import positive
from wide import catalog

TIDYING_SECONDS = 0.01  # What a driver does after its answer counts too.
WAITS = ["wait", "packing", "in node", "in passes"]
SPENT = ["client", "nodes", "driver", "others", "cluster"]

Costs = dict[str, float]  # Seconds, by the names above.


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    catalog.add_options(parser)
    add_users_option(parser)
    add("--nodes", type=positive, default=3, help="node processes (3)")
    add("--records", type=positive, default=2000, help="in all (2000)")
    add("--seed", type=int, default=1, help="of data and parameters (1)")
    add("--runs", type=positive, default=7, help="of each job, after one on each node (7)")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a cluster setting")
    return parser.parse_args()


def clocks(nodes: Sequence[int]) -> Counter[int]:
    """By process. One that ends takes the time of its last job with it."""
    found: Counter[int] = Counter()
    for pid in (pid for node in nodes for pid in family_of(node)):
        with contextlib.suppress(OSError):
            found[pid] = round(processor_clock(pid) * 1e9)
    return found


def measure(table: chunkwise.Table, run: Run, nodes: Sequence[int]) -> Costs:
    """As `Table.run`, which does not give the receipt."""
    before = clocks(nodes)
    started, own = time.monotonic(), time.process_time()
    job = Job.prepare(table._transport, table._path, function_of(run.job), run.params)
    packed = time.monotonic()
    try:
        run.value = job.run()
    except Exception as error:
        run.error = f"{type(error).__name__}: {error}"
    run.seconds, own = time.monotonic() - started, time.process_time() - own
    time.sleep(TIDYING_SECONDS)
    spent = clocks(nodes) - before
    receipt = run.receipt = job.receipt or {}
    driver = receipt.get("serial", {}).get("driver_nanoseconds", 0) / 1e9
    in_nodes = sum(spent[pid] for pid in nodes) / 1e9
    return {
        "wait": run.seconds,
        "packing": packed - started,
        "in node": receipt.get("seconds", {}).get("total", 0),
        "in passes": sum(each["seconds"] for each in run.passes),
        "client": own,
        "nodes": in_nodes,
        "driver": driver,
        "others": spent.total() / 1e9 - in_nodes - driver,
        "cluster": spent.total() / 1e9,
    }


def summary(costs: Sequence[Costs], average: str = "median") -> Costs:
    return {name: getattr(statistics, average)([c[name] for c in costs]) for name in costs[0]}


def print_costs(costs: Mapping[str, list[Costs]], warming: int) -> None:
    usual = {job: summary(own[warming:]) for job, own in costs.items()}
    first = [own[0] for own in costs.values()]
    rows = dict(sorted(usual.items(), key=lambda item: item[1]["wait"]))
    for name, some in ("job", list(usual.values())), ("first run", first):
        rows |= {f"{average} {name}": summary(some, average) for average in ("median", "mean")}
    print_table(
        ["ms", *WAITS, *(f"cpu: {name}" for name in SPENT)],
        [
            [name, *(f"{row[part] * 1e3:.2f}" for part in WAITS + SPENT)]
            for name, row in rows.items()
        ],
    )


def main() -> int:
    options = parse_options()
    jobs = list(filter(is_interactive, catalog.select(options.batch, options.jobs, options.score)))
    dataset = Dataset(options.records, options.seed, kind="payments")
    settings = dict(setting.partition("=")[::2] for setting in options.set)
    rng = random.Random(options.seed)
    costs: dict[str, list[Costs]] = {job: [] for job in jobs}
    runs = []
    with chunkwise.local(options.nodes, None, **settings) as db:
        assert isinstance(db.folder, Path)
        dataset.load(db)
        nodes = [node["pid"] for node in nodes_of(db.folder)]
        with Users.enrol(Target(db.folder), options.users).turns() as turns:
            # An analyst's job comes between others', so no job runs twice in a row.
            for job in jobs * (options.nodes + options.runs):
                runs.append(Run(job, draw_params(job, rng, dataset)))
                costs[job].append(measure(next(turns), runs[-1], nodes))
    print_costs(costs, options.nodes)
    last = [run for run in runs[-len(jobs) :] if not run.error]
    return 0 if check(dataset, WriteLog(0, []), runs, last, options.users) else 1


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    sys.exit(main())
