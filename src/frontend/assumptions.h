// The ledger of what one run of a job has taken on trust: that a loop or a sort which was put off
// would not have raised, that a cache's keys are apart, or that nothing has seen a model read
// ahead. The job's result is sent only once it is empty. For the driver's thread only.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

namespace chunkwise {

class AssumptionLedger {
 public:
  struct Entry {
    uint64_t number = 0;  // Zero is none.
  };

  // `check` says whether it holds. If not, or without one, the job starts again with `ban` among
  // its banned models.
  Entry add(std::string ban, std::function<bool()> check = {});
  // It is known to hold. Does nothing for an entry that has gone.
  void remove(Entry entry);

  bool empty() const { return open_.empty(); }

  // The open checks of that type.
  template <class Check>
  std::vector<const Check*> checks() const {
    std::vector<const Check*> found;
    for (const auto& [number, assumption] : open_) {
      if (const auto* const check = assumption.check.target<Check>()) found.push_back(check);
    }
    return found;
  }

  // Throws ModelUnfaithful unless all of them hold.
  void settle();

 private:
  struct Assumption {
    std::string ban;
    std::function<bool()> check;
  };

  std::map<uint64_t, Assumption> open_;
  uint64_t added_ = 0;
};

}  // namespace chunkwise
