#include "frontend/uses/premises.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "cpython/internals.h"
#include "cpython/objects.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/uses/operators.h"

namespace chunkwise {
namespace {

// CPython gives a class another version whenever it or a base changes. Zero is none.
struct SameMethods {
  bool operator()() const {
    return version == reinterpret_cast<PyTypeObject*>(type.ptr())->tp_version_tag;
  }

  py::object type;
  unsigned version = 0;
};

struct SameNames {
  bool operator()() const { return version == version_of_dict(names); }

  py::object names;
  uint64_t version = 0;
};

// A change is noticed as it is made.
struct SameFunction {
  bool operator()() const { return true; }

  py::object function;
};

using MethodTest = std::function<bool(const std::string& name, const Node& function)>;

// Whether some living class has one of the job's functions under one of these names, for which
// `test` holds.
bool any_method(const std::vector<std::string>& names, const MethodTest& test) {
  static const py::handle subclasses_of =
      for_ever(py::handle(reinterpret_cast<PyObject*>(&PyType_Type)).attr("__subclasses__"));
  std::vector<py::str> keys(names.begin(), names.end());
  std::vector<py::object> waiting = {
      py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(&PyBaseObject_Type))};
  while (!waiting.empty()) {
    const py::object type = std::move(waiting.back());
    waiting.pop_back();
    auto* const raw = reinterpret_cast<PyTypeObject*>(type.ptr());
    const bool is_open = !PyType_HasFeature(raw, Py_TPFLAGS_IMMUTABLETYPE);
    for (size_t i = 0; is_open && i < names.size(); ++i) {
      PyObject* const member = PyDict_GetItem(raw->tp_dict, keys[i].ptr());
      const Node* const function =
          member != nullptr && PyFunction_Check(member)
              ? current_run().source.definition_of(PyFunction_GET_CODE(member))
              : nullptr;
      if (function != nullptr && !Models::get().holds(*function) && test(names[i], *function))
        return true;
    }
    if (raw->tp_subclasses == nullptr) continue;
    for (const py::handle subclass : subclasses_of(type)) {
      if (reinterpret_cast<PyTypeObject*>(subclass.ptr())->tp_base == raw)
        waiting.push_back(py::reinterpret_borrow<py::object>(subclass));
    }
  }
  return false;
}

struct SpeltOperators {
  bool operator()() const {
    std::vector<std::string> names = {"__len__", "__bool__"};
    for (const auto& [operation, method] : methods_of_operators()) {
      names.insert(names.end(), {"__" + method + "__", "__r" + method + "__"});
    }
    std::erase_if(names,
                  [](const std::string& name) { return current_run().source.has_word(name); });
    return !any_method(names, [](const std::string&, const Node&) { return true; });
  }
};

struct SpeltQuestions {
  bool operator()() const {
    return !any_method(
        absl::StrSplit(kQuestions, ' '), [](const std::string& name, const Node& function) {
          return function.word("name") != name && !is_harmless(function, current_run().source);
        });
  }
};

template <class Check, class Test>
bool is_watched(const Test& is_it) {
  return std::ranges::any_of(current_run().assumptions.checks<Check>(), is_it);
}

template <class Check>
bool is_watched() {
  return !current_run().assumptions.checks<Check>().empty();
}

}  // namespace

bool assume_same_methods(py::handle type) {
  static PyObject* const any_name = PyUnicode_InternFromString("items");
  if (is_watched<SameMethods>([&](auto* each) { return each->type.is(type); })) return true;
  auto* const raw = reinterpret_cast<PyTypeObject*>(type.ptr());
  _PyType_Lookup(raw, any_name);  // That gives it a version.
  if (raw->tp_version_tag == 0) return false;
  current_run().assumptions.watch(
      kProofs, SameMethods{py::reinterpret_borrow<py::object>(type), raw->tp_version_tag});
  return true;
}

void assume_same_function(py::handle function) {
  if (!function || !PyFunction_Check(function.ptr()) ||
      is_watched<SameFunction>([&](auto* each) { return each->function.is(function); }))
    return;
  current_run().assumptions.watch(kProofs,
                                  SameFunction{py::reinterpret_borrow<py::object>(function)});
}

void assume_same_names(py::handle module) {
  if (!module || !PyModule_Check(module.ptr())) return;
  const auto names = py::reinterpret_borrow<py::object>(PyModule_GetDict(module.ptr()));
  // The job's own modules have variables, and a tripwire.
  PyObject* const builtins = PyDict_GetItemString(names.ptr(), "__builtins__");
  if ((builtins != nullptr && is_job_builtins(builtins)) ||
      is_watched<SameNames>([&](auto* each) { return each->names.is(names); }))
    return;
  current_run().assumptions.watch(kProofs, SameNames{names, version_of_dict(names)});
}

void assume_spelt_operators() {
  if (!is_watched<SpeltOperators>()) current_run().assumptions.watch(kProofs, SpeltOperators());
}

void assume_spelt_questions() {
  if (is_watched<SpeltQuestions>()) return;
  current_run().assumptions.watch(
      as_plain_python("a class is given a comparison or a hash that may change something"),
      SpeltQuestions());
}

void note_change_to_function(py::handle object) {
  if (running() != nullptr &&
      is_watched<SameFunction>([&](auto* each) { return each->function.is(object); }))
    give_up_model(kProofs);
}

}  // namespace chunkwise
