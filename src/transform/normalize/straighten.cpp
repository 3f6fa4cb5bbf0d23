// Rewrites of control flow that show which conditions guard which effects.
#include <algorithm>
#include <optional>

#include "analysis/edit.h"
#include "program/operations.h"
#include "transform/normalize/simplify.h"

namespace chunkwise::analysis {
namespace {

bool jumps_to(const Block& block, uint32_t label) {
  bool found = false;
  for_each_instruction(block, [&](const Instruction& instruction) {
    found |= (instruction.op == Op::kLeave || instruction.op == Op::kContinue) &&
             instruction.index == label;
  });
  return found;
}

void append(Block& to, Block from) {
  std::ranges::move(from, std::back_inserter(to));
}

Block cut_after(Block& block, size_t position) {
  const auto first = block.begin() + static_cast<ptrdiff_t>(position) + 1;
  Block tail(std::make_move_iterator(first), std::make_move_iterator(block.end()));
  block.erase(first, block.end());
  return tail;
}

bool is_small(const Block& block) {
  return block.size() <= 2 &&
         std::ranges::all_of(block, [](const Instruction& i) { return i.blocks.empty(); });
}

bool always_assigns(const Instruction& statement, Register r) {
  if (statement.op != Op::kIf) return statement.blocks.empty() && statement.result == r;
  return std::ranges::all_of(statement.blocks, [&](const Block& side) {
    return !side.empty() && always_assigns(side.back(), r);
  });
}

// Where one branch of an `and` or `or` ends, and the truth of the tested register there.
struct End {
  Block* block = nullptr;
  std::optional<bool> truth;
};

// `known` is the truth of `tested` on entry to `block`, if `condition` is that register.
void find_ends(Block& block, Register tested, Register condition, bool known,
               std::vector<End>& ends) {
  if (!falls_through(block)) return;
  if (!block.empty() && block.back().op == Op::kIf && assigned_in(block.back()).contains(tested)) {
    Instruction& inner = block.back();
    // `tested = x; if x:` tests the same value.
    const Instruction* copy = block.size() > 1 ? &block[block.size() - 2] : nullptr;
    const bool copied = copy != nullptr && copy->op == Op::kMove && copy->result == tested &&
                        copy->arguments == inner.arguments;
    for (const bool truth : {true, false}) {
      const bool untouched = inner.blocks[truth ? 0 : 1].empty();
      find_ends(inner.blocks[truth ? 0 : 1], tested,
                copied && untouched ? tested : inner.arguments[0], truth, ends);
    }
    return;
  }
  std::optional<bool> truth;
  if (block.empty() && tested == condition) truth = known;
  if (!block.empty() && block.back().result == tested) {
    const Instruction& last = block.back();
    if (last.op == Op::kMove && block.size() == 1 && last.arguments[0] == condition) truth = known;
    if (last.op == Op::kConstant && last.constant.kind() == Kind::kBool) {
      truth = last.constant.number() != 0;
    }
  }
  ends.push_back({&block, truth});
}

class Straightener {
 public:
  explicit Straightener(const Function& function) : reads_(function.registers) {
    for_each_instruction(function.body, [&](const Instruction& instruction) {
      for (const Register argument : instruction.arguments) {
        ++reads_[argument];
      }
    });
  }

  bool changed = false;

  // `implied` is the jump that falling off the block's end amounts to.
  void visit(Block& block, const Instruction* implied) {
    for (size_t i = 0; i < block.size(); ++i) {
      visit_inner(block[i], i + 1 == block.size() ? implied : nullptr);
      if (is_jump(block[i]) && i + 1 < block.size()) cut_after(block, i), changed = true;
      if (flatten(block, i) || coalesce(block, i)) {
        changed = true;
        --i;
      } else if (block[i].op == Op::kIf) {
        changed |= test_operand(block, i) || hoist_past_stop(block, i) || thread(block, i) ||
                   nest_rest(block, i, implied);
      }
    }
    if (block.empty()) return;
    if (implied != nullptr && same_operation(block.back(), *implied) &&
        block.back().arguments.empty()) {
      block.pop_back();
      changed = true;
    }
  }

 private:
  void visit_inner(Instruction& statement, const Instruction* implied) {
    const Instruction jump{.op = is_loop(statement) ? Op::kContinue : Op::kLeave,
                           .index = statement.index};
    for (Block& inner : statement.blocks) {
      visit(inner, has_label(statement) ? &jump : implied);
    }
  }

  static bool flatten(Block& block, size_t i) {
    Instruction& statement = block[i];
    const bool plain_block =
        statement.op == Op::kBlock && !jumps_to(statement.blocks[0], statement.index);
    const bool idle_try = statement.op == Op::kTry && statement.blocks[0].empty();
    const bool idle_move = statement.op == Op::kMove && statement.arguments[0] == statement.result;
    if (!plain_block && !idle_try && !idle_move) return false;
    Block inner = plain_block ? std::move(statement.blocks[0]) : Block{};
    Block tail = cut_after(block, i);
    block.pop_back();
    append(block, std::move(inner));
    append(block, std::move(tail));
    return true;
  }

  // A branch's result that is only copied is computed where the copy goes.
  bool coalesce(Block& block, size_t i) const {
    if (i == 0 || changed || block[i].op != Op::kMove || block[i - 1].op != Op::kIf) return false;
    const Register from = block[i].arguments[0];
    const Register to = block[i].result;
    Instruction& branch = block[i - 1];
    if (reads_[from] != 1 || to == kNoRegister || !always_assigns(branch, from) ||
        !exits_of(branch).empty() || (assigned_in(branch) | read_in(branch)).contains(to)) {
      return false;
    }
    for_each_within(branch, [&](Instruction& inner) {
      if (inner.result == from) inner.result = to;
    });
    block.erase(block.begin() + static_cast<ptrdiff_t>(i));
    return true;
  }

  // `if not x` and `if bool(x)` test x.
  static bool test_operand(Block& block, size_t i) {
    if (i == 0) return false;
    const Instruction& previous = block[i - 1];
    Instruction& branch = block[i];
    if (previous.op != Op::kUnary || previous.result != branch.arguments[0] ||
        previous.result == previous.arguments[0] ||
        (previous.name != Operation::kNot && previous.name != Operation::kTruth)) {
      return false;
    }
    branch.arguments = previous.arguments;
    if (previous.name == Operation::kNot) std::swap(branch.blocks[0], branch.blocks[1]);
    return true;
  }

  // What follows a stop does not depend on the stop's condition: the record is run again anyway.
  static bool hoist_past_stop(Block& block, size_t i) {
    for (const size_t side : {0, 1}) {
      const Block& stopping = block[i].blocks[side];
      if (stopping.size() != 1 || stopping[0].op != Op::kStop ||
          block[i].blocks[1 - side].empty()) {
        continue;
      }
      Block other = std::exchange(block[i].blocks[1 - side], {});
      append(other, cut_after(block, i));
      append(block, std::move(other));
      return true;
    }
    return false;
  }

  // Moves a test of what the previous `if` computed into that one's branches.
  static bool thread(Block& block, size_t i) {
    if (i == 0 || block[i - 1].op != Op::kIf) return false;
    const Instruction& second = block[i];
    const Register tested = second.arguments[0];
    Instruction& first = block[i - 1];
    if (!assigned_in(first).contains(tested)) return false;
    const Instruction* copy = i > 1 ? &block[i - 2] : nullptr;
    const bool copied = copy != nullptr && copy->op == Op::kMove && copy->result == tested &&
                        copy->arguments == first.arguments;
    std::vector<End> ends;
    for (const bool truth : {true, false}) {
      Block& side = first.blocks[truth ? 0 : 1];
      find_ends(side, tested, copied && side.empty() ? tested : first.arguments[0], truth, ends);
    }
    if (std::ranges::none_of(ends, [](const End& end) { return end.truth.has_value(); }))
      return false;
    for (const bool truth : {true, false}) {
      const auto copies = std::ranges::count_if(
          ends, [&](const End& end) { return end.truth.value_or(truth) == truth; });
      if (copies > 1 && !is_small(second.blocks[truth ? 0 : 1])) return false;
    }
    for (const End& end : ends) {
      append(*end.block, end.truth ? second.blocks[*end.truth ? 0 : 1] : Block{second});
    }
    block.erase(block.begin() + static_cast<ptrdiff_t>(i));
    return true;
  }

  // An inlined function's early `return` becomes an `else`.
  static bool nest_rest(Block& block, size_t i, const Instruction* implied) {
    if (implied == nullptr || implied->op != Op::kLeave || i + 1 == block.size()) return false;
    for (const size_t side : {0, 1}) {
      const Block& leaving = block[i].blocks[side];
      if (leaving.empty() || !same_operation(leaving.back(), *implied)) continue;
      Block rest = cut_after(block, i);
      append(block[i].blocks[1 - side], std::move(rest));
      return true;
    }
    return false;
  }

  std::vector<uint32_t> reads_;  // By register; true until something changes.
};

}  // namespace

bool straighten(Function& function) {
  const Instruction next_record{.op = Op::kReturn};
  bool changed = false;
  while (true) {
    Straightener pass(function);
    pass.visit(function.body, &next_record);
    if (!pass.changed) return changed;
    changed = true;
  }
}

}  // namespace chunkwise::analysis
