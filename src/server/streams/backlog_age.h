// How long the unread records of a partition may have been there. Kafka keeps a tombstone for
// delete.retention.ms at least, so a gap in a younger backlog hides no delete. Not thread-safe.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/stream_info.h"
#include "io/clock.h"

namespace chunkwise {

// Milliseconds since 1970, as are all times here.
int64_t calendar_now();

// The records from `offset` on have come since a time that nothing tells.
inline CatchUp long_ago_at(int64_t offset) {
  return {.time = 1, .first_end = offset};
}

class BacklogAge {
 public:
  BacklogAge() = default;
  // As the log has it.
  explicit BacklogAge(CatchUp caught_up) : caught_up_(caught_up), told_(caught_up) {}
  // Of a partition whose whole backlog may be of any age, which the log does not yet say.
  static BacklogAge undated();

  // The timestamp of the last record that was read stands in for a time that is not known.
  void assume(int64_t timestamp);
  // The reader is at `position`, and the partition ended at `end` so long ago.
  void note(int64_t position, int64_t end, Duration ago);
  // The reader has found the same log, or accounts for the offsets that are gone from it.
  void note_sighting() { caught_up_.seen = calendar_now(); }
  // Nothing has been taken yet, so the deletes from before the stream began cannot have been
  // missed.
  void begin_first_reading() { first_reading_ = calendar_now(); }
  // What to tell the log. While the reader is idle, there is news once a minute.
  std::optional<CatchUp> news(bool has_moved);

  // This very reader has just been at the end, where Kafka compacts nothing.
  bool is_new() const;
  // For minutes, no reader has seen the partition, and no operator has vouched for it.
  // A stream of 0.4 has no record of that.
  bool was_left_unwatched() const;
  struct Doubt {
    int64_t from = 0;
    std::string reason;
  };
  // From which offset on a missing record may have been a tombstone that the table needs, if any.
  std::optional<Doubt> doubt_about_gaps(std::map<std::string, std::string> settings) const;

 private:
  struct Goal {
    int64_t end = 0;
    int64_t time = 0;
  };

  CatchUp caught_up_;  // Its time is 0 if none is known.
  CatchUp told_;
  int64_t first_reading_ = 0;
  bool has_caught_up_ = false;
  std::optional<Goal> goal_;  // The oldest end that the reader has yet to reach.
};

}  // namespace chunkwise
