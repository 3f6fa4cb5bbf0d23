#include "frontend/lower/sealed.h"

#include <algorithm>

#include "frontend/classes.h"
#include "frontend/hooks/table_object.h"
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
               bool has_other_holders, bool is_closed_over) {
  const Node& function = level.loop->enclosing_scope();
  const Node* const owner = owner_of(name, function);
  if (owner == nullptr || owner->scope->introspects) return false;
  if (!has_other_holders) {
    // A frame in the nest runs nothing but its loop.
    const bool is_own =
        owner == &function && !owner->scope->escaping.contains(name) && !is_closed_over;
    return is_only_searched(is_own ? *level.loop : *owner, name);
  }
  return current_run().arguments.has(*owner, name, object) && is_only_searched(*owner, name);
}

}  // namespace

analysis::IndexSet find_sealed(const Nest& nest, const LiveLoop& loop,
                               const analysis::IndexSet& variables) {
  analysis::IndexSet sealed;
  for (const VariableIndex index : variables) {
    const std::string& name = loop.lowered.program.variables[index].name;
    const py::object object = loop.places[index].get();
    const auto level = std::ranges::find_if(nest, [&](const NestedLoop& each) {
      return Place::in_frame(each.frame, name) == loop.places[index];
    });
    if (level != nest.end() && is_flat(object) &&
        is_sealed(*level, name, object, loop.lowered.facts[index].elements_escape,
                  loop.closed_over.contains(loop.places[index]))) {
      sealed.insert(index);
    }
  }
  return sealed;
}

}  // namespace chunkwise
