#include "pass/copies.h"

#include <algorithm>

#include "program/compare.h"
#include "program/packages.h"

namespace chunkwise {
namespace {

bool holds_ordered_set(const Value& value) {
  const bool is_set = value.kind() == Kind::kSet || value.kind() == Kind::kFrozenSet;
  return (is_set && value.items().size() > 1) ||
         std::ranges::any_of(value.items(), holds_ordered_set);
}

PassFailed nan_in(const std::string& name) {
  return {.reason = fmt::format("`{}` holds a NaN, which Python's containers tell apart by "
                                "identity; leave NaNs out, or keep None for them",
                                name)};
}

// A job that asks about a copied NaN starts again without passes (cpython/nans.h), which this
// spares it. With packages, though, a NaN is the usual missing value, and is seldom asked about.
void refuse_logged_nans(const Plan& plan, const Link& link) {
  const std::vector<VariableIndex> carried = plan.program.carry();
  for (size_t i = 0; i < carried.size() && !packages_are_loaded; ++i) {
    if (holds_nan(link.carry_out[i])) throw nan_in(plan.program.variables[carried[i]].name);
  }
  for (size_t sink = 0; sink < link.calls.size(); ++sink) {
    for (const auto* columns : {&link.calls[sink].keys, &link.calls[sink].operands}) {
      if (packages_are_loaded && columns != &link.calls[sink].keys) continue;
      for (const ValueColumn& column : *columns) {
        if (column.holds_nan()) throw nan_in(plan.program.sinks[sink].name);
      }
    }
  }
}

void refuse_logged_sets(const Plan& plan, const Link& link) {
  for (size_t sink = 0; sink < link.calls.size(); ++sink) {
    if (!plan.shows_set_order[sink]) continue;
    for (const ValueColumn& column : link.calls[sink].operands) {
      const bool boxed = !column.scalars();
      for (size_t row = 0; boxed && row < column.size(); ++row) {
        if (!holds_ordered_set(column.at(row))) continue;
        throw PassFailed{.reason = fmt::format("`{}` keeps a set whose order may be seen after "
                                               "the loop; use sorted() on it there",
                                               plan.program.sinks[sink].name)};
      }
    }
  }
}

}  // namespace

void refuse_given_nans(const Plan& plan) {
  for (size_t i = 0; i < plan.program.variables.size(); ++i) {
    const Variable& variable = plan.program.variables[i];
    if (variable.role == Role::kDriver || plan.values[i].items().empty()) continue;
    if (holds_nan(plan.values[i])) throw nan_in(variable.name);
  }
}

void refuse_logged_copies(const Plan& plan, const Link& link) {
  refuse_logged_nans(plan, link);
  refuse_logged_sets(plan, link);
}

}  // namespace chunkwise
