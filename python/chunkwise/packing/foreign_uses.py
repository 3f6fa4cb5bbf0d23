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
from collections.abc import Callable, Iterable, Iterator, Mapping
from types import FunctionType, ModuleType
from typing import Any

from ..errors import Refused
from .foreign import is_foreign, plain_value
from .foreign_certain import converted_uses
from .foreign_checks import KEEP_THE_TYPE, Checks, Flow

# What these give is plain, whatever they are given.
_MAKE_PLAIN = frozenset(
    """bool float int len range str ceil floor trunc sqrt log log10 log2 exp isnan isclose fsum
    date time total_seconds timestamp strftime isoformat weekday year month day hour minute second
    days seconds item""".split()
)
_SEE_TYPES = frozenset("ascii dumps isinstance repr type".split())
_STORE = frozenset("add append appendleft extend insert setdefault update".split())
_STORE_IN_FIRST = frozenset("heappush heappushpop heapreplace insort insort_left".split())
# The arguments that only count or test, and so are no part of what the call gives.
_CHOOSING = {
    **dict.fromkeys(
        "dropwhile filter filterfalse most_common nlargest nsmallest takewhile".split(), [0]
    ),
    **dict.fromkeys("combinations islice permutations round sample".split(), [1, 2, 3]),
}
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


def _only_of_numpy(kind: Kind) -> set[str]:
    theirs = {*dir(sys.modules["numpy"].float64)} - {*dir(float), "item"}
    return set() if kind is Kind.TEXT else {name for name in theirs if not name.startswith("_")}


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


def _parts(node: ast.AST) -> Iterator[ast.AST]:
    """Those that its value is made from."""
    if isinstance(node, ast.Call):
        skipped = _CHOOSING.get(_name_of(node.func), [])
        yield node.func
        yield from (each for place, each in enumerate(node.args) if place not in skipped)
        yield from (each for each in node.keywords if each.arg not in ("key", "maxlen", "k"))
        return
    for field, part in ast.iter_fields(node):
        if field not in ("test", "slice", "generators"):
            yield from (
                e for e in (part if isinstance(part, list) else [part]) if isinstance(e, ast.AST)
            )


def _stores(node: ast.AST) -> Iterator[tuple[ast.expr, list[str]]]:
    """What a call puts in a container, with that container's names."""
    if isinstance(node, ast.Call) and _name_of(node.func) in _STORE:
        yield from (
            (each, list(_changed_names(node)))
            for each in node.args[_name_of(node.func) in ("insert", "setdefault") :]
        )
    elif isinstance(node, ast.Call) and _name_of(node.func) in _STORE_IN_FIRST:
        yield from ((each, list(_changed_names(node.args[0]))) for each in node.args[1:])


def _aliases(
    nodes: list[ast.AST], arguments: list[tuple[ast.expr, str]]
) -> Iterator[tuple[ast.expr, Iterable[str]]]:
    """What is put in a container under one name is there under the name that it came from."""
    filled = {name for node in nodes for _, names in _stores(node) for name in names}
    given = list(arguments)
    for node in nodes:
        match node:
            case ast.Subscript(_, _, ast.Store()):
                filled.update(_changed_names(node))
            case ast.Assign([ast.Name(name)], value) | ast.For(ast.Name(name), value):
                given.append((value, name))
    for value, name in given:
        if name in filled and not isinstance(value, ast.Tuple | ast.List):
            yield ast.Name(name), list(_changed_names(value))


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
    arguments: list[tuple[ast.expr, str]] = []
    for node in nodes:
        yield from _stores(node)
        if isinstance(node, ast.arguments):
            named = [*node.posonlyargs, *node.args][::-1]
            defaults = *zip(node.defaults[::-1], named), *zip(node.kw_defaults, node.kwonlyargs)
            yield from ((value, [each.arg]) for value, each in defaults if value)
        elif isinstance(node, ast.Assign):
            yield node.value, [name for each in node.targets for name in _changed_names(each)]
        elif isinstance(node, ast.AugAssign):
            yield ast.BinOp(node.target, node.op, node.value), list(_changed_names(node.target))
        elif isinstance(node, ast.AnnAssign | ast.NamedExpr) and node.value:
            yield node.value, list(_changed_names(node.target))
        elif isinstance(node, ast.For | ast.comprehension):
            yield node.iter, list(_changed_names(node.target))
        elif isinstance(node, ast.FunctionDef):
            ends = (
                n.value
                for n in ast.walk(node)
                if isinstance(n, ast.Return | ast.Yield | ast.YieldFrom)
            )
            yield from ((value, [node.name]) for value in ends if value)
        elif isinstance(node, ast.Call):
            yield from ((each.value, [each.arg]) for each in node.keywords if each.arg)
            for given in node.args + [each.value for each in node.keywords]:  # As for map().
                called = functions.get(_name_of(given), [])
                for function in called + ([given] if isinstance(given, ast.Lambda) else []):
                    names = [each.arg for each in function.args.args]
                    items = [each for each in _parts(node) if each is not given]
                    yield from ((each, names) for each in node.args if each in items)
            for function in functions.get(_name_of(node.func), ()):
                names = [each.arg for each in (*function.args.posonlyargs, *function.args.args)]
                names = names[names[:1] in (["self"], ["cls"]) :]
                arguments += zip(node.args, names)
    yield from ((each, [name]) for each, name in arguments)
    yield from _aliases(nodes, arguments)


class _Uses:
    """Of the values of one kind."""

    def __init__(
        self, kind: Kind, names: set[str], bare: set[str], nodes: list[ast.AST], plain: set[ast.AST]
    ) -> None:
        """`bare` are those of the `names` that are such a value, and do not just contain one.
        `plain` are uses of them that have been converted."""
        self._plain = plain
        self._kind, self._names, self._bare = kind, names, bare
        self._bools: set[str] = set()
        self._truths = set(names) if kind is Kind.BOOL else set()
        self._is_time = kind in (Kind.TIME, Kind.SPAN)
        flows, size = list(_flows(nodes)), None
        self._lacking = _only_of_pandas() if self._is_time else _only_of_numpy(kind)
        self._lacking -= {node.name for node in nodes if isinstance(node, ast.FunctionDef)}
        while size != (size := len(self._names) + len(self._truths) + len(self._bools)):
            for value, targets in flows:
                self._bools.update(targets if self._is_bool(value) else ())
                self._names.update(targets if self.holds(value) else ())
                self._truths.update(targets if self.is_truth(value) else ())

    def holds(self, node: ast.AST) -> bool:
        if _name_of(node) in self._names:
            return node not in self._plain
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
        return any(map(self.holds, _parts(node)))

    def is_truth(self, node: ast.AST) -> bool:
        """Whether it may be a NumPy bool."""
        if isinstance(node, ast.BoolOp):
            return any(map(self.is_truth, node.values))
        if isinstance(node, ast.BinOp) and isinstance(node.op, ast.BitAnd | ast.BitOr | ast.BitXor):
            return self.is_truth(node.left) or self.is_truth(node.right)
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
        return self.is_truth(node) or _name_of(node) in self._bools

    def _has_truth(self, node: ast.AST) -> bool:
        return self.is_truth(node) or (self.holds(node) and any(map(self._has_truth, _parts(node))))

    def _shows_items(self, node: ast.AST) -> bool:
        """Whether its text may hold such a value's `repr`."""
        return isinstance(node, _CONTAINERS) and self.holds(node)

    def _lacks(self, value: ast.AST, attribute: object) -> bool:
        if attribute not in self._lacking:
            return False
        if self._is_time and attribute not in _COMMON_NOUNS:
            return self.holds(value)
        is_number = isinstance(value, ast.BinOp) and not self._is_time and self.holds(value)
        return is_number or (isinstance(value, ast.Name) and value.id in self._bare)

    def _operation_differs(self, op: ast.operator, left: ast.expr, right: ast.expr) -> bool:
        if self._is_time or not (self.holds(left) or self.holds(right)):
            return False
        if isinstance(op, ast.Add | ast.Sub | ast.Mult):
            if any(map(self.is_truth, (left, right))) and all(map(self._is_bool, (left, right))):
                return True
        return self._kind is Kind.SHORT_INT

    def differs(self, node: ast.AST) -> bool:
        match node:
            case ast.BinOp(left, op, right) | ast.AugAssign(left, op, right):
                return self._operation_differs(op, left, right)
            case ast.UnaryOp(ast.Invert() | ast.USub(), operand):
                return self.is_truth(operand)
            case ast.Compare(left, [ast.Is() | ast.IsNot()], [ast.Constant(bool())]):
                return self.is_truth(left)
            case ast.Match(subject):
                return self.is_truth(subject)
            case ast.FormattedValue(value, conversion):
                is_repr = conversion in (ord("r"), ord("a"))
                return self.holds(value) if is_repr else self._shows_items(value)
            case ast.Attribute(value, attribute):
                return self._lacks(value, attribute)
            case ast.Call(function, [first, *rest]):
                name = _name_of(function)
                if name == "round":
                    return self.is_truth(first)
                if name == "dumps" and self._kind is Kind.FLOAT:  # It is a float's subclass.
                    return self._has_truth(first)
                if name == "partial" and _name_of(first) == "round":
                    return self._kind is Kind.FLOAT and bool(node.keywords)
                if name in ("getattr", "hasattr") and rest and isinstance(rest[0], ast.Constant):
                    return self._lacks(first, rest[0].value)
                if name in KEEP_THE_TYPE:
                    is_checked = isinstance(first, ast.GeneratorExp | ast.ListComp)
                    is_integer = self._kind in (Kind.INT, Kind.SHORT_INT)
                    return is_integer and self.holds(first) and not is_checked
                if name == "str" and self._shows_items(first):
                    return True
                return name in _SEE_TYPES and self.holds(first)
        return False


def refuse_differences(
    params: Mapping[str, Any],
    variables: list[tuple[str, Any]],
    definitions: Iterable[Any],
    trees: list[ast.AST],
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
    plain = {use for tree in trees for use in converted_uses(getattr(tree, "body"))}
    checked: dict[Kind, tuple[str, _Uses]] = {}
    for kind, names in holders.items():
        is_time = kind in (Kind.TIME, Kind.SPAN)
        method = "to_pydatetime() or to_pytimedelta()" if is_time else "item() or tolist()"
        advice = (
            f"and the cluster has no {'pandas' if is_time else 'NumPy'}; convert it with {method}"
        )
        subject = f"'{next(iter(names))}' holds {kind.value}"
        if kind is Kind.SHORT_FLOAT:
            raise Refused(f"{subject}, which rounds whatever it meets, {advice}")
        uses = _Uses(kind, set(names), bare, nodes, plain)
        if use := next(filter(uses.differs, nodes), None):
            shown = ast.unparse(use).partition("\n")[0]
            raise Refused(f"{subject}, with which `{shown}` may act otherwise, {advice}")
        if kind is not Kind.TEXT:
            checked[kind] = subject, uses

    def of(kinds: Iterable[Kind], test: Callable[[_Uses, ast.AST], bool]) -> Callable[..., bool]:
        chosen = [checked[kind][1] for kind in kinds if kind in checked]
        return lambda node: any(test(uses, node) for uses in chosen)

    numbers = Kind.FLOAT, Kind.INT, Kind.SHORT_INT, Kind.BOOL
    flow = Flow(
        number=of(numbers, _Uses.holds),
        integer=of([Kind.INT, Kind.SHORT_INT], _Uses.holds),
        truth=of(numbers, _Uses.is_truth),
        time=of([Kind.TIME, Kind.SPAN], _Uses.holds),
        plain=plain,
    )
    subject = " and ".join(subject for subject, _ in checked.values())
    return Checks(subject, flow, params, variables, nodes) if checked else None
