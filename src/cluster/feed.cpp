#include "cluster/feed.h"

#include "base/versioned.h"
#include "cluster/layout_pool.h"

namespace chunkwise {

Task<WholeLayout> pack_layout(Env& env, Horizon horizon, const Layout& layout, Stamp history,
                              LayoutPool* pool) {
  if (pool != nullptr) pool->put(layout, env.now());
  FrozenLayout frozen = pool != nullptr ? FrozenLayout{{layout.version()}} : layout.freeze();
  return env.offload(
      [horizon, frozen = std::move(frozen), history]() mutable {
        return WholeLayout{horizon, encode_versioned(std::move(frozen).as_change()), history};
      },
      Haste::kWrite);
}

Task<Layout> unpack_layout(Env& env, Bytes packed, LayoutPool* pool) {
  if (pool != nullptr)
    co_return pool->require(decode_versioned<LayoutChange>(packed).epoch, env.now());
  // By a pointer, so that the other thread is left with no copy.
  const std::unique_ptr<Layout> layout = co_await env.offload(
      [packed = std::move(packed)]() mutable {
        auto built = std::make_unique<Layout>();
        built->apply(decode_versioned<LayoutChange>(std::exchange(packed, {})));
        return built;
      },
      Haste::kWrite);
  co_return *layout;
}

}  // namespace chunkwise
