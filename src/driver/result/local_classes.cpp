#include "driver/result/local_classes.h"

#include <fmt/format.h>

#include <algorithm>

#include "driver/support.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

using namespace pybind11::literals;

constexpr int kRecipeProtocol = 4;

bool is_known_to_client(py::handle type) {
  const py::object module = type.attr("__module__");
  // The Python client has never run a Source, which it sends as this module.
  if (is_local(type) || (from_support("hidden_names") && text_of(module) == "job")) return false;
  const py::object home = py::module_::import("sys").attr("modules").attr("get")(module);
  return py::getattr(home, type.attr("__name__"), py::none()).is(type);
}

// As the class or a base holds it. Null if none does.
PyObject* member_of(py::handle type, const std::string& name) {
  return _PyType_Lookup(reinterpret_cast<PyTypeObject*>(type.ptr()), py::str(name).ptr());
}

bool reads_own_way(py::handle type) {
  return !Py_IS_TYPE(member_of(type, "__getattribute__"), &PyWrapperDescr_Type);
}

// Objects that these methods tell apart could become one key in the client.
void require_usual_equality(py::handle type) {
  for (const char* name : {"__eq__", "__hash__"}) {
    const py::object code = py::getattr(type.attr(name), "__code__", py::none());
    if (code.is_none() || text_of(code.attr("co_filename")) == "<string>") continue;
    throw py::type_error(fmt::format("it holds a {}, whose own {} would be lost",
                                     text_of(type.attr("__name__")), name));
  }
}

py::object dataclass_recipe(py::handle type) {
  py::list fields;
  py::list ignored;
  for (const py::handle field : library_object("dataclasses.fields")(type)) {
    fields.append(field.attr("name"));
    if (!py::bool_(field.attr("compare"))) ignored.append(field.attr("name"));
  }
  const py::object given = type.attr("__dataclass_params__");
  const py::dict options("eq"_a = given.attr("eq"), "order"_a = given.attr("order"),
                         "frozen"_a = given.attr("frozen"));
  return py::make_tuple(library_object("dataclasses.make_dataclass"),
                        py::make_tuple(type.attr("__name__"), fields, options, ignored));
}

void require_only_attributes(py::handle object) {
  const PyTypeObject* base = Py_TYPE(object.ptr());
  while ((base->tp_flags & Py_TPFLAGS_IMMUTABLETYPE) == 0) {
    base = base->tp_base;
  }
  const bool is_member = py::isinstance(object, library_object("enum.Enum"));
  if (!is_member && (base == &PyBaseObject_Type || PyExceptionInstance_Check(object.ptr()))) return;
  throw py::type_error(fmt::format("it holds a {}, which would be no {} any more",
                                   Py_TYPE(object.ptr())->tp_name,
                                   is_member ? "Enum" : base->tp_name));
}

// The attributes that pickle would set. Null if it would run code of the class, which may set any.
py::object attributes_in_recipe(py::handle object) {
  const py::object recipe = object.attr("__reduce_ex__")(kRecipeProtocol);
  if (!PyTuple_Check(recipe.ptr()) || py::len(recipe) < 3 || py::hasattr(object, "__setstate__") ||
      !library_object("copyreg.__newobj__").is(py::object(recipe[py::int_(0)]))) {
    return {};
  }
  const py::object state = recipe[py::int_(2)];
  if (state.is_none()) return py::dict();
  return PyDict_Check(state.ptr()) ? state : py::object();
}

// Its own recipe may leave out what cannot be sent.
py::dict attributes_to_send(py::handle object) {
  py::dict sent;
  const py::object attributes = attributes_with_slots(object);
  if (!attributes) return sent;
  const py::object kept = attributes_in_recipe(object);
  for (const auto [name, value] : py::dict(attributes)) {
    if (!kept || kept.contains(name)) sent[name] = value;
  }
  return sent;
}

// A field may also be a property, or have its value in the class.
py::dict state_of_dataclass(py::handle object) {
  require_only_attributes(object);
  py::dict state = attributes_to_send(object);
  state.attr("pop")("__orig_class__", py::none());  // Left by a call of `Generic[int]`.
  for (const py::handle field : library_object("dataclasses.fields")(object)) {
    const py::object name = field.attr("name");
    if (const py::object value = py::getattr(object, name, py::handle())) state[name] = value;
  }
  return state;
}

}  // namespace

bool is_local(py::handle definition) {
  return text_of(py::getattr(definition, "__qualname__", py::str())).find('<') != std::string::npos;
}

py::object recipe_of_local_class(py::handle object) {
  const bool is_class = PyType_Check(object.ptr());
  const py::handle type = is_class ? object : py::type::handle_of(object);
  const bool is_tuple =
      PyType_HasFeature(reinterpret_cast<PyTypeObject*>(type.ptr()), Py_TPFLAGS_TUPLE_SUBCLASS);
  if (!py::hasattr(type, is_tuple ? "_fields" : "__dataclass_fields__") || is_known_to_client(type))
    return {};
  if (is_class) {
    require_usual_equality(type);
    if (!is_tuple) return dataclass_recipe(type);
    return py::make_tuple(library_object("collections.namedtuple"),
                          py::make_tuple(type.attr("__name__"), type.attr("_fields")));
  }
  // Its own recipe may rely on methods that the client's class lacks.
  const py::object maker = library_object("copyreg.__newobj__");
  if (!is_tuple) return py::make_tuple(maker, py::make_tuple(type), state_of_dataclass(object));
  const py::object items = checked(PyTuple_GetSlice(object.ptr(), 0, PY_SSIZE_T_MAX));
  const py::object attributes = py::getattr(object, "__dict__", py::none());
  if (py::bool_(attributes)) {
    throw py::type_error(fmt::format("it holds a {}, whose attributes would be lost",
                                     text_of(type.attr("__name__"))));
  }
  return py::make_tuple(maker, py::make_tuple(type) + items);
}

std::vector<std::string> fields_in_local_class(py::handle type) {
  std::vector<std::string> names;
  if (!py::hasattr(type, "__dataclass_fields__") || is_known_to_client(type)) return names;
  const bool may_give_any = member_of(type, "__getattr__") != nullptr || reads_own_way(type);
  for (const py::handle field : library_object("dataclasses.fields")(type)) {
    std::string name = text_of(field.attr("name"));
    if (may_give_any || member_of(type, name) != nullptr) names.push_back(std::move(name));
  }
  return names;
}

bool has_computed_field(py::handle type) {
  return std::ranges::any_of(fields_in_local_class(type), [&](const std::string& name) {
    PyObject* const member = member_of(type, name);
    return reads_own_way(type) || (member != nullptr && Py_TYPE(member)->tp_descr_set != nullptr);
  });
}

py::object attributes_with_slots(py::handle object) {
  const py::list slots = library_object("copyreg._slotnames")(py::type::handle_of(object));
  if (slots.empty()) return py::getattr(object, "__dict__", py::handle());
  py::dict attributes;
  for (const py::handle name : slots) {
    if (py::hasattr(object, name)) attributes[name] = object.attr(name);
  }
  attributes.attr("update")(py::getattr(object, "__dict__", py::dict()));
  return attributes;
}

}  // namespace chunkwise
