#include "base/leading_hash.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/vector_clones.h"

namespace chunkwise {
namespace {

CW_VECTOR_CLONES void hash_words(const int64_t* words, size_t count, int64_t* __restrict hashes) {
  for (size_t i = 0; i < count; ++i) {
    hashes[i] = leading_hash(words[i]);
  }
}

}  // namespace

int64_t leading_hash(std::string_view text) {
  return static_cast<int64_t>(XXH3_64bits(text.data(), text.size()));
}

void find_leading_hashes(ColumnType type, const ColumnView& column, std::span<int64_t> hashes) {
  if (!is_text(type)) {
    return hash_words(static_cast<const int64_t*>(column.values), hashes.size(), hashes.data());
  }
  const auto* const codes = static_cast<const uint32_t*>(column.values);
  std::vector<int64_t> by_code(column.dictionary_size < hashes.size() ? column.dictionary_size : 0);
  for (uint32_t code = 0; code < by_code.size(); ++code) {
    by_code[code] = leading_hash(column.entry(code));
  }
  for (size_t row = 0; row < hashes.size(); ++row) {
    hashes[row] = by_code.empty() ? leading_hash(column.entry(codes[row])) : by_code[codes[row]];
  }
}

}  // namespace chunkwise
