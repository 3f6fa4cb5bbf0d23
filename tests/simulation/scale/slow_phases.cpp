// The phases of a Trial in which some machines are slow, and none is down.
#include "simulation/scale/trial.h"

namespace chunkwise::simulation {
namespace {

constexpr Duration kSlowFor = 10s;
constexpr LinkFaults kFarLink{.delay = 150ms};

}  // namespace

void Trial::slow_leader_link() {
  layout();
  measure_slow_link("the leader's link is slow", world_.leader()->env.address());
}

void Trial::slow_leader_disk() {
  layout();
  DiskFaults& disk = world_.simulator.node(world_.leader()->env.address()).disk_faults();
  const DiskFaults usual = std::exchange(disk, {.min_delay = 1s, .max_delay = 2s});
  measure_traffic("the leader's disk is slow", options_.rates, stretched(kSlowFor));
  disk = usual;
}

void Trial::slow_leader() {
  layout();
  measure_slow_cores("the leader is slow", {world_.leader()->env.address()});
}

// The one that passes calls on.
void Trial::slow_follower_link() {
  std::vector<Address> followers;
  for (const NodeId id : layout().dedicated()) {
    followers.push_back(layout().node(id)->address);
  }
  std::erase(followers, world_.leader()->env.address());
  if (followers.empty()) throw Violation("so few nodes have none that are kept for the log");
  measure_slow_link("a follower's link is slow", followers.front());
}

void Trial::slow_relay() {
  measure_slow_cores("a relay is slow", {some_cell().back()});
}

void Trial::slow_relay_link() {
  measure_slow_link("a relay's link is slow", some_cell().back());
}

void Trial::slow_relays() {
  std::vector<Address> relays;
  const CellId cell = layout().cells().begin()->first;
  for (const NodeId id : world_.leader()->store.view().relays_of(cell)) {
    relays.push_back(layout().node(id)->address);
  }
  measure_slow_cores("a cell's relays are slow", relays);
}

void Trial::slow_node_link() {
  const std::vector<Address> cell = some_cell();
  measure_slow_link("a node's link is slow", cell[cell.size() / 2]);
}

void Trial::slow_cell() {
  std::vector<Address> cell;
  for (const NodeId id : layout().cells().begin()->second) {
    if (!layout().node(id)->dedicated) cell.push_back(layout().node(id)->address);
  }
  measure_slow_cores("a whole cell is slow", cell);
}

void Trial::measure_slow_link(std::string_view name, const Address& address) {
  SimNode& machine = world_.simulator.node(address);
  machine.set_link(kFarLink);
  measure_traffic(name, options_.rates, stretched(kSlowFor));
  machine.set_link({});
}

void Trial::measure_slow_cores(std::string_view name, const std::vector<Address>& addresses) {
  const auto scale = [&](double factor) {
    for (const Address& address : addresses) {
      world_.simulator.node(address).set_slowness(slowness_.at(address) *= factor);
    }
  };
  // Writers that a slow cell holds back would otherwise take many times as long to catch up.
  world_.simulator.spawn_on(world_.simulator.node("test"), [&]() -> Task<> {
    scale(options_.slow);
    co_await world_.env().sleep(stretched(kSlowFor));
    scale(1 / options_.slow);
  });
  meter_.slowed = {addresses.begin(), addresses.end()};
  measure_traffic(name, options_.rates, stretched(kSlowFor) + 1s);
  meter_.slowed.clear();
}

}  // namespace chunkwise::simulation
