"""Checks the wide set's SQL twins against their jobs in CPython. No cluster takes part.

    python3 bench/wide_twins.py batch4
"""

import argparse
import math
import pickle
import random
import sys
import time
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "python"))

from peers.remote import DEFAULT_ENVIRONMENT, Peer, install  # noqa: E402
from rig.dataset import Dataset  # noqa: E402
from rig.ingest import WriteLog  # noqa: E402
from rig.reference import Snapshot  # noqa: E402
from rig.traffic import draw_params  # noqa: E402
from wide import catalog  # noqa: E402
from wide.job import Facts  # noqa: E402

LARGEST_TABLE = Facts(1_250_000_000)


class Table:
    """Offers a job no more than the reference does."""

    def __init__(self, dataset: Dataset) -> None:
        self._records = list(Snapshot(dataset, WriteLog(0, []), 0, list(dataset.columns)))

    def __iter__(self) -> Iterator[Any]:
        return iter(self._records)

    def __len__(self) -> int:
        return len(self._records)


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


def agrees(name: str, params: dict[str, Any], table: Table, peer: Peer) -> bool:
    job = catalog.job_named(name)
    started = time.process_time()
    answer = job.function(table, **params)
    spent = (time.process_time() - started) * 1e9 / len(table)
    size = len(pickle.dumps(answer)) / 1e3
    print(f"{name}: CPython {spent:,.0f} ns a record, answer {size:,.1f} kB", end="", flush=True)
    if job.sql is None:
        print(", no twin")
        return True
    twin, rows = peer.run(name, params), list(job.rows(answer))
    print(f", {len(rows)} rows, twin {twin.seconds * 1000:.1f} ms")
    only_ours, only_theirs = unmatched(rows, twin.value or [])
    if twin.error or only_ours or only_theirs:
        print(f"  DIFFERS for {params!r:.200}: {twin.error or ''}")
        print(f"  job: {only_ours[:3]!r:.400}\n  twin: {only_theirs[:3]!r:.400}")
        return False
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("batch", choices=catalog.ALL_BATCHES, help="it may be held back: Chunkwise runs nothing")
    add("--jobs", nargs="+", default=[], metavar="JOB", help="only these")
    add("--records", type=int, default=200_000)
    add("--draws", type=int, default=3, help="of each job's parameters (3)")
    add("--seed", type=int, default=1)
    add("--environment", type=Path, default=DEFAULT_ENVIRONMENT, help="the peers' packages")
    options = parser.parse_args()
    dataset = Dataset(options.records, options.seed, kind="payments")
    table = Table(dataset)
    install(options.environment)
    differ = 0
    with Peer("wide_duck", options.environment, dataset) as peer:
        for name in catalog.select([], options.jobs, options.batch):
            rng = random.Random(f"{options.seed} {name}")
            draws = [draw_params(name, rng, dataset) for _ in range(options.draws)]
            catalog.job_named(name).params(rng, LARGEST_TABLE)  # It must not raise.
            differ += not all(agrees(name, params, table, peer) for params in draws)
    print(f"{differ} twins differ")
    return 1 if differ else 0


if __name__ == "__main__":
    sys.exit(main())
