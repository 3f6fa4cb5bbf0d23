"""A set's order depends on its history, which shows in where its table has each member."""

import ctypes
import struct
from typing import Any

# The size of the table, the slot of each member in order, and the slots of removed members.
Layout = tuple[int, list[int], list[int]]

_HEAD = struct.Struct("nnnP")  # Of PySetObject: fill, used, mask and table.
_ENTRY = struct.Struct("Pn")  # A key and its hash, which is -1 once it is removed.


def _layout(members: set[Any] | frozenset[Any]) -> Layout:
    head = ctypes.string_at(id(members) + object.__basicsize__, _HEAD.size)
    _, _, mask, table = _HEAD.unpack(head)
    entries = list(_ENTRY.iter_unpack(ctypes.string_at(table, (mask + 1) * _ENTRY.size)))
    slots = [slot for slot, (key, hashed) in enumerate(entries) if key and hashed != -1]
    return mask + 1, slots, [slot for slot, (_, hashed) in enumerate(entries) if hashed == -1]


def unusual_layout(members: set[Any] | frozenset[Any]) -> Layout | None:
    """None if adding the members in their order gives the same table."""
    again = type(members)(list(members))
    layout = _layout(members)
    same = _layout(again) == layout and all(a is b for a, b in zip(again, members))
    return None if same else layout
