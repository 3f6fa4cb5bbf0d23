// Whether a gap among a partition's unread records may hide a delete. Kafka keeps a tombstone for
// delete.retention.ms at least, so it cannot in a backlog that is younger than the least value
// which that setting has had meanwhile. Not thread-safe.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "cluster/stream_info.h"
#include "io/clock.h"

namespace chunkwise {

// Milliseconds since 1970, as are all times here.
int64_t calendar_now();

// What one look at a topic's settings showed.
struct TombstoneSettings {
  static constexpr int64_t kNotCompacted = INT64_MAX;
  // As of now. They are empty if the brokers refuse them.
  static TombstoneSettings of(std::map<std::string, std::string> told);

  int64_t time = 0;
  std::optional<int64_t> retention;  // None if it is not told.
};

// The table needs no delete from before `end`, as of now.
CatchUp fresh_start_at(int64_t end);
// The table may need any delete from `offset` on, and nothing tells how old those are.
inline CatchUp long_ago_at(int64_t offset) {
  return {.time = 1, .first_end = offset};
}

class BacklogAge {
 public:
  BacklogAge() = default;
  // As the log has it.
  explicit BacklogAge(CatchUp caught_up) : caught_up_(caught_up), told_(std::move(caught_up)) {}
  // Of a partition of which the log does not yet say anything.
  static BacklogAge undated(int64_t offset);

  // The reader is at `position`, and the partition ended at `end` so long ago.
  void note(int64_t position, int64_t end, Duration ago);
  // Oldest first. It passes over those that it has had.
  void note_settings(std::span<const TombstoneSettings> looks);
  // The reader has found the same log, in a topic with this id, if any.
  void note_sighting(const std::string& topic_id);
  // The offsets that are gone from the log are accounted for, so the next reader may take it as it
  // is.
  void vouch() { caught_up_.vouched = calendar_now(); }
  // Nothing has been taken yet, so the deletes from before the stream began cannot have been
  // missed.
  void begin_first_reading() { first_reading_ = span_from(calendar_now()); }
  // What to tell the log. While the reader is idle, there is news once a minute.
  std::optional<CatchUp> news(bool has_moved);

  const CatchUp& caught_up() const { return caught_up_; }
  // Just now, and no reader has seen the partition since.
  bool is_vouched_for() const;
  struct Doubt {
    int64_t from = 0;
    std::string reason;
  };
  // From which offset on a missing record may have been a tombstone that the table needs, if any.
  // The first batch has seen no record that such a tombstone deleted, as it was read twice.
  std::optional<Doubt> doubt_about_gaps(bool is_first_batch) const;

 private:
  // The time since some moment, and the least retention in it.
  struct Span {
    int64_t begin = 0;
    int64_t least_retention = 0;
  };
  struct Goal {
    int64_t end = 0;
    Span since;
  };

  Span span_from(int64_t time) const;
  bool has_kept_tombstones(Span span) const;
  std::string why_in_doubt() const;

  CatchUp caught_up_;
  CatchUp told_;
  TombstoneSettings settings_;  // The latest.
  Span first_reading_;
  bool has_caught_up_ = false;
  std::optional<Goal> goal_;  // The oldest end that the reader has yet to reach.
};

}  // namespace chunkwise
