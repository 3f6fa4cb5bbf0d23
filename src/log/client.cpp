#include "log/client.h"

#include <algorithm>

#include "base/probe.h"
#include "log/confirmed_stamps.h"
#include "log/detour.h"
#include "log/entry.h"
#include "log/joined_calls.h"
#include "log/landmark.h"
#include "log/leader_finder.h"
#include "log/quorum.h"
#include "log/trust.h"

namespace chunkwise {

using raft::Answer;

namespace {

// So the leader's queue stays short however much is asked: the rest waits on the nodes that ask.
constexpr size_t kCallsInCrowd = 4;
constexpr int kLongestHold = 16;  // Election timeouts.

// These do not wait behind commands.
bool is_bare_read(const raft::Read& read) {
  return !read.question && !read.copied;
}
bool is_bare_read(const raft::Propose& /*propose*/) {
  return false;
}

Error lost_history(const Answer& answer) {
  return {ErrorCode::kInternal,
          "the commit log has lost history: epoch {} was seen before, and the log, now at epoch "
          "{}, {}. Acknowledged writes may be gone. Put the newer disks of its members back. Or "
          "accept the loss: connect clients anew, and move aside the folders of the nodes that "
          "report this, which may hold the only copy of those writes",
          answer.missing->epoch, answer.reply.stamp.epoch,
          answer.missing->epoch > answer.reply.stamp.epoch ? "lacks it" : "has a different one"};
}

}  // namespace

class LogClient::Impl {
 public:
  Impl(Env& env, std::vector<Address> seeds, LogSettings settings)
      : env_(env), settings_(settings), finder_(env, std::move(seeds), settings) {
    tasks_.spawn(run_reads());
  }

  raft::LeaderFinder& finder() { return finder_; }
  void take_detour(raft::Detour& detour) { detour_ = &detour; }
  void steer_by(raft::Landmark& landmark, std::function<bool()> has_seat,
                std::function<raft::Testimony()> testify) {
    landmark_ = &landmark;
    testify_ = std::move(testify);
    has_seat_ = std::move(has_seat);
  }
  Stamp seen() const { return seen_; }
  bool shares_leader(Stamp stamp) const { return raft::tag_of(stamp) == raft::tag_of(seen_); }

  void note(Stamp stamp) {
    if (stamp.epoch <= seen_.epoch) return;
    seen_ = stamp;
    if (landmark_ != nullptr) landmark_->note(stamp);
  }

  // One leader writes one history.
  Task<> follow(Stamp stamp) {
    const Time deadline = env_.now() + kLongestHold * settings_.election_timeout;
    // A lone voter answers its learner only once that has the epoch on its disk.
    const bool is_learner =
        finder_.members().size() == 1 && finder_.members().front() != env_.address() && has_seat_();
    if (!shares_leader(stamp) || (is_learner && stamp.epoch > seen_.epoch))
      co_await read_index(deadline);
    if (shares_leader(stamp)) co_return note(stamp);
    co_await verify(stamp, deadline);
  }

  bool seems_up() const {
    return answered_ && env_.now() - *answered_ <= settings_.election_timeout;
  }

  void note_progress() {
    if (answered_) answered_ = env_.now();
  }

  Task<std::vector<LogReply>> propose(std::vector<Bytes> commands, Time deadline) {
    for (const Bytes& command : commands) {
      if (command.size() <= kMaxCommandBytes) continue;
      throw Error(ErrorCode::kLimitExceeded,
                  "a change of {} bytes is over the commit log's limit of {}; make it in parts",
                  command.size(), kMaxCommandBytes);
    }
    // Once a command has been sent its outcome is in doubt, so it is not sent on an old hint.
    if (!seems_up()) co_await read_index(deadline);
    bool sent = false;
    auto answer = co_await until(deadline, ask(raft::Propose{seen_, std::move(commands)}, &sent));
    if (answer) {
      std::vector<LogReply> replies = std::move(answer->earlier);
      replies.push_back(accept(std::move(*answer)));
      co_return replies;
    }
    if (!sent) throw unavailable();
    CW_PROBE("log.outcome_unknown");
    throw Error(ErrorCode::kOutcomeUnknown,
                "the commit log did not answer in time, so the change may or may not have been "
                "made: {}",
                finder_.trouble());
  }

  Task<Stamp> read_index(Time deadline) {
    const uint64_t batch = reads_begun_ + 1;
    read_deadline_ = std::max(read_deadline_, deadline);
    read_wanted_.notify();
    if (!co_await until(deadline, reads_done_.reach(batch))) throw unavailable();
    co_return seen_;
  }

  Task<Stamp> read_index_since(Time since, Time deadline) {
    if (!last_read_sent_ || *last_read_sent_ <= since) co_return co_await read_index(deadline);
    CW_PROBE("log.read_reused");
    co_return seen_;
  }

  Task<LogReply> query(Bytes question, Time deadline) {
    auto answer = co_await until(deadline, ask(raft::Read{seen_, std::move(question)}));
    if (!answer) throw unavailable();
    co_return accept(std::move(*answer));
  }

  Task<> wait_for_copy(Epoch epoch) {
    accept(co_await ask(raft::Read{.seen = seen_, .copied = epoch}));
  }

  Task<> verify(Stamp seen, Time deadline) {
    if (!seen.epoch || seen == seen_) co_return;
    // A relay would go by no more than this.
    if (has_next_hop() && shares_leader(seen) && seen.epoch < seen_.epoch) co_return;
    auto answer = co_await until(deadline, ask(raft::Read{seen}));
    if (!answer) throw unavailable();
    if (answer->missing) throw lost_history(*answer);
  }

  Task<raft::PassedAnswer> pass_on(raft::Call call, bool may_detour, Time deadline) {
    const auto* read = std::get_if<raft::Read>(&call.request);
    if (read != nullptr && is_bare_read(*read) && may_detour) {
      auto shared = co_await attempt(read_index(deadline));
      if (!shared) throw failure_to_pass();
      const Stamp stamp = *shared;
      // Otherwise only the leader can say whether the log still has what the caller has seen.
      if (read->seen.epoch <= stamp.epoch &&
          (shares_leader(read->seen) || confirmed_.has(read->seen, stamp))) {
        CW_PROBE("log.read_shared");
        co_return passed({{stamp}, finder_.members()});
      }
    }
    const auto ask_alone = [&](auto& request) {
      return may_detour ? ask(std::move(request)) : ask_leader(std::move(request));
    };
    auto* propose = std::get_if<raft::Propose>(&call.request);
    auto answer = propose != nullptr && may_detour
                      ? co_await joined_.ask(std::move(*propose), deadline)
                      : co_await until(deadline, std::visit(ask_alone, call.request));
    if (!answer) throw failure_to_pass();
    co_return passed(std::move(*answer));
  }

  Task<raft::Survey> survey() {
    raft::Survey survey =
        co_await raft::Survey::take(env_, finder_.contacts(), settings_.election_timeout, testify_);
    for (const LogStatus& member : survey.summary().members) {
      finder_.suggest({member.address});
      finder_.learn({member});
    }
    co_return survey;
  }

  Task<TrustedLog> trust_disks(std::vector<Address> gone, Time deadline) {
    return raft::trust_disks(
        env_, settings_, [this] { return survey(); }, std::move(gone), deadline);
  }

 private:
  Error unavailable() const {
    return {ErrorCode::kUnavailable, "the commit log is not available: {}", finder_.trouble()};
  }

  LogReply accept(Answer answer) {
    if (answer.missing) env_.halt(lost_history(answer).what());
    if (answer.refusal) throw Error(*answer.refusal, "{}", answer.reply.bytes);
    note(answer.reply.stamp);
    answered_ = env_.now();
    if (landmark_ != nullptr) landmark_->note(answer.reply.stamp, answer.members);
    finder_.confirm(std::move(answer.members));
    return std::move(answer.reply);
  }

  bool is_crowded() const { return detour_ != nullptr && detour_->is_crowded(); }
  bool has_next_hop() const { return detour_ != nullptr && detour_->has_next_hop(); }

  Error failure_to_pass() const {
    const bool is_slow = env_.now() - last_answer_ < settings_.election_timeout;
    return {is_slow ? ErrorCode::kOverloaded : ErrorCode::kUnavailable, "{}", finder_.trouble()};
  }

  raft::PassedAnswer passed(Answer answer) const {
    return {std::move(answer), finder_.leader(), finder_.term()};
  }

  template <class Request>
  Task<Answer> ask(Request request, bool* sent = nullptr) {
    if (landmark_ == nullptr) co_return co_await ask_by_any_route(std::move(request), sent);
    co_await landmark_->loaded();
    const Stamp seen = request.seen;
    for (bool rechecked = false;;) {
      if (!seen.epoch) request.seen = landmark_->stamp();
      Answer answer = co_await ask_by_any_route(request, sent);
      if (!answer.missing && !answer.refusal) confirmed_.note(request.seen, answer.reply.stamp);
      if (!answer.missing || rechecked) co_return answer;
      rechecked = !co_await wait_out_second_history();
    }
  }

  // One that lacks the landmark and has other voters, so few that one old disk explains it. This
  // node is not at fault, so it does not halt. False if it met none.
  Task<bool> wait_out_second_history() {
    for (bool met = false;; met = true) {
      const Stamp landmark = landmark_->stamp();
      const Answer answer = co_await ask_by_any_route(raft::Read{landmark}, nullptr);
      if (!answer.missing || answer.members == landmark_->voters() ||
          !raft::can_bear_witness(answer.members, env_.address(), answer.hosts)) {
        co_return met;
      }
      CW_PROBE("log.stray_leader_met");
      const Address leader = finder_.leader();
      if (!leader.empty()) env_.rpc().notify(leader, raft::Disown{landmark});
      finder_.learn(
          {{.waiting = fmt::format(
                "{} leads a log that lacks epoch {}, which {} has seen. If it was started "
                "on an old disk, stop it. Only if that loss was accepted with "
                "`trust-disks` must {} start afresh",
                leader, landmark.epoch, env_.address(), env_.address())}});
      finder_.forget(finder_.term());
      co_await env_.sleep(2 * settings_.heartbeat());
    }
  }

  template <class Request>
  Task<Answer> ask_by_any_route(Request request, bool* sent) {
    // A command that is given up and sent again costs the leader twice.
    int hold = is_bare_read(request) ? 2 : kLongestHold / 2;
    for (; has_next_hop(); hold = std::min(2 * hold, kLongestHold)) {
      if (sent != nullptr) *sent = true;
      const Time asked = env_.now();
      auto reply = co_await attempt(detour_->send({request}, hold * settings_.election_timeout));
      if (reply) {
        finder_.learn({{.leader = reply->leader, .term = reply->term}});
        co_return std::move(reply->answer);
      }
      answered_.reset();
      if (reply.error().code() == ErrorCode::kUnavailable) {
        finder_.learn({{.waiting = reply.error().what()}});
      }
      // A failure may come at once, and the next hop be the same.
      co_await env_.sleep_until(asked + settings_.heartbeat());
    }
    co_return co_await ask_leader(std::move(request), sent);
  }

  // Tries leader after leader, until one answers.
  template <class Request>
  Task<Answer> ask_leader(Request request, bool* sent = nullptr) {
    Semaphore::Permit slot;
    if (is_crowded() && !is_bare_read(request)) {
      slot = co_await slots_.acquire();
    }
    while (true) {
      co_await finder_.wait_for_leader();
      if (sent != nullptr) *sent = true;
      const uint64_t term = finder_.term();
      Completions<std::optional<Answer>> race;
      race.add(call_leader(finder_.leader(), request));
      race.add([&]() -> Task<std::optional<Answer>> {
        co_await finder_.wait_for_successor(term);
        CW_PROBE("log.call_abandoned");
        co_return std::nullopt;
      });
      std::optional<Answer> answer = (co_await race.next()).result.take();
      if (answer) {
        last_answer_ = env_.now();
        co_return std::move(*answer);
      }
      finder_.forget(term);
    }
  }

  // None if it fails. A message may be lost, so the call is repeated, ever more slowly. In a
  // crowd the leader is more likely busy, and repeats would keep it so.
  template <class Request>
  Task<std::optional<Answer>> call_leader(Address leader, const Request& request) {
    constexpr int kRepeats = 5;
    const Duration longest = settings_.election_timeout * (1 << kRepeats);
    Completions<Answer> calls;
    for (int repeat = is_crowded() ? 2 : 0; repeat < kRepeats; ++repeat) {
      calls.add(env_.rpc().call(leader, request, longest));
      auto done = co_await calls.next_within(settings_.election_timeout * (1 << repeat));
      if (!done) continue;
      if (done->result) co_return done->result.take();
      break;
    }
    answered_.reset();
    co_return std::nullopt;
  }

  // A read serves the callers that came before it was sent.
  Task<> run_reads() {
    while (true) {
      co_await read_wanted_.wait();
      const uint64_t batch = ++reads_begun_;
      const Time sent = env_.now();
      auto answer = co_await until(read_deadline_, ask(raft::Read{seen_}));
      if (!answer) continue;
      accept(std::move(*answer));
      last_read_sent_ = sent;
      reads_done_.advance(batch);
    }
  }

  Env& env_;
  LogSettings settings_;
  raft::LeaderFinder finder_;
  raft::Detour* detour_ = nullptr;
  raft::Landmark* landmark_ = nullptr;
  std::function<bool()> has_seat_ = [] { return false; };
  std::function<raft::Testimony()> testify_ = [] { return raft::Testimony(); };
  Semaphore slots_{kCallsInCrowd};
  Stamp seen_;
  raft::ConfirmedStamps confirmed_;
  std::optional<Time> answered_;
  Time last_answer_;  // From the leader itself, to any call.

  Signal read_wanted_;
  Time read_deadline_;
  uint64_t reads_begun_ = 0;
  Watch<uint64_t> reads_done_;
  std::optional<Time> last_read_sent_;  // Of those that were answered.
  raft::JoinedCalls joined_{env_, [this](raft::Propose call) { return ask(std::move(call)); }};
  TaskGroup tasks_;
};

LogClient::LogClient(Env& env, std::vector<Address> seeds, LogSettings settings)
    : impl_(std::make_unique<Impl>(env, std::move(seeds), settings)) {}

LogClient::~LogClient() = default;

Task<LogReply> LogClient::propose(Bytes command, Time deadline) {
  std::vector<Bytes> commands;
  commands.push_back(std::move(command));
  co_return std::move((co_await impl_->propose(std::move(commands), deadline)).front());
}

Task<LogReply> LogClient::query(Bytes question, Time deadline) {
  return impl_->query(std::move(question), deadline);
}

Task<Stamp> LogClient::read_index(Time deadline) {
  return impl_->read_index(deadline);
}
Task<Stamp> LogClient::read_index_since(Time since, Time deadline) {
  return impl_->read_index_since(since, deadline);
}
Task<> LogClient::wait_for_copy(Epoch epoch) {
  return impl_->wait_for_copy(epoch);
}
Task<> LogClient::verify(Stamp seen, Time deadline) {
  return impl_->verify(seen, deadline);
}
void LogClient::steer_by(raft::Landmark& landmark, std::function<bool()> has_seat,
                         std::function<raft::Testimony()> testify) {
  impl_->steer_by(landmark, std::move(has_seat), std::move(testify));
}
void LogClient::take_detour(raft::Detour& detour) {
  impl_->take_detour(detour);
}
Task<raft::PassedAnswer> LogClient::pass_on(raft::Call call, bool may_detour, Time deadline) {
  return impl_->pass_on(std::move(call), may_detour, deadline);
}
std::vector<Address> LogClient::contacts() const {
  return impl_->finder().contacts();
}
Stamp LogClient::seen() const {
  return impl_->seen();
}
bool LogClient::shares_leader(Stamp stamp) const {
  return impl_->shares_leader(stamp);
}
Task<> LogClient::follow(Stamp stamp) {
  return impl_->follow(stamp);
}
void LogClient::note_progress() {
  impl_->note_progress();
}
const Address& LogClient::leader() const {
  return impl_->finder().leader();
}
const std::vector<Address>& LogClient::members() const {
  return impl_->finder().members();
}
std::string LogClient::trouble() const {
  return impl_->finder().trouble();
}
void LogClient::suggest(const std::vector<Address>& members) {
  impl_->finder().suggest(members);
}
Task<LogSurvey> LogClient::survey() {
  co_return (co_await impl_->survey()).summary();
}
Task<TrustedLog> LogClient::trust_disks(std::vector<Address> gone, Time deadline) {
  return impl_->trust_disks(std::move(gone), deadline);
}

}  // namespace chunkwise
