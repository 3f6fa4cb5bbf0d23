"""Says all that a program could tell of a value: its type, attributes, items and behaviour. It
asks no object how it would be pickled. Tests send this text with their jobs."""

import collections.abc
import itertools
import re
import types

# They show where an object is, or are worked out when they are first read.
UNSEEN = {"base", "ctypes", "data", "flat", "lock", "obj", "hosts", "parent", "root", "manager"}
LINKS = "__cause__", "__context__", "__suppress_context__", "__notes__"


def attempt(operation, *given):
    try:
        return operation(*given)
    except Exception as error:
        if type(error).__name__ == "Refused":
            raise
        return f"raises {type(error).__name__}"


def text(value):
    """Without addresses, or the factory of a `defaultdict`, which is seen by what it gives."""
    unseen = r" at 0x[0-9a-fA-F]+|<(genexpr|listcomp)>\.?|(?<=^defaultdict\().*(?=, \{)"
    return re.sub(unseen, "", str(attempt(repr, value)))


def raw_state(value):
    members = [entry for kind in type(value).__mro__ for entry in vars(kind).items()]
    slots = [(n, m) for n, m in members if isinstance(m, types.MemberDescriptorType)]
    state = {name: attempt(slot.__get__, value) for name, slot in slots}
    return state | (vars(value) if hasattr(value, "__dict__") else {})


def frames(error):
    found, traceback = [], error.__traceback__
    while traceback:
        found.append((traceback.tb_frame.f_code.co_name, traceback.tb_lineno))
        traceback = traceback.tb_next
    return found


def look(value, depth=3):
    kind = type(value)
    if kind in (bool, bytes, float, int, str, type(None)) or depth == 0:
        return kind.__name__, text(value)
    if isinstance(value, type):
        return [each.__name__ for each in value.__mro__]
    if isinstance(value, types.FunctionType):
        return value.__name__, look(attempt(value, 7), depth - 1)
    seen = {"type": look(kind), "bool": text(attempt(bool, value)), "repr": text(value)}
    seen["hashable"] = isinstance(attempt(hash, value), int)
    public = [name for name in dir(value) if name[0] != "_" and name not in UNSEEN]
    for name in [*public, *LINKS * isinstance(value, BaseException)]:
        if not callable(part := attempt(getattr, value, name)):
            seen[name] = look(part, depth - 1 if name in (*LINKS, "tag", "args") else 0)
    for name, part in raw_state(value).items() if kind.__module__.startswith("notebook") else ():
        seen[f"own {name}"] = look(part, depth - 1)
    if isinstance(value, BaseException):
        seen["frames"] = frames(value)
    if callable(value):
        seen["call"] = text(attempt(value, "ab"))
    if isinstance(value, collections.abc.Iterable):
        items = attempt(lambda: list(itertools.islice(value, 4)))
        seen["items"] = [look(each, depth - 1) for each in items]
    if isinstance(value, dict):
        seen["missing"] = text(attempt(value.__getitem__, "absent"))
        value.pop("absent", None)
    if hasattr(value, "tobytes") and not getattr(getattr(value, "dtype", 0), "hasobject", 0):
        seen["bytes"] = value.tobytes()
    return seen
