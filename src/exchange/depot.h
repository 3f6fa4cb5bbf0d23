// The names by which jobs/context.h and jobs/holder.cpp still know the ScratchStore.
#pragma once

#include "exchange/scratch_store.h"

namespace chunkwise::exchange {

struct Depot : ScratchStore {
  using ScratchStore::ScratchStore;

  Task<ImagePtr> open_annex(Inventory inventory, Broadcast broadcast) {
    return open_broadcast(std::move(inventory), broadcast);
  }
};

}  // namespace chunkwise::exchange
