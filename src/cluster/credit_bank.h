// On the log's leader: a backstop that lets writes in only as fast as they are delivered. While the
// cluster's window, which follows the slowest cell, is nearly full, every chunk needs credit from
// it. A table is *paced* while it outruns the holders of one of its ranges. Its writes then need
// credit from a window of its own.
//
// A cell or a range is as far as most of its live nodes are, so no single node slows a write. Nor
// does one that has stopped, since fewer writes would not help it. Not thread-safe.
#pragma once

#include <ranges>

#include "cluster/cluster_view.h"
#include "cluster/credit_window.h"
#include "cluster/settings.h"
#include "cluster/state/state.h"

namespace chunkwise {

// What a chunk costs on top of its bytes.
inline constexpr uint64_t kCreditForChunk = 4096;

// To the leader, which waits up to kHold for room. Anyone else throws kUnreachable.
struct AskCredit {
  static constexpr std::string_view kMethod = "cluster.ask_credit";
  static constexpr Duration kHold = 150ms;
  using Reply = uint64_t;  // 0, or at least `least`.

  TableId table;        // None for the cluster's window.
  uint64_t least = 0;   // For the first that waits,
  uint64_t wanted = 0;  // and for all.

  CW_FIELDS(table, least, wanted)
};

// Likewise, but at once. For people: which writes need credit now, and why.
struct AskWhyCreditIsScarce : Empty {
  static constexpr std::string_view kMethod = "cluster.ask_why_credit_is_scarce";
  using Reply = std::vector<std::string>;
};

class CreditBank {
 public:
  CreditBank(const ClusterState& state, const ClusterSettings& settings)
      : state_(state), settings_(settings), counted_(state.horizon().epoch) {}

  void note_progress(NodeId node, Epoch epoch, Time now);
  // What even a ping takes in some cell. Lag that is only that is no backlog.
  void note_trip(Duration trip, Time now);
  void excuse_until(Time time) { window_.excuse_until(time); }
  // Takes in new chunks and progress. It is cheap when it was called a moment ago.
  void settle(const std::set<NodeId>& suspects, Time now);
  AskCredit::Reply grant(const AskCredit& ask, Time now);
  Scarcity scarcity(Time now) const;
  // The last that was behind the others, and that writes were waiting for.
  CellId slowest_cell() const { return slowest_cell_; }

 private:
  struct Progress {
    Epoch epoch;
    Time moved;
  };
  struct PacedTable {
    CreditWindow window;
    Time needed;  // When it last had a backlog, or was refused credit.
    Epoch delivered;
    bool was_refused = false;  // From then on its window opens only by steps.
  };
  struct Backlog {
    Epoch delivered = kLastEpoch;
    bool is_large = false;
  };
  using Chunks = std::ranges::subrange<std::deque<CommittedChunk>::const_iterator>;
  using Ranges = std::vector<const Range*>;

  CreditWindow::Limits limits() const;
  Chunks chunks_in(Epoch after, Epoch through) const;
  void count_new_chunks(Time now);
  bool has_stopped(const Progress& progress, Time now) const;
  // The live node that most of the others are not ahead of, if there is one.
  NodeId middle_of(std::span<const NodeId> nodes, const std::set<NodeId>& suspects) const;
  Epoch delivered_to_cells(const std::set<NodeId>& suspects, Time now);
  void pace_tables(Epoch due, const std::set<NodeId>& suspects, Time now);
  std::map<TableId, Backlog> find_backlogs(Epoch due, const std::set<NodeId>& suspects, Time now);
  void measure(Backlog& backlog, const Ranges& late, Chunks lacked);

  const ClusterState& state_;
  const ClusterSettings& settings_;
  std::map<NodeId, Progress> nodes_;
  std::map<CellId, Progress> cells_;
  CellId slowest_cell_;
  Epoch counted_;
  std::deque<Progress> counted_lately_;
  CreditWindow window_;
  std::map<TableId, PacedTable> paced_;
  std::optional<Time> settled_;
  Time next_pacing_;
  Duration longest_trip_{};
  Time trip_noted_;
};

}  // namespace chunkwise
