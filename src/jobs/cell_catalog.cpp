#include "jobs/cell_catalog.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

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
// An outline whose cost has changed by less than this is not worth building the catalog again.
constexpr double kTellingChange = 0.03;
// A head needs this many places to cut each node's share, and each range, to deal them out evenly.
constexpr double kStepsPerNode = 64;
constexpr double kLeastStepsPerRange = 8;
// A catalog of this many is built in another turn of the event loop than the plan that needs it.
constexpr size_t kManyRanges = 1000;
constexpr size_t kRangesForAnotherThread = 4000;
// While ranges move, the layout changes many times a second. A catalog is kept for about fifty
// times as long as it takes to build.
constexpr size_t kRangesWorthKeeping = 256;
constexpr Duration kLifePerRange = 500us;

// In key order. It takes no longer in a larger cluster.
std::vector<const Range*> ranges_in_cell(const ClusterView& view, TableId table) {
  const Layout& layout = view.layout();
  std::vector<const Range*> ranges;
  const auto nodes = layout.cells().find(view.cell());
  if (nodes == layout.cells().end()) return ranges;
  size_t copies = 0;
  for (const NodeId node : nodes->second) {
    copies += layout.count_on(node);
  }
  if (layout.count_in(table) <= copies) {
    ranges = layout.ranges_in(table);
    std::erase_if(ranges,
                  [&](const Range* range) { return view.home_of(*range).cell != view.cell(); });
    return ranges;
  }
  for (const NodeId node : nodes->second) {
    std::ranges::copy_if(layout.ranges_on(node), std::back_inserter(ranges),
                         [&](const Range* range) {
                           return range->table == table && view.home_of(*range).id == node;
                         });
  }
  std::ranges::sort(ranges, {}, [](const Range* range) -> const Key& { return range->keys.begin; });
  return ranges;
}

Outline coarsened(const Outline& outline, double least_step) {
  Outline coarse;
  for (const auto& [begin, cost] : outline) {
    if (coarse.empty() || coarse.back().second >= least_step) coarse.emplace_back(begin, 0);
    coarse.back().second += cost;
  }
  return coarse;
}

}  // namespace

catalog::Holders holders_of(const Range& range) {
  catalog::Holders holders;
  for (const Holder& holder : range.holders) {
    holders.push_back(holder.node.value);
  }
  return holders;
}

bool CellCatalog::is_recent() const {
  return catalog_ && order_.size() >= kRangesWorthKeeping &&
         context_.env.now() - built_ < kLifePerRange * order_.size();
}

void CellCatalog::follow_layout() {
  const Layout& layout = context_.view.layout();
  if (layout_version_ == layout.version() && dead_cells_ == context_.view.dead_cells()) return;
  layout_version_ = layout.version();
  dead_cells_ = context_.view.dead_cells();
  const TableInfo* table = layout.table(table_);
  if (table != nullptr && std::exchange(last_load_, table->last_load) != table->last_load) {
    known_.clear();
  }
  std::vector<std::pair<RangeId, Epoch>> order;
  for (const Range* range : ranges_in_cell(context_.view, table_)) {
    order.emplace_back(range->id, range->version);
  }
  if (order == order_ && known_.size() == order.size()) return;
  order_ = std::move(order);
  std::map<RangeId, Known> known;
  for (const auto& [id, version] : order_) {
    if (auto old = known_.extract(id)) {
      known.insert(known.end(), std::move(old));
    } else {
      known.try_emplace(known.end(), id);
    }
  }
  known_ = std::move(known);
  catalog_.reset();
  next_look_ = {};
}

Task<> CellCatalog::prepare(Epoch snapshot) {
  if (is_recent()) co_return;
  follow_layout();
  if (!catalog_ && order_.size() >= kManyRanges) {
    co_await context_.env.yield();
    follow_layout();
  }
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
  if (std::exchange(has_new_outlines_, false)) catalog_.reset();
  if (!is_recent()) follow_layout();  // Or the plan would find that it has changed meanwhile.
  if (catalog_ || order_.size() < kManyRanges) co_return;
  co_await context_.env.yield();
  follow_layout();
  if (catalog_ || order_.size() < kRangesForAnotherThread) {
    get();
    co_return co_await context_.env.yield();
  }
  const auto order = order_;
  catalog::Catalog built = co_await context_.env.offload(
      [all = chunks()]() mutable { return catalog::Catalog(std::move(all)); });
  if (catalog_ || order != order_) co_return;
  catalog_.emplace(std::move(built));
  built_ = context_.env.now();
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
    const double cost = cost_of(known->second.outline);
    if (std::abs(cost_of((*outlines)[i]) - cost) < kTellingChange * cost) continue;
    has_new_outlines_ = true;
    known->second.outline = std::move((*outlines)[i]);
  }
}

// A small or new cell may be the home of few ranges, or of none.
uint64_t CellCatalog::estimate_records() {
  if (!is_recent()) follow_layout();
  double here = 0;
  if (catalog_ || order_.size() < kManyRanges) {
    here = get().root().cost;
  } else {
    for (const auto& [id, known] : known_) {
      here += known.outline.empty() ? kCostOfUnknownRange : cost_of(known.outline);
    }
  }
  const auto ranges = static_cast<double>(context_.view.layout().count_in(table_));
  return static_cast<uint64_t>(order_.empty()
                                   ? kCostOfUnknownRange * ranges
                                   : here * (ranges / static_cast<double>(order_.size())));
}

const catalog::Catalog& CellCatalog::get(bool must_be_current) {
  if (must_be_current || !is_recent()) follow_layout();
  if (catalog_) return *catalog_;
  built_ = context_.env.now();
  return catalog_.emplace(chunks());
}

std::vector<catalog::Chunk> CellCatalog::chunks() {
  std::vector<catalog::Chunk> chunks;
  double total = 0;
  size_t most = 0;
  absl::flat_hash_set<uint64_t> nodes;
  std::vector<std::pair<const Range&, const Outline&>> ranges;
  ranges.reserve(order_.size());
  for (const RangeId id : order_ | std::views::keys) {
    const auto& [range, outline] =
        ranges.emplace_back(*context_.view.layout().range(id), known_[id].outline);
    most += outline.size() > 1 ? 1 + outline.size() : 1;
    total += cost_of(outline);
    for (const Holder& holder : range.holders) {
      nodes.insert(holder.node.value);
    }
  }
  chunks.reserve(most);
  for (const auto& [range, outline] : ranges) {
    catalog::Chunk chunk{catalog::ChunkSize::kRange, range.keys,
                         outline.empty() ? kCostOfUnknownRange : cost_of(outline),
                         holders_of(range)};
    if (outline.empty() || !context_.settings.cut_ranges) {
      chunks.push_back(std::move(chunk));
    } else {
      const double step = std::min(total / static_cast<double>(nodes.size()) / kStepsPerNode,
                                   chunk.cost / kLeastStepsPerRange);
      add_outlined(chunks, std::move(chunk), coarsened(outline, step));
    }
  }
  return chunks;
}

}  // namespace chunkwise::jobs
