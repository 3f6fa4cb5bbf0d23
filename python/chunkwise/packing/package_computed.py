"""Finds changes to the data that a package computes as it is imported, or that holds objects.

Its source does not tell how that starts, so a fresh interpreter does, on this machine. What
several such disagree on, or what the package changes by itself, is no setting.
"""

import re
import sys
from collections import Counter
from collections.abc import Iterator
from types import ModuleType
from typing import Any

from .package_data import is_left_alone
from .package_fresh import Starts, agreed_starts, recall, remember
from .package_leaves import Leaves, Look, leaves_in
from .package_starts import starts_in, text_of

# The job gets these (package_values.py).
_SENT = {
    "networkx": {"config"},
    "numpy": {"masked_print_option", "_use_unicode"},
    "scipy": {"_link_line_colors"},
}
_CHANGES_BY_TEXT = re.compile(r"setattr|globals\(\)|__dict__|vars\(")
# What is made from a set has its order, on which half of all interpreters may agree by chance.
_PAIRS_FOR_AN_ORDER = 12

_verdicts: dict[str, tuple[Look, list[tuple[str, str]]]] = {}  # With the places that are changed.


def _is_setting(module: ModuleType, path: tuple[str, ...]) -> bool:
    names = [step for step in path if not step.startswith("[")]
    if not _SENT.get(module.__name__.partition(".")[0], set()).isdisjoint(names):
        return False
    if any(name.startswith("_") for name in names):
        if _CHANGES_BY_TEXT.search(text_of(str(module.__file__))):
            return False
    is_item = path[-1] != names[-1]
    return all(is_left_alone(module, name, is_item and name == names[-1]) for name in names)


class _Suspect:
    """A module as it is now, and what is left of the data that differs from its start."""

    def __init__(self, module: ModuleType, starts: Starts, is_new: bool) -> None:
        seen: dict[int, Any] = {}
        self._now = leaves_in(module, seen)
        self._module, self._starts, self._has_learnt = module, starts, is_new
        self.look = Look(module, seen.values())
        self.places = [place for place in starts if self._differs(place)]
        self._is_recalled = not is_new

    def _differs(self, place: tuple[str, str]) -> bool:
        """It forgets the leaves that turn out to be the package's own state."""
        start = self._starts[place]
        now = self._now.get(place, start)
        if now == start or place in starts_in(self._module):
            return False
        for path in [path for path, leaf in start.items() if now.get(path, leaf) != leaf]:
            if _is_setting(self._module, (place[1], *path)):
                return True
            del start[path]
            self._has_learnt = True
        return False

    def is_reordered(self, place: tuple[str, str]) -> bool:
        def letters(leaves: Leaves) -> Counter[str]:
            return Counter("".join(leaves[path] for path in self._starts[place] if path in leaves))

        return letters(self._now[place]) == letters(self._starts[place])

    def compare(self, fresh: Starts | None) -> None:
        if fresh is None:  # It cannot be imported just now, which says nothing for later.
            self.places = []
            return
        for place in self.places:
            old, new = self._starts[place], fresh.get(place, {})
            self._starts[place] = new if self._is_recalled else dict(old.items() & new.items())
        self._has_learnt, self._is_recalled = True, False
        self.places = list(filter(self._differs, self.places))

    def keep_starts(self) -> None:
        if self._has_learnt:
            remember(self._module, self._starts)


def _judge(modules: dict[str, ModuleType], homes: list[str]) -> None:
    known = {home: starts for home in homes if (starts := recall(modules[home])) is not None}
    unknown = [home for home in homes if home not in known]
    new = agreed_starts(modules, unknown) if unknown else {}
    suspects = {
        home: _Suspect(modules[home], known.get(home, new.get(home, {})), home in new)
        for home in homes
    }
    for pairs in range(_PAIRS_FOR_AN_ORDER):
        left = {
            home: each
            for home, each in suspects.items()
            if any(pairs < 2 or each.is_reordered(place) for place in each.places)
        }
        fresh = agreed_starts(modules, left) if left else {}
        for home, each in left.items():
            each.compare(fresh.get(home))
    for home, each in suspects.items():
        each.keep_starts()
        _verdicts[home] = each.look, each.places


def changed_data(reached: set[str]) -> Iterator[tuple[str, str, str]]:
    """The module, class and name of each."""
    modules = {
        name: module
        for name, module in sys.modules.copy().items()
        if name.partition(".")[0] in reached and type(module) is ModuleType
        if str(vars(module).get("__file__")).endswith(".py") and not name.endswith("__main__")
    }
    _judge(
        modules,
        [
            home
            for home, module in modules.items()
            if home not in _verdicts or not _verdicts[home][0].holds(module)
        ],
    )
    return ((home, *place) for home in modules for place in _verdicts[home][1])
