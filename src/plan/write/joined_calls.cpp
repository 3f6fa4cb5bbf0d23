#include "plan/write/joined_calls.h"

#include <algorithm>
#include <array>
#include <utility>

#include "analysis/edit.h"
#include "base/optimisation.h"
#include "plan/route/logs.h"

namespace chunkwise::analysis {
namespace {

// A call may be put off until after such a step: it changes nothing, and if it raises, all the
// record's calls are dropped.
bool is_quiet(const Instruction& step) {
  constexpr std::array kQuiet = {Op::kConstant, Op::kMove,   Op::kField,   Op::kRecord,   Op::kLoad,
                                 Op::kUnary,    Op::kBinary, Op::kCompare, Op::kMakeTuple};
  return std::ranges::count(kQuiet, step.op) != 0;
}

class CallJoiner {
 public:
  CallJoiner(Loop& loop, SinkIndex first, const IndexSet& logged, const IndexSet& unfolded)
      : loop_(loop), program_(loop.program), first_(first), logged_(logged), unfolded_(unfolded) {}

  // False if there is nothing more to join.
  bool join_one(Block& block) {
    for (auto step = block.begin(); step != block.end(); ++step) {
      // A handler might catch what a later step raises, and the call would then stand.
      if (step->op == Op::kTry) continue;
      for (Block& inner : step->blocks) {
        if (join_one(inner)) return true;
      }
      if (!is_sole_call(*step)) continue;
      const auto next = std::find_if(step + 1, block.end(), [&](const Instruction& between) {
        return !is_quiet(between) || std::ranges::count(step->arguments, between.result) != 0;
      });
      if (next == block.end() || !is_sole_call(*next) || !can_join(*step, *next) ||
          !CW_OPTIMISE("joined_calls")) {
        continue;
      }
      const SinkIndex unused = next->index;
      *next = join(*step, *next);
      block.erase(step);
      drop_sink(unused);
      return true;
    }
    return false;
  }

 private:
  Function& handler_of(const Instruction& emit) const {
    return program_.functions[program_.sinks[emit.index].handler];
  }

  bool is_sole_call(const Instruction& emit) const {
    if (emit.op != Op::kEmit || emit.index < first_) return false;
    const Sink& sink = program_.sinks[emit.index];
    size_t calls = 0;
    for_each_instruction(loop_.body().body, [&](const Instruction& step) {
      calls += step.op == Op::kEmit && step.index == emit.index ? 1 : 0;
    });
    return calls == 1 && sink.fold == Fold::kAll && sink.keys == 0 && !sink.limit;
  }

  // At the later call, which comes after only quiet steps that leave the earlier one's arguments.
  bool are_same(Register left, Register right) const {
    if (left == right) return true;
    const auto definitions = sole_definitions(loop_.body());
    const Instruction* const one = definitions[left];
    const Instruction* const other = definitions[right];
    return one != nullptr && other != nullptr && one->op == Op::kField && other->op == Op::kField &&
           one->index == other->index;
  }

  bool can_join(const Instruction& early, const Instruction& late) const {
    bool returns = false;
    for_each_instruction(handler_of(early).body,
                         [&](const Instruction& step) { returns |= step.op == Op::kReturn; });
    if (returns) return false;
    bool shares_key = false;
    for (const VariableIndex variable :
         variables_in(handler_of(early)) & variables_in(handler_of(late))) {
      const Access one = access_of(handler_of(early), variable);
      const Access other = access_of(handler_of(late), variable);
      if (one.keys.empty() && other.keys.empty()) continue;
      // With two keys in one row, the rows could not be regrouped by either.
      if (one.keys.size() != 1 || other.keys.size() != 1 ||
          !are_same(early.arguments[one.keys[0]], late.arguments[other.keys[0]])) {
        return false;
      }
      shares_key |= logged_.contains(variable);
    }
    const std::optional<Register> one = unfolded_key_of(early);
    const std::optional<Register> other = unfolded_key_of(late);
    return shares_key || (one && other && are_same(*one, *other));
  }

  std::optional<Register> unfolded_key_of(const Instruction& emit) const {
    for (const VariableIndex variable : unfolded_) {
      const Access access = access_of(handler_of(emit), variable);
      if (access.keys.size() == 1) return emit.arguments[access.keys[0]];
    }
    return std::nullopt;
  }

  // The earlier sink takes over both handlers' code.
  Instruction join(const Instruction& early, const Instruction& late) {
    Instruction both = early;
    both.arguments.clear();
    Function joined{.name = handler_of(early).name};
    std::vector<Register> parameters;
    Builder out(joined, joined.body, early.line);
    for (const Instruction* emit : {&early, &late}) {
      Function& handler = handler_of(*emit);
      const Register first = std::exchange(joined.registers, joined.registers + handler.registers);
      for (uint32_t i = 0; i < emit->arguments.size(); ++i) {
        const auto is_same = [&](Register known) { return are_same(known, emit->arguments[i]); };
        const size_t place = std::ranges::find_if(both.arguments, is_same) - both.arguments.begin();
        if (place == parameters.size()) {
          both.arguments.push_back(emit->arguments[i]);
          parameters.push_back(joined.new_register());
        }
        out.move(first + i, parameters[place]);
      }
      for_each_instruction(handler.body, [&](Instruction& step) {
        std::ranges::for_each(step.arguments, [&](Register& source) { source += first; });
        if (step.result != kNoRegister) step.result += first;
      });
      out.keep(std::exchange(handler.body, {}));
    }
    renumber(joined, parameters);
    handler_of(early) = std::move(joined);
    program_.sinks[early.index].operands = both.arguments.size();
    return both;
  }

  void drop_sink(SinkIndex unused) {
    program_.sinks.erase(program_.sinks.begin() + unused);
    for_each_instruction(loop_.body().body, [&](Instruction& step) {
      if (step.op == Op::kEmit && step.index > unused) --step.index;
    });
  }

  Loop& loop_;
  Program& program_;
  const SinkIndex first_;
  const IndexSet& logged_;
  const IndexSet& unfolded_;
};

}  // namespace

void join_calls(Loop& loop, SinkIndex first, const IndexSet& logged, const IndexSet& unfolded) {
  while (!logged.empty() && CallJoiner(loop, first, logged, unfolded).join_one(loop.body().body)) {
  }
}

}  // namespace chunkwise::analysis
