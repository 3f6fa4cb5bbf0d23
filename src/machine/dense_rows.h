// The rows that a vector loop has passed, moved together, so that a dearer one works on no others.
// The rows between have no effect and leave the carry as it is, so no code can tell that they are
// gone.
#pragma once

#include <span>
#include <vector>

#include "machine/abi.h"

namespace chunkwise::codegen {

class DenseRows {
 public:
  // Whether filtering and moving would cost less than the tally loop does on all the `rows`.
  static bool pays(const Manifest& manifest, size_t passed, size_t rows);
  // The same of the rows that the gate has passed, and the filter.
  static bool gate_pays(const Manifest& manifest, size_t passed, size_t rows);

  // With no rows, none are moved.
  void choose(std::span<const uint16_t> rows);
  bool is_chosen() const { return !rows_.empty(); }
  std::span<const uint16_t> rows() const { return rows_; }
  // Where a row was. One past the end counts as the last.
  uint16_t origin(size_t row) const { return rows_[std::min(row, rows_.size() - 1)]; }
  // Later gathers need only these of the chosen rows, or with none, all. Returns where they were.
  std::span<const uint16_t> narrow(std::span<const uint16_t> rows);

  // The chosen elements, valid until the next choice.
  const void* gather(const void* array, size_t width);

 private:
  std::vector<uint16_t> rows_;
  std::vector<uint16_t> needed_;
  std::vector<uint16_t> origins_;  // Of those.
  std::vector<std::unique_ptr<RowWords>> arrays_;
  size_t used_ = 0;
};

}  // namespace chunkwise::codegen
