#include "jobs/holder.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <cmath>

#include "base/brief_programs.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "catalog/intervals.h"
#include "jobs/arguments.h"
#include "jobs/checkpoint/young_jobs.h"
#include "jobs/few_records.h"
#include "jobs/lending.h"
#include "jobs/merge.h"
#include "jobs/outline.h"
#include "jobs/pages.h"
#include "jobs/replica_reads.h"
#include "jobs/scratch_reads.h"
#include "jobs/small_runs.h"

namespace chunkwise::jobs {
namespace {

// Enough for a head to share one range evenly among its holders.
constexpr size_t kStepsForHeads = 48;
// Pages of a few keys are read on the node's thread, which is quicker than a trip to another.
constexpr uint64_t kReadInPlaceRecords = 16;
// Results are merged while pieces still run once they have this size, or this part of a job's
// memory.
constexpr uint64_t kEarlyMergeBytes = 2 << 20;
constexpr uint64_t kMemoryPerEarlyMerge = 64;
// What a byte of a piece's runs or result costs later, in being sent, sorted or merged.
constexpr double kLaterSecondsPerByte = 10e-9;
// A job that has had more of this node is not just passing through.
constexpr Duration kMostWorkOfPassingLane = 250ms;
// A piece may take this long whatever its records.
constexpr Duration kMostOverhead = 8ms;

void add_cut_at_seeds(std::vector<LocalPart>& parts, LocalPart part, const Share& share) {
  for (auto seed = share.seeds.lower_bound(part.view.keys.begin);
       seed != share.seeds.end() && part.view.keys.contains(seed->first); ++seed) {
    if (seed->first != part.view.keys.begin) {
      parts.push_back({part.view.narrow({part.view.keys.begin, seed->first}), false,
                       part.from_intake, part.begins_piece});
      part = {part.view.narrow({seed->first, part.view.keys.end})};
    }
    part.begins_piece = true;
  }
  parts.push_back(std::move(part));
}

// The dearest go first, so that all workers finish together. Those of about the usual cost go in
// key order, so that their results can be merged as they come.
void put_in_turn(std::vector<PlannedPiece>& pieces) {
  constexpr double kUsualSpread = 1.5;
  double mean = 0;
  for (const PlannedPiece& planned : pieces) {
    mean += planned.cost / static_cast<double>(pieces.size());
  }
  const auto weight = [&](double cost) {
    return cost < mean * kUsualSpread && cost > mean / kUsualSpread ? mean : cost;
  };
  std::ranges::sort(pieces, [&](const PlannedPiece& a, const PlannedPiece& b) {
    const double left = weight(a.cost);
    const double right = weight(b.cost);
    return std::tie(left, b.piece.interval.begin) < std::tie(right, a.piece.interval.begin);
  });
}

uint64_t bytes_of(const std::vector<catalog::Tile>& tiles) {
  uint64_t bytes = 0;
  for (const catalog::Tile& tile : tiles) {
    bytes += tile.partial.body.size();
  }
  return bytes;
}

// Even one record may be huge.
bool starts_in_small_blocks(const PagePart& part, uint64_t records) {
  constexpr uint64_t kSmallBlockBytes = 4 << 20;
  if (part.keys.empty()) return true;
  for (const Layer& layer : part.view.layers) {
    const std::span<const Block> blocks = layer.segment->blocks();
    if (blocks.empty()) continue;
    const Key& begin = std::max(part.keys.intervals().front().begin, layer.keys.begin);
    // The key may be the last of its block.
    uint64_t covered = 0;
    for (const Block& block : blocks.subspan(layer.segment->find_block(begin.bytes))) {
      if (block.plain_bytes > kSmallBlockBytes) return false;
      covered += covered == 0 ? 1 : block.records;
      if (covered >= records) break;
    }
  }
  return true;
}

// No other holder can stand in for one whose disk has the job's own state.
Task<> minding_the_disk(Context& context, const Round& round, Task<> work) {
  exchange::DiskFitness& disk = context.scratch.disk();
  if (round.is_paged && round.page_records == 0)
    return disk.with_page_files(context.room_for_page_files(), std::move(work));
  const bool reads_scratch = round.source.table || !round.source.sides.empty();
  return reads_scratch ? disk.unless_hung(std::move(work)) : std::move(work);
}

}  // namespace

// One share's pieces. A few lanes take them in turn, so a round never has more of them running or
// queued than the node has slots.
struct HolderRole::Work {
  const Order& order;
  const Round& round;
  Answer& answer;
  const bool& recalled;
  CellLoad::Booking& booking;
  PieceQueue::Demand demand;
  std::shared_ptr<const RoundCode> code;
  JobOrder::Claim claim;
  ResultMemory::Charge charge;
  double cost_left = 0;
  std::vector<PlannedPiece> pieces;  // Taken from the back.
  double record_bytes = 0;           // Of result, as the pieces were planned.
  uint64_t result_bytes = 0;
  uint64_t merged_bytes = 0;  // What the last merge left.
  uint64_t saved_bytes = 0;
  uint64_t joins = 0;
  bool is_merging = false;
  bool is_cut_short = false;
  bool has_few_records = false;
  Duration worker_time{};
  size_t lanes = 0;
  std::map<Key, catalog::CopiedRuns> runs;  // By where their piece begins. Few have holders.
  bool copies_runs = false;
  std::shared_ptr<ShareTrace> trace;
  std::map<Key, KeyInterval> unanswered;  // Pieces, by where they begin.
  std::optional<Key> stop;                // Where the first piece begins that ends the round.

  // What counts towards the job's size.
  Duration evened(Duration time) const {
    return from_seconds(to_seconds(time) / order.concentration);
  }

  bool has_stopped() const {
    return stop && !is_merging && unanswered.lower_bound(*stop) == unanswered.begin();
  }
};

HolderRole::HolderRole(Context& context)
    : context_(context),
      queue_(context.env, context.crowding, context.executor.slots(),
             context.settings.waiting_pieces),
      kept_(context.settings.reused_result_bytes),
      listening_(context.view.listen([this](const LayoutChange*) {
        kept_.follow_purge(context_.view.layout().last_purge());
      })),
      service_(context.env.rpc()) {
  service_.serve<RunOnHolder>([this](RunOnHolder call) {
    return context_.receive(std::move(call.sent), std::bind_front(&HolderRole::run, this));
  });
  service_.serve<LendPages>([this](LendPages call) {
    return lend_pages(context_, std::move(call), std::bind_front(&HolderRole::run, this));
  });
  service_.serve<Recall>([this](Recall call) {
    recall(call.ticket);
    return Empty{};
  });
  service_.serve<PagesArrived>([this](PagesArrived call) {
    page_memory_.release(call.receipt);
    return Empty{};
  });
  service_.serve<DescribeRanges>([this](DescribeRanges call) { return describe(std::move(call)); });
}

void HolderRole::recall(uint64_t ticket) {
  for (auto [order, end] = recalled_.equal_range(ticket); order != end; ++order) {
    order->second = true;
  }
  queue_.stir();
  context_.job_order.stir();
}

Task<Answer> HolderRole::run(Order order) {
  const auto recalled = recalled_.emplace(order.ticket, false);
  const absl::Cleanup forget = [&] { recalled_.erase(recalled); };
  CellLoad::Booking booking(context_.load, order.predicted_seconds);
  Answer answer;
  context_.scratch.follow(order.round->source.inventory);
  std::vector<LocalPart> parts;
  ReplicaReads reads;
  if (order.round->source.table) {
    co_await context_.scratch.prepare(order.round->source);
    for (LocalPart& part : open_scratch(context_, order)) {
      add_cut_at_seeds(parts, std::move(part), order.share);
    }
  } else {
    reads = co_await open_replicas(context_, borrower_, order);
    answer.is_instalment = !reads.put_off.empty() && order.round->page_records == 0;
    for (LocalPart& part : reads.parts) {
      add_cut_at_seeds(parts, std::move(part), order.share);
    }
    for (const auto& [keys, error] : reads.failures) {
      answer.refusals.push_back(refuse(*order.round, keys, error));
    }
  }
  if (order.round->page_records > 0) {
    co_await minding_the_disk(context_, *order.round, read_pages(order, std::move(parts), answer));
    for (const KeyInterval& keys : reads.put_off) {
      answer.tiles.push_back(
          {.partial = {.interval = keys, .body = encode(Page{.resume = keys.begin})}});
    }
  } else if (!parts.empty()) {
    co_await minding_the_disk(
        context_, *order.round,
        run_pieces(order, std::move(parts), recalled->second, booking, answer));
  }
  co_return answer;
}

Refusal HolderRole::refuse(const Round& round, const KeyInterval& keys, const Error& error) {
  // Another replica may still have the versions that this one has let go of.
  if (!is_transient(error.code()) && error.code() != ErrorCode::kSnapshotExpired) throw error;
  if (error.code() == ErrorCode::kCorrupt && !round.source.table) {
    CW_PROBE("jobs.corrupt_replica");
    for (const Range* range : context_.view.layout().ranges_in(round.table, keys)) {
      context_.store.report_corrupt(round.table, range->keys.intersect(keys));
    }
  }
  // What cannot be read may be the job's own state, which has no other replica.
  const bool reads_scratch = round.source.table || !round.source.sides.empty();
  if ((error.code() == ErrorCode::kCorrupt && reads_scratch) ||
      (error.code() == ErrorCode::kDiskFailure && (reads_scratch || round.broadcast))) {
    throw exchange::lost_on(context_.view.self(), error.what());
  }
  return {keys, error.code(), fmt::format("{} says: {}", context_.env.address(), error.what())};
}

Task<> HolderRole::read_pages(const Order& order, std::vector<LocalPart> parts, Answer& answer) {
  const Round& round = *order.round;
  std::vector<KeyInterval> intervals;
  std::vector<PagePart> wanted;
  for (LocalPart& part : parts) {
    KeySet keys = order.share.keys.intersect(intervals.emplace_back(part.view.keys));
    auto sides = co_await open_sides(context_, order, keys);
    wanted.push_back({std::move(part.view), std::move(keys), std::move(sides)});
  }
  const bool in_place = round.page_records <= kReadInPlaceRecords &&
                        order.share.keys.intervals().size() == 1 &&
                        std::ranges::all_of(wanted, [&](const PagePart& part) {
                          return starts_in_small_blocks(part, round.page_records);
                        });
  MemoryBudget::Reservation memory =
      co_await page_memory_.reserve(in_place ? 0 : memory_to_read(round, wanted));
  auto read = [round = order.round, wanted = std::move(wanted)]() mutable {
    return read_page_parts(*round, std::move(wanted));
  };
  std::vector<Result<Bytes>> pages;
  if (in_place) {
    pages = read();
  } else {
    pages = co_await context_.env.offload(std::move(read));
  }
  uint64_t bytes = 0;
  for (size_t i = 0; i < pages.size(); ++i) {
    if (pages[i].ok()) {
      bytes += pages[i]->size();
      answer.tiles.push_back({.partial = {.interval = intervals[i], .body = pages[i].take()}});
    } else {
      answer.refusals.push_back(refuse(round, intervals[i], pages[i].error()));
    }
  }
  memory.resize(bytes);
  answer.receipt = page_memory_.keep(std::move(memory));
}

Task<> HolderRole::run_pieces(const Order& order, std::vector<LocalPart> parts,
                              const bool& recalled, CellLoad::Booking& booking, Answer& answer) {
  const Round& round = *order.round;
  const Time arrival = context_.env.now() - Duration(order.waited_nanoseconds);
  const Time job_began = arrival - Duration(round.seniority_nanoseconds);
  const exchange::SpaceId& space = round.source.inventory.space;
  std::shared_ptr<const RoundCode> code = co_await load_code(round);
  Work work{order,
            round,
            answer,
            recalled,
            booking,
            {job_began, arrival},
            std::move(code),
            {context_.job_order,
             JobOrder::Part::kShare,
             space,
             round.user,
             {job_began, Time(Duration(round.began_nanoseconds))}},
            {context_.results, space}};
  work.trace = context_.traces.begin(order, parts);
  work.trace->arrived = arrival;
  answer.tiles = kept_.take(round, order.share, parts);
  const bool has_reused = !answer.tiles.empty();
  const Time planning = context_.env.now();
  work.record_bytes = std::max(context_.programs.bytes_per_record(round),
                               round.source.table ? mean_record_bytes(parts) : 0);
  const bool reads_whole_blocks =
      round.source.table || std::ranges::all_of(parts, [&](const LocalPart& part) {
        const KeySet keys(part.view.keys);
        return part.whole_range && order.share.keys.intersect(part.view.keys) == keys;
      });
  work.pieces = plan_pieces(round, order.share, parts, piece_count(work));
  join_uncuttable(round, order.share, work.pieces);
  if (!reads_whole_blocks) {
    work.has_few_records = co_await recount_if_few(context_.env, work.pieces,
                                                   context_.programs.seconds_per_record(round));
  }
  put_in_turn(work.pieces);
  for (const PlannedPiece& planned : work.pieces) {
    work.unanswered.emplace(planned.piece.interval.begin, planned.piece.interval);
    work.demand.records = work.trace->cost += planned.cost;
    work.cost_left += planned.cost;
  }
  update_claim(work);
  answer.plan_seconds = to_seconds(context_.env.now() - planning);

  co_await run_lanes(work);
  for (const auto& [begin, keys] : work.unanswered) {
    CW_PROBE("jobs.piece_past_a_stop");
    answer.tiles.push_back({{keys, 0, context_.executor.unread_body(keys)}});
  }
  co_await merge_so_far(work);
  answer.small_runs = copy_small_runs(context_, round, work.runs);
  if (!round.keep_cuts && !work.is_cut_short && !has_reused) {
    answer.busy_seconds = to_seconds(work.worker_time / context_.executor.slots());
  }
  if (answer.refusals.empty() && !answer.is_instalment) work.claim.note_answered();
  if (work.joins > 0) context_.programs.observe_merge(round, work.saved_bytes / work.joins);
  work.trace->answered = context_.env.now();
}

Task<std::shared_ptr<const RoundCode>> HolderRole::load_code(const Round& round) {
  if (const std::string own = context_.executor.libraries_like(round.libraries);
      own != round.libraries) {
    const Error error(ErrorCode::kUnavailable,
                      "{} now has {}, which may give other answers than the driver's {}",
                      context_.env.address(), own, round.libraries);
    // No other node has those rows, so they must move.
    throw round.source.table ? exchange::lost_on(context_.view.self(), error.what()) : error;
  }
  RoundCode code{++rounds_,
                 round.user,
                 round.code,
                 round.machine_code.object,
                 round.bounds,
                 round.libraries,
                 round.source.inventory.space};
  if (!code.object.empty() && round.machine_code.cpu_level != context_.executor.cpu_level()) {
    CW_PROBE("jobs.compiled_for_own_processor");
    code.object = (co_await context_.programs.machine_code(round.code.program)).object;
  }
  co_await unpack_arguments(context_, round, code);
  co_return std::make_shared<const RoundCode>(std::move(code));
}

void HolderRole::take_better_code(Work& work) {
  if (!work.round.machine_code.is_hurried || !is_brief(work.code->code.program)) return;
  const Bytes* const object = context_.programs.better_object(work.round, work.cost_left);
  if (object == nullptr) return;
  CW_PROBE("jobs.better_code_taken");
  auto code = std::make_shared<RoundCode>(*work.code);
  code->id = ++rounds_;
  code->code.program = without_brief_mark(work.round.code.program);
  code->object = *object;
  work.code = std::move(code);
}

PieceCount HolderRole::piece_count(const Work& work) const {
  const Round& round = work.round;
  return {.may_cut = !round.keep_cuts && context_.settings.cut_ranges,
          .is_busy = queue_.waiting_beside(round.user) > 0,
          .is_late_round = round.is_late(),
          .slots = static_cast<double>(context_.executor.slots()),
          .seconds_per_record = context_.programs.seconds_per_record(round),
          .cautious_seconds_per_record = context_.programs.cautious_seconds_per_record(round),
          .repeated_seconds = context_.programs.repeated_seconds(round),
          .loading_seconds = Programs::loading_seconds(round),
          .bytes_per_record = work.record_bytes,
          .settings = context_.settings};
}

// Turns a piece's want of memory into a refusal, so that its keys are planned again.
Error HolderRole::cut_smaller_if_it_helps(const Work& work, const PlannedPiece& planned,
                                          Error error) {
  const Round& round = work.round;
  const uint64_t overflow = context_.settings.job_memory_bytes / 2;
  if (error.code() != ErrorCode::kOutOfMemory) return error;
  spdlog::info("job {} ran out of memory on a piece of {:.0f} records in round {}", round.job,
               planned.cost, round.number);
  // One that was known to be too large when it was planned is a single block or key.
  const bool is_uncuttable = planned.cost * work.record_bytes >= static_cast<double>(overflow) / 2;
  if (round.keep_cuts || !context_.settings.cut_ranges || is_uncuttable) return error;
  context_.programs.observe_size(round, planned.cost, overflow);
  // A piece that is too small to learn from would be planned just the same, until the timeout.
  const double estimate = planned.cost * context_.programs.bytes_per_record(round);
  if (estimate < static_cast<double>(overflow) / 2) return error;
  CW_PROBE("jobs.piece_too_large");
  return {ErrorCode::kOverloaded, "{}", error.what()};
}

JobMemory HolderRole::memory_of(const Work& work) const {
  const exchange::SpaceId& space = work.round.source.inventory.space;
  return {space, [this, &space] { return context_.bytes_in_node(space); },
          work.round.is_paged ? Thrift::kPages : Thrift::kNone, work.demand.job_began,
          [this] { return context_.bytes_in_node(); }};
}

void HolderRole::update_claim(Work& work) const {
  work.booking.expect(to_seconds(context_.programs.predict(work.round, work.cost_left)));
  const double bytes = work.cost_left * context_.programs.seen_bytes_per_record(work.round);
  work.claim.want(std::min(work.unanswered.size(), context_.executor.slots()),
                  work.evened(context_.programs.predict(work.round, work.cost_left) +
                              from_seconds(bytes * kLaterSecondsPerByte)));
}

// The prediction changes as pieces end, and for a new program by much.
void HolderRole::update_demand(Work& work, Duration next_piece) const {
  PieceQueue::Demand& demand = work.demand;
  demand.job_began = work.claim.began();
  demand.total = context_.programs.predict(work.round, demand.records);
  demand.job_work = work.claim.work() + work.evened(next_piece);
  demand.job_size =
      work.claim.work() + work.evened(context_.programs.predict(work.round, work.cost_left));
}

// Cancels the pieces that are past a stop.
Task<> HolderRole::run_lanes(Work& work) {
  Completions<> lanes;
  work.lanes = std::min(work.pieces.size(), context_.executor.slots());
  while (lanes.pending() < work.lanes) {
    lanes.add(run_lane(work));
  }
  while (lanes.pending() > 0 && !work.has_stopped()) {
    (co_await lanes.next()).result.take();
  }
}

Task<> HolderRole::run_lane(Work& work) {
  uint64_t lane_nanoseconds = 0;
  while (!work.pieces.empty()) {
    PlannedPiece planned = std::move(work.pieces.back());
    work.pieces.pop_back();
    const KeyInterval keys = planned.piece.interval;
    Result<PartialResult> result = co_await attempt(run_piece(work, planned));
    work.unanswered.erase(keys.begin);
    work.cost_left -= planned.cost;
    update_claim(work);
    if (!result.ok()) {
      work.answer.refusals.push_back(
          refuse(work.round, keys, cut_smaller_if_it_helps(work, planned, result.error())));
      continue;
    }
    lane_nanoseconds += result->costs.nanoseconds;
    result->costs.path = {1, lane_nanoseconds, result->costs.nanoseconds, result->records};
    work.result_bytes += result->body.size();
    work.charge.resize(work.result_bytes);
    skip_rest_if_void(work, result->body);
    if (context_.ends_round(work.round, *result) && (!work.stop || keys.begin < *work.stop)) {
      work.stop = keys.begin;
      std::erase_if(work.pieces,
                    [&](auto& next) { return keys.begin < next.piece.interval.begin; });
    }
    const catalog::CopiedRuns& runs = work.runs[keys.begin];
    // Which keys a result covers is for the node to say, not the worker.
    work.answer.tiles.push_back({{keys, result->records, std::move(result->body),
                                  std::move(result->next_seed), std::move(result->costs)},
                                 1,
                                 {context_.view.self().value},
                                 std::move(planned.chunks),
                                 runs.count});
    if (!runs.holders.empty()) work.answer.tiles.back().copied = {runs};
    answer_early_if_long(work);
    // Waiting until the results have doubled keeps all merges together to twice the work of one.
    const uint64_t least =
        std::min(kEarlyMergeBytes, context_.settings.job_memory_bytes / kMemoryPerEarlyMerge);
    if (!work.is_merging && !work.pieces.empty() &&
        work.result_bytes > std::max(least, 2 * work.merged_bytes)) {
      co_await merge_so_far(work);
    }
  }
}

// A long share is answered in instalments, so that little is lost with its node. Each leaves lanes
// idle for part of a piece, and gives the head one more result to hold.
void HolderRole::answer_early_if_long(Work& work) const {
  constexpr Duration kLeastTime = 3s;
  constexpr int kTimePerWait = 8;
  constexpr Duration kTimePerResultByte = 100us;
  constexpr size_t kPiecesPerIdleLane = 8;
  const Duration least =
      std::max<Duration>({kLeastTime, kTimePerResultByte * work.result_bytes,
                          Duration(work.order.waited_nanoseconds) / kTimePerWait});
  if (work.worker_time / work.lanes < least || work.round.relay || work.stop ||
      work.trace->piece_count < kPiecesPerIdleLane * (work.lanes - 1) ||
      work.pieces.size() < work.trace->piece_count / 2) {
    return;
  }
  for (const PlannedPiece& planned : std::exchange(work.pieces, {})) {
    work.unanswered.erase(planned.piece.interval.begin);
    work.answer.is_instalment = true;
  }
}

Task<> HolderRole::merge_so_far(Work& work) {
  std::vector<catalog::Tile> tiles = std::exchange(work.answer.tiles, {});
  std::ranges::sort(tiles, {},
                    [](const auto& tile) -> const Key& { return tile.partial.interval.begin; });
  const size_t count = tiles.size();
  const uint64_t bytes = bytes_of(tiles);
  work.is_merging = true;
  tiles = co_await merge_neighbours(context_, work.order, std::move(tiles));
  work.is_merging = false;
  work.merged_bytes = bytes_of(tiles);
  work.result_bytes = work.merged_bytes + bytes_of(work.answer.tiles);
  work.charge.resize(work.result_bytes);
  work.saved_bytes += bytes - std::min(bytes, work.merged_bytes);
  work.joins += count - tiles.size();
  for (catalog::Tile& tile : tiles) {
    skip_rest_if_void(work, tile.partial.body);
    work.answer.tiles.push_back(std::move(tile));
  }
}

void HolderRole::skip_rest_if_void(Work& work, const Bytes& body) const {
  if (work.pieces.empty() || !context_.executor.voids_round(body)) return;
  CW_PROBE("jobs.void_round_cut_short");
  for (const PlannedPiece& planned : std::exchange(work.pieces, {})) {
    work.unanswered.erase(planned.piece.interval.begin);
    work.answer.tiles.push_back({{planned.piece.interval, 0, body}});
  }
}

// A long round would otherwise lose finished shares faster than it makes them again.
Task<> HolderRole::copy_if_worthwhile(Work& work, catalog::CopiedRuns& runs, uint64_t bytes,
                                      Duration took, double cost) {
  constexpr uint64_t kMostBytes = 32 << 20;
  const double seconds = to_seconds(took / work.lanes) * work.demand.records / (cost + 1);
  const Duration length = from_seconds(seconds) + Duration(work.order.waited_nanoseconds);
  // Copies of only some of a result's runs would be no use.
  work.copies_runs |= length >= 2 * context_.settings.checkpoint_interval &&
                      !is_young(context_.settings, work.order, from_seconds(seconds)) &&
                      took >= kWorkPerCopy * cost_of_copying(bytes, 1);
  if (!work.copies_runs || bytes > kMostBytes) co_return;
  auto copies = co_await attempt(
      context_.checkpoints.copy_runs({work.round.source.inventory, {{runs.piece, runs.count}}}));
  if (!copies.ok() || copies->empty()) co_return;
  runs.holders = {{context_.view.self(), context_.view.incarnation()}, copies->begin()->second};
}

Task<PartialResult> HolderRole::run_piece(Work& work, PlannedPiece& planned) {
  // Nobody else is at work on a scratch table's keys, so a straggler gives back all that it can.
  if (work.recalled && work.round.source.table) throw Error(ErrorCode::kOverloaded, "it is behind");
  absl::Cleanup count_wait = [&, asked = context_.env.now()] {
    work.answer.queued_seconds += to_seconds((context_.env.now() - asked) / work.lanes);
  };
  work.demand.is_relayed =
      work.round.relay && work.claim.work() < kMostWorkOfPassingLane && CW_OPTIMISE("lanes_pass");
  while (work.claim.is_held() && !work.demand.is_relayed) {
    if (work.recalled) throw Error(ErrorCode::kOverloaded, "other holders have less to do");
    co_await work.claim.wait();
  }
  const Duration predicted = context_.programs.predict(work.round, planned.cost);
  update_demand(work, predicted);
  auto sides = co_await open_sides(context_, work.order, planned.piece.keys);
  auto turn = co_await queue_.enter({work.round.user, work.claim.jobs_of_user(), work.demand,
                                     predicted, &work.recalled,
                                     work.round.broadcast ? work.round.broadcast->bytes : 0});
  const Time began = context_.env.now();
  std::move(count_wait).Invoke();
  take_better_code(work);
  KeyInterval keys = planned.piece.interval;
  std::optional<KeptResults::Inputs> inputs = kept_.inputs_of(work.round, planned);
  const RunId first_run = context_.scratch.name_piece();
  uint64_t run_bytes = 0;
  catalog::CopiedRuns& runs = work.runs[keys.begin] = {first_run.piece};
  const auto keep = [&](RunPart part) {
    runs.count = std::max(runs.count, part.run + 1);
    run_bytes += part.rows.describe({}).bytes;
    RunId id = first_run;
    id.index += part.run;
    return context_.scratch.keep_rows(work.round.source.inventory, id, std::move(part.rows),
                                      part.is_first);
  };
  std::optional<Duration> used;
  context_.usage.begin_piece(began, work.round.user);
  absl::Cleanup count_use = [&, user = work.round.user] {
    context_.usage.end_piece(context_.env.now(), user, began, used);
  };
  std::optional<CellLoad::Running> running(std::in_place, context_.load);
  PieceResult result = co_await context_.executor.run_piece(
      {work.code, std::move(planned.piece), std::move(planned.views), std::move(sides), first_run,
       memory_of(work), keep});
  turn.reset();
  const auto most = static_cast<uint64_t>((context_.env.now() - began).count());
  const Duration took(std::min(result.nanoseconds, most));
  running->note_done(took);
  running.reset();
  used = took;
  std::move(count_use).Invoke();
  if (!work.round.source.table) context_.store.note_read(work.round.table, keys, took);
  // A repair stops as soon as it can, which says nothing of the program's pace.
  const bool is_overhead = work.has_few_records && took < kMostOverhead;
  if (!work.round.keep_cuts && !is_overhead) {
    const bool is_cut_short = context_.executor.voids_round(result.partial.body) ||
                              context_.ends_round(work.round, result.partial);
    const auto read = static_cast<double>(result.partial.records);
    // If loading counted, pieces would get ever smaller, and each would load again.
    const Duration loading(std::min<uint64_t>(result.loading_nanoseconds, took.count()));
    context_.programs.observe(work.round, is_cut_short ? read : planned.cost, took - loading);
    work.is_cut_short |= is_cut_short;
  }
  work.worker_time += Duration(most);
  Costs costs{.records = result.partial.records,
              .nanoseconds = static_cast<uint64_t>(took.count())};
  costs.add(result.partial.costs);
  work.trace->costs.add(result.partial.costs = std::move(costs));
  work.trace->add({std::move(keys), began, context_.env.now(), result.partial.records},
                  planned.cost);
  for (uint32_t i = 0; i < result.runs.size(); ++i) {
    co_await keep({.run = i, .rows = std::move(result.runs[i])});
  }
  const uint64_t bytes = result.partial.body.size() + run_bytes;
  context_.programs.observe_size(work.round, planned.cost, bytes);
  work.claim.add_work(
      work.evened(took + from_seconds(static_cast<double>(bytes) * kLaterSecondsPerByte)));
  if (runs.count > 0) co_await copy_if_worthwhile(work, runs, run_bytes, took, planned.cost);
  if (inputs && runs.count == 0) kept_.keep(work.round, std::move(*inputs), result.partial);
  co_return std::move(result.partial);
}

Task<std::vector<Outline>> HolderRole::describe(DescribeRanges request) {
  const Time deadline = context_.env.now() + context_.lag_limit();
  std::vector<Outline> outlines;
  for (const KeyInterval& keys : request.ranges) {
    auto read =
        co_await attempt(context_.store.read(request.table, keys, request.snapshot, deadline,
                                             {std::vector<ColumnIndex>(), /*recurring=*/true}));
    outlines.push_back(read.ok() ? outline_of(read->view, {}, kStepsForHeads) : Outline{});
  }
  co_return outlines;
}

}  // namespace chunkwise::jobs
