"""Finds the expressions that always give a NumPy number, or else a zero, which both round and add
alike. A name counts in all scopes or in none, and only if all that it is given is in sight."""

import ast
import collections
import gc
from collections.abc import Iterable, Iterator, Mapping
from types import FunctionType, ModuleType
from typing import Any

from .foreign import is_numpy_number

_ARITHMETIC = ast.Add, ast.Sub, ast.Mult, ast.Pow, ast.Div, ast.FloorDiv, ast.Mod
_EMPTY = {"{}", "Counter()", "defaultdict(float)", "defaultdict(int)"}
_NAMES = "id", "attr", "arg", "name"
_UNKNOWN = ast.Constant(None)


def _has_only_numpy_items(value: Any) -> bool:
    if type(value) not in (dict, list, tuple):
        return False
    return all(map(is_numpy_number, value.values() if isinstance(value, dict) else value))


def held_functions(sent: Mapping[str, list[Any]]) -> set[str]:
    """The names of those that the job may call through a value."""
    waiting = [v for name, values in sent.items() for v in values if not _is_named(v, name)]
    found, seen = set(), set()
    for value in waiting:
        if isinstance(value, FunctionType):
            found.add(value.__name__)
        elif id(value) not in seen and not isinstance(value, type | ModuleType):
            seen.add(id(value))
            waiting += filter(gc.is_tracked, gc.get_referents(value))
    return found


def _is_named(value: Any, name: str) -> bool:
    return isinstance(value, FunctionType) and value.__name__ == name


def _is_empty(node: ast.expr) -> bool:
    return ast.unparse(node).removeprefix("collections.") in _EMPTY


def _stored(target: ast.expr, user: ast.AST) -> ast.expr:
    match user:
        case ast.Assign(_, value):
            return value
        case ast.AugAssign(_, op, value):
            return ast.BinOp(target, op, value)
    return _UNKNOWN


def _only_reads(use: ast.Name, parents: Mapping[ast.AST, ast.AST]) -> bool:
    """Whether this use of a container can give it no item."""
    match parents[use]:
        case ast.Attribute(_, "get" | "items" | "keys" | "values") | ast.Compare():
            return True
        case ast.Call(
            ast.Name("dict" | "len" | "sorted" | "sum" | "zip")
        ) | ast.For() | ast.comprehension():
            return True
    return False


def _is_plain_call(user: ast.AST, use: ast.AST, count: int) -> bool:
    if not (isinstance(user, ast.Call) and isinstance(use, ast.Name) and user.func is use):
        return False
    return len(user.args) == count and not any(isinstance(a, ast.Starred) for a in user.args)


def _is_last_returned(use: ast.AST, parents: Mapping[ast.AST, ast.AST]) -> bool:
    """Whether it is part of the result of a function that the job itself does not name."""
    while isinstance(use := parents[use], ast.Tuple | ast.Dict):
        pass
    function = parents.get(use)
    if not (isinstance(use, ast.Return) and isinstance(function, ast.FunctionDef)):
        return False
    return all(function.name not in (getattr(n, "id", ""), getattr(n, "attr", "")) for n in parents)


def converted_uses(body: list[ast.AST]) -> Iterator[ast.AST]:
    """The uses of a variable after `x = float(x)` or the like, here and in inner functions."""
    nodes = [node for statement in body for node in ast.walk(statement)]
    bound = collections.Counter(n.arg for n in nodes if isinstance(n, ast.arg))
    for node in nodes:
        if isinstance(node, ast.Name) and not isinstance(node.ctx, ast.Load):
            bound[node.id] += 1
        elif isinstance(node, ast.Global | ast.Nonlocal):
            bound.update(node.names)
    for place, statement in enumerate(body):
        match statement:
            case ast.FunctionDef(_, _, inner) | ast.ClassDef(_, _, _, inner):
                yield from converted_uses(list(inner))
            case ast.Assign(
                [ast.Name(name)], ast.Call(ast.Name("float" | "int") | ast.Attribute(_, "item"))
            ) if bound[name] == 1:
                later = (node for each in body[place + 1 :] for node in ast.walk(each))
                yield from (node for node in later if getattr(node, "id", "") == name)


class Certain:
    def __init__(
        self, params: Mapping[str, Any], variables: Iterable[tuple[str, Any]], nodes: list[ast.AST]
    ) -> None:
        sent = collections.defaultdict(list)
        for name, value in *params.items(), *variables:
            sent[name].append(value)
        parents = {part: node for node in nodes for part in ast.iter_child_nodes(node)}
        # By name: what it is given, what its items are given, and what its function returns.
        self._values: dict[str, list[ast.expr]] = collections.defaultdict(list)
        self._items: dict[str, list[ast.expr]] = collections.defaultdict(list)
        self._results: dict[str, list[ast.expr]] = {}
        self._sequences = {
            name for name, values in sent.items() if all(type(v) in (list, tuple) for v in values)
        }
        self._held = held_functions(sent)
        self._note_functions(set(params), nodes, parents)
        for node in nodes:
            self._note_names(node, parents)

        def all_sent(names: Iterable[str], test: Any) -> set[str]:
            return {name for name in names if all(map(test, sent[name]))}

        names = {*sent, *self._values}
        numbers = all_sent(names, is_numpy_number)
        containers = all_sent(names, _has_only_numpy_items)
        containers = {name for name in containers if all(map(_is_empty, self._values[name]))}
        self._numbers, self._or_zero = set(numbers), set(numbers)
        self._containers = {name for name in containers if not self._values[name]}
        self._with_zeros, self._functions = containers, set(self._results)
        rules = [
            (self._numbers, self._values, self.is_numpy),
            (self._or_zero, self._values, self.is_numpy_or_zero),
            (self._containers, self._items, self.is_numpy),
            (self._with_zeros, self._items, self.is_numpy_or_zero),
            (self._functions, self._results, self.is_numpy),
        ]
        size = None
        while size != (size := sum(len(kept) for kept, _, _ in rules)):
            for kept, given, test in rules:
                kept -= {name for name in kept if not all(map(test, given[name]))}

    def _note_functions(
        self, params: set[str], nodes: list[ast.AST], parents: Mapping[ast.AST, ast.AST]
    ) -> None:
        """A function that is only called, by position, gives its arguments their values."""
        uses = collections.defaultdict(list)
        for node in nodes:
            if isinstance(node, ast.Name | ast.Attribute | ast.arg | ast.FunctionDef):
                uses[next(filter(None, (getattr(node, f, "") for f in _NAMES)))].append(node)
        for node in nodes:
            if not isinstance(node, ast.FunctionDef | ast.Lambda):
                continue
            names = [each.arg for each in ast.walk(node.args) if isinstance(each, ast.arg)]
            others = [use for use in uses[getattr(node, "name", "")] if use is not node]
            calls = [c for use in others if _is_plain_call(c := parents[use], use, len(names))]
            is_in_sight = isinstance(parents[node], ast.Module) and len(calls) == len(others) > 0
            is_in_sight &= getattr(node, "name", "") not in self._held
            if isinstance(node, ast.FunctionDef) and is_in_sight and not node.decorator_list:
                for place, name in enumerate(names):
                    self._values[name] += [getattr(call, "args")[place] for call in calls]
                if not any(isinstance(each, ast.Yield) for each in ast.walk(node)):
                    ends = [each for each in ast.walk(node) if isinstance(each, ast.Return)]
                    self._results[node.name] = [each.value or _UNKNOWN for each in ends]
                continue
            for name in names:  # A parameter of the job's is the argument of one function.
                self._values[name] += [_UNKNOWN] * (name not in params)
                params.discard(name)

    def _note_names(self, node: ast.AST, parents: Mapping[ast.AST, ast.AST]) -> None:
        if isinstance(node, ast.MatchAs) and node.name:
            self._values[node.name].append(_UNKNOWN)
        if not isinstance(node, ast.Name):
            return
        user = parents[node]
        if not isinstance(node.ctx, ast.Load):
            self._values[node.id].append(self._item_for(node, parents) or _stored(node, user))
            self._items[node.id] += [_UNKNOWN] * (len(getattr(user, "targets", ())) > 1)
        elif isinstance(user, ast.Subscript) and user.value is node:
            if isinstance(user.ctx, ast.Store):
                self._items[node.id].append(_stored(user, parents[user]))
        elif not _only_reads(node, parents) and not _is_last_returned(node, parents):
            self._items[node.id].append(_UNKNOWN)

    def _item_for(self, target: ast.Name, parents: Mapping[ast.AST, ast.AST]) -> ast.expr | None:
        """If a loop takes it from a list that is sent."""
        user = parents[target]
        loop = parents[user] if isinstance(user, ast.Tuple) else user
        items = getattr(loop, "iter", None)
        match user, items:
            case ast.Tuple(targets), ast.Call(ast.Name("zip"), given) if len(given) == len(targets):
                has_star = any(isinstance(each, ast.Starred) for each in (*given, *targets))
                items = None if has_star else given[targets.index(target)]
            case ast.Tuple(), _:
                return None
        is_sent = isinstance(items, ast.Name) and items.id in self._sequences
        return ast.Subscript(items, _UNKNOWN) if items and is_sent else None

    def is_numpy(self, node: ast.AST) -> bool:
        match node:
            case ast.BinOp(left, op, right) if isinstance(op, _ARITHMETIC):
                return self.is_numpy(left) or self.is_numpy(right)
            case ast.UnaryOp(ast.USub(), operand) | ast.Call(ast.Name("abs"), [operand]):
                return self.is_numpy(operand)
            case ast.Call(ast.Name("round"), [operand, _]):
                return self.is_numpy(operand)
            case ast.Subscript(ast.Name(name)):
                return name in self._containers
            case ast.Call(ast.Name(name)):
                return name in self._functions
        return isinstance(node, ast.Name) and node.id in self._numbers

    def is_numpy_or_zero(self, node: ast.AST) -> bool:
        either = self.is_numpy_or_zero
        match node:
            case ast.Constant(0):
                return True
            case ast.Name(name):
                return name in self._or_zero
            case ast.Subscript(ast.Name(name)):
                return name in self._with_zeros
            case ast.Call(ast.Attribute(ast.Name(name), "get"), [_, default]):
                return name in self._with_zeros and either(default)
            case ast.BinOp(left, ast.Mult() | ast.Div(), _) if either(left):
                return True
            case ast.BinOp(_, ast.Mult(), right) if either(right):
                return True
            case ast.BinOp(left, ast.Add() | ast.Sub(), right) | ast.IfExp(_, left, right):
                return self.is_numpy(node) or (either(left) and either(right))
            case ast.Call(ast.Name("abs"), [operand]):
                return either(operand)
            case ast.Call(ast.Name("max" | "min"), [first, second], []):
                return either(first) and either(second)
            case ast.Call(ast.Name("sum"), [items], []):
                return self.has_numpy_items(items)
        return self.is_numpy(node)

    def has_numpy_items(self, node: ast.AST) -> bool:
        """Or zeros."""
        match node:
            case ast.GeneratorExp(item) | ast.ListComp(item):
                return self.is_numpy_or_zero(item)
            case ast.Call(ast.Attribute(ast.Name(name), "values")):
                return name in self._with_zeros
        return False
