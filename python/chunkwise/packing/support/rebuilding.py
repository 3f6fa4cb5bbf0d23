"""What the statements that rebuild a job call."""

import abc
import array
import collections
import functools
import itertools
import json
import sys
from collections.abc import Callable
from typing import Any

from .members import fields_of


def assign(owner: Any, name: str, value: Any) -> None:
    if isinstance(owner, type):
        type.__setattr__(owner, name, value)
        abc.update_abstractmethods(owner)
    else:
        object.__setattr__(owner, name, value)


def read_list(text: str) -> Any:
    if text.startswith("["):
        return json.loads(text)
    return array.array(text[0], bytes.fromhex(text[2:])).tolist()


def read_part(text: str) -> Any:
    """Of a parameter's expression, with the same names."""
    return eval(text, sys._getframe(1).f_globals)


def read_bits(bits: int) -> list[int]:
    """The places of those that are set."""
    marks = f"{bits:b}".encode()[::-1].translate(bytes.maketrans(b"01", b"\0\1"))
    return list(itertools.compress(range(len(marks)), marks))


def read_tuple(text: str) -> tuple[Any, ...]:
    return tuple(read_list(text))


def read_dict(keys: str, values: str) -> dict[Any, Any]:
    return dict(zip(read_list(keys), read_list(values)))


def filled(value: Any, fill: Callable[[Any, Any], Any], state: Any) -> Any:
    if state is not None:
        fill(value, state)
    return value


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


# What `available_timezones` gives, if the job may call it, with the file of a machine's own zone.
zone_names: dict[str, bytes | None] | None = None


def set_zone_names(names: dict[str, bytes | None]) -> None:
    global zone_names
    zone_names = names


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


# By kind, what makes one of stand_ins.py from a plain value.
stand_in_classes: dict[str, Callable[[Any], Any]] = {}
has_stand_ins = False  # In this run. The driver sets it when it starts a job again for them.


def use_stand_ins() -> None:
    global has_stand_ins
    has_stand_ins = True


def foreign(kind: str, value: Any) -> Any:
    """For a value of NumPy or pandas, or a list or dict of them."""
    if not has_stand_ins:
        return value
    make = stand_in_classes[kind]
    if type(value) is dict:
        return {key: make(each) for key, each in value.items()}
    return list(map(make, value)) if type(value) is list else make(value)


class StandIn:
    __slots__ = ()

    def _plain(self) -> Any:
        raise NotImplementedError


def plain_of(value: Any) -> Any:
    return value._plain() if issubclass(type(value), StandIn) else value
