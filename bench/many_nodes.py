"""Starts many node processes on this machine, checks their answers, and says what each costs.

    python3 bench/many_nodes.py --nodes 1000
"""

import argparse
import http.client
import json
import random
import statistics
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

import psutil

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "python"))

import chunkwise  # noqa: E402
from rig.processes import kibibytes_of, nodes_of, own_cpu_seconds  # noqa: E402

RECORDS_PER_NODE = 200
BATCH_RECORDS = 1000
Counters = dict[str, float]


def total_by_remainder(records: Iterable[Any], modulus: int) -> dict[int, float]:
    totals: dict[int, float] = {}
    for record in records:
        totals[record.id % modulus] = totals.get(record.id % modulus, 0.0) + record.amount
    return totals


class Meter:
    """Reads every node's own counters, and the kernel's about it."""

    def __init__(self, folder: Path):
        self._nodes = nodes_of(folder)
        self._headers = {"Authorization": "Bearer " + (folder / "token").read_text().strip()}

    def read(self) -> list[Counters]:
        with ThreadPoolExecutor(8) as pool:
            return list(pool.map(self._read_node, self._nodes))

    def _read_node(self, node: dict[str, Any]) -> Counters:
        with closing(http.client.HTTPConnection(node["address"], timeout=60)) as connection:
            connection.request("GET", "/v1/node", headers=self._headers)
            own = json.load(connection.getresponse())
        return {
            "messages": own["messages_sent"],
            "kilobytes": own["bytes_sent"] / 1e3,
            "cpu ms": 1000 * own_cpu_seconds(node["pid"]),
            "connections": own["peer_connections"],
            "threads": psutil.Process(node["pid"]).num_threads(),
            "private MiB": kibibytes_of(node["pid"], "RssAnon") / 1024,
        }

    @contextmanager
    def phase(self, name: str) -> Iterator[None]:
        before = self.read()
        started = time.monotonic()
        yield
        seconds = time.monotonic() - started
        after = self.read()
        print(f"{name}: {seconds:.1f} s; median / mean / greatest node")
        for counter in ("messages", "kilobytes", "cpu ms"):
            rates = [(new[counter] - old[counter]) / seconds for old, new in zip(before, after)]
            print_spread(f"{counter} a second", rates)
        for gauge in ("connections", "threads", "private MiB"):
            print_spread(gauge, [node[gauge] for node in after])


def print_spread(name: str, values: list[float]) -> None:
    spread = statistics.median(values), statistics.fmean(values), max(values)
    print(f"  {name:<22}" + " / ".join(f"{value:.1f}" for value in spread), flush=True)


def time_each(name: str, action: Callable[[Any], object], items: Iterable[Any]) -> None:
    waits = []
    for item in items:
        started = time.monotonic()
        action(item)
        waits.append(1000 * (time.monotonic() - started))
    print(f"{name}: first {waits[0]:.0f} ms, median {statistics.median(waits):.1f} ms", flush=True)


def exercise(db: Any, meter: Meter, options: argparse.Namespace) -> None:
    draw = random.Random(1)
    rows = [{"id": i, "amount": draw.random()} for i in range(options.nodes * RECORDS_PER_NODE)]
    table = db.create_table("many", {"id": "int", "amount": "float"}, ["id"])
    ranges = table.presplit([{"id": row["id"]} for row in rows[::20]], options.nodes * (4 << 20))
    print(f"{len(rows)} records in {ranges} ranges")
    with meter.phase("at rest"):
        time.sleep(options.rest)

    shuffled = draw.sample(rows, len(rows))
    with meter.phase("writing"):
        batches = (shuffled[i : i + BATCH_RECORDS] for i in range(0, len(rows), BATCH_RECORDS))
        time_each("a write across all keys", table.write, list(batches) * options.rounds)
    records = list(table.scan())
    if [dict(record) for record in records] != rows:
        sys.exit("a scan differs from what was written")

    shapes: Counter[str] = Counter()

    def check_job(modulus: int) -> None:
        job = table.submit(total_by_remainder, {"modulus": modulus})
        answers[modulus] = job.result()
        shapes.update(
            f"{p['mode']}, {p['engine']}, {p['nodes']} nodes" for p in job.receipt["passes"]
        )

    answers: dict[int, dict[int, float]] = {}
    if options.jobs:
        with meter.phase("running jobs"):
            time_each("a job", check_job, range(2, 2 + options.jobs))
    for modulus, answer in answers.items():
        if list(answer.items()) != list(total_by_remainder(records, modulus).items()):
            sys.exit("a job's answer differs from CPython's")
    print(f"the scan and {len(answers)} jobs were exact: {dict(shapes)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=100)
    parser.add_argument("--rest", type=float, default=5, help="seconds to watch it idle")
    parser.add_argument("--rounds", type=int, default=1, help="how often to write each record")
    parser.add_argument("--jobs", type=int, default=10)
    parser.add_argument("--dir", type=Path, help="keep the cluster's folder there")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.dir or Path(scratch)
        started = time.monotonic()
        with chunkwise.local(options.nodes, folder) as db:
            print(
                f"{options.nodes} nodes serve after {time.monotonic() - started:.1f} s", flush=True
            )
            exercise(db, Meter(folder), options)


if __name__ == "__main__":
    main()
