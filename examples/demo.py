"""Starts a cluster, streams transactions in, and runs three plain Python jobs on them.

Each job is shown with how it was split, and its answer is compared with what CPython returns for
the same function on a list.
"""

import argparse
import sys
import time
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import chunkwise
from demo_jobs import accounts_within_reach, amounts_histogram, riskiest_payments

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "bench"))
from workload import data  # noqa: E402

BATCH_RECORDS = 5_000


def heading(text: str) -> None:
    print(f"\n{text}\n{'=' * len(text)}", flush=True)


def show(txns: chunkwise.Table, records: list[Any], job: Callable[..., Any], **params: Any) -> bool:
    """Returns whether the cluster's answer is CPython's."""
    heading(f"{job.__name__}({', '.join(f'{k}={v!r}' for k, v in params.items())})")
    print(txns.explain(job, **params))

    submitted = txns.submit(job, params)
    answer, receipt = submitted.result(), submitted.receipt
    assert receipt is not None
    print(f"answer: {answer!r}")
    print(f"snapshot {receipt['snapshot']}, {receipt['seconds']['total'] * 1000:.0f} ms")
    for each in receipt["passes"]:
        print(
            f"  line {each['line']}: {each['mode']}, {each['engine']}; {each['records']:,} records "
            f"in {each['pieces']} pieces on {each['nodes']} nodes"
        )
    exact = repr(answer) == repr(job(records, **params))
    print("CPython on a list gives", "exactly the same" if exact else "A DIFFERENT ANSWER")
    return exact


def main() -> int:
    parser = argparse.ArgumentParser("./dev demo", description=__doc__)
    parser.add_argument("--records", type=int, default=200_000)
    parser.add_argument("--nodes", type=int, default=5)
    options = parser.parse_args()

    heading(f"Starting {options.nodes} nodes, and writing {options.records:,} transactions")
    rows = data.rows(options.records, seed=1)
    # Ranges are small here, so that a small table is cut up as a large one would be.
    with chunkwise.local(nodes=options.nodes, range_bytes="8M") as db:
        txns = db.create_table("txns", columns=data.COLUMNS, key=data.KEY)
        txns.presplit(
            [{name: row[name] for name in data.KEY} for row in rows[::100]], 625 * len(rows)
        )
        started = time.monotonic()
        for begin in range(0, len(rows), BATCH_RECORDS):
            txns.write(rows[begin : begin + BATCH_RECORDS])
        print(f"every batch is synced and committed after {time.monotonic() - started:.1f} s")

        rows.sort(key=lambda row: [row[name] for name in data.KEY])
        records = [SimpleNamespace(**row) for row in rows]
        exact = [
            show(txns, records, riskiest_payments, web_penalty=0.8, k=3),
            show(txns, records, amounts_histogram, channel="web"),
            show(txns, records, accounts_within_reach, start=7, hops=3, floor=200.0),
        ]
    print("\nThe cluster has stopped, and its data is removed.")
    return 0 if all(exact) else 1


if __name__ == "__main__":
    sys.exit(main())
