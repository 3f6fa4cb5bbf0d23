"""Times large parameters, large results and saves, beside a job and a load that have none.

    PYTHONHASHSEED=0 PYTHONPATH=python python3 bench/in_and_out.py --records 4e6
"""

import argparse
import random
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import chunkwise
from large_state import cluster
from rig.dataset import Dataset
from rig.processes import cluster_cpu_seconds

Case = tuple[str, Callable[[], object]]


def count_listed(txns: Iterable[Any], listed: Any) -> int:
    return sum(1 for t in txns if t.counterparty in listed)


def count_of_list(txns: Iterable[Any], listed: list[int]) -> int:
    wanted = set(listed)
    return sum(1 for t in txns if t.counterparty in wanted)


def count_accounts(txns: Iterable[Any], listed: set[int]) -> int:
    return sum(1 for t in txns if t.account in listed)


def count_names(txns: Iterable[Any], listed: set[str]) -> int:
    return sum(1 for t in txns if t.country in listed)


def features(txns: Iterable[Any]) -> list[tuple[int, int, float, str]]:
    return [(t.txn_id, t.account, t.amount_usd * 2, t.country) for t in txns]


def named_features(txns: Iterable[Any]) -> list[dict[str, Any]]:
    return [{"id": t.txn_id, "double": t.amount_usd * 2, "country": t.country} for t in txns]


def copy(txns: Iterable[Any]) -> list[Any]:
    return [t for t in txns]


def cases(db: chunkwise.Database, dataset: Dataset, ids: int) -> Iterator[Case]:
    def load() -> None:
        dataset.load(db, "again")
        db.drop_table("again")

    def save(function: Callable[..., Any], **options: Any) -> None:
        table.save(function, to="saved", **options)
        db.drop_table("saved")

    table = db.table("txns")
    listed = random.Random(dataset.seed).sample(range(4 * ids), ids)
    yield "no parameter", partial(table.run, count_listed, listed={1})
    yield "set of ints", partial(table.run, count_listed, listed=set(listed))
    yield "set of leading keys", partial(table.run, count_accounts, listed=set(listed))
    yield "list of ints", partial(table.run, count_of_list, listed=listed)
    yield "dict of floats", partial(table.run, count_listed, listed=dict.fromkeys(listed, 0.5))
    yield "set of texts", partial(table.run, count_names, listed={f"c{n}" for n in listed})
    yield "return tuples", partial(table.run, features)
    yield "return dicts", partial(table.run, named_features)
    yield "load", load
    yield "save dicts", partial(save, named_features, key="id")
    yield "save a copy", partial(save, copy, key="txn_id")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help="parts of their names")
    parser.add_argument("--records", type=lambda text: int(float(text)), default=4_000_000)
    parser.add_argument("--ids", type=int, default=200_000)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    options = parser.parse_args()
    dataset = Dataset(options.records, 1)
    with tempfile.TemporaryDirectory() as name, cluster(Path(name), options) as db:
        dataset.load(db)
        print("seconds of each run: the wait / the client's processor time / the cluster's")
        for title, run in cases(db, dataset, options.ids):
            if options.cases and not any(part in title for part in options.cases):
                continue
            clocks: list[Callable[[], float]] = [
                time.monotonic,
                time.process_time,
                partial(cluster_cpu_seconds, Path(name)),
            ]
            figures = []
            for _ in range(options.runs):
                before = [clock() for clock in clocks]
                run()
                figures.append(" / ".join(f"{c() - b:5.2f}" for c, b in zip(clocks, before)))
            print(f"{title:20}", *figures, sep="    ", flush=True)


if __name__ == "__main__":
    main()
