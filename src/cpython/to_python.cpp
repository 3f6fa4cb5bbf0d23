#include "cpython/convert.h"
#include "cpython/objects.h"
#include "cpython/package_calls.h"
#include "cpython/scalars.h"
#include "program/built_times.h"
#include "program/packages.h"

namespace chunkwise {
namespace {

py::object bound_to_python(const Value& value, Definitions& definitions) {
  if (!value.bound()) throw NotPlainData("an unbound item");
  return to_python(value, definitions);
}

py::tuple items_to_python(std::span<const Value> items, Definitions& definitions) {
  py::tuple tuple(items.size());
  for (size_t i = 0; i < items.size(); ++i) {
    PyTuple_SET_ITEM(tuple.ptr(), i, bound_to_python(items[i], definitions).release().ptr());
  }
  return tuple;
}

py::object fill(py::object dict, std::span<const Value> items, Definitions& definitions) {
  for (size_t i = 0; i + 1 < items.size(); i += 2) {
    dict[bound_to_python(items[i], definitions)] = bound_to_python(items[i + 1], definitions);
  }
  return dict;
}

py::object set_to_python(const py::tuple& members, const Definitions& definitions) {
  py::object set = checked(PySet_New(members.ptr()));
  for (size_t i = 0; definitions.arrivals != nullptr && i < members.size(); ++i) {
    definitions.arrivals->note(set, members[i]);
  }
  return set;
}

py::object class_at(int64_t index, const Definitions& definitions) {
  if (static_cast<size_t>(index) >= definitions.classes.size() || !definitions.classes[index]) {
    throw NotPlainData("an object of an unknown class");
  }
  return definitions.classes[index];
}

py::object object_to_python(const Value& value, Definitions& definitions) {
  const py::tuple items = items_to_python(value.items(), definitions);
  std::vector<py::handle> names;
  std::vector<py::handle> attributes;
  for (size_t i = 0; i < items.size(); i += 2) {
    names.emplace_back(PyTuple_GET_ITEM(items.ptr(), i));
    attributes.emplace_back(PyTuple_GET_ITEM(items.ptr(), i + 1));
  }
  return make_instance(class_at(value.number(), definitions), names, attributes);
}

py::object function_to_python(const Value& value, const Definitions& definitions) {
  const auto index = static_cast<size_t>(value.number());
  if (index < definitions.functions.size() && definitions.functions[index]) {
    return definitions.functions[index];
  }
  if (!definitions.make_function) throw NotPlainData("an unknown function");
  return definitions.make_function(value);
}

}  // namespace

py::object make_instance(py::handle type, std::span<const py::handle> names,
                         std::span<const py::handle> attributes) {
  static const py::handle kEnum = for_ever(library_object("enum.Enum"));
  if (!PyType_Check(type.ptr())) return py::reinterpret_borrow<py::object>(type);  // Numbered.
  if (second_table_of(type) != nullptr) return make_second_record(type, attributes);
  auto* raw_type = reinterpret_cast<PyTypeObject*>(type.ptr());
  if (PyType_IsSubtype(raw_type, reinterpret_cast<PyTypeObject*>(kEnum.ptr())) != 0) {
    return type(attributes.back());
  }
  if (PyType_IsSubtype(raw_type, &PyTuple_Type) != 0) {
    py::tuple items(attributes.size());
    for (size_t i = 0; i < attributes.size(); ++i) {
      items[i] = attributes[i];
    }
    return checked(PyTuple_Type.tp_new(raw_type, py::make_tuple(items).ptr(), nullptr));
  }
  const newfunc allocate = PyExceptionClass_Check(type.ptr())
                               ? reinterpret_cast<PyTypeObject*>(PyExc_BaseException)->tp_new
                               : PyBaseObject_Type.tp_new;
  py::object object = checked(allocate(raw_type, py::tuple().ptr(), nullptr));
  for (size_t i = 0; i < names.size(); ++i) {
    checked(PyObject_GenericSetAttr(object.ptr(), names[i].ptr(), attributes[i].ptr()));
  }
  return object;
}

py::object to_python(const Value& value, Definitions& definitions) {
  if (py::object scalar = scalar_to_python(value)) return scalar;
  static const py::handle kCollections = for_ever(library_object("collections"));
  const auto items = [&] { return items_to_python(value.items(), definitions); };
  const auto dict = [&](py::object empty) {
    return fill(std::move(empty), value.items(), definitions);
  };
  switch (value.kind()) {
    case Kind::kTuple:
      return items();
    case Kind::kList:
      return checked(PySequence_List(items().ptr()));
    case Kind::kSet:
      return set_to_python(items(), definitions);
    case Kind::kFrozenSet:
      return checked(PyFrozenSet_New(items().ptr()));
    case Kind::kDeque:
      return kCollections.attr("deque")(
          items(), value.number() < 0 ? py::none() : py::object(py::int_(value.number())));
    case Kind::kDict:
      return dict(py::dict());
    case Kind::kCounter:
      return dict(kCollections.attr("Counter")());
    case Kind::kOrderedDict:
      return dict(kCollections.attr("OrderedDict")());
    case Kind::kDefaultDict:
      return dict(
          kCollections.attr("defaultdict")(bound_to_python(value.items().back(), definitions)));
    case Kind::kRecord:
      if (definitions.records == nullptr) throw NotPlainData("a record");
      return definitions.records->make(value);
    case Kind::kObject:
      return object_to_python(value, definitions);
    case Kind::kFunction:
      return function_to_python(value, definitions);
    case Kind::kLibrary:
      return library_object(std::string(value.text()));
    case Kind::kBuilt:
      if (value.text() == kClassValue && value.items().size() == 1) {
        return class_at(value.items().front().number(), definitions);
      }
      if (on_kept_array != nullptr && value.text() == kKeptValue) on_kept_array();
      return library_object(std::string(value.text()))(
          *(wall_time_of(value) ? items_to_python(value.items().first(2), definitions) : items()));
    default:
      return {};
  }
}

}  // namespace chunkwise
