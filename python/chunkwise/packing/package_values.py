"""The values of packages, such as arrays, frames and fitted models, which travel as pickles.

The pickles follow the job's JSON as its attachment, and only its driver reads them. Whatever one
shares with the rest of the job is left out of it, and is written as any other value is.
"""

import copy
import decimal
import enum
import functools
import importlib
import io
import pickle
import sys
import threading
import weakref
from collections.abc import Callable, Iterable
from types import FunctionType, ModuleType
from typing import Any

from ..errors import Refused
from .packages import imported_package, module_of, package_of
from .sets import unusual_layout
from .support.crossing import PLAIN_CONTAINERS, SCALARS
from .support.hashes import keeps_hash, pickles_its_hash
from .support.members import base_in_package, own_members, set_state, state_of
from .support.of_packages import closure, frame_as, seeded_as, set_with_layout
from .support.package_makers import package_value, with_members
from .support.package_memory import Detached, PartOfBase, SentArrays, SmallBases, layout_of_array
from .support.package_parts import plain_array, recipe_both_ways, recipe_of_array, recipe_of_nan
from .support.package_rows import bare_object, with_fold
from .support.recipes import (
    extends_built_in,
    fill_as,
    fill_mended,
    has_own_hooks,
    made_as,
    made_by_library,
    mended_recipe,
    needs_mending,
    needs_recipe,
    own_recipe,
    whole_recipes,
)
from .support.rows import fill_extras, is_plain_class, own_pickle, recipe_of, row_of, with_extras

_ATOMS = {type(None), bool, int, str, bytes, tuple, pickle.PickleBuffer}
_LOCKS = type(threading.Lock()), type(threading.RLock())
_DEEPEST_PLAIN = 6
_SMALL_BASE_BYTES = 16 << 20
_OF_SUPPORT = {
    id(each)
    for each in (closure, frame_as, package_value, seeded_as, set_with_layout, with_members)
    + (fill_as, fill_mended, made_as, made_by_library)
    + (bare_object, fill_extras, set_state, with_fold)
}
_NAMED = ("numpy", "nan"), ("numpy.random.mtrand", "_rand")
# Among the ids of what is shared, this says that the job could look at any view's base.
EVERY_BASE = 0
recipes_of_job: dict[int, Any] = {}  # Of the one that is being packed, by the ids of their objects.
_lenders: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
# By the ids of their items. The earlier packings of a job keep them alive.
_parts: weakref.WeakValueDictionary[int, PartOfBase] = weakref.WeakValueDictionary()


def same_recipe(make: Callable[[Any], Any], value: Any) -> Any:
    """A class's own hooks may make new objects at each call. A packing that finds some of them to
    be shared starts again, and must then meet the same ones."""
    if id(value) not in recipes_of_job:
        if not isinstance(recipe := make(value), tuple):
            return recipe
        kept = [list(part) if n in (3, 4) and part else part for n, part in enumerate(recipe)]
        recipes_of_job[id(value)] = value, kept
    kept = recipes_of_job[id(value)][1]
    return tuple(iter(v) if n in (3, 4) and v is not None else v for n, v in enumerate(kept))


def name_in_numpy(value: Any) -> tuple[str, str] | None:
    """For the objects that are known by their identity, and that pickle would copy."""
    for module, name in _NAMED:
        if value is getattr(sys.modules.get(module), name, sys):
            return module, name
    return None


def is_usual_number(value: Any) -> bool:
    numpy = sys.modules.get("numpy")
    return bool(numpy and type(value) in (numpy.float64, numpy.int64) and value == value)


def _has_identity(value: Any, package: str) -> bool:
    kind: Any = type(value)
    if isinstance(value, (float, complex, getattr(sys.modules.get("numpy"), "inexact", float))):
        return bool(value != value)  # A container finds a NaN only as the same object.
    if kind is decimal.Decimal:
        return bool(value.is_nan())
    if not package and str(kind.__module__).partition(".")[0] not in sys.stdlib_module_names:
        return not kind.__module__.startswith("chunkwise.") and hasattr(value, "__dict__")
    is_object = not callable(value) or isinstance(kind.__call__, FunctionType)
    return kind.__hash__ in (None, object.__hash__) and is_object


def arrays_to_send(shared: set[int]) -> SentArrays:
    """A view comes with its base, unless that could get the job refused, and it cannot tell."""
    small = SmallBases(_SMALL_BASE_BYTES)

    def base_for(array: Any, root: Any) -> Any:
        is_dear = root.dtype.hasobject or isinstance(root, sys.modules["numpy"].memmap)
        most = array.nbytes * (1 if is_dear else 4)
        is_wanted = root.nbytes <= most or id(root) in shared or EVERY_BASE in shared
        return root if is_wanted or small.takes(array, root) else None

    # No loop goes over those two, as another thread may be adding to them.
    arrays = SentArrays(base_for, {id(v): v for v in map(_lenders.get, shared) if v is not None})
    arrays.parts = {id(part.root): part for part in map(_parts.get, shared) if part}
    return arrays


def shared_roots(arrays: SentArrays, others: Iterable[Any]) -> set[int]:
    """The ids of the arrays that must be sent for their views' sake. `others` are sent too."""
    for each in others if "numpy" in sys.modules else ():
        if type(each).__name__ in ("array", "bytearray"):
            arrays.note_buffer(each)
    try:
        roots = arrays.roots_to_send_whole()
    except Detached as pair:
        raise Refused(f"a {pair} cannot be sent as it is; send a copy of one") from None
    # A lender may be shared already, so it gets a mark of its own.
    _lenders.update(marked := {-id(root): root for root in arrays.lenders.values()})
    _parts.update(parts := {id(v.items): v for v in arrays.parts.values() if v.items is not None})
    return roots | marked.keys() | parts.keys()


class _Call:
    def __init__(self, function: Any, *arguments: Any) -> None:
        self._recipe = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self._recipe


def _of_subclass(value: Any) -> Any:
    """For the analyst's kind of frame or series. pandas would pickle only its `_metadata`."""
    if (base := base_in_package(type(value))) is None or not hasattr(base, "_metadata"):
        return None
    kept = {name: part for name, part in own_members(value).items() if name != "_flags"}
    return frame_as, (type(value), value.flags.allows_duplicate_labels, kept)


class _Trial(pickle.Pickler):
    def __init__(self) -> None:
        super().__init__(self, protocol=5, buffer_callback=lambda _: False)

    def write(self, _data: Any) -> None:
        pass


def _can_pickle(part: Any) -> bool:
    try:
        _Trial().dump(None if type(part) is FunctionType else part)  # It goes as its source.
    except (pickle.PicklingError, TypeError, AttributeError, ValueError):
        return False
    return True


def _is_plain(part: Any, depth: int = 0) -> bool:
    if type(part) not in PLAIN_CONTAINERS or depth == _DEEPEST_PLAIN:
        return type(part) in SCALARS
    inner = [*part, *part.values()] if type(part) is dict else part
    return all(_is_plain(each, depth + 1) for each in inner)


def _changed_data(value: Any, made: dict[str, Any]) -> list[Any]:
    """The attributes that its copy has otherwise. None of them, unless all are plain data: they may
    describe a handle or a hash that the copy has made for itself."""
    changed = [(n, part) for n, part in state_of(value) if made.get(n, made) is not part]
    changed = [(n, part) for n, part in changed if type(part) not in _LOCKS]
    if keeps_hash(type(value)) or not all(_is_plain(part) for _, part in changed):
        return []
    return [(n, part) for n, part in changed if n not in made or repr(made[n]) != repr(part)]


def _checked_recipe(value: Any) -> Any:
    """For a package's class that has no row, and its own way to be pickled. That is tried here, and
    what it loses goes beside it: public attributes, and plain data."""
    if not (own := state_of(value)) or isinstance(recipe := own_pickle(value), str):
        return NotImplemented
    state = recipe[2] if len(recipe) > 2 and type(recipe[2]) is dict else {}
    left_out = [(n, part) for n, part in own if state.get(n, state) is not part]
    public = [(n, v) for n, v in left_out if not str(n).startswith("_") and _can_pickle(v)]
    if len(recipe) > 5 or not (public or any(_is_plain(part) for _, part in left_out)):
        return NotImplemented
    try:
        made = dict(state_of(vars(copy)["_reconstruct"](value, None, *recipe)))
    except Exception:  # The cluster will say so.
        return NotImplemented
    lost = dict(_changed_data(value, made)) | {n: part for n, part in public if n not in made}
    return with_extras(own_pickle(value), [*lost.items()]) if lost else NotImplemented


def _as_it_is(_value: Any) -> Any:
    return NotImplemented


def _recipe_maker(kind: type, home: str) -> Callable[[Any], Any]:
    top = str(kind.__module__).partition(".")[0]
    is_library = top in sys.stdlib_module_names and top != "__main__"
    if top == "chunkwise" or issubclass(kind, type | enum.Enum | FunctionType):
        return _as_it_is
    if issubclass(kind, BaseException) and needs_recipe(kind):
        return own_recipe
    usual: Callable[[Any], Any] = _as_it_is
    if is_library or package_of(kind.__module__, home) or base_in_package(kind):
        if row_of(kind):
            usual = _as_it_is if kind.__name__ == "ndarray" else recipe_of
        elif not is_plain_class(kind) and not base_in_package(kind):
            usual = _checked_recipe
        if not is_library and isinstance(kind.__hash__, FunctionType):
            return lambda value: (mended_recipe if pickles_its_hash(value) else usual)(value)
        return usual
    if needs_recipe(kind) or extends_built_in(kind):
        usual = own_recipe
    elif needs_mending(kind, keeps_hash(kind)):
        usual = mended_recipe
    if not has_own_hooks(kind):
        return usual
    return functools.partial(same_recipe, whole_recipes(kind, usual, _can_pickle))


class Pickler(pickle.Pickler):
    """Of one value. `is_shared` hears of each changeable part, and says whether to leave it out."""

    def __init__(
        self, value: Any, home: str, is_shared: Callable[[Any], bool], arrays: SentArrays
    ) -> None:
        super().__init__(file := io.BytesIO(), protocol=5)
        self.packages: set[str] = set()
        self.left_out: list[Any] = []
        self.hashed: list[Any] = []  # The objects that may keep their hash.
        self._recipe_maker: Any = functools.cache(_recipe_maker)
        self._root, self._home, self._is_shared, self._arrays = value, home, is_shared, arrays
        self._met: dict[int, tuple[Any, Any]] = {}
        self._large: list[Any] = []  # Arrays of bytes. They follow the pickle, from last to first.
        try:
            self.dump(value)
        except (pickle.PicklingError, TypeError, AttributeError, ValueError) as error:
            name = type(value).__qualname__
            raise Refused(f"a {name} cannot be sent to the cluster: {error}") from error
        file.writelines(reversed(self._large))
        self.bytes = file.getvalue()

    def persistent_id(self, part: Any) -> Any:
        if type(part) in _ATOMS or type(part) is float and part == part:
            return None
        if id(part) not in self._met:
            self._met[id(part)] = self._in_place_of(part), part
        return self._met[id(part)][0]

    def _in_place_of(self, part: Any) -> Any:
        """As `unpickle` takes it. Pickle asks nothing else about a float or a set."""
        if id(part) in _OF_SUPPORT:
            return part.__name__
        if self._is_left_out(part):
            self.left_out.append(part)
            return len(self.left_out) - 1
        if type(part) in (set, frozenset) and (layout := unusual_layout(part)):
            return _Call(set_with_layout, type(part), list(part), *layout)
        return recipe_of_nan(part) if type(part) is float else None

    def _is_left_out(self, part: Any) -> bool:
        module = str(module_of(part) or "builtins")
        if package := package_of(module, self._home):
            self.packages.add(package)
        if type(part).__name__ == "ufunc":  # SciPy's are of NumPy's class.
            home = pickle.whichmodule(part, part.__name__)  # type: ignore[attr-defined]
            self.packages.add(package_of(home) or package)
        if isinstance(part, ModuleType) or name_in_numpy(part):
            return True
        if isinstance(part, type | FunctionType):
            return not package and module.partition(".")[0] not in sys.stdlib_module_names
        return part is not self._root and _has_identity(part, package) and self._is_shared(part)

    def reducer_override(self, part: Any) -> Any:
        if recipe := recipe_both_ways(part, self._arrays):
            return package_value, recipe
        if isinstance(part, FunctionType) and ".<locals>." in part.__code__.co_qualname:
            # As scikit-learn puts around the `transform` of the analyst's class.
            if "<locals>" in part.__qualname__ or not package_of(part.__module__, self._home):
                cells = [cell.cell_contents for cell in part.__closure__ or ()]
                names = "__name__ __qualname__ __module__ __defaults__ __kwdefaults__".split()
                members = {name: getattr(part, name) for name in names} | vars(part)
                place = module_of(part), part.__code__.co_qualname, part.__code__.co_firstlineno
                return closure, (*place, cells, members)
        if not package_of(module_of(part), self._home) and (recipe := _of_subclass(part)):
            return recipe
        numpy = sys.modules.get("numpy")
        if numpy and (recipe := self._of_numpy(numpy, part)) is not NotImplemented:
            return recipe
        recipe = self._recipe_maker(type(part), self._home)(part)
        if recipe is not NotImplemented and keeps_hash(type(part)):
            is_own = not package_of(module_of(part), self._home) and not row_of(type(part))
            self.hashed += [part] * (is_own or pickles_its_hash(part))
        return recipe

    def _recipe_of_copy(self, array: Any) -> Any:
        """A large one stays out of the pickle, so that the driver copies it only once."""
        if array.nbytes <= _SMALL_BASE_BYTES:
            return recipe_of_array(array)
        order, after = "F" if array.flags.fnc else "C", sum(map(len, self._large))
        self._large.append(array.ravel(order).view("u1"))
        place = object()
        self._met[id(place)] = (_Call(slice, -after - array.nbytes, -after or None), place)
        return (
            "array",
            array.dtype,
            array.shape,
            order,
            place,
            array.flags.writeable,
            *layout_of_array(array),
        )

    def _of_arrow(self, pyarrow: Any, part: Any) -> Any:
        """For what uses the memory of an array that is sent too."""
        if isinstance(part, pyarrow.Buffer):
            if (items := self._arrays.note_buffer(part, can_borrow=True)) is not None:
                return pyarrow.py_buffer, (items,)
        elif type(part) is getattr(sys.modules.get("pandas.arrays"), "ArrowExtensionArray", None):
            column = part.__arrow_array__()  # pandas would pickle a copy.
            buffers = (buffer for chunk in column.chunks for buffer in chunk.buffers())
            if any(self._of_arrow(pyarrow, buffer) for buffer in buffers):
                return package_value, ("arrow_column", column, part.dtype)
        return None

    def _of_numpy(self, numpy: Any, part: Any) -> Any:
        kind: Any = type(part)
        if kind is numpy.ndarray and part.itemsize:
            # Pickle's way lets an object refer back to its array, but keeps no layout.
            if not part.dtype.hasobject or layout_of_array(part) or not part.flags.writeable:
                return package_value, self._recipe_of_copy(part)
        if (pyarrow := sys.modules.get("pyarrow")) and (recipe := self._of_arrow(pyarrow, part)):
            return recipe
        if isinstance(part, numpy.ndarray) and kind is not numpy.ndarray:
            if kind.__reduce__ is numpy.ndarray.__reduce__:
                plain = plain_array(part, self._arrays)
                return (
                    numpy.ndarray.view,
                    (plain, kind),
                    getattr(part, "__dict__", None) or None,
                    None,
                    None,
                    with_members,
                )
            self._arrays.note_copy(part)
        return NotImplemented


def asked_for(packages: set[str], words: Iterable[str], pickles: list[bytes]) -> set[str]:
    """Those that they do not require, but use on request, as for `to_pandas`."""
    text = " ".join(words).replace("as_frame", "pandas")
    if "sklearn" in packages and (sklearn := sys.modules.get("sklearn")):
        text += f" {sklearn.get_config().get('transform_output')}"
        text += " pandas" * any(b"_sklearn_output_config" in p and b"pandas" in p for p in pickles)
    optional = ("numpy", "pandas", "scipy") if packages & {"networkx", "pyarrow", "sklearn"} else ()
    return {name for name in optional if name in text and imported_package(name)}


def settings(packages: list[str]) -> dict[str, Any]:
    """Those of the whole process, for `set_up_packages` in support/of_packages.py."""
    names = {each.partition(" ")[0] for each in packages}
    found: dict[str, Any] = {}
    if "numpy" in names and (numpy := sys.modules.get("numpy")):
        options = {name: v for name, v in numpy.get_printoptions().items() if v is not None}
        found["numpy"] = {
            "errors": numpy.geterr(),
            "handler": numpy.geterrcall() if {"call", "log"} & {*numpy.geterr().values()} else None,
            "printing": options,
            "buffer": numpy.getbufsize(),
        }
    if "numpy" in names and (masked := sys.modules.get("numpy.ma")):
        option = masked.masked_print_option
        if (shown := (option.display(), option.enabled())) != ("--", True):
            found["numpy.ma"] = shown
    if "numpy" in names and (polynomial := sys.modules.get("numpy.polynomial")):
        if not polynomial.Polynomial._use_unicode:
            found["numpy.polynomial"] = "ascii"
    if "xgboost" in names and (xgboost := sys.modules.get("xgboost")):
        found["xgboost"] = {"verbosity": xgboost.get_config()["verbosity"]}
    if "networkx" in names and (config := getattr(sys.modules.get("networkx"), "config", None)):
        found["networkx"] = {name: v for name, v in config.items() if type(v) is bool}
    if "scipy" in names and (special := sys.modules.get("scipy.special")):
        found["scipy.special"] = special.geterr()
    if "scipy" in names and (hierarchy := sys.modules.get("scipy.cluster.hierarchy")):
        members = vars(sys.modules.get(f"{hierarchy.__name__}._hierarchy_impl", hierarchy))
        palette = tuple(members.get("_link_line_colors", ()))
        if palette != tuple(members.get("_link_line_colors_default", ())):
            found[hierarchy.__name__] = palette
    if "scikit_learn" in names and (sklearn := sys.modules.get("sklearn")):
        found["sklearn"] = sklearn.get_config()
        found |= {
            name: {} for name in list(sys.modules) if name.startswith("sklearn.experimental.")
        }
    if "pandas" in names and (config := sys.modules.get("pandas._config.config")):
        found["pandas"] = {}
        for name, option in config._registered_options.items():
            group, key = config._get_root(name)
            # A notebook has another default than a terminal.
            differs = group[key] != option.defval or name == "display.max_columns"
            if differs and not name.startswith("plotting."):
                found["pandas"][name] = group[key]
        console = importlib.import_module("pandas.io.formats.console")
        found[console.__name__] = {
            "get_terminal_size": tuple(console.get_terminal_size()),
            "in_interactive_session": bool(console.in_interactive_session()),
            "in_ipython_frontend": bool(console.in_ipython_frontend()),
        }
    return found
