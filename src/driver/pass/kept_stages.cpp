#include "driver/pass/kept_stages.h"

#include <algorithm>

#include "base/checksum.h"

namespace chunkwise {

const KeptStages::Stage* KeptStages::find(const Bytes& name) const {
  const auto found = std::ranges::find(kept_, name, &Stage::name);
  return found != kept_.end() ? &*found : nullptr;
}

void KeptStages::offer(Stage stage) {
  constexpr size_t kMostKept = 2;
  if (seen_.insert(checksum(stage.name)).second) return;
  if (kept_.size() == kMostKept) kept_.pop_front();
  kept_.push_back(std::move(stage));
}

}  // namespace chunkwise
