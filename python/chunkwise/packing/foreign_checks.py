"""Edits the arithmetic in which only the data tells a NumPy number from a Python one.

Where an operand is surely NumPy's, `round` and `sum` work as NumPy has them. Where it only may be,
the job is refused if it comes to a value on which the two disagree. Each place calls a function of
its own, in a module that is sent with the job, so that pieces run it like the job's other code.
"""

import ast
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

from .agreed import IS_NEWER
from .foreign_certain import Certain
from .snippets import Edit, span

MODULE = "_chunkwise_numpy"
ALIAS = "_numpy_checks"  # Its name in the job's modules.

_HEAD = """\
import builtins as plain
def refuse(place, why):
    __import__('sys').audit('chunkwise.refuse', place, why)
def is_wide(x):
    return type(x) is int and (x > 9223372036854775807 or x < -9223372036854775808)
def holds(x, kinds):
    if isinstance(x, dict): x = list(x.items())
    if not isinstance(x, (list, tuple, set, frozenset)): return False
    return any([isinstance(each, kinds) or holds(each, kinds) for each in x])
def numpy_round(x, digits):
    return round(x * 10.0**digits, 0) / 10.0**digits
def rounds_alike(x, digits):
    return digits is None or (type(x) is not float and (type(x) is not int or digits >= 0))"""
# The parameters and the body of each kind of function, and what the job "may not" do. FLAG says
# that the operand is surely NumPy's for "round", and elsewhere that it may be a NumPy integer.
_CHECKS = {
    "divisor": (
        "x",
        "if isinstance(x, (int, float)) and x == 0: REFUSE\nreturn x",
        "divide by zero",
    ),
    "divmod": (
        "x, y",
        "if isinstance(y, (int, float)) and y == 0: REFUSE\nreturn divmod(x, y)",
        "divide by zero",
    ),
    "fits": ("x", "if is_wide(x): REFUSE\nreturn x", "go past 64 bits"),
    "factor": ("x, y", "if type(x) is int and is_wide(x * y): REFUSE\nreturn y", "go past 64 bits"),
    "power": (
        "x, y",
        "if isinstance(x, (int, float)) and type(y) is float and x < 0 and y % 1 != 0: REFUSE\n"
        "if FLAG and type(x) is int and type(y) is int and (y < 0 or is_wide(x**y)): REFUSE\n"
        "try: return x**y\nexcept (OverflowError, ZeroDivisionError): REFUSE",
        "take a power that is complex or out of range",
    ),
    "round": (
        "number, ndigits",
        "if rounds_alike(number, ndigits): return round(number, ndigits)\n"
        "if ndigits < 0 or ndigits > 22: REFUSE\n"
        "rounded = numpy_round(number, ndigits)\n"
        "if not FLAG and rounded != round(number, ndigits) and number == number: REFUSE\n"
        "return rounded",
        "round a number that NumPy rounds otherwise",
    ),
    "sum": (
        "items, start=0",
        "items = list(items)\ntotal = sum(items, start)\n"
        "if type(total) is float and total == total and total != plain.sum(items, start): REFUSE\n"
        "return total",
        "take a sum whose last digits depend on which floats are NumPy's",
    ),
    "shown": (
        "x",
        "if isinstance(x, (str, int, float)): return x\n"
        "if holds(x, (float, int if FLAG else bool)): REFUSE\nreturn x",
        "make text of a container",
    ),
}
_DIVISIONS = ast.Div, ast.FloorDiv, ast.Mod
_BEFORE_OPERATOR = re.compile(rb"[\s)\\]*(#.*)?")

Holds = Callable[[ast.AST], bool]


def _is_number(node: ast.AST) -> bool:
    return isinstance(node, ast.Constant) and isinstance(node.value, int | float)


def _start(node: ast.expr) -> ast.stmt:
    return span(node.lineno, node.col_offset, node.col_offset)


def _end(node: ast.expr) -> ast.stmt:
    return span(node.end_lineno or 0, node.end_col_offset or 0, node.end_col_offset or 0)


def _power_sign(node: ast.BinOp, lines: Sequence[str]) -> ast.stmt:
    line, column = node.left.end_lineno or 0, node.left.end_col_offset or 0
    while True:
        text = lines[line - 1].encode()
        skipped = _BEFORE_OPERATOR.match(text, column)
        if skipped and skipped.end() < len(text):
            return span(line, skipped.end(), skipped.end() + len("**"))
        line, column = line + 1, 0


def _editable_parts(node: ast.AST, lines: Sequence[str]) -> Iterator[ast.AST]:
    """Not a field of an f-string that shows its own text, or whose place 3.11 has wrong."""
    if not isinstance(node, ast.JoinedStr):
        yield from ast.iter_child_nodes(node)
        return
    for field in (each for each in node.values if isinstance(each, ast.FormattedValue)):
        value = field.value
        line = "".join(lines[value.lineno - 1 : value.lineno]).encode()
        text = line[value.col_offset : value.end_col_offset].decode(errors="replace")
        try:
            is_there = ast.dump(ast.parse(text, mode="eval").body) == ast.dump(value)
        except (SyntaxError, ValueError):
            continue
        if is_there and not re.match(rb"[\s)]*=", line[value.end_col_offset :]):
            yield field


class Checks:
    def __init__(
        self,
        subject: str,
        holds_number: Holds,
        holds_integer: Holds,
        params: Mapping[str, Any],
        variables: list[tuple[str, Any]],
        nodes: list[ast.AST],
    ) -> None:
        """`subject` says which variable holds what. `nodes` are all of the job's."""
        self._subject, self._holds, self._holds_integer = subject, holds_number, holds_integer
        self._sure = Certain(params, variables, nodes)
        self._hidden = {name for name, _ in variables}  # The job's own, in place of a built-in.
        self._hidden.update(n.name for n in nodes if isinstance(n, ast.FunctionDef))
        self._hidden.update(n.arg for n in nodes if isinstance(n, ast.arg))
        self._texts = {name for name, v in (*params.items(), *variables) if isinstance(v, str)}
        for node in nodes:
            match node:
                case ast.Assign([ast.Name(name)], ast.Constant(str())):
                    self._texts.add(name)
        self._functions: dict[str, str] = {}  # Their names, by their text.
        self._filename = ""
        self._lines: Sequence[str] = ()

    def module_text(self) -> str:
        return "\n".join([_HEAD, *(f"def {name}{text}" for text, name in self._functions.items())])

    def edits(self, body: Iterable[ast.AST], lines: Sequence[str], filename: str) -> list[Edit]:
        """Insertions at one place are in the order that they must have."""
        self._lines, self._filename = lines, filename
        return [edit for node in body for edit in self._edits(node)]

    def _function(self, kind: str, node: ast.expr | ast.stmt, flag: bool = False) -> str:
        parameters, body, what = _CHECKS[kind]
        shown = ast.unparse(node).partition("\n")[0]
        why = (
            f"{what} in `{shown}`, as {self._subject} and the cluster has no NumPy; convert it "
            "with item() or tolist()"
        )
        refusal = f"refuse({f'{self._filename}, line {node.lineno}'!a}, {why!a})"
        body = body.replace("FLAG", str(flag)).replace("\n", "\n    ").replace("REFUSE", refusal)
        text = f"({parameters}):\n    {body}"
        return f"{ALIAS}.{self._functions.setdefault(text, f'{kind}_{len(self._functions)}')}"

    def _edits(self, node: ast.AST, opening: str = "") -> Iterator[Edit]:
        """With an `opening`, the node becomes the last argument of that call."""
        own, openings, replacements = self._plan(node)
        calls = [each for each in (opening, own) if each]
        if calls and isinstance(node, ast.expr):
            yield _start(node), "".join(calls)
        for part in _editable_parts(node, self._lines):
            yield from self._edits(part, openings.get(part, ""))
        yield from replacements
        if calls and isinstance(node, ast.expr):
            yield _end(node), ")" * len(calls)

    def _plan(self, node: ast.AST) -> tuple[str, dict[ast.AST, str], list[Edit]]:
        """A call to put around the node, those for its parts, and what to replace in it."""
        match node:
            case ast.BinOp(left, op, right) | ast.AugAssign(left, op, right):
                if self._holds(left) or self._holds(right):
                    return self._plan_operation(node, left, op, right)
            case ast.Call(ast.Name(name) as function, [first, *_] as given):
                is_plain = not any(isinstance(each, ast.Starred) for each in given)
                if is_plain and name not in self._hidden and any(map(self._holds, given)):
                    return self._plan_call(node, function, first)
            case ast.Call(ast.Attribute(_, "prod"), [items]) if self._holds_integer(items):
                return f"{self._function('fits', node)}(", {}, []
            case ast.FormattedValue(value, _, None) if self._may_show_types(value):
                return (
                    "",
                    {value: f"{self._function('shown', value, self._holds_integer(value))}("},
                    [],
                )
        return "", {}, []

    def _plan_operation(
        self, node: ast.BinOp | ast.AugAssign, left: ast.expr, op: ast.operator, right: ast.expr
    ) -> tuple[str, dict[ast.AST, str], list[Edit]]:
        is_text = isinstance(getattr(left, "value", None), str) or isinstance(left, ast.JoinedStr)
        if is_text or getattr(left, "id", "") in self._texts or isinstance(right, ast.Tuple):
            return "", {}, []
        constant = getattr(right, "value", None) if _is_number(right) else None
        if isinstance(op, _DIVISIONS) and not constant:
            return "", {right: f"{self._function('divisor', node)}("}, []
        is_integer = any(map(self._holds_integer, (left, right)))
        if isinstance(node, ast.AugAssign):
            is_pure = not any(isinstance(each, ast.Call) for each in ast.walk(left))
            if is_integer and isinstance(op, ast.Mult) and is_pure:
                return "", {right: f"{self._function('factor', node)}({ast.unparse(left)}, "}, []
        elif isinstance(op, ast.Pow) and type(constant) is not int:
            comma = _power_sign(node, self._lines), ","
            return f"{self._function('power', node, is_integer)}(", {}, [comma]
        elif is_integer and isinstance(op, ast.Mult | ast.Pow | ast.LShift):
            return f"{self._function('fits', node)}(", {}, []
        return "", {}, []

    def _plan_call(
        self, call: ast.Call, function: ast.Name, first: ast.expr
    ) -> tuple[str, dict[ast.AST, str], list[Edit]]:
        name, count = function.id, len(call.args) + len(call.keywords)
        if name == "str" and count == 1 and self._may_show_types(first):
            return "", {first: f"{self._function('shown', call, self._holds_integer(first))}("}, []
        if name == "round" and count == 2 and self._holds(first):
            is_sure = self._sure.is_numpy_or_zero(first)
            return "", {}, [(function, self._function("round", call, is_sure))]
        if name in ("divmod", "pow") and len(call.args) == count == 2:
            return (
                "",
                {},
                [
                    (
                        function,
                        self._function(
                            name.replace("pow", "power"),
                            call,
                            any(map(self._holds_integer, call.args)),
                        ),
                    )
                ],
            )
        if name != "sum" or isinstance(getattr(first, "elt", None), ast.Compare):
            return "", {}, []
        around = f"{self._function('fits', call)}(" if self._holds_integer(first) else ""
        if not IS_NEWER:
            return around, {}, []
        # From 3.12 on it compensates for rounding, but only among Python's own floats.
        is_sure = self._sure.has_numpy_items(first)
        other = f"{ALIAS}.plain.sum" if is_sure else self._function("sum", call)
        return around, {}, [(function, other)]

    def _may_show_types(self, node: ast.expr) -> bool:
        """From NumPy 2 on, a container's text names the types of its numbers."""
        names_types = repr(sys.modules["numpy"].float64(1)) != "1.0"
        is_scalar = self._sure.is_numpy_or_zero(node) or isinstance(
            node, ast.Compare | ast.GeneratorExp
        )
        return names_types and self._holds(node) and not is_scalar
