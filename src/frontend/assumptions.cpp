#include "frontend/assumptions.h"

#include "frontend/hooks/table_object.h"

namespace chunkwise {

AssumptionLedger::Entry AssumptionLedger::add(std::string ban, std::function<bool()> check) {
  open_[++added_] = {std::move(ban), std::move(check)};
  return {added_};
}

void AssumptionLedger::remove(Entry entry) {
  // Freeing its check may free the objects of the job, and so come back here.
  const auto removed = open_.extract(entry.number);
}

// The newest comes first, since its check may do an earlier one's work too.
void AssumptionLedger::settle() {
  while (!open_.empty()) {
    const auto newest = open_.extract(std::prev(open_.end()));
    const Assumption& assumption = newest.mapped();
    if (!assumption.check || !assumption.check()) give_up_model(assumption.ban);
  }
}

}  // namespace chunkwise
