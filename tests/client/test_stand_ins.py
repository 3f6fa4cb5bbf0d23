"""Whatever the cluster's stand-ins do, NumPy's numbers and pandas' times do too."""

import copy
import datetime
import decimal
import fractions
import itertools
import json
import math
import numbers
import operator
import random
import statistics
import types
import zoneinfo

import pytest

from chunkwise.packing import foreign
from chunkwise.packing.support import support_text

numpy, pandas = map(pytest.importorskip, ["numpy", "pandas"])
pytestmark = pytest.mark.filterwarnings("ignore")

NUMBERS = [
    *map(numpy.float64, [0, -0.0, 1, -2.5, 2.675, 1e-7, 1e16, 1e308, 2**53, "inf", "nan"]),
    *map(numpy.int64, [0, 1, -7, 25, 2**53 + 1, 2**63 - 1, -(2**63)]),
    *(numpy.int8(100), numpy.int8(-128), numpy.int8(3), numpy.True_, numpy.False_),
]
TIMES = [
    pandas.Timestamp("2026-01-01"),
    pandas.Timestamp("2026-03-01 10:00:00.25", tz=datetime.UTC),
    *map(pandas.Timedelta, ["7D", "0s", "-90min", "1us", "1.118s", "-1.5s"]),
]
OTHERS = [
    *(
        0,
        1,
        -3,
        64,
        2**53 + 1,
        2**70,
        0.0,
        0.5,
        -1.5,
        1e300,
        True,
        False,
        None,
        "a",
        [1],
        (1, 2),
    ),
    *(decimal.Decimal("1.5"), fractions.Fraction(1, 3), datetime.timedelta(hours=5), {1}, 1j),
    *(datetime.datetime(2026, 2, 3), datetime.datetime(2026, 2, 3, tzinfo=datetime.UTC)),
    datetime.date(2026, 1, 1),
    datetime.datetime(2026, 3, 7, 2, 30, tzinfo=zoneinfo.ZoneInfo("America/New_York")),
]
BINARY = "add sub mul truediv floordiv mod pow and_ or_ xor lshift rshift eq ne lt le gt ge".split()
UNARY = """-x; +x; ~x; abs(x); bool(x); int(x); float(x); str(x); repr(x); f"{x}"; f"{x:>9.2f}"
    f"{x:d}"; "%s %d" % (x, x); x != x or hash(x); round(x); round(x, 2); round(x, 0); round(x, -1)
    x.item(); x.real; x.imag; x.numerator; x.is_integer(); x.missing; hasattr(x, "dtype")
    math.floor(x); math.trunc(x); math.sqrt(x); "ab"[x]; copy.deepcopy(x); json.dumps(x)
    [isinstance(x, k) for k in (int, float, str, numbers.Integral, numbers.Real, numbers.Number)]
    decimal.Decimal(x); float(fractions.Fraction(x)); datetime.timedelta(x); type(x).__name__
    statistics.mean([x, x * 2]); statistics.pvariance([x, x * 4]); sum([0.1] * 10 + [x, 0.3])
    x.total_seconds(); x.days; x.date(); x.isoformat(); x.timestamp(); x.replace(day=2); f"{x:%Y}"
    x.astimezone(datetime.UTC); x.to_pydatetime(); x.upper(); x + "a"; x is (x == x)"""


class Refusal(BaseException):
    pass


def stand_ins(values):
    """A function that gives each one's."""

    def refuse(*_):
        raise Refusal

    support = {}
    exec(support_text(True), support)
    support.update(has_stand_ins=True, sys=types.SimpleNamespace(audit=refuse))
    samples = {}
    for value in values:
        samples.setdefault(foreign.kind_of(value), []).append(value)
    support["describe_libraries"](*foreign.libraries(samples))

    def of(value):
        kind = foreign.kind_of(value)
        return support["foreign"](kind.name, foreign.plain_value(value)) if kind else value

    return of, support["plain_of"]


def outcome(plain, function, *arguments):
    try:
        result = function(*arguments)
    except Exception as error:
        return next(k for k in type(error).__mro__ if k.__module__ == "builtins").__name__
    results = result if type(result) is tuple else [result]
    return [(type(x).__name__, isinstance(x, int), repr(plain(x))) for x in results]


def plain_in_any_zone(value):
    plain = foreign.plain_value(value)
    is_left = isinstance(plain, pandas.Timestamp) and not plain.nanosecond
    return plain.to_pydatetime() if is_left else plain


def differences(values, calls):
    of, plain_of = stand_ins(values)
    found, answered = [], 0
    for name, function, arguments in calls:
        try:
            ours = outcome(plain_of, function, *map(of, arguments))
        except Refusal:
            continue
        answered += 1
        if ours != (theirs := outcome(plain_in_any_zone, function, *arguments)):
            found.append(f"{name} of {arguments}: {ours}, not {theirs}")
    assert answered > len(values)
    return "\n".join(found)


def test_operators():
    own = NUMBERS + TIMES
    pairs = [*itertools.product(own, own + OTHERS), *itertools.product(OTHERS, own)]
    functions = {name: getattr(operator, name) for name in BINARY} | {"divmod": divmod}

    def is_left_out(name, pair):
        if name.endswith("mod") and isinstance(
            pair[0], str
        ):  # It takes NumPy's numbers for mappings.
            return True
        is_large = any(isinstance(x, numbers.Integral) and not -99 < x < 999 for x in pair)
        return (
            is_large
            and name in ("pow", "mul")
            and not all(isinstance(x, float | numbers.Integral) for x in pair)
        )

    calls = [
        (n, f, pair) for n, f in functions.items() for pair in pairs if not is_left_out(n, pair)
    ]
    assert not (found := differences(own, calls)), found


def test_other_uses():
    own = [*NUMBERS, *TIMES, numpy.str_("it's")]
    names = {each.__name__: each for each in (copy, datetime, decimal, fractions, json, math)}
    names |= {"numbers": numbers, "statistics": statistics}
    uses = [use.strip() for use in UNARY.replace("\n", ";").split(";")]
    calls = [(use, eval(f"lambda x: {use}", names), [x]) for use in uses for x in own]
    assert not (found := differences(own, calls)), found


def test_digits():
    rng = random.Random(1)
    floats = [numpy.float64(round(rng.uniform(-99, 99), 3)) for _ in range(3000)]
    spans = [pandas.Timedelta(microseconds=rng.randrange(-(10**7), 10**7)) for _ in range(3000)]
    calls = [("round", round, [x, 2]) for x in floats]
    calls += [(f.__name__, f, [x, 0.37]) for x in floats for f in (divmod, operator.pow)]
    calls += [("seconds", lambda x: (x.total_seconds(), str(x)), [x]) for x in spans]
    assert not (found := differences(floats + spans, calls)), found


@pytest.mark.skipif(not hasattr(pandas.Timedelta, "as_unit"), reason="pandas 1 has one unit")
def test_a_span_is_not_divided_finer_than_its_unit():
    second = pandas.Timedelta(1, "s").as_unit("s")
    calls = [("/", operator.truediv, [second * n, 2]) for n in range(5)]
    assert not (found := differences([second], calls)), found
