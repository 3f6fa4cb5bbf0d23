#include "storage/upkeep.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr Duration kPauseAfterFailure = 1s;
constexpr double kEarliestShare = 0.6;  // Of compaction_percent.

// The lowest neighbouring layers that are in memory and hold a write at or below `epoch`.
LayerRange unflushed_layers(std::span<const HeldLayer> layers, Epoch epoch) {
  const auto is_due = [&](const HeldLayer& held) {
    return held.in_memory() && held.layer.after < epoch;
  };
  const auto begin = std::ranges::find_if(layers, is_due);
  const auto end = std::find_if_not(begin, layers.end(), is_due);
  return {static_cast<size_t>(begin - layers.begin()), static_cast<size_t>(end - layers.begin())};
}

uint64_t stored_bytes(std::span<const Layer> layers) {
  uint64_t bytes = 0;
  for (const Layer& layer : layers) {
    for (const BlockSummary& block : View{.keys = layer.keys, .layers = {layer}}.summarize(
             layer.segment->label().schema.all_columns())) {
      bytes += block.bytes;
    }
  }
  return bytes;
}

}  // namespace

void Upkeep::start() {
  tasks_.spawn(repeat(memory_wanted_, &Upkeep::tend_memory));
  for (uint32_t i = 0; i < std::max(store_.settings_.compaction_threads, 1U); ++i) {
    tasks_.spawn(repeat(compaction_wanted_, &Upkeep::tend_files));
  }
  notice_files();
}

void Upkeep::notice_writes(Replica& replica) {
  if (replica.memory_bytes() > 0) memory_wanted_.notify();
  if (!replica.layers_.empty() && replica.layers_.back().layer.bulk) notice_files();
}

Task<> Upkeep::repeat(Signal& wanted, Task<> (Upkeep::*pass)()) {
  while (true) {
    co_await wanted.wait();
    const Result<> result = co_await attempt((this->*pass)());
    if (result) continue;
    CW_PROBE("storage.upkeep_failed");
    spdlog::warn("writing segments failed, and will be tried again: {}", result.error().what());
    co_await store_.env_.sleep(kPauseAfterFailure);
    wanted.notify();
  }
}

Task<> Upkeep::tend_memory() {
  if (store_.memory_bytes() >= store_.settings_.memory_bytes) co_await store_.sync();
  std::vector<Task<>> work;
  for (const ReplicaPtr& replica : store_.replicas_) {
    if (replica->memory_bytes() >= store_.settings_.flush_bytes) work.push_back(flush(replica));
  }
  const uint64_t flushed_before = flushed_bytes_;
  co_await when_all(std::move(work));
  if (flushed_bytes_ != flushed_before) co_await store_.save();
}

Task<> Upkeep::tend_files() {
  std::vector<ReplicaPtr> replicas = store_.replicas_;
  store_.env_.random().shuffle(replicas);  // The budget may not reach them all.
  constexpr size_t kReplicasInOneTurn = 512;
  for (size_t seen = 0; const ReplicaPtr& replica : replicas) {
    if (++seen % kReplicasInOneTurn == 0) co_await store_.env_.yield();
    if (!is_active(*replica) || replica->compacting_) continue;
    const std::optional<LayerRange> range = plan(*replica);
    if (!range) continue;
    notice_files();  // Another thread may take the next replica, and this one may need more.
    replica->compacting_ = true;
    const absl::Cleanup done = [&] { replica->compacting_ = false; };
    const uint64_t bytes = co_await write_file(*replica, *range);
    compacted_bytes_ += bytes;
    CW_PROBE("storage.compacted");
    notice_files();
    unsaved_bytes_ += bytes;
    // The inputs' files stay until a save.
    if (unsaved_bytes_ >= store_.settings_.flush_bytes) {
      unsaved_bytes_ = 0;
      co_await store_.save();
    }
  }
}

Haste Upkeep::haste_of(bool is_compaction) const {
  if (is_compaction) {
    return std::ranges::any_of(store_.replicas_, is_far_behind) ? Haste::kJob : Haste::kUpkeep;
  }
  // Deliveries will soon wait for it.
  return store_.memory_bytes() >= store_.settings_.memory_bytes ? Haste::kWrite : Haste::kJob;
}

// Compactions then take their share of the core from jobs.
bool Upkeep::is_far_behind(const ReplicaPtr& replica) {
  constexpr size_t kManyLayers = 12;
  const std::span<const HeldLayer> layers = replica->layers_;
  return replica->lacks_delta_ || layers.size() > count_bottom_layers(layers) + kManyLayers;
}

// Fewer layers make faster scans, but under heavy writes they would cost more than all else.
std::optional<LayerRange> Upkeep::plan(Replica& replica) {
  const StorageSettings& settings = store_.settings_;
  const Time now = store_.env_.now();
  const Epoch horizon = std::min(store_.retention_, replica.complete_);
  // Ranges grow alike, so with one threshold all would be rewritten at the same time.
  if (replica.rewrite_share_ == 0) {
    replica.rewrite_share_ = std::lerp(kEarliestShare, 1, store_.env_.random().fraction());
  }
  const double share = replica.lacks_delta_ ? kEarliestShare / 2 : replica.rewrite_share_;
  auto range = plan_compaction(replica.layers_, settings.compaction_percent * share, horizon);
  if (range && now < store_.budget().paid_at()) {
    CW_PROBE("storage.compaction_deferred");
    range = plan_least_compaction(replica.layers_, horizon);
    if (!std::exchange(deferred_, true)) tasks_.spawn(look_again());
  }
  if (!range) range = plan_expiry(replica);
  if (!range) return std::nullopt;
  for (size_t index = range->begin; index < range->end; ++index) {
    store_.budget().charge(replica.layers_[index].extent.bytes);
  }
  return range;
}

Task<> Upkeep::look_again() {
  co_await store_.env_.sleep_until(store_.budget().paid_at());
  deferred_ = false;
  notice_files();
}

std::optional<LayerRange> Upkeep::plan_expiry(Replica& replica) {
  if (!replica.store_->expiries_.contains(replica.label_.table)) return std::nullopt;
  const MergeRules rules = replica.merge_rules(0);
  const Expiries settled = expiries_at(rules.expiries, rules.horizon);
  if (settled.empty() || settled.back().epoch == replica.weighed_expiry_) return std::nullopt;
  const std::span files(replica.layers_.begin(),
                        std::ranges::find_if(replica.layers_, &HeldLayer::in_memory));
  auto worthwhile = capture([&] { return has_much_expired(files, settled); });
  if (!worthwhile) replica.mark_damaged(worthwhile.error());
  if (worthwhile.ok() && *worthwhile) return LayerRange{0, files.size()};
  replica.weighed_expiry_ = settled.back().epoch;
  return std::nullopt;
}

Task<> Upkeep::flush(ReplicaPtr replica) {
  const Epoch epoch = replica->complete_;
  const auto turn = co_await replica->flush_turn_.acquire();
  const auto slot = co_await flush_slots_.acquire();
  while (is_active(*replica) && replica->flushed() < epoch) {
    const uint64_t bytes = co_await write_file(*replica, unflushed_layers(replica->layers_, epoch));
    flushed_bytes_ += bytes;
    notice_files();
  }
}

Task<> Upkeep::seal(ReplicaPtr replica) {
  if (!is_active(*replica) || replica->recent_.empty()) co_return;
  const uint64_t seals = replica->seals_;
  const size_t count = replica->recent_.batches().size();
  const MergeRules rules = replica->merge_rules(replica->layers_.size());
  const Layer output = co_await store_.env_.offload([rules, batches = replica->recent_.batches()] {
    return merge_in_memory(rules, {}, batches);
  });
  if (replica->seals_ == seals) replica->replace({}, count, output, 0, rules.horizon);
}

Task<uint64_t> Upkeep::write_file(Replica& replica, LayerRange range) {
  const std::vector<Layer> inputs = replica.layers_in(range);
  std::vector<Change> batches;
  if (inputs.empty()) batches = replica.recent_.batches();
  const size_t count = batches.size();
  const bool is_compaction = !inputs.empty() && !replica.layers_[range.begin].in_memory();
  Env& env = store_.env_;
  const auto is_overtaken = [&, seals = replica.seals_] {
    return !is_active(replica) || (count > 0 && replica.seals_ != seals);
  };
  MergeRules rules = replica.merge_rules(range.begin);
  rules.options.compress = true;
  const auto merge = std::make_shared<VersionMerge>(rules, inputs, std::move(batches));
  const auto next_section = [&]() -> Task<SegmentFiles::Part> {
    auto section = co_await attempt(env.offload(
        [merge, bytes = store_.settings_.section_bytes] { return merge->next_section(bytes); },
        haste_of(is_compaction)));
    if (!section && section.error().code() == ErrorCode::kCorrupt) {
      replica.mark_damaged(section.error());
    }
    if (is_overtaken()) throw Error(ErrorCode::kStale, "its replica has changed");
    co_return SegmentFiles::Part{section.take(), merge->is_done()};
  };
  const FileId file = env.random().nonzero();
  Result<SegmentPtr> written =
      co_await attempt(store_.files_.write(file, stored_bytes(inputs), next_section));
  if (is_overtaken()) {
    CW_PROBE("storage.merge_overtaken");
    co_return 0;
  }
  Layer output = merge->output();
  output.segment = written.take();
  replica.replace(inputs, count, output, file, rules.horizon);
  co_return output.segment->image()->bytes().size();
}

}  // namespace chunkwise
