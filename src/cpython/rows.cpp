#include "cpython/rows.h"

#include <pybind11/eval.h>

namespace chunkwise {
namespace {

constexpr const char* kRows =
#include "rows.inc"
    ;
constexpr const char* kPackageRows =
#include "package_rows.inc"
    ;

// A driver is kept for the next job only if nothing in it has changed, even this table's cache.
constexpr const char* kFindLoaded = R"(
for name, homes in _rows_by_name.items():
    for home in homes:
        if isinstance(kind := getattr(sys.modules.get(home), "__dict__", {}).get(name), type):
            row_of(kind)
)";

py::handle table;

}  // namespace

void load_rows() {
  table = PyImport_AddModule("_rows");
  py::exec(kRows, table.attr("__dict__"));
  py::exec(kFindLoaded, table.attr("__dict__"), py::dict());
}

void load_package_rows() {
  py::exec(kPackageRows, table.attr("__dict__"));
}

bool has_row(py::handle type) {
  return !table.attr("row_of")(type).is_none();
}

bool holds_more_than_its_row(py::handle object) {
  return Py_TYPE(object.ptr())->tp_dictoffset != 0 && py::len(table.attr("extras_of")(object)) > 0;
}

}  // namespace chunkwise
