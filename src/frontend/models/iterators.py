"""Models of the functions that return lazy iterators."""

import itertools
import operator
from collections.abc import Iterable, Iterator
from typing import Any

from .containers import Function, Items, model, unfaithful


# What the real functions check when they are called. The lowering calls `check_` and a model's name
# with all the arguments but the first, if the model may start later.


def check_numbered(start: Any) -> None:
    operator.index(start)


def check_head(stop: Any) -> None:
    if stop is not None and (not isinstance(stop, int) or not 0 <= stop <= 0x7FFF_FFFF_FFFF_FFFF):
        unfaithful()


def check_stretch_in_one_loop(start: Any, stop: Any) -> None:
    if not isinstance(start, int) or start < 0:
        unfaithful()
    check_head(stop)
    if stop is not None and stop < start:
        unfaithful()


def check_in_batches(n: Any) -> None:
    if type(n) is not int or not 0 < n < 1 << 24:
        unfaithful()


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
        yield function(*(item if isinstance(item, tuple) else tuple(item)))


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


@model("itertools.dropwhile", lazy=True, only="body")
def dropped_in_one_loop(predicate: Function, iterable: Items, /) -> Iterator[Any]:
    dropping = True
    for item in iterable:
        if not dropping or not predicate(item):
            dropping = False
            yield item


@model("itertools.dropwhile", lazy=True, only="driver")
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
    check_head(stop)
    if stop != 0:
        for item in iterable:
            yield item
            if stop is not None:
                taken += 1
                if taken == stop:
                    return


@model("itertools.islice", lazy=True, only="body")
def stretch_in_one_loop(iterable: Items, start: int, stop: int | None, /) -> Iterator[Any]:
    check_stretch_in_one_loop(start, stop)
    for index, item in numbered(head(iterable, stop)):
        if index >= start:
            yield item


@model("itertools.islice", lazy=True, only="driver")
def stretch(iterable: Items, start: int | None, stop: int | None, /) -> Iterator[Any]:
    iterator = iter(iterable)
    skipped, first = 0, operator.index(start or 0)
    if first:
        for _ in iterator:
            skipped += 1
            if skipped == first:
                break
        else:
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


@model("itertools.batched", lazy=True)
def in_batches(iterable: Items, n: int) -> Iterator[Any]:
    check_in_batches(n)
    batch = []
    for item in iterable:
        batch.append(item)
        if len(batch) == n:
            full = tuple(batch)
            batch = []
            yield full
    if batch:
        yield tuple(batch)


@model("itertools.accumulate", lazy=True, only="body")
def running_in_one_loop(iterable: Items, func: Any = None, *, initial: Any = None) -> Iterator[Any]:
    total = initial
    started = initial is not None
    if started:
        yield total
    for item in iterable:
        if started:
            total = total + item if func is None else func(total, item)
        else:
            started = True
            total = item
        yield total


@model("itertools.accumulate", lazy=True, only="driver")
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


def members(items: list[Any]) -> Any:
    """An iterator of the type that groupby gives. The lowering calls `each` instead."""
    return getattr(itertools, "_grouper")(itertools.groupby(items, lambda _: None), None)


@model("itertools.groupby", lazy=True, errors_differ=True)
def grouped(iterable: Items, key: Any = None) -> Iterator[Any]:
    """Reads each group to its end before it gives it."""
    group: list[Any] = []
    current = None
    for item in iterable:
        label = item if key is None else key(item)
        if not group:
            current = label
        elif not current == label:  # CPython never asks `__ne__`.
            if not label == label:
                raise ValueError("CPython would go by identity, which a copy loses")
            yield current, members(group)
            group.clear()
            group = []
            current = label
        group.append(item)
    if group:
        yield current, members(group)
        group.clear()
