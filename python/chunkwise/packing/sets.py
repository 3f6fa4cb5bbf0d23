"""A set's order depends on its members' hashes and on its history. Both show in its table."""

import ctypes
import itertools
import struct
import sys
from typing import Any, NamedTuple

_HEAD = struct.Struct("nnnPnn")  # Of PySetObject: fill, used, mask, table, hash and finger.
_ENTRY = struct.Struct("Pn")  # A key and its hash, which is -1 once it is removed.
_PICKLING = "__reduce__", "__reduce_ex__", "__iter__"
_MOST_TRIED = 1000  # For more members, sending the layout costs less than trying without.
# These hash alike here and in the cluster.
_PORTABLE = {bool, int} if sys.flags.hash_randomization else {bool, int, str, bytes}


class Layout(NamedTuple):
    size: int
    slots: list[int]  # Of the members, in order.
    removed: list[int]
    hashes: bytes  # Of the members. Empty if the cluster's are the same.
    finger: int  # Where pop() looks first.


def layout_of(members: set[Any] | frozenset[Any]) -> Layout:
    head = ctypes.string_at(id(members) + object.__basicsize__, _HEAD.size)
    fill, used, mask, table, _, finger = _HEAD.unpack(head)
    words = memoryview(ctypes.string_at(table, (mask + 1) * _ENTRY.size)).cast("n")
    slots, hashed = list(itertools.compress(range(mask + 1), words[::2])), words[1::2]
    removed = [slot for slot in slots if hashed[slot] == -1] if fill > used else []
    if removed:
        slots = [slot for slot in slots if hashed[slot] != -1]
    hashes = [] if set(map(type, members)) <= _PORTABLE else [hashed[slot] for slot in slots]
    return Layout(mask + 1, slots, removed, struct.pack(f"<{len(hashes)}q", *hashes), finger)


def unusual_layout(members: set[Any] | frozenset[Any]) -> Layout | None:
    """None if adding the members in their order gives the same table in the cluster."""
    layout = layout_of(members)
    if layout.hashes or len(members) > _MOST_TRIED:
        return layout
    again = type(members)(list(members))
    same = layout_of(again) == layout and all(a is b for a, b in zip(again, members))
    return None if same else layout


def is_plain_subclass(kind: type) -> bool:
    """Whether it is a kind of set that is pickled as its members, in their order."""
    return any(
        issubclass(kind, base)
        and all(getattr(kind, name) is getattr(base, name) for name in _PICKLING)
        for base in (set, frozenset)
    )
