#include "ingest/offers.h"

#include "base/probe.h"
#include "ingest/offload.h"
#include "io/pacer.h"

namespace chunkwise {
namespace {

constexpr Duration kKeptFor = 5s;
constexpr Duration kLatest = 30ms;  // An offer that comes later than its commit.
// Offers take at most this part of a relay's thread.
constexpr double kShareOfThread = 0.3125;
// Commits and pulls must not wait behind a message for every relay, so those go a few at a time.
constexpr int kCellsAtOnce = 4;
constexpr Duration kSettledAfter = 1s;
constexpr Duration kBetweenGreetings = 2min;  // Less than the default of peer_idle_time.
constexpr int kCostsOfGreeting = 200;
constexpr size_t kMostBeingCut = 64;
constexpr size_t kMostKept = 1 << 16;

using IndexedSlices = std::vector<std::pair<uint32_t, TableBatch>>;

Offer cut_offer(ChunkId chunk, const ChunkBatches& batches, const CellKeys::Held& cell) {
  IndexedSlices slices;
  for (uint32_t index = 0; index < batches.size(); ++index) {
    if (auto slice = batches[index].slice(cell.keys)) slices.emplace_back(index, std::move(*slice));
  }
  return {chunk, cell.digest, squeeze(encode(slices))};
}

}  // namespace

struct Offers::SendOffers {
  static constexpr std::string_view kMethod = "ingest.send_offers";
  using Reply = Empty;

  std::vector<Offer> offers;

  CW_FIELDS(offers)
};

Offers::Offers(Env& env, ClusterView& view, const IngestSettings& settings)
    : env_(env), view_(view), settings_(settings), cells_(view), service_(env.rpc()) {
  service_.serve<SendOffers>([this](SendOffers sent) {
    for (Offer& offer : sent.offers) {
      keep(std::move(offer));
    }
    arrived_.notify();
    return Empty{};
  });
  tasks_.spawn(send_forever());
  tasks_.spawn(greet_forever());
}

void Offers::make(const ChunkInfo& chunk, const Bytes& stored) {
  if (is_offered(chunk, view_, settings_) && view_.is_relay(view_.self()) &&
      tasks_.size() < kMostBeingCut) {
    tasks_.spawn(cut(chunk, stored));
  }
}

Task<> Offers::cut(ChunkInfo chunk, Bytes stored) {
  std::map<CellId, std::shared_ptr<const CellKeys::Held>> keys;
  for (const auto& [cell, nodes] : view_.layout().cells()) {
    if (auto held = cells_.of(cell); held->keys.overlaps(chunk.bounds))
      keys[cell] = std::move(held);
  }
  auto offers = co_await attempt(offload_if_large(
      env_, chunk.bytes, [id = chunk.id, stored = std::move(stored), keys = std::move(keys)] {
        const ChunkBatches batches = unpack_chunk(stored);
        std::map<CellId, Offer> cut;
        for (const auto& [cell, held] : keys) {
          cut[cell] = cut_offer(id, batches, *held);
        }
        return cut;
      }));
  if (!offers) co_return;
  for (auto& [cell, offer] : *offers) {
    unsent_[cell].push_back(std::move(offer));
  }
  made_.notify();
}

// However many chunks there are, a relay sends each other one a message only so often.
Duration Offers::gap() const {
  const int64_t relays = 2 * std::ssize(view_.layout().cells());
  return std::chrono::duration_cast<Duration>(relays * settings_.message_cost / kShareOfThread);
}

Task<> Offers::send_forever() {
  for (Pacer pacer; true;) {
    co_await made_.wait();
    co_await env_.sleep_until(pacer.ready());
    if (unsent_.empty()) continue;
    pacer.count(env_.now(), gap());
    CellId last;
    for (int cells = 1; unsent_.upper_bound(last) != unsent_.end(); ++cells) {
      auto next = unsent_.extract(unsent_.upper_bound(last));
      last = next.key();
      send(last, std::move(next.mapped()));
      if (cells % kCellsAtOnce == 0) co_await env_.sleep(2 * kCellsAtOnce * settings_.message_cost);
    }
  }
}

// After a lull, all relays would otherwise connect to each other for the first few chunks.
Task<> Offers::greet_forever() {
  for (Time due; true; co_await env_.sleep(kSettledAfter)) {
    const auto cells = std::views::keys(view_.layout().cells());
    if (!view_.is_relay(view_.self()) || cells.size() <= kCellsAtOnce)
      due = {};
    else if (due == Time{})
      due = env_.now();
    else if (env_.now() >= due) {
      due = env_.now() + kBetweenGreetings;
      std::vector<CellId> others(cells.begin(), cells.end());
      env_.random().shuffle(others);
      for (const CellId cell : others) {
        send(cell, {});
        co_await env_.sleep(kCostsOfGreeting * settings_.message_cost);
      }
    }
  }
}

void Offers::send(CellId cell, std::vector<Offer> offers) {
  const SendOffers message{std::move(offers)};
  for (const NodeId relay : view_.relays_of(cell)) {
    capture([&] { env_.rpc().notify(view_.address_of(relay), message); });
  }
}

Task<> Offers::wait_for(std::vector<const ChunkInfo*> chunks) {
  if (!view_.is_relay(view_.self())) co_return;
  const auto is_coming = [&](const ChunkInfo* chunk) {
    return !kept_.contains(chunk->id) && is_offered(*chunk, view_, settings_) &&
           std::ranges::any_of(chunk->holders, [&](NodeId node) { return view_.is_relay(node); });
  };
  const Time end = env_.now() + kLatest + gap();
  while (std::ranges::any_of(chunks, is_coming) && co_await until(end, arrived_.wait())) {
  }
}

void Offers::keep(Offer offer) {
  for (; !arrivals_.empty() && env_.now() - arrivals_.front().first > kKeptFor;
       arrivals_.pop_front()) {
    drop(arrivals_.front().second);
  }
  if (kept_bytes_ > settings_.relay_cache_bytes || arrivals_.size() >= kMostKept) return;
  const ChunkId chunk = offer.chunk;
  drop(chunk);
  kept_bytes_ += offer.slices.size();
  kept_.emplace(chunk, std::move(offer));
  arrivals_.emplace_back(env_.now(), chunk);
}

std::optional<ChunkBatches> Offers::take(const CommittedChunk& chunk, const CellKeys::Held& keys) {
  const auto found = kept_.find(chunk.info.id);
  if (found == kept_.end()) return std::nullopt;
  std::optional<ChunkBatches> slices;
  if (found->second.digest == keys.digest) {
    CW_PROBE("ingest.offer_taken");
    slices.emplace();
    for (auto& [index, slice] : decode<IndexedSlices>(unsqueeze(found->second.slices))) {
      if (!std::ranges::binary_search(chunk.skipped, index)) slices->push_back(std::move(slice));
    }
  } else {
    CW_PROBE("ingest.offer_for_other_keys");
  }
  drop(chunk.info.id);
  return slices;
}

void Offers::drop(ChunkId chunk) {
  if (auto kept = kept_.extract(chunk)) kept_bytes_ -= kept.mapped().slices.size();
}

}  // namespace chunkwise
