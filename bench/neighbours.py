"""One analyst's wait, alone and beside another's 100 heavy jobs.

    python3 bench/neighbours.py [--records 4000000] [--seconds 5] [--nodes 3]
"""

import argparse
import statistics
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import numpy
import pandas

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "python"))

import chunkwise  # noqa: E402

HEAVY_JOBS = 100


def lookup(rows: Iterable[Any]) -> int:
    return sum(r.cents for r in rows if 5000 <= r.id < 5100)


def histogram(rows: Iterable[Any]) -> dict[int, int]:
    counts: dict[int, int] = {}
    for r in rows:
        counts[r.cents // 1000] = counts.get(r.cents // 1000, 0) + 1
    return counts


def heavy_in_pieces(rows: Iterable[Any]) -> int:
    total = 0
    for r in rows:
        x = r.cents
        for _ in range(300):
            x = (x * 5 + 1) % 1000003
        total += x
    return total


def heavy_in_the_driver(rows: Iterable[Any]) -> None:
    while True:
        pass


def waits(table: chunkwise.Table, job: Callable[..., Any], seconds: float) -> str:
    expected = table.run(job)
    taken: list[float] = []
    end = time.monotonic() + seconds
    while (started := time.monotonic()) < end or len(taken) < 2:
        assert table.run(job) == expected
        taken.append(1e3 * (time.monotonic() - started))
        time.sleep(0.005)
    cuts = statistics.quantiles(taken, n=100, method="inclusive")
    return f"{job.__name__} p50 {cuts[49]:6.1f} p99 {cuts[98]:6.1f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=4_000_000)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--nodes", type=int, default=3)
    options = parser.parse_args()
    with chunkwise.local(nodes=options.nodes) as db:
        ids = numpy.arange(options.records)
        db.load("payments", pandas.DataFrame({"id": ids, "cents": ids * 7919 % 100_000}), "id")
        views = []
        for name in ("modest", "greedy"):
            token = db.users.add(name)
            db.users.grant(name, "read", "payments")
            views.append(chunkwise.connect(str(db.folder), token=token).table("payments"))
        modest, greedy = views
        waits(modest, histogram, 2)
        for heavy in (None, heavy_in_pieces, heavy_in_the_driver):
            jobs = [greedy.submit(heavy) for _ in range(HEAVY_JOBS)] if heavy else []
            time.sleep(2)
            figures = [waits(modest, job, options.seconds) for job in (lookup, histogram)]
            left = sum(not job.done() for job in jobs)
            print(f"{heavy.__name__ if heavy else 'alone':20}", *figures, f"{left} left", sep="   ")
            for job in jobs:
                job.cancel()


if __name__ == "__main__":
    main()
