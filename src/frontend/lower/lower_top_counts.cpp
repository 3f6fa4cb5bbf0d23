// Tells the analysis of a dict whose smaller values will never be seen (top_counts.h).
#include "frontend/hooks/models.h"
#include "frontend/lower/lowerer.h"
#include "frontend/uses/top_counts.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

constexpr int64_t kMostLeaders = 1'000'000;

bool is_empty_dict(const Value& value) {
  return value.kind() >= Kind::kDict && value.kind() <= Kind::kDefaultDict &&
         value.items().size() < 2;
}

bool has_plain_most_common(py::handle dict) {
  const py::object method = py::getattr(dict, "most_common", py::none());
  return PyMethod_Check(method.ptr()) && dict.ptr() == PyMethod_GET_SELF(method.ptr()) &&
         library_name(PyMethod_GET_FUNCTION(method.ptr())) == "collections.Counter.most_common";
}

Leaders leaders_of(const std::optional<TopCounts>& top, py::handle dict, py::handle frame) {
  if (!top || (top->needs_counter && !has_plain_most_common(dict))) return {};
  Leaders leaders{.count = 1, .keeps_ties = top->keeps_ties};
  for (const Node* limit : top->limits) {
    if (limit == nullptr) continue;
    const py::object count = limit->kind == Syntax::kConstant
                                 ? limit->constant
                                 : Place::in_frame(frame, limit->word("id")).value().get();
    if (!count || !PyLong_CheckExact(count.ptr()) || count < py::int_(0) ||
        count > py::int_(kMostLeaders)) {
      return {};
    }
    leaders.count = std::max(leaders.count, count.cast<uint64_t>());
  }
  return leaders;
}

}  // namespace

// The pass must make all of the dict: it is empty, and held once.
Leaders Lowerer::find_leaders(VariableIndex index) {
  const Activation& frame = *origins_[index].frame;
  if (!is_empty_dict(result_.lowered.facts[index].value)) return {};
  const py::object dict = result_.places[index].get();
  if (!Models::get().holds(*frame.function)) {
    const auto resolve = [&](const Node& callee) { return library_callee(frame, callee); };
    return leaders_of(find_top_counts(*frame.loop, program_.variables[index].name, resolve), dict,
                      frame.frame);
  }

  // Counter(... for t in txns)
  if (nest_.size() < 2 || !frame.frame.is(nest_.back().frame) ||
      frame.function->word("name") != "to_counter") {
    return {};
  }
  const Node& items = nest_[nest_.size() - 2].loop->enclosing_scope();
  if (items.kind != Syntax::kGeneratorExp || items.role != "args") return {};
  const Node& call = *items.parent;
  Activation caller{.function = &call.enclosing_scope(), .frame = frame.frame.attr("f_back")};
  if (call.list("args").size() != 1 || !call.list("keywords").empty() || caller.frame.is_none() ||
      caller.frame.attr("f_code").attr("co_name").cast<std::string>() !=
          caller.function->word("name")) {
    return {};
  }
  caller.globals = caller.frame.attr("f_globals");
  caller.builtins = caller.frame.attr("f_builtins");
  const auto resolve = [&](const Node& callee) { return library_callee(caller, callee); };
  if (resolve(call.at("func")) != Operation::kCounter) return {};
  if (const Node* const target = call.parent->child("targets")) {
    const std::set<Place> closed_over = Place::closed_over_in(caller.frame);
    const std::optional<Place> place = Place::in_frame(caller.frame, target->word("id"));
    if (place && closed_over.contains(*place)) return {};
  }
  return leaders_of(find_top_counts(call, resolve), dict, caller.frame);
}

}  // namespace chunkwise
