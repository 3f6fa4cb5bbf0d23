#include "jobs/admission.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"

namespace chunkwise::jobs {
namespace {

constexpr size_t kHeldPerFree = 3;

}  // namespace

Task<Admission::Place> Admission::enter(std::string name) {
  User& user = users_[name];
  const absl::Cleanup tidy = [this] { tidy_and_wake(); };
  if (!user.waiting.empty() || !may_start(user)) {
    if (user.waiting.size() >= kHeldPerFree * free_queue_) {
      CW_PROBE("jobs.turned_away");
      throw Error(
          ErrorCode::kLimitExceeded,
          "{} already has {} jobs running and {} waiting on this node; submit this one later", name,
          user.running, user.waiting.size());
    }
    const auto turn = user.waiting.emplace(user.waiting.end());
    --free_queue_;
    const absl::Cleanup leave = [&] {
      user.waiting.erase(turn);
      ++free_queue_;
    };
    while (turn != user.waiting.begin() || !may_start(user)) {
      co_await turn->wait();
    }
  }
  ++user.running;
  --free_places_;
  co_return Place(&user, [this](User* holder) {
    --holder->running;
    ++free_places_;
    tidy_and_wake();
  });
}

bool Admission::may_start(const User& user) const {
  return user.running < kHeldPerFree * free_places_;
}

void Admission::tidy_and_wake() {
  std::erase_if(users_, [](const auto& entry) {
    return entry.second.running == 0 && entry.second.waiting.empty();
  });
  User* poorest = nullptr;
  for (auto& [name, user] : users_) {
    if (!user.waiting.empty() && (poorest == nullptr || user.running < poorest->running)) {
      poorest = &user;
    }
  }
  if (poorest != nullptr) poorest->waiting.front().wake_all();
}

}  // namespace chunkwise::jobs
