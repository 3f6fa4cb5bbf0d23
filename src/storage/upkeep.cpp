#include "storage/upkeep.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace chunkwise {
namespace {

// Pending writes up to this size are encoded by the first read that needs them, on its own thread.
constexpr uint64_t kMaxPendingBytes = 256 << 10;
constexpr size_t kMaxMemoryLayers = 4;
constexpr Duration kPauseAfterFailure = 1s;

// The lowest neighbouring layers that are in memory and hold a write at or below `epoch`.
LayerRange unflushed_layers(std::span<const HeldLayer> layers, Epoch epoch) {
  const auto is_due = [&](const HeldLayer& held) {
    return held.in_memory() && held.layer.after < epoch;
  };
  const auto begin = std::ranges::find_if(layers, is_due);
  const auto end = std::find_if_not(begin, layers.end(), is_due);
  return {static_cast<size_t>(begin - layers.begin()), static_cast<size_t>(end - layers.begin())};
}

std::span<const HeldLayer> memory_layers_on_top(std::span<const HeldLayer> layers) {
  const auto in_memory = [](const HeldLayer& held) { return held.in_memory(); };
  return {std::find_if_not(layers.rbegin(), layers.rend(), in_memory).base(), layers.end()};
}

}  // namespace

void Upkeep::start() {
  tasks_.spawn(repeat(memory_wanted_, &Upkeep::tend_memory));
  for (uint32_t i = 0; i < store_.settings_.compaction_threads; ++i) {
    tasks_.spawn(repeat(compaction_wanted_, &Upkeep::tend_files));
  }
  notice_files();
}

void Upkeep::notice_writes(const Replica& replica) {
  if (replica.pending_extent_.bytes > kMaxPendingBytes ||
      replica.memory_bytes() >= store_.settings_.flush_bytes ||
      memory_layers_on_top(replica.layers_).size() > kMaxMemoryLayers) {
    memory_wanted_.notify();
  }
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
    const uint64_t bytes = replica->memory_bytes();
    if (bytes == 0) continue;
    work.push_back(bytes >= store_.settings_.flush_bytes ? flush(replica) : tidy(replica));
  }
  const uint64_t flushed_before = flushed_bytes_;
  co_await when_all(std::move(work));
  if (flushed_bytes_ != flushed_before) co_await store_.save();
}

Task<> Upkeep::tend_files() {
  for (const ReplicaPtr& replica : std::vector(store_.replicas_)) {
    if (!is_active(*replica) || replica->compacting_) continue;
    auto range = plan_compaction(replica->layers_, store_.settings_.compaction_percent,
                                 std::min(store_.retention_, replica->complete_));
    if (!range) range = plan_expiry(*replica);
    if (!range) continue;
    notice_files();  // Another thread may take the next replica, and this one may need more.
    replica->compacting_ = true;
    const absl::Cleanup done = [&] { replica->compacting_ = false; };
    const uint64_t bytes = co_await rewrite(*replica, *range, Target::kFile);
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

Task<> Upkeep::tidy(ReplicaPtr replica) {
  const auto turn = replica->memory_turn_.try_acquire();
  if (!turn) co_return;
  if (replica->pending_extent_.bytes > kMaxPendingBytes) co_await seal(*replica);
  const size_t count = layers_to_absorb(memory_layers_on_top(replica->layers_), 0);
  const size_t end = replica->layers_.size();
  if (count > 1 && is_active(*replica))
    co_await rewrite(*replica, {end - count, end}, Target::kMemory);
}

Task<> Upkeep::flush(ReplicaPtr replica) {
  const Epoch epoch = replica->complete_;
  const auto turn = co_await replica->memory_turn_.acquire();
  const auto slot = co_await flush_slots_.acquire();
  co_await seal(*replica);
  while (is_active(*replica)) {
    const LayerRange range = unflushed_layers(replica->layers_, epoch);
    if (range.size() == 0) break;
    const uint64_t bytes = co_await rewrite(*replica, range, Target::kFile);
    flushed_bytes_ += bytes;
    notice_files();
  }
}

Task<> Upkeep::seal(Replica& replica) {
  if (!is_active(replica)) co_return;
  if (replica.pending_extent_.bytes <= kMaxPendingBytes) co_return replica.seal();
  const uint64_t seals = replica.seals_;
  const size_t count = replica.pending_.size();
  const MergeRules rules = replica.merge_rules(replica.layers_.size());
  const Layer output = co_await store_.env_.offload([rules, batches = replica.pending_] {
    return merge_versions(rules, {}, batches).in_memory();
  });
  // A read may have needed them first.
  if (replica.seals_ == seals) replica.replace({}, count, output, 0, rules.horizon);
}

Task<uint64_t> Upkeep::rewrite(Replica& replica, LayerRange range, Target target) {
  const std::vector<Layer> inputs = replica.layers_in(range);
  if (replica.layers_[range.begin].in_memory()) replica.frozen_ = inputs.back().segment;
  MergeRules rules = replica.merge_rules(range.begin);
  rules.options.compress = target == Target::kFile;
  auto merged = co_await attempt(store_.env_.offload([rules, inputs, target] {
    MergedLayer result = merge_versions(rules, inputs, {});
    if (target == Target::kMemory) result = {result.in_memory()};
    return result;
  }));
  if (!merged && merged.error().code() == ErrorCode::kCorrupt) replica.mark_damaged(merged.error());
  if (!is_active(replica)) {
    CW_PROBE("storage.merge_overtaken");
    co_return 0;
  }
  const uint64_t bytes = merged->segment.size();
  FileId file = 0;
  if (target == Target::kFile) {
    file = store_.env_.random().nonzero();
    merged->layer.segment = co_await store_.files_.write(file, std::move(merged->segment));
  }
  if (is_active(replica)) replica.replace(inputs, 0, merged->layer, file, rules.horizon);
  co_return bytes;
}

}  // namespace chunkwise
