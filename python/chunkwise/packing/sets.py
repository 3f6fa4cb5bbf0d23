"""A set's order depends on its members' hashes and on its history. Both show in its table."""

import ctypes
import functools
import itertools
import struct
import sys
from array import array
from typing import Any, NamedTuple

_HEAD = struct.Struct("nnnPnn")  # Of PySetObject: fill, used, mask, table, hash and finger.
_ENTRY = struct.Struct("Pn")  # A key and its hash, which is -1 once it is removed.
_PICKLING = "__reduce__", "__reduce_ex__", "__iter__"
_TRUTHS = bytes([0, *[1] * 255])
_DIGITS = bytes.maketrans(b"\0\1", b"01")
_FEWEST_SLOTS = 8
_MOST_TRIED = 1000  # For more members, sending the layout costs less than trying without.
# These hash alike here and in the cluster.
_PORTABLE = {bool, int} if sys.flags.hash_randomization else {bool, int, str, bytes}
# Unlike ctypes.memmove, these let no other thread run.
_POINTER, _SIZE = ctypes.c_void_p, ctypes.c_size_t
_allocate = ctypes.PYFUNCTYPE(_POINTER, _SIZE)(("PyMem_Malloc", ctypes.pythonapi))
_free = ctypes.PYFUNCTYPE(None, _POINTER)(("PyMem_Free", ctypes.pythonapi))
_copy = ctypes.PYFUNCTYPE(_POINTER, _POINTER, _POINTER, _SIZE)(("memmove", ctypes.pythonapi))


class Layout(NamedTuple):
    size: int
    slots: int  # A bit for each member's.
    removed: list[int]
    hashes: bytes  # Of the members. Empty if the cluster's are the same.
    finger: int  # Where pop() looks first.


def _marks_of_keys(entries: bytes) -> bytearray:
    """1 for each entry that has a key, and else 0. It takes no step of Python's for each."""
    united = 0
    for byte in range(struct.calcsize("P")):
        united |= int.from_bytes(entries[byte :: _ENTRY.size])
    return bytearray(united.to_bytes(len(entries) // _ENTRY.size).translate(_TRUTHS))


def layout_of(members: set[Any] | frozenset[Any]) -> Layout:
    head = ctypes.string_at(id(members) + object.__basicsize__, _HEAD.size)
    fill, used, mask, table, _, finger = _HEAD.unpack(head)
    entries = ctypes.string_at(table, (mask + 1) * _ENTRY.size)
    hashed = memoryview(entries).cast("n")[1::2]
    marks = _marks_of_keys(entries)
    filled = itertools.compress(range(mask + 1), marks)
    removed = [slot for slot in filled if hashed[slot] == -1] if fill > used else []
    for slot in removed:
        marks[slot] = 0
    is_portable = set(map(type, members)) <= _PORTABLE
    hashes = b"" if is_portable else array("q", itertools.compress(hashed, marks)).tobytes()
    return Layout(mask + 1, int(marks[::-1].translate(_DIGITS), 2), removed, hashes, finger)


def unusual_layout(members: set[Any] | frozenset[Any]) -> Layout | None:
    """None if adding the members in their order gives the same table in the cluster."""
    layout = layout_of(members)
    if layout.hashes or len(members) > _MOST_TRIED:
        return layout
    again = type(members)(list(members))
    same = layout_of(again) == layout and all(a is b for a, b in zip(again, members))
    return None if same else layout


@functools.cache
def _removed_entry() -> tuple[int, int]:
    sample = {0}
    sample.remove(0)
    table = id(sample) + object.__basicsize__ + _HEAD.size
    key, mark = _ENTRY.unpack(ctypes.string_at(table, _ENTRY.size))
    return key, mark


def arrange(
    made: Any, members: list[Any], size: int, slots: bytes, removed: bytes, finger: int
) -> None:
    """Gives a new set of these members the table that it had in the job. No call of Python's can.
    It stays as it is unless every member is then found, which takes the same hashes here."""
    base: Any = set if issubclass(type(made), set) else frozenset
    if type(made) is not base and {*map(id, base.__iter__(made))} != {*map(id, members)}:
        return
    places, gaps = array("I", slots), array("I", removed)
    filled = len({*places, *gaps})
    counts = {base.__len__(made), len(members), len(places), filled - len(gaps)}
    if len(counts) > 1 or size < max(_FEWEST_SLOTS, filled + 2) or size & (size - 1):
        raise ValueError("not the layout of a set")
    words = array("q", bytes(size * _ENTRY.size))
    for slot, member in zip(places, members):
        words[2 * slot], words[2 * slot + 1] = id(member), hash(member)
    for slot in gaps:
        words[2 * slot], words[2 * slot + 1] = _removed_entry()
    address = id(made) + object.__basicsize__
    head = ctypes.string_at(address, _HEAD.size)
    _, used, _, spare, own_hash, _ = _HEAD.unpack(head)
    if not (table := _allocate(size * _ENTRY.size)):
        raise MemoryError
    _copy(table, words.buffer_info()[0], size * _ENTRY.size)
    _copy(address, _HEAD.pack(filled, used, size - 1, table, own_hash, finger), _HEAD.size)
    if not all(map(base.__contains__, itertools.repeat(made), members)):
        _copy(address, head, _HEAD.size)
        spare = table
    if spare != address + _HEAD.size:  # A small table is inside its set.
        _free(spare)


def is_plain_subclass(kind: type) -> bool:
    """Whether it is a kind of set that is pickled as its members, in their order."""
    return any(
        issubclass(kind, base)
        and all(getattr(kind, name) is getattr(base, name) for name in _PICKLING)
        for base in (set, frozenset)
    )
