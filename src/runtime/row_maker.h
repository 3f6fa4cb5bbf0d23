// Lays one sink's calls out as the rows of an output, a column at a time. Pure.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "runtime/outputs.h"

namespace chunkwise {

// A call's keys, then its operands.
const ValueColumn& argument_of(const CallTable& calls, size_t index);

// None if a call does not fit its columns. Adds what the boxes hold to `boxes`. Throws FoldFailed.
std::optional<RecordBatch> make_rows(const Program& program, const Output& output,
                                     const CallTable& calls, std::map<ColumnIndex, Type>& boxes);

// Numbers that were lately given to texts. Engines give equal strs as copies of one Value, so it
// knows them by address, and they must outlive it.
class SeenTexts {
 public:
  template <class Give>
  uint32_t number_of(const Value& text, const Give& give) {
    const char* const address = text.text().data();
    const uint64_t hash = reinterpret_cast<uintptr_t>(address) * 0x9e3779b97f4a7c15;
    auto& [known, number] = seen_[hash >> (64 - kBits)];
    if (address == nullptr || known != address) number = give();
    known = address;
    return number;
  }

 private:
  static constexpr int kBits = 10;

  std::array<std::pair<const char*, uint32_t>, size_t{1} << kBits> seen_{};
};

}  // namespace chunkwise
