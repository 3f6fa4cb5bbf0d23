// The commit log's state machine. It has two parts: the layout, which every node follows, and the
// write state (writers, outcomes, live intake chunks, loads, holds, leases), which only members
// have.
//
// Invariants: the history holds every chunk and layout change after the trim epoch, and every
// write to a parked range since it was parked; neither the trim epoch nor a table's oldest snapshot
// goes back, and that passes no snapshot that a reader of the table has leased. For the node's
// thread only.
#pragma once

#include <deque>
#include <functional>

#include "cluster/feed.h"
#include "cluster/layout_rules.h"
#include "cluster/state/draft_users.h"
#include "cluster/state/key_holds.h"
#include "cluster/state/loads.h"
#include "cluster/state/outcomes.h"
#include "cluster/state/streams.h"
#include "cluster/state/writers.h"
#include "log/state_machine.h"

namespace chunkwise {

// Questions for LogClient::query.
struct AskIncarnation {
  using Answer = Incarnation;
  Address address;
  CW_FIELDS(address)
};

// Which of these chunks and parts of loads are staged or live.
struct AskNeededParts {
  using Answer = std::set<ChunkId>;
  std::set<ChunkId> parts;
  CW_FIELDS(parts)
};

using PartsByHolders = std::map<std::vector<NodeId>, std::vector<ChunkId>>;

// The staged parts of a load; none unless it is open.
struct AskLoadParts {
  struct Answer {
    uint64_t described_bytes = 0;  // What they would add to the feed.
    PartsByHolders parts;
    TableId table;
    KeySet keys;  // Of the ranges that they are for.
    CW_FIELDS(described_bytes, parts, table, keys)
  };
  LoadId load;
  CW_FIELDS(load)
};

struct AskIfAbandoned {
  using Answer = bool;
  LoadId load;
  CW_FIELDS(load)
};

struct AskLoadProgress {
  struct Answer {
    bool closed = false;
    Epoch committed;
    std::vector<uint64_t> pages;  // That are staged.
    CW_FIELDS(closed, committed, pages)
  };
  LoadId load;
  TableId table;
  CW_FIELDS(load, table)
};

// Whether a change has been made. The answer may be a refusal, as for MakeChange.
struct AskOutcome {
  using Answer = CommandResult;
  ChangeAttempt attempt;
  CW_FIELDS(attempt)
};

// The epoch of a batch, if the log remembers that it has committed.
struct AskBatch {
  using Answer = std::optional<Epoch>;
  BatchId id;
  CW_FIELDS(id)
};

// The last epoch in which a table appeared or was given a column.
struct AskNewestSchema {
  using Answer = Epoch;
  template <class Archive>
  void serialize(Archive& /*archive*/) {}
};

// For each table, an epoch after which its records have not changed.
struct AskLastChanges {
  using Answer = std::map<TableId, Epoch>;
  bool removals_only = false;  // Then one after which none of them has gone.
  CW_FIELDS(removals_only)
};

struct AskStreams {
  using Answer = std::map<StreamId, StreamInfo>;
  template <class Archive>
  void serialize(Archive& /*archive*/) {}
};

struct AskStreamsAndEnds {
  using Answer = Streams;
  template <class Archive>
  void serialize(Archive& /*archive*/) {}
};

// A stream's `keyed_otherwise`, which the answers above lack. From protocol 7.
struct AskOtherKeys {
  using Answer = std::set<int32_t>;
  StreamId stream;

  CW_FIELDS(stream)
};

// See Streams::last_secret.
struct AskLastSecret {
  using Answer = Epoch;
  template <class Archive>
  void serialize(Archive& /*archive*/) {}
};

// The tables whose purges wait for an open load or a draft. Those through the epoch do not.
struct AskUnpurgedLoads {
  using Answer = std::map<TableId, Epoch>;
  template <class Archive>
  void serialize(Archive& /*archive*/) {}
};

// The log's chunks that may have records for these keys. Throws kStale if a range has changed.
struct AskWritesToLosses {
  struct Answer {
    Epoch epoch;
    std::map<RangeId, Epoch> whole_after;  // It has all of each range's from there on.
    std::vector<CommittedChunk> chunks;
    CW_FIELDS(epoch, whole_after, chunks)
  };
  TableId table;
  std::vector<GiveUpRanges::Loss> losses;
  CW_FIELDS(table, losses)
};

using Question =
    std::variant<AskWritesToLosses, AskNewestSchema, AskOutcome, AskIncarnation, AskNeededParts,
                 AskLoadParts, AskBatch, AskIfAbandoned, AskLoadProgress, AskLastChanges,
                 AskStreams, AskUnpurgedLoads, AskLastSecret, AskStreamsAndEnds, AskOtherKeys>;

class ClusterState final : public StateMachine {
 public:
  std::vector<Bytes> apply(Stamp stamp, std::span<const Bytes> commands) override;
  void vet(Bytes& command) const override;
  Bytes query(std::string_view question) const override;
  Bytes save() const override { return freeze()(); }
  std::function<Bytes()> freeze() const override;
  void restore(Stamp stamp, std::string_view saved) override;

  const Layout& layout() const { return layout_; }
  const Horizon& horizon() const { return writes_.horizon; }
  const std::deque<CommittedChunk>& chunks() const { return writes_.chunks; }
  const std::deque<LayoutChange>& changes() const { return writes_.changes; }
  // The present ranges that were made or moved after this epoch and after the trim epoch. Some may
  // come twice.
  std::vector<const Range*> ranges_changed_after(Epoch epoch) const;
  // It is called after each change to the layout, until it is replaced.
  void on_change(std::function<void(const LayoutChange&)> listener) {
    listener_ = std::move(listener);
  }
  // It gets the expiry of each chunk whose keys have come into the log though its records were not
  // taken; and at once the least so far.
  void on_stray_chunk(std::function<void(Epoch)> listener);
  const Loads& loads() const { return writes_.loads; }
  const Streams& streams() const { return streams_; }
  bool holds_chunks(NodeId node) const;
  // Some keys that were given up cannot be read until there is one.
  bool awaits_next_epoch() const { return !writes_.kept.empty(); }
  // Whether the trim epoch has yet to pass a purge.
  bool is_purging() const;
  // The tables of which it may have records that a purge is to remove.
  AskUnpurgedLoads::Answer purges_held_up_by(const Load& load) const;
  // For a draft's table: the one that has got its name, and has been purged since. Or null.
  const TableInfo* purged_namesake(const TableInfo& table) const;
  // Whether AdvanceRetention with this floor would free anything.
  bool could_expire(Epoch floor) const;

  // Throws kStale if `after` has been trimmed.
  Feed read_feed(const ReadFeed& request) const;

 private:
  struct Lease {
    Epoch snapshot;
    Epoch renewed;
    uint64_t sequence = 0;
    std::set<Epoch> tagged;
    Readers readers;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(snapshot, renewed);
      if (archive.format() > 1) archive(sequence);
      if (archive.format() > 3) archive(tagged, readers);
    }
  };

  struct WriteState {
    Horizon horizon;
    Epoch last_write;
    IdCounters ids;
    std::set<TableId> dropped_tables;
    std::deque<CommittedChunk> chunks;
    std::deque<LayoutChange> changes;
    Writers writers;
    Loads loads;
    std::map<Incarnation, Lease> leases;
    std::map<ChunkId, Epoch> disowned;  // Each until its expiry.
    ChangeOutcomes outcomes;
    std::map<TableId, Epoch> last_writes;
    std::vector<CommittedChunk> kept;  // By this epoch's GiveUpRanges, for the next.

    template <class Archive>
    void serialize(Archive& archive) {
      archive(horizon, last_write, ids, dropped_tables, chunks, changes, writers, loads, leases,
              disowned);
      if (archive.format() > 1) archive(outcomes, last_writes);
      if (archive.format() > 4) archive(kept);
    }
  };

  template <class LayoutCommand>
  void run(const LayoutCommand& command, CommandResult& result);
  void run(const CreateTable& create, CommandResult& result);
  void run(const ChangeUsers& command, CommandResult& result);
  void run(const EditUser& edit, CommandResult& result);
  void run(const UserOrder& order, CommandResult& result);
  void run(const StageUsers& stage, CommandResult& result);
  void run(const PublishDraft& publish, CommandResult& result);
  void run(const RemoveNode& remove, CommandResult& result);
  void run(const AddColumn& add, CommandResult& result);
  void run(const ExpireRecords& expire, CommandResult& result);
  void run(const PurgeTable& purge, CommandResult& result);
  void run(const GiveUpRanges& give_up, CommandResult& result);
  void run(const DisownChunks& disown, CommandResult& result);
  void run(const CommitChunk& commit, CommandResult& result, bool is_patient = false);
  void run(const AddStream& add, CommandResult& result);
  void run(const RemoveStream& remove, CommandResult& result);
  void run(const StreamEnd& end, CommandResult& result);
  void run(const AdvanceStream& advance, CommandResult& result);
  void run(const StagePage& stage, CommandResult& result, std::optional<uint64_t> node_memory = {});
  void run(const CommitLoad& commit, CommandResult& result);
  void run(const CommitNextLoad& next, CommandResult& result);
  void run(const FinishLoad& finish, CommandResult& result);
  void run(const HoldKeys& hold, CommandResult& result);
  void run(const FinishCheckedLoad& finish, CommandResult& result);
  void run(const UnlessHeld& patient, CommandResult& result);
  void run(const MakeChange& make, CommandResult& result);
  void run(const WithinRoom& bounded, CommandResult& result);
  void run(const EndAttempt& end, CommandResult& result);
  void run(const AbandonLoad& abandon, CommandResult& result);
  void run(const RehomeChunks& rehome, CommandResult& result);
  void run(const ChangeRanges& all, CommandResult& result);
  void run(const Trim& trim, CommandResult& result);
  void run(const RenewLease& renew, CommandResult& result);
  void run(const AdvanceRetention& advance, CommandResult& result);

  Epoch epoch() const { return writes_.horizon.epoch; }
  LayoutRules rules() {
    return {layout_, writes_.ids, epoch(), horizon().trim, horizon().retention, shares_by_user_};
  }
  // What AdvanceRetention with this floor leads to: the retention epoch, and the changed tables.
  std::pair<Epoch, LeasedTables> plan_retention(Epoch floor) const;
  Epoch oldest_snapshot(TableId table) const {
    return layout_.oldest_snapshot(table, horizon().retention);
  }
  void require_unexpired(TableId table, Epoch snapshot) const;
  LayoutChange publication(const PublishDraft& publish);
  // Puts back the tags that the change removes, as SnapshotTag::removed says.
  void keep_tags_for_readers(LayoutChange& change) const;
  // Those that were removed by `floor` and that no lease names, by when they were removed.
  std::vector<std::string> unused_tags(Epoch floor) const;
  void change_layout(LayoutChange change);
  void note_secrets(const Command& command);
  // Throws if this build cannot read it.
  void check(std::string_view command) const;
  // The same, and whether it has taken out the keys of records that cannot be taken.
  bool strip_if_stray(Bytes& command) const;
  bool is_stray(const CommitChunk& commit) const;
  bool is_stray(const StagePage& stage) const;
  // Whether it has widened the bounds of a repeated batch's table, as that has been purged.
  bool blur_repeats(CommitChunk& commit) const;
  bool is_repeat(const BatchInfo& batch) const;
  void note_stray(const ChunkInfo& chunk);
  bool is_too_late(const ChunkInfo& chunk) const;
  BatchOutcome commit_batch(const BatchInfo& batch, const CommitChunk& commit, bool is_patient,
                            bool& is_new);
  void require_nothing_missed(const GiveUpRanges& give_up) const;
  bool meets_emptying(const CommitChunk& commit) const;
  void commit_kept();
  void note_clearing(Clearing clearing);
  bool is_parked(const TableKeys& keys, Epoch after) const;
  void check_trim(const Trim& trim) const;
  Epoch safe_trim_epoch(const Trim& trim) const;
  void park(const Trim& trim);
  void keep_only_for_parked(std::vector<CommittedChunk>& chunks) const;
  void finish_load(const FinishLoad& finish, CommandResult& result);
  void check_fence(const TableInfo& table, const LoadFence& fence) const;
  void note_write(TableId table, bool is_load, bool may_delete = true);
  CommandResult answer(const AskOutcome& ask) const;
  std::optional<Epoch> answer(const AskBatch& ask) const;
  Epoch answer(const AskNewestSchema& ask) const;
  AskLastChanges::Answer answer(const AskLastChanges& ask) const;
  AskStreams::Answer answer(const AskStreams& /*ask*/) const { return streams_.all(); }
  const Streams& answer(const AskStreamsAndEnds& /*ask*/) const { return streams_; }
  AskOtherKeys::Answer answer(const AskOtherKeys& ask) const {
    const auto found = streams_.all().find(ask.stream);
    return found == streams_.all().end() ? AskOtherKeys::Answer() : found->second.keyed_otherwise;
  }
  Epoch answer(const AskLastSecret& /*ask*/) const { return streams_.last_secret(); }
  AskUnpurgedLoads::Answer answer(const AskUnpurgedLoads& ask) const;
  Incarnation answer(const AskIncarnation& ask) const;
  std::set<ChunkId> answer(const AskNeededParts& ask) const;
  AskLoadParts::Answer answer(const AskLoadParts& ask) const;
  AskLoadProgress::Answer answer(const AskLoadProgress& ask) const;
  bool answer(const AskIfAbandoned& ask) const;
  AskWritesToLosses::Answer answer(const AskWritesToLosses& ask) const;

  Layout layout_;
  WriteState writes_;
  KeyHolds holds_;
  Streams streams_;
  DraftUsers draft_users_;
  // Of the tables whose last write had no deletes: the last one that may have had some.
  std::map<TableId, Epoch> last_deletes_;
  // From when a node of 0.5 has joined. Commands before that keep the outcomes that they had.
  bool shares_by_user_ = false;
  std::function<void(const LayoutChange&)> listener_;
  std::function<void(Epoch)> stray_listener_;
  Epoch least_stray_expiry_ = kLastEpoch;  // In this member's own entries, so it is not saved.
};

Error snapshot_expired_error(Epoch snapshot, Epoch retention);
Error purged_error(const TableInfo& table, Epoch snapshot);

}  // namespace chunkwise
