#include "cluster/state/key_holds.h"

namespace chunkwise {

bool KeyHolds::Hold::meets(TableId written, const ChunkInfo& chunk) const {
  if (written != table) return false;
  const auto bounds = chunk.bounds.find(table);
  return bounds == chunk.bounds.end() || bounds->second.overlaps(keys);
}

void KeyHolds::take(const HoldKeys& hold, Epoch epoch) {
  holds_.try_emplace(hold.load, Hold{hold.table, hold.keys, epoch});
}

bool KeyHolds::has_stood_since(LoadId load, Epoch epoch) const {
  const auto found = holds_.find(load);
  return found != holds_.end() && found->second.since <= epoch;
}

bool KeyHolds::meet(TableId table, const ChunkInfo& chunk) const {
  return std::ranges::any_of(holds_,
                             [&](const auto& entry) { return entry.second.meets(table, chunk); });
}

void KeyHolds::end_those_met(TableId table, const ChunkInfo& chunk) {
  std::erase_if(holds_, [&](const auto& entry) { return entry.second.meets(table, chunk); });
}

void KeyHolds::end_all_of(TableId table) {
  std::erase_if(holds_, [&](const auto& entry) { return entry.second.table == table; });
}

void KeyHolds::end_those_of_closed(const Loads& loads) {
  std::erase_if(holds_, [&](const auto& entry) {
    const Load* load = loads.find(entry.first, {});
    return load == nullptr || load->closed;
  });
}

}  // namespace chunkwise
