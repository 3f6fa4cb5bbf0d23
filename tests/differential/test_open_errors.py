"""Rare errors and identities, one of which is not yet CPython's (docs/known-issues.md)."""

import pytest
import tables
from harness import check

TABLE = tables.awkward(120)
OPEN = pytest.mark.known_issue("wrong-1810", raises=AssertionError)


@pytest.mark.parametrize(
    "call",
    [
        "list(groups.items(None))",
        "functools.reduce((t.small for t in txns), operator.add)",
        "[i for i, t in enumerate(1, txns)]",
        "__import__()",
        "__import__(1)",
        "__import__('math', level='a')",
        "__import__('math', depth=1)",
        "collections.abc.Sized.register()",
        "collections.abc.Sized.register(kind=int)",
        pytest.param("seen.difference_update(other=[1])", marks=OPEN),
        "seen.isdisjoint(other=[1])",
        "groups.get(key=1)",
    ],
)
def test_message_of_a_call_with_wrong_arguments(call):
    source = f"""
        import collections.abc, functools, operator
        def job(txns):
            groups, seen = collections.defaultdict(list), set()
            for t in txns:
                groups[t.big % 40].append(t.seq)
                seen.add(t.big)
            return {call}
    """
    check(source, TABLE)


def test_unused_lookup_of_a_signalling_nan():
    source = """
        from decimal import Decimal
        def job(txns):
            prices = {}
            for t in txns:
                prices.get(Decimal("sNaN") if t.seq == 77 else t.price)
    """
    check(source, TABLE)


def test_unused_lookup_of_a_signalling_nan_in_a_dict_that_other_records_write():
    source = """
        from decimal import Decimal
        def job(txns):
            prices = {}
            for t in txns:
                price = Decimal("sNaN") if t.seq == 77 else t.price
                is_known = price in prices
                if t.seq == 77:
                    continue
                prices[price] = 1
            return prices
    """
    check(source, TABLE)


def test_large_tuple_through_a_parameter_that_is_tuple():
    source = """
        def convert(kind, items):
            return kind(items)
        def job(txns):
            sizes = tuple(t.small for t in txns)
            return convert(tuple, sizes) is sizes
    """
    check(source, TABLE)
