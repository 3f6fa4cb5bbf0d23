"""The promises that need no table contents. Each rule yields (operation, what is wrong)."""

import bisect
import itertools
import math
import re

from . import backfill, curator, jobs
from .record import BATCH_KINDS, NO_REPLY, READ_KINDS, UNREACHABLE

OPERATION_KINDS = (*BATCH_KINDS, *READ_KINDS, "resend", *backfill.KINDS, curator.KIND)
PAGED_KINDS = ("scan", "head")  # Each page has a timeout.
# How long after its timeout an operation may still end, on a machine that is very busy.
LATE_SECONDS = 10
NAMES_A_CAUSE = re.compile(r"\brange|\blog\b|\bnodes?\b|\bwrites\b|\S:\d+", re.IGNORECASE)


def _acknowledged(ops):
    return [op for op in ops if op["kind"] in BATCH_KINDS and "snapshot" in op]


def add_bounds(ops):
    """Gives each operation the `floor` and `ceiling` that real time sets for its snapshot."""
    ended = sorted((op["end"], op["snapshot"]) for op in ops if op.get("snapshot"))
    floors = [0, *itertools.accumulate((snapshot for _, snapshot in ended), max)]
    later = sorted((op["start"], op["snapshot"] - 1) for op in _acknowledged(ops))
    ceilings = [*itertools.accumulate((snapshot for _, snapshot in later[::-1]), min)][::-1]
    ceilings.append(math.inf)
    for op in ops:
        op["floor"] = floors[bisect.bisect_left(ended, (op["start"],))]
        op["ceiling"] = ceilings[bisect.bisect_left(later, (op.get("end", math.inf),))]


def real_time(ops, options):
    for op in ops:
        snapshot = op.get("snapshot")
        if snapshot is None:
            continue
        if op["kind"] in BATCH_KINDS and snapshot <= op["floor"]:
            yield op, f"numbered {snapshot}, but {op['floor']} was seen before it was sent"
        if op["kind"] in READ_KINDS and not op["at"] and snapshot < op["floor"]:
            yield op, f"read {snapshot}, but {op['floor']} was seen before it was sent"


def asked_snapshot(ops, options):
    for op in ops:
        if op.get("at") and op.get("snapshot", op["at"]) != op["at"]:
            yield op, f"asked for snapshot {op['at']} and got {op['snapshot']}"


def applied_once(ops, options):
    first = {op["id"]: op["snapshot"] for op in _acknowledged(ops)}
    for op in ops:
        if op["kind"] == "resend" and "snapshot" in op and op["snapshot"] != first[op["of"]]:
            yield op, f"got {op['snapshot']}, but its first attempt got {first[op['of']]}"


def refusals(ops, options):
    for op in ops:
        if "snapshot" in op and (op.get("invalid") or op.get("job") in jobs.UNANSWERABLE):
            yield op, "should have been refused"


def _is_lost_job(op):
    return op.get("collector") and "you have no job" in op.get("message", "")


def _faults_during(ops, op):
    faults = [each for each in ops if each["kind"] == "fault"]
    ends = [each["start"] for each in ops if each["kind"] == "restored"]
    return [
        fault
        for fault, end in zip(faults, [*ends, math.inf])
        if fault["start"] < op["end"] and op["start"] < end
    ]


def kept_jobs(ops, options):
    """A job goes only with its node and, once it has a copy, only if a second node stops too."""
    for op in filter(_is_lost_job, ops):
        struck, ended = set(), set()
        for fault in _faults_during(ops, op):
            struck.update(fault["addresses"])
            if not fault["fault"].startswith(("pause", "slow", "cut")):
                ended.update(fault["addresses"])
        if op["has_copy"] and (op["node"] not in ended or len(ended) < 2):
            yield op, f"a job with a copy was lost, though only {sorted(ended)} stopped"
        elif op["node"] not in struck:
            yield op, f"a job was lost, though nothing happened to {op['node']}"


def _permitted_errors(op):
    permitted = {"Unavailable"}
    if op["via"] == "http":
        permitted |= {UNREACHABLE, NO_REPLY}
    permitted |= {"SnapshotExpired"} if op["kind"] in READ_KINDS else {"OutcomeUnknown"}
    if op["kind"] in ("job", "backfill", "audit"):
        permitted |= {"LimitExceeded", "SnapshotExpired"}
    if op["kind"] == "backfill" and backfill.UNDOES_A_CHANGE in op["message"]:
        permitted.add("InvalidInput")
    if op["kind"] == curator.KIND:
        permitted |= curator.permitted_errors(op)
    if op.get("save"):
        permitted.add("OutcomeUnknown")
    if op.get("job") == jobs.MUST_BE_REFUSED:
        permitted.add("Refused")
    if op.get("invalid") or _is_lost_job(op):  # `kept_jobs` judges that.
        permitted.add("InvalidInput")
    return permitted


def error_kinds(ops, options):
    for op in ops:
        if "error" in op and op["error"] not in _permitted_errors(op):
            yield op, f"{op['error']}: {op['message']}"


def named_causes(ops, options):
    for op in ops:
        if op.get("error") == "Unavailable" and not NAMES_A_CAUSE.search(op["message"]):
            yield op, f"names no range, log or node: {op['message']}"


def retention(ops, options):
    """A snapshot is superseded no sooner than the last of its batches was sent."""
    batches = sorted((op["snapshot"], op["start"]) for op in _acknowledged(ops))
    sent = [-math.inf, *itertools.accumulate((start for _, start in batches), max)]
    for op in ops:
        if op.get("error") == "SnapshotExpired" and op["kind"] != curator.KIND:  # It purges.
            snapshot = op["at"] or op["floor"]
            age = op["end"] - sent[bisect.bisect_right(batches, (snapshot, math.inf))]
            if age < options["retention_seconds"]:
                yield op, f"snapshot {snapshot} expired after at most {age:.1f} s"


def timeouts(ops, options):
    for op in ops:
        if op["kind"] == "crash":
            yield op, f"a client stopped: {op['message']}"
        elif op["kind"] in OPERATION_KINDS and "end" not in op:
            yield op, "never ended"
        elif op["kind"] in OPERATION_KINDS and op["kind"] not in PAGED_KINDS:
            if op["end"] - op["start"] > op["timeout"] + LATE_SECONDS:
                yield op, f"took {op['end'] - op['start']:.1f} s with a timeout of {op['timeout']}"


def recovery(ops, options):
    healed = next((op for op in ops if op["kind"] == "healed"), None)
    if healed is None:
        yield ops[0], "the record has no closing round"
        return
    served = [op for op in ops if op.get("closing") and "snapshot" in op]
    writers = {op["nodes"][0] for op in served if op["kind"] == "write"}
    runners = {op.get("node") for op in served if op["kind"] == "job"}
    idle = [node for node in healed["nodes"] if node not in writers & runners]
    if idle:
        yield healed, f"after healing, these did not serve both a write and a job: {idle}"
    if not any(op["kind"] == "scan" for op in served):
        yield healed, "after healing, the table could not be read"


def copies(ops, options):
    healed = next((op for op in ops if op["kind"] == "healed"), None)
    short = [op["short"] for op in ops if op["kind"] == "layout" and op.get("closing")]
    if healed and 0 not in short:
        yield healed, f"after healing, these many ranges stayed short of copies: {short[-3:]}"


def node_exits(ops, options):
    for op in ops:
        if op["kind"] == "exit":
            yield op, f"{op['node']} stopped by itself"


RULES = (
    real_time,
    asked_snapshot,
    applied_once,
    refusals,
    error_kinds,
    kept_jobs,
    named_causes,
    retention,
    timeouts,
    recovery,
    copies,
    node_exits,
    backfill.backfills,
    curator.curation,
)
