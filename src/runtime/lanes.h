// Plans the repair of broken seams, for state that forgets its start after some number of records.
//
// A repair starts from the carry that the links before it ended with, which is true only if they
// had time to forget their own guess. So a seam that comes too soon after another gets no repair
// of its own: the earlier one runs on through it, as one *lane*. Where a lane goes from one holder
// to the next, the store hands the carry on within the round. Pure.
#pragma once

#include "runtime/link.h"

namespace chunkwise {

// Checkpoints of a guessed carry come after 32, 1024, 32768, ... records.
inline constexpr uint64_t kCheckpointGrowth = 32;

// A guess, as links do not say where their pieces end.
inline bool seems_to_end_piece(const Link& link) {
  return link.end != LinkEnd::kCheckpoint || link.records % kCheckpointGrowth != 0;
}

// A stretch of keys to run again, from a seed.
struct Rerun {
  KeyInterval interval;
  Seed seed;
  bool passes_seams = false;
  std::vector<KeyInterval> parts;  // If there are any, the rest of the interval has no records.
};

// In records.
struct LaneReach {
  uint64_t trusted = 0;  // Links that chain for this long are taken to end with the true carry.
  uint64_t lane = 0;     // A lane of shorter ones ends after this many.
  bool past_stops = false;
  // It also ends after this many *idle* pieces, which left the same carry as the link before them.
  size_t idle_pieces = SIZE_MAX;
};

class BrokenSeams {
 public:
  // `broken` are the links that do not follow the one before. All must outlive this.
  BrokenSeams(const Program& program, std::span<const Value> entry, std::span<const Link> links,
              std::span<const size_t> broken);

  // Those that a wrong guess may have touched.
  uint64_t records() const { return records_; }
  // Half of them are at most this far from one broken seam to the next.
  uint64_t usual_distance() const;
  // The items in the longest window of any carry; zero if none is long.
  uint64_t window() const { return window_; }

  // In key order. The first starts from the true carry.
  std::vector<Rerun> lanes(const LaneReach& reach) const;

 private:
  // The links from a broken seam to the next, or to where the state starts afresh.
  struct Suspect {
    size_t first = 0;
    size_t end = 0;
    uint64_t records = 0;
  };

  bool ends_idle_piece(size_t link) const;
  bool runs_into_next(size_t suspect, const LaneReach& reach) const;
  void end_in(const Suspect& suspect, LaneReach reach, Rerun& lane) const;

  std::span<const Value> entry_;
  std::span<const Link> links_;
  std::vector<Suspect> suspects_;
  uint64_t records_ = 0;
  uint64_t window_ = 0;
};

}  // namespace chunkwise
