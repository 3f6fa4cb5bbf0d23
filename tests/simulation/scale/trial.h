// The real store on thousands of simulated one-core nodes, with the default settings. Each phase
// prints what every role sent and how long requests waited, and every job's answer is checked.
#pragma once

#include "cluster/layout_pool.h"
#include "simulation/scale/core.h"
#include "simulation/scale/meter.h"
#include "simulation/scale/traffic.h"

namespace chunkwise::simulation {

struct TrialOptions {
  size_t nodes = 0;
  uint64_t seed = 1;
  size_t seeds = 3;
  size_t domains = 8;
  StoreSettings store;
  BalanceSettings balance;
  int starts = 1000;      // Of nodes, a second.
  double slowness = 1;    // Of the machines, against those of docs/figures.md.
  double unevenness = 1;  // The slowest machine against the fastest.
  double job_ms = 0;      // What a job's pieces take of each core.
  double burst = 4;       // Times the usual writes.
  double seconds = 120;   // For which a zone is lost, or a doubled cluster is watched.
  double slow = 8;        // Times what messages usually cost, on a machine that a phase slows.
  double ranges_per_node = 2;
  size_t range_bytes = 16 << 10;
  Traffic::Rates rates{.batches = 200, .jobs = 10, .batch_bytes = 4096};
  // It fails if a request waits longer, or if a phase without requests takes longer.
  double patience = 0.6;  // As the Python client's FIRST_SHARE.
  double longest_wait = 60;
  double longest_phase = 120;
  bool by_method = false;
  bool is_warm = false;  // Connections cost nothing, as if they were all there.
  double stretch = 1;    // Times the usual length of phases with traffic.
  size_t at_once = 4;    // Of the phases after "apart".
  double every = 0;      // Seconds between reports within a phase.
  bool shares_layouts = false;
};

class Trial {
 public:
  using Phase = void (Trial::*)();
  static const std::map<std::string, Phase>& phases();

  explicit Trial(const TrialOptions& options);

  // All nodes join at once, and then go through the phases. Throws Violation.
  void run(const std::vector<std::string>& names);

 private:
  void load();
  void rest();
  void warm_up();
  void run_jobs();
  void write();
  void run_both();
  void run_empty_jobs();
  void burst();
  void kill_leader();
  void kill_relay();
  void pause_relay();
  void lose_data_node();
  void kill_domain();
  void lose_zone();
  void restart_all();
  void grow();
  void double_up();

  // slow_phases.cpp
  void slow_leader();
  void slow_leader_link();
  void slow_leader_disk();
  void slow_follower_link();
  void slow_relay();
  void slow_relay_link();
  void slow_relays();
  void slow_node_link();
  void slow_cell();
  void measure_slow_link(std::string_view name, const Address& address);
  void measure_slow_cores(std::string_view name, const std::vector<Address>& addresses);

  void run_apart(std::span<const std::string> names);
  void check_answers();
  Duration stretched(Duration length) const {
    return from_seconds(to_seconds(length) * options_.stretch);
  }
  void give_core(Server& server);
  void add_machines(size_t count);
  void await_all_up();
  void measure(std::string_view name, const std::function<void()>& phase);
  void measure_traffic(std::string_view name, Traffic::Rates rates, Duration length);
  // With full traffic from before the fault until `after` has passed since it was undone.
  void measure_fault(std::string_view name, const std::vector<Address>& victims, bool pause,
                     Duration down, Duration after);
  const Layout& layout();
  std::vector<Address> some_cell();
  std::vector<Address> some_domain();
  void print_spread();

  LayoutPool layouts_;
  TrialOptions options_;
  World world_;
  size_t scanned_ranges_ = options_.nodes * (options_.job_ms > 0 ? 4 : 1);
  bool are_jobs_empty_ = false;
  std::map<Address, double> slowness_;
  int64_t ranges_ = std::llround(options_.ranges_per_node * static_cast<double>(options_.nodes));
  Meter meter_{world_, options_.by_method, from_seconds(options_.every)};
  Ballast ballast_{world_, ranges_};
  Traffic traffic_;
};

}  // namespace chunkwise::simulation
