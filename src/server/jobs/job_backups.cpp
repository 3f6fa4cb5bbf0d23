#include "server/jobs/job_backups.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "cluster/spread.h"
#include "ingest/offload.h"
#include "jobs/checkpoint/manifest.h"
#include "server/jobs/job_copy.h"
#include "server/jobs/job_request.h"
#include "server/jobs/pick_up.h"

namespace chunkwise {

enum class CopyVerdict : uint8_t {
  kKept,
  kWanted,  // The answer to an offer only.
  kNoRoom,
  kOutranked,
};

// Comes before a large copy, which may be of no use.
struct OfferJob {
  static constexpr std::string_view kMethod = "server.offer_job";
  using Reply = CopyVerdict;

  JobEntry::Partner sender;
  JobId job;
  JobPlace place;
  ShelfNeed need;

  CW_FIELDS(sender, job, place, need)
};

struct CopyJob {
  static constexpr std::string_view kMethod = "server.copy_job";
  static constexpr bool kCarriesData = true;
  using Reply = CopyVerdict;

  OfferJob offer;
  JobCopy job;
  std::set<NodeId> given_up_by;

  CW_FIELDS(offer, job, given_up_by)
};

enum class Difference : uint8_t {
  kNotShared,  // The node that was asked is no longer the asker's partner for this job.
  kNotRun,     // The asker has the copy, and must take it over.
  kCancelled,  // Somebody has asked the copy for that.
};

struct CompareJobs {
  static constexpr std::string_view kMethod = "server.compare_jobs";
  using Reply = std::map<JobId, Difference>;

  JobEntry::Partner sender;
  JobEntry::Partner receiver;
  // What the sender believes the receiver to have:
  std::vector<JobId> requests;   // A copy of the sender's job, as it ran.
  std::vector<JobId> ends;       // The end of the sender's job, from whichever node.
  std::vector<JobId> originals;  // The job of which the sender has the copy.
  std::set<JobId> picked_up;     // Those of `requests` whose results have been.

  CW_FIELDS(sender, receiver, requests, ends, originals, picked_up)
};

namespace {

constexpr Duration kTendInterval = 200ms;
constexpr uint64_t kTendsPerComparison = 5;
constexpr Duration kCopyTimeout = 2s;
constexpr Duration kPatience = 1s;
constexpr Duration kPollInterval = 1ms;
constexpr Duration kAfterNoRoom = 5s;
// By then a silent node is a suspect, unless only its link to this one is cut.
constexpr Duration kPatienceForSilence = 5s;
constexpr Duration kCancelWait = 4s;
constexpr uint64_t kMostCopiedBytes = 128 << 20;

struct JobNews {
  static constexpr std::string_view kMethod = "server.job_news";
  using Reply = Empty;

  std::map<JobId, JobPlace> places;
  std::set<JobId> unclaimed;  // Those whose answers the sender believes nobody has picked up.

  CW_FIELDS(places, unclaimed)
};

bool has_answer(const JobEntry& job) {
  return job.has_answered() && !job.is_stub && !job.should_be_retried;
}

Error unconfirmed_cancel_error(JobId job) {
  return {ErrorCode::kOutcomeUnknown,
          "job {} may go on, as a node that has it, or the commit log, has not confirmed its end; "
          "cancel it again",
          to_text(job)};
}

}  // namespace

JobBackups::JobBackups(Env& env, StoreNode& store, JobService& jobs, JobOpener& opener,
                       JobBook& book)
    : env_(env), store_(store), jobs_(jobs), opener_(opener), book_(book) {
  service_.serve<OfferJob>([this](const OfferJob& offer) { return judge(offer); });
  service_.serve<CopyJob>([this](CopyJob copy) { return receive(std::move(copy)); });
  service_.serve<CompareJobs>([this](const CompareJobs& theirs) { return compare(theirs); });
  service_.serve<JobNews>([this](const JobNews& news) {
    for (const auto& [id, place] : news.places) {
      if (const JobPtr job = book_.entry(id)) yield_to(place, job);
    }
    for (const JobId id : news.unclaimed) {
      const JobPtr job = book_.entry(id);
      if (job && has_answer(*job) && !job->is_unclaimed) announce_pick_up(env_, view_, id);
    }
    return Empty{};
  });
  service_.serve<LocateJob>(
      [this](const LocateJob& ask) { return find(ask.name)->place_on(view_.self()); });
  service_.serve<TakeOverJob>([this](const TakeOverJob& ask) {
    const JobPtr job = find(ask.name);
    book_.note(ask.succession);
    take_over(job);
    return !job->is_superseded;
  });
  service_.serve<CancelJob>([this](CancelJob ask) { return cancel(std::move(ask)); });
  book_.on_end = [this](const JobPtr& job) {
    job->copy_after = {};
    if (job->takeovers > 0) news_.insert(job->summary.id);
    tend(job);
  };
  tasks_.spawn(tend_forever());
}

JobPtr JobBackups::find(const JobName& name) const {
  if (files_.have_been_read() || book_.entry(name.job)) return book_.find(name);
  throw Error(ErrorCode::kUnavailable, "{} is still starting", env_.address());
}

void JobBackups::tend(const JobPtr& job) {
  if (!view_.self() || job->is_tended || !book_.has(*job)) return;
  const bool is_orphan = job->is_copy && is_gone(job->partner);
  if (is_orphan && job->summary.ended()) return take_over(job);
  if (!is_orphan && !needs_copy(*job)) return;
  job->is_tended = true;
  tasks_.spawn([this, job]() -> Task<> {
    const absl::Cleanup done = [&] { job->is_tended = false; };
    if (job->is_copy) co_await take_over_unless_stale(job);
    co_await attempt(update_copy(job));
  });
}

Task<> JobBackups::tend_forever() {
  for (uint64_t turn = 1; true; ++turn) {
    co_await env_.sleep(kTendInterval);
    if (!view_.self()) continue;
    std::map<Partner, std::vector<JobPtr>> shared;
    for (const JobPtr& job : book_.kept_jobs()) {
      if (turn % kTendsPerComparison == 0 && !job->is_tended && !is_gone(job->partner))
        shared[job->partner].push_back(job);
      tend(job);
    }
    for (auto& [partner, jobs] : shared) {
      if (being_compared_.insert(partner).second)
        tasks_.spawn(compare_with(partner, std::move(jobs)));
    }
    spread_news();
  }
}

Task<> JobBackups::copy_now(JobPtr job) {
  tend(job);
  for (const Time end = env_.now() + kPatience; job->is_tended && env_.now() < end;) {
    co_await env_.sleep(kPollInterval);
  }
}

JobBackups::Partner JobBackups::choose_partner(const JobEntry& job,
                                               const std::set<NodeId>& tried) const {
  const Layout& layout = view_.layout();
  const auto spread_with = [&](NodeId node) {
    return spread_of(layout, std::array{view_.self(), node});
  };
  const Partner& old = job.partner;
  const bool may_stay = !is_gone(old) && !tried.contains(old.node) &&
                        (!job.summary.ended() || job.is_copy_current() || answers(old.node));
  if (may_stay && spread_with(old.node) == Spread{2, 2}) return old;
  const auto best_besides = [&](const std::set<NodeId>& avoided) {
    return jobs::choose_backup_node(job.summary.id, view_.self(), layout, [&](NodeId node) {
      return answers(node) && layout.node(node)->is_staying() && !tried.contains(node) &&
             !avoided.contains(node);
    });
  };
  NodeId best = best_besides({});
  if (!job.summary.ended() && job.given_up_by.contains(best)) {
    // That one would only hand the job back, if its disk is why it gave it up.
    const NodeId other = best_besides(job.given_up_by);
    if (other && spread_with(best) <= spread_with(other)) best = other;
  }
  if (may_stay && (!best || spread_with(best) <= spread_with(old.node))) return old;
  return best ? Partner{best, layout.node(best)->incarnation} : Partner{};
}

bool JobBackups::is_well_copied(const JobEntry& job) const {
  if (!book_.backup_of(job)) return false;
  return (job.summary.ended() && !job.is_unclaimed) || choose_partner(job, {}) == job.partner;
}

bool JobBackups::needs_copy(const JobEntry& job) const {
  return job.keep && !job.is_copy && !job.is_given_up && view_.layout().nodes().size() > 1 &&
         env_.now() >= job.copy_after && !is_well_copied(job) && book_.has(job);
}

// Throws if a node does not answer, and is then called again.
Task<> JobBackups::update_copy(JobPtr job) {
  // The partner may have taken the job over, and passed it on.
  if (needs_copy(*job) && job->partner.node && is_gone(job->partner) && !job->summary.ended())
    co_await yield_to_others(job);
  const Semaphore::Permit turn = co_await sending_.acquire();
  while (needs_copy(*job)) {
    const bool had_ended = job->summary.ended();
    CopyVerdict verdict = co_await place_copy(job, job);
    if (verdict == CopyVerdict::kNoRoom && had_ended == job->summary.ended()) {
      // The partner keeps the request for as long as running it again would save the result.
      const bool is_worth_a_run =
          job->has_answered() && !job->saves() && (job->is_unclaimed || !is_gone(job->partner));
      const bool is_untold = job->copied == JobEntry::Copied::kRequest || is_gone(job->partner);
      if (had_ended && !is_worth_a_run && is_untold) {
        const Error why(ErrorCode::kLimitExceeded,
                        "job {} ended as {}, but its node has been lost, and no other had room for "
                        "its result",
                        to_text(job->summary.id), name_of(job->summary.state));
        verdict = co_await place_copy(job, stub_of(*job, why));
      }
      job->copy_after = env_.now() + kAfterNoRoom;
    }
    if (book_.backup_of(*job) && !is_well_copied(*job)) job->copy_after = env_.now() + kAfterNoRoom;
    if (verdict == CopyVerdict::kOutranked && had_ended == job->summary.ended()) book_.forget(job);
  }
}

Task<CopyVerdict> JobBackups::place_copy(JobPtr job, JobPtr form) {
  const JobId id = job->summary.id;
  // Borrowed room may be called in, so it comes last.
  bool may_borrow = false;
  for (std::set<NodeId> tried; true;) {
    const bool has_ended = form->summary.ended();
    const bool was_unclaimed = form->is_unclaimed;
    const Partner backup = choose_partner(*job, tried);
    if (!backup.node) {
      if (tried.empty()) throw Error(ErrorCode::kUnavailable, "no other node is up");
      if (!was_unclaimed || std::exchange(may_borrow, true)) co_return CopyVerdict::kNoRoom;
      tried.clear();
      continue;
    }
    tried.insert(backup.node);
    const Address address = view_.address_of(backup.node);
    const bool has_had_copy = job->progress->may_run_twice;
    Result<CopyVerdict> sent = co_await attempt(send_copy(address, form, may_borrow));
    if (!sent) store_.health().check(address, env_.now());
    const CopyVerdict verdict = sent.take();
    if (verdict == CopyVerdict::kNoRoom) continue;
    if (verdict != CopyVerdict::kKept) co_return verdict;
    if (has_ended && has_had_copy && backup != job->partner) news_.insert(id);
    job->partner = backup;
    if (form != job) CW_PROBE("server.stub_copied");
    using enum JobEntry::Copied;
    job->copied = form != job ? kStub : has_ended ? kResult : kRequest;
    if (was_unclaimed && !job->is_unclaimed && !job->should_be_retried)
      announce_pick_up(env_, view_, id);  // The first notice may have passed the copy.
    co_return verdict;
  }
}

Task<CopyVerdict> JobBackups::send_copy(Address address, JobPtr form, bool may_borrow) {
  const auto copy = std::make_shared<CopyJob>(
      OfferJob{self(), form->summary.id, form->place_on(view_.self()), ShelfNeed::of(*form)},
      JobCopy::outline(*form, env_.now()), form->given_up_by);
  copy->offer.need.may_borrow = may_borrow;
  uint64_t& bytes = copy->offer.need.bytes;
  const uint64_t most = std::min(kMostCopiedBytes, env_.memory().reservable() / 8);
  std::shared_ptr<const JobRequest> request = form->request;
  if (bytes > most && form->summary.ended()) {
    request = abridge(*request);
    bytes = bytes - size_of(*form->request) + size_of(*request);
  }
  if (bytes > most) co_return CopyVerdict::kNoRoom;
  const auto fill = [copy, request, reply = form->reply] {
    JobCopy& job = copy->job;
    job.request = *request;
    job.reply = reply.read(0, reply.size());
    if (const ImagePtr& image = job.origin.needs.attachment) job.attachment = image->bytes();
    return true;
  };
  form->progress->may_run_twice = true;
  if (bytes > kReplyPartBytes) {
    const CopyVerdict verdict = co_await env_.rpc().call(address, copy->offer, kCopyTimeout);
    if (verdict != CopyVerdict::kWanted) co_return verdict;
  }
  const MemoryBudget::Reservation memory = env_.memory().charge(2 * bytes);
  co_await offload_if_large(env_, bytes, fill, Haste::kJob);
  co_return co_await env_.rpc().call(address, std::shared_ptr<const CopyJob>(copy), kCopyTimeout);
}

CopyVerdict JobBackups::judge(const OfferJob& offer) {
  // Otherwise a sender that has just restarted would at once be taken for gone.
  if (!view_.self() || is_gone(offer.sender))
    throw Error(ErrorCode::kStale, "node {} does not seem to be up", offer.sender.node);
  if (const JobPtr known = book_.entry(offer.job); known && !known->is_given_up) {
    const JobPlace ours = known->place_on(view_.self());
    const JobPlace& theirs = offer.place;
    const bool is_from_partner = known->is_copy && known->partner == offer.sender;
    // The network has held it back.
    if (is_from_partner && ours.has_ended && !theirs.has_ended &&
        ours.takeovers == theirs.takeovers) {
      return CopyVerdict::kKept;
    }
    if (ours.outranks(theirs)) return CopyVerdict::kOutranked;
    if (ours.has_ended && !theirs.outranks(ours) && ours.worth >= theirs.worth) {
      if (known->is_copy) known->partner = offer.sender;
      if (ours.worth > theirs.worth) {
        known->is_unclaimed &= !is_from_partner;
      } else if (known->is_unclaimed != offer.need.is_unclaimed && !known->should_be_retried) {
        announce_pick_up(env_, view_, offer.job);
      }
      return CopyVerdict::kKept;
    }
  }
  return book_.has_room_for_guest(offer.need) ? CopyVerdict::kWanted : CopyVerdict::kNoRoom;
}

Task<CopyVerdict> JobBackups::receive(CopyJob copy) {
  if (const uint64_t bytes = copy.job.attachment.size()) {
    copy.job.origin.needs.attachment = co_await offload_if_large(
        env_, bytes, [all = std::move(copy.job.attachment)] { return make_shared_image(all); },
        Haste::kJob);
  }
  if (const CopyVerdict verdict = judge(copy.offer); verdict != CopyVerdict::kWanted)
    co_return verdict;
  const JobPtr job = std::move(copy.job).to_entry(env_.now());
  job->is_copy = job->is_guest = true;
  job->partner = copy.offer.sender;
  job->given_up_by = std::move(copy.given_up_by);
  book_.keep(job);
  co_return CopyVerdict::kKept;
}

Task<> JobBackups::compare_with(Partner partner, std::vector<JobPtr> jobs) {
  const absl::Cleanup done = [&] { being_compared_.erase(partner); };
  CompareJobs ours{self(), partner};
  std::map<JobId, std::pair<std::weak_ptr<JobEntry>, bool>> asked;
  for (const JobPtr& job : std::exchange(jobs, {})) {
    auto& given = job->copied == JobEntry::Copied::kRequest ? ours.requests : ours.ends;
    (job->is_copy ? ours.originals : given).push_back(job->summary.id);
    if (!job->is_copy && &given == &ours.requests && job->has_answered() && !job->is_unclaimed)
      ours.picked_up.insert(job->summary.id);
    asked[job->summary.id] = {job, job->is_copy};
  }
  const NodeInfo* const node = partner.find(view_);
  if (node == nullptr) co_return;
  auto differences = co_await attempt(env_.rpc().call(node->address, ours, kCopyTimeout));
  if (!differences) co_return;
  for (const auto& [id, difference] : *differences) {
    const auto& [held, was_copy] = asked[id];
    const JobPtr job = held.lock();
    if (!job || !book_.has(*job) || job->partner != partner || job->is_copy != was_copy) continue;
    if (difference == Difference::kCancelled) {
      book_.cancel(*job, "its backup node was asked for it");
    } else if (difference == Difference::kNotRun) {
      take_over(job);
    } else if (job->is_copy) {
      CW_PROBE("server.stale_copy_dropped");
      book_.forget(job);
    } else {
      job->partner.incarnation = {};
      // Such a copy has made way for a newer one, which it would only push out in turn.
      if (job->summary.ended() && !job->is_unclaimed && job->copied != JobEntry::Copied::kRequest)
        job->copy_after = Time::max();
    }
  }
}

std::map<JobId, Difference> JobBackups::compare(const CompareJobs& theirs) const {
  // The asker has the only copies of what this node had before it restarted.
  if (theirs.receiver != self()) throw Error(ErrorCode::kStale, "this node has restarted or left");
  std::map<JobId, Difference> differences;
  for (const JobId id : theirs.requests) {
    const JobPtr job = book_.entry(id);
    const bool is_their_copy = job && job->is_copy && job->partner == theirs.sender;
    if (!is_their_copy) {
      differences[id] = Difference::kNotShared;
    } else if (job->cancelled.done() && !job->is_superseded) {
      differences[id] = Difference::kCancelled;
    } else if (theirs.picked_up.contains(id)) {
      CW_PROBE("server.request_spare");
      job->is_spare = true;
    }
  }
  for (const JobId id : theirs.ends) {
    if (const JobPtr job = book_.entry(id); !job || !job->summary.ended() || job->is_given_up)
      differences[id] = Difference::kNotShared;
  }
  for (const JobId id : theirs.originals) {
    const JobPtr job = book_.entry(id);
    if (job && job->is_tended) continue;  // Its partner may be about to change.
    if (!job || job->partner != theirs.sender) {
      differences[id] = Difference::kNotShared;
    } else if (job->is_copy || job->is_given_up) {
      differences[id] = Difference::kNotRun;
    }
  }
  return differences;
}

bool JobBackups::yield_to(const JobPlace& other, const JobPtr& job) {
  // What a copy should have of its partner's job is for that partner to send.
  const bool is_partner = job->is_copy && job->partner.node == other.node && !is_gone(job->partner);
  if (other.node == view_.self() || is_partner || !other.outranks(job->place_on(view_.self())))
    return false;
  CW_PROBE("server.job_outranked");
  book_.forget(job);
  return true;
}

Task<std::vector<NodeId>> JobBackups::yield_to_others(JobPtr job) {
  JobSearch search = co_await locate({job->summary.id, job->summary.user});
  for (const JobPlace& place : search.places) {
    if (yield_to(place, job)) break;
  }
  co_return std::move(search.silent);
}

void JobBackups::spread_news() {
  std::map<NodeId, JobNews> all;
  for (const JobId id : std::exchange(news_, {})) {
    const JobPtr job = book_.entry(id);
    if (!job || job->is_given_up) continue;
    for (const NodeId node : jobs::nodes_near(id, view_.layout(), jobs::kNodesSearched)) {
      all[node].places[id] = job->place_on(view_.self());
      if (has_answer(*job) && job->is_unclaimed) all[node].unclaimed.insert(id);
    }
  }
  for (const auto& [node, news] : all) {
    env_.rpc().notify(view_.address_of(node), news);
  }
}

// The job may have had another backup node since, which knows more.
Task<> JobBackups::take_over_unless_stale(JobPtr job) {
  const auto may_yet_answer = [&](NodeId node) {
    return node != job->partner.node && !view_.is_suspect(node);
  };
  for (const Time end = env_.now() + kPatienceForSilence; true;) {
    const std::vector<NodeId> silent = co_await yield_to_others(job);
    if (!book_.has(*job) || !job->is_copy || !is_gone(job->partner)) co_return;
    if (env_.now() > end || std::ranges::none_of(silent, may_yet_answer)) co_return take_over(job);
    co_await env_.sleep(kTendInterval);
  }
}

void JobBackups::take_over(const JobPtr& job) {
  if (!std::exchange(job->is_copy, false)) return;
  if (!is_gone(job->partner)) job->given_up_by.insert(job->partner.node);
  job->partner = {};
  if (!job->summary.ended()) {
    CW_PROBE("server.job_taken_over");
    spdlog::info("taking over job {}", to_text(job->summary.id));
    ++job->takeovers;
    book_.resume(job, reopen(*job));
  }
  news_.insert(job->summary.id);
  tend(job);
}

Task<ReadPoint> JobBackups::reopen(JobEntry& job) {
  // No client is there to try again, as when this node is still carrying out a purge.
  for (; true; co_await env_.sleep(kTendInterval)) {
    if (job.cancelled.done()) {
      const std::string message = co_await job.cancelled.future();
      throw Error(ErrorCode::kCancelled, "{}", message);
    }
    Result<ReadPoint> point = co_await attempt(as_task([&]() -> Task<ReadPoint> {
      ReadPoint opened =
          co_await jobs_.open(job.summary.table, {.snapshot = job.summary.snapshot,
                                                  .timeout = job.deadline - env_.now(),
                                                  .waited = env_.now() - job.started,
                                                  .user = job.summary.user});
      opened.sample = job.summary.sample;
      co_await opener_.open(job.summary.user, job.tables, job.origin, opened);
      co_return opened;
    }));
    if (point || point.error().code() != ErrorCode::kUnavailable || env_.now() >= job.deadline)
      co_return point.take();
  }
}

// It succeeds only once the job has ended where it runs, and no node can make its save.
Task<std::string> JobBackups::cancel(CancelJob request) {
  const JobPtr job = find(request.name);
  const JobState before = job->summary.state;
  if (request.is_replaced) {
    book_.supersede(*job);
    co_return std::string(name_of(before));
  }
  // As the API has it, the result of a save that may have committed says how it ended.
  const bool is_left_open = !job->summary.ended() && job->saves() && job->origin.attempt.number > 0;
  book_.cancel(*job, fmt::format("{} asked for it", request.name.asker));
  if (job->is_copy && !job->summary.ended() && !is_gone(job->partner)) {
    if (!std::exchange(request.is_passed_on, true)) {
      auto state = co_await attempt(store_.health().call({view_.address_of(job->partner.node)},
                                                         request, kCancelWait + kPatience));
      if (state) co_return state.take();
    }
    throw unconfirmed_cancel_error(job->summary.id);
  }
  const Time began = env_.now();
  const Time end = began + kCancelWait;
  if (!job->summary.ended()) {
    take_over(job);
    co_await until(end, job->ended.future());
  }
  const auto may_go_on = [&] {
    if (!job->summary.ended() || job->is_given_up) return true;
    if (job->has_answered() || job->is_copy || (job->saves() && !job->should_be_retried))
      return false;
    if (!book_.has(*job)) return job->should_be_retried;
    // Another run of it changes nothing, and is outranked once the nodes meet again.
    if (!job->saves() && env_.now() > began + kTendInterval) return false;
    return job->copied == JobEntry::Copied::kRequest && !is_gone(job->partner);
  };
  for (; may_go_on(); co_await env_.sleep(kPollInterval)) {
    if (env_.now() >= end || !book_.has(*job)) throw unconfirmed_cancel_error(job->summary.id);
  }
  // A client that misses the report, as when this node stops, sends the save again.
  if (job->may_be_repeated && !job->is_superseded && job->summary.state == JobState::kCancelled) {
    ChangeAttempt last = job->origin.attempt;
    last.number = UINT64_MAX;
    auto made =
        co_await attempt(store_.client().end_attempt(last, std::max(end, env_.now() + kPatience)));
    if (!made) throw unconfirmed_cancel_error(job->summary.id);
    if (*made) co_return std::string(name_of(JobState::kDone));
  }
  co_return std::string(name_of(is_left_open ? before : job->summary.state));
}

Task<> JobBackups::hand_over() {
  std::vector<Task<>> tasks;
  for (const JobPtr& job : book_.kept_jobs()) {
    tasks.push_back(as_task([this, job]() -> Task<> {
      co_await copy_now(job);
      if (job->is_copy || job->summary.ended() || is_gone(job->partner)) co_return;
      co_await attempt(env_.rpc().call(view_.address_of(job->partner.node),
                                       TakeOverJob{{job->summary.id, job->summary.user}},
                                       kPatience));
    }));
  }
  Completions<> writing;
  writing.add(files_.write_all());
  co_await within(2 * kPatience, when_all(std::move(tasks)));
  co_await writing.next();
  co_await files_.write_all();
}

Task<JobSearch> JobBackups::locate(JobName name) {
  JobSearch search;
  std::vector<NodeId> asked;
  Completions<JobPlace> places;
  for (const NodeId node : jobs::nodes_near(name.job, view_.layout(), jobs::kNodesSearched)) {
    const bool is_asked = node == view_.self() || answers(node);
    (is_asked ? asked : search.silent).push_back(node);
    if (is_asked)
      places.add(store_.health().call({view_.address_of(node)}, LocateJob{name}, kCopyTimeout));
  }
  while (places.pending() > 0) {
    auto [index, place] = co_await places.next();
    if (place.ok()) {
      search.places.push_back(place.take());
      search.places.back().node = asked[index];  // One that has yet to join does not know.
    } else if (place.error().code() != ErrorCode::kInvalidInput) {
      search.silent.push_back(asked[index]);
    }
  }
  std::ranges::sort(search.places, std::greater(), [](const JobPlace& place) {
    return std::tuple(place.worth, place.is_primary && !place.has_ended, place.takeovers,
                      place.is_primary);
  });
  co_return search;
}

}  // namespace chunkwise
