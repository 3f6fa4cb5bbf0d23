// Looks for constants in the dictionaries of the current batch, once for each dictionary, so that
// compiled code tests text fields by their codes. An answer lasts until the kernel returns. One
// thread.
#pragma once

#include <map>
#include <vector>

#include "machine/dictionaries.h"
#include "machine/text_sets.h"

namespace chunkwise::codegen {

// A field is some text exactly where `codes` has `code`.
struct SoughtCode {
  uint64_t code = UINT32_MAX;
  uintptr_t codes = 0;  // By row, for the rows of the current vector loop.
};

class Searches {
 public:
  Searches(const Dictionaries& dictionaries, const Frame& frame)
      : dictionaries_(dictionaries), frame_(frame) {}

  SoughtCode find_code(ColumnIndex column, Cell text);

  const TextSet& text_set(const Machine& machine, Cell container);
  // A byte for each code, which is set for a member.
  const uint8_t* members(ColumnIndex column, const TextSet& set);
  // The same by row, for the rows of the current vector loop.
  uintptr_t by_row(ColumnIndex column, const uint8_t* members);

 private:
  struct Text {
    ColumnIndex column = 0;
    std::string text;
    uint64_t changes = 0;  // The column's, when `codes` were found.
    std::vector<uint32_t> codes;
    std::vector<uint32_t> rows;
  };
  struct Members {
    ColumnIndex column = 0;
    const TextSet* set = nullptr;
    uint64_t changes = 0;
    bool has_any = false;
    std::vector<uint8_t> by_code = {0};
    std::vector<uint8_t> rows = std::vector<uint8_t>(kBlockRows);
  };

  std::span<const uint32_t> codes_in_loop(ColumnIndex column) const;

  const Dictionaries& dictionaries_;
  const Frame& frame_;
  std::vector<Text> texts_;
  std::vector<Members> members_;
  std::map<int64_t, TextSet> sets_;
};

}  // namespace chunkwise::codegen
