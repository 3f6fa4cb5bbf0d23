#include "exchange/even_hashes.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/optimisation.h"

namespace chunkwise::exchange {
namespace {

constexpr uint64_t kAllHashes = uint64_t{1} << 32;
constexpr size_t kKeysPerOwner = 8;
// These are parts of an owner's share.
constexpr double kLeastHotWeight = 0.25;
constexpr double kMostUncutWeight = 0.75;
constexpr double kMostWeightOfHash = 0.5;

}  // namespace

rows::Sample foresee_hashes(const GatherRequest& request, size_t owners) {
  if (!request.schema.is_hashed()) return {};
  const auto total = static_cast<double>(bytes_of(request.runs));
  const double share = total / static_cast<double>(owners);
  // A hash's first sighting does not count, since every row has some key.
  absl::flat_hash_map<uint32_t, double> weights;
  for (const RowRun& run : request.runs) {
    const double each =
        static_cast<double>(run.bytes) / std::max(1.0, static_cast<double>(run.hashes.size()));
    if (each > kMostWeightOfHash * share) return {};
    for (const uint32_t hash : run.hashes) {
      const auto [weight, is_new] = weights.try_emplace(hash);
      if (!is_new) weight->second += each;
    }
  }
  rows::Sample sample;
  for (const auto& [hash, weight] : weights) {
    if (weight > kMostUncutWeight * share && !request.whole_keys) return {};
    if (weight > kLeastHotWeight * share)
      sample.push_back({rows::hash_cut(hash, kAllHashes), weight});
  }
  if (!CW_OPTIMISE("placed_without_a_sample")) return {};
  std::ranges::sort(sample, {}, &rows::SampledKey::key);
  double rest = total;
  for (const rows::SampledKey& hot : sample) {
    rest -= hot.weight;
  }
  for (size_t i = 0, count = owners * kKeysPerOwner; i < count; ++i) {
    sample.push_back({rows::hash_cut(i, count), rest / static_cast<double>(count)});
  }
  return sample;
}

}  // namespace chunkwise::exchange
