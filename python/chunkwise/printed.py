"""Shows what a job has printed, and hands what it has logged to this process's handlers."""

import base64
import contextlib
import io
import json
import logging
import re
import threading
from typing import Any

from .local_definitions import LeftBehind
from .packing.support.messages import LOG_MARK, LOGGERS
from .results import Definitions, load_value

_RECORD = re.compile(re.escape(LOG_MARK) + r'(\[".*\}\])\n')
_CUT = "[the rest of what the job printed was dropped]\n"
_CUT_RECORD = re.compile(re.escape(LOG_MARK) + rf".*\n(?={re.escape(_CUT)}\Z)")
_STARTED_AGAIN = "[the job started again, and those lines do not count]"
_DROPPED = "the job passed its limit on what it prints and logs, so any later records were dropped"


class _FieldAsText(LeftBehind):
    """A record's field that could not come back. A format can still show it."""

    def __init__(self, name: str, text: str, shown: str) -> None:
        super().__init__(f"the field {name!r} of a log record")
        self._text, self._shown = text, shown

    def __str__(self) -> str:
        return self._text

    def __format__(self, spec: str) -> str:
        return format(self._text, spec)

    def __repr__(self) -> str:
        return self._shown


class Printed:
    """Shows each line once, however often it arrives. Thread-safe."""

    def __init__(self, definitions: Definitions = {}) -> None:
        self._definitions = definitions
        self._loggers = set(definitions.get(LOGGERS, ()))
        self._shown: list[str] = []
        self._lock = threading.Lock()

    def show(self, printed: str, is_all: bool = False) -> None:
        """`printed` is from the job's start. After an error, the next call begins at that line."""
        lines = re.findall(r".*\n|.+", _CUT_RECORD.sub("", printed))
        with self._lock:
            # Each run's records have times of their own.
            shown, new = self._shown, [_RECORD.sub(LOG_MARK, line) for line in lines]
            if new[: len(shown)] != (shown if is_all else shown[: len(new)]):
                print(_STARTED_AGAIN)
                shown.clear()
            for place in range(len(shown), len(lines)):
                self._show_line(lines[place])
                shown.append(new[place])
                if place == len(lines) - 1:
                    print(end="", flush=True)
                    if lines[place].endswith(_CUT):
                        self._tell_of_dropped()

    def _show_line(self, line: str) -> None:
        text, *record = _RECORD.split(line)
        print(text, end="")
        if not record:
            return
        try:
            name, fields = json.loads(record[0])
        except ValueError:  # The job has printed the mark itself.
            return print(LOG_MARK + record[0])
        print(end="", flush=True)  # A handler may write to the same terminal.
        self._loggers.add(name)
        _handle(logging.getLogger(name), {n: self._field(n, each) for n, each in fields.items()})

    def _field(self, name: str, sent: Any) -> Any:
        if type(sent) is not list:
            return sent
        with contextlib.suppress(Exception):
            return load_value(io.BytesIO(base64.b64decode(sent[0])), self._definitions)
        return _FieldAsText(name, *sent[1:]) if len(sent) == 3 else sent

    def _tell_of_dropped(self) -> None:
        """Whatever a handler's level, as the records that it wanted may be among them."""
        fields = {"name": "chunkwise", "msg": _DROPPED}
        record = logging.makeLogRecord(fields | {"levelno": logging.ERROR, "levelname": "ERROR"})
        loggers = map(logging.getLogger, sorted(self._loggers))
        for handler in dict.fromkeys(each for logger in loggers for each in logger.handlers):
            handler.handle(record)


def _handle(logger: logging.Logger, fields: dict[str, Any]) -> None:
    """The job has followed the tree of loggers, so only this one's handlers are left to ask."""
    record = logging.makeLogRecord(fields)
    if not logger.handlers:  # Another process has picked the job up.
        print(logging.Formatter().format(record))
    elif logging.getLogger(record.name).filter(record):
        for handler in logger.handlers:
            if record.levelno >= handler.level:
                handler.handle(record)
