#include "runtime/selection.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "base/probe.h"

namespace chunkwise {
namespace {

// A round's windows share this many buckets, which a node sends in about two bytes each.
constexpr size_t kBucketsInRound = 1 << 16;
constexpr size_t kFewestBuckets = 64;
constexpr size_t kMostBuckets = 4096;

// Their scans have then cost about what a sort does.
constexpr int kMostMisses = 5;

// Formulas for the rank of a quantile are this close to its share of the length.
constexpr double kRoundingOfRanks = 2;

// The roundest share of `size` that could have given this rank.
double quantile_of(uint64_t rank, uint64_t size) {
  const double middle = double(rank) + 0.5;
  for (const double parts : {2, 4, 10, 20, 100, 1000, 10'000}) {
    const double share = std::round(middle / double(size) * parts) / parts;
    if (std::abs(share * double(size) - middle) <= kRoundingOfRanks) return share;
  }
  return middle / double(size);
}

// A window costs far less than a round, so each miss guesses more widely.
std::vector<double> usual_quantiles(int misses) {
  if (misses == 0) return {};
  std::vector<double> quantiles = {0.5, 0.9, 0.95, 0.99};
  if (misses == 1) return quantiles;
  quantiles.insert(quantiles.end(), {0.01, 0.999});
  const int parts = misses == 2 ? 20 : 100;
  for (int part = 1; part < parts; ++part) {
    quantiles.push_back(double(part) / parts);
  }
  return quantiles;
}

void add_ranks_near(double quantile, uint64_t size, std::vector<uint64_t>& ranks) {
  const double middle = quantile * double(size);
  const auto first = static_cast<uint64_t>(std::max(middle - kRoundingOfRanks, 0.0));
  for (uint64_t rank = first; rank < size && double(rank) <= middle + kRoundingOfRanks; ++rank) {
    ranks.push_back(rank);
  }
}

Summary merged(Selection::Parts parts, const SummaryRequest& request) {
  Summary whole;
  for (Summary& part : parts) {
    whole.merge(std::move(part), request);
  }
  return whole;
}

}  // namespace

Selection::Selection(std::vector<Parts> lists, const SummaryRequest& request) {
  for (Parts& parts : lists) {
    List& list = lists_.emplace_back();
    std::ranges::transform(parts, std::back_inserter(list.names), &Summary::name);
    // A lone list may be read by another program each time.
    if (lists.size() == 1) list.names = {Bytes()};
    list.whole = merged(std::move(parts), request);
    list.buckets = {{.end = list.whole.count}};
    const std::vector<Histogram> all = std::exchange(list.whole.histograms, {});
    list.whole.is_ranked &= list.whole.count == 0 || list.refine(std::array{KeyWindow()}, all);
  }
}

KeyWindow Selection::List::keys_at(uint64_t rank) const {
  const auto [least, greatest] = whole.ends;
  if (rank == 0) return {least, least};
  if (rank + 1 == whole.count) return {greatest, greatest};
  return std::ranges::upper_bound(buckets, rank, {}, &Bucket::end)->keys;
}

std::vector<KeyWindow> Selection::List::windows_for(std::span<const uint64_t> ranks) const {
  std::vector<KeyWindow> windows;
  for (const uint64_t rank : ranks) {
    if (const KeyWindow keys = keys_at(rank); keys.low < keys.high) windows.push_back(keys);
  }
  std::ranges::sort(windows);
  windows.erase(std::ranges::unique(windows).begin(), windows.end());
  return windows;
}

bool Selection::List::refine(std::span<const KeyWindow> windows,
                             std::span<const Histogram> histograms) {
  if (windows.size() != histograms.size()) return false;
  std::vector<Bucket> finer;
  uint64_t rank = 0;
  for (size_t next = 0; const Bucket& bucket : buckets) {
    if (next == windows.size() || windows[next] != bucket.keys) {
      rank = finer.emplace_back(bucket).end;
      continue;
    }
    const Histogram& histogram = histograms[next++];
    for (const Histogram::Bucket& part : histogram.buckets()) {
      const KeyWindow keys = histogram.window_of(part);
      if (keys.high - keys.low >= bucket.keys.high - bucket.keys.low) return false;
      finer.push_back({keys, rank += part.count});
    }
    if (rank != bucket.end) return false;
  }
  if (!std::ranges::is_sorted(finer, {}, &Bucket::end)) return false;
  buckets = std::move(finer);
  return true;
}

std::optional<std::vector<Value>> Selection::select(size_t list, std::span<const uint64_t> ranks,
                                                    const Scan& scan, bool may_ask_more) {
  const List& own = lists_[list];
  if (!own.whole.is_ranked) return std::nullopt;
  if (!own.windows_for(ranks).empty()) {
    if (++misses_ > kMostMisses) return std::nullopt;
    std::vector<std::vector<uint64_t>> wanted(lists_.size());
    wanted[list].assign(ranks.begin(), ranks.end());
    std::vector<double> quantiles = usual_quantiles(may_ask_more ? misses_ : 0);
    for (const uint64_t rank : ranks) {
      quantiles.push_back(quantile_of(rank, own.whole.count));
    }
    for (const double quantile : quantiles) {
      for (size_t i = 0; i < lists_.size(); ++i) {
        if (lists_[i].whole.is_ranked) add_ranks_near(quantile, lists_[i].whole.count, wanted[i]);
      }
    }
    while (!own.windows_for(ranks).empty()) {
      if (!run_round(wanted, scan)) return std::nullopt;
    }
  }
  std::vector<Value> items;
  for (const uint64_t rank : ranks) {
    std::optional<Value> item = own.whole.item_with(own.keys_at(rank).low);
    if (!item) return std::nullopt;
    items.push_back(std::move(*item));
  }
  return items;
}

bool Selection::run_round(std::span<const std::vector<uint64_t>> wanted, const Scan& scan) {
  CW_PROBE("a histogram was refined");
  SummaryRequest request;
  std::vector<std::vector<KeyWindow>> windows;
  size_t count = 0;
  for (size_t i = 0; i < lists_.size(); ++i) {
    count += windows.emplace_back(lists_[i].windows_for(wanted[i])).size();
    if (windows[i].empty()) continue;
    for (const Bytes& name : lists_[i].names) {
      request.windows[name] = windows[i];
    }
  }
  request.buckets =
      std::clamp(kBucketsInRound / std::max<size_t>(count, 1), kFewestBuckets, kMostBuckets);
  std::vector<Parts> found = scan(request);
  if (found.size() != lists_.size()) return false;
  for (size_t i = 0; i < lists_.size(); ++i) {
    if (windows[i].empty()) continue;
    if (!lists_[i].refine(windows[i], merged(std::move(found[i]), request).histograms))
      return false;
  }
  return true;
}

}  // namespace chunkwise
