"""What the lowering may leave out only where it has shown, or checks, that nothing can tell."""

import pytest
import tables
from harness import answer_of, check, split
from test_language import load, run

TRAPS = ["stops", "special_methods", "copies", "caches"]


@pytest.mark.parametrize("source", [case for name in TRAPS for case in load(f"{name}.txt")])
def test_gets_the_answer_of_cpython(source):
    assert run(source).passes


@pytest.mark.parametrize("source", load("checked.txt"))
def test_is_parallel_where_the_checks_hold(source):
    result = check(source, tables.awkward(), cuts=(7, 100))
    assert result.modes == {"parallel"}, result.reasons


RATES = """
import functools
RATES = {"a": 1}
@functools.cache
def rate(tag):
    return RATES.get(tag, 2)
"""


@pytest.mark.parametrize("first", ["rates.rate('a')", "sum(rates.rate(t.tag) for t in txns)"])
@pytest.mark.parametrize("fetch", ["getattr(rates, 'RATES')", "attrgetter('RATES')(rates)"])
def test_a_cached_function_s_table_is_changed_under_no_name(first, fetch):
    source = f"""
        import rates
        from operator import attrgetter
        def job(txns):
            {first}
            {fetch}["a"] = 100
            return max(rates.rate(t.tag) for t in txns)
    """
    result = split(source, tables.awkward(), modules={"rates": RATES})
    assert answer_of(result) == answer_of(split("def job(txns): return 2"))


@pytest.mark.known_issue("wrong-2162", raises=AssertionError)
def test_a_large_table_is_changed_for_one_call_under_no_name():
    source = """
        import functools, types
        RATES = list(range(100000))
        tool = types.SimpleNamespace(max=lambda table: table.reverse())
        @functools.cache
        def rate(k):
            return RATES[k]
        def job(txns):
            total = sum(rate(t.k) for t in txns)
            tool.max(RATES)
            found = rate(1)
            tool.max(RATES)
            return total, found
    """
    check(source, tables.awkward(), cuts=[40])


def test_a_group_is_summed_as_newer_pythons_do():
    source = """
        from itertools import groupby
        def job(txns):
            return [sum(t.x for t in group) for _, group in groupby(txns, lambda t: t.k)]
    """
    assert split(source, tables.awkward(), python_minor=12).modes == {"parallel"}
