"""Loads a table and writes to it at a steady rate, with no jobs. It can stop a node meanwhile."""

import argparse
import contextlib
import itertools
import os
import signal
import time

import chunkwise
from chunkwise.records import unpack
from rig import report
from rig.dataset import Dataset
from rig.ingest import Ingest
from rig.processes import nodes_of, own_cpu_seconds

FAULTS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}
FRAMES = 50
FRAME_RECORDS = 10_000


def write(
    table: chunkwise.Table, dataset: Dataset, pids: list[int], options: argparse.Namespace
) -> None:
    before = [own_cpu_seconds(pid) for pid in pids]
    started = time.monotonic()
    with Ingest(table, dataset, options.rate) as ingest:
        time.sleep(options.seconds / 2)
        cores = [
            (own_cpu_seconds(pid) - old) / (options.seconds / 2) for pid, old in zip(pids, before)
        ]
        if options.fault:
            os.kill(pids[options.victim], FAULTS[options.fault])
        time.sleep(options.seconds / 2)
    if options.fault == "pause":
        os.kill(pids[options.victim], signal.SIGCONT)
    report.print_ingest(ingest, time.monotonic() - started)
    worst = max(write.acknowledged - write.due for write in ingest.writes)
    print(f"the slowest write took {1000 * worst:.0f} ms")
    print("cores used by each node: " + " ".join(f"{share:.2f}" for share in cores))
    started = time.monotonic()
    next(iter(table.scan()))
    print(f"the newest snapshot was readable after {1000 * (time.monotonic() - started):.0f} ms")


def write_frames(table: chunkwise.Table, dataset: Dataset) -> None:
    """One client writes DataFrames back to back. Making them is not timed."""
    import pandas

    with contextlib.closing(
        dataset.pages(writers=1, writer=0, page_records=FRAME_RECORDS)
    ) as pages:
        frames = [pandas.DataFrame(unpack(page)) for page in itertools.islice(pages, FRAMES)]
    whole = pandas.concat(frames, ignore_index=True)
    started = time.monotonic()
    for frame in frames:
        table.write(frame)
    written = time.monotonic()
    table.load(whole)
    print(f"write of {FRAMES} DataFrames: {len(whole) / (written - started):,.0f} records a second")
    print(f"load of one: {len(whole) / (time.monotonic() - written):,.0f} records a second")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--records", type=int, default=4_000_000)
    parser.add_argument("--rate", type=float, default=250_000, help="records a second")
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--fault", choices=FAULTS, help="what happens halfway")
    parser.add_argument("--victim", type=int, default=1, help="to which node; 0 leads the log")
    parser.add_argument("--prepared", action="store_true", help="generate the load beforehand")
    parser.add_argument("--frames", action="store_true", help="write DataFrames from one client")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    options = parser.parse_args()
    settings = dict(setting.partition("=")[::2] for setting in options.set)
    dataset = Dataset(options.records, seed=1)
    with chunkwise.local(options.nodes, None, **settings) as db:
        assert db.folder is not None
        pages = list(dataset.all_pages()) if options.prepared else None
        started = time.monotonic()
        table, _ = dataset.load(db, pages=pages)
        print(f"loaded {dataset.records / (time.monotonic() - started):,.0f} records a second")
        if options.frames:
            return write_frames(table, dataset)
        nodes = nodes_of(db.folder)
        write(table, dataset, [node["pid"] for node in nodes], options)


if __name__ == "__main__":
    main()
