// The ledger of what one run of a job has taken on trust: that a loop or a sort which was put off
// would not have raised, or that nothing has seen a model read ahead. The job's result is sent only
// once it is empty. For the driver's thread only.
#pragma once

#include <functional>
#include <map>
#include <string>

namespace chunkwise {

class AssumptionLedger {
 public:
  struct Entry {
    uint64_t number = 0;  // Zero is none.
  };

  // `check` must remove the entry if the assumption holds. One that stays starts the job again,
  // with `ban` among its banned models.
  Entry add(std::string ban, std::function<void()> check = {});
  // It is known to hold. Does nothing for an entry that has gone.
  void remove(Entry entry);

  // Throws ModelUnfaithful unless all of them hold.
  void settle();

 private:
  struct Assumption {
    std::string ban;
    std::function<void()> check;
  };

  std::map<uint64_t, Assumption> open_;
  uint64_t added_ = 0;
};

}  // namespace chunkwise
