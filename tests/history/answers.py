"""Compares every read's answer with the model, on several processes."""

import bisect
import collections
import itertools
import math
import multiprocessing

from . import jobs
from .explorer import is_sampled
from .model import Replay
from .record import READ_KINDS, Row, abridged

EVERYTHING = ((-math.inf,), (math.inf,))
MOST_WORLDS = 64

# How well an answer was verified. `AMBIGUOUS`: it matches one of several permitted tables.
EXACT, AMBIGUOUS, UNDECIDED, WRONG = "exact", "ambiguous", "undecided", "wrong"


def reference_answer(name, parameters, rows):
    second = jobs.second_table(name, rows)
    try:
        return abridged(repr(jobs.function(name)(rows, **parameters, **second)))
    except (ValueError, ZeroDivisionError) as error:
        return f"raises {type(error).__name__}: {error}"


def _reached_record(op, rows):
    """The record at which the job raises in CPython, or None."""
    reached = None
    try:
        jobs.function(op["job"])((reached := row for row in rows), **op["parameters"])
    except ValueError:
        return reached
    return None


def _bounds(op):
    if op["kind"] == "job":
        return EVERYTHING
    if op["kind"] == "get":
        return tuple(op["key"]), (*op["key"], 0)
    return tuple(op["from"] or EVERYTHING[0]), tuple(op["before"] or EVERYTHING[1])


def _visible(op, replay):
    """As `Replay.between`, for the keys that the read asks for."""
    rows, doubts = replay.between(*_bounds(op))
    if sample := op.get("sample"):
        rows = [row for row in rows if is_sampled(row.account, *sample)]
        doubts = {key: values for key, values in doubts.items() if is_sampled(key[0], *sample)}
    return rows, doubts


def _with_rows(rows, extra):
    rows = list(rows)
    for row in filter(None, extra):
        bisect.insort(rows, row)
    return rows


def _judge_count(op, replay):
    rows, doubts = _visible(op, replay)
    least = len(rows) + sum(map(all, doubts.values()))
    most = len(rows) + sum(map(any, doubts.values()))
    if least <= op["records"] <= most:
        return (AMBIGUOUS if least < most else EXACT), None
    return WRONG, f"counted {op['records']} records, of {least} to {most}"


def _judge_rows(op, replay):
    rows, doubts = _visible(op, replay)
    found = [Row(*row) for row in op["found"]]
    if doubts:
        shown = {row[:3]: row for row in found if row[:3] in doubts}
        chosen = (
            next((value for value in values if value == shown.get(key)), values[0])
            for key, values in doubts.items()
        )
        rows = _with_rows(rows, chosen)
    if op["kind"] == "head":
        rows = rows[: op["limit"]]
    # Equality alone would take 1 for 1.0, and 0.0 for -0.0.
    if found == rows and repr(found) == repr(rows):
        return (AMBIGUOUS if doubts else EXACT), None
    missing, extra = sorted(set(rows) - set(found)), list(set(found) - set(rows))
    return WRONG, (
        f"{len(found)} rows for {len(rows)}; {len(missing)} missing {missing[:2]}; "
        f"{len(extra)} unexpected {extra[:2]}"
    )


def _judge_job(op, replay):
    rows, doubts = _visible(op, replay)
    worlds = list(itertools.islice(itertools.product(*doubts.values()), MOST_WORLDS + 1))
    too_many = len(worlds) > MOST_WORLDS
    if too_many:
        worlds = [[values[end] for values in doubts.values()] for end in (0, -1)]
    answer = op["answer"] + (f" at {Row(*op['record'])}" if op.get("record") else "")
    for world in worlds:
        table = _with_rows(rows, world)
        expected = reference_answer(op["job"], op["parameters"], table)
        if op.get("record"):
            expected += f" at {_reached_record(op, table)}"
        if expected == answer:
            return (AMBIGUOUS if doubts else EXACT), None
    if too_many:
        return UNDECIDED, None
    pairs = itertools.zip_longest(expected, answer)
    start = max(0, next(at for at, (one, other) in enumerate(pairs) if one != other) - 60)
    return WRONG, f"got {answer[start:][:200]}, but CPython gives {expected[start:][:200]}"


def _window(op):
    """The snapshots that a read may have used. The Python client says only a job's."""
    return (op["snapshot"],) * 2 if op["snapshot"] else (op["floor"], op["ceiling"])


def _judge_all(model, reads):
    """Yields (op, verdict, why) for reads that are sorted by window."""
    waiting, current = collections.deque(reads), []
    replay = Replay(model, _window(reads[0])[0])
    while waiting or current:
        snapshot = _window(waiting[0])[0] if waiting else math.inf
        if current:
            snapshot = min(snapshot, replay.next_change())
        replay.advance(snapshot)
        while waiting and _window(waiting[0])[0] <= snapshot:
            current.append(waiting.popleft())
        judged, current = current, []
        for op in judged:
            judge_one = {"job": _judge_job, "count": _judge_count}.get(op["kind"], _judge_rows)
            verdict, why = judge_one(op, replay)
            if verdict == WRONG and replay.next_change() < _window(op)[1] + 1:
                current.append(op)
            else:
                yield op, verdict, why


_inherited = None  # The model and the reads: forked workers get them without a copy.


def _judge_slice(bounds):
    model, reads = _inherited
    return [(op["id"], *rest) for op, *rest in _judge_all(model, reads[slice(*bounds)])]


def judge(model, ops, processes):
    """Returns (id, verdict, why) for each read that was answered."""
    global _inherited
    reads = [op for op in ops if op["kind"] in READ_KINDS and "snapshot" in op]
    reads = sorted((op for op in reads if op.get("job") not in jobs.UNANSWERABLE), key=_window)
    _inherited = model, reads
    size = len(reads) // (2 * processes) + 1
    slices = [(first, first + size) for first in range(0, len(reads), size)]
    with multiprocessing.get_context("fork").Pool(processes) as pool:
        return list(itertools.chain.from_iterable(pool.map(_judge_slice, slices, 1)))
