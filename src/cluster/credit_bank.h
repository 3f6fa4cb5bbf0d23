// On the log's leader: lets writes in only as fast as they are delivered. It gives out credit while
// the bytes that some cell has yet to apply, with the credit that is yet to be spent, are under a
// window. The window is what the slowest cell delivers in about a third of a second.
//
// A cell is as far as most of its live nodes are, so no single node slows a write. Nor does a cell
// that has stopped, since fewer writes would not help it. Not thread-safe.
#pragma once

#include <deque>

#include "cluster/settings.h"
#include "cluster/state.h"

namespace chunkwise {

// What a chunk costs on top of its bytes.
inline constexpr uint64_t kCreditForChunk = 4096;
inline constexpr Duration kCreditLifetime = 1s;

// To the leader, which waits up to kHold for room. The reply is 0 or at least `least`. Anyone else
// throws kUnreachable.
struct AskCredit {
  static constexpr std::string_view kMethod = "cluster.ask_credit";
  static constexpr Duration kHold = 150ms;
  using Reply = uint64_t;

  uint64_t least = 0;   // For the first chunk that waits,
  uint64_t wanted = 0;  // and for all.

  CW_FIELDS(least, wanted)
};

class CreditBank {
 public:
  CreditBank(const ClusterState& state, const ClusterSettings& settings)
      : state_(state), settings_(settings), counted_(state.horizon().epoch) {}

  void note_progress(NodeId node, Epoch epoch);
  // Takes in new chunks and progress. It is cheap when it was called a moment ago.
  void settle(const std::set<NodeId>& suspects, Time now);
  uint64_t grant(const AskCredit& ask, Time now);
  // The last that was behind the others, and that writes were waiting for.
  CellId slowest_cell() const { return slowest_cell_; }

 private:
  struct Amount {
    Time time;
    uint64_t bytes = 0;
    Epoch epoch;
  };
  struct CellProgress {
    Epoch epoch;
    Time moved;
  };

  void count_new_chunks(Time now);
  Epoch delivered_through(const std::set<NodeId>& suspects, Time now);
  double delivery_rate(Duration over, Time now) const;

  const ClusterState& state_;
  const ClusterSettings& settings_;
  std::map<NodeId, Epoch> nodes_;
  std::map<CellId, CellProgress> cells_;
  CellId slowest_cell_;
  Epoch counted_;
  std::deque<Amount> unspent_;
  std::deque<Amount> undelivered_;
  std::deque<Amount> delivered_;  // Lately.
  uint64_t outstanding_ = 0;      // Of the first two.
  uint64_t window_ = 0;
  std::optional<Time> settled_;
  std::optional<Time> last_late_;
};

}  // namespace chunkwise
