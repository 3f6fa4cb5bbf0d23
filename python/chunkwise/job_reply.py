"""The response to a job: progress, printed lines, the parts of a large value, and the report."""

import http.client
import io
import json
from collections.abc import Callable, Mapping
from typing import Any


class JobReply(io.RawIOBase):
    """Reads as one attempt's parts, so that a value is rebuilt while the rest is on its way."""

    def __init__(
        self,
        response: http.client.HTTPResponse,
        show: Callable[[Mapping[str, Any]], None],
        show_printed: Callable[[str], None],
    ) -> None:
        self._response = response
        self._show = show
        self._show_printed = show_printed
        self._printed = ""
        self._part = io.BytesIO()
        self._begins_attempt = False  # The part is the first of a new attempt's, and not yet due.
        self._broken: Exception | None = None
        self.report: dict[str, Any] = {}

    def next_attempt(self) -> bool:
        """Skips what is left of the current parts. False once the report has come."""
        while not self._begins_attempt and not self.report:
            self._receive()
        is_new, self._begins_attempt = self._begins_attempt, False
        return is_new

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while not self._begins_attempt and not self.report:
            if count := self._part.readinto(buffer):
                return count
            self._receive()
        return 0

    def _receive(self) -> None:
        if self._broken is not None:  # Whoever was reading the parts may have caught it.
            raise self._broken
        try:
            line = self._response.readline()
            if not line.endswith(b"\n"):
                raise http.client.IncompleteRead(line)
            message = json.loads(line)
            if part := message.get("part"):
                self._part = io.BytesIO(self._response.read(part["bytes"]))
                self._begins_attempt = part["first"]
        except Exception as error:
            self._broken = error
            raise
        if "progress" in message:
            self._show(message["progress"])
        elif "output" in message:
            self._printed += message["output"]
            self._show_printed(self._printed)
        else:
            self.report = message
