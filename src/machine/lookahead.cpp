#include "machine/lookahead.h"

#include <utility>

#include "base/error.h"
#include "base/vector_clones.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kLineBytes = 64;

CW_VECTOR_CLONES void list_lines(const char* first, size_t step, size_t count, const char** lines) {
  for (size_t i = 0; i < count; ++i, first += step)
    lines[i] = first;
}

}  // namespace

const char* const* Lookahead::take(size_t count) {
  CW_CHECK(count <= lines_.size());
  if (count > 0 && unasked_ != nullptr) ahead_ = std::exchange(unasked_, nullptr)->bytes_ahead();
  size_t done = 0;
  while (done < count && !ahead_.empty()) {
    const std::string_view bytes = ahead_.front().substr(taken_);
    const size_t lines = std::min(count - done, (bytes.size() + kLineBytes - 1) / kLineBytes);
    list_lines(bytes.data(), kLineBytes, lines, &lines_[done]);
    done += lines;
    taken_ += lines * kLineBytes;
    if (taken_ < ahead_.front().size()) continue;
    ahead_ = ahead_.subspan(1);
    taken_ = 0;
  }
  if (done < count) list_lines(reinterpret_cast<const char*>(this), 0, count - done, &lines_[done]);
  return lines_.data();
}

}  // namespace chunkwise::codegen
