// Going by what other nodes know. A disk that went back may hold voters that the cluster has left
// long since, and if those are one or two, none of the others need be among them to object.
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "log/raft.h"

namespace chunkwise::raft {

namespace {

std::vector<Address> seats_of(const Membership& membership) {
  std::vector<Address> addresses(membership.seats.size());
  std::ranges::transform(membership.seats, addresses.begin(), &Seat::address);
  return addresses;
}

}  // namespace

Testimony Raft::testify() const {
  return {state_.term, std::max(log_.position(), state_.floor),
          std::max(committed_, landmark_.epoch), log_.position() < state_.floor,
          seats_of(log_.membership())};
}

std::vector<Address> Raft::silent_witnesses() const {
  if (state_.standing != Standing::kDoubtful) return {};
  // A learner may have become a voter with the help of this member alone.
  std::set<Address> silent(seeds_.begin(), seeds_.end());
  std::ranges::copy(seats_of(log_.membership()), std::inserter(silent, silent.end()));
  for (const auto& [witness, testimony] : witnesses_) {
    if (testimony.last > log_.position())
      silent.insert(testimony.seats.begin(), testimony.seats.end());
  }
  std::erase_if(silent,
                [&](const Address& each) { return each == self() || witnesses_.contains(each); });
  return {silent.begin(), silent.end()};
}

// A node without seeds lets no other join, so its disk cannot be from before others did.
bool Raft::lacks_informed_witness() const {
  return !seeds_.empty() && testimony_.is_blank();
}

// In one round, an entry could reach a follower after its testimony, be committed, and be lost in a
// crash by its leader, which had not synced it, before that one's.
std::vector<Address> Raft::next_witnesses() {
  if (silent_witnesses().empty() &&
      (lacks_informed_witness() || !std::exchange(second_round_, true))) {
    witnesses_.clear();
  }
  return silent_witnesses();
}

void Raft::hear(const Address& witness, const Testimony& testimony) {
  if (state_.standing != Standing::kDoubtful) return;
  witnesses_[witness] = testimony;
  testimony_.add(testimony);
  // Only there does it need to be witnessed, and elsewhere a new term could unseat a leader.
  if (needs_witnesses(log_.membership()) && testimony.term > state_.term)
    enter_term(testimony.term);
}

Epoch Raft::known_committed() const {
  return std::max(landmark_.epoch, testimony_.committed);
}

bool Raft::is_witnessed() const {
  return standing_ == Standing::kDoubtful && state_.standing == Standing::kDoubtful &&
         second_round_ && !lacks_informed_witness() && silent_witnesses().empty();
}

// A leader of an earlier term may have been replaced, with a vote that this member has forgotten.
Standing Raft::standing_in_term() const {
  return is_witnessed() && state_.term >= testimony_.term ? Standing::kWitnessed : standing_;
}

// It may have voted in any term that a witness has reached, and synced any entry that one holds.
Standing Raft::standing_as_voter(Term term, Position candidate) const {
  const bool safe = term > testimony_.term && candidate >= testimony_.last;
  return is_witnessed() && safe ? Standing::kWitnessed : standing_;
}

bool Raft::would_lose_landmark(Epoch replaced) const {
  return landmark_.epoch && replaced <= landmark_.epoch && log_.contains(landmark_);
}

std::string Raft::doubts() const {
  constexpr std::string_view kLastResort =
      "`chunkwise trust-disks --accept-loss` goes on with this disk, and may lose acknowledged "
      "writes";
  if (needs_witnesses(log_.membership()) && standing_ == Standing::kDoubtful) {
    for (const auto& [witness, testimony] : witnesses_) {
      if (testimony.last <= log_.position() && testimony.committed <= log_.last()) continue;
      return fmt::format(
          "{} has an old disk: {} has seen more of the log. Start the other members, or put its "
          "newer disk back. If neither can be had, {}",
          self(), witness, kLastResort);
    }
    const std::vector<Address> silent = silent_witnesses();
    if (silent.empty() && lacks_informed_witness()) {
      return fmt::format(
          "{} was rebooted and cannot vouch for its disk, which may be from before others joined, "
          "and none of its seeds is another node that knows the cluster. Start the other members, "
          "or give it one as a seed. If it is the only node, start it without seeds. Otherwise {}",
          self(), kLastResort);
    }
    if (!silent.empty()) {
      return fmt::format(
          "{} was rebooted and cannot vouch for its disk, which may be from before others joined, "
          "until it hears from {}. Start them, or take those that are gone for good out of its "
          "seeds. Otherwise {}",
          self(), fmt::join(silent, ", "), kLastResort);
    }
  }
  if (log_.last() >= known_committed()) return "";
  std::string losers;
  for (const auto& [witness, testimony] : witnesses_) {
    if (testimony.behind_mark) losers += witness + " has lost entries that it once held. ";
  }
  const std::string behind = fmt::format(
      "{} has a log that ends at epoch {}, and knows that {} was committed. Start or reach a "
      "member that has it",
      self(), log_.last(), known_committed());
  // A former member is behind too, and in a mere partition nothing needs to be given up.
  return losers.empty() ? behind
                        : fmt::format("{}{}. If there is none, {}", losers, behind, kLastResort);
}

}  // namespace chunkwise::raft
