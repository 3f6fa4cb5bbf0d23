"""Held dicts and sets with str keys, which every piece looks into without decoding them."""

import harness
import pytest
import tables

SOURCE = """
import enum
from collections import Counter

class Name(str, enum.Enum):
    ONE = "a1"

def job(txns):
    known = {empty}
    for t in txns:
        if t.flag:
            key = t.tag + str(t.seq % 5)
            {change}
    found = []
    for t in txns:
        key = {key}
        found.append({lookup})
    return found
"""
KEYS = [
    "t.tag + str(t.small)",
    "t.note and 'a' + str(t.small)",
    "t.tag + '1' if t.seq % 7 else t.small",
    "t.tag + '1' if t.seq % 50 else Name.ONE",
    "t.tag + '1' if t.seq < 590 else [t.tag]",
]


def is_probed(source, table):
    def count():
        run = harness.split(source, table, threshold=4)
        return run.probes.get("codegen.table_probed", 0)

    return count() < count()


@pytest.mark.parametrize("key", KEYS)
@pytest.mark.parametrize(
    "empty, change, lookup",
    [
        ("set()", "known.add(key)", "(key in known, t.tag + '2' not in known)"),
        ("{}", "known[key] = t.x", "(known.get(key), known.get(t.tag + '3', -1))"),
        ("{}", "known[key] = (t.blob, t.price)", "known[key] if key in known else t.tag in known"),
        ("Counter()", "known[key] += 1", "known[key] - known[t.tag + '4']"),
    ],
)
def test_lookups(empty, change, lookup, key):
    source = SOURCE.format(empty=empty, change=change, lookup=lookup, key=key)
    table = tables.awkward(600)
    harness.check(source, table, cuts=[150], thresholds=[4])
    assert key != KEYS[0] or is_probed(source, table)
    # On a smaller table the lookups are joined.
    harness.check(source, tables.awkward(200), cuts=[90], thresholds=[4])


@pytest.mark.parametrize("lookup", ["known[key]", "len(known & {key, 'b2'})", "max(known) > key"])
def test_other_uses_and_missing_keys(lookup):
    is_set = "&" in lookup
    empty, change = ("set()", "known.add(key)") if is_set else ("{}", "known[key] = t.seq")
    source = SOURCE.format(empty=empty, change=change, lookup=lookup, key=KEYS[0])
    harness.check(source, tables.awkward(600), cuts=[150], thresholds=[4])
