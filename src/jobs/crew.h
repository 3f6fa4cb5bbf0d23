// Which nodes may work on a job while builds or libraries differ (cluster/software.h), and who
// stands in where a range has no holder among them. For the node's thread only.
#pragma once

#include "jobs/calls.h"
#include "jobs/context.h"

namespace chunkwise::jobs {

// `libraries` is as Executor::libraries_for names them.
Crew crew_of(std::string_view build, std::string_view libraries);

// Any build can serve it, as it is only a page of a stored table's own records.
inline bool is_plain_scan(const Round& round) {
  return round.page_records > 0 && !round.source.table && round.source.sides.empty();
}

// Whether the node may be given an order with that round's code, or be its head.
bool is_in_crew(const ClusterView& view, NodeId node, Crew crew);
// The same for the node as one of a range's holders.
bool may_serve(const ClusterView& view, NodeId node, const Round& round);
bool has_holder_outside_crew(const ClusterView& view, const Range& range, const Round& round);

// Whether the nodes of some other crew hold much more of the table than those of this one.
bool is_outnumbered(const ClusterView& view, TableId table, Crew crew);

}  // namespace chunkwise::jobs
