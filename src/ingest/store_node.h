// The whole store on one node: its part in the log, its replicas, and the paths that writes take.
// The server and the simulator both run this. For the node's thread only.
#pragma once

#include <memory>

#include "cluster/cluster_client.h"
#include "cluster/members/census.h"
#include "cluster/members/peer_health.h"
#include "cluster/state/snapshots.h"
#include "cluster/state/streams.h"
#include "ingest/local_read.h"
#include "ingest/settings.h"
#include "log/member.h"
#include "storage/replica_store.h"

namespace chunkwise {

class Salvage;

struct StoreSettings {
  LogSettings log;
  StorageSettings storage;
  ClusterSettings cluster;
  IngestSettings ingest;
  // For the leader of a living cluster, which calls out to its seeds. No setting names it.
  Duration listen_before_founding{};

  void declare(Settings& settings);
};

struct WriteRequest {
  TableId table;
  BatchId id;
  WriteBatch batch;
  std::string user;                      // If any, the log checks their right as it commits,
  std::string token;                     // and that they still have the token with this digest.
  std::optional<AdvanceStream> advance;  // If that is refused, the write throws kStale.
  bool has_more_time = false;            // See Intake::write.
  Epoch offsets_read_at{UINT64_MAX};     // Likewise.
};

class StoreNode {
 public:
  // Starts at once. `seeds` are a few nodes of the cluster. With `found`, it creates the cluster
  // unless it or a seed knows of one. Without seeds it is a cluster of one; see Admission.
  StoreNode(Env& env, std::vector<Address> seeds, StoreSettings settings, bool found = false);
  ~StoreNode();

  // With `found`, `action` is called as soon as the log exists, or is found to exist already.
  void once_founded(std::function<void()> action);
  // For a node whose later starts will have other seeds than this one.
  void expect_seeds(std::function<std::vector<Address>()> seeds);

  // Waits until the node has joined and opened its replicas. Everything may be called earlier.
  Task<> ready();
  // What it waits for until then.
  std::string trouble() const;
  // Comes before a client's change. Throws kUnavailable; see SeedWait.
  Task<> wait_for_seeds(Time deadline);

  // One atomic batch; returns its epoch. Throws kInvalidInput, kLimitExceeded, kDenied,
  // kUnavailable (this attempt wrote nothing) or kOutcomeUnknown. Retry with the same id, on any
  // node. Afterwards log().seen() is at or after that epoch, and is what the client should show
  // next time.
  Task<Epoch> write(WriteRequest request, Time deadline);

  // Bulk load: draw an id, stage numbered pages on any nodes, in parallel, then commit them all in
  // one epoch. A page is best large (tens of megabytes) and sorted. Of two records with one key,
  // the later page's wins. All three calls may be repeated. A load that stages nothing for the
  // load_timeout setting is abandoned.
  Task<> stage_load(LoadId load, TableId table, uint64_t page, RecordBatch records, Time deadline,
                    WriteKind kind = WriteKind::kPut, std::string user = {}, std::string token = {},
                    LoadOrigin origin = {});
  // The fence is for the table that `change` names, which must be the load's, unless the load is
  // for a draft that is to be published with it. With `checked`, it throws kStale if the keys must
  // be held and checked again; see FinishCheckedLoad. The change's user must still have the right
  // to read `sources`.
  Task<Epoch> commit_load(LoadId load, uint64_t pages, Time deadline, ClientChange change = {},
                          LoadFence fence = {}, std::optional<PublishDraft> publish = {},
                          std::optional<CheckedEpochs> checked = {},
                          std::vector<TableId> sources = {});
  // `write` and `commit_load` do this themselves. It is for any other change, before it is
  // acknowledged. Throws kOutcomeUnknown.
  Task<> wait_for_second_log(Epoch epoch, Time deadline);

  // The log refuses to give up ranges that have recent writes, unless this has seen to them.
  Salvage& salvage();

  // All of `keys` at `snapshot`, from this node's replicas, once they are complete through it. The
  // keys may span several ranges. Throws kStale if this node cannot serve them (ask another
  // holder), kSnapshotExpired, or kTimeout at the deadline.
  Task<LocalRead> read(TableId table, KeyInterval keys, Epoch snapshot, Time deadline,
                       ReadPurpose purpose = {});
  // A cursor over such a view threw kCorrupt: check the replica, and repair it from a peer.
  void report_corrupt(TableId table, const KeyInterval& keys);
  // Tells the balancer of time that a job spent on these keys.
  void note_read(TableId table, const KeyInterval& keys, Duration time);

  // What this node's part in the purges through `epoch`, of one table or of all, waits for; empty
  // once it is done. Asking hurries the syncs that other nodes' parts wait for.
  std::string purge_awaits(Epoch epoch, TableId table = {});

  // A drained node stays in the cluster while this holds.
  void stay_for(std::function<bool()> has_jobs);

  ClusterView& view();
  PeerHealth& health();
  ClusterClient& client();
  Snapshots& snapshots();
  LogClient& log();
  LogMember& member();
  const ReplicaStore& replicas() const;

  // For the balancer. These are current only while member().is_leader().
  const Layout& leader_layout() const;
  void on_leader_layout_change(std::function<void(const LayoutChange&)> listener);
  const Census& census() const;
  const Streams& leader_streams() const;
  // Whether the node holds an intake chunk. Those of draining and silent nodes are moved by itself.
  bool holds_chunks(NodeId node) const;
  // Whether every intake chunk through `epoch` is known to have all its copies.
  bool chunks_whole_through(Epoch epoch) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace chunkwise
