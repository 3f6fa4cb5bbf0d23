"""The usual ways of organising code give CPython's answer.

Each job of team_code.txt follows `=== native: title` if it must also be parallel and native, and
`=== right: title` if it is a trap for a short cut.
"""

import pathlib
import re

import pytest
import random_protocols
import tables
from harness import check

PRELUDE = """\
import abc, array, bisect, contextlib, copy, dataclasses, enum, functools, heapq, itertools
import logging, math, operator, re, statistics, types, typing
from collections import Counter, OrderedDict, defaultdict, deque
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Generic, NamedTuple, Protocol, TypeVar
"""
TEXT = (pathlib.Path(__file__).parent / "team_code.txt").read_text()
JOBS = dict(case.split("\n", 1) for case in re.split(r"^=== ", TEXT, flags=re.MULTILINE)[1:])


@pytest.mark.parametrize("title", JOBS)
def test_job(title):
    run = check(PRELUDE + JOBS[title], tables.transactions(1500), cuts=(300,))
    if title.startswith("native"):
        assert (run.modes, run.engines, run.reasons) == ({"parallel"}, {"native"}, "")


def test_dict_with_keywords_is_a_display():
    job = "def job(txns): return [dict(id=t.txn_id, big=t.declined) for t in txns if t.declined]"
    run = check(job, cuts=(300,))
    assert run.engines == {"native"} and "builtins.dict" not in run.programs[0]


@pytest.mark.parametrize("seed", range(12))
def test_random_objects_with_special_methods(seed):
    random_protocols.check(random_protocols.write(seed), seed)


@pytest.mark.parametrize("generator", ["random.Random('a')", "random.seed(3) or random"])
def test_seeded_draws_are_native(generator):
    job = f"""
        import random
        def job(txns):
            rng, sample, drawn = {generator}, [None] * 9, []
            rng.gauss()
            for seen, t in enumerate(txns):
                if (slot := rng.randrange(seen + 1)) < 9: sample[slot] = t.txn_id
                if rng.random() < 0.02:
                    drawn.append((rng.choice("abc"), rng.randint(-1, 2), rng.uniform(2, t.lat)))
                    drawn.append((rng.getrandbits(1 + seen % 62), rng.randrange(5, 1 << 40)))
            return sample, drawn, rng.gauss(), rng.random()
    """
    run = check(job, cuts=(300,))
    assert run.engines == {"native"}


def test_a_draw_with_bad_bounds_raises():
    job = """
        import random
        def job(txns):
            rng, n = random.Random(1), 0
            for t in txns:
                if rng.random() < 0.1: n += rng.randrange(t.txn_id % 50)
    """
    assert check(job, cuts=(300,)).exception
