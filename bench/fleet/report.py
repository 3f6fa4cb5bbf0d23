"""Waits by phase and after each fault. A failure counts as an infinite wait."""

import bisect
import itertools
import math
import statistics
from collections import Counter
from collections.abc import Sequence
from operator import itemgetter

from rig.report import CLASSES, percentile, print_table
from rig.traffic import is_interactive
from wide import catalog

from .logbook import Entries, Entry
from .plan import Phase

AFTERMATH = 30.0


def classes_of(entries: Entries) -> dict[str, list[str]]:
    wide = dict.fromkeys(job for phase in phases_of(entries) if phase.mix for job in phase.jobs)
    if not wide:
        return CLASSES
    return {
        name: [job for job in wide if catalog.job_named(job).large_state == large]
        for name, large in (("small state", False), ("large state", True))
    }


def interactive(jobs: Sequence[Entry]) -> list[Entry]:
    return [one for one in jobs if is_interactive(one["job"])]


def wait_of(entry: Entry) -> float:
    return math.inf if "error" in entry else float(entry["wait"])


class Timeline:
    """Jobs or writes, in the order in which they were due."""

    def __init__(self, entries: Sequence[Entry]) -> None:
        self.entries = sorted(entries, key=itemgetter("due"))
        self._ends = sorted(one["due"] + one["wait"] for one in entries if "error" not in one)

    def due_in(self, begin: float, end: float) -> list[Entry]:
        first, last = (
            bisect.bisect_left(self.entries, time, key=itemgetter("due")) for time in (begin, end)
        )
        return self.entries[first:last]

    def rate_in(self, phase: Phase) -> float:
        first, last = (bisect.bisect_left(self._ends, time) for time in (phase.begin, phase.end))
        return (last - first) / phase.seconds

    def worst_around(self, moment: float, before: float, after: float) -> tuple[float, float]:
        """The longest wait that had ended by then, and the longest of the others."""
        worst = [0.0, 0.0]
        for entry in self.due_in(moment - before, moment + after):
            side = int(entry["due"] + entry["wait"] >= moment)
            worst[side] = max(worst[side], wait_of(entry))
        return worst[0], worst[1]


def phases_of(entries: Entries) -> list[Phase]:
    return [Phase(**fields) for fields in entries["run"][0]["phases"]]


def _spread(entries: Sequence[Entry]) -> str:
    waits = [wait_of(entry) for entry in entries]
    return " / ".join(percentile(waits, share).partition(".")[0] for share in (0.5, 0.99))


def print_waits(entries: Entries) -> None:
    jobs, writes = Timeline(entries["job"]), Timeline(entries["write"])
    classes = classes_of(entries)
    rows = []
    for phase in phases_of(entries):
        due = jobs.due_in(phase.begin, phase.end)
        rows.append(
            [
                phase.name,
                1 if phase.one_user else entries["run"][0]["users"],
                f"{jobs.rate_in(phase):.1f}",
                *(
                    _spread([one for one in due if one["job"] in group])
                    for group in classes.values()
                ),
                _spread(interactive(due)),
                f"{writes.rate_in(phase) * entries['run'][0]['batch_records']:,.0f}",
                _spread(writes.due_in(phase.begin, phase.end)),
            ]
        )
    heading = ["users", "jobs/s", *classes, "interactive", "records/s", "write"]
    print_table(["p50 / p99, ms", *heading], rows)


def print_jobs(entries: Entries, phase: Phase) -> None:
    """Each job, and then where the slowest 1% of interactive jobs spent their time."""
    due = Timeline(entries["job"]).due_in(phase.begin, phase.end)
    answered = [one for one in due if "error" not in one]
    groups = {
        job: [one for one in answered if one["job"] == job]
        for jobs in classes_of(entries).values()
        for job in jobs
    }
    by_wait = sorted(interactive(answered), key=wait_of)
    groups["slowest 1%"] = by_wait[len(by_wait) * 99 // 100 :]
    rows = []
    for name, group in groups.items():
        parts = [_parts_of_wait(one) for one in group]
        means = [f"{1000 * statistics.fmean(column):.0f}" for column in zip(*parts)]
        if group:
            rounds = statistics.fmean(one["rounds"] for one in group)
            rows.append([name, len(group), _spread(group), *means, f"{rounds:.1f}"])
    heading = ["runs", "p50 / p99", "client", "queue", "compile", "plan", "passes", "rest"]
    print_table([f"{phase.name}: mean ms", *heading, "rounds"], rows)


def _parts_of_wait(job: Entry) -> list[float]:
    """`client` includes attempts that failed, and `rest` is the snapshot and the driver."""
    queue, compiling, plan, passes, total = itemgetter(
        "queue", "compile", "plan", "passes", "total"
    )(job["seconds"])
    in_passes = passes - compiling - plan
    return [job["wait"] - total, queue, compiling, plan, in_passes, total - queue - passes]


def print_faults(entries: Entries) -> None:
    jobs = Timeline(interactive(entries["job"]))
    writes = Timeline(entries["write"])
    faults: list[Entry] = []
    for fault in sorted(entries["fault"], key=itemgetter("time")):
        if not faults or fault["time"] > faults[-1]["time"] + 1:  # A domain's nodes count once.
            faults.append(fault)
    rows = []
    for fault, following in zip(faults, [*(one["time"] for one in faults[1:]), math.inf]):
        moment = fault["time"]
        calm = next(phase.calm for phase in phases_of(entries) if moment < phase.end)
        after = min(AFTERMATH, following - calm - moment)
        job, write = (line.worst_around(moment, calm, after) for line in (jobs, writes))
        added = max(job[1] - job[0], write[1] - write[0], 0)
        figures = [f"{seconds:.2f}" for seconds in (*job, *write, added)]
        whole = _whole_again(entries["status"], moment, following)
        rows.append([fault["fault"], *figures, f"{after:.0f}", whole, "+".join(fault["roles"])])
    heading = ["job before", "after", "write before", "after", "added", "watched", "three copies"]
    print_table(["worst wait, s", *heading, "caught as"], rows)


def _whole_again(statuses: Sequence[Entry], begin: float, end: float) -> str:
    seen = [one for one in statuses if begin < one["time"] < end]
    since_short = list(itertools.dropwhile(lambda one: not one["short"], seen))
    whole = [f"{one['time'] - begin:.0f}" for one in since_short if one["short"] == 0]
    return whole[0] if whole else "not yet" if since_short else "-"


def print_hot_range(entries: Entries) -> None:
    """What one account was sent, in ranges of the size that the table's had before."""
    hot = {one["writer"] for one in entries["writer"] if one["one_account"]}
    writes = [one for one in entries["write"] if one["writer"] in hot and "error" not in one]
    if not writes or not entries["status"]:
        return
    run, first, last = entries["run"][0], entries["status"][0], entries["status"][-1]
    records = len(writes) * run["batch_records"]
    times = records * first["ranges"] / run["records"]
    print(
        f"one account took {records:,} records, {times:.1f} times the mean range, with a p50 / p99"
        f" of {_spread(writes)} ms; {first['ranges']} ranges became {last['ranges']}"
    )


def print_failures(entries: Entries) -> None:
    failed = [one for one in (*entries["job"], *entries["write"]) if "error" in one]
    errors = Counter(f"{one.get('job', 'write')}: {one['error']}" for one in failed)
    print(
        f"{len(failed)} of {len(entries['job']):,} jobs and {len(entries['write']):,} writes failed"
    )
    for error, count in errors.most_common(10):
        print(f"{count:8}  {error}")
