#include "plan/write/lengths.h"

#include <algorithm>

#include "transform/normalize/normalize.h"

namespace chunkwise::analysis {
namespace {

// The registers of whose values more than the length may be used.
IndexSet looked_into(const Function& body, bool follows_moves) {
  IndexSet registers;
  for (bool grew = true; std::exchange(grew, false);) {
    for_each_instruction(body.body, [&](const Instruction& step) {
      if (Use{&step}.takes_length()) return;
      if (follows_moves && step.op == Op::kMove && !registers.contains(step.result)) return;
      for (const Register argument : step.arguments) {
        grew |= !registers.contains(argument);
        registers.insert(argument);
      }
    });
  }
  return registers;
}

bool opens_container(const Loop& loop, const Instruction& step) {
  if (step.op != Op::kUnbox || step.result == kNoRegister) return false;
  const std::vector<Shape>& shapes = loop.program.boxes[step.index].type.shapes;
  return !shapes.empty() && std::ranges::all_of(shapes, [](const Shape& shape) {
    return (kinds_of(shape.kind) & (kDicts | kSets | kinds_of(Kind::kList))) != 0;
  });
}

Register read_length(Loop& loop, const Instruction& unbox, Builder& out) {
  std::vector<Box>& boxes = loop.program.boxes;
  const auto index = static_cast<uint32_t>(boxes.size());
  boxes.push_back({.type = type_of(Value::integer(0)), .gives_length = true});
  return out.value({.op = Op::kUnbox, .arguments = unbox.arguments, .index = index});
}

}  // namespace

bool take_lengths(Loop& loop) {
  if (loop.program.boxes.empty()) return false;
  const IndexSet needed = looked_into(loop.body(), false);
  IndexSet lengths;
  for (const Instruction* step : sole_definitions(loop.body())) {
    if (step != nullptr && opens_container(loop, *step) && !needed.contains(step->result)) {
      lengths.insert(step->result);
    }
  }
  rewrite(loop.body(), loop.body().body, [&](const Instruction& step, Builder& out) {
    if (step.op == Op::kUnbox && step.result != kNoRegister && lengths.contains(step.result)) {
      return out.move(step.result, read_length(loop, step, out)), true;
    }
    if (!Use{&step}.takes_length() || !lengths.contains(step.arguments[0])) return false;
    return out.move(step.result, step.arguments[0]), true;
  });
  return !lengths.empty();
}

void measure_boxes(Loop& loop) {
  if (loop.program.boxes.empty()) return;
  const IndexSet needed = looked_into(loop.body(), true);
  rewrite(loop.body(), loop.body().body, [&](const Instruction& step, Builder& out) {
    if (!opens_container(loop, step) || needed.contains(step.result)) return false;
    return out.move(step.result, out.call("builtins.range", {read_length(loop, step, out)})), true;
  });
}

}  // namespace chunkwise::analysis
