"""A job with a NumPy number or a pandas time gets the answer that it has here, or is refused."""

import sys

import pytest

import chunkwise

numpy, pandas = map(pytest.importorskip, ["numpy", "pandas"])

VALUES = """
import functools, json, numpy, pandas, statistics
LIMIT, RATES = numpy.float64(5), {"n1": numpy.float64(1.5)}
COUNT, SMALL, SINGLE, YES = numpy.int64(5), numpy.int8(100), numpy.float32(0.101), numpy.bool_(1)
WEEK, START = pandas.Timedelta("7D"), pandas.Timestamp("2026-01-01")
@dataclass
class Options:
    floor: float
    def passes(self, t): return t.n > self.floor
OPTIONS = Options(LIMIT)
def scaled(x, by): return x * by
def cents(x): return round(x, 2)
def above(t, least=LIMIT): return t.n > least
def flags(rows):
    found = {}
    for t in rows:
        found[t.name] = found.get(t.name, False) + (t.n > LIMIT)
    return [int(each) for each in found.values()]
def counts(rows):
    by_name = {}
    for t in rows:
        by_name[t.name] = by_name.get(t.name, 0) + (t.n > LIMIT)
    return [int(each) for each in by_name.values()]
"""


@pytest.mark.parametrize(
    "expression",
    [
        "sum(1 for t in rows if t.n > LIMIT and not t.n >= COUNT * 2)",
        "int(sum(t.n > LIMIT for t in rows))",
        "[float(t.x * RATES.get(t.name, 1) / LIMIT) for t in rows]",
        "[round(t.x, 2) for t in rows if OPTIONS.passes(t)][:COUNT]",
        "[round(float(t.x * LIMIT), 2) for t in rows if t.id < SMALL and YES]",
        "f'{LIMIT:.2f} {COUNT} {WEEK.days} {(START + WEEK).date()}'",
        "counts(rows)",
        "[float(((t.n - LIMIT) ** 2) ** 0.5) for t in rows]",
        "float(statistics.mean(t.n * LIMIT for t in rows))",
    ],
)
def test_ordinary_uses_are_sent(notebook, expression):
    notebook.run(f"{VALUES}\ndef job(rows): return {expression}")
    notebook.compare()


@pytest.mark.parametrize(
    "expression",
    [
        "sum(1 for t in rows if ~(t.n > LIMIT))",
        "sum(1 for t in rows if ~above(t))",
        "sum(1 for t in rows if OPTIONS.passes(t) is True)",
        "sum(1 for t in rows if (t.n > COUNT) + (t.id > 3) == 1)",
        "[round(t.x * RATES['n1'], 2) for t in rows]",
        "[cents(scaled(t.x, LIMIT)) for t in rows]",
        "sum(1 for t in rows if t.x >= SINGLE)",
        "SMALL + SMALL",
        "COUNT ** 30",
        "isinstance(COUNT, int)",
        "YES is True",
        "f'{LIMIT!r}'",
        "f'last {WEEK}'",
        "str(START - START)",
        "flags(rows)",
        "str((1 - LIMIT) ** 0.5)",
        "float(statistics.mean([COUNT, COUNT + 1]))",
        "f'{[LIMIT]}'",
        "str({'limit': LIMIT})",
        "functools.partial(round, ndigits=2)(LIMIT)",
        "START.quarter",
        "(START + WEEK).dayofweek",
        "getattr(START, 'dayofweek', None)",
    ],
)
def test_uses_that_could_tell_are_refused(notebook, expression):
    notebook.module.allow_any_library()
    notebook.run(f"{VALUES}\ndef job(rows): return {expression}")
    with pytest.raises(chunkwise.Refused, match="holds a (NumPy|pandas)"):
        notebook.compare()


def test_the_items_of_an_array_are_numpys_too(txns):
    def job(rows, rates):
        return [round(t.x * rates[t.n % 2], 2) for t in rows]

    with pytest.raises(chunkwise.Refused, match="'rates' holds a NumPy float"):
        txns.run(job, rates=numpy.array([1.5, 2.5]))


def test_a_division_by_zero_is_not_caught_in_numpys_place(txns):
    def job(rows, rate):
        try:
            return rate / 0
        except ZeroDivisionError:
            return 0

    with pytest.raises(chunkwise.Refused, match="'rate' holds a NumPy float"):
        txns.run(job, rate=numpy.float64(2))


@pytest.mark.known_issue("wrong-13")
@pytest.mark.skipif(sys.version_info < (3, 12), reason="sum treats all floats alike")
def test_a_sum_of_numpy_floats_has_no_compensation(notebook):
    notebook.run(f"{VALUES}\ndef job(rows): return float(sum([LIMIT * 1e16, 1.0, -5e16]))")
    notebook.compare()
