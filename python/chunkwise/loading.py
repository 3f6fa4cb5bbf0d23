"""Bulk load: pages are staged in parallel, and appear together at one snapshot."""

import itertools
import json
import os
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from .batches import Columns, is_arrow, is_frame, pack_batch
from .command import run_program
from .errors import InvalidInput
from .records import CONTENT_TYPE
from .transport import Request, Transport
from .writers import Ack, Writers

FIRST_PAGE_RECORDS = 1000
MAX_PAGE_RECORDS = 500_000
PAGE_BYTES = 32 << 20
PAGES_IN_FLIGHT = 4
STAGE_SHARE = 10.0  # Seconds. Staging a page again is costly, so a slow node gets longer.


def load_text_files(transport: Transport, table: str, files: Sequence[str]) -> Ack:
    """CSV and JSON Lines are read by the chunkwise program, so both read a file alike."""
    options, environment = transport.command_options()
    paths = [os.path.abspath(file) for file in files]
    reply = json.loads(
        run_program("load", table, *paths, "--json", *options, environment=environment)
    )
    return Ack(reply["snapshot"], reply["records"])


def read_parquet(files: Sequence[str]) -> Iterator[Any]:
    try:
        import pyarrow.parquet  # type: ignore[import]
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


def load_pages(
    transport: Transport, writers: Writers, path: str, pages: Iterable[bytes], timeout: float
) -> Ack:
    """`timeout` is for each page, and for the commit."""

    def stage(page: bytes) -> Any:
        request = Request("POST", f"{path}/stage", page, headers={"Content-Type": CONTENT_TYPE})
        return json.loads(transport.call(request, timeout, STAGE_SHARE)[0])

    staged = []
    in_flight: deque[Future[Any]] = deque()
    with ThreadPoolExecutor(PAGES_IN_FLIGHT) as pool:
        for page in pages:
            in_flight.append(pool.submit(stage, page))
            if len(in_flight) > PAGES_IN_FLIGHT:
                staged.append(in_flight.popleft().result())
        staged += [future.result() for future in in_flight]
    body = json.dumps({"parts": [reply["part"] for reply in staged]}).encode()
    ack = writers.commit(Request("POST", f"{path}/commit", body), timeout, STAGE_SHARE)
    return Ack(ack.snapshot, sum(reply["records"] for reply in staged))
