// Times, and datetimes in zones other than UTC, as kBuilt Values.
//
// Each is built from the bytes that pickle keeps of it, and its zone. A datetime has a third item,
// which is no part of its recipe: its offset from UTC, or None if that depends on its fold.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "program/value.h"

namespace chunkwise {

inline constexpr std::string_view kDatetimeName = "datetime.datetime";

struct WallTime {
  int64_t micros = 0;  // Since 1970, or since midnight.
  bool fold = false;
};

// None unless it is such a datetime.
std::optional<WallTime> wall_time_of(const Value& moment);
// The same instant in UTC. None unless it is such a datetime, and its offset is sure.
std::optional<Value> instant_of(const Value& moment);
Value zoned_value(WallTime time, const Value& zone, std::optional<int64_t> offset);

// None unless it is a time without a zone.
std::optional<WallTime> clock_of(const Value& time);
Value clock_value(WallTime time);

}  // namespace chunkwise
