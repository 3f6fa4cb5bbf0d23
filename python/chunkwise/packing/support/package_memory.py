"""How arrays lie in memory. Those that share it must go on sharing it where they arrive, and each
keeps its layout, on which the bits of its sums and products depend."""

import heapq
import math
import os
import sys
from collections.abc import Callable, Iterator
from typing import Any

_MOST_COMPARED = 100_000  # Beyond this many pairs, arrays whose bounds meet are taken to overlap.
_FEW_BYTES = 4096
_ALIGNMENT = 16  # Of all that malloc gives.
_PLAIN_ITEMS = frozenset([type(None), bool, bytes, float, int, str])


def root_of_array(array: Any) -> Any:
    """The last array on the way to the owner of its memory."""
    root = holder = array
    seen: dict[int, Any] = {}  # Cython's arrays are their own bases.
    while holder is not None and id(holder) not in seen:
        seen[id(holder)] = holder
        root = holder if isinstance(holder, sys.modules["numpy"].ndarray) else root
        holder = holder.obj if type(holder) is memoryview else getattr(holder, "base", None)
    return root


def _fields_at(dtype: Any, start: int) -> set[tuple[int, Any]]:
    if not dtype.names:
        return {(start, dtype)}
    fields = (dtype.fields[name] for name in dtype.names)
    return {leaf for field in fields for leaf in _fields_at(field[0], start + field[1])}


def _reach_of(start: int, size: int, shape: Any, strides: Any) -> tuple[int, int]:
    steps = [(int(count) - 1) * int(step) for count, step in zip(shape, strides, strict=True)]
    return start + sum(min(n, 0) for n in steps), start + size + sum(max(n, 0) for n in steps)


def _bounds_of(array: Any) -> tuple[int, int]:
    start = array.__array_interface__["data"][0]
    return _reach_of(start, array.itemsize, array.shape, array.strides)


def can_view(base: Any, dtype: Any, shape: Any, offset: int, strides: Any) -> bool:
    """It must lie inside its base, and have objects just where that has them."""
    low, high = _reach_of(offset, dtype.itemsize, shape, strides)
    if not base.flags.forc or low < 0 or high > base.nbytes or "T" in (dtype.kind, base.dtype.kind):
        return False
    if not dtype.hasobject and not base.dtype.hasobject:
        return True
    is_by_items = all(step % base.itemsize == 0 for step in strides)
    return is_by_items and _fields_at(dtype, offset % base.itemsize) <= _fields_at(base.dtype, 0)


def _place_in(base: Any, array: Any) -> tuple[Any, ...] | None:
    offset = array.__array_interface__["data"][0] - base.__array_interface__["data"][0]
    place = base, array.dtype, array.shape, offset, array.strides
    return place if can_view(*place) else None


def _with_narrow_gaps(array: Any) -> tuple[int, ...]:
    """Strides with the same order, signs, overlaps and gaps, from which NumPy chooses its loops."""
    size, strides = array.itemsize, list(array.strides)
    step = new_step = span = new_span = size
    count = 1
    for stride, axis in sorted((abs(each), axis) for axis, each in enumerate(strides)):
        if not stride or array.shape[axis] == 1:
            continue
        if stride % step == 0 and stride <= step * count:
            new_step *= stride // step
        elif stride < span:
            return tuple(array.strides)
        else:
            whole = -(-max(new_span, new_step * count) // size) * size
            new_step = whole + size + (0 if array.dtype.hasobject else stride % size)
        step, count = stride, array.shape[axis]
        span, new_span = span + step * (count - 1), new_span + new_step * (count - 1)
        strides[axis] = new_step if strides[axis] > 0 else -new_step
    return tuple(strides)


def layout_of_array(array: Any) -> tuple[Any, ...]:
    """For `copy_with_layout`. Empty if a plain copy has it."""
    if array.dtype.kind == "T" or not array.itemsize:
        return ()
    if array.flags.owndata:
        is_usual = array.flags.forc and min(array.shape, default=2) > (array.ndim > 1)
        return () if is_usual else ("itself", array.strides, 0)
    strides, (low, high) = array.strides, _bounds_of(array)
    is_odd = array.dtype.hasobject and any(step % array.itemsize for step in strides)
    if array.size and (is_odd or high - low > 4 * array.nbytes + _FEW_BYTES):
        strides = _with_narrow_gaps(array)
    if array.dtype.hasobject:
        return "array", tuple(step - step % array.itemsize for step in strides), 0
    misalignment = array.__array_interface__["data"][0] % _ALIGNMENT
    return "buffer" if root_of_array(array) is array else "array", strides, misalignment


def copy_with_layout(items: Any, owner: str, strides: Any, misalignment: int) -> Any:
    """None if no array can have that layout."""
    numpy, dtype, shape, size = (
        sys.modules["numpy"],
        items.dtype,
        items.shape,
        items.itemsize,
    )
    low, high = _reach_of(0, size, shape, strides) if items.size else (0, 0)
    if dtype.hasobject and (misalignment or owner == "buffer" or any(n % size for n in strides)):
        return None
    if owner == "itself":
        made = numpy.ndarray(shape, dtype, strides=strides)
    elif dtype.kind == "T":
        return None
    else:
        offset = -(low // size) * size + misalignment
        count = max(-(-(offset + high) // size), 1)
        base = bytearray(count * size) if owner == "buffer" else numpy.zeros(count, dtype)
        made = numpy.ndarray(shape, dtype, base, offset, strides)
    made[...] = items
    return made


class SmallBases:
    """Chooses the bases that are returned with their views, while they add at most `room` bytes."""

    def __init__(self, room: int) -> None:
        self._room = room
        self._met: dict[int, tuple[Any, bool]] = {}

    def takes(self, array: Any, root: Any) -> bool:
        if id(root) not in self._met:
            added = self._bytes_added(array, root)
            self._met[id(root)] = root, (fits := added < self._room)
            self._room -= added * fits
        return self._met[id(root)][1]

    def _bytes_added(self, array: Any, root: Any) -> int:
        """All the room, if the rest of it might not be returnable."""
        added = max(int(root.nbytes - array.nbytes), 0)
        if added >= self._room or type(root) is not type(array) or root.dtype.metadata:
            return self._room
        if not root.dtype.hasobject:
            return added
        is_plain = root.dtype.kind == "O" and _PLAIN_ITEMS.issuperset(map(type, root.flat))
        return added + sum(int(item.__sizeof__()) for item in root.flat) if is_plain else self._room


def _extent_of(array: Any) -> tuple[Any, ...]:
    return array.__array_interface__["data"][0], array.shape, array.strides, array.itemsize


def _choice_of_loops(view: Any, strides: Any) -> list[Any]:
    """What NumPy would see in those strides: their signs, their order, and their gaps."""
    axes = [(n, step) for n, step in zip(view.shape, strides) if n > 1]
    edges = [0, view.itemsize, *(abs(step) * times for n, step in axes for times in (1, n))]
    return [(step < 0, abs(step) < edge, abs(step) > edge) for _, step in axes for edge in edges]


def _narrowed(views: list[Any], origin: int, axes: Any) -> tuple[int, list[Any]] | None:
    """Takes the memory from `origin` for a grid, whose `axes` are steps and lengths from the
    innermost, and cuts each axis down to what the views reach. Gives the bytes that are left, and
    each view's offset and strides there. None if a view wraps around an axis or would change."""
    size = step_now = end = views[0].itemsize
    # Of each view: its first item, and the next one along each of its own axes.
    marks = [
        [start - origin + move for move in (0, *(s * (n > 1) for n, s in zip(shape, strides)))]
        for start, shape, strides, _ in map(_extent_of, views)
    ]
    if any(mark % size for each in marks for mark in each):
        return None
    moved = [[0] * len(each) for each in marks]
    for step, length in axes:
        indexes = [[mark // step % length for mark in each] for each in marks]
        reaches = [
            _reach_of(first, 0, view.shape, [index - first for index in rest])
            for view, (first, *rest) in zip(views, indexes)
        ]
        low, high = min(low for low, _ in reaches), max(high for _, high in reaches)
        if low < 0 or high >= length:
            return None
        unit = math.gcd(*(index - low for each in indexes for index in each)) or 1
        new_unit = min(unit, 2)
        new_length = 2 * ((high - low) // unit * new_unit + 1)  # So that a gap stays one.
        if new_length >= length:
            unit, new_unit, new_length = 1, 1, length
        for each, found in zip(moved, indexes):
            each[:] = (at + (n - low) // unit * new_unit * step_now for at, n in zip(each, found))
        end += (high - low) // unit * new_unit * step_now
        step_now *= new_length
    places = []
    for view, (first, *rest) in zip(views, moved):
        strides = [at - first if n > 1 else s for at, n, s in zip(rest, view.shape, view.strides)]
        if _choice_of_loops(view, strides) != _choice_of_loops(view, view.strides):
            return None
        places.append((first, tuple(strides)))
    return end, places


def _lying_together(views: list[Any]) -> list[list[Any]]:
    """In groups between which lies memory that none of them spans."""
    groups: list[list[Any]] = []
    reached = -1
    for view in sorted(views, key=_bounds_of):
        low, high = _bounds_of(view)
        if low > reached:
            groups.append([])
        groups[-1].append(view)
        reached = max(reached, high)
    return groups


class PartOfBase:
    """Is sent in place of a root whose `views` overlap. It spans each group of them, holds only
    their items, and has narrower gaps if all in a group skip the same ones."""

    def __init__(self, root: Any, views: list[Any]) -> None:
        self.root, size = root, root.itemsize
        self.items: Any = None  # If the root itself has to go.
        self._places: dict[Any, Any] = {}
        if any(each.dtype.names or each.itemsize != size for each in (root, *views)):
            return
        grid = sorted((step, n) for step, n in zip(root.strides, root.shape) if n > 1)
        placed, end = [], 0
        for group in _lying_together(views):
            ways = (
                _narrowed(group, min(_bounds_of(each)[0] for each in group), [(size, sys.maxsize)]),
                _narrowed(group, _bounds_of(root)[0], grid),
            )
            length, places = min(filter(None, ways), key=lambda way: way[0], default=(0, []))
            if not places:
                return
            shift = end + (_extent_of(group[0])[0] - places[0][0] - end) % _ALIGNMENT
            placed += [(view, shift + at, strides) for view, (at, strides) in zip(group, places)]
            end = shift + length
        if not root.dtype.hasobject and root.nbytes <= 4 * end:
            return
        numpy = sys.modules["numpy"]
        self.items = numpy.zeros(-(-end // size), root.dtype)
        for view, *place in placed:
            self._places[_extent_of(view)] = tuple(place)
            numpy.ndarray(view.shape, view.dtype, self.items, *place)[...] = view
        self.items.setflags(write=root.flags.writeable)

    def place_of(self, view: Any) -> tuple[Any, ...] | None:
        place = self._places.get(_extent_of(view))
        return place and (self.items, view.dtype, view.shape, *place)


class Detached(Exception):
    """Two arrays share their memory in a way that cannot be rebuilt."""


class SentArrays:
    """All those of one job or result. `base_for` an array and its root gives the array that it is
    to be a view of, or None to send a copy. Arrow does not tell whose memory it uses, so `lenders`
    has the roots, by id, that an earlier attempt has found by their addresses."""

    def __init__(self, base_for: Callable[[Any, Any], Any], lenders: dict[int, Any]) -> None:
        self.lenders = lenders
        self.parts: dict[int, PartOfBase] = {}  # By the ids of their roots.
        self._base_for = base_for
        self._copied: dict[int, Any] = {}
        self._mappings: dict[int, Any] = {}  # The arrays that own one of a file, by their ids.
        self._buffers: dict[int, bool] = {}  # Whether each could be rebuilt over an array.

    def _root_for(self, array: Any) -> Any:
        root = root_of_array(array)
        lenders = () if root.flags.owndata else self.lenders.values()
        holders = [each for each in lenders if _place_in(each, root)]
        return max(holders, key=self._rank_as_lender, default=root)

    def as_view(self, array: Any) -> tuple[Any, ...] | None:
        """Its recipe, unless it is to be copied."""
        root = self._root_for(array)
        base = self._base_for(array, root) if root is not array and array.nbytes else None
        if base is not None and base is not array and (place := _place_in(base, array)):
            return "view", *place, array.flags.writeable
        self.note_copy(array)  # Even in a part, it is cut off from the rest of its root.
        if (part := self.parts.get(id(root))) and (place := part.place_of(array)):
            return "view", *place, array.flags.writeable
        return None

    def note_copy(self, array: Any) -> None:
        if array.nbytes:
            self._copied[id(array)] = array

    def note_mapping(self, array: Any) -> None:
        root = root_of_array(array)
        if getattr(root, "_mmap", None) is not None and getattr(root, "filename", None):
            self._mappings[id(root)] = root

    def _refuse_shared_files(self) -> None:
        """A write through one mapping shows in another of that file, whatever their addresses."""
        for written in (each for each in self._mappings.values() if each.mode in ("r+", "w+")):
            start, name = written.offset, os.fspath(written.filename)
            for other in self._mappings.values():
                meets = start - other.nbytes < other.offset < start + written.nbytes
                if other is not written and os.fspath(other.filename) == name and meets:
                    raise Detached("pair of mappings of one file")

    def note_buffer(self, buffer: Any, can_borrow: bool = False) -> Any:
        """For what is no array. Gives the array of bytes to rebuild it over, or None to copy it."""
        if "numpy" not in sys.modules or not len(buffer):
            return None
        array = sys.modules["numpy"].frombuffer(buffer, "u1")
        if can_borrow and self._root_for(array) is not array:
            return array
        if type(buffer).__module__ == "pyarrow.lib":  # Arrow changes none of its arrays.
            array.setflags(write=False)
        self._buffers[id(array)] = can_borrow
        self.note_copy(array)
        return None

    def has_copied_view(self) -> bool:
        return any(root_of_array(each) is not each for each in self._copied.values())

    def _overlaps(self) -> Iterator[tuple[Any, Any]]:
        open_ones: list[tuple[int, int]] = []
        compared = 0
        for (low, high), key in sorted((_bounds_of(v), k) for k, v in self._copied.items()):
            while open_ones and open_ones[0][0] <= low:
                heapq.heappop(open_ones)
            is_exact = (compared := compared + len(open_ones)) < _MOST_COMPARED
            for _, other in open_ones if is_exact else open_ones[:1]:
                pair = self._copied[key], self._copied[other]
                if not is_exact or sys.modules["numpy"].shares_memory(*pair):
                    yield pair
            heapq.heappush(open_ones, (high, key))

    def missing_bases(self) -> dict[int, Any]:
        """For the copies that overlap: what they should be views of, by the id of their root."""
        self._refuse_shared_files()
        groups: dict[int, tuple[Any, dict[int, Any]]] = {}
        for pair in self._overlaps():
            root, other = sorted(map(self._root_for, pair), key=self._rank_as_lender, reverse=True)
            fits = all(_place_in(root, each) and self._buffers.get(id(each), True) for each in pair)
            if not fits or root is not other:
                if not any(each.flags.writeable for each in pair):
                    continue
                if not fits or id(root) in self._buffers or not _place_in(root, other):
                    raise Detached(f"pair of overlapping arrays of {root.dtype}")
                self.lenders[id(root)] = root
            groups.setdefault(id(root), (root, {}))[1].update({id(each): each for each in pair})
        return {key: _covering(root, [*parts.values()]) for key, (root, parts) in groups.items()}

    def roots_to_send_whole(self) -> set[int]:
        """The ids of the roots of `missing_bases`, but for those that one of `parts` can serve."""
        groups: dict[int, list[Any]] = {key: [] for key in self.missing_bases()}
        for each in self._copied.values() if groups else ():
            groups.get(id(self._root_for(each)), []).append(each)
        return {key for key, views in groups.items() if not self._has_part_for(key, views)}

    def _has_part_for(self, key: int, views: list[Any]) -> bool:
        if key in self.lenders or not views:
            return False
        root, plain = self._root_for(views[0]), sys.modules["numpy"].ndarray
        for each in views:
            is_plain_view = type(each) is plain and each is not root and _place_in(root, each)
            if not is_plain_view or id(each) in self._buffers:
                return False
        if key not in self.parts:
            self.parts[key] = PartOfBase(root, views)
        return all(map(self.parts[key].place_of, views))

    def _rank_as_lender(self, root: Any) -> tuple[bool, bool, int]:
        return id(root) not in self._buffers, root.flags.owndata, root.nbytes


def _covering(root: Any, arrays: list[Any]) -> Any:
    """The least part of their root that holds them."""
    bounds = list(map(_bounds_of, arrays))
    start = _bounds_of(root)[0]
    low, high = (
        min(low for low, _ in bounds) - start,
        max(high for _, high in bounds) - start,
    )
    if high - low == root.nbytes:
        return root
    flat = sys.modules["numpy"].asarray(root).ravel("K")
    return flat[low // root.itemsize : -(-high // root.itemsize)]
