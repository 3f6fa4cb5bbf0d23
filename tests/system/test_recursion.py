"""Recursion through the functions that have models goes as deep as in CPython."""

import pytest

import chunkwise

JOB = """
import collections, sys
def job(rows):
    sys.setrecursionlimit({limit})
    child = collections.defaultdict(list)
    for t in rows:
        if t["n"] < {depth}:
            child[t["n"]].append(t["n"] + 1)
    def size(v):
        return 1 + {step}
    return size(0)
"""
STEPS = [
    ("sum(size(w) for w in child[v])", 480, 1000),
    ("sum(map(size, child[v]))", 950, 1000),
    ("max((size(w) for w in child[v]), default=0)", 320, 1000),
    ("sum(sorted(size(w) for w in child[v]))", 480, 1000),
    ("len(''.join('x' * size(w) for w in child[v]))", 480, 1000),
    ("sum(size(w) for w in child[v])", 15_000, 10**6),
]


@pytest.fixture(params=[{}, {"hold_above": 50}], ids=["sent", "held"])
def chain(start_cluster, request):
    table = start_cluster(1, **request.param).connect().create_table("chain", {"n": "int"}, "n")
    table.load([{"n": n} for n in range(15_000)])
    return table


def test_it_goes_as_deep(chain):
    for step, depth, limit in STEPS:
        text = JOB.format(step=step, depth=depth, limit=limit)
        assert chain.run(chunkwise.Source(text, "job")) == depth + 1, text


def test_it_still_has_an_end(chain):
    for step in "sum(map(size, [v]))", "sum(size(w) for w in child[0])":
        with pytest.raises(RecursionError):
            chain.run(chunkwise.Source(JOB.format(step=step, depth=5, limit=1000), "job"))
