#include "jobs/piece_queue.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"

namespace chunkwise::jobs {
namespace {

// A long round keeps about one part in this many of a node that short rounds could fill.
constexpr int kYieldFactor = 8;
// A round of next to no work passes scans that have waited for up to this long. The lead shrinks
// to nothing at kLookupTime of work.
constexpr Duration kLeadOfLookups = 1s;
constexpr Duration kLookupTime = 4ms;
constexpr int kOverrunFactor = 4;
constexpr Duration kLeastPatience = 250ms;
constexpr Duration kMostPatience = 1s;
constexpr size_t kAsidePerSlot = 4;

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

Time PieceQueue::due(Time arrival, Duration total, Duration so_far) const {
  return arrival + kLeadOfLookups / kLookupTime * std::min(total, kLookupTime) +
         kYieldFactor * so_far / slots_;
}

Task<std::unique_ptr<PieceQueue::Turn>> PieceQueue::enter(Ticket ticket) {
  if (waiting_ >= capacity_) {
    throw Error(ErrorCode::kOverloaded, "{} pieces are waiting on {}", waiting_, env_.address());
  }
  std::erase_if(users_, [&](const auto& entry) {
    return entry.second.waiting.empty() && entry.second.running == 0 &&
           entry.second.served <= clock_;
  });
  User& user = users_[ticket.user];
  user.served = std::max(user.served, clock_);
  WaitList called;
  const auto place = user.waiting.emplace(Place(ticket.due, ++arrivals_), &called).first;
  ++waiting_;
  backlog_ += ticket.predicted;
  const absl::Cleanup leave = [&] {
    user.waiting.erase(place);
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
  user.served += ticket.predicted;
  co_return std::make_unique<Turn>(
      *this, ticket.user,
      std::clamp<Duration>(kOverrunFactor * ticket.predicted, kLeastPatience, kMostPatience));
}

void PieceQueue::stir() const {
  for (const auto& [name, user] : users_) {
    for (const auto& [place, waiter] : user.waiting) {
      waiter->wake_all();
    }
  }
}

const PieceQueue::User* PieceQueue::background() const {
  const auto found = users_.find(crowding_.background_user());
  return found == users_.end() || found->first.empty() ? nullptr : &found->second;
}

size_t PieceQueue::waiting_beside(const std::string& user) const {
  const User* apart = user == crowding_.background_user() ? nullptr : background();
  return waiting_ - (apart == nullptr ? 0 : apart->waiting.size());
}

WaitList* PieceQueue::next() const {
  const User* apart = background();
  const size_t running_apart = apart == nullptr ? 0 : apart->running;
  const User* poorest = nullptr;
  for (const auto& [name, user] : users_) {
    if ((&user == apart ? running_apart : running_ - running_apart) >= slots_) continue;
    if (!user.waiting.empty() && (poorest == nullptr || user.served < poorest->served)) {
      poorest = &user;
    }
  }
  return poorest == nullptr ? nullptr : poorest->waiting.begin()->second;
}

void PieceQueue::wake_next() const {
  if (WaitList* waiter = next()) waiter->wake_all();
}

}  // namespace chunkwise::jobs
