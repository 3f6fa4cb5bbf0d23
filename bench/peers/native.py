"""Builds native.cpp for this processor, and calls it."""

import ctypes
import os
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from rig.dataset import Dataset

from .columns import CHANNELS, COUNTRIES, NUMBERS, arrow_table, codes

COMPILER = "g++ -std=c++20 -O3 -march=native -ffp-contract=off -fopenmp -shared -fPIC".split()
NEVER = 2**63 - 1
CATEGORIES = range(5000, 5300)
LISTED_ACCOUNTS = 100


class Library:
    def __init__(self, dataset: Dataset, scratch: Path) -> None:
        table = arrow_table(dataset)
        self._columns = [
            *(table[name].to_numpy().copy() for name in NUMBERS),
            codes(table, "country"),
            codes(table, "channel"),
            table["device"].is_null().to_numpy().astype(np.uint8),
            table["declined"].to_numpy().astype(np.uint8),
        ]
        built = scratch / "native.so"
        subprocess.run([*COMPILER, Path(__file__).with_suffix(".cpp"), "-o", built], check=True)
        os.environ["OMP_PROC_BIND"] = "true"
        self._library = ctypes.CDLL(str(built))
        sizes = dataset.records, dataset.accounts, table["merchant"].to_numpy().max() + 1
        self.call("bind_table", np.array([*sizes, *(c.ctypes.data for c in self._columns)], "i8"))

    def call(self, name: str, *arguments: Any) -> int:
        def convert(argument: Any) -> Any:
            if isinstance(argument, np.ndarray):
                return ctypes.c_void_p(argument.ctypes.data)
            return (ctypes.c_double if isinstance(argument, float) else ctypes.c_int64)(argument)

        function = getattr(self._library, name)
        function.restype = ctypes.c_int64
        return int(function(*map(convert, arguments)))

    def top(self, name: str, types: str, k: int, *arguments: Any) -> list[tuple[Any, Any]]:
        """Calls a function that fills two arrays with at most k pairs."""
        left, right = (np.zeros(k, code) for code in types)
        count = self.call(name, *arguments, k, left, right)
        return list(zip(left[:count].tolist(), right[:count].tolist()))

    def groups(self, name: str, keys: Sequence[Any], code: str, *arguments: Any) -> dict[Any, Any]:
        """Calls a function that fills in each key's total and first row."""
        totals, first = np.zeros(len(keys), code), np.full(len(keys), NEVER)
        self.call(name, *arguments, totals, first)
        return {keys[i]: totals[i].item() for i in np.argsort(first) if first[i] != NEVER}


def load(dataset: Dataset, scratch: Path) -> Callable[[], Library]:
    library = Library(dataset, scratch)
    return lambda: library


def amount_histogram(library: Library, width: float, since: int) -> Any:
    library.call("amount_histogram", width, since, bins := np.zeros(200, "q"))
    return bins.tolist()


def spend_by_category(library: Library, channel: str, since: int) -> Any:
    return library.groups("spend_by_category", CATEGORIES, "d", CHANNELS.index(channel), since)


def most_declined_merchants(library: Library, floor: float, k: int) -> Any:
    return library.top("most_declined_merchants", "qq", k, floor)


def riskiest(library: Library, weights: list[float], k: int) -> Any:
    return library.top("riskiest", "dq", k, np.array(weights))


def velocity(library: Library, window: int, limit: int, k: int) -> Any:
    return library.top("velocity", "qq", k, window, limit)


def unusual_amounts(library: Library, alpha: float, factor: float) -> Any:
    return library.groups("unusual_amounts", COUNTRIES, "q", alpha, factor)


def outliers(library: Library, country: str, sigmas: float) -> Any:
    above = library.call("outliers", COUNTRIES.index(country), sigmas, mean := np.zeros(1))
    return mean.item(), above


def longest_decline_run(library: Library, floor: float) -> Any:
    return library.call("longest_decline_run", floor)


def reach(library: Library, seeds: list[int], hops: int, floor: float) -> Any:
    sizes, seen = np.zeros(hops, "q"), np.zeros(LISTED_ACCOUNTS, "q")
    count = library.call("reach", np.array(seeds), len(seeds), hops, floor, sizes, seen)
    return sizes.tolist(), seen[:count].tolist()


def follow_the_money(library: Library, source: int, floor: float, depth: int) -> Any:
    sizes, seen = np.zeros(depth + 1, "q"), np.zeros(LISTED_ACCOUNTS, "q")
    count = library.call("follow_the_money", source, floor, depth, sizes, seen)
    return {level: size for level, size in enumerate(sizes.tolist()) if size}, seen[:count].tolist()


def account_rank(library: Library, rounds: int, floor: float, k: int) -> Any:
    return library.top("account_rank", "qd", k, rounds, floor)


_JOBS: list[Callable[..., Any]] = [
    amount_histogram,
    spend_by_category,
    most_declined_merchants,
    riskiest,
    velocity,
    unusual_amounts,
    outliers,
    longest_decline_run,
    reach,
    follow_the_money,
    account_rank,
]
JOBS = {job.__name__: job for job in _JOBS}
