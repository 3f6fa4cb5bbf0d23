// Float addends in as few bytes as can be had in a few vector instructions, for the time between
// two rounds. Keeping them costs what their trip to memory does. Amounts are mostly short decimals,
// and groups are mostly few, so most take half of their twelve bytes or less. One thread each.
#pragma once

#include <string_view>
#include <vector>

#include "runtime/calls.h"

namespace chunkwise {

inline constexpr size_t kMostPackedGroups = size_t{UINT16_MAX} + 1;

class AddendPacker {
 public:
  // How many addends are sure to fit.
  static size_t room_for(size_t bytes);

  // Writes one parcel of one or more addends, and returns its size. `out` and that are aligned for
  // words.
  size_t pack(const FloatAddends& addends, char* out);

 private:
  uint32_t find_scale(std::span<const double> values, int32_t* scaled);

  uint32_t scale_ = 100;  // The last that served.
  int parcels_to_skip_ = 0;
};

class AddendUnpacker {
 public:
  // Takes the first parcel off `bytes`. The addends are valid until the next call.
  FloatAddends unpack(std::string_view& bytes);

 private:
  std::vector<uint32_t> rows_;
  std::vector<double> values_;
};

}  // namespace chunkwise
