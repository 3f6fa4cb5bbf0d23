// The batches that the log remembers, so that a retry is applied once: the newest few of each of
// the most recent writers. What it has forgotten it says it has forgotten. Not thread-safe.
#pragma once

#include <map>

#include "cluster/state/commands.h"
#include "cluster/state/recent_ids.h"

namespace chunkwise {

class Writers {
 public:
  // So a writer may have this many batches in flight.
  static constexpr size_t kRemembered = 128;

  // None if the batch is surely new.
  std::optional<BatchOutcome> recall(const BatchId& id, const std::string& user) const;
  void remember(const BatchId& id, const std::string& user, Epoch epoch, size_t max_writers);

  CW_FIELDS(writers_, ages_)

 private:
  struct Writer {
    Epoch last_write;
    Epoch forgotten_through;  // When this entry was made. An earlier one may have been dropped.
    uint64_t forgotten_sequence = 0;
    std::map<uint64_t, Epoch> epochs;  // By sequence.
    std::string user;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(last_write, forgotten_through, forgotten_sequence, epochs);
      if (archive.format() > 3) archive(user);
    }
  };

  std::map<WriterId, Writer> writers_;
  RecentIds<WriterId> ages_;  // By their last writes.
};

}  // namespace chunkwise
