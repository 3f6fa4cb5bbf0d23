"""The analyst's own loop on each partition of a cached table, and a hand-written merge."""

import collections
import itertools
import os
import pickle
import sys
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from operator import itemgetter
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from pyspark.sql import SparkSession
from rig.dataset import Dataset
from rig.traffic import JOBS as LOOPS

from .columns import CORES, arrow_table

PARTITIONS = 64
SETTINGS = {
    "spark.driver.host": "127.0.0.1",
    "spark.driver.bindAddress": "127.0.0.1",
    "spark.driver.memory": "32g",
    "spark.ui.enabled": "false",
    "spark.ui.showConsoleProgress": "false",
    "spark.log.level": "ERROR",
    "spark.sql.shuffle.partitions": CORES,
    # A file is a partition.
    "spark.sql.files.maxPartitionBytes": "1t",
    "spark.sql.files.openCostInBytes": "1t",
    # With any other value, Spark 4.1 measures the batch again for every row.
    "spark.sql.execution.arrow.maxBytesPerBatch": 2**31 - 1,
}


class Frame:
    def __init__(self, dataset: Dataset, scratch: Path) -> None:
        os.environ.update(
            SPARK_LOCAL_IP="127.0.0.1", PYSPARK_PYTHON=sys.executable, OMP_NUM_THREADS="1"
        )
        folders = dict.fromkeys(["spark.local.dir", "spark.sql.warehouse.dir"], str(scratch))
        builder = SparkSession.builder.master(f"local[{CORES}]").config(map=SETTINGS | folders)
        self._frame = builder.getOrCreate().read.parquet(*_write_files(dataset, scratch)).cache()
        # Spark orders the partitions by their size.
        accounts = self._frame.selectExpr("spark_partition_id() p", "account")
        starts = accounts.groupBy("p").min("account").collect()
        self._order = [partition for partition, _ in sorted(starts, key=itemgetter(1))]

    def split(self, columns: str, loop: Callable[[Iterable[Any]], Any]) -> list[Any]:
        """What `loop` returns for each partition, in key order."""
        run = partial(_run_partition, columns, loop)
        rows = self._frame.select(*columns.split()).mapInArrow(run, "result binary").collect()
        return [pickle.loads(rows[partition].result) for partition in self._order]


def _write_files(dataset: Dataset, folder: Path) -> Iterator[str]:
    """Each holds whole accounts."""
    table = arrow_table(dataset)
    accounts = table["account"].to_numpy()
    starts = np.searchsorted(accounts, accounts[np.arange(PARTITIONS) * len(table) // PARTITIONS])
    for begin, end in itertools.pairwise([*np.unique(starts), len(table)]):
        pq.write_table(table[begin:end], path := folder / f"{begin}.parquet")
        yield str(path)


def _run_partition(
    columns: str, loop: Callable[[Iterable[Any]], Any], batches: Iterable[pa.RecordBatch]
) -> Iterator[pa.RecordBatch]:
    def values(column: pa.Array) -> Any:
        return column.to_pylist() if column.null_count else column.to_numpy(False).tolist()

    record: Any = collections.namedtuple("Txn", columns)  # type: ignore[misc]
    make = partial(tuple.__new__, record)
    records = (map(make, zip(*map(values, batch.columns))) for batch in batches)
    yield pa.record_batch({"result": [pickle.dumps(loop(itertools.chain.from_iterable(records)))]})


def load(dataset: Dataset, scratch: Path) -> Callable[[], Frame]:
    frame = Frame(dataset, scratch)
    return lambda: frame


def _add(parts: Iterable[Mapping[Any, Any]]) -> dict[Any, Any]:
    total: dict[Any, Any] = {}
    for part in parts:
        for key, value in part.items():
            total[key] = total.get(key, 0) + value
    return total


def amount_histogram(frame: Frame, **params: Any) -> Any:
    parts = frame.split("ts amount_usd", partial(LOOPS["amount_histogram"], **params))
    return [sum(counts) for counts in zip(*parts)]


def spend_by_category(frame: Frame, **params: Any) -> Any:
    loop = partial(LOOPS["spend_by_category"], **params)
    return _add(frame.split("ts mcc amount_usd channel declined", loop))


def most_declined_merchants(frame: Frame, floor: float, k: int) -> Any:
    parts = frame.split(
        "merchant amount_usd declined",
        lambda txns: Counter(t.merchant for t in txns if t.declined and t.amount_usd >= floor),
    )
    return Counter(_add(parts)).most_common(k)


def riskiest(frame: Frame, **params: Any) -> Any:
    parts = frame.split("ts txn_id amount_usd channel device", partial(LOOPS["riskiest"], **params))
    return sorted(itertools.chain(*parts), reverse=True)[: params["k"]]


def velocity(frame: Frame, **params: Any) -> Any:
    parts = frame.split("account ts", partial(LOOPS["velocity"], **params))
    return Counter(dict(itertools.chain(*parts))).most_common(params["k"])


def unusual_amounts(frame: Frame, **params: Any) -> Any:
    loop = partial(LOOPS["unusual_amounts"], **params)
    return _add(frame.split("account amount_usd country", loop))


def longest_decline_run(frame: Frame, **params: Any) -> Any:
    loop = partial(LOOPS["longest_decline_run"], **params)
    return max(frame.split("account amount_usd declined", loop))


def reach(frame: Frame, seeds: list[int], hops: int, floor: float) -> Any:
    seen, frontier, sizes = set(seeds), set(seeds), []
    for _ in range(hops):
        parts = frame.split(
            "account counterparty amount_usd",
            lambda txns: {
                t.counterparty
                for t in txns
                if t.account in frontier and t.amount_usd >= floor and t.counterparty not in seen
            },
        )
        frontier = set().union(*parts)
        seen |= frontier
        sizes.append(len(frontier))
    return sizes, sorted(seen)[:100]


_JOBS: list[Callable[..., Any]] = [
    amount_histogram,
    spend_by_category,
    most_declined_merchants,
    riskiest,
    velocity,
    unusual_amounts,
    longest_decline_run,
    reach,
]
JOBS = {job.__name__: job for job in _JOBS}
