"""A client that makes, saves to, alters and drops a table of its own, while it loses replies.

Nobody else touches that table, so the steward knows what it must hold and checks that itself. A
failed check stops the role, which the checker reports."""

import contextlib
import time
from datetime import UTC, datetime, timedelta

import chunkwise
from chunkwise.transport import NodeFailure

FEE = chunkwise.Source("def fee(t): return {r.key: r.value - 5 for r in t}", "fee")
LOST_SHARE = 0.25
EXPIRY_WAIT = 2  # Seconds. Faults may hold an expiry up for longer.


def lose_replies(transport, rng):
    exchange = transport.exchange

    @contextlib.contextmanager
    def lossy(attempt, request, time_limit):
        with exchange(attempt, request, time_limit) as made:
            if rng.random() < LOST_SHARE:
                if rng.random() < 0.5:
                    made.response.read()
                raise NodeFailure(attempt.address, TimeoutError("lost on purpose"), sent=True)
            yield made

    transport.exchange = lossy


def keys_of(table):
    return [record.key for record in table.scan()]


class Steward:
    def __init__(self, db, log, rng):
        lose_replies(db._transport, rng)
        self._db, self._log, self._rng = db, log, rng
        self._name = None

    def step(self):
        self._name = self._name or f"stewarded{self._log.new_id()}"
        try:
            self._cycle()
            self._log.note("stewarded")
        except (chunkwise.Unavailable, chunkwise.OutcomeUnknown, chunkwise.LimitExceeded):
            self._name = None

    def _cycle(self):
        """The name is used again, so a late copy of any change would meet the next table."""
        table = self._db.load(self._name, [{"key": 1, "value": 100}], "key")
        balance = 100
        for mode in self._rng.choices(["replace", "append"], k=3):
            with contextlib.suppress(chunkwise.Unavailable):
                table.save(FEE, to=self._name, mode=mode, timeout=5)
                balance -= 5
            assert [record.value for record in table.scan()] == [balance]
        assert "at" not in self._db.table(self._name).columns
        table.add_column("at", "timestamp")
        self._check_retention(table)
        assert self._db._transport.get_json(f"/v1/tables/{self._name}")["retention"] is None
        self._db.drop_table(self._name)
        assert self._name not in [table.name for table in self._db.tables()]

    def _check_retention(self, table):
        """Record 1 has no time, 2 is fresh and 3 is old. So is 4, but it comes after the rule."""
        now = datetime.now(UTC)
        old = now - timedelta(days=2)
        table.write([{"key": 2, "value": 0, "at": now}, {"key": 3, "value": 0, "at": old}])
        table.set_retention("at", timedelta(days=1))
        deadline = time.monotonic() + EXPIRY_WAIT
        while (keys := keys_of(table)) == [1, 2, 3] and time.monotonic() < deadline:
            time.sleep(0.1)
        assert keys in ([1, 2, 3], [1, 2])
        table.clear_retention()
        left = keys_of(table)
        assert left in (keys, [1, 2])
        table.write([{"key": 4, "value": 0, "at": old}])
        assert keys_of(table) == [*left, 4]
        if 3 not in left:
            self._log.note("kept", what="records expired")
