#include "ingest/fetcher.h"

#include <ranges>

#include "base/probe.h"
#include "ingest/chunk_holder.h"
#include "ingest/offers.h"
#include "ingest/offload.h"
#include "ingest/transfer.h"

namespace chunkwise {
namespace {

// This node may have to connect to each, and asking more would then only add to its work.
constexpr Duration kPatiencePerHolder = 8ms;
// Two relays' views are seldom further apart.
constexpr uint64_t kEpochsOfSkew = 100;

}  // namespace

// Asks one holder of each chunk, in one message for each holder, and the next if that one is slow
// or lacks the chunk.
class Fetcher::Gathering {
 public:
  Gathering(Fetcher& fetcher, const Delivery& delivery, const TableKeys& keys)
      : fetcher_(fetcher), delivery_(delivery), keys_(keys) {}

  // The slices of each needed chunk that could be had, by its index in the delivery.
  Task<std::map<size_t, ChunkBatches>> run(uint64_t largest) {
    uint64_t bytes = 0;
    for (size_t index = 0; index < delivery_.writes.size(); ++index) {
      if (!std::holds_alternative<CommittedChunk>(delivery_.writes[index].content)) continue;
      const ChunkInfo& chunk = chunk_at(index).info;
      if (chunk.kind == ChunkKind::kLoadPart || chunk.bytes > largest) continue;
      untried_[index] = chunk.holders;
      bytes += chunk.bytes;
    }
    patience_ = 100ms + transfer_allowance(bytes) + 2 * fetcher_.health_.usual_trip();
    ask_about(still_needed());
    patience_ += std::ssize(asked_) * kPatiencePerHolder;
    while (!untried_.empty() && calls_.pending() > 0) {
      if (auto done = co_await calls_.next_within(patience_)) {
        record(asked_[done->index], done->result);
      } else if (is_hopeless()) {
        break;
      } else {
        hedge();
      }
    }
    if (!untried_.empty()) {
      CW_PROBE("ingest.chunk_unavailable");
      fetcher_.members_.doubt_leader();
    }
    co_return std::move(slices_);
  }

 private:
  struct Asked {
    NodeId holder;
    std::vector<size_t> chunks;  // Emptied when it answers.
    Transfer transfer;
  };

  const CommittedChunk& chunk_at(size_t index) const {
    return std::get<CommittedChunk>(delivery_.writes[index].content);
  }

  std::vector<size_t> still_needed() const {
    std::vector<size_t> chunks;
    for (const auto& [index, holders] : untried_) {
      chunks.push_back(index);
    }
    return chunks;
  }

  void ask_about(const std::vector<size_t>& chunks) {
    std::map<NodeId, std::pair<std::vector<size_t>, uint64_t>> by_holder;
    for (const size_t index : chunks) {
      const NodeId holder = take_holder(untried_.at(index));
      if (!holder) continue;
      auto& [indexes, bytes] = by_holder[holder];
      bytes += chunk_at(index).info.bytes;
      if (!indexes.empty() && bytes > kLargeChunkBytes) {
        ask(holder, std::exchange(indexes, {}));
        bytes = chunk_at(index).info.bytes;
      }
      indexes.push_back(index);
    }
    for (auto& [holder, wanted] : by_holder) {
      ask(holder, std::move(wanted.first));
    }
  }

  void ask(NodeId holder, std::vector<size_t> chunks) {
    ReadSlices request{{}, keys_};
    uint64_t bytes = 0;
    for (const size_t index : chunks) {
      bytes += chunk_at(index).info.bytes;
      request.chunks.push_back({chunk_at(index).info.id, chunk_at(index).skipped});
    }
    asked_.push_back({holder, std::move(chunks), {fetcher_.env_, *address_of(holder), bytes}});
    calls_.add(fetcher_.read_slices(*address_of(holder), std::move(request), 1s + 8 * patience_));
  }

  // The last holder may not have the chunk yet. Cells take turns among the others.
  NodeId take_holder(std::vector<NodeId>& holders) const {
    std::erase_if(holders, [&](NodeId holder) { return address_of(holder) == nullptr; });
    if (holders.empty()) return {};
    const ClusterView& view = fetcher_.view_;
    const size_t sure = std::max<size_t>(holders.size() - 1, 1);
    const NodeId turn = holders[view.cell().value % sure];
    // A slow node cannot afford to connect to everybody. Nor can all relays at once, as when keys
    // change cells and offers are cut for the wrong ones.
    const bool are_keys_moving =
        view.epoch().value - view.layout().spans_version().value < kEpochsOfSkew;
    const bool keeps_to_relays =
        fetcher_.health_.is_all_slow() || (are_keys_moving && view.is_relay(view.self()));
    auto best = std::ranges::min_element(holders, {}, [&](NodeId holder) {
      return std::tuple(fetcher_.health_.state(holder), holder != view.self(),
                        keeps_to_relays && !view.is_relay(holder), holder != turn);
    });
    const NodeId holder = *best;
    holders.erase(best);
    return holder;
  }

  // A holder may have joined in these very epochs.
  const Address* address_of(NodeId node) const {
    if (const NodeInfo* known = fetcher_.view_.layout().node(node)) return &known->address;
    for (const LayoutChange& change : delivery_.changes) {
      auto joined = std::ranges::find(change.nodes, node, &NodeInfo::id);
      if (joined != change.nodes.end()) return &joined->address;
    }
    return nullptr;
  }

  void record(Asked& asked, Result<ReadSlices::Reply>& reply) {
    const std::vector<size_t> chunks = std::exchange(asked.chunks, {});
    if (!reply) fetcher_.health_.shun(asked.holder);
    std::vector<size_t> lacking;
    for (size_t position = 0; position < chunks.size(); ++position) {
      const size_t index = chunks[position];
      if (!untried_.contains(index)) continue;
      if (reply && (*reply)[position]) {
        slices_[index] = std::get<ChunkBatches>(std::move(*(*reply)[position]));
        untried_.erase(index);
      } else {
        lacking.push_back(index);
      }
    }
    ask_about(lacking);
  }

  void hedge() {
    CW_PROBE("ingest.slow_holder_hedged");
    std::map<size_t, int> crawling;
    for (const Asked& asked : asked_) {
      if (!asked.chunks.empty()) fetcher_.health_.shun(asked.holder);
      if (!asked.transfer.may_be_moving()) continue;
      for (const size_t index : asked.chunks) {
        ++crawling[index];
      }
    }
    // If it crawls from two holders, the slow link is most likely this node's.
    std::vector<size_t> chunks = still_needed();
    std::erase_if(chunks, [&](size_t index) { return crawling[index] >= 2; });
    ask_about(chunks);
  }

  // Only suspects could still supply what is needed.
  bool is_hopeless() const {
    const auto is_suspect = [&](NodeId holder) { return fetcher_.view_.is_suspect(holder); };
    const auto is_needed = [&](size_t index) { return untried_.contains(index); };
    return std::ranges::all_of(untried_ | std::views::values, &std::vector<NodeId>::empty) &&
           std::ranges::all_of(asked_, [&](const Asked& asked) {
             return is_suspect(asked.holder) || std::ranges::none_of(asked.chunks, is_needed);
           });
  }

  Fetcher& fetcher_;
  const Delivery& delivery_;
  const TableKeys& keys_;
  Duration patience_{};
  std::map<size_t, std::vector<NodeId>> untried_;  // For each chunk that is still needed.
  std::map<size_t, ChunkBatches> slices_;
  std::vector<Asked> asked_;  // By the index of their call.
  Completions<ReadSlices::Reply> calls_;
};

Task<ReadSlices::Reply> Fetcher::read_slices(Address holder, ReadSlices request, Duration timeout) {
  ReadSlices::Reply reply;
  if (own_holder_ != nullptr && holder == env_.address()) {
    reply = co_await with_timeout(timeout, own_holder_->read_slices(request));
  } else {
    request.whole = takes_whole_chunks(view_.layout());
    reply = co_await env_.rpc().call(holder, request, timeout);
  }
  uint64_t bytes = 0;
  for (const auto& part : reply) {
    if (part && std::holds_alternative<Bytes>(*part))
      bytes += unpacked_size(std::get<Bytes>(*part));
  }
  co_return co_await offload_if_large(
      env_, bytes, [request = std::move(request), reply = std::move(reply)]() mutable {
        for (size_t index = 0; index < reply.size(); ++index) {
          if (!reply[index] || !std::holds_alternative<Bytes>(*reply[index])) continue;
          auto slices = capture([&] {
            return cut_slices(unpack_chunk(std::get<Bytes>(*reply[index])),
                              request.chunks[index].skipped, request.keys);
          });
          reply[index].reset();
          if (slices) reply[index] = slices.take();
        }
        return std::move(reply);
      });
}

ReadFeed Fetcher::feed_request(Epoch after, Epoch through, Duration wait) const {
  return {after, through, settings_.delivery_bytes, static_cast<uint32_t>(wait / 1ms)};
}

ReadFeed Fetcher::relay_request(Epoch after, Duration wait) const {
  ReadFeed request = feed_request(after, kLastEpoch, wait);
  request.brief_up_to = largest_relayed(view_.layout(), settings_);
  return request;
}

Task<Feed> Fetcher::read_feed(Epoch after, Epoch through, Duration wait, TableKeys only) {
  ReadFeed request = feed_request(after, through, wait);
  request.only = std::move(only);
  return call_for_feed(std::move(request), /*as_relay=*/false);
}

Task<Feed> Fetcher::read_feed_as_relay(Epoch after, Duration wait) {
  return call_for_feed(relay_request(after, wait), /*as_relay=*/true);
}

Task<> Fetcher::describe_unfetched(Delivery& delivery) {
  const uint64_t largest = largest_relayed(view_.layout(), settings_);
  std::map<ChunkId, ChunkInfo*> brief;
  ReadFeed request{kLastEpoch, {}, UINT64_MAX};
  for (DeliveredWrite& write : delivery.writes) {
    auto* chunk = std::get_if<CommittedChunk>(&write.content);
    if (chunk == nullptr || chunk->info.kind == ChunkKind::kLoadPart || chunk->info.bytes > largest)
      continue;
    brief[chunk->info.id] = &chunk->info;
    request.after = std::min(request.after, write.epoch.previous());
    request.through = write.epoch;
  }
  if (brief.empty()) co_return;
  CW_PROBE("ingest.touched_ranges_asked_for");
  for (CommittedChunk& chunk : (co_await call_for_feed(request, /*as_relay=*/true)).chunks) {
    if (brief.contains(chunk.info.id))
      brief.at(chunk.info.id)->touched = std::move(chunk.info.touched);
  }
}

Task<Feed> Fetcher::call_for_feed(ReadFeed request, bool as_relay) {
  // One epoch can be very large, as that of a bulk load is.
  const Duration timeout = request.wait_ms * 1ms + 300ms * (1 << std::min(feeds_timed_out_, 4)) +
                           2 * health_.usual_trip();
  auto feed = co_await attempt(as_relay ? members_.call(std::move(request), timeout)
                                        : route_.read_feed(std::move(request), timeout));
  if (feed) feeds_timed_out_ = 0;
  if (!feed && feed.error().code() == ErrorCode::kTimeout) ++feeds_timed_out_;
  if (feed) co_await log_.follow(feed->history);
  co_return feed.take();
}

Task<std::optional<Feed>> Fetcher::read_feed_from_follower(Epoch after) {
  constexpr Duration kWait = 100ms;
  std::vector<Address> followers = members_.followers();
  // One of them has the relays' calls to pass on.
  const std::vector<Address> passing = route_.followers();
  if (!passing.empty() && followers.size() > 2) std::erase(followers, passing.front());
  std::erase_if(followers, [&](const Address& address) {
    const NodeInfo* node = view_.layout().node_at(address);
    return node == nullptr || view_.passed_over().contains(node->id) ||
           health_.state(address) != PeerState::kGood;
  });
  if (followers.empty()) co_return std::nullopt;
  // A cell's two relays read from different ones.
  const auto relays = view_.relays_of(view_.cell());
  const size_t seat = 2 * view_.cell().value + (!relays.empty() && relays.front() == view_.self());
  const Address follower = followers[seat % followers.size()];
  auto feed = co_await attempt(
      env_.rpc().call(follower, relay_request(after, kWait), 2 * (kWait + health_.usual_trip())));
  if (feed && feed->horizon.epoch > after && co_await attempt(log_.follow(feed->history))) {
    CW_PROBE("ingest.feed_from_follower");
    co_return feed.take();
  }
  // It is behind or gone, unless the log has merely fallen idle.
  if (view_.wanted() > after || (!feed && feed.error().code() == ErrorCode::kTimeout)) {
    health_.shun(follower);
    members_.doubt_leader();
  }
  co_return std::nullopt;
}

Task<Delivery> Fetcher::fetch(Delivery delivery, const TableKeys& keys, uint64_t largest) {
  Gathering gathering(*this, delivery, keys);
  std::map<size_t, ChunkBatches> slices = co_await gathering.run(largest);
  std::vector<DeliveredWrite> named = std::exchange(delivery.writes, {});
  for (size_t index = 0; index < named.size(); ++index) {
    if (!slices.contains(index)) {
      delivery.writes.push_back(std::move(named[index]));
      continue;
    }
    for (TableBatch& slice : slices[index]) {
      delivery.writes.push_back({named[index].epoch, std::move(slice)});
    }
  }
  co_return delivery;
}

}  // namespace chunkwise
