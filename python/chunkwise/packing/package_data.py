"""Tells a package's constants from its state, and finds the constants that were changed here.

A constant starts alike everywhere (package_starts.py), and no function of its package changes it,
but for a setter. Other data may differ between machines, or with use. A fresh interpreter has the
last word on any that differs, since importing may change one too.
"""

import ast
import contextlib
import enum
import functools
import pickle
import re
import subprocess
import sys
import warnings
from collections.abc import Iterator
from types import ModuleType
from typing import Any

from .package_edits import sources_of
from .package_starts import is_plain, starts_in, text_of
from .support.members import state_of

_FUNCTION = re.compile(r"\n( *)def .*(?:\n+\1[ )].*)*")
_CHANGERS = (
    "add append clear discard extend insert pop popitem remove setdefault sort update".split()
)
_DATA = bool, int, float, complex, str, bytes, tuple, list, set, dict
_READERS = """all any copy count dict enumerate frozenset get index items join keys len list max min
    set sorted sum tuple values zip""".split()
_IN_FRESH = """
import importlib, pickle, sys
sys.path[:], module, kind, name, start, may_grow = pickle.load(sys.stdin.buffer)
owner = importlib.import_module(module)
value = getattr(vars(owner)[kind] if kind else owner, name)
is_kept = start.items() <= value.items() if may_grow and type(start) is dict else start == value
sys.exit(not (type(value) is type(start) and is_kept))
"""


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
            case ast.Attribute(ast.Name("self"), _, ast.Store()) if function.name == "__init__":
                pass  # That object is new.
            case ast.Attribute(_, name, ast.Store() | ast.Del()):
                yield name
            case ast.Subscript(owner, _, ast.Store() | ast.Del()) | ast.Attribute(owner):
                while isinstance(owner, ast.Subscript):
                    owner = owner.value
                if isinstance(node, ast.Subscript) or node.attr in _CHANGERS:
                    yield getattr(owner, "id", getattr(owner, "attr", ""))


def _only_sets(function: ast.FunctionDef) -> bool:
    """Whatever its name: it gives nothing, and stores only constants and its arguments."""
    given = {n.arg for n in ast.walk(function.args) if isinstance(n, ast.arg)} - {"self", "cls"}
    stored: list[ast.expr] = []
    for statement in (statements := list(function.body)):  # It grows meanwhile.
        match statement:
            case ast.Assign(_, value):
                stored.append(value)
            case ast.Expr(ast.Call(ast.Attribute(_, method), arguments)) if method in _CHANGERS:
                stored += arguments
            case ast.If(_, body, others):
                statements += body + others
            case ast.Global() | ast.Raise() | ast.Assert() | ast.Expr(ast.Constant()):
                pass
            case _:
                return False
    names = {n.id for each in stored for n in ast.walk(each) if isinstance(n, ast.Name)}
    return not function.name.startswith("_") and names <= given | {"bool", "float", "int", "str"}


@functools.lru_cache(maxsize=8)
def _tree_of(file: str) -> ast.AST:
    with contextlib.suppress(SyntaxError), warnings.catch_warnings(action="ignore"):
        return ast.parse(text_of(file))
    return ast.Pass()


@functools.cache
def _changed_by_functions(file: str) -> set[tuple[str, str]]:
    """Each name, with that of the function if it only sets."""
    functions = (n for n in ast.walk(_tree_of(file)) if isinstance(n, ast.FunctionDef))
    return {(name, f.name * _only_sets(f)) for f in functions for name in {*_changed_in(f)}}


def _as_spelt(name: str) -> str:
    return re.sub(r"^_[^_]\w*?(?=__)", "", name)  # A class's private one.


@functools.lru_cache(maxsize=1 << 16)
def _changers(file: str, name: str) -> set[str]:
    changes = _changed_by_functions(file) if (name := _as_spelt(name)) in text_of(file) else ()
    return {setter for changed, setter in changes if changed == name}


def _has_setter(file: str, name: str) -> bool:
    functions = (n for n in ast.iter_child_nodes(_tree_of(file)) if isinstance(n, ast.FunctionDef))
    return any(
        getattr(n, "id", "") == name for f in filter(_only_sets, functions) for n in ast.walk(f)
    )


def _only_reads(file: str, name: str) -> bool:
    """Whether, setters aside, nothing there could fill that container, under any name."""
    nodes = [_tree_of(file)] if (name := _as_spelt(name)) in text_of(file) else []
    read: list[ast.AST] = []
    for node in nodes:  # It grows meanwhile.
        match node:
            case ast.FunctionDef() if _only_sets(node):
                continue
            case ast.Name(word, ast.Load()) | ast.Attribute(_, word, ast.Load()) if word == name:
                if node not in read:
                    return False
            case ast.Attribute(ast.Subscript()) | ast.Subscript(ast.Subscript(), _, ast.Store()):
                if getattr(node, "attr", "") not in _READERS and name in ast.unparse(node):
                    return False
            case ast.Subscript(owner, _, ast.Load()) | ast.For(_, owner) | ast.If(owner):
                read.append(owner)
            case ast.comprehension(_, owner) | ast.UnaryOp(_, owner):
                read.append(owner)
            case ast.Attribute(owner, method) if method in _READERS:
                read.append(owner)
            case ast.Call(ast.Name(called) | ast.Attribute(_, called), given) if called in _READERS:
                read += given
            case ast.Compare() | ast.BinOp():
                read += ast.iter_child_nodes(node)
        nodes += ast.iter_child_nodes(node)
    return True


def is_state(module: ModuleType, name: str, value: Any) -> bool:
    """Whether it is data that the module changes by itself. Compiled code does not tell."""
    if type(value) not in _DATA:
        return False
    file = str(vars(module).get("__file__"))
    return bool(_changers(file, name)) if file.endswith(".py") else name.startswith("_")


def _holds(value: Any, start: Any, may_grow: bool) -> bool:
    if may_grow and start is None:
        return True
    if type(value) is not type(start):
        return False
    with contextlib.suppress(TypeError, ValueError):  # It holds an array, say.
        if may_grow and type(start) is dict:
            return all(key in value and _holds(value[key], v, True) for key, v in start.items())
        return bool(start == value or start != start or may_grow and start in ([], set()))
    return False


def _is_set_again(file: str, kind: str, name: str) -> bool:
    """This spares a fresh interpreter where the module plainly does it as it is imported."""
    text = _FUNCTION.sub("", text_of(file))
    text = text.partition(f"\nclass {kind}")[2].partition("\nclass ")[0] if kind else text
    assigned, called = r"(?:: [^=\n]+)? \S?= ", rf"\.(?:{'|'.join(_CHANGERS)})\("
    return len(re.findall(rf"\n *{name}(?:{assigned}|{called})", text)) > 1


@functools.cache
def is_left_alone(module: ModuleType, name: str, with_items: bool) -> bool:
    """Whether its package changes what has that name only in a setter that it never calls."""
    if with_items and not _only_reads(str(module.__file__), name):  # This spares the other files.
        return False
    files = str(module.__file__), *sources_of(module.__name__.partition(".")[0]).values()
    if any("" in _changers(file, name) for file in files):
        return False
    for setter in {setter for file in files for setter in _changers(file, name)}:
        if any(re.search(rf"(?<!def )\b{setter}\(", text_of(file)) for file in files):
            return False
    return not with_items or all(_only_reads(file, name) for file in files)


@functools.cache
def _is_constant(module: ModuleType, kind: str, name: str, has_grown: bool) -> bool:
    if _is_set_again(str(module.__file__), kind, name):
        return False
    if has_grown and name.startswith("_") and not _has_setter(str(module.__file__), name):
        return False
    start = starts_in(module)[kind, name]
    is_filled = has_grown and start is not None
    if not is_left_alone(module, name, is_filled):
        return False
    question = list(map(str, sys.path)), module.__name__, kind, name, start, not has_grown
    command = [sys.executable, "-I", "-c", _IN_FRESH]
    return not subprocess.run(command, input=pickle.dumps(question), capture_output=True).returncode


def changed_constants(
    module: ModuleType, scopes: dict[str, dict[str, Any]]
) -> Iterator[tuple[str, str, str, Any]]:
    """The module, owner, name and value of each. `scopes` are its own and its classes'."""
    for (kind, name), start in starts_in(module).items():
        owner = vars(module).get(kind)
        if kind not in scopes and not issubclass(type(owner), type):
            scopes = scopes | {kind: dict(state_of(owner))}
        value = scopes.get(kind, {}).get(name, start)
        if _holds(value, start, False) or issubclass(type(value), enum.Enum):
            continue
        # A registry, or what is made when it is first needed, mostly holds objects.
        has_grown = _holds(value, start, True) or bool(re.search(r"\[]|{}|set\(\)", repr(start)))
        if (not has_grown or is_plain(value)) and _is_constant(module, kind, name, has_grown):
            top = sys.modules[module.__name__.partition(".")[0]]
            home = top if vars(top).get(kind or name, top) is vars(module)[kind or name] else module
            yield home.__name__, kind, name, value
