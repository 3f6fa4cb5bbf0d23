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

// Either may be another node's, whose clock is wrong.
int64_t distance(int64_t one, int64_t other) {
  return std::abs(one - other);
}

}  // namespace

int64_t calendar_now() {
  return absl::ToUnixMillis(absl::Now());
}

TombstoneSettings TombstoneSettings::of(std::map<std::string, std::string> told) {
  const std::string& policy = told["cleanup.policy"];
  if (!policy.empty() && !absl::StrContains(policy, "compact"))
    return {calendar_now(), kNotCompacted};
  int64_t retention = 0;
  if (!absl::SimpleAtoi(told["delete.retention.ms"], &retention)) return {calendar_now()};
  if (retention < 0) retention = kNotCompacted;  // For ever.
  return {calendar_now(), std::min(retention, kNotCompacted - 1)};
}

CatchUp fresh_start_at(int64_t end) {
  const int64_t now = calendar_now();
  return {.time = now,
          .first_end = end,
          .least_retention = TombstoneSettings::kNotCompacted,
          .settings_seen = now};
}

BacklogAge BacklogAge::undated(int64_t offset) {
  BacklogAge age;
  age.caught_up_ = long_ago_at(offset);
  return age;
}

BacklogAge::Span BacklogAge::span_from(int64_t time) const {
  return {time, settings_.retention.value_or(caught_up_.least_retention)};
}

void BacklogAge::note(int64_t position, int64_t end, Duration ago) {
  const Goal latest{end, span_from(calendar_now() - ago / 1ms)};
  if (!goal_ || position >= end) goal_ = latest;
  if (position < goal_->end) return;
  caught_up_.time = goal_->since.begin;
  caught_up_.least_retention = goal_->since.least_retention;
  has_caught_up_ = true;
  goal_ = latest;
}

void BacklogAge::note_settings(std::span<const TombstoneSettings> looks) {
  // By its place and not its time, as the calendar may go back.
  const auto had = std::ranges::find(looks, settings_.time, &TombstoneSettings::time);
  for (const TombstoneSettings& look :
       had == looks.end() ? looks : std::span(had + 1, looks.end())) {
    settings_ = look;
    if (!look.retention) continue;
    // While nobody looked, it may have been anything.
    const int64_t unseen = distance(std::exchange(caught_up_.settings_seen, look.time), look.time);
    const int64_t least = unseen > kLongestUnwatched ? 0 : *look.retention;
    caught_up_.least_retention = std::min(caught_up_.least_retention, least);
    first_reading_.least_retention = std::min(first_reading_.least_retention, least);
    if (goal_) goal_->since.least_retention = std::min(goal_->since.least_retention, least);
  }
}

void BacklogAge::note_sighting(const std::string& topic_id) {
  caught_up_.vouched = 0;
  if (!topic_id.empty()) caught_up_.topic_id = topic_id;
}

std::optional<CatchUp> BacklogAge::news(bool has_moved) {
  // By the calendar's minutes, so that idle partitions share their entries of the log. Those nearly
  // always bring the last look at the settings along.
  const int64_t unit = has_moved ? 1 : kIdleNewsInterval;
  const auto facts = [&](const CatchUp& each) {
    return std::tuple(each.time / unit, each.first_end, each.vouched, each.least_retention,
                      std::string_view(each.topic_id));
  };
  if (facts(caught_up_) == facts(told_) &&
      distance(caught_up_.settings_seen, told_.settings_seen) < kIdleNewsInterval + 2 * kNewAge)
    return std::nullopt;
  return told_ = caught_up_;
}

bool BacklogAge::is_vouched_for() const {
  return distance(caught_up_.vouched, calendar_now()) < kLongestUnwatched;
}

bool BacklogAge::has_kept_tombstones(Span span) const {
  return settings_.retention && distance(calendar_now(), span.begin) < span.least_retention;
}

std::optional<BacklogAge::Doubt> BacklogAge::doubt_about_gaps(bool is_first_batch) const {
  const bool is_young =
      caught_up_.time > 1 && has_kept_tombstones({caught_up_.time, caught_up_.least_retention});
  // A new hole in a topic that is not compacted shows that it has been, between two looks. They are
  // not sought at its very end, or each transaction would be fetched a third time.
  const bool is_at_end = has_caught_up_ && distance(calendar_now(), caught_up_.time) < kNewAge;
  if (is_young && (is_at_end || settings_.retention != TombstoneSettings::kNotCompacted))
    return std::nullopt;
  Doubt doubt{caught_up_.accepted_end, why_in_doubt()};
  if (is_young || is_first_batch || has_kept_tombstones(first_reading_))
    doubt.from = std::max(doubt.from, caught_up_.first_end.value_or(0));
  return doubt;
}

std::string BacklogAge::why_in_doubt() const {
  if (caught_up_.time <= 1) return "nothing tells how far the table is behind the topic";
  if (!settings_.retention) {
    return "the brokers do not tell how long the topic keeps them, for which the stream's Kafka "
           "user needs the right DescribeConfigs";
  }
  if (settings_.retention == TombstoneSettings::kNotCompacted)
    return "the topic is not compacted now, but it has been";
  if (caught_up_.least_retention == 0 && *settings_.retention > 0)
    return "for minutes no node saw the topic's delete.retention.ms, which may have been lower";
  return "the stream has been behind for longer than the topic's delete.retention.ms, at its "
         "lowest";
}

}  // namespace chunkwise
