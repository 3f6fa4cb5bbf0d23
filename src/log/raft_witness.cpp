// Going by what other nodes know. A disk that went back may hold voters that the cluster has left
// long since, and if those are one or two, or mostly of one host, no other need be among them to
// object.
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "log/last_resort.h"
#include "log/raft.h"

namespace chunkwise::raft {

namespace {

std::vector<Address> seats_of(const Membership& membership) {
  std::vector<Address> addresses(membership.seats.size());
  std::ranges::transform(membership.seats, addresses.begin(), &Seat::address);
  return addresses;
}

}  // namespace

// A trusted member's floor is another's log, which it never held.
bool Raft::is_behind_mark() const {
  return log_.position() < state_.floor && state_.standing != Standing::kTrusted;
}

Testimony Raft::testify() const {
  return {state_.term,
          is_behind_mark() ? state_.floor : log_.position(),
          std::max(committed_, landmark_.epoch),
          is_behind_mark(),
          seats_of(log_.membership()),
          self(),
          settings_.machine};
}

std::vector<Address> Raft::silent_witnesses() const {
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

// A machine that knows of no other, and is meant to have none, has nobody to ask.
bool Raft::needs_witnesses() const {
  const std::vector<Address> voters = log_.membership().voters();
  if (!settings_.no_witnesses.empty() && Tally(voters, hosts_).needs_witnesses()) return true;
  const auto can_tell = [&](const Address& node) { return can_bear_witness(voters, node, hosts_); };
  return can_tell(self()) || std::ranges::any_of(seeds_, can_tell) ||
         std::ranges::any_of(log_.membership().seats, can_tell, &Seat::address);
}

std::vector<Address> Raft::awaited_witnesses() const {
  std::vector<Address> silent = silent_witnesses();
  if (!needs_witnesses()) return silent;
  const std::vector<Address> voters = log_.membership().voters();
  std::erase_if(silent,
                [&](const Address& node) { return !can_bear_witness(voters, node, hosts_); });
  return silent;
}

bool Raft::lacks_informed_witness() const {
  if (needs_informed_witness_ && testimony_.is_blank()) return true;
  // Those on its own disk have gone back with it.
  const auto all = witnesses_ | std::views::values;
  const auto is_informed_stranger = [&](const Testimony& each) {
    return !each.is_blank() && std::ranges::count(settings_.no_witnesses, each.witness) == 0;
  };
  if (!settings_.no_witnesses.empty() && std::ranges::none_of(all, is_informed_stranger))
    return true;
  const std::vector<Address> voters = log_.membership().voters();
  const auto is_apart = [&](const Address& node) {
    return voters.size() > 2 ? can_bear_witness(voters, node, hosts_)
                             : hosts_(node) != hosts_(self());
  };
  auto apart = all | std::views::filter([&](const auto& each) { return is_apart(each.witness); });
  return !is_apart(self()) && !apart.empty() && std::ranges::all_of(apart, &Testimony::is_blank);
}

// In one round, an entry could reach a follower after its testimony, be committed, and be lost in a
// crash by its leader, which had not synced it, before that one's.
std::vector<Address> Raft::next_witnesses() {
  if (state_.standing != Standing::kDoubtful) return {};
  if (awaited_witnesses().empty() &&
      (lacks_informed_witness() || !std::exchange(second_round_, true))) {
    witnesses_.clear();
  }
  return silent_witnesses();
}

void Raft::hear(const Address& witness, const Testimony& testimony) {
  if (state_.standing != Standing::kDoubtful) return;
  hosts_.learn(witness, testimony.machine);
  hosts_.learn(testimony.witness, testimony.machine);
  witnesses_[witness] = testimony;
  testimony_.add(testimony);
  // Only there does it need to be witnessed, and elsewhere a new term could unseat a leader.
  if (needs_witnesses() && testimony.term > state_.term) enter_term(testimony.term);
}

Epoch Raft::known_committed() const {
  return std::max(landmark_.epoch, testimony_.committed);
}

bool Raft::is_witnessed() const {
  return standing_ == Standing::kDoubtful && state_.standing == Standing::kDoubtful &&
         second_round_ && !lacks_informed_witness() && awaited_witnesses().empty();
}

Standing Raft::unwitnessed_standing() const {
  const bool has_nobody_to_ask = standing_ == Standing::kDoubtful && !needs_witnesses() &&
                                 Tally(log_.membership().voters(), hosts_).needs_witnesses();
  return has_nobody_to_ask ? Standing::kWitnessed : standing_;
}

// A leader of an earlier term may have been replaced, with a vote that this member has forgotten.
Standing Raft::standing_in_term() const {
  return is_witnessed() && state_.term >= testimony_.term ? Standing::kWitnessed
                                                          : unwitnessed_standing();
}

// It may have voted in any term that a witness has reached, and synced any entry that one holds.
Standing Raft::standing_as_voter(Term term, Position candidate) const {
  const bool safe = term > testimony_.term && candidate >= testimony_.last;
  return is_witnessed() && safe ? Standing::kWitnessed : unwitnessed_standing();
}

bool Raft::would_lose_landmark(Epoch replaced) const {
  return landmark_.epoch && replaced <= landmark_.epoch && log_.contains(landmark_);
}

// For a member that lacks entries.
std::string Raft::way_out() const {
  for (const auto& [witness, testimony] : witnesses_) {
    if (!testimony.behind_mark && testimony.last >= std::max(state_.floor, testimony_.last) &&
        testimony.last.epoch >= known_committed() && testimony.last > log_.position()) {
      return fmt::format("{} has those entries. {}", witness,
                         testimony.seats.size() == 2
                             ? learner_can_take_over(witness)
                             : "Start the other members, or restore the network");
    }
  }
  const std::vector<Address> silent = silent_witnesses();
  const auto has_log = [](const auto& witness) { return !witness.second.seats.empty(); };
  if (silent.empty() && !log_.last() && std::ranges::none_of(witnesses_, has_log)) {
    return std::string(kNoMemberHasALog);
  }
  return last_resort(silent);
}

std::string Raft::doubts() const {
  if (needs_witnesses() && standing_ == Standing::kDoubtful) {
    std::string behind;
    for (const auto& [witness, testimony] : witnesses_) {
      if (testimony.last <= log_.position() && testimony.committed <= log_.last()) continue;
      behind = fmt::format("{} has an old disk: {} has seen more of the log. {}", self(), witness,
                           way_out());
      // One of three may lag the others of its machine, and that is not what they all wait for.
      if (log_.membership().voters().size() <= 2 || hosts_(witness) != hosts_(self()))
        return behind;
    }
    const std::string rebooted = fmt::format(
        "{} was rebooted and cannot vouch for its disk, which may be from before others joined",
        self());
    if (const std::vector<Address> silent = awaited_witnesses(); !silent.empty()) {
      return fmt::format("{}, until it hears from {}. {}", rebooted, fmt::join(silent, ", "),
                         last_resort(silent));
    }
    if (lacks_informed_witness()) {
      return rebooted +
             ", and none of its seeds is another node that knows the cluster. Start the other "
             "nodes, and give it one as a seed. Only if no other ever joined it does `trust-disks` "
             "lose nothing; a node or machine that is to stay alone should then run without seeds";
    }
    if (!behind.empty()) return behind;
  }
  if (log_.last() >= known_committed()) return "";
  const auto is_emptied = [&](const auto& witness) {
    return log_.membership().is_voter(witness.first) && witness.second.is_blank();
  };
  if (std::ranges::count_if(witnesses_, is_emptied) > 1 && silent_witnesses().empty()) {
    return fmt::format(
        "{} has a disk which is behind the others, and several members have empty ones. {}", self(),
        last_resort({}));
  }
  std::string losers;
  for (const auto& [witness, testimony] : witnesses_) {
    if (testimony.behind_mark) losers += witness + " has lost entries that it once held. ";
  }
  // A former member is behind too, and in a mere partition nothing needs to be given up.
  const bool is_lost = !losers.empty() || silent_witnesses().empty();
  return fmt::format("{}{} has a log that ends at epoch {}, and knows that {} was committed. {}",
                     losers, self(), log_.last(), known_committed(),
                     is_lost ? way_out() : "Start or reach a member that has it");
}

}  // namespace chunkwise::raft
