"""The waits of a lookup and of a simple scan, while other jobs keep the cluster busy."""

import math
import random
import time
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import chunkwise

from .report import print_table
from .scorecard import verdict

PAUSE = 0.1
ACCOUNTS = 50  # Every table has these, and none of them is the hot one of a large table.


def one_account(payments: Iterable[Any], number: int) -> Any:
    return Counter(p.status for p in payments if p.account == number)


def simple_scan(payments: Iterable[Any], number: int) -> Any:
    return Counter(p.channel for p in payments if p.amount_usd > number)


# With the limit on its p99 in seconds, and how many clients send it.
PROBES = {one_account: (0.2, 1), simple_scan: (2.0, 2)}


def measure_beside(table: chunkwise.Table, load: Callable[[], object]) -> None:
    def repeat(job: Callable[..., Any], until: Future[object]) -> list[float]:
        waits = []
        while not until.done():
            started = time.monotonic()
            table.run(job, number=random.randrange(ACCOUNTS))
            waits.append(time.monotonic() - started)
            time.sleep(PAUSE)
        return waits

    with ThreadPoolExecutor(1 + sum(clients for _, clients in PROBES.values())) as pool:
        loaded = pool.submit(load)
        parts = {
            job: [pool.submit(repeat, job, loaded) for _ in range(clients)]
            for job, (_, clients) in PROBES.items()
        }
        loaded.result()
    rows = []
    for job, (limit, _) in PROBES.items():
        waits = sorted(wait for part in parts[job] for wait in part.result())
        p50, p99 = (waits[math.ceil(share * len(waits)) - 1] for share in (0.5, 0.99))
        rows.append(
            [job.__name__, len(waits), f"{p50 * 1000:,.0f}", f"{p99 * 1000:,.0f}"]
            + [f"{limit * 1000:,.0f} {verdict(p99 <= limit)}"]
        )
    print_table(["beside the month_end mix", "runs", "p50 ms", "p99 ms", "target"], rows)
