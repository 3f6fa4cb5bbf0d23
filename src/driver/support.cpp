#include "driver/support.h"

#include <pybind11/stl.h>
// It needs Python.h first.
#include <marshal.h>

#include <algorithm>
#include <bit>
#include <span>

#include "cpython/convert.h"
#include "cpython/internals.h"
#include "cpython/packages.h"
#include "cpython/set_twins.h"
#include "driver/guard/client_python.h"
#include "driver/result/versions.h"
#include "frontend/hooks/table_object.h"
#include "frontend/hooks/versioned_sum.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

constexpr const char* kPlainValues = "<plain values for NumPy's>";

// A process that runs one job after another sees the same text again.
py::handle compiled(const std::string& text, std::string_view marshalled = {}) {
  static auto& [last_text, code] = *new std::pair<std::string, py::object>;
  if (text != last_text) {
    code = !marshalled.empty()
               ? checked(PyMarshal_ReadObjectFromString(marshalled.data(), std::ssize(marshalled)))
               : library_object("builtins.compile")(text, "<support>", "exec", 0, true);
    last_text = text;
  }
  return code;
}

// A set with each member in the slot that it has in the client, and so in the same order, now and
// as it changes. If members hash otherwise here, that table becomes the set's twin.
py::object lay_out_set(py::handle type, const py::list& members, size_t size,
                       const std::vector<size_t>& slots, const std::vector<size_t>& removed,
                       std::string_view packed_hashes, Py_ssize_t finger) {
  std::vector<size_t> filled = slots;
  filled.insert(filled.end(), removed.begin(), removed.end());
  std::ranges::sort(filled);
  if (!std::has_single_bit(size) || size < PySet_MINSIZE || slots.size() != members.size() ||
      (!packed_hashes.empty() && packed_hashes.size() != slots.size() * sizeof(Py_hash_t)) ||
      filled.size() >= size || (!filled.empty() && filled.back() >= size) ||
      std::ranges::adjacent_find(filled) != filled.end()) {
    throw py::value_error("not the layout of a set");
  }
  std::vector<Py_hash_t> hashes;
  for (const py::handle member : members) {
    hashes.push_back(py::hash(member));
  }
  const std::vector<Py_hash_t> own_hashes = hashes;
  std::ranges::copy(packed_hashes, reinterpret_cast<char*>(hashes.data()));
  if (std::ranges::count(hashes, -1) > 0) throw py::value_error("not the hashes of a set");
  const auto is_type = [&](const PyTypeObject& other) {
    return type.ptr() == &other.ob_base.ob_base;
  };
  const bool is_twin = hashes != own_hashes || !(is_type(PySet_Type) || is_type(PyFrozenSet_Type));
  const bool is_frozen = !is_twin && is_type(PyFrozenSet_Type);
  const py::object made = checked(is_frozen ? PyFrozenSet_New(nullptr) : PySet_New(nullptr));
  auto* const set = reinterpret_cast<PySetObject*>(made.ptr());
  if (size > PySet_MINSIZE) {
    void* const table = PyMem_Calloc(size, sizeof(setentry));
    if (table == nullptr) throw std::bad_alloc();
    set->table = static_cast<setentry*>(table);
    set->mask = static_cast<Py_ssize_t>(size - 1);
  }
  const std::span table(set->table, size);
  for (size_t i = 0; i < slots.size(); ++i) {
    table[slots[i]] = {py::object(members[i]).release().ptr(), hashes.at(i)};
    ++set->used;
  }
  for (const size_t slot : removed) {
    table[slot] = {_PySet_Dummy, -1};
  }
  set->fill = static_cast<Py_ssize_t>(filled.size());
  set->finger = finger;
  if (is_twin) {
    // A subclass's own methods could make other members than those that were laid out.
    const bool is_set = PyObject_IsSubclass(type.ptr(), &PySet_Type.ob_base.ob_base) == 1;
    const py::handle base = &(is_set ? PySet_Type : PyFrozenSet_Type).ob_base.ob_base;
    py::object real = base.attr("__new__")(type, members);
    if (is_set) base.attr("__init__")(real, members);
    give_twin(real, made);
    return real;
  }
  const auto is_found = [&](py::handle member) { return made.contains(member); };
  return std::all_of(members.begin(), members.end(), is_found) ? made : type(members);
}

// Reading a module's member that was not sent refuses the job, and pickle finds the hidden names
// (packing/support/modules.py). A subclass of modules could do both, but `type` would show it.
void watch_modules() {
  static const getattrofunc real = PyModule_Type.tp_getattro;
  PyModule_Type.tp_getattro = [](PyObject* module, PyObject* name) -> PyObject* {
    static const py::handle prefix = py::str("_sent_").release();
    PyObject* const member = real(module, name);
    if (member != nullptr && std::string_view(Py_TYPE(member)->tp_name) == "<unsent>")
      return PyObject_Repr(checked(member).ptr());
    if (member != nullptr || PyUnicode_Tailmatch(name, prefix.ptr(), 0, PY_SSIZE_T_MAX, -1) != 1)
      return member;
    py::error_already_set missing;
    if (const py::object hidden = from_support("hidden_names")) {
      PyObject* const home = PyDict_GetItemString(PyModule_GetDict(module), "__name__");
      PyObject* const names = home != nullptr ? PyDict_GetItem(hidden.ptr(), home) : nullptr;
      if (PyObject* const found = names != nullptr ? PyDict_GetItem(names, name) : nullptr)
        return Py_NewRef(found);
    }
    missing.restore();
    return nullptr;
  };
}

}  // namespace

Bytes compile_support(const std::string& text) {
  try {
    return py::bytes(
        checked(PyMarshal_WriteObjectToString(compiled(text).ptr(), Py_MARSHAL_VERSION)));
  } catch (const py::error_already_set&) {
    return {};  // The job will meet the error again.
  }
}

void adopt_support(const std::string& text, std::string_view code) {
  compiled(text, code);
}

void require_stand_ins() {
  if (!current_run().banned.contains(kPlainValues)) give_up_model(kPlainValues);
}

void doubt_failed_comparison(const py::error_already_set& error) {
  if (from_support("describe_libraries") && error.type().ptr() == PyExc_TypeError &&
      text_of(error.value()).find("not supported between") != std::string::npos) {
    require_stand_ins();
  }
}

py::object without_stand_in(py::handle value) {
  const py::object plain_of = from_support(has_packages() ? "plain_of_scalar" : "plain_of");
  return plain_of ? plain_of(value) : py::reinterpret_borrow<py::object>(value);
}

py::object from_support(const char* name) {
  const py::handle support = PyDict_GetItemString(PyImport_GetModuleDict(), kSupportModule);
  return support ? py::getattr(support, name, py::handle()) : py::object();
}

Support::Support(const JobRequest& request, py::object module) : module_(std::move(module)) {
  static const py::handle lay_out =
      py::cpp_function(lay_out_set, py::arg("type"), py::arg("members"), py::arg("size"),
                       py::arg("slots"), py::arg("removed"), py::arg("hashes") = py::bytes(),
                       py::arg("finger") = 0)
          .release();
  const py::dict names = module_.attr("__dict__");
  names["__builtins__"] = py::module_::import("builtins");
  names["lay_out_set"] = lay_out;
  static const py::handle watch = py::cpp_function(watch_modules).release();
  names["watch_modules"] = watch;
  static const py::handle dispute =
      py::cpp_function([](bool ipv4, bool ipv6, bool networks) {
        const ClientPython before = followed_client;
        follow_client({before.minor, ipv4, ipv6, networks, before.later_changes});
      }).release();
  names["dispute_addresses"] = dispute;
  static const py::handle follow = py::cpp_function([](const std::string& change) {
                                     ClientPython client = followed_client;
                                     client.later_changes.push_back(change);
                                     follow_client(client);
                                   }).release();
  names["follow_change"] = follow;
  names["sum"] = sum_of_python(request.python_minor);
  checked(PyEval_EvalCode(compiled(request.support).ptr(), names.ptr(), names.ptr()));
  if (!job_attachment.empty()) {
    names["attached"] =
        py::memoryview::from_memory(job_attachment.data(), std::ssize(job_attachment));
  }
  names["has_stand_ins"] = current_run().banned.contains(kPlainValues);
  expected_ = module_.attr("prepare")(request.expected);
}

void Support::check(const py::dict& parameters) const {
  const py::object difference = module_.attr("find_difference")(expected_, parameters);
  if (!difference.is_none()) throw Error(ErrorCode::kRefused, "{}", text_of(difference));
}

Error not_rebuilt(const py::error_already_set& error) {
  return as_newer_feature(error).value_or(
      Error(ErrorCode::kRefused, "what the job uses cannot be rebuilt on Python {}: {}: {}",
            python_version(), text_of(error.type().attr("__name__")), text_of(error.value())));
}

}  // namespace chunkwise
