// The driver's account of one program's links, and of the rounds still needed to chain them:
// repairs where a guessed carry was wrong, then the second round of float sums. It does no I/O.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "runtime/forecast.h"
#include "runtime/lanes.h"

namespace chunkwise {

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

  // Whether they are lanes, whose pieces must hand their carries on.
  bool relays() const { return relaying_; }

  // Puts a round's links, in key order, in place of the ones that they overlap.
  void accept(std::span<const Rerun> reruns, std::vector<Link> links);

  // Records that had to wait for the piece before them, so that none ran beside them.
  uint64_t serial_records() const;

  std::vector<Link> take_links() { return std::move(links_); }

 private:
  // How seams are repaired. Each way is tried for as long as it gets on.
  enum class Way : uint8_t { kLanes, kForecasts, kLongerLanes, kSerial };

  std::span<const Value> carry_before(size_t link) const;
  std::vector<size_t> broken_seams();
  std::vector<Rerun> repair(std::span<const size_t> broken);
  std::vector<Rerun> repair_in_lanes(const BrokenSeams& seams);
  void lengthen_lanes(const BrokenSeams& seams);
  std::vector<CarrySample> samples_of(const Link& link) const;
  std::vector<Rerun> repair_by_forecast(size_t first);
  std::vector<Rerun> second_round(const Peek& peek);

  const Program& program_;
  const KeySet& keys_;
  std::vector<Value> entry_;
  std::vector<Link> links_;
  std::map<Key, std::vector<CarrySample>> earlier_;  // Replaced runs, by where their link begins.
  Way way_ = Way::kLanes;
  int repairs_ = 0;
  int forecasts_ = 0;
  int lengthenings_ = 0;
  size_t last_broken_ = 0;
  uint64_t least_lane_ = 0;
  bool explained_ = true;  // Rules fitted most of the last round's forecasts.
  bool rerunning_all_ = false;
  bool relaying_ = false;
  bool had_long_lanes_ = false;
  uint64_t waited_records_ = 0;  // Of the longest repair in each round.
};

}  // namespace chunkwise
