// What the analysis is told of each variable: its value, its aliases and its later uses.
#include <algorithm>

#include "cpython/package_calls.h"
#include "frontend/classes.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/lower/lowerer.h"
#include "frontend/lower/sharing.h"
#include "frontend/remote/holders.h"
#include "frontend/remote/lazy_entries.h"
#include "frontend/remote/stand_in.h"
#include "frontend/scoped.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"
#include "frontend/uses/proof.h"

namespace chunkwise {
namespace {

bool is_class_value(const Value& value) {
  return value.kind() == Kind::kBuilt && value.text() == kClassValue;
}

OrderHolder holder_of(ClassFlow& flow, VariableIndex variable, const Value& value, bool rebound) {
  const bool is_dict = value.kind() >= Kind::kDict && value.kind() <= Kind::kDefaultDict;
  if (!is_dict || rebound)
    return !is_dict && flow.is_flat_below(variable, 0) ? OrderHolder::kFlat : OrderHolder::kUnknown;
  if (!flow.has_flat_keys(variable)) return OrderHolder::kUnknown;
  return flow.is_flat_below(variable, 1) ? OrderHolder::kDictOfFlat : OrderHolder::kDict;
}

// Whether the variable is a local that only has its items got and set, from the statement with the
// nest's loop to the end of its function.
bool is_only_indexed_from_now(const Nest& nest, const Place& place, const std::string& name) {
  const auto level = std::ranges::find_if(nest, [&](const NestedLoop& each) {
    return !Models::get().holds(*each.loop) && Place::in_frame(each.frame, name) == place;
  });
  const Node* function =
      level != nest.end() ? owner_of(name, level->loop->enclosing_scope()) : nullptr;
  if (function == nullptr || function->scope->escaping.contains(name)) return false;
  // What a loop at the top of the function goes through has been evaluated for the last time.
  const Node* whole = level->loop->parent->is_comprehension() ? level->loop->parent : level->loop;
  const Node* source = whole->child("iter");
  for (const Node* above = whole->parent; above != function; above = above->parent) {
    if (above->is_loop() || above->scope) source = nullptr;
  }
  bool reached = false;
  bool only = true;
  for (const Node* statement : function->list("body")) {
    reached = reached || level->loop->is_inside(*statement);
    if (!reached) continue;
    walk(*statement, [&](const Node& node) {
      if (&node == source) return false;
      only = only &&
             (!node.is_name(name) || (node.parent->kind == Syntax::kSubscript &&
                                      node.role == "value" && node.parent->word("ctx") != "Del"));
      return only;
    });
  }
  return reached && only;
}

}  // namespace

void Lowerer::describe_variables() {
  std::vector<VariableFacts>& facts = result_.lowered.facts;
  describe_model_lists();
  // A value may hold functions, whose code uses more variables.
  for (VariableIndex index = 0; index < origins_.size(); ++index) {
    describe_value(index);
  }
  facts.resize(origins_.size());
  find_sharing(result_, mutables_);

  for (const Function& function : program_.functions) {
    for_each_instruction(function.body, [&](const Instruction& instruction) {
      if (defaults_dropped_ && instruction.op == Op::kTry) {
        unusable_ = "a function with default arguments is used as a value beside a try statement";
      }
    });
  }
  for (VariableIndex index = 0; index < facts.size(); ++index) {
    describe_keys(index, sight_of_keys(index));
  }
}

void Lowerer::describe_uses(ClassFlow& flow) {
  judge_stops(flow);
  if (hides_code_ || exit_reads_state_) return;
  std::vector<VariableFacts>& facts = result_.lowered.facts;
  for (VariableIndex index = 0; index < facts.size(); ++index) {
    describe_uses(index, flow);
    // Set algebra takes the members from a pass, and their order from elsewhere.
    if (current_run().holds_any_size && facts[index].may_hold) facts[index].layout_seen = false;
  }
}

Lowerer::Sight Lowerer::sight_of_keys(VariableIndex index) const {
  const auto found = result_.spots.find(index);
  if (found == result_.spots.end()) return Sight::kSeen;
  const StandInSpot& spot = found->second;
  if (spot.holders() == 1 && !assumptions_.closed_over.contains(result_.places[index]) &&
      is_only_indexed_from_now(nest_, result_.places[index], program_.variables[index].name)) {
    return Sight::kUnseen;
  }
  const auto& [proved, guessed] = spot.uses();
  if (proved.never(Use::kSearch) && proved.never(Use::kWhole)) return Sight::kUnseen;
  return guessed.seems(Use::kSearch) || guessed.seems(Use::kWhole) ? Sight::kSeen
                                                                   : Sight::kSeemsUnseen;
}

void Lowerer::describe_value(VariableIndex index) {
  const Place place = result_.places[index];
  if (auto spot = StandInSpot::find(place, program_.variables[index].name)) {
    result_.spots.emplace(index, std::move(*spot));
  }
  const py::object object = place.get();
  if (object && is_stand_in(object)) return describe_stand_in(index, object);
  if (object && !draws_on_table(object))
    fill_all_within(object, "a loop that uses its holder whole");
  Value value;
  std::string opaque;
  std::vector<const void*> mutables;
  try {
    if (object && draws_on_table(object)) throw NotPlainData("the table, or an iterator over it");
    const Scoped reading(is_reading_variables, true);
    if (object) value = to_value(object, result_.definitions, &mutables);
    note_functions_in(value);
    if (has_twin_methods_) throw NotPlainData(kTwinMethods);
    if (!program_.classes.empty()) value = with_factories(value);
  } catch (const NotPlainData& error) {
    value = {};
    opaque = error.what();
  }
  result_.lowered.facts.resize(origins_.size());
  VariableFacts& facts = result_.lowered.facts[index];
  facts.value = std::move(value);
  facts.opaque = std::move(opaque);
  // Its holders are the place and `object`.
  facts.elements_escape = !facts.opaque.empty() || result_.places[index].is_fixed() ||
                          has_other_holders(object.ptr(), 2, mutables);
  facts.may_hold = index == result_.new_entries;
  if (const auto spot = result_.spots.find(index);
      spot != result_.spots.end() && facts.opaque.empty()) {
    facts.may_hold = !has_other_holders(object.ptr(), spot->second.holders() + 1, mutables);
    facts.held_depth = facts.may_hold ? spot->second.depth() : 0;
  }
  mutables_.push_back(std::move(mutables));
}

void Lowerer::describe_stand_in(VariableIndex index, py::object object) {
  result_.lowered.facts.resize(origins_.size());
  if (index == unused_dict_) {
    result_.lowered.facts[index].value = Value::none();
    mutables_.emplace_back();
    return;
  }
  const StandIn* const owner = StandIn::of(object);
  const auto lazy = owner != nullptr && assumptions_.keeps_lazy
                        ? std::dynamic_pointer_cast<LazyEntries>(owner->remote())
                        : nullptr;
  const HeldEntries::Ptr entries = owner != nullptr && !lazy ? HeldEntries::of(object) : nullptr;
  // Its classes' methods may add variables.
  std::optional<HeldShape> shape;
  if (lazy) shape = lazy->shape(result_.definitions);
  if (entries) shape = entries->shape(result_.definitions);
  if (shape) shape->empty = with_factories(shape->empty);
  result_.lowered.facts.resize(origins_.size());
  VariableFacts& facts = result_.lowered.facts[index];
  facts.held = shape;
  facts.may_hold = shape.has_value();
  if (!shape) facts.opaque = "a collection that is not in the driver";
  mutables_.push_back({object.ptr()});
  result_.stand_ins[index] = std::move(object);
}

// Pieces have no constructors, so a class that fills a defaultdict becomes a function.
Value Lowerer::with_factories(const Value& value) {
  if (is_class_value(value)) throw NotPlainData("a class used as a value");
  if (value.items().empty() || value.kind() == Kind::kRecord) return value;
  std::vector<Value> items;
  for (const Value& item : value.items()) {
    const bool is_factory = value.kind() == Kind::kDefaultDict && &item == &value.items().back();
    if (is_factory && is_class_value(item)) {
      const py::object type = to_python(item, result_.definitions);
      items.push_back(Value::of_items(Kind::kFunction, {}, function_value(type)));
    } else {
      items.push_back(with_factories(item));
    }
  }
  if (value.kind() == Kind::kBuilt) {
    return Value::of_text(Kind::kBuilt, std::string(value.text()), std::move(items));
  }
  return Value::of_items(value.kind(), std::move(items), value.number());
}

// As `d` does in `return sum(d[t.account].step(t) for t in txns)`.
bool Lowerer::ends_with_expression(VariableIndex index) {
  if (nest_.size() < 2 || !Models::get().holds(*nest_.back().loop)) return false;
  const Activation& inner = *std::next(activations_.begin(), std::ssize(nest_) - 2);
  const Place& place = result_.places[index];
  const std::string& name = program_.variables[index].name;
  py::object caller = nest_.back().frame;
  while (caller && source_.home_of(caller) == nullptr) {
    caller = caller_of(caller);
  }
  return inner.function->is_comprehension() && !inner.more_may_follow &&
         !may_yield_after(*inner.loop) && caller && place.is_cell() &&
         Place::in_frame(caller, name) == place && !assumptions_.closed_over.contains(place) &&
         source_.definition_of(caller.attr("f_code")) == &inner.function->enclosing_scope() &&
         is_last_reader(*inner.function, name, caller, source_) &&
         expect_no_other_reader(inner, index);
}

void Lowerer::describe_uses(VariableIndex index, ClassFlow& flow) {
  const Activation* frame = origins_[index].frame;
  VariableFacts& facts = result_.lowered.facts[index];
  if (frame == nullptr && !facts.elements_escape && ends_with_expression(index))
    facts.used_after = facts.layout_seen = false;
  // A loop that is run whole hands a held set back as a real one.
  const auto spot = result_.spots.find(index);
  const bool is_sole_held_set = rest_ != nullptr && facts.held &&
                                facts.held->empty.kind() == Kind::kSet &&
                                spot != result_.spots.end() && spot->second.holders() == 1;
  if (frame == nullptr || (facts.elements_escape && !is_sole_held_set) || frame->more_may_follow) {
    return;
  }
  const Scope& scope = *frame->function->scope;
  const std::string& name = program_.variables[index].name;
  if (scope.introspects || scope.escaping.contains(name) ||
      assumptions_.closed_over.contains(result_.places[index]) ||
      !expect_no_other_reader(*frame, index))
    return;
  facts.used_after = read_after(*frame->loop, name);
  const bool rebound = assumptions_.assigned.contains(result_.places[index]);
  const py::object object = result_.places[index].get();
  const Subject subject{object, holder_of(flow, index, facts.value, rebound),
                        flow.survey().has_sortable_sets(index)};
  const bool is_counted = frame->frame.is(nest_.back().frame) &&
                          Models::get().holds(*frame->function) &&
                          frame->function->word("name") == "to_counter";
  const Seen seen = seen_after(*frame->loop, name, frame->frame, subject, source_);
  facts.layout_seen = facts.used_after && seen.order;
  // These two need a pass that makes all of the dict.
  if (facts.value.kind() < Kind::kDict || facts.value.kind() > Kind::kDefaultDict ||
      facts.value.items().size() > 1) {
    return;
  }
  facts.leaders =
      is_counted ? seen_of_result(caller_of(frame->frame), subject, source_).leaders : seen.leaders;
  facts.values_measured = assumptions_.closes_groups && facts.used_after && !rebound &&
                          !Models::get().holds(*frame->loop) && !seen.values;
}

void Lowerer::describe_model_lists() {
  for (VariableIndex index = 0; index < origins_.size(); ++index) {
    const Activation* frame = origins_[index].frame;
    if (frame == nullptr || !Models::get().holds(*frame->function)) continue;
    const std::string name = program_.variables[index].name;
    std::optional<BestOnly> best;
    const auto is_set = [&](const char* flag) {
      return Place::in_frame(frame->frame, flag)->get().cast<bool>();
    };
    if (name.ends_with("_pairs")) {
      const VariableIndex limit = variable(*Place::in_frame(frame->frame, "limit"), "n", nullptr);
      best = name == "best_pairs" ? BestOnly{limit, is_set("greatest"), true, is_set("later_wins")}
                                  : BestOnly{limit, name == "greatest_pairs", is_set("sorts_all")};
    }
    result_.lowered.facts.resize(origins_.size());
    result_.lowered.facts[index].best_only = best;
    result_.lowered.facts[index].is_summarised = name == "summaries";
  }
}

}  // namespace chunkwise
