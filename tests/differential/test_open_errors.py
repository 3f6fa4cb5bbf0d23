"""Rare errors and identities, some of which are not yet CPython's (docs/known-issues.md)."""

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
        pytest.param("__import__()", marks=OPEN),
    ],
)
def test_message_of_a_call_with_wrong_arguments(call):
    source = f"""
        import collections, functools, operator
        def job(txns):
            groups = collections.defaultdict(list)
            for t in txns:
                groups[t.big % 40].append(t.seq)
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
