// Following a leader: taking its entries and snapshots, and reporting back.
#include <algorithm>

#include "base/probe.h"
#include "log/raft.h"

namespace chunkwise::raft {

bool Raft::accept_leader(const Address& from, Term term) {
  if (term < state_.term) {
    // Any message makes it step down, and this one claims nothing.
    send(from, VoteReply{});
    return false;
  }
  if (leads()) {
    throw Error(ErrorCode::kInternal,
                "the commit log has lost history: {} and {} both lead term {}. Restore the cluster "
                "from a backup",
                self(), from, term);
  }
  leader_ = from;
  leader_heard_ = now_;
  lost_elections_ = 0;
  ballot_.reset();
  last_ballot_.clear();
  reset_election_timer(settings_.election_timeout);
  return true;
}

void Raft::on(const Address& from, Term term, Append append) {
  if (!accept_leader(from, term)) return;
  const auto strays = [&](Stamp stamp) {
    return !log_.contains(stamp) && would_lose_landmark(stamp.epoch);
  };
  if (strays(append.previous) || std::ranges::any_of(append.entries, strays, &Entry::stamp)) {
    CW_PROBE("log.stray_leader_ignored");
    return;
  }
  following_.round = std::max(following_.round, append.round);
  hear_complaint(append.complaint);
  if (!log_.contains(append.previous)) {
    report(find_mismatch(append.previous.epoch));
    return;
  }
  const Epoch through{append.previous.epoch.value + append.entries.size()};
  for (Entry& entry : append.entries) {
    if (log_.contains(entry.stamp)) continue;
    if (entry.stamp.epoch <= log_.last()) {
      CW_PROBE("log.entries_replaced");
      require_uncommitted(entry.stamp.epoch);
      log_.truncate_after({entry.stamp.epoch.value - 1});
      cut_back_to(log_.last());
    }
    log_.append(std::move(entry));
  }
  following_.matched = std::max(following_.matched, through);
  advance_commit(std::min(append.committed, following_.matched));
  if (append.wants_reply || std::min(synced_, following_.matched) > following_.reported) report();
}

Mismatch Raft::find_mismatch(Epoch at) const {
  if (at > log_.last()) return {at, log_.last()};
  require_uncommitted(at);
  return {at, std::max(committed_, Epoch{log_.reign_start(at).value - 1})};
}

void Raft::require_uncommitted(Epoch epoch) const {
  if (epoch > committed_) return;
  throw Error(ErrorCode::kInternal,
              "the commit log has lost history: {} has a committed epoch {} that its leader {} "
              "lacks. To accept the loss, move this node's folder aside, as it may hold the only "
              "copy of those writes, and start the node again",
              self(), epoch, leader_);
}

// The disk holds this member's log no further than `epoch` any more.
void Raft::cut_back_to(Epoch epoch) {
  synced_ = std::min(synced_, epoch);
  written_ = std::min(written_, epoch);
  if (writing_) writing_->through = std::min(writing_->through, epoch);
}

void Raft::on(const Address& from, Term term, const SnapshotPart& part) {
  if (!accept_leader(from, term)) return;
  Bytes& received = following_.snapshot_bytes;
  if (log_.contains(part.stamp)) {
    following_.matched = std::max(following_.matched, part.stamp.epoch);
  } else if (part.stamp.epoch >= following_.snapshot.epoch) {
    if (std::exchange(following_.snapshot, part.stamp) != part.stamp) received.clear();
    if (part.offset == received.size()) received += part.bytes;
    if (received.size() == part.total) install(decode<Snapshot>(std::exchange(received, {})));
  }
  report();
}

void Raft::install(Snapshot snapshot) {
  EntryLog installed(std::move(snapshot));
  if (would_lose_landmark(landmark_.epoch) && !installed.contains(landmark_)) return;
  CW_PROBE("log.snapshot_installed");
  require_uncommitted(installed.last());
  if (!installed.contains(log_.stamp_at(committed_))) require_uncommitted(committed_);
  cut_back_to(committed_);
  log_ = std::move(installed);
  committed_ = following_.matched = log_.last();
  rewrite_ = state_changed_ = true;
}

void Raft::report(std::optional<Mismatch> mismatch) {
  if (leader_.empty()) return;
  following_.reported = std::min(synced_, following_.matched);
  send(leader_,
       Report{state_.incarnation, standing_in_term(), following_.round, following_.matched,
              following_.reported, mismatch, following_.snapshot, following_.snapshot_bytes.size(),
              probing_ ? gauge_.as_heir(now_) : std::nullopt});
}

}  // namespace chunkwise::raft
