"""Checks the wide set's SQL twins against their jobs in CPython. No cluster takes part."""

import argparse
import math
import random
import sys
import time
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

from peers.remote import DEFAULT_ENVIRONMENT, Peer, install
from rig.dataset import Dataset
from rig.ingest import WriteLog
from rig.reference import Snapshot
from rig.traffic import draw_params
from wide import catalog


def _plain(value: Any) -> Any:
    if isinstance(value, list | tuple):
        return [_plain(item) for item in value]
    if isinstance(value, datetime) and value.tzinfo:
        return value.astimezone(UTC).replace(tzinfo=None)
    return float(value) if isinstance(value, int | Decimal) else value


def _close(a: Any, b: Any) -> bool:
    if isinstance(a, list) and isinstance(b, list):
        return len(a) == len(b) and all(map(_close, a, b))
    if isinstance(a, float) and isinstance(b, float):
        return math.isclose(a, b, rel_tol=1e-6, abs_tol=1e-9)
    return bool(a == b)


def unmatched(ours: Iterable[Sequence[Any]], theirs: Iterable[Sequence[Any]]) -> list[list[Any]]:
    """The rows of each side that the other lacks."""
    left, right = (sorted(_plain(list(rows)), key=repr) for rows in (ours, theirs))
    missing = []
    for row in left:
        match = next((i for i, other in enumerate(right) if _close(row, other)), None)
        if match is None:
            missing.append(row)
        else:
            del right[match]
    return [missing, right]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--batch", nargs="+", choices=catalog.BATCHES, default=catalog.BATCHES)
    add("--jobs", nargs="+", default=[], metavar="JOB", help="only these")
    add("--records", type=int, default=200_000)
    add("--seed", type=int, default=1)
    add("--environment", type=Path, default=DEFAULT_ENVIRONMENT, help="the peers' packages")
    options = parser.parse_args()
    dataset = Dataset(options.records, options.seed, kind="payments")
    records = list(Snapshot(dataset, WriteLog(0, []), 0, list(dataset.columns)))
    install(options.environment)
    differ = 0
    with Peer("wide_duck", options.environment, dataset) as peer:
        for name in catalog.select(options.batch, options.jobs):
            job = catalog.job_named(name)
            params = draw_params(name, random.Random(f"{options.seed} {name}"), dataset)
            started = time.process_time()
            answer = job.function(records, **params)
            spent = (time.process_time() - started) * 1e9 / len(records)
            print(f"{name}: CPython {spent:,.0f} ns a record", end="", flush=True)
            if job.sql is None:
                print(", no twin")
                continue
            twin, rows = peer.run(name, params), list(job.rows(answer))
            print(f", {len(rows)} rows, twin {twin.seconds * 1000:.1f} ms")
            only_ours, only_theirs = unmatched(rows, twin.value or [])
            if twin.error or only_ours or only_theirs:
                differ += 1
                print(f"  DIFFERS for {params!r:.200}: {twin.error or ''}")
                print(f"  job: {only_ours[:3]!r:.400}\n  twin: {only_theirs[:3]!r:.400}")
    print(f"{differ} twins differ")
    return 1 if differ else 0


if __name__ == "__main__":
    sys.exit(main())
