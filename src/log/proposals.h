// A leader's commands, from their arrival to their replies. Those that arrive while earlier entries
// are being committed share the next entry. An entry costs the leader a dozen messages, so they
// are also spaced out while many nodes send commands. For the node's thread only.
#pragma once

#include <deque>
#include <set>

#include "io/future.h"
#include "io/pacer.h"
#include "log/client.h"
#include "log/raft.h"

namespace chunkwise::raft {

class Proposals {
 public:
  // Throws kOverloaded if too much is waiting.
  Future<LogReply> add(Bytes command, const Address& from, Time now);
  // Appends as many entries as may be in flight. If it is too soon for one, gives when to try
  // again.
  std::optional<Time> seal(Raft& leader, uint64_t entry_bytes, Time now);
  // Called for every epoch that is applied.
  void answer(Stamp stamp, std::vector<Bytes> replies);
  // Those that were appended may still be committed.
  void fail_all(const Error& error);

 private:
  struct Waiting {
    Bytes command;
    Promise<LogReply> promise;
  };
  struct Sealed {
    Stamp stamp;
    std::vector<Promise<LogReply>> promises;
  };

  std::deque<Waiting> waiting_;
  uint64_t waiting_bytes_ = 0;
  std::deque<Sealed> sealed_;

  std::set<Address> senders_;  // Since `counting_from_`.
  Time counting_from_;
  Duration gap_{};
  Pacer pacer_;
};

}  // namespace chunkwise::raft
