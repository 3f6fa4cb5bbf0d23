// The driver's account of one program's links, and of the rounds still needed to chain them:
// repairs where a guessed carry was wrong, then the second round of float sums. It does no I/O.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "runtime/forecast.h"
#include "runtime/lanes.h"
#include "runtime/rough_links.h"

namespace chunkwise {

// The rest of a leading key, from its first broken seam.
struct HotKey {
  Rerun rerun;
  Value value;
  uint64_t records = 0;
  std::vector<std::pair<Key, uint64_t>> cuts;  // Where its pieces begin, and the records before.
  size_t rank = 0;                             // How many have at least as many records.
  std::vector<KeyInterval> parts;              // The rest of its keys have no records.
};

// State that outlives the leading key has to go from piece to piece, and is too large for that.
struct CarryGrew {};

// What a hot key came to. Its links chain from its seed, over the first part of its keys or all.
struct SplitKey {
  std::vector<Link> links;
  // If set, the last link has no calls yet. This gives them, from the sums before that link.
  std::function<Link(const SumSoFar&)> make_calls;
};

class Chain {
 public:
  // `links` are the first round's over `keys`, and `entry` is the carry before them. If the links
  // are to stay `apart`, each must end up able to be a seed. A relayed program needs a `leg`, and
  // no first round. With one, next_round() may throw CarryGrew.
  Chain(const Program& program, const KeySet& keys, std::vector<Value> entry,
        std::vector<Link> links, bool apart, std::optional<Leg> leg = {}, bool is_relayed = false);

  // To be asked before each further round. It gives, once, the keys that the first round skipped as
  // their state grows, or else those that a repair is unlikely to mend.
  std::vector<HotKey> take_hot_keys();
  // As `accept`, for links that are not to be run again with all the others.
  void settle(const Rerun& rerun, SplitKey split);

  // Empty once the links chain from the entry to the end or to a stop, and none is rough.
  std::vector<Rerun> next_round(const SumSoFar& at_entry);

  // The stretches of which the last reruns cover every link, so that results there may be merged.
  // None for repairs.
  const std::vector<KeyInterval>& merged_runs() const { return merged_runs_; }

  // Whether they are lanes, whose pieces must hand their carries on.
  bool relays() const { return relaying_; }

  // Puts a round's links, in key order, in place of the ones that they overlap.
  void accept(std::span<const Rerun> reruns, std::vector<Link> links);

  // Records that had to wait for the piece before them, so that none ran beside them.
  uint64_t serial_records() const;
  // The most records that a single lane has run of one leading key whose state grows.
  uint64_t longest_key_lane() const { return longest_key_lane_; }

  // The last one's carry out is unsealed and, if they stay apart, each one's carry in.
  std::vector<Link> take_links();

 private:
  // How seams are repaired. Each way is tried for as long as it gets on.
  enum class Way : uint8_t { kLanes, kForecasts, kLongerLanes, kSerial, kRelay };

  // What has been tried since the links last chained.
  struct Tries {
    Way way = Way::kLanes;
    int repairs = 0;
    int forecasts = 0;
    int lengthenings = 0;
    int group_lanes = 0;
    size_t last_broken = 0;
    uint64_t least_lane = 0;
    bool explained = true;  // Rules fitted most of the last round's forecasts.
  };

  std::span<const Value> carry_before(size_t link) const;
  bool has_carry_before(size_t link) const;
  void take_windows(std::span<Link> links);
  bool can_start_at(size_t link) const;
  std::vector<Rerun> with_windows(std::vector<Rerun> reruns);
  std::vector<Rerun> ask_for_windows() const;
  bool marks_group_ends() const;
  void mark_group_ends();
  void leave_out_gaps(Rerun& lane) const;
  std::vector<size_t> broken_seams();
  void require_small_carry(const BrokenSeams& seams) const;
  std::vector<Rerun> relay_from(size_t link);
  std::vector<Rerun> repair(std::span<const size_t> broken);
  std::vector<Rerun> repair_groups(std::span<const size_t> broken);
  std::vector<Rerun> repair_in_lanes(const BrokenSeams& seams);
  bool pass_over_idle_links(std::vector<Rerun>& lanes) const;
  bool is_hopeless(const BrokenSeams& seams) const;
  void lengthen_lanes(const BrokenSeams& seams);
  std::vector<CarrySample> samples_of(const Link& link) const;
  std::vector<Rerun> repair_by_forecast(size_t first);
  void make_late_calls(const SumSoFar& at_entry);
  std::vector<Rerun> second_round(const SumSoFar& at_entry);
  void accept_merged(std::vector<Link> links);

  const Program& program_;
  const KeySet& keys_;
  const bool apart_;
  const std::optional<Leg> leg_;
  std::vector<Value> entry_;
  Windows windows_;  // All that have come.
  std::vector<Link> links_;
  std::map<Key, std::vector<CarrySample>> earlier_;  // Replaced runs, by where their link begins.
  Tries tries_;
  uint64_t longest_key_lane_ = 0;
  std::set<Key> settled_;                                           // Where such links begin.
  std::map<Key, std::function<Link(const SumSoFar&)>> late_calls_;  // Likewise.
  std::set<Key> marked_ends_;                                       // By their leading keys.
  std::vector<KeyInterval> merged_runs_;
  bool has_given_keys_ = false;
  bool relaying_ = false;
  bool is_slow_ = false;         // Whether `waited_records_` may be a large part of all.
  uint64_t waited_records_ = 0;  // Of the longest repair in each round.
};

}  // namespace chunkwise
