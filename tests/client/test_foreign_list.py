"""Where a job keeps plain values, each listed operation gives what NumPy and pandas give.

Jobs are generated from the lists, edited as for the cluster, and run here on edge values. A job may
doubt, as test_stand_ins.py covers what happens then. Otherwise it must agree with the libraries.
"""

import ast
import builtins
import collections
import copy
import datetime
import decimal
import functools
import itertools
import operator
import random
import types
import zoneinfo

import pytest

from chunkwise.packing import foreign, foreign_checks, foreign_list, foreign_routes, foreign_uses
from chunkwise.packing.support.stand_ins import LISTED_MEMBERS
from chunkwise.packing.values import SUPPORT
from chunkwise.packing.versions import edited_source

numpy, pandas = map(pytest.importorskip, ["numpy", "pandas"])
pytestmark = pytest.mark.filterwarnings("ignore")

_rng = random.Random(1)
FLOATS = [
    0.0,
    -0.0,
    1.0,
    -2.5,
    0.5,
    2.675,
    1e-320,
    2.0**53,
    2.0**63,
    1e308,
    1e999,
    float("nan"),
]
FLOATS += [_rng.uniform(0, 9) for _ in range(8)]
INTEGERS = [0, 1, 2, -7, 63, 100, 2**31, 2**53 + 1, 2**62, 2**63 - 1, -(2**63)]
SPANS = ["7D", "0s", "-90min", "1us", "1.118s", "40000D"]
THEIRS = {
    "float64": list(map(numpy.float64, FLOATS)),
    "int64": list(map(numpy.int64, INTEGERS)),
    "int8": list(map(numpy.int8, [0, 3, 127, -128])),
    "int32": list(map(numpy.int32, [2, -5, 2**31 - 1])),
    "uint8": list(map(numpy.uint8, [0, 3, 255])),
    "uint64": list(map(numpy.uint64, [0, 3, 2**53 + 1, 2**64 - 1])),
    "bool": [numpy.True_, numpy.False_],
    "str": [numpy.str_("a"), numpy.str_("")],
    "Timestamp": [
        pandas.Timestamp("2026-01-01"),
        pandas.Timestamp("2026-03-01 10:00:00.25", tz="UTC"),
        pandas.Timestamp("2026-03-01 10:00+09:00"),
        pandas.Timestamp("2026-03-01", tz=zoneinfo.ZoneInfo("Etc/GMT-9")),
    ],
    "Timedelta": list(map(pandas.Timedelta, SPANS)),
}
PLAIN = [
    *FLOATS,
    *INTEGERS,
    *(2**53, 2**63, 2**64 - 2, 2**70, True, False, None, "a", (1, 2), [1], {1}),
    *(decimal.Decimal("1.5"), decimal.Decimal(2), decimal.Decimal(0), datetime.date(2026, 1, 1)),
    *(datetime.timedelta(hours=5), datetime.timedelta(200, 0, 1), datetime.timedelta.max),
    *(datetime.datetime(2026, 2, 3), datetime.datetime.max),
    datetime.datetime(2026, 3, 7, 2, 30, tzinfo=zoneinfo.ZoneInfo("America/New_York")),
]
SIGNS = [each.sign for each in foreign_list.OPERATORS.values()]
OF_TWO = [
    *(f"return x {sign} y" for sign in (*SIGNS, "==", "!=", "<", "<=", ">", ">=")),
    *(f"s = [x]; s[len(s) - 1] {sign}= y; return s[0]" for sign in SIGNS),
    *(f"return {name}(x, y)" for name in ("divmod", "pow", "max", "min", "round")),
    *("return x in [y]", "return x in {y}", "return (x, 1) < (y, 0)", "return [y].count(x)"),
    *("s = [x, y]; return sorted(s)", "s = [x, y]; s.sort(); return s", "return [5, 6][x]"),
    *("s = [y]; return x in s", "s = {}; s[y] = 1; return s.get(x)", "return len(set([x, y]))"),
    *("return (x < y) + (x < y)", "return (x < y) * 2**62 * 2", "return ~(x < y)"),
    *("return (x < y) * True + True", "return -(x < y)", "return (x < y) & True"),
]
OF_ONE = [
    *(f"return {sign}x" for sign in ("-", "+", "~", "not ")),
    *(f"return x.{name}" for name in sorted(LISTED_MEMBERS) if name != "item"),
    *(f"return x.{name}()" for name in sorted(LISTED_MEMBERS)),
    *("return f'{x} {x:>9} {x!s}'", "return '%s %d' % (x, x)", "return f'{x:%Y %z %Z}'"),
    *("return x.dtype", "return x.imag", "return x.bit_length()", "return x.tzname()"),
]
MODULES = "bisect collections copy datetime decimal heapq itertools json math statistics".split()
CALLS = "x", "x, 2", "2, x", "[x, x]", "[x, 2.5, 1]", "x, [3, 1]", "[3, 1], x"


class Doubt(BaseException):
    pass


def doubt():
    raise Doubt


def defined(source, **names):
    names |= {name: __import__(name) for name in MODULES}
    exec(source, names)
    return names["job"]


def with_plain_values(source, params):
    """None if it gets stand-ins from the start."""
    samples = collections.defaultdict(list)
    for value in filter(foreign.kind_of, params.values()):
        samples[foreign.kind_of(value)].append(value)
    checks = foreign_uses.plan_checks(params, [], [], [ast.parse(source)], [], samples)
    edited = edited_source(source, checks)
    if "use_stand_ins" in (text := checks.module_text()):
        return None
    module = types.ModuleType("checks")
    exec(text.replace(f"{SUPPORT}.has_stand_ins", "False"), vars(module))
    module.doubt = doubt
    module.plain = types.SimpleNamespace(sum=lambda xs, n=0: functools.reduce(operator.add, xs, n))
    return defined(edited, **{foreign_checks.ALIAS: module})


def plainly(value):
    if isinstance(value, collections.abc.Iterator):
        value = list(itertools.islice(value, 5))
    if isinstance(value, set | frozenset):
        value = sorted(value, key=lambda each: repr(plainly(each)))
    if isinstance(value, list | tuple | collections.deque):
        return list(map(plainly, value))
    if isinstance(value, dict):
        return plainly(list(value.items()))
    if isinstance(value, datetime.datetime):
        return value.isoformat()
    if isinstance(value, datetime.tzinfo):
        return value.utcoffset(None)
    return "a method" if callable(value) else foreign.plain_value(value)


def outcome(job, *arguments):
    try:
        return repr(
            plainly(job(*(copy.copy(x) if type(x) in (list, set) else x for x in arguments)))
        )
    except Exception as error:
        if "truth value of an array" in str(error):  # A tuple cannot be sorted with a number.
            return "TypeError"
        return next(k for k in type(error).__mro__ if k.__module__ == "builtins").__name__


def is_too_long(body, pair):
    """It would repeat a sequence, or count, for ever."""
    is_large = any(isinstance(foreign.plain_value(x), int) and abs(int(x)) > 999 for x in pair)
    has_other = any(isinstance(x, str | list | tuple | decimal.Decimal) for x in pair)
    return is_large and ("*" in body and has_other or "round(x, y)" in body)


def compare(bodies, groups):
    """Each group has the values of `x` and of `y`, of one type unless they are plain."""
    found, answered = [], 0
    for body, (xs, ys) in itertools.product(bodies, groups):
        source = f"def job(x, y):\n    {body}"
        ours, theirs = with_plain_values(source, {"x": xs[0], "y": ys[0]}), defined(source)
        for pair in itertools.product(xs, ys) if ours else ():
            if is_too_long(body, pair):
                continue
            try:
                x, y = map(foreign.plain_value, pair)
                got = outcome(ours, x, x if pair[0] is pair[1] else y)
            except Doubt:
                continue
            answered += 1
            if got != (wanted := outcome(theirs, *pair)):
                found.append(f"{body} of {pair}: {got}, not {wanted}")
    assert not found, "\n".join(found)
    assert answered > len(bodies)


@pytest.mark.parametrize("kind", THEIRS)
def test_operations_on_two_values(kind):
    own = THEIRS[kind]
    compare(OF_TWO, [(own, PLAIN), (PLAIN, own), *((own, other) for other in THEIRS.values())])


def test_signs_members_and_texts():
    compare(OF_ONE, [(own, [0]) for own in THEIRS.values()])


def test_calls():
    homes = {name: f"{module}." for module in MODULES for name in dir(__import__(module))}
    homes |= dict.fromkeys(dir(builtins), "")
    names = sorted(foreign_routes._KNOWN_CALLS & homes.keys() - {"print"})
    bodies = [f"return {homes[name]}{name}({given})" for name in names for given in CALLS]
    bodies = [body for body in bodies if "deepcopy(x," not in body]  # That is its memo.
    small = {"int64": list(map(numpy.int64, [0, 2, -7, 2**53 + 1, 2**63 - 1]))}
    groups = [(own, [0]) for own in (THEIRS | small).values()]
    compare([body for body in bodies if "ations(" not in body], groups)
    compare([body for body in bodies if "ations(" in body], [(THEIRS["int8"], [0])])
