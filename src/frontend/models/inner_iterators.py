"""Models of iterators that serve only inside a loop's body, where they are inlined.

Of a zip's two arguments one may be a generator, which is inlined too. The other is stepped through.
"""

from collections.abc import Iterator
from typing import Any

from .containers import Function, Items, model, to_list, unfaithful


def zip_generator_first(generator: Items, other: Items) -> Iterator[Any]:
    rights = iter(other)
    for left in generator:
        for right in rights:
            break
        else:
            return
        yield left, right


def zip_generator_second(other: Items, generator: Items) -> Iterator[Any]:
    lefts = iter(other)
    for left in lefts:
        break
    else:
        return
    for right in generator:
        yield left, right
        for left in lefts:
            break
        else:
            return


def transposed(rows: list[Any]) -> Iterator[Any]:
    """zip(*rows)"""
    for row in rows:
        if not isinstance(row, (list, tuple)):
            unfaithful()
    index = 0
    while rows:
        column = []
        for row in rows:
            if index >= len(row):
                return
            column.append(row[index])
        yield tuple(column)
        index += 1


def greatest_argument(arguments: list[Any]) -> Any:
    if len(arguments) < 2:
        unfaithful()
    return max(arguments)


def least_argument(arguments: list[Any]) -> Any:
    if len(arguments) < 2:
        unfaithful()
    return min(arguments)


@model("builtins.map", lazy=True, only="body")
def mapped_pairs(function: Function, lefts: Items, rights: Items, /) -> Iterator[Any]:
    for left, right in zip(lefts, rights):
        yield function(left, right)


@model("itertools.compress", lazy=True, only="body")
def compressed(data: Items, selectors: Items) -> Iterator[Any]:
    for item, keep in zip(data, selectors):
        if keep:
            yield item


@model("itertools.product", lazy=True, only="body")
def all_pairs(first: Items, second: Items, /) -> Iterator[Any]:
    lefts = to_list(first)
    rights = to_list(second)
    for left in lefts:
        for right in rights:
            yield left, right


def ordered_pairs(iterable: Items) -> Iterator[Any]:
    """permutations(iterable, 2)"""
    items = to_list(iterable)
    for i in range(len(items)):
        for j in range(len(items)):
            if i != j:
                yield items[i], items[j]


@model("itertools.count", lazy=True, only="body")
def counted(start: int = 0, step: int = 1) -> Iterator[int]:
    if not isinstance(start, int) or isinstance(start, bool) or not isinstance(step, int):
        unfaithful()
    number = start
    while True:
        yield number
        number += step


@model("itertools.repeat", lazy=True, only="body")
def repeated_for_ever(object: Any) -> Iterator[Any]:
    while True:
        yield object


@model("itertools.repeat", lazy=True, only="body")
def repeated(object: Any, times: int) -> Iterator[Any]:
    if not isinstance(times, int) or not -(1 << 62) < times < 1 << 62:
        unfaithful()
    for _ in range(times):
        yield object


@model("itertools.cycle", lazy=True, only="body")
def cycled(iterable: Items, /) -> Iterator[Any]:
    saved = []
    for item in iterable:
        saved.append(item)
        yield item
    while saved:
        for item in saved:
            yield item
