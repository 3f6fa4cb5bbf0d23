// Finds that a `while` loop or a recursive function is a decision tree: it only moves through fixed
// structure, by comparing values of the record with what it finds there. It follows every path, so
// it does not matter how the tree is stored or spelled.
#pragma once

#include <functional>
#include <string>

#include "analysis/liveness.h"
#include "transform/specialise/known.h"

namespace chunkwise::analysis {

struct Tree {
  // A split's number, or the complement of a leaf's.
  using Node = int32_t;

  struct Split {
    Fact feature = nullptr;
    // Of the feature to the operand; or, without one, "is" None or "bool".
    std::string relation;
    Fact operand = nullptr;
    std::optional<bool> if_none;  // Then None is not compared, and this is the outcome.
    Node yes = 0;
    Node no = 0;
  };

  std::vector<Split> splits;  // Several may lead to one node.
  Node root = 0;
  size_t leaves = 0;
  const Instruction* site = nullptr;
};

struct ReadTree {
  Tree tree;
  std::vector<Facts> outcomes;  // By leaf: a call's result, or the registers that a loop sets.
  std::vector<Register> registers;
  const Instruction* exit = nullptr;  // The kLeave by which every path leaves a loop.
};

struct TreeSources {
  const Program& program;
  Folder& folder;
  // What an instruction gives, or null; it may not change or write anything.
  std::function<Fact(const Instruction&, std::span<const Fact>)> evaluate;
  std::function<const Liveness&(FunctionIndex)> liveness;
};

// `live_after` gives the registers that are read after the construct with a label.
std::optional<ReadTree> read_loop_as_tree(
    const TreeSources& sources, FunctionIndex function, const Instruction& loop,
    std::span<const Fact> registers, const std::function<const IndexSet&(uint32_t)>& live_after);
std::optional<ReadTree> read_call_as_tree(const TreeSources& sources, FunctionIndex function,
                                          std::span<const Fact> arguments);

}  // namespace chunkwise::analysis
