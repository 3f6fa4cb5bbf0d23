// All of the balancer's work that grows with the number of ranges. It has its own copy of the
// layout, and remembers how each range has changed, so it can run on another thread than the log's.
// Not thread-safe.
#pragma once

#include "balance/plan.h"
#include "cluster/members/census.h"

namespace chunkwise::balance {

// What has happened since the last plan, and how things stand.
struct News {
  std::optional<FrozenLayout> first_layout;
  std::vector<LayoutChange> changes;
  std::vector<std::pair<RangeId, Time>> failed;
  std::vector<std::pair<RangeId, Time>> uncuttable;
  Survey survey;  // Without its ranges.
  Census census;
  std::vector<Action> running;
  Time now;
};

class Planner {
 public:
  explicit Planner(const BalanceSettings& settings) : settings_(settings) {}

  std::vector<Action> plan(News news);

 private:
  struct RangeHistory {
    Epoch version;
    Time changed;
    std::optional<uint64_t> bytes;
    Epoch last_load;
    Time measured;
    double growth = 0;
    std::map<NodeId, double> read_totals;  // As last reported.
    // These fade with age.
    double read_peak = 0;
    double read_seconds = 0;
    double watched_seconds = 0;
    std::map<NodeId, Time> lacking_since;
    Time rest_until;
    Time uncuttable_until;
  };

  static void measure(RangeHistory& history, std::optional<uint64_t> bytes, Time now);
  static void measure_reads(RangeHistory& history, const Range& range, const Layout& layout,
                            const Census& census, Time now);
  RangeCondition examine(const Range& range, const Layout& layout, const Census& census,
                         const Survey& survey, Time now);

  BalanceSettings settings_;
  Layout layout_;
  std::map<RangeId, RangeHistory> ranges_;
};

}  // namespace chunkwise::balance
