// Builds a ValueColumn from cells, without making Values of ints, floats, records and tuples.
#pragma once

#include <utility>
#include <vector>

#include "codegen/machine/machine.h"
#include "runtime/calls.h"

namespace chunkwise::codegen {

class ColumnBuilder {
 public:
  void push_back(const Machine& machine, Cell cell) {
    if (cell.tag == packed_) {
      words_.push_back(cell.word);
    } else {
      push_other(machine, cell);
    }
  }

  // Leaves the builder empty.
  ValueColumn take();

 private:
  void push_other(const Machine& machine, Cell cell);
  bool push_items(const Machine& machine, Cell cell);

  Tag packed_ = Tag::kInt;  // Of all of words_; kFailed once values_ or items_ is in use.
  std::vector<ColumnBuilder> items_;
  Whole whole_;  // Of items_.
  std::vector<int64_t> words_;
  std::vector<Value> values_;
  std::vector<EncodedValue> boxes_;  // In place of values_, if the first was a container.
};

}  // namespace chunkwise::codegen
