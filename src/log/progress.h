// What a leader knows of one follower, and so what to send it next. It looks for the place where
// their logs agree (probing), then streams entries ahead of the replies, within a window; a
// follower that needs entries that are gone gets the snapshot. Not thread-safe.
#pragma once

#include <optional>

#include "log/entry_log.h"
#include "log/gauge.h"
#include "log/messages.h"
#include "log/settings.h"

namespace chunkwise::raft {

struct LeaderView {
  const EntryLog& log;
  const LogSettings& settings;
  Epoch committed;
  uint64_t round;
  Duration now;
  Complaint complaint;
};

class Progress {
 public:
  explicit Progress(Epoch guess) : sent_(guess) {}

  Incarnation incarnation() const { return incarnation_; }
  Standing standing() const { return standing_; }
  Epoch synced() const { return synced_; }
  uint64_t fence() const { return fence_; }
  uint64_t round() const { return round_; }
  std::optional<Duration> heard() const { return heard_; }
  std::optional<double> slowness() const { return slowness_; }
  Duration round_trip(Duration now) const { return rounds_.time(now); }

  void receive(const Report& report, const LeaderView& view);
  // Call until it returns none.
  // It sends no entry after `last`.
  std::optional<Body> next_message(const LeaderView& view, Epoch last);

 private:
  struct Transfer {
    Stamp stamp;
    Bytes bytes;
    uint64_t offset = 0;
    uint64_t sent_through = 0;
    Duration resend_at{};
    bool part_due = true;
  };

  bool admit(const Report& report, const LeaderView& view);
  void follow_transfer(const Report& report, const LeaderView& view);
  void back_up(const Mismatch& mismatch, const LeaderView& view);
  SnapshotPart next_part(const LeaderView& view);
  Append next_entries(const LeaderView& view, Epoch last);
  Stamp heartbeat_anchor(const LeaderView& view) const;
  Append make_append(Stamp previous, const LeaderView& view);

  Incarnation incarnation_;
  uint64_t fence_ = 0;  // Rounds from here on were begun after incarnation_ was first seen.
  Standing standing_ = Standing::kBlank;
  Epoch synced_;
  uint64_t round_ = 0;
  std::optional<Duration> heard_;
  std::optional<double> slowness_;
  RoundTimer rounds_;

  Epoch sent_;  // While probing, the epoch that is being tried.
  bool probing_ = true;
  bool probe_due_ = true;
  uint64_t sent_round_ = 0;
  Epoch sent_committed_;
  Duration arrives_by_{};  // When all that was sent should have arrived.
  std::optional<Transfer> transfer_;
};

}  // namespace chunkwise::raft
