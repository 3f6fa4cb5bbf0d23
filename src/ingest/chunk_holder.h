// This node as a holder of intake chunks and of the parts of bulk loads: it stores them, cuts
// slices from them, fetches the copies that it lacks, and drops those that are past use. For the
// node's thread only.
#pragma once

#include "cluster/cluster_view.h"
#include "cluster/members/census.h"
#include "ingest/chunk_calls.h"
#include "ingest/chunk_files.h"
#include "ingest/disk_watch.h"
#include "ingest/offers.h"
#include "log/client.h"
#include "storage/replica_store.h"

namespace chunkwise {

class ChunkHolder {
 public:
  // `files` and `store` must be open, and the node must have joined.
  ChunkHolder(Env& env, ClusterView& view, LogClient& log, ChunkFiles& files, ReplicaStore& store,
              Offers& offers, DiskWatch& disk, Signal& damage_found,
              const IngestSettings& settings);

  void note_commit(const ChunkRef& chunk);
  // `chunks` are all those that name this node, of the epochs (after, through].
  void note_epochs(Epoch after, Epoch through, std::span<const ChunkRef> chunks);
  // It spares the leader from asking about them.
  Vouched vouched();
  // Null if it is not here.
  SegmentPtr load_part(ChunkId id) const;
  // Whether the log is known to have staged it.
  bool is_in_log(ChunkId part) const {
    const auto found = parts_.find(part);
    return found != parts_.end() && found->second.seen_in_log;
  }
  // Makes sure of a synced copy here. Throws kUnavailable if no holder can supply one.
  Task<> obtain(CommittedChunk chunk);
  // What it had by `time` counts as an orphan if it has not committed, however young.
  void give_up_waiting_for(Time time);
  // Whether it has parts or parked chunks from before `time` that the log has not asked for since.
  bool has_doubtful_parts(Time time) const;
  // Copies parked chunks out of the intake files through that number, so that those can go. It
  // leaves any that may have what a purge is to remove. Throws kDiskFailure.
  Task<> move_parked(uint64_t last_file);
  // Has the node purge again if a chunk that has left traces here was sent before the last purge.
  void note_if_late(Epoch expiry);
  // The epoch that the sender of a chunk with that expiry had seen.
  static Epoch sent_at(Epoch expiry, const IngestSettings& settings);
  // When the oldest chunk was sent that it has noted since the last call, of those from before a
  // purge that it then knew of; or kLastEpoch.
  Epoch take_oldest_late_chunk() { return std::exchange(oldest_late_, kLastEpoch); }
  // Whether it is storing one that was sent before that purge, or has noted one since.
  bool has_late_chunk(Epoch purge) const {
    return oldest_late_ < purge || (!storing_.empty() && *storing_.begin() < purge);
  }

  Task<ReadSlices::Reply> read_slices(ReadSlices request);

 private:
  // A part of a load, or a parked chunk.
  struct Part {
    Epoch expiry;
    Time stored;
    bool seen_in_log = false;
    bool is_found = false;  // On the disk, so it may be of any age.
  };
  // Decoded only when it is first read, which on most holders is never.
  struct Cached {
    uint64_t size = 0;
    std::shared_ptr<const Bytes> bytes;
    std::shared_ptr<const ChunkBatches> batches;
  };

  Part found_part(bool is_committed) const;
  void note_found_parts();
  void require_cleared(const StoreChunk& chunk) const;
  Epoch sent_at(Epoch expiry) const { return sent_at(expiry, settings_); }
  bool is_late(Epoch sent_at) const { return sent_at < view_.layout().last_purge(); }
  bool has_trimmed_found_files(const Horizon& horizon) const;
  Task<> store(ChunkInfo info, Bytes received);
  Task<Bytes> read(ChunkId id, uint64_t offset);
  Task<Bytes> copy_from(Address peer, const ChunkInfo& chunk);
  Task<std::optional<ReadSlices::Part>> slice(ReadSlices::Chunk chunk,
                                              std::shared_ptr<const TableKeys> keys, bool whole);
  Task<Cached> find(ChunkId id);
  void cache(ChunkId id, Cached cached);
  Task<HeldChunks> keep(KeepChunks request);
  Task<HeldChunks> find_parts(FindParts request);
  // Whether it is whole and synced.
  Task<bool> has_part(ChunkId id);
  // A damaged one is dropped.
  Task<bool> verify(ChunkId id, SegmentPtr part);
  uint64_t losses() const { return files_.losses() + lost_parts_; }

  Task<> clean_up_forever();
  Task<> drop_trimmed();
  Task<> drop_parts();
  Task<> drop_orphans();
  Task<LogReply> ask_which_are_needed(std::set<ChunkId> chunks);
  void drop(ChunkId id);
  Task<> check_parts_forever(Signal& damage_found);

  Env& env_;
  ClusterView& view_;
  LogClient& log_;
  ChunkFiles& files_;
  ReplicaStore& store_;
  DiskWatch& disk_;
  const IngestSettings& settings_;

  const Epoch joined_ = view_.epoch();
  std::map<ChunkId, Part> parts_;
  std::set<ChunkId> sound_parts_;  // Of loads: those known to be whole and synced.
  uint64_t lost_parts_ = 0;
  std::multiset<Epoch> storing_;  // When the chunks that are on their way to the disk were sent.
  Epoch oldest_late_ = kLastEpoch;
  Time orphans_before_ = Time::min();
  Time parts_checked_ = Time::min();
  std::set<ChunkId> disowned_;
  std::set<ChunkId> obtaining_;
  WaitList obtained_;
  Vouched heard_;
  std::deque<ChunkRef> unchecked_;  // Of those epochs.
  // Until its file has gone, a damaged part cannot be staged again.
  std::map<ChunkId, std::weak_ptr<const Segment>> damaged_parts_;
  std::map<ChunkId, Cached> cache_;
  std::deque<ChunkId> cache_order_;
  uint64_t cached_bytes_ = 0;

  Service service_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
