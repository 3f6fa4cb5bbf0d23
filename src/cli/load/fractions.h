// Finds two spellings of one number in a column, such as 1.1 and 1.10. Programs write a number in
// one way, so these may be versions or codes, which a float would make one. Plain values.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <bitset>
#include <optional>
#include <string>

namespace chunkwise {

// As `icd9_dx` and `appVersion` are, but not `conversion` or `promo_code_discount`.
bool is_named_as_label(const std::string& column);

class Fractions {
 public:
  struct Twins {
    uint64_t line = 0;
    std::string text;  // On that line.
    std::string earlier;

    bool are_whole() const;  // As 0.0 and 0.00 are.
  };

  // It compares only the first few thousand different fractions.
  Fractions() = default;
  // It compares all that their hash puts in this slice.
  Fractions(size_t slice, size_t slices) : most_(SIZE_MAX), slice_(slice), slices_(slices) {}

  void add(std::string_view text, uint64_t line);
  void merge(const Fractions& later);
  // Keeps such as 3.1 and 3.10, and the twins that were found.
  void keep_only_tenths();
  const std::optional<Twins>& twins() const { return twins_; }
  // Whether all may be versions, as 1.12 and 22.04 may, or codes of one length, as 250.4 and 401.9.
  bool may_be_labels() const;
  // Whether there may be twins among those that it did not compare.
  bool may_hide_twins() const { return is_partial_ && most_padded_places_ > fewest_places_; }

 private:
  using Stem = std::array<char, 24>;  // The text without the zeros at its end.
  struct First {
    uint64_t line = 0;
    size_t size = 0;
  };

  void add(const Stem& stem, First seen);
  void offer(Twins twins);

  size_t most_ = 4000;
  size_t slice_ = 0;
  size_t slices_ = 1;
  absl::flat_hash_map<Stem, First> firsts_;
  bool is_partial_ = false;
  size_t fewest_places_ = SIZE_MAX;
  size_t most_padded_places_ = 0;  // Of a fraction that ends in a zero.
  std::optional<Twins> twins_;
  bool has_cents_ = false;            // Such as .50 or .125, which few versions reach.
  std::bitset<sizeof(Stem)> widths_;  // The numbers of digits before the mark.
};

}  // namespace chunkwise
