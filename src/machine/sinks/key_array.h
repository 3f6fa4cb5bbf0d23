// In front of a KeyIndex, for keys whose words each lie close together, such as bins, hours and
// dictionary codes: an array of the groups that have been found, with no hashing or comparing.
#pragma once

#include <span>
#include <vector>

#include "machine/row_bits.h"

namespace chunkwise::codegen {

class KeyArray {
 public:
  explicit KeyArray(size_t words) : axes_(words) {}

  // For a new stretch of records.
  void clear();
  // The words have come to mean other keys.
  void forget();

  // The groups of some calls, or KeyIndex::kMissing where none is known yet. False, with nothing
  // written, if the keys are too far apart.
  bool find_all(const PickedWords* keys, std::span<uint32_t> groups);
  // The group of one of those calls, to be filled in.
  uint32_t& group_of(size_t call) { return groups_[places_[call]]; }

 private:
  struct Axis {
    int64_t least = INT64_MAX;  // Of the words that it was fitted to.
    int64_t greatest = INT64_MIN;
    uint64_t base = 0;
    int bits = 0;
  };

  bool place(const PickedWords* keys, size_t count);
  bool refit(const PickedWords* keys, size_t count);

  std::vector<Axis> axes_;
  std::vector<uint32_t> groups_;
  std::array<uint32_t, kBlockRows> places_{};
  int refits_ = 0;
};

}  // namespace chunkwise::codegen
