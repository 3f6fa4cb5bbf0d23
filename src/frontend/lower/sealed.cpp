#include "frontend/lower/sealed.h"

#include <algorithm>

#include "frontend/classes.h"
#include "frontend/source/scopes.h"

namespace chunkwise {
namespace {

bool is_flat(py::handle object) {
  return object && (PySet_CheckExact(object.ptr()) || PyList_CheckExact(object.ptr())) &&
         std::all_of(object.begin(), object.end(), is_literal);
}

bool is_only_searched(const Node& region, const std::string& name) {
  bool only = true;
  walk(region, [&](const Node& node) {
    // The watch notices another object in its place.
    const bool rebinds = node.role == "targets" && node.parent->kind == Syntax::kAssign;
    if (!node.is_name(name) || rebinds) return only;
    const auto tests = node.parent->words("ops");
    return only = only && node.role == "comparators" && tests.size() == 1 &&
                  tests.front().ends_with("In");
  });
  return only;
}

bool is_sealed(const NestedLoop& level, const std::string& name, py::handle object,
               bool has_other_holders, const SoleArguments& arguments) {
  const Node& function = level.loop->enclosing_scope();
  const Node* const owner = owner_of(name, function);
  if (owner == nullptr || owner->scope->introspects) return false;
  if (!has_other_holders) {
    // A frame in the nest runs nothing but its loop.
    const bool is_own = owner == &function && !owner->scope->escaping.contains(name);
    return is_only_searched(is_own ? *level.loop : *owner, name);
  }
  const auto given = arguments.by_name.find(name);
  return owner == arguments.function && given != arguments.by_name.end() &&
         given->second == object.ptr() && is_only_searched(*owner, name);
}

}  // namespace

SoleArguments SoleArguments::of(py::handle function, const py::dict& parameters,
                                const JobSource& source) {
  if (!PyFunction_Check(function.ptr())) return {};
  SoleArguments arguments{source.definition_of(PyFunction_GET_CODE(function.ptr()))};
  for (const auto [name, value] : parameters) {
    if (Py_REFCNT(value.ptr()) == 1) arguments.by_name[name.cast<std::string>()] = value.ptr();
  }
  return arguments;
}

analysis::IndexSet find_sealed(const Nest& nest, const LiveLoop& loop,
                               const analysis::IndexSet& variables,
                               const SoleArguments& arguments) {
  analysis::IndexSet sealed;
  for (const VariableIndex index : variables) {
    const std::string& name = loop.lowered.program.variables[index].name;
    const py::object object = loop.places[index].get();
    const auto level = std::ranges::find_if(nest, [&](const NestedLoop& each) {
      return Place::in_frame(each.frame, name) == loop.places[index];
    });
    if (level != nest.end() && is_flat(object) &&
        is_sealed(*level, name, object, loop.lowered.facts[index].elements_escape, arguments)) {
      sealed.insert(index);
    }
  }
  return sealed;
}

}  // namespace chunkwise
