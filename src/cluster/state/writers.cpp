#include "cluster/state/writers.h"

#include "base/probe.h"

namespace chunkwise {

std::optional<BatchOutcome> Writers::recall(const BatchId& id, const std::string& user) const {
  Epoch forgotten_through = ages_.forgotten_through(user);
  bool forgotten = false;
  if (auto found = writers_.find(id.writer); found != writers_.end()) {
    const Writer& writer = found->second;
    if (auto seen = writer.epochs.find(id.sequence); seen != writer.epochs.end()) {
      CW_PROBE("cluster.duplicate_batch");
      return BatchOutcome{BatchFate::kCommitted, seen->second};
    }
    forgotten_through = writer.forgotten_through;
    forgotten = id.sequence <= writer.forgotten_sequence;
    // Whatever was dropped with an earlier entry came before all the batches of this one.
    if (!id.first_tried_after && id.sequence > writer.epochs.begin()->first) return std::nullopt;
  }
  if (!forgotten && id.first_tried_after.value_or(Epoch{}) >= forgotten_through) {
    return std::nullopt;
  }
  CW_PROBE("cluster.forgotten_writer");
  return BatchOutcome{BatchFate::kForgotten};
}

void Writers::remember(const BatchId& id, const std::string& user, Epoch epoch,
                       size_t max_writers) {
  Writer& writer =
      writers_
          .try_emplace(id.writer,
                       Writer{.forgotten_through = ages_.forgotten_through(user), .user = user})
          .first->second;
  ages_.remove(writer.user, id.writer, writer.last_write);
  ages_.add(writer.user, id.writer, epoch);
  writer.last_write = epoch;
  writer.epochs.emplace(id.sequence, epoch);
  if (writer.epochs.size() > kRemembered) {
    writer.forgotten_sequence = writer.epochs.begin()->first;
    writer.epochs.erase(writer.epochs.begin());
  }
  while (writers_.size() > max_writers) {
    writers_.erase(ages_.forget_one());
  }
}

}  // namespace chunkwise
