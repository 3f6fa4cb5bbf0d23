"""Models of the functions that reduce an iterable to a value, or to its best few items."""

import decimal
import functools
import heapq
import math
import operator
from typing import Any, NoReturn

from .containers import (
    Function,
    Items,
    Unfaithful,
    exact_sums,
    is_subclassed,
    model,
    real_one_raises,
    unfaithful,
)


def adds_otherwise() -> NoReturn:
    """As `unfaithful`, where the real sum() would only round otherwise."""
    raise Unfaithful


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


@model("<sum of 3.12>", "<sum of 3.14>", errors_differ=True, only="driver")
def add_up_with_care(real_function: Function, iterable: Items, /, start: Any = 0) -> Any:
    """Floats and other items are kept apart, so that a sum of ints reads no state."""
    total = real_function((), start)
    running = start if type(start) is float else 0.0
    lost = 0.0
    floats = others = False
    for item in iterable:
        if isinstance(item, float) and not is_subclassed(item):
            floats = True
            after = running + item
            lost += (
                (running - after) + item if abs(running) >= abs(item) else (item - after) + running
            )
            running = after
        else:
            total = total + item
            if not isinstance(item, int) or item != 0:
                others = True
    if not floats and type(start) is not float:
        return total
    if others or not (type(start) is float or type(start) is int and start == 0):
        adds_otherwise()
    if not floats:
        return total
    return running + lost if lost != 0 and math.isfinite(lost) else running


def neumaier_sum(iterable: Items, start: Any, ints_too: bool) -> Any:
    total = start if isinstance(start, (int, float)) else sum((), start)
    lost = 0.0
    careful = isinstance(start, (int, float)) and not isinstance(start, bool)
    if isinstance(start, float) and is_subclassed(start):
        careful = False
    for item in iterable:
        is_float = isinstance(item, float) and not is_subclassed(item)
        if is_float or isinstance(item, int) and abs(item) < 1 << 62:
            after = total + item
            if not isinstance(total, float):
                if careful and abs(total) >= 1 << 62:
                    adds_otherwise()
            elif careful and (ints_too or isinstance(item, float)):
                x = float(item)
                lost += (total - after) + x if abs(total) >= abs(x) else (x - after) + total
            total = after
        elif careful and isinstance(item, int) or lost != 0:
            adds_otherwise()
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


def count_and_fsum(iterable: Items) -> tuple[int, float]:
    """With such addends, no order of them overflows on the way."""
    count = 0
    summaries = []
    for item in iterable:
        if not isinstance(item, (int, float, decimal.Decimal)) or is_subclassed(item):
            unfaithful()
        addend = float(item)
        if not abs(addend) < 1e270:
            unfaithful()
        count += 1
        summaries.append(addend)
    return count, float(exact_sums(summaries)[0])


@model("math.fsum", errors_differ=True, only="driver")
def fsum(iterable: Items, /) -> float:
    return count_and_fsum(iterable)[1]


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
        real_one_raises()
    return total


@model("functools.reduce")
def fold_from(function: Function, iterable: Items, total: Any, /) -> Any:
    for item in iterable:
        total = function(total, item)
    return total


def greatest_with_keys(limit: int, iterable: Items, key: Any, sorts_all: bool) -> list[Any]:
    greatest_pairs = []
    for item in iterable:
        greatest_pairs.append((item if key is None else key(item), item))
    return greatest_pairs


def least_with_keys(limit: int, iterable: Items, key: Any, sorts_all: bool) -> list[Any]:
    least_pairs = []
    for item in iterable:
        least_pairs.append((item if key is None else key(item), item))
    return least_pairs


@model("heapq.nlargest", "heapq.nsmallest", errors_differ=True, only="driver")
def select(real_function: Function, n: int, iterable: Items, key: Any = None) -> list[Any]:
    with_keys = greatest_with_keys if real_function is heapq.nlargest else least_with_keys
    pairs = with_keys(operator.index(n), iterable, key, False) if n > 0 else []
    # heapq takes another path when it can tell the length, and with NaN the paths differ.
    candidates = pairs if hasattr(iterable, "__len__") else iter(pairs)
    return [pair[1] for pair in real_function(n, candidates, key=operator.itemgetter(0))]


@model("heapq.nlargest", "heapq.nsmallest", errors_differ=True, only="body")
def select_gathered(real_function: Function, n: int, iterable: Items, key: Any = None) -> Any:
    pairs = [(item if key is None else key(item), item) for item in iterable] if n > 0 else []
    return [pair[1] for pair in real_function(n, iter(pairs), key=lambda pair: pair[0])]


@model("<sorted head>", errors_differ=True)
def sorted_head(n: int, iterable: Items, /, *, key: Any = None, reverse: bool = False) -> Any:
    """Stands for sorted(...) when only its first n items are taken."""
    pairs = (greatest_with_keys if reverse else least_with_keys)(n, iterable, key, True)
    return [pair[1] for pair in sorted(pairs, key=operator.itemgetter(0), reverse=reverse)]


def check_search(items: Any, low: int, high: int | None) -> int:
    if not isinstance(items, (list, tuple)) or not isinstance(low, int) or low < 0:
        unfaithful()
    if high is None:
        return len(items)
    if not isinstance(high, int) or high < 0 or high > len(items):
        unfaithful()
    return high


@model("bisect.bisect_left", only="body")
def place_before(a: Any, x: Any, lo: int = 0, hi: int | None = None, *, key: Any) -> int:
    high = check_search(a, lo, hi)
    low = int(lo)
    while low < high:
        middle = (low + high) // 2
        if (a[middle] if key is None else key(a[middle])) < x:
            low = middle + 1
        else:
            high = middle
    return low


@model("bisect.bisect_right", "bisect.bisect", only="body")
def place_after(a: Any, x: Any, lo: int = 0, hi: int | None = None, *, key: Any) -> int:
    high = check_search(a, lo, hi)
    low = int(lo)
    while low < high:
        middle = (low + high) // 2
        if x < (a[middle] if key is None else key(a[middle])):
            high = middle
        else:
            low = middle + 1
    return low
