"""The loops behind operations on collections that are held in the cluster.

A result that may stay there is called `items`, as in the other models.
"""

from collections import Counter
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


def all_items(iterable: Items, others: Items) -> list[Any]:
    items = []
    for item in iterable:
        items.append(item)
    for item in others:
        items.append(item)
    return items


def with_entries(target: Any, entries: Items, copies: bool) -> Any:
    items = target.copy() if copies else target
    for key, value in entries:
        items[key] = value
    return items


def with_items(target: list[Any], others: Items, copies: bool) -> list[Any]:
    items = target.copy() if copies else target
    for item in others:
        items.append(item)
    return items


def with_members(target: set[Any], others: Items, clone: Any) -> set[Any]:
    items = target if clone is None else clone(target)
    for item in others:
        items.add(item)
    return items


def with_counts(target: Any, entries: Items, copies: bool) -> Any:
    items = target.copy() if copies else target
    for key, count in entries:
        items[key] = count + items.get(key, 0)
    return items


def added_counts(left: Any, right: Any, lefts: Items, rights: Items) -> Any:
    items: Counter[Any] = Counter()
    for key, count in lefts:
        total = count + right[key]
        if total > 0:
            items[key] = total
    for key, count in rights:
        if key not in left and count > 0:
            items[key] = count
    return items


def subtracted_counts(left: Any, right: Any, lefts: Items, rights: Items) -> Any:
    items: Counter[Any] = Counter()
    for key, count in lefts:
        rest = count - right[key]
        if rest > 0:
            items[key] = rest
    for key, count in rights:
        if key not in left and count < 0:
            items[key] = 0 - count
    return items


def call_starred(function: Function, arguments: Items) -> Any:
    return function(*arguments)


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


class Indexed:
    """A held list, for C code that only measures and indexes it."""

    def __init__(self, held: Any) -> None:
        self.held = held

    def __len__(self) -> int:
        return len(self.held)

    def __getitem__(self, index: int) -> Any:
        return self.held[index]
