"""Times each way in and out (Python, the command line, HTTP) on small and large inputs.

    python3 bench/interfaces.py [--records 2000000] [--only load]
"""

import argparse
import gzip
import http.client
import itertools
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import numpy
import pandas

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "python"))

import chunkwise  # noqa: E402
from chunkwise.command import find_program  # noqa: E402

COLUMNS = {"id": "int", "account": "int", "at": "timestamp", "usd": "float", "channel": "str"}
COLUMNS |= {"memo": "str", "device": "int?", "approved": "bool"}
BATCH = 100_000
SMALL_JOB = "def total(rows):\n    return sum(r.account for r in rows)\n"
LARGE_JOB = "def amounts(rows):\n    return {r.id: r.usd for r in rows}\n"


def make_frame(records: int) -> Any:
    random = numpy.random.default_rng(1)
    ids = numpy.arange(records)
    devices = pandas.Series(random.integers(0, 10**6, records), dtype="Int64")
    return pandas.DataFrame(
        {
            "id": ids,
            "account": random.integers(0, 10**7, records),
            "at": pandas.to_datetime(1767225600 + ids, unit="s", utc=True),
            "usd": random.integers(1, 10**6, records) / 100,
            "channel": random.choice(["web", "pos", "app", "atm"], records).astype(object),
            "memo": [f"invoice {n:09} for services rendered" for n in ids],
            "device": devices.mask(ids % 5 == 0),
            "approved": ids % 17 > 0,
        }
    )


class Timings:
    def __init__(self, db: chunkwise.Database, records: int, folder: Path, only: str):
        self.db, self.folder, self.only = db, folder, only
        self.frame = make_frame(records)
        self.names = (f"t{number}" for number in itertools.count())
        self.small, self.large = self.new_table(), self.new_table()
        self.small.write(self.frame[:1000])
        self.large.load(self.frame)
        home = Path(str(db.folder))
        self.token = (home / "token").read_text().strip()
        self.http = http.client.HTTPConnection(db.status()["nodes"][0]["address"])
        (folder / "jobs.py").write_text(SMALL_JOB + LARGE_JOB)

    def new_table(self) -> chunkwise.Table:
        return self.db.create_table(next(self.names), COLUMNS, "id")

    def time(self, name: str, records: int, action: Callable[[], object]) -> None:
        """A small input is repeated 200 times and a large one 3."""
        if self.only not in name:
            return
        seconds = []
        for _ in range(200 if records <= 1000 else 3):
            started = time.perf_counter()
            action()
            seconds.append(time.perf_counter() - started)
        median = statistics.median(seconds)
        rate = f"{records / median:12,.0f} records/s" if records > 1000 else ""
        spread = f"({1e3 * min(seconds):.2f} to {1e3 * max(seconds):.2f})"
        print(f"{name:36}{records:>10,} {1e3 * median:9.2f} ms {spread:22}{rate}", flush=True)

    def post(self, table: chunkwise.Table, verb: str, body: str) -> bytes:
        headers = {"Authorization": f"Bearer {self.token}"}
        self.http.request("POST", f"/v1/tables/{table.name}/{verb}", body.encode(), headers)
        response = self.http.getresponse()
        assert response.status == 200
        return response.read()

    def command(self, *arguments: object) -> None:
        line = [find_program(), *map(str, arguments), "--dir", str(self.db.folder)]
        subprocess.run(line, check=True, stdout=subprocess.DEVNULL)

    def python(self) -> None:
        records, batch, target = len(self.frame), self.frame[:BATCH], self.new_table()
        dicts = batch.astype(object).where(batch.notna(), None).to_dict("records")
        for record in dicts:
            record["at"] = record["at"].to_pydatetime()
        self.time("Python: write", 1, lambda: target.write(dicts[:1]))
        self.time("Python: get", 1, lambda: self.large.get(777))
        self.time("Python: scan", 10, lambda: list(self.large.scan(start=700, before=710)))
        self.time("Python: job", 1000, lambda: self.small.run(chunkwise.Source(SMALL_JOB, "total")))
        self.time("Python: write dicts", BATCH, lambda: target.write(dicts))
        self.time("Python: write a DataFrame", BATCH, lambda: target.write(batch))
        self.time("Python: load a DataFrame", records, lambda: self.new_table().load(self.frame))
        self.time("Python: scan", records, lambda: drain(self.large.scan()))
        large = chunkwise.Source(LARGE_JOB, "amounts")
        self.time("Python: large result", records, lambda: self.large.run(large))

    def over_http(self) -> None:
        target = self.new_table()
        one, many = (
            self.frame[:n].to_json(orient="records", date_format="iso") for n in (1, BATCH)
        )
        job = json.dumps({"source": SMALL_JOB, "function": "total"})
        self.time("HTTP: write", 1, lambda: self.post(target, "write", one))
        self.time("HTTP: get", 1, lambda: self.post(self.large, "get", '{"key": [777]}'))
        self.time("HTTP: job", 1000, lambda: self.post(self.small, "jobs", job))
        self.time("HTTP: write JSON", BATCH, lambda: self.post(target, "write", many))
        self.time(
            "HTTP: scan JSON", 50_000, lambda: self.post(self.large, "scan", '{"limit": 50000}')
        )

    def command_line(self) -> None:
        records, jobs = len(self.frame), self.folder / "jobs.py"
        run = ["run", "--table"]
        self.time(
            "command: job", 1000, lambda: self.command(*run, self.small.name, f"{jobs}:total")
        )
        large = [*run, self.large.name, f"{jobs}:amounts", "--json"]
        self.time("command: large result", records, lambda: self.command(*large))
        if self.only not in "command: load":
            return
        text = self.frame.to_csv(index=False).encode()
        lines = self.frame.to_json(orient="records", lines=True, date_format="iso").encode()
        files = {"a.csv": text, "a.csv.gz": gzip.compress(text, 1), "a.jsonl": lines}
        for name, content in files.items():
            (path := self.folder / name).write_bytes(content)
            self.time(
                f"command: load {name}",
                records,
                lambda: self.command("load", next(self.names), path, "--key", "id"),
            )


def drain(records: Iterable[object]) -> None:
    for _ in records:
        pass


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=2_000_000)
    parser.add_argument("--only", default="", help="time only what has this in its name")
    options = parser.parse_args()
    with chunkwise.local(nodes=3) as db, tempfile.TemporaryDirectory() as folder:
        timings = Timings(db, options.records, Path(folder), options.only)
        timings.python()
        timings.over_http()
        timings.command_line()


if __name__ == "__main__":
    main()
