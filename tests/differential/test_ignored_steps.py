"""A step whose result is ignored may be dropped only if it cannot raise, even on odd values."""

import itertools

import harness
import pytest
import tables

JOB = """
import collections, dataclasses, datetime, decimal, fractions, re
from decimal import Decimal

@dataclasses.dataclass
class Open:
    x: int

class Touchy:
    def __eq__(self, other): raise KeyError("eq")
    def __hash__(self): raise KeyError("hash")
    def __bool__(self): raise KeyError("bool")

SIGNAL, TOUCHY, NAIVE, HUGE = Decimal("sNaN"), Touchy(), datetime.datetime(2026, 1, 1), 10**400
SIGNALS, BY_SIGNAL = [SIGNAL], {{1: SIGNAL}}

def job(txns):
    counts, lists = collections.Counter(), collections.defaultdict(list)
    for t in txns:
        if t.seq == 7:
            a, b = {a}, {b}
            {step}
        counts[t.tag] += 1
    return counts
"""
VALUES = """
    t.seq t.wild t.price t.tag t.blob t.at t.note None HUGE SIGNAL Decimal('NaN') NAIVE TOUCHY
    Decimal('sNaN'+t.tag[:0]) Open(t.seq) [t.seq] (t.seq,[]) (SIGNAL,) SIGNALS BY_SIGNAL {t.seq}
    slice(t.seq) range(t.seq) fractions.Fraction(t.seq) 1j t.at.date() t.at-t.at -2**63
    re.match('',t.tag) str.upper
""".split()
OTHERS = "t.seq t.wild t.price t.tag t.at [t.seq] (t.seq,) {1:t.seq} {t.seq} t.blob".split()
OF_ONE = """
    -a|+a|~a|not a|abs(a)|len(a)|float(a)|str(a)|f'{a}'|round(a, 2)|{a}|{a: 1}|range(a)|a.x|a[0]
    |x, y = a|counts[a]|counts.get(a)|a in counts|counts.pop(a, 0)|lists[a]|[0] * a|a // 2|a % 3
    |lists.setdefault(a, [])|a / 3|a.lower()|a.startswith('a')|a.strip()|a.date()|a.year|bool(a)
    |set().add(a)|set().discard(a)
"""
OF_TWO = "a == b|a != b|a < b|b >= a|a in b|b in a|a + b|a - b|a * b|a & b|max(a, b)|min(b, a)|b[a]"
TABLE = tables.awkward(12)


def require_same(step, pairs):
    for a, b in pairs:
        source = JOB.format(step=step, a=a, b=b)
        with harness.job_module() as module:
            expected = harness.reference(module, source, TABLE, "job", {})
            run = harness.split(source, TABLE, native=False)
            assert harness.answer_of(run) == expected, f"{step} with {a} and {b}"


@pytest.mark.parametrize("step", [step.strip() for step in OF_ONE.split("|")])
def test_of_one_value(step):
    require_same(step, [(a, "0") for a in [*VALUES, "10**5000"]])


@pytest.mark.parametrize("step", OF_TWO.split("|"))
def test_of_two_values(step):
    require_same(step, itertools.product(VALUES, OTHERS))
