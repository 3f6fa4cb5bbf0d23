// Which stamps of earlier leaders lie in the history of a later one, as far as that has said so.
// After an election, every node asks about such a stamp. A node that passes their calls on answers
// them from this. A plain value.
#pragma once

#include <algorithm>
#include <deque>

#include "log/entry.h"

namespace chunkwise::raft {

class ConfirmedStamps {
 public:
  // A log that has `later` has `earlier` too.
  void note(Stamp earlier, Stamp later) {
    if (!earlier.epoch || tag_of(earlier) == tag_of(later)) return;
    const auto known = std::ranges::find(spans_, tags_of(earlier, later), &Span::tags);
    if (known != spans_.end()) {
      known->through = std::max(known->through, earlier.epoch);
      return;
    }
    if (spans_.size() == kMostSpans) spans_.pop_front();
    spans_.push_back({tags_of(earlier, later), earlier.epoch});
  }

  // One leader writes one history, so that holds for all that each of the two wrote before.
  bool has(Stamp earlier, Stamp later) const {
    const auto known = std::ranges::find(spans_, tags_of(earlier, later), &Span::tags);
    return known != spans_.end() && earlier.epoch <= known->through;
  }

 private:
  using Tags = std::pair<uint32_t, uint32_t>;
  struct Span {
    Tags tags;
    Epoch through;
  };

  static constexpr size_t kMostSpans = 16;

  static Tags tags_of(Stamp earlier, Stamp later) { return {tag_of(earlier), tag_of(later)}; }

  std::deque<Span> spans_;  // Oldest first.
};

}  // namespace chunkwise::raft
