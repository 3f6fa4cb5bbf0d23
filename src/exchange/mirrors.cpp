#include "exchange/mirrors.h"

namespace chunkwise::exchange {
namespace {

// A mirror has more children where there are enough slices to give every node one.
constexpr uint64_t kLeastChildren = 4;

// How many seats after `first` the node sits.
size_t seats_after(const Router& router, size_t first, NodeId node) {
  const size_t size = router.view().layout().cells().at(router.cell_of(node)).size();
  return (router.seat_of(node) + size - first % size) % size;
}

size_t place_of(const std::vector<CellId>& cells, CellId cell) {
  return std::ranges::find(cells, cell) - cells.begin();
}

}  // namespace

void fit_to_readers(Broadcast& broadcast, const Router& router, const std::set<NodeId>& readers) {
  const NodeId self = router.view().self();
  if (router.view().layout().node(self) == nullptr) return;
  const std::vector<CellId> cells = router.cells_from(router.cell_of(self));
  for (const NodeId node : readers) {
    if (router.view().layout().node(node) == nullptr) continue;
    broadcast.cells = std::max(broadcast.cells, 1 + place_of(cells, router.cell_of(node)));
    broadcast.seats =
        std::max(broadcast.seats, 1 + seats_after(router, router.seat_of(self), node));
  }
}

std::vector<NodeId> mirrors_above(const Router& router, const Inventory& job,
                                  const Broadcast& broadcast, uint64_t slice) {
  const Layout& layout = router.view().layout();
  const NodeId self = router.view().self();
  const NodeId driver = job.space.driver;
  if (!broadcast.is_mirrored() || layout.node(driver) == nullptr) return {};
  const std::vector<CellId> cells = router.cells_from(router.cell_of(driver));
  const size_t first_seat = router.seat_of(driver);
  const uint64_t children = std::max(kLeastChildren, std::min(broadcast.seats, broadcast.slices()));
  std::set<NodeId> avoided = job.avoided;
  avoided.insert(driver);

  // Ranks are those of a heap. The slices' rank 0 are spread evenly over the `places`.
  const auto turn = [&](uint64_t places) {
    const uint64_t step = std::max<uint64_t>(1, places / broadcast.slices());
    return (broadcast.checksum / 2 + slice * step) % places;
  };
  const auto width_of = [&](CellId cell) {
    return std::min(broadcast.seats, layout.cells().at(cell).size());
  };
  const auto rank_of = [&](uint64_t place, uint64_t places) {
    return (place + places - turn(places)) % places;
  };
  std::vector<NodeId> mirrors;
  const auto add = [&](CellId cell, uint64_t rank) {
    const size_t seat = first_seat + (rank + turn(width_of(cell))) % width_of(cell);
    if (const NodeId node = router.node_in_seat(seat, cell, avoided)) mirrors.push_back(node);
  };

  const CellId own = router.cell_of(self);
  const size_t place = seats_after(router, first_seat, self);
  uint64_t rank = place < width_of(own) ? rank_of(place, width_of(own)) : 0;
  if (rank == 0 || rank * children + 1 < width_of(own)) add(own, rank);
  while (rank > 0) {
    add(own, rank = (rank - 1) / children);
  }
  const size_t cell_place = place_of(cells, own);
  const uint64_t others = broadcast.cells - 1;
  if (cell_place > 0 && cell_place <= others) {
    for (rank = rank_of(cell_place - 1, others); rank > 0;) {
      rank = (rank - 1) / children;
      add(cells[(1 + (rank + turn(others)) % others) % cells.size()], 0);
    }
  }
  // From another cell, the way to the driver's stand-in would lead through the driver's node.
  if (cell_place > 0 && turn(width_of(cells.front())) != 0) add(cells.front(), 0);
  std::ranges::reverse(mirrors);
  return mirrors;
}

}  // namespace chunkwise::exchange
