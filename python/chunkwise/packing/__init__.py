"""Turns a function and its parameters into source text that the cluster can run.

Functions travel as their own source, on their own line numbers. Everything else, from a default to
a class's members, travels as an expression for the value that it has now. The cluster compares what
it has rebuilt with a description of the client's objects, and refuses the job if they differ.

  sources.py       finds the syntax tree of a function
  prompt.py        recovers what was typed at the interactive prompt
  snippets.py      cuts definitions out as top-level statements
  scopes.py        says what their names mean now
  classes.py       writes a class statement from a class
  values.py        writes a value as an expression; sets.py keeps a set's order
  long_lists.py    writes many numbers or texts at once
  aliases.py       refuses what is one object here and would be two in the cluster
  packages.py      names the installed packages that it needs; package_values.py pickles theirs
  package_patches.py  what differs from the installed ones, with package_edits.py
  package_data.py  tells their constants, which must be unchanged, from their caches
  package_starts.py  what their data starts as
  package_computed.py  compares what they compute, through package_leaves.py in a fresh Python
  foreign.py       without an environment, the plain values that stand for NumPy's and pandas'
  foreign_uses.py  decides whether they will do, along the routes of foreign_routes.py
  foreign_list.py  the operations that plain values may take, each with its condition
  foreign_checks.py  checks those as the job runs; foreign_certain.py finds what is surely NumPy's
  packer.py        follows names from the function to all that it needs
  lookups.py       adds what the job could reach without naming it
  named.py         adds what it finds through text
  annotations.py   decides whether it reads annotations
  units.py         lays the statements out as the request's sources
  library.py       the settings of the whole process, with messages.py and text_settings.py
  patches.py       compares the standard library with a fresh interpreter's; survey.py describes it
  fresh.py         keeps that interpreter
  versions.py      matches a newer Python or refuses, with agreed, changes, reach and wording.py
  computed.py      finds the names, code and formats that a job puts together
  releases.py      compares the answers that differ between patch releases
  expectation.py   what the cluster must find after rebuilding
  support/         describes objects, on both sides; its rows.py says which types may travel
"""

import ast
import contextlib
import os
import threading
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

from ..errors import InvalidInput
from . import (
    annotations,
    expectation,
    foreign,
    foreign_checks,
    foreign_uses,
    library,
    lookups,
    named,
    package_values,
    packages,
    releases,
    versions,
)
from .foreign_checks import Checks
from .packer import Packer
from .units import VALUES_FILENAME
from .values import SUPPORT
from .versions import Totals

# In some releases of CPython, ast.parse fails if another thread calls it meanwhile.
_parsing = threading.RLock()


def _after_fork() -> None:
    """The thread that may have held it is not in the child."""
    global _parsing
    _parsing = threading.RLock()


os.register_at_fork(after_in_child=_after_fork)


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
    attachment: list[bytes]


def _plan_checks(packer: Packer, params: Mapping[str, Any], text: str | None) -> Checks:
    trees: list[ast.AST] = [snippet.tree for snippet, _, _ in packer.sent]
    with contextlib.suppress(SyntaxError):  # The cluster reports it.
        trees.append(ast.parse(text or ""))
    variables = [(place.name, variable.value) for place, variable in packer.bound.items()]
    definitions = [value for _, value in packer.definitions]
    of_models = [each.tree for each, _, module in packer.sent if module == foreign_uses.SCORING]
    return foreign_uses.plan_checks(
        params, variables, definitions, trees, of_models, packer.values.foreign
    )


def pack_job(
    function: Callable[..., Any] | Source, params: Mapping[str, Any], has_environment: bool = False
) -> PackedJob:
    """With `has_environment`, the cluster has this very Python, so nothing is imitated."""
    if not isinstance(params, Mapping) or not all(isinstance(name, str) for name in params):
        raise InvalidInput("a job's parameters must be a dict with names as its keys")
    if not callable(function) and not isinstance(function, Source):
        raise InvalidInput(f"a job must be a function, not {type(function).__name__}")
    with _parsing:
        try:
            sent = params if has_environment else foreign.with_plain_arrays(function, params)
            return _pack(function, sent, has_environment, set(), Totals.AS_WRITTEN)
        except RecursionError:
            raise InvalidInput("a value that the job uses is nested too deeply to send") from None
        finally:
            package_values.recipes_of_job.clear()


def _pack(
    function: Callable[..., Any] | Source,
    params: Mapping[str, Any],
    has_environment: bool,
    shared: set[int],
    totals: Totals,
    checks: Checks | None = None,
    unquoted: frozenset[str] | None = None,
) -> PackedJob:
    """`shared` are the objects that are reached twice, and must be built once. Like the arguments
    after it, they are known only at the end, and then it starts again."""
    known = shared, totals, checks, unquoted, has_environment
    if isinstance(function, Source):
        packer, name = Packer("job", *known), function.function
        matched = (
            function.text if has_environment else versions.edited_source(function.text, checks)
        )
        for module in versions.imports_of_source(matched):
            packer.note_import(module)
        last = {"module": "job", "filename": function.filename, "text": matched}
    else:
        packer = Packer(Packer.home_of(function), *known)
        name = packer.entry_point(function)
        last = {"module": packer.home, "filename": VALUES_FILENAME, "text": ""}
    parameters = packer.parameters(params)
    searched = f"{parameters}\n{packer.values.long_lists.end_strings()}"
    caches = lookups.complete(packer)
    packer.values.note_shared_memory()
    if packer.values.has_left_base() and named.could_see_bases(packer, function):
        packer.values.repeated.add(package_values.EVERY_BASE)
    if packer.packages and not has_environment:
        raise packages.missing(packer.packages)
    if totals is Totals.AS_WRITTEN and not has_environment:
        totals = versions.totals_for(packer.sent, packer.definitions, packer.standard)
    reads = annotations.to_leave_unquoted(packer)
    is_settled = totals is packer.totals and reads == unquoted
    if not is_settled or not packer.values.repeated <= shared:
        packer.values.pickles.clear()
        shared = shared | packer.values.repeated
        return _pack(function, params, has_environment, shared, totals, checks, reads)
    text = function.text if isinstance(function, Source) else None
    if (packer.values.foreign or isinstance(params, foreign.WithArrays)) and not checks:
        checks = _plan_checks(packer, params, text)
        return _pack(function, params, False, shared, totals, checks, reads)
    unsent = named.leave_unsent(packer)
    if packer.packages:
        mentioned = *lookups.words_of(packer), text or ""
        pickles = packer.values.pickles
        packer.packages |= package_values.asked_for(packer.packages, mentioned, pickles)
    required = packages.requirements(frozenset(packer.packages))
    if settings := package_values.settings(required):
        packer.call(f"{SUPPORT}.set_up_packages", settings, user="a package's settings")
    library.send_settings(packer, lookups.words_of(packer))
    words = lookups.words_of(packer) | versions.words_of_source(text or "")
    releases.compare(packer, words, f"{searched}\n{text or ''}")
    sources = packer.finish()
    values = [
        unit["text"]
        for unit in sources
        if unit["filename"] == VALUES_FILENAME and unit["module"] != foreign_checks.MODULE
    ]
    written = "".join([*values, searched])
    for snippet, scope, _ in packer.sent:
        versions.refuse_undefined_hints(snippet, scope)
    if not has_environment:
        versions.refuse_differences(packer.sent, packer.definitions, packer.standard, written, text)
    library.refuse_other_settings(packer, written)
    check, definitions = expectation.write(packer, params, words, caches, unsent)
    members = {"sources": [*sources, last], "function": name, "python_parameters": parameters}
    if has_environment:
        members |= {"python": packages.PYTHON, "packages": required}
    return PackedJob(members | check, definitions, packer.values.pickles)
