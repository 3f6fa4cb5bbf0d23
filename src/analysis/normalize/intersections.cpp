// A copy of a set may have another order, so pieces cannot go through its intersection with
// another. But that order follows from the one in which the driver goes through the set.
#include <algorithm>
#include <map>

#include "analysis/infer/inferrer.h"
#include "analysis/normalize/normalize.h"
#include "base/optimisation.h"

namespace chunkwise::analysis {
namespace {

constexpr size_t kMostMembers = 4096;

struct Intersection {
  size_t position = 0;  // Of the set that never changes.
  VariableIndex variable = 0;
  bool is_of_sets = false;
};

bool intersects(const Instruction& step) {
  return step.arguments.size() == 2 && step.keywords.empty() &&
         ((step.op == Op::kBinary && step.name == Operation::kBitAnd) ||
          (step.op == Op::kCallMethod && step.name == Operation::kIntersection));
}

size_t unknown_orders(const Inference& inference) {
  return std::ranges::count_if(inference.behaviours, [](const auto& entry) {
    return entry.second.unsafe == kUnknownSetOrder;
  });
}

// Whether nothing could tell a set from a frozenset in the register.
bool is_only_gone_through(const Function& body, Register r) {
  bool holds = true;
  for_each_instruction(body.body, [&](const Instruction& use) {
    if (std::ranges::count(use.arguments, r) == 0) return;
    const bool takes_items =
        use.op == Op::kCallMethod && use.arguments[0] != r &&
        among(use.name, {Operation::kUpdate, Operation::kExtend, Operation::kJoin});
    holds &= use.op == Op::kForEach || use.op == Op::kIf || takes_items ||
             (use.op == Op::kUnary && use.name.has(kTestsTruth)) ||
             (use.op == Op::kCallLibrary && among(use.name, {Operation::kLen, Operation::kSorted,
                                                             Operation::kList, Operation::kTuple}));
  });
  return holds;
}

std::optional<Intersection> recognise(const Loop& loop, const Inference& inference,
                                      const Instruction& step, const Instruction* load,
                                      size_t position) {
  if (load == nullptr || load->op != Op::kLoad || inference.written.contains(load->index))
    return std::nullopt;
  const VariableFacts& facts = loop.facts[load->index];
  const Abstract& other = inference.of(step).arguments[1 - position];
  const Kinds kinds = inference.heap.object_kinds(other.objects);
  const bool is_of_sets = kinds == kinds_of(Kind::kSet);
  const bool is_frozen = position == 0 && facts.value.kind() == Kind::kFrozenSet;
  const bool fits =
      (kinds_of(facts.value.kind()) & kSets) != 0 && !facts.has_twin &&
      facts.value.items().size() <= kMostMembers && other.kinds == 0 &&
      std::ranges::none_of(other.objects,
                           [&](uint32_t id) { return inference.heap[id].at_entry; }) &&
      (is_of_sets || (step.op == Op::kCallMethod && position == 0 && (kinds & ~kSequences) == 0)) &&
      (!is_frozen || is_only_gone_through(loop.body(), step.result));
  return fits ? std::optional(Intersection{position, load->index, is_of_sets}) : std::nullopt;
}

// CPython goes through the smaller of two sets, or the second if they are alike in size.
void write_intersection(Loop& loop, const Instruction& step, const Intersection& found,
                        Builder& out) {
  const Register fixed = step.arguments[found.position];
  const Register other = step.arguments[1 - found.position];
  const Register result = out.call("builtins.set", {});
  const auto select = [&](Register members, Register among) {
    const Register member = out.new_register();
    const auto add = [&] { out.call_method("add", {result, member}); };
    out.nest(
        {.op = Op::kForEach, .result = member, .arguments = {members}, .index = loop.new_label()},
        {[&] { out.branch(out.compare(member, "in", among), add); }});
  };
  const Value set = loop.facts[found.variable].value;
  const auto through_fixed = [&] {
    const Value members = Value::of_items(Kind::kList, {set.items().begin(), set.items().end()});
    select(out.load(loop.add_variable(loop.name_of(found.variable) + " in order", members)), other);
  };
  if (found.is_of_sets) {
    // Most have nothing in common, which is found without either's order.
    out.branch(out.call_method("isdisjoint", {fixed, other}), {}, [&] {
      const Register is_larger =
          out.compare(out.call("builtins.len", {other}),
                      found.position == 0 ? ">" : ">=", out.call("builtins.len", {fixed}));
      out.branch(is_larger, through_fixed, [&] { select(other, fixed); });
    });
  } else {
    select(other, fixed);
  }
  out.move(step.result, result);
}

}  // namespace

void spell_out_intersections(Loop& loop) {
  bool has_any = false;
  for_each_instruction(loop.body().body,
                       [&](const Instruction& step) { has_any |= intersects(step); });
  if (!has_any) return;
  Loop other = loop;
  const Inference inference(other);
  const size_t unknown = unknown_orders(inference);
  if (unknown == 0) return;
  const auto definitions = sole_definitions(other.body());
  std::map<const Instruction*, Intersection> found;
  for_each_instruction(other.body().body, [&](const Instruction& step) {
    for (size_t i = 0; i < 2 && intersects(step) && inference.of(step).reached; ++i) {
      if (const auto one = recognise(other, inference, step, definitions[step.arguments[i]], i))
        found[&step] = *one;
    }
  });
  IndexSet fixed;
  rewrite(other.body(), other.body().body, [&](const Instruction& step, Builder& out) {
    const auto one = found.extract(&step);
    if (one.empty()) return false;
    fixed.insert(one.mapped().variable);
    write_intersection(other, step, one.mapped(), out);
    return true;
  });
  const Inference after(other);
  if (unknown_orders(after) == 0 && !after.written.intersects(fixed) &&
      CW_OPTIMISE("ordered_intersections")) {
    loop = std::move(other);
  }
}

}  // namespace chunkwise::analysis
