"""Decides whether plain values will do for a job's NumPy numbers and pandas times.

What is computed from such a value is of its library too. Plain values do if each use of those is
known, and cannot tell the two apart, or is on foreign_list.py and checked as the job runs. Any
other job gets stand-ins (support/stand_ins.py).
"""

import ast
import collections
import decimal
import gc
import inspect
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from types import FunctionType, MappingProxyType, ModuleType, SimpleNamespace
from typing import Any

from ..errors import Refused
from .foreign import Kind, common_kind, kind_of, times_equal_dates
from .foreign_certain import converted_uses, held_functions
from .foreign_checks import KEEP_THE_TYPE, Checks, Flow
from .foreign_routes import COMPREHENSIONS, Routes, name_of, parts
from .support.stand_ins import LISTED_MEMBERS
from .values import is_standard

# What these give is plain, whatever they are given.
_MAKE_PLAIN = frozenset(
    """bool float int len range str ceil floor trunc sqrt log log10 log2 exp isnan isclose fsum
    date time total_seconds timestamp strftime isoformat weekday item Decimal timedelta
    isinstance""".split()
)
SCORING = "chunkwise.models.scoring"  # A model takes `float` of each feature.
_SCALARS = int, float, str, bool, type(None)
# A value of that kind is an instance of each of these just if its plain value is.
_SEEN_ALIKE = {
    Kind.FLOAT: {"bool", "float", "int", "str", "Number", "Real"},
    Kind.INT: {"bool", "float", "str", "Integral", "Number", "Real"},
    Kind.TIME: {"date", "datetime", "str"},
    Kind.SPAN: {"float", "int", "str", "timedelta"},
}
_PARTS_OF_TIMES = frozenset("year month day hour minute second days seconds".split())
_TAKE_NO_INTEGER = frozenset("Decimal dumps timedelta".split())  # Of NumPy's.
_TAKE_NO_BOOL = frozenset(
    """combinations date datetime enumerate insert islice median most_common nlargest nsmallest
    permutations pop prod quantiles range replace round sample split""".split()
)
_ADD_OR_MULTIPLY = frozenset("median prod quantiles".split())
_TAKE_ONLY_ONE = frozenset("deepcopy deque int permutations round sum".split()) | KEEP_THE_TYPE
_SEE_ALL = frozenset("eval exec globals locals".split())
# Attributes of pandas' times that records and the job's own objects often have too.
_COMMON_NOUNS = frozenset("components quarter tz unit value week".split())
_CONTAINERS = ast.List, ast.Tuple, ast.Set, ast.Dict, *COMPREHENSIONS
# They do nothing with what they hold.
_HOLDERS = {
    *(list, tuple, dict, set, frozenset, MappingProxyType, SimpleNamespace),
    *(collections.Counter, collections.OrderedDict, collections.defaultdict, collections.deque),
}


class _Sent:
    """What the values that the client sends hold."""

    def __init__(self, params: Mapping[str, Any], others: list[tuple[str, Any]]) -> None:
        self.holders: dict[Kind, dict[str, None]] = collections.defaultdict(dict)  # Their names.
        self.bare: set[str] = set()  # Those that are such a value, and do not just contain one.
        self.definitions: list[tuple[str, str]] = []  # A function or class, and a name that has it.
        self.attributes = {name for name, _ in others}  # The names that an object may have.
        self.has_defaultdict = self.has_counter = self.has_decimal_keys = False
        self.has_hidden = False  # An object of the library holds such a value.
        self.values: dict[str, list[Any]] = collections.defaultdict(list)
        for name, value in *params.items(), *others:
            self.values[name] += [] if value is inspect.Parameter.empty else [value]
            self.bare.update([name] if kind_of(value) else [])
            self._search(name, value)

    def _search(self, name: str, value: Any) -> None:
        waiting, seen = [(name, value, False)], {}
        while waiting:
            inner, part, is_hidden = waiting.pop()
            if kind := common_kind(part) if type(part) is list else kind_of(part):
                self.holders[kind].update({name: None, inner: None})
                self.has_hidden |= is_hidden
            elif isinstance(part, type | FunctionType):
                self.definitions += [(part.__name__, name), (part.__name__, inner)]
            elif gc.is_tracked(part) or isinstance(part, dict | tuple):
                if id(part) in seen or isinstance(part, ModuleType):
                    continue
                seen[id(part)] = part
                self.has_defaultdict |= isinstance(part, collections.defaultdict)
                self.has_counter |= isinstance(part, collections.Counter)
                if isinstance(part, dict | set | frozenset):
                    self.has_decimal_keys |= any(map(_has_decimal, part))
                is_hidden |= type(part) not in _HOLDERS and is_standard(type(part).__module__)
                members = list(_members(part))
                self.attributes.update(key for key, _ in members)
                waiting += [(key or inner, each, is_hidden) for key, each in members]


def _has_decimal(key: Any) -> bool:
    return any(map(_has_decimal, key)) if isinstance(key, tuple) else type(key) is decimal.Decimal


def _members(value: Any) -> Iterator[tuple[str, Any]]:
    """With their names, where they have any."""
    yield from (("", each) for each in gc.get_referents(value))
    named = value if isinstance(value, dict) else getattr(value, "__dict__", {})
    yield from ((key, each) for key, each in named.items() if isinstance(key, str))
    for field in *getattr(type(value), "__slots__", ()), *getattr(value, "_fields", ()):
        yield field, getattr(value, field, None)


def _has_plain_member(value: Any, key: Any) -> bool:
    members = value if type(value) is dict else dict(_members(value))
    return key in members and type(members[key]) in _SCALARS


def _plain_uses(sent: _Sent, nodes: list[ast.AST], routes: Routes) -> Iterator[ast.AST]:
    """Those that give nothing of a library's, as the values that are sent show."""
    changed = {to for value, targets in routes.flows for to in targets if name_of(value) != to}
    for fill in routes.fills:
        changed.update(routes.names_for(fill.container) or ())

    def is_always(name: str, test: Callable[[Any], Any]) -> bool:
        values = sent.values.get(name, ())
        return bool(values) and name not in changed and all(map(test, values))

    for node in nodes:
        match node:
            case ast.Attribute(ast.Name(name), key) | ast.Subscript(
                ast.Name(name), ast.Constant(str(key))
            ):
                if key not in routes.stored and is_always(
                    name, lambda v: _has_plain_member(v, key)
                ):
                    yield from (node, getattr(node, "value"))
            case ast.Call(ast.Name("map"), [ast.Name("str"), ast.Name(name) as items]):
                if is_always(name, lambda v: type(v) in (list, tuple) and common_kind(v)):
                    yield items
            case ast.Call(ast.Name(name)):
                if is_always(name, lambda v: getattr(v, "__module__", "") == SCORING):
                    yield node


def _inside(definition: Any) -> Iterator[tuple[str, Any]]:
    for name, value in vars(definition).items():
        if not name.startswith("__"):
            yield name, value
            yield from [] if callable(value) else [(definition.__name__, value)]
    if isinstance(definition, FunctionType):
        parameters = inspect.signature(definition, follow_wrapped=False).parameters.values()
        yield from ((each.name, each.default) for each in parameters)


def _unlisted_members(kind: Kind) -> set[str]:
    if kind in (Kind.TIME, Kind.SPAN):
        names = {*dir(sys.modules["pandas"].Timestamp), *dir(sys.modules["pandas"].Timedelta)}
    elif kind is Kind.TEXT:
        names = {*dir(sys.modules["numpy"].str_)} - {*dir(str)}
    else:
        names = {*dir(sys.modules["numpy"].float64), *dir(int)}
    return {name for name in names - LISTED_MEMBERS if not name.startswith("_")}


def _passes_on_an_argument(method: ast.FunctionDef, parents: Mapping[ast.AST, ast.AST]) -> bool:
    """Whether it does more with one than ask for its class or an attribute."""
    given = {each.arg for each in ast.walk(method.args) if isinstance(each, ast.arg)} - {"self"}
    users = [parents[n] for n in ast.walk(method) if isinstance(n, ast.Name) and n.id in given]
    return not all(
        isinstance(user, ast.Attribute) or name_of(getattr(user, "func", user)) == "isinstance"
        for user in users
    )


class _Uses:
    """Of the values of one kind."""

    def __init__(
        self,
        kind: Kind,
        sent: _Sent,
        nodes: list[ast.AST],
        routes: Routes,
        plain: set[ast.AST],
        with_truths: bool = True,
        compared: "_Uses | None" = None,
    ) -> None:
        """`plain` are uses that have been converted. `with_truths` follows comparisons too.
        With `compared`, it follows only what comes of comparing the values of that."""
        self._compared = compared
        self._with_truths = with_truths and kind not in (Kind.TIME, Kind.SPAN, Kind.TEXT)
        self._kind, self._bare, self._routes, self._plain = kind, sent.bare, routes, plain
        self._names = set(() if compared else sent.holders[kind])
        self._attributes = routes.attributes | sent.attributes
        self._truths = set(self._names) if kind is Kind.BOOL else set()
        self._is_time = kind in (Kind.TIME, Kind.SPAN)
        defined = {node.name for node in nodes if isinstance(node, ast.FunctionDef)}
        self._lacking = _unlisted_members(kind) - defined
        self._make_plain = _MAKE_PLAIN - defined
        self._unknown_fills: list[ast.expr] = []
        flows, size = list(routes.flows), None
        self._valued = set(self._names)  # The other names have it only as the key of a dict.
        keys: set[ast.AST] = set()
        for value, container, is_key in routes.fills:
            if (names := routes.names_for(container)) is None:
                self._unknown_fills.append(value)
            keys.update([value] if is_key and names == {getattr(container, "id", "")} else [])
            flows.append((value, list(names or ())))
        lambdas: list[ast.expr] = [node for node in nodes if isinstance(node, ast.Lambda)]
        for definition, name in sent.definitions:
            made: list[ast.expr] = lambdas if definition == "<lambda>" else [ast.Name(definition)]
            flows += [(each, [name]) for each in made]
        growing = self._names, self._valued, self._truths
        while size != (size := sum(map(len, growing))):
            for value, targets in flows:
                if self.holds(value):
                    self._names.update(targets)
                    self._valued.update(() if value in keys or self._is_keyed(value) else targets)
                self._truths.update(targets if self.is_truth(value) else ())

    def _is_keyed(self, value: ast.expr) -> bool:
        """Whether it is a new dict, given to a name, whose values hold nothing."""
        match self._routes.parents.get(value):
            case ast.Assign([ast.Name()], ast.DictComp(_, item)):
                return not self.holds(item)
            case ast.Assign([ast.Name()], ast.Call(ast.Attribute(_, "fromkeys"), [_, item])):
                return not self.holds(item)
        return False

    def holds(self, node: ast.AST) -> bool:
        match node:
            case _ if node in self._plain:
                return False
            case ast.Subscript(ast.Name(name)) if name not in self._valued:
                return False
            case ast.Call(ast.Attribute(ast.Name(name), "get" | "values"), given):
                if name not in self._valued and not {"get", "values"} & self._names:
                    return any(map(self.holds, given[1:]))
        is_other = isinstance(node, ast.Attribute) and node.attr not in self._attributes
        if name_of(node) in self._names and not is_other:
            return True
        if isinstance(node, ast.Call) and name_of(node.func) in self._make_plain - self._names:
            return False
        if isinstance(node, ast.Attribute) and node.attr in _PARTS_OF_TIMES and self._is_time:
            return False
        if isinstance(node, ast.Compare):
            is_plain = all(
                isinstance(op, ast.In | ast.NotIn | ast.Is | ast.IsNot) for op in node.ops
            )
            if is_plain or not self._with_truths:
                return False
            if self._compared:
                return self._compared.holds(node)
        if isinstance(node, ast.JoinedStr) or isinstance(getattr(node, "op", None), ast.Not):
            return False
        return any(map(self.holds, parts(node)))

    def is_truth(self, node: ast.AST) -> bool:
        """Whether it may be a NumPy bool, or hold one."""
        match node:
            case _ if not self.holds(node):
                return False
            case ast.Compare():
                return True
            case ast.BinOp(left, op, right) if not isinstance(
                op, ast.BitAnd | ast.BitOr | ast.BitXor
            ):
                return any(isinstance(e, _CONTAINERS) and self.is_truth(e) for e in (left, right))
            case ast.Call(ast.Name("sum")):
                return False
        return name_of(node) in self._truths or any(map(self.is_truth, parts(node)))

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

    def may_lack(self, node: ast.AST) -> bool:
        """Whether only the data tells if this attribute is one that the plain value lacks."""
        if not isinstance(node, ast.Attribute) or node.attr not in self._lacking:
            return False
        is_common = node.attr in self._attributes or hasattr(list, node.attr)
        return not is_common and self.holds(node.value)

    def _differs(self, node: ast.AST) -> bool:
        match node:
            case ast.BinOp(ast.Constant(str(text)), ast.Mod(), right) if re.search(
                "%[^%a-z]*[ra]", text
            ):
                return self.holds(right)
            case ast.Compare(left, [ast.Is() | ast.IsNot()], [right]):
                is_none = any(getattr(each, "value", 0) is None for each in (left, right))
                return not is_none and (self.is_truth(left) or self.is_truth(right))
            case ast.Compare(left, ops, others) if self._kind is Kind.TIME and times_equal_dates():
                seeks = any(isinstance(op, ast.Eq | ast.NotEq | ast.In | ast.NotIn) for op in ops)
                return seeks and any(map(self.holds, [left, *others]))
            case ast.FormattedValue(value, conversion):
                is_repr = conversion in (ord("r"), ord("a"))
                return self.holds(value) if is_repr else self._shows_items(value)
            case ast.Attribute(value, attribute):
                return self._lacks(value, attribute) or (
                    attribute[:2] == "__" and self.holds(value)
                )
            case ast.FunctionDef(name) if name[:2] == "__" and not name.endswith("init__"):
                return name in self._names or _passes_on_an_argument(node, self._routes.parents)
            case ast.Name("abs") if self._kind in (Kind.INT, Kind.SHORT_INT, Kind.BOOL):
                return getattr(self._routes.parents[node], "func", None) is not node
            case ast.Name(name):
                return name in _SEE_ALL
            case ast.keyword("order"):  # Such a dataclass compares its fields.
                return "self" in self._names
            case ast.Call(function, given, keywords) if node not in self._plain:
                given = [*given, *(each.value for each in keywords)]
                return any(map(self.holds, given)) and self._call_differs(function, given)
        return False

    def _call_differs(self, function: ast.expr, given: list[ast.expr]) -> bool:
        name, is_integer = name_of(function), self._kind in (Kind.INT, Kind.SHORT_INT)
        if name in _ADD_OR_MULTIPLY and (is_integer or self._is_time):
            return True
        if name in _TAKE_ONLY_ONE and any(map(self.holds, given[1:])):
            return True
        if name == "sum" and given[1:] and self.is_truth(given[0]):  # Two bools add up to True.
            return type(getattr(given[1], "value", None)) not in (int, float)
        if name == "count" and isinstance(owner := getattr(function, "value", None), ast.Name):
            return owner.id not in self._routes.variables  # It may be itertools.
        if name in ("nlargest", "nsmallest") and self._kind is Kind.SHORT_INT:  # It is negated.
            return self.holds(given[0])
        if name == "isinstance":
            classes = set(map(name_of, getattr(given[-1], "elts", given[-1:])))
            is_sent = getattr(given[0], "id", "") in self._bare - self._routes.variables
            return not (is_sent and classes <= _SEEN_ALIKE.get(self._kind, set()))
        if name in KEEP_THE_TYPE and not isinstance(given[0], ast.GeneratorExp | ast.ListComp):
            return is_integer or self.is_truth(given[0])
        if name in _TAKE_NO_INTEGER and self._kind is not Kind.FLOAT:  # That is a float's subclass.
            return True
        if name in (*_TAKE_NO_BOOL, *_TAKE_NO_INTEGER, *KEEP_THE_TYPE):
            return any(map(self.is_truth, given))
        if name == "format" and isinstance(function, ast.Attribute):
            text = getattr(function.value, "value", None)
            return not isinstance(text, str) or "!" in text
        return name == "str" and self._shows_items(given[0])

    def _used(self, nodes: list[ast.AST]) -> Iterator[ast.expr]:
        return (node for node in nodes if isinstance(node, ast.expr) and self.holds(node))

    def telling(self, nodes: list[ast.AST]) -> Iterator[ast.AST]:
        """Where plain values may not do, even with the checks of foreign_checks.py."""
        yield from filter(self.holds, self._unknown_fills)
        yield from filter(self._differs, nodes)
        for node in self._used(nodes):
            if not (self._routes.parents[node] in self._plain or self._routes.is_known_use(node)):
                yield node

    def is_only_converted(self, nodes: list[ast.AST]) -> bool:
        def is_harmless(node: ast.expr) -> bool:
            match user := self._routes.parents[node]:
                case ast.Call(
                    ast.Name("float")
                ) | ast.Subscript() | ast.For() | ast.comprehension():
                    return node not in getattr(user, "ifs", [getattr(user, "slice", None)])
                case ast.Call(function):
                    return node is function
                case ast.Attribute(_, name):
                    return name in {"item", "values", *self._names}
            return isinstance(getattr(node, "ctx", None), ast.Store)

        return all(map(is_harmless, self._used(nodes))) and not any(map(self._differs, nodes))


def _error_around(node: ast.AST, parents: Mapping[ast.AST, ast.AST]) -> ast.AST | None:
    """The error that is raised, or the message of an `assert`, if it is part of one."""
    while user := parents.get(node):
        if node in (getattr(user, "exc", None), getattr(user, "msg", None)):
            return node
        node = user
    return None


def plan_checks(
    params: Mapping[str, Any],
    variables: list[tuple[str, Any]],
    definitions: Iterable[Any],
    trees: list[ast.AST],
    of_models: Iterable[ast.AST],
    samples: Mapping[Kind, list[Any]],
) -> Checks:
    """`samples` are of the values that are sent, of each kind."""
    own = [each for each in definitions if isinstance(each, type | FunctionType)]
    sent = _Sent(params, [*variables, *(pair for each in own for pair in _inside(each))])
    nodes = [node for tree in trees for node in ast.walk(tree)]
    plain = {use for tree in trees for use in converted_uses(getattr(tree, "body"))}
    has_defaultdict = sent.has_defaultdict or any(name_of(n) == "defaultdict" for n in nodes)
    routes = Routes(
        nodes,
        {*params, *(name for name, _ in variables)},
        held_functions(sent.values),
        has_defaultdict,
    )
    plain.update(_plain_uses(sent, nodes, routes), *map(ast.walk, of_models))
    uses = {kind: _Uses(kind, sent, nodes, routes, plain) for kind in samples}
    is_found = not sent.has_hidden and all(sent.holders[kind] for kind in samples)
    if (singles := uses.get(Kind.SHORT_FLOAT)) and not (
        is_found and singles.is_only_converted(nodes)
    ):
        raise Refused(
            f"'{next(iter(sent.holders[Kind.SHORT_FLOAT]), 'a value')}' holds "
            f"{Kind.SHORT_FLOAT.value}, which rounds whatever it meets, and the cluster has no "
            "NumPy; convert it with item() or tolist()"
        )
    errors = {
        _error_around(n, routes.parents) for each in uses.values() for n in each.telling(nodes)
    }
    is_read = errors and any(isinstance(node, ast.ExceptHandler) and node.name for node in nodes)
    # A Fraction takes NumPy's numbers, and gives plain floats.
    words = {*(name for name, _ in sent.definitions), *map(name_of, nodes)}
    words.update(node.name for node in nodes if isinstance(node, ast.alias))
    is_alike = is_found and "Fraction" not in words and None not in errors and not is_read

    def of(kinds: Iterable[Kind], test: Callable[[_Uses, ast.AST], bool]) -> Callable[..., bool]:
        chosen = [uses[kind] for kind in kinds if kind in uses and is_alike]
        return lambda node: any(test(each, node) for each in chosen)

    numbers = Kind.FLOAT, Kind.INT, Kind.SHORT_INT, Kind.BOOL
    shorts = None
    if is_alike and Kind.SHORT_INT in samples:
        shorts = _Uses(Kind.SHORT_INT, sent, nodes, routes, plain, with_truths=False)
    counts = None
    if is_alike and Kind.FLOAT in uses:
        counts = _Uses(Kind.INT, sent, nodes, routes, plain, compared=uses[Kind.FLOAT])
    integer = of([Kind.INT, Kind.SHORT_INT, Kind.BOOL], _Uses.holds)
    flow = Flow(
        short=shorts.holds if shorts else lambda _: False,
        plain_among=lambda among: _plain_uses(sent, among, routes),
        telling={ast.dump(each) for each in errors if each and is_alike},
        number=of(numbers, _Uses.holds),
        integer=lambda node: integer(node) or bool(counts and counts.holds(node)),
        truth=of(numbers, _Uses.is_truth),
        time=of([Kind.TIME, Kind.SPAN], _Uses.holds),
        text=of([Kind.TEXT], _Uses.holds),
        member=of(Kind, _Uses.may_lack),
        hashed=lambda node: routes.is_hashed(node, sent.values),
        has_counter=sent.has_counter or "Counter" in words,
        has_decimal_keys=sent.has_decimal_keys,
        plain=plain,
    )
    return Checks(flow, params, variables, nodes, samples, not is_alike)
