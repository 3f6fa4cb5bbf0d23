"""What nodes spent and sent in a phase, by role, from the counters at its two ends."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from rig.report import print_table

from .logbook import Entries, Entry
from .report import phases_of

ROLES = ("leader", "relay", "other")


@dataclass(frozen=True)
class Spell:
    """One node's process through one phase."""

    before: Entry
    after: Entry

    @property
    def role(self) -> str:
        return str(min(self.after["roles"], default="other"))

    def share(self, ticks: str) -> float:
        spent, passed = (self.after["ticks"][n] - self.before["ticks"][n] for n in (ticks, "all"))
        return float(100 * spent / passed)

    def sent(self, unit: int) -> dict[str, float]:
        """Messages (0) or bytes (1) a second, by method."""
        seconds = self.after["time"] - self.before["time"]
        return {
            method: (counts[unit] - self.before["sent"].get(method, (0, 0))[unit]) / seconds
            for method, counts in self.after["sent"].items()
        }

    def figures(self) -> dict[str, float]:
        return {
            "CPU %": 100 - self.share("idle"),
            "in jobs": self.share("jobs"),
            "in node": self.share("node"),
            "messages/s": sum(self.sent(0).values()),
            "kB/s": sum(self.sent(1).values()) / 1e3,
            "connections": self.after["connections"],
            "MB": self.after["memory"] / 1e6,
            "disk MB": self.after["disk"] / 1e6,
        }


def spells_of(entries: Entries) -> dict[int, list[Spell]]:
    """By the number of the phase."""
    noted = {(one["part"], one["phase"]): one for one in entries["costs"]}
    spells = defaultdict(list)
    for (part, phase), before in sorted(noted.items()):
        after = noted.get((part, phase + 1))
        if (
            after is not None
            and after["pid"] == before["pid"]
            and after["time"] > before["time"] + 1
        ):
            spells[phase].append(Spell(before, after))
    return spells


def print_costs(entries: Entries) -> None:
    rows, heading = [], []
    spells = spells_of(entries)
    for number, phase in enumerate(phases_of(entries)):
        for role in ROLES:
            figures = [spell.figures() for spell in spells[number] if spell.role == role]
            if figures and not phase.fault:
                heading = list(figures[0])
                columns = ([one[name] for one in figures] for name in heading)
                rows.append([f"{phase.name}: {role}", *map(_mean_and_most, columns)])
    print_table(["mean / most", *heading], rows)


def print_time(entries: Entries) -> None:
    """The mean machine's time. `others` is the kernel and other programs, such as a tunnel."""
    rows = []
    spells = spells_of(entries)
    for number, phase in enumerate(phases_of(entries)):
        if spells[number]:
            jobs, node, host, disk, idle = (
                statistics.fmean(spell.share(name) for spell in spells[number])
                for name in ("jobs", "node", "host", "disk", "idle")
            )
            parts = jobs, node, 100 - jobs - node - host - idle, host, disk, idle - disk
            rows.append([phase.name, *(f"{part:.1f}" for part in parts)])
    heading = ["jobs", "node", "others", "taken by the host", "waiting for the disk", "idle"]
    print_table(["% of the time", *heading], rows)


def _mean_and_most(values: Sequence[float]) -> str:
    most = f" / {max(values):,.0f}" if len(values) > 1 else ""
    return f"{statistics.fmean(values):,.0f}{most}"


def print_methods(entries: Entries, number: int) -> None:
    """What the mean node of each role sent, and which rare paths ran."""
    spells = spells_of(entries)[number]
    rows: dict[str, list[str]] = {name: [] for spell in spells for name in spell.after["sent"]}
    for role in ROLES:
        for unit, scale in ((0, 1), (1, 1e3)):
            sent = [spell.sent(unit) for spell in spells if spell.role == role] or [{}]
            for method, row in rows.items():
                row.append(f"{statistics.fmean(one.get(method, 0) for one in sent) / scale:,.1f}")
    heading = [title for role in ROLES for title in (f"{role} messages/s", "kB/s")]
    print_table(["method", *heading], [[method, *row] for method, row in sorted(rows.items())])
    probes: Counter[str] = Counter()
    for spell in spells:
        probes.update(spell.after["probes"])
        probes.subtract(spell.before["probes"])
    print(", ".join(f"{name} {count}" for name, count in sorted((+probes).items())))
