#include "simulation/scale/meter.h"

#include <sys/resource.h>

#include <numeric>

#include "base/probe.h"

namespace chunkwise::simulation {
namespace {

struct Role {
  std::vector<double> messages;  // A second, for each node.
  std::vector<double> kilobytes;
  std::vector<double> peers;
  std::vector<double> busy;  // In percent.
  Duration longest_queue{};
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
  begin();
  TaskGroup reporter;
  reporter.spawn([&]() -> Task<> {
    while (every_ > Duration{}) {
      co_await world_.env().sleep(every_);
      report(name);
      begin();
    }
  });
  const Result<> outcome = capture(phase);
  report(name);
  if (!outcome) std::rethrow_exception(outcome.failure());
}

void Meter::begin() {
  before_.clear();
  for (const Machine& machine : world_.machines) {
    if (machine.node.running())
      before_[&machine.node.env()] = machine.node.env().rpc().statistics();
    machine.node.take_load();
  }
  began_ = world_.simulator.now();
  processor_began_ = std::clock();
  probes_ = probe_counts();
}

void Meter::report(std::string_view name) {
  const double seconds = to_seconds(world_.simulator.now() - began_);
  std::map<std::string, Role> roles;
  for (const Machine& machine : world_.machines) {
    if (!machine.node.running()) continue;
    RpcStatistics& old = before_[&machine.node.env()];
    const RpcStatistics& now = machine.node.env().rpc().statistics();
    Role& role = roles[role_of(machine)];
    role.messages.push_back(static_cast<double>(now.messages_sent - old.messages_sent) / seconds);
    role.kilobytes.push_back(static_cast<double>(now.bytes_sent - old.bytes_sent) / 1e3 / seconds);
    const NetworkLoad load = machine.node.take_load();
    role.peers.push_back(static_cast<double>(load.peers));
    role.busy.push_back(100 * to_seconds(load.busy) / seconds);
    role.longest_queue = std::max(role.longest_queue, load.longest_queue);
    for (const auto& [method, sent] : now.methods) {
      role.methods[method].messages_sent += sent.messages_sent - old.methods[method].messages_sent;
      role.methods[method].bytes_sent += sent.bytes_sent - old.methods[method].bytes_sent;
    }
  }
  fmt::print("{:<32}{:>20}{:>21}{:>21}{:>21}{:>10}\n", fmt::format("{}, {:.1f} s", name, seconds),
             "messages a second", "kB a second", "peers", "% of a core", "queue ms");
  for (const auto& [title, role] : roles) {
    fmt::print("  {:<30}{} {} {} {}{:10.0f}\n", fmt::format("{} ({})", title, role.peers.size()),
               mean_and_most(role.messages), mean_and_most(role.kilobytes),
               mean_and_most(role.peers), mean_and_most(role.busy),
               1e3 * to_seconds(role.longest_queue));
    if (by_method_) print_methods(role, seconds);
  }
  if (Server* leader = world_.leader()) {
    fmt::print("  the log is in term {}\n", leader->store.member().status().term);
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("  simulating it took {} s, and up to {:.1f} GB\n",
             (std::clock() - processor_began_) / CLOCKS_PER_SEC,
             static_cast<double>(usage.ru_maxrss) / 1e6);
  for (const auto& [probe, hits] : probe_counts()) {
    const auto old = probes_.find(probe);
    const uint64_t more = hits - (old == probes_.end() ? 0 : old->second);
    if (by_method_ && more > 0) fmt::print("{:>12} {}\n", more, probe);
  }
  std::fflush(stdout);
}

std::string Meter::role_of(const Machine& machine) const {
  StoreNode& store = machine.server().store;
  if (store.member().is_leader()) return "leader";
  if (std::ranges::count(store.member().voters(), machine.node.address()) > 0) return "voter";
  const ClusterView& view = store.view();
  const std::string role = view.is_relay(view.self()) ? "relay" : "other";
  return slowed.contains(machine.node.address()) ? "slow " + role : role;
}

}  // namespace chunkwise::simulation
