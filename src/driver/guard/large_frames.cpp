#include "driver/guard/large_frames.h"

#include <algorithm>

#include "base/probe.h"
#include "cpython/record_dicts.h"
#include "cpython/records.h"
#include "frontend/hooks/table_object.h"
#include "frontend/interrupt.h"
#include "frontend/lower/lower.h"
#include "frontend/memory_alarm.h"
#include "frontend/place.h"

namespace chunkwise {
namespace {

uint64_t most_bytes = UINT64_MAX;

// In the releases whose code has been read.
bool makes_dicts_for_frame(py::handle frame) {
  if (frame.is_none() ||
      !py::str("_list_of_dict_to_arrays").equal(frame.attr("f_code").attr("co_name"))) {
    return false;
  }
  const py::handle pandas = PyDict_GetItemString(PyImport_GetModuleDict(), "pandas");
  const py::object version = pandas ? py::getattr(pandas, "__version__", py::str()) : py::str();
  return py::str("pandas.core.internals.construction")
             .equal(frame.attr("f_globals").attr("get")("__name__")) &&
         py::bool_(py::str(version).attr("startswith")(py::make_tuple("1.5.", "2.", "3.0.")));
}

// Of the same table as `record`. May be zero if they are no more than `few`.
uint64_t records_in(py::handle data, py::handle record, uint64_t few) {
  if (NativeType<Table>::is(data.ptr())) {
    const Table& table = NativeType<Table>::of(data.ptr());
    if (!table.items) return table.length ? table.length.cast<uint64_t>() : 0;
    data = table.items;
  }
  if (!PyList_CheckExact(data.ptr()) && !PyTuple_CheckExact(data.ptr())) return 0;
  const std::span items(PySequence_Fast_ITEMS(data.ptr()), Py_SIZE(data.ptr()));
  if (items.size() <= few) return 0;
  return std::ranges::count(items, Py_TYPE(record.ptr()),
                            [](PyObject* item) { return Py_TYPE(item); });
}

py::object variable_in(py::handle frame, std::string_view name) {
  for (const auto& [each, place] : Place::all_in(frame)) {
    if (each == name) return place.get();
  }
  return {};
}

void check_frame(py::handle record) {
  py::object frame = running_frame();
  // Its comprehensions may have frames of their own.
  if (frame && !makes_dicts_for_frame(frame)) frame = frame.attr("f_back");
  if (running() == nullptr || !frame || !makes_dicts_for_frame(frame)) return;
  const py::object data = variable_in(frame, "data");
  const py::object columns = variable_in(frame, "columns");
  if (!data || !columns) return;
  const py::dict fields = fields_of_record(record);
  const uint64_t slots = 1 + (columns.is_none() ? fields.size() : 0);
  const uint64_t each = fields.attr("__sizeof__")().cast<uint64_t>() + slots * sizeof(PyObject*);
  const uint64_t records = records_in(data, record, most_bytes / each);
  if (records * each <= most_bytes) return;
  CW_PROBE("a frame was refused early");
  throw MemoryUse(fmt::format("at line {}, a DataFrame of {} whole records takes over {} MiB (make "
                              "it of only the columns that it needs, or total them in a loop)",
                              position_of({}, current_run().source).line, records,
                              records * each >> 20))
      .error();
}

}  // namespace

void refuse_frames_over(uint64_t bytes) {
  most_bytes = bytes;
  watch_records_used_as_dicts([](py::handle record) {
    return bool(py::reinterpret_steal<py::object>(for_python([&] {
      check_frame(record);
      return py::none();
    })));
  });
}

}  // namespace chunkwise
