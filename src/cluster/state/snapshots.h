// The snapshots that this node's jobs read. The retention epoch trails the log by a setting, so a
// short job costs no write; the oldest snapshot of a longer one is kept by the node's lease, which
// outlives the node. That keeps every later version too, of all tables that its user may read. So a
// snapshot that a tag keeps is only named in the lease, which has the tag stay. For the node's
// thread only.
#pragma once

#include "cluster/cluster_client.h"
#include "cluster/settings.h"
#include "log/member.h"

namespace chunkwise {

// Keeps a snapshot readable for as long as any copy of it lives.
struct Snapshot {
  Stamp stamp;  // The log's state when it was taken.
  Epoch epoch;
  std::shared_ptr<void> pin;
  Stamp for_client;  // To show next time.
  std::string user;  // It is kept of the tables that they may read. With none, of all.
};

enum class AskedBy : uint8_t { kNumber, kTag };

class Snapshots {
 public:
  Snapshots(Env& env, LogClient& log, LogMember& member, ClusterClient& client,
            const ClusterView& view, const ClusterSettings& settings);

  // Holds every write acknowledged before the call, or before `asked` if that is earlier. The view
  // may not have reached it yet. Throws kUnavailable at the deadline.
  Task<Snapshot> latest(Time deadline, std::string user = {}, Time asked = Time::max());
  // What a client that has been told of `epoch`, which two logs have, should show next time. It is
  // never one that a lone voter's learner lacks, so it is before `epoch` if that has just stalled.
  Task<Stamp> stamp_for_client(Epoch epoch, Time deadline);
  // Throws kSnapshotExpired, or kInvalidInput for an epoch that the log has not reached.
  Task<Snapshot> at(Epoch epoch, Time deadline, std::string user = {}, std::string table = {},
                    AskedBy asked_by = AskedBy::kNumber);
  // For a reader of further tables, which the tag that `at` relied on may not keep.
  Task<> extend_to(std::span<const TableId> tables, Snapshot& snapshot, Time deadline);
  // Keeps the table's later versions too, as a tag does not. Throws kSnapshotExpired.
  Task<> add_lease(Snapshot& snapshot, TableId table, Time deadline);
  // Throws kInvalidInput if there is none of that name.
  Task<Epoch> find_tag(std::string name, Time deadline);
  // For a page that has more after it. Keeps the snapshot for as long as the result lives, and for
  // `snapshot_retention` more, as the reader may take that long to get past a node that stalls.
  std::shared_ptr<void> keep_for_next_page(const Snapshot& snapshot);

 private:
  struct Pin {
    Time since;
  };
  using Pins = std::map<std::pair<Epoch, std::string>, std::weak_ptr<Pin>>;  // And by user.

  // Keeps it for at least `time` from now.
  void linger(const Snapshot& snapshot, Duration time);
  std::shared_ptr<Pin> pin(Pins& pins, const Snapshot& snapshot);
  // Gives the pin. Throws kSnapshotExpired if it is too late for this table.
  Task<std::shared_ptr<void>> lease(Snapshot snapshot, TableId table, Time deadline);
  Task<> require_second_log(Epoch epoch, Time deadline);
  Task<> renew_forever();
  Task<> renew(RenewLease command, Time deadline);
  void forget_unused();

  Env& env_;
  LogClient& log_;
  LogMember& member_;
  ClusterClient& client_;
  const ClusterView& view_;
  const ClusterSettings& settings_;
  Pins pins_;
  Pins tag_pins_;
  // An epoch may have one pin of each kind.
  std::map<std::shared_ptr<void>, Time> lingering_;  // And until when.
  Stamp copied_;                                     // The newest that is known to be in two logs.
  uint64_t renewals_ = 0;
  Signal pinned_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
