// Models do not call `__hash__`, `__eq__` and their like exactly as often as the library does, so
// such a *question* must change nothing. This goes by the source, and by a list of what is
// harmless.
#pragma once

#include <optional>
#include <string>

#include "frontend/source/source.h"

namespace chunkwise {

inline constexpr const char* kQuestions =
    "__bool__ __len__ __hash__ __eq__ __ne__ __lt__ __le__ __gt__ __ge__";

struct Question {
  std::string what;  // For a receipt.
  uint32_t line = 0;
};

// Reading an iterator or a defaultdict changes it, and only the inference knows what a question
// reads.
enum class Reads : uint8_t { kAreInferred, kMayChange };

// One that is not known to be without effects, itself or through the code that it may run.
std::optional<Question> find_question_with_effect(const JobSource& source, Reads reads);

// Whether it changes only its own function's variables and objects, if what it reads is inferred.
bool is_harmless(const Node& code, const JobSource& source);

}  // namespace chunkwise
