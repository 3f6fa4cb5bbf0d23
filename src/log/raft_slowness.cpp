// Replacing a leader that is slow. From where it stands its followers look just as slow, so it
// tells them, they time their round trips to each other, and it resigns if most are far quicker.
// None of this decides what is committed.
#include <algorithm>

#include "base/probe.h"
#include "log/raft.h"

namespace chunkwise::raft {

namespace {

constexpr double kSlowerThanHeir = 5;
// In election timeouts: how long a leader may be just too slow, and how long followers go on
// probing after it last said so.
constexpr int kPatience = 4;
constexpr int kProbingFor = 2;
// The slower it is the sooner it goes, but never for a mere moment.
constexpr double kMostHaste = 4;
constexpr uint8_t kMostDoublings = 8;
constexpr int kPromptToHalve = 20;  // Election timeouts.

}  // namespace

// If most members are slow, it is the load, which would follow the leadership.
void Raft::resign_if_slow(Duration elapsed) {
  Leadership& own = *leadership_;
  gauge_.rounds().end(confirmed_round(), now_);
  const double slowness = gauge_.slowness(now_);
  complaint_.is_slow = slowness > 1;
  own.prompt_for = complaint_.is_slow ? Duration() : own.prompt_for + elapsed;
  if (complaint_.doublings > 0 && own.prompt_for > kPromptToHalve * settings_.election_timeout) {
    --complaint_.doublings;
    own.prompt_for = {};
  }

  const std::vector<Address> heirs = quicker_than(slowness / kSlowerThanHeir);
  if (!complaint_.is_slow || 2 * heirs.size() <= log_.membership().voters().size()) {
    own.slow_for = std::max(own.slow_for - elapsed, Duration());
    return;
  }
  own.slow_for += from_seconds(to_seconds(elapsed) * std::min(slowness, kMostHaste));
  if (own.slow_for <= kPatience * settings_.election_timeout * (1 << complaint_.doublings)) return;

  CW_PROBE("log.slow_leader_handed_over");
  // It does not wait for its entries to commit, as that is what takes long. Those that it has sent
  // are ahead of this message; if the heir lacks some all the same, an election follows.
  send(
      std::ranges::max(heirs, {}, [&](const Address& at) { return own.followers.at(at).synced(); }),
      TakeOver{});
  step_down();
  reset_election_timer(2 * settings_.election_timeout);
}

std::vector<Address> Raft::quicker_than(double slowness) const {
  std::vector<Address> quicker;
  for (const auto& [address, progress] : leadership_->followers) {
    if (progress.slowness().value_or(slowness) < slowness && log_.membership().is_voter(address) &&
        is_fit(address)) {
      quicker.push_back(address);
    }
  }
  return quicker;
}

std::map<Address, Duration> Raft::round_trips() const {
  std::map<Address, Duration> times;
  for (const auto& [address, progress] : leadership_->followers) {
    times[address] = progress.round_trip(now_);
  }
  return times;
}

// In case it is leading that makes a node slow, each successor has twice the patience.
void Raft::inherit_complaint() {
  if (std::exchange(complaint_.is_slow, false) && complaint_.doublings < kMostDoublings) {
    ++complaint_.doublings;
  }
  probing_.reset();
  gauge_.rounds() = {};
}

void Raft::hear_complaint(Complaint complaint) {
  complaint_ = complaint;
  if (!complaint.is_slow || !log_.membership().is_voter(self())) return;
  const bool begins = !probing_;
  if (begins) {
    probing_ = Probing{};
    gauge_.rounds() = {};
  }
  probing_->until = now_ + kProbingFor * settings_.election_timeout;
  if (begins) probe();
}

void Raft::probe() {
  if (probing_ && now_ > probing_->until) probing_.reset();
  if (!probing_ || now_ < probing_->next) return;
  probing_->next = now_ + 2 * settings_.heartbeat();
  gauge_.rounds().begin(probing_->answered[self()] = ++probes_, now_);
  for (const Address& voter : log_.membership().voters()) {
    if (voter != self() && voter != leader_) send(voter, Probe{probes_});
  }
}

void Raft::on(const Address& from, Term /*term*/, const Probe& probe) {
  if (!probe.is_echo) return send(from, Probe{probe.round, /*is_echo=*/true});
  if (!probing_ || probe.round > probes_) return;
  probing_->answered[from] = probe.round;
  const auto has_answered = [&](const auto& voter) { return voter.second >= probe.round; };
  if (2 * std::ranges::count_if(probing_->answered, has_answered) >
      std::ssize(log_.membership().voters())) {
    gauge_.rounds().end(probe.round, now_);
  }
}

}  // namespace chunkwise::raft
