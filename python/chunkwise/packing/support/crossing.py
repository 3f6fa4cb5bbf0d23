"""Finds out beforehand whether a part of a result can come back, and without making it large."""

import math
from collections.abc import Callable, Iterable
from typing import Any

SCALARS = frozenset([type(None), bool, bytes, float, int, str])
PLAIN_CONTAINERS = frozenset([dict, frozenset, list, set, tuple])
ROOM = 16 << 20  # For each such part, in bytes.
_OBJECT_BYTES = 64


class Crossing:
    """`parts_of` gives what a value's pickle would hold, or raises if it can have none."""

    def __init__(self, parts_of: Callable[[Any], Iterable[Any]]) -> None:
        self._parts_of = parts_of
        self._verdicts: dict[int, tuple[Any, bool]] = {}

    def forget(self) -> None:
        self._verdicts.clear()

    def __call__(self, value: Any, room: float = ROOM) -> bool:
        if type(value) in SCALARS:
            return True
        if id(value) not in self._verdicts:
            self._verdicts[id(value)] = value, True  # It may hold itself.
            try:
                self._verdicts[id(value)] = value, self._fits(value, room)
            except MemoryError:
                raise
            except Exception:
                self._verdicts[id(value)] = value, False
        return self._verdicts[id(value)][1]

    def _fits(self, value: Any, room: float) -> bool:
        met, waiting = {id(value): (value, True)}, [value]
        while waiting:
            kind = type(part := waiting.pop())
            is_held = kind.__module__ == "chunkwise" and kind.__name__ != "Record"
            size = part.nbytes if kind.__name__ == "ndarray" else 0
            room -= size + _OBJECT_BYTES * (len(part) if kind in PLAIN_CONTAINERS else 1)
            if room < 0 or is_held and room != math.inf:
                return False
            for each in self._parts_of(part):
                if type(each) in SCALARS:
                    room -= len(each) if type(each) in (bytes, str) else 0
                elif id(each) in self._verdicts:
                    if not self._verdicts[id(each)][1]:
                        return False
                elif id(each) not in met:
                    met[id(each)] = each, True
                    waiting.append(each)
        self._verdicts.update(met)
        return True
