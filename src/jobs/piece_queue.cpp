#include "jobs/piece_queue.h"

#include <absl/cleanup/cleanup.h>

#include "base/optimisation.h"
#include "base/probe.h"

namespace chunkwise::jobs {
namespace {

// A job keeps about half of a node that younger jobs could fill, and once it has had this much of
// each slot, about one part in this many. It is never due much later than now, or one that has had
// an idle node to itself would then starve.
constexpr Duration kOrdinaryWork = 1s;
constexpr int kYieldFactor = 4;
constexpr Duration kMostYield = 1s;
// A round of next to no work passes scans that have waited for up to this long. The lead shrinks
// to nothing at either size. Records count too, or a cheap scan would pass one a little dearer.
constexpr Duration kLeadOfLookups = 1s;
constexpr Duration kScanTime = 8ms;
constexpr double kScanRecords = 200'000;
// A lookup is a round of up to this part of that size.
constexpr double kLookupSize = 0.25;
constexpr size_t kSlotsPerExtra = 4;
// A job is long if it takes more than this of each slot: a few simple scans.
constexpr Duration kLongTime = 25ms;
// Older long jobs pass a short one until it is this far overdue.
constexpr Duration kPatienceOfShort = 300ms;
// A piece that takes less than this would spend most of its time waiting for a slot.
constexpr Duration kBriefTime = 10ms;
// After that, the short line gets this many times the long one's time. The long one can save up
// enough for each slot to start one round at once.
constexpr int kShortPerLong = 2;
constexpr Duration kMostCredit = 10ms;
constexpr int kOverrunFactor = 4;
constexpr Duration kLeastPatience = 250ms;
constexpr Duration kMostPatience = 1s;
// If such a piece stepped aside, one more worker would only load the same arguments.
constexpr Duration kPatiencePerArgumentByte{50};
constexpr Duration kMostLoadingTime = 4s;
constexpr size_t kAsidePerSlot = 4;

// From 0 for a lookup to 1 for a scan.
double size_of(const PieceQueue::Demand& demand) {
  return std::min(1.0, std::max(demand.records / kScanRecords,
                                to_seconds(demand.total) / to_seconds(kScanTime)));
}

bool is_lookup(const PieceQueue::Demand& demand) {
  return size_of(demand) <= kLookupSize;
}

}  // namespace

PieceQueue::Turn::Turn(PieceQueue& queue, std::string user, Place place, Duration patience,
                       bool is_extra)
    : queue_(queue), user_(std::move(user)), place_(place), is_extra_(is_extra) {
  if (is_extra_) {
    ++queue_.running_extra_;
  } else {
    ++queue_.running_;
    ++queue_.users_[user_].running;
    queue_.users_[user_].not_overtaken.insert(place_);
  }
  timer_.spawn(step_aside(patience));
}

PieceQueue::Turn::~Turn() {
  if (aside_) {
    --queue_.aside_;
    queue_.stepped_back_.wake_all();
  } else {
    free_slot();
  }
}

void PieceQueue::Turn::free_slot() {
  if (is_extra_) {
    --queue_.running_extra_;
  } else {
    --queue_.running_;
    --queue_.users_.at(user_).running;
    queue_.users_.at(user_).not_overtaken.erase(place_);
  }
  queue_.wake_next();
}

Task<> PieceQueue::Turn::step_aside(Duration patience) {
  co_await queue_.env_.sleep(patience);
  while (queue_.aside_ >= kAsidePerSlot * queue_.slots_) {
    co_await queue_.stepped_back_.wait();
  }
  CW_PROBE("jobs.piece_overran");
  aside_ = true;
  ++queue_.aside_;
  free_slot();
}

bool PieceQueue::is_long(const Demand& demand) const {
  return demand.job_size / slots_ > kLongTime && !is_lookup(demand);
}

Time PieceQueue::due(const Demand& demand) const {
  const Duration work = demand.job_work / slots_;
  const Time by_age =
      demand.job_began + work + (kYieldFactor - 1) * std::max(work - kOrdinaryWork, Duration{});
  return std::min(by_age, is_lookup(demand) ? demand.arrival : env_.now() + kMostYield) -
         from_seconds((1 - size_of(demand)) * to_seconds(kLeadOfLookups));
}

auto PieceQueue::User::first(Time now) const -> const Line::value_type& {
  if (short_line.empty() || long_line.empty()) {
    return *(short_line.empty() ? long_line : short_line).begin();
  }
  const Time short_due = short_line.begin()->first.first;
  const bool passes =
      long_line.begin()->first.first < short_due && now - short_due < kPatienceOfShort;
  return *(passes || long_credit >= 0s ? long_line : short_line).begin();
}

void PieceQueue::charge(User& user, const Line& line, Duration time) const {
  user.served += time;
  if (&line == &user.short_line) {
    user.long_credit =
        std::min<Duration>(user.long_credit + time / kShortPerLong, kMostCredit * slots_);
  } else if (!user.short_line.empty()) {
    // What it takes by being older is no debt.
    user.long_credit = std::max(user.long_credit - time, std::min(user.long_credit, -time));
  }
}

Task<std::unique_ptr<PieceQueue::Turn>> PieceQueue::enter(Ticket ticket) {
  if (waiting_ >= capacity_) {
    throw Error(ErrorCode::kOverloaded, "{} pieces are waiting on {}", waiting_, env_.address());
  }
  std::erase_if(users_, [&](const auto& entry) {
    return entry.second.waiting() == 0 && entry.second.running == 0 &&
           entry.second.served <= clock_;
  });
  User& user = users_[ticket.user];
  user.served = std::max(user.served, clock_);
  WaitList called;
  Line& line = is_long(ticket.demand) ? user.long_line : user.short_line;
  const auto place = line.emplace(Place(due(ticket.demand), ++arrivals_),
                                  Waiting{&called, ticket.predicted < kBriefTime})
                         .first;
  if (is_lookup(ticket.demand)) user.lookups.insert(*place);
  ++waiting_;
  const absl::Cleanup leave = [&] {
    user.lookups.erase(place->first);
    line.erase(place);
    --waiting_;
    wake_next();
  };
  while (next() != &called) {
    if (ticket.recalled != nullptr && *ticket.recalled) {
      CW_PROBE("jobs.piece_given_back");
      throw Error(ErrorCode::kOverloaded, "other holders have less to do");
    }
    wake_next();
    co_await called.wait();
  }
  const bool has_slot = next_for_usual_slot() == &called;
  const bool overtakes = !has_slot && next_to_overtake() == &called;
  if (overtakes) user.not_overtaken.erase(*user.not_overtaken.rbegin());
  const bool is_extra = !has_slot && !overtakes;
  if (!is_extra) clock_ = user.served;
  charge(user, line, ticket.predicted);
  co_return std::make_unique<Turn>(
      *this, ticket.user, place->first,
      std::clamp<Duration>(kOverrunFactor * ticket.predicted, kLeastPatience, kMostPatience) +
          std::min<Duration>(ticket.argument_bytes * kPatiencePerArgumentByte, kMostLoadingTime),
      is_extra);
}

void PieceQueue::stir() const {
  for (const auto& [name, user] : users_) {
    for (const Line* line : {&user.short_line, &user.long_line}) {
      for (const auto& [place, waiter] : *line) {
        waiter.called->wake_all();
      }
    }
  }
}

const PieceQueue::User* PieceQueue::background() const {
  const auto found = users_.find(crowding_.background_user());
  return found == users_.end() || found->first.empty() ? nullptr : &found->second;
}

size_t PieceQueue::waiting_beside(const std::string& user) const {
  const User* apart = user == crowding_.background_user() ? nullptr : background();
  return waiting_ - (apart == nullptr ? 0 : apart->waiting());
}

WaitList* PieceQueue::next() const {
  if (WaitList* usual = next_for_usual_slot()) return usual;
  if (WaitList* early = next_to_overtake()) return early;
  if (running_extra_ * kSlotsPerExtra >= slots_) return nullptr;
  const User* poorest = nullptr;
  for (const auto& [name, user] : users_) {
    if (&user == background() || user.lookups.empty()) continue;
    if (poorest == nullptr || user.served < poorest->served) poorest = &user;
  }
  return poorest == nullptr ? nullptr : poorest->lookups.begin()->second.called;
}

WaitList* PieceQueue::next_for_usual_slot() const {
  const User* apart = background();
  const size_t running_apart = apart == nullptr ? 0 : apart->running;
  const User* poorest = nullptr;
  for (const auto& [name, user] : users_) {
    if ((&user == apart ? running_apart : running_ - running_apart) >= slots_) continue;
    if (user.waiting() > 0 && (poorest == nullptr || user.served < poorest->served)) {
      poorest = &user;
    }
  }
  return poorest == nullptr ? nullptr : poorest->first(env_.now()).second.called;
}

// The two then share a core, and no third piece starts until both have ended.
WaitList* PieceQueue::next_to_overtake() const {
  if (running_ >= 2 * slots_) return nullptr;
  for (const auto& [name, user] : users_) {
    if (&user == background() || user.waiting() == 0 || user.not_overtaken.empty()) continue;
    const auto& [place, waiter] = user.first(env_.now());
    if (waiter.is_brief && place.first + kBriefTime < user.not_overtaken.rbegin()->first &&
        CW_OPTIMISE("overtaking")) {
      return waiter.called;
    }
  }
  return nullptr;
}

void PieceQueue::wake_next() const {
  if (WaitList* waiter = next()) waiter->wake_all();
}

}  // namespace chunkwise::jobs
