// What Unicode says of the characters beyond ASCII. CPython is asked once about each, so there is
// no second table that could differ from its own. One thread.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/hash_tables.h"
namespace chunkwise::codegen {

class Machine;

// Each is the method of str with that name.
enum class Test : uint8_t {
  kAlpha,
  kAlnum,
  kDecimal,
  kDigit,
  kNumeric,
  kSpace,
  kPrintable,
  kLower,
  kUpper,
  kTitle,
};
enum class Casing : uint8_t { kLower, kUpper, kTitle, kFold };

// These give up if CPython declines to answer.
class Characters {
 public:
  explicit Characters(Machine& machine) : machine_(machine) {}

  bool is(Test test, std::string_view character) {
    return character.size() == 1 ? is_in_ascii(test, character[0]) : is_beyond(test, character);
  }
  // Valid until the next call.
  std::string_view recased(Casing casing, std::string_view character);

 private:
  static bool is_in_ascii(Test test, char c) {
    const bool lower = c >= 'a' && c <= 'z';
    const bool upper = c >= 'A' && c <= 'Z';
    const bool digit = c >= '0' && c <= '9';
    switch (test) {
      case Test::kAlpha:
        return lower || upper;
      case Test::kAlnum:
        return lower || upper || digit;
      case Test::kSpace:
        return (c >= '\t' && c <= '\r') || (c >= '\x1c' && c <= ' ');
      case Test::kPrintable:
        return c >= ' ' && c <= '~';
      case Test::kLower:
        return lower;
      case Test::kUpper:
      case Test::kTitle:
        return upper;
      default:
        return digit;
    }
  }
  bool is_beyond(Test test, std::string_view character);

  Machine& machine_;
  // By code point and question.
  FlatMap<uint32_t, bool> tests_;
  FlatMap<uint32_t, std::string> casings_;
  char ascii_ = 0;
};

}  // namespace chunkwise::codegen
