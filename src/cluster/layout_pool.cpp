#include "cluster/layout_pool.h"

#include "base/error.h"

namespace chunkwise {

void LayoutPool::put(const Layout& layout, Time now) {
  constexpr Duration kKeptFor = 3s;
  if (find(layout.version(), now) != nullptr) return;
  std::erase_if(versions_, [&](const auto& entry) { return now - entry.second.used > kKeptFor; });
  versions_.emplace(layout.version(), Entry{layout, now});
}

const Layout* LayoutPool::find(Epoch version, Time now) {
  const auto found = versions_.find(version);
  if (found == versions_.end()) return nullptr;
  found->second.used = now;
  return &found->second.layout;
}

const Layout& LayoutPool::require(Epoch version, Time now) {
  if (const Layout* layout = find(version, now)) return *layout;
  throw Error(ErrorCode::kStale, "the layout of epoch {} is no longer in the pool", version);
}

}  // namespace chunkwise
