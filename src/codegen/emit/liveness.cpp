#include "codegen/emit/liveness.h"

#include "codegen/emit/unsupported.h"

namespace chunkwise::codegen {
namespace {

constexpr uint64_t kMaxRegistersTimesInstructions = uint64_t{1} << 28;

}  // namespace

Liveness::Liveness(const Function& function)
    : reads_(function.registers), in_handlers_(function.registers) {
  uint64_t instructions = 0;
  for_each_instruction(function.body, [&](const Instruction& instruction) {
    ++instructions;
    for (const Register argument : instruction.arguments)
      ++reads_[argument];
  });
  if (instructions * function.registers > kMaxRegistersTimesInstructions) {
    throw Unsupported("the loop is too long");
  }
  while (std::exchange(grew_, false)) {
    llvm::BitVector live(function.registers);
    walk(function.body, live);
  }
}

void Liveness::grow(llvm::BitVector& set, const llvm::BitVector& more) {
  grew_ |= more.test(set);
  set |= more;
}

void Liveness::walk(const Block& block, llvm::BitVector& live) {
  for (auto instruction = block.rbegin(); instruction != block.rend(); ++instruction) {
    const Op op = instruction->op;
    if (!instruction->blocks.empty()) {
      walk_construct(*instruction, live);
    } else if (op == Op::kLeave || op == Op::kContinue) {
      const Points& target = *labels_.at(instruction->index);
      live = op == Op::kLeave ? target.after : target.inside;
    } else if (op == Op::kReturn || op == Op::kRaise || op == Op::kStop) {
      live.reset();
    } else if (instruction->result != kNoRegister) {
      live.reset(instruction->result);
    }
    for (const Register argument : instruction->arguments)
      live.set(argument);
    live |= in_handlers_;
  }
}

void Liveness::walk_construct(const Instruction& construct, llvm::BitVector& live) {
  Points& points = points_[&construct];
  points.after = live;
  points.inside.resize(live.size());
  if (construct.op == Op::kIf || construct.op == Op::kTry) {
    llvm::BitVector other = live;
    walk(construct.blocks[1], other);
    const llvm::BitVector outer = in_handlers_;
    if (construct.op == Op::kTry) {
      points.inside = other;
      in_handlers_ |= other;
    }
    walk(construct.blocks[0], live);
    in_handlers_ = outer;
    live |= other;
    return;
  }
  labels_[construct.index] = &points;
  if (construct.op == Op::kBlock) return walk(construct.blocks[0], live);
  live = points.inside;
  walk(construct.blocks[0], live);
  if (construct.op == Op::kForEach) {
    if (construct.result != kNoRegister) live.reset(construct.result);
    live |= points.after;
  }
  live |= in_handlers_;
  grow(points.inside, live);
}

}  // namespace chunkwise::codegen
