"""The records that the cluster holds, as arrays of the columns that the jobs read."""

import os
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from chunkwise.records import PackedColumn, unpack_columns
from rig.dataset import Dataset
from workload import data

CORES = len(os.sched_getaffinity(0))
PAGE_RECORDS = 1 << 20
NUMBERS = ["account", "ts", "txn_id", "counterparty", "merchant", "mcc", "amount_usd"]
USED = [*NUMBERS, "country", "channel", "device", "declined"]
COUNTRIES = [market[0] for market in data.MARKETS]
CHANNELS = ["pos", "web", "app", "atm"]
CHOICES = {"country": COUNTRIES, "channel": CHANNELS}


def _array(column: PackedColumn) -> pa.Array:
    mask = np.frombuffer(column.nulls, bool) if column.nulls else None
    if column.type in ("str", "decimal"):
        buffers = pa.py_buffer(column.offsets), pa.py_buffer(column.text)
        entries = pa.StringArray.from_buffers(len(column.offsets) // 4 - 1, *buffers)
        codes = (
            np.frombuffer(column.values, np.uint32) if column.values else np.arange(len(entries))
        )
        return entries.take(pa.array(codes, mask=mask))
    kind = {"int": "i8", "float": "f8", "bool": "?", "timestamp": "M8[us]"}[column.type]
    return pa.array(np.frombuffer(column.values, kind), mask=mask)


def arrow_table(dataset: Dataset, columns: list[str] = USED) -> pa.Table:
    """In key order."""

    def page_at(begin: int) -> pa.RecordBatch:
        (page,) = dataset.pages(
            columns, begin=begin, end=begin + PAGE_RECORDS, page_records=PAGE_RECORDS
        )
        return pa.record_batch({column.name: _array(column) for column in unpack_columns(page)[1]})

    with ThreadPoolExecutor(CORES) as pool:
        return pa.Table.from_batches(pool.map(page_at, range(0, dataset.records, PAGE_RECORDS)))


def codes(table: pa.Table, name: str) -> Any:
    """Each record's place in CHOICES."""
    return pc.index_in(table[name], pa.array(CHOICES[name])).to_numpy().astype(np.uint8)
