"""A set in a result has the job's order, also when it has stayed in the cluster until then."""

import copy
import inspect
import json
from collections import defaultdict

import pytest

import chunkwise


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


def in_order(rows):
    return sorted({t.id for t in rows} - {t.id for t in rows if t.id % 3 == 1})


def one_left(rows):
    return {t.id for t in rows} - {t.id for t in rows if t.id != 7}


def combined_texts(rows):
    return {str(t.id) for t in rows} - {str(t.id) for t in rows if t.id % 3}


def grown_from_a_start(rows):
    seen = {-1}
    for t in rows:
        seen.add(t.id * 2)
    return seen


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


def load(cluster, count):
    table = cluster.connect().create_table("numbers", {"id": "int", "n": "int", "x": "float"}, "id")
    table.load({"id": i, "n": i * 7919 % (count + 7), "x": i % 5 / 4} for i in range(count))
    return table


@pytest.fixture
def table_of(start_cluster):
    def make(count, **settings):
        return load(start_cluster(1, hold_above=100, workers=2, **settings), count)

    return make


def test_held_sets_come_back_in_their_order(table_of):
    table = table_of(5000)
    rows = list(table.scan())
    assert [job.__name__ for job in JOBS if repr(table.run(job)) != repr(job(rows))] == []


def test_a_set_made_from_sets_too_large_for_the_driver_has_its_order(table_of):
    table = table_of(200_000, job_memory_bytes="64M")
    is_in_order = list(table.run(combined)) == list(combined(list(table.scan())))
    assert is_in_order


def test_a_set_whose_order_cannot_be_found_is_refused_with_the_reason(without_page_files):
    table = load(without_page_files, 1_000_000)
    with pytest.raises(chunkwise.LimitExceeded, match=r"order.*use sorted\(\)"):
        table.run(combined)
    assert len(table.run(in_order)) == 666_667
    assert len(table.run(combined_texts)) == 333_334
    assert table.run(one_left) == {7}


@pytest.mark.parametrize("job", [grown, combined])
def test_a_large_set_has_its_order_as_json(start_cluster, tmp_path, job):
    cluster = start_cluster(1, workers=2, job_memory_bytes="64M")
    table = cluster.connect().create_table("numbers", {"id": "int", "n": "int"}, "id")
    table.load({"id": i, "n": i * 7919 % 200_007} for i in range(200_000))
    (path := tmp_path / "job.py").write_text("".join(map(inspect.getsource, [grown, combined])))
    printed = cluster.command("run", f"{path}:{job.__name__}", "--table", "numbers", "--json")
    is_in_order = json.loads(printed.stdout) == list(job(list(table.scan())))
    assert is_in_order


def test_a_set_that_only_just_fits_the_driver_is_sent(table_of):
    table = table_of(400_000, job_memory_bytes="64M")
    is_in_order = list(table.run(grown_from_a_start)) == list(grown_from_a_start(table.scan()))
    assert is_in_order


@pytest.mark.known_issue("promise-50")
def test_a_large_set_made_by_operators_comes_back_without_page_files(without_page_files):
    assert len(load(without_page_files, 1_000_000).run(combined)) == 666_667
