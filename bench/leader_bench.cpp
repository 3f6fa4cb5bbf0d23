// What the log's leader spends on a large layout, with no network: `leader_bench NODES RANGES`.
#include <fmt/format.h>

#include <chrono>

#include "balance/planner.h"
#include "base/codec.h"
#include "cluster/replicas/replica_news.h"
#include "cluster/trim_plan.h"

namespace chunkwise {
namespace {

void time(std::string_view what, const std::function<void()>& work) {
  const auto began = std::chrono::steady_clock::now();
  work();
  fmt::print("{:<50}{:9.1f} ms\n", what,
             1e3 * to_seconds(std::chrono::steady_clock::now() - began));
}

void run(uint64_t nodes, int64_t ranges) {
  ClusterState state;
  Epoch epoch;
  const auto commit = [&](const Command& command) {
    state.apply({epoch = epoch.next()}, std::array{encode_command(command)});
  };
  for (uint64_t node = 1; node <= nodes; ++node) {
    commit(
        JoinNode{fmt::format("n{}", node), fmt::format("z{}", node % 3), Incarnation{1}, {}, 32});
  }
  const Schema schema = Schema::make({{"account"}, {"time"}}, {"account", "time"});
  constexpr int64_t kRangesOfTable = 100'000;
  for (uint64_t table = 1; ranges > 0; ++table, ranges -= kRangesOfTable) {
    CreateTable create{TableId{table}, fmt::format("t{}", table), schema};
    for (int64_t cut = 1; cut < std::min(ranges, kRangesOfTable); ++cut) {
      create.cuts.push_back(make_key(schema, std::array{Field(cut)}));
    }
    commit(create);
  }
  const Layout& layout = state.layout();
  fmt::print("{} nodes, {} ranges\n", layout.nodes().size(), layout.ranges().size());

  const Time now;
  Census census;
  std::map<NodeId, ReplicaNews> news;
  for (uint64_t beat = 0; beat < 2; ++beat) {
    std::vector<Bytes> sent;
    uint64_t bytes = 0;
    for (const auto& [id, node] : layout.nodes()) {
      NodeReport report{id, node.incarnation, epoch, epoch};
      for (const Range* range : layout.ranges_on(id)) {
        report.replicas.push_back({range->id, (128 << 20) + beat, 0.1 * static_cast<double>(beat)});
      }
      news[id].shorten(report);
      bytes += sent.emplace_back(encode(report)).size();
    }
    time(fmt::format("{} heartbeats, {} kB", beat == 0 ? "the first" : "later", bytes / 1000), [&] {
      for (const Bytes& each : sent) {
        const auto report = decode<NodeReport>(each);
        news[report.node].note_known(census.record(report, now));
      }
    });
  }
  const ClusterSettings settings;
  SyncPace pace(settings);
  const auto plan = [&] { plan_trim(state, census, settings, UINT64_MAX, now, pace); };
  time("planning a trim", plan);
  Trim past_a_zone{.layout_version = layout.version()};
  for (const auto& [id, node] : layout.nodes()) {
    if (node.domain == "z0") past_a_zone.left_behind.insert(id);
  }
  commit(past_a_zone);
  time("the same with a zone left behind", plan);

  balance::Planner planner({});
  for (int look = 0; look < 2; ++look) {
    balance::News given;
    time(look == 0 ? "the balancer's first news" : "later news", [&] {
      if (look == 0) given.changes.push_back(layout.as_change());
      given.census = census;
      for (const auto& [id, node] : layout.nodes()) {
        given.survey.nodes[id];
      }
    });
    time("a plan, on another thread", [&] { planner.plan(std::move(given)); });
  }
}

}  // namespace
}  // namespace chunkwise

int main(int argc, char** argv) {
  chunkwise::run(argc > 1 ? std::stoul(argv[1]) : 2000, argc > 2 ? std::stol(argv[2]) : 400'000);
}
