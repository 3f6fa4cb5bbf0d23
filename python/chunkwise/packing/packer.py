"""Follows names from a job's function to everything that it needs, and sends each thing once.

A definition goes into the module that it came from, and the variables of any enclosing function
become globals there. If a name is taken, as when one factory made two closures, the definition gets
a module to itself instead.
"""

import ast
import builtins
import collections
import contextlib
import enum
import functools
import gc
import importlib.util
import inspect
import itertools
import keyword
import sys
from collections.abc import Callable, Hashable, Iterator, Mapping
from types import FunctionType, ModuleType
from typing import Any

from ..errors import Error, InvalidInput, Refused
from . import classes, foreign_checks, packages, snippets
from .scopes import UNDEFINED, Scope, Variable
from .snippets import Edit, Snippet
from .sources import Definition, find_function
from .support.members import (
    aliases_of,
    attributes_of_function,
    attributes_of_member,
    is_made_with,
    is_named_tuple,
    is_wrapper,
)
from .units import Units
from .values import (
    SUPPORT,
    Global,
    ValueWriter,
    Verbatim,
    expression_for,
    import_expression,
    is_literal,
    is_standard,
    standard_global,
)
from .versions import Totals, edit_totals

_HEAP_TYPE = 1 << 9
_CONTEXT_MANAGER = "contextmanager.<locals>.helper"


class _Circular(Exception):
    """The value needs something that is itself waiting to be defined."""


class Packer:
    def __init__(
        self,
        home: str,
        shared: set[int],
        totals: Totals,
        checks: foreign_checks.Checks | None,
        unquoted: frozenset[str] | None,
        has_environment: bool,
    ) -> None:
        """With `has_environment`, the cluster has this very Python, and may have its packages.
        `unquoted` is what annotations.py gives."""
        self.home = home
        self.has_environment = has_environment
        self.packages: set[str] = set()  # The installed ones that the job reaches.
        self.totals = totals
        self.unquoted = unquoted
        self.values = ValueWriter(self, shared)
        self.units = Units()
        self._checks = checks
        if checks:
            self.units.open(foreign_checks.MODULE)
        self.definitions: list[tuple[Global, Any]] = []  # Functions and classes.
        self.bound: dict[Global, Variable] = {}
        self.sent: list[tuple[Snippet, Scope, str]] = []  # Each with its module.
        self.standard: dict[Global, None] = {}  # What it uses of the library. A name may be empty.
        self.whole_modules: list[ModuleType] = []  # Used otherwise than as `module.name`.
        self.whole_standard: set[str] = set()  # Likewise, of the library.
        self.loggers: list[str] = []  # Those whose handlers get the job's records.
        self._places: dict[int, Global] = {}  # By the id of a definition or shared value.
        self._unfinished: set[int] = set()
        self._claims: dict[Global, Variable] = {}  # What is bound, or is about to be.
        self._bindings: dict[Hashable, list[tuple[int, str]]] = {}  # When, and in which module.
        self._assigned: set[Global] = set()
        self._borrowed: set[Global] = set()  # Names that a definition had for a moment.
        self._rebound: dict[Hashable, str] = {}
        self._postponed: list[Callable[[], None]] = []
        self._names_made = 0
        self._uses_of_job = 0  # Counts references to what the job defines.

    @staticmethod
    def home_of(function: Callable[..., Any]) -> str:
        inner = inspect.unwrap(function)
        module: str | None = getattr(inner, "__globals__", {}).get("__name__")
        return module if module and not is_standard(module) else "job"

    def entry_point(self, function: Callable[..., Any]) -> str:
        place = self.define(function)
        if place and place.module == self.home and place.name.isidentifier():
            if place.name == getattr(function, "__name__", "") or "lambda" in place.name:
                return place.name
        place = Global(self.home, getattr(function, "__name__", "?"))
        if getattr(sys.modules.get(self.home), place.name, None) is not function:
            place = self.new_global(self.home, "job")
        namespace = getattr(sys.modules.get(self.home), "__dict__", None)
        self.bind(place, Variable(function, (id(namespace), place.name)))
        return place.name

    def parameters(self, params: Mapping[str, Any]) -> str:
        items = []
        for name, value in params.items():
            with _blaming(f"parameter '{name}'"), self.values.in_parameter(True):
                items.append(f"{name!r}: {self.values.write(value, self.home)}")
        return f"{{{', '.join(items)}}}"

    def can_send(self, value: Any, adds_packages: bool = True) -> bool:
        """For what the job may well not need. It is tried apart, so that nothing of it stays.
        The cluster may lack a package that the job does not require otherwise."""
        trial = Packer(self.home, set(), self.totals, None, None, self.has_environment)
        try:
            trial.bind(trial.new_global(self.home, "trial"), Variable(value, id(value)))
            trial.catch_up()
            if not adds_packages and not trial.packages <= self.packages:
                required = packages.requirements(frozenset(self.packages))
                return packages.requirements(frozenset(self.packages | trial.packages)) == required
        except (InvalidInput, Refused):
            return False
        return self.has_environment or not trial.packages

    def catch_up(self) -> None:
        """Sends what had to wait for something else."""
        while self._postponed:
            self._postponed.pop(0)()

    def finish(self) -> list[dict[str, str]]:
        for _, definition in self.definitions:
            self.values.aliases.leave_namespaces(definition)
        self.values.refuse_detached()
        copies = collections.Counter(variable.identity for variable in self.bound.values())
        for identity, name in self._rebound.items():
            if copies[identity] > 1:
                raise InvalidInput(
                    f"'{name}' is changed by one closure and used by another, which cannot be "
                    "sent together; pass it as a parameter"
                )
        if self._checks:
            self.units.add_independent(foreign_checks.MODULE, self._checks.module_text())
            statement = f"{foreign_checks.ALIAS} = {import_expression(foreign_checks.MODULE)}"
            for module in dict.fromkeys([self.home, *(module for _, _, module in self.sent)]):
                self.units.add_independent(module, statement)
        return self.units.to_json()

    def is_from_package(self, module: object) -> bool:
        return self.has_environment and bool(packages.package_of(module, self.home))

    def note_import(self, module: str) -> None:
        if package := packages.imported_package(module, self.home):
            self.packages.add(package)

    def use_standard(self, place: Global) -> None:
        self.standard[place] = None

    def add_module(self, module: ModuleType | str) -> None:
        name = module if isinstance(module, str) else module.__name__
        if is_standard(name):
            if not isinstance(module, str):
                self.whole_standard.add(name)
            return self.use_standard(Global(name, ""))
        if package := packages.package_of(name, self.home):
            if not self.has_environment:
                raise packages.missing([package])
            return self.packages.add(package)
        self._uses_of_job += 1
        self.units.open(name)
        if not isinstance(module, str):
            self.whole_modules.append(module)

    def share(self, value: Any) -> Global:
        self._uses_of_job += 1
        if id(value) not in self._places:
            with self._working_on(value), self.values.in_parameter(False):
                self._define_as(value, self.values.build(value, self.home))
        return self._places[id(value)]

    def define(self, value: Any) -> Global | None:
        if id(value) not in self._places:
            if self.is_from_package(packages.module_of(value)):
                return None
            send: Callable[[Any], None]
            if isinstance(value, type):
                if is_standard(value.__module__) and not _is_generated_class(value):
                    return None
                send = self._define_class
            elif not callable(value):
                return None
            elif is_wrapper(value) or _is_context_manager(value) or _cells_of_repr(value):
                send = self._define_wrapper
            elif isinstance(value, FunctionType) and not is_standard(_module_of(value)):
                send = self._define_function
            else:
                return None
            with self.values.in_parameter(False):
                send(value)
        self._uses_of_job += 1
        return self._places[id(value)]

    def call(self, function: str, *arguments: Any, user: str) -> None:
        """Sends a call, as soon as its arguments can be sent."""

        def send() -> None:
            with _blaming(user):
                listed = ", ".join([self.values.write(each, self.home) for each in arguments])
            self.units.add_statement(self.home, f"{function}({listed})")

        self._soon(send)

    def bind(self, place: Global, variable: Variable, user: Snippet | None = None) -> None:
        if place in self.bound:
            return
        self._note_bound(place, variable)

        def send() -> None:
            where = f"{user.filename}:{user.first_line}" if user else "the job"
            with _blaming(f"{where} uses '{place.name}'"):
                self._assign(place, variable.value)

        self._soon(send)

    def _note_bound(self, place: Global, variable: Variable) -> None:
        if place not in self.bound:
            self.bound[place] = variable
            self._bindings.setdefault(variable.identity, []).append((len(self.bound), place.module))

    def bind_path(self, home: str, scope: Scope, path: list[str]) -> None:
        """For a global, if there is one, and the members of modules that follow it."""
        if variable := scope.look_up_global(path[0]):
            self.bind(Global(home, path[0]), variable)
            self._follow(variable.value, path[1:], None)

    def new_global(self, module: str, purpose: str) -> Global:
        self._names_made += 1
        return Global(module, f"_{purpose}_{self._names_made}")

    def _soon(self, send: Callable[[], None]) -> None:
        try:
            with self.values.tentatively():
                send()
        except _Circular:
            self._postponed.append(send)

    @contextlib.contextmanager
    def _working_on(self, value: Any) -> Iterator[None]:
        if id(value) in self._unfinished:
            raise _Circular
        self._unfinished.add(id(value))
        try:
            yield
        finally:
            self._unfinished.remove(id(value))

    def _define_as(self, value: Any, expression: str) -> None:
        place = self._places[id(value)] = self.new_global(self.home, "value")
        self.units.add_statement(place.module, f"{place.name} = {expression}")

    def _define_wrapper(self, value: Any) -> None:
        """For what a decorator of the standard library made."""
        inner, skipped = getattr(value, "__wrapped__", None), "__wrapped__"
        if cells := _cells_of_repr(value):  # It has that attribute only from Python 3.12 on.
            inner, skipped = cells["user_function"], ""
            fill = self.values.write(cells["fillvalue"], self.home)
            decorator = f"{import_expression('reprlib')}.recursive_repr({fill})"
        elif _is_context_manager(value):
            decorator = f"{import_expression('contextlib')}.contextmanager"
            inner = value.__closure__[value.__code__.co_freevars.index("func")].cell_contents
        elif isinstance(value, FunctionType):
            decorator = f"{import_expression('functools')}.singledispatch"
        else:
            decorator = f"{import_expression('functools')}.lru_cache(**{value.cache_parameters()})"
            inner = function_in_cache(value)
        if inner is not getattr(value, "__wrapped__", None):  # `functools.wraps` has replaced it.
            skipped = ""
            if hasattr(getattr(value, "__wrapped__", None), "cache_parameters"):
                raise Refused(
                    f"{value.__qualname__}'s cache cannot be sent, as `wraps` has given it another "
                    "cache's parameters; put @wraps below it"
                )
        with self._working_on(value):
            self._define_as(value, f"{decorator}({self.values.write(inner, self.home)})")
        place = self._places[id(value)]
        self.definitions.append((place, value))
        self._send_attributes(value, skipped)
        for entry in value.registry.items() if hasattr(value, "dispatch") else ():
            self.call(f"{place.name}.register", *entry, user=value.__qualname__)

    def _define_function(self, function: FunctionType) -> None:
        module = _module_of(function) or self.home
        self.add_module(module)
        definition = find_function(function)
        scope = Scope(function.__globals__, [function])
        with self._working_on(function):
            edits = self._edits(function, definition, scope, module)
        name = getattr(definition.node, "name", None) or self.new_global("", "lambda").name
        snippet = snippets.cut_function(definition, name, self._setting(scope), edits)
        with self._sending(function, name, snippet, scope, module) as place:
            self.units.add_definition(place.module, snippet, runs_code=bool(scope.early))
        self._send_uses(snippet, scope, place.module)
        self._send_state(function, definition)

    def _define_class(self, kind: type) -> None:
        with self._working_on(kind), _blaming(f"class {kind.__qualname__}"):
            if not is_standard(kind.__module__):
                self.add_module(kind.__module__)
            if maker := classes.renamed_tuple(kind):
                self._define_as(kind, f"{self.values.write(maker, self.home)}()")
                return self.definitions.append((self._places[id(kind)], kind))
            methods, scope = classes.kept_methods(kind, lambda f: id(f) in self._places)
            module = self.home if is_standard(kind.__module__) else kind.__module__
            scope = scope or Scope(getattr(sys.modules.get(module), "__dict__", {}), [])
            module = scope.namespace.get("__name__") or module
            early = functools.partial(self._early, scope=scope, module=module, kind=kind)
            outline = classes.Outline(kind, {method.member for method in methods}, early)
            parts = tuple(
                (
                    m.definition,
                    self._edits(m.function, m.definition, scope, module, kind),
                )
                for m in methods
            )
            finishers = [(early(each), renews) for each, renews in outline.finishers()]
            hooks = classes.hooks_for(kind)
            taken = self.values.write(hooks, self.home)
        name = kind.__name__
        if not name.isidentifier() or keyword.iskeyword(name):
            name = self.new_global("", "class").name
        header = f"class {name}({outline.arguments}):" if outline.arguments else f"class {name}:"
        snippet = snippets.cut_class(header, outline.statements, parts, self._setting(scope))
        with self._sending(kind, name, snippet, scope, module) as place:
            if hooks:
                self.units.add_statement(self.home, f"_hooks = {SUPPORT}.take_hooks(*{taken})")
            self.units.add_definition(place.module, snippet, runs_code=True)
            for finisher, renews in finishers:
                call = f"{expression_for(Global(module, finisher), place.module)}({name})"
                self.units.add_statement(place.module, f"{name} = {call}" if renews else call)
            if hooks:
                self.units.add_statement(self.home, f"{SUPPORT}.return_hooks(_hooks)")
        self._place_methods(kind, methods)
        for member, value in outline.rest.items():
            self.call(f"{SUPPORT}.assign", kind, member, value, user=f"{name}.{member}")
        self._send_uses(snippet, scope, place.module)
        for method in methods:
            self._send_state(method.function, method.definition)
        for constant in kind.__members__.values() if issubclass(kind, enum.Enum) else ():
            for entry in attributes_of_member(constant).items():
                self.call(
                    f"{SUPPORT}.assign",
                    constant,
                    *entry,
                    user=f"{name}.{constant._name_}",
                )
        for constant in classes.members_to_fill(kind):
            self.call(
                f"{SUPPORT}.assign",
                kind,
                "_member_type_",
                type(constant._value_),
                user=name,
            )
            fill = "(lambda member, state: member._value_.__dict__.update(state))"
            self.call(fill, constant, dict(vars(constant._value_)), user=name)
        for member in classes.methods_over_mix_in(kind):
            take = f"(lambda kind, name: {SUPPORT}.assign(kind, name, kind.__bases__[-1].{member}))"
            self.call(take, kind, member, user=name)
        if issubclass(kind, enum.Enum) and (aliases := aliases_of(kind)):
            self.call(f"{SUPPORT}.add_aliases", kind, aliases, user=name)

    def _setting(self, scope: Scope) -> snippets.Setting:
        return snippets.Setting(
            scope.outer_names, scope.puts_off_annotations, self.unquoted or frozenset()
        )

    def _place_methods(self, kind: type, methods: list[classes.Method]) -> None:
        owner = self._places[id(kind)]
        made = [name for name, member in vars(kind).items() if is_made_with(kind, name, member)]
        for name in (*made, *(method.member for method in methods)):
            place = Global(owner.module, f"{owner.name}.__dict__[{name!r}]")
            if vars(kind)[name].__class__ is not FunctionType or vars(kind)[name].__name__ == name:
                self._places.setdefault(id(vars(kind)[name]), place)
        for method in methods:
            path = f"{owner.name}.__dict__[{method.member!r}].{method.part}".rstrip(".")
            place = self._places[id(method.function)] = Global(owner.module, path)
            self.definitions.append((place, method.function))

    def _early(self, value: Any, scope: Scope, module: str, kind: type | None = None) -> str:
        """A literal or a name, for a value that is needed when a definition runs."""
        if is_literal(value):
            return ascii(value)
        name = getattr(value, "__name__", "") if isinstance(value, type | FunctionType) else ""
        is_hidden = kind and (
            name in vars(kind) or name in getattr(kind, "__dataclass_fields__", ())
        )
        expression = self.values.write(value, module)
        if not name or is_hidden or value is kind or not scope.means(name, value):
            place = self.new_global(module, "given")
            self.units.add_statement(module, f"{place.name} = {expression}")
            self._assigned.add(place)
            name, scope.extra[place.name] = place.name, Verbatim(expression_for(place, ""))
        scope.early.append(name)
        return name

    def _edits(
        self,
        function: FunctionType,
        definition: Definition,
        scope: Scope,
        module: str,
        kind: type | None = None,
    ) -> tuple[Edit, ...]:
        edits: list[Edit] = []
        given = dict(enumerate(function.__defaults__ or ())) | (function.__kwdefaults__ or {})
        for key, node in snippets.defaults_of(definition.node):
            value = given.get(key)
            if not (isinstance(node, ast.Constant) and _same_literal(node.value, value)):
                with _blaming(f"a default of {function.__qualname__}"):
                    edits.append((node, self._early(value, scope, module, kind)))
        edits += snippets.absolute_imports(definition.node, function.__globals__.get("__package__"))
        if self._checks:
            body: Any = definition.node.body
            parts = body if isinstance(body, list) else [body]
            edits += self._checks.edits(parts, definition.file.lines)
        return *edits, *edit_totals(definition, self.totals)

    def _send_state(self, function: FunctionType, definition: Definition) -> None:
        written = [key for key, _ in snippets.defaults_of(definition.node)]
        if {
            *range(len(function.__defaults__ or ())),
            *(function.__kwdefaults__ or ()),
        } != {*written}:
            for name in "__defaults__", "__kwdefaults__":
                value = getattr(function, name)
                self.call(
                    f"{SUPPORT}.assign",
                    function,
                    name,
                    value,
                    user=function.__qualname__,
                )
        self._send_attributes(function)

    def _send_attributes(self, function: Any, skipped: str = "") -> None:
        for name, value in attributes_of_function(function).items():
            if name != skipped:
                user = f"{function.__qualname__}.{name}"
                self.call(f"{SUPPORT}.assign", function, name, value, user=user)

    @contextlib.contextmanager
    def _sending(
        self, value: Any, name: str, snippet: Snippet, scope: Scope, module: str
    ) -> Iterator[Global]:
        """Finds a module for a definition, and gives the place that its statement defines."""
        used = _variables(snippet, scope)
        modules = [module]
        if scope.outer_names:  # Closures that share a variable belong together.
            cells = {used[n].identity for n in scope.outer_names if n in used}
            bindings = sorted(each for cell in cells for each in self._bindings.get(cell, ()))
            modules[:0] = [module for _, module in bindings]
        for module in modules:
            if all(self._is_free(Global(module, n), v, scope) for n, v in used.items()):
                break
        else:
            module = self.new_global("", "module").name
        # Now, as the next definition may come before these are sent.
        for each, variable in used.items():
            self._claims.setdefault(Global(module, each), variable)
        for each in filter(used.__contains__, scope.early):
            if Global(module, each) not in self._assigned:
                self._assign(Global(module, each), used[each].value)
        self._rebound.update({used[n].identity: n for n in snippet.rebound if n in used})

        place, own = Global(module, name), Variable(value, id(value))
        if self._is_free(place, own, scope) and place not in self._assigned:
            yield place
            self._note_bound(place, self._claims.setdefault(place, used.get(name, own)))
            self._assigned.add(place)
        else:  # The name has another meaning by now, as after a decorator.
            kept, taken = self.new_global(module, "kept").name, place in self._assigned
            if taken:
                self.units.add_statement(module, f"{kept} = {name}")
            yield place
            self._borrowed.add(place)
            place = self.new_global(module, name.strip("_"))
            self.units.add_statement(module, f"{place.name} = {name}")
            self.units.add_statement(module, f"{name} = {kept}" if taken else f"del {name}")
        self._places[id(value)] = place
        self.definitions.append((place, value))

    def _send_uses(self, snippet: Snippet, scope: Scope, module: str) -> None:
        self.sent.append((snippet, scope, module))
        values = {}
        for name, variable in _variables(snippet, scope).items():
            values[name] = variable.value
            if name not in scope.extra:
                self.bind(Global(module, name), variable, snippet)
            elif Global(module, name) not in self._assigned:
                self._assign(Global(module, name), variable.value)
        self._follow_modules(snippet, scope, values)

    def _is_free(self, place: Global, variable: Variable, scope: Scope) -> bool:
        """Whether giving the name this meaning leaves the rest of the module as it was."""
        taken = self._claims.get(place) or self.bound.get(place) or scope.look_up_global(place.name)
        if taken is None:
            is_global = variable.identity == (id(scope.namespace), place.name)
            return is_global or not hasattr(builtins, place.name)
        is_fixed = callable(taken.value) or isinstance(taken.value, ModuleType)
        return (is_fixed and taken.value is variable.value) or taken.identity == variable.identity

    def _assign(self, place: Global, value: Any) -> None:
        if value is UNDEFINED or place in self._assigned:
            return
        uses_before = self._uses_of_job
        if isinstance(value, ModuleType):  # What is used of it is followed by name.
            self.add_module(value.__name__)
            expression = import_expression(value.__name__)
        else:
            expression = self.values.write(value, place.module)
        if expression != place.name and place not in self._assigned:
            independent = self._uses_of_job == uses_before and place not in self._borrowed
            independent &= not isinstance(value, Verbatim)
            add = self.units.add_independent if independent else self.units.add_statement
            add(
                place.module,
                _standard_import(value, place.name) or f"{place.name} = {expression}",
            )
        self._assigned.add(place)

    def _follow_modules(self, snippet: Snippet, scope: Scope, values: dict[str, Any]) -> None:
        """Sends the members of the analyst's modules that are reached as `module.name`."""
        meanings = list(values.items())  # A name may have several.
        for module_name, member, alias in snippet.imports:
            self.note_import(module_name)
            if module := sys.modules.get(module_name):
                self.add_module(module_name)
                if member is not None:
                    if not self.is_from_package(module_name):
                        _refuse_unloaded(module, member)
                    meanings.append((alias, self._follow(module, [member], snippet)))
                elif alias:
                    meanings.append((alias, module))
                else:
                    top, *rest = module_name.split(".")
                    meanings.append((top, sys.modules[top]))
                    self._follow(sys.modules[top], rest, snippet)
        for (root, *path), (name, value) in itertools.product(snippet.paths, meanings):
            if root == name and isinstance(found := self._follow(value, path, snippet), ModuleType):
                self.add_module(found)

    def _follow(self, value: Any, path: list[str], user: Snippet | None) -> Any:
        for name in path:
            if not isinstance(value, ModuleType):
                return None
            if name not in vars(value):
                is_whole = hasattr(ModuleType, name) or "__getattr__" in vars(value)
                return value if is_whole else None
            module, value = value, vars(value)[name]
            is_packages = self.is_from_package(module.__name__)
            if not is_standard(module.__name__) and not is_packages:
                variable = Variable(value, (id(vars(module)), name))
                self.bind(Global(module.__name__, name), variable, user)
            elif isinstance(value, ModuleType) and value.__name__ == f"{module.__name__}.{name}":
                self.units.add_independent(self.home, import_expression(value.__name__))
            elif not is_packages:
                self.use_standard(Global(module.__name__, name))
            elif isinstance(value, FunctionType) and _module_of(value) == self.home:
                raise Refused(f"{module.__name__}.{name} has been replaced, which cannot be sent")
        return value


@contextlib.contextmanager
def _blaming(user: str) -> Iterator[None]:
    try:
        yield
    except Error as error:
        raise type(error)(f"{user}: {error}") from None


def _refuse_unloaded(package: ModuleType, member: str) -> None:
    name = f"{package.__name__}.{member}"
    if "__path__" in vars(package) and member not in vars(package) and not is_standard(name):
        if importlib.util.find_spec(name):
            raise Refused(f"the job imports {name}, which is not loaded here; import it first")


def _variables(snippet: Snippet, scope: Scope) -> dict[str, Variable]:
    return {name: found for name in snippet.names if (found := scope.look_up(name)) is not None}


def _module_of(function: FunctionType) -> str | None:
    return function.__globals__.get("__name__")


def _same_literal(written: Any, value: Any) -> bool:
    return type(written) is type(value) and repr(written) == repr(value)


def function_in_cache(cached: Any) -> Any:
    """The one that it calls. The collector is shown it right after the dict of its entries."""
    pairs = itertools.pairwise(gc.get_referents(cached))
    return [after for part, after in pairs if type(part) is dict][-1]


def _is_context_manager(value: Any) -> bool:
    return isinstance(value, FunctionType) and value.__code__.co_qualname == _CONTEXT_MANAGER


def _cells_of_repr(value: Any) -> dict[str, Any]:
    """Empty unless `reprlib.recursive_repr` made it."""
    if not isinstance(value, FunctionType) or _module_of(value) != "reprlib":
        return {}
    cells = dict(zip(value.__code__.co_freevars, value.__closure__ or ()))
    return {name: cell.cell_contents for name, cell in cells.items() if "fillvalue" in cells}


def _is_generated_class(kind: type) -> bool:
    """Some makers of classes leave their own module's name on them."""
    is_made = is_named_tuple(kind) or "__dataclass_fields__" in vars(kind)
    in_maker = kind.__module__ in ("types", "abc") and kind.__flags__ & _HEAP_TYPE
    return bool(is_made or in_maker) and standard_global(kind) is None


def _standard_import(value: Any, name: str) -> str | None:
    if isinstance(value, ModuleType) and is_standard(value.__name__):
        statement, imported = f"import {value.__name__}", value.__name__
    elif value is not sum and (place := standard_global(value)):
        statement, imported = f"from {place.module} import {place.name}", place.name
    else:
        return None
    return statement if imported == name else f"{statement} as {name}"
