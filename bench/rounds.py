"""Counts the rounds of passes with carried state or float sums, and the bytes that they bring to
the driver, on many small ranges in small cells. Every answer is checked against CPython's.

    python3 bench/rounds.py --nodes 24 --cell-size 6
"""

import argparse
import random
import statistics
import sys
import time
from collections import Counter, defaultdict, deque, namedtuple
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "python"))

import chunkwise  # noqa: E402
from rig.reference import identical  # noqa: E402

COLUMNS = {"account": "int", "ts": "int", "mcc": "int", "amount": "float"}
RECORDS_PER_ACCOUNT = 200
Txn = namedtuple("Txn", "account ts mcc amount")


def histogram(txns: Iterable[Any]) -> Counter[int]:
    return Counter(int(t.amount) // 10 for t in txns)


def sum_by_category(txns: Iterable[Any]) -> dict[int, float]:
    spend: dict[int, float] = {}
    for t in txns:
        spend[t.mcc] = spend.get(t.mcc, 0.0) + t.amount
    return spend


def window(txns: Iterable[Any], seconds: int) -> int:
    recent: defaultdict[int, deque[int]] = defaultdict(deque)
    crowding = 0
    for t in txns:
        times = recent[t.account]
        times.append(t.ts)
        while times[0] < t.ts - seconds:
            times.popleft()
        crowding += len(times)
    return crowding


def last_few(txns: Iterable[Any], count: int) -> int:
    amounts: deque[float] = deque(maxlen=count)
    rises = 0
    for t in txns:
        amounts.append(t.amount)
        rises += t.amount > amounts[0]
    return rises


def smoothed(txns: Iterable[Any], alpha: float) -> int:
    average: dict[int, float] = {}
    alerts = 0
    for t in txns:
        usual = average.get(t.account, t.amount)
        alerts += t.amount > usual
        average[t.account] = alpha * t.amount + (1 - alpha) * usual
    return alerts


def make_rows(records: int, hot_share: float) -> list[Any]:
    """The hot account is in the middle. Each account has a record every two seconds or so."""
    draw = random.Random(1)
    others = int(records * (1 - hot_share)) // RECORDS_PER_ACCOUNT
    rows = []
    for account in range(others + 1):
        ts = 0
        for _ in range(int(records * hot_share) if account == others // 2 else RECORDS_PER_ACCOUNT):
            ts += draw.randrange(1, 4)
            rows.append(Txn(account, ts, draw.randrange(300), draw.uniform(1, 200)))
    return rows


def measure(table: Any, rows: list[Any], runs: int, job: Callable[..., Any], **params: Any) -> None:
    expected = job(rows, **params)
    receipts, waits = [], []
    for _ in range(2 * runs):
        started = time.perf_counter()
        handle = table.submit(job, params)
        if not identical(handle.result(), expected):
            sys.exit(f"{job.__name__} gave a wrong answer")
        waits.append(1000 * (time.perf_counter() - started))
        receipts.append(handle.receipt["passes"][0])

    def median(field: str) -> float:
        return float(statistics.median(receipt[field] for receipt in receipts[runs:]))

    name = " ".join([job.__name__, *(f"{key}={value}" for key, value in params.items())])
    most_rounds = max(receipt["rounds"] for receipt in receipts[runs:])
    print(
        f"{name:26}{median('rounds'):7.0f}{most_rounds:6}{median('pieces'):8.0f}"
        f"{median('result_bytes') / 1e3:10.0f}{statistics.median(waits[runs:]):8.1f}"
        f"  {receipts[-1]['mode']}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--cell-size", type=int, default=6)
    parser.add_argument("--records", type=int, default=3_000_000)
    parser.add_argument("--ranges", type=int, default=150)
    parser.add_argument("--hot-share", type=float, default=0.6)
    parser.add_argument("--runs", type=int, default=9, help="counted, after as many that are not")
    parser.add_argument("--dir", type=Path, help="keep the cluster's folder there")
    options = parser.parse_args()
    rows = make_rows(options.records, options.hot_share)
    with chunkwise.local(
        options.nodes,
        options.dir,
        workers=1,
        cell_size=options.cell_size,
        range_bytes="64M",
        spread_bytes="64M",
        merge_after="1h",
    ) as db:
        table = db.create_table("txns", COLUMNS, key=("account", "ts"))
        sample = [{"account": row.account, "ts": row.ts} for row in rows[::100]]
        ranges = table.presplit(sample, total_bytes=options.ranges * (45 << 20))
        table.load(row._asdict() for row in rows)
        print(f"{len(rows)} records in {ranges} ranges")
        print(f"{'':26} rounds  most  pieces        kB      ms")
        measure(table, rows, options.runs, histogram)
        measure(table, rows, options.runs, sum_by_category)
        for seconds in (6_000, 60_000, 140_000, 400_000):
            measure(table, rows, options.runs, window, seconds=seconds)
        measure(table, rows, options.runs, last_few, count=5)
        measure(table, rows, options.runs, last_few, count=50_000)
        for alpha in (0.05, 0.0005):
            measure(table, rows, options.runs, smoothed, alpha=alpha)


if __name__ == "__main__":
    main()
