"""Requests that must be applied exactly once, however often they are sent. Thread-safe."""

import json
import os
import secrets
from dataclasses import dataclass, field

from .transport import FIRST_SHARE, Attempt, Request, Transport

RECENT = 5.0  # Seconds. The log remembers writers for far longer.


@dataclass(frozen=True)
class Ack:
    """A write is durable. It is in `snapshot` and every later one."""

    snapshot: int
    records: int


def new_id() -> int:
    return 1 + secrets.randbelow(2**64 - 1)


@dataclass
class _Writer:
    id: int = field(default_factory=new_id)
    sequence: int = 0
    process: int = field(default_factory=os.getpid)


class Writers:
    """A writer has one batch in flight, so there are as many as there are threads writing."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._idle: list[_Writer] = []

    def commit(self, request: Request, timeout: float) -> Ack:
        writer = self._take()
        writer.sequence += 1
        request.query.update(writer=writer.id, sequence=writer.sequence)

        def send(attempt: Attempt) -> bytes:
            request.query["first_tried_after"] = attempt.began
            return self._transport.send(attempt, request)[0]

        first_share = FIRST_SHARE + request.transfer_seconds()
        reply = json.loads(self._transport.fail_over(send, timeout, first_share, True, RECENT))
        # After a failure the batch may still be in flight, so that writer is never used again.
        self._idle.append(writer)
        return Ack(reply["snapshot"], reply["records"])

    def _take(self) -> _Writer:
        try:
            writer = self._idle.pop()
        except IndexError:
            return _Writer()
        # A forked child that kept its parent's id would have its batches skipped as repeats.
        return writer if writer.process == os.getpid() else _Writer()
