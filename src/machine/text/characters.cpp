#include "machine/text/characters.h"

#include <absl/strings/ascii.h>

#include <array>

#include "machine/machine.h"
#include "machine/text/utf8.h"

namespace chunkwise::codegen {
namespace {

Instruction method(const char* name) {
  return {.op = Op::kCallMethod, .name = name};
}

template <class Question>
uint32_t key_of(Question question, std::string_view character) {
  return code_point_of(character) << 8 | static_cast<uint8_t>(question);
}

Cell ask(Machine& machine, const Instruction& question, std::string_view character) {
  const Cell text = machine.heap().str(character);
  const Cell answer = machine.evaluate({machine, question, {&text, 1}});
  if (answer.tag == Tag::kFailed) give_up();
  return answer;
}

}  // namespace

bool Characters::is_beyond(Test test, std::string_view character) {
  static const std::array kMethods = {
      method("isalpha"),   method("isalnum"), method("isdecimal"),   method("isdigit"),
      method("isnumeric"), method("isspace"), method("isprintable"), method("islower"),
      method("isupper"),   method("istitle")};
  const uint32_t key = key_of(test, character);
  if (const auto known = tests_.find(key); known != tests_.end()) return known->second;
  const bool answer = ask(machine_, kMethods.at(static_cast<size_t>(test)), character).word != 0;
  return tests_[key] = answer;
}

std::string_view Characters::recased(Casing casing, std::string_view character) {
  static const std::array kMethods = {method("lower"), method("upper"), method("title"),
                                      method("casefold")};
  if (character.size() == 1) {
    const bool raises = casing == Casing::kUpper || casing == Casing::kTitle;
    ascii_ = raises ? absl::ascii_toupper(character[0]) : absl::ascii_tolower(character[0]);
    return {&ascii_, 1};
  }
  const uint32_t key = key_of(casing, character);
  if (const auto known = casings_.find(key); known != casings_.end()) return known->second;
  const Cell answer = ask(machine_, kMethods.at(static_cast<size_t>(casing)), character);
  return casings_[key] = atom_of(answer).text;
}

}  // namespace chunkwise::codegen
