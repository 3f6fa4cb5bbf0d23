#include "exchange/annex.h"

#include "base/checksum.h"
#include "base/probe.h"

namespace chunkwise::exchange {
namespace {

// The stages of a pass may take turns.
constexpr size_t kKept = 2;

}  // namespace

template <class Make>
Task<ImagePtr> Annexes::find_or_make(Annex annex, Make make) {
  const auto found = std::ranges::find(entries_, annex, &Entry::annex);
  const bool is_new = found == entries_.end();
  const auto entry = is_new ? std::make_shared<Entry>(annex) : *found;
  if (!is_new) entries_.erase(found);
  entries_.push_back(entry);
  if (entries_.size() > kKept) entries_.pop_front();
  if (is_new) {
    // Others may be waiting for it when its first caller is cancelled.
    tasks_.spawn([this, entry, make = std::move(make)]() mutable -> Task<> {
      Result<ImagePtr> image = co_await attempt(make());
      if (!image.ok()) std::erase(entries_, entry);
      entry->image.resolve(std::move(image));
    });
  }
  co_return co_await entry->image.future();
}

Task<Annex> Annexes::add(Bytes bytes) {
  auto [annex, whole] = co_await env_.offload([bytes = std::move(bytes)]() mutable {
    const Annex name{checksum(bytes), bytes.size()};
    return std::pair(name, std::move(bytes));
  });
  auto keep = [this, whole = std::move(whole)]() mutable {
    return shelf_.keep(account_, std::move(whole));
  };
  co_await find_or_make(annex, std::move(keep));
  co_return annex;
}

// A late call for an earlier round must not push out what the present one needs.
Task<ImagePtr> Annexes::find(Annex annex) {
  const auto found = std::ranges::find(entries_, annex, &Entry::annex);
  if (found == entries_.end()) {
    throw Error(ErrorCode::kUnavailable, "the round that has these arguments is over");
  }
  co_return co_await (*found)->image.future();
}

Task<ImagePtr> Annexes::fetch(Inventory inventory, Annex annex, NodeId from) {
  if (!from) return find(annex);
  return find_or_make(annex, [this, inventory, annex, from]() -> Task<ImagePtr> {
    CW_PROBE("exchange.annex_fetched");
    Bytes whole;
    whole.reserve(annex.bytes);
    while (whole.size() < annex.bytes) {
      const FetchAnnex call{inventory, annex, whole.size()};
      Result<Bytes> slice = co_await attempt(courier_.call(from, call));
      // Nothing is lost, since the driver's node has it. Other holders may do better.
      if (!slice.ok()) throw Error(ErrorCode::kUnavailable, "{}", slice.error().what());
      whole += *slice;
    }
    co_return co_await shelf_.keep(account_, std::move(whole));
  });
}

}  // namespace chunkwise::exchange
