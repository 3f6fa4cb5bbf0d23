"""A set in a result has the job's order, also when it has stayed in the cluster until then."""

import copy
from collections import defaultdict

import pytest


def grown(rows):
    return {t.n * 64 for t in rows}


def grown_in_a_loop(rows):
    seen = set()
    for t in rows:
        seen.add((t.n % 700, t.x))
    return seen


def frozen(rows):
    return frozenset(t.n * 64 for t in rows)


def combined(rows):
    return grown(rows) - {t.id * 128 for t in rows if t.id % 3}


def of_keys(rows):
    return set({t.n * 32: t.id for t in rows})


def shrunk(rows):
    seen = grown(rows)
    for n in range(0, 6400, 64):
        seen.discard(n)
    seen.add(7)
    return seen


def by_key(rows):
    seen = defaultdict(set)
    for t in rows:
        seen[t.id % 300].add(t.n * 8)
    return seen


def by_key_combined(rows):
    return {key: members | {0, 8} for key, members in by_key(rows).items()}


def by_key_with_removals(rows):
    seen = defaultdict(set)
    for t in rows:
        seen[t.id % 300].add(t.n % 50 * 8)
        seen[t.id % 300].discard(t.n % 7 * 8)
    return seen


def listed(rows):
    return [({t.n * 8, t.id * 8, 0}, frozenset({t.n * 8, t.id * 8, 0})) for t in rows]


def copies(rows):
    return [copy.copy(members) for members in by_key(rows).values()]


def nested(rows):
    return {"seen": grown(rows), "by key": by_key(rows)}


def texts(rows):
    return {f"card {t.n}" for t in rows}


JOBS = [grown, grown_in_a_loop, frozen, combined, of_keys, shrunk, by_key, by_key_combined]
JOBS += [by_key_with_removals, listed, copies, nested, texts]


@pytest.fixture
def table_of(start_cluster):
    def make(count, **settings):
        db = start_cluster(1, hold_above=100, workers=2, **settings).connect()
        table = db.create_table("numbers", {"id": "int", "n": "int", "x": "float"}, "id")
        table.load({"id": i, "n": i * 7919 % (count + 7), "x": i % 5 / 4} for i in range(count))
        return table

    return make


def test_held_sets_come_back_in_their_order(table_of):
    table = table_of(5000)
    rows = list(table.scan())
    assert [job.__name__ for job in JOBS if repr(table.run(job)) != repr(job(rows))] == []


@pytest.mark.known_issue("wrong-14")
def test_a_set_made_from_sets_too_large_for_the_driver_has_its_order(table_of):
    table = table_of(200_000, job_memory_bytes="64M")
    is_in_order = list(table.run(combined)) == list(combined(list(table.scan())))
    assert is_in_order
