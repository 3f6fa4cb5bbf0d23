// The calls of a top-k sink that may still be among the best, on their way to its Collector.
//
// Most calls that beat the threshold are displaced later. They wait here as cells, and only those
// that are left go on, as columns. The collector alone decides ties, and sees every call from the
// first whose operand is not plain.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <vector>

#include "machine/machine.h"
#include "runtime/collector.h"

namespace chunkwise::codegen {

// A first operand's lead, tagged as compiled code expects; unbound if it has none.
Cell lead_of(Cell operand);
// False unless both are of one kind.
bool is_better_lead(const Sink& sink, Cell lead, Cell other);

enum class Likeness : uint8_t {
  kComparable,  // They are totally ordered, and whatever one compares with, so does the other.
  kOrdered,     // As is_ordered_like.
  kPlain,       // As is_plain_like.
};
bool are_alike(Cell left, Cell right, Likeness likeness);

class Contenders {
 public:
  Contenders(Machine& machine, const Sink& sink, const SinkOptions& options)
      : machine_(machine),
        sink_(sink),
        limit_(options.limit),
        likeness_(options.is_stable ? Likeness::kOrdered : Likeness::kPlain) {}

  // Returns the lead that `limit` calls of the group have reached, or an unbound cell.
  Cell offer(Collector& collector, uint64_t tick, uint32_t group, std::span<const Cell> arguments);
  void flush(Collector& collector);
  void clear();
  void mark() const { machine_.heap().mark(arguments_); }

 private:
  struct Waiting {
    uint64_t tick = 0;
    uint32_t group = 0;
    Cell lead;  // Unbound for a call that must be kept.
  };

  Cell threshold(uint32_t group) const;
  void note_lead(uint32_t group, Cell lead);
  void drop_displaced();
  Cell score_of(size_t call) const {
    return arguments_[call * (sink_.keys + sink_.operands) + sink_.keys];
  }
  bool beats(Cell score, Cell earlier) const;
  std::optional<size_t> find_last_of_best() const;

  Machine& machine_;
  const Sink& sink_;
  const uint64_t limit_;
  const Likeness likeness_;
  bool direct_ = false;
  size_t next_drop_ = 0;
  // With one group: a waiting call that is no better than `limit` of them. Many leads may tie.
  std::optional<size_t> bar_;
  // Each group's best, as a heap with the worst on top.
  std::vector<absl::InlinedVector<Cell, 3>> leads_;
  std::vector<Waiting> waiting_;
  std::vector<Cell> arguments_;  // Theirs, one after another.
  std::vector<Value> values_;
};

}  // namespace chunkwise::codegen
