// Dead code elimination, and slicing in general.
#include "analysis/edit.h"
#include "analysis/liveness.h"
#include "transform/normalize/simplify.h"

namespace chunkwise::analysis {
namespace {

class Slicer {
 public:
  Slicer(const Block& body, const Inference& inference, const IsRoot& is_root)
      : inference_(inference), is_root_(is_root), liveness_(body, {}) {
    do {
      grew_ = false;
      mark(body, false);
    } while (grew_);
  }

  const Instructions& kept() const { return kept_; }

  void sweep(Block& block) const {
    Block result;
    for (Instruction& instruction : block) {
      if (!kept_.contains(&instruction)) continue;
      if (instruction.result != kNoRegister && !registers_.contains(instruction.result) &&
          instruction.op != Op::kForEach) {
        instruction.result = kNoRegister;
      }
      for (Block& inner : instruction.blocks) {
        sweep(inner);
      }
      result.push_back(std::move(instruction));
    }
    block = std::move(result);
  }

 private:
  // Returns whether anything in the block is kept.
  bool mark(const Block& block, bool in_try) {
    bool any = false;
    for (auto at = block.rbegin(); at != block.rend(); ++at) {
      const Instruction& instruction = *at;
      if (!inference_.of(instruction).reached) continue;
      bool needed = kept_.contains(&instruction);
      for (size_t i = 0; i < instruction.blocks.size(); ++i) {
        needed |= mark(instruction.blocks[i], in_try || (instruction.op == Op::kTry && i == 0));
      }
      if (needed || is_needed(instruction, in_try)) {
        keep(instruction);
        any = true;
      }
    }
    return any;
  }

  bool is_needed(const Instruction& instruction, bool in_try) const {
    if (instruction.op == Op::kLeave || instruction.op == Op::kContinue)
      return labels_.contains(instruction.index);
    if (instruction.op == Op::kReturn || is_root_(instruction, in_try)) return true;
    if (instruction.result != kNoRegister && registers_.contains(instruction.result) &&
        liveness_.after(instruction).registers.contains(instruction.result)) {
      return true;
    }
    const Behaviour& behaviour = inference_.of(instruction);
    return behaviour.stores.intersects(variables_) || behaviour.mutated.intersects(objects_) ||
           behaviour.filled.intersects(objects_);
  }

  void keep(const Instruction& instruction) {
    if (!kept_.insert(&instruction).second) return;
    grew_ = true;
    if (has_label(instruction)) labels_.insert(instruction.index);
    const Behaviour& behaviour = inference_.of(instruction);
    variables_.merge(behaviour.loads);
    for (const VariableIndex variable : behaviour.loads) {
      objects_.merge(inference_.reach[variable]);
    }
    for (const Register argument : instruction.arguments) {
      registers_.insert(argument);
      objects_.merge(inference_.heap.reach(inference_.registers[argument]));
    }
  }

  const Inference& inference_;
  const IsRoot& is_root_;
  const Liveness liveness_;
  Instructions kept_;
  IndexSet labels_;
  IndexSet registers_;
  IndexSet variables_;
  IndexSet objects_;
  bool grew_ = false;
};

}  // namespace

Instructions slice_of(const Loop& loop, const Inference& inference, const IsRoot& is_root) {
  return Slicer(loop.body().body, inference, is_root).kept();
}

void slice(Loop& loop, const Inference& inference, const IsRoot& is_root) {
  Slicer(loop.body().body, inference, is_root).sweep(loop.body().body);
}

}  // namespace chunkwise::analysis
