// A few hundred seeds of the whole store under faults. `simulate SEED --verbose` replays one.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "simulation/world/run.h"

namespace chunkwise::simulation {
namespace {

// The sanitizers make a seed 15 times slower, and then too few run to reach every rare path.
constexpr bool kSanitized = __has_feature(address_sanitizer);
// Three seeds in ten expire records, which can hide a lost write from the final read.
constexpr uint64_t kSeeds = kSanitized ? 38 : 380;

TEST(Simulation, EveryPromiseIsKept) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    const RunResult result = run_seed(seed);
    ASSERT_EQ(result.failure, "") << "seed " << seed << "\n" << result.state;
  }
  if (kSanitized) return;
  for (const char* probe : {"balance.dedicated",
                            "balance.changes_joined",
                            "balance.merge",
                            "balance.moved_between_cells",
                            "balance.node_removed",
                            "balance.repair",
                            "balance.split",
                            "client.outcome_unknown",
                            "client.records_expired",
                            "client.write_refused",
                            "cluster.chunk_disowned",
                            "cluster.chunk_expired",
                            "cluster.chunk_rehomed",
                            "cluster.duplicate_batch",
                            "cluster.forgotten_writer",
                            "cluster.load_timed_out",
                            "cluster.move_below_trim",
                            "cluster.no_majority",
                            "cluster.node_caught_up",
                            "cluster.one_of_many_changes_refused",
                            "cluster.call_passed",
                            "cluster.feed_passed",
                            "cluster.next_peer_asked",
                            "cluster.passed_over",
                            "cluster.sponsored",
                            "ingest.second_relay_pulled",
                            "log.read_shared",
                            "log.slow_leader_handed_over",
                            "cluster.replica_replaced",
                            "cluster.staged_part_rehomed",
                            "cluster.stale_incarnation",
                            "cluster.witness_restarted",
                            "cluster.range_parked",
                            "log.calls_joined",
                            "ingest.back_pressure",
                            "cluster.call_passed_to_follower",
                            "ingest.corrupt_chunk",
                            "ingest.extra_holder",
                            "ingest.feed_from_follower",
                            "ingest.load_part_elsewhere",
                            "ingest.offer_for_other_keys",
                            "ingest.offer_taken",
                            "ingest.orphan_dropped",
                            "ingest.relay_bypassed",
                            "ingest.slices_merged",
                            "ingest.view_behind_trim",
                            "jobs.retried",
                            "ledger.dropped_duplicate",
                            "log.disk_behind_mark",
                            "nemesis.damage_repaired",
                            "nemesis.half_saved_load_hidden",
                            "nemesis.laggard_left_behind",
                            "nemesis.returned_from_the_past",
                            "nemesis.zone_left_behind",
                            "storage.file_returned"}) {
    EXPECT_GT(probe_counter(probe), 0U) << probe;
  }
}

TEST(Simulation, UpdatesTagsAndPurgesKeepTheirPromises) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 500; seed < 500 + kSeeds / 4; ++seed) {
    const RunResult result = run_seed(seed);
    ASSERT_EQ(result.failure, "") << "seed " << seed << "\n" << result.state;
  }
  if (kSanitized) return;
  for (const char* probe :
       {"client.old_tag_read", "client.purged_disk_searched", "jobs.deleted_interval_changed",
        "storage.rewritten_for_purge", "storage.updates_resolved_for_one_read"}) {
    EXPECT_GT(probe_counter(probe), 0U) << probe;
  }
}

TEST(Simulation, StreamsAndDraftsKeepTheirPromises) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 700; seed < 700 + kSeeds / 10; ++seed) {
    EXPECT_EQ(run_seed(seed).failure, "") << "seed " << seed;
  }
  if (kSanitized) return;
  for (const char* probe : {"client.stream_checked", "client.stream_overtaken",
                            "client.streamed_table_replaced", "client.draft_published"}) {
    EXPECT_GT(probe_counter(probe), 0U) << probe;
  }
}

TEST(Simulation, GivingUpARangeDeletesExactlyItsRecords) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 900; seed < 900 + kSeeds / 10; ++seed) {
    EXPECT_EQ(run_seed(seed).failure, "") << "seed " << seed;
  }
  EXPECT_GT(probe_counter("client.range_given_up"), 0U);
}

TEST(Simulation, CountsHeadsSamplesAndFailingRecordsAreExact) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 400; seed < 400 + kSeeds / 10; ++seed) {
    const RunResult result = run_seed(seed);
    ASSERT_EQ(result.failure, "") << "seed " << seed << "\n" << result.state;
  }
  if (kSanitized) return;
  for (const char* probe : {"client.counted", "client.failing_record_shown", "client.head_read",
                            "client.sample_read"}) {
    EXPECT_GT(probe_counter(probe), 0U) << probe;
  }
}

TEST(Simulation, APurgeCoversFilesThatReturn) {
  spdlog::set_level(spdlog::level::off);
  for (const uint64_t seed : {1577, 1655, 1801}) {
    EXPECT_EQ(run_seed(seed).failure, "") << "seed " << seed;
  }
}

TEST(Simulation, ASeedReplays) {
  for (const uint64_t seed : {1, 2, 3}) {
    EXPECT_EQ(run_seed(seed).fingerprint, run_seed(seed).fingerprint);
  }
}

}  // namespace
}  // namespace chunkwise::simulation
