"""The filters of `warnings` and the tree of loggers, which every shell and package adds to, and
the lines that their messages quote."""

import linecache
import re
import sys
import warnings
from collections.abc import Iterator
from typing import Any

from ..errors import Refused
from .packages import is_installed, package_of
from .packer import Packer
from .values import SUPPORT, import_expression, is_analysts, is_standard

_SEE_HANDLERS = {"handlers", "hasHandlers", "basicConfig", "getHandlerByName", "getHandlerNames"}
_SEE_FILTERS = {"addHandler", "filters", "basicConfig"}


def _uses(packer: Packer, module: str) -> bool:
    return any(place.module.lstrip("_").partition(".")[0] == module for place in packer.standard)


def _pattern(matcher: Any) -> str:
    if isinstance(matcher, str):  # Python's own filters match the whole text.
        return re.escape(matcher) + r"\Z"
    return str(matcher.pattern) if matcher else ""


def send_warning_filters(packer: Packer) -> None:
    """A job can record warnings, and any part of the library may give one that is an error.
    Packages give many."""
    sent = {id(definition) for _, definition in packer.definitions}
    given: Any = warnings.filters
    sent.update(id(f[2]) for f in given if package_of(f[2].__module__) in packer.packages)
    filters = [f for f in given if is_standard(f[2].__module__) or id(f[2]) in sent]
    uses = _uses(packer, "warnings")
    if uses and is_analysts(warnings.showwarning):
        raise Refused("warnings.showwarning has been replaced here, which cannot be sent")
    if not uses and not packer.packages and all(action != "error" for action, *_ in filters):
        return
    module = import_expression("warnings")
    packer.units.add_statement(packer.home, f"{module}.resetwarnings()")
    for action, message, category, origin, line in reversed(filters):
        action = "always" if action == "all" else action
        arguments = action, _pattern(message), category, _pattern(origin), line
        packer.call(f"{module}.filterwarnings", *arguments, user="warnings.filters")


def send_loggers(packer: Packer, words: frozenset[str]) -> None:
    """Handlers stay here and get the records afterwards, so the job is refused if it could tell."""
    if not _uses(packer, "logging"):
        return
    logging = sys.modules["logging"]
    manager = logging.root.manager
    named = [each for each in manager.loggerDict.values() if isinstance(each, logging.Logger)]
    settings, handlers = {}, {}
    for logger in logging.root, *named:
        for part in _obstacles(packer, words, logger):
            raise Refused(
                f"the logger '{logger.name}' has a {type(part).__qualname__}, which cannot be "
                "sent; have the job set up its own logging"
            )
        usual = logging.WARNING if logger is logging.root else logging.NOTSET, True, False
        if (state := (logger.level, logger.propagate, logger.disabled)) != usual:
            settings[logger.name] = state
        if logger.handlers:
            levels = [h.level for h in logger.handlers if type(h) is not logging.NullHandler]
            handlers[logger.name] = min(levels, default=sys.maxsize)
    if "loggerDict" in words:
        raise Refused("logging's loggerDict cannot be sent; name the loggers that the job needs")
    packer.loggers = [*handlers]
    if settings or handlers or manager.disable:
        packer.call(f"{SUPPORT}.set_loggers", settings, handlers, manager.disable, user="logging")


def written_lines(packer: Packer) -> dict[str, dict[int, str]]:
    """Those of the sent definitions, as a traceback here would show them, if the job makes one."""
    found: dict[str, dict[int, str]] = {}
    if any(_uses(packer, module) for module in ("logging", "traceback", "warnings")):
        for snippet, _, _ in packer.sent:
            lines = found.setdefault(snippet.filename, {})
            for number, sent in enumerate(snippet.text.split("\n"), snippet.first_line):
                written = linecache.getline(snippet.filename, number)
                if sent or written.isspace():
                    lines[number] = written
    return found


def _obstacles(packer: Packer, words: frozenset[str], logger: Any) -> Iterator[Any]:
    is_ours = logger.name == "root" or not is_installed(logger.name.partition(".")[0])
    for handler in logger.handlers:
        held = [handler, *vars(handler).values()]
        is_shared = any(packer.values.is_changeable_and_sent(each) for each in held)
        if is_analysts(handler) or is_shared or (is_ours and words & _SEE_HANDLERS):
            yield handler
        yield from filter(is_analysts, handler.filters)
    for each in logger.filters:
        if is_analysts(each) or (is_ours and words & _SEE_FILTERS):
            yield each
