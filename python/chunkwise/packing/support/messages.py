"""What a job says through `logging` and `traceback` is what it would say in the client."""

import contextlib
import functools
import json
import sys
from typing import Any

LOG_MARK = "\x1elog "  # In what a job prints, a record for the client's handlers follows this.
LOGGERS = "<loggers>", ""  # Among a job's definitions, the names of those that have handlers.
_AS_JSON = type(None), bool, float, int, str  # Any other field is its pickle, str and repr.
# The client fills these in, or has their text.
_NOT_RELAYED = """args asctime exc_info message process processName relativeCreated taskName thread
    threadName""".split()

# By filename and number, the job's lines as the analyst wrote them (driver/guard/source_lines.h).
written_lines: dict[str, dict[str, str]] = {}


def set_loggers(
    settings: dict[str, tuple[int, bool, bool]], handlers: dict[str, int], disabled_up_to: int
) -> None:
    """`handlers` has, for each logger with handlers in the client, the least level of those."""
    logging = __import__("logging")
    for name, state in settings.items():
        logger = logging.getLogger(name)
        logger.level, logger.propagate, logger.disabled = state
    for name, level in handlers.items():
        relay = logging.StreamHandler(sys.stderr)
        relay.level, relay.format = level, functools.partial(_relayed, name)
        logging.getLogger(name).addHandler(relay)
    logging.disable(disabled_up_to)  # This also forgets which levels were enabled.


def _relayed(logger: str, record: Any) -> str:
    fields = {name: getattr(record, name) for name in vars(record) if name not in _NOT_RELAYED}
    fields["msg"] = record.getMessage()
    if record.exc_info and not record.exc_text:
        fields["exc_text"] = sys.modules["logging"].Formatter().formatException(record.exc_info)
    if type(record.msg) is dict and not record.args:  # A handler may write its entries.
        fields["msg"] = record.msg
    others = {name: value for name, value in fields.items() if type(value) not in _AS_JSON}
    for name, value in others.items():
        fields[name] = [_pickled_field(value), str(value), repr(value)]
    return LOG_MARK + json.dumps([logger, fields], separators=(",", ":"))


def _pickled_field(value: Any) -> str:
    """Empty if it has no pickle."""
    with contextlib.suppress(Exception):
        return str(__import__("base64").b64encode(__import__("pickle").dumps(value)).decode())
    return ""


def written_column(sent: bytes, written: bytes, column: int, is_end: bool) -> int:
    """Where a place in a line that the client has edited was before that."""
    matcher = __import__("difflib").SequenceMatcher(None, sent, written, autojunk=False)
    for kind, start, end, written_start, written_end in matcher.get_opcodes():
        if start <= column - is_end < end:
            if kind == "equal":
                return int(written_start + column - start)
            return int(written_end if is_end else written_start)
    return column
