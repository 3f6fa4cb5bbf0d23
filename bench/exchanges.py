"""Counts what a job with large state costs each node, with the same records on each at any size.

    python3 bench/exchanges.py --nodes 64

The table is thin, so that a node has as many accounts, and `account_rank` as many links, as with
1.25 million records.
"""

import argparse
import http.client
import json
import statistics
import tempfile
import time
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from large_state import JOBS, PASS_FIELDS, cluster

from rig import narrow
from rig.dataset import Dataset
from rig.processes import family_of, nodes_of
from rig.reference import identical

RECORDS_PER_NODE = 250_000
THINNING = 5
FLOOR = 200.0
TIMEOUT = 30
COLUMNS = ["account", "ts", "txn_id", "counterparty", "amount_usd"]


def cpu_milliseconds_of(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2) * 1000


def read_node(folder: Path, node: Any) -> Counter[str]:
    headers = {"Authorization": "Bearer " + (folder / "token").read_text().strip()}
    with closing(http.client.HTTPConnection(node["address"], timeout=60)) as connection:
        connection.request("GET", "/v1/node", headers=headers)
        own = json.load(connection.getresponse())
    counts: Any = Counter()
    counts["event loop, ms"] = (
        int(Path(f"/proc/{node['pid']}/schedstat").read_text().split()[0]) / 1e6
    )
    for pid in family_of(node["pid"]):
        with suppress(OSError):
            counts["all processes, ms"] += cpu_milliseconds_of(pid)
    for method, sent in own["methods"].items():
        if not method.startswith(("jobs.", "exchange.")):
            continue
        for name in "all", method:
            counts[f"messages, {name}"] += sent["messages_sent"]
            counts[f"kilobytes, {name}"] += sent["bytes_sent"] / 1e3
    return counts  # type: ignore[no-any-return]


def measure(folder: Path, table: Any, dataset: Dataset, options: argparse.Namespace) -> None:
    job, draw = next(each for each in JOBS if each[0].__name__ == options.job)
    parameters = {**draw(dataset.accounts), "floor": FLOOR}
    table.submit(job, parameters, timeout=TIMEOUT).result()
    nodes = nodes_of(folder)
    before = [read_node(folder, node) for node in nodes]
    waits = []
    for _ in range(options.runs):
        started = time.monotonic()
        run = table.submit(job, parameters, timeout=TIMEOUT)
        value = run.result()
        waits.append(time.monotonic() - started)
    used = [read_node(folder, node) - old for node, old in zip(nodes, before)]
    passes = run.receipt["passes"]
    print(f"{statistics.median(waits):.3f} s, {sum(each['rounds'] for each in passes)} rounds")
    print(f"{'for each job':48}{'mean node':>10}{'busiest':>10}")
    for name in sorted(set().union(*used)):
        counts = [each[name] / options.runs for each in used]
        print(f"{name:48}{statistics.fmean(counts):10.1f}{max(counts):10.1f}")
    for each in passes:
        print("   ", *(each.get(name) for name in PASS_FIELDS))
    if options.check and not identical(value, job(narrow.Records(dataset), **parameters)):
        raise SystemExit("the answer is wrong")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", nargs="?", default="account_rank", help="one that takes a floor")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--set", action="append", default=["workers=1", "spread_bytes=1M"])
    parser.add_argument("--dir", type=Path, help="keeps the table for the next time")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--check", action="store_true", help="compare with CPython, which is slow")
    options = parser.parse_args()
    dataset = Dataset(options.nodes * RECORDS_PER_NODE, seed=1, thinning=THINNING)
    with tempfile.TemporaryDirectory() as temporary:
        folder = options.dir or Path(temporary)
        with cluster(folder, options) as db:
            if not db.tables():
                narrow.load(dataset, db, columns=COLUMNS)
            measure(folder, db.table("txns"), dataset, options)


if __name__ == "__main__":
    main()
