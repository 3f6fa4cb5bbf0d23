"""A run as a list of phases, read from a TOML file in plans/."""

import time
import tomllib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from rig.traffic import JOB_TIMEOUT, JOBS, fixed_shares
from wide import catalog


@dataclass(frozen=True)
class Phase:
    name: str
    seconds: float
    in_flight: int = 0  # Jobs that are submitted again as soon as they are answered.
    arrivals: float = 0.0  # Jobs a second, at random times.
    jobs: Sequence[str] = tuple(JOBS)
    mix: str = ""  # One of the wide set's, whose jobs then take the place of the fixed ones.
    each_alone: bool = False  # Runs the jobs once each, in turn, for as long as the phase lasts.
    one_user: bool = False  # The cluster's own token submits its jobs, to compare with.
    timeout: float = JOB_TIMEOUT
    writes: float = 0.0  # Records a second for each node.
    hot_writes: float = 0.0  # Records a second in all, to one account.
    traced: int = 0  # Each process asks about so many of the last jobs. Let an idle phase follow.
    slow_every: int = 0  # Every Nth machine gives half of a core to a busy loop.
    fault: str = ""  # "kill", "pause" or "slow", and then a role of tend.py.
    calm: float = 8.0  # Seconds before the fault,
    down: float = 8.0  # and until the node is started or woken again.
    begin: float = 0.0  # In Unix time.

    @property
    def end(self) -> float:
        return self.begin + self.seconds

    @property
    def shares(self) -> dict[str, float]:
        return catalog.shares(self.jobs, self.mix) if self.mix else fixed_shares(self.jobs)


@dataclass(frozen=True)
class Plan:
    phases: Sequence[Phase]
    batch_records: int

    @staticmethod
    def read(path: Path, start: float) -> "Plan":
        text = tomllib.loads(path.read_text())
        phases = []
        for fields in text["phases"]:
            fields = {**text.get("defaults", {}), **fields}
            times, without = fields.pop("times", 1), fields.pop("leave_out", ())
            if "mix" in fields:
                batches = fields.pop("batches", catalog.BATCHES)
                score = fields.pop("score", None)
                fields["jobs"] = catalog.select(batches, fields.get("jobs", ()), score)
            phase = Phase(**fields)
            jobs = [job for job in phase.jobs if job not in without]
            for number in range(1, times + 1):
                name = f"{phase.name} {number}" if times > 1 else phase.name
                phases.append(replace(phase, name=name, jobs=jobs, begin=start))
                start += phase.seconds
        return Plan(phases, text["batch_records"])

    def follow(self) -> Iterator[Phase]:
        """Yields each phase when it begins, or at once if it has begun."""
        for phase in self.phases:
            sleep_until(phase.begin)
            yield phase


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))
