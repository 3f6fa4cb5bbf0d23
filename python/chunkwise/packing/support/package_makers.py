"""Puts together the values of packages that package_parts.py has taken apart.

The packages' own pickles are not safe to load: they can name any function, and can make an array of
objects from bytes. These makers check the plain data that they get, or a constructor does.
"""

import importlib
import math
import struct
import sys
import weakref
from collections.abc import Callable
from typing import Any

from .members import set_state
from .of_packages import closure
from .package_memory import can_view, copy_with_layout, root_of_array

_MAKERS: dict[str, tuple[str, Callable[..., Any]]] = {}
_GRAPHS = "Graph", "DiGraph", "MultiGraph", "MultiDiGraph"
OF_GRAPH_VIEWS = [f"networkx.classes.{name}" for name in ("coreviews", "filters", "graphviews")]
_SPARSE = [f"{form}_{kind}" for form in ("csr", "csc", "coo") for kind in ("matrix", "array")]
# Their fitted state is arrays that they use through NumPy.
_FAMILIES = """covariance. decomposition. impute. linear_model. mixture. pipeline
    preprocessing._data preprocessing._label"""
_ESTIMATORS = tuple(f"sklearn.{name}" for name in _FAMILIES.split())
# Those of linear models. They hold only numbers.
LOSSES = "sklearn._loss.link", "sklearn._loss.loss"
LOSSES_IN_C = "sklearn._loss._loss", "sklearn.linear_model._sgd_fast"


class NotMade(Exception):
    """Its message names the value."""


class _Mapping(bytearray):
    """In place of a file's. NumPy slices a `memmap` that has none into plain arrays."""

    def flush(self) -> None:
        pass


def package_value(name: str, *parts: Any) -> Any:
    module, make = _MAKERS[name]
    return make(importlib.import_module(module), *parts)


def _maker(module: str) -> Callable[[Callable[..., Any]], None]:
    return lambda make: _MAKERS.update({make.__name__.removeprefix("_made_"): (module, make)})


def _expect(condition: bool) -> None:
    if not condition:
        raise NotMade("a malformed value of a package")


def _class_in(module: Any, name: str, base: Any) -> Any:
    kind = vars(module)[name]
    _expect(isinstance(kind, type) and issubclass(kind, base))
    return kind


def with_members(made: Any, members: dict[str, Any]) -> Any:
    if members:
        vars(made).update(members)
    return made


@_maker("math")
def _made_refusal(_: Any, name: str) -> Any:
    raise NotMade(f"a {name} that would not come back as it is; return its data")


@_maker("pandas")
def _made_with_members(pandas: Any, members: dict[str, Any], *recipe: Any) -> Any:
    _expect(isinstance(made := package_value(*recipe), pandas.Index))
    return with_members(made, members)


@_maker("math")
def _made_nan(_: Any, which: str | bytes) -> Any:
    if isinstance(which, bytes):
        return struct.unpack("d", which)[0]
    return importlib.import_module("numpy").nan if which == "numpy" else math.nan


@_maker("numpy")
def _made_dtype(numpy: Any, description: Any, is_record: bool, metadata: Any) -> Any:
    description = (numpy.record, description) if is_record else description
    return numpy.dtype(description, **{"metadata": metadata} if metadata else {})


@_maker("numpy")
def _made_text(numpy: Any, text: str | bytes) -> Any:
    return numpy.str_(text) if isinstance(text, str) else numpy.bytes_(text)


@_maker("numpy")
def _made_scalar(numpy: Any, dtype: Any, data: bytes) -> Any:
    _expect(type(data) is bytes and not numpy.dtype(dtype).hasobject)
    return numpy.frombuffer(data, dtype).copy()[0]


@_maker("numpy")
def _made_row(numpy: Any, array: Any) -> Any:
    return numpy.asarray(array)[()]


@_maker("numpy")
def _made_array(
    numpy: Any,
    dtype: Any,
    shape: tuple[int, ...],
    order: str,
    items: Any,
    writable: bool = True,
    *layout: Any,
) -> Any:
    dtype = numpy.dtype(dtype)
    if not dtype.hasobject:
        _expect(type(items) in (bytes, memoryview))
        made = numpy.ndarray(shape, dtype, items, order=order)
        made = made if layout else made.copy(order)
    elif dtype.names:
        made = numpy.zeros(shape, dtype, order)
        for name in dtype.names:
            made[name] = items[name]
    else:
        flat = numpy.fromiter(items, dtype, math.prod(shape))
        made = flat.reshape(shape, order=order).copy(order)
    if layout:
        _expect((made := copy_with_layout(made, *layout)) is not None)
    made.setflags(write=writable)
    return made


@_maker("numpy")
def _made_view(
    numpy: Any, base: Any, dtype: Any, shape: Any, offset: int, strides: Any, writable: bool
) -> Any:
    _expect(isinstance(base, numpy.ndarray) and isinstance(dtype, numpy.dtype))
    _expect(can_view(base, dtype, shape, offset, strides))
    if must_unlock := writable and not base.flags.writeable:
        base.setflags(write=True)
    made = numpy.ndarray(shape, dtype, base, offset, strides)
    if not writable:
        made.setflags(write=False)
    if must_unlock:
        base.setflags(write=False)
    return made


@_maker("numpy")
def _made_array_as(
    numpy: Any, name: str, array: Any, members: dict[str, Any], is_mapping: bool
) -> Any:
    """A whole mapping gets memory of its own, which its views find through their base."""
    kind = _class_in(numpy.ma if name == "MaskedArray" else numpy, name, numpy.ndarray)
    if is_mapping and array.nbytes and array.flags.forc and not array.dtype.hasobject:
        mapping: Any = _Mapping(array.nbytes)
        made = numpy.ndarray.__new__(kind, array.shape, array.dtype, mapping, 0, array.strides)
        numpy.copyto(made, array)
        made.setflags(write=array.flags.writeable)
    else:
        made = numpy.ndarray.view(array, type=kind)
        mapping = getattr(root_of_array(made), "base", None)
    return with_members(made, _with_mapping(members, mapping))


def _with_mapping(members: dict[str, Any], mapping: Any) -> dict[str, Any]:
    if members.get("_mmap") is None:
        return members
    mapping = mapping if type(mapping) is _Mapping else _Mapping()
    copies = members.keys() & {"_optinfo", "_basedict"}
    return members | {n: _with_mapping(members[n], mapping) for n in copies} | {"_mmap": mapping}


@_maker("numpy.dtypes")
def _made_text_dtype(dtypes: Any, options: dict[str, Any]) -> Any:
    return dtypes.StringDType(**options)


@_maker("numpy")
def _made_number_class(numpy: Any, name: str) -> Any:
    return _class_in(numpy, name, numpy.number | numpy.bool_)


@_maker("numpy.ma")
def _made_masked_item(ma: Any) -> Any:
    return ma.masked


@_maker("numpy")
def _made_polynomial(numpy: Any, coefficients: Any, variable: str) -> Any:
    return numpy.poly1d(coefficients, variable=variable)


@_maker("numpy")
def _made_calendar(numpy: Any, week: Any, holidays: Any) -> Any:
    return numpy.busdaycalendar(week, holidays)


@_maker("pandas")
def _made_extension_dtype(pandas: Any, name: str, *arguments: Any) -> Any:
    return _class_in(pandas, name, pandas.api.extensions.ExtensionDtype)(*arguments)


@_maker("pandas")
def _made_missing(pandas: Any, is_time: bool) -> Any:
    return pandas.NaT if is_time else pandas.NA


@_maker("pytz")
def _made_zone(pytz: Any, name: str | int = "UTC", *variant: Any) -> Any:
    return pytz.FixedOffset(name) if type(name) is int else pytz._p(name, *variant)


@_maker("pandas")
def _made_timestamp(pandas: Any, moment: Any, zone: Any, fold: int, step: Any) -> Any:
    made = pandas.Timestamp(moment)
    made = made if zone is None else made.tz_localize("UTC").tz_convert(zone)
    if step is not None:  # Before pandas 2.
        made._set_freq(step)
    return made if made.fold == fold else made.replace(fold=fold)


@_maker("pandas")
def _made_timedelta(pandas: Any, span: Any) -> Any:
    return pandas.Timedelta(span)


@_maker("pandas")
def _made_period(pandas: Any, ordinal: int, step: Any) -> Any:
    return pandas.Period(ordinal=ordinal, freq=step)


@_maker("pandas.tseries.offsets")
def _made_offset(offsets: Any, name: str, count: int, normalize: bool, options: Any) -> Any:
    return _class_in(offsets, name, offsets.BaseOffset)(count, normalize, **options)


@_maker("pandas")
def _made_interval(pandas: Any, left: Any, right: Any, closed: str) -> Any:
    return pandas.Interval(left, right, closed)


@_maker("pandas._libs.internals")
def _made_sharers(internals: Any, count: int) -> Any:
    """pandas' record of who shares a block. The module stands for those that have not arrived."""
    made = internals.BlockValuesRefs(sys.modules["pandas"].Series([0])._mgr.blocks[0])
    made.referenced_blocks = [weakref.ref(internals)] * count
    return made


@_maker("pandas")
def _made_blocks(pandas: Any, axes: list[Any], *given: Any) -> Any:
    numpy, internals, blocks = sys.modules["numpy"], pandas._libs.internals, []
    _expect(all(isinstance(axis, pandas.Index) for axis in axes))
    _expect(sorted(n for _, places, _ in given for n in places) == [*range(_width(axes))])
    for items, places, sharers in given:
        _expect(isinstance(items, numpy.ndarray | pandas.api.extensions.ExtensionArray))
        shape = items.shape if items.ndim == len(axes) == 2 else (1, *items.shape)
        _expect(shape == (len(places), len(axes[-1])))
        places = numpy.array(places, numpy.intp) if len(axes) == 2 else slice(0, len(items))
        blocks.append(block := internals._unpickle_block(items, places, len(axes)))
        if sharers is not None:
            sharers.referenced_blocks = [*sharers.referenced_blocks[1:], weakref.ref(block)]
            block.refs = sharers
    managers = pandas.core.internals.managers
    if len(axes) == 2:
        return managers.BlockManager(tuple(blocks), list(axes))
    (block,), (index,) = blocks, axes
    return managers.SingleBlockManager(block, index)


def _width(axes: list[Any]) -> int:
    return len(axes[0]) if len(axes) == 2 else 1


@_maker("pandas")
def _made_frame(pandas: Any, blocks: Any, name: Any, attrs: Any, flag: bool, members: Any) -> Any:
    _expect(isinstance(blocks, pandas.core.internals.managers.BaseBlockManager))
    made = object.__new__(pandas.DataFrame if blocks.ndim == 2 else pandas.Series)
    pandas.core.generic.NDFrame.__init__(made, blocks)
    if blocks.ndim == 1:
        made.name = name
    made.attrs, made.flags.allows_duplicate_labels = attrs, flag
    return with_members(made, members)


@_maker("pandas")
def _made_range_index(pandas: Any, start: int, stop: int, step: int, name: Any) -> Any:
    return pandas.RangeIndex(start, stop, step, name=name)


@_maker("pandas")
def _made_multi_index(pandas: Any, levels: Any, codes: Any, order: Any, names: Any) -> Any:
    codes = [each.copy() for each in codes]
    pandas.MultiIndex(levels, codes)  # Its check changes the codes of a level's gap.
    return pandas.MultiIndex(levels, codes, order, names, verify_integrity=False)


@_maker("pandas")
def _made_index(pandas: Any, items: Any, name: Any) -> Any:
    made = pandas.Index(items, dtype=items.dtype, name=name, tupleize_cols=False, copy=False)
    _expect(made.dtype == items.dtype and made.shape == items.shape)
    made._data = items
    return made


@_maker("pandas")
def _made_backed(pandas: Any, dtype: Any, items: Any, step: Any) -> Any:
    """Categories, times and the others that keep their items in one array."""
    empty = pandas.array([], dtype=dtype)
    _expect(
        isinstance(items, type(empty._ndarray)) and items.dtype.kind == empty._ndarray.dtype.kind
    )
    if isinstance(empty, pandas.Categorical):
        pandas.Categorical.from_codes(items, dtype=dtype)
    else:
        _expect(items.dtype == empty._ndarray.dtype)
    made = empty._from_backing_data(items)
    return with_members(made, {} if step is None else {"_freq": step})


@_maker("pandas")
def _made_nullable(pandas: Any, name: str, items: Any, mask: Any) -> Any:
    return _class_in(pandas.arrays, name, pandas.core.arrays.BaseMaskedArray)(items, mask)


@_maker("pandas")
def _made_intervals(pandas: Any, left: Any, right: Any, dtype: Any) -> Any:
    return pandas.arrays.IntervalArray.from_arrays(left, right, dtype.closed, dtype=dtype)


@_maker("pandas")
def _made_sparse_column(
    pandas: Any, items: Any, places: Any, size: int, kind: str, dtype: Any
) -> Any:
    index = pandas._libs.sparse.IntIndex(size, places)
    index = index.to_block_index() if kind == "block" else index
    return pandas.arrays.SparseArray(items, sparse_index=index, dtype=dtype)


@_maker("pandas")
def _made_plain_column(pandas: Any, items: Any) -> Any:
    return type(pandas.array([], dtype=object))(items)


@_maker("pandas")
def _made_arrow_column(pandas: Any, items: Any, dtype: Any) -> Any:
    _expect(isinstance(dtype, pandas.ArrowDtype | pandas.StringDtype))
    return dtype.__from_arrow__(items)


@_maker("pyarrow")
def _made_arrow(pyarrow: Any, stream: bytes, is_type: bool, *borrowed: Any) -> Any:
    """`borrowed` are the numbers of chunks, each with the array whose memory it is to use."""
    # Before 14.0.1 a stream could name a class to unpickle.
    _expect(tuple(map(int, pyarrow.cpp_version_info)) >= (14, 0, 1))
    column = pyarrow.ipc.open_stream(pyarrow.py_buffer(stream)).read_all().column(0)
    chunks = column.chunks
    for number, items in borrowed:
        _expect(items.dtype == "u1")
        chunk = chunks[number]
        parts = column.type, len(chunk), [chunk.buffers()[0], pyarrow.py_buffer(items)]
        if isinstance(chunk, pyarrow.DictionaryArray):
            chunks[number] = chunk.from_buffers(*parts, chunk.dictionary)
        else:
            chunks[number] = chunk.from_buffers(*parts)
    column = pyarrow.chunked_array(chunks, column.type)
    column.validate(full=True)
    return column.type if is_type else column


@_maker("scipy.stats")
def _made_statistics(_: Any, module: str, name: str, items: Any, members: dict[str, Any]) -> Any:
    _expect(module.startswith("scipy.stats."))
    made = tuple.__new__(_class_in(sys.modules[module], name, tuple), items)
    return with_members(made, members and members | {"_xp": sys.modules["numpy"]})


@_maker("scipy.optimize")
def _made_optimum(optimize: Any, name: str, members: dict[str, Any]) -> Any:
    made: Any = dict.__new__(_class_in(optimize, name, optimize.OptimizeResult))
    made.update(members)
    return made


@_maker("scipy.optimize")
def _made_inverse_hessian(optimize: Any, steps: Any, changes: Any) -> Any:
    return optimize.LbfgsInvHessProduct(steps, changes)


@_maker("sklearn.base")
def _made_estimator(base: Any, module: str, name: str, members: dict[str, Any]) -> Any:
    if not module.startswith(_ESTIMATORS):
        raise NotMade(f"a {name}, which the client does not rebuild")
    home = importlib.import_module(".".join(module.split(".")[:2]))
    kind = _class_in(home, name, base.BaseEstimator)
    _expect(kind.__module__ == module)
    return with_members(object.__new__(kind), members)


@_maker("sklearn.linear_model")
def _made_loss(_: Any, module: str, name: str, state: Any) -> Any:
    _expect(module in (*LOSSES, *LOSSES_IN_C))
    kind = _class_in(sys.modules[module], name, object)
    _expect(module.endswith(kind.__module__))
    if module in LOSSES_IN_C:
        return kind(*map(float, state))
    return with_members(object.__new__(kind), state)


@_maker("scipy.sparse")
def _made_sparse(sparse: Any, kind: str, data: Any, indices: Any, shape: Any) -> Any:
    _expect(kind in _SPARSE and all(each.dtype in ("i4", "i8") for each in indices))
    if kind.startswith("coo"):
        made = getattr(sparse, kind)((data, indices), shape=shape)
        made.coords = tuple(indices)  # The constructor may narrow them.
        return made
    made = getattr(sparse, kind)((data, *indices), shape=shape)
    made.indices, made.indptr = indices
    made.check_format(full_check=True)  # Its C code trusts the indices.
    return made


@_maker("networkx")
def _made_graph_part(_: Any, module: str, name: str, state: Any) -> Any:
    _expect(module in OF_GRAPH_VIEWS)
    kind = _class_in(sys.modules[module], name, object)
    _expect(kind.__module__ == module)
    set_state(made := object.__new__(kind), state)
    return made


@_maker("networkx")
def _made_graph_filter(_: Any, module: str, name: str, line: int, cells: list[Any]) -> Any:
    outer, _, inner = name.partition(".<locals>.")
    _expect(module in OF_GRAPH_VIEWS and (inner != "" or name == "no_filter"))
    function = vars(sys.modules[module])[outer]
    _expect(function.__globals__["__name__"] == module)
    return closure(module, name, line, cells, {"__defaults__": (None,)}) if inner else function


@_maker("networkx")
def _made_graph(networkx: Any, kind: str, members: dict[str, Any], is_frozen: bool) -> Any:
    _expect(kind in _GRAPHS)
    graph = with_members(getattr(networkx, kind)(), members)
    return networkx.freeze(graph) if is_frozen else graph
