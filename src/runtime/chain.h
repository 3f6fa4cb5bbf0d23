// The driver's account of one program's links, and of the rounds still needed to chain them:
// repairs where a guessed carry was wrong, then the second round of float sums. It does no I/O.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "runtime/forecast.h"
#include "runtime/link.h"

namespace chunkwise {

// A stretch of keys to run again, from a seed.
struct Rerun {
  KeyInterval interval;
  Seed seed;
};

class Chain {
 public:
  // A group's sum at loop entry.
  using Peek = std::function<double(SinkIndex, std::span<const Value> keys)>;

  // `links` are the first round's over `keys`, and `entry` is the carry before them.
  Chain(const Program& program, const KeySet& keys, std::vector<Value> entry,
        std::vector<Link> links);

  // Empty once the links chain from the entry to the end or to a stop, and none is rough.
  std::vector<Rerun> next_round(const Peek& peek);

  // Whether the last reruns are of every link, so that neighbouring results may be merged.
  bool reruns_all() const { return rerunning_all_; }

  // Puts a round's links, in key order, in place of the ones that they overlap.
  void accept(std::span<const Rerun> reruns, std::vector<Link> links);

  // Records that had to wait for the piece before them, so that none ran beside them.
  uint64_t serial_records() const;

  std::vector<Link> take_links() { return std::move(links_); }

 private:
  std::span<const Value> carry_before(size_t link) const;
  std::vector<size_t> broken_seams();
  Rerun repair(size_t first, size_t end) const;
  std::vector<CarrySample> samples_of(const Link& link) const;
  std::vector<Rerun> repair_by_forecast(size_t first);
  std::vector<Rerun> second_round(const Peek& peek);

  const Program& program_;
  const KeySet& keys_;
  std::vector<Value> entry_;
  std::vector<Link> links_;
  std::map<Key, std::vector<CarrySample>> earlier_;  // Replaced runs, by where their link begins.
  int repairs_ = 0;
  bool explained_ = true;  // Rules fitted most of the last round's forecasts.
  bool serial_ = false;
  bool rerunning_all_ = false;
  uint64_t repaired_records_ = 0;
};

}  // namespace chunkwise
