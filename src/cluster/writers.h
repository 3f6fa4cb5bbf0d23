// The batches that the log remembers, so that a retry is applied once: the newest few of each of
// the most recent writers. What it has forgotten it says it has forgotten. Not thread-safe.
#pragma once

#include <map>
#include <set>

#include "cluster/commands.h"

namespace chunkwise {

class Writers {
 public:
  // So a writer may have this many batches in flight.
  static constexpr size_t kRemembered = 128;

  // None if the batch is surely new.
  std::optional<BatchOutcome> recall(const BatchId& id) const;
  void remember(const BatchId& id, Epoch epoch, size_t max_writers);

  size_t size() const { return writers_.size(); }

  CW_FIELDS(writers_, by_age_, forgotten_through_)

 private:
  struct Writer {
    Epoch last_write;
    Epoch forgotten_through;  // When this entry was made. An earlier one may have been dropped.
    uint64_t forgotten_sequence = 0;
    std::map<uint64_t, Epoch> epochs;  // By sequence.

    CW_FIELDS(last_write, forgotten_through, forgotten_sequence, epochs)
  };

  std::map<WriterId, Writer> writers_;
  std::set<std::pair<Epoch, WriterId>> by_age_;
  Epoch forgotten_through_;  // The last write of any writer that was dropped.
};

}  // namespace chunkwise
