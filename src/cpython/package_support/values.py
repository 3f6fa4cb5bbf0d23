"""The values of packages that may go to pieces, and come back from them."""

import copy
import enum
import functools
import io
import itertools
import pickle
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator
from decimal import Decimal
from typing import Any

from .listed_calls import np

ROWS: Any = sys.modules.get("_rows")  # The table of types that may cross (cpython/rows.h).
# Pieces may run their code. Their models draw no random numbers and keep no notes as they score.
OF_SKLEARN = """_loss calibration cluster compose covariance decomposition._pca
    decomposition._truncated_svd discriminant_analysis dummy ensemble feature_extraction
    feature_selection impute._base impute._knn
    isotonic linear_model metrics mixture model_selection multiclass multioutput
    naive_bayes neighbors neural_network._multilayer_perceptron
    neural_network._stochastic_optimizers pipeline preprocessing svm tree utils"""
OTHER_HOMES = """_rows builtins collections copyreg datetime decimal functools zoneinfo _loss
    lightgbm numpy pandas pyarrow pytz re scipy.sparse scipy.spatial scipy.special scipy.stats
    xgboost"""
HOMES = (*(f"sklearn.{n}." for n in OF_SKLEARN.split()), *(f"{n}." for n in OTHER_HOMES.split()))
PLAIN = {bool, bytes, float, int, str, type(None)}
FIXED = "Interval NAType NaTType Period Timedelta Timestamp".split()
NUMBERS_WITH_NAN = float, complex, Decimal, np.inexact if np else float
# The arrays, frames and indexes that the driver has too, or has been given already. By address.
TAKEN: Any = weakref.WeakValueDictionary()


def is_frame(value: Any) -> bool:
    pandas = sys.modules.get("pandas")
    return pandas is not None and type(value) in (pandas.DataFrame, pandas.Series)


def is_frame_or_index(value: Any) -> bool:
    return is_frame(value) or isinstance(value, getattr(sys.modules.get("pandas"), "Index", ()))


def is_fixed(value: Any) -> bool:
    """Whether it is a number, a text, a time or the like, which nothing can change."""
    kind = type(value)
    if kind in PLAIN or kind.__module__ in ("datetime", "decimal", "fractions", "zoneinfo"):
        return True
    if kind.__module__.startswith("numpy"):
        return isinstance(value, (np.generic, np.dtype)) and not isinstance(value, np.void)
    return kind in (range, slice, type) or kind.__name__ in FIXED and "pandas" in kind.__module__


def any_changeable(values: Iterable[Any]) -> bool:
    """Whether one is, or has as an item, a list or the like. The analysis expects none there."""
    for value in values:
        kind = type(value)
        if isinstance(value, tuple):
            items: Any = value
        elif is_frame(value):
            items = [block.values for block in value._mgr.blocks]
        elif kind.__name__ == "Index":
            items = [value.to_numpy()]
        elif isinstance(value, np.ndarray):
            items = value.ravel().tolist() if value.dtype.hasobject else ()
            kinds = set(map(type, items))
            if any(each.__hash__ in (None, frozenset.__hash__) for each in kinds):  # For its order.
                return True
            if kinds <= PLAIN:
                continue
        elif kind.__module__.startswith(("pandas", "scipy")):
            continue
        elif kind.__hash__ is None or isinstance(value, Iterator):
            return True
        else:
            continue
        if any_changeable(items):
            return True
    return False


def copies_on_write() -> bool:
    """No loop splits once the option for it has been changed."""
    return bool(sys.modules["pandas"].__version__ >= "3")


def arrays_of(column: Any) -> list[Any]:
    """A block's or an index's array, and those inside it."""
    names = "_ndarray", "_data", "_mask", "_left", "_right", "_sparse_values"
    inner = [getattr(column, name, None) for name in names]
    return [column, *{id(each): each for each in inner if type(each) is np.ndarray}.values()]


def columns_in(value: Any) -> list[Any]:
    """What a change to an array or a frame writes to."""
    if type(value) is np.ndarray:
        return [value]
    return [each for block in value._mgr.blocks for each in arrays_of(block.values)]


def labels_in(index: Any) -> list[Any]:
    if type(index).__name__ == "MultiIndex":
        return [each for level in index.levels for each in labels_in(level)]
    return [] if type(index).__name__ == "RangeIndex" else arrays_of(index._data)


def overlap(a: Any, b: Any) -> bool:
    return a is b or type(a) is type(b) is np.ndarray and np.may_share_memory(a, b)


def with_own_columns(frame: Any) -> Any:
    made = frame.copy()
    made._mgr = frame._mgr.apply(
        lambda items: copy.copy(items) if type(items) is np.ndarray else items.copy()
    )
    return made


def root_of(array: Any) -> Any:
    while isinstance(array.base, np.ndarray):
        array = array.base
    return array


def view_recipe(array: Any) -> Any:
    """A strided array keeps its strides, on which the bits of a product depend. Else None."""
    if array.flags.forc:
        is_open = array.ndim > 1 and 1 in array.shape  # Such an axis may have any stride.
        if is_open and array.size and array.flags.writeable and array.dtype.kind != "T":
            if (items := array.copy("A")).strides != array.strides:
                return np.ndarray, (array.shape, array.dtype, items, 0, array.strides)
        return None
    root = root_of(array)
    is_near = root.flags.forc and root.nbytes <= max(16 * array.nbytes, 1 << 20)
    if not is_near or root.dtype.kind not in "biufc" or not array.flags.writeable:
        raise pickle.PicklingError("strided array")
    offset = array.ctypes.data - root.ctypes.data
    return np.ndarray, (array.shape, array.dtype, root, offset, array.strides)


def refuse_impure_model(model: Any) -> None:
    options = vars(model)
    draws = options.get("strategy") in ("stratified", "uniform") and "dummy" in model.__module__
    if draws or options.get("copy") is False:
        raise pickle.PicklingError(type(model).__name__)


def refuse_changeable_items(array: Any) -> None:
    if array.dtype.hasobject and any_changeable([array]):
        raise pickle.PicklingError("array of changeable objects")


def refuse_duplicates(matrix: Any) -> None:
    """Reading it would sort its entries and add up its duplicates, in place."""
    if not getattr(matrix, "has_canonical_format", True):
        raise pickle.PicklingError("sparse matrix before sum_duplicates")


def refuse_uncached(zone: Any) -> None:
    """Zones go by identity, and only the cache's own is one object wherever it is asked for."""
    if zone.key is None or type(zone)(zone.key) is not zone:
        raise pickle.PicklingError("uncached time zone")


@functools.cache
def require_home(module: str | None, name: str) -> None:
    if not f"{module or 'builtins'}.".startswith(HOMES):
        raise pickle.PicklingError(name)


def refuse_foreign_code(code: Any) -> None:
    require_home(code.__module__, code.__name__)
    if type(getattr(code, "__self__", None)).__module__.startswith("numpy.random"):
        raise pickle.PicklingError(code.__name__)


@functools.cache
def way_of(kind: type) -> tuple[Callable[[Any], None] | None, Any]:
    """What else keeps an object of the class out of pieces, and its row. One without a row goes
    by its name, or as its attributes."""
    if issubclass(kind, type) or "function" in kind.__name__:  # Cython's too.
        return refuse_foreign_code, None
    require_home(home := kind.__module__, kind.__name__)
    if kind is object:  # It is nothing but its identity.
        raise pickle.PicklingError("bare object")
    row = ROWS.row_of(kind)
    if row is None and not issubclass(kind, enum.Enum) and not ROWS.is_plain_class(kind):
        raise pickle.PicklingError(kind.__name__)
    if home.startswith("sklearn.") and hasattr(kind, "fit"):
        return refuse_impure_model, row
    if home.startswith("scipy.sparse"):
        return refuse_duplicates, row
    if home.startswith("zoneinfo"):
        return refuse_uncached, row
    return refuse_changeable_items if np and issubclass(kind, np.ndarray) else None, row


class Pickler(pickle.Pickler):
    """It takes a value apart as its row says, unless that holds more than the row names."""

    def reducer_override(self, part: Any) -> Any:
        check, row = way_of(type(part))
        if check:
            check(part)
        if row is None:
            return NotImplemented
        if row.extras and (extras := row.extras(part)):
            raise pickle.PicklingError(f"{type(part).__name__} with the attribute {extras[0][0]}")
        layout = self.layout_recipe(part) if np and type(part) is np.ndarray else None
        return layout or (row.take(part) if row.take else NotImplemented)

    layout_recipe = staticmethod(view_recipe)


class Keeper(Pickler):
    """For what a piece has made. A copy will do if nothing else that lasts shares its memory."""

    def __init__(self, file: Any) -> None:
        super().__init__(file, 4)
        self.taken: dict[int, Any] = {}

    def persistent_id(self, part: Any) -> int | None:
        """A container finds a NaN only as the same object, and this may be a copy already."""
        if part is np.nan:
            return 0
        if isinstance(part, np.ndarray) and part.dtype == object:
            nans = [
                each for each in part.flat if isinstance(each, NUMBERS_WITH_NAN) and each != each
            ]
            if any(each is not np.nan for each in nans):
                raise pickle.PicklingError("NaN among objects")
        return None

    def reducer_override(self, part: Any) -> Any:
        if type(part) is np.ndarray:
            root = root_of(part)
            if not part.flags.writeable or not isinstance(root.base, (bytes, type(None))):
                raise pickle.PicklingError("borrowed array")
            self.taken[id(root)] = root
        elif is_frame_or_index(part):
            self.taken[id(part)] = part
        return super().reducer_override(part)


def pickled(value: Any) -> bytes:
    Pickler(file := io.BytesIO(), 5).dump(value)
    return file.getvalue()


def pickled_to_keep(value: Any) -> bytes:
    is_statistic = isinstance(value, tuple) and type(value).__module__.startswith("scipy.stats")
    if type(value) is not np.ndarray and not is_frame(value) and not is_statistic:
        raise pickle.PicklingError("made in the loop")
    keeper = Keeper(file := io.BytesIO())
    keeper.dump(value)
    if any(address in TAKEN for address in keeper.taken):
        raise pickle.PicklingError("kept twice")
    TAKEN.update(keeper.taken)
    if not is_frame(value) or not has_shared_columns(value):
        return file.getvalue()
    arrays = [each for each in columns_in(value) if type(each) is np.ndarray]
    if not copies_on_write() or not all(each.flags.forc for each in arrays):
        raise pickle.PicklingError("columns that share their memory")
    Keeper(file := io.BytesIO()).dump(with_own_columns(value))
    return file.getvalue()


def has_shared_columns(frame: Any) -> bool:
    """A pickle has neither that sharing, nor pandas' record of it."""
    columns = columns_in(frame)
    labels = [each for axis in frame.axes for each in labels_in(axis)]
    pairs = *itertools.combinations(columns, 2), *itertools.product(columns, labels)
    return any(itertools.starmap(overlap, pairs))


def unpickle(pickled: bytes) -> Any:
    reader = pickle.Unpickler(io.BytesIO(pickled))
    value = reader.load()
    for part in reader.memo.copy().values():
        if is_frame_or_index(part) or isinstance(part, np.ndarray):
            whole = root_of(part) if isinstance(part, np.ndarray) else part
            TAKEN[id(whole)] = whole
    return value


class KeptReader(pickle.Unpickler):
    def persistent_load(self, _: int) -> Any:
        return np.nan


def unpickle_kept(pickled: bytes) -> Any:
    return KeptReader(io.BytesIO(pickled)).load()


unpickle_fixed = pickle.loads
