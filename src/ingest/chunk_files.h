// A holder's intake chunks on disk: the write-ahead log. Chunks are appended to the newest file,
// many to a sync, and a file goes when all of its chunks are past use.
//
//   file "intake/NUMBER": (header, chunk)...     header: format, id, expiry, size, two checksums
//
// A chunk is past use once the trim epoch has passed its commit. If the holder never hears of a
// commit, that is its expiry epoch, so an orphan goes only when it can no longer commit.
// A file that it has found may hold more than can be read of it now, so that also waits for
// `release_found_files`. For the node's thread only.
#pragma once

#include <set>

#include "cluster/chunk.h"
#include "io/env.h"

namespace chunkwise {

class ChunkFiles {
 public:
  ChunkFiles(Env& env, uint64_t file_bytes) : env_(env), file_bytes_(file_bytes) {}

  // Call this first. Throws kDiskFailure.
  Task<> open();

  // Returns once the chunk is synced. Throws kDiskFailure.
  Task<> append(const ChunkInfo& info, Bytes bytes);
  // None if it is missing. A copy that fails its checksum counts as lost.
  Task<std::optional<Bytes>> read(ChunkId id);
  // Whether it is here. One from before the last start is read to make sure.
  Task<bool> has(ChunkId id);
  bool has_checked(ChunkId id) const;

  // Counts the chunks that a restart would not find as lost, so that they are copied again. It
  // reads those whose files are missing or too short, or with `all` every one. It also takes back
  // the chunks and files that can be read again.
  Task<> scrub(bool all);

  void note_commit(const ChunkRef& chunk);
  // Parked chunks stay, whatever the trim epoch, until they are released. These are the ones that
  // it has found in files since the last call.
  std::vector<ChunkId> take_found_parked() { return std::exchange(found_parked_, {}); }
  // The chunks that were here before `time` and whose commit it has not heard of, with expiries.
  std::map<ChunkId, Epoch> unclaimed(Time time) const;
  void release(ChunkId id);
  // Treats an ordinary chunk as a parked one, until the next start.
  void park(ChunkId id);
  std::set<ChunkId> past_use(Epoch trim) const;
  // No chunk from before the start is needed any more.
  void release_found_files() { found_.clear(); }
  // Drops those of `chunks` that are not parked, and then the files that have none left.
  Task<> drop(const std::set<ChunkId>& chunks, Epoch trim);

  // Later chunks go to a new file. Gives the number of the last one so far.
  uint64_t close_newest();
  std::vector<ChunkId> parked_through(uint64_t number) const;
  // As `release_found_files`, for those of which it has read every byte. Throws kDiskFailure.
  Task<> release_whole_files();
  // Even ones that it cannot read. Throws kDiskFailure.
  Task<bool> has_files_through(uint64_t number);

  // Of the chunks that it has; kLastEpoch if there is none.
  Epoch first_expiry() const;

  // How many copies have failed their checksums.
  uint64_t losses() const { return losses_; }
  bool has_files() const { return !files_.empty(); }
  bool failing() const { return env_.now() < failing_until_; }

 private:
  struct Place {
    uint64_t file = 0;
    uint64_t offset = 0;
    uint64_t size = 0;
    uint64_t checksum = 0;
    Epoch expiry;
    bool checked = false;
    Time stored;
    bool lost = false;  // The cause may pass, so it keeps its file until it is replaced.
  };
  // Chunks that will share one sync.
  struct Group {
    std::vector<Bytes> writes;  // A large chunk has one to itself, so that it is not copied.
    uint64_t size = 0;
    std::vector<std::pair<ChunkId, Place>> chunks;
    Promise<> synced;

    void add(Bytes bytes);
  };

  // False if a part of it could not be read.
  Task<bool> recover(uint64_t file, uint64_t size);
  // Null if the chunk has been dropped, or has moved to another file.
  Place* find_in(ChunkId id, uint64_t file);
  void lose(Place& place);
  Task<> write_forever();
  Task<> write(Group& group);
  void start_file();

  Env& env_;
  uint64_t file_bytes_;
  std::map<ChunkId, Place> places_;
  std::map<ChunkId, Epoch> commits_;    // A third holder may hear of one before it has the chunk.
  std::set<uint64_t> files_;            // Those that it has made or read. It removes no other.
  std::map<uint64_t, uint64_t> found_;  // Those it has read, with the bytes that were in order.
  std::vector<ChunkId> found_parked_;
  uint64_t last_found_ = 0;  // A file that has come back may be ahead of the newest.
  uint64_t newest_file_ = 0;
  uint64_t newest_size_ = 0;
  bool writing_ = false;
  bool newest_is_closed_ = false;
  uint64_t losses_ = 0;
  Time failing_until_;

  // Appends wait behind the reads of their file, which must not pile up on a slow disk.
  Semaphore read_slots_{4};
  Group next_;
  Signal queued_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
