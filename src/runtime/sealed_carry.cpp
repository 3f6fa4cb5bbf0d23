#include "runtime/sealed_carry.h"

// OpenSSL's newer interface reads its configuration, and a worker may open no file.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/compression.h"
#include "base/probe.h"

namespace chunkwise {
namespace {

// A kBuilt of this name, which no library object has, holds the name and the length.
constexpr std::string_view kSealed = "<sealed>";
constexpr size_t kLongDeque = 200;
// A shorter list may be one of counts, which are forecast one by one.
constexpr size_t kLongList = 10'000;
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

Bytes name_of(std::string_view encoding) {
  Bytes name(SHA256_DIGEST_LENGTH, '\0');
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, encoding.data(), encoding.size());
  SHA256_Final(reinterpret_cast<unsigned char*>(name.data()), &context);
  return name;
}

bool add_windows(std::span<const Value> values, const Windows& known, Windows& needed) {
  return std::ranges::all_of(values, [&](const Value& value) {
    if (!is_sealed(value)) return add_windows(value.items(), known, needed);
    const auto found = known.find(Bytes(value.items()[0].text()));
    if (found != known.end()) needed.insert(*found);
    return found != known.end();
  });
}

}  // namespace

SealedCarry::SealedCarry(std::vector<Value> carry, bool wholly)
    : values_(rebuilt(std::move(carry), [&](const Value& value) -> std::optional<Value> {
        const size_t least = wholly || value.kind() == Kind::kDeque ? kLongDeque
                             : value.kind() == Kind::kList          ? kLongList
                                                                    : SIZE_MAX;
        const size_t size = wholly ? values_in(value.items()) : value.items().size();
        if (size < least) return std::nullopt;
        CW_PROBE("a long deque was sealed");
        Bytes encoding = encode(value);
        const Bytes name = name_of(encoding);
        encodings_[name] = std::move(encoding);
        return Value::of_text(
            Kind::kBuilt, std::string(kSealed),
            {Value::of_text(Kind::kBytes, name), Value::integer(static_cast<int64_t>(size))});
      })) {}

Windows SealedCarry::windows() const {
  Windows windows;
  for (const auto& [name, encoding] : encodings_) {
    windows[name] = compress(encoding, 1);
  }
  return windows;
}

std::vector<Value> unseal(std::vector<Value> carry, const Windows& windows) {
  return rebuilt(std::move(carry), [&](const Value& value) -> std::optional<Value> {
    if (!is_sealed(value)) return std::nullopt;
    const auto found = windows.find(Bytes(value.items()[0].text()));
    if (found == windows.end()) throw Error(ErrorCode::kCorrupt, "a carry lacks its window");
    return decode<Value>(decompress(found->second, kMostBytes));
  });
}

std::optional<Windows> windows_of(std::span<const Value> carry, const Windows& known) {
  Windows needed;
  return add_windows(carry, known, needed) ? std::optional(std::move(needed)) : std::nullopt;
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

uint64_t values_in(std::span<const Value> carry) {
  uint64_t count = carry.size();
  for (const Value& value : carry) {
    count += is_sealed(value) ? value.items()[1].number() : values_in(value.items());
  }
  return count;
}

uint64_t digest_of(const std::vector<Value>& carry) {
  return checksum(encode(carry));
}

}  // namespace chunkwise
