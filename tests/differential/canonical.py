"""A form of a value in which two answers are equal only if they are the same answer.

It keeps types, float bits, order, and which mutable objects are one object. A set's own order and a
NaN's sign and payload are left out; a job that shows a set's order does so through a list.
"""

import collections
import enum
import types


def canonical(value, seen=None):
    seen = {} if seen is None else seen
    kind = type(value).__qualname__

    def inner(items):
        return [canonical(item, seen) for item in items]

    if isinstance(value, enum.Enum):
        return kind, value.name
    if isinstance(value, float):
        return kind, value.hex()
    if isinstance(value, int):
        return kind, hex(value)
    if isinstance(value, tuple):
        return kind, inner(value)
    if isinstance(value, frozenset):
        return kind, sorted(map(repr, inner(value)))
    if isinstance(value, (type, types.FunctionType)):
        return kind, value.__qualname__
    if isinstance(value, types.SimpleNamespace) or (
        kind == "Record" and type(value).__module__ == "types"
    ):
        return "Record", inner(attributes(value).items())
    is_container = isinstance(value, (list, set, dict, collections.deque))
    if not is_container and type(value).__module__.partition("_")[0] != "job":
        return kind, repr(value)
    if not getattr(getattr(value, "__dataclass_params__", None), "frozen", False):
        if id(value) in seen:
            return "same as", seen[id(value)][0]
        seen[id(value)] = len(seen), value
    if isinstance(value, set):
        return kind, sorted(map(repr, inner(value)))
    if isinstance(value, dict):
        return kind, inner(value.items())
    return (
        kind,
        getattr(value, "maxlen", None),
        inner(value if is_container else attributes(value).items()),
    )


def attributes(value):
    slots = [name for kind in type(value).__mro__ for name in getattr(kind, "__slots__", ())]
    return {
        **{name: getattr(value, name) for name in slots if hasattr(value, name)},
        **getattr(value, "__dict__", {}),
    }
