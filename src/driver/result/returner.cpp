#include "driver/result/returner.h"

#include <absl/cleanup/cleanup.h>

#include "cpython/convert.h"
#include "cpython/packages.h"
#include "cpython/record_dicts.h"
#include "driver/resident_support.h"
#include "driver/result/identities.h"
#include "driver/support.h"
#include "frontend/remote/stand_in.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

using namespace pybind11::literals;

// The name under which the client knows a function or class that it sent, or else null.
py::object name_in_client(py::handle object) {
  if (PyCallable_Check(object.ptr()) == 0 || !py::hasattr(object, "__qualname__")) return {};
  const py::object home = py::module_::import("sys").attr("modules").attr("get")(
      py::getattr(object, "__module__", py::none()));
  if (!PyModule_Check(home.ptr())) return {};
  auto names = py::reinterpret_borrow<py::dict>(PyModule_GetDict(home.ptr()));
  if (const py::object hidden = from_support("hidden_names"))
    names = hidden.attr("get")(object.attr("__module__"), names);
  for (auto [name, value] : names) {
    if (value.is(object) && text_of(name).starts_with("_sent_")) return py::str(name);
  }
  return {};
}

py::object state_with_key(py::handle names) {
  if (names.is_none()) return py::none();
  return py::make_tuple(py::none(), py::dict("_key"_a = names));
}

// For a record, or a dict that was made from one. `own` is the client's class, if it has one.
py::object recipe_of_record(py::handle record, const py::object& own) {
  if (!own && is_table_record(record)) {
    return py::make_tuple(library_object("types.SimpleNamespace"), py::tuple(),
                          fields_of_record(record));
  }
  // A column may have taken the name.
  const py::tuple parts = py::type::handle_of(record).attr("__reduce__")(record);
  return py::make_tuple(own ? own : library_object("builtins.dict"), py::tuple(),
                        own ? state_with_key(parts[2]) : py::none(), py::none(), parts[4]);
}

// None for all that the table is to decide.
py::object recipe_of_driver(py::handle object, const py::object& record) {
  if (is_table_record(object) || py::type::handle_of(object).is(record_dict_type())) {
    return recipe_of_record(object, record);
  }
  if (is_stand_in(object)) return object.attr("__reduce_ex__")(0);
  if (py::object name = name_in_client(object)) return name;
  if (py::object original = recipe_of_original(object)) return original;
  if (py::object laid_out = recipe_of_set_subclass(object)) return laid_out;
  const py::object of_package = has_packages() ? from_support("package_recipe") : py::object();
  return of_package ? of_package(object) : py::none();
}

}  // namespace

Returner::Returner() {
  const py::object own = from_support("Returner");
  const py::object sent = from_support("sent_job");
  const py::cpp_function of_driver([record = from_support("Record")](py::handle object) {
    return recipe_of_driver(object, record);
  });
  returner_ = (own ? own : resident_support().attr("Returner"))(
      of_driver, sent ? sent : py::none(), static_cast<bool>(from_support("hidden_names")));
}

py::object Returner::reducer() const {
  return returner_.attr("recipe");
}

void Returner::dump(py::handle pickler, py::handle value) const {
  // Pickle looks up the functions that recipes name, also for a request that brought no module.
  const auto modules = py::reinterpret_borrow<py::dict>(PyImport_GetModuleDict());
  const bool lends = !modules.contains(kSupportModule);
  if (lends) modules[kSupportModule] = resident_support();
  const absl::Cleanup take_back = [&] {
    if (lends && PyDict_DelItemString(modules.ptr(), kSupportModule) != 0) PyErr_Clear();
  };
  pickler.attr("dump")(value);
  returner_.attr("forget")();
}

bool Returner::has_made_class() const {
  return returner_.attr("has_made_class").cast<bool>();
}

bool Returner::is_bare(py::handle type) const {
  return returner_.attr("is_bare")(type).cast<bool>();
}

bool has_record_class() {
  return static_cast<bool>(from_support("Record"));
}

py::object record_class() {
  return has_record_class() ? from_support("Record") : library_object("types.SimpleNamespace");
}

py::object state_of_records(const Schema& schema) {
  py::list names;
  for (const ColumnIndex column : schema.key) {
    names.append(schema.columns[column].name);
  }
  return state_with_key(py::tuple(names));
}

}  // namespace chunkwise
