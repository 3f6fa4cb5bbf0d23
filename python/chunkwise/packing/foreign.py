"""Values of NumPy and pandas, which the cluster lacks, as the plain ones that act the same."""

import ast
import datetime
import enum
import inspect
import sys
from collections.abc import Collection, Mapping
from typing import Any

from ..columns import plain
from ..errors import Refused
from .sources import find_function

_READERS = "len", "zip", "enumerate"
_NANOSECONDS = {"ns": 1, "us": 10**3, "ms": 10**6, "s": 10**9}


def is_foreign(value: Any, module: str, name: str) -> bool:
    return type(value) is getattr(sys.modules.get(module), name, None)


def is_numpy_number(value: Any) -> bool:
    return is_foreign(value, "numpy", "float64") or kind_of(value) in (Kind.INT, Kind.SHORT_INT)


def _fixed_zone(zone: datetime.tzinfo, offset: datetime.timedelta) -> datetime.tzinfo:
    """The cluster lacks pytz and dateutil, whose zones may have no name."""
    if is_foreign(zone, "zoneinfo", "ZoneInfo") or type(zone) is datetime.timezone:
        return zone
    name = zone.tzname(None) or ""
    return datetime.UTC if name == "UTC" and not offset else datetime.timezone(offset, name)


def plain_value(value: Any) -> Any:
    """`value` itself, unless it is such a number or time."""
    if is_foreign(value, "pandas", "Timedelta") and not value.nanoseconds:
        return value.to_pytimedelta()
    # In a zone with summer time, pandas adds hours otherwise than datetime does.
    if is_foreign(value, "pandas", "Timestamp") and not value.nanosecond:
        if value.tzinfo is None:
            return value.to_pydatetime()
        if (offset := value.tzinfo.utcoffset(None)) is not None:
            return value.to_pydatetime().replace(tzinfo=_fixed_zone(value.tzinfo, offset))
    return plain(value)


class Kind(enum.Enum):
    FLOAT = "a NumPy float"
    SHORT_FLOAT = "a NumPy float of other than 64 bits"
    INT = "a NumPy integer"
    SHORT_INT = "a NumPy integer that is short or unsigned"
    BOOL = "a NumPy bool"
    TEXT = "a NumPy string"
    TIME = "a pandas Timestamp"
    SPAN = "a pandas Timedelta"


def kind_of(value: Any) -> Kind | None:
    if plain_value(value) is value:
        return None
    if not hasattr(value, "dtype"):
        return Kind.SPAN if is_foreign(value, "pandas", "Timedelta") else Kind.TIME
    usual = {"float64": Kind.FLOAT, "int64": Kind.INT, "bool": Kind.BOOL}.get(value.dtype.name)
    return usual or {"f": Kind.SHORT_FLOAT, "U": Kind.TEXT}.get(value.dtype.kind, Kind.SHORT_INT)


def common_kind(values: Collection[Any]) -> Kind | None:
    """If they are all NumPy's, and of one type."""
    first = next(iter(values), None)
    is_scalar = plain(first) is not first
    return kind_of(first) if is_scalar and len(set(map(type, values))) == 1 else None


def times_equal_dates() -> bool:
    """Before pandas 2, a Timestamp is compared with a date by its day."""
    return "pandas" in sys.modules and sys.modules["pandas"].__version__.startswith("1.")


def short_range(samples: Mapping[Kind, list[Any]]) -> tuple[int, int]:
    """What each type of short integer among them can hold. Nothing, if one is a uint64, which
    gives a float with other integers."""
    kinds = {type(each) for each in samples.get(Kind.SHORT_INT, ())}
    limits = list(map(sys.modules["numpy"].iinfo, kinds))
    if not limits or any(each.max >= 2**63 for each in limits):
        return 0, -1
    return max(each.min for each in limits), min(each.max for each in limits)


def time_units(samples: Mapping[Kind, list[Any]]) -> tuple[int, ...]:
    """Those that a span may have in the job, in nanoseconds. A plain time brings microseconds."""
    times = *samples.get(Kind.TIME, ()), *samples.get(Kind.SPAN, ())
    units = {_NANOSECONDS[getattr(each, "unit", "ns")] for each in times}
    return tuple(sorted(units | {min(each, 1000) for each in units}))


def libraries(
    samples: Mapping[Kind, list[Any]]
) -> tuple[dict[str, tuple[str, ...]], tuple[int, ...], int, bool, tuple[int, int]]:
    """The arguments of `describe_libraries` in support/stand_ins.py."""
    numpy, pandas = sys.modules["numpy"], sys.modules.get("pandas")
    usual = {Kind.FLOAT: numpy.float64(1), Kind.INT: numpy.int64(1), Kind.BOOL: numpy.True_}
    if pandas and samples.keys() & {Kind.TIME, Kind.SPAN}:
        usual |= {Kind.TIME: pandas.Timestamp(0), Kind.SPAN: pandas.Timedelta(0)}
    kinds: dict[str, tuple[str, ...]] = {}
    for kind, value in ({k: values[0] for k, values in samples.items()} | usual).items():
        text = repr(value).replace(repr(plain(value)), "{!r}")
        if kind in (Kind.TIME, Kind.SPAN) or len(set(map(type, samples.get(kind, ())))) > 1:
            text = ""
        names = " ".join(name for name in dir(value) if not name.startswith("_"))
        kinds[kind.name] = type(value).__name__, kind.value, text, names
    major = int(numpy.__version__.partition(".")[0])
    return kinds, time_units(samples), major, times_equal_dates(), short_range(samples)


def _acts_as_list(use: ast.AST, parents: Mapping[ast.AST, ast.AST], dimensions: int) -> bool:
    parent = parents[use]
    if isinstance(parent, ast.Subscript) and parent.value is use:
        is_item = isinstance(parent.ctx, ast.Load)
        is_item &= not isinstance(parent.slice, ast.Slice | ast.Tuple)
        return is_item and (dimensions == 1 or _acts_as_list(parent, parents, dimensions - 1))
    if isinstance(parent, ast.Call) and use in parent.args:
        name = ast.unparse(parent.func)
        return name == "len" or (dimensions == 1 and name in _READERS)
    if isinstance(parent, ast.Compare) and parent.comparators == [use]:
        is_sought = isinstance(parent.ops[0], ast.In | ast.NotIn)
        return dimensions == 1 and is_sought and not isinstance(parent.left, ast.Tuple | ast.List)
    return dimensions == 1 and getattr(parent, "iter", None) is use


def _as_list(array: Any) -> list[Any]:
    return list(array if array.ndim == 1 else map(_as_list, array))


class WithArrays(dict[str, Any]):
    """A job's parameters, of which some were arrays and are now lists."""

    arrays: frozenset[str]


def with_plain_arrays(function: Any, params: Mapping[str, Any]) -> Mapping[str, Any]:
    """An array becomes a list if the job only reads its items."""
    arrays = {
        name: value for name, value in params.items() if is_foreign(value, "numpy", "ndarray")
    }
    if not arrays or not inspect.isfunction(function):
        return params
    tree = find_function(function).node
    parents = {child: node for node in ast.walk(tree) for child in ast.iter_child_nodes(node)}
    for name, array in arrays.items():
        uses = [node for node in parents if isinstance(node, ast.Name) and node.id == name]
        is_simple = array.ndim > 0 and (array.dtype.kind in "biuUO" or array.dtype == "float64")
        if not (is_simple and uses and all(_acts_as_list(u, parents, array.ndim) for u in uses)):
            raise Refused(
                f"parameter '{name}' is a NumPy array of {array.dtype}, which might not act as a "
                f"list does here, and the cluster has no NumPy; pass {name}.tolist()"
            )
    plain = WithArrays({**params, **{name: _as_list(array) for name, array in arrays.items()}})
    plain.arrays = frozenset(arrays)
    return plain
