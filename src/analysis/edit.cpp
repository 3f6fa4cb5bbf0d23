#include "analysis/edit.h"

#include <algorithm>
#include <map>
#include <optional>

namespace chunkwise::analysis {

void Builder::keep(Block block) {
  std::ranges::move(block, std::back_inserter(*block_));
}

void Builder::effect(Instruction instruction) {
  instruction.line = line;
  keep(std::move(instruction));
}

Register Builder::value(Instruction instruction) {
  const Register result = instruction.result = new_register();
  effect(std::move(instruction));
  return result;
}

Register Builder::constant(Value value) {
  return this->value({.op = Op::kConstant, .constant = std::move(value)});
}

Register Builder::is_bound(VariableIndex variable) {
  return value({.op = Op::kIsBound, .index = variable});
}

Register Builder::compare(Register left, std::string relation, Register right) {
  return value({.op = Op::kCompare, .arguments = {left, right}, .name = std::move(relation)});
}

Register Builder::binary(Register left, std::string symbol, Register right) {
  return value({.op = Op::kBinary, .arguments = {left, right}, .name = std::move(symbol)});
}

Register Builder::get_item(Register container, Register key) {
  return value({.op = Op::kGetItem, .arguments = {container, key}});
}

Register Builder::call(std::string library_name, std::vector<Register> arguments) {
  return value(
      {.op = Op::kCallLibrary, .arguments = std::move(arguments), .name = std::move(library_name)});
}

Register Builder::call_method(std::string name, std::vector<Register> receiver_and_arguments) {
  return value({.op = Op::kCallMethod,
                .arguments = std::move(receiver_and_arguments),
                .name = std::move(name)});
}

void Builder::move(Register to, Register from) {
  if (to != kNoRegister) effect({.op = Op::kMove, .result = to, .arguments = {from}});
}

void Builder::store(VariableIndex variable, Register value) {
  effect({.op = Op::kStore, .arguments = {value}, .index = variable});
}

void Builder::set_item(Register container, Register key, Register value) {
  effect({.op = Op::kSetItem, .arguments = {container, key, value}});
}

void Builder::emit(SinkIndex sink, std::vector<Register> arguments) {
  effect({.op = Op::kEmit, .arguments = std::move(arguments), .index = sink});
}

void Builder::branch(Register condition, const Fill& then, const Fill& otherwise) {
  nest({.op = Op::kIf, .arguments = {condition}}, {then, otherwise});
}

void Builder::nest(Instruction compound, std::initializer_list<Fill> fills) {
  for (const Fill& contents : fills) {
    fill(compound.blocks.emplace_back(), contents);
  }
  effect(std::move(compound));
}

void Builder::fill(Block& block, const Fill& contents) {
  Block* const outer = std::exchange(block_, &block);
  if (contents) contents();
  block_ = outer;
}

void Builder::attempt(const Fill& body, std::string name, const Fill& handler) {
  nest({.op = Op::kTry, .arguments = {constant(Value::library(std::move(name)))}}, {body, handler});
}

void rewrite(Function& function, Block& block, const Replace& replace) {
  Block result;
  result.reserve(block.size());
  Builder out(function, result);
  for (Instruction& instruction : block) {
    for (Block& inner : instruction.blocks) {
      rewrite(function, inner, replace);
    }
    out.line = instruction.line;
    if (!replace(instruction, out)) out.keep(std::move(instruction));
  }
  block = std::move(result);
}

bool has_label(const Instruction& instruction) {
  return instruction.op == Op::kBlock || is_loop(instruction);
}

bool is_loop(const Instruction& instruction) {
  return instruction.op == Op::kLoop || instruction.op == Op::kForEach;
}

bool is_jump(const Instruction& instruction) {
  switch (instruction.op) {
    case Op::kLeave:
    case Op::kContinue:
    case Op::kReturn:
    case Op::kRaise:
    case Op::kStop:
      return true;
    case Op::kIf:
      return std::ranges::none_of(instruction.blocks, falls_through);
    default:
      return false;
  }
}

bool falls_through(const Block& block) {
  return block.empty() || !is_jump(block.back());
}

bool nests_too_deeply(const Program& program) {
  // A decoder takes 200 levels, and the innermost block may have a constant that nests too.
  constexpr int kMaxDepth = 180;
  const std::function<bool(const Block&, int)> exceeds = [&](const Block& block, int depth) {
    for (const Instruction& step : block) {
      const auto inner_exceeds = [&](const Block& inner) { return exceeds(inner, depth + 1); };
      if (depth > kMaxDepth || std::ranges::any_of(step.blocks, inner_exceeds)) return true;
      // What follows an early `return` becomes an `else`.
      if (std::ranges::count(exits_of(step), Op::kLeave, &Instruction::op) > 0) ++depth;
    }
    return false;
  };
  return std::ranges::any_of(program.functions,
                             [&](const Function& function) { return exceeds(function.body, 0); });
}

IndexSet assigned_in(const Instruction& statement) {
  IndexSet registers;
  for_each_within(statement, [&](const Instruction& instruction) {
    if (instruction.result != kNoRegister) registers.insert(instruction.result);
  });
  return registers;
}

IndexSet read_in(const Instruction& statement) {
  IndexSet registers;
  for_each_within(statement, [&](const Instruction& instruction) {
    for (const Register argument : instruction.arguments) {
      registers.insert(argument);
    }
  });
  return registers;
}

std::vector<const Instruction*> exits_of(const Instruction& statement) {
  if (statement.op == Op::kLeave || statement.op == Op::kContinue || statement.op == Op::kReturn) {
    return {&statement};
  }
  std::vector<const Instruction*> exits;
  for (const Block& block : statement.blocks) {
    for (const Instruction& inner : block) {
      for (const Instruction* exit : exits_of(inner)) {
        const bool ends_here =
            has_label(statement) && exit->op != Op::kReturn && exit->index == statement.index;
        if (!ends_here) exits.push_back(exit);
      }
    }
  }
  return exits;
}

namespace {

// Finds the registers that an inner loop assigns, and that some path reads without having passed
// that assignment. On another path they hold what an earlier turn left.
class LeftoverFinder {
 public:
  explicit LeftoverFinder(const Block& body) {
    Assigned assigned = IndexSet();
    visit(body, assigned, false);
  }

  IndexSet leftovers() const { return in_loops_ & read_unassigned_; }

 private:
  // On every path to a place. None if no path leads there.
  using Assigned = std::optional<IndexSet>;

  static void meet(Assigned& assigned, const Assigned& other) {
    if (other) assigned = assigned ? *assigned & *other : *other;
  }

  void assign(const Instruction& step, Assigned& assigned, bool in_loop) {
    // These give the same in every turn.
    const bool varies = step.op != Op::kConstant && step.op != Op::kField && step.op != Op::kRecord;
    if (step.result == kNoRegister || !in_loop || !varies) return;
    in_loops_.insert(step.result);
    assigned->insert(step.result);
  }

  void visit(const Block& block, Assigned& assigned, bool in_loop) {
    for (const Instruction& step : block) {
      if (!assigned) return;
      for (const Register source : step.arguments) {
        if (!assigned->contains(source)) read_unassigned_.insert(source);
      }
      if (step.op == Op::kLeave) meet(after_[step.index], assigned);
      if (is_jump(step)) {
        assigned.reset();
      } else if (has_label(step)) {
        after_[step.index] = step.op == Op::kForEach ? assigned : std::nullopt;
        assign(step, assigned, true);
        visit(step.blocks[0], assigned, in_loop || is_loop(step));
        if (is_loop(step)) assigned.reset();
        meet(assigned, after_[step.index]);
      } else if (!step.blocks.empty()) {
        Assigned otherwise = assigned;
        assign(step, otherwise, in_loop);
        visit(step.blocks[0], assigned, in_loop);
        visit(step.blocks[1], otherwise, in_loop);
        meet(assigned, otherwise);
      } else {
        assign(step, assigned, in_loop);
      }
    }
  }

  std::map<uint32_t, Assigned> after_;  // By label.
  IndexSet in_loops_;
  IndexSet read_unassigned_;
};

}  // namespace

std::vector<const Instruction*> sole_definitions(const Function& function) {
  std::vector<const Instruction*> definitions(function.registers);
  IndexSet assigned;
  for (Register r = 0; r < function.captures + function.parameters; ++r) {
    assigned.insert(r);
  }
  bool has_loop = false;
  for_each_instruction(function.body, [&](const Instruction& instruction) {
    has_loop = has_loop || is_loop(instruction);
    if (instruction.result == kNoRegister) return;
    definitions[instruction.result] = assigned.insert(instruction.result) ? &instruction : nullptr;
  });
  for (const Register each : has_loop ? LeftoverFinder(function.body).leftovers() : IndexSet()) {
    definitions[each] = nullptr;
  }
  return definitions;
}

bool same_operation(const Instruction& left, const Instruction& right) {
  return left.op == right.op && left.index == right.index && left.name == right.name &&
         left.keywords == right.keywords && left.constant == right.constant;
}

bool same_code(const Block& left, const Block& right) {
  return std::ranges::equal(left, right, [](const Instruction& a, const Instruction& b) {
    return same_operation(a, b) && a.result == b.result && a.arguments == b.arguments &&
           std::ranges::equal(a.blocks, b.blocks, same_code);
  });
}

Block shifted(Block block, Register offset) {
  for_each_instruction(block, [&](Instruction& instruction) {
    std::ranges::for_each(instruction.arguments, [&](Register& source) { source += offset; });
    if (instruction.result != kNoRegister) instruction.result += offset;
  });
  return block;
}

void renumber(Function& function, std::span<const Register> parameters) {
  std::vector<Register> numbers(function.registers, kNoRegister);
  function.registers = 0;
  const auto number = [&](Register old) {
    if (numbers[old] == kNoRegister) numbers[old] = function.new_register();
    return numbers[old];
  };
  std::ranges::for_each(parameters, number);
  function.parameters = parameters.size();
  for_each_instruction(function.body, [&](Instruction& instruction) {
    for (Register& argument : instruction.arguments) {
      argument = number(argument);
    }
    if (instruction.result != kNoRegister) instruction.result = number(instruction.result);
  });
}

}  // namespace chunkwise::analysis
