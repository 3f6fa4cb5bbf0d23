#include <algorithm>
#include <map>

#include "base/error.h"
#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/objects.h"
#include "cpython/package_calls.h"
#include "cpython/packages.h"
#include "cpython/rows.h"
#include "cpython/scalars.h"
#include "program/built_times.h"
#include "program/numbered.h"

namespace chunkwise {
namespace {

struct KnownTypes {
  py::handle deque = for_ever(library_object("collections.deque"));
  py::handle counter = for_ever(library_object("collections.Counter"));
  py::handle ordered_dict = for_ever(library_object("collections.OrderedDict"));
  py::handle default_dict = for_ever(library_object("collections.defaultdict"));
  py::handle enumeration = for_ever(library_object("enum.Enum"));
  py::handle slot_names = for_ever(library_object("copyreg._slotnames"));
};

const KnownTypes& known() {
  static const KnownTypes kTypes;
  return kTypes;
}

[[noreturn]] void refuse(py::handle object) {
  throw NotPlainData(fmt::format("a {}", Py_TYPE(object.ptr())->tp_name));
}

// An entry of its `__dict__`, which make_instance would give to a property or a slot of that name.
void require_own_attribute(py::handle object, py::handle name) {
  if (!PyUnicode_CheckExact(name.ptr())) throw NotPlainData("an attribute whose name is no str");
  PyObject* const member = _PyType_Lookup(Py_TYPE(object.ptr()), name.ptr());
  if (member != nullptr && Py_TYPE(member)->tp_descr_set != nullptr)
    throw NotPlainData("an object with an attribute that its class hides");
}

// Of a container, whose copy would have only its items.
void require_no_attributes(py::handle object) {
  PyObject* const* const attributes = _PyObject_GetDictPtr(object.ptr());
  if (attributes != nullptr && *attributes != nullptr && PyDict_GET_SIZE(*attributes) > 0) {
    throw NotPlainData(
        fmt::format("a {} with attributes of its own", Py_TYPE(object.ptr())->tp_name));
  }
}

std::optional<uint32_t> index_in(const std::vector<py::object>& objects, py::handle object) {
  const auto found = std::ranges::find(objects, object.ptr(), [](auto& o) { return o.ptr(); });
  if (found == objects.end()) return std::nullopt;
  return found - objects.begin();
}

bool is_address_type(std::string_view name) {
  return name.starts_with("ipaddress.IPv");
}

// What each class of `ipaddress` is made from. Native code reads the numbers.
py::object address_recipe(py::handle object, std::string_view type) {
  const auto number = [](py::handle address) { return py::int_(address.attr("_ip")); };
  if (type == "ipaddress.IPv4Address") return number(object);
  if (type != "ipaddress.IPv4Network") return py::str(object);
  return py::make_tuple(number(object.attr("network_address")), object.attr("prefixlen"));
}

// The rows of the table that have an encoder here.
bool is_built_type(std::string_view name) {
  return is_address_type(name) ||
         among(name, {"uuid.UUID", "struct.Struct", "string.Template", "builtins.complex",
                      "builtins.range", "builtins.slice", "datetime.datetime", "datetime.time",
                      "datetime.timedelta", "datetime.timezone", "fractions.Fraction",
                      "operator.attrgetter", "operator.itemgetter", "re.Pattern",
                      "statistics.NormalDist", "zoneinfo.ZoneInfo"});
}

// The classes met so far for which is_built_type() holds. Finding a name takes microseconds.
std::map<PyObject*, std::string>& built_types() {
  static std::map<PyObject*, std::string> types;
  return types;
}

class ValueReader {
 public:
  ValueReader(Definitions& definitions, std::vector<const void*>* mutables)
      : definitions_(definitions), mutables_(mutables) {}

  Value read(py::handle object) {
    if (!object) return {};
    if (Value scalar = scalar_to_value(object); scalar.bound()) return scalar;
    constexpr int kMaxDepth = 60;
    if (++depth_ > kMaxDepth) throw NotPlainData("a structure that holds itself or nests deeply");
    Value value = read_compound(object);
    --depth_;
    return value;
  }

 private:
  Value read_compound(py::handle object) {
    PyObject* raw = object.ptr();
    const py::handle type = object.get_type();
    if (PyTuple_CheckExact(raw)) return Value::tuple(items_of(object));
    if (PyFrozenSet_CheckExact(raw)) return Value::of_items(Kind::kFrozenSet, items_of(object));
    if (is_package_class(Py_TYPE(raw))) return package_to_value(object);
    if (definitions_.records != nullptr && type.is(definitions_.records->type())) {
      return definitions_.records->to_value(object);
    }
    if (second_table_of(type) != nullptr) {
      return Value::of_items(Kind::kObject, entries_of(fields_of_record(object)),
                             class_index(type));
    }
    if (Py_TYPE(raw)->tp_name == kRecordClassName) throw NotPlainData("another table's record");
    if (Value container = read_container(object); container.bound()) {
      note_mutable(object);
      return container;
    }
    if (const auto index = index_in(definitions_.classes, object); index && !PyType_Check(raw))
      return numbered_value(*index);
    if (const auto index = index_in(definitions_.classes, type))
      return read_instance(object, *index);
    if (Value function = listed_function(object); function.bound() && !PyType_Check(raw)) {
      return function;
    }
    if (definitions_.read_function) {
      if (Value function = definitions_.read_function(object); function.bound()) return function;
    }
    if (const auto seen = built_types().find(type.ptr());
        seen != built_types().end() && seen->second != "datetime.timezone") {
      return read_built(object, seen->second);
    }
    if (const auto name = library_name(object)) return Value::library(*name);
    if (Py_IS_TYPE(raw, &PyBaseObject_Type)) {
      return Value::library(sentinel_name(object, definitions_.add_class != nullptr));
    }
    if (PyType_Check(raw)) {
      return Value::of_text(Kind::kBuilt, std::string(kClassValue),
                            {Value::integer(class_index(object))});
    }
    if (definitions_.add_function && (PyFunction_Check(raw) || is_adapter(object))) {
      return Value::of_items(Kind::kFunction, {}, definitions_.add_function(object));
    }
    if (const auto name = library_name(type)) {
      if (is_built_type(*name) && !has_row(type)) refuse(object);
      // Getters may count as functions instead.
      if (is_built_type(*name) && !is_adapter(object))
        built_types().emplace(for_ever(py::reinterpret_borrow<py::object>(type)).ptr(), *name);
      return read_built(object, *name);
    }
    if (!PyType_HasFeature(Py_TYPE(raw), Py_TPFLAGS_HEAPTYPE) || !has_plain_layout(object)) {
      refuse(object);
    }
    return read_instance(object, class_index(type));
  }

  Value listed_function(py::handle object) const {
    const auto index = index_in(definitions_.functions, object);
    return index ? Value::of_items(Kind::kFunction, {}, *index) : Value();
  }

  Value read_container(py::handle object) {
    PyObject* raw = object.ptr();
    const py::handle type = object.get_type();
    if (PyList_CheckExact(raw)) return Value::of_items(Kind::kList, items_of(object));
    if (PySet_CheckExact(raw)) {
      const Arrivals* const arrivals = definitions_.arrivals;
      return Value::of_items(Kind::kSet, arrivals == nullptr
                                             ? items_of(object)
                                             : items_of(arrivals->members_of(object)));
    }
    if (PyDict_CheckExact(raw)) return Value::of_items(Kind::kDict, entries_of(object));
    if (type.is(known().counter) || type.is(known().ordered_dict)) require_no_attributes(object);
    if (type.is(known().counter)) return Value::of_items(Kind::kCounter, entries_of(object));
    if (type.is(known().ordered_dict)) {
      return Value::of_items(Kind::kOrderedDict, entries_of(py::dict(object.attr("items")())));
    }
    if (type.is(known().default_dict)) {
      std::vector<Value> items = entries_of(object);
      // Only here does a class count as the function that makes its instances.
      const py::object factory = object.attr("default_factory");
      const Value listed = listed_function(factory);
      items.push_back(listed.bound() ? listed : read(factory));
      return Value::of_items(Kind::kDefaultDict, std::move(items));
    }
    if (type.is(known().deque)) {
      const py::object limit = object.attr("maxlen");
      return Value::of_items(Kind::kDeque, items_of(object),
                             limit.is_none() ? -1 : limit.cast<int64_t>());
    }
    return {};
  }

  Value read_built(py::handle object, const std::string& type) {
    const auto built = [&](const py::tuple& arguments, const std::string& maker) {
      return Value::of_text(Kind::kBuilt, maker, items_of(arguments));
    };
    if (holds_more_than_its_row(object)) refuse(object);
    if (type == "re.Pattern") {
      return built(py::make_tuple(object.attr("pattern"), object.attr("flags")), "re.compile");
    }
    if (type == "zoneinfo.ZoneInfo") {
      // Zones go by identity, and only the cache's own is one object wherever it is asked for.
      const py::object key = object.attr("key");
      const bool is_cached =
          !key.is_none() && object.attr("__reduce__")()[py::int_(1)][py::int_(1)].cast<bool>();
      if (!is_cached || !object.get_type()(key).is(object))
        throw NotPlainData("an uncached time zone");
      return built(py::make_tuple(key), type);
    }
    if (is_address_type(type)) return built(py::make_tuple(address_recipe(object, type)), type);
    if (type == "struct.Struct") return built(py::make_tuple(object.attr("format")), type);
    if (type == "string.Template") {
      if (py::len(object.attr("__dict__")) != 1) refuse(object);
      return built(py::make_tuple(object.attr("template")), type);
    }
    if (type == "uuid.UUID") {
      if (!object.attr("is_safe").attr("value").is_none()) refuse(object);
      return built(py::make_tuple(py::str(object)), type);
    }
    if (type == "statistics.NormalDist") {
      return built(py::make_tuple(object.attr("mean"), object.attr("stdev")), type);
    }
    if (type == "builtins.complex") {
      return built(py::make_tuple(object.attr("real"), object.attr("imag")), type);
    }
    if (type == kDatetimeName) return read_datetime(object);
    // Protocol 4 keeps a datetime's fold.
    if (is_built_type(type)) return built(object.attr("__reduce_ex__")(4)[py::int_(1)], type);
    // Flags such as re.IGNORECASE.
    if (py::isinstance(object, known().enumeration)) {
      return built(py::make_tuple(object.attr("value")), type);
    }
    refuse(object);
  }

  Value read_datetime(py::handle moment) {
    std::vector<Value> items = items_of(moment.attr("__reduce_ex__")(4)[py::int_(1)]);
    if (items.size() == 2 && items[1].kind() == Kind::kBuilt) {
      const auto offset = [&](int fold) {
        return scalar_to_value(moment.attr("replace")(py::arg("fold") = fold).attr("utcoffset")());
      };
      const Value first = offset(0);
      items.push_back(first == offset(1) ? first : Value::none());
    }
    return Value::of_text(Kind::kBuilt, std::string(kDatetimeName), std::move(items));
  }

  // Whether all that the object holds is in its attributes.
  static bool has_plain_layout(py::handle object) {
    // isinstance would ask for its __class__, and so fill a stand-in.
    auto* const enumeration = reinterpret_cast<PyTypeObject*>(known().enumeration.ptr());
    if (PyObject_TypeCheck(object.ptr(), enumeration)) return true;
    if (PyTuple_Check(object.ptr())) return py::hasattr(object, "_fields");
    const py::tuple bases = object.get_type().attr("__mro__");
    return std::all_of(bases.begin(), bases.end(), [](py::handle base) {
      if (is_package_class(reinterpret_cast<PyTypeObject*>(base.ptr()))) return false;
      const auto name = library_name(base);
      return !name || *name == "builtins.object" || *name == "abc.ABC" ||
             name->starts_with("typing.");
    });
  }

  Value read_instance(py::handle object, uint32_t type) {
    std::vector<Value> items;
    const auto add = [&](py::handle name, py::handle value) {
      items.push_back(read(name));
      items.push_back(read(value));
    };
    if (py::isinstance(object, known().enumeration)) {
      const py::object members = object.get_type().attr("_member_map_");
      if (!members.attr("get")(py::getattr(object, "_name_", py::none())).is(object) &&
          !is_combination_of_flags(object))
        throw NotPlainData("an instance of an enum that is none of its members");
      add(py::str("name"), object.attr("_name_"));
      add(py::str("value"), object.attr("_value_"));
    } else if (PyTuple_Check(object.ptr())) {
      require_no_attributes(object);
      if (py::len(object.attr("_fields")) != static_cast<size_t>(Py_SIZE(object.ptr())))
        throw NotPlainData("a named tuple with other items than its fields");
      Py_ssize_t position = 0;
      for (const py::handle name : object.attr("_fields")) {
        add(name, PyTuple_GET_ITEM(object.ptr(), position++));
      }
    } else if (PyExceptionInstance_Check(object.ptr())) {
      refuse(object);
    } else if (shares_attributes(object)) {
      throw NotPlainData("an object whose vars() is kept too");
    } else {
      for (const py::handle name : known().slot_names(object.get_type())) {
        if (py::hasattr(object, name)) add(name, object.attr(name));
      }
      for (const auto [name, value] : py::dict(py::getattr(object, "__dict__", py::dict()))) {
        require_own_attribute(object, name);
        add(name, value);
      }
      if (!is_frozen(object)) note_mutable(object);
    }
    return Value::of_items(Kind::kObject, std::move(items), type);
  }

  static bool is_combination_of_flags(py::handle object) {
    if (!py::isinstance(object, library_object("enum.Flag"))) return false;
    const py::handle type = object.get_type();
    const py::object bits = object.attr("_value_");
    return (bits & type.attr("_flag_mask_")).equal(bits) &&
           type.attr("_value2member_map_").attr("get")(bits).is(object);
  }

  static bool is_frozen(py::handle object) {
    const py::object options = py::getattr(object.get_type(), "__dataclass_params__", py::none());
    return !options.is_none() && bool(py::bool_(options.attr("frozen"))) &&
           bool(py::bool_(options.attr("eq")));
  }

  uint32_t class_index(py::handle type) {
    if (const auto index = index_in(definitions_.classes, type)) return *index;
    if (!definitions_.add_class) throw NotPlainData("a class that the loop does not know");
    return definitions_.add_class(type);
  }

  std::vector<Value> items_of(py::handle iterable) {
    std::vector<Value> items;
    items.reserve(py::len_hint(iterable));
    for (const py::handle item : iterable) {
      items.push_back(read(item));
    }
    return items;
  }

  std::vector<Value> entries_of(py::handle dict) {
    std::vector<Value> items;
    items.reserve(2 * PyDict_GET_SIZE(dict.ptr()) + 1);
    for (const auto [key, value] : py::reinterpret_borrow<py::dict>(dict)) {
      items.push_back(read(key));
      items.push_back(read(value));
    }
    return items;
  }

  void note_mutable(py::handle object) {
    if (mutables_ != nullptr) mutables_->push_back(object.ptr());
  }

  Definitions& definitions_;
  std::vector<const void*>* mutables_;
  int depth_ = 0;
};

}  // namespace

bool is_rebuilt(py::handle object) {
  if (is_package_class(Py_TYPE(object.ptr())))
    return library_object("_packages.is_fixed")(object).cast<bool>();
  if (PyCFunction_Check(object.ptr()) || PyMethod_Check(object.ptr()))
    return library_name(object).has_value();
  return is_built_type(library_name(object.get_type()).value_or(""));
}

bool is_adapter(py::handle object) {
  const std::string_view type = Py_TYPE(object.ptr())->tp_name;
  return PyMethod_Check(object.ptr()) ||
         among(type, {"operator.attrgetter", "operator.itemgetter", "operator.methodcaller",
                      "functools.partial"});
}

bool shares_attributes(py::handle object) {
  const py::object attributes = py::getattr(object, "__dict__", py::handle());
  return attributes && attributes.ref_count() > 2;
}

Value to_value(py::handle object, Definitions& definitions, std::vector<const void*>* mutables) {
  return ValueReader(definitions, mutables).read(object);
}

}  // namespace chunkwise
