"""Shows what a job has printed, and hands what it has logged to this process's handlers."""

import json
import logging
import re
from typing import Any

from .packing.support.messages import LOG_MARK

_RECORD = re.compile(re.escape(LOG_MARK) + r'(\[".*\}\])\n')
_CUT_RECORD = re.compile(re.escape(LOG_MARK) + r".*\n(?=\[the rest .*\]\n\Z)")


def show_printed(printed: str) -> None:
    for number, part in enumerate(_RECORD.split(_CUT_RECORD.sub("", printed))):
        if number % 2 == 0:
            print(part, end="")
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
