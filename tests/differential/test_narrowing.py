"""A test of what a lookup gives limits the records that are read, as `in` does."""

import itertools

import harness
import pytest
import tables

JOB = """
def job(txns):
    d, out = {{2: [0], 7: [], 8: None}}, []
    for t in txns:
        found = {lookup}
        if {test}:
            continue
        out.append(t.seq)
        {change}
    return out, d
"""
# Each with whether it lets the pass be narrowed.
LOOKUPS = {"d.get(t.k)": True, "d[t.k] if t.k in d else None": True, "d.get(t.k, [1])": False}
TESTS = {"found is None": True, "not found": True, "found is not None": False}
CHANGES = {"pass": True, "found and found.append(t.x)": True, "d[t.k + 1] = [1]": False}


@pytest.mark.parametrize("lookup, test, change", itertools.product(LOOKUPS, TESTS, CHANGES))
def test_reads_only_the_keys_that_can_be_found(lookup, test, change):
    source = JOB.format(lookup=lookup, test=test, change=change)
    run = harness.check(source, tables.awkward(), cuts=[40])
    if LOOKUPS[lookup] and TESTS[test] and CHANGES[change]:
        assert run.passes[0]["records"] < 100


@pytest.mark.known_issue("promise-2105", raises=AssertionError)
def test_a_strict_bound_leaves_out_its_own_key():
    def records_read(condition):
        source = f"def job(txns): return sum(t.small for t in txns if {condition})"
        return harness.split(source, tables.awkward()).passes[0]["records"]

    assert records_read("t.k < 5") == records_read("t.k <= 4")
