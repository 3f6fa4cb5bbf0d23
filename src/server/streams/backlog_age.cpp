#include "server/streams/backlog_age.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/time/clock.h>

#include <algorithm>

namespace chunkwise {
namespace {

constexpr int64_t kNewAge = 5s / 1ms;
constexpr int64_t kIdleNewsInterval = 1min / 1ms;
constexpr int64_t kLongestUnwatched = 2 * kIdleNewsInterval;

}  // namespace

int64_t calendar_now() {
  return absl::ToUnixMillis(absl::Now());
}

BacklogAge BacklogAge::undated() {
  BacklogAge age;
  age.caught_up_ = long_ago_at(0);
  return age;
}

void BacklogAge::assume(int64_t timestamp) {
  if (caught_up_.time == 0) caught_up_.time = std::clamp<int64_t>(timestamp, 1, calendar_now());
}

void BacklogAge::note(int64_t position, int64_t end, Duration ago) {
  const Goal latest{end, calendar_now() - ago / 1ms};
  caught_up_.seen = latest.time;
  if (!goal_ || position >= end) goal_ = latest;
  if (position < goal_->end) return;
  caught_up_.time = goal_->time;
  has_caught_up_ = true;
  goal_ = latest;
}

std::optional<CatchUp> BacklogAge::news(bool has_moved) {
  // By the calendar's minutes, so that idle partitions share their entries of the log.
  const int64_t unit = has_moved ? 1 : kIdleNewsInterval;
  if (caught_up_.time / unit == told_.time / unit && caught_up_.first_end == told_.first_end &&
      caught_up_.seen / kIdleNewsInterval == told_.seen / kIdleNewsInterval)
    return std::nullopt;
  return told_ = caught_up_;
}

bool BacklogAge::is_new() const {
  return has_caught_up_ && caught_up_.time > calendar_now() - kNewAge;
}

bool BacklogAge::was_left_unwatched() const {
  return caught_up_.seen != 0 && caught_up_.seen < calendar_now() - kLongestUnwatched;
}

std::optional<BacklogAge::Doubt> BacklogAge::doubt_about_gaps(
    std::map<std::string, std::string> settings) const {
  const std::string& policy = settings["cleanup.policy"];
  if (!policy.empty() && !absl::StrContains(policy, "compact")) return std::nullopt;
  const int64_t age = calendar_now() - caught_up_.time;
  int64_t retention = 0;
  const bool is_told = absl::SimpleAtoi(settings["delete.retention.ms"], &retention);
  if (is_told && age < retention) return std::nullopt;
  Doubt doubt{
      caught_up_.accepted_end,
      is_told
          ? "the stream has been behind for longer than the topic's delete.retention.ms"
          : "the stream has been behind, and the brokers do not tell how long the topic keeps them "
            "(with the right DescribeConfigs, it goes on by itself if none can have gone)"};
  if (first_reading_ > calendar_now() - std::max(is_told ? retention : 0, kNewAge)) {
    doubt.from = std::max(doubt.from, caught_up_.first_end.value_or(0));
  }
  return doubt;
}

}  // namespace chunkwise
