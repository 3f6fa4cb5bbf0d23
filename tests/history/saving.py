"""The table that a job saves its result to, as another node than the job's shows it."""

import contextlib
import time

from .record import NO_REPLY, Failure

# What a table holds before a job replaces or appends. No result has the first key, and the second,
# the hot account, is in every one.
KEPT = {-1: -1}
EARLIER = {**KEPT, 40: -1}


class SavedTable:
    def __init__(self, fetch, table, mode, reader, deadline):
        self._fetch = fetch
        self._table = table
        self._mode = mode
        self._reader = reader
        self._deadline = deadline
        self._filled = None  # The snapshot of EARLIER.

    def prepare(self):
        if self._mode == "create":
            return
        schema = {"name": self._table, "columns": {"key": "int", "value": "int"}, "key": ["key"]}
        self._fetch(self._reader, "/v1/tables?timeout=2", schema, 3)
        rows = [{"key": key, "value": value} for key, value in EARLIER.items()]
        self._filled = self._call("write", rows)["snapshot"]

    def take(self):
        """Returns the job's answer, or else what is wrong with the table, and drops it."""
        try:
            return self._answer()
        finally:
            with contextlib.suppress(Failure):
                self._fetch(self._reader, f"/v1/tables/{self._table}?timeout=1", method="DELETE")

    def _answer(self):
        after, final = self._scan()
        before = self._filled or after
        while after > before + 1:  # Bisection meets any state between the two.
            at, held = self._scan(f"&snapshot={(before + after) // 2}")
            if held not in (EARLIER, final):
                return f"a save in part at snapshot {at}: {held}"
            before, after = (at, after) if held == EARLIER else (before, at)
        for key, value in KEPT.items() if self._mode == "append" else ():
            if final.pop(key, None) != value:
                return f"an append lost the key {key}"
        return repr(final)

    def _scan(self, query=""):
        reply = self._call("scan", {"limit": 5000}, query)
        snapshot, rows = reply["snapshot"], reply["rows"]
        while reply["resume"] is not None:
            rest = {"limit": 5000, "resume": reply["resume"]}
            reply = self._call("scan", rest, f"&snapshot={snapshot}")
            rows += reply["rows"]
        return snapshot, {row["key"]: row["value"] for row in rows}

    def _call(self, verb, body, query=""):
        if time.monotonic() > self._deadline:
            raise Failure(NO_REPLY, "the recorder gave up on a saved table")
        path = f"/v1/tables/{self._table}/{verb}?timeout=2{query}"
        return self._fetch(self._reader, path, body, 3)
