#include "ingest/relay.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "ingest/offload.h"

namespace chunkwise {
namespace {

constexpr size_t kMaxRounds = 1024;
constexpr Duration kFeedWait = 500ms;
constexpr Duration kLinger = 1s;
// A round costs a message for each node and each holder. Spacing rounds by this much for each keeps
// the relay from spending its whole core on a busy log, and costs a small cell almost no delay.
constexpr Duration kPausePerMessage = 250us;
// A message can take all of that on a small virtual machine. A large cell therefore pauses longer,
// which also spares the log's leader, since it answers every relay once a round.
constexpr size_t kSmallCell = 8;
constexpr Duration kPausePerFurtherNode = 750us;

}  // namespace

Relay::Relay(Env& env, ClusterView& view, Fetcher& fetcher, const IngestSettings& settings)
    : env_(env),
      view_(view),
      fetcher_(fetcher),
      settings_(settings),
      listening_(view.listen([this](const LayoutChange*) { keys_.reset(); })),
      service_(env.rpc()),
      pings_(env.rpc(), Priority::kUrgent) {
  pings_.serve<PingRelay>([](PingRelay) { return Empty{}; });
  service_.serve<Pull>([this](Pull pull) { return on_pull(std::move(pull)); });
  tasks_.spawn(follow_forever());
}

Task<Pull::Reply> Relay::on_pull(Pull pull) {
  if (!position_) restart();
  ++open_pulls_;
  const absl::Cleanup close = [this] {
    --open_pulls_;
    last_pull_ = env_.now();
  };
  wanted_.notify();
  if (position_ <= pull.after && !co_await within(kPullWait, wait_for_news(pull.after))) {
    co_return std::nullopt;
  }

  auto round = std::ranges::upper_bound(rounds_, pull.after, {}, &Round::after);
  if (round != rounds_.begin()) --round;
  std::vector<std::shared_ptr<const Delivery>> rounds;
  uint64_t bytes = 0;
  uint64_t unfetched = 0;
  for (; round != rounds_.end() && bytes + unfetched < settings_.delivery_bytes; ++round) {
    if ((rounds.empty() && round->after > pull.after) || !round->keys->contains(pull.keys)) break;
    rounds.push_back(round->delivery);
    bytes += round->bytes;
    unfetched += round->delivery->unfetched_bytes();
  }
  if (rounds.empty()) {
    CW_PROBE("ingest.relay_miss");
    throw Error(ErrorCode::kStale, "the relay does not have those keys after epoch {}", pull.after);
  }
  co_return co_await offload_if_large(env_, bytes,
                                      [rounds = std::move(rounds), pull = std::move(pull)] {
                                        Delivery delivery;
                                        for (const auto& whole : rounds) {
                                          delivery.append(*whole, pull.after, pull.node, pull.keys);
                                        }
                                        return delivery;
                                      });
}

Task<> Relay::wait_for_news(Epoch after) {
  while (position_ <= after) {
    if (failing_) throw Error(ErrorCode::kUnavailable, "the relay cannot get new epochs");
    co_await progressed_.wait();
  }
}

Task<> Relay::follow_forever() {
  while (true) {
    if ((open_pulls_ == 0 && env_.now() - last_pull_ > kLinger) || !position_) {
      restart();
      position_ = {};
      failing_ = false;
      co_await wanted_.wait();
      continue;
    }
    // When the log is slow its nodes wait, since asking it themselves would only make it slower.
    Result<Feed> feed = co_await attempt(fetcher_.read_feed(position_, kLastEpoch, kFeedWait));
    if (feed) {
      failing_ = !co_await attempt(fetch_round(feed.take()));
      if (!failing_) continue;
    } else if (feed.error().code() == ErrorCode::kStale) {
      failing_ = true;
    }
    if (position_ < view_.epoch()) restart();
    progressed_.wake_all();
    co_await env_.sleep(50ms);
  }
}

Task<> Relay::fetch_round(Feed feed) {
  if (feed.horizon.epoch == position_) co_return;
  const Time started = env_.now();
  std::set<NodeId> sources;
  for (const CommittedChunk& chunk : feed.chunks) {
    sources.insert(chunk.info.holders.front());
  }
  Round round{position_, cell_keys()};
  // Where each node's share of a chunk is worth a message of its own, passing it through here would
  // save none, and would make one thread carry all of the cell's writes.
  const uint64_t largest = settings_.relayed_bytes * view_.layout().nodes().size();
  round.delivery = std::make_shared<const Delivery>(co_await fetcher_.fetch(
      Delivery::outline(std::move(feed), *round.keys), *round.keys, largest));
  round.bytes = round.delivery->memory_bytes();
  position_ = round.delivery->horizon.epoch;
  cached_bytes_ += round.bytes;
  rounds_.push_back(std::move(round));
  while (rounds_.size() > 1 &&
         (cached_bytes_ > settings_.relay_cache_bytes || rounds_.size() > kMaxRounds)) {
    cached_bytes_ -= rounds_.front().bytes;
    rounds_.pop_front();
  }
  failing_ = false;
  progressed_.wake_all();

  auto cell = view_.layout().cells().find(view_.cell());
  const size_t nodes = cell == view_.layout().cells().end() ? 0 : cell->second.size();
  co_await env_.sleep_until(started + (nodes + sources.size()) * kPausePerMessage +
                            (std::max(nodes, kSmallCell) - kSmallCell) * kPausePerFurtherNode);
}

void Relay::restart() {
  rounds_.clear();
  cached_bytes_ = 0;
  position_ = view_.epoch();
}

std::shared_ptr<const TableKeys> Relay::cell_keys() {
  if (keys_) return keys_;
  const Layout& layout = view_.layout();
  TableKeys::Intervals intervals;
  if (auto cell = layout.cells().find(view_.cell()); cell != layout.cells().end()) {
    for (const NodeId node : cell->second) {
      for (const Range* range : layout.ranges_on(node)) {
        intervals[range->table].push_back(range->keys);
      }
    }
  }
  return keys_ = std::make_shared<const TableKeys>(std::move(intervals));
}

}  // namespace chunkwise
