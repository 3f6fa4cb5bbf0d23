// Turns the census into a survey, by remembering how things have changed and what has failed. Not
// thread-safe.
#pragma once

#include "balance/settings.h"
#include "balance/survey.h"
#include "cluster/census.h"
#include "cluster/cluster_view.h"

namespace chunkwise::balance {

class Observer {
 public:
  Observer(const ClusterView& view, const BalanceSettings& settings)
      : view_(view), settings_(settings) {}

  Survey survey(const Layout& layout, const Census& census, Time now, bool pressed);
  Health health(const NodeInfo& node, const Census& census, Time now) const;

  void note_failure(RangeId range, Time now);
  void note_failed_copy(NodeId target, Time now);
  void note_uncuttable(RangeId range, Time now);

 private:
  struct RangeHistory {
    Epoch version;
    Time changed;
    std::optional<uint64_t> bytes;
    Time measured;
    double growth = 0;
    std::map<NodeId, double> read_totals;  // As last reported.
    // Both fade with age.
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

  const ClusterView& view_;
  const BalanceSettings& settings_;
  std::map<RangeId, RangeHistory> ranges_;
  std::map<NodeId, Time> shunned_until_;
};

}  // namespace chunkwise::balance
