"""Methods that the job's classes take from the library, written so that the lowering can inline
them; and its checks of what special methods take and return."""

import datetime
import decimal
from collections.abc import Callable, Iterator
from typing import Any

from .containers import F, unfaithful

METHODS: dict[str, Any] = {}


def method(name: str) -> Callable[[F], F]:
    """`name` is the module and the qualified name of the library's code."""

    def register(function: F) -> F:
        METHODS[name] = function
        return function

    return register


def require_number(value: Any) -> None:
    if not isinstance(value, (int, float, decimal.Decimal)):
        unfaithful()


def require_scalar(value: Any) -> None:
    if value is not None and not isinstance(value, (int, float, decimal.Decimal, str)):
        if not isinstance(value, (datetime.date, datetime.timedelta)):
            unfaithful()


def require_plain_text(value: Any) -> None:
    if type(value) is not str:
        unfaithful()


def require_room(length: int) -> None:
    if length > 1 << 22:
        unfaithful()


def require_no_negative_zero(value: Any) -> None:
    if isinstance(value, float):
        if value == 0:
            if str(value) != "0.0":
                unfaithful()


def combine_flags(flags: Any, give_up: Callable[[], None]) -> dict[int, Any]:
    """Every combination, by its bits. Python makes each when it is first needed, and from then on
    finds it by an equal float too. So such a search for one that is made here gives up."""

    class Bits(int):
        __hash__ = int.__hash__

        def __eq__(self, other: Any) -> bool:
            if type(other) is not int and type(other) is not Bits:
                give_up()
            return int.__eq__(self, other)

    known = flags._value2member_map_
    for bits in range(1 << len(flags)):
        if bits not in known:
            made = flags(bits)
            del known[bits]
            known[Bits(bits)] = made
    return {bits: known[bits] for bits in range(1 << len(flags))}


def bits_of(flags: Any, other: Any) -> Any:
    if not isinstance(other, flags.__class__):
        unfaithful()
    return other.value


@method("enum.Flag.__or__")
def flags_or(flags: Any, other: Any) -> Any:
    return flags.__class__(flags.value | bits_of(flags, other))


@method("enum.Flag.__and__")
def flags_and(flags: Any, other: Any) -> Any:
    return flags.__class__(flags.value & bits_of(flags, other))


@method("enum.Flag.__xor__")
def flags_xor(flags: Any, other: Any) -> Any:
    return flags.__class__(flags.value ^ bits_of(flags, other))


@method("enum.Flag.__invert__")
def flags_inverted(flags: Any) -> Any:
    if isinstance(flags, int):  # What an IntFlag gives may depend on earlier inversions.
        unfaithful()
    bits = flags.value
    for flag in flags.__class__:
        bits ^= flag.value
    return flags.__class__(bits)


@method("enum.Flag.__contains__")
def flags_contain(flags: Any, other: Any) -> Any:
    bits = bits_of(flags, other)
    if bits == 0:  # Versions of Python differ.
        unfaithful()
    return bits & flags.value == bits


@method("enum.Flag.__bool__")
def has_flags(flags: Any) -> Any:
    return flags.value != 0


@method("enum.Flag.__len__")
def count_flags(flags: Any) -> Any:
    return flags.value.bit_count()


@method("enum.Flag.__iter__")
def each_flag(flags: Any) -> Iterator[Any]:
    for flag in flags.__class__:
        if flags.value & flag.value:
            yield flag


# Of functools.total_ordering, for the usual class, which defines __lt__.


@method("functools._gt_from_lt")
def is_greater(left: Any, right: Any) -> Any:
    less = left.__lt__(right)
    return less if less is NotImplemented else not less and left != right


@method("functools._le_from_lt")
def is_at_most(left: Any, right: Any) -> Any:
    less = left.__lt__(right)
    return less if less is NotImplemented else less or left == right


@method("functools._ge_from_lt")
def is_at_least(left: Any, right: Any) -> Any:
    less = left.__lt__(right)
    return less if less is NotImplemented else not less


def keep_arguments(error: Any, *arguments: Any) -> None:
    """Stands for BaseException.__init__."""


def items_of(table: Any) -> Iterator[Any]:
    for item in table:
        yield item
