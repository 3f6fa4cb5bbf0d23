#include "jobs/scheduling/crowding.h"

#include "base/probe.h"

namespace chunkwise::jobs {
namespace {

constexpr size_t kLeastFlood = 16;
// When the others have more than this share of the load, they could starve the background.
constexpr size_t kFloodPerOther = 4;
// Somebody who has just had an answer is likely to ask again.
constexpr Duration kUserLingers = 30s;

}  // namespace

std::shared_ptr<void> Crowding::count(const std::string& name) {
  User& user = users_[name];
  ++user.load;
  reconsider();
  return {&user, [this](User* counted) {
            --counted->load;
            counted->active = env_.now();
            reconsider();
          }};
}

void Crowding::reconsider() {
  const Time now = env_.now();
  std::erase_if(users_, [&](const auto& entry) {
    return entry.second.load == 0 && now - entry.second.active > kUserLingers;
  });
  size_t total = 0;
  for (const auto& [name, user] : users_) {
    total += user.load;
  }
  std::string_view flooding;
  for (const auto& [name, user] : users_) {
    const size_t flood = std::max(kLeastFlood, kFloodPerOther * (total - user.load));
    // Half as much keeps a user there, so that the answer does not flip with every piece.
    if (users_.size() > 1 && user.load >= (name == background_ ? flood / 2 + 1 : flood)) {
      flooding = name;
    }
  }
  if (flooding == background_) return;
  CW_PROBE("jobs.background_user_changed");
  background_ = flooding;
  executor_.set_background_user(background_);
}

}  // namespace chunkwise::jobs
