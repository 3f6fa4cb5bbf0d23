// Bounds the work of lowering or planning one loop. Steps are counted, not seconds, so that a job
// gets the same plan on every machine. Each thread has its own.
#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "analysis/infer/heap.h"

namespace chunkwise::analysis {

struct TooIntricate {};

class Effort {
 public:
  // See journal/planning-budget.md.
  static constexpr uint64_t kMostSteps = 100'000'000;

  // One that is made while another exists has a budget of its own.
  Effort();
  Effort(const Effort&) = delete;
  ~Effort();

  // Throws TooIntricate once the budget is spent. Does nothing where no Effort exists.
  static void spend(uint64_t steps) {
    if (current_ != nullptr && (current_->steps_ += steps) > kMostSteps) throw TooIntricate();
  }

  // Of large values, by their items' address. Null where no Effort exists.
  using Descriptions = std::map<const Value*, Heap::Description>;
  static Descriptions* descriptions() {
    return current_ != nullptr ? &current_->descriptions_ : nullptr;
  }

 private:
  static constinit inline thread_local Effort* current_ = nullptr;

  Effort* const outer_;
  uint64_t steps_ = 0;
  Descriptions descriptions_;
};

inline constexpr const char* kTooIntricate =
    "it would take too long to work out what the loop's objects may hold; use fewer classes with "
    "operators, or flatter data";

}  // namespace chunkwise::analysis
