#include "jobs/usage.h"

namespace chunkwise {
namespace {

constexpr Duration kBucketTime = 10s;

}  // namespace

void Usage::Totals::add(const Totals& other) {
  jobs += other.jobs;
  running += other.running;
  job_seconds += other.job_seconds;
  cpu_seconds += other.cpu_seconds;
  records_read += other.records_read;
  records_written += other.records_written;
}

void Usage::add(Time now, const std::string& user, const Totals& more) {
  if (buckets_.empty() || now - buckets_.back().began >= kBucketTime) buckets_.push_back({now});
  while (now - buckets_.front().began > kWindow) {
    buckets_.pop_front();
  }
  buckets_.back().users[user].add(more);
}

void Usage::end_piece(Time now, const std::string& user, Time began, std::optional<Duration> took) {
  pieces_.extract({began, user});
  add(now, user, {.cpu_seconds = to_seconds(took.value_or(now - began))});
}

std::map<std::string, Usage::Totals> Usage::by_user(Time now) const {
  std::map<std::string, Totals> users;
  for (const Bucket& bucket : buckets_) {
    if (now - bucket.began > kWindow) continue;
    for (const auto& [name, totals] : bucket.users) {
      users[name].add(totals);
    }
  }
  for (const auto& [began, user] : pieces_) {
    users[user].cpu_seconds += to_seconds(std::min(now - began, kWindow));
  }
  return users;
}

}  // namespace chunkwise
