"""Writes a value as a Python expression that builds it again, with its types and bits."""

import builtins
import contextlib
import copyreg
import enum
import math
import struct
import sys
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from types import BuiltinFunctionType, FunctionType, MappingProxyType, MethodType, ModuleType
from typing import Any, Protocol

from ..columns import plain
from ..errors import InvalidInput, Refused

MAX_DECIMAL_BITS = 4000  # Python refuses to read very long decimal numbers.


@dataclass(frozen=True)
class Global:
    """A name in a module, in the cluster."""

    module: str
    name: str


class Linker(Protocol):
    """What writing a value needs from the packing of a whole job."""

    def define(self, value: Any) -> Global | None:
        """Sends the value if it is a function or class of the job's own."""

    def share(self, value: Any) -> Global:
        """Sends the value, once, as a variable."""

    def add_module(self, module: ModuleType) -> None:
        """Makes sure that the module can be imported."""


def is_standard(module: str | None) -> bool:
    top = (module or "").partition(".")[0]
    if top not in sys.stdlib_module_names or top == "__main__":
        return False
    # The analyst's own statistics.py or queue.py hides the standard one.
    file = getattr(sys.modules.get(top), "__file__", None)
    return file is None or file.startswith((sys.base_prefix, sys.base_exec_prefix))


def import_expression(module: str) -> str:
    return f"__import__({module!r}, fromlist=['_'])"


def standard_global(value: Any) -> Global | None:
    """Where the standard library keeps this function, class or constant."""
    name = getattr(value, "__name__", None) or getattr(value, "_name", None)
    owner = getattr(value, "__self__", None)
    module = getattr(value, "__module__", None)
    if owner is not None and not isinstance(owner, ModuleType):
        module = type(owner).__module__  # Such as random.random, a method of a hidden object.
    if not isinstance(name, str) or not isinstance(module, str) or not is_standard(module):
        return None
    for candidate in (module.lstrip("_"), module):
        if getattr(sys.modules.get(candidate), name, None) is value:
            return Global(candidate, name)
    return None


class ValueWriter:
    def __init__(self, linker: Linker, shared: set[int]) -> None:
        """`shared` are the ids of objects that are reached more than once."""
        self.repeated: set[int] = set()
        self._linker = linker
        self._shared = shared
        self._seen: dict[int, Any] = {}  # Holding the objects keeps their ids from being reused.
        self._open: set[int] = set()

    def write(self, value: Any, module: str) -> str:
        """An expression to evaluate in `module`."""
        kind = type(value)
        if value is None or kind in (bool, str, bytes):
            return repr(value)
        if kind is int:
            return repr(value) if value.bit_length() < MAX_DECIMAL_BITS else hex(value)
        if kind is float:
            return self._float(value)
        if isinstance(value, ModuleType):
            self._linker.add_module(value)
            return import_expression(value.__name__)
        if (scalar := plain(value)) is not value:
            return self.write(scalar, module)
        if id(value) in self._shared:
            place: Global | None = self._linker.share(value)
        elif kind in (list, tuple, dict, set, frozenset):
            place = None
        else:
            place = standard_global(value) or self._linker.define(value)
        if place is None:
            return self.build(value, module)
        if place.module == module:
            return place.name
        return f"{import_expression(place.module)}.{place.name}"

    @contextlib.contextmanager
    def tentatively(self) -> Iterator[None]:
        """Lets a value whose writing fails be written again later."""
        open_before, self._open = self._open, set()
        try:
            yield
        finally:
            for identity in self._open:
                del self._seen[identity]
            self._open = open_before

    def build(self, value: Any, module: str) -> str:
        """An expression for a new object like `value`."""
        if id(value) in self._open:
            raise InvalidInput(f"a {type(value).__name__} that holds itself cannot be sent")
        if id(value) in self._seen and not isinstance(value, tuple | frozenset | enum.Enum):
            self.repeated.add(id(value))
            return "None"  # This packing is done again.
        self._seen[id(value)] = value
        self._open.add(id(value))
        expression = self._build(value, module)
        self._open.remove(id(value))
        return expression

    def _build(self, value: Any, module: str) -> str:
        kind = type(value)
        if kind is list:
            return f"[{self._items(value, module)}]"
        if kind is tuple:
            return f"({self._items(value, module)})"
        if kind is dict:
            pairs = (f"{self.write(k, module)}: {self.write(v, module)}" for k, v in value.items())
            return f"{{{', '.join(pairs)}}}"
        if kind in (set, frozenset):
            return self._call(kind, [list(value)], module)
        if kind is MappingProxyType:
            return (
                f"{import_expression('types')}.MappingProxyType({self.write(dict(value), module)})"
            )
        if isinstance(value, enum.Enum):
            return self._call(kind, [value.value], module)
        if isinstance(value, MethodType | BuiltinFunctionType):
            return f"{self.write(value.__self__, module)}.{value.__name__}"
        if isinstance(value, type) and value in (type(None), type(...)):
            return self._call(type, [value()], module)
        if isinstance(value, FunctionType | type):
            raise InvalidInput(f"{value!r} has no name by which the cluster could find it")
        return self._reduced(value, module)

    def _items(self, values: Iterable[Any], module: str) -> str:
        return "".join([f"{self.write(value, module)}, " for value in values]).rstrip()

    def _call(self, function: Any, arguments: Iterable[Any], module: str) -> str:
        return f"{self.write(function, module)}({self._items(arguments, module)})"

    def _reduced(self, value: Any, module: str) -> str:
        """By the recipe that the object gives to pickle and copy."""
        kind = type(value)
        if not is_standard(kind.__module__):
            self._linker.define(kind)  # First, as it refuses the classes of other packages.
        reduce = copyreg.dispatch_table.get(kind)
        try:
            recipe = reduce(value) if reduce else value.__reduce_ex__(4)
        except TypeError as error:
            raise Refused(f"a {kind.__qualname__} cannot be sent to the cluster") from error
        if isinstance(recipe, str):
            home = "builtins" if hasattr(builtins, recipe) else kind.__module__
            return f"{import_expression(home)}.{recipe}"
        function, arguments, state, items, pairs = (*recipe, None, None, None)[:5]
        if state is None and items is None and pairs is None:
            return self._call(function, arguments, module)
        parts = [None, None, function, arguments, state, list(items or ()), list(pairs or ())]
        return f"{import_expression('copy')}._reconstruct({self._items(parts, module)})"

    @staticmethod
    def _float(value: float) -> str:
        if math.isfinite(value):
            return repr(value)
        if math.isinf(value):
            return "1e999" if value > 0 else "-1e999"
        return f"{import_expression('struct')}.unpack('<d', {struct.pack('<d', value)!r})[0]"
