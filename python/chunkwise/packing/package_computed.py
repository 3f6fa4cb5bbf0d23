"""Finds changes to the data that a package computes as it is imported, or that holds objects.

Its source does not tell how that starts, so a fresh interpreter does, on this machine. What
several such disagree on, or what the package changes by itself, is no setting.
"""

import functools
import inspect
import itertools
import pickle
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from types import ModuleType

from . import package_leaves
from .package_data import is_left_alone
from .package_leaves import Leaves, leaves_in
from .package_starts import starts_in, text_of
from .packages import distribution_of, requirements

# Their settings are sent (package_values.py), and importing them again would take seconds.
_KNOWN = frozenset("lightgbm networkx numpy pandas pyarrow scipy sklearn xgboost".split())
_CHANGES_BY_TEXT = re.compile(r"setattr|globals\(\)|__dict__|vars\(")


@functools.lru_cache(maxsize=32)
def _fresh(modules: tuple[str, ...], _attempt: int) -> dict[str, dict[tuple[str, str], Leaves]]:
    command = [sys.executable, "-I", "-c", inspect.getsource(package_leaves)]
    question = pickle.dumps((list(map(str, sys.path)), sys.argv, modules))
    answer = subprocess.run(command, input=question, capture_output=True)
    return {} if answer.returncode or not answer.stdout else dict(pickle.loads(answer.stdout))


def _is_setting(module: ModuleType, path: tuple[str, ...]) -> bool:
    names = [step for step in path if not step.startswith("[")]
    if any(name.startswith("_") for name in names):
        if _CHANGES_BY_TEXT.search(text_of(str(module.__file__))):
            return False
    is_item = path[-1] != names[-1]
    return all(is_left_alone(module, name, is_item and name == names[-1]) for name in names)


def _is_changed(
    modules: dict[str, ModuleType], home: str, place: tuple[str, str], now: Leaves
) -> bool:
    starts = (_fresh((*modules,), n).get(home, {}).get(place, {}) for n in itertools.count())
    start = next(starts)
    changed = {
        (path, leaf)
        for path, leaf in start.items() & next(starts).items()
        if now.get(path, leaf) != leaf and _is_setting(modules[home], (place[1], *path))
    }
    # What is made from a set has its order, on which half of all interpreters may agree by chance.
    is_reordered = changed and Counter("".join(now.values())) == Counter("".join(start.values()))
    for _ in range(22 if is_reordered else 2):
        changed = changed and changed & next(starts).items()
    return bool(changed)


def changed_data(reached: set[str]) -> Iterator[tuple[str, str, str]]:
    """The module, class and name of each."""
    known = {each.partition(" ")[0] for each in requirements(_KNOWN & reached)}
    others = {package for package in reached if distribution_of(package) not in known}
    modules = {
        name: module
        for name, module in (sys.modules.copy() if others else {}).items()
        if name.partition(".")[0] in others and type(module) is ModuleType
        if str(vars(module).get("__file__")).endswith(".py") and not name.endswith("__main__")
    }
    for home, module in modules.items():
        now = leaves_in(module)
        for place, start in _fresh((*modules,), 0).get(home, {}).items():
            if now.get(place, start) == start or place in starts_in(module):
                continue
            if _is_changed(modules, home, place, now[place]):
                yield home, *place
