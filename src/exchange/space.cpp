#include "exchange/space.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/optimisation.h"
#include "base/probe.h"
#include "exchange/in_place.h"
#include "exchange/routes.h"

namespace chunkwise::exchange {
namespace {

constexpr size_t kMostTables = 4096;
constexpr size_t kMostSides = 64;
constexpr size_t kMostNeighbours = 3;
constexpr uint64_t kMostMirroredBytes = 4 << 20;  // Of a side, for each cell.

// A table gets another node for this much, which is some 10 ms of work for each of its workers.
// Nodes with little memory share sooner.
constexpr uint64_t kBytesPerWorker = 2 << 20;
constexpr uint64_t kLeastBytesPerNode = 256 << 10;
constexpr uint64_t kMemoryPerShareByte = 256;
constexpr uint64_t kMemoryPerMostByte = 128;

std::vector<ScratchId> tables_of(const Source& source) {
  std::vector<ScratchId> tables;
  if (source.table) tables.push_back(source.table);
  std::ranges::transform(source.sides, std::back_inserter(tables), &Side::table);
  return tables;
}

std::string columns_of(const Schema& schema) {
  std::string text;
  for (const Column& column : schema.columns) {
    text += fmt::format(" {}{}", column.is_hashed ? "hashed " : "", name_of(column.type));
  }
  return text;
}

NodeShare share_for(const ScratchOptions& options) {
  const uint64_t roomy = options.job_memory_bytes / kMemoryPerShareByte;
  return {std::clamp(roomy, kLeastBytesPerNode, options.threads * kBytesPerWorker),
          options.job_memory_bytes / kMemoryPerMostByte};
}

}  // namespace

Space::Space(ScratchStore& store, std::set<NodeId> avoided)
    : store_(store), inventory_{{view_.self(), store.env_.random().next()}} {
  once_avoided_ = inventory_.avoided = std::move(avoided);
  store_.driven_[inventory_.space] = &inventory_;
}

Space::~Space() {
  const SpaceId space = inventory_.space;
  store_.driven_.erase(space);
  if ((store_.jobs_.erase(space) > 0 || last_table_) && CW_OPTIMISE("news_of_ended_jobs"))
    store_.ended_.note(space, store_.env_.now());
  if (owners_.empty()) return;
  store_.spill_store_.sweep();
  // Any other node, and any that misses this, hears of it or finds out when it next asks.
  std::vector<Routed<FreeSpace>> calls;
  for (const NodeId node : owners_) {
    if (node != view_.self() && !router_.seems_down(node)) calls.push_back({node, {space}});
  }
  store_.tasks_.spawn([&router = router_, calls = std::move(calls)]() -> Task<> {
    co_await attempt(router.call_all(calls));
  });
}

void Space::announce() {
  ++inventory_.version;
  std::set<uint64_t> waiting;
  for (const Table& table : std::views::values(tables_)) {
    if (!table.placement.unsorted.empty()) waiting.insert(table.run_generation);
  }
  inventory_.waiting_generations.assign(waiting.begin(), waiting.end());
  store_.follow(inventory_);
}

Inventory Space::dated_inventory() const {
  Inventory inventory = inventory_;
  inventory.age_nanoseconds = (store_.env_.now() - started_).count();
  return inventory;
}

void Space::adopt(Placement placement, uint64_t bytes, const std::set<NodeId>& left) {
  const ScratchId id = placement.table;
  if (!tables_.contains(id))
    inventory_.tables.insert(std::ranges::lower_bound(inventory_.tables, id), id);
  owners_.insert(placement.nodes.begin(), placement.nodes.end());
  tables_[id].placement = std::move(placement);
  tables_[id].bytes = bytes;
  tables_[id].left = left;
  ++moves_;
  announce();
}

void Space::avoid(const std::set<NodeId>& nodes) {
  if (inventory_.avoided == nodes) return;
  inventory_.avoided = nodes;
  precedents_.clear();
  once_avoided_.insert(nodes.begin(), nodes.end());
  ++moves_;
  announce();
}

void Space::drop(ScratchId table) {
  tables_.erase(table);
  std::erase(inventory_.tables, table);
  announce();
}

void Space::drop_runs() {
  copies_.clear();
  ++inventory_.run_generation;
  announce();
}

void Space::note_copies(const RunCopies& copies) {
  for (const uint64_t piece : copies.pieces) {
    copies_[piece] = {copies.node, copies.incarnation};
  }
}

void Space::prefer_copies(std::vector<RowRun>& runs) const {
  for (RowRun& run : runs) {
    const auto copy = copies_.find(run.id.piece);
    if (copy == copies_.end()) continue;
    const auto [node, incarnation] = copy->second;
    if (router_.may_keep_rows(node, inventory_) &&
        view_.layout().node(node)->incarnation == incarnation) {
      run.id.node = node;
    }
  }
}

Task<RowRun> Space::write(RunRows rows) {
  const RowRun run = rows.describe(store_.name_piece());
  co_await store_.keep_rows(inventory_, run.id, std::move(rows));
  co_return run;
}

Task<Broadcast> Space::broadcast(Bytes arguments, std::set<NodeId> readers) {
  const std::shared_ptr<JobScratch> job = store_.scratch_of(inventory_);
  co_return co_await job->broadcasts().add(std::move(arguments), std::move(readers));
}

const Space::Table& Space::table_of(ScratchId id) const {
  const auto found = tables_.find(id);
  if (found == tables_.end()) {
    throw Error(ErrorCode::kInvalidInput, "the job has no scratch table {}", id);
  }
  return found->second;
}

PlacedSource Space::place(const Source& source, const Schema& stored) const {
  if (source.sides.size() > kMostSides) {
    throw Error(ErrorCode::kLimitExceeded, "a loop joins over {} collections", kMostSides);
  }
  PlacedSource placed{dated_inventory()};
  if (source.table) placed.table = table_of(source.table).placement;
  placed.own_columns = schema_of(placed, stored).columns.size();
  for (const Side& side : source.sides) {
    const Table& table = table_of(side.table);
    const size_t cells = view_.layout().cells().size();
    const bool is_mirrored =
        !source.table && !router_.is_meshed() && 2 * table.placement.nodes.size() <= cells &&
        table.bytes <= cells * kMostMirroredBytes && CW_OPTIMISE("mirrored_sides");
    placed.sides.push_back({table.placement, side.columns, is_mirrored});
  }
  return placed;
}

Schema Space::schema_of(const PlacedSource& source, const Schema& stored) {
  Schema schema = source.table ? source.table->schema : stored;
  for (const PlacedSide& side : source.sides) {
    if (side.placement.schema.is_hashed() != schema.is_hashed()) {
      throw Error(ErrorCode::kInvalidInput,
                  "a side is not in the order of the table that it joins");
    }
    schema = joined_schema(std::move(schema), side.placement.schema, side.columns);
  }
  return schema;
}

Task<> Space::watch(ScratchId table) {
  return router_.watch(table_of(table).placement.nodes, dated_inventory());
}

Task<ScratchTable> Space::gather(GatherRequest request) {
  request.validate();
  prefer_copies(request.runs);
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
  Placement placement = co_await make_table(made, request);
  spdlog::debug("scratch table {} has {} rows and {} bytes from {} runs, on {} nodes:{}", made.id,
                made.rows, made.bytes, request.runs.size(), placement.unsorted.size(),
                columns_of(request.schema));
  const bool is_local = placement.nodes == std::vector{view_.self()};
  tables_[made.id] = {std::move(placement), made.bytes, inventory_.run_generation,
                      inventory_.avoided};
  if (is_local) co_await prepare({made.id}, /*for_round=*/false);
  co_return made;
}

Task<Placement> Space::make_table(ScratchTable& table, const GatherRequest& request) {
  const Step step{dated_inventory(), table.id, request.schema, kShuffleStep};
  const std::vector<Neighbour> others = neighbours_of(request);
  NodeShare share = share_for(store_.options_);
  share.wanted = once_avoided_;
  auto [placement, stays, was_sampled] =
      co_await choose_placement(router_, step, request, others, precedents_, std::move(share));
  waits_ += was_sampled ? 1 : 0;
  placement.blocking = blocking_for(request, placement.nodes.size());
  for (size_t i = 0; i < placement.nodes.size(); ++i) {
    placement.unsorted[placement.nodes[i]].keys.push_back(placement.interval(i));
    owners_.insert(placement.nodes[i]);
  }
  std::map<NodeId, Input> inputs;
  for (size_t i = 0; i < request.runs.size(); ++i) {
    RowRun run = request.runs[i];
    run.hashes = {};
    const auto ends = std::exchange(run.ends, std::nullopt);
    if (stays[i]) {
      Unsorted& own = placement.unsorted[run.id.node];
      own.rows += own.runs.emplace_back(run).rows;
      continue;
    }
    if (ends) {
      run.ends = {moved(request, ends->first, run.first_position),
                  moved(request, ends->second, run.first_position)};
    }
    inputs[run.id.node].runs.push_back(std::move(run));
  }
  if (const uint64_t folded = co_await shuffle(step, placement, std::move(inputs), request.folds)) {
    table.bytes -= table.bytes / std::max(table.rows, folded) * folded;
    table.rows -= folded;
  }
  co_return std::move(placement);
}

Blocking Space::blocking_for(const GatherRequest& request, uint64_t owners) const {
  // Rows that join this much each need blocks of fewer rows than a bucket has.
  constexpr uint64_t kMostJoinedInBuckets = 128;
  constexpr uint64_t kMostHashParts = 1 << 28;
  constexpr uint64_t kMostPartsOfOwner = 4096;
  Blocking blocking{request.joined_bytes};
  blocking.has_buckets = request.is_for_one_pass && request.joined_bytes <= kMostJoinedInBuckets &&
                         CW_OPTIMISE("unsorted_buckets");
  const uint64_t each = store_.shuffler_.count_buckets(bytes_of(request.runs) / owners);
  if (request.schema.is_hashed() && each <= kMostPartsOfOwner) {
    blocking.hash_parts = std::min(kMostHashParts, owners * each);
  }
  return blocking;
}

Task<uint64_t> Space::shuffle(const Step& step, Placement& table, std::map<NodeId, Input> inputs,
                              const RowFolds& folds) {
  if (inputs.empty()) co_return 0;
  ++waits_;
  uint64_t folded = 0;
  uint64_t missing = 0;
  for (Input& input : std::views::values(inputs)) {
    input.position = table.position;
    for (const RowRun& run : input.runs) {
      missing += run.rows;
    }
  }
  std::vector<Routed<Shuffle>> calls = plan_shuffle(router_, step, table, std::move(inputs));
  for (Routed<Shuffle>& call : calls) {
    call.body.folds = folds;
  }
  for (const RowCounts& counts : co_await router_.call_all(std::move(calls))) {
    for (const auto& [owner, rows] : counts) {
      (owner ? table.unsorted[owner].rows : folded) += rows;
      missing -= rows;
    }
  }
  if (missing != 0) {
    CW_PROBE("exchange.rows_missing");
    throw Error(ErrorCode::kScratchLost, "{} rows of the job's state did not arrive", missing);
  }
  co_return folded;
}

// An iteration makes tables with the same keys again and again, and joins them.
std::vector<Neighbour> Space::neighbours_of(const GatherRequest& request) const {
  const auto leading_type = [](const Schema& schema) {
    return std::pair(schema.columns[schema.key[0]].type, schema.is_hashed());
  };
  std::vector<Neighbour> others;
  const auto add = [&](const Table& table) { others.push_back({&table.placement, table.bytes}); };
  if (request.beside && *request.beside) add(table_of(*request.beside));
  for (const Table& table : std::views::values(tables_) | std::views::reverse) {
    if (others.size() == kMostNeighbours) break;
    // Otherwise a node that is back would never be used again.
    if (!std::ranges::includes(inventory_.avoided, table.avoided) ||
        !std::ranges::includes(inventory_.avoided, table.left)) {
      continue;
    }
    const Placement& other = table.placement;
    const auto is_same = [&](const Neighbour& known) {
      return known.placement->cuts == other.cuts;
    };
    if (!other.cuts.empty() && leading_type(other.schema) == leading_type(request.schema) &&
        std::ranges::none_of(others, is_same)) {
      add(table);
    }
  }
  return others;
}

Task<> Space::prepare(Source source, bool for_round) {
  std::set<NodeId> readers;
  if (for_round && source.table) {
    if (source.sides.empty()) co_return;
    const std::vector<NodeId>& nodes = table_of(source.table).placement.nodes;
    readers.insert(nodes.begin(), nodes.end());
  }
  std::vector<Routed<Sort>> calls;
  std::vector<std::pair<ScratchId, NodeId>> asked;
  for (const ScratchId id : tables_of(source)) {
    const Placement& table = table_of(id).placement;
    for (const NodeId node : std::views::keys(table.unsorted)) {
      if (readers.contains(node)) continue;
      calls.push_back({node, *Sort::on(node, dated_inventory(), table)});
      asked.emplace_back(id, node);
    }
  }
  if (calls.empty()) co_return;
  if (calls.size() > 1 || calls.front().to != view_.self()) ++waits_;
  co_await router_.call_all(std::move(calls));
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
