"""Finds the syntax tree of a function, in a module, a script or a notebook's cell."""

import __future__

import ast
import contextlib
import functools
import linecache
import sys
import textwrap
from collections.abc import Iterator
from dataclasses import dataclass
from types import CodeType, FunctionType
from typing import Any

from ..errors import InvalidInput
from .prompt import PROMPT_FILENAME, TIMED_FILENAME, timed_cells, typed_statements

COMMAND_FILENAME = "<string>"  # Of the program of `python -c`.
_FUTURE_ANNOTATIONS = __future__.annotations.compiler_flag

FunctionNode = ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda


def first_line(node: FunctionNode) -> int:
    decorators: list[ast.expr] = getattr(node, "decorator_list", [])
    return decorators[0].lineno if decorators else node.lineno


def code_objects(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from code_objects(constant)


def children_of(node: ast.AST) -> list[ast.AST]:
    children: list[Any] = []
    for name in node._fields:
        if isinstance(part := getattr(node, name, None), list):
            children += [each for each in part if isinstance(each, ast.AST)]
        elif isinstance(part, ast.AST):
            children.append(part)
    return children


@functools.lru_cache(maxsize=1024)
def nodes_in(tree: ast.AST) -> tuple[ast.AST, ...]:
    """As `ast.walk`, which takes longer than parsing. No tree is ever changed."""
    nodes = [tree]
    for node in nodes:
        if node._fields:
            nodes += children_of(node)
    return tuple(nodes)


def _functions_in(tree: ast.AST) -> list[FunctionNode]:
    kinds = ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda
    return [n for n in nodes_in(tree) if isinstance(n, kinds)]


class File:
    """One version of a file's text."""

    def __init__(self, name: str, text: str) -> None:
        self.name = name
        self.lines = text.split("\n")
        self.tree = ast.parse(text, name)
        self.functions = _functions_in(self.tree)
        self.classes = [n for n in nodes_in(self.tree) if isinstance(n, ast.ClassDef)]

        self._fingerprints: dict[tuple[int, bool], set[Any]] = {}

    def gave(self, code: CodeType, exactly: bool) -> bool:
        """Whether compiling this text gives that code."""
        flags = code.co_flags & _FUTURE_ANNOTATIONS
        if (flags, exactly) not in self._fingerprints:
            allowed = flags | ast.PyCF_ALLOW_TOP_LEVEL_AWAIT
            module = compile(self.tree, self.name, "exec", allowed, dont_inherit=True)
            found = {_fingerprint(each, exactly) for each in code_objects(module)}
            self._fingerprints[flags, exactly] = found
        return _fingerprint(code, exactly) in self._fingerprints[flags, exactly]


@dataclass(frozen=True)
class Definition:
    file: File
    node: FunctionNode

    @property
    def owner(self) -> ast.ClassDef | None:
        """The innermost class that it is written in."""
        line = self.node.lineno
        around = [n for n in self.file.classes if n.lineno <= line <= (n.end_lineno or 0)]
        return next((n for n in reversed(around) if self.node in nodes_in(n)), None)


def _fingerprint(value: Any, exactly: bool, anywhere: bool = False) -> Any:
    """Alike for the same text. Bytecode also depends on what else is compiled along with it."""
    if isinstance(value, tuple | frozenset):
        return type(value)(_fingerprint(item, exactly, anywhere) for item in value)
    if not isinstance(value, CodeType):
        return hex(value) if type(value) is int else repr(value)
    counts = value.co_argcount, value.co_posonlyargcount, value.co_kwonlyargcount, value.co_flags
    names = value.co_name, value.co_varnames, value.co_names, value.co_freevars
    steps = (value.co_code, value.co_exceptiontable) if exactly else None
    line = None if anywhere else value.co_firstlineno
    return line, counts, names, steps, _fingerprint(value.co_consts, exactly, anywhere)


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


def _timed_files(filename: str) -> Iterator[File]:
    for number, text in timed_cells() if filename == TIMED_FILENAME else ():
        if file := _parse(f"<timed cell {number}>", text):
            yield file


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
    return rewritten or file.gave(code, exactly=not _is_cell(file.name))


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


def _autoreloaded(file: File, code: CodeType) -> FunctionNode | None:
    """IPython compiles an edited function alone, from its tree, and leaves the file's other
    functions with the line numbers that they had."""
    wanted, flags = _fingerprint(code, True, True), code.co_flags & _FUTURE_ANNOTATIONS

    def find(text: File) -> FunctionNode | None:
        module = compile(text.tree, text.name, "exec", flags, dont_inherit=True)
        same = [c for c in code_objects(module) if _fingerprint(c, True, True) == wanted]
        same = [c for c in same if c.co_qualname == code.co_qualname] or same
        return _node_of(text, same[0]) if same else None

    if node := find(file):
        return node
    for outer in file.functions:
        parts = _functions_in(outer)
        if any(getattr(part, "name", "<lambda>") == code.co_name for part in parts):
            text = ast.unparse(outer)
            for each in text, f"class __autoreload_class__:\n{textwrap.indent(text, '    ')}":
                with contextlib.suppress(SyntaxError):  # An inner function may not stand alone.
                    if node := find(alone := File(file.name, each)):
                        return parts[alone.functions.index(node)]
    return None


@functools.lru_cache(maxsize=4096)
def _find_code(filename: str, code: CodeType) -> Definition:
    for typed in _typed_files() if filename == PROMPT_FILENAME else _timed_files(filename):
        if _is_current(typed, code) and (node := _node_of(typed, code)):
            return Definition(typed, node)
    if sys.version_info >= (3, 13):  # Its prompt keeps the text apart from that of files.
        lines = getattr(linecache, "_getlines_from_code", lambda _: [])(code)
        file = _parse(filename, "".join(lines))
        if file and file.gave(code, exactly=False) and (node := _node_of(file, code)):
            return Definition(file, node)
    for _ in range(2):
        file = _read(filename)
        if file and _is_current(file, code) and (node := _node_of(file, code)):
            return Definition(file, node)
        linecache.checkcache(filename)
    if file and "IPython.extensions.autoreload" in sys.modules:
        if node := _autoreloaded(file, code):
            return Definition(file, node)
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
