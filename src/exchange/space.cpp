#include "exchange/space.h"

#include <ranges>

#include "exchange/gathering.h"
#include "rows/rename.h"

namespace chunkwise::exchange {
namespace {

constexpr size_t kMostTables = 4096;
constexpr size_t kMostSides = 64;
constexpr size_t kMostNeighbours = 3;

std::vector<ScratchId> tables_of(const Source& source) {
  std::vector<ScratchId> tables;
  if (source.table) tables.push_back(source.table);
  std::ranges::transform(source.sides, std::back_inserter(tables), &Side::table);
  return tables;
}

}  // namespace

Space::Space(Depot& depot, std::set<NodeId> avoided)
    : depot_(depot), view_(depot.view_), inventory_{{view_.self(), depot.env_.random().next()}} {
  inventory_.avoided = std::move(avoided);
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
  std::set<uint64_t> waiting;
  for (const Table& table : std::views::values(tables_)) {
    if (!table.placement.unsorted.empty()) waiting.insert(table.run_generation);
  }
  inventory_.waiting_generations.assign(waiting.begin(), waiting.end());
  depot_.follow(inventory_);
}

Inventory Space::dated_inventory() const {
  Inventory inventory = inventory_;
  inventory.age_nanoseconds = (depot_.env_.now() - started_).count();
  return inventory;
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
  co_await depot_.keep_rows(inventory_, run.id, std::move(rows));
  co_return run;
}

Task<Annex> Space::annex(Bytes arguments) {
  const std::shared_ptr<Stock> stock = depot_.stock_of(inventory_);
  co_return co_await stock->annexes().add(std::move(arguments));
}

const Placement& Space::placement_of(ScratchId table) const {
  const auto found = tables_.find(table);
  if (found == tables_.end()) {
    throw Error(ErrorCode::kInvalidInput, "the job has no scratch table {}", table);
  }
  return found->second.placement;
}

PlacedSource Space::place(const Source& source, const Schema& stored) const {
  if (source.sides.size() > kMostSides) {
    throw Error(ErrorCode::kLimitExceeded, "a loop joins over {} collections", kMostSides);
  }
  PlacedSource placed{dated_inventory()};
  if (source.table) placed.table = placement_of(source.table);
  if (source.table) placed.places = source.places;
  placed.own_columns = schema_of(placed, stored).columns.size();
  for (const Side& side : source.sides) {
    placed.sides.push_back({placement_of(side.table), side.columns});
  }
  return placed;
}

Schema Space::schema_of(const PlacedSource& source, const Schema& stored) {
  Schema schema = source.table ? source.table->schema : stored;
  if (!source.places.empty()) schema = rows::rename(schema, source.places);
  for (const PlacedSide& side : source.sides) {
    schema = joined_schema(std::move(schema), side.placement.schema, side.columns);
  }
  return schema;
}

Task<> Space::watch(const PlacedSource& source) {
  return depot_.courier_.watch(source.table ? source.table->nodes : std::vector<NodeId>(),
                               source.inventory);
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
  ScratchTable made{.id = last_table_, .bytes = bytes_of(request.runs)};
  for (const RowRun& run : request.runs) {
    made.rows += run.rows;
  }
  Step step{dated_inventory(), made.id, request.schema};
  std::vector<const Placement*> others = neighbours_of(request);
  Gathering gathering(depot_.env_, view_, depot_.courier_, std::move(step), std::move(request),
                      std::move(others), involved_, depot_.least_bytes_per_node_);
  Placement placement = co_await gathering.run();
  const bool is_local = placement.nodes == std::vector{view_.self()};
  tables_[made.id] = {std::move(placement), inventory_.run_generation};
  if (is_local) co_await prepare({made.id}, /*for_round=*/false);
  co_return made;
}

// An iteration makes tables with the same keys again and again, and joins them.
std::vector<const Placement*> Space::neighbours_of(const GatherRequest& request) const {
  const auto leading_type = [](const Schema& schema) { return schema.columns[schema.key[0]].type; };
  std::vector<const Placement*> others;
  if (request.beside && *request.beside) others.push_back(&placement_of(*request.beside));
  for (const Table& table : std::views::values(tables_) | std::views::reverse) {
    if (others.size() == kMostNeighbours) break;
    const Placement& other = table.placement;
    const auto is_same = [&](const Placement* known) { return known->cuts == other.cuts; };
    if (!other.cuts.empty() && leading_type(other.schema) == leading_type(request.schema) &&
        std::ranges::none_of(others, is_same)) {
      others.push_back(&other);
    }
  }
  return others;
}

Task<> Space::prepare(Source source, bool for_round) {
  std::set<NodeId> readers;
  if (for_round && source.table) {
    if (source.sides.empty()) co_return;
    const std::vector<NodeId>& nodes = placement_of(source.table).nodes;
    readers.insert(nodes.begin(), nodes.end());
  }
  std::vector<Letter<Sort>> letters;
  std::vector<std::pair<ScratchId, NodeId>> asked;
  for (const ScratchId id : tables_of(source)) {
    const Placement& table = placement_of(id);
    for (const NodeId node : std::views::keys(table.unsorted)) {
      if (readers.contains(node)) continue;
      letters.push_back({node, *Sort::on(node, dated_inventory(), table)});
      asked.emplace_back(id, node);
    }
  }
  if (letters.empty()) co_return;
  co_await depot_.courier_.call_all(std::move(letters));
  for (const auto& [id, node] : asked) {
    if (tables_.contains(id)) tables_.at(id).placement.unsorted.erase(node);
  }
}

void Space::note_readers(const Source& source, std::span<const uint32_t> nodes) {
  if (!source.table) return;
  for (const ScratchId id : tables_of(source)) {
    for (const uint32_t node : nodes) {
      tables_.at(id).placement.unsorted.erase(NodeId{node});
    }
  }
}

}  // namespace chunkwise::exchange
