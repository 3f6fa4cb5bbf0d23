// A window over a hot key's records makes a carry of many thousand items, and every link has two.
// Between pieces such a deque is *sealed*: its SHA-256 stands for it, which merges and the driver
// only compare. Its items travel apart, compressed, and only to where a piece may start from them.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/fields.h"
#include "program/value.h"

namespace chunkwise {

// The compressed items of sealed deques, by their names.
using Windows = std::map<Bytes, Bytes>;

class SealedCarry {
 public:
  // Leaves alone what is sealed already. With `wholly`, any variable of that size is sealed.
  explicit SealedCarry(std::vector<Value> carry, bool wholly = false);

  const std::vector<Value>& values() const { return values_; }
  // Of the deques that this has sealed.
  Windows windows() const;

 private:
  std::map<Bytes, Bytes> encodings_;
  std::vector<Value> values_;
};

// Throws kCorrupt, also if `windows` lacks one.
std::vector<Value> unseal(std::vector<Value> carry, const Windows& windows);

// Those of `known` that it takes to unseal `carry`. None if one is missing.
std::optional<Windows> windows_of(std::span<const Value> carry, const Windows& known);

// The items in the longest container of a sealed carry; zero if none is long.
uint64_t window_in(std::span<const Value> carry);

// Containers and all that they hold, sealed or not.
uint64_t values_in(std::span<const Value> carry);

// Sealed carries that differ in this are not the same.
uint64_t digest_of(const std::vector<Value>& carry);

}  // namespace chunkwise
