// The command line of a Trial.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "simulation/scale/trial.h"

int main(int argc, char** argv) {
  using chunkwise::Duration;
  using chunkwise::simulation::Trial;
  chunkwise::simulation::TrialOptions options;
  std::vector<std::string> phases{"load", "rest", "jobs", "writes", "kill-relay", "kill-leader"};
  CLI::App app("Loads a large simulated cluster, and counts what each role sends.");
  app.add_option("nodes", options.nodes)->required()->check(CLI::Range(16, 100'000));
  app.add_option("phases", phases, "What happens after all nodes have joined at once")
      ->check(CLI::IsMember(Trial::phases()));
  app.add_option("--seed", options.seed);
  app.add_option("--seeds", options.seeds, "How many nodes the others are told of");
  app.add_option("--domains", options.domains)->check(CLI::Range(3, 1000));
  app.add_option("--direct-nodes", options.store.cluster.direct_nodes, "As the setting");
  app.add_option("--cell-size", options.store.cluster.cell_size, "As the setting");
  app.add_option("--max-untrimmed-bytes", options.store.cluster.max_untrimmed_bytes,
                 "As the setting");
  bool keeps_ranges = false;
  app.add_flag("--keep-ranges", keeps_ranges, "Ranges are balanced, not merged, however small");
  app.add_option("--seconds", options.seconds, "Of a zone's outage, or of watching a doubling");
  app.add_option("--starts", options.starts, "Nodes that start each second")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--slowness", options.slowness,
                 "Multiplies what messages cost; 0 makes them free");
  app.add_option("--unevenness", options.unevenness, "The slowest machine against the fastest")
      ->check(CLI::Range(1.0, 100.0));
  app.add_option("--job-ms", options.job_ms, "What a job's pieces take of each core");
  app.add_option("--in-flight", options.rates.in_flight, "Further scans, each begun as one ends");
  app.add_option("--burst", options.burst, "Times the usual writes");
  app.add_option("--slow", options.slow, "How many times slower the slow phases make a machine")
      ->check(CLI::Range(1.0, 1000.0));
  app.add_option("--ranges-per-node", options.ranges_per_node)->check(CLI::Range(0.1, 100.0));
  app.add_option("--range-bytes", options.range_bytes, "What the load puts in each range");
  app.add_option("--batches", options.rates.batches, "Writes a second");
  app.add_option("--batch-records", options.rates.batch_records)->check(CLI::PositiveNumber);
  app.add_option("--batch-bytes", options.rates.batch_bytes);
  app.add_option("--updates", options.rates.updates, "The share of the batches that are updates")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--jobs", options.rates.jobs, "Scans of the whole table, a second");
  app.add_option("--patience", options.patience, "Seconds for the first attempt at a request");
  app.add_option("--longest-wait", options.longest_wait, "Fail if a request takes more seconds");
  app.add_option("--longest-phase", options.longest_phase, "Or if a start or a load does");
  app.add_flag("--share-layouts", options.shares_layouts,
               "Nodes share one copy of each layout, and setting up sends none");
  app.add_flag("--warm", options.is_warm, "Connections cost nothing, as if all had been made");
  app.add_option("--stretch", options.stretch, "Times the usual length of phases with traffic")
      ->check(CLI::PositiveNumber);
  app.add_option("--at-once", options.at_once,
                 "Each phase after 'apart' has a copy of the cluster; so many run at once")
      ->check(CLI::PositiveNumber);
  app.add_option("--every", options.every, "Also report every so many seconds of a phase");
  app.add_flag("--by-method", options.by_method, "Say which messages they are");
  CLI11_PARSE(app, argc, argv);
  if (keeps_ranges) {
    options.balance.merge_after = std::chrono::hours(24);
    options.balance.spread_bytes = 4 * options.range_bytes;
  }
  Duration& cost = options.store.ingest.message_cost;
  cost = std::chrono::duration_cast<Duration>(cost * std::clamp(options.slowness, 0.125, 1.0));
  spdlog::set_level(spdlog::level::off);
  try {
    Trial trial(options);
    trial.run(phases);
    std::_Exit(0);  // Taking thousands of nodes down would take minutes.
  } catch (const std::exception& error) {
    fmt::print("FAILED: {}\n", error.what());
    return 1;
  }
  return 0;
}
