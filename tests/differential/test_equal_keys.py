"""Keys that are equal without being the same words, in sinks, in merges and in rows."""

import pytest
import tables
from harness import check

PRELUDE = """
import enum
from collections import Counter, defaultdict, namedtuple
from dataclasses import dataclass, field
from decimal import Decimal
from fractions import Fraction
Pair = namedtuple("Pair", "a b")
@dataclass(frozen=True)
class Place:
    a: object
    b: object
@dataclass(frozen=True)
class Other:
    a: object
    b: object
@dataclass(frozen=True)
class Noted:
    a: object
    b: object = field(compare=False)
class Side(enum.Enum):
    IN = 1
    OUT = 2
def spelled(t):
    n = t.seq % 7
    return [n / 4, Decimal(n) / 4, Decimal(n * 250).scaleb(-3), n // 4, Decimal(n) / 10][t.seq % 5]
"""
KEYS = [
    "t.price",
    "(t.tag, round(t.price / 900, t.seq % 3))",
    "(t.flag, round(t.x / 50) * 0.5 * (t.seq % 2 * 2 - 1))",
    "(spelled(t), t.flag)",
    "(Fraction(t.seq % 7, 10) if t.seq % 50 == 49 else spelled(t), t.flag)",
    "(Decimal(2**60) if t.seq % 40 == 39 else 2.0**60 if t.seq % 40 == 9 else spelled(t))",
    "tuple(sorted((t.k, t.small)))",
    "Pair(t.tag, spelled(t))",
    "(Pair(t.tag, t.small) if t.seq > 150 else (t.tag, t.small))",
    "Place(t.tag, spelled(t))",
    "(Place(t.k, t.small) if t.seq > 200 else Other(t.k, t.small) if t.seq > 99 else (t.k, 1))",
    "Place(Pair(t.flag, t.note), Place(t.maybe, t.at.date().month))",
    "Noted(t.tag, t.seq)",
    "(Side.IN if t.flag else Side.OUT, t.small / 2)",
    "frozenset((t.k % 4, t.small))",
]
LOOPS = [
    "found = Counter()\n    for t in rows: found[KEY] += t.seq",
    "found = defaultdict(list)\n    for t in rows: found[KEY].append(t.seq)",
    "found = defaultdict(Decimal)\n    for t in rows: found[KEY] -= t.price * t.small",
]


@pytest.mark.parametrize("key", KEYS)
def test_each_key_has_one_entry_in_its_first_spelling(key):
    for loop in LOOPS:
        body = loop.replace("KEY", key)
        check(
            f"{PRELUDE}def job(rows):\n    {body}\n    return found\n",
            tables.awkward(),
            cuts=(7, 90),
        )
