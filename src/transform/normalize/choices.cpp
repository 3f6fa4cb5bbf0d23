// Code that changes whichever of several containers a branch has chosen is copied into its sides.
#include <algorithm>
#include <map>

#include "analysis/liveness.h"
#include "base/optimisation.h"
#include "transform/normalize/normalize.h"

namespace chunkwise::analysis {
namespace {

constexpr size_t kMostCopied = 200;
constexpr size_t kLargestBody = 1000;

struct Mentions {
  explicit Mentions(std::span<const Instruction> code) {
    for_each_instruction(code, [&](const Instruction& step) {
      ++size;
      std::ranges::for_each(step.arguments, [&](Register r) { ++counts[r]; });
      if (step.result != kNoRegister) ++counts[step.result];
    });
  }

  std::map<Register, size_t> counts;
  size_t size = 0;
};

class Separator {
 public:
  Separator(Loop& loop, const Inference& inference) : body_(loop.body()), inference_(inference) {}

  bool visit(Block& block) {
    for (auto branch = block.begin(); branch != block.end(); ++branch) {
      if (branch->op == Op::kIf && separate(block, branch)) return true;
      if (std::ranges::any_of(branch->blocks, [&](Block& inner) { return visit(inner); }))
        return true;
    }
    return false;
  }

 private:
  // By register: the changing variables whose changing objects the code puts there.
  std::map<Register, IndexSet> owners_in(std::span<const Instruction> code) const {
    std::map<Register, IndexSet> owners;
    for_each_instruction(code, [&](const Instruction& step) {
      const Abstract& value = inference_.of(step).result;
      if (step.result == kNoRegister || value.objects.empty()) return;
      const IndexSet changing = inference_.heap.reach(value) & inference_.mutated;
      for (const VariableIndex variable : inference_.written) {
        if (inference_.reach[variable].intersects(changing)) owners[step.result].insert(variable);
      }
    });
    return owners;
  }

  // The registers in which the two sides leave objects of different variables. A side that does not
  // assign one leaves what the code `before` the branch put there.
  IndexSet chosen_by(const Instruction& branch, std::span<const Instruction> before) const {
    if (!std::ranges::all_of(branch.blocks, falls_through)) return {};
    auto first = owners_in(branch.blocks[0]);
    auto second = owners_in(branch.blocks[1]);
    if (first == second) return {};
    for (const auto& earlier : owners_in(before)) {
      first.insert(earlier);
      second.insert(earlier);
    }
    IndexSet chosen;
    for (const auto& [r, owners] : first) {
      if (second.contains(r) && second.at(r) != owners) chosen.insert(r);
    }
    return chosen;
  }

  bool separate(Block& block, Block::iterator branch) {
    IndexSet chosen = chosen_by(*branch, {block.begin(), branch});
    auto end = branch + 1;
    for (auto next = end; !chosen.empty() && next != block.end(); ++next) {
      for_each_within(*next, [&](const Instruction& step) {
        if (!chosen.intersects(IndexSet(step.arguments))) return;
        end = next + 1;
        if (step.result != kNoRegister) chosen.insert(step.result);
      });
    }
    if (end == branch + 1) return false;
    const Mentions everywhere(body_.body);
    const Mentions here({branch, end});
    if (Mentions({branch + 1, end}).size > kMostCopied || everywhere.size > kLargestBody ||
        !CW_OPTIMISE("chosen_containers")) {
      return false;
    }
    // The second side gets registers of its own, so that each is still assigned in one place.
    const IndexSet incoming = Liveness(body_.body, {}).before(*branch);
    std::map<Register, Register> renamed;
    for (const auto& [r, count] : here.counts) {
      if (count == everywhere.counts.at(r) && !incoming.contains(r))
        renamed[r] = body_.new_register();
    }
    for (Block& side : branch->blocks) {
      side.insert(side.end(), branch + 1, end);
    }
    const auto rename = [&](Register& r) { r = renamed.contains(r) ? renamed.at(r) : r; };
    for_each_instruction(branch->blocks[1], [&](Instruction& step) {
      std::ranges::for_each(step.arguments, rename);
      rename(step.result);
    });
    block.erase(branch + 1, end);
    return true;
  }

  Function& body_;
  const Inference& inference_;
};

}  // namespace

bool separate_choices(Loop& loop, const Inference& inference) {
  return inference.written.size() > 1 && Separator(loop, inference).visit(loop.body().body);
}

}  // namespace chunkwise::analysis
