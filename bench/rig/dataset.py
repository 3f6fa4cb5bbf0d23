"""A table of a given size and seed, as generate_txns makes it."""

import os
import subprocess
from collections import deque
from collections.abc import Generator, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import chunkwise
from chunkwise.records import unpack
from wide import table as payments
from wide.job import Facts
from workload import data

BUILD = Path(os.environ.get("CHUNKWISE_BUILD") or Path(__file__).resolve().parents[2] / "build")
RECORD_BYTES = 625
LOAD_PAGE_RECORDS = 65_536
PAGES_AHEAD = 8  # Fewer generators are slower than the cluster.
SAMPLE_RECORDS = 20_000
MOST_SAMPLE_STRIDE = 5_000  # About a tenth of a range.


@dataclass(frozen=True)
class Dataset:
    records: int
    seed: int
    hot_account: bool = True
    thinning: int = 1  # Every nth record of a table n times as large, so more accounts.
    kind: str = "txns"  # The fixed mix's table, or "payments" for the wide set's.

    @property
    def columns(self) -> dict[str, str]:
        return data.COLUMNS if self.kind == "txns" else payments.COLUMNS

    @property
    def facts(self) -> Facts:
        """Of a `payments` table."""
        return Facts(self.records * self.thinning)

    @property
    def accounts(self) -> int:
        return data.account_count(self.records * self.thinning)

    def pages(self, columns: Sequence[str] = (), **options: int) -> Generator[bytes, None, None]:
        """Packed pages. `options` are those of generate_txns."""
        options = {"records": self.records, "seed": self.seed, "stride": 1, **options}
        for name in options.keys() & {"records", "begin", "end", "stride"}:
            options[name] *= self.thinning
        options["hot_account"] = int(self.hot_account)
        line = [str(BUILD / "bin" / "generate_txns"), f"--table={self.kind}"]
        line += [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        line += [f"--columns={','.join(columns)}"] if columns else []
        with subprocess.Popen(line, stdout=subprocess.PIPE, pipesize=1 << 20) as generator:
            assert generator.stdout is not None
            while header := generator.stdout.read(8):
                yield generator.stdout.read(int.from_bytes(header, "little"))
        if generator.returncode != 0:
            raise subprocess.CalledProcessError(generator.returncode, line)

    def load(
        self, db: chunkwise.Database, name: str = "txns", pages: Iterable[bytes] | None = None
    ) -> tuple[chunkwise.Table, chunkwise.Ack]:
        """Creates the table, and fills it by the bulk path."""
        table = self.create(db, name)
        return table, table.load_pages(pages or self.all_pages())

    def create(self, db: chunkwise.Database, name: str) -> chunkwise.Table:
        """An empty table, cut into the ranges that it will need."""
        table = db.create_table(name, self.columns, data.KEY)
        stride = min(max(1, self.records // SAMPLE_RECORDS), MOST_SAMPLE_STRIDE)
        sample = self.pages(data.KEY, stride=stride)
        record_bytes = RECORD_BYTES if self.kind == "txns" else payments.RECORD_BYTES
        table.presplit(
            [key for page in sample for key in unpack(page)], self.records * record_bytes
        )
        return table

    def all_pages(self) -> Iterator[bytes]:
        def make(begin: int) -> bytes:
            end = begin + LOAD_PAGE_RECORDS
            (page,) = self.pages(begin=begin, end=end, page_records=LOAD_PAGE_RECORDS)
            return page

        ahead: deque[Future[bytes]] = deque()
        with ThreadPoolExecutor(PAGES_AHEAD) as pool:
            for begin in range(0, self.records, LOAD_PAGE_RECORDS):
                ahead.append(pool.submit(make, begin))
                if len(ahead) > PAGES_AHEAD:
                    yield ahead.popleft().result()
            while ahead:
                yield ahead.popleft().result()
