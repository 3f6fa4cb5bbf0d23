"""Shows what a job has printed, and hands what it has logged to this process's handlers."""

import json
import logging
import re
import threading
from typing import Any

from .packing.support.messages import LOG_MARK

_RECORD = re.compile(re.escape(LOG_MARK) + r'(\[".*\}\])\n')
_CUT_RECORD = re.compile(re.escape(LOG_MARK) + r".*\n(?=\[the rest .*\]\n\Z)")
_STARTED_AGAIN = "[the job started again, and those lines do not count]"


class Printed:
    """Shows each line once, however often it arrives. Thread-safe."""

    def __init__(self) -> None:
        self._shown: list[str] = []
        self._lock = threading.Lock()

    def show(self, printed: str, is_all: bool = False) -> None:
        """`printed` is from the job's start."""
        lines = re.findall(r".*\n|.+", _CUT_RECORD.sub("", printed))
        with self._lock:
            # Each run's records have times of their own.
            shown, new = self._shown, [_RECORD.sub(LOG_MARK, line) for line in lines]
            if new[: len(shown)] != (shown if is_all else shown[: len(new)]):
                print(_STARTED_AGAIN)
                shown.clear()
            rest = "".join(lines[len(shown) :])
            shown += new[len(shown) :]
            if rest:
                _show(rest)


def _show(printed: str) -> None:
    for number, part in enumerate(_RECORD.split(printed)):
        if number % 2 == 0:
            print(part, end="", flush=True)
            continue
        try:
            logger, fields = json.loads(part)
        except ValueError:  # The job has printed the mark itself.
            print(LOG_MARK + part)
        else:
            _handle(logging.getLogger(logger), fields)


def _handle(logger: logging.Logger, fields: dict[str, Any]) -> None:
    """The job has followed the tree of loggers, so only this one's handlers are left to ask."""
    record = logging.makeLogRecord(fields)
    if not logger.handlers:  # Another process has picked the job up.
        print(logging.Formatter().format(record))
    elif logging.getLogger(record.name).filter(record):
        for handler in logger.handlers:
            if record.levelno >= handler.level:
                handler.handle(record)
