"""Follows names from a job's function to everything that it needs, and sends each thing once.

A definition goes into the module that it came from, and the variables of any enclosing function
become globals there. If a name is taken, as when one factory made two closures, the definition gets
a module to itself instead.
"""

import ast
import builtins
import collections
import enum
import functools
import inspect
import sys
from collections.abc import Callable, Hashable, Iterable, Mapping
from types import FunctionType, ModuleType
from typing import Any

from ..errors import Error, InvalidInput, Refused
from . import snippets
from .scopes import Scope, Variable
from .snippets import Edit, Snippet
from .sources import find_class, find_function, methods_of
from .units import Units
from .values import Global, ValueWriter, import_expression, is_standard, standard_global


class _Circular(Exception):
    """The value needs a definition that is itself waiting for what it uses."""


class Packer:
    def __init__(self, home: str, shared: set[int]) -> None:
        self.values = ValueWriter(self, shared)
        self.definitions: dict[tuple[str, str], Any] = {}
        self._home = home
        self._units = Units()
        self._places: dict[int, Global] = {}  # By the id of a definition or shared value.
        self._unfinished: set[int] = set()
        self._bound: dict[Global, Variable] = {}
        self._rebound: dict[Hashable, str] = {}
        self._postponed: list[tuple[Global, Any]] = []
        self._names_made = 0
        self._uses_of_job = 0  # Counts references to what the job defines.

    @staticmethod
    def home_of(function: Callable[..., Any]) -> str:
        inner = inspect.unwrap(function)
        module: str | None = getattr(inner, "__globals__", {}).get("__name__")
        return module if module and not is_standard(module) else "job"

    def entry_point(self, function: Callable[..., Any]) -> str:
        place = self.define(function)
        if place is None or place.module != self._home:
            place = self._new_global(self._home, "job")
            self._assign(place, function)
        return place.name

    def parameters(self, params: Mapping[str, Any]) -> str:
        items = []
        for name, value in params.items():
            try:
                items.append(f"{name!r}: {self.values.write(value, self._home)}")
            except Error as error:
                raise type(error)(f"parameter '{name}': {error}") from None
        return f"{{{', '.join(items)}}}"

    def finish(self) -> list[dict[str, str]]:
        while self._postponed:
            self._assign(*self._postponed.pop(0), late=True)
        copies = collections.Counter(variable.identity for variable in self._bound.values())
        for identity, name in self._rebound.items():
            if copies[identity] > 1:
                raise InvalidInput(
                    f"'{name}' is changed by one closure and used by another, which cannot be "
                    "sent together; pass it as a parameter"
                )
        return self._units.to_json(self._home)

    def add_module(self, module: ModuleType | str) -> None:
        name = module if isinstance(module, str) else module.__name__
        if is_standard(name):
            return
        file = getattr(sys.modules.get(name), "__file__", None) or ""
        installed = "site-packages" in file or "dist-packages" in file
        if installed and name.partition(".")[0] != self._home.partition(".")[0]:
            raise Refused(
                f"the package {name.partition('.')[0]} is not in the cluster; a job may use the "
                "standard library and your own modules"
            )
        self._uses_of_job += 1
        self._units.open(name)

    def share(self, value: Any) -> Global:
        self._uses_of_job += 1
        if id(value) not in self._places:
            expression = self.values.build(value, self._home)
            place = self._places[id(value)] = self._new_global(self._home, "shared")
            self._units.add_statement(self._home, f"{place.name} = {expression}")
        return self._places[id(value)]

    def define(self, value: Any) -> Global | None:
        if not callable(value):
            return None
        if id(value) in self._unfinished:
            raise _Circular
        if id(value) not in self._places and not self._define(value):
            return None
        self._uses_of_job += 1
        return self._places[id(value)]

    def _define(self, value: Any) -> bool:
        if isinstance(value, type):
            if is_standard(value.__module__) and not hasattr(value, "_fields"):
                return False
            self._define_class(value)
            return True
        inner = inspect.unwrap(value) if "__wrapped__" in getattr(value, "__dict__", ()) else value
        if not isinstance(inner, FunctionType) or is_standard(inner.__globals__.get("__name__")):
            return False
        self.add_module(inner.__globals__.get("__name__") or self._home)
        if inner is value or getattr(find_function(inner).node, "decorator_list", None):
            self._define_function(value, inner, decorated=inner is not value)
        elif hasattr(value, "cache_parameters"):
            cache = functools.partial(functools.lru_cache, **value.cache_parameters())
            wrapped = self.values.write(value.__wrapped__, self._home)
            self._define_as(value, f"{self.values.write(cache, self._home)}()({wrapped})")
        elif isinstance(value, FunctionType) and not is_standard(value.__globals__["__name__"]):
            self._define_function(value, value, decorated=False)
        else:
            return False
        return True

    def _define_function(self, value: Any, function: FunctionType, decorated: bool) -> None:
        """With `decorated`, `value` is what the decorators on `function` made of it."""
        definition = find_function(function)
        assert not isinstance(definition.node, ast.ClassDef)
        scope = Scope(definition, function.__globals__, [function])
        replaced: list[Edit] = []
        for key, node in snippets.defaults_of(definition.node):
            defaults: Any = (
                function.__defaults__ if isinstance(key, int) else function.__kwdefaults__
            )
            if not (isinstance(node, ast.Constant) and node.value == defaults[key]):
                name = self._new_name("default")
                scope.extra[name] = defaults[key]
                replaced.append((node, name))
        name = getattr(definition.node, "name", None) or self._new_name("lambda")
        snippet = snippets.cut(definition, name, decorated, scope.outer_names, tuple(replaced))
        self._send(value, name, snippet, scope)
        if not decorated:
            self._set_attributes(value, (n for n in vars(value) if n != "__wrapped__"))

    def _define_class(self, kind: type) -> None:
        self.add_module(kind.__module__)
        definition = find_class(kind)
        if definition is None:
            return self._define_generated_class(kind)
        methods = list(methods_of(kind))
        module = sys.modules.get(kind.__module__)
        namespace = methods[0].__globals__ if methods else vars(module) if module else {}
        scope = Scope(definition, namespace, methods, kind.__bases__)
        snippet = snippets.cut(definition, kind.__name__, True, scope.outer_names, ())
        self._send(kind, kind.__name__, snippet, scope)
        if not issubclass(kind, enum.Enum):
            self._set_attributes(kind, (name for name in vars(kind) if _is_data(kind, name)))

    def _define_generated_class(self, kind: Any) -> None:
        """For a class that a call made, and that therefore has no source."""
        if issubclass(kind, tuple) and hasattr(kind, "_fields"):
            defaults = list(kind._field_defaults.values())
            maker = functools.partial(
                collections.namedtuple, kind.__name__, kind._fields, defaults=defaults, rename=True
            )
        elif issubclass(kind, enum.Enum):
            members = {name: member.value for name, member in kind.__members__.items()}
            maker = functools.partial(kind.__bases__[-1], kind.__name__, members)
        else:
            raise InvalidInput(f"the source of class {kind.__qualname__} cannot be found")
        module = self._new_name("module")
        call = f"{self.values.write(maker, module)}(module={module!r})"
        self._units.add_statement(module, f"{kind.__name__} = {call}")
        self._places[id(kind)] = Global(module, kind.__name__)
        self.definitions[module, kind.__name__] = kind

    def _define_as(self, value: Any, expression: str) -> None:
        place = self._places[id(value)] = self._new_global(self._home, "value")
        self._units.add_statement(place.module, f"{place.name} = {expression}")

    def _send(self, value: Any, name: str, snippet: Snippet, scope: Scope) -> None:
        """Sends what the definition uses, and then the definition."""
        used = {n: found for n in snippet.names if (found := scope.look_up(n)) is not None}
        own = Variable(value, id(value))
        # As when a function calls itself through a wrapper that has taken its name.
        displaced = used.pop(name) if name in used and used[name].value is not value else None
        module = scope.namespace.get("__name__") or self._home
        wanted = {**used, name: own}
        if displaced or not all(
            self._is_free(Global(module, n), v, scope) for n, v in wanted.items()
        ):
            module = self._new_name("module")
        place = self._places[id(value)] = Global(module, name)
        self._bound.setdefault(place, own)
        self.definitions[module, name] = value
        self._rebound.update({used[n].identity: n for n in snippet.rebound if n in used})

        self._unfinished.add(id(value))
        try:
            for used_name, variable in used.items():
                self._bind(Global(module, used_name), variable, snippet)
            self._follow_modules(snippet, {n: variable.value for n, variable in used.items()})
        finally:
            self._unfinished.remove(id(value))
        self._units.add_definition(module, snippet)
        if displaced:
            self._define_as(value, f"{import_expression(module)}.{name}")
            self._bound[place] = displaced
            self._postponed.append((place, displaced.value))

    def _is_free(self, place: Global, variable: Variable, scope: Scope) -> bool:
        """Whether giving the name this meaning leaves the rest of the module as it was."""
        taken = self._bound.get(place) or scope.look_up_global(place.name)
        if taken is None:
            return not hasattr(builtins, place.name)
        same_definition = taken.value is variable.value and callable(taken.value)
        return same_definition or taken.identity == variable.identity

    def _bind(self, place: Global, variable: Variable, user: Snippet) -> None:
        if place in self._bound:
            return
        self._bound[place] = variable
        try:
            self._assign(place, variable.value)
        except Error as error:
            where = f"{user.filename}:{user.first_line} uses '{place.name}'"
            raise type(error)(f"{where}: {error}") from None

    def _assign(self, place: Global, value: Any, late: bool = False) -> None:
        """With `late`, the statement must run after all that has been sent so far."""
        if not late and (statement := _standard_import(value, place.name)):
            return self._units.add_independent(place.module, statement)
        uses_before = self._uses_of_job
        try:
            with self.values.tentatively():
                expression = self.values.write(value, place.module)
        except _Circular:
            return self._postponed.append((place, value))
        if expression == place.name:
            return
        independent = self._uses_of_job == uses_before and not late
        add = self._units.add_independent if independent else self._units.add_statement
        add(place.module, f"{place.name} = {expression}")

    def _set_attributes(self, owner: Any, names: Iterable[str]) -> None:
        """They may have changed since the definition ran."""
        place = self._places[id(owner)]
        for name in list(names):
            self._assign(Global(place.module, f"{place.name}.{name}"), vars(owner)[name], late=True)

    def _follow_modules(self, snippet: Snippet, values: dict[str, Any]) -> None:
        """Sends the members of the analyst's modules that are reached as `module.name`."""
        for module_name, member, alias in snippet.imports:
            if (module := sys.modules.get(module_name)) and not is_standard(module_name):
                self.add_module(module)
                if member is not None:
                    values[alias] = self._follow(module, [member], snippet)
                elif alias:
                    values[alias] = module
                else:
                    top, *rest = module_name.split(".")
                    values[top] = sys.modules[top]
                    self._follow(values[top], rest, snippet)
        for root, *path in snippet.paths:
            self._follow(values.get(root), path, snippet)

    def _follow(self, value: Any, path: list[str], user: Snippet) -> Any:
        for name in path:
            if not isinstance(value, ModuleType) or name not in vars(value):
                return None
            module, value = value, vars(value)[name]
            if not is_standard(module.__name__):
                variable = Variable(value, (id(vars(module)), name))
                self._bind(Global(module.__name__, name), variable, user)
            elif isinstance(value, ModuleType) and value.__name__ == f"{module.__name__}.{name}":
                self._units.add_independent(self._home, import_expression(value.__name__))
        return value

    def _new_name(self, purpose: str) -> str:
        self._names_made += 1
        return f"_{purpose}_{self._names_made}"

    def _new_global(self, module: str, purpose: str) -> Global:
        return Global(module, self._new_name(purpose))


def _standard_import(value: Any, name: str) -> str | None:
    if isinstance(value, ModuleType) and is_standard(value.__name__):
        statement, imported = f"import {value.__name__}", value.__name__
    elif place := standard_global(value):
        statement, imported = f"from {place.module} import {place.name}", place.name
    else:
        return None
    return statement if imported == name else f"{statement} as {name}"


def _is_data(kind: type, name: str) -> bool:
    """Whether it is a plain attribute of the analyst's, and not one that Python added."""
    value = vars(kind)[name]
    internal = name.startswith("__") or name in ("_abc_impl", "_fields", "_field_defaults")
    return not (internal or callable(value) or hasattr(type(value), "__get__"))
