"""Containers that native code encodes, sorts and opens again."""

import harness
import pytest
import tables

ITEMS = [
    "t.x",
    "t.price",
    "(t.small, t.x, t.seq)",
    "(t.flag, t.at, t.tag, t.seq)",
    "(t.tag, t.small)",
    "(t.small % 2, t.flag, t.small, t.big)",
    "(t.small * 0.0, t.small % 2)",
    "(t.small % 2, t.small if t.flag else t.small / 1)",
    "(t.small % 2,) * (t.small % 3)",
    "(t.small, t.maybe)",
    "(t.flag, t.wild)",
    "((t.small, t.blob), t.price)",
    "(t.big * t.big, t.tag)",
    "Pair(t.small, t.tag)",
    "[t.small, t.tag]",
    "{t.tag: (t.maybe, t.price)}",
]

JOB = """
from collections import defaultdict, namedtuple

Pair = namedtuple("Pair", "number tag")

def job(txns):
    lists = defaultdict(list)
    for t in txns:
        lists[t.seq % 70].append({item})
    ordered = {{key: (sorted(items), sorted(items, reverse=True)) for key, items in lists.items()}}
    seen = []
    for t in txns:
        rising, falling = ordered.get(t.k, ([], []))
        seen.append((t.seq, repr(rising[t.seq % 3 : 4]), repr(falling[:2])))
    return lists, ordered, seen
"""


@pytest.mark.parametrize("item", ITEMS)
def test_lists_by_key_are_sorted_and_joined(item):
    source, table = JOB.format(item=item), tables.awkward(400)
    with harness.job_module() as module:
        expected = harness.reference(module, source, table, "job", {})
        for native in (True, False):
            run = harness.split(source, table, threshold=0, native=native, piece_records=150)
            assert harness.answer_of(run) == expected


def test_an_object_that_is_listed_twice_stays_one():
    harness.check(
        """
def job(txns):
    lists = {}
    for t in txns:
        part = [t.small]
        lists[t.seq % 70] = [part, part] if t.flag else [part, list(part)]
    return lists
""",
        tables.awkward(200),
    )
