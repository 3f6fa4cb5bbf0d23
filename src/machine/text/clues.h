// Most texts do not match a pattern, and PCRE2 would try each of their places. A *clue* is a few
// strings of character sets, of which every match holds one, and it is found in one quick pass. All
// of this is for ASCII text.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <string_view>
#include <vector>

namespace chunkwise::codegen {

using AsciiSet = std::bitset<128>;

// Of a part of a pattern. The empty string is in every text, so the default says nothing.
struct Clue {
  std::vector<std::vector<AsciiSet>> strings = {{}};
  bool is_whole = false;  // Each match is all of one of them.

  static Clue of_nothing() { return {.is_whole = true}; }
  static Clue of_character(AsciiSet set) { return {{{set}}, true}; }
  // What follows a part that is not whole is not known to touch its string.
  static Clue of_sequence(const std::vector<Clue>& parts);
  static Clue of_choice(const std::vector<Clue>& parts);
};

// Adds to a sequence what stands for `part`, repeated.
void add_repeats(std::vector<Clue>& sequence, const Clue& part, uint32_t least, uint32_t most);

// By Baeza-Yates and Gonnet's shifts, with all the strings in one word. One thread.
class ClueFinder {
 public:
  explicit ClueFinder(const Clue& clue);

  // It stops looking while most texts have the clue.
  bool rules_out(std::string_view text);

 private:
  std::array<uint64_t, 128> places_{};  // By character.
  uint64_t firsts_ = 0;
  uint64_t lasts_ = 0;
  int doubts_ = 0;
  uint64_t texts_to_skip_ = 0;
};

}  // namespace chunkwise::codegen
