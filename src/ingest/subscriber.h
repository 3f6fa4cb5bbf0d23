// Keeps this node's view and replicas following the log, and serves reads from them.
//
// The stream pulls from one of the cell's relays, one delivery at a time, so a slow node slows
// nobody else. When a reader has waited a tick too long, it pulls from the other as well. It goes
// to the sources itself when neither can help, or when the cluster has no relays. Replicas that are
// behind the view (new, restarted, or short of a chunk or a load's part) catch up from the sources
// on the side, and then join the stream. One that cannot is set aside for a while, so it delays no
// other. For the node's thread only.
#pragma once

#include "cluster/members/heartbeats.h"
#include "cluster/members/membership.h"
#include "cluster/replicas/replica_host.h"
#include "ingest/chunk_holder.h"
#include "ingest/local_read.h"
#include "ingest/relay.h"
#include "io/pacer.h"

namespace chunkwise {

class Subscriber {
 public:
  struct Neighbours {
    ClusterView& view;
    LogClient& log;
    Membership& membership;
    Heartbeats& heartbeats;
    PeerHealth& health;
    Fetcher& fetcher;
    ChunkHolder& holder;
    ReplicaStore& store;
    ReplicaHost& host;
  };

  Subscriber(Env& env, Neighbours neighbours, const StorageSettings& storage,
             const IngestSettings& settings);

  // See StoreNode::read.
  Task<LocalRead> read(TableId table, KeyInterval keys, Epoch snapshot, Time deadline,
                       ReadPurpose purpose);

 private:
  using Position = ReplicaHost::Position;
  struct Arrival {
    std::optional<Delivery> delivery;
    bool direct = false;
  };

  Task<> follow_forever();
  Duration pull_gap() const;
  Task<> wait_for_turn();
  Task<> follow_once();
  Task<Arrival> from_relays(const Position& position);
  Task<Delivery> from_sources(const Position& position, Duration wait);
  Task<> watch_readers_forever();

  Task<> catch_up_forever();
  Task<Epoch> catch_up(Position position, Epoch through, bool fetch_parts);
  Task<> obtain_parts(const Delivery& delivery);
  // Thousands of parts take several turns, a few whole ranges in each.
  Task<> apply(const Position& position, const Delivery& delivery);
  // `writes` are the rising indexes of at least those that touch the position's keys.
  void apply_at_once(const Position& position, const Delivery& delivery,
                     std::span<const size_t> writes);
  bool lacks_memory() const;
  Task<> wait_for_flush();

  bool is_complete(TableId table, const KeyInterval& keys, Epoch snapshot) const;
  Error lag_error(TableId table, const KeyInterval& keys, Epoch snapshot) const;
  Task<> wait_until_complete(TableId table, const KeyInterval& keys, Epoch snapshot);
  Task<View> view_of(TableId table, const KeyInterval& keys, Epoch snapshot, ReadPurpose purpose);

  Env& env_;
  Neighbours node_;
  const StorageSettings& storage_;
  const IngestSettings& settings_;

  std::optional<Position> joining_;  // They have caught up, but for the stream's last few epochs.
  uint64_t reads_ = 0;
  uint64_t direct_deliveries_ = 0;
  Address relay_;     // The last that was the first choice.
  WaitList overdue_;  // Wakes while a reader waits for longer than usual.
  Pacer pulls_;       // Those that a reader waits for.

  TaskGroup tasks_;
};

}  // namespace chunkwise
