// The store's old versions: which may go, whether they have gone, and what tags keep.
#include <ranges>

#include "storage/folders.h"
#include "storage/replica_export.h"
#include "storage/replica_store.h"
#include "storage/stripe_walker.h"
#include "storage/upkeep.h"

namespace chunkwise {
namespace {

// Calls `visit` with the epoch and the stored bytes of the view's live records, some at a time.
// Those through `oldest` may be given that epoch.
void for_each_live(const View& view, Epoch oldest, const auto& visit) {
  for (StripeWalker walker(view, KeySet(view.keys), {}); walker.next();) {
    std::vector<double> record_bytes;
    for (const StackedBlock& stacked : walker.stack()) {
      double& bytes = record_bytes.emplace_back();
      for (const ColumnBlock& column : stacked.index->block().columns) {
        bytes += static_cast<double>(column.size) / stacked.index->size();
      }
    }
    for (const Run& run : walker.runs()) {
      BlockIndex& index = *walker.stack()[run.depth].index;
      const Layer& layer = view.layers[walker.stack()[run.depth].layer];
      if (layer.bulk || index.block().newest <= oldest) {
        visit(layer.bulk ? layer.through : oldest, record_bytes[run.depth] * run.size());
        continue;
      }
      for (uint32_t row = run.begin; row < run.end; ++row) {
        visit(index.epoch(row), record_bytes[run.depth]);
      }
    }
  }
}

// A tag costs what is live at it, less what of that still is.
void add_costs(std::map<Epoch, uint64_t>& costs, View view, const TaggedEpochs& tags) {
  std::map<Epoch, double> still_live;  // By the first tag that sees it.
  for (const Epoch tag : tags) {
    if (tag < view.snapshot) still_live[tag];
  }
  if (still_live.empty()) return;
  const Expiries expiries = std::exchange(view.expiries, expiries_at(view.expiries, view.snapshot));
  for_each_live(view, still_live.begin()->first, [&](Epoch epoch, double bytes) {
    if (const auto tag = still_live.lower_bound(epoch); tag != still_live.end())
      tag->second += bytes;
  });
  for (double shared = 0; const auto& [tag, bytes] : still_live) {
    shared += bytes;
    view.snapshot = tag;
    view.expiries = expiries_at(expiries, tag);
    double live = 0;
    for_each_live(view, Epoch{UINT64_MAX}, [&](Epoch /*epoch*/, double more) { live += more; });
    costs[tag] += static_cast<uint64_t>(std::max(live - shared, 0.0));
  }
}

}  // namespace

void ReplicaStore::set_retention(Epoch epoch) {
  if (epoch <= retention_) return;
  retention_ = epoch;
  upkeep_->notice_files();
}

void ReplicaStore::set_tables(std::map<TableId, TableRetention> tables) {
  std::swap(tables, tables_);
  std::set<TableId> freer;  // More of their versions may go.
  oldest_leased_ = kNotLeased;
  for (const auto& [id, table] : tables_) {
    oldest_leased_ = std::min(oldest_leased_, table.leased);
    if (table.purged > tables[id].purged) freer.insert(id);
    if (table.purged) purge_due_.notify();
  }
  for (const auto& [id, before] : tables) {
    if (!std::ranges::includes(retention_of(id).tags, before.tags)) freer.insert(id);
    if (retention_of(id).leased > before.leased) freer.insert(id);
    // A purge outlives its table.
    if (before.purged) tables_.try_emplace(id, TableRetention{.purged = before.purged});
  }
  // They may have been away during a purge.
  for (const auto& [table, after] : std::exchange(unnamed_, {})) {
    if (after < retention_of(table).purged) undo_purge(after);
  }
  if (freer.empty()) return;
  for (const ReplicaPtr& replica : replicas_) {
    if (freer.contains(replica->label_.table)) replica->tidy_below_ = replica->weighed_expiry_ = {};
  }
  upkeep_->notice_files();
}

const TableRetention& ReplicaStore::retention_of(TableId table) const {
  static const TableRetention plain;
  const auto found = tables_.find(table);
  return found == tables_.end() ? plain : found->second;
}

std::shared_ptr<void> ReplicaStore::note_writing(TableId table, Epoch horizon) {
  return {nullptr,
          [this, noted = writing_.emplace(table, horizon)](void*) { writing_.erase(noted); }};
}

uint64_t ReplicaStore::count_arrivals() const {
  return env_.disk().arrivals(kSegmentsFolder) + env_.disk().arrivals(kIntakeFolder);
}

void ReplicaStore::begin_purge() {
  const uint64_t count = count_arrivals();
  if (std::exchange(arrivals_, count).value_or(count) != count) undo_purge();
}

Epoch ReplicaStore::last_purge(TableId table) const {
  if (may_have_old_files()) return {};
  return std::max(last_purge_, put_off_.contains(table) ? put_off_.at(table) : partial_purge_);
}

Task<std::shared_ptr<ReplicaExport>> ReplicaStore::export_replica(ReplicaPtr replica, Epoch known) {
  // A flush that hangs keeps the merges' memory.
  constexpr Duration kPatienceForRoom = 500ms;
  co_await tables_epoch_.reach(known);
  const auto keeps_erased = [&] {
    const TableRetention& table = retention_of(replica->label_.table);
    return !replica->is_purged(table) && replica->complete() >= table.purged;
  };
  std::optional<Semaphore::Permit> room;
  if (keeps_erased()) {
    room = co_await within(kPatienceForRoom, upkeep_->room_to_export(*replica));
    // Whether an update applies depends on the expiries before it.
    while (tables_epoch_.get() < replica->updates_in(replica->keys(), replica->complete()).last) {
      co_await tables_epoch_.reach(tables_epoch_.get().next());
    }
  }
  const auto copy = std::make_shared<ReplicaExport>(env_, replica->export_state());
  if (!keeps_erased() || copy->state().layers.empty()) co_return copy;
  const TableRetention& table = retention_of(replica->label_.table);
  if (replica->retired() ||
      replica->updates_in(replica->keys(), replica->complete()).first < table.expiries_since) {
    throw Error(ErrorCode::kStale, "the copy of range {} is outdated", replica->label_.range);
  }
  // The peer has all of it in a file, so the horizon may pass what is flushed here.
  MergeRules rules = replica->merge_rules(0);
  rules.horizon = std::max(rules.horizon, table.purged);
  rules.spans_keys = rules.options.compress = true;
  Result<> begun = co_await attempt(
      copy->merge(std::move(rules), std::move(room).value_or(Semaphore::Permit())));
  if (!begun && begun.error().code() == ErrorCode::kCorrupt) replica->mark_damaged(begun.error());
  begun.take();
  co_return copy;
}

void ReplicaStore::undo_purge(Epoch epoch) {
  last_purge_ = std::min(last_purge_, epoch);
  partial_purge_ = std::min(partial_purge_, epoch);
  for (auto& [table, purge] : put_off_) {
    purge = std::min(purge, epoch);
  }
  purge_due_.notify();
}

Task<bool> ReplicaStore::finish_purge(Epoch epoch, std::map<TableId, Epoch> put_off,
                                      std::function<bool(FileId)> is_in_log) {
  const SegmentFiles::Listing on_disk = co_await files_.list();
  upkeep_->notice_files();
  if (tables_epoch_.get() < epoch || !found_parts_.empty() || has_earlier_manifests() ||
      on_disk.has_unfinished)
    co_return false;
  // Files that fall short of a table's last purge may still do for its earlier ones.
  std::map<TableId, Epoch> behind;
  const auto note_behind = [&](TableId table, Epoch clean) {
    Epoch& least = behind.try_emplace(table, epoch).first->second;
    least = std::min(least, clean);
  };
  const auto note_file = [&](TableId table, Epoch after, const VersionSweep& sweep = {}) {
    const TableRetention& retention = retention_of(table);
    const Epoch clean = std::max(after, sweep.clean_through(retention));
    if (clean < retention.purged) note_behind(table, clean);
  };
  for (const auto& [table, through] : put_off) {
    note_behind(table, through);
  }
  for (const auto& [table, horizon] : writing_) {
    note_file(table, horizon);
  }
  std::set<FileId> layers;
  for (const ReplicaPtr& replica : replicas_) {
    const TableId table = replica->label_.table;
    note_file(table, replica->flushed(), replica->sweep_);  // The next that it writes.
    for (const HeldLayer& held : replica->layers_) {
      layers.insert(held.file);
      note_file(table, held.layer.after, replica->sweep_);
    }
    const bool can_wait = put_off.contains(table) && put_off.at(table) <= last_purge(table);
    if (can_wait || !retention_of(table).purged) continue;
    // Jobs would go on reading these, and so keep the files that they were made over.
    std::erase_if(replica->deltas_, [](const KeptDeltaPtr& delta) { return delta->is_worn; });
  }
  // The manifest has their bounds even if their files are gone, and says whose a damaged file is.
  for (const SavedReplica& remnant : remnants_.replicas()) {
    for (const HeldLayer& held : remnant.layers) {
      layers.insert(held.file);
      note_file(remnant.label.table, held.layer.after, remnant.sweep);
    }
  }
  for (const FileId id : on_disk.ids) {
    if (layers.contains(id) || staged_.contains(id)) continue;
    // It stays as long as its load, and holds no more than a sound copy would.
    if (doubted_.contains(id) && is_in_log(id)) continue;
    if (const SegmentPtr segment = files_.find(id)) {
      note_file(segment->label().table, segment->label().after);
    } else if (!files_.is_being_written(id)) {
      co_return false;  // It cannot be read, or is about to be removed.
    }
  }
  if (behind.empty()) last_purge_ = epoch;
  for (auto& [table, purge] : behind) {
    purge = std::max(purge, last_purge(table));
  }
  partial_purge_ = epoch;
  put_off_ = std::move(behind);
  co_return true;
}

Task<std::map<Epoch, uint64_t>> ReplicaStore::measure_tags() const {
  std::vector<std::pair<View, TaggedEpochs>> tagged;
  for (const ReplicaPtr& replica : replicas_) {
    const ReplicaLabel& label = replica->label_;
    const TableRetention& table = retention_of(label.table);
    if (table.tags.empty() || replica->damaged_ || replica->layers_.empty()) continue;
    const Epoch newest = replica->complete();
    tagged.emplace_back(View{label.table, *label.schema, label.keys, newest,
                             replica->layers_at(label.keys, newest), table.expiries},
                        table.tags);
  }
  return env_.offload([tagged = std::move(tagged)] {
    std::map<Epoch, uint64_t> costs;
    for (const auto& [view, tags] : tagged) {
      add_costs(costs, view, tags);
    }
    return costs;
  });
}

}  // namespace chunkwise
