"""The loops behind operations on collections that are held in the cluster.

A result that may stay there is called `items`, as in the other models.
"""

from collections.abc import Iterator
from typing import Any

from .containers import Function, Items


def with_sort_keys(iterable: Items, key: Function) -> list[Any]:
    items = []
    for item in iterable:
        items.append((key(item), item))
    return items


def drained(queue: Any) -> Iterator[Any]:
    while queue:
        yield queue.popleft()


def common_members(iterable: Items, other: Any) -> set[Any]:
    items = set()
    for item in iterable:
        if item in other:
            items.add(item)
    return items


def own_members(iterable: Items, other: Any) -> set[Any]:
    items = set()
    for item in iterable:
        if item not in other:
            items.add(item)
    return items


def all_members(iterable: Items, others: Items) -> set[Any]:
    items = set()
    for item in iterable:
        items.add(item)
    for item in others:
        items.add(item)
    return items


def count_missing(iterable: Items, other: Any) -> int:
    count = 0
    for item in iterable:
        if item not in other:
            count += 1
    return count


def count_changed(iterable: Items, other: Any, absent: Any) -> int:
    count = 0
    for key, value in iterable:
        if other.get(key, absent) != value:
            count += 1
    return count


class IndexNoter:
    """A list of zeros, to find out which items a function is going to ask for."""

    def __init__(self, size: int) -> None:
        self.size = size
        self.indexes: list[int] = []

    def __len__(self) -> int:
        return self.size

    def __getitem__(self, index: int) -> int:
        self.indexes.append(index % self.size)
        return 0
