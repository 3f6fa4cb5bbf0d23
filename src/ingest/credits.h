// A chunk needs credit before it is stored, so a burst waits at its writers and leaves nothing
// behind. A node takes credit from its relay, which gets it from the leader's CreditBank a few
// chunks' worth at a time. Credit decides only how fast writes go, so if neither can be asked, a
// chunk goes without. For the node's thread only.
#pragma once

#include "cluster/credit_bank.h"
#include "cluster/member_link.h"

namespace chunkwise {

class Credits {
 public:
  Credits(Env& env, const ClusterView& view, MemberLink& members, PeerHealth& health);

  // For a chunk of this size. Throws kUnavailable at the deadline.
  // While credit comes at once, one small chunk at a time goes ahead and is paid for afterwards.
  Task<> take(uint64_t bytes, Time deadline);
  // What a write is told that has waited for credit until its deadline.
  Error refusal() const;

 private:
  struct TakeCredit;
  struct Waiting {
    uint64_t bytes = 0;
    Promise<> granted;
  };

  Task<bool> pay(uint64_t bytes, Time deadline);
  Task<bool> on_take(TakeCredit request);
  void hand_out();
  Task<> refill_forever();

  Env& env_;
  const ClusterView& view_;
  MemberLink& members_;
  PeerHealth& health_;
  Time trusted_until_;

  // As a relay.
  std::multimap<Time, std::weak_ptr<Waiting>> waiting_;  // By their turns.
  uint64_t balance_ = 0;
  Time valid_until_;
  Time free_until_;  // The leader has not answered.
  Signal wanted_;

  Service service_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
