// A function of a program, flattened for the interpreter: jumps in place of blocks, constants that
// stay in their registers, and a frame for each depth of recursion. The thread must hold the GIL.
//
// A frame is not cleared between calls. Only registers that might be read before they are written
// are unset on entry; the others keep their last objects until `release`.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "cpython/slot.h"
#include "cpython/step.h"
#include "program/program.h"

namespace chunkwise {

enum class Code : uint8_t {
  kStep,  // Its step, on objects.
  // These try a short way first, and otherwise are a kStep.
  kField,
  kLoad,
  kMove,
  kGetItem,
  kCallFunction,
  kAdd,
  kSubtract,
  kMultiply,
  kArithmetic,
  kCompare,
  kCompareAndJump,  // To `target` unless the comparison is true.

  kJump,
  kJumpUnless,  // `left` is true.
  kTurn,        // Counts a turn of a loop.
  kIterate,     // The iterator of `left`.
  kNext,        // Of the iterator `left`. Goes to `target` at its end.
  kCatch,       // The pending exception, if it is of a type in its step's arguments.
  kReturn,      // `left`.
};

// Words are named by their places in the routine.
struct Word {
  static constexpr uint32_t kNowhere = UINT32_MAX;

  Code code = Code::kStep;
  Arithmetic arithmetic = Arithmetic::kNone;
  Register result = 0;
  Register left = 0;
  Register right = 0;
  uint32_t target = kNowhere;
  uint32_t handler = kNowhere;  // Where an exception goes.
  const Step* step = nullptr;
};

class Routine {
 public:
  Routine(const Function& function, Definitions& definitions);
  Routine(const Routine&) = delete;
  ~Routine();

  const Word* words() const { return words_.data(); }

  // A frame for one call, which the caller fills with the arguments.
  Slot* enter() {
    if (depth_ == used_) add_frame();
    Slot* const frame = frames_[depth_++].get();
    for (const Register doubtful : doubtful_) {
      frame[doubtful].clear();
    }
    return frame;
  }
  void leave() { --depth_; }

  bool holds_objects() const { return used_ > 0; }
  // No call may be running.
  void release();

 private:
  class Writer;

  void add_frame();

  std::vector<Word> words_;
  std::deque<Step> steps_;
  std::vector<py::object> constants_;  // By register; null for the others.
  std::vector<Register> doubtful_;
  std::vector<Register> variable_;  // All that are not constants.
  std::vector<std::unique_ptr<Slot[]>> frames_;
  size_t depth_ = 0;
  size_t used_ = 0;
};

// Whether it could tell two equal numbers apart.
bool tests_identity(const Program& program);

}  // namespace chunkwise
