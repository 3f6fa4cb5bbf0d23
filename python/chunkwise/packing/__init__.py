"""Turns a function and its parameters into source text that the cluster can run.

Functions and classes travel as their own source, on their own line numbers. Everything else that
they use travels as an expression for the value that it has now.

  sources.py   finds the syntax tree of a function or class
  prompt.py    recovers what was typed at the interactive prompt
  snippets.py  cuts that definition out as a top-level statement
  scopes.py    says what its names mean now
  values.py    writes a value as an expression
  packer.py    follows names from the function to all that it needs
  units.py     lays the statements out as the request's sources
"""

import threading
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

from ..errors import InvalidInput
from .packer import Packer

# In some releases of CPython, ast.parse fails if another thread calls it meanwhile.
_parsing = threading.RLock()


@dataclass(frozen=True)
class Source:
    """A job given as text, for when there is no function object or it has no file."""

    text: str
    function: str
    filename: str = "<job>"


@dataclass(frozen=True)
class PackedJob:
    members: dict[str, Any]  # Of the HTTP request.
    definitions: dict[tuple[str, str], Any]  # By module and name in the cluster.


def pack_job(function: Callable[..., Any] | Source, params: Mapping[str, Any]) -> PackedJob:
    if not isinstance(params, Mapping) or not all(isinstance(name, str) for name in params):
        raise InvalidInput("a job's parameters must be a dict with names as its keys")
    if not callable(function) and not isinstance(function, Source):
        raise InvalidInput(f"a job must be a function, not {type(function).__name__}")
    with _parsing:
        packer, members = _pack(function, params, set())
        if packer.values.repeated:
            # Only now is it known which objects are reached twice, and must be built once.
            packer, members = _pack(function, params, packer.values.repeated)
    return PackedJob(members, packer.definitions)


def _pack(
    function: Callable[..., Any] | Source, params: Mapping[str, Any], shared: set[int]
) -> tuple[Packer, dict[str, Any]]:
    try:
        if isinstance(function, Source):
            packer = Packer("job", shared)
            parameters = packer.parameters(params)
            last = {"module": "job", "filename": function.filename, "text": function.text}
            sources, name = [*packer.finish(), last], function.function
        else:
            packer = Packer(Packer.home_of(function), shared)
            name = packer.entry_point(function)
            parameters = packer.parameters(params)
            sources = packer.finish()
    except RecursionError:
        raise InvalidInput("a value that the job uses is nested too deeply to send") from None
    return packer, {"sources": sources, "function": name, "python_parameters": parameters}
