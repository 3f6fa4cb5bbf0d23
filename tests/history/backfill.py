"""Back-fills: jobs that save into the table that they read, while others write to it.

A record has a `version`, which only amendments change, and `fills`, which each back-fill of its
group raises by one. A save that undid a change would bring back an old version or lose a fill.
"""

import collections
import math

import chunkwise

from .record import UNKNOWN_OUTCOMES, Failure

TABLE = "backfilled"
KEYS = 2400
GROUPS = 8  # A key's group is its remainder, so each group spans the table.
AMENDED = range(KEYS // 2, KEYS // 2 + 80)
KINDS = ("amend", "backfill", "audit")
UNDOES_A_CHANGE = "would undo that"


def fill(records, group, groups):
    return {
        r.key: {"version": r.version, "fills": r.fills + 1}
        for r in records
        if r.key % groups == group
    }


def contents(records):
    return [(r.key, r.version, r.fills) for r in records]


def create(database):
    database.load(TABLE, [{"key": key, "version": 0, "fills": 0} for key in range(KEYS)], "key")


class Backfiller:
    """Amends, back-fills and audits by turns. Several of them race."""

    def __init__(self, database, log, rng, timeout):
        self._table = database.table(TABLE)
        self._log, self._rng, self._timeout = log, rng, timeout

    def step(self):
        rng = self._rng
        draw = rng.random()
        if draw < 0.6:
            version = self._log.new_id() if rng.random() < 0.7 else None
            request = {"kind": "amend", "key": rng.choice(AMENDED), "version": version}
        elif draw < 0.85:
            request = {"kind": "backfill", "group": rng.randrange(GROUPS)}
        else:
            request = {"kind": "audit"}
        self._log.perform({"via": "python", "timeout": self._timeout, **request}, self._send)

    def _send(self, request):
        try:
            return getattr(self, f"_{request['kind']}")(request, request["timeout"])
        except chunkwise.Error as error:
            raise Failure(type(error).__name__, str(error)) from error

    def _amend(self, request, timeout):
        if request["version"] is None:
            return {"snapshot": self._table.delete([(request["key"],)], timeout=timeout).snapshot}
        row = {"key": request["key"], "version": request["version"], "fills": 0}
        return {"snapshot": self._table.write([row], timeout=timeout).snapshot}

    def _backfill(self, request, timeout):
        parameters = {"group": request["group"], "groups": GROUPS}
        return {
            "saved": self._table.save(fill, parameters, to=TABLE, mode="append", timeout=timeout)
        }

    def _audit(self, request, timeout):
        job = self._table.submit(contents, timeout=timeout)
        rows = job.result()
        fills = collections.defaultdict(collections.Counter)
        for key, version, count in rows:
            if key not in AMENDED:
                fills[key % GROUPS][count] += 1
        return {
            "snapshot": job.receipt["snapshot"],
            "changed": [[key, version] for key, version, _ in rows if version],
            "missing": sorted(set(range(KEYS)) - {key for key, _, _ in rows}),
            "fills": [sorted(fills[group]) for group in range(GROUPS)],
        }


def _is_unknown(op):
    return "end" not in op or op.get("error") in UNKNOWN_OUTCOMES


def _permitted_versions(amendments, audit):
    made = [op for op in amendments if op.get("snapshot", math.inf) <= audit["snapshot"]]
    last = max((op["snapshot"] for op in made), default=None)
    versions = {op["version"] for op in made if op["snapshot"] == last} or {0}
    unknown = (op for op in amendments if _is_unknown(op) and op["start"] < audit["end"])
    return versions | {op["version"] for op in unknown}


def backfills(ops, options):
    """The rule: an audit shows each key's last amendment, and each back-fill once and whole."""
    amendments, saves = collections.defaultdict(list), collections.defaultdict(list)
    for op in ops:
        if op["kind"] == "amend":
            amendments[op["key"]].append(op)
        elif op["kind"] == "backfill" and ("saved" in op or _is_unknown(op)):
            saves[op["group"]].append(op)
    for audit in (op for op in ops if op["kind"] == "audit" and "snapshot" in op):
        shown = dict(audit["changed"]) | dict.fromkeys(audit["missing"])
        for key in sorted({*amendments, *shown}):
            permitted = _permitted_versions(amendments[key], audit)
            if shown.get(key, 0) not in permitted:
                yield audit, f"key {key} has version {shown.get(key, 0)}, not one of {permitted}"
        for group, counts in enumerate(audit["fills"]):
            least = sum("saved" in op and op["end"] < audit["start"] for op in saves[group])
            most = sum(op["start"] < audit["end"] for op in saves[group])
            if len(counts) != 1 or not least <= counts[0] <= most:
                yield audit, f"group {group} shows {counts} of {least} to {most} back-fills"
