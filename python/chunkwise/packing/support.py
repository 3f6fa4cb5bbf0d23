"""Travels with each job and runs on both sides, so it imports nothing of the client's.

The client describes the objects that a job reaches. The cluster rebuilds them, describes its own,
and refuses the job at the first difference. So state that the packer fails to send gives a refusal.
A description must read the same in every supported Python.
"""

import abc
import array
import collections
import contextlib
import dataclasses
import decimal
import enum
import functools
import hashlib
import io
import json
import sys
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any

ORIGINALS = "<originals>", ""  # Their place among a job's definitions.
_ATOMS = {type(None), bool, int, float, str, bytes}
VIEWS: Any = type({}.keys()), type({}.values()), type({}.items())
# Their descriptions leave nothing out.
_DESCRIBED = (*_ATOMS, list, tuple, dict, set, frozenset, decimal.Decimal, enum.Enum)
_LONGEST_FACT = 60
_LIBRARY_CONTAINERS = collections.deque, bytearray, array.array, types.SimpleNamespace
_HOLDERS = "fget", "fset", "fdel", "__func__", "func", "dispatcher", "args", "keywords"
_HOLDING = (
    *(
        property,
        types.DynamicClassAttribute,
        classmethod,
        staticmethod,
        functools.cached_property,
    ),
    *(functools.partial, functools.partialmethod, functools.singledispatchmethod),
)
# What Python keeps in a class for itself.
_BOOKKEEPING = frozenset(
    """__module__ __dict__ __weakref__ __doc__ __annotations__ __annotate__ __annotate_func__
    __annotations_cache__ __firstlineno__ __static_attributes__ __slotnames__ __slots__ _abc_impl
    __abstractmethods__ __dataclass_fields__ __dataclass_params__ __orig_bases__ __type_params__
    __protocol_attrs__ __non_callable_proto_members__ __classdictcell__
    __readonly_keys__ __mutable_keys__""".split()
)
_GENERATORS = {"collections", "dataclasses", "enum", "functools", "reprlib", "typing"}
_GENERATED = "__init__ __repr__ __eq__ __lt__ __le__ __gt__ __ge__ __hash__ __setattr__".split()
DATACLASS_OPTIONS = "init", "repr", "eq", "order", "unsafe_hash", "frozen"
FIELD_OPTIONS = (
    "default",
    "default_factory",
    "init",
    "repr",
    "hash",
    "compare",
    "kw_only",
)


def is_generated(member: Any) -> bool:
    """Whether dataclass, namedtuple or the like wrote this method."""
    function = getattr(member, "__func__", member) if isinstance(member, _HOLDING) else member
    if not isinstance(function, types.FunctionType):
        return False
    module = function.__globals__.get("__name__", "")
    if module in _GENERATORS and "__wrapped__" in vars(function):
        return is_generated(vars(function)["__wrapped__"])
    by_dataclass = function.__code__.co_qualname.startswith("__create_fn__")
    return by_dataclass or module in _GENERATORS or module.startswith("namedtuple_")


def is_made_with(kind: Any, name: str, member: Any) -> bool:
    """Whether Python put this method in the class, and the analyst did not borrow it."""
    if not name.startswith("_") or not is_generated(member):
        return False
    function = getattr(member, "__func__", member)
    if isinstance(kind, enum.EnumType):
        copied = "repr str format reduce_ex or and xor ror rand rxor invert new new_member".split()
        inherited = getattr(kind.__bases__[-1], name, None)
        is_copy = name.strip("_") in copied and (member is inherited or "new" in name)
        return is_copy or not name.startswith("__") or "_from_" in function.__code__.co_name
    if "." not in function.__qualname__:  # The library's own helpers are private.
        return "_" in (function.__code__.co_name[0], function.__name__[0])
    is_maker = "__dataclass_fields__" in vars(kind) or is_named_tuple(kind)
    is_own = is_maker and name in (function.__name__, "__replace__")
    return is_own or function.__module__ == "typing"


def is_named_tuple(kind: type) -> bool:
    return kind.__bases__[:1] == (tuple,) and "_fields" in vars(kind) and "_make" in vars(kind)


def _is_kept_by_enum(kind: Any, name: str) -> bool:
    if name in ("_generate_next_value_", "__init__"):  # They make members, so a base needs them.
        return bool(kind.__members__)
    if name[0] == name[-1] == "_" and name[1:2] != "_":
        return name not in ("_missing_", "_numeric_repr_")
    return name in kind.__members__ or name in ("__new__", "__new_member__", "__reduce_ex__")


def members_of(kind: Any) -> dict[str, Any]:
    """What a class holds, apart from what Python makes along with it."""
    members = {}
    for name, member in vars(kind).items():
        if name in _BOOKKEEPING or is_made_with(kind, name, member):
            continue
        if isinstance(member, types.MemberDescriptorType) and member.__objclass__ is kind:
            continue
        is_field = type(member).__name__ == "_tuplegetter" and name in vars(kind).get("_fields", ())
        if is_named_tuple(kind) and (is_field or name in ("_fields", "_field_defaults")):
            continue
        if isinstance(kind, enum.EnumType) and _is_kept_by_enum(kind, name):
            continue
        members[name] = member
    return members


def attributes_of_member(member: enum.Enum) -> dict[str, Any]:
    own = "_name_", "_value_", "_sort_order_", "__objclass__", "_inverted_"
    return {name: value for name, value in vars(member).items() if name not in own}


def aliases_of(kind: Any) -> dict[Any, Any]:
    """The values that find a member of an enum, other than those that declare one."""
    found = kind._value2member_map_.items()
    if issubclass(kind, enum.Flag):  # It remembers the combinations that were made.
        return {v: m for v, m in found if type(v) is not int or 0 <= v != m._value_}
    members = kind.__members__
    return {v: m for v, m in found if members.get(m._name_) is not m or v not in [m._value_]}


def attributes_of_function(function: Any) -> dict[str, Any]:
    own = "__module__ __name__ __qualname__ __doc__ __annotations__ __annotate__ __type_params__"
    own += " cache_parameters register dispatch registry _clear_cache" * is_wrapper(function)
    return {name: value for name, value in vars(function).items() if name not in own.split()}


def is_wrapper(function: Any) -> bool:
    """Whether lru_cache or singledispatch made it."""
    if isinstance(function, types.FunctionType):
        return function.__code__.co_qualname == "singledispatch.<locals>.wrapper"
    return isinstance(function, functools._lru_cache_wrapper)


def fields_of(kind: type) -> list[Any]:
    fields = vars(kind).get("__dataclass_fields__", {}).values()
    return [field for field in fields if field._field_type.name != "_FIELD_CLASSVAR"]


class Description:
    def __init__(self, definitions: list[Any], plain: Callable[[Any], Any] = lambda x: x) -> None:
        """`plain` gives what is sent in place of a value."""
        self.facts: dict[str, str] = {}
        self._plain = plain
        self._definitions = {id(each): number for number, each in enumerate(definitions)}
        self._seen: dict[int, tuple[int, Any]] = {}
        self._unnumbered: list[Any] = []  # Such as the objects in sets.

    def add(self, name: str, value: Any) -> None:
        while name in self.facts:
            name += " "
        self.facts[name] = self.summary(value, True)

    def summary(self, value: Any, numbered: bool = False) -> str:
        """With `numbered`, it tells which objects are the same as earlier ones."""
        text = self._text(value, numbered)
        if len(text) <= _LONGEST_FACT:
            return text
        digest = hashlib.blake2b(text.encode(), digest_size=8).hexdigest()
        return f"{text[:_LONGEST_FACT]}... #{digest}"

    def add_definition(self, value: Any) -> None:
        title = value.__qualname__
        if isinstance(value, type):
            return self._add_class(title, value)
        state = attributes_of_function(value)
        if not is_wrapper(value):
            state["(defaults)"] = value.__defaults__ or (), value.__kwdefaults__ or {}
        elif isinstance(value, types.FunctionType):
            state["(registrations)"] = dict(vars(value)["registry"])
        self.add(f"function {title}", sorted(state.items()))

    def _add_class(self, title: str, kind: Any) -> None:
        members = members_of(kind)
        for name, member in members.items():
            self.add(f"{title}.{name}", member)
        self.add(f"class {title}", (type(kind), kind.__bases__, vars(kind).get("__slots__")))
        if isinstance(kind, enum.EnumType):
            for name, each in kind.__members__.items():  # type: ignore[var-annotated]
                parts = each._name_, each._value_, attributes_of_member(each)
                self.add(f"{title}.{name}", (*parts, self._contents(each, False)))
            unhashable = vars(kind).get("_unhashable_values_map_", {}).values()
            self.add(
                f"the aliases in {title}",
                (aliases_of(kind), [v for v in unhashable if v[1:]]),
            )
            self.add(f"the members of {title}", [each._name_ for each in kind])  # type: ignore
            return
        made = [name for name in _GENERATED if name in vars(kind) and name not in members]
        self.add(f"the generated methods of {title}", made)
        if "_fields" in vars(kind) and issubclass(kind, tuple):
            self.add(
                f"the fields of {title}",
                (vars(kind)["_fields"], kind.__new__.__defaults__ or ()),
            )
        if options := vars(kind).get("__dataclass_params__"):
            self.add(f"dataclass {title}", [getattr(options, n) for n in DATACLASS_OPTIONS])
            for field in fields_of(kind):
                state = [getattr(field, name) for name in (*FIELD_OPTIONS, "metadata")]
                self.add(f"field {title}.{field.name}", state)
            if "__init__" in made:
                init = kind.__init__
                state = [init.__defaults__ or (), init.__kwdefaults__ or {}]
                self.add(
                    f"{title}.__init__",
                    (state, "__post_init__" in init.__code__.co_names),
                )

    def _text(self, value: Any, numbered: bool) -> str:
        kind = type(value)
        if kind in _ATOMS:
            return hex(value) if kind is int and value.bit_length() > 64 else ascii(value)
        if id(value) in self._definitions:
            return f"<definition {self._definitions[id(value)]}>"
        if (plain := self._plain(value)) is not value:
            return self._text(plain, numbered)
        if isinstance(value, types.ModuleType):
            return value.__name__
        if isinstance(value, enum.Enum):
            return f"{self._text(kind, False)}.{value._name_}"
        if kind is functools.partial and isinstance(value.func, kind):  # Python may merge the two.
            inner = value.func
            merged = kind(inner.func, *inner.args, *value.args, **inner.keywords | value.keywords)
            return self._text(merged, numbered)
        if isinstance(value, _HOLDING):
            parts = [getattr(value, name, None) for name in _HOLDERS]
            parts = [part for part in parts if part is not None]
            if id(kind) in self._definitions:
                parts += [entry for entry in _state_of(value) if not entry[0].startswith("__")]
            return f"{kind.__name__}({self._items(parts, False)})"
        if isinstance(value, types.MethodType) and id(value.__func__) in self._definitions:
            return f"method({self._items([value.__func__, value.__self__], numbered)})"
        is_own = id(kind) in self._definitions
        if not is_own and (callable(value) or kind.__module__ in ("typing", "types")):
            if kind is not types.SimpleNamespace:
                return "<of the library>"
        changes = is_own or kind is object or isinstance(value, list | dict | set)
        if numbered and changes and not isinstance(value, tuple):
            if id(value) in self._seen:
                return f"<object {self._seen[id(value)][0]} again>"
            self._seen[id(value)] = len(self._seen), value
        elif (changes and not isinstance(value, tuple)) or kind in _LIBRARY_CONTAINERS:
            self._unnumbered.append(value)
        text = f"{self._text(kind, False) if is_own else kind.__name__}"
        text += f"({self._contents(value, numbered)})"
        # The library's own objects are trusted to pickle whole, apart from added attributes.
        if is_own or isinstance(value, types.SimpleNamespace | dict):
            text += self._items(_state_of(value), numbered)
        return text

    def _contents(self, value: Any, numbered: bool) -> str:
        if isinstance(value, dict):
            ordered: Any = collections.OrderedDict
            keys = list((ordered if isinstance(value, ordered) else dict).keys(value))
            held = [dict.__getitem__(value, key) for key in keys]
            if isinstance(value, collections.defaultdict):
                held.append(value.default_factory)
            return f"{self._items(keys, numbered)}: {self._items(held, numbered)}"
        if isinstance(value, VIEWS):
            return self._items(list(value), False)
        base: Any
        for base in list, tuple, collections.deque:
            if isinstance(value, base):
                return self._items(list(base.__iter__(value)), numbered)
        for base in set, frozenset:
            if isinstance(value, base):
                return ", ".join(sorted([self._text(each, False) for each in base.__iter__(value)]))
        for base in int, float, decimal.Decimal:
            if isinstance(value, base):
                return str(base.__repr__(value))
        return ascii(str.__str__(value)) if isinstance(value, str) else ""

    def _items(self, values: list[Any], numbered: bool) -> str:
        kinds = set(map(type, values))
        if kinds <= _ATOMS and (int not in kinds or kinds == {int} and _are_small(values)):
            return ascii(values)[1:-1]
        return ", ".join([self._text(value, numbered) for value in values])


def _are_small(numbers: list[int]) -> bool:
    return max(max(numbers), -min(numbers)).bit_length() <= 64


def dict_of(value: Any) -> Any:
    return object.__getattribute__(value, "__dict__")


def _state_of(value: Any) -> list[Any]:
    """Its attributes as they are, whatever its class tells pickle."""
    state = []
    for base in type(value).__mro__:
        for name, slot in vars(base).items() if "__slots__" in vars(base) else ():
            if isinstance(slot, types.MemberDescriptorType) and hasattr(value, name):
                state.append((name, slot.__get__(value)))
    if type(value).__dictoffset__ != 0:
        state += dict_of(value).items()
    return state


def labels_of(value: Any) -> dict[str, Any]:
    """What a definition has that no analysis depends on. It is set after rebuilding."""
    labels = {n: getattr(value, n) for n in ("__name__", "__qualname__", "__module__", "__doc__")}
    if not isinstance(labels["__doc__"], str | None):
        del labels["__doc__"]
    if isinstance(value, abc.ABCMeta):
        labels["__abstractmethods__"] = sorted(value.__abstractmethods__)
    if isinstance(value, type):
        labels["order"] = list(members_of(value))
    return labels


def describe(
    definitions: list[Any], variables: Iterable[tuple[str, Any]], **options: Any
) -> Description:
    description = Description(definitions, **options)
    for definition in definitions:
        description.add_definition(definition)
    for name, value in variables:
        description.add(name, value)
    return description


# The statements that rebuild a job call the following.


def assign(owner: Any, name: str, value: Any) -> None:
    if isinstance(owner, type):
        type.__setattr__(owner, name, value)
        abc.update_abstractmethods(owner)
    else:
        object.__setattr__(owner, name, value)


def with_dict(value: Any, attributes: dict[str, Any]) -> Any:
    object.__setattr__(value, "__dict__", attributes)
    return value


def order_beneath(value: Any, order: list[int]) -> Any:
    ordered = collections.OrderedDict
    entries = list(ordered.items(value))
    ordered.clear(value)
    for number in order:
        ordered.__setitem__(value, *entries[number])
    for key, _ in entries:
        ordered.move_to_end(value, key)
    return value


def add_aliases(kind: Any, aliases: dict[Any, Any]) -> None:
    kind._value2member_map_.update(aliases)


def set_loggers(settings: dict[str, tuple[int, bool, bool]], disabled_up_to: int) -> None:
    logging = __import__("logging")
    for name, state in settings.items():
        logger = logging.getLogger(name)
        logger.level, logger.propagate, logger.disabled = state
    logging.disable(disabled_up_to)  # This also forgets which levels were enabled.


# What `available_timezones` gives, if the job may call it, with the file of a machine's own zone.
zone_names: dict[str, bytes | None] | None = None


def set_zone_names(names: dict[str, bytes | None]) -> None:
    global zone_names
    zone_names = names


def _refuse_use(*_: Any, **_keywords: Any) -> None:
    sys.audit("chunkwise.unsent")


def mark_unsent(namespace: dict[str, Any], names: list[str]) -> None:
    """The client has these globals too. Any use of one refuses the job."""
    binary = "add sub mul truediv floordiv mod pow and or xor lshift rshift".split()
    others = """getattribute setattr call bool len iter contains getitem setitem hash repr str
        format eq ne lt le gt ge neg abs int float index round instancecheck""".split()
    operations = [*others, *binary, *(f"r{name}" for name in binary)]
    unsent = type("Unsent", (), {f"__{name}__": _refuse_use for name in operations})()
    for name in names:
        namespace.setdefault(name, unsent)


def annotate(owner: Any, annotations: dict[str, Any]) -> None:
    assign(owner, "__annotations__", annotations)
    for field in fields_of(owner):
        field.type = annotations.get(field.name, field.type)


def refuse_release_if(differs: bool, name: str) -> None:
    if differs:
        raise RuntimeError(f"{name} answers otherwise in your release of Python")


def cached_property(function: Any, name: str) -> Any:
    made = functools.cached_property(function)
    made.attrname = name
    return made


def dispatching_method(function: Any, dispatcher: Any) -> Any:
    made = functools.singledispatchmethod(function)
    made.dispatcher = dispatcher
    return made


def config_parser(kind: Any, settings: dict[str, Any]) -> Any:
    parser = kind(default_section=settings.get("default_section", "DEFAULT"))
    for section in settings.get("_sections", ()):
        parser.add_section(section)
    vars(parser).update(settings)
    return parser


def take_hooks(*hooks: tuple[type, str]) -> list[tuple[type, str, Any]]:
    """What they did for a new class has been done in the client, and is sent as state."""
    taken = [(owner, name, vars(owner)[name]) for owner, name in hooks if name in vars(owner)]
    for owner, name, _ in taken:
        type.__delattr__(owner, name)
    return taken


def return_hooks(taken: list[tuple[type, str, Any]]) -> None:
    for hook in taken:
        type.__setattr__(*hook)


# A result names the client's own object in place of one that the job has left as it was, and gives
# the layout of its sets. The driver's pickler uses what follows. The client has its own `original`,
# `fill_copy`, `laid_out`, `fill_set` and `Record` (results.py).

originals: dict[int, Callable[[], Any]] = {}  # By id. Each gives a recipe for pickle, or None.
parts: dict[int, Callable[[], Any]] = {}  # What those hold. Each gives a persistent id, or None.
hashes_texts_alike = False


def original() -> None:
    pass


def fill_copy() -> None:
    pass


def laid_out() -> None:
    pass


def fill_set() -> None:
    pass


class Record:
    pass


class LaidOutSet:
    def __init__(self, kind: type, members: list[Any], layout: Any) -> None:
        self._kind, self._arguments = kind, (members, layout)

    def __reduce__(self) -> Any:
        if self._kind is set:  # Its members may refer to it.
            return set, (), self._arguments, None, None, fill_set
        return laid_out, (self._kind, *self._arguments)


def is_individual(kind: Any) -> bool:
    """Whether only identity tells its objects apart, so that a copy would be another key."""
    return kind.__hash__ is object.__hash__ and kind.__new__ is object.__new__


def _home_of(value: Any) -> str:
    """The module of the library that a copy would need. Empty for a function."""
    if callable(value) and not isinstance(value, type):
        return ""
    bases = (value if isinstance(value, type) else type(value)).__mro__
    modules = [base.__module__ for base in bases]
    return next(name for name in modules if name.partition(".")[0] in sys.stdlib_module_names)


class _Watch(Description):
    """Shows changes within one process, so it also looks inside the library's objects."""

    def __init__(self, sent: Description) -> None:
        super().__init__([], sent._plain)
        self._definitions, self._numbers = sent._definitions, sent._seen
        self._opened: set[int] = set()
        self._kept: dict[int, Any] = {}  # So that no other object gets such an id.
        self.modules: set[str] = set()  # Of the library's objects in the last that was looked at.

    def _contents(self, value: Any, numbered: bool) -> str:
        base: Any
        for base in set, frozenset:
            if isinstance(value, base):  # Within one process its order counts too.
                return self._items(list(base.__iter__(value)), numbered)
        return super()._contents(value, numbered)

    def look_at(self, value: Any) -> tuple[str, set[int]]:
        """Its state, in which the numbered objects that it holds are only named, and their ids."""
        self._root, self._unnumbered, self.modules = value, [], set()
        self._held: set[int] = set()
        return self.summary(value), self._held

    def _text(self, value: Any, numbered: bool) -> str:
        root, self._root = self._root, None
        if value is not root and id(value) in self._numbers:
            self._held.add(id(value))
            return f"<object {self._numbers[id(value)][0]}>"
        if isinstance(value, dict) and not issubclass(type(value), dict):
            return f"<record {self._id_of(value)}>"  # It only passes for a dict, and cannot change.
        text = super()._text(value, numbered)
        if isinstance(value, _DESCRIBED) or self._plain(value) is not value:
            return text
        if id(value) in self._opened or id(value) in self._definitions:
            return text
        if all(id(base) in self._definitions for base in type(value).__mro__[:-1]):
            return text
        if id(type(value)) not in self._definitions:
            self.modules.add(_home_of(value))
        self._opened.add(id(value))
        try:
            return f"{text}{{{self._items(self._parts_of(value), False)}}}"
        finally:
            self._opened.remove(id(value))

    def _parts_of(self, value: Any) -> list[Any]:
        if not isinstance(value, type | types.FunctionType | types.ModuleType):
            with contextlib.suppress(Exception):
                parts = value.__reduce_ex__(4)[1:]
                return [list(part) if isinstance(part, Iterator) else part for part in parts]
        return [self._id_of(value)]

    def _id_of(self, value: Any) -> int:
        self._kept[id(value)] = value
        return id(value)


class Originals:
    """The individuals that are sent, and what they hold, under names that both sides agree on."""

    def __init__(self, sent: Description, digest: str) -> None:
        self.objects: dict[str, Any] = {}
        self.modules: dict[str, set[str]] = {}  # By name, those that a copy of it would need.
        self._watch = _Watch(sent)
        self._states: dict[int, tuple[Any, str, set[int]]] = {}
        met = [each for _, each in sent._seen.values()] + sent._unnumbered
        kinds = set(filter(is_individual, set(map(type, met))))
        if not kinds:
            return
        compared, rest = len(sent._seen), hashlib.blake2b(digest.encode(), digest_size=6)
        for each in sent._unnumbered:  # It grows meanwhile.
            if id(each) not in sent._seen:
                rest.update(sent.summary(each, True).encode())
                sent._seen.setdefault(id(each), (len(sent._seen), each))
        waiting = [id(each) for each in met if type(each) in kinds]
        for identity in waiting:
            if identity not in self._states:
                number, value = sent._seen[identity]
                # The sides have not compared the order of the rest, so their names vouch for it.
                name = f"{number}_{digest if number < compared else rest.hexdigest()}"
                text, held = self._watch.look_at(value)
                self.objects[name], self.modules[name] = value, self._watch.modules
                self._states[identity] = value, text, held
                waiting += held

    def is_unchanged(self, identity: int, known: dict[int, bool]) -> bool:
        """Whether it is as it was, with all that it holds. `known` keeps the answers."""
        if identity not in known:
            value, text, held = self._states[identity]
            known[identity] = False
            known[identity] = self._watch.look_at(value)[0] == text and all(
                [self.is_unchanged(each, known) for each in held]
            )
        return known[identity]


def _watch_originals(sent: Originals, returnable: set[str]) -> None:
    """Each comes with a copy for a client that lacks it, if that client could rebuild one."""
    known: dict[int, bool] = {}

    def id_of(value: Any, name: str) -> Any:
        if not sent.is_unchanged(id(value), known):
            return None
        return (name, value) if sent.modules[name] <= returnable else (name,)

    def recipe(value: Any, name: str) -> Any:
        if not (found := id_of(value, name)):
            return None
        if len(found) == 1:
            return original, (name,)
        return original, (name, type(value)), _state_of(value), None, None, fill_copy

    for name, value in sent.objects.items():
        if is_individual(type(value)):
            originals[id(value)] = functools.partial(recipe, value, name)
        else:
            parts[id(value)] = functools.partial(id_of, value, name)


scanned_columns: set[tuple[str, ...]] = set()  # Of the tables of which records have been sent.


def _note_scanned(sent: Description) -> None:
    """Only several, as a single record is hardly put in a set."""
    met = [each for _, each in sent._seen.values()] + sent._unnumbered
    records = [each for each in met if type(each).__module__ == "chunkwise.records"]
    counts = collections.Counter([tuple(each) for each in records])
    scanned_columns.update(columns for columns, count in counts.items() if count > 1)


# The driver calls these two, before and after it has run the sources.


def prepare(text: str) -> dict[str, Any]:
    global hashes_texts_alike
    expected: dict[str, Any] = json.loads(text)
    hashes_texts_alike = expected["hash_of_text"] == hash("text")
    context = expected["decimal"]
    for signals in "traps", "flags":
        context[signals] = [getattr(decimal, name) for name in context[signals]]
    decimal.setcontext(decimal.Context(**context))
    sys.setrecursionlimit(max(sys.getrecursionlimit(), expected["recursion_limit"]))
    return expected


def find_difference(expected: dict[str, Any], parameters: dict[str, Any]) -> str | None:
    if expected["context"]:  # Only in the driver, as a worker is given the context of each pass.
        decimal.setcontext(_find(*expected["context"]))
    definitions = [_find(*place) for place in expected["definitions"]]
    for number, (definition, labels) in enumerate(zip(definitions, expected["labels"])):
        _label(definition, labels)
        if labels["__module__"] in expected["modules"]:  # A result can name it there.
            vars(sys.modules[labels["__module__"]])[expected["names"][number]] = definition
    for number in expected["subclasses"]:  # This puts it last among the subclasses of its bases.
        type.__setattr__(definitions[number], "__bases__", definitions[number].__bases__)
    for number, calls, results in expected["caches"]:
        cached, description = definitions[number], Description(definitions)
        for (arguments, keywords), result in zip(_find(*calls), results):
            with contextlib.redirect_stdout(io.StringIO()):  # The client has seen that already.
                again = cached(*arguments, **keywords)
            if description.summary(again) != result:
                name = cached.__qualname__
                return f"{name} has cached a result that it no longer gives; use cache_clear()"
    variables = [(name, _find(module, name)) for module, name in expected["variables"]]
    variables += [(f"parameter '{name}'", value) for name, value in parameters.items()]
    description = describe(definitions, variables)
    ours, theirs = description.facts, expected["facts"]
    if ours == theirs:
        _note_scanned(description)
        sent = Originals(description, expected["digest"])
        _watch_originals(sent, set(expected["returnable"]))
        return None
    name = next(n for n in (*theirs, *ours) if ours.get(n) != theirs.get(n))
    return (
        f"{name.strip()} cannot be sent as it is now: you have {theirs.get(name, 'none')}, and "
        f"the cluster would have {ours.get(name, 'none')}"
    )


def _find(module: str, expression: str) -> Any:
    __import__(module)
    names = vars(sys.modules[module])
    if expression.isidentifier():
        return names.get(expression, dataclasses.MISSING)
    return eval(expression, names)


def _label(definition: Any, labels: dict[str, Any]) -> None:
    order = labels.pop("order", None)
    if order is not None and order != list(members := members_of(definition)):
        for name in filter(members.__contains__, order):
            return_hooks(take_hooks((definition, name)))
    store: Any = type.__setattr__ if isinstance(definition, type) else setattr
    for name, label in labels.items():
        if getattr(definition, name, None) != label:
            store(definition, name, frozenset(label) if isinstance(label, list) else label)
