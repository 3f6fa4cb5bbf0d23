#include "plan/lazy/results.h"

#include <algorithm>

#include "analysis/safety.h"
#include "plan/classify/cell_writer.h"
#include "plan/classify/keyed.h"
#include "plan/classify/sharing.h"
#include "plan/route/logs.h"
#include "program/operations.h"
#include "transform/normalize/simplify.h"

namespace chunkwise {
namespace {

using namespace analysis;  // NOLINT(google-build-using-namespace)

bool holds_members(const Value& value) {
  return (kinds_of(value.kind()) & kSets) != 0 ? !value.items().empty()
                                               : std::ranges::any_of(value.items(), holds_members);
}

// A copy of a set may have another order.
bool sees_order_of_given_set(const Loop& loop, const Inference& inference) {
  for (VariableIndex variable = 0; variable < loop.facts.size(); ++variable) {
    const auto is_walked = [&](uint32_t id) { return inference.heap[id].walked; };
    if (std::ranges::any_of(inference.reach[variable], is_walked) &&
        holds_members(loop.facts[variable].value)) {
      return true;
    }
  }
  return false;
}

bool only_gets_own_records(const Loop& loop, const Inference& inference, VariableIndex list) {
  const auto definitions = sole_definitions(loop.body());
  const auto uses = uses_of(loop, inference, list);
  return uses && std::ranges::all_of(*uses, [&](const Use& use) {
           const Instruction* const item =
               use.calls({Operation::kAppend}) ? definitions[use.key()] : nullptr;
           return item != nullptr && item->op == Op::kRecord;
         });
}

Packing add_box(Schema& schema, const Type& type) {
  return {.column = add_column(schema, ColumnType::kBytes), .boxed = type};
}

std::optional<LazyResult> describe(const Loop& loop, const Inference& inference,
                                   VariableIndex variable) {
  const Value& value = loop.facts[variable].value;
  const bool is_list = value.kind() == Kind::kList;
  if (!entries_of(value).empty() || !inference.written.contains(variable) ||
      inference.rebound.contains(variable) || !keeps_to_itself(inference, variable)) {
    return std::nullopt;
  }
  const Heap& heap = inference.heap;
  const Abstract& whole = inference.variables[variable];
  std::vector<Value> factory(value.items().begin(), value.items().end());
  // No other program could name the job's own, and its results are among the values.
  if (!factory.empty() && factory[0].kind() != Kind::kLibrary) factory[0] = Value::none();
  LazyResult result{variable, {.empty = Value::of_items(value.kind(), std::move(factory))}};
  if (!is_list) {
    result.shape.key = type_from(heap, heap.iterated(whole));
    result.shape.format.key = add_box(result.shape.format.schema, result.shape.key);
  }
  if (!is_set(value)) {
    const Abstract values = heap.item(heap[*whole.objects.begin()], nullptr);
    result.shape.value = type_from(heap, values);
    result.shape.format.value = add_box(result.shape.format.schema, result.shape.value);
    result.is_mutable = !heap.mutable_reach(values).empty();
  }
  if (holds_code(result.shape.key) || holds_code(result.shape.value) ||
      !has_type(heap, heap.contents(heap[*whole.objects.begin()]))) {
    return std::nullopt;
  }
  const auto cell = find_cell(loop, inference, variable, leading_key_registers(loop));
  result.at_leading_key = cell && !cell->is_nested;
  result.has_tuple_keys = cell && cell->position;
  result.is_filter = is_list && only_gets_own_records(loop, inference, variable);
  return result;
}

}  // namespace

bool stops_for_code(const Program& program) {
  bool stops = false;
  for (const Function& function : program.functions) {
    for_each_instruction(function.body, [&](const Instruction& step) {
      stops |= step.op == Op::kStop && !step.name.empty();
    });
  }
  return stops;
}

IndexSet LoopResults::variables() const {
  IndexSet all;
  for (const LazyResult& result : lazy) {
    all.insert(result.variable);
  }
  return all;
}

bool LoopResults::end_with_leading_keys() const {
  return std::ranges::all_of(lazy, &LazyResult::at_leading_key) &&
         (lazy.size() == 1 || std::ranges::none_of(lazy, &LazyResult::has_tuple_keys));
}

std::optional<LoopResults> find_results(const LoweredLoop& lowered, const IndexSet& variables) {
  const auto is_plain = [](const VariableFacts& facts) {
    return facts.opaque.empty() && !facts.held;
  };
  if (lowered.source || lowered.grouper || stops_for_code(lowered.program) ||
      !std::ranges::all_of(lowered.facts, is_plain)) {
    return std::nullopt;
  }
  Loop loop(lowered);
  fix_set_orders(loop);
  LoopResults results;
  {
    const Inference inference(loop);
    // What follows a refusal would be left out here, though a plan may find a way to run it.
    if (inference.has_refusals() || sees_order_of_given_set(loop, inference)) return std::nullopt;
    results.written = inference.written;
  }
  normalize(loop);
  const Inference inference(loop);
  // A factory that reads a variable would see it as it is later.
  if (!inference.captured.empty()) return std::nullopt;
  for (const VariableIndex variable : variables) {
    std::optional<LazyResult> result = describe(loop, inference, variable);
    if (!result) return std::nullopt;
    results.lazy.push_back(std::move(*result));
  }
  results.is_separable = std::ranges::all_of(results.lazy, [](const LazyResult& result) {
    return result.at_leading_key && !result.has_tuple_keys;
  });
  for (const VariableIndex other : inference.written - variables) {
    results.has_others |= loop.facts[other].used_after;
    results.is_separable = results.is_separable && keeps_to_itself(inference, other) &&
                           find_cell(loop, inference, other, leading_key_registers(loop)) &&
                           entries_of(loop.facts[other].value).empty();
  }
  results.always_finishes = always_finishes(loop, inference);
  return results;
}

bool analysis::has_repeats(const Loop& loop, const Inference& inference,
                           const IndexSet& variables) {
  std::vector<Abstract> values;
  for (const VariableIndex variable : variables) {
    values.push_back(inference.variables[variable]);
  }
  return !Sharing(loop, inference).shared_among(values).empty();
}

Loop analysis::simplified(const LoweredLoop& lowered) {
  Loop loop(lowered);
  fix_set_orders(loop);
  while (true) {
    simplify(loop);
    const Inference inference(loop);
    if (!promote_privates(loop, inference.rebound - inference.captured) &&
        !skip_key_views(loop, inference) && !test_before_lookups(loop, inference)) {
      return loop;
    }
  }
}

LoweredLoop analysis::with_program_of(Loop loop, LoweredLoop lowered) {
  lowered.program = std::move(loop.program);
  lowered.facts = std::move(loop.facts);
  return lowered;
}

}  // namespace chunkwise
