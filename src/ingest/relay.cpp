#include "ingest/relay.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "base/versioned.h"
#include "ingest/offload.h"

namespace chunkwise {
namespace {

constexpr size_t kMaxRounds = 1024;
constexpr uint64_t kFarBehind = 50;  // Epochs.
// Within this time the nodes of a cell have come over from its last relays.
constexpr Duration kNewFor = 3s;
constexpr uint64_t kFurthestBack = 10 * kFarBehind;
constexpr size_t kFewCells = 2;
constexpr Duration kFeedWait = 500ms;
constexpr Duration kLinger = 1s;
constexpr Duration kWaitForWanted = 50ms;
// A round costs a message for each holder, and for each node unless the cell is so large that its
// nodes pace themselves. Spacing rounds by this much for each keeps the relay from spending its
// whole core on a busy log, and costs a small cell almost no delay.
constexpr Duration kPausePerMessage = 250us;
// The leader has other work, and so answers less often than its followers do.
constexpr int kLeaderPauses = 4;

}  // namespace

Relay::Relay(Env& env, ClusterView& view, Fetcher& fetcher, Offers& offers, Heartbeats& heartbeats,
             const IngestSettings& settings)
    : env_(env),
      view_(view),
      fetcher_(fetcher),
      offers_(offers),
      heartbeats_(heartbeats),
      settings_(settings),
      service_(env.rpc()) {
  service_.serve<Pull>([this](Pull pull) { return on_pull(std::move(pull)); });
  tasks_.spawn(follow_forever());
}

Task<Pull::Reply> Relay::on_pull(Pull pull) {
  if (!position_) take_over();
  furthest_puller_ = std::max(furthest_puller_, pull.after);
  if (std::exchange(pullers_[pull.node], pull.after) != pull.after) {
    heartbeats_.note_progress(pull.node, pull.after);
  }
  ++open_pulls_;
  const absl::Cleanup close = [this] {
    --open_pulls_;
    last_pull_ = env_.now();
  };
  wanted_.notify();
  if (env_.now() < new_until_) co_await within(kPullWait, go_back_for(pull.after));
  if (position_ <= pull.after && !co_await within(kPullWait, wait_for_news(pull.after))) {
    co_return std::nullopt;
  }
  if (position_ < pull.wanted && select(pull).has_room) {
    co_await attempt(within(kWaitForWanted, wait_for_news(pull.wanted.previous())));
  }
  Selection selected = select(pull);
  if (selected.rounds.empty()) {
    CW_PROBE("ingest.relay_miss");
    throw Error(ErrorCode::kStale, "the relay does not have those keys after epoch {}", pull.after);
  }
  co_return co_await offload_if_large(
      env_, selected.bytes, [rounds = std::move(selected.rounds), pull = std::move(pull)] {
        Delivery delivery;
        for (const auto& whole : rounds) {
          delivery.append(*whole, pull.after, pull.node, pull.keys);
        }
        return squeeze(encode_versioned(delivery));
      });
}

Relay::Selection Relay::select(const Pull& pull) const {
  Selection selected;
  auto round = std::ranges::upper_bound(rounds_, pull.after, {}, &Round::after);
  if (round == rounds_.begin()) return selected;
  uint64_t bytes = 0;
  uint64_t unfetched = 0;
  for (--round; round != rounds_.end() && round->cell->keys.contains(pull.keys); ++round) {
    selected.rounds.push_back(round->delivery);
    bytes += round->bytes;
    unfetched += round->delivery->unfetched_bytes();
    // A node gets about its share of a round, unless the cell is very small.
    selected.bytes = bytes * kCopies / std::max(view_.cell_size(), kCopies);
    if (bytes + unfetched >= settings_.delivery_bytes) return selected;
  }
  selected.has_room = round == rounds_.end();
  return selected;
}

Task<> Relay::wait_for_news(Epoch after) {
  while (position_ <= after) {
    if (failing_) throw Error(ErrorCode::kUnavailable, "the relay cannot get new epochs");
    co_await progressed_.wait();
  }
}

Task<> Relay::follow_forever() {
  for (bool busy = false; true;) {
    if ((open_pulls_ == 0 && env_.now() - last_pull_ > kLinger) || !position_) {
      restart();
      pullers_.clear();
      back_to_.reset();
      position_ = {};
      failing_ = false;
      co_await wanted_.wait();
      continue;
    }
    if (back_to_) {
      CW_PROBE("ingest.relay_went_back");
      restart();
      position_ = *std::exchange(back_to_, std::nullopt);
      has_gone_back_ = true;
      progressed_.wake_all();
    }
    has_gone_back_ = has_gone_back_ && env_.now() < new_until_ + kNewFor;
    // It has been away, and its cell has gone on without it.
    if (!has_gone_back_ && furthest_puller_.value > position_.value + kFarBehind) {
      CW_PROBE("ingest.relay_skipped_ahead");
      restart();
      position_ = furthest_puller_;
    }
    std::optional<Feed> spared;
    if (busy && view_.layout().cells().size() > kFewCells) {
      spared = co_await fetcher_.read_feed_from_follower(position_);
    }
    // When the log is slow its nodes wait, since asking it themselves would only make it slower.
    Result<Feed> feed = co_await attempt([&]() -> Task<Feed> {
      if (spared) co_return std::move(*spared);
      co_return co_await fetcher_.read_feed_as_relay(position_, kFeedWait);
    });
    busy = feed && feed->horizon.epoch > position_;
    if (feed) {
      failing_ = !co_await attempt(fetch_round(feed.take(), /*from_leader=*/!spared));
      if (!failing_) continue;
    } else if (feed.error().code() == ErrorCode::kStale) {
      failing_ = true;
    }
    if (position_ < view_.epoch()) restart();
    progressed_.wake_all();
    co_await env_.sleep(50ms);
  }
}

Task<> Relay::fetch_round(Feed feed, bool from_leader) {
  if (feed.horizon.epoch == position_) co_return;
  const Time started = env_.now();
  Round round{position_, offers_.cells().of(view_.cell())};
  Delivery delivery = Delivery::outline(std::move(feed), round.cell->keys);
  std::vector<const ChunkInfo*> chunks;
  chunks.reserve(delivery.writes.size());
  for (const DeliveredWrite& write : delivery.writes) {
    chunks.push_back(&std::get<CommittedChunk>(write.content).info);
  }
  co_await offers_.wait_for(std::move(chunks));
  const size_t sources = take_offers(delivery, *round.cell);
  delivery = co_await fetcher_.fetch(std::move(delivery), round.cell->keys,
                                     largest_relayed(view_.layout(), settings_));
  co_await attempt(fetcher_.describe_unfetched(delivery));
  const uint64_t bytes = delivery.memory_bytes();
  round.delivery = co_await offload_if_large(env_, bytes, [whole = std::move(delivery)]() mutable {
    whole.merge_slices();
    return std::make_shared<const Delivery>(std::move(whole));
  });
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

  const size_t nodes = std::min(view_.cell_size(), kSmallCell);
  const size_t other_relays = 2 * (std::max<size_t>(view_.layout().cells().size(), 1) - 1);
  co_await env_.sleep_until(started + (nodes + sources) * kPausePerMessage +
                            other_relays * (from_leader ? kLeaderPauses : 1) *
                                settings_.message_cost);
}

size_t Relay::take_offers(Delivery& delivery, const CellKeys::Held& cell) {
  std::set<NodeId> sources;
  for (DeliveredWrite& write : std::exchange(delivery.writes, {})) {
    const CommittedChunk& chunk = std::get<CommittedChunk>(write.content);
    if (auto slices = offers_.take(chunk, cell)) {
      for (TableBatch& slice : *slices) {
        delivery.writes.push_back({write.epoch, std::move(slice)});
      }
    } else {
      sources.insert(chunk.info.holders.front());
      delivery.writes.push_back(std::move(write));
    }
  }
  return sources.size();
}

// The nodes of a large cell are a few epochs apart, and each that it missed would fetch for itself.
void Relay::take_over() {
  restart();
  if (view_.cell_size() <= kSmallCell) return;
  const Epoch earlier{position_.value - std::min(position_.value - 1, kFarBehind / 2)};
  position_ = std::min(position_, std::max(earlier, view_.trim()));
  new_until_ = env_.now() + kNewFor;
}

// Slow relays leave their nodes far apart.
Task<> Relay::go_back_for(Epoch after) {
  const Epoch first = rounds_.empty() ? position_ : rounds_.front().after;
  if (after >= first || after < view_.trim() || after.value + kFurthestBack < position_.value)
    co_return;
  back_to_ = std::min(after, back_to_.value_or(after));
  while (back_to_) {
    co_await progressed_.wait();
  }
}

void Relay::restart() {
  rounds_.clear();
  cached_bytes_ = 0;
  position_ = view_.epoch();
}

}  // namespace chunkwise
