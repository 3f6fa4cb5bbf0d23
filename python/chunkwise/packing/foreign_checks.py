"""Edits the arithmetic in which only the data tells a NumPy number from a Python one.

Where an operand is surely NumPy's, `round` and `sum` work as NumPy has them. Where it only may be,
and the job comes to a value on which the two disagree, it starts again with stand-ins. The edits
call small functions in a module that is sent with the job, so pieces run them like its other code.
"""

import ast
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from .agreed import IS_NEWER
from .foreign import Kind, is_numpy_1, libraries, time_units, widest_short_range
from .foreign_certain import Certain, Counts, converted_uses
from .snippets import Edit, span
from .values import SUPPORT

MODULE = "_chunkwise_numpy"
ALIAS = "_numpy_checks"  # Its name in the job's modules.

# `doubt` returns only in a run that has stand-ins, and each edit then does what the job says.
_HEAD = f"""\
import builtins
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
IS_PLAIN = not {SUPPORT}.has_stand_ins
plain = builtins if IS_PLAIN else {SUPPORT}
def doubt():
    if IS_PLAIN: __import__('sys').audit('chunkwise.stand_ins')
def is_wide(x):
    return type(x) is int and (x > 9223372036854775807 or x < -9223372036854775808)
def holds(x, kinds):
    if isinstance(x, dict): x = list(x.items())
    if not isinstance(x, (list, tuple, set, frozenset)):
        return not (x is None or isinstance(x, (str, int, float, date, timedelta, Decimal)))
    return any([isinstance(each, kinds) or holds(each, kinds) for each in x])
def skips_an_hour(x, y, z):
    if type(x) is not datetime: x, y = y, x
    if not IS_PLAIN or type(x) is not datetime or x.tzinfo is None: return False
    if type(y) is datetime: return x.tzinfo is y.tzinfo and x.utcoffset() != y.utcoffset()
    real = z.astimezone(timezone.utc).astimezone(z.tzinfo)
    return x.utcoffset() != z.utcoffset() or z.utcoffset() != real.utcoffset()
def nanoseconds(x):
    return ((x.days * 86400 + x.seconds) * 1000000 + x.microseconds) * 1000
def item(x):
    return x if type(x) is float or type(x) is int or type(x) is bool else x.item()
def numpy_round(x, digits):
    if digits < 0: return type(x)(round(x / 10.0**-digits, 0) * 10.0**-digits)
    return round(x * 10.0**digits, 0) / 10.0**digits
def rounds_alike(x, digits):
    return digits is None or (type(x) is not float and (type(x) is not int or digits >= 0))"""
_POWER = """\
if isinstance(x, (int, float)) and type(y) is float and x < 0 and y % 1 != 0: doubt()
if FLAG and type(x) is int and type(y) is int and (y < 0 or is_wide(x**y)): doubt()
try: x**y
except (OverflowError, ZeroDivisionError): doubt()"""
_ZERO = "isinstance(y, (int, float)) and y == 0"
# pandas cuts a span down to its unit, which may be a second.
_SCALED = """\
z = x SIGN y
if type(z) is timedelta and (z.microseconds or {}): doubt()"""
# It takes that many units as a float. These lines are written once for each UNIT that it may have.
_IN_UNITS = {
    "product": "if isinstance(x, timedelta) and isinstance(y, float):\n"
    "    if int(nanoseconds(x) // UNIT * y) * UNIT != nanoseconds(z): doubt()",
    "quotient": "if isinstance(x, timedelta) and isinstance(y, float):\n"
    "    if int(nanoseconds(x) // UNIT / y) * UNIT != nanoseconds(z): doubt()\n"
    "if UNIT == 1 and isinstance(y, timedelta) and (abs(x.days) > 103 or abs(y.days) > 103):\n"
    "    if float(nanoseconds(x)) / float(nanoseconds(y)) != z: doubt()",
}
_DIVIDED = _SCALED.format("z * y != x")
# Each kind of function: its parameters, its check, and what it gives. FLAG says that the operand is
# surely NumPy's for "round", and elsewhere that it may be a NumPy integer.
_CHECKS = {
    # A quotient of spans is plain, whatever has scaled them.
    "divisor": ("y", f"if {_ZERO} or type(y) is timedelta: doubt()", "y"),
    "remainder": ("x, y", f"if {_ZERO} and not isinstance(x, str): doubt()", "x % y"),
    "divmod": ("x, y", f"if {_ZERO}: doubt()", "divmod(x, y)"),
    "fits": ("x", "if is_wide(x): doubt()", "x"),
    "factor": ("x, y", "if type(x) is int and is_wide(x * y): doubt()", "y"),
    "power": ("x, y", _POWER, "x**y"),
    "exponent": ("x, y", _POWER, "y"),
    "shift": ("x, y", "if is_wide(x << y): doubt()", "y"),
    "round": (
        "number, ndigits",
        "if rounds_alike(number, ndigits) or number != number: return round(number, ndigits)\n"
        "if FLAG and IS_PLAIN and abs(ndigits) <= 22: return numpy_round(number, ndigits)\n"
        "if abs(ndigits) > 22 or numpy_round(number, ndigits) != round(number, ndigits): doubt()",
        "round(number, ndigits)",
    ),
    # From 3.12 on `sum` compensates for rounding up to the first of NumPy's floats, wherever it is.
    "sum": (
        "items, start=0",
        "items = list(items)\ntotal = sum(items, start)\n"
        "ends = (plain.sum(items[n:], sum(items[:n], start)) for n in range(len(items)))\n"
        "if type(total) is float and (len(items) > 300 or any(x != total for x in ends)): doubt()",
        "total",
    ),
    "total": ("x", "if type(x) is float or (FLAG and is_wide(x)): doubt()", "x"),
    "no_integer": ("x", "if type(x) is int: doubt()", "x"),
    "short": ("x", "if type(x) is int and (x < LEAST or x > MOST): doubt()", "x"),
    "no_whole": ("x", "if type(x) is int or type(x) is bool: doubt()", "x"),
    "no_bool": ("x", "if type(x) is bool: doubt()", "x"),
    "addend": ("x, y", "if type(x) is bool: doubt()", "y"),
    "no_scalar": ("x", "if isinstance(x, (int, float, date, timedelta)): doubt()", "x"),
    "no_text": ("x", "if isinstance(x, str): doubt()", "x"),
    # pandas counts the hours that pass, and datetime those on the clock.
    "later": ("x, y", "if skips_an_hour(x, y, x + y): doubt()", "x + y"),
    "earlier": ("x, y", "if skips_an_hour(x, y, x - y): doubt()", "x - y"),
    "no_span": ("x", "if type(x) is timedelta: doubt()", "x"),
    "shown": ("x", "if not isinstance(x, (str, int, float)) and holds(x, KINDS): doubt()", "x"),
    "shown_time": ("x", "if not isinstance(x, (str, int, float, date)): doubt()", "x"),
    "quotient": ("x, y", _DIVIDED.replace("SIGN", "/"), "z"),
    "whole_quotient": ("x, y", _DIVIDED.replace("SIGN", "//"), "z"),
    "product": (
        "x, y",
        "if type(y) is timedelta: x, y = y, x\n"
        + _SCALED.format("x and z / x != y").replace("SIGN", "*"),
        "z",
    ),
    "seconds": (
        "x",
        "if type(x) is timedelta and x.microseconds:\n"
        "    if x.total_seconds() != x.days * 86400 + x.seconds + x.microseconds / 1e6: doubt()",
        "x",
    ),
}
# Their result may fit in a NumPy integer although an operand does not.
_NARROWING = {ast.Add: "+", ast.Sub: "-", ast.FloorDiv: "//", ast.BitAnd: "&"}
_CHECKS |= {op.__name__.lower(): ("x, y", "", f"x {sign} y") for op, sign in _NARROWING.items()}
_OF_TIMES = {ast.Div: "quotient", ast.FloorDiv: "whole_quotient", ast.Mult: "product"}
KEEP_THE_TYPE = frozenset("harmonic_mean mean pstdev pvariance stdev variance".split())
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
    short: Holds
    truth: Holds
    time: Holds
    text: Holds
    member: Holds  # Whether it may be an attribute that only the library's value has.
    plain: set[ast.AST]
    plain_among: Callable[[list[ast.AST]], Iterable[ast.AST]]
    telling: set[str]  # Dumps of errors and messages, which need stand-ins once they are made.


def _is_number(node: ast.AST) -> bool:
    return isinstance(node, ast.Constant) and isinstance(node.value, int | float)


def _gives_a_zone(node: ast.AST) -> bool:
    match node:
        case ast.Call(ast.Attribute(_, name), _, keywords):
            return name == "astimezone" or any(each.arg == "tzinfo" for each in keywords)
    return False


def _short_checks(nodes: list[ast.AST], is_short: Holds) -> dict[ast.AST, str]:
    """A result must fit. A running total has no check of its own, so it may only take floats."""
    checks: dict[ast.AST, str] = {}
    totals: set[ast.AST] = set()
    for node in nodes:  # Each comes before its parts.
        match node:
            case ast.Assign([target], ast.BinOp(left, ast.Add(), right) as total) if is_short(
                total
            ):
                if ast.unparse(left) == ast.unparse(target) or ".get(" in ast.unparse(left):
                    totals.add(total)
                    checks[right] = "no_whole"
            case ast.AugAssign(left, op, right) if is_short(left) or is_short(right):
                if not isinstance(op, ast.Div):
                    checks[right] = "no_whole"
            case ast.Call(ast.Name("sum")) if is_short(node):
                checks[node] = "no_whole"
            case ast.BinOp() | ast.UnaryOp() | ast.Call(ast.Name("abs" | "round")):
                if node not in totals and is_short(node):
                    checks.setdefault(node, "short")
    return checks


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
            return span(
                line, skipped.end(), skipped.end() + 1 + isinstance(node.op, ast.Pow | ast.FloorDiv)
            )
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
        flow: Flow,
        params: Mapping[str, Any],
        variables: list[tuple[str, Any]],
        nodes: list[ast.AST],
        samples: Mapping[Kind, list[Any]],
        needs_stand_ins: bool,
    ) -> None:
        """`nodes` are all of the job's. `samples` are of the values that are sent."""
        self._flow, self._needs_stand_ins = flow, needs_stand_ins
        self._libraries, self._widest_short = libraries(samples), widest_short_range(samples)
        self._time_units = time_units(samples)
        self._sure = Certain(params, variables, nodes)
        self._counts = Counts(nodes)
        self._short_checks: dict[ast.AST, str] = {}
        self._changes_zones = any(_gives_a_zone(node) and flow.time(node) for node in nodes)
        self._hidden = {name for name, _ in variables}  # The job's own, in place of a built-in.
        self._hidden.update(n.name for n in nodes if isinstance(n, ast.FunctionDef))
        self._hidden.update(n.arg for n in nodes if isinstance(n, ast.arg))
        self._hidden.update(n.asname or n.name for n in nodes if isinstance(n, ast.alias))
        self._hidden.update(
            n.id for n in nodes if isinstance(n, ast.Name) and isinstance(n.ctx, ast.Store)
        )
        self._functions: dict[str, str] = {}  # Their names, by their text.
        self._openings: dict[ast.AST, str] = {}  # Calls whose last argument each node becomes.
        self._errors: set[ast.AST] = set()
        self._lines: Sequence[str] = ()

    def module_text(self) -> str:
        """It runs before any value is built."""
        lines = [f"{SUPPORT}.use_stand_ins()"] * self._needs_stand_ins
        lines += (
            f"if {SUPPORT}.has_stand_ins: {SUPPORT}.describe_libraries(*{self._libraries!a})",
            _HEAD,
        )
        return "\n".join(lines + [f"def {name}{text}" for text, name in self._functions.items()])

    def edits(self, body: list[Any], lines: Sequence[str]) -> list[Edit]:
        """Insertions at one place are in the order that they must have."""
        self._lines = lines
        nodes = [node for statement in body for node in ast.walk(statement)]
        self._flow.plain.update(converted_uses(body), self._flow.plain_among(nodes))
        self._short_checks = _short_checks(nodes, self._flow.short)
        for node in nodes:
            error = getattr(node, "exc", None) or getattr(node, "msg", None)
            self._errors.update([error] if error and ast.dump(error) in self._flow.telling else [])
        return [edit for node in body for edit in self._edits(node)]

    def _function(self, kind: str, flag: bool = False, kinds: str = "", misfit: str = "") -> str:
        parameters, check, result = _CHECKS[kind]
        for unit in self._time_units if kind in _IN_UNITS else ():
            check += "\n" + _IN_UNITS[kind].replace("UNIT", str(unit))
        if misfit:
            check += f"\nif isinstance(x, int) and isinstance(y, int) and ({misfit}): doubt()"
        body = check.replace("FLAG", str(flag)).replace("KINDS", kinds)
        least, most = self._libraries[-1]
        body = body.replace("LEAST", str(least)).replace("MOST", str(most))
        text = f"({parameters}):\n{body}\nreturn {result}".replace("\n", "\n    ")
        return f"{ALIAS}.{self._functions.setdefault(text, f'{kind}_{len(self._functions)}')}"

    def _unchecked(self) -> Plan:
        self._needs_stand_ins = True
        return _NOTHING

    def _edits(self, node: ast.AST) -> Iterator[Edit]:
        own, openings, replacements = self._plan(node)
        calls = [each for each in (self._openings.pop(node, ""), self._outer(node), own) if each]
        if calls and isinstance(node, ast.expr):
            yield _start(node), "".join(calls)
        self._openings |= openings
        editable = list(_editable_parts(node, self._lines))
        for part in ast.iter_child_nodes(node):
            if part in editable:
                yield from self._edits(part)
            elif any(self._plan(each) != _NOTHING or self._outer(each) for each in ast.walk(part)):
                self._unchecked()
        yield from replacements
        if calls and isinstance(node, ast.expr):
            yield _end(node), ")" * len(calls)

    def _outer(self, node: ast.AST) -> str:
        if node in self._errors:
            return f"({ALIAS}.doubt() or "
        return f"{self._function(self._short_checks[node])}(" if node in self._short_checks else ""

    def _around(self, kind: str, flag: bool = False) -> Plan:
        return f"{self._function(kind, flag)}(", {}, []

    def _on_parts(self, kind: str, parts: Iterable[ast.expr]) -> Plan:
        return "", {part: f"{self._function(kind)}(" for part in parts}, []

    def _in_place_of(
        self, kind: str, node: ast.BinOp, flag: bool = False, misfit: str = ""
    ) -> Plan:
        function = self._function(kind, flag, misfit=misfit)
        return f"{function}(", {}, [(_sign_of(node, self._lines), ",")]

    def _misfit(self, node: ast.expr, is_division: bool) -> str:
        """The test for an integer `x` or `y` that NumPy refuses here, or turns into a float."""
        if self._short_checks.get(node) == "short" and not is_numpy_1():
            return "x < {0} or y < {0} or x > {1} or y > {1}".format(*self._widest_short)
        if not (is_division and self._flow.integer(node)):
            return ""
        return f"{2**63 - 1} < x < {2**64}" if is_numpy_1() else f"x > {2**63 - 1} or x < {-2**63}"

    def _plan(self, node: ast.AST) -> Plan:
        flow = self._flow
        match node:
            case ast.BinOp(ast.Constant(str(text)), ast.Mod(), right):
                is_shown = re.search(r"%(\(.*?\))?[^a-zA-Z]*s", text)
                return self._plan_text(getattr(right, "elts", [right]) if is_shown else [])
            case ast.BinOp(left, op, right) if type(op) in _OF_TIMES and flow.time(node):
                if flow.number(node):
                    return self._unchecked()
                return self._in_place_of(_OF_TIMES[type(op)], node)
            case ast.BinOp(left, ast.Mod(), right) if flow.time(right):
                if flow.number(node):
                    return self._unchecked()
                return self._on_parts("no_text", [left])
            case ast.BinOp(_, ast.Add() | ast.Sub() as op) if self._changes_zones and flow.time(
                node
            ):
                if flow.truth(node.left) or flow.truth(node.right):
                    return self._unchecked()
                return self._in_place_of("later" if isinstance(op, ast.Add) else "earlier", node)
            case ast.AugAssign(left, op, right) if type(op) in _OF_TIMES or self._changes_zones:
                if flow.time(left) or flow.time(right):
                    return self._unchecked()
            case ast.Call(ast.Attribute(value, "total_seconds")) if flow.time(value):
                return self._on_parts("seconds", [value])
        match node:
            case ast.BinOp(left, op, right) if flow.number(left) or flow.number(right):
                return self._with_operands_checked(
                    node, self._plan_operation(node, left, op, right)
                )
            case ast.AugAssign(left, op, right) if flow.number(left) or flow.number(right):
                return self._plan_update(left, op, right)
            case ast.Attribute(value, _, ast.Load()) if flow.member(node):
                return self._on_parts("no_scalar", [value])
            case ast.Call(ast.Name("round" | "pow"), _, keywords) if flow.number(node) and any(
                each.arg in ("number", "exp") for each in keywords
            ):
                return self._unchecked()
            case ast.FormattedValue(value, conversion, spec) if not spec or conversion == ord("s"):
                return self._plan_text([value])
            case ast.Call(_, given) if any(isinstance(each, ast.Starred) for each in given):
                pass
            case ast.Call(ast.Name("print"), given, keywords):
                if any(each.arg == "file" for each in keywords):
                    return self._plan_text(given)
                return self._on_parts("no_span", filter(flow.time, given))
            case ast.Call(ast.Name("str" | "format") | ast.Attribute(_, "format"), given):
                return self._plan_text([*given, *(each.value for each in node.keywords)])
            case ast.Call(ast.Attribute(value, "item"), [], []) if flow.number(value):
                line, end = node.end_lineno or 0, node.end_col_offset or 0
                if self._lines[line - 1].encode()[:end].endswith(b".item()"):
                    return f"{ALIAS}.item(", {}, [(span(line, end - len(".item()"), end), "")]
                return self._unchecked()
            case ast.Call(ast.Attribute(value, "total"), []) if IS_NEWER and flow.number(value):
                return self._unchecked()
            case ast.Call(ast.Attribute(value, "item")) if flow.text(value):
                return self._unchecked()
            case ast.Call(ast.Attribute(_, "prod"), [items]) if flow.integer(items):
                return self._around("fits")
            case ast.Call(
                ast.Name(name) | ast.Attribute(_, name),
                [ast.GeneratorExp(item) | ast.ListComp(item), *_],
            ) if name in KEEP_THE_TYPE and flow.integer(item):
                return self._on_parts("no_integer", [item])
            case ast.Call(ast.Name(name) as function, [first, *_] as given):
                if name not in self._hidden and any(map(flow.number, given)):
                    return self._plan_call(node, function, first)
        return _NOTHING

    def _with_operands_checked(self, node: ast.BinOp, plan: Plan) -> Plan:
        misfit = self._misfit(
            node, isinstance(node.op, ast.FloorDiv) and not _is_number(node.right)
        )
        if not misfit or type(node.op) not in _NARROWING:
            return plan
        own, _, replacements = self._in_place_of(
            type(node.op).__name__.lower(), node, misfit=misfit
        )
        return own, plan[1], replacements

    def _plan_operation(
        self, node: ast.BinOp, left: ast.expr, op: ast.operator, right: ast.expr
    ) -> Plan:
        constant = getattr(right, "value", None) if _is_number(right) else None
        is_integer = self._flow.integer(left) or self._flow.integer(right)
        if isinstance(op, ast.Mod) and not constant:
            return self._in_place_of("remainder", node, misfit=self._misfit(node, True))
        if isinstance(op, _DIVISIONS) and not constant:
            return self._on_parts("divisor", [right])
        if isinstance(op, ast.Pow) and type(constant) is not int:
            return self._in_place_of("power", node, is_integer)
        if is_integer and isinstance(op, ast.Mult | ast.Pow | ast.LShift):
            return self._around("fits")
        if isinstance(op, ast.Add | ast.Sub):
            others = (b for a, b in ((left, right), (right, left)) if self._flow.truth(a))
            return self._on_parts("no_bool", [e for e in others if not self._counts.has(e)])
        return _NOTHING

    def _plan_update(self, left: ast.expr, op: ast.operator, right: ast.expr) -> Plan:
        is_integer = self._flow.integer(left) or self._flow.integer(right)
        if isinstance(op, _DIVISIONS) and not isinstance(right, ast.Tuple):
            return self._on_parts("divisor", [right])
        kind = {ast.Mult: "factor" * is_integer, ast.LShift: "shift", ast.Pow: "exponent"}.get(
            type(op)
        )
        if isinstance(op, ast.Add | ast.Sub):
            if self._flow.truth(left) and not self._counts.has(right):
                return self._on_parts("no_bool", [right])
            kind = "addend" * (self._flow.truth(right) and not self._counts.has(left))
        if not kind:
            return _NOTHING
        if any(isinstance(each, ast.Call) for each in ast.walk(left)):  # It is evaluated again.
            return self._unchecked()
        return "", {right: f"{self._function(kind, is_integer)}({ast.unparse(left)}, "}, []

    def _plan_call(self, call: ast.Call, function: ast.Name, first: ast.expr) -> Plan:
        name, count = function.id, len(call.args) + len(call.keywords)
        is_integer = any(map(self._flow.integer, call.args))
        if name == "round" and count == 2 and self._flow.number(first):
            is_sure = self._sure.is_numpy_or_zero(first)
            return "", {}, [(function, self._function("round", is_sure))]
        if name in ("divmod", "pow") and len(call.args) == count == 2:
            kind = name.replace("pow", "power")
            misfit = self._misfit(call, name == "divmod")
            return "", {}, [(function, self._function(kind, is_integer, misfit=misfit))]
        if name != "sum" or isinstance(getattr(first, "elt", None), ast.Compare):
            return _NOTHING
        around = f"{self._function('fits')}(" if is_integer else ""
        if not IS_NEWER:
            return around, {}, []
        if self._sure.has_numpy_items(first):
            return around, {}, [(function, f"{ALIAS}.plain.sum")]
        loops = [each.iter for each in getattr(first, "generators", [])]
        if all(re.fullmatch(r".*\.(items|values)\(\)", ast.unparse(each)) for each in loops):
            return around, {}, [(function, self._function("sum"))]
        # It may go through a table, of which a list would be far too slow.
        return self._around("total", is_integer)

    def _plan_text(self, shown: list[ast.expr]) -> Plan:
        """From NumPy 2 on, a container's text names the types of its numbers."""
        flow, names_types = self._flow, repr(sys.modules["numpy"].float64(1)) != "1.0"
        openings: dict[ast.AST, str] = {}
        for each in shown:
            if isinstance(each, ast.Compare | ast.GeneratorExp | ast.Starred):
                continue
            is_number = flow.number(each) and not self._sure.is_numpy_or_zero(each)
            if flow.time(each):
                openings[each] = f"{self._function('shown_time')}("
            elif names_types and (is_number or flow.text(each)):
                kinds = "float, " + ("int" if flow.integer(each) else "bool")
                kinds += ", str" * flow.text(each)
                openings[each] = f"{self._function('shown', kinds=f'({kinds})')}("
        return "", openings, []
