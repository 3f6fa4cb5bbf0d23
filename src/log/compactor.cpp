#include "log/compactor.h"

namespace chunkwise::raft {

void Compactor::follow(Raft& raft, Epoch applied) {
  if (!is_saving_ && is_due(raft.log(), applied)) {
    is_saving_ = true;
    tasks_.spawn(save(raft, applied, machine_.freeze()));
  }
  raft.forget_through(required_);
}

Message Compactor::whole_state(Raft& raft, Epoch applied, Epoch at_least) {
  const EntryLog& log = raft.log();
  if (log.snapshot().stamp.epoch < std::min(at_least, applied)) {
    raft.compact(applied, machine_.save());
    work_.notify();
  }
  Bytes whole = encode(log.snapshot());
  return {raft.state().term, SnapshotPart{log.snapshot().stamp, 0, whole.size(), std::move(whole)}};
}

bool Compactor::is_due(const EntryLog& log, Epoch applied) const {
  const Epoch since = log.snapshot().stamp.epoch;
  const auto fills = [&](uint64_t used, uint64_t most) {
    return static_cast<double>(used) >= due_share_ * static_cast<double>(most);
  };
  return (since < required_ && required_ <= applied) ||
         fills(applied.value - since.value, settings_.snapshot_epochs) ||
         fills(log.bytes_between(since, applied), settings_.snapshot_bytes);
}

Task<> Compactor::save(Raft& raft, Epoch epoch, std::function<Bytes()> encode_state) {
  Bytes state = co_await env_.offload(std::move(encode_state), Haste::kUpkeep);
  // No entry is written while a large state is, so members had better take turns.
  if (state.size() > settings_.message_bytes) due_share_ = 1 - env_.random().fraction() / 4;
  if (raft.log().snapshot().stamp.epoch < epoch) raft.compact(epoch, std::move(state));
  is_saving_ = false;
  work_.notify();
}

}  // namespace chunkwise::raft
