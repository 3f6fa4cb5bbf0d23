#include "jobs/reader.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "base/sample_page.h"
#include "cluster/members/seats.h"
#include "ingest/offload.h"
#include "jobs/arguments.h"
#include "jobs/checkpoint/run_watch.h"
#include "jobs/crew.h"
#include "jobs/pages.h"
#include "jobs/sample.h"
#include "jobs/scheduling/brief_rounds.h"
#include "jobs/small_runs.h"
#include "storage/scanner.h"

namespace chunkwise::jobs {
namespace {

// Busy nodes refuse now and then. Keys are blamed for a timeout once they have been refused for
// this long, or for a quarter of the timeout.
constexpr Duration kLastingObstacle = 2s;

// A node's heads have its own place in their cells. So it talks to one node of each, which talks to
// it in turn, where random heads would in time connect every node to every other.
uint64_t place_in_cell(const ClusterView& view) {
  const auto cell = view.layout().cells().find(view.cell());
  if (cell == view.layout().cells().end()) return 0;
  return std::ranges::lower_bound(cell->second, view.self()) - cell->second.begin();
}

// A driver holds a page several times over, and once as objects.
constexpr uint64_t kMemoryPerPageByte = 64;

// Pieces begin at keys of the round, so a seed moves up to the first such key.
std::map<Key, Bytes> place_seeds(std::map<Key, Bytes> seeds, const KeySet& keys) {
  std::map<Key, Bytes> placed;
  for (auto& [key, seed] : seeds) {
    const KeyInterval rest = catalog::trim({key, std::nullopt}, keys);
    if (!rest.empty()) placed[rest.begin] = std::move(seed);
  }
  return placed;
}

std::vector<KeyInterval> checked_runs(std::vector<KeyInterval> runs, const KeySet& keys) {
  const auto are_out_of_order = [](const KeyInterval& run, const KeyInterval& next) {
    return !run.end || next.begin < *run.end;
  };
  if (std::ranges::any_of(runs, &KeyInterval::empty) ||
      std::ranges::adjacent_find(runs, are_out_of_order) != runs.end() ||
      keys.intersect(KeySet(runs)) != keys) {
    throw Error(ErrorCode::kInvalidInput, "a round's runs must be in order and hold its keys");
  }
  return runs;
}

RoundResult result_of(Answer answer) {
  RoundResult result;
  catalog::Tile all;
  for (catalog::Tile& tile : answer.tiles) {
    all.absorb(tile);
    result.partials.push_back(std::move(tile.partial));
  }
  result.statistics = {.pieces = all.pieces,
                       .dropped = answer.dropped,
                       .nodes = std::move(all.nodes),
                       .chunks = std::move(all.chunks),
                       .plan_seconds = answer.plan_seconds,
                       .costs = std::move(all.partial.costs)};
  return result;
}

}  // namespace

const catalog::Catalog& Spans::of(const ClusterView& view, TableId table) {
  const Layout& layout = view.layout();
  if (version_ != layout.spans_version() || dead_cells_ != view.dead_cells()) {
    catalogs_.clear();
    version_ = layout.spans_version();
    dead_cells_ = view.dead_cells();
  }
  if (const auto found = catalogs_.find(table); found != catalogs_.end()) return found->second;
  std::vector<catalog::Chunk> spans;
  for (const Span& span : layout.spans_of(table)) {
    // As ClusterView::home_of.
    const auto live =
        std::ranges::find_if(span.cells, [&](CellId id) { return !dead_cells_.contains(id); });
    const catalog::Holders cell{(live != span.cells.end() ? *live : span.cells.front()).value};
    if (spans.empty() || spans.back().holders != cell) {
      spans.push_back({catalog::ChunkSize::kSpan, span.keys, 0, cell});
    }
    spans.back().keys.end = span.keys.end;
    spans.back().cost += static_cast<double>(span.ranges);
  }
  return catalogs_.emplace(table, std::move(spans)).first->second;
}

Reader::Reader(Context& context, HeadRole& head, Spans& spans, ReadPoint point, std::string user)
    : context_(context),
      head_(head),
      spans_(spans),
      point_(std::move(point)),
      user_(std::move(user)),
      lot_(place_in_cell(context.view)) {
  begin_attempt();
}

void Reader::set_libraries(std::string libraries) {
  libraries_ = std::move(libraries);
  space_->set_crew(crew_ = crew_of(context_.settings.build, libraries_));
}

bool Reader::be_thriftier(std::string shortage) {
  if (thrift_ == Thrift::kPages || (thrift_ == Thrift::kHoldsAll && uncut_states_ <= 0))
    return false;
  thrift_ = thrift_ == Thrift::kNone ? Thrift::kHoldsAll : Thrift::kPages;
  uncut_states_ = 0;
  shortage_ = std::move(shortage);
  return true;
}

bool Reader::should_pause(Duration computed) {
  // Less is a driver that mostly waits for its rounds.
  constexpr Duration kBusyTime = 2ms;
  const bool is_busy = is_paused_ || computed > kBusyTime;
  claim_->add_work(computed);
  count_driver_time(computed);
  claim_->want(is_busy ? 1 : 0);
  return is_paused_ = is_busy && claim_->is_held();
}

uint64_t Reader::close_driver_account(uint64_t nanoseconds) {
  // It is the word of a sandboxed process, so it can only add to what the node has seen.
  const auto most = static_cast<uint64_t>((context_.env.now() - point_.started).count());
  count_driver_time(std::max(Duration(std::min(nanoseconds, most)) - driver_time_, Duration()));
  return static_cast<uint64_t>(driver_time_.count());
}

void Reader::count_driver_time(Duration more) {
  driver_time_ += more;
  context_.usage.add(context_.env.now(), user_, {.cpu_seconds = to_seconds(more)});
}

std::optional<KeySample> Reader::sample_of(TableId id) const {
  if (point_.second_samples.contains(id)) return point_.second_samples.at(id).second;
  return id ? std::nullopt : point_.sample;
}

const TableInfo& Reader::table_of(TableId id) const {
  if (point_.second_samples.contains(id)) id = point_.second_samples.at(id).first;
  if (!id || id == point_.table.id) return point_.table;
  const auto found = std::ranges::find(point_.second_tables, id, &TableInfo::id);
  if (found != point_.second_tables.end()) return *found;
  throw Error(ErrorCode::kDenied, "a job reads only the tables that it was given");
}

void Reader::note_columns(const Source& source, std::span<const ColumnIndex> columns,
                          std::span<const ColumnBounds> bounds) {
  if (source.table) return;
  const TableInfo& table = table_of(source.second);
  ColumnSet& read = columns_read_[table.id];
  // Any further ones are a side's.
  const auto note = [&](ColumnIndex column) {
    if (column < table.schema.columns.size()) read.set(column);
  };
  std::ranges::for_each(columns, note);
  std::ranges::for_each(bounds, note, &ColumnBounds::column);
}

Task<RoundResult> Reader::run_round(RoundRequest request) {
  const TableInfo& table = table_of(request.source.second);
  co_await space_->prepare(request.source, /*for_round=*/true);
  exchange::PlacedSource source = space_->place(request.source, table.schema);
  const Schema joined = exchange::Space::schema_of(source, table.schema);
  check_columns(joined, request.code.columns);
  for (const ColumnBounds& bounds : request.bounds) {
    check_columns(joined, {&bounds.column, 1});
  }
  // Only the source's own blocks can be skipped.
  std::erase_if(request.bounds,
                [&](const ColumnBounds& bounds) { return bounds.column >= source.own_columns; });
  const Time started = context_.env.now();
  if (reads_few_records(request, context_.view.layout(), table, head_.estimate_records(table.id)))
    request.code.program = context_.programs.for_few_records(request.code.program);
  MachineCode machine_code = co_await context_.programs.machine_code(request.code.program);
  const double compile_seconds = to_seconds(context_.env.now() - started);

  Round round{.table = table.id,
              .code = std::move(request.code),
              .machine_code = std::move(machine_code),
              .libraries = libraries_,
              .bounds = std::move(request.bounds),
              .keep_cuts = request.keep_cuts,
              .merge = request.merge && !request.relay,
              .relay = request.relay,
              .sample = sample_of(request.source.second),
              .seniority_nanoseconds = (context_.env.now() - point_.started).count(),
              .began_nanoseconds = point_.started.time_since_epoch().count(),
              .source = std::move(source)};
  co_await pack_arguments(context_, *space_, round, request.keys);

  point_.progress->rounds = ++rounds_;
  point_.progress->paged_records = 0;
  Order order = order_for(std::move(round), request.keys);
  order.share.runs = checked_runs(std::move(request.runs), request.keys);
  order.share.seeds = place_seeds(std::move(request.seeds), request.keys);
  Answer answer = co_await gather_all(order, route_to_heads(order), request.source);
  for (const catalog::Tile& tile : answer.tiles) {
    runs_written_ += tile.runs;
    for (const catalog::CopiedRuns& runs : tile.copied) {
      copied_runs_[runs.piece] = runs;
    }
  }
  RoundResult result = result_of(std::move(answer));
  space_->note_readers(request.source, result.statistics.nodes);
  result.table_records = head_.estimate_records(table.id);
  result.statistics.compile_seconds = compile_seconds;
  result.statistics.not_native = order.round->machine_code.reason;
  plan_seconds_ += result.statistics.plan_seconds;
  compile_seconds_ += compile_seconds;
  costs_.add(result.statistics.costs);
  loop_.costs.add(result.statistics.costs);
  last_ended_round_ = rounds_;
  co_return result;
}

bool Reader::replace_lost_runs(std::vector<RowRun>& runs) const {
  size_t found = 0;
  for (RowRun& run : runs) {
    const auto copy = copied_runs_.find(run.id.piece);
    if (copy == copied_runs_.end()) continue;
    const std::vector<NodeId> holders = live_holders(context_, copy->second);
    if (holders.empty()) continue;
    const auto is_avoided = [&](NodeId node) { return space_->avoided().contains(node); };
    const NodeId holder = std::ranges::min(holders, {}, is_avoided);
    if (std::exchange(run.id.node, holder) != holder) CW_PROBE("jobs.copied_run_used");
    ++found;
  }
  return found == runs.size();
}

void Reader::note_loop(const LoopPlace& loop) {
  loop_ = {loop};
  answered_ = loop_began_ = context_.env.now();
}

LastLoop Reader::last_loop() const {
  const Time now = context_.env.now();
  return {loop_.place, to_seconds(now - loop_began_), to_seconds(now - answered_.value_or(now)),
          with_open_round(loop_.costs)};
}

Costs Reader::with_open_round(Costs costs) const {
  if (!point_.progress->job) return costs;  // Its shares cannot be told from others without an id.
  for (const auto& share : context_.traces.of(point_.progress->job)) {
    if (share->round > last_ended_round_) costs.add(share->costs);
  }
  return costs;
}

Route Reader::route_to_heads(const Order& order) {
  return {
      .plan = [this, &order](const auto& runs,
                             const auto& unwanted) { return plan(order, runs, unwanted.failed); },
      .ask =
          [this](NodeId node, Order part) {
            if (node == context_.view.self()) return head_.run(std::move(part));
            return context_.send<RunInCell>(node, std::move(part));
          }};
}

KeyInterval Reader::first_holding(TableId table, const exchange::PlacedSource& source,
                                  const KeySet& keys) const {
  const Key& first = keys.intervals().front().begin;
  if (source.table) return source.table->interval(source.table->index_at(first));
  return layout_with(table).range_at(table, first).keys;
}

Task<Page> Reader::read_page(PageRequest request) {
  const TableInfo& table = table_of(request.source.second);
  co_await space_->prepare(request.source, /*for_round=*/false);
  exchange::PlacedSource source = space_->place(request.source, table.schema);
  const Schema joined = exchange::Space::schema_of(source, table.schema);
  check_columns(joined, request.columns);
  if (is_sample(request)) {
    const Round round{.table = table.id,
                      .snapshot = point_.snapshot.epoch,
                      .code = {.columns = std::move(request.columns)},
                      .sample = sample_of(request.source.second)};
    co_return Page{co_await read_sample(context_, round, table.schema, request.max_records)};
  }
  if (request.keys.empty()) co_return Page{RecordBatch::with_columns(joined, request.columns)};
  const KeySet keys = request.scattered
                          ? request.keys
                          : request.keys.intersect(first_holding(table.id, source, request.keys));
  const uint64_t max_records = std::max<uint64_t>(request.max_records, 1);
  Order order = order_for(
      {.table = table.id,
       .code = {.columns = std::move(request.columns)},
       .bounds = std::move(request.bounds),
       .keep_cuts = true,
       .page_records = max_records,
       .page_bytes = std::min(kPageBytes, context_.settings.job_memory_bytes / kMemoryPerPageByte),
       .page_room = request.room,
       .changed_after = point_.changed_after,
       .sample = sample_of(request.source.second),
       .source = std::move(source)},
      keys);
  Route route = request.scattered ? route_to_heads(order) : head_.route_to_holders(order);
  route.plan = [this, &table, plan = std::move(route.plan)](const auto& runs,
                                                            const auto& unwanted) {
    layout_with(table.id);
    return plan(runs, unwanted);
  };
  std::vector<catalog::Tile> tiles = (co_await gather_all(order, route, request.source)).tiles;
  uint64_t bytes = 0;
  for (const catalog::Tile& tile : tiles) {
    bytes += tile.partial.body.size();
  }
  Page page = co_await offload_if_large(
      context_.env, bytes,
      [round = order.round, joined, keys = std::move(request.keys), tiles = std::move(tiles)] {
        return join_pages(*round, joined, keys, tiles);
      },
      Haste::kJob);
  point_.progress->paged_records += page.records.size;
  co_return page;
}

Task<> Reader::read_reached_record(JobReport& report) {
  constexpr uint64_t kMostRecordBytes = 256 << 10;
  const std::optional<JobException>& raised = report.outcome.exception;
  if (!raised || !raised->key) co_return;
  const Schema& schema = report.record_schema = table_of(raised->second_table).schema;
  PageRequest request{KeySet({*raised->key, raised->key->successor()}), schema.all_columns(), 1};
  request.source.second = raised->second_table;
  request.room = kMostRecordBytes;
  Page page = co_await read_page(request);
  if (page.room_needed > 0) {
    request.columns = schema.key;
    page = co_await read_page(request);
  }
  report.record = std::move(page.records);
}

std::optional<Error> Reader::obstacle() const {
  const ClusterView& view = context_.view;
  const auto is_read = [&](const KeyInterval& keys) { return reading_.overlaps(keys); };
  if (std::optional<Error> error = view.obstacle(reading_table_, is_read)) return error;
  const bool recent = obstacle_ && context_.env.now() < obstacle_->gone;
  if (!recent || view.layout().table(reading_table_) == nullptr) return std::nullopt;
  const Duration lasting = std::min(kLastingObstacle, (point_.deadline - point_.started) / 4);
  if (obstacle_->seen - obstacle_->since < lasting) return std::nullopt;
  const Range& range = view.layout().range_at(reading_table_, obstacle_->refusal.keys.begin);
  return Error(ErrorCode::kUnavailable,
               "{} could not be read before the timeout ({}); check its nodes and try again",
               view.layout().describe(range), obstacle_->refusal.cause);
}

void Reader::check_columns(const Schema& schema, std::span<const ColumnIndex> columns) const {
  const size_t count = schema.columns.size();
  if (columns.size() > count || std::ranges::any_of(columns, [&](auto i) { return i >= count; })) {
    throw Error(ErrorCode::kInvalidInput, "what the job reads has only {} columns", count);
  }
}

const Layout& Reader::layout_with(TableId table) const {
  if (!context_.view.self()) {
    CW_PROBE("jobs.node_removed");
    throw Error(ErrorCode::kUnavailable, "{} has left the cluster; try another node",
                context_.env.address());
  }
  if (context_.view.layout().table(table) == nullptr) {
    throw Error(ErrorCode::kInvalidInput, "table {} was dropped while it was being read",
                table_of(table).name);
  }
  return context_.view.layout();
}

Order Reader::order_for(Round round, const KeySet& keys) const {
  round.user = user_;
  round.job = point_.progress->job;
  round.number = rounds_;
  round.is_paged = thrift_ == Thrift::kPages;
  round.snapshot = point_.snapshot.epoch;
  return {std::make_shared<const Round>(std::move(round)),
          {.runs = {KeyInterval{}}, .keys = keys},
          point_.deadline};
}

Task<Answer> Reader::gather_all(Order& order, Route route, const Source& source) {
  uint64_t placed = order.round->source.inventory.version;
  route.plan = [&, plan = std::move(route.plan)](const auto& runs, const auto& unwanted) {
    if (space_->moves() > 0 && placed != space_->dated_inventory().version) {
      auto round = std::make_shared<Round>(*order.round);
      round->source = space_->place(source, table_of(round->table).schema);
      placed = round->source.inventory.version;
      order.round = std::move(round);
    }
    return plan(runs, unwanted);
  };
  route.ask = [&, ask = std::move(route.ask)](NodeId node, Order part) {
    part.round = order.round;
    return review(order.round, ask(node, std::move(part)));
  };
  while (true) {
    const uint64_t moves = space_->moves();
    answered_.reset();
    Result<Answer> answer = co_await attempt(gather_once(order, route));
    answered_ = context_.env.now();
    if (answer.ok() || answer.error().code() != ErrorCode::kScratchLost) co_return answer.take();
    co_await outlive(answer.error(), moves);
  }
}

Task<> Reader::outlive(Error loss, uint64_t moves) {
  if (space_->moves() != moves) co_return;
  if (guardian_ == nullptr || !co_await guardian_->outlive(loss)) throw loss;
}

Task<Answer> Reader::review(RoundPtr round, Task<Answer> asking) {
  const Time asked = context_.env.now();
  const uint64_t moves = space_->moves();
  Answer answer = co_await asking;
  co_await keep_small_runs(context_, *round, answer);
  for (const exchange::RunCopies& copies : answer.copies) {
    space_->note_copies(copies);
  }
  for (const auto& [node, cause] : answer.losses) {
    co_await outlive(Error(ErrorCode::kScratchLost, "{}", cause).blaming(node), moves);
  }
  if (guardian_ == nullptr) co_return answer;
  co_await guardian_->note_delays(std::move(answer.delays));
  if (round->source.table && !answer.refusals.empty() &&
      context_.env.now() - asked > context_.settings.checkpoint_interval) {
    std::vector<KeyInterval> keys;
    std::ranges::transform(answer.refusals, std::back_inserter(keys), &Refusal::keys);
    co_await guardian_->spread(round->source.table->table, KeySet(std::move(keys)));
  }
  co_return answer;
}

// Ends only by throwing.
Task<Answer> Reader::watch_owners(ScratchId table) {
  while (true) {
    const uint64_t moves = space_->moves();
    const Result<> lost = co_await attempt(space_->watch(table));
    co_await outlive(lost.error(), moves);
  }
}

Task<Answer> Reader::gather_once(const Order& order, Route route) {
  point_.progress->waiting = true;
  asked_ = context_.env.now();
  const absl::Cleanup answered = [this] { point_.progress->waiting = false; };
  const RoundPtr round = order.round;
  const exchange::PlacedSource& source = round->source;
  if (source.table) {
    // No other node has these keys, so the wait ends only when their node is given up on.
    std::optional<Obstacle> obstacle;
    route.obstacle = &obstacle;
    Completions<Answer> first;
    first.add(jobs::gather(context_, order, std::move(route)));
    first.add(watch_owners(source.table->table));
    Result<Answer> answer = (co_await first.next()).result;
    if (!answer.ok() && answer.error().code() == ErrorCode::kOutOfMemory) ++uncut_states_;
    co_return answer.take();
  }
  reading_table_ = order.round->table;
  reading_ = order.share.keys;
  route.obstacle = &obstacle_;
  Answer answer = co_await jobs::gather(context_, order, std::move(route));
  reading_ = {};
  obstacle_.reset();
  co_return answer;
}

Assignments Reader::plan(const Order& order, const std::vector<KeyInterval>& gaps,
                         const std::set<NodeId>& avoid) {
  const KeySet& keys = order.share.keys;
  if (const auto& table = order.round->source.table) {
    return assign(*table, gaps, keys, [&](NodeId holder) {
      // Its head has come back without its keys, so it is worth asking whether it is there.
      if (!avoid.empty()) context_.peers.check(holder, Time{});
      const NodeInfo* info = layout_with(order.round->table).node(holder);
      return info == nullptr ? NodeId{} : choose_head(info->cell, avoid);
    });
  }
  // Otherwise such a range would be offered to one head after another.
  std::vector<KeyInterval> unavailable;
  for (const Range* range : context_.view.ranges_without_majority()) {
    if (range->table == order.round->table) unavailable.push_back(range->keys);
  }
  const std::vector<KeyInterval> runs =
      catalog::cut_along(gaps, catalog::between(KeySet(std::move(unavailable))), keys);
  const KeySet wanted = keys.intersect(KeySet(runs));
  std::ignore = layout_with(order.round->table);  // It throws if the table has gone.
  const catalog::Cover cover = plan_cover(spans_.of(context_.view, order.round->table), wanted, {});
  Assignments assignments = assign(
      cover, runs, wanted, [&](catalog::Holder cell) { return choose_head(CellId{cell}, avoid); });
  assignments.erase(NodeId{});
  return assignments;
}

NodeId Reader::choose_head(CellId cell, const std::set<NodeId>& avoid) const {
  const ClusterView& view = context_.view;
  const auto found = view.layout().cells().find(cell);
  if (found == view.layout().cells().end()) return {};
  const std::vector<NodeId>& nodes = found->second;
  const auto is_fit = [&](NodeId node) {
    return !avoid.contains(node) && !view.is_spared(*view.layout().node(node));
  };
  if (std::ranges::count(nodes, view.self()) > 0 && is_fit(view.self())) return view.self();
  NodeId last_resort;
  bool has_outsiders = false;
  for (size_t i = 0; i <= nodes.size(); ++i) {
    const NodeId node = nodes[seat_to_try(lot_, i, nodes.size())];
    if (avoid.contains(node) || context_.peers.is_down(node)) continue;
    if (!is_in_crew(view, node, crew_)) {
      has_outsiders = true;
      continue;
    }
    if (is_fit(node)) return node;
    last_resort = node;
  }
  // Then this node's cell borrows that one's records.
  if (!last_resort && has_outsiders && cell != view.cell()) return choose_head(view.cell(), avoid);
  return last_resort;
}

}  // namespace chunkwise::jobs
