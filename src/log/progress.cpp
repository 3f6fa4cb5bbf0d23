#include "log/progress.h"

#include <algorithm>

#include "base/probe.h"

namespace chunkwise::raft {

namespace {

constexpr uint64_t kWindowMessages = 4;

// Small messages overtake large ones, so silence means loss only after a slow network's time.
Duration arrival_time(uint64_t bytes, const LeaderView& view) {
  constexpr Duration kPerByte(64);
  return view.now + view.settings.heartbeat() + kPerByte * static_cast<int64_t>(bytes);
}

}  // namespace

void Progress::receive(const Report& report, const LeaderView& view) {
  slowness_ = report.slowness;
  if (!admit(report, view)) return;
  heard_ = view.now;
  standing_ = better_of(standing_, report.standing);  // It only rises within an incarnation.
  round_ = std::max(round_, report.round);
  rounds_.end(round_, view.now);
  synced_ = std::max(synced_, report.synced);
  if (report.matched >= sent_ ||
      (probing_ && report.matched >= view.log.base() && report.matched)) {
    sent_ = report.matched;
    probing_ = false;
    transfer_.reset();
  } else if (transfer_) {
    follow_transfer(report, view);
  } else if (report.mismatch) {
    back_up(*report.mismatch, view);
  }
}

// A new incarnation may have lost anything, so all is forgotten. A late report from an older one
// must not pass for a newer.
bool Progress::admit(const Report& report, const LeaderView& view) {
  if (report.incarnation == incarnation_) return true;
  if (report.round < fence_) return false;
  if (incarnation_) {
    CW_PROBE("log.progress_forgotten");
    *this = Progress(view.log.last());
  }
  incarnation_ = report.incarnation;
  fence_ = view.round + 1;
  return true;
}

void Progress::follow_transfer(const Report& report, const LeaderView& view) {
  const uint64_t received = report.snapshot == transfer_->stamp ? report.snapshot_bytes : 0;
  if (received < transfer_->sent_through && view.now < transfer_->resend_at) return;
  transfer_->offset = received;
  transfer_->part_due = true;
}

void Progress::back_up(const Mismatch& mismatch, const LeaderView& view) {
  const bool stale = probing_ ? mismatch.at != sent_ : mismatch.at <= synced_;
  if (stale) return;
  sent_ = std::min(sent_, std::max(mismatch.try_after, synced_));
  probing_ = probe_due_ = true;
  if (mismatch.at > view.log.base()) return;
  CW_PROBE("log.snapshot_sent");
  const Snapshot& snapshot = view.log.snapshot();
  transfer_ = {snapshot.stamp, encode(snapshot)};
  sent_ = snapshot.stamp.epoch;
}

std::optional<Body> Progress::next_message(const LeaderView& view, Epoch last) {
  if (transfer_ && transfer_->part_due) return next_part(view);
  if (!transfer_ && sent_ < view.log.base()) {
    sent_ = view.log.base();
    probing_ = probe_due_ = true;
  }
  if (!probing_ && sent_ < last &&
      view.log.bytes_between(synced_, sent_) < kWindowMessages * view.settings.message_bytes) {
    return next_entries(view, last);
  }
  const bool has_news = !probing_ && view.committed > sent_committed_;
  if (probe_due_ || view.round > sent_round_ || has_news) {
    return make_append(heartbeat_anchor(view), view);
  }
  return std::nullopt;
}

SnapshotPart Progress::next_part(const LeaderView& view) {
  Transfer& transfer = *transfer_;
  Bytes bytes = transfer.bytes.substr(transfer.offset, view.settings.message_bytes);
  transfer.part_due = false;
  transfer.sent_through = transfer.offset + bytes.size();
  transfer.resend_at = arrival_time(bytes.size(), view);
  return {transfer.stamp, transfer.offset, transfer.bytes.size(), std::move(bytes)};
}

Append Progress::next_entries(const LeaderView& view, Epoch last) {
  Append append = make_append(view.log.stamp_at(sent_), view);
  append.entries = view.log.copy_from(sent_.next(), view.settings.message_bytes);
  append.entries.resize(std::min<size_t>(append.entries.size(), last.value - sent_.value));
  sent_ = append.entries.back().stamp.epoch;
  arrives_by_ = arrival_time(view.log.bytes_between(synced_, sent_), view);
  return append;
}

// A heartbeat that overtook entries would be refused, and have them sent again for nothing.
Stamp Progress::heartbeat_anchor(const LeaderView& view) const {
  if (transfer_) return transfer_->stamp;
  const bool in_flight = !probing_ && view.now < arrives_by_ && synced_ >= view.log.base();
  return view.log.stamp_at(in_flight ? synced_ : sent_);
}

Append Progress::make_append(Stamp previous, const LeaderView& view) {
  const bool wants_reply = std::exchange(probe_due_, false) || view.round > sent_round_;
  if (view.round > sent_round_) rounds_.begin(view.round, view.now);
  sent_round_ = view.round;
  sent_committed_ = view.committed;
  return {previous, {}, view.committed, view.round, wants_reply, view.complaint};
}

}  // namespace chunkwise::raft
