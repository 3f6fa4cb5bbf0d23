// Cuts a file's text between rows, so that threads can parse it side by side. Failures throw
// kInvalidInput.
#pragma once

#include "cli/load/header.h"
#include "cli/load/text_file.h"

namespace chunkwise {

enum class TextFormat : uint8_t { kDelimited, kJsonLines, kJsonArray };

// Whole rows. A part of a JSON array is an array itself, and its records count as lines.
struct TextBlock {
  Bytes text;
  uint64_t first_line = 1;
  uint64_t lines = 0;
  bool is_last = false;
  // Of delimited text, the last rows of the block before, which may be titles of a header in this.
  Bytes rows_before;
};

// A block ends with the row that reaches either.
struct BlockSize {
  size_t bytes = 0;
  size_t rows = 0;
};

// What is above the table is in no block. `take` returns whether to go on.
void cut_into_blocks(TextFile& file, TextFormat format, const Header& header, BlockSize size,
                     const std::function<bool(TextBlock)>& take);

}  // namespace chunkwise
