// A node's work in gathering a table: dealing rows out by key, and making parts of its own. It goes
// in waves of a few megabytes on the node's other threads, so it needs little memory however many
// rows there are. For the node's thread only.
#pragma once

#include <functional>

#include "exchange/piles.h"
#include "exchange/placement.h"
#include "storage/segment.h"

namespace chunkwise::exchange {

// All of it throws kInvalidInput for rows that do not fit `schema`.
class Shuffler {
 public:
  // Takes one wave's rows between each two cuts; some may have none.
  using TakeHands = std::function<Task<>(std::vector<std::vector<PackedRows>>)>;

  // One call uses about `working_bytes` of memory at most, and all calls together `threads` and an
  // eighth of the node's memory.
  Shuffler(Env& env, SpillStore& spill_store, size_t threads, uint64_t working_bytes)
      : env_(env), spill_store_(spill_store), threads_(threads), working_bytes_(working_bytes) {}

  // For a node with that much of a table.
  uint64_t count_buckets(uint64_t bytes) const;
  uint64_t bytes_of_wave(uint64_t hands, const RowFolds& folds) const;
  // Whether that much can be dealt to so many hands, and each still be worth a batch.
  bool fills_hands(uint64_t bytes, uint64_t hands) const;

  Task<rows::Sample> sample(Schema schema, Batches batches, size_t count);

  // The two kinds of cuts are as for deal_wave.
  Task<> deal(Schema schema, Batches batches, std::vector<Key> cuts, std::vector<Key> finer,
              RowFolds folds, TakeHands take);

  // Parts whose labels tile `keys`, in key order.
  Task<std::vector<SegmentPtr>> make_parts(Account job, Schema schema, Batches batches,
                                           std::vector<KeyInterval> keys, Blocking blocking);

 private:
  // Into piles of about `pile_bytes`, at `cuts` or else at those of a sample.
  Task<std::vector<Pile>> divide(const Account& job, const Schema& schema, Batches batches,
                                 std::vector<KeyInterval> keys, uint64_t pile_bytes,
                                 std::optional<std::vector<Key>> cuts);
  Task<> fill(const Account& job, const Schema& schema, Batches batches, std::span<Pile> piles);

  template <class Function>
  Task<std::invoke_result_t<Function&>> compute(uint64_t bytes, Function function);
  // Runs `step` for each number below `count`, as many at once as memory and threads allow.
  Task<> for_each(size_t count, uint64_t bytes_each, std::function<Task<>(size_t)> step) const;
  uint64_t step_bytes(uint64_t wanted) const;
  uint64_t most_hands() const;
  uint64_t bytes_of_pile(uint64_t total, bool is_bucket) const;

  Env& env_;
  SpillStore& spill_store_;
  size_t threads_;
  uint64_t working_bytes_;
  Semaphore turns_{threads_};
  Semaphore room_{env_.memory().limit() / 8};
};

}  // namespace chunkwise::exchange
