// A node's work in gathering a table: dealing rows out by key, and sorting its own into segments.
// It goes in waves of a few megabytes on the node's other threads, so it needs little memory
// however many rows there are. For the node's thread only.
#pragma once

#include <functional>

#include "exchange/spill_store.h"
#include "rows/deal.h"
#include "storage/segment.h"

namespace chunkwise::exchange {

// Rows in no order.
struct Bundle {
  StoredRows stored;
  // Their position column is yet to be moved by this much.
  std::optional<std::pair<ColumnIndex, int64_t>> move;
};

uint64_t bytes_of(std::span<const Bundle> bundles);

// Throws kScratchLost if the image is not a sound segment.
SegmentPtr open_part(ImagePtr image);

class Shuffler {
 public:
  // Takes one wave's rows between each two cuts; some may have none.
  using TakeHands = std::function<Task<>(size_t wave, std::vector<std::vector<PackedRows>>)>;

  // One call uses about `working_bytes` of memory at most, and all calls together `threads` and an
  // eighth of the node's memory.
  Shuffler(Env& env, SpillStore& spill_store, size_t threads, uint64_t working_bytes)
      : env_(env), spill_store_(spill_store), threads_(threads), working_bytes_(working_bytes) {}

  Task<std::vector<Bundle>> bundle(Account job, std::vector<PackedRows> batches);

  // These throw kInvalidInput for rows that do not fit `schema`.
  Task<rows::Sample> sample(Schema schema, std::span<const Bundle* const> bundles, size_t most);

  Task<> deal(Schema schema, std::vector<Bundle> bundles, std::vector<Key> cuts, bool with_samples,
              TakeHands take);

  // Segments whose labels tile `keys`, in key order. Throws kInvalidInput for a row outside them.
  Task<std::vector<SegmentPtr>> sort(Account job, Schema schema, std::vector<Bundle> bundles,
                                     std::vector<KeyInterval> keys, uint64_t joined_bytes);

 private:
  template <class Function>
  Task<std::invoke_result_t<Function&>> compute(uint64_t bytes, Function function);
  // Runs `step` for each number below `count`, as many at once as memory and threads allow.
  Task<> for_each(size_t count, uint64_t bytes_each, std::function<Task<>(size_t)> step) const;
  uint64_t step_bytes(uint64_t total, uint64_t wanted) const;

  Env& env_;
  SpillStore& spill_store_;
  size_t threads_;
  uint64_t working_bytes_;
  Semaphore turns_{threads_};
  Semaphore room_{env_.memory().limit() / 8};
};

}  // namespace chunkwise::exchange
