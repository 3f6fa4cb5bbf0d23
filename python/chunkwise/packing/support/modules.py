"""Keeps the analyst's modules from showing how they were sent: in part, and with added names."""

import dis
import functools
import sys
import types
from typing import Any

# By module, the names that a result has for definitions. The driver looks here too.
hidden_names: dict[str, dict[str, Any]] = {}
_UNSENT = "chunkwise.unsent"
_BINARY = "add sub mul matmul truediv floordiv mod divmod pow and or xor lshift rshift".split()
OPERATIONS = """getattribute setattr call bool len iter next reversed contains getitem setitem
    delitem hash repr str bytes format eq ne lt le gt ge neg pos invert abs int float complex
    index round trunc enter exit instancecheck subclasscheck""".split()
OPERATIONS += [*_BINARY, *(f"r{name}" for name in _BINARY)]


@functools.cache
def unsent() -> Any:
    """Stands for a global that only the client has."""
    return refusing(_UNSENT)


def refusing(*event: str) -> Any:
    """Any use of it refuses the job."""

    def refuse(*given: Any, **_keywords: Any) -> Any:
        caller = sys._getframe().f_back
        if (
            caller
            and caller.f_code.co_qualname == "Term._resolve_name"
            and given[1:2] == ("__class__",)
        ):
            return type(given[0])  # pandas asks whether a column's namesake is a class.
        sys.audit(*event)

    return type("<unsent>", (), {f"__{name}__": refuse for name in OPERATIONS})()


def _is_reading(frame: types.FrameType) -> bool:
    operation, names = (dis.opname[frame.f_code.co_code[frame.f_lasti]], frame.f_code.co_names)
    if "CALL" in operation:
        return "globals" in names and "get" in names and "update" not in names
    return operation in ("LOAD_NAME", "LOAD_GLOBAL", "BINARY_SUBSCR")


class _UnsentName(str):
    """Its key. `text.startswith(x)` asks nothing of `x`, so reading the global must refuse."""

    __hash__ = str.__hash__

    def __eq__(self, other: Any) -> bool:
        if (is_same := str.__eq__(self, other)) is True:
            frame = sys._getframe(1)
            if _is_reading(frame) and frame.f_globals.get(self) is unsent():
                sys.audit(_UNSENT)
        return is_same


def mark_unsent(module: str, left_out: list[str]) -> None:
    names = vars(sys.modules[module])
    for name in map(_UnsentName, left_out):
        names.setdefault(name, unsent())


def list_as(module: str, listing: list[str]) -> None:
    """Leaves it with the client's names, in their order."""
    names = vars(sys.modules[module])
    for name in names.keys() - set(listing):
        if name.startswith("_sent_"):
            hidden_names.setdefault(module, {})[name] = names.pop(name)
        elif name.startswith("_") and name.rpartition("_")[2].isdigit():  # It served the sending.
            del names[name]
    keys = {str.__str__(key): key for key in names}
    for key in [keys[name] for name in listing if name in keys]:
        names[key] = names.pop(key)
    vars(sys.modules[__name__])["watch_modules"]()  # The driver adds it.
