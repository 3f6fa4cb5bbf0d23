"""Finds the syntax tree of a function or class, in a module, a script or a notebook's cell."""

import ast
import functools
import inspect
import itertools
import linecache
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from types import CodeType, FunctionType
from typing import Any

from ..errors import InvalidInput
from .prompt import PROMPT_FILENAME, typed_statements

COMMAND_FILENAME = "<string>"  # Of the program of `python -c`.

FunctionNode = ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda
DefinitionNode = FunctionNode | ast.ClassDef


def first_line(node: DefinitionNode) -> int:
    decorators: list[ast.expr] = getattr(node, "decorator_list", [])
    return decorators[0].lineno if decorators else node.lineno


def code_objects(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from code_objects(constant)


class File:
    """One version of a file's text."""

    def __init__(self, name: str, text: str) -> None:
        self.name = name
        self.lines = text.split("\n")
        self.tree = ast.parse(text, name)
        self.functions = [
            n
            for n in ast.walk(self.tree)
            if isinstance(n, (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda))
        ]

    @functools.cached_property
    def fingerprints(self) -> set[Any]:
        module = compile(self.tree, self.name, "exec", dont_inherit=True)
        return set(map(_fingerprint, code_objects(module)))


@dataclass(frozen=True)
class Definition:
    file: File
    node: DefinitionNode


def _fingerprint(code: CodeType) -> Any:
    """Alike for the same text. It leaves out nested code, which a postponed annotation changes."""
    constants = [c for c in code.co_consts if not isinstance(c, CodeType | frozenset)]
    nests = any(isinstance(constant, CodeType) for constant in code.co_consts)
    details = None if nests else (code.co_code, code.co_names, repr(constants))
    return code.co_name, code.co_firstlineno, code.co_varnames, details


@functools.lru_cache(maxsize=256)
def _parse(name: str, text: str) -> File | None:
    try:
        return File(name, text) if text else None
    except (SyntaxError, ValueError):
        return None


def _read(name: str) -> File | None:
    if name == COMMAND_FILENAME and sys.argv[:1] == ["-c"]:
        return _parse(name, sys.orig_argv[-len(sys.argv)])
    return _parse(name, "".join(linecache.getlines(name)))


def _typed_files() -> Iterator[File]:
    """Each statement typed at the prompt counts as a file, as it does for its line numbers."""
    for number, text in typed_statements():
        if file := _parse(f"<prompt {number}>", text):
            yield file


def _is_cell(name: str) -> bool:
    """A notebook registers each cell's text with linecache, with no time of change."""
    entry: Any = linecache.cache.get(name, ())
    in_older_ipython = name in getattr(linecache, "_ipython_cache", ())
    return in_older_ipython or (len(entry) == 4 and entry[1] is None)


def _is_current(file: File, code: CodeType) -> bool:
    """False if the file was edited after `code` was compiled from it."""
    codes = list(code_objects(code))
    rewritten = any(name.startswith("@py") for c in codes for name in c.co_names)  # By pytest.
    if rewritten or _is_cell(file.name):
        return True
    return file.fingerprints.issuperset(map(_fingerprint, codes))


def _spans(node: ast.Lambda, code: CodeType) -> bool:
    """Whether all the code's instructions come from the lambda's body."""
    body = node.body
    begin, end = (body.lineno, body.col_offset), (body.end_lineno, body.end_col_offset)
    return all(
        begin <= (line, column) and (end_line, end_column) <= end
        for line, end_line, column, end_column in code.co_positions()
        if line and column and end_column
    )


def _node_of(file: File, code: CodeType) -> FunctionNode | None:
    candidates = [
        node
        for node in file.functions
        if getattr(node, "name", "<lambda>") == code.co_name
        and first_line(node) == code.co_firstlineno
    ]
    if len(candidates) > 1:
        candidates = [n for n in candidates if isinstance(n, ast.Lambda) and _spans(n, code)]
    return candidates[-1] if candidates else None  # The innermost comes last.


@functools.lru_cache(maxsize=4096)
def _find_code(filename: str, code: CodeType) -> Definition:
    for typed in _typed_files() if filename == PROMPT_FILENAME else ():
        if _is_current(typed, code) and (node := _node_of(typed, code)):
            return Definition(typed, node)
    for _ in range(2):
        file = _read(filename)
        if file and _is_current(file, code) and (node := _node_of(file, code)):
            return Definition(file, node)
        linecache.checkcache(filename)
    if file is None or filename == COMMAND_FILENAME:  # `exec` gives its code that name too.
        raise InvalidInput(
            f"the source of {code.co_qualname} cannot be found ({filename}); define it in a file "
            "or a notebook, or pass chunkwise.Source(text, function)"
        )
    raise InvalidInput(
        f"{filename} has changed since {code.co_qualname} was defined; reload it and try again"
    )


def find_function(function: FunctionType) -> Definition:
    code = function.__code__
    linecache.lazycache(code.co_filename, function.__globals__)  # For a module in an archive.
    return _find_code(code.co_filename, code)


def methods_of(kind: type) -> Iterator[FunctionType]:
    """The functions that were written in the class's body, or in a class nested in it."""
    for member in vars(kind).values():
        if isinstance(member, type) and member.__qualname__.startswith(f"{kind.__qualname__}."):
            yield from methods_of(member)
        holders = "fget", "fset", "__func__", "func"
        described = isinstance(
            member, property | classmethod | staticmethod | functools.cached_property
        )
        for found in [getattr(member, name, None) for name in holders] if described else [member]:
            function = inspect.unwrap(found) if callable(found) else None
            if isinstance(function, FunctionType):
                if f"{kind.__name__}." in function.__code__.co_qualname:
                    yield function


def _declared_names(node: ast.ClassDef) -> set[str]:
    targets = [
        target
        for statement in node.body
        if isinstance(statement, ast.Assign | ast.AnnAssign)
        for target in getattr(statement, "targets", None) or [getattr(statement, "target")]
    ]
    return {t.id for t in targets if isinstance(t, ast.Name) and not t.id.startswith("_")}


def _qualified_classes(node: ast.AST, prefix: str = "") -> Iterator[tuple[str, ast.ClassDef]]:
    for child in ast.iter_child_nodes(node):
        if isinstance(child, ast.ClassDef):
            yield prefix + child.name, child
            yield from _qualified_classes(child, f"{prefix}{child.name}.")
        elif isinstance(child, ast.FunctionDef | ast.AsyncFunctionDef):
            yield from _qualified_classes(child, f"{prefix}{child.name}.<locals>.")
        elif not isinstance(child, ast.expr):
            yield from _qualified_classes(child, prefix)


@functools.lru_cache(maxsize=1024)
def find_class(kind: type) -> Definition | None:
    """A class does not know its line, so go by a method's, or else by its name and fields."""
    for method in methods_of(kind):
        found = find_function(method)
        for name, node in _qualified_classes(found.file.tree):
            if name == kind.__qualname__ and found.node in ast.walk(node):
                return Definition(found.file, node)

    module_file = getattr(sys.modules.get(kind.__module__), "__file__", None)
    cells = [name for name in list(linecache.cache) if _is_cell(name)]
    fields = {*vars(kind), *inspect.get_annotations(kind), *getattr(kind, "__members__", ())}
    names = [module_file] if module_file else [*reversed(cells), COMMAND_FILENAME]
    for file in itertools.chain(map(_read, names), () if module_file else _typed_files()):
        if file:
            for name, node in reversed(list(_qualified_classes(file.tree))):
                if name == kind.__qualname__ and _declared_names(node) <= fields:
                    return Definition(file, node)
    return None
