#include "exchange/shuffle.h"

#include <cmath>
#include <ranges>

#include "base/probe.h"
#include "exchange/part.h"

namespace chunkwise::exchange {
namespace {

// Less than this is done sooner than it is handed to another thread.
constexpr uint64_t kInPlaceBytes = 48 << 10;
// A wave or a pile. The usual size stays in a processor's cache while it is sorted.
constexpr uint64_t kLeastStepBytes = 128 << 10;
constexpr uint64_t kUsualStepBytes = 1 << 20;
constexpr uint64_t kMostStepBytes = 16 << 20;
// Waves grow beyond the usual size rather than have smaller hands than this.
constexpr uint64_t kHandBytes = 32 << 10;
// Rows are dealt twice rather than to smaller ones.
constexpr uint64_t kLeastHandBytes = 6 << 10;
// Only rows of one wave are folded together.
constexpr uint64_t kFoldedWaveBytes = 8 << 20;
constexpr uint64_t kMostBucketBytes = 4 << 20;
constexpr uint64_t kPartBytes = 8 << 20;
// A step has its input, its output and its working arrays at once.
constexpr uint64_t kMemoryPerStepByte = 4;
// A pile with this many times the bytes that it should have is divided again.
constexpr uint64_t kMostPileGrowth = 3;
// Or this many, if its cuts were even parts of the hashes. Most of it is then a hot key's rows,
// which are in order and so need no cache.
constexpr uint64_t kMostBucketGrowth = 8;
// A reader has several arrays for a bucket's rows. So where all writers have the same buckets, it
// gets that many times fewer.
constexpr uint64_t kPilesInStep = 4;
constexpr size_t kKeysPerPile = 16;

std::vector<Pile> cut_up(std::span<const KeyInterval> keys, std::span<const Key> cuts) {
  std::vector<Pile> piles;
  for (KeyInterval rest : keys) {
    for (auto cut = std::ranges::upper_bound(cuts, rest.begin);
         cut != cuts.end() && rest.contains(*cut); ++cut) {
      piles.push_back({{std::exchange(rest.begin, *cut), *cut}});
    }
    piles.push_back({std::move(rest)});
  }
  return piles;
}

std::vector<Batches> waves_of(Batches batches, uint64_t wave_bytes) {
  const uint64_t total = bytes_of(batches);
  // A last wave that is small would make small hands.
  wave_bytes = 1 + total / std::max<uint64_t>(1, (total + wave_bytes / 2) / wave_bytes);
  std::vector<Batches> waves;
  uint64_t room = 0;
  for (StoredRows& batch : batches) {
    if (room == 0) {
      waves.emplace_back();
      room = wave_bytes;
    }
    room -= std::min(room, batch.bytes());
    waves.back().push_back(std::move(batch));
  }
  return waves;
}

// Neighbours, of about `bytes` in all.
std::vector<std::vector<Pile>> piles_by_part(std::vector<Pile> piles, uint64_t bytes) {
  std::vector<std::vector<Pile>> parts;
  for (uint64_t taken = 0; Pile & pile : piles) {
    const uint64_t own = bytes_of(pile.batches);
    taken += own;
    if (parts.empty() || taken > bytes || parts.back().back().keys.end != pile.keys.begin) {
      parts.emplace_back();
      taken = own;
    }
    parts.back().push_back(std::move(pile));
  }
  return parts;
}

}  // namespace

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

uint64_t Shuffler::step_bytes(uint64_t wanted) const {
  const uint64_t most = std::min(kMostStepBytes, working_bytes_ / kMemoryPerStepByte);
  return std::max(kLeastStepBytes, std::min(wanted, most));
}

uint64_t Shuffler::bytes_of_pile(uint64_t total, bool is_bucket) const {
  // Buckets that outgrow the cache a little cost less than dealing and spilling the rows once more.
  const uint64_t in_one_deal = 1 + total / (most_hands() * 3 / 4);
  if (is_bucket && in_one_deal > kUsualStepBytes && in_one_deal <= step_bytes(kMostBucketBytes)) {
    return in_one_deal;
  }
  // A piece has whole buckets, and each worker should get a few.
  if (is_bucket && threads_ > 1) return step_bytes(std::min(kUsualStepBytes, total / threads_ / 4));
  // Dividing costs another copy of the rows, and waking other threads.
  return step_bytes(total < kMostPileGrowth * kUsualStepBytes ? total : kUsualStepBytes);
}

uint64_t Shuffler::count_buckets(uint64_t bytes) const {
  const uint64_t each = bytes_of_pile(bytes, /*is_bucket=*/true);
  return std::max<uint64_t>(1, (bytes + each - 1) / each);
}

uint64_t Shuffler::bytes_of_wave(uint64_t hands, const RowFolds& folds) const {
  const uint64_t least = folds.by_tag.empty() ? kUsualStepBytes : kFoldedWaveBytes;
  return step_bytes(std::max(least, hands * kHandBytes));
}

uint64_t Shuffler::most_hands() const {
  return step_bytes(kMostStepBytes) / kLeastHandBytes;
}

bool Shuffler::fills_hands(uint64_t bytes, uint64_t hands) const {
  return hands * kLeastHandBytes <= std::min(bytes, step_bytes(bytes));
}

Task<rows::Sample> Shuffler::sample(Schema schema, Batches batches, size_t count) {
  const uint64_t bytes = std::min(bytes_of(batches), kUsualStepBytes);
  return compute(
      bytes, [count, seed = env_.random().next(), schema = std::move(schema),
              batches = std::move(batches)] { return sample_of(schema, batches, count, seed); });
}

Task<> Shuffler::deal(Schema schema, Batches batches, std::vector<Key> cuts, std::vector<Key> finer,
                      RowFolds folds, TakeHands take) {
  const uint64_t wave_bytes = bytes_of_wave(finer.size() + 1, folds);
  order_by_bucket(schema, batches);
  std::vector<Batches> waves = waves_of(std::move(batches), wave_bytes);
  const auto plan =
      std::make_shared<const std::tuple<Schema, std::vector<Key>, std::vector<Key>, RowFolds>>(
          std::move(schema), std::move(cuts), std::move(finer), std::move(folds));
  co_await for_each(waves.size(), wave_bytes, [&](size_t index) -> Task<> {
    const bool is_quick = passes_unread(waves[index], std::get<1>(*plan), std::get<3>(*plan));
    const uint64_t bytes = is_quick ? 0 : bytes_of(waves[index]);
    co_await take(co_await compute(bytes, [plan, wave = std::move(waves[index])]() mutable {
      const auto& [own_schema, own_cuts, own_finer, own_folds] = *plan;
      return deal_wave(own_schema, std::exchange(wave, {}), own_cuts, own_finer, own_folds);
    }));
  });
}

Task<> Shuffler::fill(const Account& job, const Schema& schema, Batches batches,
                      std::span<Pile> piles) {
  std::vector<Key> cuts;
  for (const Pile& pile : piles.subspan(1)) {
    cuts.push_back(pile.keys.begin);
  }
  Batches divided;
  for (StoredRows& batch : std::exchange(batches, {})) {
    const std::optional<size_t> hand = rows::hand_of_all(batch.rows(), cuts);
    (hand ? piles[*hand].batches : divided).push_back(std::move(batch));
  }
  if (divided.empty()) co_return;
  CW_PROBE("exchange.dealt_by_owner");
  const auto take = [&](std::vector<std::vector<PackedRows>> hands) -> Task<> {
    std::vector<PackedRows> all;
    std::vector<Pile*> places;
    for (size_t i = 0; i < hands.size(); ++i) {
      std::ranges::move(hands[i], std::back_inserter(all));
      places.resize(all.size(), &piles[i]);
    }
    for (size_t i = 0; StoredRows & kept : co_await spill_store_.keep(job, std::move(all))) {
      places[i++]->batches.push_back(std::move(kept));
    }
  };
  order_by_last_key(schema, divided);
  co_await deal(schema, std::move(divided), cuts, cuts, {}, take);
}

Task<std::vector<Pile>> Shuffler::divide(const Account& job, const Schema& schema, Batches batches,
                                         std::vector<KeyInterval> keys, uint64_t pile_bytes,
                                         std::optional<std::vector<Key>> cuts) {
  const uint64_t total = bytes_of(batches);
  const uint64_t most = most_hands();
  const bool is_sampled = !cuts;
  if (is_sampled) {
    uint64_t count = (total + pile_bytes - 1) / pile_bytes;
    if (count > most) count = std::min(most, 1 + static_cast<uint64_t>(std::sqrt(count)));
    cuts.emplace();
    if (count > 1) {
      cuts = rows::choose_cuts(schema, co_await sample(schema, batches, count * kKeysPerPile),
                               count, /*whole_keys=*/false);
    }
  }
  std::vector<Pile> piles = cut_up(keys, *cuts);
  co_await fill(job, schema, std::move(batches), piles);
  const uint64_t most_bytes = std::max(kMostPileGrowth * pile_bytes,
                                       is_sampled ? 0 : step_bytes(kMostBucketGrowth * pile_bytes));
  std::vector<Pile> small;
  for (Pile& pile : piles) {
    const uint64_t bytes = bytes_of(pile.batches);
    // If a sample could not halve it, it is a few huge rows.
    if (bytes <= most_bytes || (is_sampled && bytes > total / 2)) {
      small.push_back(std::move(pile));
      continue;
    }
    CW_PROBE("exchange.pile_divided_again");
    std::ranges::move(
        co_await divide(job, schema, std::move(pile.batches), {pile.keys}, pile_bytes, {}),
        std::back_inserter(small));
  }
  co_return small;
}

Task<std::vector<SegmentPtr>> Shuffler::make_parts(Account job, Schema schema, Batches batches,
                                                   std::vector<KeyInterval> keys,
                                                   Blocking blocking) {
  const uint64_t total = bytes_of(batches);
  const uint64_t pile_bytes = bytes_of_pile(total, blocking.has_buckets);
  std::optional<std::vector<Key>> cuts = cuts_between_sorted(batches, pile_bytes);
  const bool must_sort = !cuts && !blocking.has_buckets;
  const bool is_even = blocking.has_buckets && schema.is_hashed();
  if (!cuts) cuts = cuts_between_buckets(batches, pile_bytes / (is_even ? kPilesInStep : 1));
  if (!cuts && blocking.hash_parts > 0 && total / pile_bytes <= most_hands()) {
    cuts = rows::hash_cuts(blocking.hash_parts, keys);
  }
  const uint64_t part_bytes = step_bytes(must_sort ? pile_bytes : kPartBytes);
  std::vector<std::vector<Pile>> parts = piles_by_part(
      co_await divide(job, schema, std::move(batches), keys, pile_bytes, std::move(cuts)),
      part_bytes);
  std::vector<SegmentPtr> segments(parts.size());
  co_await for_each(parts.size(), part_bytes, [&](size_t i) -> Task<> {
    uint64_t bytes = 0;
    uint64_t packed_bytes = 0;
    bool is_resident = true;
    for (const Pile& pile : parts[i]) {
      for (const StoredRows& batch : pile.batches) {
        bytes += batch.bytes();
        packed_bytes += batch.packed_bytes();
        is_resident = is_resident && batch.is_resident();
      }
    }
    const bool is_shared = is_resident && spill_store_.can_share(job, packed_bytes);
    auto write = [schema, blocking, is_shared, piles = std::move(parts[i])]() mutable {
      std::optional<SharedImageWriter> image;
      if (is_shared) image.emplace();
      Bytes part = write_part(schema, piles, blocking.joined_bytes, blocking.has_buckets,
                              image ? &*image : nullptr);
      return std::pair(std::move(part), image ? std::move(*image).finish() : nullptr);
    };
    auto [part, image] = co_await compute(bytes, std::move(write));
    image = image ? spill_store_.keep_shared(job, image)
                  : co_await spill_store_.keep(job, std::move(part));
    segments[i] = open_part(image);
  });
  co_return segments;
}

}  // namespace chunkwise::exchange
