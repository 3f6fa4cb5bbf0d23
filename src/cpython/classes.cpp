#include "cpython/classes.h"

#include <algorithm>

#include "cpython/objects.h"

namespace chunkwise {
namespace {

using namespace pybind11::literals;

class ClassBuilder {
 public:
  ClassBuilder(const Program& program, Definitions& definitions)
      : program_(program), definitions_(definitions) {}

  py::object type_at(size_t index) {
    if (!definitions_.classes.at(index)) {
      definitions_.classes[index] = create(program_.classes[index]);
      if (!program_.classes[index].table) {
        definitions_.classes[index].attr("__qualname__") = program_.classes[index].qualified_name;
      }
    }
    return definitions_.classes[index];
  }

  // Constants may be instances of any class, so they come once all the classes exist.
  void fill(size_t index) {
    const Class& description = program_.classes[index];
    const py::object type = type_at(index);
    for (const auto& [name, method] : description.methods) {
      type.attr(name.c_str()) = checked(PyInstanceMethod_New(function(method).ptr()));
    }
    for (const auto& [name, getter] : description.properties) {
      type.attr(name.c_str()) = library_object("builtins.property")(function(getter));
    }
    if (description.kind == ClassKind::kEnum) return;
    for (const auto& [name, value] : description.constants) {
      type.attr(name.c_str()) = to_python(value, definitions_);
    }
    for (const Value& base : description.bases) {
      if (base.kind() == Kind::kInt)
        hide_overridden(description, type, program_.classes[base.number()]);
    }
  }

 private:
  // A class lists the constants that it inherits too. It overrides the others with something that
  // pieces do not have, so reading one must fail, and leave the record to the driver.
  static void hide_overridden(const Class& description, py::handle type, const Class& base) {
    for (const auto& [name, value] : base.constants) {
      if (name.starts_with("__") || description.constants.contains(name)) continue;
      const py::cpp_function fail([](const py::args&) { throw py::attribute_error(); });
      type.attr(name.c_str()) =
          library_object("builtins.type")("Hidden", py::tuple(), py::dict("__get__"_a = fail))();
    }
  }

  py::object function(FunctionIndex index) const {
    return definitions_.make_function(Value::of_items(Kind::kFunction, {}, index));
  }

  py::object create(const Class& description) {
    py::list bases;
    for (const Value& base : description.bases) {
      if (base.text() == "builtins.object") continue;
      bases.append(base.kind() == Kind::kInt ? type_at(base.number())
                                             : to_python(base, definitions_));
    }
    py::list fields;
    for (const std::string& field : description.fields) {
      fields.append(field);
    }
    switch (description.kind) {
      case ClassKind::kDataclass:
        return library_object("dataclasses.make_dataclass")(
            description.name, fields, "bases"_a = py::tuple(bases), "eq"_a = description.equality,
            "order"_a = description.order, "frozen"_a = description.frozen);
      case ClassKind::kNamedTuple:
        if (!bases.empty()) break;  // One of them has the fields.
        return library_object("collections.namedtuple")(description.name, fields,
                                                        "rename"_a = true);
      case ClassKind::kSecondRecord:
        return make_second_record_class(description.table.value(), false);
      case ClassKind::kEnum:
        return create_enum(description, bases);
      case ClassKind::kPlain:
      case ClassKind::kException:
        break;
    }
    return library_object("builtins.type")(description.name, py::tuple(bases), py::dict());
  }

  py::object create_enum(const Class& description, py::list bases) {
    if (bases.empty()) bases.append(library_object("enum.Enum"));
    const py::object maker = library_object("enum.EnumType");
    const py::object body = maker.attr("__prepare__")(description.name, py::tuple(bases));
    body["__module__"] = "job";
    std::vector<std::pair<std::string, Value>> members(description.constants.begin(),
                                                       description.constants.end());
    // A combination of flags names them in the order of their definitions.
    if (description.bases.size() == 1 && description.bases[0].text().ends_with("Flag"))
      std::ranges::sort(members, {}, [](const auto& each) { return each.second.number(); });
    for (const auto& [name, member] : members) {
      const Value& value = member.kind() == Kind::kObject ? member.items().back() : member;
      body[name.c_str()] = to_python(value, definitions_);
    }
    return maker(description.name, py::tuple(bases), body);
  }

  const Program& program_;
  Definitions& definitions_;
};

}  // namespace

void rebuild_classes(const Program& program, Definitions& definitions) {
  definitions.classes.assign(program.classes.size(), {});
  ClassBuilder builder(program, definitions);
  try {
    for (size_t i = 0; i < program.classes.size(); ++i) {
      builder.type_at(i);
    }
    for (size_t i = 0; i < program.classes.size(); ++i) {
      builder.fill(i);
    }
  } catch (...) {
    definitions.classes.clear();
    throw;
  }
}

}  // namespace chunkwise
