"""Finds the names, code and formats that a job computes, which no check of its text can see.

Text is given if it stands whole in the job's code, in a global or in a parameter.
"""

import ast
from collections.abc import Container, Iterator

_PARTS = {"items", "values", "keys", "get"}
_REARRANGES = {"sorted", "list", "tuple", "reversed", "enumerate", "zip"}
_CHANGES = {"append", "appendleft", "extend", "insert", "add", "update", "setdefault"}
_TEXT_ARGUMENTS = {
    **dict.fromkeys(("eval", "exec"), ("<computed code>", slice(0, 1))),
    **dict.fromkeys(("getattr", "hasattr"), ("<computed name>", slice(1, 2))),
    "attrgetter": ("<computed name>", slice(None)),
    "methodcaller": ("<computed name>", slice(0, 1)),
    "strptime": ("<computed date format>", slice(1, 2)),
    "format": ("<computed format>", slice(1, 2)),
}


def marks_of_computed(trees: list[ast.AST], harmless: Container[ast.AST] = ()) -> Iterator[str]:
    nodes = [node for tree in trees for node in ast.walk(tree)]
    uses = list(_texts([node for node in nodes if node not in harmless]))
    computed = _computed_names(nodes) if uses else set()
    return (mark for mark, text in uses if not _is_given(text, computed))


def _texts(nodes: list[ast.AST]) -> Iterator[tuple[str, ast.AST]]:
    callees = {node.func for node in nodes if isinstance(node, ast.Call)}
    for node in nodes:
        if isinstance(node, ast.Name) and node.id in ("eval", "exec") and node not in callees:
            yield "<computed code>", ast.Pass()
        elif isinstance(node, ast.FormattedValue) and isinstance(node.format_spec, ast.JoinedStr):
            parts = node.format_spec.values
            yield from (("<computed format>", getattr(p, "value")) for p in parts if _is_field(p))
        elif isinstance(node, ast.Call):
            name = getattr(node.func, "id", None) or getattr(node.func, "attr", "")
            if isinstance(node.func, ast.Attribute) and name in ("format", "format_map"):
                yield "<computed format>", node.func.value
            elif name in _TEXT_ARGUMENTS:
                mark, which = _TEXT_ARGUMENTS[name]
                spread = [each for each in node.args if isinstance(each, ast.Starred)]
                yield from ((mark, each) for each in [*node.args[which], *spread])


def _is_field(part: ast.expr) -> bool:
    return isinstance(part, ast.FormattedValue)


def _is_given(node: ast.AST, computed: set[str]) -> bool:
    parts: list[ast.AST]
    match node:
        case ast.Constant():
            return True
        case ast.Name():
            return node.id not in computed
        case ast.Subscript(slice=ast.Slice()):
            return False
        case ast.Attribute():
            return node.attr not in computed and _is_given(node.value, computed)
        case ast.Subscript() | ast.Starred():
            parts = [node.value]
        case ast.IfExp():
            parts = [node.body, node.orelse]
        case ast.Tuple() | ast.List() | ast.Set():
            parts = [*node.elts]
        case ast.Dict():
            parts = [*filter(None, node.keys), *node.values]
        case ast.Call(func=ast.Attribute() as method) if method.attr in _PARTS:
            parts = [method.value, *node.args[1:]]
        case ast.Call(func=ast.Name() as function) if function.id in _REARRANGES:
            parts = [*node.args]
        case _:
            return False
    return all(_is_given(part, computed) for part in parts)


def _computed_names(nodes: list[ast.AST]) -> set[str]:
    """Scopes are not told apart."""
    flows = [flow for node in nodes for flow in _flows(node)]
    mentioned = {getattr(node, "id", None) or getattr(node, "attr", "") for node in nodes}
    computed: set[str] = set()
    for node in nodes:
        if isinstance(node, ast.FunctionDef | ast.Lambda):
            names = [each.arg for each in ast.walk(node.args) if isinstance(each, ast.arg)]
            # What nothing calls is the job itself. Its first argument is the table.
            name = getattr(node, "name", "__lambda__")
            is_job = name not in mentioned and not name.startswith("__") and not node.col_offset
            computed.update(names[:1] if is_job else names)
    size = None
    while size != len(computed):
        size = len(computed)
        for target, source in flows:
            if not _is_given(source, computed):
                computed.update(_holders(target))
    return computed


def _holders(target: ast.AST) -> Iterator[str]:
    if isinstance(target, ast.Name | ast.Attribute):
        yield target.id if isinstance(target, ast.Name) else target.attr
    elif isinstance(target, ast.Subscript | ast.Starred):
        yield from _holders(target.value)
    elif isinstance(target, ast.Tuple | ast.List):
        yield from (name for each in target.elts for name in _holders(each))


def _flows(node: ast.AST) -> Iterator[tuple[ast.AST, ast.AST]]:
    """A target, and what goes into it. A node that is no expression is never given."""
    match node:
        case ast.Assign():
            yield from ((target, node.value) for target in node.targets)
        case ast.AnnAssign() | ast.NamedExpr() if node.value:
            yield node.target, node.value
        case ast.For() | ast.comprehension():
            yield node.target, node.iter
        case ast.AugAssign():
            yield node.target, node
        case ast.withitem() if node.optional_vars:
            yield node.optional_vars, node
        case ast.MatchAs() | ast.MatchStar() if node.name:
            yield ast.Name(node.name), node
        case ast.Call(func=ast.Attribute() as method) if method.attr in _CHANGES:
            yield from ((method.value, each) for each in [*node.args, *node.keywords])
