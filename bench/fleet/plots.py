"""A run as a picture. It needs matplotlib, which nothing else here does."""

from pathlib import Path

from matplotlib import pyplot

from .costs import spells_of
from .logbook import Entries
from .report import interactive, phases_of

P99_TARGET = 1.0
WRITE_TARGET = 0.05


def plot(entries: Entries, path: Path) -> None:
    phases = phases_of(entries)
    start = phases[0].begin
    figure, (jobs, writes, busy) = pyplot.subplots(
        3, sharex=True, figsize=(11, 7), height_ratios=(3, 2, 2), layout="constrained"
    )
    for axes, waits, label, target in (
        (jobs, interactive(entries["job"]), "interactive job, s", P99_TARGET),
        (writes, entries["write"], "write, s", WRITE_TARGET),
    ):
        axes.scatter(
            [one["due"] - start for one in waits], [one["wait"] for one in waits], s=1, alpha=0.25
        )
        axes.axhline(target, color="green", linewidth=1, label="target for the p99")
        axes.set(yscale="log", ylabel=label)
        for fault in entries["fault"]:
            axes.axvline(fault["time"] - start, color="red", linewidth=0.6)
    writes.legend(loc="upper left")

    for number, spells in spells_of(entries).items():
        middle = phases[number].begin + phases[number].seconds / 2 - start
        shares = [spell.figures()["CPU %"] for spell in spells]
        width = phases[number].seconds / 2
        busy.boxplot(shares, positions=[middle], widths=width, whis=(0, 100), manage_ticks=False)
    busy.set(ylabel="each machine's CPU, %", ylim=(0, 102), xlabel="seconds")
    names = jobs.secondary_xaxis("top")
    names.set_xticks(
        [phase.begin - start for phase in phases],
        [phase.name for phase in phases],
        rotation=35,
        ha="left",
        fontsize=8,
    )
    figure.savefig(path, dpi=90)
