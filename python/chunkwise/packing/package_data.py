"""Tells a package's constants from its state, and finds the constants that were changed here.

A constant is what a module or a class sets to a literal, and what no function of its package
changes, but for a setter. Other data may differ between machines, or with use.
Parsing a whole package takes seconds, so a pattern finds the literals. A fresh interpreter has the
last word on any that differs, since importing may change one too.
"""

import ast
import contextlib
import enum
import functools
import re
import subprocess
import sys
import warnings
from collections.abc import Iterator
from pathlib import Path
from types import ModuleType
from typing import Any

from .package_edits import sources_of

_STATEMENT = re.compile(
    r"\n(?:(?:class|def) (\w+)|( {4}|)(\w+)(?:: [^=\n]+)? = "
    r"((?:[-\d'\"\[({]|True|False).*(?:\n\2[ )\]}].*)*))"
)
_FUNCTION = re.compile(r"\n( *)def .*(?:\n+\1[ )].*)*")
_CHANGERS = (
    "add append clear discard extend insert pop popitem remove setdefault sort update".split()
)
_DATA = bool, int, float, complex, str, bytes, tuple, list, set, dict
_IN_FRESH = """
import ast, importlib, sys
path, module, kind, name, literal = ast.literal_eval(sys.stdin.read())
sys.path[:] = path
owner = importlib.import_module(module)
value, literal = vars(vars(owner)[kind] if kind else owner)[name], ast.literal_eval(literal)
is_kept = literal.items() <= value.items() if type(literal) is dict else literal == value
sys.exit(not (type(value) is type(literal) and is_kept))
"""


def _text_of(file: str) -> str:
    try:
        return "\n" + Path(file).read_text("utf-8", "replace") if file.endswith(".py") else ""
    except OSError:
        return ""


@functools.cache
def _literals(file: str) -> dict[tuple[str, str], tuple[Any, str]]:
    """By class and name, each with its text."""
    found, kind = {}, ""
    with warnings.catch_warnings(action="ignore"):
        for opened, indent, name, text in _STATEMENT.findall(_text_of(file)):
            kind = opened or kind
            is_to_fill = any(empty in text for empty in ("[]", "{}", "set()"))
            if name and not name.startswith("__") and (kind or not indent) and not is_to_fill:
                with contextlib.suppress(SyntaxError, TypeError, ValueError):
                    found[kind if indent else "", name] = ast.literal_eval(text), text
    return found


def _own_work(function: ast.FunctionDef) -> Iterator[ast.AST]:
    """Its nodes, without those in which a setter stores what its caller has given."""
    is_setter = re.match("(set|config|use|enable)", function.name)
    given = {n.arg for n in ast.walk(function.args) if is_setter and isinstance(n, ast.arg)}
    nodes: list[ast.AST] = [function]
    for node in nodes:  # It grows meanwhile.
        stores = isinstance(node, ast.Assign | ast.Expr) and given - {"self", "cls"}
        if stores and any(getattr(n, "id", "") in stores for n in ast.walk(vars(node)["value"])):
            continue
        yield node
        nodes += ast.iter_child_nodes(node)


def _changed_in(function: ast.FunctionDef) -> Iterator[str]:
    declared = {name for n in ast.walk(function) if isinstance(n, ast.Global) for name in n.names}
    for node in _own_work(function):
        match node:
            case ast.Name(name, ast.Store() | ast.Del()) if name in declared:
                yield name
            case ast.alias(name, other) if (other or name) in declared:
                yield other or name
            case ast.Attribute(_, name, ast.Store() | ast.Del()):
                yield name
            case ast.Subscript(owner, _, ast.Store() | ast.Del()) | ast.Attribute(owner):
                while isinstance(owner, ast.Subscript):
                    owner = owner.value
                if isinstance(node, ast.Subscript) or node.attr in _CHANGERS:
                    yield getattr(owner, "id", getattr(owner, "attr", ""))


@functools.cache
def _changed_by_functions(file: str) -> set[str]:
    with contextlib.suppress(SyntaxError), warnings.catch_warnings(action="ignore"):
        nodes = ast.walk(ast.parse(_text_of(file)))
        return {name for n in nodes if isinstance(n, ast.FunctionDef) for name in _changed_in(n)}
    return set()


@functools.lru_cache(maxsize=1 << 16)
def _changes(file: str, name: str) -> bool:
    name = re.sub(r"^_[^_]\w*?(?=__)", "", name)  # As its class spells a private one.
    return name in _text_of(file) and name in _changed_by_functions(file)


def is_state(module: ModuleType, name: str, value: Any) -> bool:
    """Whether it is data that the module changes by itself. Compiled code does not tell."""
    if type(value) not in _DATA:
        return False
    file = str(vars(module).get("__file__"))
    return _changes(file, name) if file.endswith(".py") else name.startswith("_")


def _holds(value: Any, literal: Any) -> bool:
    """A dict may have more entries, as a registry does."""
    if type(value) is not type(literal):
        return False
    with contextlib.suppress(TypeError, ValueError):  # It holds an array, say.
        return bool(literal.items() <= value.items() if type(value) is dict else literal == value)
    return False


def _is_set_again(file: str, kind: str, name: str) -> bool:
    """This spares a fresh interpreter where the module plainly does it as it is imported."""
    text = _FUNCTION.sub("", _text_of(file))
    text = text.partition(f"\nclass {kind}")[2].partition("\nclass ")[0] if kind else text
    assigned, called = r"(?:: [^=\n]+)? \S?= ", rf"\.(?:{'|'.join(_CHANGERS)})\("
    return len(re.findall(rf"\n *{name}(?:{assigned}|{called})", text)) > 1


@functools.cache
def _is_constant(module: str, kind: str, name: str, literal: str) -> bool:
    if _is_set_again(str(sys.modules[module].__file__), kind, name):
        return False
    files = str(sys.modules[module].__file__), *sources_of(module.partition(".")[0]).values()
    if any(_changes(file, name) for file in files):
        return False
    question = ascii((list(map(str, sys.path)), module, kind, name, literal)).encode()
    command = [sys.executable, "-I", "-c", _IN_FRESH]
    return subprocess.run(command, input=question, capture_output=True).returncode == 0


def changed_constants(
    module: ModuleType, scopes: dict[str, dict[str, Any]]
) -> Iterator[tuple[str, str, str, Any]]:
    """The module, class, name and value of each. `scopes` are its own and its classes'."""
    for (kind, name), (literal, text) in _literals(str(vars(module).get("__file__"))).items():
        value = scopes.get(kind, {}).get(name, literal)
        is_kept = _holds(value, literal) or issubclass(type(value), enum.Enum)
        if not is_kept and _is_constant(module.__name__, kind, name, text):
            top = sys.modules[module.__name__.partition(".")[0]]
            home = top if vars(top).get(kind or name, top) is vars(module)[kind or name] else module
            yield home.__name__, kind, name, value
