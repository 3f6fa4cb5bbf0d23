"""Takes the values of packages apart, for package_makers.py to put together.

A recipe is a maker's name and its arguments. For a result, the driver follows each recipe itself
and compares what it gets with the original, so that whatever a recipe leaves out gives a refusal.
"""

import math
import struct
import sys
import types
import warnings
import weakref
from collections.abc import Iterator
from typing import Any

from .members import NOTES, own_members, state_of
from .package_makers import LOSSES, LOSSES_IN_C, OF_GRAPH_VIEWS, NotMade, package_value
from .package_memory import (
    Detached,
    SentArrays,
    SmallBases,
    copy_with_layout,
    layout_of_array,
    root_of_array,
)
from .rows import extras_of

_BYTES_OF_BASES = 16 << 20
# These are all of a value's bytes or parts, and making the last two would change the originals.
_WHOLE = {
    "array",
    "calendar",
    "graph_filter",
    "graph_part",
    "masked_item",
    "missing",
    "refusal",
    "scalar",
    "text",
    "view",
    "blocks",
    "sharers",
}


class Recipe:
    """Stands for a value that pickle would not ask about."""

    def __init__(self, *parts: Any) -> None:
        self.parts = parts


def recipe_of_nan(nan: float) -> Recipe:
    """A container finds a NaN only as the same object, and pickle copies each that it meets."""
    is_numpys = nan is getattr(sys.modules.get("numpy"), "nan", None)
    name = "numpy" if is_numpys else "math" if nan is math.nan else struct.pack("d", nan)
    return Recipe("nan", name)


def _without_mapping(members: dict[str, Any]) -> dict[str, Any]:
    """A file's mapping stays behind, and True says that there was one. A masked array has its
    data's members three times."""
    if "_mmap" not in members:
        return dict(members)
    copies = members.keys() & {"_optinfo", "_basedict"}
    mapping = {"_mmap": members["_mmap"] is not None or None}
    return members | {name: _without_mapping(members[name]) for name in copies} | mapping


def recipe_both_ways(value: Any, arrays: SentArrays) -> Any:
    """For those whose own pickles lose something, such as what they share. Else None."""
    numpy, pandas, kind = (
        sys.modules.get("numpy"),
        sys.modules.get("pandas"),
        type(value),
    )
    if kind is Recipe:
        return value.parts
    if numpy is None:
        return None
    if isinstance(value, numpy.ndarray):
        arrays.note_mapping(value)
    if kind is numpy.ndarray:
        return arrays.as_view(value)
    if kind in (numpy.matrix, numpy.memmap, numpy.recarray, numpy.ma.MaskedArray):
        members = _without_mapping(vars(value))
        inner = members.pop("_baseclass", numpy.ndarray)
        return (
            "array_as",
            kind.__name__,
            plain_array(value, arrays).view(inner),
            members,
            kind is numpy.memmap and members["_mmap"] and value.base is value._mmap,
        )
    if isinstance(value, numpy.void) and value.dtype.names:  # It is a view of its array.
        return "row", numpy.asarray(value)
    if kind in (numpy.str_, numpy.bytes_) and value.endswith("\0" if kind is numpy.str_ else b"\0"):
        return _of_numpy(numpy, value)
    # Pickle gives the types of `int64` and `uint64` for these.
    if isinstance(value, numpy.dtype) and value.char in "qQ" and value.names is None:
        return _of_numpy(numpy, value)
    if kind is numpy.busdaycalendar:
        return "calendar", value.weekmask, value.holidays
    is_of_pandas = pandas and str(kind.__module__).partition(".")[0] == "pandas"
    recipe = _of_frames(pandas, value) if is_of_pandas else None
    if recipe and recipe[0].endswith("index") and (added := _added_members(value)):
        return "with_members", added, *recipe
    return recipe


def _added_members(value: Any) -> dict[str, Any]:
    members = own_members(value).items()
    public = {name: v for name, v in members if name[0] != "_" and not hasattr(type(value), name)}
    is_index = isinstance(value, getattr(sys.modules.get("pandas"), "Index", ()))
    return public | dict(extras_of(value) if is_index else ())


def plain_array(array: Any, arrays: SentArrays) -> Any:
    """What an array of a subclass is to be a view of."""
    plain = sys.modules["numpy"].asarray(array)
    if root_of_array(array) is not array:
        return plain
    arrays.note_copy(array)
    layout = layout_of_array(array)
    plain = copy_with_layout(plain, *layout) if layout else plain.copy("K")
    plain.setflags(write=array.flags.writeable)
    return plain


def _of_frames(pandas: Any, value: Any) -> Any:
    kind = type(value)
    if kind in (pandas.DataFrame, pandas.Series):
        usual = "_attrs", "_flags", "_mgr", "_name"
        own = {
            n: v for n, v in own_members(value).items() if n not in usual and not hasattr(kind, n)
        }
        name = value.name if kind is pandas.Series else None
        return (
            "frame",
            value._mgr,
            name,
            value.attrs,
            value.flags.allows_duplicate_labels,
            own,
        )
    if kind.__name__ in ("BlockManager", "SingleBlockManager"):
        blocks = []
        for block in value.blocks:
            places = block.mgr_locs.as_array.tolist() if value.ndim == 2 else [0]
            is_shared = hasattr(block, "refs") and block.refs.has_reference()
            blocks.append((block.values, places, block.refs if is_shared else None))
        return "blocks", list(value.axes), *blocks
    if kind is pandas.RangeIndex:
        return "range_index", value.start, value.stop, value.step, value.name
    if kind is pandas.MultiIndex:
        return (
            "multi_index",
            [*value._levels],
            [*value.codes],
            value.sortorder,
            [*value.names],
        )
    if isinstance(value, pandas.Index):
        return "index", value._data, value.name
    if kind.__name__ == "BlockValuesRefs":
        return "sharers", sum(each() is not None for each in value.referenced_blocks)
    if isinstance(value, pandas.offsets.BaseOffset) and hasattr(pandas.offsets, kind.__name__):
        return "offset", kind.__name__, value.n, value.normalize, value.kwds
    return None


class _Result:
    """The one that is being pickled."""

    arrays: SentArrays | None = None
    refused = ""
    graphs: dict[int, Any] = {}  # By id, those that were met.
    followed: set[int] = set()  # The ids of the views whose graphs are in the result too.


def _picklings(small: SmallBases) -> Iterator[None]:
    bases: dict[int, Any] = {}
    lenders: dict[int, Any] = {}
    for is_last in False, False, True:

        def base_for(array: Any, root: Any) -> Any:
            is_whole = is_last or small.takes(array, root)
            return root if is_whole else bases.get(id(root))

        _Result.arrays = SentArrays(base_for, lenders)
        yield
        missing, followed = _Result.arrays.missing_bases(), _views_to_follow()
        if not missing and followed <= _Result.followed:
            return
        _Result.followed |= followed
        bases = missing | bases


def picklings_of_result() -> Iterator[None]:
    """The driver pickles the result at each step, and sends the last. Views of large arrays go as
    copies until some are found to overlap, and views of graphs until their graphs are met.
    """
    try:
        try:
            yield from _picklings(SmallBases(_BYTES_OF_BASES))
        except Detached:  # Their bases may overlap where the views do not.
            yield from _picklings(SmallBases(0))
    except Detached as pair:
        _Result.refused = str(pair)
        yield
    finally:
        _Result.arrays, _Result.refused = None, ""
        _Result.graphs, _Result.followed = {}, set()


def _views_to_follow() -> set[int]:
    found: set[int] = set()
    for graph in _Result.graphs.values():
        views = [id(graph)]
        while (graph := vars(graph).get("_graph")) is not None:
            found.update(views if id(graph) in _Result.graphs else ())
            views.append(id(graph))
    return found


def package_recipe(value: Any) -> Any:
    """For a part of a result. None if pickle is to go on as usual."""
    if _Result.refused and type(value).__name__ == "ndarray":
        return package_value, ("refusal", _Result.refused)
    found = recipe_both_ways(value, _Result.arrays or SentArrays(lambda *_: None, {}))
    package = str((value if type(value) is type else type(value)).__module__).partition(".")[0]
    if isinstance(value, types.FunctionType) and value.__module__ in OF_GRAPH_VIEWS:
        cells = [cell.cell_contents for cell in value.__closure__ or ()]
        place = (
            value.__module__,
            value.__code__.co_qualname,
            value.__code__.co_firstlineno,
        )
        found = "graph_filter", *place, cells
    if not found and package in _TAKERS:
        found = _TAKERS[package](sys.modules.get(package), value)
    if found and found[0] not in _WHOLE and not _is_faithful(found, value):
        found = "refusal", type(value).__name__
    return (package_value, found) if found else None


def _is_faithful(recipe: Any, value: Any) -> bool:
    if type(value) is Recipe:
        return True
    try:
        with warnings.catch_warnings(action="ignore"):
            return _is_alike(package_value(*recipe), value)
    except NotMade:
        return True  # The client will say so.
    except (AttributeError, LookupError, NotImplementedError, TypeError, ValueError):
        return False


def _is_alike(a: Any, b: Any) -> bool:
    if a is b or type(a) is not type(b):
        return a is b
    if type(a) in (list, tuple):
        return len(a) == len(b) and all(map(_is_alike, a, b))
    if type(a) is weakref.ref:  # Back to its holder.
        return True
    if type(a) is dict:
        return _is_alike([*a.items()], [*b.items()])
    if str(type(a).__module__).partition(".")[0] in _TAKERS:
        if type(a).__name__ == "ndarray" and a.__array_interface__ == b.__array_interface__:
            return _is_alike(a.dtype, b.dtype)
        return _is_alike(_all_about(a), _all_about(b))
    return bool(a == b or a != a and b != b)


def _all_about(value: Any) -> Any:
    """What its package would pickle, and its public attributes."""
    kind = type(value)
    if kind.__name__ == "ndarray":
        return (
            value.dtype,
            value.shape,
            value.tolist() if value.dtype.hasobject else value.tobytes(),
        )
    if kind.__name__ == "busdaycalendar":
        return value.weekmask, value.holidays
    if kind.__name__ == "ChunkedArray":
        return (
            value.type,
            len(value),
            value.null_count,
        )  # Its items go in Arrow's own format.
    if kind.__module__.startswith("networkx"):
        return sorted(_members_of_graph(value).items())
    reduced = value.__reduce_ex__(2)
    parts = [list(each) if isinstance(each, Iterator) else each for each in reduced]
    # An instant does not tell a time that its zone skips.
    shown = (value.day, value.hour, value.minute) if kind.__name__ == "Timestamp" else ()
    return *shown, _without_notes((*parts, _added_members(value)))


def _without_notes(state: Any) -> Any:
    if type(state) is dict and all(type(name) is str for name in state):
        return sorted((n, v) for n, v in state.items() if n not in NOTES and v is not None) or None
    if type(state) is tuple:
        return tuple(each for each in map(_without_notes, state) if each is not None)
    return state


def _description_of(dtype: Any) -> Any:
    if dtype.names is None:
        letters = ("" if dtype.isnative else dtype.byteorder) + dtype.char
        return dtype.subdtype or (letters if dtype.kind in "Tiu" else dtype.str)
    fields = [(*dtype.fields[name], None) for name in dtype.names]
    lists = {
        key: [each[n] for each in fields] for n, key in enumerate(["formats", "offsets", "titles"])
    }
    return dict(lists, names=dtype.names, itemsize=dtype.itemsize, aligned=dtype.isalignedstruct)


def _of_numpy(numpy: Any, value: Any) -> Any:
    if value is numpy.ma.masked:
        return ("masked_item",)
    if type(value) is type and issubclass(value, numpy.number | numpy.bool_):
        return "number_class", value.__name__
    if type(value) is numpy.poly1d:
        return "polynomial", value.coeffs, value.variable
    if type(value).__name__ == "StringDType":
        return "text_dtype", {
            n: getattr(value, n) for n in ("coerce", "na_object") if hasattr(value, n)
        }
    if isinstance(value, numpy.dtype):
        return (
            "dtype",
            _description_of(value),
            value.type is numpy.record,
            dict(value.metadata or {}),
        )
    if isinstance(value, numpy.str_ | numpy.bytes_):
        return "text", value[:] if isinstance(value, str) else bytes(value)
    if isinstance(value, numpy.generic):
        return "scalar", value.dtype, value.tobytes()
    return recipe_of_array(value) if type(value) is numpy.ndarray else None


def recipe_of_array(value: Any) -> Any:
    order = "F" if value.flags.fnc else "C"
    items: Any
    if not value.dtype.hasobject:
        items = value.tobytes(order)
    elif value.dtype.names:
        items = {name: value[name].copy() for name in value.dtype.names}
    else:
        items = list(value.ravel(order))
    return (
        "array",
        value.dtype,
        value.shape,
        order,
        items,
        value.flags.writeable,
        *layout_of_array(value),
    )


# The attributes that their constructors take.
_OF_DTYPES = {
    "ArrowDtype": "pyarrow_dtype",
    "CategoricalDtype": "categories ordered",
    "DatetimeTZDtype": "unit tz",
    "IntervalDtype": "subtype closed",
    "PeriodDtype": "freq",
    "SparseDtype": "subtype fill_value",
    "StringDtype": "storage",
}


def _of_pandas(pandas: Any, value: Any) -> Any:
    kind = type(value)
    if value is pandas.NA or value is pandas.NaT:
        return "missing", value is pandas.NaT
    if kind is pandas.Timestamp:
        return (
            "timestamp",
            value.to_datetime64(),
            value.tz,
            value.fold,
            getattr(value, "_freq", None),
        )
    if kind is pandas.Timedelta:
        return "timedelta", value.to_timedelta64()
    if kind is pandas.Period:
        return "period", value.ordinal, value.freq
    if kind is pandas.Interval:
        return "interval", value.left, value.right, value.closed
    if isinstance(value, pandas.api.extensions.ExtensionDtype):
        given = [getattr(value, name) for name in _OF_DTYPES.get(kind.__name__, "").split()]
        has_nans = kind is pandas.StringDtype and value.na_value is not pandas.NA
        return "extension_dtype", kind.__name__, *given, *[math.nan] * has_nans
    return (
        _of_column(pandas, value)
        if isinstance(value, pandas.api.extensions.ExtensionArray)
        else None
    )


def _of_column(pandas: Any, column: Any) -> Any:
    if isinstance(column, pandas.core.arrays.BaseMaskedArray):
        return "nullable", type(column).__name__, column._data, column._mask
    if isinstance(column, pandas.arrays.IntervalArray):
        return "intervals", column._left, column._right, column.dtype
    if isinstance(column, pandas.arrays.SparseArray):
        return (
            "sparse_column",
            column.sp_values,
            column.sp_index.to_int_index().indices,
            len(column),
            column.kind,
            column.dtype,
        )
    if isinstance(column, pandas.arrays.ArrowExtensionArray):
        return "arrow_column", column.__arrow_array__(), column.dtype
    if hasattr(column.dtype, "numpy_dtype"):
        return "plain_column", column._ndarray
    if hasattr(column, "_ndarray"):
        return "backed", column.dtype, column._ndarray, vars(column).get("_freq")
    return None


def _of_arrow(pyarrow: Any, value: Any) -> Any:
    if (
        not (is_type := isinstance(value, pyarrow.DataType))
        and type(value) is not pyarrow.ChunkedArray
    ):
        return None
    table = pyarrow.table([pyarrow.chunked_array([], value) if is_type else value], ["items"])
    with pyarrow.ipc.new_stream(stream := pyarrow.BufferOutputStream(), table.schema) as writer:
        writer.write_table(table)
    borrowed = (
        _borrowed_by(pyarrow, value, _Result.arrays) if _Result.arrays and not is_type else ()
    )
    return "arrow", stream.getvalue().to_pybytes(), is_type, *borrowed


def _borrowed_by(pyarrow: Any, column: Any, arrays: SentArrays) -> Iterator[tuple[int, Any]]:
    """Its chunks that use the memory of a returned array, which may yet be changed."""
    for number, chunk in enumerate(column.chunks):
        if not len(chunk):
            continue
        buffers, kind = chunk.buffers(), getattr(chunk.type, "index_type", chunk.type)
        if pyarrow.types.is_primitive(kind) and str(kind) not in ("bool", "null"):
            width = kind.bit_width // 8
            items = buffers.pop().slice(chunk.offset * width, len(chunk) * width)
            if (array := arrays.note_buffer(items, can_borrow=True)) is not None:
                yield number, array
        for buffer in buffers:
            arrays.note_buffer(buffer or b"")


def _of_scipy(scipy: Any, value: Any) -> Any:
    kind = type(value)
    if kind.__module__.startswith("scipy.stats.") and isinstance(value, tuple):
        members = getattr(value, "__dict__", {}).items()
        kept = {n: v for n, v in members if not isinstance(v, types.ModuleType)}
        return "statistics", kind.__module__, kind.__name__, tuple(value), kept
    if kind.__name__ in ("OptimizeResult", "RootResults"):
        return "optimum", kind.__name__, dict(value)
    if kind.__name__ == "LbfgsInvHessProduct":
        return "inverse_hessian", value.sk, value.yk
    if getattr(value, "format", None) in ("csr", "csc"):
        return (
            "sparse",
            kind.__name__,
            value.data,
            (value.indices, value.indptr),
            value.shape,
        )
    if getattr(value, "format", None) == "coo":
        indices = getattr(value, "coords", None) or (value.row, value.col)
        return "sparse", kind.__name__, value.data, indices, value.shape
    return None


def _members_of_graph(graph: Any) -> dict[str, Any]:
    """A view's tables become dicts, in the order that it shows."""
    members = {
        n: v for n, v in own_members(graph).items() if n not in ("_graph", "_NODE_OK", "_EDGE_OK")
    }
    frozen = sys.modules["networkx"].classes.function.frozen
    members = {n: v for n, v in members.items() if v is not frozen}
    edges: dict[Any, Any] = {}  # Both ends of a multigraph's edges have one dict of them.

    def edge(start: Any, end: Any, data: Any) -> Any:
        key = (start, end) if graph.is_directed() else frozenset((start, end))
        return data if type(data) is dict else edges.setdefault(key, dict(data))

    for name in "_node", "_adj", *["_pred"] * graph.is_directed():
        members[name] = table = getattr(graph, name)
        if name == "_node" and type(table) is not dict:
            members[name] = dict(table)
        elif type(table) is not dict:
            members[name] = {
                a: {
                    b: edge(b, a, data) if name == "_pred" else edge(a, b, data)
                    for b, data in row.items()
                }
                for a, row in table.items()
            }
    return members | ({"_succ": members["_adj"]} if graph.is_directed() else {})


def _of_networkx(networkx: Any, value: Any) -> Any:
    kind = type(value)
    if kind.__module__ in OF_GRAPH_VIEWS:
        return "graph_part", kind.__module__, kind.__name__, state_of(value)
    if not isinstance(value, networkx.Graph):
        return None
    _Result.graphs[id(value)] = value
    if id(value) not in _Result.followed:
        return (
            "graph",
            kind.__name__,
            _members_of_graph(value),
            networkx.is_frozen(value),
        )
    tables = {n: v for n, v in vars(value).items() if n in ("_node", "_adj", "_succ", "_pred")}
    frozen = networkx.classes.function.frozen
    members = {n: v for n, v in own_members(value).items() if v is not frozen} | tables
    for test in members.get("_NODE_OK"), members.get("_EDGE_OK"):
        if test is not None and getattr(test, "__module__", None) not in OF_GRAPH_VIEWS:
            return "refusal", "view of a returned graph, with a filter of your own,"
    return "graph", kind.__name__, members, True


def _of_sklearn(_: Any, value: Any) -> Any:
    """Trees and other parts in C have no recipe, as that code trusts its arrays."""
    kind = type(value)
    module = LOSSES_IN_C[0] if kind.__module__ == "_loss" else kind.__module__
    if module in LOSSES:
        return "loss", module, kind.__name__, vars(value)
    if module in LOSSES_IN_C:
        make, arguments, *_ = value.__reduce__()
        return (
            "loss",
            module,
            kind.__name__,
            arguments if make is kind else arguments[2] or (),
        )
    if not isinstance(value, sys.modules["sklearn.base"].BaseEstimator):
        return None
    return "estimator", module, kind.__name__, vars(value)


def _of_pytz(pytz: Any, value: Any) -> Any:
    """The zones of pandas before 3.0."""
    return ("zone", *value.__reduce__()[1]) if hasattr(type(value), "localize") else None


_TAKERS = {
    "numpy": _of_numpy,
    "pytz": _of_pytz,
    "pandas": _of_pandas,
    "pyarrow": _of_arrow,
    "scipy": _of_scipy,
    "sklearn": _of_sklearn,
    "_loss": _of_sklearn,
    "networkx": _of_networkx,
}
