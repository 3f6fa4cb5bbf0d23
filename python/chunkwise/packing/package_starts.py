"""What a package's data seems to start as, from its source. package_data.py confirms it.

Parsing a whole package takes seconds, so a pattern finds the assignments.
"""

import ast
import contextlib
import datetime
import decimal
import fractions
import functools
import inspect
import re
import warnings
from pathlib import Path
from types import ModuleType, SimpleNamespace
from typing import Any

_STATEMENT = re.compile(
    r"\n(?:(?:class|def) (\w+)|( {4}|)(\w+)(?:: [^=\n]+)? = (.*(?:\n\2[ )\]}].*)*))"
)
_MADE = datetime.date, datetime.timedelta, decimal.Decimal, fractions.Fraction
_ATOMS = type(None), bool, int, float, complex, str, bytes, re.Pattern, *_MADE
_PURE = {id(each) for each in (dict, float, frozenset, list, set, tuple, re.compile, *_MADE)}
_SYNTAX = (
    "Add BinOp Constant Dict Div List Load Mult Pow Set Sub Tuple USub UnaryOp keyword".split()
)


def text_of(file: str) -> str:
    try:
        return "\n" + Path(file).read_text("utf-8", "replace") if file.endswith(".py") else ""
    except OSError:
        return ""


def is_plain(value: Any, depth: int = 8) -> bool:
    if depth and type(value) in (dict, frozenset, list, set, tuple):
        parts = value.items() if type(value) is dict else value
        return all(is_plain(part, depth - 1) for part in list(parts))
    return type(value) in _ATOMS


def _meaning(path: str, module: ModuleType) -> Any:
    found: Any = module
    for name in path.split("."):
        found = vars(found).get(name) if type(found) is ModuleType else None
    return vars(module).get("__builtins__", {}).get(path) if found is None else found


def _value_of(node: Any, module: ModuleType) -> Any:
    """Raises ValueError if it could differ between machines, or have an effect."""
    parts = [node]
    for part in parts:  # It grows meanwhile.
        if isinstance(part, ast.Call) and id(_meaning(ast.unparse(part.func), module)) in _PURE:
            parts += [*part.args, *part.keywords]
        elif type(part).__name__ in _SYNTAX:
            parts += ast.iter_child_nodes(part)
        else:
            raise ValueError("it is no constant")
    return eval(compile(ast.Expression(node), "", "eval"), vars(module))


def _attributes(kind: Any, call: Any, module: ModuleType) -> dict[str, Any]:
    """Of a namespace, or of an object whose class is in this module and stores them as they are."""
    arguments = [_value_of(each, module) for each in call.args]
    named = {each.arg: _value_of(each.value, module) for each in call.keywords}
    if kind is SimpleNamespace:
        return named
    (given := inspect.signature(kind).bind(*arguments, **named)).apply_defaults()
    found = {name: value for name, value in vars(kind).items() if not name.startswith("__")}
    if hasattr(kind, "__dataclass_fields__"):
        return found | given.arguments
    body = text_of(str(module.__file__)).partition(f"\nclass {kind.__name__}")[2]
    body = body.partition("\nclass ")[0].partition(" def __init__(")[2].partition(" def ")[0]
    for name, text in re.findall(r"\n {8}self\.(\w+)(?:: [^=\n]+)? = (.*)", body):
        with contextlib.suppress(SyntaxError, ValueError):
            if len(re.findall(rf"\b{name} = ", body)) <= 1:
                node = ast.parse(text, mode="eval").body
                is_given = text in given.arguments
                found[name] = given.arguments[text] if is_given else _value_of(node, module)
    return found


@functools.cache
def starts_in(module: ModuleType) -> dict[tuple[str, str], Any]:
    """By the name of its class or object, if any, and its own."""
    found, kind = dict[tuple[str, str], Any](), ""
    statements = _STATEMENT.findall(text_of(str(vars(module).get("__file__"))))
    with warnings.catch_warnings(action="ignore"):
        for opened, indent, name, text in statements:
            kind = opened or kind
            is_placed = not indent or issubclass(type(vars(module).get(kind)), type)
            if not name or name.startswith("__") or not is_placed:
                continue
            maker = _meaning(text.partition("(")[0], module)
            is_own = issubclass(type(maker), type) and maker.__module__ == module.__name__
            with contextlib.suppress(Exception):  # It is no constant.
                if (is_own or maker is SimpleNamespace) and not indent:
                    members = _attributes(maker, ast.parse(text, mode="eval").body, module)
                    found |= {(name, n): value for n, value in members.items() if is_plain(value)}
                elif id(maker) in _PURE or re.match(r"\W|\d|[br]?['\"]|True|False|None", text):
                    node = ast.parse(text, mode="eval").body
                    found[kind if indent else "", name] = _value_of(node, module)
    return found
