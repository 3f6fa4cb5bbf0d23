"""Runs a generator's first seeds side by side, since one test must see all their outcomes."""

import functools
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor


def _outcome(write, check, seed):
    return check(write(seed), seed)


def side_by_side(check_seed, count):
    processes = max(1, len(os.sched_getaffinity(0)) // 4)
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        return list(pool.map(check_seed, range(count), chunksize=5))


def outcomes_of(generator, count):
    return side_by_side(functools.partial(_outcome, generator.write, generator.check), count)
