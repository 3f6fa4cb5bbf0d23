#include "driver/guard/library_code.h"

#include <fmt/format.h>
#include <marshal.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "cpython/convert.h"
#include "cpython/objects.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

constexpr size_t kCacheHeaderBytes = 16;

// Empty if it cannot be read.
std::string contents_of(const std::filesystem::path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return std::move(text).str();
}

// Takes over `original`, which is null after an error.
bool is_same(py::handle code, PyObject* original) {
  if (original == nullptr) PyErr_Clear();
  return original != nullptr && code.equal(py::reinterpret_steal<py::object>(original));
}

bool is_cached(py::handle code, const std::filesystem::path& source) {
  const std::string cached =
      contents_of(source.parent_path() / "__pycache__" /
                  fmt::format("{}.{}.pyc", source.stem().string(), PyImport_GetMagicTag()));
  if (cached.size() <= kCacheHeaderBytes) return false;
  const std::string_view marshalled = std::string_view(cached).substr(kCacheHeaderBytes);
  return is_same(code, PyMarshal_ReadObjectFromString(marshalled.data(), std::ssize(marshalled)));
}

py::handle frozen_modules() {
  static const py::handle all = for_ever(py::list());
  return all;
}

}  // namespace

void note_frozen_modules() {
  const py::module_ imp = py::module_::import("_imp");
  for (const py::handle name : imp.attr("_frozen_module_names")()) {
    frozen_modules().attr("append")(imp.attr("get_frozen_object")(name));
  }
}

bool is_library_module(py::handle code) {
  const std::string name = text_of(reinterpret_cast<PyCodeObject*>(code.ptr())->co_filename);
  if (name.starts_with("<frozen ")) return frozen_modules().contains(code);
  if (!name.ends_with(".py")) return false;
  return is_cached(code, name) ||
         is_same(code, Py_CompileString(contents_of(name).c_str(), name.c_str(), Py_file_input));
}

}  // namespace chunkwise
