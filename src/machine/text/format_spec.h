// Writes values as format() does, for the specifications that are common.
#pragma once

#include <fmt/format.h>

#include <optional>
#include <string_view>

#include "machine/cell.h"

namespace chunkwise::codegen {

// [[fill]align][sign][0][width][,][.precision][type], with an ASCII fill. Zero for what is absent.
struct FormatSpec {
  char fill = 0;
  char align = 0;
  char sign = 0;
  bool zeros = false;
  int width = 0;
  bool commas = false;
  std::optional<int> precision;
  char type = 0;
};

// None if it has anything else.
std::optional<FormatSpec> parse_format_spec(std::string_view text);

// These return false, with nothing written, for what is left to CPython.
bool append_plain(fmt::memory_buffer& out, Cell value);
bool append_formatted(fmt::memory_buffer& out, Cell value, const FormatSpec& spec);

}  // namespace chunkwise::codegen
