#include "exchange/shuffle.h"

#include <map>

#include "base/scratch.h"
#include "rows/sort.h"
#include "storage/segment_writer.h"

namespace chunkwise::exchange {
namespace {

// Less than this is done sooner than it is handed to another thread.
constexpr uint64_t kInPlaceBytes = 48 << 10;
// A wave or a part. The usual size stays in a processor's cache while it is sorted.
constexpr uint64_t kLeastStepBytes = 128 << 10;
constexpr uint64_t kUsualStepBytes = 1 << 20;
constexpr uint64_t kMostStepBytes = 32 << 20;
// Steps grow beyond the usual size rather than have more parts, or smaller hands, than these.
constexpr uint64_t kManyParts = 512;
constexpr uint64_t kSmallHandBytes = 16 << 10;
// A step has its input, its output and its working arrays at once.
constexpr uint64_t kMemoryPerStepByte = 4;

std::vector<PackedRows> open(const Schema& schema, std::span<Bundle> bundles) {
  std::vector<PackedRows> batches;
  batches.reserve(bundles.size());
  for (Bundle& bundle : bundles) {
    PackedRows& rows = batches.emplace_back(std::move(bundle.stored).take());
    if (bundle.move) rows.move_positions(schema, bundle.move->first, bundle.move->second);
  }
  return batches;
}

std::vector<std::vector<PackedRows>> deal_wave(const Schema& schema, std::span<Bundle> wave,
                                               std::span<const Key> cuts, bool with_samples) {
  std::vector<std::vector<PackedRows>> hands(cuts.size() + 1);
  if (cuts.empty()) return hands[0] = open(schema, wave), std::move(hands);
  for (size_t i = 0;
       PackedRows & hand : rows::deal(schema, open(schema, wave), cuts, with_samples)) {
    if (hand.size > 0) hands[i].push_back(std::move(hand));
    ++i;
  }
  return hands;
}

// Most keys end in a position. If rows come in its order, those that tie before it need no sorting.
void order_by_last_key(const Schema& schema, std::vector<Bundle>& bundles) {
  const ColumnIndex last = schema.key.back();
  // A longer key is that of the job's table, whose runs come in order.
  if (schema.columns[last].type != ColumnType::kInt || schema.key.size() > 2) return;
  const auto start_of = [&](const Bundle& bundle) -> __int128 {
    const bool moves = bundle.move && bundle.move->first == last;
    return __int128{bundle.stored.rows().start} + (moves ? bundle.move->second : 0);
  };
  std::ranges::sort(bundles, {}, start_of);
}

std::vector<std::vector<Bundle>> waves_of(std::vector<Bundle> bundles, uint64_t wave_bytes) {
  std::vector<std::vector<Bundle>> waves;
  uint64_t room = 0;
  for (Bundle& bundle : bundles) {
    if (room == 0) {
      waves.emplace_back();
      room = wave_bytes;
    }
    room -= std::min(room, bundle.stored.bytes());
    waves.back().push_back(std::move(bundle));
  }
  return waves;
}

Bytes sort_into_segment(const Schema& schema, std::span<Bundle> bundles, KeyInterval keys,
                        uint64_t joined_bytes) {
  const auto [rows, order] = rows::sort(schema, open(schema, bundles));
  const ColumnBatch view = rows.view(schema);
  const auto belongs = [&](uint32_t row) {
    Key key;
    append_key(key.bytes, schema, view, row);
    return keys.contains(key);
  };
  if (!order.empty() && !(belongs(order.front()) && belongs(order.back()))) {
    throw Error(ErrorCode::kInvalidInput, "a run has rows outside its ends");
  }
  SegmentOptions options{.compress = false, .joined_bytes = joined_bytes, .is_scratch = true};
  options.block_records =
      std::min<uint64_t>(options.block_records, kUsualStepBytes / (joined_bytes + 1) + 1);
  SegmentWriter writer({.schema = schema, .keys = std::move(keys)}, options);
  writer.add_distinct(view, order);
  return writer.finish();
}

std::vector<KeyInterval> cut_up(std::span<const KeyInterval> keys, std::span<const Key> cuts) {
  std::vector<KeyInterval> parts;
  for (KeyInterval rest : keys) {
    for (auto cut = std::ranges::upper_bound(cuts, rest.begin);
         cut != cuts.end() && rest.contains(*cut); ++cut) {
      parts.push_back({std::exchange(rest.begin, *cut), *cut});
    }
    parts.push_back(std::move(rest));
  }
  return parts;
}

}  // namespace

uint64_t bytes_of(std::span<const Bundle> bundles) {
  uint64_t bytes = 0;
  for (const Bundle& bundle : bundles) {
    bytes += bundle.stored.bytes();
  }
  return bytes;
}

template <class Function>
Task<std::invoke_result_t<Function&>> Shuffler::compute(uint64_t bytes, Function function) {
  if (bytes <= kInPlaceBytes) co_return function();
  const Semaphore::Permit room = co_await room_.acquire(kMemoryPerStepByte * bytes);
  const Semaphore::Permit turn = co_await turns_.acquire();
  co_return co_await env_.offload(std::move(function));
}

Task<> Shuffler::for_each(size_t count, uint64_t bytes_each,
                          std::function<Task<>(size_t)> step) const {
  // Twice the threads, so that they have work while some steps wait for the network or the disk.
  const size_t width =
      std::clamp<size_t>(working_bytes_ / (kMemoryPerStepByte * bytes_each), 1, 2 * threads_);
  Completions<> running;
  for (size_t next = 0; next < count || running.pending() > 0;) {
    if (next < count && running.pending() < width) {
      running.add(step(next++));
    } else {
      (co_await running.next()).result.take();
    }
  }
}

uint64_t Shuffler::step_bytes(uint64_t total, uint64_t wanted) const {
  // Dividing costs another copy of the rows, and waking other threads.
  if (total < 2 * kUsualStepBytes) wanted = total;
  const uint64_t most = std::min(kMostStepBytes, working_bytes_ / kMemoryPerStepByte);
  return std::max(kLeastStepBytes, std::min(std::max(wanted, kUsualStepBytes), most));
}

Task<std::vector<Bundle>> Shuffler::bundle(Account job, std::vector<PackedRows> batches) {
  std::vector<Bundle> bundles;
  for (StoredRows& stored : co_await spill_store_.keep(std::move(job), std::move(batches))) {
    bundles.push_back({std::move(stored)});
  }
  co_return bundles;
}

Task<rows::Sample> Shuffler::sample(Schema schema, std::span<const Bundle* const> bundles,
                                    size_t most) {
  std::vector<PackedRows> sampled;
  uint64_t keys = 0;
  for (const Bundle* bundle : bundles) {
    const PackedRows& all = bundle->stored.rows();
    PackedRows& rows =
        sampled.emplace_back(PackedRows{all.size, all.plain_bytes, {}, all.sampled, all.sample});
    if (bundle->move) rows.move_positions(schema, bundle->move->first, bundle->move->second);
    keys += rows.sampled;
  }
  return compute(keys * sizeof(rows::SampledKey),
                 [most, phase = env_.random().fraction(), schema = std::move(schema),
                  sampled = std::move(sampled)] {
                   rows::Sample sample;
                   for (const PackedRows& rows : sampled) {
                     rows::add_keys(sample, schema, rows.unpack_sample(schema), rows.plain_bytes);
                   }
                   return rows::thin(std::move(sample), most, phase);
                 });
}

Task<> Shuffler::deal(Schema schema, std::vector<Bundle> bundles, std::vector<Key> cuts,
                      bool with_samples, TakeHands take) {
  const uint64_t wave_bytes = step_bytes(bytes_of(bundles), cuts.size() * kSmallHandBytes);
  order_by_last_key(schema, bundles);
  auto waves = waves_of(std::move(bundles), wave_bytes);
  const auto plan = std::make_shared<std::pair<const Schema, const std::vector<Key>>>(
      std::move(schema), std::move(cuts));
  co_await for_each(waves.size(), wave_bytes, [&](size_t index) -> Task<> {
    const uint64_t bytes = bytes_of(waves[index]);
    co_await take(index, co_await compute(
                             bytes, [plan, with_samples, wave = std::move(waves[index])]() mutable {
                               return deal_wave(plan->first, wave, plan->second, with_samples);
                             }));
  });
}

Task<std::vector<SegmentPtr>> Shuffler::sort(Account job, Schema schema,
                                             std::vector<Bundle> bundles,
                                             std::vector<KeyInterval> keys, uint64_t joined_bytes) {
  const uint64_t bytes = bytes_of(bundles);
  const uint64_t part_bytes = step_bytes(bytes, bytes / kManyParts);
  std::vector<Key> cuts;
  if (bytes > part_bytes) {
    std::vector<const Bundle*> all;
    for (const Bundle& bundle : bundles) {
      all.push_back(&bundle);
    }
    constexpr size_t kKeysPerPart = 16;
    const size_t count = (bytes + part_bytes - 1) / part_bytes;
    cuts = rows::choose_cuts(schema, co_await sample(schema, all, count * kKeysPerPart), count,
                             /*whole_keys=*/false);
  }
  const std::vector<KeyInterval> parts = cut_up(keys, cuts);
  cuts.clear();
  for (const KeyInterval& part : std::span(parts).subspan(1)) {
    cuts.push_back(part.begin);
  }
  std::vector<std::vector<Bundle>> piles(cuts.size() + 1);
  if (cuts.empty()) {
    order_by_last_key(schema, bundles);
    piles.front() = std::move(bundles);
  } else {
    std::map<size_t, std::vector<StoredRows>> by_wave;
    co_await deal(schema, std::move(bundles), cuts, /*with_samples=*/false,
                  [&](size_t wave, std::vector<std::vector<PackedRows>> hands) -> Task<> {
                    std::vector<PackedRows> all(hands.size());
                    for (size_t i = 0; i < hands.size(); ++i) {
                      if (!hands[i].empty()) all[i] = std::move(hands[i].front());
                    }
                    std::vector<StoredRows> kept = co_await spill_store_.keep(job, std::move(all));
                    by_wave[wave] = std::move(kept);
                  });
    for (; !by_wave.empty(); by_wave.erase(by_wave.begin())) {
      std::vector<StoredRows>& kept = by_wave.begin()->second;
      for (size_t i = 0; i < kept.size(); ++i) {
        if (kept[i].bytes() > 0) piles[i].push_back({std::move(kept[i])});
      }
    }
  }
  std::vector<SegmentPtr> segments(piles.size());
  co_await for_each(piles.size(), part_bytes, [&](size_t i) -> Task<> {
    const uint64_t pile_bytes = bytes_of(piles[i]);
    Bytes segment = co_await compute(
        pile_bytes, [schema, joined_bytes, part = parts[i], pile = std::move(piles[i])]() mutable {
          return sort_into_segment(schema, pile, part, joined_bytes);
        });
    segments[i] = open_part(co_await spill_store_.keep(job, std::move(segment)));
  });
  co_return segments;
}

SegmentPtr open_part(ImagePtr image) {
  try {
    return open_segment(std::move(image));
  } catch (const Error& error) {
    throw Error(ErrorCode::kScratchLost, "the job's state has gone bad on disk: {}", error.what());
  }
}

}  // namespace chunkwise::exchange
