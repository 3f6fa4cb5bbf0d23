#include "exchange/broadcast.h"

#include "base/checksum.h"
#include "base/compression.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "exchange/mirrors.h"

namespace chunkwise::exchange {
namespace {

// The stages of a pass may take turns.
constexpr size_t kKept = 2;
// Before they are compressed.
constexpr uint64_t kLeastSliceBytes = 256 << 10;
constexpr uint64_t kMostSliceBytes = 768 << 10;
constexpr size_t kSlicesAtOnce = 4;

Error damaged() {
  return {ErrorCode::kScratchLost, "values that the job spilled to disk have gone bad"};
}

}  // namespace

std::shared_ptr<Broadcasts::Entry> Broadcasts::find(const Broadcast& broadcast) const {
  const auto found = std::ranges::find(entries_, broadcast, &Entry::broadcast);
  return found == entries_.end() ? nullptr : *found;
}

std::shared_ptr<Broadcasts::Entry> Broadcasts::find_or_add(const Broadcast& broadcast) {
  std::shared_ptr<Entry> entry = find(broadcast);
  if (!entry) entry = std::make_shared<Entry>(broadcast);
  std::erase(entries_, entry);
  entries_.push_back(entry);
  if (entries_.size() > kKept) entries_.pop_front();
  return entry;
}

template <class Make>
Future<ImagePtr> Broadcasts::image_of(const Broadcast& broadcast, Make make) {
  const std::shared_ptr<Entry> entry = find_or_add(broadcast);
  if (entry->image) return entry->image->future();
  // Others may be waiting for it when its first caller is cancelled.
  tasks_.spawn([this, entry, make = std::move(make)]() mutable -> Task<> {
    Result<ImagePtr> image = co_await attempt(make());
    if (!image.ok()) std::erase(entries_, entry);
    entry->image->resolve(std::move(image));
  });
  return entry->image.emplace().future();
}

Task<Broadcast> Broadcasts::add(Bytes bytes, std::set<NodeId> readers) {
  auto [broadcast, whole] = co_await env_.offload([bytes = std::move(bytes)]() mutable {
    const Broadcast name{checksum(bytes), bytes.size()};
    return std::pair(name, std::move(bytes));
  });
  const Layout& layout = view_.layout();
  const uint64_t cell_size = 1 + layout.nodes().size() / std::max<size_t>(layout.cells().size(), 1);
  broadcast.slice_bytes =
      std::clamp(broadcast.bytes / cell_size, kLeastSliceBytes, kMostSliceBytes);
  if (readers.size() >= kLeastReadersToCompressFor && CW_OPTIMISE("mirrored_broadcasts")) {
    fit_to_readers(broadcast, router_, readers);
  }
  co_await image_of(broadcast, [this, whole = std::move(whole)]() mutable {
    return spill_store_.keep(account_, std::move(whole));
  });
  co_return broadcast;
}

Task<ImagePtr> Broadcasts::open(Inventory inventory, Broadcast broadcast) {
  ImagePtr image;
  if (inventory.space.driver != view_.self()) {
    image = co_await image_of(broadcast, [=, this] { return assemble(inventory, broadcast); });
  } else if (const std::shared_ptr<Entry> entry = find(broadcast)) {
    image = co_await entry->image->future();
  } else {
    throw Error(ErrorCode::kUnavailable, "the round that has these arguments is over");
  }
  // This node or the driver's may have spilled it.
  const auto sum = [image] { return checksum(image->read(0, image->bytes().size())); };
  Result<uint64_t> found = co_await attempt(env_.offload(sum));
  if (!found.ok() || *found != broadcast.checksum) throw damaged();
  co_return image;
}

Task<ImagePtr> Broadcasts::assemble(Inventory inventory, Broadcast broadcast) {
  CW_PROBE("exchange.broadcast_fetched");
  const uint64_t count = broadcast.slices();
  const auto whole =
      co_await env_.offload([=] { return std::make_shared<Bytes>(broadcast.bytes, '\0'); });
  const auto fill = [&](uint64_t slice) -> Task<> {
    Bytes bytes = co_await fetch(
        {inventory, broadcast, slice, mirrors_above(router_, inventory, broadcast, slice)});
    co_await env_.offload([whole, broadcast, slice, bytes = std::move(bytes)] {
      const std::span<char> rest = std::span(*whole).subspan(slice * broadcast.slice_bytes);
      const std::span<char> plain = rest.first(std::min(broadcast.slice_bytes, rest.size()));
      if (broadcast.is_mirrored()) return decompress_into(bytes, plain);
      bytes.copy(plain.data(), plain.size());
    });
  };
  // Nodes begin at different slices, so that all mirrors are at work from the start.
  const uint64_t first = env_.random().below(count);
  Completions<> running;
  for (uint64_t next = 0; next < count || running.pending() > 0;) {
    if (next < count && running.pending() < kSlicesAtOnce) {
      running.add(fill((first + next++) % count));
    } else {
      (co_await running.next()).result.take();
    }
  }
  co_return co_await spill_store_.keep(account_, std::move(*whole));
}

Task<Bytes> Broadcasts::serve(FetchSlice call) {
  if (call.inventory.space.driver == view_.self()) return cut_slice(call.broadcast, call.slice);
  return mirror(std::move(call));
}

// A late call for an earlier round must not push out what the present one needs.
Task<Bytes> Broadcasts::cut_slice(Broadcast broadcast, uint64_t slice) {
  const std::shared_ptr<Entry> entry = find(broadcast);
  if (!entry) throw Error(ErrorCode::kUnavailable, "the round that has these arguments is over");
  const ImagePtr image = co_await entry->image->future();
  co_return co_await env_.offload([=] {
    auto plain =
        capture([&] { return image->read(slice * broadcast.slice_bytes, broadcast.slice_bytes); });
    if (!plain.ok()) throw damaged();
    return broadcast.is_mirrored() ? compress(*plain, /*level=*/1) : Bytes(*plain);
  });
}

Task<Bytes> Broadcasts::mirror(FetchSlice call) {
  const std::shared_ptr<Entry> entry = find_or_add(call.broadcast);
  const std::pair place(call.slice, call.above.size());
  const auto [slice, is_new] = entry->mirrored.try_emplace(place);
  const Future<Bytes> bytes = slice->second.future();
  if (is_new) {
    tasks_.spawn([this, entry, call, place]() -> Task<> {
      Semaphore::Permit turn;
      if (call.above.empty()) turn = co_await mirroring_.acquire();
      Result<Bytes> fetched = co_await attempt(fetch(call));
      const bool has_failed = !fetched.ok();
      entry->mirrored.at(place).resolve(std::move(fetched));
      if (has_failed) entry->mirrored.erase(place);
    });
  }
  co_return co_await bytes;
}

// From the nearest mirror. It is given up on soon, and the driver's node is asked in its place.
Task<Bytes> Broadcasts::fetch(FetchSlice call) {
  const NodeId driver = call.inventory.space.driver;
  if (!call.above.empty()) {
    const NodeId from = call.above.back();
    call.above.pop_back();
    if (from == view_.self()) co_return co_await mirror(std::move(call));
    FetchSlice impatient = call;
    impatient.inventory.age_nanoseconds = 0;
    Result<Bytes> slice = co_await attempt(router_.call(from, std::move(impatient)));
    if (slice.ok()) co_return slice.take();
    CW_PROBE("exchange.mirror_passed_over");
  }
  Result<Bytes> slice = co_await attempt(router_.call(driver, std::move(call)));
  // Nothing is lost, since the driver's node has it. Other holders may do better.
  if (!slice.ok() && slice.error().culprit()) {
    throw Error(ErrorCode::kUnavailable, "{}", slice.error().what());
  }
  co_return slice.take();
}

}  // namespace chunkwise::exchange
