#include "frontend/text_of.h"

#include <fmt/format.h>

#include "frontend/interrupt.h"

namespace chunkwise {

std::string text_of(py::handle object) {
  try {
    return checked(PyUnicode_AsEncodedString(py::str(object).ptr(), "utf-8", "backslashreplace"))
        .cast<std::string>();
  } catch (const py::error_already_set&) {
    return fmt::format("<unprintable {}>", Py_TYPE(object.ptr())->tp_name);
  }
}

}  // namespace chunkwise
