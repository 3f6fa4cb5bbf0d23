// Leading: appending, replicating, committing, and confirming that it still leads.
#include <algorithm>

#include "base/probe.h"
#include "log/raft.h"

namespace chunkwise::raft {

void Raft::become_leader(Entry first) {
  leadership_ = {.first = log_.last().next(),
                 .tag = static_cast<uint32_t>(random_.next()),
                 .grace_until = now_ + settings_.election_timeout * (2 << lost_elections_)};
  inherit_complaint();
  leader_ = self();
  ballot_.reset();
  last_ballot_.clear();
  append_entry(std::move(first));
}

void Raft::step_down() {
  leadership_.reset();
  leader_.clear();
  reset_election_timer(settings_.election_timeout);
}

Stamp Raft::append(std::vector<Bytes> commands) {
  CW_CHECK(leads() && !handing_over());
  return append_entry({.commands = std::move(commands)});
}

void Raft::append_membership(std::vector<Seat> seats) {
  append_entry({.membership = Membership{.seats = std::move(seats)}});
}

Stamp Raft::append_entry(Entry entry) {
  const Epoch previous = log_.last();
  entry.term = state_.term;
  if (entry.membership) entry.membership->epoch = previous.next();
  chain(entry, log_.stamp_at(previous), leadership_->tag);
  log_.append(std::move(entry));

  const Membership& membership = log_.membership();
  std::erase_if(leadership_->followers,
                [&](const auto& follower) { return membership.find(follower.first) == nullptr; });
  for (const Seat& seat : membership.seats) {
    if (seat.address != self()) leadership_->followers.try_emplace(seat.address, previous);
  }
  return log_.stamp_at(log_.last());
}

LeaderView Raft::view() const {
  return {log_, settings_, committed_, leadership_->round, now_, complaint_};
}

// Recovering members count together only if all have answered since the last of them came back.
// Otherwise they might have gone back and recovered in turn, while this leader was paused.
uint64_t Raft::newest_fence() const {
  uint64_t round = 0;
  for (const auto& [address, progress] : leadership_->followers) {
    if (log_.membership().is_voter(address)) round = std::max(round, progress.fence());
  }
  return round;
}

// The greatest value that a quorum has reached; `read` gives a follower's. One that is not sound
// has reached nothing unless it has answered `since_round`.
template <class T, class Read>
std::optional<T> Raft::agreed(T own, Read read, uint64_t since_round) const {
  const auto value_in = [&](const std::vector<Address>& electorate) {
    std::vector<Reached<T>> voters;
    for (const Address& address : electorate) {
      if (address == self()) {
        voters.emplace_back(own, standing_in_term(), address);
        continue;
      }
      const Progress& progress = leadership_->followers.at(address);
      const bool counts =
          progress.standing() == Standing::kSound || progress.round() >= since_round;
      voters.emplace_back(counts ? std::invoke(read, progress) : T{}, progress.standing(), address);
    }
    return quorum_value(std::move(voters), hosts_);
  };
  const std::vector<std::vector<Address>> electorates = log_.membership().electorates();
  return std::ranges::min(electorates | std::views::transform(value_in));
}

void Raft::on(const Address& from, Term term, const Report& report) {
  if (!leads() || term != state_.term) return;
  auto follower = leadership_->followers.find(from);
  if (follower == leadership_->followers.end()) return;
  follower->second.receive(report, view());
  gauge_.rounds().end(confirmed_round(), now_);
  name_incarnations();
  commit_what_is_synced();
}

void Raft::commit_what_is_synced() {
  const Epoch epoch = agreed(synced_, &Progress::synced, newest_fence()).value_or(Epoch{});
  if (epoch < leadership_->first) return;
  lost_elections_ = 0;
  advance_commit(epoch);
}

// The voters stay the same, so unlike other changes this one need not wait for the one before.
void Raft::name_incarnations() {
  auto newest = [&](const Seat& seat) {
    if (seat.address == self()) return state_.incarnation;
    const Incarnation seen = leadership_->followers.at(seat.address).incarnation();
    return seen ? seen : seat.incarnation;
  };
  auto is_named = [&](const Seat& seat) { return seat.incarnation == newest(seat); };
  if (std::ranges::all_of(log_.membership().seats, is_named)) return;
  std::vector<Seat> seats = log_.membership().seats;
  for (Seat& seat : seats) {
    seat.incarnation = newest(seat);
  }
  append_membership(std::move(seats));
}

void Raft::tick_leader(Duration elapsed) {
  const std::optional<Duration> heard =
      agreed(std::optional(now_), &Progress::heard, 0).value_or(std::nullopt);
  const bool has_quorum = heard && now_ - *heard <= settings_.election_timeout * 3 / 2;
  if (!has_quorum && now_ >= leadership_->grace_until) {
    CW_PROBE("log.leader_lost_quorum");
    step_down();
    return;
  }
  name_incarnations();
  end_joint_change();
  if (now_ >= leadership_->next_heartbeat) start_round();
  if (handing_over() && now_ >= leadership_->heir_deadline) leadership_->heir.clear();
  resign_if_slow(elapsed);
}

void Raft::start_round() {
  gauge_.rounds().begin(++leadership_->round, now_);
  leadership_->round_wanted = false;
  // Ticks come a little late, and must not stretch the period by a whole tick.
  leadership_->next_heartbeat = now_ + settings_.heartbeat() * 9 / 10;
}

uint64_t Raft::request_round() {
  leadership_->round_wanted = true;
  return leadership_->round + 1;
}

uint64_t Raft::confirmed_round() const {
  return agreed(leadership_->round, &Progress::round, newest_fence()).value_or(0);
}

void Raft::replicate() {
  // Reads that arrive during one round share the next.
  if (leadership_->round_wanted && confirmed_round() == leadership_->round) start_round();
  for (auto& [address, progress] : leadership_->followers) {
    // After a power cut, so few voters would wait for ever for what only a learner had.
    const bool may_be_ahead = log_.membership().is_voter(address) || !needs_witnesses();
    while (auto body = progress.next_message(view(), may_be_ahead ? log_.last() : synced_)) {
      send(address, std::move(*body));
    }
    if (address == leadership_->heir && !leadership_->heir_told && committed_ == log_.last() &&
        progress.synced() == log_.last()) {
      leadership_->heir_told = true;
      send(address, TakeOver{});
    }
  }
}

}  // namespace chunkwise::raft
