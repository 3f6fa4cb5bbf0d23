// The replies to one trial or election. Not thread-safe.
#pragma once

#include <map>
#include <string>

#include "log/messages.h"
#include "log/quorum.h"

namespace chunkwise::raft {

class Ballot {
 public:
  // `asked` holds the voters, and any other nodes that may know of a newer membership.
  // `hosts` must outlive the ballot.
  Ballot(bool trial, const Membership& membership, const Hosts& hosts,
         const std::vector<Address>& asked, Duration now);

  bool trial() const { return trial_; }
  Duration opened() const { return opened_; }

  void record(const Address& from, Verdict verdict, Standing standing);

  std::vector<Address> silent() const;

  // A trial that needs recovering members also waits for everybody else, until it is `overdue`,
  // and gives way to any better log or mark that it hears of.
  bool won(bool overdue) const;
  // Why it is not won, and what an operator can do.
  std::string explain() const;

 private:
  struct Answer {
    Verdict verdict;
    Standing standing;
  };

  bool each_tally(bool (Tally::*test)() const) const;
  bool heard(Verdict verdict) const;
  std::string describe(const Address& address) const;

  bool trial_;
  Duration opened_;
  const Hosts& hosts_;
  std::vector<Address> voters_;
  std::vector<std::vector<Address>> electorates_;
  std::map<Address, std::optional<Answer>> answers_;
};

// Whether these members have a leader, or would elect one if all others answered with empty disks.
bool could_elect(std::span<const LogStatus> members);

}  // namespace chunkwise::raft
