// What this node has lately done for each job, for progress bars and the web page. It is only
// written down where the work happens; whoever wants it asks later. For the node's thread only.
#pragma once

#include <deque>

#include "io/clock.h"
#include "jobs/job_progress.h"
#include "jobs/pieces.h"

namespace chunkwise::jobs {

// The part of a segment that a share was cut from.
struct SegmentTrace {
  KeyInterval keys;
  Epoch after;
  Epoch through;
  uint64_t records = 0;  // Of the whole segment.
};

struct PieceTrace {
  KeyInterval keys;
  Time began;
  Time ended;
  uint64_t records = 0;
};

// One holder's share of one round.
struct ShareTrace {
  JobId job;
  uint64_t round = 0;
  TableId table;
  // The job's. Nodes' clocks differ, but each knows this moment to within a message's delay.
  Time deadline;
  Time arrived;
  std::optional<Time> started;   // Its first piece.
  std::optional<Time> answered;  // Never, if it failed or was given up.
  double cost = 0;
  double cost_done = 0;
  uint64_t records = 0;
  uint64_t piece_count = 0;
  Costs costs;
  // The first few of each.
  std::vector<SegmentTrace> segments;
  std::vector<PieceTrace> pieces;

  void add(PieceTrace piece, double piece_cost);
};

class Traces {
 public:
  // Forgets the oldest share when there are too many.
  std::shared_ptr<ShareTrace> begin(const Order& order, std::span<const LocalPart> parts);
  std::vector<std::shared_ptr<const ShareTrace>> of(JobId job) const;
  uint64_t shares_begun() const { return begun_; }

 private:
  std::deque<std::shared_ptr<ShareTrace>> shares_;
  uint64_t begun_ = 0;
};

}  // namespace chunkwise::jobs
