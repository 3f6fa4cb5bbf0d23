#include "jobs/job_service.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/probe.h"
#include "base/serial_parts.h"
#include "cluster/state/state.h"
#include "jobs/checkpoint/drivers.h"
#include "jobs/crew.h"
#include "jobs/reader.h"
#include "jobs/result_taker.h"
#include "jobs/row_staging.h"
#include "jobs/scheduling/admission.h"
#include "jobs/scheduling/load_shedder.h"

namespace chunkwise {
namespace {

// Leaves room to add to a time without overflow.
constexpr Duration kLongestTimeout = 24h * 365;
constexpr int kMostLosses = 9;
// A job that gets its driver killed this often is taken to be the cause.
constexpr int kMostKills = 3;
// A job that is crowded out waits for an eighth of the node's memory, then a quarter, then half.
// It also pauses, twice as long each time, in case another node was the full one.
constexpr uint64_t kFirstRoomDivisor = 8;
constexpr int kMostDoublings = 5;
constexpr Duration kFirstPause = 200ms;
// A page that ends early with its range goes on into the next ones, within these.
constexpr Duration kFillingTime = 100ms;
constexpr uint64_t kFilledBytes = 256 << 10;
constexpr uint64_t kMostRecordsOfSmallRange = 4096;

// Otherwise a scan would take a request for each range, however small. `page` is whole throughout.
Task<> fill(Page& page, jobs::Reader& reader, const Schema& schema, PageRequest request) {
  const uint64_t records = request.max_records;
  const uint64_t bytes = request.room > 0 ? std::min(request.room, kFilledBytes) : kFilledBytes;
  while (page.resume && page.room_needed == 0 && page.records.size < records &&
         page.records.byte_size() < bytes) {
    request.keys = request.keys.intersect(KeyInterval{*page.resume});
    request.max_records = std::min(records - page.records.size, kMostRecordsOfSmallRange);
    request.room = bytes - page.records.byte_size();
    const Page next = co_await reader.read_page(request);
    if (next.room_needed > 0) break;
    if (next.records.size > 0) page.records.append(next.records.view(schema), 0, next.records.size);
    page.resume = next.resume;
    if (next.records.size == request.max_records) break;
  }
}

// A cheap round over many records would hide a costly one in their average.
std::string describe_last_round(const JobProgress& progress, const jobs::Traces& traces) {
  if (progress.rounds < 2 || !progress.job) return "";
  Costs costs;
  for (const auto& share : traces.of(progress.job)) {
    if (share->round == progress.rounds) costs.add(share->costs);
  }
  return fmt::format(". The job ran over {} rounds; in the last, {}", progress.rounds,
                     costs.records > 0 ? "pieces took " + costs.describe()
                                       : "the job's node had no finished piece to measure");
}

std::string describe(const LastLoop& loop) {
  constexpr double kNotableSeconds = 0.1;
  if (loop.place.line == 0) return "";
  const bool is_idle = loop.idle_seconds >= kNotableSeconds;
  std::string text =
      fmt::format(". {} at line {} of {}, which had taken {:.3g} s",
                  is_idle ? "Its last loop was" : "It was in the loop", loop.place.line,
                  loop.place.filename, loop.seconds - loop.idle_seconds);
  if (loop.costs.records > 0)
    text += fmt::format(" at {} ns a record", loop.costs.nanoseconds / loop.costs.records);
  if (is_idle)
    text += fmt::format(", and it had read nothing for {:.3g} s since", loop.idle_seconds);
  return text;
}

std::string describe_pace(const JobProgress& progress, const Costs& costs,
                          const jobs::Traces& traces) {
  std::string text = costs.records > 0 ? ". That loop's pieces took " + costs.describe() : "";
  text += describe_last_round(progress, traces);
  if (progress.paged_records > 0)
    text +=
        fmt::format(". It had read {} records in order, in one process", progress.paged_records);
  return text;
}

// As the client gave it.
std::string describe_timeout(const ReadPoint& point) {
  const std::string whole =
      fmt::format("{:.3g} s", to_seconds(point.waited + point.deadline - point.started));
  if (point.waited == Duration{}) return whole;
  return fmt::format("{} ({:.3g} s of it went to attempts that failed)", whole,
                     to_seconds(point.waited));
}

// A job that has asked for no keys yet may need any, so a longer timeout is no remedy to offer.
std::optional<Error> obstacle_ahead(const ClusterView& view, const ReadPoint& point) {
  const JobProgress& progress = *point.progress;
  if (progress.rounds > 0 || progress.paged_records > 0 || progress.waiting) return std::nullopt;
  const auto any_keys = [](const KeyInterval&) { return true; };
  std::optional<Error> obstacle = view.obstacle(point.table.id, any_keys);
  for (const TableInfo& table : point.second_tables) {
    if (!obstacle) obstacle = view.obstacle(table.id, any_keys);
  }
  if (!obstacle) return std::nullopt;
  return Error(obstacle->code(), "the job had read nothing at its timeout of {}, and {}",
               describe_timeout(point), obstacle->what());
}

Error timeout_error(const ClusterView& view, const ReadPoint& point, const jobs::Reader& reader,
                    const jobs::ResultTaker& result, const std::string& pace) {
  if (std::optional<Error> obstacle = reader.obstacle()) return *obstacle;
  if (std::optional<Error> obstacle = result.obstacle()) return *obstacle;
  if (std::optional<Error> obstacle = obstacle_ahead(view, point)) return *obstacle;
  if (const std::string& cause = reader.shortage(); !cause.empty()) {
    return {
        ErrorCode::kLimitExceeded,
        "the job on table {} did not finish within its timeout of {}{}. It had run out of memory, "
        "and begun again in a slower way: {}",
        point.table.name,
        describe_timeout(point),
        pace,
        cause};
  }
  if (!point.progress->started) {
    return {ErrorCode::kLimitExceeded,
            "the job on table {} was still waiting for other jobs at its timeout of {}; give it "
            "a longer one, or send fewer at once",
            point.table.name, describe_timeout(point)};
  }
  return {ErrorCode::kLimitExceeded,
          "the job on table {} did not finish within its timeout of {}; give it a longer one{}",
          point.table.name, describe_timeout(point), pace};
}

Error overloaded_error(const ReadPoint& point, const jobs::Forecast& queue) {
  return {ErrorCode::kLimitExceeded,
          "the cluster is overloaded: the job on table {} has {} jobs ahead of it, which need at "
          "least {:.3g} s more, so it is unlikely to finish within its timeout of {}; submit it "
          "later, or give it a longer one",
          point.table.name,
          queue.jobs_ahead,
          to_seconds(queue.wait),
          describe_timeout(point)};
}

jobs::LoadShedder::Job to_judge(const ReadPoint& point, const JobRequest& request) {
  uint64_t code = checksum(request.function);
  if (!request.sources.empty()) code ^= checksum(request.sources.back().text);
  return {code, checksum(request.parameters) ^ point.table.id.value, point.started, point.deadline};
}

Error killed_error(const Address& node) {
  return {ErrorCode::kLimitExceeded,
          "the job's process on node {} was killed {} times, perhaps because the machine is out of "
          "memory; keep less in the job, or lower node_memory_bytes",
          node, kMostKills};
}

Task<JobOutcome> unless_cancelled(Task<JobOutcome> work, Future<std::string> cancelled) {
  Completions<JobOutcome> first;
  first.add(std::move(work));
  first.add([&]() -> Task<JobOutcome> {
    const std::string message = co_await cancelled;
    throw Error(ErrorCode::kCancelled, "{}", message);
  });
  co_return (co_await first.next()).result.take();
}

// Clients know nothing of the codes that nodes use among themselves.
JobFailure failure_of(const Error& error) {
  if (error.code() == ErrorCode::kCorrupt) return {ErrorCode::kInternal, error.what()};
  return {jobs::is_transient(error.code()) ? ErrorCode::kUnavailable : error.code(), error.what()};
}

}  // namespace

void require_table_at(const TableInfo& table, Epoch snapshot) {
  if (table.created <= snapshot) return;
  throw Error(
      ErrorCode::kInvalidInput,
      "the table '{}' was made at snapshot {}, so snapshot {} does not have it; any earlier "
      "table of that name has been dropped",
      table.name, table.created, snapshot);
}

struct JobService::Parts {
  Parts(Env& env, StoreNode& store, Executor& executor, JobSettings settings)
      : context{env, store, executor, settings},
        admission(env, settings.running_jobs, settings.waiting_jobs) {
    env.rpc().set_build(settings.build);
    executor.on_new_libraries = [this] {
      ++library_changes;
      describe_software();
    };
    describe_software();
  }

  void describe_software() {
    Software software{.build = context.settings.build, .settings = context.settings.given};
    for (const std::string& libraries : context.executor.libraries_on_offer()) {
      software.crews.push_back(jobs::crew_of(software.build, libraries));
    }
    context.view.set_software(std::move(software));
  }

  Task<JobOutcome> drive(JobService& service, const ReadPoint& point, std::string user,
                         JobRequest& request, jobs::Reader& reader, jobs::ResultTaker& result,
                         JobReport& report) {
    if (request.save_as && !request.explain) {
      if (auto earlier = co_await result.earlier_outcome()) co_return std::move(*earlier);
      co_await result.find_existing(service, *request.save_as);
    }
    jobs::Admission::Entry entry(admission, user, [&reader] { return reader.is_heavy(); });
    refuse_if_bound_to_be_late(point, request, entry);
    jobs::Recovery recovery(context, reader, point.progress->job, user);
    jobs::Drivers drivers(context, reader, recovery, point, user, request);
    if (point.resumes) co_await recovery.take_over(point.resumes);
    co_await wait_for_place(entry, point, request, report);
    // The catalog is brought up to date while the driver reads the job's source.
    TaskGroup warming;
    warming.spawn(head.prepare(point.table.id, point.snapshot.epoch));
    for (int kills = 0, crowdings = 0; true;) {
      const bool avoids_own_node = reader.space().avoided().contains(context.view.self());
      const uint64_t changes = library_changes;
      Result<JobOutcome> outcome =
          co_await attempt(drive_once(point, request, reader, drivers, entry));
      const std::optional<JobFailure> failure =
          outcome.ok() ? outcome->failure
                       : JobFailure{outcome.error().code(), outcome.error().what()};
      const bool is_paged = reader.memory().thrift == Thrift::kPages;
      const bool is_loss = !outcome.ok() && (failure->code == ErrorCode::kScratchLost ||
                                             (is_paged && failure->code == ErrorCode::kCorrupt));
      if (is_paged && failure && (is_loss || failure->code == ErrorCode::kOutOfMemory)) {
        co_await move_if_unfit(disk.require_room(context.room_for_page_files()), point);
      } else if (is_loss && avoids_own_node && outcome.error().culprit() == context.view.self()) {
        co_await move_if_unfit(disk.require_no_better_disk(1), point);
      }
      if (failure && failure->code == ErrorCode::kOutOfMemory && point.progress->rounds > 0 &&
          reader.be_thriftier(failure->message)) {
        // Collections are held by their number of entries, and these may be large.
        CW_PROBE("jobs.started_again_to_hold_more");
        spdlog::info("starting job {} again, to hold more: {}", point.progress->job,
                     failure->message);
        recovery.start_afresh();
      } else if (drivers.has_diverged()) {
        spdlog::info("job {} does not repeat its checkpoint's calls", point.progress->job);
        recovery.start_afresh();
      } else if (is_loss) {
        co_await outlive_loss(point, recovery, outcome.error());
      } else if (!outcome.ok() && failure->code == ErrorCode::kCrowdedOut) {
        spdlog::info("putting job {} off: {}", point.progress->job, failure->message);
        recovery.start_afresh();
        // Other jobs may be waiting for the memory of its parts, and it for theirs.
        co_await result.take({.first = true});
        if (!entry.is_displaced()) ++crowdings;
        co_await put_off(entry, point, crowdings);
        co_await wait_for_place(entry, point, request, report);
      } else if (!outcome.ok() && failure->code == ErrorCode::kUnreachable) {
        CW_PROBE("jobs.driver_killed");
        spdlog::info("job {} has no driver: {}", point.progress->job, failure->message);
        if (library_changes == changes && ++kills == kMostKills)
          throw killed_error(context.env.address());
        co_await recovery.roll_back();
      } else {
        if (!failure) {
          entry.note_answered();
          shedder.note_answered(to_judge(point, request));
        }
        co_await result.finish(*outcome, reader.columns_read());
        co_return outcome.take();
      }
      co_await result.take({.first = true});
    }
  }

  Task<> wait_for_place(jobs::Admission::Entry& entry, const ReadPoint& point,
                        const JobRequest& request, JobReport& report) {
    const Time queued = context.env.now();
    const absl::Cleanup note = [&] {
      report.queue_seconds += to_seconds(context.env.now() - queued);
    };
    Completions<> first;
    first.add(entry.enter(point.was_accepted));
    first.add(refuse_if_late<void>(point, request, [&](Duration) { return entry.forecast(); }));
    (co_await first.next()).result.take();
    point.progress->started = true;
  }

  // Ends only by throwing.
  template <class T>
  Task<T> refuse_if_late(const ReadPoint& point, const JobRequest& request,
                         jobs::LoadShedder::Forecaster forecaster) {
    // Not within the `throw`, whose exception would leak if this were cancelled meanwhile.
    const auto queue =
        co_await shedder.until_refused(to_judge(point, request), std::move(forecaster));
    throw overloaded_error(point, queue);
  }

  void refuse_if_bound_to_be_late(const ReadPoint& point, const JobRequest& request,
                                  const jobs::Admission::Entry& entry) {
    const jobs::LoadShedder::Job job = to_judge(point, request);
    if (!shedder.is_bound_to_queue(job)) return;
    const std::optional<jobs::Forecast> queue = entry.forecast();
    if (queue && shedder.should_refuse(job, *queue)) throw overloaded_error(point, *queue);
  }

  Task<> put_off(jobs::Admission::Entry& entry, const ReadPoint& point, int crowdings) {
    CW_PROBE("jobs.put_off");
    point.progress->started = false;
    const int factor = crowdings == 0 ? 0 : 1 << std::min(crowdings - 1, kMostDoublings);
    entry.put_off(std::min(context.env.memory().limit() / kFirstRoomDivisor * factor,
                           context.settings.job_memory_bytes));
    co_await context.env.sleep(
        from_seconds(to_seconds(kFirstPause * factor) * context.env.random().fraction()));
  }

  // A driver's page file, the runs that it writes and its broadcasts can be on no other node.
  Task<> move_if_unfit(Task<> check, const ReadPoint& point) {
    if (!point.give_up || co_await attempt(std::move(check))) co_return;
    CW_PROBE("jobs.driver_left_its_disk");
    point.give_up("cannot keep the job's state, as its disk is full, hung or broken");
    co_await context.env.sleep_until(point.deadline);
  }

  // The job is the lineage of its scratch tables: at one snapshot it makes the same ones again.
  Task<> outlive_loss(const ReadPoint& point, jobs::Recovery& recovery, Error loss) {
    const int earlier_losses = recovery.count_loss() - 1;
    if (earlier_losses == kMostLosses) {
      throw Error(ErrorCode::kUnavailable,
                  "the job was started {} times, and each time {}; check the nodes and try again",
                  earlier_losses + 1, loss.what());
    }
    CW_PROBE("jobs.started_again");
    spdlog::info("starting job {} again: {}", point.progress->job, loss.what());
    // The next attempt does without the node, even if it is in another cell and the heartbeats have
    // yet to name it.
    if (loss.culprit()) {
      recovery.exclude(loss.culprit());
      context.peers.lost(loss.culprit());
    }
    co_await context.env.sleep(earlier_losses * context.settings.silence_limit);
    co_await recovery.roll_back();
  }

  Task<JobOutcome> drive_once(const ReadPoint& point, const JobRequest& request,
                              jobs::Reader& reader, jobs::Drivers& drivers,
                              jobs::Admission::Entry& entry) {
    reader.claim_cores();
    Completions<JobOutcome> first;
    first.add(reader.memory().thrift == Thrift::kPages
                  ? disk.with_page_files(context.room_for_page_files(), drivers.drive())
                  : drivers.drive());
    first.add([&]() -> Task<JobOutcome> {
      co_await entry.displaced();
      throw Error(ErrorCode::kCrowdedOut, "it is heavy, and new jobs wait for its place");
    });
    first.add(refuse_if_late<JobOutcome>(point, request,
                                         std::bind_front(&jobs::Reader::forecast, &reader)));
    co_return (co_await first.next()).result.take();
  }

  jobs::Context context;
  exchange::DiskFitness& disk = context.scratch.disk();
  jobs::Admission admission;
  jobs::LoadShedder shedder{context.env};
  jobs::Spans spans;
  jobs::HolderRole holder{context};
  jobs::HeadRole head{context, holder};
  jobs::RowStager stager{context};
  uint64_t library_changes = 0;  // Each ends the drivers, through no fault of their jobs.
  TaskGroup janitor;
};

JobService::JobService(Env& env, StoreNode& store, Executor& executor, JobSettings settings)
    : parts_(std::make_unique<Parts>(env, store, executor, settings)) {}

JobService::~JobService() = default;

const exchange::SpillStore& JobService::spill_store() const {
  return parts_->context.scratch.spill_store();
}

Task<bool> JobService::has_abandoned_files() {
  return parts_->context.scratch.has_abandoned_files();
}

Task<> JobService::leave() {
  return parts_->context.checkpoints.leave();
}

const Executor& JobService::executor() const {
  return parts_->context.executor;
}

Usage& JobService::usage() {
  return parts_->context.usage;
}

const jobs::Traces& JobService::traces() const {
  return parts_->context.traces;
}

Task<ReadPoint> JobService::open(std::string table, ReadOptions options) {
  StoreNode& store = parts_->context.store;
  // The client has waited for that node once, and its job should not wait for it again as a holder.
  if (const NodeInfo* silent = store.view().layout().node_at(options.silent)) {
    CW_PROBE("jobs.client_met_silence");
    parts_->context.peers.lost(silent->id);
  }
  ReadPoint point{.started = parts_->context.env.now(), .waited = options.waited};
  point.deadline = point.started + std::min(options.timeout, kLongestTimeout);
  const Time opened_by =
      point.started + std::min(point.deadline - point.started, options.start_timeout);
  // The log is never behind a client unless it has lost history, which must not go unnoticed.
  Completions<> verified;
  verified.add(store.log().verify(options.seen, opened_by));
  if (!options.tag.empty())
    options.snapshot = co_await store.snapshots().find_tag(options.tag, opened_by);
  if (options.snapshot) {
    point.snapshot =
        co_await store.snapshots().at(*options.snapshot, opened_by, options.user, table,
                                      options.tag.empty() ? AskedBy::kNumber : AskedBy::kTag);
  } else {
    point.snapshot = co_await store.snapshots().latest(opened_by, options.user, options.asked);
  }
  (co_await verified.next()).result.take();
  if (point.snapshot.stamp.epoch < options.seen.epoch) {
    throw Error(ErrorCode::kInternal, "the client has seen epoch {}, but the log ends at {}",
                options.seen.epoch, point.snapshot.stamp.epoch);
  }
  // Otherwise the name could still mean a table that has been dropped and made again, and a column
  // could be missing.
  co_await parts_->context.catch_up(point.snapshot.stamp.epoch);
  if (store.view().epoch() < point.snapshot.stamp.epoch)
    co_await store.client().refresh_schemas(opened_by);
  point.table = co_await store.client().find_table(std::move(table), opened_by);
  if (!options.snapshot && point.table.created > point.snapshot.epoch) {
    point.snapshot = co_await store.snapshots().latest(opened_by, options.user);
  }
  require_table_at(point.table, point.snapshot.epoch);
  if (options.snapshot) store.view().require_kept(point.table.id, *options.snapshot);
  co_return point;
}

Task<JobReport> JobService::run(ReadPoint point, std::string user, JobRequest request) {
  jobs::ResultTaker result(parts_->context, parts_->janitor, point, user, request);
  jobs::Reader reader(parts_->context, parts_->head, parts_->spans, point, user);
  reader.set_taker([&](ResultPart part) { return result.take(std::move(part), &reader.space()); });
  JobReport report;
  Task<JobOutcome> work = parts_->drive(*this, point, user, request, reader, result, report);
  if (point.cancelled) work = unless_cancelled(std::move(work), *point.cancelled);
  auto outcome = co_await attempt(until(point.deadline, std::move(work)));
  if (outcome.ok() && *outcome) {
    report.outcome = std::move(**outcome);
    report.outcome.driver_nanoseconds =
        reader.close_driver_account(report.outcome.driver_nanoseconds);
    own_up_to_driver(report.outcome.passes, report.outcome.driver_nanoseconds);
  } else {
    report.sampled_costs = reader.costs_so_far();
    report.last_loop = reader.last_loop();
    report.outcome.failure = failure_of(
        outcome.ok()
            ? timeout_error(parts_->context.view, point, reader, result,
                            describe(report.last_loop) +
                                describe_pace(*point.progress, report.last_loop.costs, traces()))
            : outcome.error());
  }
  co_await result.settle(report.outcome);
  if (report.outcome.exception)
    co_await attempt(until(point.deadline, reader.read_reached_record(report)));
  if (auto& failure = report.outcome.failure; failure && is_over_a_limit(failure->code)) {
    failure->code = ErrorCode::kLimitExceeded;
  }
  report.plan_seconds = reader.plan_seconds();
  report.compile_seconds = reader.compile_seconds();
  report.total_seconds = to_seconds(parts_->context.env.now() - point.started);
  co_return report;
}

bool JobService::is_better_elsewhere(const ReadPoint& point, const JobRequest& request,
                                     const JobNeeds& needs) const {
  const jobs::Context& context = parts_->context;
  if (context.view.layout().in_maintenance().contains(context.view.self())) return true;
  if (!context.view.has_other_crews()) return false;
  Result<std::string> libraries =
      capture([&] { return context.executor.libraries_for(request, needs); });
  return libraries.ok() && jobs::is_outnumbered(context.view, point.table.id,
                                                jobs::crew_of(context.settings.build, *libraries));
}

Task<JobOutcome> JobService::settle(ReadPoint point, std::string user, const JobRequest& request,
                                    JobFailure failure) {
  jobs::ResultTaker result(parts_->context, parts_->janitor, point, std::move(user), request);
  JobOutcome outcome{.failure = std::move(failure)};
  co_await result.settle(outcome);
  co_return outcome;
}

Task<Page> JobService::read_page(ReadPoint point, PageRequest request) {
  jobs::Reader reader(parts_->context, parts_->head, parts_->spans, point, "");
  const Key first = request.keys.empty() ? Key{} : request.keys.intervals().front().begin;
  std::optional<Page> page = co_await until(point.deadline, reader.read_page(request));
  if (page) {
    const Time filled_by = std::min(point.deadline, parts_->context.env.now() + kFillingTime);
    // Trouble with a later range is for the next request to meet.
    if (page->resume)
      co_await attempt(until(filled_by, fill(*page, reader, point.table.schema, request)));
    co_return std::move(*page);
  }
  // A page is little work, so a late one means that its holder is in trouble.
  const Layout& layout = parts_->context.view.layout();
  if (layout.table(point.table.id) == nullptr) throw table_dropped_error();
  throw reader.obstacle().value_or(Error(ErrorCode::kUnavailable,
                                         "no holder of {} answered within {:.3g} s; try again",
                                         layout.describe(layout.range_at(point.table.id, first)),
                                         to_seconds(point.deadline - point.started)));
}

Task<RecordBatch> JobService::get(ReadPoint point, Key key) {
  PageRequest request{KeySet(KeyInterval{key, key.successor()}), point.table.schema.all_columns(),
                      1};
  co_return (co_await read_page(std::move(point), std::move(request))).records;
}

}  // namespace chunkwise
