"""Bulk load: pages are staged in parallel, and appear together at one snapshot."""

import contextlib
import itertools
import json
import os
import re
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from .batches import Columns, is_arrow, is_frame, pack_batch
from .command import run_program
from .errors import Error, InvalidInput
from .records import CONTENT_TYPE
from .transport import Request, Transport
from .writers import Ack, new_id

FIRST_PAGE_RECORDS = 1000
MAX_PAGE_RECORDS = 500_000
PAGE_BYTES = 32 << 20
PAGES_IN_FLIGHT = 6
ABANDON_TIMEOUT = 1.0
STAGE_SHARE = 10.0  # Seconds. Staging a page again is costly, so a slow node gets longer.


def load_text_files(transport: Transport, table: str, files: Sequence[str]) -> Ack:
    """CSV and JSON Lines are read by the chunkwise program, so both read a file alike."""
    options, environment = transport.command_options()
    paths = [os.path.abspath(file) for file in files]
    printed = run_program("load", table, *paths, *options, environment=environment)
    records, snapshot = re.findall(r"^loaded (\d+) records .* snapshot (\d+)$", printed, re.M)[-1]
    return Ack(int(snapshot), int(records))


def read_parquet(files: Sequence[str]) -> Iterator[Any]:
    try:
        import pyarrow.parquet
    except ImportError:
        raise InvalidInput("reading Parquet needs pyarrow: pip install pyarrow") from None
    for file in files:
        try:
            yield from pyarrow.parquet.ParquetFile(file).iter_batches()
        except (OSError, pyarrow.ArrowException) as error:
            raise InvalidInput(f"cannot read {file}: {error}") from error


def paginate(columns: Columns, sources: Iterable[Any]) -> Iterator[bytes]:
    """Each source is a DataFrame, an Arrow table or an iterable of dicts."""
    size, done = FIRST_PAGE_RECORDS, 0
    for source in sources:
        sliceable = source.iloc if is_frame(source) else source if is_arrow(source) else None
        dicts = iter(source if sliceable is None else ())
        start = 0
        while len(
            rows := list(itertools.islice(dicts, size))
            if sliceable is None
            else sliceable[start : start + size]
        ):
            page = pack_batch(columns, rows, done)
            start, done = start + len(rows), done + len(rows)
            size = min(max(len(rows) * PAGE_BYTES // len(page), 1), MAX_PAGE_RECORDS)
            yield page
    if done == 0:
        yield pack_batch(columns, [])


def load_pages(transport: Transport, path: str, pages: Iterable[bytes], timeout: float) -> Ack:
    """`timeout` is for each page, and for the commit."""
    load = new_id()

    def post(verb: str, body: bytes = b"", **query: object) -> Request:
        headers = {"Content-Type": CONTENT_TYPE}
        return Request("POST", f"{path}/{verb}", body, {"load": load, **query}, headers)

    def stage(number: int, page: bytes) -> int:
        reply = transport.call(post("stage", page, page=number), timeout, STAGE_SHARE)[0]
        return int(json.loads(reply)["records"])

    staged: list[Future[int]] = []
    try:
        with ThreadPoolExecutor(PAGES_IN_FLIGHT) as pool:
            for number, page in enumerate(pages):
                if number >= PAGES_IN_FLIGHT:
                    staged[number - PAGES_IN_FLIGHT].result()
                staged.append(pool.submit(stage, number, page))
        records = sum(future.result() for future in staged)
    except BaseException:
        # If this fails too, the cluster drops the pages by itself after a while.
        with contextlib.suppress(Error):
            transport.call(post("abandon"), ABANDON_TIMEOUT)
        raise
    commit = post("commit", pages=len(staged))
    reply = transport.fail_over(
        lambda attempt: transport.send(attempt, commit)[0], timeout, STAGE_SHARE, changes_data=True
    )
    return Ack(json.loads(reply)["snapshot"], records)
