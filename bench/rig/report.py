"""The benchmark's figures, as printed tables."""

import csv
import math
import time
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from .alone import Timing
from .ingest import Ingest
from .traffic import WHOLE_GRAPH, Run, is_interactive

CLASSES = {
    "a few accounts": ["reach", "follow_the_money"],
    "one scan": ["amount_histogram", "spend_by_category", "most_declined_merchants", "riskiest"],
    "per-account or two passes": ["velocity", "unusual_amounts", "outliers", "longest_decline_run"],
    "whole graph": WHOLE_GRAPH,
}


def percentile(seconds: Iterable[float], share: float) -> str:
    """In milliseconds, by nearest rank."""
    ordered = sorted(seconds)
    return f"{ordered[math.ceil(share * len(ordered)) - 1] * 1000:,.1f}" if ordered else "-"


def print_table(heading: Sequence[str], rows: Sequence[Sequence[object]]) -> None:
    lines = [list(heading), *([str(cell) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines)]
    print()
    for first, *rest in lines:
        print(first.ljust(widths[0]), *map(str.rjust, rest, widths[1:]), sep="  ")
    print(flush=True)


def how_it_ran(runs: Sequence[Run]) -> list[object]:
    """The modes and engines of all their passes, and the most nodes that one used."""
    passes = [each for run in runs for each in run.passes]
    modes, engines = (sorted({each[name] for each in passes}) for name in ("mode", "engine"))
    return ["+".join(modes), "+".join(engines), max((each["nodes"] for each in passes), default=0)]


def _waits(name: str, runs: Sequence[Run]) -> list[object]:
    waits = [math.inf if run.error else run.seconds for run in runs]  # A failure is a miss.
    return [name, len(runs), percentile(waits, 0.5), percentile(waits, 0.99)]


def print_mix(runs: Sequence[Run], start: float, seconds: float) -> None:
    def of(jobs: Sequence[str]) -> list[Run]:
        return [run for run in runs if run.job in jobs]

    names = [job for jobs in CLASSES.values() for job in jobs]
    by_job = [[*_waits(job, of([job])), *how_it_ran(of([job]))] for job in names if of([job])]
    print_table(["job", "runs", "p50 ms", "p99 ms", "mode", "engine", "nodes"], by_job)
    interactive = list(filter(is_interactive, names))
    classes = {**CLASSES, "all interactive": interactive}
    print_table(
        ["class", "runs", "p50 ms", "p99 ms"], [_waits(n, of(j)) for n, j in classes.items()]
    )
    answered = sum(run.error is None and run.finished <= start + seconds for run in runs)
    print(f"{answered / seconds:.1f} jobs a second")


def print_alone(timings: Mapping[str, Timing]) -> None:
    heading = [
        "job",
        "first ms",
        "median ms",
        "cpu ns/record",
        "background",
        "CPython",
        "times faster",
    ]
    rows = [
        [
            job,
            percentile([timing.first.seconds], 0.5),
            percentile([run.seconds for run in timing.runs], 0.5),
            f"{timing.cluster_ns:.2f}",
            f"{timing.background_ns:.2f}",
            f"{timing.cpython_ns:.0f}",
            f"{timing.cpython_ns / max(timing.cluster_ns, 1e-9):.1f}",
            *how_it_ran(timing.runs),
        ]
        for job, timing in timings.items()
    ]
    print_table([*heading, "mode", "engine", "nodes"], rows)


def print_failures(runs: Sequence[Run]) -> None:
    for failure, count in Counter(f"{r.job}: {r.error}" for r in runs if r.error).most_common(10):
        print(f"FAILED {count} times: {failure}")


def print_ingest(ingest: Ingest, seconds: float) -> None:
    waits = [write.acknowledged - write.due for write in ingest.writes]
    print(
        f"{ingest.log.records / seconds:,.0f} records written a second, acknowledged in "
        f"p50 {percentile(waits, 0.5)} ms and p99 {percentile(waits, 0.99)} ms"
    )


def write_events(path: Path, runs: Sequence[Run], ingest: Ingest) -> None:
    """Every job and write, with its start in Unix time, to set beside a list of faults."""
    events = [
        (r.finished - r.seconds, r.seconds, r.job, r.snapshot if r.receipt else 0, r.error or "")
        for r in runs
    ]
    events += [(w.due, w.acknowledged - w.due, "write", w.snapshot, "") for w in ingest.writes]
    offset = time.time() - time.monotonic()
    with path.open("w", newline="") as file:
        rows = csv.writer(file)
        rows.writerow(["start", "wait", "kind", "snapshot", "error"])
        for start, wait, *rest in sorted(events):
            rows.writerow([f"{start + offset:.4f}", f"{wait:.4f}", *rest])
