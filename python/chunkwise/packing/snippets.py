"""Cuts a definition out of its file as a top-level statement, with every line where it was."""

import ast
import builtins
import dis
import functools
import re
from collections.abc import Iterator
from dataclasses import dataclass

from .sources import Definition, DefinitionNode, FunctionNode, code_objects, first_line

# The annotations that mean something to a dataclass, and so must be evaluated.
_MEANINGFUL_ANNOTATION = re.compile(r"(\w+\.)?(ClassVar|InitVar|KW_ONLY)\b")

Edit = tuple[ast.expr | ast.stmt, str]  # A node, and the text to put in its place.


@dataclass(frozen=True)
class Snippet:
    filename: str
    first_line: int
    text: str
    names: tuple[str, ...]  # The globals that it uses.
    rebound: frozenset[str]  # Those that its functions assign to.
    paths: tuple[tuple[str, ...], ...]  # Chains of attributes: ("os", "path", "join").
    imports: tuple[tuple[str, str | None, str], ...]  # Inside it: module, name in that, alias.
    runs_code: bool  # Defining it may use the names, as for a class.


def defaults_of(node: FunctionNode) -> Iterator[tuple[int | str, ast.expr]]:
    """Default values, by their index in __defaults__ or their name in __kwdefaults__."""
    yield from enumerate(node.args.defaults)
    for argument, default in zip(node.args.kwonlyargs, node.args.kw_defaults):
        if default is not None:
            yield argument.arg, default


def _annotations(node: ast.AST) -> Iterator[ast.expr]:
    if isinstance(node, ast.ClassDef):
        yield from (s.annotation for s in node.body if isinstance(s, ast.AnnAssign))
    annotation = getattr(node, "annotation" if isinstance(node, ast.arg) else "returns", None)
    if annotation is not None:
        yield annotation


def _quote_annotations(root: DefinitionNode) -> Iterator[Edit]:
    """An annotation is no reason to send a class, and may name one that is not defined yet."""
    for node in ast.walk(root):
        for annotation in _annotations(node):
            names = {part.id for part in ast.walk(annotation) if isinstance(part, ast.Name)}
            text = ast.unparse(annotation)
            if not names <= vars(builtins).keys() and not _MEANINGFUL_ANNOTATION.match(text):
                yield annotation, repr(text)


def _hoist_nonlocals(node: ast.AST, outer: frozenset[str]) -> Iterator[Edit]:
    """Variables of the enclosing function become globals, along with the definition."""
    for child in ast.walk(node):
        if isinstance(child, ast.Nonlocal) and outer.intersection(child.names):
            groups = {
                "global": [name for name in child.names if name in outer],
                "nonlocal": [name for name in child.names if name not in outer],
            }
            statements = [f"{word} {', '.join(names)}" for word, names in groups.items() if names]
            yield child, "; ".join(statements)


def _apply(lines: dict[int, bytes], edits: list[Edit]) -> None:
    """Columns in a syntax tree count bytes of UTF-8."""
    for node, text in sorted(edits, key=lambda e: (e[0].lineno, e[0].col_offset), reverse=True):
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
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from ((a.name, None, a.asname or "") for a in node.names)
        elif isinstance(node, ast.ImportFrom) and node.module and node.level == 0:
            yield from ((node.module, a.name, a.asname or a.name) for a in node.names)


def _global_names(filename: str, tree: ast.Module) -> tuple[tuple[str, ...], frozenset[str]]:
    used: dict[str, None] = {}
    rebound = set()
    for code in code_objects(compile(tree, filename, "exec", dont_inherit=True)):
        own = {"__name__", "__annotations__"}  # Of a class's body.
        for instruction in dis.get_instructions(code):
            operation, name = instruction.opname, instruction.argval
            if operation == "STORE_NAME":
                own.add(name)
            elif operation == "LOAD_GLOBAL" or (operation == "LOAD_NAME" and name not in own):
                used[name] = None
            elif operation in ("STORE_GLOBAL", "DELETE_GLOBAL"):
                rebound.add(name)
    return tuple(used), frozenset(rebound)


@functools.lru_cache(maxsize=4096)
def cut(
    definition: Definition,
    name: str,
    decorated: bool,
    outer: frozenset[str],
    replaced: tuple[Edit, ...],
) -> Snippet:
    """A lambda is assigned to `name`. `outer` are the variables of enclosing functions."""
    node, file = definition.node, definition.file
    first = first_line(node) if decorated else node.lineno
    last = node.end_lineno or node.lineno
    lines = {number: file.lines[number - 1].encode() for number in range(first, last + 1)}
    edits = [*replaced, *_quote_annotations(node), *_hoist_nonlocals(node, outer)]
    if isinstance(node, ast.Lambda):
        lines[last] = lines[last][: node.end_col_offset] + b")"
        _apply(lines, edits)
        lines[first] = f"{name} = (".encode() + lines[first][node.col_offset :]
    else:
        _apply(lines, edits)
        # A body may be indented by any amount, so only the lines that open it need to move.
        for number in range(first, node.lineno + 1):
            if number == node.lineno or lines[number].lstrip().startswith(b"@"):
                lines[number] = lines[number].lstrip()
    text = b"\n".join(lines.values()).decode()
    tree = ast.parse(text)
    names, rebound = _global_names(file.name, tree)
    paths = [_attribute_path(n) for n in ast.walk(tree) if isinstance(n, ast.Attribute)]
    runs_code = decorated or bool(replaced) or isinstance(node, ast.ClassDef)
    unique_paths = tuple(dict.fromkeys(filter(None, paths)))
    return Snippet(
        file.name, first, text, names, rebound, unique_paths, tuple(_imports(tree)), runs_code
    )
