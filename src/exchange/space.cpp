#include "exchange/space.h"

#include "base/probe.h"
#include "exchange/in_place.h"
#include "rows/rename.h"

namespace chunkwise::exchange {
namespace {

constexpr size_t kMostTables = 4096;
constexpr size_t kMostSides = 64;
// A node is not worth bringing in for less.
constexpr uint64_t kLeastBytesPerNode = 256 << 10;
constexpr uint64_t kSampledKeysPerNode = 128;
// A table lies beside another unless that would give one node this many times its share.
constexpr double kMostImbalance = 2;

// How one cell's rows are divided among its nodes.
struct Group {
  std::vector<Target> targets;
  std::vector<Key> cuts;
};

// The weight on the busiest node, as a share of the whole.
double heaviest_share(const rows::Sample& sample, const Placement& placement) {
  std::map<NodeId, double> weights;
  double total = 0;
  double heaviest = 0;
  for (const auto& [key, weight] : sample) {
    heaviest = std::max(heaviest, weights[placement.nodes[placement.index_at(key)]] += weight);
    total += weight;
  }
  return heaviest / total;
}

}  // namespace

Space::Space(Depot& depot, Schema schema)
    : depot_(depot),
      view_(depot.view_),
      schema_(std::move(schema)),
      inventory_{{view_.self(), depot.env_.random().next()}} {
  depot_.driven_[inventory_.space] = &inventory_;
}

Space::~Space() {
  const SpaceId space = inventory_.space;
  depot_.driven_.erase(space);
  depot_.stocks_.erase(space);
  if (involved_.empty()) return;
  depot_.shelf_.sweep();
  // Any other node, and any that misses this, finds out when it next asks.
  std::vector<Letter<FreeSpace>> letters;
  for (const NodeId node : involved_) {
    if (node != view_.self() && !depot_.courier_.seems_down(node))
      letters.push_back({node, {space}});
  }
  depot_.tasks_.spawn([&courier = depot_.courier_, letters = std::move(letters)]() -> Task<> {
    co_await attempt(courier.call_all(letters));
  });
}

void Space::announce() {
  ++inventory_.version;
  depot_.follow(inventory_);
}

void Space::drop(ScratchId table) {
  tables_.erase(table);
  std::erase(inventory_.tables, table);
  announce();
}

void Space::drop_runs() {
  ++inventory_.run_generation;
  announce();
}

Task<RowRun> Space::write(RunRows rows) {
  const RowRun run = rows.describe(depot_.name_piece());
  std::vector<RunRows> runs;
  runs.push_back(std::move(rows));
  co_await depot_.keep_runs(inventory_, run.id, std::move(runs));
  co_return run;
}

const Placement& Space::placement_of(ScratchId table) const {
  const auto found = tables_.find(table);
  if (found == tables_.end()) {
    throw Error(ErrorCode::kInvalidInput, "the job has no scratch table {}", table);
  }
  return found->second;
}

PlacedSource Space::place(const Source& source) const {
  if (source.sides.size() > kMostSides) {
    throw Error(ErrorCode::kLimitExceeded, "a loop joins over {} collections", kMostSides);
  }
  PlacedSource placed{inventory_};
  if (source.table) placed.table = placement_of(source.table);
  if (source.table) placed.places = source.places;
  placed.own_columns = schema_of(placed).columns.size();
  for (const Side& side : source.sides) {
    placed.sides.push_back({placement_of(side.table), side.columns});
  }
  return placed;
}

Schema Space::schema_of(const PlacedSource& source) const {
  Schema schema = source.table ? source.table->schema : schema_;
  if (!source.places.empty()) schema = rows::rename(schema, source.places);
  for (const PlacedSide& side : source.sides) {
    schema = joined_schema(std::move(schema), side.placement.schema, side.columns);
  }
  return schema;
}

Task<> Space::watch(const PlacedSource& source) {
  return depot_.courier_.watch(source.table ? source.table->nodes : std::vector<NodeId>());
}

template <class Call>
Task<std::vector<typename Call::Reply>> Space::ask(std::vector<Letter<Call>> letters) {
  for (Letter<Call>& letter : letters) {
    involved_.insert(letter.to);
    letter.body.step.id = depot_.env_.random().next();
  }
  return depot_.courier_.call_all(std::move(letters));
}

Task<ScratchTable> Space::gather(GatherRequest request) {
  request.validate();
  if (tables_.size() >= kMostTables) {
    throw Error(ErrorCode::kLimitExceeded, "the job keeps over {} large collections at once",
                kMostTables);
  }
  last_table_ = last_table_.next();
  inventory_.tables.push_back(last_table_);
  announce();
  Gathering gathering{.step = {inventory_, last_table_, request.schema}, .made = {last_table_}};
  for (const RowRun& run : request.runs) {
    gathering.made.rows += run.rows;
    gathering.made.bytes += run.bytes;
  }
  gathering.request = std::move(request);

  Placement placement = co_await choose_placement(gathering);
  co_await move_rows(gathering, placement);
  co_await sort_rows(gathering, placement);
  tables_[gathering.made.id] = std::move(placement);
  co_return gathering.made;
}

// The same list for every table of a job, so that tables with like keys lie on like nodes. It
// starts here, since a small table is mostly read by the driver, and keeps each cell's nodes
// together.
std::vector<NodeId> Space::choose_nodes(const Gathering& gathering) const {
  const uint64_t wanted =
      gathering.request.one_part ? 1 : 1 + gathering.made.bytes / kLeastBytesPerNode;
  const Layout& layout = view_.layout();
  std::vector<NodeId> nodes{view_.self()};
  const auto add = [&](const std::vector<NodeId>& cell) {
    for (size_t i = 0; i < cell.size() && nodes.size() < wanted; ++i) {
      const NodeId node = cell[(inventory_.space.number % cell.size() + i) % cell.size()];
      if (node != view_.self() && !layout.node(node)->draining &&
          !view_.is_spared(*layout.node(node)) && !depot_.courier_.seems_down(node)) {
        nodes.push_back(node);
      }
    }
  };
  const auto own = layout.cells().lower_bound(view_.cell());
  std::for_each(own, layout.cells().end(), [&](const auto& cell) { add(cell.second); });
  std::for_each(layout.cells().begin(), own, [&](const auto& cell) { add(cell.second); });
  return nodes;
}

Task<Placement> Space::choose_placement(Gathering& gathering) {
  GatherRequest& request = gathering.request;
  Placement placement{.table = gathering.made.id,
                      .schema = request.schema,
                      .nodes = choose_nodes(gathering),
                      .whole_keys = request.whole_keys,
                      .one_part = request.one_part};
  const bool is_spread = placement.nodes.size() > 1;
  auto in_place = is_spread ? find_in_place(request, placement.nodes.size()) : std::nullopt;
  for (size_t i = 0; i < request.runs.size(); ++i) {
    RowRun& run = request.runs[i];
    const bool stays =
        in_place ? in_place->stays[i] : !is_spread && run.id.node == placement.nodes.front();
    Input& input = (stays ? gathering.staying : gathering.inputs)[run.id.node];
    run.ends.reset();
    input.runs.push_back(run);
    input.position = request.position;
  }
  if (in_place) {
    CW_PROBE("exchange.left_in_place");
    placement.nodes = std::move(in_place->nodes);
    placement.cuts = std::move(in_place->cuts);
  } else if (is_spread) {
    co_await choose_cuts(gathering, placement);
  }
  co_return placement;
}

Task<> Space::choose_cuts(const Gathering& gathering, Placement& placement) {
  const GatherRequest& request = gathering.request;
  const size_t count = placement.nodes.size();
  std::vector<Letter<TakeSample>> letters;
  for (const auto& [node, input] : gathering.inputs) {
    const auto most =
        static_cast<uint32_t>(kSampledKeysPerNode * (1 + (count - 1) / gathering.inputs.size()));
    letters.push_back({node, {gathering.step, input, most}});
  }
  rows::Sample sample;
  for (rows::Sample& part : co_await ask(std::move(letters))) {
    std::ranges::move(part, std::back_inserter(sample));
  }
  if (request.beside && *request.beside) {
    const Placement& other = placement_of(*request.beside);
    const auto straddles = [&](const Key& cut) { return may_straddle(request.schema, cut); };
    if (heaviest_share(sample, other) * static_cast<double>(count) <= kMostImbalance &&
        !(request.whole_keys && std::ranges::any_of(other.cuts, straddles))) {
      CW_PROBE("exchange.placed_beside");
      placement.nodes = other.nodes;
      placement.cuts = other.cuts;
      co_return;
    }
  }
  placement.cuts = rows::choose_cuts(request.schema, std::move(sample), count, request.whole_keys);
  placement.nodes.resize(placement.cuts.size() + 1);
}

Task<> Space::move_rows(const Gathering& gathering, const Placement& placement) {
  const Layout& layout = view_.layout();
  const auto cell_of = [&](NodeId node) {
    const NodeInfo* info = layout.node(node);
    if (info == nullptr) throw lost_on(node, "it is not in the cluster");
    return info->cell;
  };
  std::map<CellId, Group> groups;
  std::vector<CellId> cells;  // In key order.
  std::vector<Key> cell_cuts;
  for (size_t i = 0; i < placement.nodes.size(); ++i) {
    const CellId cell = cell_of(placement.nodes[i]);
    if (cells.empty() || cells.back() != cell) {
      if (i > 0) cell_cuts.push_back(placement.cuts[i - 1]);
      cells.push_back(cell);
    }
    Group& group = groups[cell];
    if (!group.targets.empty()) group.cuts.push_back(placement.cuts[i - 1]);
    group.targets.push_back({placement.nodes[i]});
  }

  std::vector<Letter<Deal>> first_hops;
  std::vector<Letter<Deal>> second_hops;
  std::set<NodeId> relays;
  for (const auto& [node, input] : gathering.inputs) {
    if (groups.size() == 1 && groups.contains(cell_of(node))) {
      const Group& group = groups.begin()->second;
      second_hops.push_back({node, {gathering.step, input, group.cuts, group.targets}});
      continue;
    }
    Deal deal{gathering.step, input, cell_cuts};
    for (const CellId cell : cells) {
      const Group& group = groups.at(cell);
      const NodeId relay = depot_.courier_.counterpart(node, cell);
      if (!relay) throw lost_on(group.targets.front().node, "its whole cell is down");
      deal.targets.push_back({relay, kRelayInbox});
      if (!relays.insert(relay).second) continue;
      second_hops.push_back(
          {relay, {gathering.step, {.inbox = kRelayInbox}, group.cuts, group.targets}});
    }
    first_hops.push_back({node, std::move(deal)});
  }
  if (!first_hops.empty()) CW_PROBE("exchange.two_hops");
  co_await ask(std::move(first_hops));
  co_await ask(std::move(second_hops));
}

Task<> Space::sort_rows(Gathering& gathering, const Placement& placement) {
  std::map<NodeId, std::vector<KeyInterval>> intervals;
  for (size_t i = 0; i < placement.nodes.size(); ++i) {
    intervals[placement.nodes[i]].push_back(placement.interval(i));
  }
  std::vector<Letter<Sort>> letters;
  for (auto& [node, keys] : intervals) {
    Input& input = gathering.staying[node];
    input.inbox = kOwnInbox;
    letters.push_back(
        {node,
         {gathering.step, std::move(input), std::move(keys), gathering.request.joined_bytes}});
  }
  uint64_t rows = 0;
  for (const uint64_t sorted : co_await ask(std::move(letters))) {
    rows += sorted;
  }
  // A node that was restarted between two steps has forgotten what it was sent.
  if (rows != gathering.made.rows) {
    CW_PROBE("exchange.rows_missing");
    throw Error(ErrorCode::kScratchLost, "{} rows of the job's state were sent and {} arrived",
                gathering.made.rows, rows);
  }
}

}  // namespace chunkwise::exchange
