#include "storage/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "storage/replica_store.h"
#include "storage/upkeep.h"

namespace chunkwise {
namespace {

// A copy gets the newest columns only when it is put to use, and has no value in them.
Expiries expiries_for(const Schema& schema, const TableRetention& table) {
  Expiries expiries = table.expiries;
  std::erase_if(expiries, [&](const Expiry& each) { return each.column >= schema.columns.size(); });
  return expiries;
}

}  // namespace
Replica::Replica(ReplicaStore& store, ReplicaLabel label, Epoch complete)
    : store_(&store), label_(std::move(label)), complete_(complete) {}

uint64_t Replica::records() const {
  uint64_t sum = recent_.extent().records;
  for (const HeldLayer& held : layers_) {
    sum += held.extent.records;
  }
  return sum;
}

uint64_t Replica::bytes() const {
  uint64_t sum = recent_.extent().bytes;
  for (const HeldLayer& held : layers_) {
    sum += held.extent.bytes;
  }
  return sum;
}

uint64_t Replica::memory_bytes() const {
  uint64_t sum = recent_.extent().bytes;
  for (const HeldLayer& held : layers_) {
    if (held.in_memory()) sum += held.extent.bytes;
  }
  return sum;
}

Epoch Replica::flushed() const {
  if (damaged_) return flushed_before_damage_;
  Epoch epoch = recent_.empty() ? complete() : recent_.batches().front().epoch.previous();
  for (const HeldLayer& held : layers_) {
    if (held.is_unflushed()) epoch = std::min(epoch, held.layer.after);
  }
  return epoch;
}

void Replica::apply(Epoch after, Epoch through, std::span<const Change> changes) {
  if (retired()) throw Error(ErrorCode::kStale, "range {} is no longer held here", label_.range);
  leave_step();
  if (after > complete_) {
    throw Error(ErrorCode::kStale, "range {} is complete through epoch {} and cannot skip to {}",
                label_.range, complete_, after);
  }
  Epoch previous = complete_;
  bool is_written = false;
  for (const Change& change : changes) {
    if (change.epoch <= complete_) continue;
    CW_CHECK(std::exchange(previous, change.epoch) <= change.epoch && change.epoch <= through);
    if (damaged_) continue;
    if (const auto* segment = std::get_if<SegmentPtr>(&change.content)) {
      if (!change.touches(keys())) continue;
      seal();
      push_layer(bulk_layer(*segment, keys(), change.epoch), store_->files_.id_of(*segment));
      store_->deltas_.feed(*this, change, 0);
      is_written = true;
    } else if (const size_t records = recent_.push(change, keys())) {
      store_->deltas_.feed(*this, change, records);
      is_written = true;
    }
  }
  complete_ = std::max(complete_, through);
  if (is_written) store_->upkeep_->notice_writes(*this);
}

void Replica::keep_step_with(std::shared_ptr<const Epoch> pace) {
  CW_CHECK(*pace == complete() && !retired() && !damaged_);
  pace_ = std::move(pace);
}

void Replica::leave_step() {
  complete_ = complete();
  pace_.reset();
}

void Replica::retire() {
  leave_step();
  store_ = nullptr;
  deltas_.clear();
}

void Replica::push_layer(Layer layer, FileId file) {
  layer.keys = layer.keys.intersect(keys());
  if (layer.keys.empty()) return;
  tidy_below_ = {};
  auto held = capture([&] { return HeldLayer::measure(layer, file); });
  if (!held) {
    mark_damaged(held.error());
    layers_.push_back({layer, file, {}, layer.is_update()});  // It may be revived.
  } else if (held->extent.records > 0) {
    layers_.push_back(held.take());
  }
}

void Replica::set_schema(const Schema& schema) {
  if (schema.version <= label_.schema->version) return;
  const std::vector<Column>& columns = label_.schema->columns;
  CW_CHECK(schema.key == label_.schema->key && schema.columns.size() >= columns.size());
  for (size_t i = 0; i < schema.columns.size(); ++i) {
    CW_CHECK(i < columns.size() ? schema.columns[i] == columns[i] : schema.columns[i].nullable);
  }
  label_.schema = retired() ? schema : store_->share(label_.table, schema);
}

std::vector<BlockSummary> Replica::summarize() const {
  check_sound();
  return View{label_.table, *label_.schema, keys(), complete(), layers_in({0, layers_.size()})}
      .summarize({});
}

std::function<Layer()> Replica::plan_own_layer(const KeyInterval& keys, Epoch snapshot,
                                               const ColumnSet& columns) const {
  const std::vector<Change>& all = recent_.batches();
  std::vector batches(all.begin(), std::ranges::upper_bound(all, snapshot, {}, &Change::epoch));
  if (recent_.has_updates()) {
    std::erase_if(batches, [](const Change& batch) { return batch.updated_columns().has_value(); });
  }
  if (batches.empty()) return nullptr;
  CW_PROBE("storage.layer_for_one_read");
  MergeRules rules{label_.table, *label_.schema, keys, merge_rules(0).options};
  rules.options.columns = columns;
  return [rules = std::move(rules), batches = std::move(batches)] {
    return merge_versions(rules, {}, batches).in_memory();
  };
}

std::function<Layer()> Replica::plan_resolved_layer(const KeyInterval& keys, Epoch snapshot,
                                                    const ColumnSet& columns,
                                                    const TableRetention& table,
                                                    uint64_t most_bytes,
                                                    std::vector<Layer>& layers) const {
  CW_PROBE("storage.updates_resolved_for_one_read");
  MergeRules rules{label_.table, *label_.schema, keys, merge_rules(0).options};
  rules.options.columns = columns;
  rules.expiries = expiries_for(*label_.schema, table);
  std::vector<Layer> inputs;
  layers.clear();
  for (const HeldLayer& held : layers_) {
    if (held.layer.after >= snapshot || !held.layer.keys.overlaps(keys)) continue;
    if (inputs.empty() && !held.is_update) {
      layers.push_back(held.layer);
    } else {
      inputs.emplace_back(held.layer).keys = held.layer.keys.intersect(keys);
    }
  }
  const std::vector<Change>& all = recent_.batches();
  std::vector batches(all.begin(), std::ranges::upper_bound(all, snapshot, {}, &Change::epoch));
  return [rules = std::move(rules), inputs = std::move(inputs), batches = std::move(batches),
          beneath = layers, most_bytes] {
    Merge merge(rules, inputs, batches, beneath);
    const MergedLayer merged{merge.layer(), merge.next_piece(most_bytes)};
    return merge.done() && merged.segment.size() <= most_bytes ? merged.in_memory() : Layer();
  };
}

PendingUpdates Replica::updates_in(const KeyInterval& keys, Epoch snapshot) const {
  PendingUpdates updates;
  const auto add = [&](Epoch first, Epoch last, const ColumnSet& columns, uint64_t records) {
    if (records == 0 || first > snapshot) return;
    updates.first = std::min(updates.first, first);
    updates.last = std::max(updates.last, last);
    updates.columns |= columns;
    updates.records += records;
  };
  for (const HeldLayer& held : layers_) {
    if (!(held.is_update || updates) || !held.layer.keys.overlaps(keys)) continue;
    const Segment& segment = *held.layer.segment;
    const size_t first = segment.find_block(keys.begin.bytes);
    const size_t last = keys.end ? segment.find_block(keys.end->bytes) : segment.blocks().size();
    const uint64_t records =
        std::min(held.extent.records, 1 + (last - first) * segment.most_block_records());
    if (held.is_update) {
      add(held.layer.after.next(), held.layer.through, *segment.updated_columns(), records);
      updates.hide_writes |= held.layer.after < snapshot && segment.has_writes_among_updates();
    } else {
      updates.records_above += records;
    }
  }
  for (const Change& change : recent_.batches()) {
    if (!recent_.has_updates()) break;
    const WriteBatch& batch = *std::get<std::shared_ptr<const WriteBatch>>(change.content);
    if (!batch.is_update()) continue;
    const size_t end = keys.end ? batch.lower_bound(*keys.end) : batch.size();
    add(change.epoch, change.epoch, batch.columns(), end - batch.lower_bound(keys.begin));
  }
  for (const ColumnIndex column : label_.schema->key) {
    updates.columns.reset(column);
  }
  return updates;
}

uint64_t Replica::bytes_of(uint64_t records, const Key& key, const ColumnSet& columns) const {
  const ColumnSet stored = SegmentOptions{.columns = columns}.stored_columns(*label_.schema);
  uint64_t most = recent_.bytes_in(keys(), stored) / (recent_.extent().records + 1);
  for (const HeldLayer& held : layers_) {
    const Segment& segment = *held.layer.segment;
    const Block& block = segment.blocks()[segment.find_block(key.bytes)];
    uint64_t bytes = segment.batches().empty() ? 0 : block.plain_bytes / block.records;
    for (size_t column = 0; column + kHiddenColumns < block.columns.size(); ++column) {
      if (stored[column])
        bytes += sizeof(int64_t) + block.columns[column].text_bytes / block.records;
    }
    most = std::max(most, bytes);
  }
  return records * most;
}

bool Replica::can_merge_with(const Replica& other) const {
  return complete() == other.complete() &&
         std::max(oldest_snapshot_, other.oldest_snapshot_) <= std::min(flushed(), other.flushed());
}

bool Replica::is_purged(const TableRetention& table) const {
  if (sweep_.covers_purge(table)) return true;
  return flushed() >= table.purged && std::ranges::all_of(layers_, [&](const HeldLayer& held) {
           return held.layer.after >= table.purged;
         });
}

void Replica::note_sweep(const MergeRules& rules, size_t above) {
  Epoch swept = rules.horizon;
  for (const HeldLayer& held : std::span(layers_).last(above)) {
    swept = std::min(swept, held.layer.after);
  }
  if (swept >= sweep_.horizon) sweep_ = rules.sweep(swept);
}

void Replica::check_readable(const KeyInterval& keys, Epoch snapshot,
                             const ReplicaStore* store) const {
  check_sound();
  if (!label_.keys.contains(keys)) View{label_.table, *label_.schema, label_.keys}.require(keys);
  if (snapshot > complete()) {
    throw Error(ErrorCode::kStale, "range {} is complete here only through epoch {}, not {}",
                label_.range, complete(), snapshot);
  }
  if (snapshot < oldest_snapshot_ &&
      (store == nullptr || !store->retention_of(label_.table).tags.contains(snapshot))) {
    throw Error(ErrorCode::kSnapshotExpired, "snapshot {} has expired; the oldest one kept is {}",
                snapshot, oldest_snapshot_);
  }
}

std::vector<Layer> Replica::layers_at(const KeyInterval& keys, Epoch snapshot) const {
  std::vector<Layer> layers;
  layers.reserve(layers_.size());
  for (const HeldLayer& held : layers_) {
    if (held.is_update) continue;
    if (held.layer.after < snapshot && held.layer.keys.overlaps(keys)) layers.push_back(held.layer);
  }
  return layers;
}

ReplicaState Replica::export_state() {
  check_sound();
  seal();
  ReplicaState state{label_, complete(), oldest_snapshot_, {}, sweep_};
  for (const HeldLayer& held : layers_) {
    state.layers.push_back(held.layer);
  }
  return state;
}

std::optional<Key> Replica::choose_cut() {
  // Many would hold up the node's thread, and a cut need not be exact.
  constexpr uint64_t kFewBytes = 1 << 20;
  if (recent_.extent().bytes <= kFewBytes) seal();
  auto cut = capture([&] { return chunkwise::choose_cut(*label_.schema, layers_); });
  if (shows_damage(cut)) mark_damaged(cut.error());
  return damaged_ || !cut ? std::nullopt : cut.take();
}

void Replica::check_sound() const {
  if (damaged_) throw Error(ErrorCode::kCorrupt, "this copy of range {} is damaged", label_.range);
}

void Replica::mark_damaged(const Error& cause) {
  if (!damaged_) spdlog::warn("the copy of range {} is lost: {}", label_.range, cause.what());
  flushed_before_damage_ = flushed();
  damaged_ = true;
  deltas_.clear();
  leave_step();
  // They will never be flushed, and would count against the node's memory.
  ++seals_;
  recent_.drop_first(recent_.batches().size());
}

Epoch Replica::horizon() const {
  return std::min(
      std::max(store_->retention_epoch(label_.table), store_->retention_of(label_.table).purged),
      flushed());
}

MergeRules Replica::merge_rules(size_t first) const {
  MergeRules rules{label_.table, *label_.schema, label_.keys, {.compress = false}};
  rules.bottom = first == 0;
  if (store_ != nullptr) {
    rules.options.block_records = store_->settings_.block_records;
    const TableRetention& table = store_->retention_of(label_.table);
    rules.horizon = horizon();
    rules.expiries = expiries_for(*label_.schema, table);
    rules.tags = table.tags;
    rules.unfilled = table.unfilled.intersect(label_.keys);
  }
  return rules;
}

std::vector<Layer> Replica::layers_in(LayerRange range) const {
  std::vector<Layer> layers;
  for (size_t i = range.begin; i < range.end; ++i) {
    layers.push_back(layers_[i].layer);
  }
  return layers;
}

void Replica::seal() {
  if (recent_.empty()) return;
  const MergeRules rules = merge_rules(layers_.size());
  replace(seal_batches(rules, recent_.batches()), rules.horizon);
  if (store_ != nullptr) store_->upkeep_->notice_writes(*this);
}

void Replica::replace(std::span<const SealedBatches> sealed, Epoch horizon) {
  for (const auto& [layer, count] : sealed) {
    replace({}, count, layer, 0, horizon);
  }
}

void Replica::replace(std::span<const Layer> inputs, size_t batches, const Layer& output,
                      FileId file, Epoch horizon) {
  HeldLayer merged = HeldLayer::measure(output, file);
  tidy_below_ = {};
  const auto is_same = [](const HeldLayer& held, const Layer& input) {
    return held.layer.segment == input.segment && held.layer.keys == input.keys &&
           held.layer.through == input.through;
  };
  auto place = layers_.end();
  if (!inputs.empty()) {
    const auto found = std::ranges::search(layers_, inputs, is_same);
    CW_CHECK(!found.empty());
    // They hold on to layers that it no longer needs.
    for (const KeptDeltaPtr& delta : deltas_) {
      delta->is_worn |= found.begin() == layers_.begin() ||
                        std::ranges::count(delta->layers, inputs[0].segment, &Layer::segment) > 0;
    }
    place = layers_.erase(found.begin(), found.end());
  }
  if (merged.extent.records > 0) layers_.insert(place, std::move(merged));
  oldest_snapshot_ = std::max(oldest_snapshot_, horizon);
  DeltaKeeper::note_new_layer(*this);
  if (batches == 0) return;

  ++seals_;
  recent_.drop_first(batches);
}

}  // namespace chunkwise
