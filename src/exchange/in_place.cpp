#include "exchange/in_place.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace chunkwise::exchange {
namespace {

// Times a node's even share.
constexpr uint64_t kMostImbalance = 3;
// Times the nodes that the table is worth.
constexpr size_t kMostScatter = 16;
// At most one part in this many of the table may have to move.
constexpr uint64_t kLeastStayingPerMoved = 4;

Key leading_of(const GatherRequest& request, const Key& key) {
  return {Bytes(leading_prefix(request.schema, key.bytes))};
}

// The run's keys, and then those without the groups at its ends, which neighbours may share.
std::vector<KeyInterval> claims_of(const GatherRequest& request, const RowRun& run) {
  if (!run.ends) return {};
  const Key first = moved(request, run.ends->first, run.first_position);
  const Key last = moved(request, run.ends->second, run.first_position);
  if (!request.whole_keys) return {{first, last.successor()}};
  const auto low = KeyInterval::with_prefix(leading_of(request, first));
  const auto high = KeyInterval::with_prefix(leading_of(request, last));
  if (low == high || !low.end) return {{low.begin, high.end}};
  return {
      {low.begin, high.end}, {*low.end, high.end}, {low.begin, high.begin}, {*low.end, high.begin}};
}

// A cut from `least` to `most`.
Key cut_between(const GatherRequest& request, std::span<const Placement* const> others,
                const Key& least, const Key& most) {
  for (const Placement* other : others) {
    const auto cut = std::ranges::lower_bound(other->cuts, least);
    if (cut == other->cuts.end() || *cut > most) continue;
    if (!may_straddle(other->schema, *cut) && !may_straddle(request.schema, *cut)) return *cut;
  }
  const Key leading = leading_of(request, most);
  return least <= leading ? leading : most;
}

// Disjoint intervals of keys, each with its node.
class Claims {
 public:
  // False if another node has some of the keys.
  bool add(KeyInterval keys, NodeId node) {
    auto begin = claims_.upper_bound(keys.begin);
    if (begin != claims_.begin() && std::prev(begin)->second.keys.overlaps(keys)) --begin;
    auto end = begin;
    for (; end != claims_.end() && end->second.keys.overlaps(keys); ++end) {
      if (end->second.node != node) return false;
      keys = keys.hull(end->second.keys);
    }
    claims_.erase(begin, end);
    claims_[keys.begin] = {keys, node};
    return true;
  }

  void place(const GatherRequest& request, std::span<const Placement* const> others,
             InPlace& found) const {
    const Claim* last = nullptr;
    for (const auto& [begin, claim] : claims_) {
      if (last == nullptr || last->node != claim.node) found.nodes.push_back(claim.node);
      if (last != nullptr && last->node != claim.node) {
        found.cuts.push_back(cut_between(request, others, last->keys.end.value(), begin));
      }
      last = &claim;
    }
  }

 private:
  struct Claim {
    KeyInterval keys;
    NodeId node;
  };

  std::map<Key, Claim> claims_;
};

}  // namespace

Key moved(const GatherRequest& request, Key key, int64_t distance) {
  if (request.position != request.schema.key.back()) return key;
  return with_moved_end(std::move(key), distance);
}

std::optional<InPlace> find_in_place(const GatherRequest& request, size_t wanted,
                                     std::span<const Placement* const> others) {
  const std::vector<RowRun>& runs = request.runs;
  std::vector<size_t> largest_first(runs.size());
  std::iota(largest_first.begin(), largest_first.end(), 0);
  std::ranges::sort(largest_first, std::greater(),
                    [&](size_t i) { return std::pair(runs[i].bytes, i); });

  InPlace found{.stays = std::vector<bool>(runs.size())};
  Claims claims;
  std::map<NodeId, uint64_t> staying;
  uint64_t total = 0;
  uint64_t moving = 0;
  for (const size_t i : largest_first) {
    const RowRun& run = runs[i];
    const std::vector<KeyInterval> wishes = claims_of(request, run);
    const auto granted = std::ranges::find_if(wishes, [&](const KeyInterval& keys) {
      return !keys.empty() && claims.add(keys, run.id.node);
    });
    found.stays[i] = granted != wishes.end() && granted == wishes.begin();
    (granted != wishes.end() ? staying[run.id.node] : moving) += run.bytes;
    total += run.bytes;
  }
  if (staying.empty() || staying.size() > kMostScatter * wanted) return std::nullopt;
  // What moves may all go to one node.
  const uint64_t heaviest = std::ranges::max(std::views::values(staying)) + moving;
  // A very long run is then likely to be one key's, which no placement could divide.
  const uint64_t undivided = request.whole_keys ? runs[largest_first.front()].bytes : 0;
  if (moving > total / kLeastStayingPerMoved ||
      heaviest > total / wanted * kMostImbalance + std::min(undivided, total / 2)) {
    return std::nullopt;
  }
  claims.place(request, others, found);
  return found;
}

}  // namespace chunkwise::exchange
