// A client's idea of who leads the log. While somebody doubts it, two members at a time are asked
// to answer once they know of a newer leader, so a thousand clients hear of an election at once and
// without flooding it. For the node's thread only.
#pragma once

#include "log/requests.h"

namespace chunkwise::raft {

class LeaderFinder {
 public:
  LeaderFinder(Env& env, std::vector<Address> seeds, LogSettings settings);

  const Address& leader() const { return leader_; }
  uint64_t term() const { return term_; }
  const std::vector<Address>& members() const { return members_; }
  // The members, and then every other node that may know of one.
  std::vector<Address> contacts() const;
  // Why there is no leader, as far as it has heard.
  std::string trouble() const;

  Task<> wait_for_leader();
  // Waits for a leader of a later term. It looks for one only after a call has taken long.
  Task<> wait_for_successor(uint64_t term);

  void confirm(std::vector<Address> members);
  void forget(uint64_t term);
  void suggest(const std::vector<Address>& addresses);
  void learn(const Locate::Reply& reply);

 private:
  Task<> look();
  Task<> run();
  Address next_contact();

  Env& env_;
  LogSettings settings_;
  std::vector<Address> seeds_;
  std::vector<Address> members_;
  std::deque<Address> suggested_;
  std::vector<Address> unasked_;
  Address leader_;
  uint64_t term_ = 0;
  std::string last_failure_;
  std::string trouble_;
  uint64_t wanted_ = 0;  // Counts the calls of look.
  WaitList asked_;
  WaitList looked_;
  TaskGroup tasks_;
};

}  // namespace chunkwise::raft
