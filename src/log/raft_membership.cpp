// Changing the members, mostly one voter at a time, and handing the leadership over.
#include <algorithm>
#include <set>

#include "base/probe.h"
#include "log/raft.h"

namespace chunkwise::raft {

namespace {

// A learner this close to the leader will not hold up commits once it votes.
constexpr uint64_t kMaxLagEpochs = 256;

bool among(const std::vector<Address>& addresses, const Address& address) {
  return std::ranges::find(addresses, address) != addresses.end();
}

}  // namespace

bool Raft::in_touch(const Address& address) const {
  const std::optional<Duration> heard = leadership_->followers.at(address).heard();
  return heard && now_ - *heard <= settings_.election_timeout;
}

bool Raft::is_fit(const Address& address) const {
  if (address == self()) return standing_ == Standing::kSound;
  const Progress& progress = leadership_->followers.at(address);
  return in_touch(address) && progress.standing() == Standing::kSound &&
         progress.synced().value + kMaxLagEpochs >= committed_.value;
}

bool Raft::learner_lacks(const Address& learner, Epoch epoch) const {
  const auto found = leadership_->followers.find(learner);
  return found != leadership_->followers.end() && found->second.synced() < epoch &&
         (log_.membership().voters().size() == 1 || all_learners_lack(epoch));
}

bool Raft::all_learners_lack(Epoch epoch) const {
  return !leadership_->followers.empty() &&
         std::ranges::all_of(leadership_->followers,
                             [&](const auto& each) { return each.second.synced() < epoch; });
}

bool Raft::steer(const std::vector<Address>& voters, const std::vector<Address>& learners) {
  // Without an entry of its own term committed, a leader could start a second change beside one
  // that an earlier leader began.
  if (!established() || handing_over() || log_.membership().epoch > committed_ ||
      log_.membership().is_joint()) {
    return false;
  }
  std::vector<Address> seated = voters;
  seated.insert(seated.end(), learners.begin(), learners.end());
  if (set_learners(seated)) return false;
  if (needs_one_step(voters)) {
    begin_joint_change(voters);
    return false;
  }
  if (remove_voter(voters, learners) || promote_learner(voters)) return false;
  const std::vector<Address> current = log_.membership().voters();
  const bool all_vote =
      std::ranges::all_of(voters, [&](const Address& voter) { return among(current, voter); });
  if (all_vote && !among(voters, self())) hand_over(voters);
  return all_vote && current.size() == voters.size();
}

bool Raft::set_learners(const std::vector<Address>& seated) {
  std::vector<Seat> seats = log_.membership().seats;
  bool changed = std::erase_if(seats, [&](const Seat& seat) {
                   return !seat.votes() && !among(seated, seat.address);
                 }) > 0;
  for (const Address& address : seated) {
    if (log_.membership().find(address) != nullptr) continue;
    seats.push_back({.address = address});
    changed = true;
  }
  if (changed) append_membership(std::move(seats));
  return changed;
}

// A voter goes only after its replacement has come, and one that is no help goes first. One that is
// to stay as a learner keeps its seat, since a lone voter's changes wait only for those seated.
bool Raft::remove_voter(const std::vector<Address>& voters, const std::vector<Address>& learners) {
  std::vector<Address> unwanted = log_.membership().voters();
  if (unwanted.size() <= voters.size()) return false;
  std::erase_if(unwanted,
                [&](const Address& each) { return each == self() || among(voters, each); });
  if (unwanted.empty()) return false;
  const Address& leaving =
      *std::ranges::min_element(unwanted, {}, [&](const Address& each) { return is_fit(each); });
  std::vector<Seat> seats = log_.membership().seats;
  const auto seat = std::ranges::find(seats, leaving, &Seat::address);
  if (among(learners, leaving)) {
    seat->role = Role::kLearner;
  } else {
    seats.erase(seat);
  }
  return change_voters(std::move(seats));
}

bool Raft::promote_learner(const std::vector<Address>& voters) {
  std::vector<Seat> seats = log_.membership().seats;
  auto learner = std::ranges::find_if(seats, [&](const Seat& seat) {
    return !seat.votes() && among(voters, seat.address) && is_fit(seat.address);
  });
  if (learner == seats.end()) return false;
  learner->role = Role::kVoter;
  return change_voters(std::move(seats));
}

// On the way, one host could have half of the votes, and its failure would then stop a log that
// survives it both before and after.
bool Raft::needs_one_step(const std::vector<Address>& voters) const {
  const auto most_on_a_host = [&](const auto& addresses) {
    std::map<std::string_view, size_t> seats;
    size_t most = 0;
    for (const Address& address : addresses) {
      most = std::max(most, ++seats[hosts_(address)]);
    }
    return most;
  };
  const std::vector<Address> current = log_.membership().voters();
  std::set<Address> both(current.begin(), current.end());
  both.insert(voters.begin(), voters.end());
  return !std::ranges::is_permutation(current, voters) && most_on_a_host(both) > 1 &&
         2 * most_on_a_host(current) < current.size() && 2 * most_on_a_host(voters) < voters.size();
}

void Raft::begin_joint_change(const std::vector<Address>& voters) {
  std::vector<Seat> seats = log_.membership().seats;
  for (Seat& seat : seats) {
    if (seat.votes() == among(voters, seat.address)) continue;
    if (!seat.votes() && !is_fit(seat.address)) return;
    seat.role = seat.votes() ? Role::kOldVoter : Role::kNewVoter;
  }
  change_voters(std::move(seats));
}

void Raft::end_joint_change() {
  const Membership& membership = log_.membership();
  if (!membership.is_joint() || !established() || membership.epoch > committed_) return;
  if (membership.find(self())->role == Role::kOldVoter)
    return hand_over(membership.electorates().back());
  CW_PROBE("log.joint_change_ended");
  std::vector<Seat> seats = membership.seats;
  std::erase_if(seats, [](const Seat& seat) { return seat.role == Role::kOldVoter; });
  for (Seat& seat : seats) {
    if (seat.votes()) seat.role = Role::kVoter;
  }
  append_membership(std::move(seats));
}

bool Raft::most_are_fit(const Membership& membership) const {
  return std::ranges::all_of(membership.electorates(), [&](const std::vector<Address>& voters) {
    return 2 * std::ranges::count_if(voters, std::bind_front(&Raft::is_fit, this)) >
           std::ssize(voters);
  });
}

// Refuses a change that could not be committed now.
bool Raft::change_voters(std::vector<Seat> seats) {
  if (!most_are_fit({.seats = seats})) return false;
  CW_PROBE("log.voters_changed");
  append_membership(std::move(seats));
  return true;
}

void Raft::hand_over(const std::vector<Address>& candidates) {
  if (handing_over()) return;
  Epoch best;
  for (const auto& [address, progress] : leadership_->followers) {
    if (among(candidates, address) && log_.membership().is_voter(address) && is_fit(address) &&
        progress.synced() >= best) {
      best = progress.synced();
      leadership_->heir = address;
    }
  }
  leadership_->heir_told = false;
  leadership_->heir_deadline = now_ + settings_.election_timeout;
}

}  // namespace chunkwise::raft
