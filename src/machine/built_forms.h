// The library objects that compiled code holds in registers, as a few words each. In memory each is
// a kBuilt like any other.
#pragma once

#include <cstdint>
#include <string_view>

namespace chunkwise::codegen {

enum class BuiltForm : int64_t {
  kZoned = 1,  // A datetime outside UTC: its wall clock in microseconds, its fold, and its zone.
  kClock,      // A time without a zone: microseconds since midnight, and its fold.
  kIpv4,       // An address: its number.
  kWideInt,    // Its three words, from the lowest. In memory it is a kBigInt.
  kFloat64,    // NumPy's numbers: the word of the plain one.
  kInt64,
  kBool8,
};

constexpr bool is_numpy(BuiltForm form) {
  return form >= BuiltForm::kFloat64;
}

constexpr std::string_view numpy_name(BuiltForm form) {
  return form == BuiltForm::kFloat64 ? "numpy.float64"
         : form == BuiltForm::kInt64 ? "numpy.int64"
                                     : "numpy.bool_";
}

constexpr int parts_of(BuiltForm form) {
  return form == BuiltForm::kIpv4 || is_numpy(form) ? 1 : form == BuiltForm::kClock ? 2 : 3;
}

// The parts of the first two forms. The last can be asked for, but is not held.
enum MomentPart : int { kWallPart, kFoldPart, kZonePart, kUtcPart };

// A zone has two tables of entries: by UTC, and by its wall clock. Each covers 1970 to 2112 in
// slots of 38 hours. An entry is the offset in microseconds times 4, plus twice the fold, plus 1.
// It is zero if it is not known yet, or does not hold throughout the slot.
inline constexpr int kZoneSlotBits = 37;
inline constexpr int64_t kZoneSlots = int64_t{1} << 15;
inline constexpr int kZoneOffsetShift = 2;

// What a zone is asked about.
enum class Reading : int64_t { kUtc, kWall, kSecondWall };

}  // namespace chunkwise::codegen
