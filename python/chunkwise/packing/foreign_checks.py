"""Edits a job so that each operation on what may be NumPy's or pandas' is checked as it runs.

The checks are those of foreign_list.py, in a module that is sent with the job, so pieces run them
like its other code. If one fails, or an operation has none, the job runs with stand-ins. Where an
operand is surely NumPy's, `round` and `sum` work as NumPy has them.
"""

import ast
import re
import sys
import textwrap
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from . import foreign_list as listed
from .agreed import IS_NEWER
from .foreign import Kind, WithArrays, libraries, short_range, times_equal_dates
from .foreign_certain import Certain, converted_uses
from .foreign_routes import name_of
from .snippets import Edit, span
from .values import SUPPORT

MODULE = "_chunkwise_numpy"
ALIAS = "_numpy_checks"  # Its name in the job's modules.

KEEP_THE_TYPE = frozenset("mean pstdev pvariance stdev variance".split())
_SEEK_THEIR_SECOND = frozenset(
    "bisect bisect_left bisect_right heappush heappushpop heapreplace insort insort_left".split()
)
# These compare the items of their last argument, or else of their owner.
_SORT = frozenset(
    """heapify max median median_high median_low min most_common nlargest nsmallest quantiles sort
    sorted""".split()
)
_TAKE_A_KEY = frozenset("add discard get pop remove setdefault".split())
_TAKE_KEYS = frozenset(
    """Counter dict difference fromkeys frozenset intersection isdisjoint issubset issuperset set
    union update""".split()
)
_COMPUTE = frozenset("abs divmod pow round sum".split())
_BEFORE_OPERATOR = re.compile(rb"[\s)\\]*(#.*)?")

Holds = Callable[[ast.AST], bool]
# A call to put around a node, those for its parts, and what to replace in it.
Plan = tuple[str, dict[ast.AST, list[str]], list[Edit]]
_NOTHING: Plan = "", {}, []


class Flow(NamedTuple):
    """Whether an expression may be of NumPy or pandas. `plain` are the uses that surely are not."""

    number: Holds
    integer: Holds  # Or a bool.
    short: Holds
    truth: Holds
    time: Holds
    text: Holds
    member: Holds  # Whether it may be an attribute that only the library's value has.
    hashed: Holds  # Whether it surely is a set or a dict.
    has_counter: bool
    has_decimal_keys: bool  # Among the values that are sent.
    plain: set[ast.AST]
    plain_among: Callable[[list[ast.AST]], Iterable[ast.AST]]
    telling: set[str]  # Dumps of errors and messages, which need stand-ins once they are made.


def _is_harmless(node: ast.AST) -> bool:
    """Whether it is a constant that passes each check of what is compared."""
    value: Any = node.value if isinstance(node, ast.Constant) else node
    return value is None or type(value) is str or type(value) in (int, float) and value < 2**53


def _sought(node: ast.AST) -> ast.expr | None:
    """What it may look for in a set or a dict."""
    match node:
        case ast.Subscript(_, key) | ast.Compare(key, [ast.In() | ast.NotIn()]):
            return None if isinstance(key, ast.Slice) else key
        case ast.Call(function, [key, *_]) if name_of(function) in _TAKE_A_KEY | _TAKE_KEYS:
            return key
        case ast.DictComp(key) | ast.SetComp(key):
            return key
        case ast.Set() | ast.BinOp(_, ast.BitAnd() | ast.BitOr() | ast.BitXor()):
            return node
    return None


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
            width = len(listed.OPERATORS[type(node.op)].sign)
            return span(line, skipped.end(), skipped.end() + width)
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
        self._libraries, self._short_range = libraries(samples), short_range(samples)
        self._arrays = params.arrays if isinstance(params, WithArrays) else frozenset()
        self._sure = Certain(params, variables, nodes)
        self._seeks_integers = any(map(flow.integer, filter(None, map(_sought, nodes))))
        self._needs_stand_ins |= self._seeks_integers and flow.has_decimal_keys
        self._catches_types = "TypeError" in map(name_of, nodes)
        self._hidden = {name for name, _ in variables}  # The job's own, in place of a built-in.
        self._defined = {n.name for n in nodes if isinstance(n, ast.FunctionDef)}
        self._hidden.update(n.arg for n in nodes if isinstance(n, ast.arg))
        self._hidden.update(n.asname or n.name for n in nodes if isinstance(n, ast.alias))
        self._hidden.update(
            n.id for n in nodes if isinstance(n, ast.Name) and isinstance(n.ctx, ast.Store)
        )
        self._functions: dict[str, str] = {}  # Their names, by their text.
        self._openings: dict[
            ast.AST, list[str]
        ] = {}  # Calls whose last argument each node becomes.
        self._errors: set[ast.AST] = set()
        self._lines: Sequence[str] = ()

    def module_text(self) -> str:
        """It runs before any value is built."""
        lines = [f"{SUPPORT}.use_stand_ins()"] * self._needs_stand_ins
        lines += (
            f"if {SUPPORT}.has_stand_ins: {SUPPORT}.describe_libraries(*{self._libraries!a})",
            listed.HEAD,
        )
        return "\n".join(lines + [f"def {name}{text}" for text, name in self._functions.items()])

    def edits(self, body: list[Any], lines: Sequence[str]) -> list[Edit]:
        """Insertions at one place are in the order that they must have."""
        self._lines = lines
        nodes = [node for statement in body for node in ast.walk(statement)]
        self._flow.plain.update(converted_uses(body), self._flow.plain_among(nodes))
        for node in nodes:
            error = getattr(node, "exc", None) or getattr(node, "msg", None)
            self._errors.update([error] if error and ast.dump(error) in self._flow.telling else [])
        return [edit for node in body for edit in self._edits(node)]

    def _function(self, kind: str, parameters: str, body: str) -> str:
        text = f"({parameters}):\n{textwrap.indent(body, '    ')}".replace(f"{ALIAS}.", "")
        return f"{ALIAS}.{self._functions.setdefault(text, f'{kind}_{len(self._functions)}')}"

    def _call(self, kind: str, parameters: str, check: str, result: str) -> str:
        body = f"if IS_PLAIN:\n{textwrap.indent(check, '    ')}\nreturn {result}"
        return self._function(kind, parameters, body) + "("

    def _check(self, kind: str, **settings: object) -> str:
        condition = listed.VALUE_CHECKS[kind]
        for name, value in settings.items():
            condition = condition.replace(name, str(value))
        return self._call(kind, "x", f"if not ({condition}): doubt()", "x")

    def _each(self, check: str) -> str:
        return self._function("each", "x", listed.EACH.replace("CHECK", check)) + "("

    def _unchecked(self) -> Plan:
        self._needs_stand_ins = True
        return _NOTHING

    def _edits(self, node: ast.AST) -> Iterator[Edit]:
        own, openings, replacements = self._plan(node)
        error = f"({ALIAS}.doubt() or " * (node in self._errors)
        calls = [each for each in (*self._openings.pop(node, ()), error, own) if each]
        if calls and isinstance(node, ast.expr):
            yield _start(node), "".join(calls)
        for inner, more in *self._key_checks(node), *openings.items():
            self._openings.setdefault(inner, []).extend(more)
        editable = list(_editable_parts(node, self._lines))
        for part in ast.iter_child_nodes(node):
            if part in editable:
                yield from self._edits(part)
            elif any(self._plan(e) != _NOTHING or e in self._openings for e in ast.walk(part)):
                self._unchecked()
        yield from replacements
        if calls and isinstance(node, ast.expr):
            yield _end(node), ")" * len(calls)

    def _on_parts(self, kind: str, parts: Iterable[ast.expr]) -> Plan:
        """A generator passes each, and may lack brackets of its own."""
        return "", {e: [self._check(kind)] for e in parts if type(e) is not ast.GeneratorExp}, []

    def _key_checks(self, node: ast.AST) -> Iterator[tuple[ast.AST, list[str]]]:
        """No Decimal may become a key in a job that looks for a NumPy integer."""
        if not self._seeks_integers:
            return
        keys: list[Any] = [_sought(node)]
        match node:
            case ast.Set() | ast.Dict():
                keys = getattr(node, "keys", None) or getattr(node, "elts", [])
            case ast.BinOp() | ast.Compare():
                return
            case ast.Call(function, [items, *_]) if name_of(function) in _TAKE_KEYS:
                if not isinstance(items, ast.GeneratorExp | ast.ListComp | ast.Starred):
                    yield items, [self._each(self._check("key")[:-1])]
                keys = [getattr(items, "elt", None)]
        for key in keys:
            for part in key.elts if isinstance(key, ast.Tuple) else filter(None, [key]):
                if isinstance(part, ast.Starred | ast.GeneratorExp | ast.Slice):
                    self._unchecked()
                elif not _is_harmless(part):
                    yield part, [self._check("key")]

    def _limits(self, *operands: ast.expr) -> tuple[int, int]:
        return self._short_range if any(map(self._flow.short, operands)) else listed.INT64

    def _is_foreign(self, *nodes: ast.expr) -> bool:
        flow = self._flow
        return any(flow.number(each) or flow.time(each) or flow.text(each) for each in nodes)

    def _is_array(self, node: ast.AST) -> bool:
        if isinstance(node, ast.Subscript):
            return self._is_array(node.value)
        return isinstance(node, ast.Name) and node.id in self._arrays

    def _plan(self, node: ast.AST) -> Plan:
        flow = self._flow
        match node:
            case ast.BinOp(ast.Constant(str(text)), ast.Mod(), right):
                is_shown = re.search(r"%(\(.*?\))?[^a-zA-Z]*s", text)
                return self._plan_text(getattr(right, "elts", [right]) if is_shown else [])
            case ast.BinOp(left, op, right) | ast.AugAssign(left, op, right):
                if self._is_foreign(left, right):
                    return self._plan_operation(node, left, type(op), right)
            case ast.UnaryOp(op, operand) if not isinstance(op, ast.Not):
                return self._plan_sign(operand)
            case ast.Compare(left, ops, others) if self._is_foreign(left, *others):
                return self._plan_comparison(left, ops, others)
            case ast.Subscript(container, index) if self._is_array(container):
                return "", {index: [self._function("index", "x", listed.INDEX) + "(", "("]}, []
            case ast.Subscript(container, index) if flow.truth(index):
                if not (flow.hashed(container) or isinstance(index, ast.Tuple)):
                    is_slice = isinstance(index, ast.Slice)
                    return self._unchecked() if is_slice else self._on_parts("no_bool", [index])
            case ast.Attribute(value, "isoformat") if flow.time(value):
                return self._on_parts("no_span", [value])
            case ast.Attribute(value, _, ast.Load()) if flow.member(node):
                return self._on_parts("no_scalar", [value])
            case ast.FormattedValue(value, conversion, spec) if not spec or conversion == ord("s"):
                return self._plan_text([value])
            case ast.Call():
                return self._plan_call(node)
        return _NOTHING

    def _operation_check(self, left: ast.expr, op: type, right: ast.expr) -> str:
        flow, check = self._flow, "pass"
        if flow.number(left) or flow.number(right) or flow.text(left) or flow.text(right):
            integers = flow.integer(left), flow.integer(right)
            check = listed.number_check(op, integers, self._limits(left, right))
        if op is ast.Mult and (flow.text(left) or flow.text(right)):
            check += "\nif isinstance(x, str) or isinstance(y, str): doubt()"
        if not (flow.time(left) or flow.time(right)):
            return check
        is_scaled_oddly = op is ast.Mult and (flow.short(left) or flow.short(right))
        condition = "False" if is_scaled_oddly else listed.TIME_CHECKS.get(op, "False")
        return (
            "if isinstance(x, (date, timedelta)) or isinstance(y, (date, timedelta)):\n"
            f"    if not ({condition}): doubt()\nelse:\n{textwrap.indent(check, '    ')}"
        )

    def _plan_operation(self, node: ast.AST, left: ast.expr, op: type, right: ast.expr) -> Plan:
        if op not in listed.OPERATORS:
            return self._unchecked()
        kind, check = op.__name__.lower(), self._operation_check(left, op, right)
        if isinstance(node, ast.BinOp):
            call = self._call(kind, "x, y", check, f"x {listed.OPERATORS[op].sign} y")
            return call, {}, [(_sign_of(node, self._lines), ",")]
        # The target is read once more. What has a call in it is kept in a variable for that.
        openings: dict[ast.AST, list[str]] = {}

        def again(part: ast.expr, name: str) -> str:
            if not any(isinstance(each, ast.Call | ast.NamedExpr) for each in ast.walk(part)):
                return f"({ast.unparse(part)})"
            openings[part] = [f"({ALIAS}_{name} := ", "("]
            return f"{ALIAS}_{name}"

        match left:
            case ast.Subscript(_, ast.Slice()):
                return self._unchecked()
            case ast.Subscript(owner, index):
                target = f"{again(owner, 'owner')}[{again(index, 'key')}]"
            case ast.Attribute(owner, name):
                target = f"{again(owner, 'owner')}.{name}"
            case _:
                target = ast.unparse(left)
        return (
            "",
            openings | {right: [f"{self._call(kind, 'x, y', check, 'y')}{target}, ", "("]},
            [],
        )

    def _plan_sign(self, operand: ast.expr) -> Plan:
        """Of `-`, `+`, `~` and `abs`."""
        if not self._flow.integer(operand):
            return _NOTHING
        least, most = self._limits(operand)
        return "", {operand: [self._check("negated", LEAST=least, MOST=most)]}, []

    def _plan_comparison(self, left: ast.expr, ops: list[ast.cmpop], others: list[Any]) -> Plan:
        if all(isinstance(op, ast.Is | ast.IsNot) for op in ops):
            return _NOTHING
        if not any(isinstance(op, ast.In | ast.NotIn) for op in ops):
            return self._compared([left, *others], [left, *others])
        if len(ops) > 1:
            return self._unchecked()
        return self._plan_search(left, others[0])

    def _plan_search(self, sought: ast.expr, items: ast.expr) -> Plan:
        among = [sought, items]
        if self._flow.hashed(items):  # Only equal values meet.
            return _NOTHING
        if isinstance(items, ast.List | ast.Tuple) or not self._is_foreign(sought):
            return self._compared([sought, *getattr(items, "elts", [])], among)
        check = self._comparison_with(among)
        loop = f"for each in x if isinstance(x, (list, tuple, deque)) else (): {check}each)"
        return "", {sought: [check], items: [self._call("all_compared", "x", loop, "x")]}, []

    def _compared(self, checked: list[ast.expr], among: list[ast.expr]) -> Plan:
        """Tuples are compared item by item if all are written out."""
        if checked == among and all(isinstance(each, ast.Tuple) for each in among):
            columns = [list(e) for e in zip(*(getattr(each, "elts") for each in among))]
            plans = [self._compared(each, each) for each in columns]
            return "", {part: calls for plan in plans for part, calls in plan[1].items()}, []
        if any(isinstance(each, ast.Starred) for each in checked):
            return self._unchecked()
        if checked == among and any(isinstance(each, ast.Tuple) for each in among):
            plan = self._on_parts("a_tuple", [e for e in among if type(e) is not ast.Tuple])
            for each in among:
                plan[1].update(self._ordered(each, among) if type(each) is ast.Tuple else {})
            return plan
        if not self._is_foreign(*among):
            return _NOTHING
        return "", {e: [self._comparison_with(among)] for e in checked if not _is_harmless(e)}, []

    def _comparison_with(self, among: list[ast.expr]) -> str:
        flow = self._flow
        if not any(map(flow.integer, among)):
            return self._check(
                f"compared_with_{'float' if any(map(flow.number, among)) else 'other'}"
            )
        # NumPy 1 takes a uint64 and a signed integer as floats.
        is_rounded = any(map(flow.short, among)) and sys.modules["numpy"].__version__ < "2"
        least, most = (1 - 2**53, 2**53 - 1) if is_rounded else listed.INT64
        return self._check("compared_with_integer", LEAST=least, MOST=most)

    def _order_check(self, among: list[ast.expr], is_whole: bool = True) -> str:
        # A number beside a tuple raises TypeError, unlike NumPy's. Uncaught, the driver sees it.
        self._needs_stand_ins |= is_whole and self._catches_types
        check = listed.ORDERED.replace("COMPARED(", self._comparison_with(among))
        if times_equal_dates() and any(map(self._flow.time, among)):
            check += "\nif isinstance(x, date) and not isinstance(x, datetime): doubt()"
        check = self._call("ordered", "x", check, "x")
        whole = listed.ORDERED_WHOLE.replace("ORDERED(", check)
        return self._call("ordered", "x", whole, "x") if is_whole else check

    def _ordered(self, value: ast.expr, among: list[ast.expr]) -> dict[ast.AST, list[str]]:
        """It is compared with others like it, or with what `among` holds."""
        if not isinstance(value, ast.Tuple):
            return {value: [self._order_check([value, *among])]}
        if any(isinstance(each, ast.Starred) for each in value.elts):
            return self._unchecked()[1]
        parts = [e for e in value.elts if self._is_foreign(e, *among) and not _is_harmless(e)]
        return {e: [self._order_check([e, *among], is_whole=False)] for e in parts}

    def _plan_sort(self, name: str, items: ast.expr, key: ast.expr | None) -> Plan:
        """Where the item or its key is written out, only what may be NumPy's is checked."""
        match key or items:
            case ast.Lambda(_, item) | ast.GeneratorExp(item) | ast.ListComp(item):
                return ("", self._ordered(item, []), []) if self._is_foreign(item) else _NOTHING
        among = [items, key] if key else [items]
        if not self._is_foreign(*among):
            return _NOTHING
        check = self._order_check(among)[:-1]
        if key and name in self._defined:  # It may call that in another way.
            return self._unchecked()
        if key:
            body = f"return (lambda x: {check}(key(x))) if IS_PLAIN and callable(key) else key"
            return "", {key: [self._function("keyed", "key", body) + "("]}, []
        if name == "most_common":
            loop = f"for each in x.values() if isinstance(x, dict) else (): {check}(each)"
            return "", {items: [self._call("counts", "x", loop, "x")]}, []
        if name_of(getattr(items, "func", items)) == "items":  # No two have one key.
            check = self._call("first", "x", f"{check}(x[0])", "x")[:-1]
        return "", {items: [self._each(check)]}, []

    def _plan_call(self, call: ast.Call) -> Plan:
        flow, name, given = self._flow, name_of(call.func), call.args
        named = [each.value for each in call.keywords]
        owner = [call.func.value] if isinstance(call.func, ast.Attribute) else []
        if not self._is_foreign(*owner, *given, *named):
            return _NOTHING
        if name not in ("print", "zip") and any(isinstance(e, ast.Starred) for e in given):
            return self._unchecked()
        key = next((each.value for each in call.keywords if each.arg == "key"), None)
        match name, owner, given:
            case "print", [], _:
                if any(each.arg == "file" for each in call.keywords):
                    return self._plan_text(given)
                return self._on_parts("no_span", filter(flow.time, given))
            case "str" | "format", _, _:
                return self._plan_text([*given, *named])
            case "total_seconds", [value], [] if flow.time(value):
                return self._on_parts("seconds", [value])
            case "replace", [value], _ if flow.time(value):
                return self._check("in_range"), {}, []
            case "astimezone", [value], _ if flow.time(value):
                is_given = len(given) == 1 and not isinstance(given[0], ast.Constant)
                return self._on_parts("aware", [value]) if is_given else self._unchecked()
            case "item", [value], []:
                line, end = call.end_lineno or 0, call.end_col_offset or 0
                is_there = self._lines[line - 1].encode()[:end].endswith(b".item()")
                if is_there and flow.number(value):
                    return f"{ALIAS}.item(", {}, [(span(line, end - len(".item()"), end), "")]
                return self._unchecked()
            case "total", [value], [] if flow.number(value):
                return self._unchecked() if IS_NEWER else (self._check("fits"), {}, [])
            case "update" | "Counter", _, [items] if flow.has_counter and flow.integer(items):
                return self._on_parts("no_dict", [items] * (name == "update"))
            case "ceil" | "floor", _, [value] if flow.integer(value):
                return self._on_parts("exact", [value])
            case _, _, [ast.GeneratorExp(item) | ast.ListComp(item), *_] if name in KEEP_THE_TYPE:
                return self._on_parts("no_integer", [item] * flow.integer(item))
            case _, _, [_, sought, *_] if name in _SEEK_THEIR_SECOND:
                return self._unchecked() if key else ("", self._ordered(sought, given[:1]), [])
            case "max" | "min", [], [_, _, *_]:
                return self._unchecked() if key else self._compared(given, given)
            case "count" | "index" | "remove", [items], [sought, *_]:
                return self._plan_search(sought, items)
            case "most_common" | "sort", [items], _:
                return self._plan_sort(name, items, key)
            case _, _, [*_, items] if name in _SORT:
                return self._plan_sort(name, items, key)
        if name not in _COMPUTE or name in self._defined or ast.unparse(call.func) == "math.pow":
            return _NOTHING
        if owner or name in self._hidden:
            return self._unchecked()
        match name, given:
            case "abs", [value]:
                return self._plan_sign(value)
            case "divmod" | "pow", [left, right] if not named:
                check = self._operation_check(
                    left, ast.Pow if name == "pow" else ast.FloorDiv, right
                )
                check += "\nif isinstance(x, Decimal) or isinstance(y, Decimal): doubt()"
                function = self._call(name, "x, y", check, f"{name}(x, y)")[:-1]
                return "", {}, [(call.func, function)]
            case "round", [value, *_] if flow.number(value) and len(given + named) == 2:
                body = listed.ROUND.replace("IS_SURE", str(self._sure.is_numpy_or_zero(value)))
                body = body.replace("IS_SHORT", str(flow.short(value)))
                return "", {}, [(call.func, self._function(name, "number, ndigits", body))]
            case "round", [value, *_]:
                return self._on_parts("exact", [value] * flow.integer(value))
            case "sum", [items, *_] if not flow.time(items):
                return self._plan_sum(call.func, items)
            case "sum", [items, *_] if not flow.number(items):
                return self._check("compared_with_other"), {}, []
        return self._unchecked()

    def _plan_sum(self, function: ast.expr, items: ast.expr) -> Plan:
        """Integers wrap, so only the total has to fit."""
        if isinstance(getattr(items, "elt", None), ast.Compare):
            return _NOTHING
        around = self._check("fits") if self._flow.integer(items) else ""
        if self._flow.short(items):
            around = self._check("no_integer")
        if not IS_NEWER:
            return around, {}, []
        if self._sure.has_numpy_items(items):
            return around, {}, [(function, f"{ALIAS}.plain.sum")]
        loops = [each.iter for each in getattr(items, "generators", [])]
        if all(re.fullmatch(r".*\.(items|values)\(\)", ast.unparse(each)) for each in loops):
            return around, {}, [(function, self._function("sum", "items, start=0", listed.SUM))]
        # It may go through a table, of which a list would be far too slow.
        return self._unchecked() if self._flow.short(items) else (self._check("no_float"), {}, [])

    def _plan_text(self, shown: list[ast.expr]) -> Plan:
        """From NumPy 2 on, a container's text names the types of its numbers."""
        flow, names_types = self._flow, repr(sys.modules["numpy"].float64(1)) != "1.0"
        openings: dict[ast.AST, list[str]] = {}
        for each in shown:
            if isinstance(each, ast.Compare | ast.GeneratorExp | ast.Starred):
                continue
            is_number = flow.number(each) and not self._sure.is_numpy_or_zero(each)
            if flow.time(each):
                openings[each] = [self._check("shown_time")]
            elif names_types and (is_number or flow.text(each)):
                kinds = "float, " + ("int" if flow.integer(each) else "bool")
                kinds += ", str" * flow.text(each)
                openings[each] = [self._check("shown", KINDS=f"({kinds})")]
        return "", openings, []
