#include "pass/hot_pass.h"

#include <fmt/format.h>

namespace chunkwise {
namespace {

// A lane gets through fewer records, for each entry of Holding::threshold, sooner than the further
// rounds would.
constexpr uint64_t kRecordsPerEntry = 48;

}  // namespace

bool is_worth_splitting(uint64_t records, size_t rank) {
  return records > rank * kRecordsPerEntry * Holding::threshold;
}

void report_lanes(const HotPass& pass) {
  const uint64_t lane = pass.rounds.longest_key_lane();
  if (lane < kNoticeableKeyRecords || !is_worth_splitting(lane / kGainOfSmallState, 1)) return;
  const Schema& schema = pass.plan.program.schema;
  pass.why_partly = fmt::format(
      "the state of one `{}` cannot be split, so its {} records went through one piece after "
      "another",
      schema.columns[schema.key[0]].name, lane);
}

}  // namespace chunkwise
