"""The state of the client's standard library: settings are sent, and patches are refused."""

import ast
import collections
import contextlib
import decimal
import functools
import inspect
import locale
import re
import sys
import warnings
from collections.abc import Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any

from ..errors import Refused
from .values import Global, is_standard, standard_global

_IMMUTABLE_TYPE = 1 << 8
_MOCK = "a mock"
_CONTEXT = "prec", "rounding", "Emin", "Emax", "capitals", "clamp"
_DEFAULT_CONTEXT = [28, "ROUND_HALF_EVEN", -999999, 999999, 1, 0]
# These hold hooks and streams, which every shell replaces, and which a job cannot use.
_OF_THE_PROCESS = {
    "sys",
    "os",
    "warnings",
    "logging",
    "linecache",
    "traceback",
    "threading",
}
_FOLLOW_LOCALE = {
    locale.LC_TIME: {"strftime", "strptime", "calendar", "month_name", "day_name"},
    locale.LC_NUMERIC: {"locale", "atof", "atoi", "format_string", "localeconv"},
    locale.LC_MONETARY: {"locale", "currency"},
    locale.LC_COLLATE: {"strxfrm", "strcoll"},
}
_FOLLOW_LOG_LEVEL = {"isEnabledFor", "getEffectiveLevel"}
_FOLLOW_WEEK = {
    "monthcalendar",
    "firstweekday",
    "weekheader",
    "prmonth",
    "prcal",
    "calendar",
}


def settings() -> dict[str, Any]:
    context = decimal.getcontext()
    described = {name: getattr(context, name) for name in _CONTEXT}
    for name in "traps", "flags":
        described[name] = [signal.__name__ for signal, on in getattr(context, name).items() if on]
    return {"decimal": described, "recursion_limit": sys.getrecursionlimit()}


def refuse_other_settings(words: frozenset[str], text: str) -> None:
    """Those that the job may depend on, and that workers could not follow."""
    for category, users in _FOLLOW_LOCALE.items():
        chosen = locale.setlocale(category)
        formats = ":n}" in text or ("%" in text and category == locale.LC_TIME)
        if chosen.partition(".")[0] not in ("C", "POSIX") and (words & users or formats):
            raise Refused(f"locale.setlocale has chosen {chosen}, and the cluster has only C")
    if (calendar := sys.modules.get("calendar")) and words & _FOLLOW_WEEK:
        if is_standard("calendar") and calendar.firstweekday() != 0:
            raise Refused("calendar.setfirstweekday cannot be sent; use a calendar.Calendar")
    if (csv := sys.modules.get("csv")) and is_standard("csv") and "register_dialect" not in words:
        for name in words.intersection(csv.list_dialects()) - {"excel", "unix"}:
            raise Refused(f"the csv dialect {name} cannot be sent; register it in the job")
    if "warn" in words and "catch_warnings" not in words:
        if any(action == "error" for action, *_ in warnings.filters):
            raise Refused(
                "warnings are errors here, which cannot be sent; use catch_warnings in the job"
            )
    logging = sys.modules.get("logging")
    if logging and is_standard("logging") and words & _FOLLOW_LOG_LEVEL:
        loggers = [logging.root, *logging.root.manager.loggerDict.values()]
        levels = {getattr(logger, "level", 0) for logger in loggers}
        if logging.root.manager.disable or levels - {0} != {logging.WARNING}:
            raise Refused("the levels of loggers cannot be sent; pass the level as a parameter")
    if not words.isdisjoint(("Context", "DefaultContext")):
        if [getattr(decimal.DefaultContext, name) for name in _CONTEXT] != _DEFAULT_CONTEXT:
            raise Refused("decimal.DefaultContext has been changed, which cannot be sent")


def data_and_aliases(
    used: Iterable[Global],
) -> tuple[list[tuple[Global, Any]], list[list[str]]]:
    """What the cluster can compare with its own library. Refuses what is plainly a patch."""
    data, aliases = [], []
    modules = set()
    for place in used:
        module = sys.modules.get(place.module)
        if module is None or not is_standard(place.module):
            continue
        modules.add(place.module)
        if place.name not in vars(module) or place.name.startswith("std"):
            continue
        value = vars(module)[place.name]
        if type(value) in (int, float, str, bytes, list, tuple, dict, set, frozenset):
            data.append((place, value))
        elif not is_standard(_origin(value)):
            raise _patched(f"{place.module}.{place.name}")
        elif (home := standard_global(value)) and home.name != place.name:
            aliases.append([place.module, place.name, home.module, home.name])
    for name in modules - _OF_THE_PROCESS:
        for title, names in _namespaces(sys.modules[name]):
            _refuse_patches(title, names)
        for title, names, member, written in _constants(sys.modules[name]):
            if (
                type(names.get(member)) in (int, float, str, list, tuple)
                and names[member] != written
            ):
                raise _patched(f"{title}.{member}")
    return data, aliases


def _origin(value: Any) -> str:
    """The module whose code it runs."""
    while isinstance(value, functools.partial | classmethod | staticmethod | property):
        value = next(getattr(value, n) for n in ("func", "__func__", "fget") if hasattr(value, n))
    if isinstance(value, functools._lru_cache_wrapper):
        value = value.__wrapped__
    if isinstance(value, FunctionType):
        name = value.__globals__.get("__name__", "")
        return "collections" if name.startswith("namedtuple_") else str(name)
    if isinstance(value, ModuleType):
        return value.__name__
    module = (value if isinstance(value, type) else type(value)).__module__
    return _MOCK if module == "unittest.mock" else str(module)


@functools.lru_cache(maxsize=None)
def _namespaces(module: ModuleType) -> list[tuple[str, Any]]:
    """Its own, its classes', and those of the modules that it calls into."""
    found: list[tuple[str, Any]] = [(module.__name__, vars(module))]
    for name, value in list(vars(module).items()):
        if isinstance(value, type) and not value.__flags__ & _IMMUTABLE_TYPE:
            if module.__name__ != "builtins" and is_standard(value.__module__):
                found.append((f"{module.__name__}.{name}", vars(value)))
        elif isinstance(value, ModuleType) and value.__name__ not in _OF_THE_PROCESS:
            found += [(value.__name__, vars(value))] if is_standard(value.__name__) else []
    return found


@functools.lru_cache(maxsize=None)
def _constants(module: ModuleType) -> list[tuple[str, Any, str, Any]]:
    """The public constants that its source spells out on one line, and never assigns again. The
    cluster's may differ by version, so they are no measure. Parsing it all would be slow.
    """
    try:
        text = inspect.getsource(module)
    except (OSError, TypeError):  # It is written in C.
        return []
    text = re.sub(r'(?s)""".*?"""', "...", text)
    assigned = collections.Counter(re.findall(r"\b(\w+) (?:[-+|]?=) ", text))
    found, owner = [], None
    for line in text.split("\n"):
        if line[:1].isalpha():
            header = re.match(r"class (\w+)", line)
            owner = vars(module).get(header[1]) if header else None
        match = re.fullmatch(r"(    )?([a-zA-Z]\w*) = ([-\d'\"\[(].*)", line)
        if match and assigned[match[2]] == 1 and (not match[1] or isinstance(owner, type)):
            title = f"{module.__name__}.{getattr(owner, '__name__', '')}".rstrip(".")
            with contextlib.suppress(SyntaxError, ValueError):
                if written := ast.literal_eval(match[3]):  # An empty list is there to be filled.
                    found.append((title, vars(owner or module), match[2], written))
    return found


_unpatched: dict[str, tuple[list[int], list[Any]]] = {}  # Members that have been looked at.


def _refuse_patches(title: str, names: Any) -> None:
    members = list(names.values())
    identities = list(map(id, members))
    if _unpatched.get(title, (None,))[0] != identities:
        if name := next(_patches(title, names), None):
            raise _patched(f"{title}.{name}")
        _unpatched[title] = identities, members


def _patches(title: str, names: Any) -> Iterator[str]:
    """Installed packages patch the library for their own ends, as IPython does."""
    for name, value in list(names.items()):
        is_behaviour = callable(value) or hasattr(type(value), "__get__")
        # A changed builtin is sent like a global.
        if title != "builtins" and is_behaviour and _is_analysts(_origin(value)):
            yield name


def _is_analysts(origin: str) -> bool:
    module = sys.modules.get(origin)
    if origin in ("__main__", _MOCK):
        return True
    if module is None or origin.startswith("_") or is_standard(origin):
        return False
    return "-packages" not in (getattr(module, "__file__", None) or "")


def _patched(name: str) -> Refused:
    return Refused(
        f"{name} has been replaced here, and the cluster has the standard one; undo that, or have "
        "the job call your own version by another name"
    )
