// Code that works on whichever container a branch has chosen is copied into the branch's arms,
// where the analysis can tell which it is.
#include <algorithm>
#include <map>

#include "analysis/normalize/normalize.h"
#include "base/optimisation.h"

namespace chunkwise::analysis {
namespace {

constexpr size_t kMostCopiedInstructions = 600;
constexpr int kMostChoices = 3;

// The blocks at whose ends control leaves the branch, with the register assigned.
void find_arms(Instruction& branch, Register chosen, std::vector<Block*>& arms) {
  for (Block& side : branch.blocks) {
    if (!falls_through(side)) continue;
    const auto last = std::ranges::find_if(
        side.rbegin(), side.rend(),
        [&](const Instruction& step) { return assigned_in(step).contains(chosen); });
    if (last == side.rend() || last->op != Op::kIf) {
      arms.push_back(&side);
      continue;
    }
    // An inner choice is followed only by copies, which each of its arms gets.
    const Block rest(last.base(), side.end());
    side.erase(last.base(), side.end());
    const size_t first = arms.size();
    find_arms(side.back(), chosen, arms);
    for (size_t i = first; i < arms.size(); ++i) {
      arms[i]->insert(arms[i]->end(), rest.begin(), rest.end());
    }
  }
}

class ChoiceCopier {
 public:
  explicit ChoiceCopier(Loop& loop) : body_(loop.body()), inference_(loop) {
    for (const VariableIndex variable : inference_.written) {
      state_.merge(inference_.heap.mutable_reach(inference_.variables[variable]));
    }
    for_each_instruction(body_.body, [&](const Instruction& step) { count(step, mentions_); });
  }

  // Of the first choice that it finds.
  bool visit(Block& block) {
    for (auto step = block.begin(); step != block.end(); ++step) {
      const std::span<const Instruction> rest(step + 1, block.end());
      if (const auto chosen = step->op == Op::kIf ? chosen_by(*step, rest) : std::nullopt) {
        const Block tail(rest.begin(), rest.end());
        Instruction branch = *step;
        std::vector<Block*> arms;
        find_arms(branch, *chosen, arms);
        if (arms.size() > 1 && copy_into(arms, tail)) {
          *step = std::move(branch);
          return block.erase(step + 1, block.end()), true;
        }
      }
      if (std::ranges::any_of(step->blocks, [&](Block& inner) { return visit(inner); }))
        return true;
    }
    return false;
  }

 private:
  using Counts = std::map<Register, size_t>;

  static void count(const Instruction& step, Counts& counts) {
    if (step.result != kNoRegister) ++counts[step.result];
    for (const Register argument : step.arguments) {
      ++counts[argument];
    }
  }

  std::optional<Register> chosen_by(const Instruction& branch,
                                    std::span<const Instruction> rest) const {
    IndexSet read;
    for (const Instruction& step : rest) {
      read.merge(read_in(step));
    }
    for (const Register r : assigned_in(branch) & read) {
      const Abstract& value = inference_.registers[r];
      if ((value.kinds & ~kNone) == 0 && value.objects.intersects(state_)) return r;
    }
    return std::nullopt;
  }

  // The analysis knows equal keys by their register, so each copy gets registers of its own.
  bool copy_into(const std::vector<Block*>& arms, const Block& tail) {
    Counts within;
    IndexSet assigned;
    size_t size = 0;
    for_each_instruction(tail, [&](const Instruction& step) {
      count(step, within);
      if (step.result != kNoRegister) assigned.insert(step.result);
      ++size;
    });
    if (size * (arms.size() - 1) > kMostCopiedInstructions) return false;
    for (Block* const arm : arms) {
      std::map<Register, Register> renamed;
      for (const Register r : assigned) {
        if (within[r] == mentions_[r]) renamed[r] = body_.new_register();
      }
      const auto rename = [&](Register& r) {
        if (const auto found = renamed.find(r); found != renamed.end()) r = found->second;
      };
      Block copy = tail;
      for_each_instruction(copy, [&](Instruction& step) {
        rename(step.result);
        std::ranges::for_each(step.arguments, rename);
      });
      std::ranges::move(copy, std::back_inserter(*arm));
    }
    return true;
  }

  Function& body_;
  const Inference inference_;
  IndexSet state_;
  Counts mentions_;
};

}  // namespace

bool copy_into_choices(Loop& loop) {
  int choices = 0;
  while (choices < kMostChoices && ChoiceCopier(loop).visit(loop.body().body)) {
    ++choices;
  }
  return choices > 0 && CW_OPTIMISE("code_in_choices");
}

}  // namespace chunkwise::analysis
