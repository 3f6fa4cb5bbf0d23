// A retention rule on an int column assumes that it counts from 1970 in some unit. Other numbers,
// such as 20260131, seconds among milliseconds or seconds since 2001, would all look old and be
// deleted. So would the marks for "no time", such as 0, -1 or the timestamp 0001-01-01. So the
// column is checked when a rule is set, and again before each expiry. For the node's thread.
#pragma once

#include "jobs/job_service.h"

namespace chunkwise {

struct TimeUnit {
  std::string_view name;
  uint64_t per_second;
};

inline constexpr TimeUnit kTimeUnits[] = {
    {"s", 1}, {"ms", 1000}, {"us", 1'000'000}, {"ns", 1'000'000'000}};

// Throws kInvalidInput, naming the value, if the rule would delete any record for a number that may
// not be a time in its unit, at the second `now`. It reads only the blocks whose statistics allow
// such a number.
Task<> check_no_time_is_too_early(JobService& jobs, ReadPoint point, RetentionRule rule,
                                  int64_t now);

// The same if the rule could only ever pause, as all that it deletes needs an `oldest_year`.
void check_rule_can_delete(const RetentionRule& rule);

// The same if the table's first records show that the rule would never delete anything.
Task<> check_some_time_is_likely(JobService& jobs, ReadPoint point, RetentionRule rule);

}  // namespace chunkwise
