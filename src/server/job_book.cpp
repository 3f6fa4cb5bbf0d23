#include "server/job_book.h"

#include <absl/cleanup/cleanup.h>
#include <absl/time/clock.h>

#include "base/probe.h"
#include "cluster/state.h"
#include "ingest/offload.h"
#include "server/client_pool.h"
#include "server/job_digests.h"
#include "server/job_request.h"
#include "server/pick_up.h"

namespace chunkwise {
namespace {

constexpr Duration kBetweenParts = 10s;  // Of a result that is being picked up.
constexpr size_t kMostOnShelf = 1000;
constexpr Duration kShelfLife = 24h;
constexpr Duration kTendInterval = 1s;
constexpr Duration kRightsTimeout = 5s;
constexpr std::string_view kForbidden = "its user may no longer read the table";
constexpr Duration kReplyWait = 250ms;
constexpr Duration kCancelWait = 1s;
constexpr Duration kCollectInterval = 20ms;
// As a message, as texts, and in JSON, which takes six bytes for a control character.
constexpr uint64_t kCopiesOfOutcome = 8;
constexpr size_t kMostCauseBytes = 500;
constexpr size_t kMostTracebackBytes = 10'000;
constexpr size_t kMostParameterBytesShown = 10'000;
constexpr int64_t kRankOfRunning = int64_t{1} << 60;

// An exception's message may hold records, which the audit record's readers need not see.
std::string cause_of(const JobOutcome& outcome) {
  if (outcome.failure) return outcome.failure->message.substr(0, kMostCauseBytes);
  return outcome.exception ? outcome.exception->type.substr(0, kMostCauseBytes) : "";
}

uint64_t size_of(const JobOutcome& outcome) {
  constexpr uint64_t kBytesPerPass = 500;
  uint64_t bytes =
      outcome.value.size() + outcome.printed.size() + outcome.passes.size() * kBytesPerPass;
  if (outcome.failure) bytes += outcome.failure->message.size();
  if (const auto& raised = outcome.exception) {
    bytes += raised->message.size() + raised->traceback.size() + raised->pickle.size();
  }
  return bytes;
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
  return {ErrorCode::kInvalidInput,
          "you have no job {}; it may have been forgotten, or its node restarted; submit it again",
          to_text(job)};
}

const NodeInfo* JobEntry::Partner::find(const ClusterView& view) const {
  const NodeInfo* const info = view.layout().node(node);
  return info != nullptr && info->incarnation == incarnation && !view.is_suspect(node) ? info
                                                                                       : nullptr;
}

JobBook::JobBook(Env& env, ClusterView& view, JobService& jobs, Access& access, AuditLog& audit,
                 Metrics& metrics, const ServerSettings& settings)
    : env_(env),
      view_(view),
      jobs_(jobs),
      access_(access),
      audit_(audit),
      metrics_(metrics),
      most_kept_bytes_(settings.kept_result_bytes),
      most_result_bytes_(settings.jobs.job_memory_bytes),
      patience_for_pick_up_(settings.balance.forget_after),
      service_(env.rpc()) {
  service_.serve<DescribeJob>([this](DescribeJob ask) -> Task<JobDetails> {
    // An exception's message may hold records.
    if (const JobPtr job = find(ask.name); job->report.outcome.exception && !ask.name.admin)
      co_await check_rights(*job, env_.now() + kRightsTimeout);
    co_return co_await describe(ask.name);
  });
  service_.serve<ReadReply>([this](ReadReply ask) { return read_reply(std::move(ask)); });
  service_.serve<CancelJob>([this](CancelJob ask) -> Task<std::string> {
    const JobPtr job = find(ask.name);
    cancel(*job, fmt::format("{} asked for it", ask.name.asker));
    if (job->origin.attempt.number == 0 && !job->progress->committing)
      co_await within(kCancelWait, job->ended.future());
    co_return std::string(name_of(job->summary.state));
  });
  listening_ = view.listen([this](const LayoutChange* change) {
    if (const Epoch purge = view_.layout().last_purge();
        std::exchange(last_purge_, purge) < purge) {
      tasks_.spawn([this]() -> Task<> { co_return enforce_purges(); });
    }
    if (change != nullptr && !change->users.version) return;
    tasks_.spawn([this]() -> Task<> { co_return enforce_rights(); });
  });
  tasks_.spawn(tend());
}

JobPtr JobBook::start(ReadPoint point, std::string user, JobRequest request, bool keep) {
  if (view_.is_drained()) {
    throw Error(ErrorCode::kUnavailable, "{} is leaving the cluster; try another node",
                env_.address());
  }
  const auto job = std::make_shared<JobEntry>();
  if (const uint64_t bytes =
          size_of(request) + (point.needs.attachment ? point.needs.attachment->size() : 0);
      bytes > kSmallMessageBytes) {
    if (request_bytes_ > 0 && request_bytes_ + bytes > env_.memory().reservable() / 4) {
      throw Error(ErrorCode::kUnavailable,
                  "the node is busy with other jobs that have large sources or parameters");
    }
    job->memory = env_.memory().charge(bytes);
    request_bytes_ += bytes;
  }
  const JobId id = point.progress->job = new_job_id(view_.self(), env_.random());
  job->summary = {id,          std::move(user),     point.table.name, request.function,
                  absl::Now(), point.snapshot.epoch};
  job->summary.sample = point.sample;
  job->tables = {point.table.id};
  std::ranges::transform(point.second_tables, std::back_inserter(job->tables), &TableInfo::id);
  job->has_packages = !point.needs.packages.empty();
  job->origin = {point.needs, point.attempt, point.token, point.second_samples};
  job->request = std::make_shared<const JobRequest>(std::move(request));
  job->progress = point.progress;
  job->started = point.started;
  job->deadline = point.deadline;
  job->keep = keep;
  job->task.spawn(drive(*job, std::move(point)));
  all_[id] = running_[id] = job;
  return job;
}

void JobBook::keep_copy(const JobPtr& job) {
  if (const auto known = running_.find(job->summary.id); known != running_.end())
    give_up(*known->second, "has been replaced");
  all_[job->summary.id] = job;
  if (job->summary.ended()) {
    job->ended.set();
    shelve(job);
    if (job->summary.snapshot < last_purge_) enforce_purges();
  }
}

void JobBook::resume(const JobPtr& job, Task<ReadPoint> opening) {
  running_[job->summary.id] = job;
  job->task.spawn([this, &job = *job, opening = std::move(opening)]() mutable -> Task<> {
    Result<ReadPoint> point = co_await attempt(std::move(opening));
    if (point) co_return co_await drive(job, point.take());
    const ErrorCode code = point.error().code();
    stop(job, {job.may_be_saved_elsewhere() ? ErrorCode::kOutcomeUnknown
               : is_for_clients(code)       ? code
                                            : ErrorCode::kUnavailable,
               fmt::format("the job's node was lost, and {}", point.error().what())});
  });
}

std::vector<JobPtr> JobBook::kept_jobs() const {
  std::vector<JobPtr> kept;
  for (const auto& [id, job] : all_) {
    if (job->keep) kept.push_back(job);
  }
  return kept;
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
  const auto send = point.take_part;
  std::optional<ResultPart> last_sent;
  ResultDigest digest(env_);
  Age age{job.started, job.summary.id};
  const absl::Cleanup collected = [&] { collecting_.erase(age); };
  point.take_part = [&](ResultPart part) -> Task<> {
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
    const bool has_data = !job.request->save_as || report.outcome.exception;
    if (has_data && !report.outcome.failure) {
      Result<> allowed = co_await attempt(check_rights(job, job.deadline));
      if (!allowed)
        report.outcome = {.failure = {{allowed.error().code(), allowed.error().what()}}};
    }
    if (!job.request->save_as && final_state(report.outcome) == JobState::kDone) {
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
       parts = std::move(parts)]() mutable {
        std::optional<JobException> raised = start_of_exception(report.outcome);
        Rope reply = format_report(*request, report, snapshot, std::exchange(parts, {}));
        report.outcome.exception = std::move(raised);
        return std::pair(std::move(report), std::move(reply));
      },
      Haste::kJob);
  finish(job, std::move(brief), std::move(reply));
}

void JobBook::cancel(JobEntry& job, std::string_view why) {
  if (job.progress->committing) return;
  std::string message = fmt::format("the job was cancelled: {}", why);
  if (!job.may_be_saved_elsewhere()) return stop(job, {ErrorCode::kCancelled, std::move(message)});
  job.cancelled.set(std::move(message));
}

void JobBook::abandon(JobEntry& job) {
  if (job.progress->committing) return;
  stop(job, {ErrorCode::kCancelled, "the job was cancelled: its client went away"});
}

void JobBook::give_up(JobEntry& job, std::string_view why) {
  if (job.summary.ended()) return;
  // Whoever asks for it is then sent on to its backup node.
  if (job.progress->may_run_twice) all_.erase(job.summary.id);
  const bool may_be_saved = job.may_be_saved_elsewhere() || job.progress->committing;
  stop(job, {may_be_saved ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable,
             fmt::format("{} {}; submit the job to another node", env_.address(), why)});
}

void JobBook::stop(JobEntry& job, JobFailure failure) {
  if (job.summary.ended()) return;
  CW_PROBE("server.job_cancelled");
  job.task.cancel();
  JobReport report{.total_seconds = to_seconds(env_.now() - job.started)};
  report.outcome.failure = std::move(failure);
  Rope reply = format_report(*job.request, report, job.summary.snapshot, {});
  finish(job, std::move(report), std::move(reply));
}

void JobBook::finish(JobEntry& job, JobReport report, Rope reply) {
  request_bytes_ -= std::exchange(job.memory, {}).bytes();
  job.summary.state = final_state(report.outcome);
  const std::optional<JobFailure>& failure = report.outcome.failure;
  job.should_be_retried = failure && (failure->code == ErrorCode::kUnavailable ||
                                      failure->code == ErrorCode::kOutcomeUnknown);
  job.is_unclaimed = job.keep && job.followers == 0;
  job.origin.needs = {};
  job.summary.seconds = report.total_seconds;
  job.summary.cause = cause_of(report.outcome);
  job.reply = std::move(reply);
  report.outcome = {.exception = std::move(report.outcome.exception),
                    .passes = std::move(report.outcome.passes),
                    .driver_nanoseconds = report.outcome.driver_nanoseconds,
                    .path = report.outcome.path};
  job.report = std::move(report);
  job.ended.set();
  audit_.add_job(job.summary, job.request);
  metrics_.count_job(job.summary, job.report);
  const auto running = running_.extract(job.summary.id);
  const JobPtr ended = running ? running.mapped() : entry(job.summary.id);
  shelve(ended);
  if (on_end) on_end(ended);
}

bool JobBook::is_in_use() const {
  return !running_.empty() || std::ranges::any_of(all_, [&](const auto& entry) {
    return env_.now() < entry.second->wanted_until;
  });
}

uint64_t JobBook::kept_bytes() const {
  return std::min(most_kept_bytes_, env_.memory().reservable() / 2);
}

// The newest job stays, whatever its size.
void JobBook::shelve(const JobPtr& job) {
  job->bytes =
      size_of(*job->request) + (job->keep ? job->reply.size() : 0) + size_of(job->report.outcome);
  const bool unclaimed = job->is_unclaimed;
  if (job->keep && !job->is_copy && job->summary.state != JobState::kCancelled) {
    job->wanted_until = env_.now() + (unclaimed ? patience_for_pick_up_ : kBetweenParts);
  }
  Shelf& shelf = job->is_copy ? (unclaimed ? unclaimed_copies_ : recent_copies_)
                              : (unclaimed ? unclaimed_ : recent_);
  const uint64_t budget = kept_bytes() / (unclaimed ? 1 : 4) / (job->is_copy ? 2 : 1);
  while (!shelf.jobs.empty() &&
         (shelf.jobs.size() >= kMostOnShelf || shelf.bytes + job->bytes > budget)) {
    forget(shelf, unclaimed ? oldest_of_greediest_user(shelf) : shelf.jobs.begin());
  }
  shelf.jobs.push_back(job);
  shelf.bytes += job->bytes;
}

void JobBook::forget(Shelf& shelf, std::deque<JobPtr>::iterator job) {
  shelf.bytes -= (*job)->bytes;
  if (entry((*job)->summary.id) == *job) all_.erase((*job)->summary.id);
  shelf.jobs.erase(job);
}

std::deque<JobPtr>::iterator JobBook::oldest_of_greediest_user(Shelf& shelf) {
  CW_PROBE("server.unclaimed_result_dropped");
  std::map<std::string, uint64_t> weights;
  for (const JobPtr& job : shelf.jobs) {
    weights[job->summary.user] += job->bytes + kept_bytes() / kMostOnShelf;
  }
  return std::ranges::max_element(shelf.jobs, {},
                                  [&](const JobPtr& job) { return weights[job->summary.user]; });
}

Task<> JobBook::tend() {
  while (true) {
    co_await env_.sleep(kTendInterval);
    // So that a job which never ends here, as when the node dies, is on record too.
    for (const auto& [id, job] : running_) {
      if (env_.now() - job->started < kTendInterval) continue;
      if (!std::exchange(job->audited_running, true)) audit_.add_job(summarize(*job), job->request);
    }
    // The copy of a job whose end did not come here.
    std::erase_if(all_, [&](const auto& entry) {
      const JobEntry& job = *entry.second;
      return job.is_copy && !job.summary.ended() && env_.now() > job.deadline;
    });
    for (Shelf* shelf : shelves()) {
      while (!shelf->jobs.empty()) {
        const JobEntry& job = *shelf->jobs.front();
        if (env_.now() - job.started - from_seconds(job.summary.seconds) < kShelfLife) break;
        forget(*shelf, shelf->jobs.begin());
      }
    }
  }
}

// A result is the table's data too, so it goes with the right to read it.
bool JobBook::is_forbidden(const JobEntry& job) const {
  const std::string& user = job.summary.user;
  if (user != kRootUser && view_.layout().users().named(user) == nullptr) return true;
  return std::ranges::any_of(job.tables, [&](TableId table) {
    return view_.layout().table(table) != nullptr && access_.right_on(user, table) < Right::kRead;
  });
}

Task<> JobBook::check_rights(const JobEntry& job, Time deadline) {
  const auto waiting = job.progress->wait_for_log();
  co_await access_.keep_current(job.summary.user, deadline);
  if (is_forbidden(job))
    throw Error(ErrorCode::kCancelled, "the job was cancelled: {}", kForbidden);
}

void JobBook::enforce_rights() {
  for (const auto& [id, job] : std::map(running_)) {
    if (is_forbidden(*job)) cancel(*job, kForbidden);
  }
  for (Shelf* shelf : shelves()) {
    for (size_t i = shelf->jobs.size(); i-- > 0;) {
      if (is_forbidden(*shelf->jobs[i]))
        forget(*shelf, shelf->jobs.begin() + static_cast<ptrdiff_t>(i));
    }
  }
}

void JobBook::enforce_purges() {
  const Layout& layout = view_.layout();
  const auto purged_table = [&](const JobEntry& job) -> const TableInfo* {
    if (layout.is_tagged(job.summary.snapshot)) return nullptr;
    for (const TableId id : job.tables) {
      const TableInfo* table = layout.table(id);
      if (table != nullptr && job.summary.snapshot < table->last_purge.snapshot) return table;
    }
    return nullptr;
  };
  for (Shelf* shelf : shelves()) {
    for (size_t i = shelf->jobs.size(); i-- > 0;) {
      if (purged_table(*shelf->jobs[i]) == nullptr) continue;
      forget(*shelf, shelf->jobs.begin() + static_cast<ptrdiff_t>(i));
    }
  }
  for (const auto& [id, job] : std::map(running_)) {
    const TableInfo* table = purged_table(*job);
    if (table == nullptr) continue;
    const Error error = purged_error(*table, job->summary.snapshot);
    // Only the log can say what became of such a save.
    if (job->may_be_saved_elsewhere() || job->progress->committing) {
      cancel(*job, error.what());
    } else {
      stop(*job, {error.code(), error.what()});
    }
  }
}

bool JobBook::has_job_before(const std::string& table, Epoch snapshot) const {
  const TableInfo* info = view_.layout().table_named(table);
  return info != nullptr && std::ranges::any_of(running_, [&](const auto& entry) {
           const JobEntry& job = *entry.second;
           return job.summary.snapshot < snapshot && std::ranges::count(job.tables, info->id) > 0 &&
                  !view_.layout().is_tagged(job.summary.snapshot);
         });
}

size_t JobBook::count(JobState state) const {
  return std::ranges::count_if(running_, [&](const auto& entry) {
    return entry.second->progress->started == (state == JobState::kRunning);
  });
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
    if (job->is_copy) continue;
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
  if (found == all_.end() || !(name.admin || found->second->summary.user == name.asker)) {
    throw no_such_job_error(name.job);
  }
  return found->second;
}

Task<JobDetails> JobBook::describe(JobName name) const {
  const JobPtr job = find(name);
  const uint64_t bytes = size_of(*job->request) + size_of(job->report.outcome);
  const NodeInfo* const partner = job->partner.find(view_);
  const bool is_copied = job->is_copy || job->is_end_copied == job->summary.ended();
  const Json backup = partner != nullptr && is_copied ? Json(partner->address) : Json();
  auto write = [backup, summary = summarize(*job), timeout = job->deadline - job->started,
                request = job->request, has_packages = job->has_packages, report = job->report,
                progress = *job->progress] {
    Json json = to_json(summary);
    json["timeout"] = to_seconds(timeout);
    json["backup"] = backup;
    json["result_format"] = name_of(request->result_format);
    if (has_packages) json["has_packages"] = true;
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
  const JobPtr job = find(request.name);
  if (!job->keep) {
    throw Error(ErrorCode::kInvalidInput,
                "the result of job {} goes only to the client that sent it; use submit or --detach "
                "for one that can be picked up",
                to_text(request.name.job));
  }
  const JobEntry::Follower following(job);
  if (!job->summary.ended() && !co_await within(kReplyWait, job->ended.future())) {
    co_return ReplyPart{.progress = *job->progress};
  }
  if (!request.name.admin) co_await check_rights(*job, env_.now() + kRightsTimeout);
  const uint64_t offset = std::min<uint64_t>(request.offset, job->reply.size());
  // The asker has no memory set aside while it waits for the job to end.
  const uint64_t most = offset == 0 ? kSmallMessageBytes : kReplyPartBytes;
  const bool last = job->reply.size() - offset <= most;
  job->wanted_until = last ? env_.now() : std::max(job->wanted_until, env_.now() + kBetweenParts);
  // Or it would be wanted again after a restart.
  const bool is_first_pick_up = last && std::exchange(job->is_unclaimed, false);
  if (is_first_pick_up && request.offset != kEndOfReply && !job->should_be_retried)
    announce_pick_up(env_, view_, job->summary.id);
  co_return ReplyPart{job->reply.read(offset, most), last};
}

}  // namespace chunkwise
