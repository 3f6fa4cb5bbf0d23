"""An annotation is no reason to send a class, so annotations travel in quotes or not at all. Here
it is decided, for a job as a whole, whether anything in it could tell."""

import ast
import dataclasses
import inspect
import re
import sys
import typing
from typing import Any

from .packer import Packer
from .scopes import UNDEFINED, Scope
from .snippets import annotations_in
from .sources import nodes_in
from .values import SUPPORT, Verbatim

_EVALUATES = frozenset(["get_type_hints", "eval_str"])
_READS = _EVALUATES.union(
    """__annotations__ get_annotations signature from_callable getfullargspec __required_keys__
    __optional_keys__""".split()
)
_NEVER_READ = {"numpy", "pandas", "scipy", "sklearn", "pyarrow", "lightgbm", "xgboost"}
# Those that mean something to a dataclass.
_MARKERS = {
    "ClassVar": typing.ClassVar,
    "InitVar": dataclasses.InitVar,
    "KW_ONLY": dataclasses.KW_ONLY,
}


def _words(packer: Packer) -> set[str]:
    """With the library's own names for what the job has imported under others."""
    return {place.name for place in packer.standard}.union(*(s.words for s, _, _ in packer.sent))


def _are_evaluated(packer: Packer, words: set[str]) -> bool:
    """By the job's own code, even if they are strings."""
    dispatches = not words.isdisjoint(("singledispatch", "singledispatchmethod"))
    dispatches |= any(
        inspect.isfunction(each) and "dispatch" in vars(each) for _, each in packer.definitions
    )
    return bool(words & _EVALUATES or dispatches and "register" in words)


def _packages_may_read(packer: Packer) -> bool:
    """This is a guess, so it must refuse nothing and ask for no further package."""
    return bool(packer.packages - _NEVER_READ)


def _paths_in(text: str) -> list[list[str]]:
    return [path.split(".") for path in re.findall(r"[^\W\d][\w.]*", text)]


def to_leave_unquoted(packer: Packer) -> frozenset[str] | None:
    """Among those of inner definitions. None if nothing can read annotations."""
    if not (is_sure := _are_read(packer)) and not _packages_may_read(packer):
        return packer.unquoted
    found = set(packer.unquoted or ())
    for snippet, scope, _ in packer.sent:
        nodes = nodes_in(snippet.tree)
        functions = (n for n in nodes if isinstance(n, ast.FunctionDef | ast.AsyncFunctionDef))
        inner = [node for each in functions for part in each.body for node in ast.walk(part)]
        texts = {getattr(annotation, "value", None) for annotation in annotations_in(inner)}
        for text in (each for each in texts - found if isinstance(each, str)):
            values = (_value_at(scope, *path) for path in _paths_in(text))
            if is_sure or all(packer.can_send(each, adds_packages=False) for each in values):
                found.add(text)
    return frozenset(found)


def _is_made_by_package(packer: Packer, owner: Any) -> bool:
    bases = owner.__mro__ if isinstance(owner, type) else ()
    return any(packer.is_from_package(type(base).__module__) for base in bases)


def send_values(packer: Packer, owners: list[Any]) -> None:
    is_sure = bool(owners) and _are_read(packer)
    for owner in owners:
        is_read = is_sure or _is_made_by_package(packer, owner)
        hints = {
            name: hint if packer.can_send(hint, is_read) else Verbatim(f"{SUPPORT}.unsent()")
            for name, hint in inspect.get_annotations(owner).items()
        }
        packer.call(f"{SUPPORT}.annotate", owner, hints, user=owner.__qualname__)


def _are_read(packer: Packer) -> bool:
    """By the job's own code."""
    words = _words(packer)
    if words & _READS or _are_evaluated(packer, words):
        return True
    nodes = (node for snippet, _, _ in packer.sent for node in nodes_in(snippet.tree))
    has_fields = not words.isdisjoint(("fields", "__dataclass_fields__"))
    if has_fields and "type" in packer.values.texts or {"dataclass", "__doc__"} <= words:
        return True
    if not has_fields and words.isdisjoint(_MARKERS):
        return False
    return any(has_fields and _may_read_type(node) or _renames_marker(node) for node in nodes)


def _may_read_type(node: ast.AST) -> bool:
    """As an attribute of that name, which the built-in `type` is not."""
    match node:
        case ast.Attribute(attr="type"):
            return True
        case ast.MatchClass(kwd_attrs=names):
            return "type" in names
        case ast.Constant(str(text)):
            return bool(re.search(r"\btype\b", text))
    return False


def _renames_marker(node: ast.AST) -> bool:
    """A dataclass finds only a global through a string."""
    match node:
        case ast.alias(name, str()):
            return name in _MARKERS
        case ast.Assign(value=value):
            return not _MARKERS.keys().isdisjoint(re.findall(r"\w+", ast.unparse(value)))
    return False


def send_names(packer: Packer) -> None:
    """Sends the globals that the library will look up for annotations that are strings."""
    words = _words(packer)
    by_job, is_sure = _are_evaluated(packer, words), bool(words & _EVALUATES)
    are_evaluated = by_job or _packages_may_read(packer)

    def send(text: str, scope: Scope, home: str, is_field: bool) -> None:
        paths = _paths_in(text)
        if are_evaluated or is_field and (paths := paths[:1]) and _is_marker(scope, *paths[0]):
            for path in paths:
                if is_sure or packer.can_send(_value_at(scope, *path), by_job):
                    packer.bind_path(home, scope, path)

    for snippet, scope, home in list(packer.sent):
        nodes = nodes_in(snippet.tree)
        fields = {node.annotation for node in nodes if isinstance(node, ast.AnnAssign)}
        for annotation in annotations_in(nodes):
            for part in ast.walk(annotation):
                if isinstance(part, ast.Constant) and isinstance(part.value, str):
                    send(part.value, scope, home, part in fields)
    for place, owner in list(packer.definitions) if are_evaluated else ():
        names: Any = getattr(sys.modules.get(owner.__module__), "__dict__", {})
        home = owner.__module__ if owner.__module__ in packer.units.modules else place.module
        for hint in inspect.get_annotations(owner).values():
            for text in (
                [hint] if isinstance(hint, str) else re.findall(r"[(\[,] ?'(.*?)'", repr(hint))
            ):
                send(
                    text, Scope(names, []), home if isinstance(owner, type) else place.module, False
                )


def _value_at(scope: Scope, name: str, *rest: str) -> Any:
    value = getattr(scope.look_up(name), "value", None)
    if value is UNDEFINED:
        return None
    for member in rest:
        value = vars(value).get(member) if inspect.ismodule(value) else value
    return value


def _is_marker(scope: Scope, *path: str) -> bool:
    value = _value_at(scope, *path)
    forms = (value, type(value), typing.get_origin(value))  # As for InitVar[int] and ClassVar[int].
    return any(form is marker for form in forms for marker in _MARKERS.values())
