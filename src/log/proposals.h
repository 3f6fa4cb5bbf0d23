// A leader's commands, from their arrival to their replies. Those that arrive while earlier entries
// are being committed share the next entry. For the node's thread only.
#pragma once

#include <deque>

#include "io/future.h"
#include "log/client.h"
#include "log/raft.h"

namespace chunkwise::raft {

class Proposals {
 public:
  // Throws kOverloaded if too much is waiting.
  Future<LogReply> add(Bytes command);
  // Appends as many entries as may be in flight.
  void seal(Raft& leader, uint64_t entry_bytes);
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
};

}  // namespace chunkwise::raft
