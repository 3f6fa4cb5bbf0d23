// Lists the members that base/codec.h writes for a struct, in order.
#pragma once

#include <cstdint>
#include <string>

#define CW_FIELDS(...)               \
  template <class Archive>           \
  void serialize(Archive& archive) { \
    archive(__VA_ARGS__);            \
  }

// The same for a stored struct that has grown. Format 1 has only the members in parentheses, and
// reading it leaves the others as they are.
#define CW_GROWN_FIELDS(first, ...)                 \
  template <class Archive>                          \
  void serialize(Archive& archive) {                \
    archive first;                                  \
    if (archive.format() > 1) archive(__VA_ARGS__); \
  }

// The same for one that has grown in format 3. Format 2 has the members in both parentheses.
#define CW_REGROWN_FIELDS(first, second, ...)       \
  template <class Archive>                          \
  void serialize(Archive& archive) {                \
    archive first;                                  \
    if (archive.format() > 1) archive second;       \
    if (archive.format() > 2) archive(__VA_ARGS__); \
  }

namespace chunkwise {

// Of the commit log's saved state and commands; see docs/formats.md.
inline constexpr uint32_t kFieldsFormat = 5;

using Bytes = std::string;

}  // namespace chunkwise
