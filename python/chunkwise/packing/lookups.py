"""Adds what a job could reach without naming it: subclasses, registrations, annotations, cached
results, and the members of a module that it searches."""

import abc
import collections.abc
import enum
import functools
import gc
import graphlib
import itertools
import numbers
import sys
from collections.abc import Iterator
from types import FunctionType, ModuleType
from typing import Any

from ..errors import Error, Refused
from . import annotations, named
from .aliases import CONTAINERS
from .packer import Packer, function_in_cache
from .support.members import attributes_of_function
from .values import Global, is_analysts, is_standard, standard_global

Call = tuple[tuple[Any, ...], dict[str, Any]]
Cache = tuple[Any, Global, list[Any]]  # A function, where its calls are listed, and their results.


def complete(packer: Packer) -> list[Cache]:
    """Each thing that is added may lead to more."""
    caches: list[Cache] = []
    done: set[tuple[Any, int]] = set()

    def new(step: Any, values: list[Any]) -> list[Any]:
        fresh = {id(value): value for value in values if (step, id(value)) not in done}
        done.update((step, identity) for identity in fresh)
        return list(fresh.values())

    size = None
    while size != (len(done), len(packer.bound)):
        size = len(done), len(packer.bound)
        packer.catch_up()
        words = words_of(packer)
        definitions = [value for _, value in packer.definitions]
        for definition in new("state", definitions):
            if isinstance(definition, type):
                _send_registrations(packer, definition)
            elif isinstance(definition, functools._lru_cache_wrapper):
                caches += _send_cache(packer, definition)
        abstract = [kind for kind in _standard_abstract_classes() if kind.__name__ in words]
        for kind in new("widened", [*definitions, *abstract]):
            for subclass in _widening_subclasses(kind):
                packer.define(subclass)
        if "cache_info" in words:
            _refuse_counts(packer)
        for kind in new("subclasses", definitions) if "__subclasses__" in words else ():
            for subclass in type.__subclasses__(kind) if isinstance(kind, type) else ():
                packer.define(subclass)
        if packer.unquoted is not None:
            annotations.send_values(packer, new("types", definitions))
        annotations.send_names(packer)
        if "import_module" in words:  # It may ask for any that is sent in part.
            own = (sys.modules.get(name) for name in packer.units.modules if name != packer.home)
            packer.whole_modules += new("imported", list(filter(None, own)))
        for module in new("module", packer.whole_modules):
            named.send_module(packer, module)
        for snippet, _, _ in new("searches", packer.sent):
            named.refuse_searches(snippet)
        named.send_named(packer)
    return caches


def words_of(packer: Packer) -> frozenset[str]:
    return frozenset().union(*(snippet.words for snippet, _, _ in packer.sent))


def subclasses_in_order(packer: Packer) -> list[type]:
    """In an order that agrees with each class's list of them, if the job may ask for that."""
    order: graphlib.TopologicalSorter[type] = graphlib.TopologicalSorter()
    for _, kind in packer.definitions if "__subclasses__" in words_of(packer) else ():
        subclasses = type.__subclasses__(kind) if isinstance(kind, type) else []
        for earlier, later in itertools.pairwise(subclasses):
            order.add(later, earlier)
    return list(order.static_order())


def _registered(kind: Any) -> list[Any]:
    return [found() for found in getattr(abc, "_get_dump")(kind)[0] if found()]


def _widening_subclasses(kind: Any) -> Iterator[type]:
    """An abstract class asks all its subclasses, which may accept more than their own."""
    for subclass in type.__subclasses__(kind) if isinstance(kind, abc.ABCMeta) else ():
        hook = vars(subclass).get("__subclasshook__")
        has_hook = hook is not None and not is_standard(getattr(hook, "__module__", ""))
        if is_analysts(subclass) and (_registered(subclass) or has_hook):
            yield subclass
        yield from _widening_subclasses(subclass)


@functools.cache
def _standard_abstract_classes() -> list[Any]:
    members = [*vars(collections.abc).values(), *vars(numbers).values()]
    return [kind for kind in members if isinstance(kind, abc.ABCMeta)]


@functools.lru_cache(maxsize=1)
def _standard_registrations(_token: object) -> list[tuple[Any, Any]]:
    kinds = _standard_abstract_classes()
    return [(kind, subclass) for kind in kinds for subclass in _registered(kind)]


def _send_registrations(packer: Packer, kind: type) -> None:
    pairs = [pair for pair in _standard_registrations(abc.get_cache_token()) if pair[1] is kind]
    if isinstance(kind, abc.ABCMeta):
        pairs += [(kind, subclass) for subclass in _registered(kind)]
    for pair in pairs:
        packer.call("__import__('abc').ABCMeta.register", *pair, user=kind.__qualname__)


def _send_cache(packer: Packer, cached: Any) -> Iterator[Cache]:
    """The cluster makes the same calls, to see that no result is stale."""
    entries = list(_entries(cached)) if cached.cache_info().currsize > 0 else []
    # 1.5 finds what Decimal("1.50") has left, but only the same text finds a text's entry.
    kinds = {type(a) for (given, keyed), _ in entries for a in (*given, *keyed.values())}
    changeable = [part for _, result in entries for part in _changeable(result)]
    is_plain = kinds <= {str, bytes, type(None)} and not changeable
    if not entries or (is_plain and _depends_on_nothing(packer, cached)):
        return
    for part in changeable:
        packer.values.aliases.leave(part, f"{cached.__qualname__}'s cache", "use cache_clear()")
    calls, results = [], []
    for call, result in entries:
        try:
            with packer.values.tentatively():
                calls.append(packer.values.write(call, packer.home))
            results.append(result)
        except Error:
            continue  # The job cannot make a call with what cannot be sent.
    yield cached, Global(packer.home, f"[{', '.join(calls)}]"), results


def _changeable(value: Any) -> Iterator[Any]:
    """The outermost parts of a result that could have changed since it was cached."""
    if isinstance(value, tuple):
        for each in value:
            yield from _changeable(each)
    elif isinstance(value, CONTAINERS) or type(value).__hash__ is None:
        yield value
    elif not is_standard(type(value).__module__) and not isinstance(value, enum.Enum | type):
        yield value


def _refuse_counts(packer: Packer) -> None:
    """A cache's hits and misses cannot be set."""
    library = [getattr(sys.modules.get(p.module), p.name, None) for p in packer.standard]
    for cached in *library, *(value for _, value in packer.definitions):
        if isinstance(cached, functools._lru_cache_wrapper) and any(cached.cache_info()[:2]):
            raise Refused(
                f"{cached.__wrapped__.__name__}.cache_info() cannot be sent; use cache_clear()"
            )


def _depends_on_nothing(packer: Packer, cached: Any) -> bool:
    function = function_in_cache(cached)
    if not isinstance(function, FunctionType) or attributes_of_function(function):
        return False
    for snippet, scope, _ in packer.sent:
        if scope.functions == [function]:
            values = [found.value for found in map(scope.look_up, snippet.names) if found]
            is_method = "self" in snippet.words
            prints = not {"print", "pprint", "stdout"}.isdisjoint(snippet.words)
            return not (is_method or prints) and all(v is cached or _is_library(v) for v in values)
    return False


def _is_library(value: Any) -> bool:
    if isinstance(value, ModuleType):
        return is_standard(value.__name__) and value.__name__ != "decimal"
    place = standard_global(value)
    return place is not None and place.module != "decimal"


def _entries(cached: Any) -> Iterator[tuple[Call, Any]]:
    """Only the collector is shown them: after the type, a bounded cache's keys, results and links,
    and then its dict, its function, and the mark that comes before keywords."""
    parts, options = gc.get_referents(cached), cached.cache_parameters()
    end = 1 if options["maxsize"] is None else 1 + 3 * cached.cache_info().currsize
    pairs = list(parts[1].items() if end == 1 else zip(parts[1:end:3], parts[2:end:3]))
    for key, result in pairs:
        key = key if type(key) is tuple else (key,)
        marks = [index for index, part in enumerate(key) if part is parts[end + 2]]
        count = marks[0] if marks else len(key) // (2 if options["typed"] else 1)
        rest = key[count + 1 :] if marks else ()
        if options["typed"]:
            rest = rest[: (len(rest) - count) // 3 * 2]
        yield (key[:count], dict(zip(rest[::2], rest[1::2]))), result
