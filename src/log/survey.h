// Finds the commit log's members without a leader. A former member may still have a log in which
// it votes, and the present ones need be nobody's seeds. So every node that any answer names is
// asked in turn, and only the newest log says who the members are. For the node's thread only.
#pragma once

#include <set>

#include "log/requests.h"

namespace chunkwise::raft {

struct Account {
  LogStatus status;
  std::vector<Address> referrals;
  Testimony testimony;  // Blank while there is a leader.

  const Address& address() const { return status.address; }
  bool leads() const { return status.leader == status.address; }
  bool cannot_read_its_file() const;
  // Its place in its own log, unless it has none or knows that it has lost that.
  const LogSeatStatus* seat() const;
  // Where its log ends. Behind a mark, the term is not known.
  Position end() const;
  bool has_less_than(const Account& other) const;
};

class Survey {
 public:
  // `own` gives this node's testimony, which it does not give to its own call.
  static Task<Survey> take(Env& env, std::vector<Address> contacts, Duration timeout,
                           std::function<Testimony()> own);

  // By address.
  const std::vector<Account>& accounts() const { return accounts_; }
  const Account* find(const Address& address) const;
  // The one of the latest term. This and the next two may be null.
  const Account* leader() const;
  const Account* newest_log() const;
  // Of those that have a seat both in their own log and in the newest.
  const Account* best_member(bool must_vote) const;
  // The last epoch that any node knows to have been committed.
  Epoch committed() const;
  // Whether most of the voters in this one's log pass the test.
  bool most_voters(const Account& of, const std::function<bool(const Account&)>& test) const;
  // Those that may have a better log than any that was found, if there is no leader.
  std::set<Address> awaited() const;

  LogSurvey summary() const;

 private:
  std::vector<Account> accounts_;
  std::set<Address> silent_;
};

}  // namespace chunkwise::raft
