"""The wide set's figures beside DuckDB's and the targets, as printed tables."""

import math
import statistics
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from peers.remote import MixResult
from wide import catalog
from wide.job import MIXES

from .report import how_it_ran, print_table
from .scorecard import US, spread, verdict
from .traffic import Run


@dataclass
class Costs:
    """One system's runs of one job. A failed run counts with the time that it took."""

    runs: list[Run] = field(default_factory=list)
    cpu_seconds: list[float] = field(default_factory=list)

    def add(self, run: Run, cpu_seconds: float) -> None:
        self.runs.append(run)
        self.cpu_seconds.append(cpu_seconds)

    @property
    def wait(self) -> float:
        return statistics.median(run.seconds for run in self.runs)

    @property
    def cpu(self) -> float:
        return statistics.mean(self.cpu_seconds)


@dataclass
class Alone:
    job: str
    ours: Costs = field(default_factory=Costs)
    theirs: Costs = field(default_factory=Costs)

    @property
    def is_large(self) -> bool:
        return catalog.job_named(self.job).large_state

    @property
    def slowdown(self) -> float:
        return self.ours.wait / self.theirs.wait

    def weight(self, mix: str) -> float:
        return catalog.job_named(self.job).weights[MIXES.index(mix)]


def print_alone(timings: Sequence[Alone], records: int) -> None:
    """Ranks the jobs by their share of the mixes' processor time."""
    totals = {mix: sum(t.weight(mix) * t.ours.cpu for t in timings) or math.inf for mix in MIXES}

    def shares(timing: Alone) -> list[float]:
        return [timing.weight(mix) * timing.ours.cpu / totals[mix] for mix in MIXES]

    def cells(costs: Costs) -> list[str]:
        if not costs.runs:
            return ["-", "-"]
        failed = "FAILED " * any(run.error for run in costs.runs)
        return [f"{failed}{costs.wait * 1000:,.0f}", f"{costs.cpu * 1e9 / records:,.1f}"]

    rows = [
        [
            timing.job,
            "large" if timing.is_large else "small",
            *(f"{share * 100:.1f}" for share in shares(timing)),
            *cells(timing.ours),
            *cells(timing.theirs),
            f"{timing.slowdown:.2f}" if timing.theirs.runs else "-",
            *how_it_ran(timing.ours.runs)[:2],
            sum(each["rounds"] for each in timing.ours.runs[-1].passes),
        ]
        for timing in sorted(timings, key=lambda timing: -sum(shares(timing)))
    ]
    heading = ["each job alone", "state", *(f"{mix} %" for mix in MIXES), "ms", "cpu ns/record"]
    print_table([*heading, "DuckDB ms", "its ns", "slowdown", "mode", "engine", "rounds"], rows)
    twinned = [timing for timing in timings if timing.theirs.runs]
    groups = {
        "small state": [timing for timing in twinned if not timing.is_large],
        "large state": [timing for timing in twinned if timing.is_large],
        "all": twinned,
    }
    print_table(
        ["against DuckDB", "jobs", "times faster (1.5)", "over 3x slower (0)"]
        + [f"{mix} cpu ns/record" for mix in MIXES],
        [[name, *_summary(group, records)] for name, group in groups.items() if group],
    )


def _summary(group: Sequence[Alone], records: int) -> list[object]:
    def mean_costs(mix: str) -> str:
        scale = 1e9 / records / (sum(t.weight(mix) for t in group) or math.inf)
        ours = sum(t.weight(mix) * t.ours.cpu for t in group)
        theirs = sum(t.weight(mix) * t.theirs.cpu for t in group)
        return f"{ours * scale:,.1f} against {theirs * scale:,.1f}"

    slowdowns = [timing.slowdown for timing in group]
    speed = 1 / statistics.geometric_mean(slowdowns)
    return [len(group), f"{speed:.2f}", sum(s > 3 for s in slowdowns), *map(mean_costs, MIXES)]


def print_mix(title: str, results: Mapping[str, Sequence[MixResult]]) -> None:
    """`results` is by system, and then by round."""
    rates = {system: [turn.jobs_per_second for turn in turns] for system, turns in results.items()}
    p99s = {system: [turn.p99() for turn in turns] for system, turns in results.items()}
    rows = [
        [
            system,
            spread(rates[system]),
            spread(p99s[system], 1000),
            spread([turn.p99(only_interactive=True) for turn in turns], 1000),
        ]
        for system, turns in results.items()
    ]
    if "DuckDB" in results:
        rate, p99 = 2 * statistics.median(rates["DuckDB"]), statistics.median(p99s["DuckDB"]) / 3
        rate_met, p99_met = statistics.median(rates[US]) >= rate, statistics.median(p99s[US]) <= p99
        targets = f"{rate:.1f} {verdict(rate_met)}", f"{p99 * 1000:,.0f} {verdict(p99_met)}"
        rows.append(["target", *targets, "-"])
    print_table([title, "jobs a second", "p99 ms", "interactive p99 ms"], rows)
