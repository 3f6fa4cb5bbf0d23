"""Counts what each job costs alone on two sizes of cluster, with the same records on each node.

    python3 bench/growth.py --batch batch4

Nothing is timed by the wall clock, so the nodes may share a few cores. See
docs/internals/benchmark.md.
"""

import argparse
import contextlib
import math
import random
import signal
import statistics
import sys
from collections.abc import Iterator, Mapping, Sequence
from operator import attrgetter
from pathlib import Path

import chunkwise
from rig.checking import check
from rig.counts import Counts, Meter
from rig.dataset import Dataset
from rig.ingest import WriteLog
from rig.report import print_table
from rig.target import Target
from rig.traffic import JOBS, Run, draw_params, fixed_shares, is_interactive
from run import positive
from wide import catalog

FULL_RECORDS_PER_NODE = 1_250_000
MOST_GROWTH = 1.5
COLUMNS = {
    "serial ms": "serial",
    "driver": "driver",
    "path": "path",
    "node": "node",
    "steps": "steps",
    "largest piece, ms": "piece",
    "its records": "piece_records",
    "messages a node": "messages",
    "kB a node": "kilobytes",
}

Pair = tuple[Counts, Counts]  # On the smaller cluster, and on the larger.


class EvenRandom(random.Random):
    """Takes one number for each choice, however wide. A job that draws one of the table's accounts
    then draws the same dates and limits after it on tables of both sizes."""

    def random(self) -> float:  # Random makes its integers of this, once a subclass has its own.
        return super().random()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    catalog.add_options(parser)
    add("--fixed", action="store_true", help="the fixed mix, in place of the wide set")
    add("--nodes", type=positive, nargs=2, default=[10, 40], help="node processes (10 40)")
    add("--records", type=positive, default=100_000, help="for each node (100000)")
    add("--seed", type=int, default=1, help="of data and parameters (1)")
    add("--runs", type=positive, default=3, help="after the first; the cheapest counts (3)")
    add("--timeout", type=float, default=120, help="seconds after which a job fails (120)")
    add("--methods", action="store_true", help="show each job's messages by method too")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a cluster setting")
    add("--dir", type=Path, help="keep the clusters and CPython's answers here, for later runs")
    options = parser.parse_args()
    if options.fixed and (options.score or set(options.jobs) - set(JOBS)):
        parser.error(f"--fixed has only these jobs: {', '.join(JOBS)}")
    return options


def settings_for(options: argparse.Namespace) -> dict[str, object]:
    """Thresholds shrink with the table, so that jobs are planned as they are on a full node."""
    scale = options.records / FULL_RECORDS_PER_NODE
    return {
        "workers": 1,
        "cpu_threads": 2,
        "node_memory_bytes": "2G" if scale < 0.5 else "4G",
        "hold_above": math.ceil(32_000 * scale),
        "spread_bytes": max(64 << 10, int((4 << 20) * scale)),
        "least_piece_time": f"{math.ceil(500 * scale)}us",
        **dict(setting.partition("=")[::2] for setting in options.set),
    }


@contextlib.contextmanager
def loaded_cluster(nodes: int, dataset: Dataset, options: argparse.Namespace) -> Iterator[Target]:
    folder = options.dir / f"{nodes}-nodes" if options.dir else None
    with chunkwise.local(nodes, folder, **settings_for(options)) as db:
        assert db.folder is not None
        name = f"{dataset.kind}_{dataset.records}_{dataset.seed}"
        if name not in (table.name for table in db.tables()):
            dataset.load(db, name)
        yield Target(db.folder, table=name)


def count_job(
    job: str, meters: Mapping[Dataset, Meter], options: argparse.Namespace
) -> list[list[Counts]]:
    """Each cluster's runs. They take turns, so that a busy spell of the machine falls on both."""
    counts: list[list[Counts]] = [[], []]
    for _ in range(1 + options.runs):
        for own, (dataset, meter) in zip(counts, meters.items()):
            if not own or not own[-1].run.error:
                params = draw_params(job, EvenRandom(f"{options.seed} {job}"), dataset)
                own.append(meter.count(job, params, options.timeout))
    return counts


def cheapest(counts: Sequence[Counts]) -> Counts:
    """The first run compiles. A failure is always the last, and stands for all."""
    return counts[-1] if counts[-1].run.error else min(counts[1:], key=attrgetter("serial"))


def growth(pair: Pair, figure: str = "serial") -> float:
    if any(counts.run.error for counts in pair):
        return math.inf
    small, large = (float(getattr(counts, figure)) for counts in pair)
    return large / small if small else math.inf if large else 1.0


def print_jobs(pairs: Mapping[str, Pair], nodes: int) -> None:
    def cell(pair: Pair, figure: str) -> str:
        value, ratio = getattr(pair[1], figure), growth(pair, figure)
        if pair[1].run.error or math.isnan(value):
            return "failed" if pair[1].run.error else "-"
        return f"{value:,.{0 if value >= 100 or isinstance(value, int) else 1}f} x{ratio:.2f}"

    rows = [
        [job + "*" * (not is_interactive(job)), *(cell(pair, name) for name in COLUMNS.values())]
        for job, pair in sorted(pairs.items(), key=lambda item: -growth(item[1]))
    ]
    print_table([f"on {nodes} nodes, and growth (*: not interactive)", *COLUMNS], rows)


def print_methods(job: str, pair: Pair) -> None:
    def cells(counts: Counts, method: str) -> Iterator[str]:
        for by_node, unit in (counts.messages_by_node, 1), (counts.bytes_by_node, 1e3):
            sent = [node[method] / unit for node in by_node]
            yield f"{statistics.fmean(sent):,.1f} / {max(sent):,.1f}"

    methods = sorted({name for counts in pair for node in counts.bytes_by_node for name in node})
    sizes = [len(counts.bytes_by_node) for counts in pair]
    print_table(
        [f"{job}: mean / busiest node", *(f"{u}, {n}" for n in sizes for u in ("messages", "kB"))],
        [[method, *cells(pair[0], method), *cells(pair[1], method)] for method in methods],
    )


def print_summary(
    pairs: Mapping[str, Pair], shares: Mapping[str, float], nodes: Sequence[int]
) -> None:
    ratios = [growth(pair) for job, pair in pairs.items() if is_interactive(job)]
    if any(map(math.isnan, ratios)):
        print("this build's receipts do not have the serial work")
    elif ratios:
        flat, table = sum(ratio <= MOST_GROWTH for ratio in ratios), nodes[1] / nodes[0]
        print(
            f"{flat} of {len(ratios)} interactive jobs ({flat / len(ratios):.0%}) have serial work "
            f"that grows at most {MOST_GROWTH} times from {nodes[0]} to {nodes[1]} nodes; "
            f"{sum(ratio > table for ratio in ratios)} fail or grow faster than the table"
        )
    for side, count in enumerate(nodes if shares else ()):
        sent = statistics.fmean([pairs[job][side].kilobytes for job in shares], [*shares.values()])
        print(f"the everyday mix sends {sent:,.1f} kB a node for each job on {count} nodes")


def main() -> int:
    options = parse_options()
    if options.nodes[0] >= options.nodes[1]:
        sys.exit("--nodes takes the smaller size first")
    if options.fixed:
        kind, jobs = "txns", options.jobs or list(JOBS)
        shares = fixed_shares(jobs)
    else:
        kind, jobs = "payments", catalog.select(options.batch, options.jobs, options.score)
        shares = catalog.shares(jobs, "everyday")
    datasets = [Dataset(n * options.records, options.seed, kind=kind) for n in options.nodes]
    print(f"{options.records:,} records a node, seed {options.seed}", flush=True)
    with contextlib.ExitStack() as stack:
        targets = [
            stack.enter_context(loaded_cluster(nodes, dataset, options))
            for nodes, dataset in zip(options.nodes, datasets)
        ]
        meters = [stack.enter_context(contextlib.closing(Meter(target))) for target in targets]
        counts = {job: count_job(job, dict(zip(datasets, meters)), options) for job in jobs}
    pairs = {job: (cheapest(small), cheapest(large)) for job, (small, large) in counts.items()}
    for job in jobs if options.methods else ():
        print_methods(job, pairs[job])
    print_jobs(pairs, options.nodes[1])
    print_summary(pairs, shares, options.nodes)

    is_right = True
    kept = options.dir / "answers" if options.dir else None
    for side, dataset in enumerate(datasets):
        runs: list[Run] = [each.run for job in jobs for each in counts[job][side]]
        counted = [pair[side].run for pair in pairs.values() if not pair[side].run.error]
        is_right &= check(dataset, WriteLog(0, []), runs, counted, users=1, kept=kept)
    return 0 if is_right else 1


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the clusters are stopped.
    sys.exit(main())
