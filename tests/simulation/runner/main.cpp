// Runs a range of seeds of the whole-store simulation, and prints the failures and probe counts.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>

#include "base/probe.h"
#include "simulation/world/run.h"

namespace {

// So that a failed check, which aborts, still names its seed.
thread_local std::array<char, 48> last_words{};

void say_last_words(int signal) {
  std::ignore = write(STDOUT_FILENO, last_words.data(), std::strlen(last_words.data()));
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

struct Campaign {
  uint64_t first = 0;
  uint64_t count = 1;
  uint64_t max_failures = 20;
  std::atomic<uint64_t> started = 0;
  std::atomic<uint64_t> finished = 0;
  std::atomic<uint64_t> failures = 0;

  void work() {
    for (uint64_t index = 0; failures < max_failures && (index = started++) < count; ++finished) {
      const uint64_t seed = first + index;
      *fmt::format_to(last_words.data(), "seed {}: crashed\n", seed) = '\0';
      const auto result = chunkwise::simulation::run_seed(seed);
      if (result.failure.empty()) continue;
      ++failures;
      fmt::print("seed {}: {}\n{}", seed, result.failure, count == 1 ? result.state : "");
      std::fflush(stdout);
    }
  }
};

}  // namespace

int main(int argc, char** argv) {
  Campaign campaign;
  unsigned threads = 1;
  bool verbose = false;
  bool probes = false;
  CLI::App app("Runs the whole store in the simulator, under random faults.");
  app.add_option("first", campaign.first, "The first seed")->required();
  app.add_option("count", campaign.count, "How many seeds");
  app.add_option("--threads", threads, "Seeds to run at once");
  app.add_option("--max-failures", campaign.max_failures, "Stop after this many");
  app.add_flag("--verbose", verbose, "Log every fault, and what the nodes say");
  app.add_flag("--probes", probes, "Print how often each rare path ran");
  CLI11_PARSE(app, argc, argv);

  spdlog::set_level(verbose ? spdlog::level::debug : spdlog::level::off);
  spdlog::set_pattern("%v");
  std::signal(SIGABRT, say_last_words);
  std::signal(SIGSEGV, say_last_words);
  std::vector<std::jthread> workers;
  while (workers.size() < threads) {
    workers.emplace_back([&] { campaign.work(); });
  }
  workers.clear();

  for (const auto& [name, hits] : chunkwise::probe_counts()) {
    if (probes) fmt::print("{:>12} {}\n", hits, name);
  }
  fmt::print("{} seeds, {} failed\n", campaign.finished.load(), campaign.failures.load());
  return campaign.failures == 0 ? 0 : 1;
}
