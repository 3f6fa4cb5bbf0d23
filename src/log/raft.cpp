#include "log/raft.h"

#include <algorithm>

#include "base/probe.h"
#include "log/last_resort.h"

namespace chunkwise::raft {

namespace {

constexpr size_t kMaxHeldMessages = 256;

// A trial must not disturb anybody.
bool spreads_term(const Body& body) {
  const auto* request = std::get_if<VoteRequest>(&body);
  return request == nullptr || !request->trial;
}

}  // namespace

Raft::Raft(Start start, std::vector<Address> seeds, LogSettings settings, uint64_t random_seed)
    : settings_(std::move(settings)),
      seeds_(std::move(seeds)),
      random_(random_seed),
      state_(std::move(start.state)),
      standing_(state_.standing),
      log_(std::move(start.log)),
      committed_(log_.snapshot().stamp.epoch),
      has_history_(start.has_history),
      serial_{start.run, 0},
      written_(log_.last()),
      // What was read may never have been synced, so it is written again before it is relied on.
      state_changed_(has_history_),
      promise_made_(has_history_),
      candidacy_{random_.nonzero()} {
  hosts_.learn(self(), settings_.machine);
  if (log_.membership().voters().size() != 1) {
    reset_election_timer(settings_.election_timeout);
  } else if (standing_ != Standing::kSound) {
    // If it is not really alone, those that are running call on it by then.
    reset_election_timer(2 * settings_.election_timeout);
  }
}

void Raft::found(std::vector<Bytes> commands) {
  CW_CHECK(!has_history_);
  enter_term({1});
  state_.standing = Standing::kSound;
  state_.vote = self();
  become_leader({.membership = Membership{.seats = {{self(), state_.incarnation, Role::kVoter}}},
                 .commands = std::move(commands)});
}

bool Raft::trust_disk(Position best) {
  if (has_live_leader()) return false;
  landmark_ = {};
  testimony_ = {};
  if (state_.standing == Standing::kSound) return true;
  CW_PROBE("log.disk_trusted");
  state_.standing = Standing::kTrusted;
  state_.floor = best;
  promise();
  return true;
}

void Raft::take_over(Term term) {
  if (term <= state_.term || log_.membership().find(self()) == nullptr) return;
  CW_PROBE("log.learner_took_over");
  enter_term(term);
  state_.vote = self();
  std::vector<Seat> seats = log_.membership().seats;
  for (Seat& seat : seats) {
    seat.role = seat.address == self() ? Role::kVoter : Role::kLearner;
  }
  become_leader({.membership = Membership{.seats = std::move(seats)}});
}

void Raft::tick(Duration elapsed) {
  // A member that was not running has not been listening, and must not blame the others.
  elapsed = std::min(elapsed, 2 * settings_.heartbeat());
  now_ += elapsed;
  probe();
  if (leads()) {
    tick_leader(elapsed);
  } else if (holds_messages()) {
    election_deadline_ += elapsed;
  } else if (now_ < election_deadline_) {
    if (ballot_ && now_ >= canvass_again_) canvass();
    count_ballot();
  } else {
    leader_.clear();
    if (may_stand()) open_ballot(true);
  }
}

void Raft::receive(const Address& from, Message message) {
  hosts_.learn(from, message.machine);
  if (message.term > state_.term && spreads_term(message.body)) enter_term(message.term);
  std::visit([&](auto& body) { on(from, message.term, std::move(body)); }, message.body);
}

void Raft::enter_term(Term term) {
  if (leads()) step_down();
  state_.term = term;
  state_.vote.clear();
  voted_for_ = {};
  candidacy_ = {random_.nonzero()};
  leader_.clear();
  following_ = {};
  ballot_.reset();
  promise();
}

void Raft::promise() {
  has_history_ = state_changed_ = promise_made_ = true;
}

bool Raft::holds_messages() const {
  return promise_made_ || (writing_ && writing_->holds_messages);
}

void Raft::compact(Epoch applied, Bytes state) {
  CW_CHECK(applied <= committed_);
  log_.compact(applied, std::move(state));
  rewrite_ = state_changed_ = true;
}

std::optional<std::pair<Write, Mark>> Raft::take_write() {
  if (writing_ || (!state_changed_ && written_ == log_.last())) return std::nullopt;
  ++serial_.count;
  gauge_.begin_write(now_);
  Write write{serial_, state_};
  if (rewrite_) {
    write.snapshot = log_.snapshot();
    written_ = write.snapshot->stamp.epoch;
  }
  write.entries = log_.copy_from(written_.next());
  written_ = log_.last();
  writing_ = {written_, state_.standing, promise_made_};
  rewrite_ = state_changed_ = promise_made_ = false;
  return std::pair(std::move(write), Mark{serial_, state_, log_.position(), serial_.run});
}

void Raft::write_succeeded() {
  CW_CHECK(writing_.has_value());
  synced_ = writing_->through;
  gauge_.end_write(now_);
  const bool risen = std::exchange(standing_, writing_->standing) != writing_->standing;
  writing_.reset();
  if (leads()) commit_what_is_synced();
  finish_recovery();
  if (!leads() && (risen || std::min(synced_, following_.matched) > following_.reported)) report();
}

// After a failed sync nothing in the file's tail can be relied on, so the next write replaces it.
void Raft::write_failed() {
  CW_CHECK(writing_.has_value());
  promise_made_ = holds_messages();
  rewrite_ = state_changed_ = true;
  writing_.reset();
}

void Raft::rewrite() {
  if (has_history_) rewrite_ = state_changed_ = true;
}

void Raft::send(const Address& to, Body body) {
  if (holds_messages() && outbox_.size() >= kMaxHeldMessages) outbox_.erase(outbox_.begin());
  outbox_.push_back({to, {state_.term, std::move(body), settings_.machine}});
}

std::vector<Envelope> Raft::take_messages() {
  const bool holding = holds_messages();
  if (leads() && !holding) replicate();
  std::vector<Envelope> messages;
  for (Envelope& envelope : std::exchange(outbox_, {})) {
    // A request promises nothing. Were it to wait for a slow disk, rivals would stand meanwhile.
    if (holding && !std::holds_alternative<VoteRequest>(envelope.message.body)) {
      outbox_.push_back(std::move(envelope));
    } else {
      messages.push_back(std::move(envelope));
    }
  }
  return messages;
}

void Raft::advance_commit(Epoch epoch) {
  if (epoch <= committed_) return;
  committed_ = epoch;
  finish_recovery();
}

void Raft::finish_recovery() {
  if (state_.standing == Standing::kSound) return;
  const Epoch held = std::min(committed_, synced_);
  if (held < log_.snapshot().stamp.epoch) return;
  const Seat* seat = log_.membership_at(held).find(self());
  if (seat == nullptr || seat->incarnation != state_.incarnation) return;
  CW_PROBE("log.recovered");
  state_.standing = Standing::kSound;
  state_.floor = {};
  testimony_ = {};
  state_changed_ = true;
}

std::string Raft::waiting() const {
  if (!leader_.empty()) return "";
  if (!log_.last() && standing_ == Standing::kTrusted) return std::string(kNoLogLeft);
  if (is_behind_mark()) {
    return fmt::format("{} has lost entries: its disk ends at epoch {}, and it once held {}. {}",
                       self(), log_.last(), state_.floor.epoch, way_out());
  }
  if (removed_at_ > log_.membership().epoch) return "";
  if (const std::vector<Address> voters = log_.membership().voters();
      voters.size() == 1 && voters[0] != self() && log_.membership().find(self()) != nullptr) {
    return fmt::format(
        "{} is the only voter, and does not lead. Start it, or restore the network. {}", voters[0],
        learner_can_take_over(self()));
  }
  if (!log_.membership().is_voter(self())) return "";
  if (std::string reason = doubts(); !reason.empty()) return reason;
  return last_ballot_.empty() ? "an election is under way" : last_ballot_;
}

LogStatus Raft::status() const {
  LogStatus status{self(), leader_, state_.term.value, standing_, {}, {}, waiting()};
  if (removed_at_ > log_.membership().epoch) return status;
  for (const Seat& seat : log_.membership().seats) {
    LogSeatStatus& shown = status.seats.emplace_back(seat.address, seat.votes());
    if (seat.address == self()) {
      shown = {self(), seat.votes(), true, standing_, synced_};
    } else if (leads()) {
      const Progress& progress = leadership_->followers.at(seat.address);
      shown = {seat.address, seat.votes(), in_touch(seat.address), progress.standing(),
               progress.synced()};
    }
  }
  return status;
}

}  // namespace chunkwise::raft
