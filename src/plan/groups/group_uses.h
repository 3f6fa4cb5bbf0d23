// How the closing code of a group uses the list of its items, and its unchanged copies. It holds
// the instructions' addresses, so the body must not change while it is in use.
#pragma once

#include <map>
#include <set>

#include "analysis/edit.h"
#include "analysis/infer/inference.h"

namespace chunkwise::analysis {

// A statement's place in its block.
struct Step {
  const Instruction& statement() const { return (*block)[index]; }

  const Block* block = nullptr;
  size_t index = 0;
};

class GroupUses {
 public:
  using Steps = std::vector<Step>;  // From the closing code's own block inwards.

  // What an instruction finds out about the group.
  enum class Fact : uint8_t { kLength, kFirst, kLast, kTruth };
  struct Query {
    Fact fact = Fact::kLength;
    std::string attribute;  // Of the first or last item. Empty for all of it.

    auto operator<=>(const Query&) const = default;
  };

  GroupUses(const Loop& loop, const Inference& inference, const Block& code, VariableIndex items);

  // Whether the members below account for every use.
  bool are_known() const { return are_known_; }

  const Steps& steps_to(const Instruction& statement) const { return places_.at(&statement).steps; }
  // In the order of the source.
  size_t rank_of(const Instruction& statement) const { return places_.at(&statement).rank; }
  const std::vector<const Instruction*>& readers_of(Register source) const;

  std::vector<const Instruction*> walks;  // The loops over it.
  std::map<const Instruction*, Query> queries;
  std::set<const Instruction*> plumbing;  // They only make what those take.

 private:
  struct Place {
    Steps steps;
    size_t rank = 0;
  };

  void index(const Block& block, Steps& steps);
  const Value* constant_in(Register source) const;
  bool follow(Register list);
  bool follow_use(const Instruction& use, Register list);
  bool follow_copy(const Instruction& use);
  bool follow_item(const Instruction& use);
  bool add_walk(const Instruction& loop);

  const Inference& inference_;
  const std::vector<const Instruction*> definitions_;
  std::map<const Instruction*, Place> places_;
  std::map<Register, std::vector<const Instruction*>> readers_;
  bool are_known_ = true;
};

}  // namespace chunkwise::analysis
