#include "log/member.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "log/callers.h"
#include "log/compactor.h"
#include "log/landmark.h"
#include "log/log_store.h"
#include "log/opening.h"
#include "log/proposals.h"
#include "log/requests.h"
#include "log/witness_calls.h"

namespace chunkwise {

using raft::Answer;
using raft::FetchSnapshot;
using raft::Term;

class LogMember::Impl {
 public:
  Impl(Env& env, StateMachine& machine, std::vector<Address> seeds, LogSettings settings)
      : env_(env), machine_(machine), seeds_(std::move(seeds)), settings_(settings) {
    tasks_.spawn(start());
  }

  bool is_leader() const { return leading_ && leads(leading_); }
  Address leader() const { return raft_ ? raft_->leader() : Address(); }
  Stamp applied() const { return applied_; }
  Task<> reach(Epoch epoch) { return applied_epoch_.reach(epoch); }

  void refer_to(LogClient& client) {
    referrer_ = &client;
    client.steer_by(landmark_, [this] { return has_seat(); }, [this] { return testify(); });
  }

  void screen_questions(std::function<void(std::string_view)> screen) {
    screen_ = std::move(screen);
  }
  void give_notices(std::function<Bytes()> notice) { notice_ = std::move(notice); }
  void await_copies_while(std::function<bool()> is_due) { is_copy_due_ = std::move(is_due); }
  bool awaits_copies() const { return is_copy_due_(); }
  void note_earlier_seeds() { had_seeds_ = true; }
  void note_data_held(Epoch through) { data_held_ = through; }

  std::vector<Address> voters() const {
    return raft_ ? raft_->log().membership().voters() : std::vector<Address>();
  }

  std::map<Address, Duration> round_trips() const {
    return is_leader() ? raft_->round_trips() : std::map<Address, Duration>();
  }

  raft::Hosts hosts() const { return raft_ ? raft_->hosts() : raft::Hosts(); }

  LogStatus status() const {
    if (!raft_) return {.address = env_.address(), .waiting = disk_trouble_};
    LogStatus status = raft_->status();
    status.applied = applied_;
    if (has_lost_its_vote()) status.waiting.clear();
    if (is_former_voter()) status.seats.clear();
    if (!disk_trouble_.empty()) status.waiting = disk_trouble_;
    return status;
  }

  void rewrite_files() {
    if (!raft_) return;
    raft_->rewrite();
    landmark_.rewrite();
    work_.notify();
  }

  bool compact_through(Epoch epoch) {
    compactor_.require_through(epoch);
    work_.notify();
    if (!raft_ || !raft_->log().last() || stored_snapshot_ >= epoch) return true;
    if (applied_.epoch < epoch) {
      if (!std::exchange(is_fetching_, true)) tasks_.spawn(fetch_snapshot(epoch));
      return false;
    }
    raft_->rewrite();
    return false;
  }

  Task<> remove_unused_files() {
    while (!raft_) {
      co_await changed_.wait();
    }
    // The first write replaces the file that it has found.
    for (; raft_->has_history() && file_size_ == 0; co_await env_.sleep(settings_.heartbeat())) {
      rewrite_files();
    }
    co_await raft::remove_files(env_, /*own_too=*/file_size_ == 0);
  }

  Task<bool> bootstrap(std::vector<Bytes> commands) {
    while (!raft_) {
      co_await changed_.wait();
    }
    if (raft_->has_history() || landmark_.stamp().epoch) co_return false;
    const std::vector<Address> others = referrer_ != nullptr ? referrer_->contacts() : seeds_;
    if (co_await raft::is_known_to_any(env_, others, settings_)) co_return false;
    if (raft_->has_history() || landmark_.stamp().epoch) co_return false;
    raft_->found(std::move(commands));
    work_.notify();
    co_await reach({1});
    co_return true;
  }

  Task<> set_voters(std::vector<Address> voters, std::vector<Address> learners) {
    const Term term = leading_;
    for (require_leader(term); !raft_->steer(voters, learners); require_leader(term)) {
      work_.notify();
      co_await env_.sleep(settings_.heartbeat() / 10);
    }
  }

  Task<> wait_for_copy(Epoch epoch) {
    if (is_leader()) {
      co_await wait_while_lacking([this, epoch] {
        const bool is_alone = raft_->log().membership().seats.size() == 1;
        return is_alone ? awaits_copies() : raft_->all_learners_lack(epoch);
      });
    } else if (referrer_ != nullptr && raft::Tally(referrer_->members().size()).needs_witnesses() &&
               (!raft_ || std::min(applied_.epoch, raft_->synced()) < epoch)) {
      co_await referrer_->wait_for_copy(epoch);
    }
  }

  Task<> hand_over(std::optional<Address> heir) {
    if (!is_leader()) co_return;
    raft_->hand_over(heir ? std::vector{*heir} : voters());
    work_.notify();
    while (is_leader() && raft_->handing_over()) {
      co_await changed_.wait();
    }
  }

 private:
  // No leader tells it so, and the state of its old log then holds nobody up.
  bool has_lost_its_vote() const {
    const std::vector<Address>& voters = landmark_.voters();
    return !voters.empty() && !raft::Tally(voters.size()).needs_witnesses() &&
           std::ranges::count(voters, env_.address()) == 0 &&
           raft_->log().membership().epoch <= landmark_.stamp().epoch;
  }

  bool is_former_voter() const {
    return has_lost_its_vote() && raft_->log().membership().is_voter(env_.address()) &&
           raft_->log().last() < landmark_.stamp().epoch;
  }

  bool has_seat() const {
    return raft_ && raft_->log().membership().find(env_.address()) != nullptr;
  }

  raft::Testimony testify() const {
    if (!raft_) return {};
    raft::Testimony testimony = raft_->testify();
    if (referrer_ != nullptr) testimony.add({.committed = referrer_->seen().epoch});
    testimony.add({.committed = data_held_});
    return testimony;
  }

  // A log that has gone on without this node must not come back from the copy in which it has a
  // seat. Only the leader can say that it has none, and sends a snapshot to put in that one's
  // place.
  Task<> give_up_lost_seat() {
    while (true) {
      co_await env_.sleep(4 * settings_.election_timeout);
      const bool is_left_out = has_seat() && leader().empty() && referrer_ != nullptr &&
                               referrer_->seen().epoch > raft_->log().last();
      if (is_left_out && !std::exchange(is_fetching_, true))
        co_await fetch_snapshot(raft_->log().last().next());
    }
  }

  // It comes as a leader's message, which any node may get at any time.
  Task<> fetch_snapshot(Epoch epoch) {
    const absl::Cleanup done = [this] { is_fetching_ = false; };
    const std::vector<Address> members = referrer_ != nullptr ? referrer_->members() : voters();
    for (const Address& member : members) {
      if (applied_.epoch >= epoch) co_return;
      // One that its log contains would not be installed.
      const FetchSnapshot call{std::max(epoch, raft_->log().last().next())};
      auto message =
          co_await attempt(env_.rpc().call(member, call, 4 * settings_.election_timeout));
      if (!message) continue;
      if (*message) receive(member, std::move(**message));
      co_return;
    }
  }

  FetchSnapshot::Reply snapshot_for(const Address& node, Epoch at_least) {
    require_leader(leading_);
    if (raft_->log().membership().find(node) != nullptr) return std::nullopt;
    CW_PROBE("log.snapshot_for_former_member");
    return compactor_.whole_state(*raft_, applied_.epoch, at_least);
  }

  void receive(const Address& from, raft::Message message) {
    const Result<> received = capture([&] { raft_->receive(from, std::move(message)); });
    if (!received) env_.halt(received.error().what());
    work_.notify();
  }

  Task<> start() {
    auto opened = co_await attempt(raft::open_own_log(env_, settings_, referrer_, disk_trouble_));
    if (!opened) env_.halt(opened.error().what());
    auto [start, is_trusted] = opened.take();
    if (start.has_history && start.state.standing != Standing::kSound) {
      spdlog::info("{} cannot vouch for its commit log, and is recovering", env_.address());
    }
    co_await landmark_.loaded();
    // Its seeds may all have left the cluster.
    if (referrer_ != nullptr) referrer_->suggest(landmark_.voters());
    if (seeds_.empty() && start.state.standing == Standing::kDoubtful) landmark_.end_trust();
    note_protocol_of(start.log);
    raft_.emplace(std::move(start), seeds_, settings_, env_.random().next());
    raft_->set_landmark(landmark_.stamp());
    if (!seeds_.empty()) landmark_.set_seeded(true);
    if (landmark_.seeded() || had_seeds_) raft_->require_informed_witness();
    if (is_trusted && raft_->trust_disk()) landmark_.forget();
    serve();
    tasks_.spawn(raft::call_witnesses(env_, *raft_, settings_, work_));
    tasks_.spawn(run());
    tasks_.spawn(keep_time());
    tasks_.spawn(watch_file());
    tasks_.spawn(give_up_lost_seat());
  }

  // Otherwise a node knows only once it has applied the entries, which takes a leader.
  void note_protocol_of(const raft::EntryLog& log) const {
    for (Epoch epoch = log.last(); epoch > log.base(); --epoch.value) {
      if (log.at(epoch).commands.empty()) continue;
      Bytes command = log.at(epoch).commands.back();
      std::ignore = capture([&] { machine_.vet(command); });
      return;
    }
  }

  void serve() {
    peer_service_.serve<raft::Message>([this](raft::Message message, const Address& from) {
      if (std::holds_alternative<raft::VoteRequest>(message.body))
        callers_.note(from, landmark_.stamp().epoch);
      receive(from, std::move(message));
      return Empty{};
    });
    service_.serve<FetchSnapshot>([this](FetchSnapshot call, const Address& from) {
      return snapshot_for(from, call.at_least);
    });
    service_.serve<raft::Propose>([this](raft::Propose call, const Address& from) {
      return tell(from, propose(std::move(call), from));
    });
    service_.serve<raft::Read>(
        [this](raft::Read call, const Address& from) { return tell(from, read(std::move(call))); });
    service_.serve<raft::Locate>([this](raft::Locate call) { return locate(call); });
    service_.serve<raft::TrustDisk>([this](raft::TrustDisk call) {
      if (!is_former_voter() && raft_->trust_disk(call.best)) {
        landmark_.forget();
        raft_->take_over({call.take_over_in_term});
      }
      work_.notify();
      return status();
    });
    service_.serve<raft::Testify>([this](raft::Testify /*call*/, const Address& from) {
      // A seed may be another name for the node that asks.
      if (from == env_.address()) return raft::Testimony{.witness = from};
      callers_.note(from, landmark_.stamp().epoch);
      return testify();
    });
    service_.serve<raft::Disown>([this](raft::Disown call, const Address& from) {
      stop_if_astray(call.landmark, from);
      return Empty{};
    });
  }

  // Only a member with no seed that knew better can get this far.
  void stop_if_astray(Stamp landmark, const Address& witness) {
    if (!is_leader() || landmark_.trusted() || has_applied(landmark) ||
        !raft::can_bear_witness(voters(), witness, hosts())) {
      return;
    }
    env_.halt(fmt::format(
        "this node was started on an old disk: it leads a commit log that lacks epoch {0}, which "
        "{1} has seen. If its folder was restored on purpose, stop {1} and start this node again. "
        "Otherwise move the folder aside, as it alone has the writes that it has taken since, and "
        "start it on its newer disk or a new folder, with other nodes as seeds",
        landmark.epoch, witness));
  }

  Task<> keep_time() {
    while (!raft_->has_history()) {
      co_await changed_.wait();
    }
    for (Time last = env_.now();; last = env_.now()) {
      co_await env_.sleep(settings_.heartbeat() / 2);
      raft_->note_lateness(env_.now() - last - settings_.heartbeat() / 2);
      raft_->tick(env_.now() - last);
      work_.notify();
    }
  }

  // Appends to a file that was removed or cut short succeed, and could never be read.
  Task<> watch_file() {
    while (true) {
      co_await env_.sleep(20 * settings_.election_timeout);
      if (file_size_ == 0 || co_await raft::has_size(env_, file_size_)) continue;
      CW_PROBE("log.file_mended");
      rewrite_files();
    }
  }

  Task<> run() {
    while (true) {
      if (const Result<> applied = capture([&] { apply_committed(); }); !applied) {
        env_.halt(applied.error().what());
      }
      note_leader();
      // Its disk is then known to be the newest, and has no seeds to grow by.
      if (seeds_.empty() && is_leader()) landmark_.set_seeded(false);
      std::optional<Time> seal_again;
      if (is_leader()) seal_again = proposals_.seal(*raft_, settings_.message_bytes, env_.now());
      for (const raft::Envelope& envelope : raft_->take_messages()) {
        env_.rpc().notify(envelope.to, envelope.message);
      }
      if (auto write = raft_->take_write()) {
        tasks_.spawn(store(std::move(write->first), std::move(write->second)));
      }
      changed_.wake_all();
      if (seal_again) {
        CW_PROBE("log.entry_paced");
        co_await until(*seal_again, work_.wait());
      } else {
        co_await work_.wait();
      }
    }
  }

  Task<> store(raft::Write write, raft::Mark mark) {
    const Epoch snapshot = write.snapshot ? write.snapshot->stamp.epoch : stored_snapshot_;
    const Result<> stored =
        co_await attempt(raft::store(env_, std::move(write), std::move(mark), file_size_));
    if (stored) {
      disk_trouble_.clear();
      stored_snapshot_ = snapshot;
      raft_->write_succeeded();
    } else {
      CW_PROBE("log.write_failed");
      const bool is_new = disk_trouble_.empty();
      disk_trouble_ = fmt::format("{} cannot write its commit log: {}. Free or replace its disk",
                                  env_.address(), stored.error().what());
      if (is_new) spdlog::warn(disk_trouble_);
      co_await env_.sleep(settings_.heartbeat());
      raft_->write_failed();
    }
    work_.notify();
  }

  void apply_committed() {
    const raft::EntryLog& log = raft_->log();
    if (log.snapshot().stamp.epoch > applied_.epoch) {
      applied_ = log.snapshot().stamp;
      machine_.restore(applied_, log.snapshot().state);
    }
    while (applied_.epoch < raft_->committed()) {
      const raft::Entry& entry = log.at(applied_.epoch.next());
      applied_ = entry.stamp;
      std::vector<Bytes> replies = machine_.apply(entry.stamp, entry.commands);
      CW_CHECK(replies.size() == entry.commands.size());
      proposals_.answer(entry.stamp, std::move(replies));
    }
    // A longer log of another history must not pass for an extension of the landmark's.
    if (applied_.epoch > applied_epoch_.get() && has_applied(landmark_.stamp())) {
      landmark_.note(applied_, applied_voters());
    }
    raft_->set_landmark(landmark_.stamp());
    applied_epoch_.advance(applied_.epoch);
    compactor_.follow(*raft_, applied_.epoch);
  }

  std::vector<Address> applied_voters() const {
    return raft_->log().membership_at(applied_.epoch).voters();
  }

  void note_leader() {
    const Term term = raft_->state().term;
    const Term leading = raft_->established() ? term : Term{};
    if (leading != leading_) {
      proposals_.fail_all(not_leader());
      if (leading) spdlog::info("{} leads the commit log in term {}", env_.address(), term);
    }
    leading_ = leading;
    if (!raft_->leader().empty()) led_term_.advance(term);
  }

  bool leads(Term term) const { return raft_->leads() && raft_->state().term == term; }

  Error not_leader() const {
    return {ErrorCode::kStale, "{} does not lead the commit log", env_.address()};
  }

  void require_leader(Term term) const {
    if (!term || !leads(term)) throw not_leader();
  }

  // Clients hear of a new leader a moment before it has committed its first entry.
  Task<Term> established_term() {
    while (!is_leader()) {
      if (!raft_->leads()) throw not_leader();
      co_await changed_.wait();
    }
    co_return leading_;
  }

  // Afterwards the state machine holds all that was committed before the call.
  Task<> confirm_leadership(Term term) {
    require_leader(term);
    const uint64_t round = raft_->request_round();
    work_.notify();
    for (; raft_->confirmed_round() < round; require_leader(term)) {
      co_await changed_.wait();
    }
  }

  bool has_applied(Stamp stamp) const {
    return stamp.epoch <= applied_.epoch && raft_->log().contains(stamp);
  }

  bool has_applied_after(Term term) const {
    const raft::EntryLog& log = raft_->log();
    return log.position().term > term &&
           (applied_.epoch == log.last() || applied_.epoch >= log.reign_start(log.last()));
  }

  // A lone voter that promotes a silent learner stops leading, with the epoch still on one disk.
  // Then only an entry of a later term shows that another has it.
  Task<> wait_while_lacking(std::function<bool()> lacks) {
    if (!is_leader()) co_return;
    const Term term = leading_;
    while (is_leader() ? lacks() : !has_applied_after(term)) {
      co_await changed_.wait();
    }
  }

  // A lone voter's learner may have to go on from its copy of the log. So its node must not hear of
  // an epoch that the copy lacks, or its replicas and its landmark would be of another history.
  Task<Answer> tell(Address node, Task<Answer> answering) {
    Answer answer = co_await answering;
    const auto lacks = [&] { return raft_->learner_lacks(node, answer.reply.stamp.epoch); };
    if (!answer.missing && is_leader() && lacks()) co_await wait_while_lacking(lacks);
    co_return answer;
  }

  Task<Answer> propose(raft::Propose call, Address from) {
    const Term term = co_await established_term();
    if (!has_applied(call.seen)) {
      // It may only be a leader that has been replaced.
      co_await confirm_leadership(term);
      if (!has_applied(call.seen)) co_return Answer{.reply = {applied_}, .missing = call.seen};
    }
    require_leader(term);
    const Result<> read = capture([&] {
      for (Bytes& command : call.commands) {
        machine_.vet(command);
      }
    });
    if (!read) {
      const Bytes reason =
          fmt::format("{} leads the log, and {}", env_.address(), read.error().what());
      co_return Answer{.reply = {applied_, reason}, .refusal = ErrorCode::kInvalidInput};
    }
    work_.notify();
    std::vector<Future<LogReply>> replies;
    for (Bytes& command : call.commands) {
      replies.push_back(proposals_.add(std::move(command), from, env_.now()));
    }
    Answer answer;
    for (size_t index = 0; index < replies.size(); ++index) {
      if (index > 0) answer.earlier.push_back(std::move(answer.reply));
      answer.reply = co_await replies[index].take();
      if (notice_) answer.reply.notice = notice_();
    }
    // The reply may be from before the last change of voters.
    if (raft_->log().membership().epoch <= answer.reply.stamp.epoch) answer.members = voters();
    co_return answer;
  }

  Task<Answer> read(raft::Read call) {
    co_await confirm_leadership(co_await established_term());
    Answer answer{{applied_}, applied_voters()};
    if (!has_applied(call.seen)) {
      answer.missing = call.seen;
      answer.hosts = hosts();
    } else if (call.copied) {
      co_await wait_for_copy(call.copied);
    } else if (call.question) {
      try {
        if (screen_) screen_(*call.question);
        answer.reply.bytes = machine_.query(*call.question);
      } catch (const Error& error) {
        answer.refusal = error.code();
        answer.reply.bytes = error.what();
      }
    }
    co_return answer;
  }

  Task<raft::Locate::Reply> locate(raft::Locate call) {
    if (call.wait > 0 && raft_->log().membership().is_voter(env_.address())) {
      const Term wanted = std::max(Term{call.after}.next(), raft_->state().term);
      co_await within(
          std::min(Duration(call.wait), settings_.election_timeout),
          led_term_.reach(leader().empty() ? std::max(wanted, led_term_.get().next()) : wanted));
    }
    raft::Locate::Reply reply{status(), referrer_ != nullptr ? referrer_->members() : voters()};
    if (call.wait == 0 && leader().empty()) {
      std::ranges::copy(landmark_.voters(), std::back_inserter(reply.referrals));
      std::ranges::copy(callers_.since(landmark_.stamp().epoch),
                        std::back_inserter(reply.referrals));
    }
    co_return reply;
  }

  Env& env_;
  StateMachine& machine_;
  std::vector<Address> seeds_;
  LogSettings settings_;
  LogClient* referrer_ = nullptr;

  raft::Landmark landmark_{env_};
  raft::Callers callers_;
  Epoch data_held_;
  bool had_seeds_ = false;
  std::function<void(std::string_view)> screen_;
  std::function<Bytes()> notice_;
  std::function<bool()> is_copy_due_ = [] { return false; };
  std::optional<raft::Raft> raft_;  // None until the disk has been read.
  raft::Proposals proposals_;
  Stamp applied_;
  Epoch stored_snapshot_;
  bool is_fetching_ = false;
  Term leading_;  // The term in which it is the established leader, if any.
  uint64_t file_size_ = 0;
  std::string disk_trouble_;

  Signal work_;
  raft::Compactor compactor_{env_, machine_, settings_, work_};
  WaitList changed_;
  Watch<Epoch> applied_epoch_;
  Watch<Term> led_term_;  // The last term whose leader it has known.
  Service service_{env_.rpc()};
  // A backlog of clients must not look like a dead leader.
  Service peer_service_{env_.rpc(), Priority::kUrgent};
  TaskGroup tasks_{Priority::kUrgent};
};

LogMember::LogMember(Env& env, StateMachine& machine, std::vector<Address> seeds,
                     LogSettings settings)
    : impl_(std::make_unique<Impl>(env, machine, std::move(seeds), settings)) {}

LogMember::~LogMember() = default;

Task<bool> LogMember::bootstrap(std::vector<Bytes> commands) {
  return impl_->bootstrap(std::move(commands));
}

void LogMember::refer_to(LogClient& client) {
  impl_->refer_to(client);
}
void LogMember::screen_questions(std::function<void(std::string_view)> screen) {
  impl_->screen_questions(std::move(screen));
}
void LogMember::give_notices(std::function<Bytes()> notice) {
  impl_->give_notices(std::move(notice));
}
void LogMember::note_earlier_seeds() {
  impl_->note_earlier_seeds();
}
void LogMember::note_data_held(Epoch through) {
  impl_->note_data_held(through);
}
bool LogMember::is_leader() const {
  return impl_->is_leader();
}
Stamp LogMember::applied() const {
  return impl_->applied();
}
Task<> LogMember::reach(Epoch epoch) {
  return impl_->reach(epoch);
}
Task<> LogMember::wait_for_copy(Epoch epoch) {
  return impl_->wait_for_copy(epoch);
}
void LogMember::await_copies_while(std::function<bool()> is_due) {
  impl_->await_copies_while(std::move(is_due));
}
bool LogMember::awaits_copies() const {
  return impl_->awaits_copies();
}
std::vector<Address> LogMember::voters() const {
  return impl_->voters();
}
std::map<Address, Duration> LogMember::round_trips() const {
  return impl_->round_trips();
}
raft::Hosts LogMember::hosts() const {
  return impl_->hosts();
}
LogStatus LogMember::status() const {
  return impl_->status();
}
bool LogMember::compact_through(Epoch epoch) {
  return impl_->compact_through(epoch);
}

Task<> LogMember::remove_unused_files() {
  return impl_->remove_unused_files();
}

void LogMember::rewrite_files() {
  impl_->rewrite_files();
}
Task<> LogMember::hand_over(std::optional<Address> heir) {
  return impl_->hand_over(std::move(heir));
}

Task<> LogMember::set_voters(std::vector<Address> voters, Time deadline,
                             std::vector<Address> learners) {
  CW_CHECK(!voters.empty() && std::set(voters.begin(), voters.end()).size() == voters.size());
  if (!co_await until(deadline, impl_->set_voters(std::move(voters), std::move(learners)))) {
    throw Error(ErrorCode::kTimeout, "the commit log's new members have not caught up yet");
  }
}

}  // namespace chunkwise
