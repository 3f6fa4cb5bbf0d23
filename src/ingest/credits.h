// While the leader says that credit is scarce, a chunk needs it before it is stored, so a burst
// waits at its writers and leaves nothing behind. Otherwise only a very large one asks. A node
// takes credit from its relay, which gets it from the leader's CreditBank a few chunks' worth at a
// time. Credit decides only how fast writes go, so if neither can be asked, a chunk goes without. A
// write to a table that the leader paces first waits in the same way for that table's credit. For
// the node's thread only.
#pragma once

#include "cluster/credit_bank.h"
#include "cluster/members/member_link.h"

namespace chunkwise {

class Credits {
 public:
  Credits(Env& env, const ClusterView& view, MemberLink& members, PeerHealth& health);

  // For a chunk of this size. Throws kUnavailable at the deadline.
  Task<> take(uint64_t bytes, Time deadline);
  // For one write, before it joins a chunk, so that it holds up no other table's. Likewise throws.
  Task<> pace(TableId table, uint64_t bytes, Time deadline);
  // What a write is told that has waited for credit until its deadline.
  Error refusal() const;

 private:
  struct TakeCredit;
  struct Waiting {
    uint64_t bytes = 0;
    Promise<> granted;
  };
  // What a relay has of one window's credit.
  struct Purse {
    std::multimap<Time, std::weak_ptr<Waiting>> waiting;  // By their turns.
    uint64_t balance = 0;
    Time valid_until;
    bool refilling = false;
  };

  Task<bool> pay(TableId table, uint64_t bytes, Time deadline);
  Task<bool> on_take(TakeCredit request);
  void hand_out(Purse& purse);
  Task<> refill(TableId table, Purse& purse);

  Env& env_;
  const ClusterView& view_;
  MemberLink& members_;
  PeerHealth& health_;

  // As a relay.
  std::map<TableId, Purse> purses_;
  Time free_until_;  // The leader has not answered.

  Service service_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
