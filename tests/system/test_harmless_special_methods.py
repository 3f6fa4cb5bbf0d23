"""A special method that changes nothing does not keep a job's loops from splitting."""

import heapq
import random
from collections import defaultdict
from typing import Any

import pytest


class Graph:
    def __init__(self) -> None:
        self.edges = defaultdict(set)

    def __len__(self) -> int:
        return sum(len(ends) for ends in self.edges.values())


def graph_and_sample(rows: Any) -> Any:
    graph = Graph()
    for t in rows:
        graph.edges[t.n % 7].add(t.n % 5)
    draw = random.Random(1)
    sample = [t.n for t in rows if t.n % 100 == 0 and draw.gauss() < 0]
    return len(graph), len(sample)


def graph_and_best_of_sample(rows: Any) -> Any:
    graph = Graph()
    for t in rows:
        graph.edges[t.n % 7].add(t.n % 5)
    draw = random.Random(1)
    best = heapq.nlargest(3, (t.n for t in rows if t.n % 100 == 0 and draw.gauss() < 0))
    return len(graph), best


@pytest.mark.parametrize(
    "function",
    [
        graph_and_sample,
        pytest.param(
            graph_and_best_of_sample,
            marks=pytest.mark.known_issue("hang-863", raises=AssertionError),
        ),
    ],
)
def test_a_len_with_a_loop_leaves_other_loops_parallel(table: Any, function: Any) -> None:
    rows = table({"n": "int"}, "n")
    rows.load({"n": n} for n in range(30_000))
    job = rows.submit(function)
    if job.result() != function(list(rows.scan())):
        pytest.fail("the answer is not CPython's")
    first = job.receipt["passes"][0]
    assert first["mode"] == "parallel", first["reason"]
