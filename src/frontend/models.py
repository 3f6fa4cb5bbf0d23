"""Library functions that consume or transform an iterable, written as loops.

Each model does what the real function does, in the same order. Where a call could fail without a
single item, the model calls the real function so that the message is CPython's own.

The lowering goes by some of the names here: only the `limit` best of `greatest_pairs` and
`least_pairs` matter, and only the exact sum of a list whose name begins with `exact_`. A parameter
called `real_function` is given the function that the model stands for.
"""

import collections
import functools
import heapq
import itertools
import math
import operator
import statistics
from collections.abc import Callable, Iterable, Iterator
from fractions import Fraction
from typing import Any, NoReturn, TypeVar

F = TypeVar("F")
Items = Iterable[Any]
Function = Callable[..., Any]

MODELS: list[tuple[str, Any, bool, bool, str]] = []


class Unfaithful(BaseException):
    """The job starts again, with the real function in place of the model."""


def unfaithful() -> NoReturn:
    """In the body of a loop this is a stop, and CPython calls the real function."""
    raise Unfaithful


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


def gather_some(iterable: Items, limit: int | None) -> tuple[list[Any], int]:
    """The first `limit` items, and how many there are in all."""
    items: list[Any] = []
    count = 0
    for item in iterable:
        count += 1
        if limit is None or len(items) < limit:
            items.append(item)
    return items, count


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


# Reductions


def length(iterable: Items) -> int:
    count = 0
    for _ in iterable:
        count += 1
    return count


@model("builtins.sum")
def add_up(iterable: Items, /, start: Any = 0) -> Any:
    total = start if isinstance(start, (int, float)) else sum((), start)
    for item in iterable:
        total = total + item
    return total


@model("<sum of 3.12>", "<sum of 3.14>", only="driver")
def add_up_with_care(real_function: Function, iterable: Items, /, start: Any = 0) -> Any:
    total = real_function((), start)
    floats = []
    mixed = False
    for item in iterable:
        if isinstance(item, float):
            floats.append(item)
        else:
            total = total + item
            if not isinstance(item, int) or item != 0:
                mixed = True
    if mixed and (floats or isinstance(start, float)):
        unfaithful()
    return real_function(floats, total)


def neumaier_sum(iterable: Items, start: Any, ints_too: bool) -> Any:
    total = start if isinstance(start, (int, float)) else sum((), start)
    lost = 0.0
    careful = isinstance(start, (int, float)) and not isinstance(start, bool)
    for item in iterable:
        if isinstance(item, float) or isinstance(item, int) and abs(item) < 1 << 62:
            after = total + item
            if not isinstance(total, float):
                if careful and abs(total) >= 1 << 62:
                    unfaithful()
            elif careful and (ints_too or isinstance(item, float)):
                x = float(item)
                lost += (total - after) + x if abs(total) >= abs(x) else (x - after) + total
            total = after
        elif careful and isinstance(item, int) or lost != 0:
            unfaithful()
        else:
            careful = False
            total = total + item
    return total + lost if lost != 0 and math.isfinite(lost) else total


@model("<sum of 3.12>", only="body")
def sum_of_3_12(iterable: Items, /, start: Any = 0) -> Any:
    return neumaier_sum(iterable, start, False)


@model("<sum of 3.14>", only="body")
def sum_of_3_14(iterable: Items, /, start: Any = 0) -> Any:
    return neumaier_sum(iterable, start, True)


@model("math.fsum", errors_differ=True, only="driver")
def fsum(iterable: Items, /) -> float:
    exact_addends = []
    for item in iterable:
        exact_addends.append(item)
    return math.fsum(exact_addends)


@model("math.prod")
def product(iterable: Items, /, *, start: Any = 1) -> Any:
    total = start
    for item in iterable:
        total = total * item
    return total


@model("builtins.any")
def any_true(iterable: Items, /) -> bool:
    for item in iterable:
        if item:
            return True
    return False


@model("builtins.all")
def all_true(iterable: Items, /) -> bool:
    for item in iterable:
        if not item:
            return False
    return True


@model("builtins.next")
def first(iterator: Items, /) -> Any:
    for item in iterator:
        return item
    raise StopIteration


@model("builtins.next")
def first_or(iterator: Items, default: Any, /) -> Any:
    for item in iterator:
        return item
    return default


def extreme(iterable: Items, key: Any, greatest: Any) -> tuple[bool, Any]:
    """Whether there was an item, and the best. `greatest` is None for the least."""
    found = False
    best: Any = None
    if key is None:
        for item in iterable:
            if not found or (item < best if greatest is None else item > best):
                found = True
                best = item
        chosen = best
    else:
        chosen = None
        for item in iterable:
            rank = key(item)
            if not found or (rank < best if greatest is None else rank > best):
                found = True
                best = rank
                chosen = item
    return found, chosen


@model("builtins.max")
def greatest(iterable: Items, /, *, key: Any = None) -> Any:
    found, best = extreme(iterable, key, True)
    if not found:
        max(())
    return best


@model("builtins.max")
def greatest_or(iterable: Items, /, *, default: Any, key: Any = None) -> Any:
    found, best = extreme(iterable, key, True)
    return best if found else default


@model("builtins.min")
def least(iterable: Items, /, *, key: Any = None) -> Any:
    found, best = extreme(iterable, key, None)
    if not found:
        min(())
    return best


@model("builtins.min")
def least_or(iterable: Items, /, *, default: Any, key: Any = None) -> Any:
    found, best = extreme(iterable, key, None)
    return best if found else default


@model("functools.reduce", only="driver")
def fold_from_first(function: Function, iterable: Items, /) -> Any:
    iterator = iter(iterable)
    total = next(iterator, iterator)
    if total is iterator:
        functools.reduce(operator.add, ())
    return fold_from(function, iterator, total)


@model("functools.reduce", only="body")
def fold(function: Function, iterable: Items, /) -> Any:
    found = False
    total = None
    for item in iterable:
        if found:
            total = function(total, item)
        else:
            found = True
            total = item
    if not found:
        functools.reduce(operator.add, ())
    return total


@model("functools.reduce")
def fold_from(function: Function, iterable: Items, total: Any, /) -> Any:
    for item in iterable:
        total = function(total, item)
    return total


def greatest_with_keys(limit: int, iterable: Items, key: Any) -> list[Any]:
    greatest_pairs = []
    for item in iterable:
        greatest_pairs.append((item if key is None else key(item), item))
    return greatest_pairs


def least_with_keys(limit: int, iterable: Items, key: Any) -> list[Any]:
    least_pairs = []
    for item in iterable:
        least_pairs.append((item if key is None else key(item), item))
    return least_pairs


@model("heapq.nlargest", "heapq.nsmallest", errors_differ=True, only="driver")
def select(real_function: Function, n: int, iterable: Items, key: Any = None) -> list[Any]:
    with_keys = greatest_with_keys if real_function is heapq.nlargest else least_with_keys
    pairs = with_keys(operator.index(n), iterable, key) if n > 0 else []
    # heapq takes another path when it can tell the length, and with NaN the paths differ.
    candidates = pairs if hasattr(iterable, "__len__") else iter(pairs)
    return [pair[1] for pair in real_function(n, candidates, key=operator.itemgetter(0))]


@model("heapq.nlargest", "heapq.nsmallest", errors_differ=True, only="body")
def select_gathered(real_function: Function, n: int, iterable: Items, key: Any = None) -> Any:
    return real_function(n, iter(to_list(iterable)), key=key)


@model("<sorted head>", errors_differ=True)
def sorted_head(n: int, iterable: Items, /, *, key: Any = None, reverse: bool = False) -> Any:
    """Stands for sorted(...) when only its first n items are taken."""
    pairs = (greatest_with_keys if reverse else least_with_keys)(n, iterable, key)
    return [pair[1] for pair in sorted(pairs, key=operator.itemgetter(0), reverse=reverse)]


# Statistics


@model("statistics.fmean", errors_differ=True, only="driver")
def fmean(data: Items) -> float:
    count = 0
    exact_addends = []
    for item in data:
        count += 1
        exact_addends.append(item)
    return math.fsum(exact_addends) / count


def as_fraction(addends: list[float]) -> Fraction:
    """Their exact sum."""
    total = Fraction(0)
    while part := math.fsum(addends):
        total += Fraction(part)
        addends.append(-part)
    return total


def moments(data: Items, squared: bool) -> tuple[int, Fraction, Fraction, bool, list[Any]]:
    """The count, sum and sum of squares of the ints and ordinary floats; whether any was a float;
    and the other items."""
    count = floats = whole = whole_squares = 0
    exact_addends, exact_highs, exact_middles, exact_lows, others = [], [], [], [], []
    for item in data:
        if isinstance(item, float) and (1e-120 < abs(item) < 1e120 or item == 0):
            floats += 1
            exact_addends.append(item)
            if squared:
                # Veltkamp's split, after which each product is exact.
                scaled = 134217729.0 * item
                high = scaled - (scaled - item)
                low = item - high
                exact_highs.append(high * high)
                exact_middles.append(2.0 * high * low)
                exact_lows.append(low * low)
        elif isinstance(item, int):
            count += 1
            whole += item
            if squared:
                whole_squares += item * item
        else:
            others.append(item)
    squares = whole_squares + as_fraction(exact_highs + exact_middles + exact_lows)
    return count + floats, whole + as_fraction(exact_addends), squares, floats > 0, others


MOMENTS = ["statistics." + name for name in "mean variance pvariance stdev pstdev".split()]


@model(*MOMENTS, errors_differ=True, only="driver")
def from_moments(real_function: Function, data: Items) -> Any:
    name = real_function.__name__
    count, total, squares, any_float, others = moments(data, name != "mean")
    if count == 0:
        return real_function(others)
    if others:
        unfaithful()
    if name == "mean":
        value = total / count
    else:
        value = (squares - total * total / count) / (count if name[0] == "p" else count - 1)
    if name.endswith("stdev"):
        return getattr(statistics, "_float_sqrt_of_frac")(value.numerator, value.denominator)
    return float(value) if any_float or value.denominator != 1 else int(value)


@model("statistics.mode", errors_differ=True, only="driver")
def mode(data: Items) -> Any:
    return to_counter(data).most_common(1)[0][0]


GATHERING = """fmean median median_low median_high mode multimode quantiles harmonic_mean
geometric_mean""".split()


@model(*MOMENTS, *("statistics." + name for name in GATHERING), "math.fsum", errors_differ=True)
def gathered(real_function: Function, data: Items, /, *rest: Any, **options: Any) -> Any:
    """Stands for any function that reads all of its first argument, once."""
    return real_function(to_list(data), *rest, **options)


# Iterators


@model("builtins.enumerate", lazy=True)
def numbered(iterable: Items, start: int = 0) -> Iterator[Any]:
    index = operator.index(start)
    for item in iterable:
        yield index, item
        index += 1


@model("builtins.filter", lazy=True)
def kept(predicate: Any, iterable: Items, /) -> Iterator[Any]:
    for item in iterable:
        if item if predicate is None else predicate(item):
            yield item


@model("itertools.filterfalse", lazy=True)
def rejected(predicate: Any, iterable: Items, /) -> Iterator[Any]:
    for item in iterable:
        if not (item if predicate is None else predicate(item)):
            yield item


@model("builtins.map", lazy=True)
def mapped(function: Function, iterable: Items, /) -> Iterator[Any]:
    for item in iterable:
        yield function(item)


@model("itertools.starmap", lazy=True)
def star_mapped(function: Function, iterable: Items, /) -> Iterator[Any]:
    for item in iterable:
        yield function(*item)


@model("itertools.chain", lazy=True)
def chained(*iterables: Items) -> Iterator[Any]:
    for iterable in iterables:
        for item in iterable:
            yield item


@model("itertools.chain.from_iterable", lazy=True)
def flattened(iterables: Iterable[Items], /) -> Iterator[Any]:
    for iterable in iterables:
        for item in iterable:
            yield item


@model("itertools.takewhile", lazy=True)
def taken_while(predicate: Function, iterable: Items, /) -> Iterator[Any]:
    for item in iterable:
        if not predicate(item):
            return
        yield item


@model("itertools.dropwhile", lazy=True)
def dropped_while(predicate: Function, iterable: Items, /) -> Iterator[Any]:
    iterator = iter(iterable)
    for item in iterator:
        if not predicate(item):
            yield item
            break
    for item in iterator:
        yield item


@model("itertools.islice", lazy=True)
def head(iterable: Items, stop: int | None, /) -> Iterator[Any]:
    taken = 0
    if stop != 0:
        for item in iterable:
            yield item
            if stop is not None:
                taken += 1
                if taken == stop:
                    return


@model("itertools.islice", lazy=True)
def stretch(iterable: Items, start: int | None, stop: int | None, /) -> Iterator[Any]:
    iterator = iter(iterable)
    for _ in range(start or 0):
        if next(iterator, iterator) is iterator:
            return
    for item in head(iterator, None if stop is None else max(stop - (start or 0), 0)):
        yield item


@model("itertools.pairwise", lazy=True)
def pairwise(iterable: Items, /) -> Iterator[Any]:
    started = False
    previous = None
    for item in iterable:
        if started:
            yield previous, item
        started = True
        previous = item


@model("itertools.accumulate", lazy=True)
def running(iterable: Items, func: Any = None, *, initial: Any = None) -> Iterator[Any]:
    iterator = iter(iterable)
    total = next(iterator, iterator) if initial is None else initial
    if total is not iterator:
        yield total
        for item in iterator:
            total = total + item if func is None else func(total, item)
            yield total


@model("builtins.zip", lazy=True, only="driver")
def zip_with_count(left: Any, right: Any, /) -> Iterator[Any]:
    if isinstance(left, itertools.count):
        for pair in numbered(right, next(left)):
            yield pair
    else:
        for index, item in numbered(left, next(right)):
            yield item, index


def each(items: list[Any]) -> Iterator[Any]:
    for item in items:
        yield item


@model("itertools.groupby", lazy=True, errors_differ=True, only="driver")
def grouped(iterable: Items, key: Any = None) -> Iterator[Any]:
    """Reads each group to its end before it gives it."""
    group: list[Any] = []
    current = None
    for item in iterable:
        label = item if key is None else key(item)
        if not group:
            current = label
        elif current != label:
            yield current, each(group)
            group.clear()
            group = []
            current = label
        group.append(item)
    if group:
        yield current, each(group)
        group.clear()
