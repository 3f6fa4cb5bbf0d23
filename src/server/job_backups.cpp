#include "server/job_backups.h"

#include <absl/cleanup/cleanup.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/probe.h"
#include "ingest/offload.h"
#include "jobs/checkpoint/manifest.h"
#include "server/job_request.h"
#include "server/pick_up.h"

namespace chunkwise {

struct CopyJob {
  static constexpr std::string_view kMethod = "server.copy_job";
  static constexpr bool kCarriesData = true;
  using Reply = bool;  // False if another node has taken the job over.

  JobEntry::Partner sender;
  uint64_t takeovers = 0;
  JobSummary summary;
  int64_t submitted_nanoseconds = 0;
  int64_t age_nanoseconds = 0;
  int64_t timeout_nanoseconds = 0;
  std::vector<TableId> tables;
  JobRequest request;
  bool has_packages = false;
  // Until it has ended:
  JobEntry::Origin origin;
  Bytes attachment;
  // And from then on:
  JobReport report;
  Bytes reply;
  bool is_unclaimed = false;
  bool should_be_retried = false;

  CW_FIELDS(sender.node, sender.incarnation, takeovers, summary.id, summary.user, summary.table,
            summary.function, summary.snapshot, summary.state, summary.seconds, summary.cause,
            summary.sample, summary.attachment_sha256, summary.result_sha256, submitted_nanoseconds,
            age_nanoseconds, timeout_nanoseconds, tables, request, has_packages,
            origin.needs.python, origin.needs.packages, origin.attempt, origin.token,
            origin.second_samples, attachment, report.outcome, report.queue_seconds,
            report.plan_seconds, report.compile_seconds, report.total_seconds, report.sampled_costs,
            report.last_loop, reply, is_unclaimed, should_be_retried)
};

namespace {

// A job that ends sooner is copied only once, with its result.
constexpr Duration kTendInterval = 200ms;
constexpr Duration kCopyTimeout = 2s;
constexpr Duration kPatience = 1s;
constexpr Duration kPollInterval = 1ms;
constexpr uint64_t kMostCopiedBytes = 128 << 20;
// Its checksum is seeded with the protocol, so a build that has other fields ignores it.
constexpr const char* kResultsFile = "job-results";
using ResultsFile = std::pair<uint64_t, Bytes>;

uint64_t bytes_to_copy(const JobEntry& job) {
  const ImagePtr& attachment = job.origin.needs.attachment;
  return size_of(*job.request) + job.reply.size() + (attachment ? attachment->size() : 0);
}

JobPtr entry_of(CopyJob copy, Time now) {
  const auto job = std::make_shared<JobEntry>();
  job->summary = std::move(copy.summary);
  job->summary.submitted = absl::FromUnixNanos(copy.submitted_nanoseconds);
  job->tables = std::move(copy.tables);
  job->request = std::make_shared<const JobRequest>(std::move(copy.request));
  job->progress = std::make_shared<JobProgress>(JobProgress{.job = job->summary.id});
  job->progress->may_run_twice = true;
  job->started = now - Duration(copy.age_nanoseconds);
  job->deadline = job->started + Duration(copy.timeout_nanoseconds);
  job->keep = job->is_copy = true;
  job->has_packages = copy.has_packages;
  job->is_unclaimed = copy.is_unclaimed;
  job->should_be_retried = copy.should_be_retried;
  job->partner = copy.sender;
  job->takeovers = copy.takeovers;
  job->origin = std::move(copy.origin);
  job->report = std::move(copy.report);
  job->reply = Rope(std::move(copy.reply));
  return job;
}

}  // namespace

JobBackups::JobBackups(Env& env, StoreNode& store, JobService& jobs, JobBook& book)
    : env_(env), store_(store), jobs_(jobs), book_(book) {
  service_.serve<CopyJob>([this](CopyJob copy) { return receive(std::move(copy)); });
  service_.serve<LocateJob>([this](const LocateJob& ask) {
    const JobPtr job = book_.find(ask.name);
    const JobSummary& summary = job->summary;
    return JobPlace{summary.ended(),  job->takeovers,
                    !job->is_copy,    job->keep && !job->should_be_retried,
                    summary.snapshot, job->tables.front()};
  });
  service_.serve<TakeOverJob>([this](const TakeOverJob& ask) {
    take_over(book_.find(ask.name));
    return Empty{};
  });
  book_.on_end = [this](const JobPtr& job) { tend(job); };
  tasks_.spawn(tend_forever());
  tasks_.spawn(read_results());
}

bool JobBackups::needs_copy(const JobEntry& job) const {
  return job.keep && !job.is_copy && view_.layout().nodes().size() > 1 &&
         (job.is_end_copied != job.summary.ended() || is_gone(job.partner)) &&
         bytes_to_copy(job) <= std::min(kMostCopiedBytes, env_.memory().reservable() / 8);
}

void JobBackups::tend(const JobPtr& job) {
  if (!view_.self()) return;
  if (job->is_copy && is_gone(job->partner)) take_over(job);
  if (needs_copy(*job) && !std::exchange(job->is_being_copied, true)) tasks_.spawn(send_copy(job));
}

Task<> JobBackups::tend_forever() {
  while (true) {
    co_await env_.sleep(kTendInterval);
    std::ranges::for_each(book_.kept_jobs(), std::bind_front(&JobBackups::tend, this));
  }
}

Task<> JobBackups::copy_now(JobPtr job) {
  tend(job);
  for (const Time end = env_.now() + kPatience; job->is_being_copied && env_.now() < end;) {
    co_await env_.sleep(kPollInterval);
  }
}

Task<std::shared_ptr<CopyJob>> JobBackups::copy_of(JobPtr job) {
  const auto copy = std::make_shared<CopyJob>(
      CopyJob{.sender = {view_.self(), view_.incarnation()},
              .takeovers = job->takeovers,
              .summary = job->summary,
              .submitted_nanoseconds = absl::ToUnixNanos(job->summary.submitted),
              .age_nanoseconds = (env_.now() - job->started).count(),
              .timeout_nanoseconds = (job->deadline - job->started).count(),
              .tables = job->tables,
              .has_packages = job->has_packages,
              .origin = job->origin,
              .report = job->report,
              .is_unclaimed = job->is_unclaimed,
              .should_be_retried = job->should_be_retried});
  const uint64_t bytes = bytes_to_copy(*job);
  const auto fill = [copy, request = job->request, reply = job->reply] {
    copy->request = *request;
    copy->reply = reply.read(0, reply.size());
    if (const ImagePtr& image = copy->origin.needs.attachment) copy->attachment = image->bytes();
    return true;
  };
  co_await offload_if_large(env_, bytes, fill, Haste::kJob);
  co_return copy;
}

Task<> JobBackups::send_copy(JobPtr job) {
  const absl::Cleanup done = [&] { job->is_being_copied = false; };
  const Semaphore::Permit turn = co_await sending_.acquire();
  while (needs_copy(*job) && book_.entry(job->summary.id) == job) {
    JobEntry::Partner backup = job->partner;
    if (is_gone(backup)) {
      backup.node =
          jobs::choose_backup_node(job->summary.id, view_.self(), view_.layout(), [&](NodeId node) {
            return store_.health().state(node) < PeerState::kSilent &&
                   view_.layout().node(node)->is_staying();
          });
      if (!backup.node) co_return;
      backup.incarnation = view_.layout().node(backup.node)->incarnation;
    }
    const Address address = view_.address_of(backup.node);
    const bool has_ended = job->summary.ended();
    job->progress->may_run_twice = true;
    const MemoryBudget::Reservation memory = env_.memory().charge(2 * bytes_to_copy(*job));
    const std::shared_ptr<const CopyJob> copy = co_await copy_of(job);
    Result<bool> is_current = co_await attempt(env_.rpc().call(address, copy, kCopyTimeout));
    if (!is_current.ok()) co_return store_.health().check(address, env_.now());
    if (!*is_current && !job->summary.ended()) co_return book_.give_up(*job, "has been replaced");
    job->partner = backup;
    job->is_end_copied = has_ended;
    if (copy->is_unclaimed && !job->is_unclaimed && !job->should_be_retried)
      announce_pick_up(env_, view_, job->summary.id);  // The first notice may have passed the copy.
  }
}

Task<bool> JobBackups::receive(CopyJob copy) {
  if (const uint64_t bytes = copy.attachment.size()) {
    copy.origin.needs.attachment = co_await offload_if_large(
        env_, bytes, [all = std::move(copy.attachment)] { return make_shared_image(all); },
        Haste::kJob);
  }
  // Otherwise a sender that has just restarted would at once be taken for gone.
  if (!view_.self() || is_gone(copy.sender))
    throw Error(ErrorCode::kStale, "node {} does not seem to be up", copy.sender.node);
  if (const JobPtr known = book_.entry(copy.summary.id)) {
    const bool is_final = copy.summary.ended() && !copy.should_be_retried;
    if (known->summary.ended() && !known->should_be_retried) {
      if (known->is_copy && copy.summary.ended()) known->partner = copy.sender;
      if (is_final && known->is_unclaimed != copy.is_unclaimed)
        announce_pick_up(env_, view_, copy.summary.id);
      co_return copy.summary.ended();
    }
    if (!is_final && known->takeovers > copy.takeovers) co_return false;
    if (known->summary.ended() && !copy.summary.ended() && known->takeovers == copy.takeovers)
      co_return true;  // The network has held it back.
  }
  book_.keep_copy(entry_of(std::move(copy), env_.now()));
  co_return true;
}

void JobBackups::take_over(const JobPtr& job) {
  if (!std::exchange(job->is_copy, false)) return;
  job->partner = {};
  if (!job->summary.ended()) {
    CW_PROBE("server.job_taken_over");
    spdlog::info("taking over job {}", to_text(job->summary.id));
    ++job->takeovers;
    book_.resume(job, reopen(*job));
  }
  tend(job);
}

Task<ReadPoint> JobBackups::reopen(const JobEntry& job) {
  ReadPoint point = co_await jobs_.open(job.summary.table, {.snapshot = job.summary.snapshot,
                                                            .timeout = job.deadline - env_.now(),
                                                            .waited = env_.now() - job.started});
  if (point.table.id != job.tables.front()) throw table_dropped_error();
  for (size_t index = 1; const SecondTable& second : job.request->tables) {
    // The request knows a sample by an id of its own.
    const TableId id = job.tables.at(index++);
    point.second_tables.push_back(co_await store_.client().find_table(id, point.deadline));
    point.second_tables.back().schema = second.schema;
  }
  point.sample = job.summary.sample;
  point.second_samples = job.origin.second_samples;
  point.progress = job.progress;
  point.needs = job.origin.needs;
  point.attempt = job.origin.attempt;
  point.token = job.origin.token;
  point.resumes = job.summary.id;
  co_return point;
}

// For when its backup nodes stop too.
Task<> JobBackups::write_results() {
  std::vector<JobPtr> jobs = book_.kept_jobs();
  std::ranges::sort(jobs, std::greater(),
                    [](const JobPtr& job) { return std::pair(job->is_unclaimed, job->started); });
  std::vector<CopyJob> copies;
  uint64_t room = std::min(kMostCopiedBytes, env_.memory().reservable() / 4);
  for (const JobPtr& job : jobs) {
    if (job->is_copy || !job->summary.ended() || bytes_to_copy(*job) > room) continue;
    room -= bytes_to_copy(*job);
    copies.push_back(std::move(*co_await copy_of(job)));
  }
  if (copies.empty()) co_return;
  Bytes file = co_await env_.offload([copies = std::move(copies)] {
    Bytes all = encode(copies);
    return encode(ResultsFile{checksum(all, kProtocol), std::move(all)});
  });
  co_await attempt(env_.disk().replace(kResultsFile, std::move(file)));
}

Task<> JobBackups::read_results() {
  auto file = co_await attempt(env_.disk().read(kResultsFile));
  if (!file.ok() || !*file) co_return;
  auto copies = co_await attempt(env_.offload([bytes = std::move(**file)] {
    const auto [sum, all] = decode<ResultsFile>(bytes);
    return sum == checksum(all, kProtocol) ? decode<std::vector<CopyJob>>(all)
                                           : std::vector<CopyJob>();
  }));
  for (CopyJob& copy : copies.ok() ? copies.take() : std::vector<CopyJob>()) {
    if (book_.entry(copy.summary.id)) continue;
    copy.age_nanoseconds = absl::ToUnixNanos(absl::Now()) - copy.submitted_nanoseconds;
    const JobPtr job = entry_of(std::move(copy), env_.now());
    job->is_copy = false;
    book_.keep_copy(job);
  }
  co_await attempt(env_.disk().remove(kResultsFile));
}

Task<> JobBackups::hand_over() {
  std::vector<Task<>> tasks;
  tasks.push_back(write_results());
  for (const JobPtr& job : book_.kept_jobs()) {
    tasks.push_back(as_task([this, job]() -> Task<> {
      co_await copy_now(job);
      if (job->is_copy || job->summary.ended() || is_gone(job->partner)) co_return;
      co_await attempt(env_.rpc().call(view_.address_of(job->partner.node),
                                       TakeOverJob{{job->summary.id, job->summary.user}},
                                       kPatience));
    }));
  }
  co_await within(2 * kPatience, when_all(std::move(tasks)));
}

Task<std::vector<std::pair<NodeId, JobPlace>>> JobBackups::locate(JobName name) {
  std::vector<NodeId> nodes = jobs::nodes_near(name.job, view_.layout(), jobs::kNodesSearched);
  std::erase_if(nodes, [&](NodeId node) {
    return node != view_.self() && store_.health().state(node) >= PeerState::kSilent;
  });
  Completions<JobPlace> answers;
  for (const NodeId node : nodes) {
    answers.add(store_.health().call({view_.address_of(node)}, LocateJob{name}, kCopyTimeout));
  }
  std::vector<std::pair<NodeId, JobPlace>> places;
  while (answers.pending() > 0) {
    auto [index, place] = co_await answers.next();
    if (place.ok()) places.emplace_back(nodes[index], place.take());
  }
  std::ranges::sort(places, std::greater(), [](const auto& each) {
    return std::tuple(each.second.has_ended && each.second.can_be_followed, each.second.takeovers,
                      each.second.is_primary);
  });
  co_return places;
}

}  // namespace chunkwise
