#include "driver/resident_support.h"

#include <vector>

#include "base/built_in_support.h"
#include "cpython/convert.h"
#include "cpython/objects.h"
#include "driver/support.h"

namespace chunkwise {
namespace {

class SavedDict {
 public:
  explicit SavedDict(py::handle dict)
      : dict_(py::reinterpret_borrow<py::dict>(dict)), first_(checked(PyDict_Copy(dict.ptr()))) {}

  // Entry by entry, as emptying it would undo what the interpreter has learnt about its globals.
  void restore() const {
    const py::list keys = checked(PyDict_Keys(dict_.ptr()));
    for (const py::handle key : keys) {
      if (!first_.contains(key)) dict_.attr("pop")(key, py::none());
    }
    if (PyDict_Update(dict_.ptr(), first_.ptr()) != 0) throw py::error_already_set();
  }

 private:
  py::dict dict_;
  py::dict first_;
};

struct Resident {
  Resident() {
    const py::dict names = module.attr("__dict__");
    names["__builtins__"] = py::module_::import("builtins");
    const py::object code =
        library_object("builtins.compile")(built_in_support_text(), "<support>", "exec", 0, true);
    checked(PyEval_EvalCode(code.ptr(), names.ptr(), names.ptr()));
    dicts.emplace_back(names);
    for (const auto [name, value] : names) {
      if (PyDict_CheckExact(value.ptr())) dicts.emplace_back(value);
    }
  }

  py::object module = checked(PyModule_New(kSupportModule));
  std::vector<SavedDict> dicts;
};

const Resident& resident() {
  static const auto* const kept = new Resident;
  return *kept;
}

}  // namespace

py::handle resident_support() {
  return resident().module;
}

void restore_resident_support() {
  for (const SavedDict& dict : resident().dicts) {
    dict.restore();
  }
}

}  // namespace chunkwise
