// The last nodes that have asked this one for a vote or for testimony, since it last saw the log
// commit. Members ask their seeds, so a seed knows where they are even if its disk does not. A
// plain value.
#pragma once

#include <vector>

#include "io/network.h"
#include "log/state_machine.h"

namespace chunkwise::raft {

class Callers {
 public:
  void note(const Address& caller, Epoch committed) {
    if (std::exchange(committed_, committed) != committed) callers_.clear();
    std::erase(callers_, caller);
    callers_.push_back(caller);
    if (callers_.size() > kMost) callers_.erase(callers_.begin());
  }

  std::vector<Address> since(Epoch committed) const {
    return committed == committed_ ? callers_ : std::vector<Address>();
  }

 private:
  static constexpr size_t kMost = 32;

  Epoch committed_;
  std::vector<Address> callers_;
};

}  // namespace chunkwise::raft
