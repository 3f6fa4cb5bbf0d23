"""Classes that act in the cluster as NumPy's numbers and pandas' times do.

They have the same bases as those, so the library treats them alike wherever they get to. Each does
only what tests/client/test_stand_ins.py shows to agree, and refuses the job for the rest. Pieces
cannot take them, so a job gets them only if plain values are not shown to do.
"""

import datetime
import math
import numbers
import operator
import sys
from collections.abc import Callable
from typing import Any, NoReturn

from .rebuilding import StandIn, plain_of, stand_in_classes

_SIGNS = {
    **{"add": "+", "sub": "-", "mul": "*", "truediv": "/", "floordiv": "//", "mod": "%"},
    **{"pow": "**", "and": "&", "or": "|", "xor": "^", "lshift": "<<", "rshift": ">>"},
}
_COMPARISONS = {"eq": "==", "ne": "!=", "lt": "<", "le": "<=", "gt": ">", "ge": ">="}
# The members that a job may use, of a stand-in or of the plain value in its place.
LISTED_MEMBERS = frozenset(
    """astimezone date day days fold hour isocalendar isoformat isoweekday item microsecond
    microseconds minute month replace second seconds strftime time timestamp toordinal
    total_seconds tzinfo utcoffset weekday year""".split()
)


class _Foreign(StandIn):
    __slots__ = ()
    # From `describe_libraries`.
    _title = "a NumPy number"
    _real_names: frozenset[str] = frozenset()
    _text = "{!r}"

    def _refuse(self, what: str) -> NoReturn:
        why = (
            f"use {what} while it holds {self._title}, as the cluster has no such library; pass "
            "its item(), to_pydatetime() or to_pytimedelta()"
        )
        sys.audit("chunkwise.refuse", why)
        raise RuntimeError(why)

    def _refuse_operation(self, name: str, left: Any, right: Any) -> NoReturn:
        left, right = (
            repr(plain_of(x)) if isinstance(x, numbers.Number) else type(x).__name__
            for x in (left, right)
        )
        self._refuse(f"`{left} {(_SIGNS | _COMPARISONS)[name]} {right}`")

    def _divided(self, left: Any, right: Any) -> Any:
        if not all(
            isinstance(plain_of(x), int | float | datetime.timedelta) for x in (left, right)
        ):
            self._refuse("`divmod`")
        rest = left % right
        return left // right, rest

    def __getattr__(self, name: str) -> Any:
        if name in self._real_names:
            self._refuse(f"`.{name}`")
        raise AttributeError(f"'{type(self).__name__}' object has no attribute '{name}'")

    def __repr__(self) -> str:
        return self._text.format(self._plain()) if self._text else self._refuse("`repr`")

    def __hash__(self) -> int:
        return hash(self._plain())

    def __reduce_ex__(self, protocol: Any) -> Any:
        """A result has the plain value."""
        value = self._plain()
        is_time = isinstance(value, datetime.datetime | datetime.timedelta)
        return value.__reduce_ex__(protocol) if is_time else (type(value), (value,))

    def __deepcopy__(self, _memo: Any = None) -> Any:
        return self

    __copy__ = __deepcopy__


def _give_operators(kind: type, operate: Callable[[Any, str, Any, Any], Any], names: Any) -> None:
    for name in names:
        setattr(kind, f"__{name}__", lambda x, y, *, name=name: operate(x, name, x, y))
        if name in _SIGNS:
            setattr(kind, f"__r{name}__", lambda x, y, *, name=name: operate(x, name, y, x))


class _Number(_Foreign):
    __slots__ = ()
    _is_numpy_1 = False

    def item(self) -> Any:
        return self._plain()

    tolist = item

    def __bool__(self) -> bool:
        return bool(self._plain())

    def __int__(self) -> int:
        return int(self._plain())

    def __float__(self) -> float:
        return float(self._plain())

    def __str__(self) -> str:
        return str(self._plain())

    def __format__(self, spec: str) -> str:
        return format(self._plain(), spec)

    def __neg__(self) -> Any:
        return self._like(-self._plain(), "-")

    def __pos__(self) -> Any:
        return self._like(+self._plain(), "+")

    def __abs__(self) -> Any:
        return self._like(abs(self._plain()), "abs")

    def __divmod__(self: Any, other: Any) -> Any:
        return self._divided(self, other)

    def __rdivmod__(self: Any, other: Any) -> Any:
        return self._divided(other, self)

    @property
    def real(self) -> Any:
        return self

    @property
    def imag(self) -> Any:
        return self._refuse("`.imag`")

    def conjugate(self) -> Any:
        return self._refuse("`.conjugate`")

    def _like(self, value: Any, operation: str) -> Any:
        if type(self) not in (_Float, _Integer) or _is_wide(value):
            self._refuse(f"`{operation}` of {self}")
        return type(self)(value)  # type: ignore[call-arg]

    def _rounded(self, digits: Any) -> Any:
        if digits is None:
            return round(self._plain())
        value, digits = float(self), operator.index(digits)
        if not math.isfinite(value) or (digits >= 0 and isinstance(self, _Whole)):
            return self
        if abs(digits) > 22 or abs(value) > 2**53:
            self._refuse(f"`round({self}, {digits})`")
        if digits < 0:
            return self._like(round(value / 10.0**-digits, 0) * 10.0**-digits, "round")
        return self._like(round(value * 10.0**digits, 0) / 10.0**digits, "round")


class _Float(_Number, float):
    __slots__ = ()

    def _plain(self) -> float:
        return float.__float__(self)

    def __round__(self, ndigits: Any = None) -> Any:
        return self._rounded(ndigits)


class _Boxed(_Number):
    """NumPy's integers and bools are no instances of `int`."""

    __slots__ = ("_value",)
    _value: int

    def _plain(self) -> int:
        return self._value


class _Whole(_Boxed):
    __slots__ = ()
    denominator = 1
    numerator = _Number.real

    def __init__(self, value: Any = 0) -> None:
        self._value = int(value)

    def __index__(self) -> int:
        return self._value

    def __invert__(self) -> Any:
        return self._like(~self._value, "~")

    def __round__(self, ndigits: Any = None) -> Any:
        return self._rounded(ndigits)


class _Integer(_Whole):
    __slots__ = ()


class _ShortInteger(_Whole):
    """Of any other width or sign."""

    __slots__ = ()
    _range = range(0)  # What all those that were sent can hold.

    def _like(self, value: Any, operation: str) -> Any:
        if int(value) not in self._range:
            self._refuse(f"`{operation}` of {self}")
        return _ShortInteger(value)


class _ShortFloat(_Float):
    """Only a job that does nothing but convert it gets one."""

    __slots__ = ()


class _Bool(_Boxed):
    __slots__ = ()

    def __new__(cls, value: Any = False) -> Any:
        return _TRUTHS[bool(value)]

    def __invert__(self) -> Any:
        return _Bool(not self._value)

    def __repr__(self) -> str:
        return f"np.{self._value}_" if "np" in self._text else str(self._value)


_TRUTHS = object.__new__(_Bool), object.__new__(_Bool)
_TRUTHS[0]._value, _TRUTHS[1]._value = False, True


_PLAIN_POWERS = {_Float, float, int, bool}


def _is_wide(value: Any) -> bool:
    return isinstance(value, int) and not -(2**63) <= value < 2**63


def _operate_on_numbers(own: _Number, name: str, left: Any, right: Any) -> Any:
    x, y = plain_of(left), plain_of(right)
    operation, other = getattr(operator, f"__{name}__"), y if own is left else x
    if isinstance(right if own is left else left, _Time):
        if isinstance(own, _Bool):
            own._refuse_operation(name, left, right)
        return NotImplemented
    if type(other) not in (int, float, bool):
        is_sequence = isinstance(other, str | bytes | list | tuple)
        if is_sequence and name == "mul" and isinstance(own, _Whole):
            return operation(x, y)
        is_text = isinstance(other, str) and name in ("eq", "ne")
        if not is_text and (hasattr(other, "__len__") or isinstance(other, int | float | complex)):
            own._refuse_operation(name, left, right)
        result = operation(x, y)  # NumPy hands any other object its plain value.
        is_boxed = name in _COMPARISONS and not is_text if own._is_numpy_1 else is_text
        return _Bool(result) if is_boxed and other is not None else result
    is_exact = isinstance(own, _Whole) and name in _COMPARISONS
    if own._is_numpy_1 and type(x) is type(y) is int and min(abs(x), abs(y)) >= 2**53:
        # It compares a uint64 with a signed integer as floats.
        is_exact &= max(x, y) < 2**63 and _ShortInteger not in (type(left), type(right))
        if not is_exact and name in _COMPARISONS:
            own._refuse_operation(name, left, right)
    if _is_wide(other) and not is_exact:
        own._refuse_operation(name, left, right)
    if float in (type(x), type(y)) or name == "truediv":
        x, y = float(x), float(y)
    if name in _COMPARISONS:
        return _Bool(operation(x, y))
    result = None
    if type(x) is type(y) is bool:
        if name in ("add", "mul", "and", "or", "xor"):
            return _Bool(operation(x, y))
    else:
        is_whole = type(x) is not float and name in ("pow", "lshift", "rshift")
        try:
            result = None if is_whole and not 0 <= y < 64 else operation(x, y)
        except (ArithmeticError, TypeError):
            pass
    kinds = {type(left), type(right)}
    if name == "pow" and (_Bool in kinds or type(result) is float and kinds - _PLAIN_POWERS):
        result = None  # NumPy has a power of its own for each processor.
    if type(result) not in (int, float) or _is_wide(result):
        own._refuse_operation(name, left, right)
    if _ShortInteger in kinds and type(x) is not float:
        stays_short = _Integer not in kinds and not (own._is_numpy_1 and kinds & {int})
        held = all(each in _ShortInteger._range for each in (x, y, result))
        if not _ShortInteger._range or (stays_short and not held):
            own._refuse_operation(name, left, right)
        if stays_short:
            return _ShortInteger(result)
    return _Float(result) if type(result) is float else _Integer(result)


class _Text(_Foreign, str):
    __slots__ = ()

    def _plain(self) -> str:
        return str.__str__(self)

    item = _plain


class _Time(_Foreign):
    __slots__ = ()
    _text = ""
    _units: tuple[int, ...] = ()  # Those that a span may have, in nanoseconds.


class _Timestamp(_Time, datetime.datetime):
    __slots__ = ()

    def _plain(self) -> datetime.datetime:
        return datetime.datetime.combine(self.date(), self.timetz())

    to_pydatetime = _plain

    def tzname(self) -> Any:
        name = self._plain().tzname()
        return self._refuse("`.tzname` of a zone without one") if name == "" else name

    def dst(self) -> Any:
        return self._refuse("`.dst`")

    def timetuple(self) -> Any:
        return self._refuse("`.timetuple`") if self.tzinfo else self._plain().timetuple()

    def replace(self, *parts: Any, **named: Any) -> Any:
        made = self._plain().replace(*parts, **named)
        return _as_time(made) if _is_in_range(made) else self._refuse(f"the year {made.year}")

    def strftime(self, format: str) -> str:
        return self._plain().strftime(format)

    def astimezone(self, tz: Any = None) -> Any:
        if not (tz and self.tzinfo):
            self._refuse("`.astimezone` without two zones")
        return _as_time(self._plain().astimezone(tz))


class _Timedelta(_Time, datetime.timedelta):
    __slots__ = ()

    def _plain(self) -> datetime.timedelta:
        return datetime.timedelta(self.days, self.seconds, self.microseconds)

    to_pytimedelta = _plain

    def total_seconds(self) -> float:
        return self.days * 86400 + self.seconds + self.microseconds / 1_000_000

    def __str__(self) -> str:
        clock = (datetime.datetime.min + self._plain() % datetime.timedelta(1)).time()
        return f"{self.days} days {'+' * (self.days < 0)}{clock}"

    def __neg__(self) -> Any:
        return _as_time(-self._plain())

    def __pos__(self) -> Any:
        return self

    def __abs__(self) -> Any:
        return _as_time(abs(self._plain()))

    __divmod__ = _Number.__divmod__
    __rdivmod__ = _Number.__rdivmod__


def _as_time(value: Any) -> Any:
    if type(value) is datetime.timedelta:
        return _Timedelta(value.days, value.seconds, value.microseconds)
    if type(value) is datetime.datetime:
        return _Timestamp.combine(value.date(), value.timetz())
    return value


def _nanoseconds(span: datetime.timedelta) -> int:
    return span // datetime.timedelta.resolution * 1000


def _is_in_range(value: Any) -> bool:
    """Of 64 bits of nanoseconds."""
    if isinstance(value, datetime.datetime):
        return 1677 < value.year < 2262
    return not (isinstance(value, datetime.timedelta) and _is_wide(_nanoseconds(value)))


def _units_of(*spans: datetime.timedelta) -> list[int]:
    return [unit for unit in _Time._units if not any(_nanoseconds(x) % unit for x in spans)]


def _operate_on_times(own: _Time, name: str, left: Any, right: Any) -> Any:
    x, y = plain_of(left), plain_of(right)
    # pandas counts the hours that pass, and datetime those on the clock.
    zone = getattr(x, "tzinfo", None) or getattr(y, "tzinfo", None)
    x, y = (
        each.astimezone(datetime.UTC)
        if isinstance(each, datetime.datetime) and each.tzinfo
        else each
        for each in (x, y)
    )
    is_scaled = isinstance(x, int | float) or isinstance(y, int | float)
    try:
        result = getattr(operator, f"__{name}__")(x, y)
    except (ArithmeticError, TypeError, ValueError):
        own._refuse_operation(name, left, right)
    if is_scaled:  # It cuts the result down to its unit.
        span, factor = (x, y) if own is left else (y, x)
        if type(factor) is bool or _ShortInteger in (type(left), type(right)):
            own._refuse_operation(name, left, right)
        scale = operator.mul if name == "mul" else operator.truediv
        before, after = _nanoseconds(span), _nanoseconds(result)
        if (
            scale(before // 1000, factor) != after // 1000
            or _is_wide(after)
            or any(after % unit for unit in own._units)
            or type(factor) is float
            and any(int(scale(before // u, factor)) * u != after for u in _units_of(span))
        ):
            own._refuse_operation(name, left, right)
    elif name == "truediv" and type(x) is type(y):  # It divides floats.
        results = {
            float(_nanoseconds(x) // u) / float(_nanoseconds(y) // u) for u in _units_of(x, y)
        }
        if len(results) != 1:
            own._refuse_operation(name, left, right)
        return results.pop()
    if not all(map(_is_in_range, (x, y, result))):
        own._refuse_operation(name, left, right)
    is_zoned = zone and isinstance(result, datetime.datetime)
    return _as_time(result.astimezone(zone) if is_zoned else result)


def _compare_by_day(own: _Timestamp, name: str, _left: Any, other: Any) -> Any:
    kind = datetime.date if type(other) is datetime.date else datetime.datetime
    return getattr(kind, f"__{name}__")(own, other)


def describe_libraries(
    kinds: dict[str, tuple[str, str, str, str]],
    units: tuple[int, ...],
    major: int,
    times_equal_dates: bool,
    short_range: tuple[int, int],
) -> None:
    """For each class: its name, its title in a refusal, the format of its `repr`, and the names
    that the real one has. `major` is NumPy's version."""
    _Number._is_numpy_1 = major < 2
    _ShortInteger._range = range(short_range[0], short_range[1] + 1)
    if major < 2:
        setattr(_Bool, "__index__", _Bool.__int__)
    if times_equal_dates:
        _give_operators(_Timestamp, _compare_by_day, _COMPARISONS)
    _Time._units = units
    for key, (name, title, text, names) in kinds.items():
        kind = _CLASSES[key]
        kind.__name__ = kind.__qualname__ = name
        kind._title, kind._text, kind._real_names = title, text, frozenset(names.split())
        stand_in_classes[key] = _as_time if key in ("TIME", "SPAN") else kind


_CLASSES: dict[str, Any] = {
    "FLOAT": _Float,
    "SHORT_FLOAT": _ShortFloat,
    "INT": _Integer,
    "SHORT_INT": _ShortInteger,
    "BOOL": _Bool,
    "TEXT": _Text,
    "TIME": _Timestamp,
    "SPAN": _Timedelta,
}
_give_operators(_Number, _operate_on_numbers, _SIGNS | _COMPARISONS)
_give_operators(_Timestamp, _operate_on_times, ["add", "sub"])
_give_operators(_Timedelta, _operate_on_times, "add sub mul truediv floordiv mod".split())
numbers.Integral.register(_Whole)
