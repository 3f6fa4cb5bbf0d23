"""Runs a generator's first seeds side by side, since one test must see all their outcomes."""

import functools
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor


def _outcome(write, check, seed):
    return check(write(seed), seed)


def outcomes_of(generator, count):
    processes = max(1, len(os.sched_getaffinity(0)) // 4)
    work = functools.partial(_outcome, generator.write, generator.check)
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        return list(pool.map(work, range(count), chunksize=5))
