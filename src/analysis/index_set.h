// A set of small indexes (registers, variables or abstract objects), as bits. A plain value.
#pragma once

#include <algorithm>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <initializer_list>
#include <span>
#include <utility>

namespace chunkwise::analysis {

class IndexSet {
 public:
  static constexpr uint32_t kEnd = UINT32_MAX;

  IndexSet() = default;
  IndexSet(std::initializer_list<uint32_t> indexes) : IndexSet(std::span(indexes)) {}
  explicit IndexSet(std::span<const uint32_t> indexes) {
    for (const uint32_t index : indexes) {
      insert(index);
    }
  }

  bool empty() const { return words_.empty(); }
  bool contains(uint32_t index) const { return (word(index / 64) & bit(index)) != 0; }

  size_t size() const {
    size_t count = 0;
    for (const uint64_t bits : words_) {
      count += std::popcount(bits);
    }
    return count;
  }

  // Each of the next two says whether the set grew.
  bool insert(uint32_t index) {
    if (contains(index)) return false;
    if (words_.size() <= index / 64) words_.resize(index / 64 + 1);
    words_[index / 64] |= bit(index);
    return true;
  }

  bool merge(const IndexSet& other) {
    if (words_.size() < other.words_.size()) words_.resize(other.words_.size());
    uint64_t added = 0;
    for (size_t i = 0; i < other.words_.size(); ++i) {
      added |= other.words_[i] & ~words_[i];
      words_[i] |= other.words_[i];
    }
    return added != 0;
  }

  void erase(uint32_t index) {
    if (!contains(index)) return;
    words_[index / 64] &= ~bit(index);
    trim();
  }

  bool intersects(const IndexSet& other) const {
    for (size_t i = 0; i < words_.size(); ++i) {
      if ((words_[i] & other.word(i)) != 0) return true;
    }
    return false;
  }

  friend IndexSet operator|(IndexSet left, const IndexSet& right) {
    left.merge(right);
    return left;
  }
  friend IndexSet operator&(IndexSet left, const IndexSet& right) {
    return left.mask(right, 0), left;
  }
  friend IndexSet operator-(IndexSet left, const IndexSet& right) {
    return left.mask(right, ~uint64_t{0}), left;
  }
  bool operator==(const IndexSet&) const = default;

  // Rising. The set may change meanwhile.
  struct Iterator {
    using value_type = uint32_t;
    using difference_type = ptrdiff_t;

    uint32_t operator*() const { return index; }
    Iterator& operator++() { return index = set->next(index + 1), *this; }
    Iterator operator++(int) { return std::exchange(*this, {set, set->next(index + 1)}); }
    bool operator==(const Iterator& other) const { return index == other.index; }

    const IndexSet* set = nullptr;
    uint32_t index = kEnd;
  };
  Iterator begin() const { return {this, next(0)}; }
  Iterator end() const { return {this, kEnd}; }

 private:
  static uint64_t bit(uint32_t index) { return uint64_t{1} << (index % 64); }
  uint64_t word(size_t i) const { return i < words_.size() ? words_[i] : 0; }

  uint32_t next(uint32_t from) const {
    for (uint32_t i = from / 64; i < words_.size(); ++i) {
      const uint64_t bits = i == from / 64 ? words_[i] & ~(bit(from) - 1) : words_[i];
      if (bits != 0) return i * 64 + std::countr_zero(bits);
    }
    return kEnd;
  }

  void mask(const IndexSet& other, uint64_t flip) {
    for (size_t i = 0; i < words_.size(); ++i) {
      words_[i] &= other.word(i) ^ flip;
    }
    trim();
  }

  void trim() {
    while (!words_.empty() && words_.back() == 0) {
      words_.pop_back();
    }
  }

  boost::container::small_vector<uint64_t, 3> words_;  // The last is never zero.
};

}  // namespace chunkwise::analysis
