"""What the benchmark knows about one job of the wide set."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from random import Random
from typing import Any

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
    function: Callable[..., Any]
    params: Callable[[Random, Facts], dict[str, Any]]
    weights: tuple[float, float, float]  # How often it is run in each of MIXES.
    large_state: bool
    splittable: bool = True
    # The twin, on the table `payments`. Text has `$name` for a parameter; a function makes the
    # text from the parameters. None if SQL cannot say it.
    sql: str | Callable[[dict[str, Any]], str] | None = None
    # The job's answer as the twin's rows, in any order. Numbers must agree to six digits.
    rows: Callable[[Any], Iterable[Sequence[Any]]] = list

    @property
    def name(self) -> str:
        return self.function.__name__
