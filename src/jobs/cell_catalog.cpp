#include "jobs/cell_catalog.h"

#include "jobs/outline.h"

namespace chunkwise::jobs {
namespace {

// An outline is refreshed behind the round when it is this old, and ahead of it at ten times that.
// Every node of a cell asks for every range, so a cell of many ranges waits longer.
constexpr Duration kRefreshAge = 3s;
constexpr Duration kRefreshAgePerRange = 100ms;
constexpr Duration kLongestRefreshAge = 20s;
constexpr int kUselessAges = 10;
constexpr Duration kLookInterval = 500ms;
constexpr Duration kOutlineWait = 30ms;
constexpr Duration kOutlineTimeout = 1s;
constexpr double kCostOfUnknownRange = 100'000;

}  // namespace

catalog::Holders holders_of(const Range& range) {
  catalog::Holders holders;
  for (const Holder& holder : range.holders) {
    holders.push_back(holder.node.value);
  }
  return holders;
}

void CellCatalog::follow_layout() {
  const Layout& layout = context_.view.layout();
  if (std::exchange(layout_version_, layout.version()) == layout.version()) return;
  const TableInfo* table = layout.table(table_);
  if (table != nullptr && std::exchange(last_load_, table->last_load) != table->last_load) {
    known_.clear();
  }
  std::map<RangeId, Known> known;
  order_.clear();
  for (const Range* range : layout.ranges_in(table_)) {
    if (layout.cell_of(*range) != context_.view.cell()) continue;
    order_.push_back(range->id);
    known[range->id] = std::move(known_[range->id]);
  }
  known_ = std::move(known);
  catalog_.reset();
  next_look_ = {};
}

Task<> CellCatalog::prepare(Epoch snapshot) {
  follow_layout();
  const Time now = context_.env.now();
  if (now >= next_look_) {
    next_look_ = now + kLookInterval;
    const Duration refresh_age =
        std::clamp<Duration>(kRefreshAgePerRange * known_.size(), kRefreshAge, kLongestRefreshAge);
    const Duration useless_age = kUselessAges * refresh_age;
    std::map<NodeId, std::pair<std::vector<RangeId>, DescribeRanges>> calls;
    for (auto& [id, known] : known_) {
      const Duration age = known.asked ? now - *known.asked : useless_age;
      if (age < (known.outline.empty() ? kLookInterval : refresh_age)) continue;
      const Range& range = *context_.view.layout().range(id);
      const NodeId node = std::ranges::min(range.nodes(), {}, [&](NodeId each) {
        return std::pair(context_.peers.is_down(each), each != context_.view.self());
      });
      if (age >= useless_age) wait_until_ = now + kOutlineWait;
      known.asked = now;
      calls[node].first.push_back(id);
      calls[node].second.ranges.push_back(range.keys);
    }
    for (auto& [node, call] : calls) {
      fetches_.spawn(
          fetch(node, std::move(call.first), {table_, snapshot, std::move(call.second.ranges)}));
    }
  }
  if (now < wait_until_ && !fetches_.empty()) co_await until(wait_until_, fetches_.join());
}

Task<> CellCatalog::fetch(NodeId node, std::vector<RangeId> ranges, DescribeRanges request) {
  const NodeInfo* info = context_.view.layout().node(node);
  if (info == nullptr) co_return;
  auto outlines =
      co_await attempt(context_.env.rpc().call(info->address, request, kOutlineTimeout));
  if (!outlines.ok() || outlines->size() != ranges.size()) co_return;
  for (size_t i = 0; i < ranges.size(); ++i) {
    const auto known = known_.find(ranges[i]);
    if (known == known_.end() || (*outlines)[i].empty()) continue;
    if (known->second.outline != (*outlines)[i]) catalog_.reset();
    known->second.outline = std::move((*outlines)[i]);
  }
}

const catalog::Catalog& CellCatalog::get() {
  follow_layout();
  if (catalog_) return *catalog_;
  std::vector<catalog::Chunk> chunks;
  for (const RangeId id : order_) {
    const Range& range = *context_.view.layout().range(id);
    const Outline& outline = known_[id].outline;
    catalog::Chunk chunk{catalog::ChunkSize::kRange, range.keys,
                         outline.empty() ? kCostOfUnknownRange : cost_of(outline),
                         holders_of(range)};
    if (outline.empty() || !context_.settings.cut_ranges) {
      chunks.push_back(std::move(chunk));
    } else {
      add_outlined(chunks, std::move(chunk), outline);
    }
  }
  return catalog_.emplace(std::move(chunks));
}

}  // namespace chunkwise::jobs
