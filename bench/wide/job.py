"""What the benchmark knows about one job of the wide set. TABLE.md says how to write a batch."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from random import Random
from typing import Any

# An ordinary day; an incident on the hot account; month-end reports.
MIXES = ("everyday", "incident", "month_end")


@dataclass(frozen=True)
class Facts:
    """What an analyst knows about the table when choosing parameters. See TABLE.md."""

    records: int
    start: datetime = datetime(2026, 7, 1, tzinfo=timezone.utc)
    days: int = 184

    @property
    def end(self) -> datetime:
        return self.start + timedelta(days=self.days)

    @property
    def accounts(self) -> int:
        """Accounts are numbered from 0."""
        return max(self.records // 40, 50)

    @property
    def hot_account(self) -> int:
        return self.accounts // 3

    @property
    def merchants(self) -> int:
        return max(self.records // 400, 50)

    @staticmethod
    def merchant(rank: int) -> str:
        """Rank 0 is the busiest."""
        return f"M{rank * 7_368_787 % 10**8:08d}"


@dataclass(frozen=True)
class Job:
    """Weights and labels are model-labelled, before the job is first run on a cluster."""

    function: Callable[..., Any]  # Of the table, and then of the parameters by name.
    # Fresh parameters for each run. They must suit a table of any size.
    params: Callable[[Random, Facts], dict[str, Any]]
    weights: tuple[float, float, float]  # How often it is run in each of MIXES, from 0 to 10.
    large_state: bool  # What it keeps while it runs grows with the table.
    # True, unless it iterates over the whole graph (ranks, components, cycles), is not splittable,
    # or has a usual answer of over 1 MB on 1.25 billion records. Being slow is no reason.
    interactive: bool
    splittable: bool = True  # An engineer could split it by hand, and get exactly its answer.
    # The twin, in DuckDB on the table `payments`. Text has `$name` for a parameter; a function
    # makes the text from the parameters. None if SQL cannot say it.
    sql: str | Callable[[dict[str, Any]], str] | None = None
    # The job's answer as the twin's rows, in any order. Numbers must agree to six digits.
    rows: Callable[[Any], Iterable[Sequence[Any]]] = list

    def __post_init__(self) -> None:
        if self.interactive and not self.splittable:
            raise ValueError(f"{self.name} is not splittable, so it is not interactive")

    @property
    def name(self) -> str:
        return self.function.__name__
