"""The routes by which a job's values get from one name to another.

Names are not told apart by scope, nor attributes by their objects. Only the routes here are known:
`is_known_use` says whether a use of a value stays on them.
"""

import ast
import collections
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

from .foreign_list import MATH
from .support.stand_ins import LISTED_MEMBERS

_STORE = frozenset("add append appendleft extend insert setdefault update".split())
_STORE_IN_FIRST = frozenset("heappush heappushpop heapreplace insort insort_left".split())
# The arguments that only count or test, and so are no part of what the call gives.
_CHOOSING = {
    **dict.fromkeys(
        "dropwhile filter filterfalse get most_common nlargest nsmallest takewhile".split(), [0]
    ),
    **dict.fromkeys("combinations islice permutations round sample".split(), [1, 2, 3]),
}
_TAKE_A_KEY = frozenset("groupby max min nlargest nsmallest sort sorted".split())
_CALL_THEIR_FIRST = frozenset("defaultdict dropwhile filter filterfalse map takewhile".split())
_COPIES = frozenset(
    "Counter OrderedDict copy deepcopy defaultdict deque dict list set sorted tuple".split()
)
_HASHED = frozenset("Counter OrderedDict defaultdict dict frozenset set".split())
_SHOW_ITEMS = frozenset("enumerate items reversed values zip".split())
# These at most compare the values that they are given, pass them on, or take them as floats. The
# rest of what they do with them is checked by foreign_uses.py and foreign_checks.py.
_KNOWN_CALLS = frozenset(
    {
        *"""abs all any bisect bisect_left bisect_right bool chain Decimal date datetime divmod
        float fmean format frozenset groupby heapify heappop int iter len max mean
        median median_high median_low min next pairwise pow print pstdev pvariance range stdev str
        sum timedelta variance dumps isinstance prod quantiles
        SimpleNamespace""".split(),
        *_STORE_IN_FIRST,
        *_CHOOSING,
        *_CALL_THEIR_FIRST,
        *_COPIES,
        *_SHOW_ITEMS,
        *MATH,
    }
)
_KNOWN_METHODS = LISTED_MEMBERS | frozenset(
    """add append appendleft clear copy count difference discard endswith extend index insert
    intersection isdisjoint issubset issuperset join keys lower pop popitem popleft quantize remove
    reverse setdefault sort split startswith strip total union update upper fromkeys
    ln normalize to_integral_value""".split()
)
_KNOWN_CALLBACKS = frozenset("abs attrgetter float get int itemgetter len list set".split())
_PLAIN_DECORATORS = frozenset("cache classmethod lru_cache property staticmethod".split())
_DISPLAYS = ast.List, ast.Tuple, ast.Set, ast.Dict
COMPREHENSIONS = ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp
_KNOWN_USERS = (
    *(*_DISPLAYS, *COMPREHENSIONS, ast.comprehension, ast.For, ast.If, ast.While, ast.Expr),
    *(ast.BinOp, ast.UnaryOp, ast.BoolOp, ast.Compare, ast.IfExp, ast.Subscript, ast.Slice),
    *(ast.Assign, ast.AugAssign, ast.AnnAssign, ast.NamedExpr, ast.Delete, ast.arguments),
    *(ast.Attribute, ast.FormattedValue, ast.Lambda, ast.Return, ast.Yield, ast.YieldFrom),
    *(ast.JoinedStr, ast.arg),
)
_DEEPEST = 5
_Function = ast.FunctionDef | ast.Lambda


class Fill(NamedTuple):
    """A value that is put in a container."""

    value: ast.expr
    container: ast.expr
    is_key: bool = False


def name_of(node: ast.AST) -> str:
    return str(getattr(node, "id", None) or getattr(node, "attr", ""))


def parts(node: ast.AST) -> Iterator[ast.AST]:
    """Those that its value is made from."""
    if isinstance(node, ast.Call):
        skipped = _CHOOSING.get(name_of(node.func), [])
        yield node.func
        yield from (each for place, each in enumerate(node.args) if place not in skipped)
        chooses = "key" if name_of(node.func) in _TAKE_A_KEY else "maxlen"
        yield from (each for each in node.keywords if each.arg != chooses)
        return
    for field, part in ast.iter_fields(node):
        if field not in ("test", "slice", "generators"):
            yield from (
                e for e in (part if isinstance(part, list) else [part]) if isinstance(e, ast.AST)
            )


def _leaves(target: ast.expr) -> Iterator[ast.expr]:
    if isinstance(target, ast.Tuple | ast.List):
        yield from (leaf for each in target.elts for leaf in _leaves(each))
    else:
        yield from _leaves(target.value) if isinstance(target, ast.Starred) else [target]


def bindings(node: ast.AST) -> Iterator[tuple[ast.expr, ast.expr, int]]:
    """Targets, each with its value and how deep in that value its own lies."""
    match node:
        case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)) if len(targets) == len(values):
            for target, value in zip(targets, values):
                yield from bindings(ast.Assign([target], value))
        case ast.Assign(targets, value):
            yield from ((x, value, x is not each) for each in targets for x in _leaves(each))
        case ast.AugAssign(target, op, value):
            yield target, ast.BinOp(target, op, value), 0
        case ast.AnnAssign(target, _, ast.expr() as value) | ast.NamedExpr(target, value):
            yield target, value, 0
        case ast.For(target, items) | ast.comprehension(target, items):
            yield from ((leaf, items, 1) for leaf in _leaves(target))
        case ast.alias(name, str(other)):
            yield ast.Name(other), ast.Name(name), 0


def _root_of(container: ast.AST) -> tuple[str, int]:
    """The name through which it is reached, and how many steps in that its items lie."""
    if isinstance(container, ast.Subscript | ast.Call):
        outer = getattr(getattr(container, "func", container), "value", ast.Pass())
        name, steps = _root_of(outer)
        return name, steps + 1
    return name_of(container), 1


def _parameters(function: _Function) -> list[str]:
    names = [each.arg for each in (*function.args.posonlyargs, *function.args.args)]
    return names[names[:1] in (["self"], ["cls"]) :]


class Routes:
    def __init__(
        self, nodes: list[ast.AST], sent: set[str], held: set[str], has_defaultdict: bool
    ) -> None:
        """`sent` are the names of the values that the client sends, and `held` those of the
        functions in such values."""
        self.parents = {part: node for node in nodes for part in ast.iter_child_nodes(node)}
        self.classes = {node.name: node for node in nodes if isinstance(node, ast.ClassDef)}
        self.flows: list[tuple[ast.expr, list[str]]] = []  # With the names that may get the value.
        self.fills: list[Fill] = []
        self._makers = [*self.classes, "SimpleNamespace"]
        self._given_to_classes: list[ast.expr] = []
        self._functions: dict[str, list[_Function]] = collections.defaultdict(list)
        self._sources: dict[str, list[tuple[ast.expr, int]]] = collections.defaultdict(list)
        self._arguments = {node.arg for node in nodes if isinstance(node, ast.arg)} - sent
        self.variables = self._arguments | {
            node.id for node in nodes if isinstance(node, ast.Name) and type(node.ctx) is ast.Store
        }
        self.stored = {
            n.attr for n in nodes if isinstance(n, ast.Attribute) and isinstance(n.ctx, ast.Store)
        }
        # Those that the job's code may give to an object, a class or a module.
        self.attributes = {
            name_of(node) or getattr(node, "name", "")
            for node in nodes
            if isinstance(node, ast.FunctionDef | ast.ClassDef)
            or (isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Store))
            or isinstance(self.parents.get(self.parents.get(node, node)), ast.ClassDef)
        }
        for node in nodes:
            match node:
                case ast.FunctionDef(name):
                    self._functions[name].append(node)
                case ast.Assign([ast.Name(name)], ast.Lambda() as function):
                    self._functions[name].append(function)
                case ast.ClassDef(name, _, _, body):
                    methods = (each for each in body if isinstance(each, ast.FunctionDef))
                    self._functions[name] += [each for each in methods if each.name == "__init__"]
        for node in nodes:
            self._note(node)
        for node in nodes:
            if isinstance(node, ast.Subscript) and not isinstance(node.slice, ast.Slice):
                if isinstance(node.ctx, ast.Store) or has_defaultdict:  # That keeps any key.
                    self.fills += [Fill(node.slice, node.value, True)] * (
                        not self._is_list(node.value)
                    )
        for value, container, _ in self.fills:
            name, steps = _root_of(container)
            self._sources[name].append((value, -steps))
        self._passed = self._passed_values(nodes, held)

    def _passed_values(self, nodes: list[ast.AST], held: set[str]) -> dict[str, list[ast.expr]]:
        """For the parameters of functions that are only called, by name and by position."""
        users: dict[str, list[Any]] = collections.defaultdict(list)
        for node in nodes:
            user = self.parents.get(node)
            name = node.name if isinstance(node, ast.alias) else name_of(node)
            users[name].append(user if getattr(user, "func", None) is node else None)
        passed: dict[str, list[ast.expr]] = collections.defaultdict(list)
        unknown = {"self", "cls"}
        for function in (node for node in nodes if isinstance(node, ast.FunctionDef | ast.Lambda)):
            names, name = _parameters(function), getattr(function, "name", "")
            calls = users[name] if name and name not in held else []
            unknown.update(each.arg for each in function.args.kwonlyargs)
            if calls and all(
                c and len(c.args) == len(names) and self._fits(c, function) for c in calls
            ):
                for place, each in enumerate(names):
                    passed[each] += [call.args[place] for call in calls]
            else:
                unknown.update(e.arg for e in ast.walk(function.args) if isinstance(e, ast.arg))
        return {name: values for name, values in passed.items() if name not in unknown}

    def _is_list(self, node: ast.expr) -> bool:
        def is_new_list(value: ast.expr) -> bool:
            maker = name_of(getattr(value, "func", ast.Pass()))
            return isinstance(value, ast.List | ast.ListComp) or maker in ("list", "sorted")

        sources = self._sources[name_of(node)] if name_of(node) not in self._arguments else []
        is_named_list = bool(sources) and all(
            is_new_list(v) and not deeper for v, deeper in sources
        )
        return is_named_list or is_new_list(node)

    def is_hashed(self, node: ast.AST, sent: Mapping[str, list[Any]]) -> bool:
        """Whether it surely is a set or a dict."""

        def is_new(value: ast.AST) -> bool:
            is_made = name_of(getattr(value, "func", ast.Pass())) in _HASHED
            return is_made or isinstance(value, ast.Set | ast.Dict | ast.SetComp | ast.DictComp)

        if not isinstance(node, ast.Name) or node.id in self._arguments:
            return is_new(node)
        known = [is_new(v) and not depth for v, depth in self._sources[node.id] if depth >= 0]
        known += [isinstance(each, set | frozenset | dict) for each in sent.get(node.id, ())]
        return bool(known) and all(known)

    def _note(self, node: ast.AST) -> None:
        for target, value, depth in bindings(node):
            if isinstance(target, ast.Subscript):
                self.fills.append(Fill(value, target.value))
                continue
            self.flows.append((value, [name_of(target)]))
            self._sources[name_of(target)].append((value, depth))
            if isinstance(target, ast.Attribute):  # Any of the job's objects may now hold it.
                self.flows.append((value, self._makers))
            elif isinstance(node, ast.AugAssign) and isinstance(node.value, _DISPLAYS):
                self.fills.append(Fill(node.value, target))
        match node:
            case ast.Assign([_, _, *_] as targets):
                for target in targets:
                    self._sources[name_of(target)] += [(each, 0) for each in targets]
            case ast.arguments():
                named = [*node.posonlyargs, *node.args][::-1]
                given = *zip(node.defaults[::-1], named), *zip(node.kw_defaults, node.kwonlyargs)
                self.flows += [(value, [each.arg]) for value, each in given if value]
            case ast.FunctionDef(name):
                for end in ast.walk(node):
                    if isinstance(end, ast.Return | ast.Yield | ast.YieldFrom) and end.value:
                        self.flows.append((end.value, [name]))
            case ast.ClassDef(name):
                self.flows.append((ast.Name(name), ["self", "cls"]))
            case ast.Call():
                self._note_call(node)

    def _note_call(self, call: ast.Call) -> None:
        name, given = name_of(call.func), [*call.args, *(each.value for each in call.keywords)]
        receiver = [call.func.value] if isinstance(call.func, ast.Attribute) else []
        if receiver and name in _STORE:
            self.fills += [Fill(each, receiver[0]) for each in given[name == "insert" :]]
        elif name in _STORE_IN_FIRST:
            self.fills += [Fill(each, given[0]) for each in given[1:]]
        elif name in self._makers:
            self._given_to_classes += [each for each in given if isinstance(each, ast.Name)]
            self.flows += [(each, ["self"]) for each in given]
        for function in self._functions.get(name, ()):
            self.flows += [(each, [to]) for each, to in zip(call.args, _parameters(function))]
            self.flows += [(each.value, [each.arg]) for each in call.keywords if each.arg]
        for callback in self._callbacks(call):
            named = self._functions.get(name_of(callback), [])
            own: list[_Function] = [callback] if isinstance(callback, ast.Lambda) else named
            items = [each for each in call.args if each is not callback and each in parts(call)]
            for function in own:
                self.flows += [(each, _parameters(function)) for each in items + receiver]

    @staticmethod
    def _callbacks(call: ast.Call) -> list[ast.expr]:
        first = call.args[:1] if name_of(call.func) in _CALL_THEIR_FIRST else []
        first += call.args[1:] if name_of(call.func) == "groupby" else []
        return first + [each.value for each in call.keywords if each.arg == "key"]

    def names_for(self, container: ast.AST) -> set[str] | None:
        """All by which the job may reach it, or a container that holds it. None if not known."""
        names: set[str] = set()
        waiting, seen = [(container, 1)], set()  # With how many steps in it the value lies.
        for node, depth in waiting:
            if depth < 1 or (key := (name_of(node) or node, depth)) in seen:
                continue
            seen.add(key)
            if depth > _DEEPEST or (inner := self._behind(node, depth)) is None:
                return None
            names.update(filter(None, [name_of(node)]))
            if isinstance(node, ast.Attribute):
                names.update(self._makers)
            waiting += inner
        return names

    def _behind(self, node: ast.AST, depth: int) -> list[tuple[ast.AST, int]] | None:
        """What else may be, or hold, a container that lies that deep in `node`."""
        match node:
            case ast.Name(name) | ast.Attribute(_, name):
                if name in self._functions or name in self._arguments - self._passed.keys():
                    return None
                found = [(value, depth + deeper) for value, deeper in self._sources[name]]
                found += [(each, depth) for each in self._passed.get(name, ())]
                if isinstance(node, ast.Attribute):  # A constructor may have been given it.
                    found += [(each, depth) for each in self._given_to_classes]
                return list(found)
            case ast.Subscript(value):
                return [(value, depth + 1)]
            case ast.Call(ast.Attribute(value, "get" | "pop" | "setdefault"), given):
                return [(value, depth + 1), *((each, depth) for each in given[1:])]
            case ast.Call(function, given) if name_of(function) in _COPIES | _SHOW_ITEMS:
                if name_of(function) == "defaultdict" and depth > 1:
                    made = [
                        (each.body, depth - 1) for each in given if isinstance(each, ast.Lambda)
                    ]
                    is_known = name_of(given[0]) in _COPIES | {"float", "int"} if given else True
                    return list(made) if len(given) < 2 and (made or is_known) else None
                whole = given or [getattr(function, "value", ast.Constant(None))]
                return [(each, depth) for each in whole if depth > 1]
            case ast.IfExp() | ast.BoolOp() | ast.Starred() | ast.BinOp():
                is_new = isinstance(node, ast.BinOp) and depth == 1
                return [(e, depth) for e in parts(node) if isinstance(e, ast.expr) and not is_new]
            case ast.Constant():
                return []
        if isinstance(node, (*_DISPLAYS, *COMPREHENSIONS)):
            return [(each, depth - 1) for each in parts(node) if isinstance(each, ast.expr)]
        return None

    def is_known_use(self, node: ast.AST) -> bool:
        """Whether what its user does with this value is in the flows and the fills."""
        user = self.parents.get(node)
        if isinstance(user, ast.keyword):
            is_named, user = user.arg is not None, self.parents[user]
            return is_named and isinstance(user, ast.Call) and self._is_known_call(user)
        if isinstance(user, ast.Starred):
            outer = self.parents[user]
            return not isinstance(outer, ast.Call) or name_of(outer.func) in ("print", "zip")
        if isinstance(user, ast.Call):
            is_value = user.func is node and isinstance(node, ast.Name)
            return (is_value and not user.args and not user.keywords) or self._is_known_call(user)
        if isinstance(user, ast.Assert | ast.FunctionDef):
            return node is (user.test if isinstance(user, ast.Assert) else user.returns)
        return isinstance(user, _KNOWN_USERS)

    def _is_known_call(self, call: ast.Call) -> bool:
        name = name_of(call.func)
        if name in self._functions:
            bases = {*map(name_of, getattr(self.classes.get(name), "bases", ()))} - {"NamedTuple"}
            return not bases and all(self._fits(call, each) for each in self._functions[name])
        for each in self._callbacks(call):
            named = name_of(getattr(each, "func", each))
            functions = [each] if isinstance(each, ast.Lambda) else self._functions.get(named)
            is_plain = functions and all(self._fits(call, f) for f in functions if f is not each)
            if not (is_plain or named in _KNOWN_CALLBACKS or isinstance(each, ast.Constant)):
                return False
        if isinstance(call.func, ast.Name):
            return name in _KNOWN_CALLS and name not in self.variables
        is_operator = name_of(getattr(call.func, "value", call)) == "operator"
        return name in _KNOWN_CALLS | _KNOWN_METHODS and not is_operator

    def _fits(self, call: ast.Call, function: _Function) -> bool:
        """Whether each argument goes to the parameter that `_note_call` takes it to."""
        decorators = {
            name_of(getattr(d, "func", d)) for d in getattr(function, "decorator_list", ())
        }
        is_method = isinstance(self.parents.get(function), ast.ClassDef)
        has_self = len(_parameters(function)) < len(function.args.posonlyargs + function.args.args)
        return (
            decorators <= _PLAIN_DECORATORS
            and has_self == (is_method and "staticmethod" not in decorators)
            and not (function.args.vararg or function.args.kwarg)
            and not any(isinstance(each, ast.Starred) for each in call.args)
            and not name_of(call.func).startswith("__")
        )
