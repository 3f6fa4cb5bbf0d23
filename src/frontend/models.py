"""Library functions that consume or transform an iterable, written as loops.

Each model does what the real function does, in the same order. Where a call could fail without a
single item, the model calls the real function so that the message is CPython's own.

The lowering knows three names: only the `limit` best of `greatest_pairs` and `least_pairs` matter,
and only the exact sum of `exact_addends`.
"""

import collections
import functools
import heapq
import math
import operator
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeVar

F = TypeVar("F")
Items = Iterable[Any]
Function = Callable[..., Any]

MODELS: list[tuple[str, Any, bool, bool]] = []


def model(*names: str, lazy: bool = False, errors_differ: bool = False) -> Callable[[F], F]:
    def register(function: F) -> F:
        MODELS.extend((name, function, lazy, errors_differ) for name in names)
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


@model("math.fsum", errors_differ=True)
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


@model("functools.reduce")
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


def choose(select: Function, n: int, pairs: list[Any], iterable: Items) -> list[Any]:
    # heapq takes another path when it can tell the length, and with NaN the paths differ.
    candidates = pairs if hasattr(iterable, "__len__") else iter(pairs)
    return [pair[1] for pair in select(n, candidates, key=operator.itemgetter(0))]


@model("heapq.nlargest", errors_differ=True)
def nlargest(n: int, iterable: Items, key: Any = None) -> list[Any]:
    limit = operator.index(n)
    greatest_pairs = []
    if limit > 0:
        for item in iterable:
            greatest_pairs.append((item if key is None else key(item), item))
    return choose(heapq.nlargest, limit, greatest_pairs, iterable)


@model("heapq.nsmallest", errors_differ=True)
def nsmallest(n: int, iterable: Items, key: Any = None) -> list[Any]:
    limit = operator.index(n)
    least_pairs = []
    if limit > 0:
        for item in iterable:
            least_pairs.append((item if key is None else key(item), item))
    return choose(heapq.nsmallest, limit, least_pairs, iterable)


@model("statistics.fmean", errors_differ=True)
def fmean(data: Items) -> float:
    count = 0
    exact_addends = []
    for item in data:
        count += 1
        exact_addends.append(item)
    return math.fsum(exact_addends) / count


STATISTICS = """mean median median_low median_high mode multimode stdev pstdev variance pvariance
quantiles harmonic_mean geometric_mean""".split()


@model(*("statistics." + name for name in STATISTICS), errors_differ=True)
def gathered(function: Function, data: Items, /, *rest: Any, **options: Any) -> Any:
    """Stands for any function that reads all of its first argument, once."""
    return function(to_list(data), *rest, **options)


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
