// Steps through the UTF-8 that strs are held in. It is known to be well formed.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <string>
#include <string_view>

namespace chunkwise::codegen {

inline bool is_ascii_byte(char byte) {
  return (byte & 0x80) == 0;
}

inline bool is_continuation(char byte) {
  return (byte & 0xc0) == 0x80;
}

// Both take text that is not empty.
inline std::string_view first_character(std::string_view text) {
  return text.substr(0, std::max(1, std::countl_one(static_cast<uint8_t>(text[0]))));
}

inline std::string_view last_character(std::string_view text) {
  size_t start = text.size() - 1;
  while (start > 0 && is_continuation(text[start]))
    --start;
  return text.substr(start);
}

inline std::string_view take_character(std::string_view& text) {
  const std::string_view character = first_character(text);
  text.remove_prefix(character.size());
  return character;
}

inline char32_t code_point_of(std::string_view character) {
  if (character.size() == 1) return static_cast<uint8_t>(character[0]);
  char32_t code = static_cast<uint8_t>(character[0]) & (0x7fU >> character.size());
  for (const char byte : character.substr(1))
    code = code << 6 | (byte & 0x3f);
  return code;
}

inline std::string character_of(char32_t code) {
  if (code < 0x80) return {static_cast<char>(code)};
  std::string bytes(code < 0x800 ? 2 : code < 0x10000 ? 3 : 4, '\0');
  for (size_t i = bytes.size() - 1; i > 0; --i, code >>= 6)
    bytes[i] = static_cast<char>(0x80 | (code & 0x3f));
  bytes[0] = static_cast<char>((0xff00U >> bytes.size()) | code);
  return bytes;
}

inline int64_t count_code_points(std::string_view text) {
  return std::ssize(text) - std::ranges::count_if(text, is_continuation);
}

// What is left of `text` after so many characters.
inline std::string_view skip_characters(std::string_view text, int64_t count) {
  for (; count > 0 && !text.empty(); --count)
    take_character(text);
  return text;
}

}  // namespace chunkwise::codegen
