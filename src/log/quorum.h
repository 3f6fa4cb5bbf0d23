// Who is enough to elect, to commit or to confirm a read. One rule serves all three: a majority of
// sound voters, or else all the voters, with one more than a majority that have a disk or a mark to
// go by. A voter that is left out might be the only one that still has an entry, since a minority
// may have lost writes without knowing. One or two voters have no such larger set, so there a
// doubtful one counts only once other nodes have borne witness to it. tests/model checks this rule.
// Plain values.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "log/entry.h"
#include "log/status.h"

namespace chunkwise::raft {

class Tally {
 public:
  explicit Tally(size_t voters) : voters_(voters) {}

  size_t majority() const { return voters_ / 2 + 1; }
  size_t wide_quorum() const { return std::min(voters_, majority() + 1); }
  bool needs_witnesses() const { return wide_quorum() == majority(); }

  void add(Standing standing) {
    ++heard_;
    sound_ += standing == Standing::kSound ? 1 : 0;
    trusted_ += standing == Standing::kTrusted ? 1 : 0;
    doubtful_ += standing == Standing::kDoubtful && !needs_witnesses() ? 1 : 0;
    doubtful_ += standing == Standing::kWitnessed ? 1 : 0;
  }

  bool has_sound_majority() const { return sound_ >= majority(); }
  bool has_trusted_majority() const { return sound_ + trusted_ >= majority(); }
  bool has_quorum() const {
    return has_trusted_majority() ||
           (heard_ == voters_ && sound_ + trusted_ + doubtful_ >= wide_quorum());
  }

 private:
  size_t voters_;
  size_t heard_ = 0;
  size_t sound_ = 0;
  size_t trusted_ = 0;
  size_t doubtful_ = 0;
};

inline bool needs_witnesses(const Membership& membership) {
  return Tally(std::ranges::count(membership.seats, true, &Seat::voter)).needs_witnesses();
}

// Given one value for each voter, the greatest that a quorum has reached.
template <class T>
std::optional<T> quorum_value(std::vector<std::pair<T, Standing>> voters) {
  std::ranges::sort(voters, std::greater());
  Tally tally(voters.size());
  for (const auto& [value, standing] : voters) {
    tally.add(standing);
    if (tally.has_quorum()) return value;
  }
  return std::nullopt;
}

}  // namespace chunkwise::raft
