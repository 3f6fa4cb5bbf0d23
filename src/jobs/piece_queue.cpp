#include "jobs/piece_queue.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"

namespace chunkwise::jobs {
namespace {

// A long round keeps about one part in this many of a node that short rounds could fill.
constexpr int kYieldFactor = 8;
// A round of next to no work passes scans that have waited for up to this long. The lead shrinks
// to nothing at either size. Records count too, or a cheap scan would pass one a little dearer.
constexpr Duration kLeadOfLookups = 1s;
constexpr Duration kScanTime = 8ms;
constexpr double kScanRecords = 200'000;
// A job keeps its place for a few rounds, or two passes would mean two full waits. Its later rounds
// are long, unless they are this small a part of a scan, and so is any that needs this much time.
constexpr uint64_t kSeniorRounds = 4;
constexpr Duration kMostSeniority = 3s;
constexpr double kPartOfLookup = 0.05;
constexpr Duration kLongTime = 500ms;
// While both lines wait, the short one gets this many times the other's time. The long one can save
// up enough for each slot to start one round at once.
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

}  // namespace

PieceQueue::Turn::Turn(PieceQueue& queue, std::string user, Duration patience)
    : queue_(queue), user_(std::move(user)) {
  ++queue_.running_;
  ++queue_.users_[user_].running;
  timer_.spawn(step_aside(patience));
}

PieceQueue::Turn::~Turn() {
  --(aside_ ? queue_.aside_ : queue_.running_);
  if (!aside_) --queue_.users_.at(user_).running;
  if (aside_) queue_.stepped_back_.wake_all();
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
  --queue_.running_;
  --queue_.users_.at(user_).running;
  queue_.wake_next();
}

bool PieceQueue::is_long(const Demand& demand) const {
  return demand.was_held || (demand.round > kSeniorRounds && size_of(demand) > kPartOfLookup) ||
         demand.total / slots_ > kLongTime;
}

Time PieceQueue::due(const Demand& demand) const {
  // Among long jobs the oldest goes first, so that they do not all finish late together.
  const bool is_senior = demand.round <= kSeniorRounds || is_long(demand);
  return demand.arrival - (is_senior ? std::min(demand.seniority, kMostSeniority) : 0s) +
         from_seconds(size_of(demand) * to_seconds(kLeadOfLookups)) +
         kYieldFactor * demand.started / slots_;
}

WaitList* PieceQueue::User::first() const {
  const bool takes_long = short_line.empty() || (!long_line.empty() && long_credit >= 0s);
  return (takes_long ? long_line : short_line).begin()->second;
}

void PieceQueue::charge(User& user, const Line& line, Duration time) const {
  user.served += time;
  if (&line == &user.short_line) {
    user.long_credit =
        std::min<Duration>(user.long_credit + time / kShortPerLong, kMostCredit * slots_);
  } else if (!user.short_line.empty()) {
    user.long_credit -= time;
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
  const auto place = line.emplace(Place(due(ticket.demand), ++arrivals_), &called).first;
  ++waiting_;
  backlog_ += ticket.predicted;
  const absl::Cleanup leave = [&] {
    line.erase(place);
    --waiting_;
    backlog_ -= ticket.predicted;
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
  clock_ = user.served;
  charge(user, line, ticket.predicted);
  co_return std::make_unique<Turn>(
      *this, ticket.user,
      std::clamp<Duration>(kOverrunFactor * ticket.predicted, kLeastPatience, kMostPatience) +
          std::min<Duration>(ticket.argument_bytes * kPatiencePerArgumentByte, kMostLoadingTime));
}

void PieceQueue::stir() const {
  for (const auto& [name, user] : users_) {
    for (const Line* line : {&user.short_line, &user.long_line}) {
      for (const auto& [place, waiter] : *line) {
        waiter->wake_all();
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
  const User* apart = background();
  const size_t running_apart = apart == nullptr ? 0 : apart->running;
  const User* poorest = nullptr;
  for (const auto& [name, user] : users_) {
    if ((&user == apart ? running_apart : running_ - running_apart) >= slots_) continue;
    if (user.waiting() > 0 && (poorest == nullptr || user.served < poorest->served)) {
      poorest = &user;
    }
  }
  return poorest == nullptr ? nullptr : poorest->first();
}

void PieceQueue::wake_next() const {
  if (WaitList* waiter = next()) waiter->wake_all();
}

}  // namespace chunkwise::jobs
