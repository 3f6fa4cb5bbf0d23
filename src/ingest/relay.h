// A cell's cache of recent deliveries. While nodes pull from it, it follows the log, fetches the
// cell's slices of each chunk once, and hands each node its part. It holds nothing that cannot be
// fetched again, so any node can take over. For the node's thread only.
#pragma once

#include "ingest/fetcher.h"

namespace chunkwise {

// "Everything for these keys after this epoch", answered as soon as there is a later one. The reply
// is none if the log stayed idle for kPullWait. Throws kStale if the relay does not have those keys
// or epochs, and kUnavailable if it cannot get their chunks.
struct Pull {
  static constexpr std::string_view kMethod = "ingest.pull";
  static constexpr bool kCancellable = true;
  using Reply = std::optional<Delivery>;

  NodeId node;
  TableKeys keys;
  Epoch after;

  CW_FIELDS(node, keys, after)
};

// Tells a relay that is merely waiting for the log from one that is gone.
struct PingRelay : Empty {
  static constexpr std::string_view kMethod = "ingest.ping_relay";
  using Reply = Empty;
};

inline constexpr Duration kPullWait = 5s;

class Relay {
 public:
  Relay(Env& env, ClusterView& view, Fetcher& fetcher, const IngestSettings& settings);

 private:
  struct Round {
    Epoch after;
    std::shared_ptr<const TableKeys> keys;
    std::shared_ptr<const Delivery> delivery;
    uint64_t bytes = 0;
  };

  Task<Pull::Reply> on_pull(Pull pull);
  Task<> wait_for_news(Epoch after);
  Task<> follow_forever();
  Task<> fetch_round(Feed feed);
  void restart();
  std::shared_ptr<const TableKeys> cell_keys();

  Env& env_;
  ClusterView& view_;
  Fetcher& fetcher_;
  const IngestSettings& settings_;

  std::deque<Round> rounds_;
  uint64_t cached_bytes_ = 0;
  Epoch position_;
  bool failing_ = false;
  WaitList progressed_;

  size_t open_pulls_ = 0;
  Time last_pull_;
  Signal wanted_;
  std::shared_ptr<const TableKeys> keys_;  // Null after the layout changes.
  std::shared_ptr<void> listening_;

  Service service_;
  Service pings_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
