#include "server/jobs/job_book.h"

#include <absl/cleanup/cleanup.h>
#include <absl/time/clock.h>

#include "base/probe.h"
#include "cluster/state/state.h"
#include "ingest/offload.h"
#include "server/http/client_pool.h"
#include "server/jobs/job_digests.h"
#include "server/jobs/job_request.h"
#include "server/jobs/pick_up.h"

namespace chunkwise {
namespace {

constexpr Duration kBetweenParts = 10s;  // Of a result that is being picked up.
constexpr Duration kLongestSpared = 1min;
constexpr Duration kShelfLife = 24h;
constexpr Duration kTendInterval = 1s;
constexpr Duration kRightsTimeout = 5s;
constexpr Duration kPrintedTimeout = 250ms;
constexpr Duration kReplyWait = 250ms;
constexpr Duration kCollectInterval = 20ms;
// As a message, as texts, and in JSON, which takes six bytes for a control character.
constexpr uint64_t kCopiesOfOutcome = 8;
constexpr size_t kMostCauseBytes = 500;
constexpr size_t kMostTracebackBytes = 10'000;
constexpr int64_t kRankOfRunning = int64_t{1} << 60;

// An exception's message may hold records, which the audit record's readers need not see.
std::string cause_of(const JobOutcome& outcome) {
  if (outcome.failure) return outcome.failure->message.substr(0, kMostCauseBytes);
  return outcome.exception ? outcome.exception->type.substr(0, kMostCauseBytes) : "";
}

bool has_answer(const JobEntry& job, const JobOutcome& outcome) {
  return !outcome.failure && (outcome.exception || !job.saves());
}

std::optional<JobException> start_of_exception(const JobOutcome& outcome) {
  const std::optional<JobException>& raised = outcome.exception;
  if (!raised || outcome.failure) return std::nullopt;
  return JobException{.type = raised->type.substr(0, kMostCauseBytes),
                      .message = raised->message.substr(0, kMostCauseBytes),
                      .traceback = raised->traceback.substr(0, kMostTracebackBytes)};
}

void keep_part(Rope& kept, ResultPart part, uint64_t most) {
  if (part.first) kept = {};
  kept.append(std::move(part.bytes));
  if (kept.size() <= most) return;
  throw Error(ErrorCode::kLimitExceeded,
              "the job's result is over job_memory_bytes ({} MiB), too much to keep for later; "
              "run the job without keeping it, or save the result as a table",
              most >> 20);
}

}  // namespace

Error no_such_job_error(JobId job) {
  return {
      ErrorCode::kInvalidInput,
      "you have no job {}; it may have been forgotten, or lost as its node restarted; submit it "
      "again, unless it was a save whose table shows that it was made",
      to_text(job)};
}

JobBook::JobBook(Env& env, StoreNode& store, JobService& jobs, Access& access, AuditLog& audit,
                 Metrics& metrics, const ServerSettings& settings)
    : env_(env),
      store_(store),
      jobs_(jobs),
      access_(access),
      audit_(audit),
      metrics_(metrics),
      kept_bytes_(std::min(settings.kept_result_bytes, env.memory().reservable() / 2)),
      most_result_bytes_(settings.jobs.job_memory_bytes),
      patience_for_pick_up_(settings.balance.forget_after),
      service_(env.rpc()) {
  service_.serve<DescribeJob>([this](DescribeJob ask) { return describe(std::move(ask.name)); });
  service_.serve<ReadReply>([this](ReadReply ask) { return read_reply(std::move(ask)); });
  service_.serve<Succession>([this](const Succession& succession) {
    note(succession);
    return Empty{};
  });
  listening_ = view_.listen([this](const LayoutChange* change) {
    if (change != nullptr && !change->removed_tables.empty()) note_last_readers(*change);
    const Epoch purge = view_.layout().last_purge();
    if (std::exchange(last_purge_, purge) >= purge && change != nullptr && !change->users.version)
      return;
    tasks_.spawn([this]() -> Task<> {
      for (const auto& [id, job] : std::map(all_)) {
        enforce_ban(job);
      }
      co_return;
    });
  });
  tasks_.spawn(tend());
}

// A user's first may take what is free. With more, they must leave twice their own to others.
void JobBook::require_room_for_request(const std::string& user, uint64_t bytes) const {
  if (bytes <= kSmallMessageBytes || request_bytes_.empty()) return;
  uint64_t needed = bytes;
  for (const auto& [other, held] : request_bytes_) {
    needed += other == user ? held + 2 * (held + bytes) : held;
  }
  if (needed <= env_.memory().reservable() / 4 * 3) return;
  throw Error(ErrorCode::kUnavailable,
              "the node is busy with other jobs that have large sources or parameters");
}

void JobBook::begin_running(const JobPtr& job) {
  if (const uint64_t bytes = job->size(); bytes > kSmallMessageBytes) {
    job->memory = env_.memory().charge(bytes);
    request_bytes_[job->summary.user] += bytes;
  }
  all_[job->summary.id] = running_[job->summary.id] = job;
}

JobPtr JobBook::start(ReadPoint point, std::string user, JobRequest request,
                      JobEntry::Origin origin, bool keep) {
  if (view_.is_drained()) {
    throw Error(ErrorCode::kUnavailable, "{} is leaving the cluster; try another node",
                env_.address());
  }
  const auto job = std::make_shared<JobEntry>();
  const JobId id = point.progress->job = new_job_id(view_.self(), env_.random());
  job->summary = {id,          std::move(user),     point.table.name, request.function,
                  absl::Now(), point.snapshot.epoch};
  job->summary.sample = point.sample;
  job->tables = {point.table.id};
  std::ranges::transform(point.second_tables, std::back_inserter(job->tables), &TableInfo::id);
  job->has_packages = !point.needs.packages.empty();
  job->origin = std::move(origin);
  job->request = std::make_shared<const JobRequest>(std::move(request));
  job->progress = point.progress;
  job->started = point.started;
  job->deadline = point.deadline;
  job->keep = keep;
  require_room_for_request(job->summary.user, job->size());
  begin_running(job);
  job->task.spawn(drive(*job, std::move(point)));
  return job;
}

void JobBook::keep(const JobPtr& job) {
  if (const JobPtr known = entry(job->summary.id)) forget(known);
  all_[job->summary.id] = job;
  shelve(job);
  enforce_ban(job);
}

void JobBook::forget(JobPtr job) {  // NOLINT(performance-unnecessary-value-param): it may be ours.
  if (!has(*job)) return;
  all_.erase(job->summary.id);
  shelves_.remove(*job);
  if (oversize_ == job) oversize_.reset();
  if (!job->is_copy) give_up(*job, "has been replaced");
}

void JobBook::resume(const JobPtr& job, Task<ReadPoint> opening) {
  shelves_.remove(*job);
  job->is_guest = false;
  begin_running(job);
  job->task.spawn([this, &job = *job, opening = std::move(opening)]() mutable -> Task<> {
    Result<ReadPoint> opened = co_await attempt(std::move(opening));
    if (opened) {
      opened->progress = job.progress;
      opened->resumes = job.summary.id;
      opened->was_accepted = true;
      co_return co_await drive(job, opened.take());
    }
    const Error error = ban_on(job).value_or(opened.error());
    JobFailure failure{is_for_clients(error.code()) ? error.code() : ErrorCode::kUnavailable,
                       fmt::format("the job's node was lost, and {}", error.what())};
    ReadPoint point{
        .deadline = job.deadline, .progress = job.progress, .attempt = job.origin.attempt};
    fail(job, co_await jobs_.settle(std::move(point), job.summary.user, *job.request,
                                    std::move(failure)));
  });
}

std::vector<JobPtr> JobBook::kept_jobs() const {
  std::vector<JobPtr> kept;
  for (const auto& [id, job] : all_) {
    if (job->keep && !job->is_given_up) kept.push_back(job);
  }
  return kept;
}

const NodeInfo* JobBook::backup_of(const JobEntry& job) const {
  return job.is_copy || job.is_copy_current() ? job.partner.find(view_) : nullptr;
}

JobPtr JobBook::entry(JobId id) const {
  const auto found = all_.find(id);
  return found == all_.end() ? nullptr : found->second;
}

// The oldest goes on, so one always finishes; but not while finished ones have yet to be sent.
Task<> JobBook::wait_to_collect(Age age, uint64_t bytes) {
  collecting_[age] = bytes;
  const MemoryBudget& memory = env_.memory();
  while (true) {
    uint64_t all = 0;
    for (const auto& [other, held] : collecting_) {
      all += held;
    }
    if (all <= memory.reservable() / 2) co_return;
    if (collecting_.begin()->first == age && memory.reserved() <= memory.reservable()) co_return;
    CW_PROBE("server.result_waited_for_memory");
    co_await env_.sleep(kCollectInterval);
  }
}

Task<> JobBook::drive(JobEntry& job, ReadPoint point) {
  JobReport report;
  ValueParts parts;
  if (job.request->save_as) point.cancelled = job.cancelled.future();
  point.give_up = [this, id = job.summary.id](std::string why) {
    tasks_.spawn([this, job = running_.at(id), why = std::move(why)]() -> Task<> {
      co_await env_.sleep(1ms);  // A task cannot drop itself.
      give_up(*job, why);
    });
  };
  const auto printed = std::make_shared<PrintedSoFar>();
  job.printed = point.printed = printed;
  const auto send = point.take_part;
  std::optional<ResultPart> last_sent;
  ResultDigest digest(env_);
  SavedDigest saved;
  Age age{job.started, job.summary.id};
  const absl::Cleanup collected = [&] { collecting_.erase(age); };
  point.take_part = [&](ResultPart part) -> Task<> {
    if (job.request->save_as && !part.schema.columns.empty()) co_return saved.add(part);
    if (part.first) collecting_.erase(age);
    if (part.outcome_bytes > 0) {
      // It comes all at once, so it may not pass one that is on its way.
      if (!collecting_.contains(age)) age.first = env_.now();
      co_return co_await wait_to_collect(age,
                                         parts.kept.size() + kCopiesOfOutcome * part.outcome_bytes);
    }
    co_await digest.add(part);
    if (!send) {
      keep_part(parts.kept, std::move(part), most_result_bytes_);
      if (parts.kept.empty()) co_return;
      co_return co_await wait_to_collect(age, parts.kept.size());
    }
    co_await check_rights(job, job.deadline);
    if (!part.bytes.empty()) last_sent = {false, part.total_entries, part.total_entries};
    if (part.bytes.empty() && part.first) last_sent.reset();
    co_await send(std::move(part));
  };
  try {
    job.summary.attachment_sha256 = co_await digest_attachment(env_, point.needs.attachment);
    JobRequest request = co_await offload_if_large(
        env_, size_of(*job.request), [request = job.request] { return *request; }, Haste::kJob);
    report = co_await jobs_.run(std::move(point), job.summary.user, std::move(request));
    if (auto& failure = report.outcome.failure; failure && failure->code == ErrorCode::kCancelled) {
      if (const std::optional<Error> ban = ban_on(job)) failure = {ban->code(), ban->what()};
    }
    if (report.outcome.failure && report.outcome.printed.empty())
      report.outcome.printed = printed->text();
    job.has_data = has_answer(job, report.outcome) || !report.outcome.printed.empty();
    if (job.has_data) {
      // One that has timed out has no time left.
      const Time by = report.outcome.failure ? env_.now() + kPrintedTimeout : job.deadline;
      Result<> allowed = co_await attempt(check_rights(job, by));
      if (!allowed && has_answer(job, report.outcome))
        report.outcome = {.failure = {{allowed.error().code(), allowed.error().what()}}};
      if (!allowed) report.outcome.printed.clear();
      job.has_data = allowed.ok();
    }
    if (job.request->save_as) {
      job.summary.result_sha256 = saved.finish();
    } else if (final_state(report.outcome) == JobState::kDone) {
      job.summary.result_sha256 = co_await digest.finish(report.outcome.value);
    }
    if (last_sent && final_state(report.outcome) == JobState::kDone) {
      last_sent->bytes = std::exchange(report.outcome.value, {});
      parts.streamed = true;
      co_await send(std::move(*last_sent));
    }
  } catch (const std::exception& error) {
    report.outcome.failure = {ErrorCode::kInternal, error.what()};
  }
  const uint64_t bytes = parts.kept.size() + size_of(report.outcome);
  auto [brief, reply] = co_await offload_if_large(
      env_, bytes,
      [request = job.request, report = std::move(report), snapshot = job.summary.snapshot,
       parts = std::move(parts), saves = job.saves()]() mutable {
        Bytes count = saves ? report.outcome.value : Bytes();
        std::optional<JobException> raised = start_of_exception(report.outcome);
        Rope reply = format_report(*request, report, snapshot, std::exchange(parts, {}));
        report.outcome.exception = std::move(raised);
        report.outcome.value = std::move(count);
        return std::pair(std::move(report), std::move(reply));
      },
      Haste::kJob);
  finish(job, std::move(brief), std::move(reply));
}

void JobBook::cancel(JobEntry& job, std::string_view why) {
  if (job.summary.ended()) return;
  std::string message = fmt::format("the job was cancelled: {}", why);
  if (job.is_copy || job.may_be_saved()) return job.cancelled.set(std::move(message));
  stop(job, {ErrorCode::kCancelled, std::move(message)});
}

void JobBook::abandon(JobEntry& job) {
  if (job.progress->committing) return;
  stop(job, {ErrorCode::kCancelled, "the job was cancelled: its client went away"});
}

void JobBook::give_up(JobEntry& job, std::string_view why) {
  if (job.summary.ended()) return;
  // Whoever asks for it is then sent on to its backup node.
  job.is_given_up = job.progress->may_run_twice;
  stop(job, {job.may_be_saved() ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable,
             fmt::format("{} {}; submit the job to another node", env_.address(), why)});
}

void JobBook::supersede(JobEntry& job) {
  if (job.summary.ended() || job.cancelled.done()) return;
  // The later attempt may have made its save.
  job.is_superseded = job.progress->may_run_twice = true;
  cancel(job, "its client has submitted it again");
}

void JobBook::note(const Succession& succession) {
  if (!succession.call) return;
  successions_.note(succession, env_.now());
  end_superseded();
}

void JobBook::end_superseded() {
  std::vector<JobPtr> superseded;
  for (const auto& [id, job] : all_) {
    if (successions_.is_superseded(*job)) superseded.push_back(job);
  }
  for (const JobPtr& job : superseded) {
    supersede(*job);
  }
  successions_.forget_old(env_.now());
}

void JobBook::stop(JobEntry& job, JobFailure failure) {
  if (job.summary.ended()) return;
  CW_PROBE("server.job_cancelled");
  job.task.cancel();
  fail(job, {.failure = std::move(failure)});
}

// The outcome is a failure, unless the log has said that another run made the job's save.
void JobBook::fail(JobEntry& job, JobOutcome outcome) {
  const JobReport report{.outcome = std::move(outcome),
                         .total_seconds = to_seconds(env_.now() - job.started)};
  JobReport formatted = report;
  job.has_data = false;
  finish(job, report, format_report(*job.request, formatted, job.summary.snapshot, {}));
}

void JobBook::finish(JobEntry& job, JobReport report, Rope reply) {
  if (const uint64_t bytes = std::exchange(job.memory, {}).bytes()) {
    uint64_t& held = request_bytes_.at(job.summary.user);
    held -= bytes;
    if (held == 0) request_bytes_.erase(job.summary.user);
  }
  job.summary.state = final_state(report.outcome);
  std::optional<JobFailure> failure;
  if (report.outcome.failure) failure = {report.outcome.failure->code};
  job.should_be_retried =
      failure && (failure->code == ErrorCode::kUnavailable ||
                  failure->code == ErrorCode::kOutcomeUnknown || job.is_superseded);
  job.is_unclaimed =
      job.keep && job.followers == 0 && !job.is_given_up && !job.is_superseded && !job.is_spare;
  job.origin.needs = {};
  job.summary.seconds = report.total_seconds;
  job.summary.cause = cause_of(report.outcome);
  job.reply = std::move(reply);
  report.outcome = {.value = std::move(report.outcome.value),
                    .exception = std::move(report.outcome.exception),
                    .failure = std::move(failure),
                    .passes = std::move(report.outcome.passes),
                    .driver_nanoseconds = report.outcome.driver_nanoseconds,
                    .path = report.outcome.path};
  job.report = std::move(report);
  job.ended.set();
  // A failure's message may quote a record, and no purge reaches the audit record.
  JobSummary audited = job.summary;
  if (const auto& failed = job.report.outcome.failure) audited.cause = name_of(failed->code);
  audit_.add_job(std::move(audited), job.request);
  metrics_.count_job(job.summary, job.report);
  const JobPtr ended = running_.extract(job.summary.id).mapped();
  if (!has(job)) return;
  shelve(ended);
  // The caller may be the job's own task.
  if (!has(job)) tasks_.spawn([ended]() -> Task<> { co_return; });
  if (on_end) on_end(ended);
}

bool JobBook::is_in_use() const {
  return !running_.empty() || std::ranges::any_of(all_, [&](const auto& entry) {
    const JobEntry& job = *entry.second;
    // A restart turns a copy into an original, but it is still another node's result.
    const NodeInfo* const other = job.is_guest ? backup_of(job) : nullptr;
    const bool stays_elsewhere = other != nullptr && other->is_staying();
    return env_.now() < (stays_elsewhere ? job.read_until : job.wanted_until);
  });
}

void JobBook::shelve(const JobPtr& job) {
  if (job->keep && !job->is_copy && !job->is_stub && job->summary.state != JobState::kCancelled) {
    job->wanted_until = env_.now() + (job->is_unclaimed ? patience_for_pick_up_ : kBetweenParts);
  }
  auto victims = shelves_.add(job);
  if (!victims && job->summary.ended()) {
    job->request = abridge(*job->request);
    victims = shelves_.add(job);
  }
  if (!victims) {
    const bool must_yield = oversize_ && oversize_->is_unclaimed && !job->is_unclaimed;
    if (job->is_copy || !job->keep || job->is_stub || must_yield) return drop_for_room(job);
    if (oversize_) drop_for_room(JobPtr(oversize_));
    job->read_until = env_.now() + kBetweenParts;
    oversize_ = job;
    oversize_spared_ = {};
    env_.memory().note_yielding(job->size());
    return;
  }
  for (const JobPtr& victim : *victims) {
    drop_for_room(victim);
  }
}

void JobBook::drop_for_room(const JobPtr& job) {
  if (!job->is_unclaimed || job->is_copy) return forget(job);
  CW_PROBE("server.unclaimed_result_dropped");
  keep(stub_of(*job,
               {ErrorCode::kLimitExceeded,
                "job {} ended as {}, but its result of {} bytes was dropped, as its node keeps "
                "{} MiB of results (kept_result_bytes); pick results up sooner, or save them "
                "as tables",
                to_text(job->summary.id), name_of(job->summary.state), job->reply.size(),
                kept_bytes_ >> 20}));
}

void JobBook::tend_oversize() {
  // Only at the turn after a drop, as its memory takes a moment to come back.
  if (!oversize_) return env_.memory().note_yielding(0);
  const auto is_kept_waiting = [&](const JobPtr& job) {
    return !job->progress->started && env_.now() - job->started > kTendInterval;
  };
  if (!env_.memory().is_tight() &&
      std::ranges::none_of(std::views::values(running_), is_kept_waiting)) {
    return;
  }
  oversize_spared_ += kTendInterval;
  if (env_.now() > oversize_->read_until || oversize_spared_ > kLongestSpared)
    drop_for_room(JobPtr(oversize_));
}

Task<> JobBook::tend() {
  while (true) {
    co_await env_.sleep(kTendInterval);
    // So that a job which never ends here, as when the node dies, is on record too.
    for (const auto& [id, job] : running_) {
      if (env_.now() - job->started < kTendInterval) continue;
      if (!std::exchange(job->audited_running, true)) audit_.add_job(summarize(*job), job->request);
    }
    std::vector<JobPtr> old;
    for (const auto& [id, job] : all_) {
      const Duration age = env_.now() - job->started - from_seconds(job->summary.seconds);
      const bool cannot_run = job->is_copy && env_.now() > job->deadline;
      if (job->summary.ended() ? age >= kShelfLife : cannot_run) old.push_back(job);
    }
    for (const JobPtr& job : old) {
      forget(job);
    }
    tend_oversize();
    end_superseded();
  }
}

// The log forgets the rights on a dropped table in time, and nobody can lower them meanwhile.
void JobBook::note_last_readers(const LayoutChange& change) {
  const Users& users = view_.layout().users();
  for (const auto& [id, job] : all_) {
    const UserInfo* user = users.named(job->summary.user);
    for (const TableId table : job->tables) {
      if (user == nullptr || std::ranges::count(change.removed_tables, table) == 0) continue;
      // A table that takes an empty one's place has its rights.
      const TableId heir = change.tables.empty() ? table : change.tables.front().id;
      for (const UserInfo* grantee : users.grantees(*user)) {
        if (grantee->rights.contains(heir)) job->last_readers.emplace(table, grantee->name);
      }
    }
  }
}

bool JobBook::may_read(const JobEntry& job, TableId table) const {
  if (access_.right_on(job.summary.user, table) >= Right::kRead) return true;
  const Users& users = view_.layout().users();
  const UserInfo* user = users.named(job.summary.user);
  const auto [first, last] = job.last_readers.equal_range(table);
  return user != nullptr && std::any_of(first, last, [&](const auto& reader) {
           return std::ranges::count(users.grantees(*user), reader.second, &UserInfo::name) > 0;
         });
}

// A result is the table's data too, so it goes with the right to read it, and with a purge.
std::optional<Error> JobBook::ban_on(const JobEntry& job) const {
  if (job.is_stub || !view_.epoch()) return std::nullopt;
  const Layout& layout = view_.layout();
  const std::string& user = job.summary.user;
  const Epoch snapshot = job.summary.snapshot;
  bool is_forbidden = user != kRootUser && layout.users().named(user) == nullptr;
  for (const TableId id : job.tables) {
    const TableInfo* const table = layout.table(id);
    if (layout.is_purged(snapshot, id))
      return table == nullptr ? table_dropped_error() : purged_error(*table, snapshot);
    is_forbidden |= !may_read(job, id);
  }
  if (!is_forbidden) return std::nullopt;
  return Error(ErrorCode::kCancelled,
               "the job was cancelled: its user may no longer read the table");
}

Task<std::string> JobBook::printed_after(const JobEntry& job, size_t bytes) {
  const auto printed = job.printed.lock();
  if (!printed || printed->text().size() <= bytes) co_return "";
  const Result<> current =
      co_await attempt(access_.keep_current(job.summary.user, env_.now() + kPrintedTimeout));
  co_return current.ok() && !ban_on(job) ? printed->text().substr(bytes) : "";
}

Task<> JobBook::check_rights(const JobEntry& job, Time deadline) {
  const auto waiting = job.progress->wait_for_log();
  co_await access_.keep_current(job.summary.user, deadline);
  if (const std::optional<Error> ban = ban_on(job)) throw Error(*ban);
}

// A purge returns without a node that is paused or cut off, so only the log can say, whoever asks.
Task<JobPtr> JobBook::clear_to_leave(JobPtr job) {
  if (job->has_data) co_await store_.client().refresh(env_.now() + kRightsTimeout);
  const std::optional<Error> ban = ban_on(*job);
  co_return ban ? stub_of(*job, *ban) : job;
}

void JobBook::enforce_ban(const JobPtr& job) {
  // A copy may come before the news of the grant that allowed its job.
  if (!has(*job) || (!running_.contains(job->summary.id) && view_.epoch() < job->origin.opened))
    return;
  const std::optional<Error> ban = ban_on(*job);
  if (!ban) return;
  if (job->summary.ended()) {
    // Whoever took a save for lost would make it again.
    job->keep && job->saves() && !job->is_given_up ? keep(stub_of(*job, *ban)) : forget(job);
  } else if (!job->is_copy) {  // A copy is checked as it is opened.
    job->may_be_saved() ? job->cancelled.set(ban->what()) : stop(*job, {ban->code(), ban->what()});
  }
}

bool JobBook::has_job_before(const std::string& table, Epoch snapshot) const {
  const TableInfo* info = view_.layout().table_named(table);
  return info != nullptr && std::ranges::any_of(running_, [&](const auto& entry) {
           const JobEntry& job = *entry.second;
           return job.summary.snapshot < snapshot && std::ranges::count(job.tables, info->id) > 0 &&
                  !view_.layout().is_tagged(job.summary.snapshot, info->id);
         });
}

size_t JobBook::count(JobState state) const {
  return std::ranges::count_if(running_, [&](const auto& entry) {
    return entry.second->progress->started == (state == JobState::kRunning);
  });
}

void JobBook::add_running(std::map<std::string, Usage::Totals>& users) const {
  for (const auto& [id, job] : running_) {
    users[job->summary.user].add(
        {.running = 1, .job_seconds = job->progress->started ? summarize(*job).seconds : 0});
  }
}

JobSummary JobBook::summarize(const JobEntry& job) const {
  JobSummary summary = job.summary;
  if (summary.ended()) return summary;
  if (job.progress->started) summary.state = JobState::kRunning;
  summary.seconds = to_seconds(env_.now() - job.started);
  return summary;
}

std::vector<Finding> JobBook::list(const Inquiry& inquiry) const {
  std::vector<std::pair<int64_t, const JobEntry*>> ranked;
  for (const auto& [id, job] : all_) {
    const JobSummary& summary = job->summary;
    if (job->is_copy || job->is_given_up) continue;
    if (!inquiry.user.empty() && summary.user != inquiry.user) continue;
    if (!inquiry.table.empty() && summary.table != inquiry.table) continue;
    const int64_t rank = absl::ToUnixMicros(summary.submitted);
    ranked.emplace_back(summary.ended() ? rank : rank + kRankOfRunning, job.get());
  }
  std::ranges::sort(ranked, std::greater());
  ranked.resize(std::min<uint64_t>(ranked.size(), inquiry.limit));
  std::vector<Finding> found;
  found.reserve(ranked.size());
  for (const auto& [rank, job] : ranked) {
    found.push_back({rank, to_text(to_json(summarize(*job)))});
  }
  return found;
}

JobPtr JobBook::find(const JobName& name) const {
  const auto found = all_.find(name.job);
  if (found == all_.end() || found->second->is_given_up ||
      !(name.admin || found->second->summary.user == name.asker)) {
    throw no_such_job_error(name.job);
  }
  return found->second;
}

Task<JobDetails> JobBook::describe(JobName name) {
  // The partner may have restarted unheard of, and the asker may count on its copy.
  constexpr Duration kTimeToCatchUp = 500ms;
  bool is_sure = false;
  if (backup_of(*find(name)) != nullptr)
    is_sure = (co_await attempt(store_.client().refresh(env_.now() + kTimeToCatchUp))).ok();
  JobPtr job = find(name);
  // An exception's message may hold records.
  if (job->report.outcome.exception) job = co_await clear_to_leave(job);
  const uint64_t bytes = size_of(*job->request) + size_of(job->report.outcome);
  const NodeInfo* const partner = is_sure ? backup_of(*job) : nullptr;
  const Json backup = partner != nullptr ? Json(partner->address) : Json();
  auto write = [backup, summary = summarize(*job), timeout = job->deadline - job->started,
                request = job->request, has_packages = job->has_packages, saves = job->saves(),
                report = job->report, progress = *job->progress] {
    Json json = to_json(summary);
    json["timeout"] = to_seconds(timeout);
    json["backup"] = backup;
    json["result_format"] = name_of(request->result_format);
    if (has_packages) json["has_packages"] = true;
    if (saves) json["saves"] = true;
    json["parameters"] = request->parameters.substr(0, kMostParameterBytesShown);
    if (summary.ended()) json["receipt"] = describe_receipt(report, summary.snapshot);
    if (const auto& raised = report.outcome.exception) {
      json["exception"] = {
          {"type", raised->type}, {"message", raised->message}, {"traceback", raised->traceback}};
    }
    json["sources"] = describe_sources(*request);
    return JobDetails{to_text(json), summary.ended(), progress};
  };
  co_return co_await offload_if_large(env_, bytes, std::move(write), Haste::kJob);
}

Task<ReplyPart> JobBook::read_reply(ReadReply request) {
  JobPtr job = find(request.name);
  if (!job->keep) {
    throw Error(ErrorCode::kInvalidInput,
                "the result of job {} goes only to the client that sent it; use submit or --detach "
                "for one that can be picked up",
                to_text(request.name.job));
  }
  if (!job->summary.ended() && !co_await within(kReplyWait, job->ended.future())) {
    co_return ReplyPart{.progress = *job->progress};
  }
  if (job->is_given_up) throw Error(ErrorCode::kStale, "another node goes on with the job");
  if (request.offset != kEndOfReply) job = co_await clear_to_leave(job);
  if (request.size != 0 && request.size != job->reply.size())
    throw Error(ErrorCode::kUnavailable, "the job's result went while it was being picked up");
  const uint64_t offset = std::min<uint64_t>(request.offset, job->reply.size());
  // The asker has no memory set aside while it waits for the job to end.
  const uint64_t most = offset == 0 ? kSmallMessageBytes : kReplyPartBytes;
  const bool last = job->reply.size() - offset <= most;
  job->wanted_until = last ? env_.now() : std::max(job->wanted_until, env_.now() + kBetweenParts);
  job->read_until = env_.now() + (last ? 0s : kBetweenParts);
  // Or it would be wanted again after a restart.
  const bool is_first_pick_up = last && std::exchange(job->is_unclaimed, false);
  if (is_first_pick_up && request.offset != kEndOfReply && !job->should_be_retried)
    announce_pick_up(env_, view_, job->summary.id);
  co_return ReplyPart{job->reply.read(offset, most), last, job->reply.size()};
}

}  // namespace chunkwise
