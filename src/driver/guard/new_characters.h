// A newer Python has a newer Unicode, and so other answers for the characters that were added.
// Methods of str, patterns and unicodedata look out for those. Native code does these only on
// ASCII.
#pragma once

#include <cstdint>

namespace chunkwise {

enum class OnNewCharacter : uint8_t {
  kGoOn,
  kRefuse,  // For a job whose client is newer.
  kRaise,   // For a piece, which thereby leaves the record to the driver.
};

inline OnNewCharacter on_new_character = OnNewCharacter::kGoOn;

void watch_for_new_characters();

}  // namespace chunkwise
