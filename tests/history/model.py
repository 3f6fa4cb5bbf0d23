"""What each snapshot must hold, worked out from the batches that were sent.

A batch takes effect at some snapshot from `earliest` to `latest`. The two are equal if it was
acknowledged, or if reads of its witness pinned it down. Where that, or the order of batches with
one number, stays open, a key has several candidate values. No candidate is ever taken from a read.
"""

import bisect
import collections
import graphlib
import math
from dataclasses import dataclass

from .record import BATCH_KINDS, UNKNOWN_OUTCOMES, Row

NEVER = math.inf


@dataclass(eq=False)
class Batch:
    id: int
    earliest: float
    latest: float
    effects: dict  # For each key its new Row, or None.


def is_unknown(op):
    return op["kind"] in BATCH_KINDS and ("end" not in op or op.get("error") in UNKNOWN_OUTCOMES)


def _effects(op):
    if op["kind"] == "delete":
        return {tuple(key): None for key in op["keys"]}
    return {tuple(row[:3]): Row(*row) for row in op["rows"]}


def _sightings(ops, keys):
    """For each of `keys`, the (snapshot, is there) pairs that gets and whole scans showed."""
    sightings = collections.defaultdict(list)
    for op in ops:
        if not op.get("snapshot") or op.get("sample"):
            continue
        if op["kind"] == "get" and tuple(op["key"]) in keys:
            sightings[tuple(op["key"])].append((op["snapshot"], bool(op["found"])))
        elif op["kind"] == "scan" and not op["from"] and not op["before"]:
            found = {tuple(row[:3]) for row in op["found"]}
            for key in keys:
                sightings[key].append((op["snapshot"], key in found))
    return sightings


def _place_unknown(op, sightings):
    deletes = op["kind"] == "delete"
    # Before it was written, a delete's witness was absent too. That says nothing.
    sightings = [one for one in sightings if one[0] > op["floor"] or not deletes]
    latest = min((at for at, there in sightings if there != deletes), default=NEVER)
    without = max((at for at, there in sightings if there == deletes and at < latest), default=0)
    # If these contradict each other, the sighting is then reported as a wrong read.
    earliest = max(without, op["floor"]) + 1
    return Batch(op["id"], earliest, max(earliest, latest), _effects(op))


def place_batches(ops):
    """The batches that took effect or may have. Each op needs its `floor`."""
    unknown = [op for op in ops if is_unknown(op) and not op.get("invalid")]
    sightings = _sightings(ops, {tuple(op["witness"]) for op in unknown})
    placed = [_place_unknown(op, sightings[tuple(op["witness"])]) for op in unknown]
    for op in ops:
        if op["kind"] in BATCH_KINDS and "snapshot" in op:
            placed.append(Batch(op["id"], op["snapshot"], op["snapshot"], _effects(op)))
    return placed


class Model:
    def __init__(self, ops):
        self.batches = place_batches(ops)
        writers = collections.defaultdict(list)
        for batch in sorted(self.batches, key=lambda batch: batch.earliest):
            for key in batch.effects:
                writers[key].append(batch)
        self.order = self._learn_order(ops)
        changes = collections.defaultdict(list)
        for key, batches in writers.items():
            for snapshot, candidates in self._timeline(key, batches):
                changes[snapshot].append((key, candidates))
        self.changes = sorted(changes.items())

    def cycle(self):
        """Batches with one number that readers saw in orders that contradict each other."""
        sorter = graphlib.TopologicalSorter()
        for earlier, later in self.order:
            sorter.add(later, earlier)
        try:
            sorter.prepare()
        except graphlib.CycleError as error:
            return error.args[1]
        return None

    def _learn_order(self, ops):
        numbered = collections.defaultdict(list)
        for batch in self.batches:
            if batch.earliest == batch.latest:
                numbered[batch.latest].append(batch)
        order = set()
        for op in ops:
            if op["kind"] == "get" and op.get("found") and op["snapshot"] in numbered:
                key, winner = tuple(op["key"]), Row(*op["found"][0]).batch
                rivals = [one.id for one in numbered[op["snapshot"]] if key in one.effects]
                if winner in rivals:
                    order.update((rival, winner) for rival in rivals if rival != winner)
        return order

    def _timeline(self, key, batches):
        """Yields (snapshot, candidate values) wherever the candidates may change."""
        points = {point for one in batches for point in (one.earliest, one.latest)} - {NEVER}
        waiting = collections.deque(batches)
        possible = [Batch(0, 0, 0, {key: None})]
        for point in sorted(points):
            while waiting and waiting[0].earliest <= point:
                possible.append(waiting.popleft())
            applied = [one for one in possible if one.latest <= point]
            possible = [
                one for one in possible if not any(self._hides(new, one) for new in applied)
            ] or possible
            yield point, tuple(dict.fromkeys(one.effects[key] for one in possible))

    def _hides(self, new, old):
        return new.earliest > old.latest or (old.id, new.id) in self.order


class Replay:
    """The table at one snapshot after another, in rising order."""

    def __init__(self, model, snapshot):
        self._changes = model.changes
        self._next = bisect.bisect_right(self._changes, snapshot, key=lambda change: change[0])
        state = {}
        for _, changes in self._changes[: self._next]:
            state.update(changes)
        self.doubts = {key: values for key, values in state.items() if len(values) > 1}
        self._keys = sorted(key for key, values in state.items() if len(values) == 1 and values[0])
        self._rows = [state[key][0] for key in self._keys]

    def next_change(self):
        return self._changes[self._next][0] if self._next < len(self._changes) else NEVER

    def advance(self, snapshot):
        while self.next_change() <= snapshot:
            for key, candidates in self._changes[self._next][1]:
                self._set(key, candidates)
            self._next += 1

    def between(self, start, before):
        """The rows that are certain, and the doubtful keys with their candidates."""
        first, last = (bisect.bisect_left(self._keys, bound) for bound in (start, before))
        doubts = {key: values for key, values in self.doubts.items() if start <= key < before}
        return self._rows[first:last], doubts

    def _set(self, key, candidates):
        first = bisect.bisect_left(self._keys, key)
        last = first + (self._keys[first : first + 1] == [key])
        self.doubts.pop(key, None)
        if len(candidates) > 1:
            self.doubts[key] = candidates
        certain = len(candidates) == 1 and candidates[0] is not None
        self._keys[first:last] = [key] if certain else []
        self._rows[first:last] = candidates if certain else []
