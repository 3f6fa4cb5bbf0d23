#include "transform/normalize/package_numbers.h"

#include <fmt/format.h>

#include "analysis/edit.h"
#include "analysis/infer/inference.h"
#include "program/operations.h"
#include "program/packages.h"

namespace chunkwise::analysis {
namespace {

// NumPy's comparisons give a bool of its own, which only its truth does not show.
bool is_only_tested(const Function& function, Register value, IndexSet& seen) {
  if (!seen.insert(value)) return true;
  bool holds = true;
  for_each_instruction(function.body, [&](const Instruction& user) {
    if (std::ranges::count(user.arguments, value) == 0) return;
    holds &= user.op == Op::kIf || (user.op == Op::kUnary && user.name.has(kTestsTruth)) ||
             (user.op == Op::kMove && is_only_tested(function, user.result, seen));
  });
  return holds;
}

}  // namespace

bool meets_package_values(const Loop& loop) {
  const auto holds_one = [](const VariableFacts& facts) {
    const HeldShape* const shape = facts.held   ? &*facts.held
                                   : facts.sent ? &facts.sent->shape
                                                : nullptr;
    return holds_package_value(facts.value) ||
           (shape != nullptr &&
            (holds_package_value(shape->key) || holds_package_value(shape->value)));
  };
  return packages_are_loaded &&
         (computes_with_packages(loop.program) || std::ranges::any_of(loop.facts, holds_one));
}

std::string find_changed_package_value(const Loop& loop) {
  if (!meets_package_values(loop)) return "";
  const Inference inference(loop);
  for (const VariableIndex variable : inference.written) {
    if (!holds_package_value(loop.facts[variable].value, /*only_pickled=*/true)) continue;
    return fmt::format(
        "line {}: `{}` is or holds an array, a frame or a model, and the loop changes it",
        loop.line.line, loop.name_of(variable));
  }
  return "";
}

void compare_with_plain_numbers(Loop& loop) {
  if (!meets_package_values(loop)) return;
  const Inference inference(loop);
  Function& body = loop.body();
  const std::vector<const Instruction*> definitions = sole_definitions(body);
  const auto is_fixed_number = [&](Register operand) {
    const Instruction* const load = definitions[operand];
    if (load == nullptr || load->op != Op::kLoad || inference.written.contains(load->index))
      return false;
    const auto plain = plain_form_of_number(loop.facts[load->index].value);
    return plain && (plain->kind() == Kind::kFloat || plain->kind() == Kind::kInt);
  };
  std::map<const Instruction*, size_t> sides;
  for_each_instruction(body.body, [&](const Instruction& step) {
    if (step.op != Op::kCompare || !step.name.has(kOrders | kEquates)) return;
    for (const size_t side : {0, 1}) {
      IndexSet seen;
      if (is_fixed_number(step.arguments[side]) &&
          inference.of(step).arguments[1 - side].only(kFloat | kInt | kNone) &&
          is_only_tested(body, step.result, seen)) {
        sides[&step] = side;
      }
    }
  });
  if (sides.empty() || inference.has_refusals()) return;
  rewrite(body, body.body, [&](Instruction& step, Builder& out) {
    const auto side = sides.find(&step);
    if (side == sides.end()) return false;
    step.arguments[side->second] = out.call("builtins.float", {step.arguments[side->second]});
    out.keep(std::move(step));
    return true;
  });
}

}  // namespace chunkwise::analysis
