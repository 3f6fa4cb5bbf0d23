#include "jobs/scheduling/piece_queue.h"

#include <absl/cleanup/cleanup.h>

#include <numeric>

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
// A lane would wait at hundreds of holders in turn, and takes little from each.
constexpr Duration kLeadOfLanes = 10s;
// A lookup is a round of up to this part of that size.
constexpr double kLookupSize = 0.25;
constexpr size_t kSlotsPerExtra = 4;
// A job is long if it takes more than this of each slot: a few simple scans.
constexpr Duration kLongTime = 25ms;
// Older long jobs pass a short one until it is this far overdue, or this much for each job. With a
// fixed number of clients, what short jobs do not wait is added to the wait of the long ones, which
// set the p99 (journal/order-across-users.md).
constexpr Duration kPatienceOfShort = 1500ms;
constexpr Duration kPatiencePerJob = 50ms;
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

PieceQueue::Turn::Turn(PieceQueue& queue, std::string user, Place place, Duration predicted,
                       Duration patience, bool is_extra)
    : queue_(queue),
      user_(std::move(user)),
      place_(place),
      expected_end_(queue.env_.now() + predicted),
      is_extra_(is_extra) {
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
  // It was charged what it should have taken.
  if (!is_extra_) queue_.settle(user_, queue_.env_.now() - expected_end_);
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

double PieceQueue::most_records_of_lookup(double seconds_per_record) {
  return kLookupSize / size_of({.records = 1, .total = from_seconds(seconds_per_record)});
}

bool PieceQueue::is_long(const Demand& demand) const {
  return demand.job_size / slots_ > kLongTime && !is_lookup(demand) && !demand.is_relayed;
}

Time PieceQueue::due(const Demand& demand) const {
  if (demand.is_relayed) return demand.job_began - kLeadOfLanes;
  const Duration work = demand.job_work / slots_;
  const Time by_age =
      demand.job_began + work + (kYieldFactor - 1) * std::max(work - kOrdinaryWork, Duration{});
  return std::min(by_age, is_lookup(demand) ? demand.arrival : env_.now() + kMostYield) -
         from_seconds((1 - size_of(demand)) * to_seconds(kLeadOfLookups));
}

void PieceQueue::charge(size_t group, bool is_long, Duration time) {
  const Front front = fronts()[group];
  Group& charged = groups_[group];
  charged.served += time / front.users;
  Duration& credit = charged.long_credit;
  if (!is_long) {
    credit = std::min<Duration>(credit + time / kShortPerLong, kMostCredit * slots_);
  } else if (front.of_short != nullptr) {
    // What it takes by being older is no debt.
    credit = std::max(credit - time, std::min(credit, -time));
  }
}

void PieceQueue::settle(const std::string& user, Duration overrun) {
  const size_t group = group_of(user, users_.at(user));
  groups_[group].served += overrun / static_cast<int64_t>(fronts()[group].users);
}

Task<std::unique_ptr<PieceQueue::Turn>> PieceQueue::enter(Ticket ticket) {
  if (waiting_ >= capacity_) {
    throw Error(ErrorCode::kOverloaded, "{} pieces are waiting on {}", waiting_, env_.address());
  }
  std::erase_if(users_, [&](const auto& entry) {
    return entry.second.waiting() == 0 && entry.second.running == 0;
  });
  User& user = users_[ticket.user];
  user.jobs = ticket.jobs;
  Duration& served = groups_[group_of(ticket.user, user)].served;
  served = std::max(served, clock_);
  WaitList called;
  Line& line = is_long(ticket.demand) ? user.long_line : user.short_line;
  const auto place =
      line.emplace(Place(due(ticket.demand), ++arrivals_),
                   Waiting{&called, ticket.predicted < kBriefTime || ticket.demand.is_relayed})
          .first;
  if (is_lookup(ticket.demand)) user.lookups.insert(*place);
  ++waiting_;
  const absl::Cleanup leave = [&] {
    user.lookups.erase(place->first);
    line.erase(place);
    --waiting_;
    wake_next();
  };
  Choice choice;
  while ((choice = next()).called != &called) {
    if (ticket.recalled != nullptr && *ticket.recalled) {
      CW_PROBE("jobs.piece_given_back");
      throw Error(ErrorCode::kOverloaded, "other holders have less to do");
    }
    if (choice.called != nullptr) choice.called->wake_all();
    co_await called.wait();
  }
  if (User* overtaken = choice.overtaken) {
    overtaken->not_overtaken.erase(*overtaken->not_overtaken.rbegin());
  }
  const size_t group = group_of(ticket.user, user);
  if (!choice.is_extra) clock_ = groups_[group].served;
  charge(group, &line == &user.long_line, ticket.predicted);
  co_return std::make_unique<Turn>(
      *this, ticket.user, place->first, ticket.predicted,
      std::clamp<Duration>(kOverrunFactor * ticket.predicted, kLeastPatience, kMostPatience) +
          std::min<Duration>(ticket.argument_bytes * kPatiencePerArgumentByte, kMostLoadingTime),
      choice.is_extra);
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

size_t PieceQueue::waiting_beside(const std::string& user) const {
  const auto apart = users_.find(crowding_.background_user());
  if (apart == users_.end() || apart->first.empty() || apart->first == user) return waiting_;
  return waiting_ - apart->second.waiting();
}

bool PieceQueue::is_flooded_for(const std::string& user) const {
  constexpr size_t kFarMore = 8;
  const size_t own = users_.contains(user) ? users_.at(user).jobs : 1;
  return std::ranges::any_of(users_, [&](const auto& other) {
    return other.second.waiting() > 0 && other.second.jobs >= kFarMore * own;
  });
}

size_t PieceQueue::group_of(const std::string& name, const User& user) const {
  return !name.empty() && name == crowding_.background_user() ? kBackground
                                                              : share_group(user.jobs);
}

PieceQueue::Fronts PieceQueue::fronts() {
  const auto offer = [](const Entry*& head, const Line& line) {
    if (line.empty() || (head != nullptr && head->first < line.begin()->first)) return;
    head = &*line.begin();
  };
  Fronts fronts;
  for (auto& [name, user] : users_) {
    Front& front = fronts[group_of(name, user)];
    ++front.users;
    front.jobs += user.jobs;
    front.running += user.running;
    offer(front.of_short, user.short_line);
    offer(front.of_long, user.long_line);
    offer(front.of_lookups, user.lookups);
    if (user.not_overtaken.empty()) continue;
    if (front.least_urgent == nullptr ||
        *front.least_urgent->not_overtaken.rbegin() < *user.not_overtaken.rbegin()) {
      front.least_urgent = &user;
    }
  }
  return fronts;
}

auto PieceQueue::first(size_t group, const Front& front) const -> const Entry* {
  if (front.of_short == nullptr) return front.of_long;
  if (front.of_long == nullptr) return front.of_short;
  const Time short_due = front.of_short->first.first;
  const Duration patience = std::min<Duration>(kPatienceOfShort, kPatiencePerJob * front.jobs);
  const bool passes = front.of_long->first.first < short_due && env_.now() - short_due < patience;
  return passes || groups_[group].long_credit >= 0s ? front.of_long : front.of_short;
}

PieceQueue::Choice PieceQueue::next() {
  if (waiting_ == 0) return {};
  const Fronts all = fronts();
  std::array<size_t, kBackground + 1> poorest_first{};
  std::iota(poorest_first.begin(), poorest_first.end(), 0);
  std::ranges::sort(poorest_first, {},
                    [&](size_t group) { return std::pair(groups_[group].served, group); });
  const size_t running_apart = all[kBackground].running;
  for (const size_t group : poorest_first) {
    if ((group == kBackground ? running_apart : running_ - running_apart) >= slots_) continue;
    if (const Entry* entry = first(group, all[group])) return {entry->second.called};
  }
  // The two then share a core, and no third piece starts until both have ended.
  for (const size_t group : poorest_first) {
    const Entry* entry = first(group, all[group]);
    if (group == kBackground || entry == nullptr) continue;
    User* rival = all[group].least_urgent;
    if (running_ < 2 * slots_ && rival != nullptr && entry->second.is_brief &&
        entry->first.first + kBriefTime < rival->not_overtaken.rbegin()->first &&
        CW_OPTIMISE("overtaking")) {
      return {entry->second.called, rival};
    }
    break;  // A group that overtook out of turn could keep all the slots for good.
  }
  if (running_extra_ * kSlotsPerExtra >= slots_) return {};
  for (const size_t group : poorest_first) {
    const Entry* lookup = all[group].of_lookups;
    if (group != kBackground && lookup != nullptr) return {lookup->second.called, nullptr, true};
  }
  return {};
}

void PieceQueue::wake_next() {
  if (WaitList* waiter = next().called) waiter->wake_all();
}

}  // namespace chunkwise::jobs
