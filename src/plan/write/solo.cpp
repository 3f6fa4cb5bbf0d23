#include "plan/write/solo.h"

#include <fmt/format.h>

#include <algorithm>

#include "plan/classify/carry.h"
#include "plan/write/assemble.h"
#include "program/operations.h"
#include "transform/normalize/normalize.h"
#include "transform/normalize/simplify.h"

namespace chunkwise {
namespace analysis {
namespace {

// Nothing is gained by starting a loop that is likely to meet one.
std::string find_refusal(const Loop& loop) {
  std::string reason;
  for_each_instruction(loop.body().body, [&](const Instruction& stop) {
    if (stop.op == Op::kStop && reason.empty()) reason = stop.name;
  });
  return reason;
}

// Whether only a defaultdict's lookups change the variable, and only its own keys.
bool only_gains_defaults(const Inference& inference, VariableIndex variable) {
  const IndexSet& all = inference.reach[variable];
  const IndexSet inner = all - inference.variables[variable].objects;
  return std::ranges::none_of(inference.behaviours, [&](const auto& entry) {
    return entry.second.mutated.intersects(all) || entry.second.filled.intersects(inner);
  });
}

class SoloPlanner {
 public:
  explicit SoloPlanner(const LoweredLoop& lowered) : loop_(lowered) {}

  std::variant<SoloPlan, std::string> run() {
    loop_.is_solo = true;
    for (VariableIndex index = 0; index < loop_.facts.size(); ++index) {
      VariableFacts& facts = loop_.facts[index];
      if (facts.held) facts.sent = {index, *std::exchange(facts.held, std::nullopt)};
    }
    fix_set_orders(loop_);
    simplify(loop_);
    if (std::string reason = find_refusal(loop_); !reason.empty()) return reason;
    if (std::string reason = find_results(Inference(loop_)); !reason.empty()) return reason;
    drop_the_rest();
    settle(loop_, written_, {});
    for (const auto& [index, result] : plan_.results) {
      loop_.program.variables[index].is_read_by_key = false;
    }
    for (const VariableFacts& facts : loop_.facts) {
      plan_.values.push_back(facts.value);
    }
    std::erase_if(plan_.copies, [&](const auto& copy) {
      return loop_.program.variables[copy.first].role == Role::kDriver;
    });
    plan_.program = std::move(loop_.program);
    return std::move(plan_);
  }

 private:
  std::string find_results(const Inference& inference) {
    written_ = inference.written;
    IndexSet kept;
    for (VariableIndex index = 0; index < loop_.facts.size(); ++index) {
      const VariableFacts& facts = loop_.facts[index];
      const bool is_rebound = inference.rebound.contains(index);
      if (facts.sent && is_rebound) return fmt::format("it assigns `{}`", loop_.name_of(index));
      if (facts.sent) add_copy(inference, index);
      if (!facts.shares_with.empty() && inference.reach[index].intersects(inference.mutated)) {
        return fmt::format("`{}` shares an object that the loop changes", loop_.name_of(index));
      }
      if (!written_.contains(index) || !facts.used_after) continue;
      kept.insert(index);
      if (facts.sent && only_gains_defaults(inference, index)) {
        if (!facts.keys_seen && facts.container().items().back().kind() == Kind::kLibrary) continue;
        may_be_unchanged_.insert(index);
      }
      const Kinds containers = kDicts | kinds_of(Kind::kList, Kind::kSet, Kind::kDeque);
      const bool in_place = !is_rebound && (kinds_of(facts.container().kind()) & containers) != 0;
      if (!in_place && facts.elements_escape && !is_rebound) {
        return fmt::format("`{}` holds an object that has other names too", loop_.name_of(index));
      }
      plan_.results[index] = {in_place};
    }
    for (const auto& [index, result] : plan_.results) {
      if (std::string reason = why_not_result(inference, kept, index); !reason.empty()) {
        return fmt::format("`{}` {}", loop_.name_of(index), reason);
      }
    }
    return "";
  }

  std::string why_not_result(const Inference& inference, const IndexSet& kept,
                             VariableIndex variable) const {
    const IndexSet own = inference.heap.mutable_reach(inference.variables[variable]);
    for (const auto& [other, copy] : plan_.copies) {
      if (other != variable && own.intersects(inference.reach[other])) {
        return fmt::format("may hold a part of `{}`", loop_.name_of(other));
      }
    }
    return why_not_carried(loop_, inference, kept, variable, loop_.facts[variable]);
  }

  void add_copy(const Inference& inference, VariableIndex index) {
    HeldCopy& copy = plan_.copies[index] = *loop_.facts[index].sent;
    const auto uses = uses_of(loop_, inference, index);
    const auto by_key = [](const Use& use) {
      return use.tests_membership() || use.is(Op::kGetItem) || use.is(Op::kSetItem) ||
             use.calls({Operation::kGet, Operation::kPop, Operation::kSetDefault}) ||
             use.takes_length();
    };
    const VariableFacts& facts = loop_.facts[index];
    const bool may_come_back = written_.contains(index) && facts.used_after &&
                               (facts.keys_seen || !only_gains_defaults(inference, index) ||
                                facts.container().items().back().kind() != Kind::kLibrary);
    copy.in_order =
        !copy.shape.format.key || may_come_back || !uses || !std::ranges::all_of(*uses, by_key);
    if ((inference.reach[index] - inference.variables[index].objects)
            .intersects(inference.mutated)) {
      plan_.changes_elements.push_back(index);
    }
  }

  void drop_the_rest() {
    Builder out(loop_.body(), loop_.body().body, loop_.line);
    for (const VariableIndex index : written_) {
      if (!plan_.results.contains(index)) out.unbind(index);
      if (!may_be_unchanged_.contains(index)) continue;
      const auto entries = static_cast<int64_t>(loop_.facts[index].sent->shape.size);
      const VariableIndex size = loop_.add_variable("the size", Value::integer(entries));
      out.branch(out.compare(out.call("builtins.len", {out.load(index)}), "==", out.load(size)),
                 [&] { out.unbind(index); });
    }
  }

  Loop loop_;
  SoloPlan plan_;
  IndexSet written_;
  IndexSet may_be_unchanged_;
};

}  // namespace
}  // namespace analysis

std::variant<SoloPlan, std::string> plan_solo(const LoweredLoop& loop) {
  if (analysis::nests_too_deeply(loop.program)) return analysis::kTooDeep;
  auto planned = analysis::SoloPlanner(loop).run();
  const auto* const plan = std::get_if<SoloPlan>(&planned);
  if (plan != nullptr && analysis::nests_too_deeply(plan->program)) return analysis::kTooDeep;
  return planned;
}

}  // namespace chunkwise
