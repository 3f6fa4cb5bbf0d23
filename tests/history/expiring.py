"""A second table with a retention rule, and what may be missing from it at a snapshot.

A record is `old`, and due to expire; `fresh`; or `odd`, with a value that is no time. An odd one
pauses the rule, so it is deleted at once. Until then no expiry may take it, even one that was
checked before it was written.
"""

import contextlib
import math
import time

from .record import Failure

TABLE = "expiring"
DAY = 86400


def create(database):
    table = database.create_table(TABLE, columns={"id": "int", "at": "int"}, key="id")
    table.set_retention("at", 60, unit="s")


class Archivist:
    def __init__(self, client, rng):
        self._client = client
        self._rng = rng
        self._odd = set()

    def step(self):
        rng, log = self._rng, self._client.log
        now = int(time.time())
        times = {"old": now - DAY, "fresh": now + DAY, "odd": 20260131}
        ids = {age: log.new_id() for age in times if age == "old" or rng.random() < 0.1}
        self._odd.update(ids[age] for age in ids if age == "odd")
        with contextlib.suppress(Failure):
            rows = [{"id": ids[age], "at": times[age]} for age in ids]
            written = self._call("write", rows)["snapshot"]
            log.note("archived", ids=ids, number=written)
            self._look(rng.choice(["", f"&snapshot={written}"]))

    def _look(self, query):
        log = self._client.log
        reply = self._call("scan", {"limit": 100_000}, query)
        if reply["resume"] is not None:
            return
        held = [row["id"] for row in reply["rows"]]
        log.note("archive", held=held, number=reply["snapshot"])
        if doomed := sorted(self._odd.intersection(held)):
            log.note("withdrawn", ids=doomed, number=reply["snapshot"])
            self._call("delete", [[one] for one in doomed])

    def _call(self, verb, body, query=""):
        node = self._client.node(self._rng)
        return self._client.http.fetch(node, f"/v1/tables/{TABLE}/{verb}?timeout=2{query}", body, 3)


def expiry(ops, options):
    """An expiry takes all old records up to some snapshot, for good, and no other record."""
    withdrawn = {}  # The last snapshot that surely has each.
    for op in ops:
        for one in op["ids"] if op["kind"] == "withdrawn" else ():
            withdrawn.setdefault(one, op["number"])
    written = [
        (op["number"], age, one)
        for op in ops
        if op["kind"] == "archived"
        for age, one in op["ids"].items()
    ]
    expired_through = 0
    for op in sorted((op for op in ops if op["kind"] == "archive"), key=lambda op: op["number"]):
        held, snapshot = set(op["held"]), op["number"]
        for number, age, one in written:
            if number > snapshot or one in held:
                continue
            if age == "old" and number < snapshot:
                expired_through = max(expired_through, number)
            elif snapshot <= withdrawn.get(one, math.inf):
                yield op, f"snapshot {snapshot} lacks the {age} record {one}"
        for number, age, one in written:
            if one in held and (number > snapshot or (age == "old" and number <= expired_through)):
                yield op, f"snapshot {snapshot} has the {age} record {one} of snapshot {number}"
