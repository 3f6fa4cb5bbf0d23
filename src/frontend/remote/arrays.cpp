#include "frontend/remote/arrays.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/error.h"
#include "base/probe.h"
#include "base/text.h"
#include "cpython/nans.h"
#include "frontend/memory_alarm.h"
#include "frontend/remote/held_entries.h"
#include "frontend/remote/stand_in.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

// Null unless the job has imported it.
py::handle loaded(const char* module) {
  return PyDict_GetItemString(PyImport_GetModuleDict(), module);
}

bool takes_array(py::handle function, size_t positional, PyObject* names) {
  const py::object title = py::getattr(function, "__name__", py::none());
  const std::string name = PyUnicode_Check(title.ptr()) ? text_of(title) : "";
  const py::handle home = loaded(name == "Series" ? "pandas" : "numpy");
  // Others may tell an array from a list, as `dtype` and `copy` do.
  const auto is_indifferent = [](py::handle keyword) {
    return among(text_of(keyword),
                 {"axis", "bins", "ddof", "density", "index", "keepdims", "kind", "method", "name",
                  "q", "range", "return_counts", "return_index", "return_inverse", "weights"});
  };
  const auto keywords = names != nullptr ? py::reinterpret_borrow<py::tuple>(names) : py::tuple();
  return may_take_array(name) && positional <= (name.ends_with("array") ? 1 : 2) &&
         std::all_of(keywords.begin(), keywords.end(), is_indifferent) && home &&
         py::getattr(home, title, py::none()).is(function);
}

}  // namespace

bool may_take_array(std::string_view name) {
  if (name.starts_with("nan")) name.remove_prefix(3);
  return among(name, {"array", "asarray", "percentile", "quantile", "median", "mean", "average",
                      "std", "var", "cumsum", "histogram", "sort", "argsort", "unique", "Series"});
}

py::object array_for(py::handle function, std::span<PyObject* const> arguments, PyObject* names) {
  if (arguments.empty() || !is_held_list(arguments[0]) ||
      !takes_array(function, arguments.size(), names)) {
    return {};
  }
  const HeldEntries::Ptr list = HeldEntries::of(arguments[0]);
  const std::optional<ColumnType> type = list ? list->column_type() : std::nullopt;
  const char* const dtype = type == ColumnType::kFloat  ? "float64"
                            : type == ColumnType::kInt  ? "int64"
                            : type == ColumnType::kBool ? "bool"
                                                        : nullptr;
  if (dtype == nullptr || list->size() == 0) return {};
  CW_PROBE("frontend.held_array");
  const std::string& name = StandIn::of(arguments[0])->name();
  const MemoryUse use(must_be_brought(name, "an array", "use the statistics module instead"));
  const py::object array = loaded("numpy").attr("empty")(*list->size(), dtype);
  const py::buffer_info buffer = py::buffer(array).request(true);
  auto* next = static_cast<char*>(buffer.ptr);
  uint64_t left = *list->size();
  list->read_column([&](const ColumnView& column, size_t rows) {
    CW_CHECK(rows <= left);
    left -= rows;
    const std::span floats(static_cast<const double*>(column.values),
                           type == ColumnType::kFloat ? rows : 0);
    if (std::ranges::any_of(floats, [](double each) { return std::isnan(each); }))
      note_copied_nan();
    next = static_cast<char*>(mempcpy(next, column.values, rows * buffer.itemsize));
  });
  CW_CHECK(left == 0);
  note_collection(name, "is brought to the driver as an array");
  return array;
}

}  // namespace chunkwise
