#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "base/built_in_support.h"
#include "base/checksum.h"
#include "base/probe.h"
#include "server/jobs/job_request.h"
#include "server/routes/job_asker.h"
#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

constexpr Duration kSignOfLifeInterval = 250ms;
// Measuring progress asks every node, which a job that ends within a second should not pay for.
constexpr uint64_t kBeatsPerMeasure = 4;
constexpr Duration kBetweenReminders = 1s;
constexpr Duration kCutOffPatience = 3s;
// A client may know of no other node, so a later attempt is served wherever it comes.
constexpr uint64_t kAttemptsSentElsewhere = 3;
constexpr uint64_t kDefaultListed = 100;
constexpr uint64_t kMostListed = 2000;
constexpr uint64_t kMostSharesShown = 4000;

// Tells a client that its job is alive and, if it has asked, how far the job has got.
class Heartbeat {
 public:
  explicit Heartbeat(ApiCall& call) : call_(call), wanted_(call.flag("progress")) {}

  Task<> send(JobProgress progress) {
    if (wanted_ && ++beats_ % kBeatsPerMeasure == 0 && measuring_.empty()) {
      measuring_.spawn(measure(progress));
    }
    co_await call_.connection.send_part(Rope(std::exchange(next_, " ")));
  }

  void stop_measuring() { wanted_ = false; }

 private:
  // Apart from the beat, which must not wait for a slow node.
  Task<> measure(JobProgress progress) {
    next_ = to_text({{"progress", co_await measure_progress(call_.context, progress)}}) + '\n';
  }

  ApiCall& call_;
  bool wanted_;
  uint64_t beats_ = 0;
  Bytes next_ = " ";
  TaskGroup measuring_;
};

Task<> send_part(const ApiCall& call, Rope part) {
  call.client.hold(part.size());
  co_await call.connection.send_part(std::move(part));
  call.client.hold(0);
}

Task<> send_result_part(const ApiCall& call, ResultPart part) {
  co_await JobAsker(call, {}).check_asker();
  const Json progress = describe_progress("running", static_cast<double>(part.entries),
                                          static_cast<double>(part.total_entries),
                                          fmt::format("result: {} entries", part.entries));
  const Json line = {{"progress", progress},
                     {"part", {{"bytes", part.bytes.size()}, {"first", part.first}}}};
  Rope text(to_text(line) + '\n');
  text.append(std::move(part.bytes));
  co_await send_part(call, std::move(text));
}

JobName name_job(const ApiCall& call, std::string_view id) {
  return {parse_job_id(id), call.user, call.is_admin()};
}

template <class Call>
Task<typename Call::Reply> ask_job(const ApiCall& call, Call request) {
  co_return co_await JobAsker(call, request.name).ask(request);
}

Task<HttpResponse> relay_reply(ApiCall& call, JobAsker job, HttpResponse response) {
  Heartbeat heartbeat(call);
  ReplyPart part = co_await job.ask(ReadReply{job.name()});
  co_await call.connection.begin_response(response);
  for (uint64_t offset = 0; !part.last;) {
    offset += part.bytes.size();
    if (offset > 0) co_await job.check_asker();
    co_await (part.bytes.empty() ? heartbeat.send(part.progress)
                                 : send_part(call, Rope(std::move(part.bytes))));
    if (offset > 0) co_await call.client.reserve(kReplyPartBytes, call.deadline());
    // Another node's reply may be from another run, with other times in it.
    part = co_await job.ask(ReadReply{job.name(), offset, part.size}, /*may_move=*/offset == 0);
  }
  co_await job.check_asker();
  response.body = std::move(part.bytes);
  co_return response;
}

// For a client that has lost a submitted job: the node that goes on with it under the same id.
Task<std::optional<JobAsker>> rejoin(const ApiCall& call, const ReadPoint& point,
                                     Succession succession) {
  JobAsker job(call, {point.resumes, call.user});
  const JobSearch search = co_await call.context.backups.locate(job.name());
  if (search.places.empty()) co_return std::nullopt;
  const JobPlace& place = search.places.front();
  if (!place.can_be_followed || place.snapshot != point.snapshot.epoch ||
      place.table != point.table.id) {
    co_return std::nullopt;
  }
  job.turn_to(place.node);
  Result<bool> goes_on =
      co_await attempt(job.ask(TakeOverJob{job.name(), succession}, /*may_move=*/false));
  if (!goes_on || !*goes_on) co_return std::nullopt;
  co_return job;
}

// The client chooses the number, so it must not end some other job. The bodies of two attempts may
// differ, as in whether they name their support or bring it.
CallId call_of(const ApiCall& call, const JobRequest& request) {
  const std::string_view label = call.request.header("chunkwise-attempt");
  if (label.empty()) return {};
  uint64_t sum = 0;
  for (const std::string_view part : std::initializer_list<std::string_view>{
           label.substr(0, label.find('.')), call.user, call.subject, request.function,
           request.parameters,
           request.sources.empty() ? std::string_view() : request.sources.back().text}) {
    sum = checksum(part.substr(0, kSmallMessageBytes), sum + part.size());
  }
  return {sum | 1};
}

// Any node may have an earlier attempt's job, above all one that does not answer just now.
Task<> tell_all(ApiContext& context, Succession succession) {
  const Findings findings =
      co_await context.inquirer.ask_all({.topic = Topic::kSuccession, .succession = succession});
  std::set<NodeId> untold(findings.silent.begin(), findings.silent.end());
  const ClusterView& view = context.store.view();
  while (!untold.empty() && context.book.remembers(succession)) {
    co_await context.env.sleep(kBetweenReminders);
    for (const NodeId id : std::set(untold)) {
      const NodeInfo* const node = view.layout().node(id);
      if (node == nullptr || view.is_suspect(id)) continue;
      if (co_await attempt(context.env.rpc().call(node->address, succession, kBetweenReminders)))
        untold.erase(id);
    }
  }
}

void end_earlier_attempts(ApiContext& context, const Succession& succession) {
  if (!succession.call || succession.attempt == 0) return;
  context.book.note(succession);
  context.janitor.spawn(tell_all(context, succession));
}

// The client gave up on that job's node, which may yet wake up.
void cancel_replaced_job(const ApiCall& call) {
  const std::string id = call.text("replaces");
  if (id.empty()) return;
  const JobName name = name_job(call, id);
  if (const NodeInfo* node = call.context.store.view().layout().node(node_of(name.job))) {
    call.context.env.rpc().notify(node->address, CancelJob{.name = name, .is_replaced = true});
  }
}

// Those that an earlier attempt of the job saw.
std::vector<uint64_t> columns_asked_for(const ApiCall& call) {
  const std::string text(call.request.header("chunkwise-columns"));
  std::vector<uint64_t> counts;
  for (const auto part : absl::StrSplit(text, ',', absl::SkipEmpty())) {
    if (absl::SimpleAtoi(part, &counts.emplace_back())) continue;
    throw Error(ErrorCode::kInvalidInput, "Chunkwise-Columns must be as a node sent it, not '{}'",
                text);
  }
  return counts;
}

// Turns the names in the request into tables.
Task<ReadPoint> open_job(ApiCall& call, JobRequest& request, JobEntry::Origin& origin) {
  ReadPoint point = co_await call.open_table();
  if (!call.says_when_it_began()) origin.attempt.first_tried_after = point.snapshot.stamp.epoch;
  std::vector<TableId> tables{point.table.id};
  for (SecondTable& wanted : request.tables) {
    const TableInfo table =
        co_await call.context.store.client().find_table(wanted.name, call.deadline());
    call.audited_tables[wanted.parameter.substr(0, kMaxNameBytes)] = table.name;
    co_await call.check_right(table);
    if (wanted.id && wanted.id != table.id) {
      throw Error(ErrorCode::kInvalidInput,
                  "the table {} in parameter '{}' is of another cluster, or has been made anew; "
                  "open it again",
                  wanted.name, wanted.parameter);
    }
    if (table.created > point.snapshot.epoch && call.text("snapshot").empty()) {
      throw Error(ErrorCode::kUnavailable, "the table {} was made as the job began", table.name);
    }
    tables.push_back(table.id);
    wanted.id = table.id;
    if (wanted.sample) {
      // The same each time, since it is part of the job's source.
      wanted.id = {checksum(encode(*wanted.sample), table.id.value) | 1};
      origin.second_samples[wanted.id] = {table.id, *wanted.sample};
    }
  }
  co_await call.context.opener.open(call.user, std::move(tables), origin, point);
  for (size_t i = 0; i < request.tables.size(); ++i) {
    request.tables[i].schema = point.second_tables[i].schema;
  }
  co_return point;
}

// Whether a range has a majority for the rest of the cluster, but none that answers this node.
bool misses_holders(StoreNode& store, const JobEntry& job) {
  const ClusterView& view = store.view();
  const auto is_up = [&](NodeId node) { return !view.is_suspect(node); };
  const auto answers = [&](NodeId node) { return is_up(node) && !store.health().is_silent(node); };
  if (std::ranges::none_of(store.health().silent(), is_up)) return false;
  for (const TableId table : job.tables) {
    if (view.layout().table(table) == nullptr) continue;
    for (const Range* range : view.layout().ranges_in(table)) {
      const std::vector<NodeId> holders = range->nodes();
      const auto majority = static_cast<ptrdiff_t>(majority_of(holders.size()));
      if (std::ranges::count_if(holders, answers) < majority &&
          std::ranges::count_if(holders, is_up) >= majority) {
        return true;
      }
    }
  }
  return false;
}

// Returns once the job has waited in vain for what this node cannot reach, and names that.
Task<std::string> wait_until_cut_off(ApiContext& context, const JobEntry& job) {
  const JobProgress& progress = *job.progress;
  const auto steps = [&] {
    uint64_t pieces = 0;
    for (const auto& share : context.jobs.traces().of(progress.job)) {
      pieces += share->piece_count;
    }
    return std::tuple(progress.rounds, progress.paged_records, pieces);
  };
  const auto is_waiting = [&] {
    if (progress.needs_log) return context.store.view().layout().nodes().size() > 1;
    return progress.waiting && !context.store.health().silent().empty();
  };
  while (true) {
    co_await context.env.sleep(kCutOffPatience / 3);
    if (!is_waiting()) continue;
    const auto before = steps();
    const Time deadline = context.env.now() + kCutOffPatience;
    const bool has_log = (co_await attempt(context.store.log().read_index(deadline))).ok();
    if (has_log && !misses_holders(context.store, job)) continue;
    co_await context.env.sleep_until(deadline);
    if (!is_waiting() || steps() != before) continue;
    if (!has_log) co_return fmt::format("the commit log ({})", context.store.log().trouble());
    if (misses_holders(context.store, job)) co_return "nodes that hold the job's records";
  }
}

// Returns once no copy of a save that is about to be refused can be made.
Task<> end_refused_save(ApiCall& call, ChangeAttempt ended) {
  const auto made = co_await call.context.store.client().end_attempt(ended, call.deadline());
  call.open_attempt.reset();
  if (!made) co_return;
  call.is_settled = call.is_final = true;
  throw Error(ErrorCode::kOutcomeUnknown,
              "this request was refused, but another copy of it saved the result at snapshot {}",
              made->epoch);
}

}  // namespace

Inquiry listing_asked_for(const ApiCall& call, Topic topic) {
  return {.topic = topic,
          .limit = std::min(call.number("limit").value_or(kDefaultListed), kMostListed),
          .user = call.is_admin() ? call.text("user") : call.user,
          .table = call.text("table")};
}

Task<HttpResponse> run_job(ApiCall& call) {
  const ChangeAttempt attempt = call.change_attempt();
  auto [request, needs] = co_await call.take_body(read_job_request);
  const bool detach = call.flag("detach");
  const bool keep = detach || call.flag("keep");
  Heartbeat heartbeat(call);
  JobEntry::Origin origin{.needs = std::move(needs),
                          .attempt = attempt,
                          .token = call.token_digest(),
                          .columns = columns_asked_for(call),
                          .call = keep ? call_of(call, request) : CallId{}};
  Succession succession{origin.call, attempt.number};
  // A job that is being picked up may be alive elsewhere, and must stay able to commit.
  const bool ends_if_refused =
      request.save_as && !request.explain && call.request.header("chunkwise-resumes").empty();
  if (ends_if_refused && !call.request.header("chunkwise-attempt").empty())
    call.open_attempt = attempt;
  Result<ReadPoint> opened = co_await chunkwise::attempt(open_job(call, request, origin));
  if (!opened && ends_if_refused && is_for_clients(opened.error().code()) &&
      opened.error().code() != ErrorCode::kUnavailable)
    co_await end_refused_save(call, attempt);
  ReadPoint point = opened.take();
  HttpResponse response = response_for(point, kJsonType);
  response.headers["chunkwise-columns"] = fmt::to_string(fmt::join(origin.columns, ","));
  response.headers["chunkwise-support"] = built_in_support_name();
  if (const auto lost = call.request.header("chunkwise-resumes"); !lost.empty())
    point.resumes = parse_job_id(lost);
  if (point.resumes && keep && !detach) {
    succession.job = point.resumes;
    if (std::optional<JobAsker> job = co_await rejoin(call, point, succession)) {
      end_earlier_attempts(call.context, succession);
      response.headers["chunkwise-job"] = to_text(point.resumes);
      co_return co_await relay_reply(call, std::move(*job), std::move(response));
    }
  }
  if (!call.request.header("chunkwise-attempt").empty() &&
      attempt.number < kAttemptsSentElsewhere &&
      call.context.jobs.is_better_elsewhere(point, request, origin.needs)) {
    CW_PROBE("server.job_sent_elsewhere");
    throw Error(ErrorCode::kUnavailable,
                "{} is in maintenance, or few nodes have its build and libraries; try another node",
                call.context.env.address());
  }
  cancel_replaced_job(call);
  if (call.flag("stream") && !keep && call.connection.takes_parts()) {
    // Such a job is cancelled when this call ends.
    point.take_part = [&](ResultPart part) {
      heartbeat.stop_measuring();
      return send_result_part(call, std::move(part));
    };
  }
  JobBook& book = call.context.book;
  Result<JobPtr> started = capture([&] {
    return book.start(std::move(point), call.user, std::move(request), std::move(origin), keep);
  });
  if (!started && ends_if_refused) co_await end_refused_save(call, attempt);
  const JobPtr job = started.take();
  job->may_be_repeated = job->saves() && !call.request.header("chunkwise-attempt").empty();
  call.open_attempt.reset();
  succession.job = job->summary.id;
  end_earlier_attempts(call.context, succession);
  call.client.hold(0);  // The book answers for the request from here on.
  response.headers["chunkwise-job"] = to_text(job->summary.id);
  if (detach) {
    response.body = to_text(to_json(job->summary)) + '\n';
    co_await call.context.backups.copy_now(job);
    co_return response;
  }
  const absl::Cleanup on_leaving = [&] {
    if (!keep) book.abandon(*job);
  };
  const JobEntry::Follower following(job);
  // Its signs of life would keep a client that retries from going to a node that can finish the
  // job.
  TaskGroup watching;
  watching.spawn([&]() -> Task<> {
    if (call.text("start_timeout").empty() && call.request.header("chunkwise-attempt").empty())
      co_return;
    const std::string what = co_await wait_until_cut_off(call.context, *job);
    // No other node should finish a save that has been cancelled.
    if (!job->cancelled.done() || job->is_superseded) book.give_up(*job, "cannot reach " + what);
  });
  // The head tells the client that the cluster has its job.
  if (keep) co_await within(kSignOfLifeInterval, call.context.backups.copy_now(job));
  co_await call.connection.begin_response(response);
  const bool wants_output = call.request.header("chunkwise-output") == "true";
  size_t shown = 0;
  while (!job->summary.ended() && !co_await within(kSignOfLifeInterval, job->ended.future())) {
    co_await heartbeat.send(*job->progress);
    const std::string lines = wants_output ? co_await book.printed_after(*job, shown) : "";
    if (lines.empty()) continue;
    shown += lines.size();
    co_await JobAsker(call, {}).check_asker();
    co_await send_part(call, Rope(to_text({{"output", lines}}) + '\n'));
  }
  // A save that was made must not look refused.
  if (job->has_answered() && !(job->saves() && job->summary.state == JobState::kDone))
    co_await JobAsker(call, {}).check_asker();
  response.long_body = keep ? job->reply : std::exchange(job->reply, {});
  co_return response;
}

Task<HttpResponse> job_result(ApiCall& call) {
  return relay_reply(call, JobAsker(call, name_job(call, call.subject)), json_response(nullptr));
}

Task<HttpResponse> show_job(ApiCall& call) {
  JobDetails details = co_await ask_job(call, DescribeJob{name_job(call, call.subject)});
  call.client.hold(details.json.size());
  Bytes end = "}\n";
  if (!details.ended) {
    const Json progress = co_await measure_progress(call.context, details.progress);
    end = fmt::format(",\"progress\":{}{}", to_text(progress), end);
  }
  details.json.pop_back();
  Rope text(std::move(details.json));
  text.append(std::move(end));
  co_return json_text_response(std::move(text));
}

Task<HttpResponse> job_shares(ApiCall& call) {
  const JobName name = name_job(call, call.subject);
  co_await ask_job(call, DescribeJob{name});
  const Inquiry inquiry{.topic = Topic::kShares,
                        .limit = kMostSharesShown,
                        .job = name.job,
                        .round = call.number("last_round").value_or(0)};
  co_return (co_await call.context.inquirer.ask_all(inquiry)).to_response("shares");
}

Task<HttpResponse> cancel_job(ApiCall& call) {
  const CancelJob cancel{name_job(call, call.subject)};
  std::string state = co_await ask_job(call, cancel);
  // The node that was asked may not know yet that another has taken the job over.
  const JobSearch search = co_await call.context.backups.locate(cancel.name);
  for (const JobPlace& place : search.places) {
    if (place.has_ended || !place.is_primary) continue;
    JobAsker other(call, cancel.name);
    other.turn_to(place.node);
    state = co_await other.ask(cancel);
  }
  co_return json_response({{"state", state}});
}

Task<HttpResponse> list_jobs(ApiCall& call) {
  call.require_joined();
  co_return (co_await call.context.inquirer.ask_all(listing_asked_for(call, Topic::kJobs)))
      .to_response("jobs");
}

}  // namespace chunkwise::routes
