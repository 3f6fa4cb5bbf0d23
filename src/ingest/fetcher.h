// Builds a delivery from its sources: the log's feed, and the holders of the chunks that it names.
// A relay does this for its cell, and any node for itself when its relay cannot help. For the
// node's thread only.
#pragma once

#include "cluster/log_route.h"
#include "cluster/members/peer_health.h"
#include "ingest/delivery.h"
#include "ingest/settings.h"

namespace chunkwise {

class ChunkHolder;

class Fetcher {
 public:
  Fetcher(Env& env, const ClusterView& view, LogClient& log, MemberLink& members, LogRoute& route,
          PeerHealth& health, const IngestSettings& settings)
      : env_(env),
        view_(view),
        log_(log),
        members_(members),
        route_(route),
        health_(health),
        settings_(settings) {}

  // Slices of this node's own chunks are then not encoded as a message.
  void use_own_holder(ChunkHolder& holder) { own_holder_ = &holder; }

  // The next epochs after `after`, up to `through`; none if the log has stayed idle for `wait`.
  // Throws kStale if `after` has been trimmed.
  Task<Feed> read_feed(Epoch after, Epoch through, Duration wait, TableKeys only = {});
  // The same for a whole cell, straight from a member. Chunks that a relay fetches come brief.
  Task<Feed> read_feed_as_relay(Epoch after, Duration wait);
  // The same from one of the log's followers, which spares its leader. None if that one has no new
  // epoch at once.
  Task<std::optional<Feed>> read_feed_from_follower(Epoch after);
  // Puts the touched ranges back in the brief chunks that are still named. Without them, every
  // replica within their bounds would stop.
  Task<> describe_unfetched(Delivery& delivery);
  // Replaces the named chunks, up to `largest` bytes each, by their slices. A load's parts stay
  // named, and so does a chunk that no holder could supply, which then delays only its own keys.
  Task<Delivery> fetch(Delivery delivery, const TableKeys& keys, uint64_t largest = UINT64_MAX);
  Task<Delivery> gather(Feed feed, const TableKeys& keys) {
    return fetch(Delivery::outline(std::move(feed), keys), keys);
  }

 private:
  class Gathering;

  ReadFeed feed_request(Epoch after, Epoch through, Duration wait) const;
  ReadFeed relay_request(Epoch after, Duration wait) const;
  Task<Feed> call_for_feed(ReadFeed request, bool as_relay);
  // Every part of the reply is slices.
  Task<ReadSlices::Reply> read_slices(Address holder, ReadSlices request, Duration timeout);

  Env& env_;
  const ClusterView& view_;
  LogClient& log_;
  MemberLink& members_;
  LogRoute& route_;
  PeerHealth& health_;
  const IngestSettings& settings_;
  ChunkHolder* own_holder_ = nullptr;
  int feeds_timed_out_ = 0;  // In a row.
};

}  // namespace chunkwise
