#include "exchange/space.h"

#include "base/probe.h"

namespace chunkwise::exchange {
namespace {

constexpr size_t kMostTables = 4096;
constexpr size_t kMostSides = 64;
// A node is not worth bringing in for less.
constexpr uint64_t kLeastBytesPerNode = 256 << 10;
constexpr uint64_t kSampledKeysPerNode = 128;
// A table lies beside another unless that would give one node this many times its share.
constexpr double kMostImbalance = 2;

// The nodes of `placement` that are neighbours in key order and in one cell.
struct Group {
  CellId cell;
  std::vector<Target> targets;
  std::vector<Key> cuts;
};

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
  for (const NodeId node : involved_) {
    if (node == view_.self()) continue;
    depot_.tasks_.spawn([&courier = depot_.courier_, node, space]() -> Task<> {
      co_await attempt(courier.call(node, FreeSpace{space}));
    });
  }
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
  placed.own_columns = (placed.table ? placed.table->schema : schema_).columns.size();
  for (const Side& side : source.sides) {
    placed.sides.push_back({placement_of(side.table), side.columns});
  }
  return placed;
}

Schema Space::schema_of(const PlacedSource& source) const {
  Schema schema = source.table ? source.table->schema : schema_;
  for (const PlacedSide& side : source.sides) {
    schema = joined_schema(std::move(schema), side.placement.schema, side.columns);
  }
  return schema;
}

Task<> Space::watch(const PlacedSource& source) {
  return depot_.courier_.watch(source.table ? source.table->nodes : std::vector<NodeId>());
}

template <class Call>
Task<typename Call::Reply> Space::ask(NodeId node, Call call) {
  involved_.insert(node);
  call.step.id = depot_.env_.random().next();
  return depot_.courier_.call(node, std::move(call));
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
  for (const RowRun& run : std::exchange(request.runs, {})) {
    Input& input = gathering.inputs[run.id.node];
    input.runs.push_back(run);
    input.position = request.position;
    gathering.made.rows += run.rows;
    gathering.made.bytes += run.bytes;
  }
  gathering.request = std::move(request);

  Placement placement = co_await choose_placement(gathering);
  const bool moved = placement.nodes.size() > 1 || gathering.inputs.size() > 1 ||
                     !gathering.inputs.contains(placement.nodes.front());
  if (moved) co_await move_rows(gathering, placement);
  co_await sort_rows(gathering, placement, moved);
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
      if (node != view_.self() && !layout.node(node)->draining && !layout.node(node)->dedicated &&
          !depot_.courier_.seems_down(node)) {
        nodes.push_back(node);
      }
    }
  };
  const auto own = layout.cells().lower_bound(view_.cell());
  std::for_each(own, layout.cells().end(), [&](const auto& cell) { add(cell.second); });
  std::for_each(layout.cells().begin(), own, [&](const auto& cell) { add(cell.second); });
  return nodes;
}

Task<Placement> Space::choose_placement(const Gathering& gathering) {
  const GatherRequest& request = gathering.request;
  Placement placement{.table = gathering.made.id,
                      .schema = request.schema,
                      .nodes = choose_nodes(gathering),
                      .whole_keys = request.whole_keys,
                      .one_part = request.one_part};
  const size_t count = placement.nodes.size();
  if (count == 1) co_return placement;

  std::vector<Task<rows::Sample>> asked;
  for (const auto& [node, input] : gathering.inputs) {
    const auto most =
        static_cast<uint32_t>(kSampledKeysPerNode * (1 + (count - 1) / gathering.inputs.size()));
    asked.push_back(ask(node, TakeSample{gathering.step, input, most}));
  }
  rows::Sample sample;
  for (rows::Sample& part : co_await when_all(std::move(asked))) {
    std::ranges::move(part, std::back_inserter(sample));
  }
  if (request.beside && *request.beside) {
    const Placement& other = placement_of(*request.beside);
    const auto straddles = [&](const Key& cut) { return may_straddle(request.schema, cut); };
    if (rows::heaviest_share(sample, other.cuts) * static_cast<double>(count) <= kMostImbalance &&
        !(request.whole_keys && std::ranges::any_of(other.cuts, straddles))) {
      CW_PROBE("exchange.placed_beside");
      placement.nodes = other.nodes;
      placement.cuts = other.cuts;
      co_return placement;
    }
  }
  placement.cuts = rows::choose_cuts(request.schema, std::move(sample), count, request.whole_keys);
  placement.nodes.resize(placement.cuts.size() + 1);
  co_return placement;
}

Task<> Space::move_rows(const Gathering& gathering, const Placement& placement) {
  const Layout& layout = view_.layout();
  const auto cell_of = [&](NodeId node) {
    const NodeInfo* info = layout.node(node);
    if (info == nullptr) throw lost_on(node, "it is not in the cluster");
    return info->cell;
  };
  std::vector<Group> groups;
  std::vector<Key> group_cuts;
  for (size_t i = 0; i < placement.nodes.size(); ++i) {
    const CellId cell = cell_of(placement.nodes[i]);
    const bool begins = groups.empty() || groups.back().cell != cell;
    if (i > 0) (begins ? group_cuts : groups.back().cuts).push_back(placement.cuts[i - 1]);
    if (begins) groups.push_back({cell});
    groups.back().targets.push_back({placement.nodes[i]});
  }

  std::vector<Task<Empty>> first_hops;
  std::vector<Task<Empty>> second_hops;
  std::set<std::pair<NodeId, uint32_t>> relays;
  for (const auto& [node, input] : gathering.inputs) {
    const CellId cell = cell_of(node);
    if (groups.size() == 1 && cell == groups.front().cell) {
      second_hops.push_back(
          ask(node, Deal{gathering.step, input, groups.front().cuts, groups.front().targets}));
      continue;
    }
    Deal deal{gathering.step, input, group_cuts};
    for (uint32_t i = 0; i < groups.size(); ++i) {
      const NodeId relay = depot_.courier_.counterpart(node, groups[i].cell);
      if (!relay) throw lost_on(groups[i].targets.front().node, "its whole cell is down");
      deal.targets.push_back({relay, kOwnInbox + 1 + i});
      if (!relays.emplace(relay, i).second) continue;
      const Input relayed{.inbox = deal.targets.back().inbox};
      second_hops.push_back(
          ask(relay, Deal{gathering.step, relayed, groups[i].cuts, groups[i].targets}));
    }
    first_hops.push_back(ask(node, std::move(deal)));
  }
  if (!first_hops.empty()) CW_PROBE("exchange.two_hops");
  co_await when_all(std::move(first_hops));
  co_await when_all(std::move(second_hops));
}

Task<> Space::sort_rows(Gathering& gathering, const Placement& placement, bool moved) {
  std::vector<Task<uint64_t>> sorts;
  for (size_t i = 0; i < placement.nodes.size(); ++i) {
    const NodeId node = placement.nodes[i];
    Input input = moved ? Input{.inbox = kOwnInbox} : std::move(gathering.inputs[node]);
    sorts.push_back(ask(node, Sort{gathering.step, std::move(input), placement.interval(i)}));
  }
  uint64_t rows = 0;
  for (const uint64_t sorted : co_await when_all(std::move(sorts))) {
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
