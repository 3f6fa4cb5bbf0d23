"""Times per-account jobs of the wide set on the hot account of a much larger table, with a few of
its neighbours, in many ranges on nodes of one worker.

    python3 bench/hot_keys.py --of 160e6
    CHUNKWISE_WITHOUT=split_hot_keys python3 bench/hot_keys.py --of 160e6

An answer's digest must be the same both ways. bench/compare_wide.py checks these jobs with CPython.
"""

import argparse
import hashlib
import random
import sys
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "python"))

import chunkwise  # noqa: E402
from chunkwise.records import unpack  # noqa: E402
from rig.dataset import LOAD_PAGE_RECORDS, Dataset  # noqa: E402
from rig.processes import cluster_cpu_seconds  # noqa: E402
from rig.traffic import draw_params, function_of  # noqa: E402
from run import positive  # noqa: E402
from wide import catalog  # noqa: E402

KEY = ("account", "ts", "txn_id")
COLUMNS = (*KEY, "kind", "status", "channel", "merchant", "mcc", "amount_usd", "device")
JOBS = """refunds_without_purchase spend_jump_against_own_median likely_subscriptions
new_device_big_transfer rolling_limit_impact peak_spend_in_window""".split()


def load(db: chunkwise.Database, dataset: Dataset, ranges: int) -> None:
    """The hot account has a twentieth of the records, and a third of the others come before it."""
    others = dataset.records - dataset.records // 20
    begin = others // 3 - dataset.records // 200
    end = others // 3 + dataset.records // 20 + dataset.records // 200

    def pages() -> Iterator[bytes]:
        yield from dataset.pages(COLUMNS, begin=begin, end=end, page_records=LOAD_PAGE_RECORDS)

    table = db.create_table("hot", {name: dataset.columns[name] for name in COLUMNS}, KEY)
    sample = dataset.pages(KEY, begin=begin, end=end, stride=1000)
    table.presplit([key for page in sample for key in unpack(page)], ranges * (45 << 20))
    table.load_pages(pages())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--of", type=positive, default=160_000_000, help="the whole table's records"
    )
    parser.add_argument("--nodes", type=positive, default=8)
    parser.add_argument("--ranges", type=positive, default=24)
    parser.add_argument("--runs", type=positive, default=3, help="after one that compiles")
    parser.add_argument("--timeout", type=float, default=30)
    parser.add_argument("--jobs", nargs="+", default=JOBS)
    parser.add_argument("--dir", type=Path, help="keep the cluster's folder there")
    options = parser.parse_args()
    dataset = Dataset(options.of, 1, kind="payments")
    settings = {"range_bytes": "64M", "spread_bytes": "64M", "merge_after": "1h"}
    with chunkwise.local(options.nodes, options.dir, workers=1, **settings) as db:
        assert db.folder is not None
        if not db.tables():
            load(db, dataset, options.ranges)
        for job in catalog.select(catalog.BATCHES, options.jobs):
            params = draw_params(job, random.Random(job), dataset)
            waits, before = [], 0.0
            try:
                for turn in range(1 + options.runs):
                    before = cluster_cpu_seconds(db.folder) if turn == 1 else before
                    started = time.perf_counter()
                    handle = db.table("hot").submit(
                        function_of(job), params, timeout=options.timeout
                    )
                    digest = hashlib.sha256(repr(handle.result()).encode()).hexdigest()[:8]
                    waits.append(f"{time.perf_counter() - started:.2f}")
            except chunkwise.Error as error:
                print(f"{job:40} {type(error).__name__}", flush=True)
                continue
            cpu = (cluster_cpu_seconds(db.folder) - before) / options.runs
            assert handle.receipt is not None
            last = handle.receipt["passes"][-1]
            print(
                f"{job:40} {' '.join(waits[1:])} s  {cpu:5.2f} core-s  {last['rounds']:2} rounds"
                f"  {last['result_bytes'] / 1e6:6.1f} MB  {digest}  {last['mode']}",
                flush=True,
            )


if __name__ == "__main__":
    main()
