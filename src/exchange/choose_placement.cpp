#include "exchange/choose_placement.h"

#include <cmath>
#include <ranges>
#include <set>

#include "base/optimisation.h"
#include "base/probe.h"
#include "exchange/foreseen_keys.h"
#include "exchange/in_place.h"
#include "exchange/routes.h"
#include "rows/deal.h"

namespace chunkwise::exchange {
namespace {

// A large cluster samples fewer for each node, since one node must sort them all.
constexpr size_t kMostKeysPerNode = 128;
constexpr size_t kLeastKeysPerNode = 32;
constexpr size_t kUsualKeysInAll = 8192;
// A table lies beside the one that it asks for unless that gives a node this many times its share.
constexpr double kMostImbalance = 2;
// Any other may never be joined with it, and must suit it better.
constexpr double kMostUnaskedImbalance = 1.25;
// Either way, this much more on a node costs less than the messages of a join across nodes.
constexpr double kSlackBytes = 512 << 10;
constexpr size_t kMostScatter = 2;  // Times the nodes that a table is worth.
// Moving less from a node costs no more than the messages of one round and one shuffle there.
constexpr uint64_t kLeastStayingBytes = 1 << 20;
constexpr uint64_t kFewMessages = 8;  // To one owner. They are not worth saving.
constexpr size_t kLeastCellWithChoice = 16;
constexpr size_t kMostOwnersKeptApart = 512;  // Choosing more would hold up the node's thread.
constexpr size_t kMostRangesLookedAt = 32;
constexpr size_t kMostPrecedents = 8;
constexpr uint64_t kRowsPerNewRow = 64;

// Cell by cell, from this node's.
std::vector<NodeId> by_cells(const Router& router, const Inventory& job) {
  std::vector<NodeId> nodes;
  for (const CellId id : router.cells_from(router.view().cell())) {
    const std::vector<NodeId>& cell = router.view().layout().cells().at(id);
    const auto first = static_cast<ptrdiff_t>(job.space.number % cell.size());
    std::ranges::rotate_copy(cell, cell.begin() + first, std::back_inserter(nodes));
  }
  return nodes;
}

// Seat by seat, from this node's. A range's holders share a cell, so other jobs can do without a
// few busy nodes of each cell, but would all wait for a cell that was full of owners.
std::vector<NodeId> by_seats(const Router& router) {
  const ClusterView& view = router.view();
  const std::vector<CellId> cells = router.cells_from(view.cell());
  const size_t first = router.seat_of(view.self());
  std::vector<size_t> sizes;
  for (const std::vector<NodeId>& cell : std::views::values(view.layout().cells())) {
    sizes.push_back(cell.size());
  }
  std::ranges::sort(sizes);
  const size_t seats = sizes.back();
  // A small cell's nodes are heads for all the seats that it lacks, so they come last.
  std::vector<NodeId> last;
  std::vector<NodeId> nodes;
  for (size_t i = 0; i < seats; ++i) {
    for (const CellId id : cells) {
      const std::vector<NodeId>& cell = view.layout().cells().at(id);
      const bool is_small = 4 * cell.size() < 3 * sizes[sizes.size() / 2];
      const size_t seat = (first + i) % seats;
      if (seat < cell.size()) (is_small ? last : nodes).push_back(cell[seat]);
    }
  }
  nodes.insert(nodes.end(), last.begin(), last.end());
  return nodes;
}

// Whether each of the node's ranges has that many other holders with nothing else to do.
bool leaves_holders(const ClusterView& view, NodeId node, const std::set<NodeId>& owners,
                    size_t count) {
  const auto is_free = [&](NodeId other) {
    const NodeInfo* info = view.layout().node(other);
    return other != node && info != nullptr && !owners.contains(other) && !view.is_spared(*info);
  };
  const std::vector<const Range*> ranges = view.layout().ranges_on(node);
  // However many they are, they have only a few sets of holders.
  for (size_t i = 0; i < ranges.size(); i += 1 + ranges.size() / kMostRangesLookedAt) {
    if (std::cmp_less(std::ranges::count_if(ranges[i]->nodes(), is_free), count)) return false;
  }
  return true;
}

// The same list for every table of a job, so that tables with like keys lie on like nodes. It
// starts here, since a small table is mostly read by the driver.
std::vector<NodeId> choose_nodes(const Router& router, const Inventory& job, uint64_t wanted) {
  const NodeId self = router.view().self();
  std::vector<NodeId> nodes;
  if (!job.avoided.contains(self)) nodes.push_back(self);
  if (nodes.size() == wanted) return nodes;
  const bool crosses_cells = !router.is_meshed() && CW_OPTIMISE("owners_across_cells");
  const std::vector<NodeId> candidates = crosses_cells ? by_seats(router) : by_cells(router, job);
  const bool has_choice =
      router.view().cell_size() >= kLeastCellWithChoice && CW_OPTIMISE("owners_apart");
  std::set<NodeId> taken{self};
  // Passing over many nodes of a seat would take more seats, and each costs every writer a message.
  for (size_t spare = !has_choice ? 0 : crosses_cells ? 1 : 2; nodes.size() < wanted; --spare) {
    for (const NodeId node : candidates) {
      if (nodes.size() == wanted) break;
      if (taken.contains(node) || !router.may_keep_rows(node, job)) continue;
      if (spare > 0 && nodes.size() < kMostOwnersKeptApart &&
          !leaves_holders(router.view(), node, taken, spare))
        continue;
      taken.insert(nodes.emplace_back(node));
    }
    if (spare == 0) break;
  }
  if (nodes.empty()) nodes.push_back(self);
  return nodes;
}

Task<rows::Sample> sample_of(Router& router, const Step& step, const GatherRequest& request,
                             size_t nodes) {
  std::map<NodeId, Input> inputs;
  for (const RowRun& run : request.runs) {
    inputs[run.id.node].position = request.position;
    inputs[run.id.node].runs.push_back({run.id, run.rows, run.bytes, run.first_position});
  }
  const size_t each = std::clamp(kUsualKeysInAll / nodes, kLeastKeysPerNode, kMostKeysPerNode);
  const auto keys = static_cast<uint32_t>(1 + each * nodes / inputs.size());
  std::vector<Routed<SampleRuns>> calls;
  for (auto& [node, input] : inputs) {
    calls.push_back({node, {step, std::move(input), keys}});
  }
  CW_PROBE("exchange.runs_sampled");
  rows::Sample all;
  for (rows::Sample& some : co_await router.call_all(std::move(calls))) {
    std::ranges::move(some, std::back_inserter(all));
  }
  co_return all;
}

// `count` is the number of nodes that the table would otherwise have.
bool may_lie_beside(const GatherRequest& request, const Neighbour& neighbour,
                    const rows::Sample& sample, size_t count, uint64_t senders) {
  const Placement& other = *neighbour.placement;
  const bool is_asked_for = other.table == request.beside;
  const auto straddles = [&](const Key& cut) {
    return may_straddle(is_asked_for ? request.schema : other.schema, cut);
  };
  if ((request.whole_keys || !is_asked_for) && std::ranges::any_of(other.cuts, straddles)) {
    return false;
  }
  std::map<NodeId, double> weights;
  for (const NodeId node : other.nodes) {
    weights[node] = 0;
  }
  // Reaching its further nodes may cost more than fetching all of it.
  const uint64_t further = weights.size() - std::min(weights.size(), count);
  if (is_asked_for
          ? further * senders * kMessageCostBytes > neighbour.bytes + bytes_of(request.runs)
          : weights.size() > kMostScatter * count) {
    return false;
  }
  double total = 0;
  for (const auto& [key, weight] : sample) {
    weights[other.nodes[other.index_at(key)]] += weight;
    total += weight;
  }
  const auto nodes = static_cast<double>(count);
  // What chance alone adds to the heaviest node's part of the sample.
  const double noise =
      std::sqrt(2 * std::log(nodes) * nodes / static_cast<double>(1 + sample.size()));
  const double allowed = (is_asked_for ? kMostImbalance : kMostUnaskedImbalance) + noise;
  return std::ranges::max(std::views::values(weights)) * nodes <=
         allowed * total + kSlackBytes * nodes;
}

uint64_t rows_of(const GatherRequest& request) {
  uint64_t rows = 0;
  for (const RowRun& run : request.runs) {
    rows += run.rows;
  }
  return rows;
}

// A table with the same columns and nearly as many rows very likely has the same keys too. Its
// positions may differ, so that holds for no table that was cut by them.
const Precedent* find_precedent(const Router& router, const Step& step,
                                const GatherRequest& request, std::span<const Precedent> all) {
  const auto may_keep = [&](NodeId node) { return router.may_keep_rows(node, step.inventory); };
  const uint64_t rows = rows_of(request);
  for (const Precedent& precedent : all | std::views::reverse) {
    const Placement& table = precedent.placement;
    const auto [fewer, more] = std::minmax(rows, precedent.rows);
    if (request.whole_keys && table.whole_keys && table.schema == request.schema &&
        precedent.beside == request.beside && more - fewer <= fewer / kRowsPerNewRow &&
        std::ranges::all_of(table.nodes, may_keep) && CW_OPTIMISE("placed_as_before")) {
      return &precedent;
    }
  }
  return nullptr;
}

void take_place_of(const Placement& other, Placement& table) {
  table.nodes = other.nodes;
  table.cuts = other.cuts;
}

}  // namespace

Task<ChosenPlacement> choose_placement(Router& router, const Step& step,
                                       const GatherRequest& request,
                                       std::span<const Neighbour> others,
                                       std::vector<Precedent>& precedents, NodeShare share) {
  const uint64_t bytes = bytes_of(request.runs);
  ChosenPlacement chosen{
      {.table = step.table,
       .schema = request.schema,
       .nodes = choose_nodes(router, step.inventory, 1 + bytes / share.least_bytes),
       .whole_keys = request.whole_keys,
       .position = request.position},
      std::vector<bool>(request.runs.size())};
  Placement& table = chosen.placement;
  std::vector<const Placement*> placements;
  std::ranges::transform(others, std::back_inserter(placements), &Neighbour::placement);
  const size_t worthy = table.nodes.size();
  auto in_place = worthy > 1 ? find_in_place(request, worthy, placements) : std::nullopt;
  const auto is_left_out = [&](NodeId node) {
    return share.wanted.contains(node) && std::ranges::count(in_place->nodes, node) == 0;
  };
  if (in_place && std::ranges::any_of(table.nodes, is_left_out)) in_place.reset();
  const size_t most_nodes = std::max<uint64_t>(kMostScatter * worthy, bytes / kLeastStayingBytes);
  const bool is_thin =
      in_place && std::set(in_place->nodes.begin(), in_place->nodes.end()).size() > most_nodes &&
      CW_OPTIMISE("thin_tables_move");
  if (in_place && !is_thin) {
    CW_PROBE("exchange.left_in_place");
    table.nodes = std::move(in_place->nodes);
    table.cuts = std::move(in_place->cuts);
    chosen.stays = std::move(in_place->stays);
    co_return chosen;
  }

  // Each owner gets a message from each sender, so each costs the whole cluster.
  std::set<NodeId> all_senders;
  for (const RowRun& run : request.runs) {
    all_senders.insert(run.id.node);
  }
  // Sorted runs go to one or two, and forwarded rows take one message to each cell or seat.
  const Layout& layout = router.view().layout();
  const uint64_t pooled = router.is_meshed() ? 1 : layout.nodes().size() / layout.cells().size();
  const uint64_t senders = is_thin ? 1 : 1 + all_senders.size() / pooled;
  // There each owner hears from each forwarder too.
  const uint64_t messages =
      is_thin ? 1 : senders + std::min<uint64_t>(pooled, all_senders.size()) - 1;
  // With this much for each, all the messages together cost what one owner's rows do. It gets half,
  // since every job's rounds wait for a node that is busy with them.
  const auto even =
      static_cast<uint64_t>(std::sqrt(double(bytes) * double(messages * kMessageCostBytes)));
  const uint64_t each = messages > kFewMessages ? std::min(even / 2, share.most_bytes) : 0;
  if (each > share.least_bytes && 1 + bytes / each < worthy && CW_OPTIMISE("few_owners")) {
    table.nodes.resize(1 + bytes / each);
  }
  const auto spread = [&](rows::Sample sample) {
    for (const Neighbour& other : others) {
      if (!may_lie_beside(request, other, sample, table.nodes.size(), senders)) continue;
      CW_PROBE("exchange.placed_beside");
      return take_place_of(*other.placement, table);
    }
    table.cuts = rows::choose_cuts(request.schema, std::move(sample), table.nodes.size(),
                                   request.whole_keys);
    table.nodes.resize(table.cuts.size() + 1);
  };
  if (table.nodes.size() > 1) {
    if (rows::Sample sample = foresee_keys(request, table.nodes.size()); !sample.empty()) {
      spread(std::move(sample));
    } else if (const Precedent* like = find_precedent(router, step, request, precedents)) {
      CW_PROBE("exchange.placed_as_before");
      take_place_of(like->placement, table);
    } else {
      spread(co_await sample_of(router, step, request, table.nodes.size()));
      chosen.was_sampled = true;
      if (precedents.size() == kMostPrecedents) precedents.erase(precedents.begin());
      precedents.push_back({table, rows_of(request), request.beside});
    }
  }
  for (size_t i = 0; table.cuts.empty() && i < request.runs.size(); ++i) {
    chosen.stays[i] = request.runs[i].id.node == table.nodes.front();
  }
  co_return chosen;
}

}  // namespace chunkwise::exchange
