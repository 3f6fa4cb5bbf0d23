#include "log/ballot.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "log/last_resort.h"

namespace chunkwise::raft {

Ballot::Ballot(bool trial, const Membership& membership, const Hosts& hosts,
               const std::vector<Address>& asked, Duration now)
    : trial_(trial),
      opened_(now),
      hosts_(hosts),
      voters_(membership.voters()),
      electorates_(membership.electorates()) {
  for (const Address& address : asked) {
    answers_[address];
  }
}

void Ballot::record(const Address& from, Verdict verdict, Standing standing) {
  auto answer = answers_.find(from);
  if (answer == answers_.end()) return;
  // A voter that has restarted refuses a repeated request, which must not take back its vote.
  if (answer->second && answer->second->verdict == Verdict::kGranted) return;
  answer->second = Answer{verdict, standing};
}

std::vector<Address> Ballot::silent() const {
  std::vector<Address> addresses;
  for (const auto& [address, answer] : answers_) {
    if (!answer) addresses.push_back(address);
  }
  return addresses;
}

bool Ballot::each_tally(bool (Tally::*test)() const) const {
  return std::ranges::all_of(electorates_, [&](const std::vector<Address>& voters) {
    Tally tally(voters, hosts_);
    for (const Address& voter : voters) {
      const std::optional<Answer>& answer = answers_.at(voter);
      if (answer && answer->verdict == Verdict::kGranted) tally.add(answer->standing);
    }
    return (tally.*test)();
  });
}

bool Ballot::heard(Verdict verdict) const {
  return std::ranges::any_of(
      answers_, [&](const auto& each) { return each.second && each.second->verdict == verdict; });
}

bool Ballot::won(bool overdue) const {
  if (each_tally(&Tally::has_sound_majority)) return true;
  if (!each_tally(&Tally::has_quorum)) return false;
  if (!trial_) return true;
  // A seed outside the log may have seen what an operator has given up.
  const bool lacks_entries = std::ranges::any_of(answers_, [&](const auto& each) {
    return each.second && each.second->verdict == Verdict::kMarkIsAhead &&
           (!each_tally(&Tally::has_trusted_majority) ||
            std::ranges::count(voters_, each.first) > 0);
  });
  return (silent().empty() || overdue) && !heard(Verdict::kLogIsAhead) && !lacks_entries;
}

std::string Ballot::describe(const Address& address) const {
  const std::optional<Answer>& answer = answers_.at(address);
  if (!answer) return address + " does not answer";
  if (answer->verdict == Verdict::kMarkIsAhead) {
    return address + " has lost entries that it once held or knew of";
  }
  switch (answer->standing) {
    case Standing::kBlank:
      return address + " came back with an empty or damaged disk";
    case Standing::kDoubtful:
    case Standing::kWitnessed:
      return address + " was rebooted and cannot vouch for its disk";
    default:
      return address + " is sound";
  }
}

std::string Ballot::explain() const {
  std::vector<std::string> members;
  std::vector<Address> missing;
  Tally answered(voters_.size());
  for (const auto& [address, answer] : answers_) {
    const bool voter = std::ranges::count(voters_, address) > 0;
    if (voter && answer) answered.add(Standing::kSound);
    if (voter && !answer) missing.push_back(address);
    if (voter || (answer && answer->verdict == Verdict::kMarkIsAhead)) {
      members.push_back(describe(address));
    }
  }
  return fmt::format(
      "an election needs {} sound members of {}, or all of them and {} with their disks, and {}. "
      "{}",
      answered.majority(), voters_.size(), answered.wide_quorum(), fmt::join(members, "; "),
      answered.has_sound_majority() ? last_resort(missing)
                                    : "Start the members that are down, or restore the network");
}

bool could_elect(std::span<const LogStatus> members) {
  std::set<Address> with_logs;
  std::vector<Address> voters;
  for (const LogStatus& member : members) {
    if (member.leader == member.address) return true;
    std::vector<Address> known;
    for (const LogSeatStatus& seat : member.seats) {
      if (seat.voter) known.push_back(seat.address);
    }
    if (std::ranges::count(known, member.address) == 0 || member.standing == Standing::kBlank)
      continue;
    with_logs.insert(member.address);
    if (known.size() > voters.size()) voters = std::move(known);
  }
  Tally tally(voters, Hosts());
  for (const Address& voter : voters) {
    tally.add(with_logs.contains(voter) ? Standing::kWitnessed : Standing::kBlank);
  }
  return !voters.empty() && tally.has_quorum();
}

}  // namespace chunkwise::raft
