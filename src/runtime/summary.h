// What is kept of a list of numbers or times in place of its items, when their order does not
// matter: its length, its ends, exact sums and histograms. Summaries merge in any order. Pure.
//
// Each item has a *key*, an unsigned number that is in the same order. runtime/selection.h finds
// the item at a rank from histograms of the keys.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "runtime/histogram.h"
#include "runtime/scalars.h"

namespace chunkwise {

// What a round is to find out about its lists.
struct SummaryRequest {
  // For each window, or else for all of a sink's lists together. With under 2 there are no
  // histograms.
  uint32_t buckets = 0;
  // By Summary::name, or under no name for all lists; in rising order. If there are any, each gets
  // a histogram, and nothing is summed.
  std::map<Bytes, std::vector<KeyWindow>> windows;

  CW_FIELDS(buckets, windows)
};

// A sum that never rounds.
struct ExactSum {
  // (high * 2^64 + low) * 2^exponent
  struct Part {
    int32_t exponent = 0;
    int64_t high = 0;
    uint64_t low = 0;

    CW_FIELDS(exponent, high, low)
  };

  void add(const Part& part);

  std::vector<Part> parts;  // By exponent.

  CW_FIELDS(parts)
};

struct Summary {
  // Each list of a round has a `name` of its own, which it has in a later round too.
  static Summary of(Bytes name, Kind kind, std::span<const int64_t> words,
                    const SummaryRequest& request);
  // The kind and the word of an item, as in Scalars. Anything but a number or a time is a None.
  static std::pair<Kind, int64_t> word_of(const Value& item);

  void merge(Summary other, const SummaryRequest& request);

  // None if items that can be told apart have that key. For one that `is_ranked`.
  std::optional<Value> item_with(uint64_t key) const;

  Bytes name;
  uint64_t count = 0;
  bool is_summed = true;  // All are ints, bools or finite floats.
  bool has_floats = false;
  ExactSum sum;
  ExactSum squares;

  // All are of one `kind`, with one `scale` if they are Decimals, and none is a NaN.
  bool is_ranked = true;
  Kind kind = Kind::kNone;
  uint8_t scale = 0;
  bool has_zero = false;
  bool has_negative_zero = false;
  KeyWindow ends;
  std::vector<Histogram> histograms;  // One for each window, or for all keys.

  CW_FIELDS(name, count, is_summed, has_floats, sum, squares, is_ranked, kind, scale, has_zero,
            has_negative_zero, ends, histograms)
};

// Takes items one by one.
class SummaryBuilder {
 public:
  // `request` must outlive it.
  SummaryBuilder(Bytes name, const SummaryRequest& request)
      : request_(request), summary_{.name = std::move(name)} {}

  void add(Kind kind, int64_t word) {
    if (kind != kind_ || words_.size() == kBatch) flush();
    kind_ = kind;
    words_.push_back(word);
  }
  void add(const Value& item) {
    const auto [kind, word] = Summary::word_of(item);
    add(kind, word);
  }
  void add(Summary more) { summary_.merge(std::move(more), request_); }
  Summary finish() &&;

 private:
  static constexpr size_t kBatch = 1 << 16;

  void flush();

  const SummaryRequest& request_;
  Summary summary_;
  Kind kind_ = Kind::kNone;
  std::vector<int64_t> words_;
};

}  // namespace chunkwise
