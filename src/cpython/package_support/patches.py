"""How the packages of this process differ from those that were installed."""

import builtins
import functools
import os
import sys
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

from .listed_calls import NAMES

# package_watch.cpp sets these.
watch_members: Any = None  # Gives the dict of a module, a class or an object.
take_changed: Any = None  # Gives the numbers of those dicts that have changed since its last call.
read_package_file: Any = None
# The client's package_edits.py follows, and defines these.
recorded_sources: Any = None
digest_of_source: Any = None
edits_among: Any = None
sources_of: Any = None

IN_PIECES = "lightgbm", "numpy", "pandas", "pyarrow", "scipy", "sklearn", "xgboost"
# The driver answers these for the client, and a piece that asks is stopped.
OF_CONSOLE = "get_terminal_size", "in_interactive_session", "in_ipython_frontend"
MEMBERS: list[tuple[Any, dict[str, Any], dict[str, Any]]] = []  # Whose, now and at first.
WATCHED: set[str] = set()
PATCHED: set[int] = set()
RECORDS = {
    path.parent.name.partition("-")[0].lower().replace(".", "_"): str(path)
    for folder in reversed(sys.path)
    for path in Path(folder).glob("*.dist-info/RECORD")
}


def is_of_job(value: Any) -> bool:
    return type(value) is FunctionType and "<loop>" in value.__builtins__


def watch_new_modules() -> None:
    for name in sys.modules.keys() - WATCHED if len(sys.modules) != len(WATCHED) else ():
        WATCHED.add(name)
        if name.partition(".")[0] in IN_PIECES and isinstance(sys.modules[name], ModuleType):
            watch(sys.modules[name])
            for kind in list(vars(sys.modules[name]).values()):
                for base in kind.__mro__ if issubclass(type(kind), type) else ():
                    if str(base.__module__).partition(".")[0] in IN_PIECES:
                        watch(base)


@functools.cache
def watch(owner: Any) -> None:
    members = watch_members(owner)
    MEMBERS.append((owner, members, {n: v for n, v in members.items() if not is_of_job(v)}))


def differs(owner: Any, now: dict[str, Any], first: dict[str, Any]) -> bool:
    for name in now.keys() | first.keys():
        old, new = first.get(name), now.get(name)
        is_code = callable(new) or hasattr(type(new), "__get__")
        # Such as `__slotnames__`, or a global that is filled when it is first needed.
        is_note = not is_code and old is None and (name in first or str(name).startswith("_"))
        hides = name in first or not isinstance(owner, ModuleType) or name in vars(builtins)
        if old is not new and hides and not is_note and name not in OF_CONSOLE:
            return True
    return False


def assume_no_terminal() -> None:
    """For the text of a result, once the job has ended: Python's size for a pipe."""
    for name, module in list(sys.modules.items()):
        if name.partition(".")[0] in ("pandas", "shutil") and "get_terminal_size" in vars(module):
            vars(module)["get_terminal_size"] = lambda *_, **__: os.terminal_size((80, 24))


def has_patches() -> bool:
    """Whether the job has changed a module or a class that pieces have their own of."""
    watch_new_modules()
    for number in take_changed():
        (PATCHED.add if differs(*MEMBERS[number]) else PATCHED.discard)(number)
    return bool(PATCHED)


@functools.cache
def edits_of(distribution: str) -> dict[str, str] | None:
    if distribution not in RECORDS:
        return None
    folder = os.path.dirname(os.path.dirname(RECORDS[distribution]))
    edits: dict[str, str] = edits_among(
        recorded_sources(read_package_file(RECORDS[distribution])),
        lambda path: digest_of_source(read_package_file(f"{folder}/{path}")),
    )
    return edits


@functools.cache
def digest_of_module(path: str) -> str | None:
    """None if it is missing, or empty."""
    texts = filter(None, (read_package_file(f"{folder}/{path}") for folder in sys.path))
    return next(map(digest_of_source, texts), None)


def note_first_state() -> None:
    for listed in NAMES:
        if type(listed).__module__.startswith("scipy.stats"):  # A distribution.
            watch(listed)
    has_patches()
    for name in *IN_PIECES, "joblib", "networkx", "scikit_learn":  # As the zygote has loaded them.
        if edits_of(name) is None and name in sys.modules:
            for path in sources_of(name):
                digest_of_module(path)
