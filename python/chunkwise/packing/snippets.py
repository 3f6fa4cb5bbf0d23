"""Cuts a definition out of its file as a top-level statement, with every line where it was."""

import ast
import builtins
import contextlib
import dis
import functools
import importlib.util
import re
import sys
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from types import CodeType
from typing import Any

from ..errors import Refused
from .sources import Definition, FunctionNode, children_of, code_objects, first_line, nodes_in

CLASSES_FILENAME = "<classes>"
# The annotations that mean something to a dataclass, and so must be evaluated.
_MEANINGFUL_ANNOTATION = re.compile(r"(\w+\.)?(ClassVar|InitVar|KW_ONLY)\b")
_LOADS_IN_CLASS = (
    "LOAD_NAME",
    "LOAD_FROM_DICT_OR_GLOBALS",
)  # The second for 3.14's annotations.
_NAMING = {
    dis.opmap[name]: name
    for name in (*_LOADS_IN_CLASS, "DELETE_GLOBAL", "LOAD_GLOBAL", "STORE_GLOBAL", "STORE_NAME")
    if name in dis.opmap
}
_NAMED = ast.Name, ast.Attribute
_ANNOTATED = ast.arg, ast.AsyncFunctionDef, ast.FunctionDef

Edit = tuple[ast.expr | ast.stmt, str]  # A node, and the text to put in its place.


@dataclass(frozen=True)
class Setting:
    """What a definition's text depends on, outside itself."""

    outer: frozenset[str]  # The variables of enclosing functions.
    puts_off_annotations: bool  # Its file has `from __future__ import annotations`.
    unquoted: frozenset[str]  # The annotations of inner definitions that stay as they are.


@dataclass(frozen=True)
class Hint:
    """A name in an annotation that Python evaluates as the job runs, but that is sent in quotes."""

    name: str
    line: int
    is_early: bool  # It is a local variable that has no value yet. If not, it is a global.


@dataclass(frozen=True, eq=False)
class Snippet:
    filename: str
    first_line: int
    text: str
    names: tuple[str, ...]  # The globals that it uses.
    rebound: frozenset[str]  # Those that its functions assign to.
    paths: tuple[tuple[str, ...], ...]  # Whole chains of attributes: ("os", "path", "join").
    imports: tuple[tuple[str, str | None, str], ...]  # Inside it: module, name in that, alias.
    words: frozenset[str]  # Its names and attributes, and the words in its strings.
    tree: ast.Module
    hints: tuple[Hint, ...]


def defaults_of(node: FunctionNode) -> Iterator[tuple[int | str, ast.expr]]:
    """Default values, by their index in __defaults__ or their name in __kwdefaults__."""
    yield from enumerate(node.args.defaults)
    for argument, default in zip(node.args.kwonlyargs, node.args.kw_defaults):
        if default is not None:
            yield argument.arg, default


def annotations_in(nodes: Iterable[ast.AST]) -> Iterator[ast.expr]:
    for node in nodes:
        if isinstance(node, ast.ClassDef):
            yield from (s.annotation for s in node.body if isinstance(s, ast.AnnAssign))
        elif isinstance(node, _ANNOTATED):
            if annotation := node.annotation if isinstance(node, ast.arg) else node.returns:
                yield annotation


def _quote_annotations(root: FunctionNode, setting: Setting) -> Iterator[Edit]:
    """An annotation is no reason to send a class, and may name one that is not defined yet."""
    annotations = list(annotations_in(nodes_in(root)))
    if setting.puts_off_annotations:
        annotations += [n.annotation for n in nodes_in(root) if isinstance(n, ast.AnnAssign)]
        yield from ((each, repr(ast.unparse(each))) for each in dict.fromkeys(annotations))
        return
    own = list(annotations_in([root, *ast.walk(root.args)]))  # If read, they are sent as values.
    for annotation in annotations:
        names = {part.id for part in ast.walk(annotation) if isinstance(part, ast.Name)}
        text = ast.unparse(annotation)
        if text in setting.unquoted and annotation not in own:
            continue
        if not names <= vars(builtins).keys() and not _MEANINGFUL_ANNOTATION.match(text):
            yield annotation, repr(text)


def _hints(root: FunctionNode) -> Iterator[Hint]:
    if not any(annotations_in(nodes_in(root))):
        return
    nodes = (
        [node for part in root.body for node in ast.walk(part)]
        if isinstance(root, ast.FunctionDef)
        else []
    )
    bound = {each.arg: 0 for each in nodes_in(root) if isinstance(each, ast.arg)}  # After a line.
    for node in nodes:
        if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store):
            name, line = node.id, node.lineno - 1
        elif isinstance(node, ast.FunctionDef | ast.ClassDef):
            name, line = node.name, node.end_lineno or 0
        elif isinstance(node, ast.alias):
            name, line = node.asname or node.name.partition(".")[0], 0
        else:
            continue
        bound[name] = min(line, bound.get(name, line))
    # What is deeper down may run at any time.
    later = {
        n for f in nodes if isinstance(f, ast.FunctionDef) for s in f.body for n in ast.walk(s)
    }
    for annotation in annotations_in(nodes):
        for part in (each for each in ast.walk(annotation) if isinstance(each, ast.Name)):
            if part.id not in bound:
                yield Hint(part.id, part.lineno, False)
            elif bound[part.id] >= part.lineno and part not in later:
                yield Hint(part.id, part.lineno, True)


def _leave_class(root: FunctionNode, owner: ast.ClassDef) -> Iterator[Edit]:
    """Spells out what the compiler does for a function that is written in a class."""
    arguments = [*root.args.posonlyargs, *root.args.args]
    waiting = list(ast.iter_child_nodes(root))
    for node in waiting:
        if not isinstance(node, ast.ClassDef):
            waiting.extend(ast.iter_child_nodes(node))
        if isinstance(node, ast.Call) and arguments and ast.unparse(node) == "super()":
            yield node, f"super(__class__, {arguments[0].arg})"
        elif isinstance(node, ast.Attribute) and re.fullmatch("__.*(?<!__)", node.attr):
            end = node.end_col_offset or 0
            name = span(node.end_lineno or 0, end - len(node.attr.encode()), end)
            yield name, f"_{owner.name.lstrip('_')}{node.attr}"


def span(line: int, start: int, end: int) -> ast.stmt:
    """For an edit of what is no node of its own."""
    return ast.Pass(lineno=line, end_lineno=line, col_offset=start, end_col_offset=end)


def _optimise(root: FunctionNode) -> Iterator[Edit]:
    """As `python -O` does."""
    for node in ast.walk(root) if sys.flags.optimize else ():
        if isinstance(node, ast.Assert):
            yield node, "pass"
        elif isinstance(node, ast.Name) and node.id == "__debug__":
            yield node, "False"


def _free_in(function: ast.FunctionDef | ast.AsyncFunctionDef) -> tuple[str, ...]:
    """Of the names that `nonlocal` has at any depth, those that belong outside the function."""
    names = {name for n in nodes_in(function) if isinstance(n, ast.Nonlocal) for name in n.names}
    if not names:
        return ()
    around: Any = ast.parse(f"async def around({', '.join(names)}): pass")
    around.body[0].body = [function]
    codes = code_objects(compile(around, "", "exec", dont_inherit=True))
    return next(c.co_freevars for c in codes if c.co_qualname == f"around.<locals>.{function.name}")


def _hoist_nonlocals(node: ast.AST, outer: frozenset[str]) -> Iterator[Edit]:
    """Variables of the enclosing function become globals, along with the definition."""
    for child in ast.iter_child_nodes(node) if outer else ():
        if isinstance(child, ast.FunctionDef | ast.AsyncFunctionDef):
            yield from _hoist_nonlocals(child, outer.intersection(_free_in(child)))
        elif not isinstance(child, ast.Nonlocal):
            yield from _hoist_nonlocals(child, outer)
        elif outer.intersection(child.names):
            groups = {
                "global": [name for name in child.names if name in outer],
                "nonlocal": [name for name in child.names if name not in outer],
            }
            statements = [f"{word} {', '.join(names)}" for word, names in groups.items() if names]
            yield child, "; ".join(statements)


def _refuse_two_meanings(definition: Definition, outer: frozenset[str]) -> None:
    for node in nodes_in(definition.node) if outer else ():
        if isinstance(node, ast.Global) and (names := outer.intersection(node.names)):
            raise Refused(
                f"{definition.file.name}:{node.lineno}: '{min(names)}' is both a global and a "
                "variable of the enclosing function, which cannot be sent together; rename one"
            )


def _has_width(node: ast.expr | ast.stmt) -> bool:
    return (node.lineno, node.col_offset) != (node.end_lineno, node.end_col_offset)


def apply_edits(lines: dict[int, bytes], edits: list[Edit]) -> None:
    """Columns in a syntax tree count bytes of UTF-8."""
    outermost: list[Edit] = []
    end = 0, 0
    for node, text in sorted(edits, key=lambda e: (e[0].lineno, e[0].col_offset, _has_width(e[0]))):
        if (node.lineno, node.col_offset) >= end:
            outermost.append((node, text))
            end = node.end_lineno or 0, node.end_col_offset or 0
    for node, text in reversed(outermost):
        first, last = node.lineno, node.end_lineno or node.lineno
        head, tail = lines[first][: node.col_offset], lines[last][node.end_col_offset :]
        if first == last:
            lines[first] = head + text.encode() + tail
        else:
            lines.update({number: b"\\" for number in range(first + 1, last)})
            lines[first], lines[last] = head + text.encode() + b" \\", b" " + tail


def _attribute_path(node: ast.expr) -> tuple[str, ...]:
    if isinstance(node, ast.Name):
        return (node.id,)
    if isinstance(node, ast.Attribute) and (path := _attribute_path(node.value)):
        return (*path, node.attr)
    return ()


def _imports(tree: ast.AST) -> Iterator[tuple[str, str | None, str]]:
    for node in nodes_in(tree):
        if isinstance(node, ast.Import):
            yield from ((a.name, None, a.asname or "") for a in node.names)
        elif isinstance(node, ast.ImportFrom) and node.module and node.level == 0:
            yield from ((node.module, a.name, a.asname or a.name) for a in node.names)


@functools.lru_cache(maxsize=4096)
def _relative_imports(root: FunctionNode) -> list[ast.ImportFrom]:
    return [node for node in nodes_in(root) if isinstance(node, ast.ImportFrom) and node.level > 0]


def absolute_imports(root: FunctionNode, package: str | None) -> Iterator[Edit]:
    """A module in the cluster does not know its package."""
    for node in _relative_imports(root):
        with contextlib.suppress(ImportError):  # The job raises it too.
            name = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
            yield node, ast.unparse(ast.ImportFrom(name, node.names, 0))


def _named_steps(code: CodeType) -> Iterator[tuple[str, str]]:
    """Each operation that takes a name, with that. `dis` is far slower."""
    high = 0
    for operation, low in zip(code.co_code[::2], code.co_code[1::2]):
        if name := _NAMING.get(operation):
            yield name, code.co_names[(high | low) >> (name == "LOAD_GLOBAL")]
        high = (high | low) << 8 if operation == dis.EXTENDED_ARG else 0


def _global_names(filename: str, tree: ast.Module) -> tuple[tuple[str, ...], frozenset[str]]:
    used: dict[str, None] = {}
    rebound = set()
    for code in code_objects(compile(tree, filename, "exec", dont_inherit=True)):
        own = {"__name__", "__annotations__"}  # Of a class's body.
        for operation, name in _named_steps(code):
            if operation == "STORE_NAME":
                own.add(name)
            elif operation == "LOAD_GLOBAL" or (operation in _LOADS_IN_CLASS and name not in own):
                used[name] = None
            elif operation in ("STORE_GLOBAL", "DELETE_GLOBAL"):
                rebound.add(name)
                used[name] = None  # Whoever reads it must have the same variable.
    return tuple(used), frozenset(rebound)


def _paths(tree: ast.AST) -> Iterator[tuple[str, ...]]:
    waiting = [tree]
    while waiting:
        node = waiting.pop()
        if isinstance(node, _NAMED) and (path := _attribute_path(node)):
            yield path
        else:
            waiting += children_of(node)[::-1]


@functools.cache
def _worded(fields: tuple[str, ...]) -> list[str]:
    return [name for name in ("id", "attr", "name", "value", "arg") if name in fields]


def words_in(tree: ast.AST) -> Iterator[str]:
    held = [getattr(node, name, None) for node in nodes_in(tree) for name in _worded(node._fields)]
    yield from re.findall(r"\w+", " ".join([text for text in held if isinstance(text, str)]))


def _snippet(filename: str, lines: dict[int, bytes], *roots: FunctionNode) -> Snippet:
    first = min(lines)
    text = b"\n".join(lines.get(number, b"") for number in range(first, max(lines) + 1)).decode()
    tree = ast.parse(text)
    names, rebound = _global_names(filename, tree)
    paths, imports = tuple(dict.fromkeys(_paths(tree))), tuple(_imports(tree))
    words = frozenset(words_in(tree))
    hints = tuple(hint for root in roots for hint in _hints(root))
    return Snippet(filename, first, text, names, rebound, paths, imports, words, tree, hints)


def _edited(
    definition: Definition, first: int, setting: Setting, edits: Iterable[Edit]
) -> dict[int, bytes]:
    node, file = definition.node, definition.file
    last = node.end_lineno or node.lineno
    lines = {number: file.lines[number - 1].encode() for number in range(first, last + 1)}
    if isinstance(node, ast.Lambda):
        lines[last] = lines[last][: node.end_col_offset] + b")"
    _refuse_two_meanings(definition, setting.outer)
    edits = [
        *edits,
        *_quote_annotations(node, setting),
        *_hoist_nonlocals(node, setting.outer),
        *_optimise(node),
    ]
    apply_edits(lines, [edit for edit in edits if edit[0].lineno >= first])
    return lines


@functools.lru_cache(maxsize=4096)
def cut_function(
    definition: Definition, name: str, setting: Setting, replaced: tuple[Edit, ...]
) -> Snippet:
    """Without its decorators. A lambda is assigned to `name`."""
    node, first = definition.node, definition.node.lineno
    moved = _leave_class(node, definition.owner) if definition.owner else ()
    lines = _edited(definition, first, setting, [*replaced, *moved])
    if isinstance(node, ast.Lambda):
        lines[first] = f"{name} = (".encode() + lines[first][node.col_offset :]
    else:  # A body may be indented by any amount, so only the line that opens it needs to move.
        lines[first] = lines[first].lstrip()
    return _snippet(definition.file.name, lines, node)


@functools.lru_cache(maxsize=4096)
def cut_class(
    header: str,
    statements: str,
    methods: tuple[tuple[Definition, tuple[Edit, ...]], ...],
    setting: Setting,
) -> Snippet:
    """The methods are from one body. `statements` go on a line that they leave free."""
    if not methods:
        return _snippet(CLASSES_FILENAME, {1: f"{header} {statements}".encode()})
    some = methods[0][0]
    assert some.owner
    lines = {some.owner.lineno: header.encode()}
    for definition, replaced in methods:
        lines |= _edited(definition, first_line(definition.node), setting, replaced)
    indent = lines[some.node.lineno][: some.node.col_offset]
    free = next(n for n in range(some.owner.lineno, max(lines) + 2) if n not in lines)
    if free <= (some.owner.end_lineno or 0) or ";" in statements:
        lines[free] = indent + statements.encode()
    return _snippet(some.file.name, lines, *(definition.node for definition, _ in methods))
