"""What each name in a definition means now, in the client."""

import inspect
from collections.abc import Hashable, Iterable, Sequence
from dataclasses import dataclass
from types import FunctionType
from typing import Any

from .sources import Definition


@dataclass(frozen=True)
class Variable:
    value: Any
    identity: Hashable  # Equal for two uses of one variable.


class Scope:
    def __init__(
        self,
        definition: Definition,
        namespace: dict[str, Any],
        functions: Iterable[FunctionType],
        bases: Sequence[type] = (),
    ) -> None:
        """`functions` are the function itself, or a class's methods."""
        self.namespace = namespace
        self.extra: dict[str, Any] = {}  # Names that the packing itself put in the definition.
        self._definition = definition
        self._bases = {base.__name__: base for base in bases}
        self._cells = {
            name: cell
            for function in functions
            for name, cell in zip(function.__code__.co_freevars, function.__closure__ or ())
        }
        self.outer_names = frozenset(self._cells)

    def look_up(self, name: str) -> Variable | None:
        """None for a builtin, and for a name that is not defined."""
        if name in self.extra:
            return Variable(self.extra[name], name)
        if name in self._cells:
            try:
                return Variable(self._cells[name].cell_contents, id(self._cells[name]))
            except ValueError:
                return None
        return self._look_up_running(name) or self.look_up_global(name) or self._look_up_base(name)

    def look_up_global(self, name: str) -> Variable | None:
        if name not in self.namespace:
            return None
        return Variable(self.namespace[name], (id(self.namespace), name))

    def _look_up_running(self, name: str) -> Variable | None:
        """A decorator or a class's body leaves no cell for the enclosing function's variables that
        it used. They can be found only while that function is still running."""
        node = self._definition.node
        if node.col_offset == 0:
            return None
        frame = inspect.currentframe()
        while frame := frame and frame.f_back:
            code = frame.f_code
            is_local = name in code.co_varnames or name in code.co_cellvars
            if is_local and code.co_filename == self._definition.file.name:
                lines = [line for _, _, line in code.co_lines() if line]
                if min(lines) <= node.lineno <= max(lines) and name in frame.f_locals:
                    return Variable(frame.f_locals[name], (id(frame), name))
        return None

    def _look_up_base(self, name: str) -> Variable | None:
        base = self._bases.get(name)
        return Variable(base, id(base)) if base and base.__module__ != "builtins" else None
