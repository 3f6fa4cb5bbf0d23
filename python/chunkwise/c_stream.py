"""A table behind Arrow's C stream. Thread-safe.

Polars opens one stream, and reads it. DuckDB opens one for the schema of each mention of the table
as it plans a query, and one more for each scan, on any thread and without looking at its schema.
Nothing says whose a stream is, so that is worked out here from what the readers leave to be seen:

- A plan keeps the schemas that it was given. While any does, every stream has their types.
- A plan is running if its thread is still in the call that made it. Its scans share a snapshot.

If those who may be asking would need different records, the stream fails.
"""

import ctypes
import sys
import threading
import weakref
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from types import CodeType, FrameType
from typing import Any

from .errors import InvalidInput

# The records at a snapshot, or else at the newest, and that snapshot. With True, only the first.
Read = Callable[[int | None, bool], tuple[Any, int]]
Stack = list[tuple[CodeType, int]]

_Words = ctypes.POINTER(ctypes.c_void_p)
_GetSchema = ctypes.CFUNCTYPE(ctypes.c_int, _Words, _Words)
# The members of ArrowArrayStream and of ArrowSchema, in words of 64 bits.
_GET_SCHEMA, _STREAM_DATA = 0, 4
_CHILDREN, _RELEASE, _SCHEMA_WORDS = 5, 7, 9
_REMEDY = "give this reader its own db.table({!r}), or that table's to_arrow()"


def _c_function(name: str, *types: Any) -> Any:
    return ctypes.PYFUNCTYPE(*types)((name, ctypes.pythonapi))


_stream_in = _c_function("PyCapsule_GetPointer", _Words, ctypes.py_object, ctypes.c_char_p)
_allocate = _c_function("PyMem_RawMalloc", _Words, ctypes.c_size_t)
_free = _c_function("PyMem_RawFree", None, _Words)


def _stack_of(frame: FrameType | None) -> Stack:
    """It holds no frame, as that would keep the caller's connections open."""
    stack = []
    while frame is not None:
        stack.append((frame.f_code, frame.f_lasti))
        frame = frame.f_back
    return stack[::-1]


@dataclass(eq=False)
class _Offer:
    """A stream that was handed out."""

    schema: Any
    snapshot: int  # The newest when it was opened.
    thread: int | None  # None for a reader's own thread, which runs no Python.
    stack: Stack
    is_read: bool = False
    batches: Callable[[], object] = object  # None once the stream is closed.
    fields: list[Any] = field(default_factory=list)  # The first of each schema that was taken.

    def is_kept(self) -> bool:
        for released in [each for each in self.fields if not each[_RELEASE]]:
            self.fields.remove(released)
            _free(released)
        return bool(self.fields)


_offers: "weakref.WeakValueDictionary[int, _Offer]" = weakref.WeakValueDictionary()
_arrows_get_schema: Any = None


def _get_schema(stream: Any, schema: Any) -> int:
    """Moves the first field to where its release can be seen. A callback could not be used for
    that, since DuckDB may release it after Python has ended."""
    failure = int(_arrows_get_schema(stream, schema))
    if not failure and (offer := _offers.get(stream[_STREAM_DATA])):
        children, size = ctypes.cast(schema[_CHILDREN], ctypes.POINTER(_Words)), 8 * _SCHEMA_WORDS
        moved = _allocate(size)
        ctypes.memmove(moved, children[0], size)
        children[0] = moved
        offer.fields.append(moved)
    return failure


_get_schema_in_c = _GetSchema(_get_schema)


def _watch(capsule: Any, offer: _Offer) -> None:
    global _arrows_get_schema
    stream = _stream_in(capsule, b"arrow_array_stream")
    _arrows_get_schema = _GetSchema(stream[_GET_SCHEMA])
    _offers[stream[_STREAM_DATA]] = offer
    stream[_GET_SCHEMA] = ctypes.cast(_get_schema_in_c, ctypes.c_void_p)


@dataclass(eq=False)
class _Plan:
    thread: int
    stack: Stack | None  # Until its thread makes another.
    mentions: list[_Offer] = field(default_factory=list)
    snapshot: int | None = None
    scans: int = 0  # Those that were surely its own.

    def is_running(self) -> bool:
        now = _stack_of(sys._current_frames().get(self.thread))
        return self.stack is not None and now[: len(self.stack)] == self.stack

    def has_scans_left(self) -> bool:
        return self.scans < len(self.mentions)


class Streams:
    """Those of one table object."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._open: list[_Offer] = []
        self._plans: list[_Plan] = []

    def __reduce__(self) -> tuple[Any, ...]:
        return Streams, ()

    def open(self, name: str, read: Read, caller: FrameType | None, requested_schema: Any) -> Any:
        if caller and caller.f_globals.get("__name__", "").startswith("polars._utils."):
            return _readable(read(None, False)[0]).__arrow_c_stream__(requested_schema)
        with self._lock:
            is_bound = bool(self._kept_types())
        records, newest = read(None, is_bound)
        pyarrow = sys.modules["pyarrow"]

        def batches() -> Iterator[Any]:
            with self._lock:
                offer.is_read = True
                first, *others = sorted(self._snapshots_for(offer))
            chosen = records if first == newest and not is_bound else read(first, False)[0]
            if not all(read(other, False)[0].equals(chosen) for other in others):
                raise InvalidInput(
                    f"{name} has changed, and a query that has read it before may not have ended; "
                    + _REMEDY.format(name)
                )
            yield from _fitted(name, chosen, offer.schema).to_batches()

        with self._lock:
            kept = self._kept_types()
            if is_bound and not kept:  # One record does not show how many places decimals have.
                (records, newest), is_bound = read(None, False), False
            types = {each.name: each.type for each in _readable(records).schema} | kept
            thread = threading.get_ident() if caller else None
            offer = _Offer(pyarrow.schema(types), newest, thread, _stack_of(caller))
            offer.batches = weakref.ref(source := batches())
            self._open.append(offer)
        reader = pyarrow.RecordBatchReader.from_batches(offer.schema, source)
        capsule = reader.__arrow_c_stream__(requested_schema)
        _watch(capsule, offer)
        return capsule

    def _kept_types(self) -> dict[str, Any]:
        self._find_plans()
        unread = [offer for offer in self._open if not offer.is_read]
        offers = [offer for plan in self._plans for offer in plan.mentions] + unread
        return {each.name: each.type for offer in offers for each in offer.schema}

    def _find_plans(self) -> None:
        for plan in self._plans:
            plan.mentions = list(filter(_Offer.is_kept, plan.mentions))
        self._plans = [plan for plan in self._plans if plan.mentions]
        for offer in [offer for offer in self._open if offer.batches() is None]:
            self._open.remove(offer)
            if offer.is_kept() and not offer.is_read:
                self._plan_of(offer).mentions.append(offer)

    def _plan_of(self, mention: _Offer) -> _Plan:
        new = _Plan(mention.thread or 0, mention.stack)
        for plan in self._plans:
            if plan.thread == mention.thread:
                if plan.stack == mention.stack and plan.snapshot is None:
                    return plan
                if plan.stack == mention.stack and plan.scans == 0:
                    # Another thread's scan may have given it a snapshot while it was half made.
                    new.mentions = plan.mentions.copy()
                plan.stack = None
        self._plans.append(new)
        return new

    def _snapshots_for(self, scan: _Offer) -> set[int]:
        """One for each reader that the scan may be for."""
        self._find_plans()
        running = [plan for plan in self._plans if plan.is_running()]
        # Prepared statements, and results that are still being fetched.
        waiting = [
            plan
            for plan in self._plans
            if plan not in running and len(plan.mentions) > 1 and plan.has_scans_left()
        ]
        running = [plan for plan in running if scan.thread in (None, plan.thread)]
        askers = running if running and scan.thread else running + waiting
        if len(askers) > 1 and all(len(plan.mentions) == 1 for plan in askers):
            askers = running = []
        for plan in askers:
            if plan.snapshot is None:
                plan.snapshot = max(offer.snapshot for offer in (scan, *plan.mentions))
        snapshots = {plan.snapshot or 0 for plan in askers}
        if len(askers) == len(running) == 1 and running[0].has_scans_left():
            running[0].scans += 1
            return snapshots
        return snapshots | {scan.snapshot}


def _readable(records: Any) -> Any:
    for each in records.schema:
        if str(each.type).startswith("decimal256"):
            raise InvalidInput(
                f"column '{each.name}' needs over 38 digits, which Polars and DuckDB do not hold; "
                "round it, or give them to_arrow() of the other columns. Arrow and pandas can take "
                "to_arrow() of all"
            )
    return records


def _fitted(name: str, records: Any, schema: Any) -> Any:
    pyarrow, columns = sys.modules["pyarrow"], []
    for each in schema:
        has_it = each.name in records.schema.names  # It may have been added after the snapshot.
        column = records[each.name] if has_it else pyarrow.nulls(len(records), each.type)
        if column.type != each.type:
            column = _rescaled(column, each.type)
        if column is None:
            raise InvalidInput(
                f"column '{each.name}' of {name} no longer fits {each.type}, which a prepared "
                "statement or an open result has for it; " + _REMEDY.format(name)
            )
        columns.append(column)
    return pyarrow.table(columns, schema=schema)


def _rescaled(column: Any, kind: Any) -> Any:
    """None unless every value stays as it is."""
    pyarrow = sys.modules["pyarrow"]
    if not (pyarrow.types.is_decimal(column.type) and pyarrow.types.is_decimal(kind)):
        return None
    try:
        return column.cast(kind)
    except pyarrow.ArrowInvalid:
        return None
