#include "analysis/liveness.h"

#include <ranges>
#include <utility>

namespace chunkwise::analysis {

Liveness::Liveness(const Block& body, IndexSet at_end) : at_end_{.variables = std::move(at_end)} {
  at_start_ = before(body, at_end_);
}

Live Liveness::before(const Block& block, Live live) {
  for (const Instruction& instruction : block | std::views::reverse) {
    live.merge(on_exception_);
    points_[&instruction].after = live;
    live = before(instruction, std::move(live));
    for (const Register argument : instruction.arguments) {
      live.registers.insert(argument);
    }
    points_[&instruction].before = live.registers;
  }
  live.merge(on_exception_);
  return live;
}

Live Liveness::before(const Instruction& instruction, Live live) {
  switch (instruction.op) {
    case Op::kIf: {
      Live either = before(instruction.blocks[0], live);
      either.merge(before(instruction.blocks[1], std::move(live)));
      return either;
    }
    case Op::kBlock:
      targets_[instruction.index].leave = live;
      return before(instruction.blocks[0], std::move(live));
    case Op::kLoop:
    case Op::kForEach:
      return before_loop(instruction, live);
    case Op::kTry:
      return before_try(instruction, live);
    case Op::kLeave:
      return targets_[instruction.index].leave;
    case Op::kContinue:
      return targets_[instruction.index].next_turn;
    case Op::kReturn:
      return at_end_;
    case Op::kRaise:
    case Op::kStop:
      return {};
    case Op::kLoad:
    case Op::kIsBound:
      live.variables.insert(instruction.index);
      break;
    case Op::kStore:
      live.variables.erase(instruction.index);
      break;
    default:
      break;
  }
  if (instruction.result != kNoRegister) live.registers.erase(instruction.result);
  return live;
}

Live Liveness::before_loop(const Instruction& loop, const Live& after) {
  Live top = loop.op == Op::kForEach ? after : Live{};
  while (true) {
    targets_[loop.index] = {after, top};
    Live turn = before(loop.blocks[0], top);
    if (loop.result != kNoRegister) turn.registers.erase(loop.result);
    if (!top.merge(turn)) break;
  }
  points_[&loop].reentry = top.registers;
  return top;
}

Live Liveness::before_try(const Instruction& attempt, const Live& after) {
  Live handler = before(attempt.blocks[1], after);
  if (attempt.result != kNoRegister) handler.registers.erase(attempt.result);
  points_[&attempt].reentry = handler.registers;
  for (const Register exception_class : attempt.arguments) {
    handler.registers.insert(exception_class);
  }
  const Live outer = std::exchange(on_exception_, std::move(handler));
  Live live = before(attempt.blocks[0], after);
  on_exception_ = outer;
  return live;
}

}  // namespace chunkwise::analysis
