"""Library functions that consume or transform an iterable, written as loops.

Each model does what the real function does, in the same order. Where a call could fail without a
single item, the model calls the real function so that the message is CPython's own.

The lowering goes by some of the names here: only the `limit` best of a list whose name ends in
`_pairs` matter (see BestOnly for `sorts_all`), and a list called `summaries` may get
summaries in place of its items. A parameter called `real_function` is given the function that the
model stands for.

The build joins the files of this folder into one module, without their imports of each other.
"""

import collections
import datetime
import decimal
import enum
from collections.abc import Callable, Iterable
from typing import Any, NoReturn, TypeVar

F = TypeVar("F")
Items = Iterable[Any]
Function = Callable[..., Any]

MODELS: list[tuple[str, Any, bool, bool, str]] = []
exact_sums: Function  # The driver's own: see remote/summaries.h.
was_read_quietly: Function  # See hooks/nest_review.h.


class Unfaithful(BaseException):
    """The job starts again, with the real function in place of the model."""


def unfaithful() -> NoReturn:
    """In the body of a loop this is a stop, and CPython calls the real function."""
    raise Unfaithful


def real_one_raises() -> NoReturn:
    """The same, where all that the real function does is to raise."""
    raise Unfaithful


def require_fixed_part(value: Any) -> None:
    if not (value is None or isinstance(value, (str, int, float, decimal.Decimal, datetime.date))):
        unfaithful()


def is_subclassed(number: Any) -> bool:
    """Of int or float. The lowering calls one of the next two, as pieces meet no other subclass."""
    return isinstance(number, (int, float)) and type(number) not in (int, float, bool)


def is_enum_member(number: Any) -> bool:
    return isinstance(number, enum.Enum)


def is_enum_member_or_numpy_float(number: Any) -> bool:
    return isinstance(number, enum.Enum) or isinstance(number, float) and type(number) is not float


def checked_length(result: Any) -> Any:
    """What len() makes of the result of `__len__`."""
    if not isinstance(result, int) or isinstance(result, bool) or is_subclassed(result):
        unfaithful()
    if not 0 <= result < 1 << 62:
        unfaithful()
    return result


def model(
    *names: str, lazy: bool = False, errors_differ: bool = False, only: str = ""
) -> Callable[[F], F]:
    """See Model in models.h. `only` is "driver" or "body"."""

    def register(function: F) -> F:
        MODELS.extend((name, function, lazy, errors_differ, only) for name in names)
        return function

    return register


def do_nothing() -> None:
    """Stands for object.__init__."""


# Containers


@model("builtins.list", "<list>")
def to_list(iterable: Items, /) -> list[Any]:
    items = []
    for item in iterable:
        items.append(item)
    return items


def to_unpack(iterable: Items, count: int) -> list[Any]:
    """What unpacking takes: at most one item too many."""
    items = []
    for item in iterable:
        items.append(item)
        if len(items) > count:
            break
    return items


@model("builtins.tuple")
def to_tuple(iterable: Items, /) -> tuple[Any, ...]:
    return tuple(to_list(iterable))


@model("builtins.set", "<set>")
def to_set(iterable: Items, /) -> set[Any]:
    items = set()
    for item in iterable:
        items.add(item)
    return items


@model("builtins.frozenset")
def to_frozenset(iterable: Items, /) -> frozenset[Any]:
    items: dict[Any, None] = {}
    for item in iterable:
        items[item] = None
    return frozenset(list(items))


@model("<dict>")
@model("builtins.dict", errors_differ=True)
def to_dict(iterable: Items, /) -> dict[Any, Any]:
    entries = {}
    for key, value in iterable:
        entries[key] = value
    return entries


@model("collections.OrderedDict", errors_differ=True)
def to_ordered_dict(iterable: Items, /) -> Any:
    entries: collections.OrderedDict[Any, Any] = collections.OrderedDict()
    for key, value in iterable:
        entries[key] = value
    return entries


@model("collections.Counter")
def to_counter(iterable: Items, /) -> Any:
    counts: collections.Counter[Any] = collections.Counter()
    for item in iterable:
        counts[item] += 1
    return counts


@model("collections.deque", errors_differ=True)
def to_deque(iterable: Items, maxlen: int | None = None) -> Any:
    items: collections.deque[Any] = collections.deque(maxlen=maxlen)
    for item in iterable:
        items.append(item)
    return items


@model("builtins.list.extend", "collections.deque.extend")
def extend(items: Any, iterable: Items, /) -> None:
    for item in iterable:
        items.append(item)


@model("builtins.set.update")
def update_set(items: set[Any], iterable: Items, /) -> None:
    for item in iterable:
        items.add(item)


@model("builtins.dict.update", errors_differ=True)
def update_dict(entries: dict[Any, Any], iterable: Items, /) -> None:
    for key, value in iterable:
        entries[key] = value


@model("builtins.dict.fromkeys")
def from_keys(iterable: Items, value: Any = None, /) -> dict[Any, Any]:
    entries = {}
    for key in iterable:
        entries[key] = value
    return entries


@model("builtins.set.union")
def union(items: set[Any], iterable: Items, /) -> set[Any]:
    united = items.copy()
    update_set(united, iterable)
    return united


@model("collections.Counter.update")
def update_counter(counts: Any, iterable: Items, /) -> None:
    for item in iterable:
        counts[item] += 1


@model("builtins.str.join")
def join(separator: str, iterable: Items, /) -> str:
    return separator.join(to_list(iterable))


@model("builtins.sorted")
def sort(iterable: Items, /, *, key: Any = None, reverse: bool = False) -> list[Any]:
    if key is None:
        return sorted(to_list(iterable), reverse=reverse)
    return sorted(to_list(iterable), key=key, reverse=reverse)
