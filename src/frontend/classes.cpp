#include "frontend/classes.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/objects.h"
#include "cpython/packages.h"
#include "frontend/hooks/models.h"
#include "frontend/place.h"

namespace chunkwise {
namespace {

bool derives_from(py::handle type, py::handle base) {
  return PyType_Check(type.ptr()) &&
         PyType_IsSubtype(reinterpret_cast<PyTypeObject*>(type.ptr()),
                          reinterpret_cast<PyTypeObject*>(base.ptr())) != 0;
}

// The module and qualified name that a function was written with. Empty for anything else.
std::string origin_of(py::handle member) {
  if (!PyFunction_Check(member.ptr())) return "";
  const py::object module = Place::in_dict(PyFunction_GET_GLOBALS(member.ptr()), "__name__").get();
  const auto* const code = reinterpret_cast<PyCodeObject*>(PyFunction_GET_CODE(member.ptr()));
  if (!module || !PyUnicode_Check(module.ptr())) return "";
  return module.cast<std::string>() + "." + py::handle(code->co_qualname).cast<std::string>();
}

// Null if it has none.
py::object model_of_method(py::handle member) {
  const std::string origin = origin_of(member);
  if (origin.empty()) return {};
  return Place::in_dict(Models::get().helper("METHODS"), origin).get();
}

// A protocol class has this in place of `__init__`. It calls the next one.
bool is_protocol_init(py::handle member) {
  return origin_of(member) == "typing._no_init_or_replace_init";
}

bool is_protocol_hook(py::handle member) {
  const std::string origin = origin_of(py::getattr(member, "__func__", member));
  return origin.starts_with("typing.") && origin.ends_with("_proto_hook");
}

bool is_field_getter(py::handle member) {
  return std::string_view(Py_TYPE(member.ptr())->tp_name).ends_with("_tuplegetter");
}

bool is_allowed_base(py::handle base, ClassKind kind) {
  static const Names harmless = {"builtins.object", "abc.ABC", "typing.Generic", "typing.Protocol"};
  static const Names of_enums = {
      "builtins.object", "builtins.int", "builtins.float", "builtins.str", "enum.Enum",
      "enum.ReprEnum",   "enum.IntEnum", "enum.StrEnum",   "enum.Flag",    "enum.IntFlag"};
  const std::string name = library_name(base).value_or("");
  if (kind == ClassKind::kNamedTuple && name == "builtins.tuple") return true;
  if (kind == ClassKind::kEnum) return of_enums.contains(name);
  return kind == ClassKind::kException || harmless.contains(name);
}

bool is_copied_into_enum(py::handle type, const std::string& name, py::handle member) {
  return among(name, {"__repr__", "__str__", "__format__", "__reduce_ex__"}) &&
         member.is(py::getattr(type.attr("__bases__")[py::int_(-1)], name.c_str(), py::none()));
}

// Whether dataclass or namedtuple made the function for this very class and name.
bool is_generated(py::handle type, const std::string& name, py::handle function) {
  const py::object members = type.attr("__dict__");
  const auto own_name = function.attr("__name__").cast<std::string>();
  return (members.contains("__dataclass_fields__") || members.contains("_fields")) &&
         (own_name == name || own_name.starts_with("_dataclass_") ||
          (name == "__replace__" && own_name == "_replace"));
}

// A special method that is none of the job's functions, and that a rebuilt class would lack.
bool is_borrowed(py::handle type, const std::string& name, py::handle member,
                 const JobSource& source) {
  static const Names harmless = {"__doc__", "__new__", "__new_member__", "__class_getitem__",
                                 "__init_subclass__"};
  if (!is_special(name) || harmless.contains(name)) return false;
  const bool is_enum = kind_of_class(type) == ClassKind::kEnum;
  if (member.is_none()) return is_enum || name != "__hash__";
  const bool is_function = PyFunction_Check(member.ptr());
  if (is_function && source.definition_of(member.attr("__code__")) != nullptr) return false;
  if (is_enum ? is_copied_into_enum(type, name, member)
              : is_function && is_generated(type, name, member)) {
    return false;
  }
  return is_behaviour(member) || PyCallable_Check(member.ptr()) != 0;
}

// A property or constant beside the members, which are all that pieces know of an enum.
bool is_extra_of_enum(const std::string& name, py::handle member) {
  if (name.starts_with('_')) return false;
  return name == "name" || name == "value" || is_literal(member) ||
         (!is_behaviour(member) && !py::getattr(member, "fget", py::none()).is_none());
}

// Pieces take a named tuple's fields, and what a loop over it gives, to be its items. They make one
// from its fields alone.
bool hides_items(py::handle type, const std::string& name, py::handle member) {
  return kind_of_class(type) == ClassKind::kNamedTuple &&
         (among(name, {"__iter__", "__len__", "__getitem__", "__init__"}) ||
          (type.attr("_fields").contains(name) && !is_field_getter(member)));
}

std::string why_not_plain_members(py::handle type, const JobSource& source) {
  static const Names intrusive = {"__new__",     "__del__",     "__getattr__",
                                  "__setattr__", "__delattr__", "__getattribute__",
                                  "__get__",     "__index__",   "__length_hint__"};
  const py::dict members(type.attr("__dict__"));
  for (auto [key, member] : members) {
    const auto name = key.cast<std::string>();
    if (model_of_method(member) || is_protocol_init(member) || is_protocol_hook(member)) continue;
    if (name == "__init__" && member.is(library_object("builtins.object").attr(key))) continue;
    if (name == "__subclasshook__") return "which has virtual subclasses";
    if (is_borrowed(type, name, member, source) ||
        (kind_of_class(type) == ClassKind::kEnum && is_extra_of_enum(name, member)) ||
        hides_items(type, name, member)) {
      return "which defines " + name;
    }
    if (!PyFunction_Check(member.ptr()) && !py::isinstance<py::staticmethod>(member)) continue;
    const py::object code = py::getattr(member, "__func__", member).attr("__code__");
    const bool by_job = source.definition_of(code) != nullptr;
    // A dataclass or named tuple has generated methods, which Class describes.
    const bool generated = !by_job && kind_of_class(type) != ClassKind::kPlain &&
                           !py::str(code.attr("co_filename")).contains("functools");
    // Values such as a named tuple are copied and pickled without asking.
    const bool hooks_value = is_copy_hook(name) && !outline_of(type).is_mutable();
    if (by_job ? intrusive.contains(name) || hooks_value : !generated && name.starts_with("__")) {
      return "which defines " + name;
    }
  }
  return "";
}

std::string role_of(py::handle field) {
  return field.attr("_field_type").attr("name").cast<std::string>();
}

// Each combination is a member, so they are few. A rebuilt class has them in the order of their
// bits.
bool has_plain_flags(py::handle type) {
  constexpr size_t kMostFlags = 10;
  int64_t next = 1;
  for (py::handle flag : type) {
    if (!py::int_(next).equal(py::object(flag.attr("value")))) return false;
    next *= 2;
    if (next > int64_t{1} << kMostFlags) return false;
  }
  py::set values;
  for (auto [name, flags] : py::dict(type.attr("__members__"))) {
    const py::object value = flags.attr("value");
    if (!PyLong_CheckExact(value.ptr()) || value < py::int_(0) || value >= py::int_(next))
      return false;
    values.add(value);
  }
  // A combination keeps the value that first asked for it, such as False.
  for (auto [bits, flags] : py::dict(type.attr("_value2member_map_"))) {
    if (!PyLong_CheckExact(flags.attr("_value_").ptr())) return false;
  }
  const py::object base = type.attr("__base__");
  return values.size() == py::len(type.attr("__members__")) && !has_own_missing(type) &&
         py::len(type.attr("__bases__")) == 1 && !is_job_class(base) &&
         !is_job_class(find_member(type, "__init__")->owner) &&
         type.attr("_boundary_").is(base.attr("_boundary_"));
}

std::string why_not_plain_enum(py::handle type) {
  if (is_flags(type) && !has_plain_flags(type)) return "whose flags are not the lowest ten bits";
  const py::object mixed_in = type.attr("_member_type_");
  for (py::handle member : type) {
    for (py::handle name : member.attr("__dict__")) {
      static const Names own = {"_name_", "_value_", "_sort_order_", "__objclass__", "_inverted_"};
      const auto word = name.cast<std::string>();
      if (word.starts_with('_') ? !own.contains(word) : !is_literal(member.attr(name))) {
        return "whose members have private or changeable attributes";
      }
    }
    if (!mixed_in.is(library_object("builtins.object")) &&
        mixed_in.attr("__eq__")(member, member.attr("value")).ptr() != Py_True) {
      return "whose members differ from their values";
    }
    if (PyObject_Hash(member.attr("value").ptr()) != -1) continue;
    PyErr_Clear();
    return "whose values can be changed";
  }
  return "";
}

// Pieces rebuild a dataclass from the fields that it compares, and those of its bases.
bool is_rebuilt_otherwise(py::handle type, py::handle field) {
  const bool compared = bool(py::bool_(field.attr("compare")));
  for (py::handle base : type.attr("__bases__")) {
    const py::dict fields = py::getattr(base, "__dataclass_fields__", py::dict());
    const py::object name = field.attr("name");
    if (fields.contains(name) && bool(py::bool_(fields[name].attr("compare"))) != compared)
      return true;
  }
  const bool shown = bool(py::bool_(field.attr("repr"))) &&
                     bool(py::bool_(type.attr("__dataclass_params__").attr("repr")));
  return !(compared && shown) && is_job_class(find_member(type, "__str__")->owner);
}

// Whether the constructor leaves a default in the class depends on how the class got its slots.
bool is_stored_otherwise(py::handle type, py::handle field) {
  if (role_of(field) != "_FIELD") return false;
  const auto name = field.attr("name").cast<std::string>();
  const auto member = find_member(type, name);
  const bool is_slot = member && Py_IS_TYPE(member->value.ptr(), &PyMemberDescr_Type);
  return !takes_attribute(type, name) || (is_slot && !bool(py::bool_(field.attr("init"))) &&
                                          (has_dict(type) || !member->owner.is(type)));
}

std::string why_not_plain_dataclass(py::handle type) {
  // It would take some of a dataclass's methods from one base, and others from the next.
  const auto is_dataclass = [](py::handle base) {
    return py::hasattr(base, "__dataclass_fields__");
  };
  const py::tuple bases = type.attr("__bases__");
  if (!type.attr("__dict__").contains("__dataclass_fields__")) {
    if (std::count_if(bases.begin(), bases.end(), is_dataclass) > 1)
      return "which extends two dataclasses";
    if (!is_dataclass(bases[0]) && outline_of(type).equality) {
      const py::object own = find_member(type, "__eq__")->owner;
      if (!is_dataclass(own)) return "which extends a dataclass, and another class with __eq__";
    }
  }
  const py::object options = type.attr("__dataclass_params__");
  if (bool(py::bool_(options.attr("unsafe_hash")))) return "which has unsafe_hash";
  if (!bool(py::bool_(options.attr("init")))) return "which has no generated __init__";
  for (py::handle field : type.attr("__dataclass_fields__").attr("values")()) {
    if (role_of(field) == "_FIELD_INITVAR") continue;
    if (!field.attr("hash").is_none() || is_rebuilt_otherwise(type, field) ||
        is_stored_otherwise(type, field))
      return fmt::format("whose field {} is special", field.attr("name").cast<std::string>());
  }
  return "";
}

// Whether the node is `x.__dict__` or `vars(x)`, and may be changed.
bool opens_attributes(const Node& node) {
  const bool is_vars = node.kind == Syntax::kCall && node.at("func").is_name("vars");
  if (!is_vars && node.word("attr") != "__dict__") return false;
  const Node& user = *node.parent;
  if (user.kind == Syntax::kSubscript) return user.word("ctx") != "Load";
  if (user.kind == Syntax::kAttribute)
    return !among(user.word("attr"), {"items", "keys", "values", "get", "copy"});
  return user.kind == Syntax::kAssign || user.kind == Syntax::kNamedExpr;
}

bool assigns_after_construction(const JobSource& source, bool by_syntax) {
  const auto assigns = [&](const Node& node) {
    const bool is_plain =
        node.is_name("setattr") || (node.kind == Syntax::kAttribute && node.word("ctx") != "Load");
    if (!(by_syntax && is_plain) && node.word("attr") != "__setattr__" && !opens_attributes(node))
      return false;
    const Node& scope = node.enclosing_scope();
    return scope.kind != Syntax::kFunctionDef ||
           !among(scope.word("name"), {"__init__", "__post_init__"});
  };
  return std::ranges::any_of(source.units(), [&](const auto& unit) {
    return std::ranges::any_of(unit->tree->nodes, assigns);
  });
}

// What a generated constructor gives a parameter that is left out; null if nothing.
py::object default_in(py::handle constructor, py::handle parameter) {
  if (!PyFunction_Check(constructor.ptr())) return {};
  const py::object by_name = constructor.attr("__kwdefaults__");
  if (!by_name.is_none() && by_name.contains(parameter)) return by_name[parameter];
  const py::object code = constructor.attr("__code__");
  const py::object defaults = constructor.attr("__defaults__");
  const py::tuple names = code.attr("co_varnames");
  const auto positional = code.attr("co_argcount").cast<size_t>();
  const size_t count = defaults.is_none() ? 0 : std::min(py::len(defaults), positional);
  for (size_t back = 1; back <= count; ++back) {
    if (parameter.equal(names[positional - back]))
      return py::tuple(defaults)[py::len(defaults) - back];
  }
  return {};
}

// Passes copy named tuples and frozen dataclasses freely, so nothing may tell a copy.
std::string why_not_plain_value(py::handle type, const JobSource& source) {
  const Class outline = outline_of(type);
  const bool is_tuple = outline.kind == ClassKind::kNamedTuple;
  if (!is_tuple && !(outline.frozen && outline.equality)) return "";
  // A container finds an object by its identity before it asks.
  const py::object code = py::getattr(find_member(type, "__eq__")->value, "__code__", py::none());
  if (!code.is_none() && source.definition_of(code) != nullptr) return "which defines __eq__";
  for (py::handle base : type.attr("__mro__")) {
    for (auto [name, member] : py::dict(base.attr("__dict__"))) {
      if (std::string_view(Py_TYPE(member.ptr())->tp_name) == "cached_property") {
        return "which caches " + name.cast<std::string>();
      }
    }
  }
  const bool may_change =
      (!is_tuple || has_dict(type)) && assigns_after_construction(source, is_tuple);
  return may_change ? "whose attributes may yet be assigned" : "";
}

// Slots are read and restored by name.
bool hides_slot(py::handle type) {
  for (py::handle base : type.attr("__mro__")) {
    for (auto [name, member] : py::dict(base.attr("__dict__"))) {
      if (is_job_class(base) && Py_IS_TYPE(member.ptr(), &PyMemberDescr_Type) &&
          !Py_IS_TYPE(find_member(type, name.cast<std::string>())->value.ptr(),
                      &PyMemberDescr_Type)) {
        return true;
      }
    }
  }
  return false;
}

// A rebuilt class has its own copy of each method, so `base + derived` would ask `derived` first.
bool inherits_reflected_operator(py::handle type) {
  static const Names reflected = {"__radd__",     "__rsub__",      "__rmul__",    "__rmatmul__",
                                  "__rtruediv__", "__rfloordiv__", "__rmod__",    "__rdivmod__",
                                  "__rpow__",     "__rlshift__",   "__rrshift__", "__rand__",
                                  "__ror__",      "__rxor__"};
  return std::ranges::any_of(reflected, [&](const std::string& name) {
    const auto member = find_member(type, name);
    return member && is_job_class(member->owner) && !member->owner.is(type);
  });
}

}  // namespace

bool is_job_class(py::handle type) {
  if (!PyType_Check(type.ptr())) return false;
  auto* object = reinterpret_cast<PyTypeObject*>(type.ptr());
  if (!PyType_HasFeature(object, Py_TPFLAGS_HEAPTYPE) ||
      !PyType_HasFeature(object, Py_TPFLAGS_BASETYPE) || is_package_class(object)) {
    return false;
  }
  return !library_name(type) && !py::str(type.attr("__module__")).equal(py::str("chunkwise"));
}

bool is_special(std::string_view name) {
  return name.starts_with("__") && name.ends_with("__");
}

bool is_flags(py::handle type) {
  static const py::handle kFlag = for_ever(library_object("enum.Flag"));
  return derives_from(type, kFlag);
}

bool is_hook(std::string_view name) {
  return is_special(name) && !among(name, {"__init__", "__post_init__"});
}

bool is_copy_hook(std::string_view name) {
  return among(name, {"__copy__", "__deepcopy__", "__getstate__", "__setstate__", "__reduce__",
                      "__reduce_ex__"});
}

bool has_virtual_subclasses(py::handle type) {
  return py::getattr(type, "_is_protocol", py::none()).ptr() == Py_True;
}

bool is_frozen_class(py::handle type) {
  return kind_of_class(type) == ClassKind::kDataclass && outline_of(type).frozen;
}

bool has_dict(py::handle type) {
  return reinterpret_cast<PyTypeObject*>(type.ptr())->tp_dictoffset != 0;
}

bool takes_attribute(py::handle type, const std::string& name) {
  const auto member = find_member(type, name);
  if (member && Py_IS_TYPE(member->value.ptr(), &PyMemberDescr_Type)) return true;
  return has_dict(type) && (!member || Py_TYPE(member->value.ptr())->tp_descr_get == nullptr ||
                            (member->is_field && PyFunction_Check(member->value.ptr())));
}

bool is_code(py::handle object) {
  PyObject* const raw = object.ptr();
  if (PyModule_Check(raw) || PyType_Check(raw) || is_list_of_names(object) ||
      Place::is_counter(object))
    return true;
  return PyCallable_Check(raw) != 0 && !is_job_class(py::type::handle_of(object));
}

bool wraps_function(py::handle object) {
  const PyTypeObject* const type = Py_TYPE(object.ptr());
  return type == &PyMethod_Type || type == &PyProperty_Type || type == &PyStaticMethod_Type ||
         type == &PyClassMethod_Type || std::string_view(type->tp_name) == "functools.partial";
}

bool is_list_of_names(py::handle object) {
  return std::string_view(Py_TYPE(object.ptr())->tp_name).starts_with("_localized_") &&
         !is_job_class(py::type::handle_of(object));
}

bool is_job_enum(py::handle type) {
  return is_job_class(type) && kind_of_class(type) == ClassKind::kEnum &&
         !is_job_class(py::type::handle_of(type));
}

bool has_own_missing(py::handle enumeration) {
  return is_job_class(find_member(enumeration, "_missing_")->owner);
}

py::list members_of_enum(py::handle type) {
  return is_job_enum(type) ? py::list(py::reinterpret_borrow<py::object>(type)) : py::list();
}

bool names_enum_member(py::handle type, const std::string& name) {
  return is_job_enum(type) && type.attr("__members__").contains(name) &&
         std::all_of(type.begin(), type.end(), [&](py::handle member) {
           return py::getattr(member, name.c_str(), py::none()).is(py::object(type[name.c_str()]));
         });
}

bool has_member_attribute(py::handle type, const std::string& name) {
  return is_job_enum(type) && (!name.starts_with('_') || name == "_sort_order_") &&
         std::any_of(type.begin(), type.end(),
                     [&](py::handle member) { return member.attr("__dict__").contains(name); });
}

ClassKind kind_of_class(py::handle type) {
  if (PyExceptionClass_Check(type.ptr())) return ClassKind::kException;
  if (second_table_of(type) != nullptr) return ClassKind::kSecondRecord;
  static const py::handle kEnum = for_ever(library_object("enum.Enum"));
  if (derives_from(type, kEnum)) return ClassKind::kEnum;
  if (derives_from(type, reinterpret_cast<PyObject*>(&PyTuple_Type)) &&
      py::hasattr(type, "_fields")) {
    return ClassKind::kNamedTuple;
  }
  return py::hasattr(type, "__dataclass_fields__") ? ClassKind::kDataclass : ClassKind::kPlain;
}

std::optional<Member> find_member(py::handle type, const std::string& name, py::handle after) {
  bool searching = !after;
  for (py::handle base : type.attr("__mro__")) {
    const py::object members = base.attr("__dict__");
    if (searching && members.contains(name) && !is_protocol_init(members[name.c_str()])) {
      if (py::object model = model_of_method(members[name.c_str()]); model && is_job_class(type))
        return Member{py::reinterpret_borrow<py::object>(type), std::move(model)};
      const py::dict fields = py::getattr(type, "__dataclass_fields__", py::dict());
      // The constructor leaves the default of a field with `init=False` in the class.
      const bool is_field = fields.contains(name) && role_of(fields[name.c_str()]) == "_FIELD" &&
                            bool(py::bool_(fields[name.c_str()].attr("init")));
      return Member{py::reinterpret_borrow<py::object>(base), members[name.c_str()], is_field};
    }
    searching = searching || base.is(after);
  }
  return std::nullopt;
}

bool is_behaviour(py::handle member) {
  const PyTypeObject* type = Py_TYPE(member.ptr());
  const bool is_slot =
      type == &PyMemberDescr_Type || type == &PyGetSetDescr_Type || is_field_getter(member) ||
      py::str(py::type::handle_of(member).attr("__module__")).equal(py::str("enum"));
  return type->tp_descr_get != nullptr && !is_slot;
}

bool needs_class(const Member& member) {
  if (member.is_field) return false;
  if (Py_TYPE(member.value.ptr())->tp_descr_get != nullptr) return is_behaviour(member.value);
  return !is_literal(member.value) && !py::isinstance(member.value, member.owner);
}

bool is_literal(py::handle object) {
  PyObject* const raw = object.ptr();
  if (PyTuple_CheckExact(raw) || PyFrozenSet_CheckExact(raw)) {
    return std::all_of(object.begin(), object.end(), is_literal);
  }
  return object.is_none() || PyBool_Check(raw) || PyLong_CheckExact(raw) ||
         PyFloat_CheckExact(raw) || PyUnicode_CheckExact(raw) || PyBytes_CheckExact(raw);
}

py::tuple keys_of_getter(py::handle getter) {
  const py::tuple recipe = getter.attr("__reduce__")();
  return recipe[1];
}

std::string why_not_plain(py::handle type, const JobSource& source) {
  const ClassKind kind = kind_of_class(type);
  std::string why = is_job_class(py::type::handle_of(type)) ? "which has a metaclass" : "";
  for (py::handle base : type.attr("__mro__")) {
    if (!why.empty()) break;
    if (is_job_class(base)) {
      why = why_not_plain_members(base, source);
    } else if (!is_allowed_base(base, kind)) {
      why = "which extends " + base.attr("__name__").cast<std::string>();
    }
  }
  if (why.empty() && kind == ClassKind::kDataclass) why = why_not_plain_dataclass(type);
  if (why.empty() && kind == ClassKind::kEnum) why = why_not_plain_enum(type);
  if (why.empty()) why = why_not_plain_value(type, source);
  if (why.empty() && inherits_reflected_operator(type)) why = "which inherits a reflected operator";
  if (why.empty() && hides_slot(type)) why = "which hides a slot of its base";
  if (why.empty()) return why;
  return fmt::format("an instance of {}, {}", type.attr("__name__").cast<std::string>(), why);
}

std::vector<FieldOfClass> fields_of(py::handle type) {
  std::vector<FieldOfClass> fields;
  const ClassKind kind = kind_of_class(type);
  if (kind == ClassKind::kNamedTuple) {
    for (py::handle name : type.attr("_fields")) {
      fields.push_back(
          {.name = name.cast<std::string>(), .value = default_in(type.attr("__new__"), name)});
    }
  } else if (kind == ClassKind::kDataclass) {
    const py::module_ dataclasses = py::module_::import("dataclasses");
    for (py::handle field : dataclasses.attr("fields")(type)) {
      const auto given = [&](const char* option) {
        const py::object value = field.attr(option);
        return value.is(dataclasses.attr("MISSING")) ? py::object() : value;
      };
      const bool passed = bool(py::bool_(field.attr("init")));
      fields.push_back({field.attr("name").cast<std::string>(),
                        passed && field.attr("kw_only").ptr() != Py_True, passed, given("default"),
                        given("default_factory"), bool(py::bool_(field.attr("compare")))});
      if (passed && !fields.back().factory)
        fields.back().value = default_in(type.attr("__init__"), field.attr("name"));
    }
  }
  return fields;
}

bool has_init_variables(py::handle type) {
  const py::list fields = py::getattr(type, "__dataclass_fields__", py::dict()).attr("values")();
  return std::any_of(fields.begin(), fields.end(),
                     [](py::handle field) { return role_of(field) == "_FIELD_INITVAR"; });
}

Class outline_of(py::handle type) {
  if (const Schema* table = second_table_of(type)) {
    Class outline{.name = "Record",
                  .qualified_name = "Record",
                  .kind = ClassKind::kSecondRecord,
                  .equality = true,
                  .frozen = true,
                  .table = *table};
    std::ranges::transform(table->columns, std::back_inserter(outline.fields), &Column::name);
    return outline;
  }
  Class outline{.name = type.attr("__name__").cast<std::string>(),
                .qualified_name = type.attr("__qualname__").cast<std::string>(),
                .kind = kind_of_class(type)};
  for (const FieldOfClass& field : fields_of(type)) {
    if (field.is_compared) outline.fields.push_back(field.name);
  }
  if (outline.kind == ClassKind::kDataclass) {
    const py::object options = type.attr("__dataclass_params__");
    outline.equality = bool(py::bool_(options.attr("eq")));
    outline.order = bool(py::bool_(options.attr("order")));
    outline.frozen = bool(py::bool_(options.attr("frozen")));
  }
  if (outline.kind != ClassKind::kEnum && type.attr("__hash__").is_none()) {
    outline.constants["__hash__"] = Value::none();
  }
  return outline;
}

}  // namespace chunkwise
