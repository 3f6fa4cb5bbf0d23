// The rows that one step is sending. They wait until a target's make a large message, and only a
// few megabytes are under way at once, so that other traffic does not queue behind them. For the
// node's thread only.
#pragma once

#include "exchange/calls.h"
#include "io/env.h"

namespace chunkwise::exchange {

class Outbox {
 public:
  using Send = std::function<Task<Empty>(NodeId node, Deliver call)>;

  // A target may have that many `senders`. About `room` bytes wait at most.
  Outbox(Env& env, Step step, std::vector<Target> targets, uint32_t senders, uint64_t room,
         Send send);

  // One hand for each of the targets.
  Task<> add(std::vector<std::vector<PackedRows>> hands);
  void count_folded(uint64_t rows) { counts_[NodeId()] += rows; }
  // Once every `add` has returned.
  Task<RowCounts> finish();

 private:
  struct Waiting {
    std::vector<PackedRows> rows;
    uint64_t bytes = 0;
  };

  Task<> flush(std::vector<Target> targets, bool is_last);
  Task<> deliver(Target target, Waiting waiting, bool is_last);

  Env& env_;
  Step step_;
  const std::vector<Target> targets_;
  Send send_;
  std::map<Target, Waiting> waiting_;
  uint64_t message_bytes_ = 0;
  Semaphore window_;
  std::map<Target, Semaphore> turns_;
  RowCounts counts_;
};

}  // namespace chunkwise::exchange
