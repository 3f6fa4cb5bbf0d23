#include "simulation/scale/meter.h"

#include <numeric>

namespace chunkwise::simulation {
namespace {

struct Role {
  std::vector<double> messages;  // A second, for each node.
  std::vector<double> kilobytes;
  std::vector<double> peers;
  std::map<std::string_view, MethodStatistics> methods;  // Of all its nodes.
};

std::string mean_and_most(const std::vector<double>& values) {
  const double sum = std::accumulate(values.begin(), values.end(), 0.0);
  return fmt::format("{:9.1f} /{:9.1f}", sum / static_cast<double>(values.size()),
                     std::ranges::max(values));
}

void print_methods(const Role& role, double seconds) {
  const double node_seconds = seconds * static_cast<double>(role.peers.size());
  for (const auto& [method, sent] : role.methods) {
    if (sent.messages_sent == 0) continue;
    fmt::print("      {:<26}{:9.1f}{:21.1f}\n", method,
               static_cast<double>(sent.messages_sent) / node_seconds,
               static_cast<double>(sent.bytes_sent) / 1e3 / node_seconds);
  }
}

}  // namespace

void Meter::measure(std::string_view name, const std::function<void()>& phase) {
  std::map<const Machine*, RpcStatistics> before;
  for (const Machine& machine : world_.machines) {
    if (machine.node.running()) before[&machine] = machine.node.env().rpc().statistics();
    machine.node.take_peer_count();
  }
  const Time began = world_.simulator.now();
  phase();
  const double seconds = to_seconds(world_.simulator.now() - began);

  std::map<std::string, Role> roles;
  for (const Machine& machine : world_.machines) {
    if (!machine.node.running()) continue;
    RpcStatistics& old = before[&machine];
    const RpcStatistics& now = machine.node.env().rpc().statistics();
    Role& role = roles[role_of(machine)];
    role.messages.push_back(static_cast<double>(now.messages_sent - old.messages_sent) / seconds);
    role.kilobytes.push_back(static_cast<double>(now.bytes_sent - old.bytes_sent) / 1e3 / seconds);
    role.peers.push_back(static_cast<double>(machine.node.take_peer_count()));
    for (const auto& [method, sent] : now.methods) {
      role.methods[method].messages_sent += sent.messages_sent - old.methods[method].messages_sent;
      role.methods[method].bytes_sent += sent.bytes_sent - old.methods[method].bytes_sent;
    }
  }
  fmt::print("{:<32}{:>20}{:>21}{:>21}\n", fmt::format("{}, {:.1f} s", name, seconds),
             "messages a second", "kB a second", "peers");
  for (const auto& [title, role] : roles) {
    fmt::print("  {:<30}{} {} {}\n", fmt::format("{} ({})", title, role.peers.size()),
               mean_and_most(role.messages), mean_and_most(role.kilobytes),
               mean_and_most(role.peers));
    if (by_method_) print_methods(role, seconds);
  }
  std::fflush(stdout);
}

std::string Meter::role_of(const Machine& machine) const {
  StoreNode& store = machine.server().store;
  if (store.member().is_leader()) return "leader";
  if (std::ranges::count(store.member().voters(), machine.node.address()) > 0) return "voter";
  const ClusterView& view = store.view();
  return view.self() && view.monitor_of(view.cell()) == view.self() ? "relay" : "other";
}

}  // namespace chunkwise::simulation
