// What each user has lately asked of this node. For the node's thread only.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "io/clock.h"

namespace chunkwise {

class Usage {
 public:
  static constexpr Duration kWindow = 5min;

  struct Totals {
    uint64_t jobs = 0;       // That have ended.
    uint64_t running = 0;    // Or queued.
    double job_seconds = 0;  // Without their time in the queue.
    double cpu_seconds = 0;  // Of drivers and pieces on this node.
    uint64_t records_read = 0;
    uint64_t records_written = 0;

    void add(const Totals& other);
  };

  void add(Time now, const std::string& user, const Totals& more);
  // A piece counts by the time that has passed, unless it ends with its processor time.
  void begin_piece(Time now, const std::string& user) { pieces_.emplace(now, user); }
  void end_piece(Time now, const std::string& user, Time began, std::optional<Duration> took);
  std::map<std::string, Totals> by_user(Time now) const;

 private:
  struct Bucket {
    Time began;
    std::map<std::string, Totals> users;
  };

  std::deque<Bucket> buckets_;  // Oldest first.
  std::multiset<std::pair<Time, std::string>> pieces_;
};

}  // namespace chunkwise
