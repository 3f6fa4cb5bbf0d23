"""The settings of the client's whole process, which no module's globals lead to."""

import copyreg
import decimal
import functools
import sys
from collections.abc import Iterable
from typing import Any

from ..errors import Refused
from . import messages, text_settings
from .lookups import words_of
from .packer import Packer
from .values import Global, import_expression, is_standard

_PLAIN = int, float, str, bytes, list, tuple, dict, set, frozenset
_CONTEXT = "prec", "rounding", "Emin", "Emax", "capitals", "clamp"
_DEFAULT_CONTEXT = dict(
    zip(_CONTEXT, [28, "ROUND_HALF_EVEN", -999999, 999999, 1, 0]),
    traps=["DivisionByZero", "InvalidOperation", "Overflow"],
    flags=[],
)
_DIALECTS = "excel", "excel-tab", "unix"
_DIALECT = (
    "delimiter doublequote escapechar lineterminator quotechar quoting skipinitialspace strict"
).split()
_COPIES = {"copy", "deepcopy", "pickle", "dumps", "asdict", "astuple"}


def _described(context: decimal.Context) -> dict[str, Any]:
    described = {name: getattr(context, name) for name in _CONTEXT}
    for name in "traps", "flags":
        described[name] = sorted(s.__name__ for s, on in getattr(context, name).items() if on)
    return described


def settings() -> dict[str, Any]:
    return {"decimal": _described(decimal.getcontext()), "recursion_limit": sys.getrecursionlimit()}


def send_settings(packer: Packer, words: frozenset[str]) -> None:
    """Those that C code keeps. They are calls in the job's source, where its guards see them."""
    messages.send_warning_filters(packer)
    messages.send_loggers(packer, words)
    if (digits := sys.get_int_max_str_digits()) != sys.int_info.default_max_str_digits:
        packer.call("__import__('sys').set_int_max_str_digits", digits, user="the job")
    if (csv := sys.modules.get("_csv")) and any(
        p.module in ("csv", "_csv") for p in packer.standard
    ):
        module = import_expression("csv")
        calls = [f"field_size_limit({csv.field_size_limit()})"]
        for name in csv.list_dialects():
            options = {option: getattr(csv.get_dialect(name), option) for option in _DIALECT}
            calls.append(f"register_dialect({name!r}, **{options!r})")
        calls += [f"unregister_dialect({n!r})" for n in _DIALECTS if n not in csv.list_dialects()]
        for call in calls:
            packer.units.add_statement(packer.home, f"{module}.{call}")
    for _, kind in packer.definitions if words & _COPIES else ():
        if kind in copyreg.dispatch_table:
            raise Refused(f"copyreg.pickle({kind.__name__}) cannot be sent; give it a __reduce__")


def refuse_other_settings(packer: Packer, values: str) -> None:
    """Those that the job may depend on, and that workers could not follow."""
    words = words_of(packer).union(*((place.module, place.name) for place in packer.standard))
    text_settings.refuse_locale(packer, words)
    text_settings.refuse_codecs(packer, words, values)
    for _, cached in packer.definitions if packer.values.context else ():
        if isinstance(cached, functools._lru_cache_wrapper):  # The cluster might not keep it.
            raise Refused(
                f"{cached.__wrapped__.__name__}'s cache cannot be sent with a variable for the "
                "current Decimal context; call getcontext() in the job"
            )
    if not words.isdisjoint(("Context", "DefaultContext")):
        if _described(decimal.DefaultContext) != _DEFAULT_CONTEXT:
            raise Refused("decimal.DefaultContext has been changed, which cannot be sent")


def data_of(used: Iterable[Global]) -> list[tuple[Global, Any]]:
    """The plain values that the job names, which the cluster compares with its own library's."""
    data = []
    for place in used:
        names = getattr(sys.modules.get(place.module), "__dict__", {})
        if is_standard(place.module) and type(names.get(place.name)) in _PLAIN:
            data.append((place, names[place.name]))
    return data
