// A cell's cache of recent deliveries. It follows the log, fetches the cell's slices of each chunk
// unless it was offered them, and hands each node its part. A cell has two, each of which has
// everything. They hold nothing that cannot be fetched again, so any node that is pulled from
// becomes one. For the node's thread only.
#pragma once

#include "cluster/members/heartbeats.h"
#include "ingest/fetcher.h"
#include "ingest/offers.h"

namespace chunkwise {

// "Everything for these keys after this epoch", answered as soon as there is a later one. The reply
// is none if the log stayed idle for kPullWait. Throws kStale if the relay does not have those keys
// or epochs, and kUnavailable if it cannot get their chunks.
struct Pull {
  static constexpr std::string_view kMethod = "ingest.pull";
  static constexpr bool kCarriesData = true;
  static constexpr bool kCancellable = true;
  using Reply = std::optional<Bytes>;  // A Delivery, squeezed.

  NodeId node;
  TableKeys keys;
  Epoch after;
  Epoch wanted;  // By a reader. The relay waits a moment for it, rather than answer twice.

  CW_FIELDS(node, keys, after, wanted)
};

inline constexpr Duration kPullWait = 5s;

class Relay {
 public:
  Relay(Env& env, ClusterView& view, Fetcher& fetcher, Offers& offers, Heartbeats& heartbeats,
        const IngestSettings& settings);

 private:
  struct Round {
    Epoch after;
    std::shared_ptr<const CellKeys::Held> cell;
    std::shared_ptr<const Delivery> delivery;
    uint64_t bytes = 0;
  };
  // The rounds that answer a pull.
  struct Selection {
    std::vector<std::shared_ptr<const Delivery>> rounds;
    uint64_t bytes = 0;     // An estimate of the puller's part.
    bool has_room = false;  // For later rounds.
  };

  Task<Pull::Reply> on_pull(Pull pull);
  Selection select(const Pull& pull) const;
  Task<> wait_for_news(Epoch after);
  Task<> follow_forever();
  Task<> fetch_round(Feed feed, bool from_leader);
  // Gives the number of nodes from which the rest must be fetched.
  size_t take_offers(Delivery& delivery, const CellKeys::Held& cell);
  void take_over();
  Task<> go_back_for(Epoch after);
  void restart();

  Env& env_;
  ClusterView& view_;
  Fetcher& fetcher_;
  Offers& offers_;
  Heartbeats& heartbeats_;
  const IngestSettings& settings_;

  std::deque<Round> rounds_;
  uint64_t cached_bytes_ = 0;
  Epoch position_;
  Epoch furthest_puller_;
  Time new_until_;
  std::optional<Epoch> back_to_;  // Until its next round.
  bool has_gone_back_ = false;
  bool failing_ = false;
  WaitList progressed_;

  std::map<NodeId, Epoch> pullers_;
  size_t open_pulls_ = 0;
  Time last_pull_;
  Signal wanted_;

  Service service_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
