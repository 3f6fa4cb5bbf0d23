#include "exchange/space.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/optimisation.h"
#include "base/probe.h"
#include "exchange/routes.h"
#include "rows/rename.h"

namespace chunkwise::exchange {
namespace {

constexpr size_t kMostTables = 4096;
constexpr size_t kMostSides = 64;
constexpr size_t kMostNeighbours = 3;
constexpr int kMostLosses = 8;

// A table gets another node for this much, which is some 10 ms of work for each of its workers.
// Nodes with little memory share sooner.
constexpr uint64_t kBytesPerWorker = 2 << 20;
constexpr uint64_t kLeastBytesPerNode = 256 << 10;
constexpr uint64_t kMemoryPerShareByte = 256;

// A job that has done less starts again if it loses a table, which is cheaper than backups.
constexpr Duration kWorkWorthBackups = 1s;
// Nor is a table backed up unless its loss would cost this many times as much.
constexpr int kWorkPerBackupTime = 10;
// Roughly, for the estimate of that work.
constexpr Duration kTimePerNodeInRound = 100us;
constexpr Duration kTimePerShuffledByte{20};

std::vector<ScratchId> tables_of(const Source& source) {
  std::vector<ScratchId> tables;
  if (source.table) tables.push_back(source.table);
  std::ranges::transform(source.sides, std::back_inserter(tables), &Side::table);
  return tables;
}

Error must_repeat() {
  CW_PROBE("exchange.pass_repeated");
  return {ErrorCode::kStale, "a node was lost with rows that this pass had written"};
}

NodeShare share_for(const ScratchOptions& options) {
  const uint64_t roomy = options.job_memory_bytes / kMemoryPerShareByte;
  return {std::clamp(roomy, kLeastBytesPerNode, options.threads * kBytesPerWorker), 2 * roomy};
}

}  // namespace

Space::Space(ScratchStore& store)
    : store_(store), inventory_{{view_.self(), store.env_.random().next()}} {
  store_.driven_[inventory_.space] = &inventory_;
}

Space::~Space() {
  const SpaceId space = inventory_.space;
  store_.driven_.erase(space);
  store_.jobs_.erase(space);
  if (involved_.empty()) return;
  store_.spill_store_.sweep();
  // Any other node, and any that misses this, finds out when it next asks.
  std::vector<Routed<FreeSpace>> calls;
  for (const NodeId node : involved_) {
    if (node != view_.self() && !router_.seems_down(node)) calls.push_back({node, {space}});
  }
  store_.tasks_.spawn([&router = router_, calls = std::move(calls)]() -> Task<> {
    co_await attempt(router.call_all(calls));
  });
}

void Space::announce() {
  ++inventory_.version;
  std::set<uint64_t> waiting;
  for (const auto& table : std::views::values(tables_)) {
    if (!table->placement.unsorted.empty()) waiting.insert(table->run_generation);
  }
  inventory_.waiting_generations.assign(waiting.begin(), waiting.end());
  store_.follow(inventory_);
}

Inventory Space::dated_inventory() const {
  Inventory inventory = inventory_;
  inventory.age_nanoseconds = (store_.env_.now() - started_).count();
  return inventory;
}

void Space::drop(ScratchId table) {
  tables_.erase(table);
  std::erase(inventory_.tables, table);
  announce();
}

void Space::drop_runs() {
  ++inventory_.run_generation;
  earlier_work_ = work_;
  announce();
}

Task<RowRun> Space::write(RunRows rows) {
  GatherRequest{rows.schema}.validate();
  const RowRun run = rows.describe(store_.name_piece());
  co_await store_.keep_rows(inventory_, run.id, std::move(rows));
  co_return run;
}

Task<Broadcast> Space::broadcast(Bytes arguments) {
  const std::shared_ptr<JobScratch> job = store_.scratch_of(inventory_);
  co_return co_await job->broadcasts().add(std::move(arguments));
}

Space::Table& Space::table_of(ScratchId id) const {
  const auto found = tables_.find(id);
  if (found == tables_.end()) {
    throw Error(ErrorCode::kInvalidInput, "the job has no scratch table {}", id);
  }
  // The driver has kept it for a later pass after all.
  if (found->second->is_lost) throw Error(ErrorCode::kScratchLost, "scratch table {} was lost", id);
  return *found->second;
}

PlacedSource Space::place(const Source& source, const Schema& stored) const {
  if (source.sides.size() > kMostSides) {
    throw Error(ErrorCode::kLimitExceeded, "a loop joins over {} collections", kMostSides);
  }
  PlacedSource placed{dated_inventory()};
  if (source.table) placed.table = table_of(source.table).placement;
  if (source.table) placed.places = source.places;
  placed.own_columns = schema_of(placed, stored).columns.size();
  for (const Side& side : source.sides) {
    placed.sides.push_back({table_of(side.table).placement, side.columns});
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
  return router_.watch(source.table ? source.table->nodes : std::vector<NodeId>(),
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
  const bool may_repeat = request.may_repeat;
  Result<> outcome = co_await attempt(make_table(made.id, std::move(request)));
  if (outcome.ok()) co_return made;
  drop(made.id);
  if (!may_repeat || outcome.error().code() != ErrorCode::kScratchLost) outcome.take();
  co_await recover(outcome.error(), /*may_repeat=*/true);
  CW_PROBE("exchange.runs_lost");
  throw must_repeat();
}

Task<> Space::make_table(ScratchId id, GatherRequest request) {
  auto [placement, stays] = choose_placement(router_, inventory_.space, request,
                                             neighbours_of(request), share_for(store_.options_));
  placement.table = id;
  for (size_t i = 0; i < placement.nodes.size(); ++i) {
    placement.unsorted[placement.nodes[i]].keys.push_back(placement.interval(i));
    involved_.insert(placement.nodes[i]);
  }
  std::map<NodeId, Input> inputs;
  uint64_t moving_bytes = 0;
  for (size_t i = 0; i < request.runs.size(); ++i) {
    RowRun run = request.runs[i].name();
    if (stays[i]) {
      Unsorted& own = placement.unsorted[run.id.node];
      own.rows += own.runs.emplace_back(run).rows;
      continue;
    }
    if (const auto& ends = request.runs[i].ends) {
      run.ends = {request.moved(ends->first, run.first_position),
                  request.moved(ends->second, run.first_position)};
    }
    moving_bytes += run.bytes;
    inputs[run.id.node].runs.push_back(std::move(run));
  }
  const bool is_local = placement.nodes == std::vector{view_.self()};
  note_work(kTimePerShuffledByte * moving_bytes /
            (placement.unsorted.size() * store_.options_.threads));
  if (!is_local) {
    placement.retention = is_long() ? Retention::kAlways : Retention::kIfRoom;
  }
  co_await shuffle(placement, std::move(inputs));

  Lineage lineage(placement, request.runs, stays);
  tables_[id] =
      std::make_shared<Table>(std::move(placement), std::move(lineage), bytes_of(request.runs),
                              inventory_.run_generation, request.may_repeat);
  co_await (is_local ? prepare({id}, /*for_round=*/false) : back_up());
}

Task<> Space::shuffle(Placement& table, std::map<NodeId, Input> inputs) {
  if (inputs.empty()) co_return;
  uint64_t missing = 0;
  for (Input& input : std::views::values(inputs)) {
    input.position = table.position;
    input.retention = table.retention;
    for (const RowRun& run : input.runs) {
      missing += run.rows;
    }
  }
  const Step step{dated_inventory(), table.table, table.schema, step_id(StepKind::kShuffle)};
  std::vector<Routed<Shuffle>> calls = plan_shuffle(router_, step, table, std::move(inputs));
  for (const Routed<Shuffle>& call : calls) {
    involved_.insert(call.to);
  }
  for (const RowCounts& counts : co_await router_.call_all(std::move(calls))) {
    for (const auto& [owner, rows] : counts) {
      table.unsorted[owner].rows += rows;
      missing -= rows;
    }
  }
  if (missing != 0) {
    CW_PROBE("exchange.rows_missing");
    throw Error(ErrorCode::kScratchLost, "{} rows of the job's state did not arrive", missing);
  }
}

bool Space::is_long() const {
  return work_ >= kWorkWorthBackups && view_.layout().nodes().size() > 1 &&
         CW_OPTIMISE("scratch_backups");
}

bool Space::is_of_this_pass(const Table& table) const {
  return table.may_repeat && table.run_generation == inventory_.run_generation;
}

bool Space::is_worth_backing_up(const Table& table) const {
  const Duration at_stake = is_of_this_pass(table) ? work_ - earlier_work_ : work_;
  const Duration cost =
      kTimePerShuffledByte * table.lineage.backup_bytes() / store_.options_.threads;
  return at_stake >= kWorkWorthBackups && at_stake >= kWorkPerBackupTime * cost;
}

Task<> Space::back_up() {
  if (!is_long()) co_return;
  const Semaphore::Permit turn = co_await mending_.acquire();
  for (const auto& [id, table] : decltype(tables_)(tables_)) {
    if (table->lineage.is_backed_up() || table->is_lost || !tables_.contains(id) ||
        !is_worth_backing_up(*table))
      continue;
    Placement& placement = table->placement;
    co_await table->lineage.back_up(router_, dated_inventory(), placement,
                                    placement.retention != Retention::kAlways);
    // Runs that stayed where they were written are now needed only until they are sorted.
    placement.retention = Retention::kNone;
    for (const NodeId node : std::views::values(table->lineage.standbys())) {
      involved_.insert(node);
    }
  }
}

Task<> Space::recover(Error loss, bool may_repeat) {
  const NodeId lost = loss.culprit();
  if (!lost || lost == view_.self() || ++losses_ > kMostLosses) throw loss;
  router_.give_up(lost);
  bool has_lost_table = false;
  const Semaphore::Permit turn = co_await mending_.acquire();
  for (const auto& [id, table] : decltype(tables_)(tables_)) {
    if (!tables_.contains(id) || table->is_lost) continue;
    const Result<> replaced = co_await attempt(
        table->lineage.replace(router_, dated_inventory(), table->placement, loss));
    if (replaced.ok()) continue;
    if (!may_repeat || !is_of_this_pass(*table)) throw loss;
    table->is_lost = has_lost_table = true;
  }
  spdlog::info("a job goes on without node {}: {}", lost, loss.what());
  if (has_lost_table) throw must_repeat();
}

bool Space::may_repeat(const Source& source) const {
  return tables_.contains(source.table) && is_of_this_pass(*tables_.at(source.table));
}

// An iteration makes tables with the same keys again and again, and joins them.
std::vector<Neighbour> Space::neighbours_of(const GatherRequest& request) const {
  const auto leading_type = [](const Schema& schema) { return schema.columns[schema.key[0]].type; };
  std::vector<Neighbour> others;
  const auto add = [&](const Table& table) { others.push_back({&table.placement, table.bytes}); };
  if (request.beside && *request.beside) add(table_of(*request.beside));
  for (const auto& table : std::views::values(tables_) | std::views::reverse) {
    if (others.size() == kMostNeighbours) break;
    const Placement& other = table->placement;
    const auto is_same = [&](const Neighbour& known) {
      return known.placement->cuts == other.cuts;
    };
    if (!table->is_lost && !other.cuts.empty() &&
        leading_type(other.schema) == leading_type(request.schema) &&
        std::ranges::none_of(others, is_same)) {
      add(*table);
    }
  }
  return others;
}

Task<> Space::prepare(Source source, bool for_round) {
  if (!source.table && source.sides.empty()) co_return;
  co_await back_up();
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
  co_await router_.call_all(std::move(calls));
  for (const auto& [id, node] : asked) {
    if (tables_.contains(id)) tables_.at(id)->placement.unsorted.erase(node);
  }
}

void Space::note_round(const Source& source, const RoundStatistics& round) {
  const size_t nodes = std::max<size_t>(round.nodes.size(), 1);
  const size_t workers = std::clamp<size_t>(round.pieces, 1, nodes * store_.options_.threads);
  note_work(kTimePerNodeInRound * nodes + Duration(round.costs.nanoseconds / workers));
  if (!source.table) return;
  for (const ScratchId id : tables_of(source)) {
    for (const uint32_t node : round.nodes) {
      table_of(id).placement.unsorted.erase(NodeId{node});
    }
  }
}

}  // namespace chunkwise::exchange
