"""When each round's nodes finished, and why the last ones were last.

Nodes remember their shares for some seconds, so a sample of jobs is asked about after its phase.
"""

import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from operator import attrgetter

from chunkwise.job import job_path
from chunkwise.transport import Transport
from rig.report import percentile, print_table

from .logbook import Entries, Entry

WIDE = 0.1  # A round on a smaller part of the nodes has no tail to speak of.
CAUSES = ("came late", "queued", "shared its core", "more records", "slower records")


@dataclass(frozen=True)
class Share:
    """One node's part of a round. Times are seconds since the job was due."""

    node: int
    arrived: float
    started: float
    answered: float
    computed: float  # Processor time.
    records: int

    def earlier_by(self, seconds: float) -> "Share":
        times = {n: getattr(self, n) - seconds for n in ("arrived", "started", "answered")}
        return replace(self, **times)


Round = Sequence[Share]  # In the order of their answers.


def fetch_rounds(node: Transport, job_id: str, due: float) -> Iterator[Entry]:
    """The latest first. Each has its answered shares as rows, in microseconds."""
    last = None
    while last != 0 and (
        shares := node.inquire(f"{job_path(job_id)}/shares", last_round=last)["shares"]
    ):
        rounds = defaultdict(list)
        for share in shares:
            rounds[share["round"]].append(share)
        last = min(rounds)
        if len(rounds) > 1:
            del rounds[last]  # A reply has a bounded length, so it may have only a part of that.
        else:
            last -= 1
        for given in rounds.values():
            rows = [_row(share, due) for share in given if share["answered"] and share["started"]]
            yield {"shares": rows, "given_up": len(given) - len(rows)}


def _row(share: Entry, due: float) -> list[int]:
    times = (round(1e6 * (share[name] - due)) for name in ("arrived", "started", "answered"))
    return [share["node"], *times, share["nanoseconds"] // 1000, share["records"]]


def _shares(entry: Entry) -> list[Share]:
    return [
        Share(node, arrived / 1e6, started / 1e6, answered / 1e6, computed / 1e6, records)
        for node, arrived, started, answered, computed, records in entry["shares"]
    ]


def clock_errors(rounds: Sequence[Round]) -> dict[int, float]:
    """By node. When a node gets its orders soonest, it gets them as soon as others do."""
    lateness = defaultdict(list)
    for shares in rounds:
        usual = statistics.median(share.arrived for share in shares)
        for share in shares:
            lateness[share.node].append(share.arrived - usual)
    soonest = {node: sorted(late)[len(late) // 4] for node, late in lateness.items()}
    centre = statistics.median(soonest.values()) if soonest else 0
    return {node: late - centre for node, late in soonest.items()}


def finished(shares: Round, part: float) -> float:
    return shares[round(part * (len(shares) - 1))].answered


def began(shares: Round) -> float:
    return min(share.arrived for share in shares)


def states(shares: Round) -> dict[str, float]:
    """What the mean node did for this round, until nine in ten had finished."""
    start, end = began(shares), finished(shares, 0.9)
    spent: dict[str, float] = defaultdict(float)
    for share in shares:
        arrived, started, answered = (
            min(time, end) for time in (share.arrived, share.started, share.answered)
        )
        running = answered - started
        computing = share.computed * running / max(share.answered - share.started, 1e-6)
        parts = {
            "no order yet": arrived - start,
            "queued": started - arrived,
            "computing": computing,
            "sharing its core": running - computing,
            "finished": end - answered,
        }
        for name, seconds in parts.items():
            spent[name] += seconds / len(shares)
    return spent


def lateness(shares: Round) -> dict[str, float]:
    """Why the last share ended after the median one, in seconds for each of CAUSES."""
    pace = sum(share.computed for share in shares) / max(sum(s.records for s in shares), 1)

    def parts(share: Share) -> list[float]:
        at_usual_pace = share.records * pace
        return [
            share.arrived,
            share.started - share.arrived,
            share.answered - share.started - share.computed,
            at_usual_pace,
            share.computed - at_usual_pace,
        ]

    usual: list[float] = [statistics.median(column) for column in zip(*map(parts, shares))]
    return {cause: own - other for cause, own, other in zip(CAUSES, parts(shares[-1]), usual)}


def timeline(wait: float, rounds: Sequence[Round]) -> dict[str, float]:
    """The job's wait, cut into parts. Of rounds that overlap, the earlier gets the time."""
    spent: dict[str, float] = defaultdict(float)
    reached = 0.0
    for number, shares in enumerate(sorted(rounds, key=began)):
        marks = {
            "between rounds" if number else "to the first round": began(shares),
            "until half finish": finished(shares, 0.5),
            "until 90%": finished(shares, 0.9),
            "until the last": finished(shares, 1),
        }
        for name, mark in marks.items():
            spent[name] += max(0.0, mark - reached)
            reached = max(reached, mark)
    spent["after the last round"] = wait - reached
    return spent


def _print_means(title: str, groups: Mapping[str, Sequence[Mapping[str, float]]]) -> None:
    names = list(dict.fromkeys(name for group in groups.values() for one in group for name in one))
    rows = [
        [label, len(group)]
        + [f"{1000 * statistics.fmean(one.get(name, 0) for one in group):,.0f}" for name in names]
        for label, group in groups.items()
        if group
    ]
    print_table([title, "count", *names], rows)


def print_tails(entries: Entries) -> None:
    least = max(2, WIDE * entries["run"][0]["nodes"])
    seen = [_shares(one) for job in entries["traced"] for one in job["rounds"]]
    errors = clock_errors([shares for shares in seen if len(shares) >= least])
    jobs = defaultdict(list)
    wide: dict[str, list[Round]] = defaultdict(list)
    for job in entries["traced"]:
        label = f"{job['phase']}: {'slowest' if job['is_slowest'] else 'at random'}"
        corrected = (
            [share.earlier_by(errors.get(share.node, 0)) for share in _shares(one)]
            for one in job["rounds"]
        )
        rounds = [sorted(shares, key=attrgetter("answered")) for shares in corrected if shares]
        jobs[label].append({"wait": job["wait"], **timeline(job["wait"], rounds)})
        wide[label] += [shares for shares in rounds if len(shares) >= least]
    _print_means("a job's mean ms", jobs)
    rows = [
        [label, len(rounds)]
        + [
            " / ".join(
                percentile((finished(one, part) - began(one) for one in rounds), share)
                for share in (0.5, 0.99)
            )
            for part in (0.5, 0.9, 1)
        ]
        for label, rounds in wide.items()
    ]
    print_table(["a wide round's p50 / p99, ms", "count", "half finished", "90%", "all"], rows)
    for title, measure in (("a node until 90%", states), ("the last node's excess", lateness)):
        _print_means(f"{title}, mean ms", {k: list(map(measure, v)) for k, v in wide.items()})
    last = Counter(shares[-1].node for rounds in wide.values() for shares in rounds)
    print(f"last most often, of {last.total()} rounds: {dict(last.most_common(8))}")
    print(f"clocks were corrected by up to {percentile(map(abs, errors.values()), 1)} ms")
