#include "runtime/sealed_carry.h"

#include <algorithm>
#include <optional>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/compression.h"
#include "base/probe.h"

namespace chunkwise {
namespace {

// A kBuilt of this name, which no library object has, holds the bytes and the length.
constexpr std::string_view kSealed = "<sealed>";
constexpr size_t kLongDeque = 200;
constexpr size_t kMostBytes = size_t{1} << 30;

bool is_sealed(const Value& value) {
  return value.kind() == Kind::kBuilt && value.text() == kSealed && value.items().size() == 2;
}

// None if `replace` gives none for `value` and all that is in it.
template <class Replace>
std::optional<Value> rebuilt(const Value& value, const Replace& replace) {
  if (value.items().empty()) return std::nullopt;
  if (std::optional<Value> replaced = replace(value)) return replaced;
  std::vector<Value> items;
  for (size_t i = 0; i < value.items().size(); ++i) {
    std::optional<Value> item = rebuilt(value.items()[i], replace);
    if (!item) continue;
    if (items.empty()) items.assign(value.items().begin(), value.items().end());
    items[i] = std::move(*item);
  }
  if (items.empty()) return std::nullopt;
  if (value.kind() != Kind::kBuilt) return Value::of_items(value.kind(), items, value.number());
  return Value::of_text(Kind::kBuilt, std::string(value.text()), std::move(items));
}

template <class Replace>
std::vector<Value> rebuilt(std::vector<Value> carry, const Replace& replace) {
  for (Value& value : carry) {
    if (std::optional<Value> replaced = rebuilt(value, replace)) value = std::move(*replaced);
  }
  return carry;
}

}  // namespace

std::vector<Value> seal(std::vector<Value> carry) {
  return rebuilt(std::move(carry), [](const Value& value) -> std::optional<Value> {
    if (value.kind() != Kind::kDeque || value.items().size() < kLongDeque) return std::nullopt;
    CW_PROBE("a long deque was sealed");
    return Value::of_text(Kind::kBuilt, std::string(kSealed),
                          {Value::of_text(Kind::kBytes, compress(encode(value), 1)),
                           Value::integer(std::ssize(value.items()))});
  });
}

std::vector<Value> unseal(std::vector<Value> carry) {
  return rebuilt(std::move(carry), [](const Value& value) -> std::optional<Value> {
    if (!is_sealed(value)) return std::nullopt;
    return decode<Value>(decompress(value.items()[0].text(), kMostBytes));
  });
}

uint64_t window_in(std::span<const Value> carry) {
  uint64_t longest = 0;
  for (const Value& value : carry) {
    const uint64_t size = is_sealed(value) ? value.items()[1].number() : value.items().size();
    if (size > 0)
      longest = std::max({longest, size < kLongDeque ? 0 : size, window_in(value.items())});
  }
  return longest;
}

uint64_t digest_of(const std::vector<Value>& carry) {
  return checksum(encode(carry));
}

}  // namespace chunkwise
