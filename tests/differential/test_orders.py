"""Python's order and equality are written several times. Each must agree with CPython."""

import pytest
import tables
from harness import check

HEAD = """
import collections, dataclasses, enum, heapq
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from fractions import Fraction
inf = float("inf")
Pair = collections.namedtuple("Pair", "a b")
@dataclasses.dataclass(frozen=True, order=True)
class Ranked:
    a: object
    b: object = dataclasses.field(compare=False)
class Level(enum.IntEnum):
    LOW, HIGH = 0, 1
class Labelled:
    def label(self): return self.name
class Described(enum.Enum):
    def label(self): return self.name
class Counted(enum.IntEnum):
    def label(self): return self.name
class Mixed(Labelled, enum.Enum):
    ONE = 1
class Derived(Described):
    ONE = 1
class Number(Counted):
    ONE = 1
"""
ORDERED = {
    "ints": "0, 1, -1, 255, 256, 2**53, 2**53 + 1, 2**63 - 1, -2**63",
    "floats": "0.0, -0.0, 5e-324, -5e-324, 1.5, -1.5, 1e308, inf, -inf",
    "ints and floats": "0, -0.0, False, 1, 1.0, True, 2**53 + 1, 2.0**53, 2**63 - 1, 2.0**63, -inf",
    "long ints": "2**63, 2.0**63, 2**63 + 1, -2**63 - 1, 10**400, inf, 0",
    "decimals": "*map(Decimal, '0 -0 0E+3 1 1.0 1.01 0.1 10 1E+1 -1 -1.01 -10 1E+30 -Inf'.split())",
    "prices": "*map(Decimal, '0.00 -0.00 0.01 -0.01 9.99 10.00 -10.00'.split())",
    "all numbers": "Decimal('0.1'), 0.1, Fraction(1, 10), Decimal('0.5'), 0.5, 1, Decimal('1.0')",
    "texts": r"'', '\0', '\0\0', 'a', 'a\0', 'abcdefgh', 'abcdefghi', 'é', '\uffff', '\U00010000'",
    "bytes": r"b'', b'\0', b'\0\xff', b'\0\0', b'\x7f', b'\x80', b'\xff', b'\xff' * 8, b'\xff' * 9",
    "dates": "date.min, date.max, date(1969, 12, 31), date(1970, 1, 1)",
    "durations": "*(timedelta(microseconds=n) for n in (0, 1, -1, 10**15, -10**15))",
    "instants": "*(datetime(1970, 1, 1, h, tzinfo=timezone(timedelta(hours=z)))"
    " for h in (0, 1) for z in (-1, 0, 1))",
    "tuples": "(), (0,), (0.0, 1), (0, 1.0), (0, 1, 2, 4), (0, 1, 2, 3), (-1, 9), Pair(0, 1)",
    "pairs with texts": r"('', 2), ('a', 1), ('a', -1), ('a\0', 0),"
    " ('abcdefghi', 0), ('abcdefghj', -1)",
    "nested tuples": "((), 1), ((0,), 0), ((0, 0), -1), ((-1,), 5)",
    "dataclasses": "Ranked(1, 2), Ranked(1.0, 3), Ranked(-1, 9), Ranked(True, 0)",
    "int enums": "Level.LOW, Level.HIGH, Number.ONE, 0, 1.0, -1",
}
UNORDERED = {
    "enums": "Mixed.ONE, Derived.ONE, Number.ONE, Level.HIGH, 1, 'ONE'",
    "kinds": "None, 0, '', b'', (), frozenset(), timedelta(0), date(1970, 1, 1),"
    " datetime(1970, 1, 1), datetime(1970, 1, 1, tzinfo=UTC)",
}
# `a` and `b` go through all pairs of the values.
BY_ORDER = [
    "[(a(t) < b(t), a(t) <= b(t), (a(t), 1) > (b(t), 0)) for t in txns]",
    "[sorted([a(t), b(t), *VALUES], reverse=t.flag) for t in txns]",
    "[t.seq for t in sorted(txns, key=a)], [t.seq for t in sorted(txns, key=b, reverse=True)]",
    "[t.seq for t in sorted(txns, key=lambda t: (a(t), b(t)))]",
    "min(txns, key=a).seq, max(txns, key=b).seq, [t.seq for t in heapq.nlargest(40, txns, key=a)]",
]
BY_EQUALITY = [
    "[(a(t) == b(t), a(t) in [b(t)], a(t) in {b(t)}) for t in txns]",
    "collections.Counter(a(t) for t in txns), {(a(t), b(t)): t.seq for t in txns}",
]


def check_all(values, uses):
    for use in uses:
        source = f"""{HEAD}
VALUES = [{values}]
def a(t): return VALUES[t.seq % len(VALUES)]
def b(t): return VALUES[t.seq // len(VALUES) % len(VALUES)]
def job(txns): return repr(({use}))
"""
        check(source, tables.awkward(), cuts=[40], thresholds=[0])


@pytest.mark.parametrize("kind", ORDERED)
def test_order(kind):
    check_all(ORDERED[kind], BY_ORDER)


@pytest.mark.parametrize("kind", ORDERED | UNORDERED)
def test_equality(kind):
    check_all((ORDERED | UNORDERED)[kind], BY_EQUALITY)
