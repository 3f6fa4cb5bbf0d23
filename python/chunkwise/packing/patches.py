"""Refuses a job that can reach a part of the standard library which differs from a fresh one.

A fresh interpreter says what each global holds and leads to, once. Comparing with that is slow, so
a later job only checks that the objects which were compared still refer to the same objects.
"""

import abc
import gc
import itertools
import operator
import sys
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from ..errors import Refused
from . import fresh, survey
from .lookups import words_of
from .packer import Packer
from .survey import ABSENT, EVERY_NAME, Facts, Place, Survey
from .values import is_standard

_REMEMBERED_JOBS = 64
survey.load("string")


class _Fresh(NamedTuple):
    facts: Facts
    leads: set[Place]
    imports: set[Place]
    registered: set[str]


class _Watch:
    """Tells whether surveys would still find the same."""

    def __init__(self, surveys: dict[Place, Survey], missing: Iterable[str] = ()) -> None:
        self._missing = set(missing)  # Modules that were not loaded.
        self._modules = [module for module, _ in surveys]
        self._names = [name for _, name in surveys]
        self._scopes = [getattr(sys.modules[module], "__dict__", {}) for module in self._modules]
        self._holders = [holder for each in surveys.values() for holder in each.holders]
        self._dicts = [holder for holder in self._holders if isinstance(holder, dict)]
        self._readings = [reading for each in surveys.values() for reading in each.readings]
        self._registrations = abc.get_cache_token()
        self._held = self._now()

    def _now(self) -> list[Any]:
        held = gc.get_referents(*self._holders)
        held += itertools.chain.from_iterable(self._dicts)  # The collector skips keys of text.
        held += map(dict.get, self._scopes, self._names, itertools.repeat(ABSENT))
        return held

    def holds(self) -> bool:
        held = self._now()
        return (
            len(held) == len(self._held)
            and all(map(operator.is_, held, self._held))
            and self._registrations == abc.get_cache_token()
            and not any(map(sys.modules.__contains__, self._missing))
            and all(read() == reading for read, reading in self._readings)
        )


_fresh: dict[Place, _Fresh] = {}
_compared: dict[Place, tuple[Survey, _Watch]] = {}
_passed: dict[frozenset[Place], _Watch] = {}


def refuse_changes(packer: Packer) -> None:
    starts = frozenset(_starts(packer))
    if starts in _passed and _passed[starts].holds():
        return
    ahead: dict[Place, Survey] = {}
    places, missing = _reach(starts, ahead)
    surveys = {place: _compare(place, ahead) for place in sorted(places) if place[0] not in missing}
    if len(_passed) >= _REMEMBERED_JOBS:
        del _passed[next(iter(_passed))]
    _passed[starts] = _Watch(surveys, missing)


def _starts(packer: Packer) -> Iterator[Place]:
    """A module may be passed around under any name, so any word may mean one of its members."""
    words = words_of(packer)
    places = {(place.module, place.name) for place in packer.standard}
    places.update((module, EVERY_NAME) for module in packer.whole_standard)
    imported = {module for snippet, _, _ in packer.sent for module, _, _ in snippet.imports}
    for module in imported.union(module for module, _ in places) - {"builtins"}:
        names = getattr(sys.modules.get(module), "__dict__", words)
        places.update((module, word) for word in words if word in names)
    if "strptime" in words:  # A record's timestamp has it too.
        places.add(("_strptime", EVERY_NAME))
    if not words.isdisjoint(("encode", "decode")):
        places.add(("encodings", "search_function"))
    for module, name in places:
        if name and is_standard(module) and not survey.is_harmless(f"{module}.{name}"):
            yield module, name


def _reach(starts: frozenset[Place], ahead: dict[Place, Survey]) -> tuple[set[Place], set[str]]:
    """All that they lead to, and the modules on the way that the client has not loaded."""
    reached: set[Place] = set()
    modules: set[str] = set()
    step = set(starts)
    while step:
        if unknown := step.difference(_fresh):
            _ask(unknown, set(_fresh), ahead)
        reached |= step
        imports = {lead for place in step for lead in _fresh[place].imports}
        modules.update(module for module, _ in step | imports)
        step = {lead for place in step for lead in _fresh[place].leads}
        step.update(lead for lead in imports if lead[0] in sys.modules)
        step -= reached
    missing = {module for module in modules if module not in sys.modules}
    return {place for place in reached if is_standard(place[0])}, missing


def _ask(
    places: set[Place], known: set[Place], ahead: dict[Place, Survey], first: Iterable[str] = ()
) -> None:
    """`first` are modules to import beforehand."""
    loaded = {
        name for name in list(sys.modules) if name.partition(".")[0] in sys.stdlib_module_names
    }
    request = sorted(places), known, loaded, set(first)
    answer = fresh.ask(request, lambda: _survey_ahead(places, known, ahead))
    _fresh.update({place: _Fresh(*found) for place, found in answer.items()})


def _survey_ahead(places: set[Place], known: set[Place], ahead: dict[Place, Survey]) -> None:
    """Of what the fresh interpreter will probably name, while it works."""
    waiting = list(places)
    while waiting:
        place = waiting.pop()
        is_wanted = place[0] in sys.modules and not survey.is_harmless(".".join(place))
        if place not in known and place not in ahead and is_wanted and is_standard(place[0]):
            ours = ahead[place] = Survey(place)
            waiting += ours.leads | ours.imports


def _compare(place: Place, ahead: dict[Place, Survey]) -> Survey:
    if place in _compared and _compared[place][1].holds():
        return _compared[place][0]
    ours = ahead.get(place) or Survey(place)
    if added := ours.registered.keys() - _fresh[place].registered:
        # A module registers its own classes as it is imported.
        homes = set(ours.registered.values())
        _ask(
            {place},
            set(_fresh) - {place},
            ahead,
            first=homes | {home.lstrip("_") for home in homes},
        )
        added -= _fresh[place].registered
    if added:
        raise Refused(f"{min(added)} has been called here, which cannot be sent")
    if ours.facts != (theirs := _fresh[place].facts):
        raise _changed([n for n in ours.facts | theirs if ours.facts.get(n) != theirs.get(n)])
    _compared[place] = ours, _Watch({place: ours})
    return ours


def _changed(names: list[str]) -> Refused:
    name = min(names, key=len)
    if name.endswith("._firstweekday"):
        return Refused("calendar.setfirstweekday cannot be sent; use a calendar.Calendar")
    return Refused(
        f"{name} has been replaced or changed here, and the cluster has the standard one; undo "
        "that, or have the job use your own version by another name"
    )
