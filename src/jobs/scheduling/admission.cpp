#include "jobs/scheduling/admission.h"

#include <ranges>

#include "base/probe.h"
#include "jobs/scheduling/share_group.h"

namespace chunkwise::jobs {
namespace {

constexpr int64_t kHeldPerFree = 3;
constexpr Duration kCheckInterval = 20ms;
// What a job is taken to need until its driver has been measured.
constexpr uint64_t kStartingBytes = 24 << 20;
constexpr Duration kStartingTime = 100ms;
// While memory is tight, this many jobs at a time get a trial of this length.
constexpr size_t kTrialsWhenTight = 2;
constexpr Duration kTrialTime = 500ms;
// A job whose work is on other nodes shows only by its time that it is heavy.
constexpr Duration kHeavyTime = 2s;
// A user's oldest jobs keep their places: half of them, and at least this many.
constexpr size_t kLeastKept = 8;
constexpr size_t kKeptWhenTight = 3;
// Jobs that were put off leave this part of the places to new ones.
constexpr size_t kPlacesPerSpare = 4;

}  // namespace

Admission::Entry::Entry(Admission& admission, std::string user, std::function<bool()> is_heavy)
    : admission_(admission),
      user_(std::move(user)),
      is_heavy_(std::move(is_heavy)),
      position_(admission.entries_.insert(admission.entries_.end(), this)) {}

Admission::Entry::~Entry() {
  move_to(State::kOutside);
  admission_.entries_.erase(position_);
  admission_.admit();
}

void Admission::Entry::move_to(State state) {
  User& user = admission_.users_[user_];
  const auto count = [&](int step) {
    if (state_ == State::kWaiting) {
      user.waiting += step;
      admission_.free_queue_ -= step;
    } else if (state_ != State::kOutside) {
      user.running += step;
      admission_.free_places_ -= step;
    }
  };
  count(-1);
  state_ = state;
  count(1);
  if (user.running == 0 && user.waiting == 0) admission_.users_.erase(user_);
  moved_.wake_all();
}

Task<> Admission::Entry::enter(bool was_accepted) {
  const User before = admission_.users_[user_];
  const bool is_full =
      std::cmp_greater_equal(before.waiting, kHeldPerFree * admission_.free_queue_);
  move_to(State::kWaiting);
  admission_.admit();
  if (state_ != State::kWaiting) co_return;
  if (is_full && !was_put_off_ && !was_accepted) {
    CW_PROBE("jobs.turned_away");
    throw Error(ErrorCode::kLimitExceeded,
                "{} already has {} jobs running and {} waiting on this node; submit this one later",
                user_, before.running, before.waiting);
  }
  if (admission_.tasks_.empty()) admission_.tasks_.spawn(admission_.keep_admitting());
  while (state_ == State::kWaiting) {
    co_await moved_.wait();
  }
}

Task<> Admission::Entry::displaced() {
  while (state_ != State::kDisplaced) {
    co_await moved_.wait();
  }
}

void Admission::Entry::put_off(uint64_t memory_bytes) {
  was_put_off_ = true;
  memory_bytes_ = memory_bytes;
  move_to(State::kOutside);
  admission_.admit();
}

void Admission::Entry::displace() {
  CW_PROBE("jobs.displaced");
  state_ = State::kDisplaced;
  moved_.wake_all();
}

std::optional<Forecast> Admission::Entry::forecast() const {
  const auto group_of = [&](const Entry* entry) {
    const auto user = admission_.users_.find(entry->user_);
    return share_group(
        user == admission_.users_.end() ? 0 : user->second.running + user->second.waiting);
  };
  Departures::Queue queue{began_};
  std::vector<Time>* side = &queue.ahead;
  for (const Entry* entry : admission_.entries_) {
    if (entry == this) side = &queue.behind;
    if (group_of(entry) == group_of(this)) side->push_back(entry->began_);
  }
  return admission_.departures_.forecast(std::move(queue));
}

Admission::Entry* Admission::next() const {
  const MemoryBudget& memory = env_.memory();
  const Time now = env_.now();
  uint64_t promised = 0;
  uint64_t starting = 0;
  size_t on_trial = 0;
  for (const Entry* entry : entries_) {
    if (entry->state_ != Entry::State::kRunning) continue;
    promised += entry->memory_bytes_;
    starting += now - entry->started_ < kStartingTime ? kStartingBytes : 0;
    on_trial += now - entry->started_ < kTrialTime && !entry->was_put_off_ ? 1 : 0;
  }
  const uint64_t used = memory.used() + starting;
  const auto may_start = [&](const Entry& entry, size_t running) {
    if (&entry == entries_.front()) return running < kHeldPerFree * free_places_;
    if (!entry.was_put_off_) {
      return running < kHeldPerFree * free_places_ &&
             (used + kStartingBytes <= memory.tight_bytes() || on_trial < kTrialsWhenTight);
    }
    // It leaves room for new jobs, which would otherwise displace it again.
    const uint64_t needed =
        std::max(used, promised) + std::max(entry.memory_bytes_, kStartingBytes);
    return running < free_places_ && free_places_ > places_ / kPlacesPerSpare &&
           needed <= (running < kKeptWhenTight ? memory.tight_bytes() : memory.limit() / 2);
  };
  Entry* chosen = nullptr;
  size_t least_running = SIZE_MAX;
  for (Entry* entry : entries_) {
    if (entry->state_ != Entry::State::kWaiting) continue;
    const size_t running = users_.at(entry->user_).running;
    if (running < least_running && may_start(*entry, running)) {
      std::tie(chosen, least_running) = std::pair(entry, running);
    }
  }
  return chosen;
}

void Admission::admit() {
  while (Entry* entry = next()) {
    entry->started_ = env_.now();
    entry->move_to(Entry::State::kRunning);
  }
}

void Admission::displace_for_newcomers() {
  const bool has_room = env_.memory().used() + kStartingBytes <= env_.memory().tight_bytes();
  for (const auto& [name, user] : users_) {
    const bool has_place = user.running < kHeldPerFree * free_places_;
    if (has_place && has_room) continue;
    const size_t kept = has_room ? std::max(kLeastKept, user.running / 2) : kKeptWhenTight;
    auto own = entries_ | std::views::filter([&](Entry* entry) { return entry->user_ == name; });
    int64_t wanted = 0;
    for (const Entry* entry : own) {
      wanted += entry->state_ == Entry::State::kWaiting && !entry->was_put_off_ ? 1 : 0;
      wanted -= entry->state_ == Entry::State::kDisplaced ? 1 : 0;
    }
    size_t rank = user.running;
    for (Entry* entry : own | std::views::reverse) {
      if (wanted <= 0) break;
      if (entry->state_ != Entry::State::kRunning) continue;
      if (rank-- <= kept) break;
      if (!entry->is_heavy_() && env_.now() - entry->started_ < kHeavyTime) continue;
      entry->displace();
      --wanted;
    }
  }
}

// The older half keep their places, and any job has its trial.
void Admission::displace_across_users() {
  int64_t wanted = -static_cast<int64_t>(free_places_);
  for (const Entry* entry : entries_) {
    const bool is_new = entry->state_ == Entry::State::kWaiting && !entry->was_put_off_;
    wanted += is_new && users_.at(entry->user_).running < kHeldPerFree ? 1 : 0;
    wanted -= entry->state_ == Entry::State::kDisplaced ? 1 : 0;
  }
  size_t rank = places_ - free_places_;
  for (Entry* entry : entries_ | std::views::reverse) {
    if (entry->state_ != Entry::State::kRunning) continue;
    if (wanted <= 0 || rank-- <= std::max(kLeastKept, places_ / 2)) break;
    if (!entry->is_heavy_() && env_.now() - entry->started_ < kTrialTime) continue;
    entry->displace();
    --wanted;
  }
}

Task<> Admission::keep_admitting() {
  const auto waits = [](const auto& user) { return user.second.waiting > 0; };
  while (std::ranges::any_of(users_, waits)) {
    co_await env_.sleep(kCheckInterval);
    admit();
    displace_for_newcomers();
    displace_across_users();
  }
}

}  // namespace chunkwise::jobs
