// Drops the code that leads only to a stop.
#include <algorithm>

#include "analysis/edit.h"
#include "transform/normalize/simplify.h"

namespace chunkwise::analysis {
namespace {

bool goes_on(const Instruction& statement) {
  bool holds = exits_of(statement).empty();
  for_each_within(statement, [&](const Instruction& inner) { holds &= inner.op != Op::kStop; });
  return holds;
}

struct Stops {
  std::vector<std::pair<Instruction*, const Instruction*>> doomed;  // Each with its stop.
  bool has_reason = false;

  explicit Stops(Loop& loop) { find(loop.body().body, false); }

  void find(Block& block, bool in_try) {
    for (size_t i = 0; i < block.size(); ++i) {
      for (size_t j = 0; j < block[i].blocks.size(); ++j) {
        find(block[i].blocks[j], in_try || (block[i].op == Op::kTry && j == 0));
      }
      if (block[i].op != Op::kStop) continue;
      has_reason |= !block[i].name.empty();
      // Within a kTry, an exception may yet avoid the stop.
      for (size_t j = i; j > 0 && !in_try && goes_on(block[j - 1]); --j) {
        doomed.emplace_back(&block[j - 1], &block[i]);
      }
      return;
    }
  }
};

class Dropper {
 public:
  Dropper(Loop& loop, const Inference& inference) : loop_(loop), inference_(inference) {}

  void drop(const Stops& stops) {
    // A stop with a reason stands for code that was never analysed.
    if (stops.has_reason) expose(variables_that([](VariableIndex) { return true; }));
    if (stops.doomed.empty()) return;
    Instructions dropped;
    for (const auto [statement, stop] : stops.doomed) {
      for_each_within(*statement, [&](const Instruction& inner) { dropped.insert(&inner); });
    }
    Instructions sources = slice_of(
        loop_, inference_, [&](const Instruction& each, bool) { return dropped.contains(&each); });
    for (const Instruction* instruction : dropped) {
      expose_what_is_read_by(*instruction);
      sources.erase(instruction);
    }
    // Even if a piece still reads such a variable, that may be a test that is later folded.
    for (const Instruction* source : sources) {
      expose(inference_.of(*source).loads & inference_.rebound);
    }
    for (const auto [statement, stop] : stops.doomed) {
      *statement = {.op = Op::kStop, .name = stop->name, .line = stop->line};
    }
    // A collection that pieces still need is kept for a stop anyway, and only if there is one.
    const Instructions staying =
        slice_of(loop_, inference_, [&](const Instruction& each, bool) { return stays(each); });
    for (const Instruction* source : sources) {
      if (!staying.contains(source)) expose_what_is_read_by(*source);
    }
  }

 private:
  void expose(const IndexSet& variables) {
    for (const VariableIndex variable : variables) {
      loop_.facts[variable].used_after = loop_.facts[variable].layout_seen = true;
    }
  }

  IndexSet variables_that(const auto& qualifies) const {
    IndexSet variables;
    for (VariableIndex variable = 0; variable < inference_.reach.size(); ++variable) {
      if (qualifies(variable)) variables.insert(variable);
    }
    return variables;
  }

  void expose_what_is_read_by(const Instruction& instruction) {
    const Behaviour& behaviour = inference_.of(instruction);
    expose(behaviour.loads);
    for (const Abstract& argument : behaviour.arguments) {
      const IndexSet objects = inference_.heap.mutable_reach(argument);
      expose(variables_that([&](auto each) { return objects.intersects(inference_.reach[each]); }));
    }
  }

  // Whether no later rewrite can find it dead.
  bool stays(const Instruction& instruction) const {
    const Behaviour& behaviour = inference_.of(instruction);
    const auto is_changed_for_good = [&](VariableIndex variable) {
      return loop_.facts[variable].used_after &&
             (behaviour.stores.contains(variable) ||
              behaviour.mutated.intersects(inference_.reach[variable]));
    };
    return instruction.op == Op::kStop || !variables_that(is_changed_for_good).empty();
  }

  Loop& loop_;
  const Inference& inference_;
};

}  // namespace

void drop_before_stops(Loop& loop, const Inference& inference) {
  Dropper(loop, inference).drop(Stops(loop));
}

void keep_for_exits(Loop& loop) {
  Loop trial = loop;
  Stops exits(trial);
  exits.has_reason = false;
  std::erase_if(exits.doomed, [](const auto& each) { return !each.second->name.empty(); });
  if (exits.doomed.empty()) return;
  const Inference inference(trial);
  Dropper(trial, inference).drop(exits);
  loop.facts = std::move(trial.facts);
}

}  // namespace chunkwise::analysis
