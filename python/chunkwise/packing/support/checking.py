"""The driver calls `prepare` before it runs a job's sources, and `find_difference` afterwards."""

import contextlib
import dataclasses
import decimal
import functools
import io
import json
import sys
from typing import Any

from .describing import NUMBER_MARK, Description, describe
from .hashes import LostHashes, put_hash
from .job_changes import JobChanges
from .members import members_of
from .messages import written_lines
from .modules import list_as, mark_unsent, refusing
from .of_packages import compare_packages
from .originals import Originals, watch_originals
from .rebuilding import plain_of, return_hooks, take_hooks
from .returning import KEEPS_A_HASH, SentJob
from .rows import returnable_modules

hashes_texts_alike = False
sent_job: SentJob | None = None  # The driver hands it to the `Returner`.
_lost_hashes = LostHashes([])


def prepare(text: str) -> dict[str, Any]:
    global hashes_texts_alike
    expected: dict[str, Any] = json.loads(text)
    hashes_texts_alike = expected["hash_of_text"] == hash("text")
    written_lines.update(expected["lines"])
    context = expected["decimal"]
    for signals in "traps", "flags":
        context[signals] = [getattr(decimal, name) for name in context[signals]]
    decimal.setcontext(decimal.Context(**context))
    sys.setrecursionlimit(max(sys.getrecursionlimit(), expected["recursion_limit"]))
    return expected


def find_difference(expected: dict[str, Any], parameters: dict[str, Any]) -> str | None:
    global _lost_hashes, sent_job
    if expected.get("packages") and (change := compare_packages(*expected["packages"])):
        return change
    if expected["context"]:  # Only in the driver, as a worker is given the context of each pass.
        decimal.setcontext(_find(*expected["context"]))
    definitions = [_find(*place) for place in expected["definitions"]]
    for number, (definition, labels) in enumerate(zip(definitions, expected["labels"])):
        _label(definition, labels)
        if labels["__module__"] in expected["modules"]:  # A result can name it there.
            vars(sys.modules[labels["__module__"]])[expected["names"][number]] = definition
    _lost_hashes = LostHashes(definitions)
    for number in expected["subclasses"]:  # This puts it last among the subclasses of its bases.
        type.__setattr__(definitions[number], "__bases__", definitions[number].__bases__)
    for unsent in expected["unsent"].items():
        mark_unsent(*unsent)
    for number, calls, results in expected["caches"]:
        cached, description = definitions[number], Description(definitions, plain_of)
        for (arguments, keywords), result in zip(_find(*calls), results):
            with contextlib.redirect_stdout(io.StringIO()):  # The client has seen that already.
                again = cached(*arguments, **keywords)
            if description.summary(again) != result:
                name = cached.__qualname__
                return f"{name} has cached a result that it no longer gives; use cache_clear()"
    variables = _variables(expected)
    description = describe(definitions, variables, parameters, plain=plain_of)
    ours, theirs = description.facts, expected["facts"]
    if ours == theirs:
        _refuse_use_of_hashes(description, expected["lost_hashes"])
        sent = Originals(description, expected["digest"])
        watch_originals(sent, returnable_modules())
        for listing in expected["listings"].items():
            list_as(*listing)
        places = [(*place, value) for place, (_, value) in zip(expected["variables"], variables)]
        sent_job = SentJob(
            definitions,
            expected["names"],
            _lost_hashes,
            hashes_texts_alike,
            JobChanges(definitions, places, expected["modules"]),
            functools.partial(_is_current_context, expected["decimal"]),
        )
        return None
    name = next(n for n in (*theirs, *ours) if ours.get(n) != theirs.get(n))
    return (
        f"{name.partition(NUMBER_MARK)[0]} cannot be sent as it is now: you have "
        f"{theirs.get(name, 'none')}, and the cluster would have {ours.get(name, 'none')}"
    )


def _refuse_use_of_hashes(description: Description, lost: dict[str, list[str]]) -> None:
    found = [
        (value, path)
        for value in description.hashed.values()
        if (names := lost.get(type(value).__qualname__))
        for path in _lost_hashes.places_in(value)
        if path[0] in names
    ]
    stand_ins = {kind: _refusing_hash(kind) for kind in {type(value) for value, _ in found}}
    for value, path in found:
        put_hash(value, path, stand_ins[type(value)])


def _refusing_hash(kind: Any) -> Any:
    """Python asks nothing of what `__hash__` returns, so the class is made to."""
    own = kind.__hash__
    type.__setattr__(kind, "__hash__", lambda value: +own(value))
    use = f"use the hash of a sent {kind.__qualname__}, which {KEEPS_A_HASH}"
    return refusing("chunkwise.refuse", use)


def _variables(expected: dict[str, Any]) -> list[tuple[str, Any]]:
    return [(name, _find(module, name)) for module, name in expected["variables"]]


def _is_current_context(settings: dict[str, Any]) -> bool:
    """But for its flags, which no calculation reads."""
    context = decimal.getcontext()
    if {signal for signal, is_on in context.traps.items() if is_on} != {*settings["traps"]}:
        return False
    return all(getattr(context, n) == v for n, v in settings.items() if type(v) is not list)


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
