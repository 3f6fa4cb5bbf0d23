"""For jobs with packages: reads the pickles of package_values.py, and the client's settings."""

import contextlib
import functools
import importlib
import io
import json
import os
import pickle
import sys
import types
import zlib
from typing import Any

Digests = dict[str, dict[str, str]]  # By distribution and path.
attached = memoryview(b"")  # The driver sets it.


def unpickle(start: int, end: int, *left_out: Any) -> Any:
    class Unpickler(pickle.Unpickler):
        def persistent_load(self, given: Any) -> Any:
            """A value's number, a part of the bytes, the name of a function here, or the value."""
            if type(given) is slice:
                return attached[start:end][given]
            if type(given) is int:
                return left_out[given]
            return vars(sys.modules[__name__])[given] if type(given) is str else given

    return Unpickler(io.BufferedReader(_Pickle(attached[start:end]))).load()


class _Pickle(io.RawIOBase):
    """BytesIO would copy it."""

    def __init__(self, rest: memoryview) -> None:
        self._rest = rest

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        count = min(len(buffer), len(self._rest))
        buffer[:count], self._rest = self._rest[:count], self._rest[count:]
        return count


def closure(module: str, name: str, line: int, cells: list[Any], members: dict[str, Any]) -> Any:
    home: Any = importlib.import_module(module)
    outer, *inner = name.split(".<locals>.")
    codes = [functools.reduce(getattr, outer.split("."), home).__code__]
    for part in inner:
        constants = [each for code in codes for each in code.co_consts]
        codes = [each for each in constants if getattr(each, "co_name", None) == part]
    (code,) = [each for each in codes if each.co_firstlineno == line or len(codes) == 1]
    made = types.FunctionType(code, vars(home), closure=tuple(map(types.CellType, cells)))
    for member in members.items():
        setattr(made, *member)
    return made


def set_with_layout(kind: Any, members: list[Any], size: int, slots: int, *rest: Any) -> Any:
    support = vars(sys.modules[__name__])  # The driver adds to it.
    return support["lay_out_set"](kind, members, size, support["read_bits"](slots), *rest)


def seeded_as(kind: Any, seeds: Any, state: Any) -> Any:
    """NumPy 1 pickles a bit generator without the seeds that `spawn` starts from."""
    made = kind(seeds)
    made.state = state
    return made


def frame_as(kind: Any, allows_duplicates: bool, members: dict[str, Any]) -> Any:
    made = object.__new__(kind)
    sys.modules["pandas"].core.generic.NDFrame.__init__(made, members["_mgr"])
    vars(made).update(members)
    made.flags.allows_duplicate_labels = allows_duplicates
    return made


def mark_of_member(value: Any) -> tuple[str, str]:
    """Where a member of a module or a class comes from, and what it is there."""
    for name in "__func__", "fget":
        if isinstance(value, classmethod | staticmethod | property | types.MethodType):
            value = getattr(value, name, value)
    kind = type(value)
    if issubclass(kind, types.FunctionType):
        is_guard = value.__globals__.get("__name__") in (None, "numpy.random")
        if is_guard and hasattr(value, "__wrapped__"):
            return mark_of_member(value.__wrapped__)
        # A decorator may compile its wrapper at the first call, as networkx's does.
        wrapped = vars(value).get("__wrapped__", value)
        code = value.__code__.co_qualname if wrapped is value else mark_of_member(wrapped)
        name = f"{value.__name__} {code}"
        return str(value.__globals__.get("__name__")), name
    if kind in (bool, int, float, str):
        return "builtins", repr(value)
    if kind in (dict, list, tuple):
        with contextlib.suppress(TypeError, ValueError):  # It is no plain table.
            return "builtins", str(zlib.crc32(json.dumps(value, sort_keys=True).encode()))
    is_named = issubclass(kind, type) or "func" in kind.__name__.lower()
    named = value if is_named and hasattr(value, "__name__") else kind
    return str(getattr(named, "__module__", None) or kind.__module__), named.__name__


def _differs_by_itself(value: Any) -> bool:
    """A cache that is not filled yet, or what the cluster has put in a function's place."""
    value = value.__func__ if type(value) is staticmethod else value
    if isinstance(value, types.FunctionType):
        return value.__code__.co_filename in ("<string>", "<support>") and not hasattr(
            value, "__wrapped__"
        )
    is_wire = type(value).__module__ == "chunkwise"
    return value is None or is_wire or type(value).__name__ == "instancemethod"


def compare_packages(
    edits: Digests, members: list[Any], unrecorded: Digests, recorded: Digests
) -> str | None:
    """The first difference, if any. See package_patches.py."""
    packages = sys.modules["_packages"]
    for name, theirs in edits.items():
        if (ours := packages.edits_of(name)) is None and name in recorded:
            continue
        for path, _ in sorted((ours or {}).items() ^ theirs.items()):
            side = "client" if path in theirs else "cluster"
            return f"{path} was edited in the {side}; install one version of {name} on both sides"
    for name, theirs in unrecorded.items():
        for path, digest in theirs.items():
            if not (packages.digest_of_module(path) or digest).startswith(digest):
                return f"{path} differs in the cluster; install one version of {name} on both sides"

    def digest_at(file: str) -> Any:
        return packages.digest_of_source(packages.read_package_file(file))

    for name, theirs in recorded.items():
        for package, digest in theirs.items() if packages.edits_of(name) is None else ():
            if packages.digest_of_package(package, digest_at) != digest:
                return (
                    f"a module of {package} differs in the cluster; install one version of {name} "
                    "on both sides"
                )
    for module, kind, name, mark, is_foreign, is_needed in members:
        owner = importlib.import_module(module) if is_foreign else sys.modules.get(module)
        found = getattr(owner, "__dict__", {})
        found = getattr(found.get(kind), "__dict__", {}) if kind else found
        if name in found and not (is_foreign or is_needed) and _differs_by_itself(found[name]):
            continue
        if [*mark_of_member(found[name])] != mark if name in found else is_needed:
            place = ".".join(filter(None, (module, kind, name)))
            return f"{place} was changed in the client; undo that, or do it inside the job"
    return None


def set_up_packages(settings: dict[str, Any]) -> None:
    for name, given in settings.items():
        package = importlib.import_module(name)
        if name == "numpy":
            package.seterr(**given["errors"])
            package.seterrcall(given["handler"])
            package.set_printoptions(**given["printing"])
            package.setbufsize(given["buffer"])
        elif name == "scipy.special":
            package.seterr(**given)
        elif name == "scipy.cluster.hierarchy":
            package.set_link_color_palette(given)
        elif name == "numpy.ma":
            package.masked_print_option.set_display(given[0])
            package.masked_print_option.enable(given[1])
        elif name == "numpy.polynomial":
            package.set_default_printstyle(given)
        elif name == "networkx":
            for option in given.items():
                setattr(package.config, *option)
        elif name in ("sklearn", "xgboost"):
            package.set_config(**given)
        elif name == "pandas.io.formats.console":
            _follow_console(given)
        else:
            for option in given.items():
                package.set_option(*option)


def _follow_console(answers: dict[str, Any]) -> None:
    """pandas lays out its text for the client's terminal or notebook."""
    for module in "shutil", *(name for name in sys.modules if name.startswith("pandas.")):
        for question in answers.keys() & vars(sys.modules[module]).keys():
            answer = answers[question]
            if type(answer) is tuple:
                answer = os.terminal_size(answer)
            vars(sys.modules[module])[question] = lambda *_, answer=answer, **__: answer


def plain_of_scalar(value: Any) -> Any:
    """What a table stores for it."""
    if isinstance(value, getattr(sys.modules.get("numpy"), "generic", ())):
        if isinstance(value, str | bytes):  # Their `item` drops the NULs at the end.
            return str.__str__(value) if isinstance(value, str) else bytes(value)
        plain = value.item() if value.dtype.kind in "biuf" else value
        return value if isinstance(plain, type(value)) else plain  # A longdouble has none.
    is_time = type(value) is getattr(sys.modules.get("pandas"), "Timestamp", None)
    return value.to_pydatetime() if is_time and not value.nanosecond else value
