"""Our figures beside the peers' and the targets, as printed tables."""

import math
import statistics
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from .report import print_table
from .traffic import Run

US = "Chunkwise"
# The longest that we may take, given a peer's seconds.
LIMITS: dict[str, Callable[[float], float]] = {
    "DuckDB": lambda seconds: seconds / 2,
    "C++": lambda seconds: 1.5 * seconds + 0.003,
    "PySpark": lambda seconds: seconds / 100,
}

Rounds = list[list[Run]]  # The runs of one job on one system, by round.


def spread(values: Sequence[float], scale: float = 1) -> str:
    """The median and the range."""
    low, middle, high = (v * scale for v in (min(values), statistics.median(values), max(values)))
    digits = 0 if middle >= 100 else 1 if middle >= 1 else 2
    median = f"{middle:,.{digits}f}"
    return f"{median} ({low:,.{digits}f}-{high:,.{digits}f})" if len(values) > 1 else median


def verdict(met: bool) -> str:
    return "met" if met else "MISSED"


def _medians(rounds: Rounds) -> list[float]:
    return [statistics.median(run.seconds for run in runs) for runs in rounds]


def _flat(value: Any) -> list[Any]:
    if isinstance(value, dict):
        return _flat(list(value.items()))
    if isinstance(value, list | tuple):
        return [leaf for item in value for leaf in _flat(item)]
    return [value]


def agree(ours: Any, theirs: Any) -> bool:
    """The peers add floats in any order, so only nine digits are compared."""
    left, right = _flat(ours), _flat(theirs)
    return len(left) == len(right) and all(
        a == b or isinstance(a, float) and math.isclose(a, b) for a, b in zip(left, right)
    )


def print_alone(
    timings: Mapping[str, Mapping[str, Rounds]], cpu_ns: Mapping[str, list[float]]
) -> None:
    """`timings` is by job and then by system."""
    peers = [peer for peer in LIMITS if any(peer in systems for systems in timings.values())]
    rows = []
    for job, systems in timings.items():
        ours = _medians(systems[US])
        row = [job, spread(ours, 1000), f"{statistics.median(cpu_ns[job]):.2f}"]
        for peer in peers:
            if peer not in systems:
                row += ["-", "-"]
                continue
            theirs = _medians(systems[peer])
            limit = LIMITS[peer](statistics.median(theirs))
            met = statistics.median(ours) <= limit
            row += [spread(theirs, 1000), f"{limit * 1000:.1f} {verdict(met)}"]
        rows.append(row)
    heading = ["each job alone", f"{US} ms", "cpu ns/record"]
    print_table([*heading, *(cell for peer in peers for cell in (f"{peer} ms", "target"))], rows)


def print_mix(
    rates: Mapping[str, list[float]],
    p99s: Mapping[str, list[float]],
    interactive_p99s: Mapping[str, list[float]],
    crowd: str,
) -> None:
    """All are by system, and then by round."""
    rows = [
        [name, spread(rates[name]), spread(p99s[name], 1000), spread(interactive_p99s[name], 1000)]
        for name in rates
    ]
    if "DuckDB" in rates:
        rate, p99 = 5 * statistics.median(rates["DuckDB"]), statistics.median(p99s["DuckDB"]) / 5
        rows.append(
            [
                "target",
                f"{rate:.1f} {verdict(statistics.median(rates[US]) >= rate)}",
                f"{p99 * 1000:,.0f} {verdict(statistics.median(p99s[US]) <= p99)}",
                "-",
            ]
        )
    print_table([f"the mix, {crowd}", "jobs a second", "p99 ms", "interactive p99 ms"], rows)
