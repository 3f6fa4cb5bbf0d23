"""Refuses a job that could tell a NumPy number or a pandas time from the plain value that is sent.

What is computed from such a value is of its library too. That is followed by name, through
assignments, calls and containers, without telling scopes, attributes and variables apart. What only
the data can tell is left to foreign_checks.py.
"""

import ast
import datetime
import enum
import functools
import gc
import inspect
import sys
from collections.abc import Iterable, Iterator, Mapping
from types import FunctionType, ModuleType
from typing import Any

from ..errors import Refused
from .foreign import is_foreign, plain_value
from .foreign_checks import Checks

# What these give is plain, whatever they are given.
_MAKE_PLAIN = frozenset(
    """bool float int len range str ceil floor trunc sqrt log log10 log2 exp isnan isclose fsum
    date time total_seconds timestamp strftime isoformat weekday year month day hour minute second
    days seconds""".split()
)
_SEE_TYPES = frozenset("ascii dumps isinstance repr type".split())
_MAKE_TEXT = frozenset("format print str".split())
_KEEP_THE_TYPE = frozenset("harmonic_mean mean pstdev pvariance stdev variance".split())
# Attributes of pandas' times that records and the job's own objects often have too.
_COMMON_NOUNS = frozenset("components quarter tz unit value week".split())
_CONTAINERS = ast.List, ast.Tuple, ast.Set, ast.Dict, ast.ListComp, ast.SetComp, ast.DictComp
_Function = ast.FunctionDef | ast.Lambda


class Kind(enum.Enum):
    FLOAT = "a NumPy float"
    SHORT_FLOAT = "a NumPy float of other than 64 bits"
    INT = "a NumPy integer"
    SHORT_INT = "a NumPy integer that is short or unsigned"
    BOOL = "a NumPy bool"
    TEXT = "a NumPy string"
    TIME = "a pandas Timestamp"
    SPAN = "a pandas Timedelta"


def _kind_of(value: Any) -> Kind | None:
    if is_foreign(value, "numpy", "ndarray"):
        return _kind_of(value.flat[0]) if value.size else None
    if plain_value(value) is value:
        return None
    if not hasattr(value, "dtype"):
        return Kind.SPAN if is_foreign(value, "pandas", "Timedelta") else Kind.TIME
    usual = {"float64": Kind.FLOAT, "int64": Kind.INT, "bool": Kind.BOOL}.get(value.dtype.name)
    return usual or {"f": Kind.SHORT_FLOAT, "U": Kind.TEXT}.get(value.dtype.kind, Kind.SHORT_INT)


def _holders(name: str, value: Any) -> Iterator[tuple[Kind, str]]:
    """The names under which the job may find such values inside this one."""
    waiting, seen = [(name, value)], {}
    while waiting:
        inner, part = waiting.pop()
        if kind := _kind_of(part):
            yield from ((kind, name), (kind, inner))
        elif id(part) not in seen and not isinstance(part, type | FunctionType | ModuleType):
            seen[id(part)] = part
            waiting += [(inner, each) for each in gc.get_referents(part)]
            members = part if isinstance(part, dict) else getattr(part, "__dict__", {})
            waiting += [(key, each) for key, each in members.items() if isinstance(key, str)]
            for field in *getattr(type(part), "__slots__", ()), *getattr(part, "_fields", ()):
                waiting.append((field, getattr(part, field, None)))
            if isinstance(part, functools.partial) and inspect.isfunction(part.func):
                waiting += zip(part.func.__code__.co_varnames, part.args)


def _inside(definition: Any) -> Iterable[tuple[str, Any]]:
    if isinstance(definition, type):
        return vars(definition).items()
    parameters = inspect.signature(definition, follow_wrapped=False).parameters.values()
    return [(each.name, each.default) for each in parameters]


def _only_of_pandas() -> set[str]:
    pandas = sys.modules["pandas"]
    theirs = {*dir(pandas.Timestamp), *dir(pandas.Timedelta)}
    plain = {*dir(datetime.datetime), *dir(datetime.timedelta)}
    return {name for name in theirs - plain if not name.startswith("_")}


def _name_of(node: ast.AST) -> str:
    return str(getattr(node, "id", None) or getattr(node, "attr", ""))


def _changed_names(target: ast.AST) -> Iterator[str]:
    if isinstance(target, ast.Tuple | ast.List):
        yield from (name for each in target.elts for name in _changed_names(each))
    elif isinstance(target, ast.Subscript | ast.Starred):
        yield from _changed_names(target.value)
    elif isinstance(target, ast.Call) and isinstance(target.func, ast.Attribute):
        yield from _changed_names(target.func.value)
    elif name := _name_of(target):
        yield name


def _flows(nodes: list[ast.AST]) -> Iterator[tuple[ast.expr, Iterable[str]]]:
    """Expressions, each with the names that may get its value."""
    functions: dict[str, list[_Function]] = {}
    for node in nodes:
        if isinstance(node, ast.FunctionDef):
            functions.setdefault(node.name, []).append(node)
        elif isinstance(node, ast.ClassDef):
            methods = (each for each in node.body if isinstance(each, ast.FunctionDef))
            functions[node.name] = [each for each in methods if each.name == "__init__"]
        elif isinstance(node, ast.Assign) and isinstance(node.value, ast.Lambda):
            functions.setdefault(_name_of(node.targets[0]), []).append(node.value)
    for node in nodes:
        if isinstance(node, ast.Assign):
            yield node.value, [name for each in node.targets for name in _changed_names(each)]
        elif isinstance(node, ast.AugAssign | ast.AnnAssign | ast.NamedExpr) and node.value:
            yield node.value, list(_changed_names(node.target))
        elif isinstance(node, ast.For | ast.comprehension):
            yield node.iter, list(_changed_names(node.target))
        elif isinstance(node, ast.FunctionDef):
            ends = (n.value for n in ast.walk(node) if isinstance(n, ast.Return | ast.Yield))
            yield from ((value, [node.name]) for value in ends if value)
        elif isinstance(node, ast.Call):
            yield from ((each.value, [each.arg]) for each in node.keywords if each.arg)
            if _name_of(node.func) in ("add", "append", "extend", "setdefault", "update"):
                yield from ((each, list(_changed_names(node))) for each in node.args)
            for given in node.args + [each.value for each in node.keywords]:  # As for map().
                called = functions.get(_name_of(given), [])
                for function in called + ([given] if isinstance(given, ast.Lambda) else []):
                    names = [each.arg for each in function.args.args]
                    yield from ((each, names) for each in node.args if each is not given)
            for function in functions.get(_name_of(node.func), ()):
                names = [each.arg for each in (*function.args.posonlyargs, *function.args.args)]
                names = names[names[:1] in (["self"], ["cls"]) :]
                yield from ((each, [name]) for each, name in zip(node.args, names))


class _Uses:
    """Of the values of one kind."""

    def __init__(self, kind: Kind, names: set[str], bare: set[str], nodes: list[ast.AST]) -> None:
        """`bare` are those of the `names` that are such a value, and do not just contain one."""
        self._kind, self._names, self._bare = kind, names, bare
        self._bools: set[str] = set()
        self._truths = set(names) if kind is Kind.BOOL else set()
        self._is_time = kind in (Kind.TIME, Kind.SPAN)
        flows, size = list(_flows(nodes)), None
        self._has_spans = kind is Kind.SPAN
        self._lacking = _only_of_pandas() if self._is_time else set()
        self._lacking -= {node.name for node in nodes if isinstance(node, ast.FunctionDef)}
        while size != (size := len(self._names) + len(self._truths) + len(self._bools)):
            for value, targets in flows:
                self._bools.update(targets if self._is_bool(value) else ())
                self._names.update(targets if self.holds(value) else ())
                self._truths.update(targets if self._is_truth(value) else ())

    def holds(self, node: ast.AST) -> bool:
        if _name_of(node) in self._names:
            return True
        if isinstance(node, ast.Call) and _name_of(node.func) in _MAKE_PLAIN:
            return False
        if isinstance(node, ast.Attribute) and node.attr in _MAKE_PLAIN:
            return False
        if isinstance(node, ast.Compare):
            is_plain = isinstance(node.ops[0], ast.In | ast.NotIn | ast.Is | ast.IsNot)
            if is_plain or self._is_time or self._kind is Kind.TEXT:
                return False
        if isinstance(node, ast.JoinedStr) or isinstance(getattr(node, "op", None), ast.Not):
            return False
        parts = (
            each
            for field, part in ast.iter_fields(node)
            if field not in ("test", "slice", "generators")
            for each in (part if isinstance(part, list) else [part])
        )
        return any(self.holds(each) for each in parts if isinstance(each, ast.AST))

    def _is_truth(self, node: ast.AST) -> bool:
        """Whether it may be a NumPy bool."""
        if isinstance(node, ast.BoolOp):
            return any(map(self._is_truth, node.values))
        if isinstance(node, ast.BinOp) and isinstance(node.op, ast.BitAnd | ast.BitOr | ast.BitXor):
            return self._is_truth(node.left) or self._is_truth(node.right)
        if isinstance(node, ast.Compare):
            return self.holds(node)
        return _name_of(node.func if isinstance(node, ast.Call) else node) in self._truths

    def _is_bool(self, node: ast.AST) -> bool:
        """Whether it may be a bool of either kind, or a container of them."""
        match node:
            case ast.Compare() | ast.Constant(bool()) | ast.UnaryOp(ast.Not()):
                return True
            case ast.Call(function, [*_, last]) if _name_of(function) in ("get", "defaultdict"):
                return _name_of(last) == "bool" or self._is_bool(last)
            case ast.Subscript(container):
                return self._is_bool(container)
        return self._is_truth(node) or _name_of(node) in self._bools

    def _shows_items(self, node: ast.AST) -> bool:
        """Whether its text may hold such a value's `repr`."""
        return isinstance(node, _CONTAINERS) and self.holds(node)

    def _lacks(self, value: ast.AST, attribute: object) -> bool:
        if attribute not in self._lacking:
            return False
        return _name_of(value) in self._bare if attribute in _COMMON_NOUNS else self.holds(value)

    def _is_span(self, node: ast.AST) -> bool:
        """Whether it may be a Timedelta, whose text and nanoseconds are not a timedelta's."""
        subtracts = any(isinstance(each, ast.Sub) for each in ast.walk(node))
        return self._is_time and self.holds(node) and (self._has_spans or subtracts)

    def _operation_differs(self, op: ast.operator, left: ast.expr, right: ast.expr) -> bool:
        if self._is_time:
            is_text = isinstance(op, ast.Mod) and isinstance(left, ast.Constant)
            scales = isinstance(op, ast.Div | ast.Mult) and any(
                isinstance(getattr(each, "value", None), float) for each in (left, right)
            )
            divides = isinstance(op, ast.Div) and isinstance(right, ast.Constant)
            return (is_text or scales or divides) and any(map(self._is_span, (left, right)))
        if not self.holds(left) and not self.holds(right):
            return False
        if isinstance(op, ast.Add | ast.Sub | ast.Mult):
            if any(map(self._is_truth, (left, right))) and all(map(self._is_bool, (left, right))):
                return True
        return self._kind is Kind.SHORT_INT

    def differs(self, node: ast.AST) -> bool:
        match node:
            case ast.AugAssign(left, ast.Pow() | ast.LShift(), right) if not self._is_time:
                return self.holds(left) or self.holds(right)
            case ast.BinOp(left, op, right) | ast.AugAssign(left, op, right):
                return self._operation_differs(op, left, right)
            case ast.UnaryOp(ast.Invert() | ast.USub(), operand):
                return self._is_truth(operand)
            case ast.Compare(left, [ast.Is() | ast.IsNot()], [ast.Constant(bool())]):
                return self._is_truth(left)
            case ast.Match(subject):
                return self._is_truth(subject)
            case ast.FormattedValue(value, conversion):
                is_repr = conversion in (ord("r"), ord("a"))
                shown = self.holds(value) if is_repr else self._shows_items(value)
                return shown or self._is_span(value)
            case ast.Attribute(value, attribute):
                return self._lacks(value, attribute)
            case ast.Call(function, [first, *rest] as given):
                name = _name_of(function)
                if name == "round":
                    return self._is_truth(first)
                if name == "dumps" and self._kind is Kind.FLOAT:  # It is a float's subclass.
                    return any(map(self._is_truth, ast.walk(first)))
                if name == "partial" and _name_of(first) == "round":
                    return self._kind is Kind.FLOAT and bool(node.keywords)
                if name in ("getattr", "hasattr") and rest and isinstance(rest[0], ast.Constant):
                    return self._lacks(first, rest[0].value)
                if name in _KEEP_THE_TYPE:
                    return self._kind in (Kind.INT, Kind.SHORT_INT) and self.holds(first)
                if name == "str" and self._shows_items(first):
                    return True
                if name in _MAKE_TEXT:
                    return any(map(self._is_span, given))
                return name in _SEE_TYPES and self.holds(first)
        return False


def refuse_differences(
    params: Mapping[str, Any],
    variables: list[tuple[str, Any]],
    definitions: Iterable[Any],
    trees: Iterable[ast.AST],
) -> Checks | None:
    """Returns what must be checked as the job runs."""
    inside = (
        pair
        for each in definitions
        if isinstance(each, type | FunctionType)
        for pair in _inside(each)
    )
    holders: dict[Kind, dict[str, None]] = {}
    bare = set()
    for name, value in *params.items(), *variables, *inside:
        bare.update([name] if _kind_of(value) else [])
        for kind, holder in _holders(name, value):
            holders.setdefault(kind, {})[holder] = None
    nodes = [node for tree in trees for node in ast.walk(tree)]
    numbers: dict[Kind, tuple[str, _Uses]] = {}
    for kind, names in holders.items():
        is_time = kind in (Kind.TIME, Kind.SPAN)
        method = "to_pydatetime() or to_pytimedelta()" if is_time else "item() or tolist()"
        advice = (
            f"and the cluster has no {'pandas' if is_time else 'NumPy'}; convert it with {method}"
        )
        subject = f"'{next(iter(names))}' holds {kind.value}"
        if kind is Kind.SHORT_FLOAT:
            raise Refused(f"{subject}, which rounds whatever it meets, {advice}")
        uses = _Uses(kind, set(names), bare, nodes)
        if use := next(filter(uses.differs, nodes), None):
            shown = ast.unparse(use).partition("\n")[0]
            raise Refused(f"{subject}, with which `{shown}` may act otherwise, {advice}")
        if not is_time and kind is not Kind.TEXT:
            numbers[kind] = subject, uses
    if not numbers:
        return None
    return Checks(
        " and ".join(subject for subject, _ in numbers.values()),
        lambda node: any(uses.holds(node) for _, uses in numbers.values()),
        lambda node: Kind.INT in numbers and numbers[Kind.INT][1].holds(node),
        params,
        variables,
        nodes,
    )
