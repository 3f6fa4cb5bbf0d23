// The ledger of what one run of a job has taken on trust: that a loop or a sort which was put off
// would not have raised, that a cache's keys are apart, or that nothing has seen a model read
// ahead. The job's result is sent only once it is empty, and what the job prints only as far as it
// is sure. For the driver's thread only.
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

  // `check` says whether it holds so far, and may run passes. If not, or without one, the job
  // starts again with `ban` among its banned models.
  Entry add(std::string ban, std::function<bool()> check = {});
  // For a `check` that only looks at some objects, and so may be made at any time.
  void watch(std::string ban, std::function<bool()> check);
  // It is known to hold. Does nothing for an entry that has gone.
  void remove(Entry entry);

  // The open checks of that type.
  template <class Check>
  std::vector<const Check*> checks() const {
    std::vector<const Check*> found;
    for (const auto& [number, assumption] : open_) {
      if (const auto* const check = assumption.check.target<Check>()) found.push_back(check);
    }
    return found;
  }

  // How many of the characters that the job has printed it would also have printed in CPython.
  size_t sure_characters();
  // Makes the checks for which printed lines are waiting. It does so only between two steps of the
  // job's own code, where a use of a stand-in might have made them too. Throws as `settle` does.
  void check_for_waiting_lines();

  // Throws ModelUnfaithful unless all of them hold.
  void settle();

  bool is_busy = false;  // One of the checks, or the work that it stands for, is under way.

 private:
  struct Assumption {
    std::string ban;
    std::function<bool()> check;
    bool only_looks = false;
    size_t sure = 0;  // What had been printed when it was last known to hold.
  };

  void check(uint64_t number);

  std::map<uint64_t, Assumption> open_;
  uint64_t added_ = 0;
};

// So far, by the running job.
size_t printed_characters();

}  // namespace chunkwise
