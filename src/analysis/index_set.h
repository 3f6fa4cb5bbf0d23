// A set of small indexes (registers, variables or abstract objects), as bits. A plain value.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <initializer_list>
#include <memory>
#include <span>
#include <utility>
#include <vector>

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

  // The analysis spends much of its time on copying and merging sets that fit in `low_`.
  IndexSet(const IndexSet& other)
      : low_(other.low_), high_(other.high_ ? std::make_unique<Words>(*other.high_) : nullptr) {}
  IndexSet& operator=(const IndexSet& other) { return *this = IndexSet(other); }
  IndexSet(IndexSet&& other) noexcept { *this = std::move(other); }
  IndexSet& operator=(IndexSet&& other) noexcept {
    low_ = std::exchange(other.low_, {});
    high_ = std::move(other.high_);
    return *this;
  }

  bool empty() const { return (low_[0] | low_[1]) == 0 && !high_; }
  bool contains(uint32_t index) const { return (word(index / 64) & bit(index)) != 0; }

  size_t size() const {
    size_t count = 0;
    for (size_t i = 0; i < words(); ++i) {
      count += std::popcount(word(i));
    }
    return count;
  }

  // Each of the next two says whether the set grew.
  bool insert(uint32_t index) {
    if (contains(index)) return false;
    word_to_change(index / 64) |= bit(index);
    return true;
  }

  bool merge(const IndexSet& other) {
    uint64_t added = 0;
    for (size_t i = 0; i < kLowWords; ++i) {
      added |= other.low_[i] & ~low_[i];
      low_[i] |= other.low_[i];
    }
    for (size_t i = other.words(); i-- > kLowWords;) {
      added |= other.word(i) & ~word(i);
      word_to_change(i) |= other.word(i);
    }
    return added != 0;
  }

  void erase(uint32_t index) {
    if (!contains(index)) return;
    word_to_change(index / 64) &= ~bit(index);
    trim();
  }

  bool intersects(const IndexSet& other) const {
    for (size_t i = 0; i < words(); ++i) {
      if ((word(i) & other.word(i)) != 0) return true;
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
  bool operator==(const IndexSet& other) const {
    return low_ == other.low_ &&
           (high_ && other.high_ ? *high_ == *other.high_ : !high_ && !other.high_);
  }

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
  using Words = std::vector<uint64_t>;
  static constexpr size_t kLowWords = 2;

  static uint64_t bit(uint32_t index) { return uint64_t{1} << (index % 64); }
  size_t words() const { return kLowWords + (high_ ? high_->size() : 0); }
  uint64_t word(size_t i) const {
    if (i < kLowWords) return low_[i];
    return i < words() ? (*high_)[i - kLowWords] : 0;
  }

  uint64_t& word_to_change(size_t i) {
    if (i < kLowWords) return low_[i];
    if (!high_) high_ = std::make_unique<Words>();
    if (i >= words()) high_->resize(i + 1 - kLowWords);
    return (*high_)[i - kLowWords];
  }

  uint32_t next(uint32_t from) const {
    for (uint32_t i = from / 64; i < words(); ++i) {
      const uint64_t bits = i == from / 64 ? word(i) & ~(bit(from) - 1) : word(i);
      if (bits != 0) return i * 64 + std::countr_zero(bits);
    }
    return kEnd;
  }

  void mask(const IndexSet& other, uint64_t flip) {
    for (size_t i = 0; i < words(); ++i) {
      word_to_change(i) &= other.word(i) ^ flip;
    }
    trim();
  }

  void trim() {
    while (high_ && high_->back() == 0) {
      high_->pop_back();
      if (high_->empty()) high_.reset();
    }
  }

  std::array<uint64_t, kLowWords> low_{};
  std::unique_ptr<Words> high_;  // The rest, if there are any. The last is never zero.
};

}  // namespace chunkwise::analysis
