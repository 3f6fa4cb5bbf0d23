// What a job has printed so far, on its way to a client that waits for the job. Plain values.
//
// A job that starts again prints its lines again, with other times in its log records. So they are
// told apart by their numbers.
#pragma once

#include <cstdint>
#include <string>

#include "base/fields.h"

namespace chunkwise {

struct PrintedLines {
  uint64_t first = 0;  // How many came before.
  std::string text;

  CW_FIELDS(first, text)
};

// The whole lines from the first on, up to a bound.
class PrintedSoFar {
 public:
  void add(const PrintedLines& lines) {
    constexpr size_t kMostBytes = 4 << 20;
    uint64_t number = lines.first;
    for (size_t begin = 0, end = 0; (end = lines.text.find('\n', begin) + 1) > 0; begin = end) {
      if (number++ != count_ || text_.size() + (end - begin) > kMostBytes) continue;
      text_.append(lines.text, begin, end - begin);
      ++count_;
    }
  }

  const std::string& text() const { return text_; }

 private:
  std::string text_;
  uint64_t count_ = 0;
};

}  // namespace chunkwise
