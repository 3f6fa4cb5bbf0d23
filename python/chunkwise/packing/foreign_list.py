"""The list of operations in which a plain value may take the place of a NumPy or pandas one.

Each comes with the condition on its operands under which both give the same, whichever operand is
the library's. If one fails, or an operation is not here, the job gets stand-ins, which refuse what
they are not shown to do. tests/client/test_foreign_list.py compares the list with the libraries.

The conditions are the text of functions that are sent with the job. They ask `isinstance`, since
`type` is not native.
"""

import ast
from typing import NamedTuple

from .values import SUPPORT

INT64 = -(2**63), 2**63 - 1


class Operator(NamedTuple):
    """Conditions on `x` and `y`. Two integers, and what they give, must also be in range."""

    sign: str
    integers: str = "False"
    floats: str = "False"  # One of them may be an integer.
    decimals: str = "False"  # A Decimal, with another or with an integer.
    others: str = "False"  # Neither is a number, so NumPy has no part in it.


_SETS = "is_set(x) and is_set(y)"
_EXACT = f"{-2**53} <= x <= {2**53} and {-2**53} <= y <= {2**53}"  # NumPy divides their floats.
_JOINED = "isinstance(x, (str, list, tuple)) and isinstance(y, (str, list, tuple))"
OPERATORS: dict[type, Operator] = {
    ast.Add: Operator("+", "True", "True", "True", _JOINED),
    ast.Sub: Operator("-", "True", "True", "True", _SETS),
    ast.Mult: Operator("*", "True", "True", "True", "repeats(x, y) or repeats(y, x)"),
    ast.Div: Operator("/", f"y != 0 and {_EXACT}", "y != 0", "y != 0"),
    ast.FloorDiv: Operator("//", "y != 0", "y != 0", "y != 0"),
    ast.Mod: Operator("%", "y != 0", "y != 0", "y != 0"),
    # With one of its integers and a float, NumPy has a power of its own for each processor.
    ast.Pow: Operator(
        "**",
        "0 <= y < 64 and not isinstance(x, bool)",
        "not (X_INTEGER and isinstance(x, int) or Y_INTEGER and isinstance(y, int))"
        " and has_power(x, y)",
    ),
    ast.LShift: Operator("<<", "0 <= y < 64"),
    ast.RShift: Operator(">>", "0 <= y < 64"),
    ast.BitAnd: Operator("&", "True", others=_SETS),
    ast.BitOr: Operator("|", "True", others=_SETS),
    ast.BitXor: Operator("^", "True", others=_SETS),
}
_BITWISE = ast.BitAnd, ast.BitOr, ast.BitXor


def _within(name: str, limits: tuple[int, int] = INT64) -> str:
    return f"{limits[0]} <= {name} <= {limits[1]}"


def number_check(op: type, integers: tuple[bool, bool], limits: tuple[int, int]) -> str:
    """`integers` says of each operand whether it may be an integer or a bool of NumPy's."""
    rule, whole = OPERATORS[op], ["True"]
    if any(integers):  # Else two integers are both Python's.
        whole = [rule.integers, _within("x", limits), _within("y", limits)]
        whole += ["not (isinstance(x, bool) and isinstance(y, bool))"] * (op not in _BITWISE)
        whole += [_within(f"x {rule.sign} y", limits)] * (op is not ast.Div)
    floats = rule.floats.replace("X_INTEGER", str(integers[0]))
    floats = floats.replace("Y_INTEGER", str(integers[1]))
    return f"""\
if isinstance(x, int) and isinstance(y, int):
    if not ({' and '.join(whole)}): doubt()
elif isinstance(x, (int, float)) and isinstance(y, (int, float)):
    if is_wide(x) or is_wide(y) or not ({floats}): doubt()
elif is_decimal(x) and is_decimal(y):
    if not ({rule.decimals}): doubt()
elif not ({rule.others}): doubt()"""


# Where an operand is a time, and one may be pandas'.
TIME_CHECKS: dict[type, str] = {
    ast.Add: "is_time(x) and is_time(y) and is_time(x + y) and keeps_the_hour(x, y, x + y)",
    ast.Sub: "is_time(x) and is_time(y) and is_time(x - y) and keeps_the_hour(x, y, x - y)",
    ast.Mult: "scales(x, y) or scales(y, x)",
    ast.Div: "is_span(x) and is_span(y) and y and divides_alike(x, y)",
    ast.FloorDiv: "is_span(x) and is_span(y) and y",
}

# Checks of one value, `x`, each with the condition under which it passes.
_IS_FLOAT = "isinstance(x, float)"
_NO_NUMBER = "x is None or isinstance(x, (str, datetime)) or is_span(x)"
VALUE_CHECKS = {
    # NumPy rounds an integer to compare it with a float, and takes a tuple for an array.
    "compared_with_float": f"{_IS_FLOAT} or isinstance(x, int) and {_within('x', (-2**53, 2**53))}"
    f" or {_NO_NUMBER} or isinstance(x, Decimal)",
    "compared_with_integer": "isinstance(x, int) and LEAST <= x <= MOST"
    f" or {_IS_FLOAT} and not {2.0**53} <= abs(x) <= {2.0**64} or {_NO_NUMBER}",
    "compared_with_other": f"isinstance(x, (int, float)) or {_NO_NUMBER}",
    "a_tuple": "isinstance(x, tuple)",
    "negated": "not isinstance(x, int) or not isinstance(x, bool) and LEAST < x <= MOST and LEAST",
    "exact": f"not isinstance(x, int) or {_within('x', (-2**53, 2**53))}",
    "fits": "not is_wide(x)",
    "no_float": f"not ({_IS_FLOAT} or is_wide(x))",
    "no_integer": "not isinstance(x, int)",
    "no_bool": "not isinstance(x, bool)",
    # A Decimal that is compared with a NumPy integer raises TypeError, also as a key.
    "key": "not (isinstance(x, Decimal) or isinstance(x, tuple) and has_decimal(x))",
    "aware": "not isinstance(x, datetime) or x.tzinfo is not None",
    "in_range": "type(x) is not datetime or is_time(x)",
    "no_dict": "not isinstance(x, dict)",
    "no_scalar": "not isinstance(x, (int, float, str, date, timedelta))",
    "no_span": "not isinstance(x, timedelta)",
    "shown": "isinstance(x, (str, int, float)) or not holds(x, KINDS)",
    "shown_time": "isinstance(x, (str, int, float, date))",
    "seconds": "not isinstance(x, timedelta) or not x.microseconds"
    " or x.total_seconds() == x.days * 86400 + x.seconds + x.microseconds / 1e6",
}

# For what is sorted, or an item of a tuple that is. Other objects leave the libraries out.
ORDERED = "if isinstance(x, (int, float, Decimal, timedelta, tuple, list)): COMPARED(x)"
ORDERED_WHOLE = """\
if isinstance(x, (tuple, list)) and len(x) > 1:
    for each in x: ORDERED(each)
else: ORDERED(x)"""
# Makes a check of each item. What the callee gets must act as `x` would, whatever the callee is.
EACH = """\
if not IS_PLAIN or isinstance(x, str): return x
if isinstance(x, (list, tuple, set, dict)) or isinstance(x, (frozenset, deque, MappingView)):
    for each in x: CHECK(each)
    return x
return map(CHECK, x) if hasattr(x, "__next__") else x"""
# For an array, which takes a bool as a mask. No stand-in would help, so this one refuses.
INDEX = """\
if type(x) is bool or not isinstance(x, int if IS_PLAIN else __import__('numbers').Integral):
    __import__('sys').audit('chunkwise.refuse', 'index a NumPy array with anything but an '
                            'integer, as the cluster has no NumPy; pass its tolist()')
return x"""
ROUND = """\
if not (ndigits is None or isinstance(ndigits, int)) or isinstance(ndigits, bool): doubt()
if not (IS_PLAIN and isinstance(ndigits, int)): return round(number, ndigits)
if number != number or not isinstance(number, (int, float)):
    return round(number, ndigits)
if isinstance(number, int) and ndigits >= 0: return round(number, ndigits)
if abs(ndigits) > 22 or abs(number) > 9007199254740992 or (ndigits < 0 and IS_SHORT): doubt()
elif IS_SURE: return numpy_round(number, ndigits)
elif numpy_round(number, ndigits) != round(number, ndigits): doubt()
return round(number, ndigits)"""
# From 3.12 on `sum` compensates for rounding up to the first of NumPy's floats, wherever it is.
SUM = """\
items = list(items)
total = sum(items, start)
ends = (plain.sum(items[n:], sum(items[:n], start)) for n in range(len(items)))
if type(total) is float and (len(items) > 300 or any(x != total for x in ends)): doubt()
return total"""

# These take their arguments as floats.
MATH = frozenset(
    """acos asin atan atan2 ceil copysign cos degrees erf exp expm1 fabs floor fsum hypot isclose
    isfinite isinf isnan log log10 log1p log2 radians sin sqrt tan tanh""".split()
)

# `doubt` starts the job again, unless it has stand-ins. It does so inside a `raise`, since every
# kind of pass can leave such a record to the driver.
HEAD = f"""\
import builtins
from collections import deque
from collections.abc import MappingView
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
IS_PLAIN = not {SUPPORT}.has_stand_ins
plain = builtins if IS_PLAIN else {SUPPORT}
def doubt():
    if IS_PLAIN: raise RuntimeError(__import__('sys').audit('chunkwise.stand_ins'))
def is_wide(x):
    return isinstance(x, int) and not {_within('x')}
def is_decimal(x):
    return isinstance(x, (int, Decimal))
def has_decimal(x):
    for each in x:
        if isinstance(each, (Decimal, tuple)): return True
    return False
def is_set(x):
    return isinstance(x, set) or hasattr(x, "isdisjoint")
def repeats(x, y):
    return isinstance(x, (str, list, tuple)) and isinstance(y, int) and not isinstance(y, bool)
def has_power(x, y):
    if x < 0 and y % 1 != 0: return False
    try: x**y
    except (OverflowError, ZeroDivisionError): return False
    return True
def holds(x, kinds):
    if isinstance(x, dict): x = list(x.items())
    if not isinstance(x, (list, tuple, set, frozenset)):
        return not (x is None or isinstance(x, (str, int, float, date, timedelta, Decimal)))
    return any([isinstance(each, kinds) or holds(each, kinds) for each in x])
def is_span(x):
    return isinstance(x, timedelta) and -106750 < x.days < 106750
def is_time(x):
    return 1677 < x.year < 2262 if isinstance(x, datetime) else is_span(x)
def scales(x, y):
    if not (is_span(x) and isinstance(y, int)) or isinstance(y, bool): return False
    return abs(y) < 2147483648 and abs(nanoseconds(x) * y) < 9223000000000000000
def keeps_the_hour(x, y, z):
    if not isinstance(x, datetime): x, y = y, x
    if not isinstance(x, datetime) or x.tzinfo is None: return True
    if isinstance(y, datetime): return x.utcoffset() == y.utcoffset() or x.tzinfo != y.tzinfo
    if x.tzinfo == timezone.utc: return True
    real = z.astimezone(timezone.utc).astimezone(z.tzinfo)
    return x.utcoffset() == z.utcoffset() == real.utcoffset()
def nanoseconds(x):
    return ((x.days * 86400 + x.seconds) * 1000000 + x.microseconds) * 1000
def divides_alike(x, y):
    if abs(x.days) < 104 and abs(y.days) < 104: return True
    return float(nanoseconds(x)) / float(nanoseconds(y)) == x / y
def item(x):
    return x if type(x) is float or type(x) is int or type(x) is bool else x.item()
def numpy_round(x, digits):
    if digits < 0: return type(x)(round(x / 10.0**-digits, 0) * 10.0**-digits)
    return round(x * 10.0**digits, 0) / 10.0**digits"""
