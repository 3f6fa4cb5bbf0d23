"""Dicts and sets by the leading key that are only looked into (src/collections/lazy/lookups.h)."""

import functools
import pickle
import random

import pytest
import tables
from harness import check, split
from test_language import load

ACCOUNTS = 400


@functools.cache
def payments():
    """Ten communities, with no payment between two of them."""
    r = random.Random(1)
    rows = [
        {
            "account": account,
            "seq": seq,
            "payee": account % 10 + 10 * r.randrange(ACCOUNTS // 10),
            "amount": round(r.uniform(1, 100), 2),
            "device": r.choice([None, 1, 2]),
        }
        for account in range(ACCOUNTS)
        for seq in range(r.randrange(7))
    ]
    columns = dict(account="int", seq="int", payee="int", amount="float", device="int?")
    return tables.Table(columns, ("account", "seq"), rows)


def records_read(run):
    return sum(each["records"] for each in run.passes)


@pytest.mark.parametrize("source", load("walks.txt"))
def test_a_walk_reads_only_its_community_in_batches(source):
    run = check(source, payments(), cuts=(2, 40))
    assert run.modes == {"parallel"}, run.reasons
    assert 0 < records_read(run) <= len(payments().rows) / 4
    assert sum(each["rounds"] for each in run.passes) <= 20


def test_a_recursive_walk_reads_no_further_than_its_depth():
    source = """
        from collections import defaultdict
        def job(txns):
            graph, seen, visited = defaultdict(list), {3}, set()
            for t in txns:
                graph[t.account].append(2 * t.account + t.seq % 2)
            def visit(node, depth):
                visited.add(node)
                for other in graph[node]:
                    if other not in seen:
                        seen.add(other)
                        if depth < 4:
                            visit(other, depth + 1)
            visit(3, 0)
            return sorted(visited)
    """
    rows = [{**payments().rows[0], "account": i // 2, "seq": i} for i in range(800)]
    run = check(source, tables.Table(payments().columns, payments().key, rows), cuts=[40])
    assert records_read(run) == 2 * len(pickle.loads(run.value)) == 62
    assert run.passes[0]["rounds"] == 5


def test_a_level_is_fetched_while_that_costs_less_than_building():
    source = """
        def job(txns):
            graph = {}
            for t in txns:
                graph.setdefault(t.account, []).append(t.payee)
            level = list(range(0, 400, 10))
            return [len(graph.get(account, ())) for account in level]
    """
    run = split(source, payments(), threshold=20)
    assert 0 < records_read(run) <= len(payments().rows) / 4


@pytest.mark.parametrize("source", load("not_views.txt"))
def test_a_collection_that_cannot_stay_a_view_is_built(source):
    run = check(source, payments(), cuts=(2, 40))
    assert run.exception or records_read(run) >= len(payments().rows)
