// What a pass needs to know of hot keys, which its owner splits (collections/hot/hot_key.h). For
// the driver's thread only.
#pragma once

#include "pass/outlets.h"
#include "pass/rounds.h"

namespace chunkwise {

// A lane gets through this many times more records if the state that it hands on is small.
inline constexpr uint64_t kGainOfSmallState = 4;
// A key with fewer records is never reported.
inline constexpr uint64_t kNoticeableKeyRecords = 10'000;

// The pass that a key is a part of.
struct HotPass {
  const Plan& plan;
  Rounds& rounds;
  TableLink& table;
  PassContext& context;
  std::string& why_partly;  // Set if much of the work is done in one place.
};

// For the key with the `rank`-th most records. Keys are split one after another, while all lanes
// run side by side.
bool is_worth_splitting(uint64_t records, size_t rank);

// After the rounds: says so if a key that was worth splitting has gone along a lane.
void report_lanes(const HotPass& pass);

}  // namespace chunkwise
