"""Times a scoring job on a table whose one hot account makes a range 50 times the median: with the
cover that the planner chooses, and with one piece for each range.

    python3 bench/hot_range.py
"""

import argparse
import math
import statistics
import sys
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "python"))

import chunkwise  # noqa: E402

RANGES = 12
ACCOUNTS_PER_RANGE = 1000
HOT_ACCOUNT = 4321
HOT_FACTOR = 50


def score_bands(txns: Iterable[Any], centres: list[float]) -> Counter[int]:
    bands: Counter[int] = Counter()
    for t in txns:
        size = math.log1p(t.amount)
        score = 0.0
        for centre in centres:
            score += math.exp(-(size - centre) * (size - centre))
        bands[int(score)] += 1
    return bands


def rows(median: int) -> Iterator[dict[str, Any]]:
    for account in range(RANGES * ACCOUNTS_PER_RANGE):
        usual = median // ACCOUNTS_PER_RANGE
        for n in range(usual + ((HOT_FACTOR - 1) * median if account == HOT_ACCOUNT else 0)):
            yield {"account": account, "n": n, "amount": (account * 7919 + n * 104_729) % 9973 / 7}


def measure(options: argparse.Namespace, cut_ranges: bool) -> float:
    """The median seconds of a job."""
    centres = [i / 2 for i in range(16)]
    expected = score_bands((SimpleNamespace(**row) for row in rows(options.median)), centres)
    with chunkwise.local(
        options.nodes,
        workers=options.workers,
        cut_ranges=cut_ranges,
        range_bytes="1T",  # The range must stay hot, as it would until its split was done.
        spread_bytes="1T",
        merge_after="1h",
    ) as db:
        columns = {"account": "int", "n": "int", "amount": "float"}
        table = db.create_table("txns", columns, key=("account", "n"))
        sample = [{"account": i * ACCOUNTS_PER_RANGE, "n": 0} for i in range(RANGES)]
        table.presplit(sample, total_bytes=1 << 60)
        table.load(rows(options.median))
        seconds = []
        for _ in range(2 * options.runs):
            started = time.perf_counter()
            job = table.submit(score_bands, {"centres": centres})
            if job.result() != expected:
                raise SystemExit("wrong answer")
            seconds.append(time.perf_counter() - started)
        receipt = (job.receipt or {})["passes"][0]
    median = statistics.median(seconds[options.runs :])
    print(
        f"{'chosen cover' if cut_ranges else 'a piece a range':16} {median * 1000:7.1f} ms"
        f"  {receipt['engine']}, {receipt['pieces']} pieces, {receipt['chunks']}"
    )
    return median


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--workers", type=int, default=4, help="on each node")
    parser.add_argument("--median", type=int, default=50_000, help="records in an ordinary range")
    parser.add_argument("--runs", type=int, default=15, help="timed, after as many untimed")
    options = parser.parse_args()
    chosen = measure(options, cut_ranges=True)
    print(f"the chosen cover is {measure(options, cut_ranges=False) / chosen:.1f} times faster")


if __name__ == "__main__":
    main()
