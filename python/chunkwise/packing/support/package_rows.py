"""The rows of NumPy, pandas, Arrow, SciPy and the model libraries, in the table of rows.py.

They are for one value by itself. What it shares with others is for each border to look after.
"""

import operator
import sys
from collections.abc import Callable
from typing import Any

from .members import own_members, set_state, state_of
from .of_packages import seeded_as
from .package_makers import package_value
from .package_memory import SentArrays
from .package_parts import recipe_both_ways, recipe_of_array
from .rows import EVERY, PICKLING_HOOKS, NoRow, add_family, add_rows


def _kinds_of(module: str, names: str) -> Callable[[type], bool]:
    """The test for those classes, and for the subclasses that the same package has made."""

    def is_member(kind: type) -> bool:
        if str(kind.__module__).lstrip("_").split(".")[0] not in (module.split(".")[0], "loss"):
            return False
        members = getattr(sys.modules.get(module), "__dict__", {})
        return any(members.get(name) in kind.__mro__ for name in names.split())

    return is_member


def _all_but_notes(named: str) -> Callable[[Any], list[Any]]:
    """pandas also keeps accessors and the results of properties among an object's attributes."""
    names = frozenset(named.split())

    def extras(value: Any) -> list[Any]:
        others = [entry for entry in state_of(value) if entry[0] not in names]
        return [
            (name, part)
            for name, part in others
            if name in own_members(value) and type(part) is not getattr(type(value), name, None)
        ]

    return extras


def _take_by_maker(value: Any) -> Any:
    """Only where its own pickle would lose something."""
    recipe = recipe_both_ways(value, SentArrays(lambda *_: None, {}))
    return (package_value, recipe) if recipe else NotImplemented


def bare_object(kind: Any, *items: Any) -> Any:
    return tuple.__new__(kind, items) if issubclass(kind, tuple) else object.__new__(kind)


def _take_attributes(value: Any) -> Any:
    items = value if isinstance(value, tuple) else ()
    return bare_object, (type(value), *items), state_of(value), None, None, set_state


def _take_array(array: Any) -> Any:
    dtype, flags = array.dtype, array.flags
    if not dtype.itemsize:
        raise NoRow("an array of items without a size")
    is_native = dtype.isnative if dtype.names is None else dtype == dtype.newbyteorder("=")
    if is_native and flags.forc and flags.aligned and flags.writeable:
        return NotImplemented
    return package_value, recipe_of_array(array)


def _take_dtype(dtype: Any) -> Any:
    if dtype.isbuiltin == 1:  # NumPy has one object for it, and pickle would make another.
        return sys.modules["numpy"].dtype, (dtype.char,)
    if dtype.kind in "Mm" and dtype.metadata is None:  # NumPy 1 would give it some.
        return sys.modules["numpy"].dtype, (dtype.str,)
    return _take_by_maker(dtype) if dtype.char in "qQ" else NotImplemented


def _take_bits(bits: Any) -> Any:
    seeds = bits._seed_seq
    return NotImplemented if seeds is None else (seeded_as, (type(bits), seeds, bits.state))


def with_fold(moment: Any, fold: int) -> Any:
    return moment.replace(fold=fold)


def _take_timestamp(moment: Any) -> Any:
    """Its own recipe has only the instant and the zone."""
    recipe = moment.__reduce__()
    if moment.tzinfo is None and not moment.fold:
        return recipe
    plain = recipe[0](*recipe[1])
    if (plain.day, plain.hour, plain.minute) == (moment.day, moment.hour, moment.minute):
        if plain.fold == moment.fold:
            return recipe
        if with_fold(plain, moment.fold).asm8 == moment.asm8:
            return with_fold, (plain, moment.fold)
    raise NoRow("a Timestamp of a time that its zone skips")


def _take_offset(offset: Any) -> Any:
    return NotImplemented if getattr(offset, "calendar", None) is None else _take_by_maker(offset)


def _take_arrow_column(column: Any) -> Any:
    """Its own recipe joins the chunks, on which the bits of a sum depend."""
    return _take_attributes(column) if column.__arrow_array__().num_chunks > 1 else NotImplemented


def _take_arrow_scalar(scalar: Any) -> Any:
    """Its own recipe goes through Python's types, which hold no nanoseconds, for example."""
    return operator.getitem, (sys.modules["pyarrow"].repeat(scalar, 1), 0)


def _take_booster(booster: Any) -> Any:
    """Its own recipe is the model's text, which has gains of six digits and no training data."""
    if getattr(booster, "train_set", None) is not None:
        raise NoRow("a Booster that is still in training; pass it through pickle first")
    return NotImplemented


def _is_estimator(kind: type) -> bool:
    """One that leaves its pickling to `BaseEstimator`, which keeps every attribute."""
    base = getattr(sys.modules.get("sklearn.base"), "BaseEstimator", None)
    return [each for each in kind.__mro__[:-1] if PICKLING_HOOKS & vars(each).keys()] == [base]


def _is_statistic(kind: type) -> bool:
    return issubclass(kind, tuple) and str(kind.__module__).startswith("scipy.stats.")


add_rows("numpy", "ndarray", _take_array)
add_rows("numpy", "matrix recarray", _take_by_maker, EVERY)
add_rows("numpy", "busdaycalendar bytes_ record str_ void", _take_by_maker)
add_rows("numpy", "ufunc _ArrayFunctionDispatcher", named=EVERY)  # They are found by their names.
add_family(_kinds_of("numpy", "bool_ datetime64 number"))
add_family(_kinds_of("numpy", "dtype"), _take_dtype)
add_rows("numpy.ma", "MaskedArray", _take_by_maker, EVERY)
add_rows("numpy.ma.core", "MaskedConstant", named=EVERY)
add_family(_kinds_of("numpy.polynomial._polybase", "ABCPolyBase"), named=EVERY)
add_rows("numpy.random", "Generator", lambda each: (type(each), (each.bit_generator,)))
add_rows("numpy.random", "MT19937 PCG64 PCG64DXSM Philox SFC64", _take_bits)
add_rows("numpy.random", "RandomState SeedSequence")

add_rows("pandas", "DataFrame Series", named=_all_but_notes("_attrs _flags _mgr _name"))
add_family(
    _kinds_of("pandas", "Index"),
    named=_all_but_notes(
        """_cache _codes _data _id _index_data _levels _name _names _no_setting_name _range
        _references sortorder"""
    ),
)
add_rows("pandas.core.indexes.frozen", "FrozenList")
add_rows(
    "pandas.core.internals.managers",
    "BlockManager SingleBlockManager",
    named="_blklocs _blknos _cache _is_consolidated _known_consolidated axes blocks parent refs",
)
add_family(_kinds_of("pandas.core.internals.blocks", "Block"), named="_cache")
add_rows("pandas._libs.internals", "BlockPlacement")
add_rows("pandas._libs.sparse", "BlockIndex IntIndex")
add_family(_kinds_of("pandas.core.indexing", "NDFrameIndexerBase"), named=EVERY)
add_rows(
    "pandas.arrays",
    """ArrowStringArray Categorical DatetimeArray IntervalArray NumpyExtensionArray PandasArray
    PeriodArray SparseArray StringArray TimedeltaArray""",
    named=EVERY,
)
add_rows("pandas.core.arrays.string_arrow", "ArrowStringArrayNumpySemantics", named=EVERY)
add_rows("pandas.arrays", "ArrowExtensionArray", _take_arrow_column, EVERY)
add_rows(
    "pandas",
    "CategoricalDtype DatetimeTZDtype IntervalDtype PeriodDtype StringDtype",
    named=_all_but_notes(
        """_cache _categories _closed _dtype_code _freq _na_value _ordered _storage _subtype _tz
        _unit storage"""
    ),
)
add_rows("pandas", "Timestamp", _take_timestamp, "_cache")
add_rows("pandas", "Interval Period Timedelta", named="_cache")
add_rows("pandas._libs.missing", "NAType", named=EVERY)
add_rows("pandas._libs.tslibs.nattype", "NaTType", named=EVERY)
add_family(_kinds_of("pandas._libs.tslibs.offsets", "BaseOffset"), _take_offset, EVERY)
add_family(_kinds_of("pytz", "BaseTzInfo _FixedOffset"), named=EVERY)  # It keeps one of each.
add_family(_kinds_of("pyarrow", "Scalar"), _take_arrow_scalar)
add_family(
    _kinds_of("pyarrow", "Array Buffer ChunkedArray DataType Field RecordBatch Schema Table")
)

add_rows("scipy.sparse", "coo_matrix dok_array dok_matrix", named=EVERY)
add_rows("scipy.spatial", "KDTree cKDTree", named="_tree")
add_rows("scipy.spatial.transform", "Rotation", named="_backend _quat _single _xp")
add_family(_kinds_of("scipy.stats", "rv_continuous rv_discrete"), named=EVERY)
add_family(_is_statistic, _take_attributes, EVERY)

add_family(_is_estimator, named=EVERY)
add_rows("sklearn.isotonic", "IsotonicRegression", named=EVERY)
add_rows("sklearn.ensemble._hist_gradient_boosting.predictor", "TreePredictor", named=EVERY)
add_rows("sklearn.neighbors", "BallTree KDTree")
add_rows("sklearn.tree._tree", "Tree")
add_rows("sklearn.utils", "Bunch", named=EVERY)
add_family(_kinds_of("sklearn._loss._loss", "CyHalfMultinomialLoss CyLossFunction"))
add_family(_kinds_of("sklearn.metrics", "DistanceMetric"))
add_rows("lightgbm", "Booster", _take_booster, named=EVERY)
add_rows("xgboost", "Booster", named=EVERY)
