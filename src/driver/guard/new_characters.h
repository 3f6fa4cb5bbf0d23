// A newer Python has a newer Unicode, and so other answers for the characters that were added.
// Methods of str, patterns and unicodedata look out for those. Native code does these only on
// ASCII.
#pragma once

namespace chunkwise {

void watch_for_new_characters();

}  // namespace chunkwise
