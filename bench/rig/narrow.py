"""The `txns` table without its wide columns, and CPython's answers on it."""

import itertools
from collections import namedtuple
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import chunkwise
from chunkwise.records import unpack, unpack_columns
from workload import data

from .dataset import LOAD_PAGE_RECORDS, MOST_SAMPLE_STRIDE, SAMPLE_RECORDS, Dataset

COLUMNS = [
    *data.KEY,
    *"counterparty merchant amount_cents amount_usd country channel device declined".split(),
]
RECORD_BYTES = 80


def load(
    dataset: Dataset, db: chunkwise.Database, name: str = "txns", columns: Sequence[str] = COLUMNS
) -> chunkwise.Table:
    table = db.create_table(name, {column: data.COLUMNS[column] for column in columns}, data.KEY)
    stride = min(max(1, dataset.records // SAMPLE_RECORDS), MOST_SAMPLE_STRIDE)
    sample = [key for page in dataset.pages(data.KEY, stride=stride) for key in unpack(page)]
    table.presplit(sample, dataset.records * RECORD_BYTES)

    def make(begin: int) -> list[bytes]:
        size = 4 * LOAD_PAGE_RECORDS
        return list(dataset.pages(columns, begin=begin, end=begin + size, page_records=size))

    def pages() -> Iterator[bytes]:
        begins = iter(range(0, dataset.records, 4 * LOAD_PAGE_RECORDS))
        with ThreadPoolExecutor(4) as pool:
            while some := list(itertools.islice(begins, 8)):
                yield from itertools.chain.from_iterable(pool.map(make, some))

    table.load_pages(pages())
    return table


class Records:
    """For a job to loop over any number of times. They come from the seed, not from the store."""

    def __init__(self, dataset: Dataset):
        self._dataset = dataset

    def __iter__(self) -> Iterator[Any]:
        record: Any = namedtuple("Txn", COLUMNS)  # type: ignore[misc]
        for page in self._dataset.pages(COLUMNS):
            yield from map(record, *(column.to_list() for column in unpack_columns(page)[1]))
