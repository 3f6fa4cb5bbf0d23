#include "storage/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "storage/replica_store.h"
#include "storage/upkeep.h"

namespace chunkwise {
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
    if (held.in_memory()) epoch = std::min(epoch, held.layer.after);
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
    layers_.push_back({std::move(layer), file});  // It may be revived.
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

View Replica::view(const KeyInterval& keys, Epoch snapshot) const {
  check_readable(keys, snapshot);
  View view{label_.table, *label_.schema, keys, snapshot, layers_at(keys, snapshot)};
  if (recent_.has_any_through(snapshot)) {
    view.layers.push_back(plan_own_layer(keys, snapshot, ColumnSet().set())());
  }
  return view;
}

std::function<Layer()> Replica::plan_own_layer(const KeyInterval& keys, Epoch snapshot,
                                               const ColumnSet& columns) const {
  CW_PROBE("storage.layer_for_one_read");
  MergeRules rules{label_.table, *label_.schema, keys, merge_rules(0).options};
  rules.options.columns = columns;
  const std::vector<Change>& all = recent_.batches();
  std::vector batches(all.begin(), std::ranges::upper_bound(all, snapshot, {}, &Change::epoch));
  return [rules = std::move(rules), batches = std::move(batches)] {
    return merge_versions(rules, {}, batches).in_memory();
  };
}

void Replica::check_readable(const KeyInterval& keys, Epoch snapshot) const {
  check_sound();
  if (!label_.keys.contains(keys)) View{label_.table, *label_.schema, label_.keys}.require(keys);
  if (snapshot > complete()) {
    throw Error(ErrorCode::kStale, "range {} is complete here only through epoch {}, not {}",
                label_.range, complete(), snapshot);
  }
  if (snapshot < oldest_snapshot_) {
    throw Error(ErrorCode::kSnapshotExpired, "snapshot {} has expired; the oldest one kept is {}",
                snapshot, oldest_snapshot_);
  }
}

std::vector<Layer> Replica::layers_at(const KeyInterval& keys, Epoch snapshot) const {
  std::vector<Layer> layers;
  layers.reserve(layers_.size());
  for (const HeldLayer& held : layers_) {
    if (held.layer.after < snapshot && held.layer.keys.overlaps(keys)) layers.push_back(held.layer);
  }
  return layers;
}

ReplicaState Replica::export_state() {
  check_sound();
  seal();
  ReplicaState state{label_, complete(), oldest_snapshot_};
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

MergeRules Replica::merge_rules(size_t first) const {
  MergeRules rules{label_.table, *label_.schema, label_.keys, {.compress = false}};
  rules.bottom = first == 0;
  if (store_ != nullptr) {
    rules.options.block_records = store_->settings_.block_records;
    rules.horizon = std::min(store_->retention_, complete());
    const auto expiries = store_->expiries_.find(label_.table);
    if (expiries != store_->expiries_.end()) rules.expiries = expiries->second;
    // A copy gets the newest columns only when it is put to use, and has no value in them.
    std::erase_if(rules.expiries, [&](const Expiry& expiry) {
      return expiry.column >= label_.schema->columns.size();
    });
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
  const Layer output = merge_versions(rules, {}, recent_.batches()).in_memory();
  replace({}, recent_.batches().size(), output, 0, rules.horizon);
  if (store_ != nullptr) store_->upkeep_->notice_writes(*this);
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
    // They hold on to bottom layers that it no longer needs.
    for (const KeptDeltaPtr& delta : deltas_) {
      delta->is_worn |= found.begin() == layers_.begin();
    }
    place = layers_.erase(found.begin(), found.end());
  }
  if (merged.extent.records > 0) layers_.insert(place, std::move(merged));
  oldest_snapshot_ = std::max(oldest_snapshot_, horizon);
  if (batches == 0) return;

  ++seals_;
  recent_.drop_first(batches);
}

}  // namespace chunkwise
