#include "storage/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/replica_store.h"
#include "storage/upkeep.h"

namespace chunkwise {
namespace {

// Layers above this size are merged by Upkeep, off the node's thread.
constexpr uint64_t kMaxAbsorbedBytes = 256 << 10;

Extent extent_of(const Change& change, const KeyInterval& keys) {
  const WriteBatch& batch = *std::get<std::shared_ptr<const WriteBatch>>(change.content);
  const size_t end = keys.end ? batch.lower_bound(*keys.end) : batch.size();
  const size_t records = end - batch.lower_bound(keys.begin);
  return {records, batch.byte_size() * records / batch.size()};
}

}  // namespace

Replica::Replica(ReplicaStore& store, ReplicaLabel label, Epoch complete)
    : store_(&store), label_(std::move(label)), complete_(complete) {}

uint64_t Replica::records() const {
  uint64_t sum = pending_extent_.records;
  for (const HeldLayer& held : layers_) {
    sum += held.extent.records;
  }
  return sum;
}

uint64_t Replica::bytes() const {
  uint64_t sum = pending_extent_.bytes;
  for (const HeldLayer& held : layers_) {
    sum += held.extent.bytes;
  }
  return sum;
}

uint64_t Replica::memory_bytes() const {
  uint64_t sum = pending_extent_.bytes;
  for (const HeldLayer& held : layers_) {
    if (held.in_memory()) sum += held.extent.bytes;
  }
  return sum;
}

Epoch Replica::flushed() const {
  Epoch epoch = pending_.empty() ? complete_ : pending_.front().epoch.previous();
  for (const HeldLayer& held : layers_) {
    if (held.in_memory()) epoch = std::min(epoch, held.layer.after);
  }
  return epoch;
}

void Replica::apply(Epoch after, Epoch through, std::span<const Change> changes) {
  if (retired()) throw Error(ErrorCode::kStale, "range {} is no longer held here", label_.range);
  if (after > complete_) {
    throw Error(ErrorCode::kStale, "range {} is complete through epoch {} and cannot skip to {}",
                label_.range, complete_, after);
  }
  Epoch previous = complete_;
  for (const Change& change : changes) {
    if (change.epoch <= complete_) continue;
    CW_CHECK(std::exchange(previous, change.epoch) <= change.epoch && change.epoch <= through);
    if (damaged_ || !change.touches(keys())) continue;
    if (const auto* segment = std::get_if<SegmentPtr>(&change.content)) {
      seal();
      push_layer(bulk_layer(*segment, keys(), change.epoch), store_->files_.id_of(*segment));
    } else {
      push_batch(change);
    }
  }
  complete_ = std::max(complete_, through);
  if (!changes.empty()) store_->upkeep_->notice_writes(*this);
}

void Replica::push_batch(const Change& change) {
  if (!change.touches(keys())) return;
  pending_.push_back(change);
  pending_extent_ += extent_of(change, keys());
}

void Replica::push_layer(Layer layer, FileId file) {
  layer.keys = layer.keys.intersect(keys());
  if (layer.keys.empty()) return;
  auto held = capture([&] { return HeldLayer::measure(std::move(layer), file); });
  if (!held) return mark_damaged(held.error());
  if (held->extent.records > 0) layers_.push_back(held.take());
}

void Replica::set_schema(const Schema& schema) {
  if (schema.version <= label_.schema.version) return;
  const std::vector<Column>& columns = label_.schema.columns;
  CW_CHECK(schema.key == label_.schema.key && schema.columns.size() >= columns.size());
  for (size_t i = 0; i < schema.columns.size(); ++i) {
    CW_CHECK(i < columns.size() ? schema.columns[i] == columns[i] : schema.columns[i].nullable);
  }
  label_.schema = schema;
}

View Replica::view(const KeyInterval& keys, Epoch snapshot) {
  check_sound();
  View view{label_.table, label_.schema, label_.keys, snapshot};
  view.require(keys);
  view.keys = keys;
  if (snapshot > complete_) {
    throw Error(ErrorCode::kStale, "range {} is complete here only through epoch {}, not {}",
                label_.range, complete_, snapshot);
  }
  if (!pending_.empty() && pending_.front().epoch <= snapshot) seal();
  if (snapshot < oldest_snapshot_) {
    throw Error(ErrorCode::kSnapshotExpired, "snapshot {} has expired; the oldest one kept is {}",
                snapshot, oldest_snapshot_);
  }
  view.layers.reserve(layers_.size());
  for (const HeldLayer& held : layers_) {
    if (held.layer.after < snapshot && held.layer.keys.overlaps(keys)) {
      view.layers.push_back(held.layer);
    }
  }
  return view;
}

ReplicaState Replica::export_state() {
  check_sound();
  seal();
  ReplicaState state{label_, complete_, oldest_snapshot_};
  for (const HeldLayer& held : layers_) {
    state.layers.push_back(held.layer);
  }
  return state;
}

std::optional<Key> Replica::choose_cut() {
  seal();
  auto cut = capture([&] { return chunkwise::choose_cut(label_.schema, layers_); });
  if (!cut) mark_damaged(cut.error());
  return damaged_ ? std::nullopt : cut.take();
}

void Replica::check_sound() const {
  if (damaged_) throw Error(ErrorCode::kCorrupt, "this copy of range {} is damaged", label_.range);
}

void Replica::mark_damaged(const Error& cause) {
  if (!damaged_) spdlog::warn("the copy of range {} is lost: {}", label_.range, cause.what());
  damaged_ = true;
}

MergeRules Replica::merge_rules(size_t first) const {
  MergeRules rules{label_.table, label_.schema, label_.keys, {.compress = false}};
  rules.bottom = first == 0;
  if (store_ != nullptr) {
    rules.options.block_records = store_->settings_.block_records;
    rules.horizon = std::min(store_->retention_, complete_);
    const auto expiries = store_->expiries_.find(label_.table);
    if (expiries != store_->expiries_.end()) rules.expiries = expiries->second;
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
  if (pending_.empty()) return;
  const auto is_fixed = [&](const HeldLayer& held) {
    return !held.in_memory() || held.extent.bytes > kMaxAbsorbedBytes ||
           held.layer.segment == frozen_.lock();
  };
  const std::span small(std::find_if(layers_.rbegin(), layers_.rend(), is_fixed).base(),
                        layers_.end());
  const size_t first = layers_.size() - layers_to_absorb(small, pending_extent_.records);
  const std::vector<Layer> inputs = layers_in({first, layers_.size()});
  const MergeRules rules = merge_rules(first);
  const Layer output = merge_versions(rules, inputs, pending_).in_memory();
  replace(inputs, pending_.size(), output, 0, rules.horizon);
  if (store_ != nullptr) store_->upkeep_->notice_writes(*this);
}

void Replica::replace(std::span<const Layer> inputs, size_t batches, const Layer& output,
                      FileId file, Epoch horizon) {
  HeldLayer merged = HeldLayer::measure(output, file);
  const auto is_same = [](const HeldLayer& held, const Layer& input) {
    return held.layer.segment == input.segment && held.layer.keys == input.keys &&
           held.layer.through == input.through;
  };
  auto place = layers_.end();
  if (!inputs.empty()) {
    const auto found = std::ranges::search(layers_, inputs, is_same);
    CW_CHECK(!found.empty());
    place = layers_.erase(found.begin(), found.end());
  }
  if (merged.extent.records > 0) layers_.insert(place, std::move(merged));
  oldest_snapshot_ = std::max(oldest_snapshot_, horizon);
  if (batches == 0) return;

  ++seals_;
  const std::vector<Change> before = std::exchange(pending_, {});
  pending_extent_ = {};
  for (const Change& change : std::span(before).subspan(batches)) {
    push_batch(change);
  }
}

}  // namespace chunkwise
