"""Edits the arithmetic in which only the data tells a NumPy number from a Python one.

Where an operand is surely NumPy's, `round` and `sum` work as NumPy has them. Where it only may be,
the job is refused if it comes to a value on which the two disagree. Each place calls a function of
its own, in a module that is sent with the job, so that pieces run it like the job's other code.
"""

import ast
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from .agreed import IS_NEWER
from .foreign_certain import Certain, converted_uses
from .snippets import Edit, span

MODULE = "_chunkwise_numpy"
ALIAS = "_numpy_checks"  # Its name in the job's modules.

_HEAD = """\
import builtins as plain
from datetime import timedelta
def refuse(place, why):
    __import__('sys').audit('chunkwise.refuse', place, why)
def is_wide(x):
    return type(x) is int and (x > 9223372036854775807 or x < -9223372036854775808)
def holds(x, kinds):
    if isinstance(x, dict): x = list(x.items())
    if not isinstance(x, (list, tuple, set, frozenset)): return False
    return any([isinstance(each, kinds) or holds(each, kinds) for each in x])
def item(x):
    return x if isinstance(x, (int, float)) else x.item()
def numpy_round(x, digits):
    if digits < 0: return type(x)(round(x / 10.0**-digits, 0) * 10.0**-digits)
    return round(x * 10.0**digits, 0) / 10.0**digits
def rounds_alike(x, digits):
    return digits is None or (type(x) is not float and (type(x) is not int or digits >= 0))"""
_POWER = """\
if isinstance(x, (int, float)) and type(y) is float and x < 0 and y % 1 != 0: REFUSE
if FLAG and type(x) is int and type(y) is int and (y < 0 or is_wide(x**y)): REFUSE
try: result = x**y
except (OverflowError, ZeroDivisionError): REFUSE"""
# The parameters and the body of each kind of function, and what the job "may not" do. FLAG says
# that the operand is surely NumPy's for "round", and elsewhere that it may be a NumPy integer.
_CHECKS = {
    "divisor": (
        "x",
        "if isinstance(x, (int, float)) and x == 0: REFUSE\nreturn x",
        "divide by zero",
    ),
    "remainder": (
        "x, y",
        "if isinstance(y, (int, float)) and y == 0 and not isinstance(x, str): REFUSE\n"
        "return x % y",
        "divide by zero",
    ),
    "divmod": (
        "x, y",
        "if isinstance(y, (int, float)) and y == 0: REFUSE\nreturn divmod(x, y)",
        "divide by zero",
    ),
    "fits": ("x", "if is_wide(x): REFUSE\nreturn x", "go past 64 bits"),
    "factor": ("x, y", "if type(x) is int and is_wide(x * y): REFUSE\nreturn y", "go past 64 bits"),
    "power": ("x, y", f"{_POWER}\nreturn result", "take a power that is complex or out of range"),
    "exponent": ("x, y", f"{_POWER}\nreturn y", "take a power that is complex or out of range"),
    "shift": ("x, y", "if is_wide(x << y): REFUSE\nreturn y", "go past 64 bits"),
    "round": (
        "number, ndigits",
        "if rounds_alike(number, ndigits): return round(number, ndigits)\n"
        "if abs(ndigits) > 22: REFUSE\n"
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
    "agreed": (
        "total, other",
        "if type(total) is float and total == total and total != other: REFUSE\nreturn total",
        "take a sum whose last digits depend on which floats are NumPy's",
    ),
    "fraction": ("x", "if type(x) is int: REFUSE\nreturn x", "take statistics of integers"),
    "number": ("x", "if type(x) is bool: REFUSE\nreturn x", "add a bool to a comparison"),
    "no_span": ("x", "if isinstance(x, timedelta): REFUSE\nreturn x", "make text of a span"),
    "quotient": (
        "x, y",
        "if isinstance(x, timedelta) and isinstance(y, (int, float)) and x / y * y != x: REFUSE\n"
        "return x / y",
        "divide a span into parts of a microsecond",
    ),
    "product": (
        "x, y",
        "span, times = (x, y) if type(x) is timedelta else (y, x)\n"
        "if type(span) is timedelta and type(times) is float and span and x * y / span != times:\n"
        "    REFUSE\nreturn x * y",
        "scale a span to parts of a microsecond",
    ),
    "shown": (
        "x",
        "if isinstance(x, (str, int, float)): return x\n"
        "if holds(x, (float, int if FLAG else bool)): REFUSE\nreturn x",
        "make text of a container",
    ),
}
KEEP_THE_TYPE = frozenset("harmonic_mean mean pstdev pvariance stdev variance".split())
_PURE = frozenset("abs float get int items len max min round values".split())
_DIVISIONS = ast.Div, ast.FloorDiv, ast.Mod
_BEFORE_OPERATOR = re.compile(rb"[\s)\\]*(#.*)?")

Holds = Callable[[ast.AST], bool]
# A call to put around a node, those for its parts, and what to replace in it.
Plan = tuple[str, dict[ast.AST, str], list[Edit]]
_NOTHING: Plan = "", {}, []


class Flow(NamedTuple):
    """Whether an expression may be of NumPy or pandas. `plain` are the uses that surely are not."""

    number: Holds
    integer: Holds
    truth: Holds
    time: Holds
    plain: set[ast.AST]


def _is_number(node: ast.AST) -> bool:
    return isinstance(node, ast.Constant) and isinstance(node.value, int | float)


def _is_text(node: ast.AST) -> bool:
    return isinstance(node, ast.Constant) and isinstance(node.value, str | bytes)


def _table_names(nodes: list[ast.AST]) -> set[str]:
    """The first parameters of the functions that the job does not name, if nothing assigns them."""
    names = [node for node in nodes if isinstance(node, ast.Name)]
    used = {each.id for each in names} | {getattr(node, "attr", "") for node in nodes}
    firsts: dict[bool, set[str]] = {True: set(), False: set()}
    for node in nodes:
        if isinstance(node, ast.FunctionDef) and node.args.args:
            firsts[node.name in used].add(node.args.args[0].arg)
    return firsts[False] - firsts[True] - {n.id for n in names if isinstance(n.ctx, ast.Store)}


def _start(node: ast.expr) -> ast.stmt:
    return span(node.lineno, node.col_offset, node.col_offset)


def _end(node: ast.expr) -> ast.stmt:
    return span(node.end_lineno or 0, node.end_col_offset or 0, node.end_col_offset or 0)


def _sign_of(node: ast.BinOp, lines: Sequence[str]) -> ast.stmt:
    line, column = node.left.end_lineno or 0, node.left.end_col_offset or 0
    while True:
        text = lines[line - 1].encode()
        skipped = _BEFORE_OPERATOR.match(text, column)
        if skipped and skipped.end() < len(text):
            return span(line, skipped.end(), skipped.end() + 1 + isinstance(node.op, ast.Pow))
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
        flow: Flow,
        params: Mapping[str, Any],
        variables: list[tuple[str, Any]],
        nodes: list[ast.AST],
    ) -> None:
        """`subject` says which variable holds what. `nodes` are all of the job's."""
        self._subject, self._flow = subject, flow
        self._sure = Certain(params, variables, nodes)
        self._hidden = {name for name, _ in variables}  # The job's own, in place of a built-in.
        self._hidden.update(n.name for n in nodes if isinstance(n, ast.FunctionDef))
        self._hidden.update(n.arg for n in nodes if isinstance(n, ast.arg))
        self._hidden.update(n.asname or n.name for n in nodes if isinstance(n, ast.alias))
        self._hidden.update(
            n.id for n in nodes if isinstance(n, ast.Name) and isinstance(n.ctx, ast.Store)
        )
        self._tables = _table_names(nodes)
        self._functions: dict[str, str] = {}  # Their names, by their text.
        self._openings: dict[ast.AST, str] = {}  # Calls whose last argument each node becomes.
        self._filename = ""
        self._lines: Sequence[str] = ()

    def module_text(self) -> str:
        return "\n".join([_HEAD, *(f"def {name}{text}" for text, name in self._functions.items())])

    def edits(self, body: list[Any], lines: Sequence[str], filename: str) -> list[Edit]:
        """Insertions at one place are in the order that they must have."""
        self._lines, self._filename = lines, filename
        self._flow.plain.update(converted_uses(body))
        return [edit for node in body for edit in self._edits(node)]

    def _function(self, kind: str, node: ast.expr | ast.stmt, flag: bool = False) -> str:
        parameters, body, what = _CHECKS[kind]
        shown = ast.unparse(node).partition("\n")[0]
        why = (
            f"{what} in `{shown}`, as {self._subject} and the cluster has no such library; pass "
            "its item(), to_pydatetime() or to_pytimedelta()"
        )
        refusal = f"refuse({f'{self._filename}, line {node.lineno}'!a}, {why!a})"
        body = body.replace("FLAG", str(flag)).replace("\n", "\n    ").replace("REFUSE", refusal)
        text = f"({parameters}):\n    {body}"
        return f"{ALIAS}.{self._functions.setdefault(text, f'{kind}_{len(self._functions)}')}"

    def _edits(self, node: ast.AST) -> Iterator[Edit]:
        own, openings, replacements = self._plan(node)
        calls = [each for each in (self._openings.pop(node, ""), own) if each]
        if calls and isinstance(node, ast.expr):
            yield _start(node), "".join(calls)
        self._openings |= openings
        for part in _editable_parts(node, self._lines):
            yield from self._edits(part)
        yield from replacements
        if calls and isinstance(node, ast.expr):
            yield _end(node), ")" * len(calls)

    def _around(self, kind: str, node: ast.expr, flag: bool = False) -> Plan:
        return f"{self._function(kind, node, flag)}(", {}, []

    def _on_parts(
        self, kind: str, node: Any, parts: Iterable[ast.expr], flag: bool = False
    ) -> Plan:
        return "", {part: f"{self._function(kind, node, flag)}(" for part in parts}, []

    def _in_place_of(self, kind: str, node: ast.BinOp, flag: bool = False) -> Plan:
        return f"{self._function(kind, node, flag)}(", {}, [(_sign_of(node, self._lines), ",")]

    def _plan(self, node: ast.AST) -> Plan:
        flow = self._flow
        match node:
            case ast.BinOp(ast.Constant(str()), ast.Mod(), right):
                return self._plan_text(node, getattr(right, "elts", [right]))
            case ast.BinOp(left, op, right) if flow.time(left) or flow.time(right):
                if isinstance(op, ast.Div | ast.Mult) and not flow.number(node):
                    return self._in_place_of(
                        "quotient" if isinstance(op, ast.Div) else "product", node
                    )
        match node:
            case ast.BinOp(left, op, right) if flow.number(left) or flow.number(right):
                return self._plan_operation(node, left, op, right)
            case ast.AugAssign(left, op, right) if flow.number(left) or flow.number(right):
                return self._plan_update(node, left, op, right)
            case ast.FormattedValue(value, _, None):
                return self._plan_text(value, [value])
            case ast.Call(_, given) if any(isinstance(each, ast.Starred) for each in given):
                pass
            case ast.Call(ast.Name("str" | "print") | ast.Attribute(_, "format"), given):
                return self._plan_text(node, given, getattr(node.func, "id", "") == "print")
            case ast.Call(ast.Attribute(value, "item"), [], []) if flow.number(value):
                line, end = node.end_lineno or 0, node.end_col_offset or 0
                if self._lines[line - 1].encode()[:end].endswith(b".item()"):
                    return f"{ALIAS}.item(", {}, [(span(line, end - len(".item()"), end), "")]
            case ast.Call(ast.Attribute(_, "prod"), [items]) if flow.integer(items):
                return self._around("fits", node)
            case ast.Call(
                ast.Name(name) | ast.Attribute(_, name),
                [ast.GeneratorExp(item) | ast.ListComp(item), *_],
            ) if name in KEEP_THE_TYPE and flow.integer(item):
                return self._on_parts("fraction", node, [item])
            case ast.Call(ast.Name(name) as function, [first, *_] as given):
                if name not in self._hidden and any(map(flow.number, given)):
                    return self._plan_call(node, function, first)
        return _NOTHING

    def _plan_operation(
        self, node: ast.BinOp, left: ast.expr, op: ast.operator, right: ast.expr
    ) -> Plan:
        constant = getattr(right, "value", None) if _is_number(right) else None
        is_integer = self._flow.integer(left) or self._flow.integer(right)
        if isinstance(op, ast.Mod) and not constant:
            return self._in_place_of("remainder", node)
        if isinstance(op, _DIVISIONS) and not constant:
            return self._on_parts("divisor", node, [right])
        if isinstance(op, ast.Pow) and type(constant) is not int:
            return self._in_place_of("power", node, is_integer)
        if is_integer and isinstance(op, ast.Mult | ast.Pow | ast.LShift):
            return self._around("fits", node)
        if isinstance(op, ast.Add | ast.Sub):  # Not a total, which a check would keep from folding.
            others = (b for a, b in ((left, right), (right, left)) if self._flow.truth(a))
            fresh = (each for each in others if isinstance(each, ast.Attribute | ast.Call))
            return self._on_parts(
                "number", node, [e for e in fresh if ".get(" not in ast.unparse(e)]
            )
        return _NOTHING

    def _plan_update(
        self, node: ast.AugAssign, left: ast.expr, op: ast.operator, right: ast.expr
    ) -> Plan:
        is_integer = self._flow.integer(left) or self._flow.integer(right)
        if isinstance(op, _DIVISIONS) and not isinstance(right, ast.Tuple):
            return self._on_parts("divisor", node, [right])
        if any(isinstance(each, ast.Call) for each in ast.walk(left)):  # It is evaluated again.
            return _NOTHING
        kind = {ast.Mult: "factor" * is_integer, ast.LShift: "shift", ast.Pow: "exponent"}.get(
            type(op)
        )
        if not kind:
            return _NOTHING
        return "", {right: f"{self._function(kind, node, is_integer)}({ast.unparse(left)}, "}, []

    def _plan_call(self, call: ast.Call, function: ast.Name, first: ast.expr) -> Plan:
        name, count = function.id, len(call.args) + len(call.keywords)
        is_integer = any(map(self._flow.integer, call.args))
        if name == "round" and count == 2 and self._flow.number(first):
            is_sure = self._sure.is_numpy_or_zero(first)
            return "", {}, [(function, self._function("round", call, is_sure))]
        if name in ("divmod", "pow") and len(call.args) == count == 2:
            kind = name.replace("pow", "power")
            return "", {}, [(function, self._function(kind, call, is_integer))]
        if name != "sum" or isinstance(getattr(first, "elt", None), ast.Compare):
            return _NOTHING
        around = f"{self._function('fits', call)}(" if is_integer else ""
        if not IS_NEWER:
            return around, {}, []
        # From 3.12 on it compensates for rounding, but only among Python's own floats.
        if self._sure.has_numpy_items(first):
            return around, {}, [(function, f"{ALIAS}.plain.sum")]
        if count == 1 and self._is_repeatable(first):  # Far cheaper than a list of the items.
            again = _end(call), f", {ALIAS}.plain.sum({ast.unparse(first)})"
            closed = _end(call), ")" * bool(around)
            return f"{around}{self._function('agreed', call)}(", {}, [again, closed]
        return around, {}, [(function, self._function("sum", call))]

    def _is_repeatable(self, items: ast.expr) -> bool:
        """Whether it changes nothing, and gives the same items when it is evaluated again."""
        nodes = list(ast.walk(items))
        if any(isinstance(n, ast.NamedExpr | ast.JoinedStr) or _is_text(n) for n in nodes):
            return False  # Its quotes might end an f-string.
        loops = [each.iter for each in getattr(items, "generators", [])] or [items]
        sources = (ast.unparse(each) for each in loops)
        callees = {ast.unparse(n.func).rpartition(".")[2] for n in nodes if isinstance(n, ast.Call)}
        return callees <= _PURE - self._hidden and all(
            each in self._tables or re.fullmatch(r"\w+\.(items|values)\(\)", each)
            for each in sources
        )

    def _plan_text(self, node: ast.expr, shown: list[ast.expr], is_printed: bool = False) -> Plan:
        """From NumPy 2 on, a container's text names the types of its numbers."""
        names_types = repr(sys.modules["numpy"].float64(1)) != "1.0" and not is_printed
        openings: dict[ast.AST, str] = {}
        for each in shown:
            if isinstance(each, ast.Compare | ast.GeneratorExp | ast.Starred):
                continue
            if self._flow.time(each):
                openings[each] = f"{self._function('no_span', node)}("
            elif names_types and self._flow.number(each) and not self._sure.is_numpy_or_zero(each):
                openings[each] = f"{self._function('shown', node, self._flow.integer(each))}("
        return "", openings, []
