"""What the source does not spell may still happen, so a short cut is watched as the job runs."""

import pytest
import tables
from harness import check, split

TABLE = tables.awkward()

COUNTED = """
from collections import Counter
def top(counts, n=1):
    return counts.most_common(n)
def size(counts, n=1):
    return len(counts)
def job(txns):
    put, counts = setattr, Counter()
    for t in txns:
        counts[t.seq % 40 % (t.k + 1)] += 1
    {}
    return answer
"""


@pytest.mark.parametrize(
    "rest",
    [
        "put(top, '__code__', size.__code__); answer = top(counts)",
        "put(top, '__defaults__', (9,)); answer = top(counts)",
    ],
)
def test_code_that_is_replaced_after_the_loop_sees_every_entry(rest):
    check(COUNTED.format(rest), TABLE)


def test_only_leaders_are_kept_beside_an_unrelated_setattr():
    name = "only the leaders were replayed"
    before = split("def job(txns): pass", TABLE).probes.get(name, 0)
    run = check(COUNTED.format("setattr(size, 'note', 1); answer = top(counts)"), TABLE)
    assert run.probes[name] > before


def test_an_operator_under_a_computed_name_sees_a_sets_order():
    source = """
class Head:
    pass
def job(txns):
    setattr(Head, "__busr__"[::-1], lambda self, members: [0] * next(iter(members)))
    members = set()
    for t in txns:
        members.add((299 - t.seq) % 50 * 1024 + 1)
    return len(members - Head())
"""
    check(source, TABLE)


@pytest.mark.parametrize("use", ["Counter", "frozenset"])
def test_a_hash_that_is_given_by_setattr_is_asked_as_often_as_in_cpython(use):
    source = f"""
from collections import Counter
calls = []
class Key:
    pass
def job(txns):
    setattr(Key, "__hash__", lambda key: calls.append(1) or 0)
    return len({use}(Key() for t in txns if t.flag)), len(calls)
"""
    check(source, TABLE)


def test_a_sort_that_was_put_off_compares_under_the_context_of_its_time():
    source = """
import decimal
def job(txns):
    ranked = sorted([t.price if t.seq != 200 else decimal.Decimal("NaN") for t in txns])
    getattr(decimal, "txetnocteg"[::-1])().traps[decimal.InvalidOperation] = False
    return ranked[:2]
"""
    check(source, TABLE)


@pytest.mark.parametrize("module", ["pickle", "marshal"])
def test_texts_are_not_shared_where_a_pickle_would_show_it(module):
    source = f"""
def job(txns):
    tags = [t.tag + "!" for t in txns]
    return len(__import__("{module[::-1]}"[::-1]).dumps(tags))
"""
    check(source, TABLE)
