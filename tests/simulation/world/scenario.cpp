#include "simulation/world/scenario.h"

namespace chunkwise::simulation {
namespace {

class Dice : public Random {
 public:
  using Random::Random;

  template <class T>
  T one_of(std::initializer_list<T> options) {
    return options.begin()[below(options.size())];
  }
  double sometimes(double most) { return chance(0.4) ? fraction() * most : 0; }
};

StoreSettings draw_store(Dice& dice) {
  StoreSettings store;
  store.log.snapshot_epochs = dice.one_of({20, 200, 1000});

  store.storage.block_records = dice.one_of({1, 4, 64});
  store.storage.flush_bytes = dice.one_of({512, 8192, 1 << 20});

  store.cluster.cell_size = dice.one_of({3, 4, 32});
  store.cluster.heartbeat_interval = 200ms;
  store.cluster.flush_interval = dice.one_of<Duration>({200ms, 1s, 3s});
  store.cluster.max_untrimmed_bytes = dice.one_of({4 << 10, 16 << 10, 1 << 30, 1 << 30});
  store.cluster.snapshot_retention = dice.one_of<Duration>({1s, 4s});
  store.cluster.scrub_interval = dice.one_of<Duration>({3s, 10s});
  store.cluster.rehome_after = 1500ms;
  store.cluster.load_timeout = 4s;

  store.cluster.direct_nodes = dice.one_of({0, 0, 5, 9});
  store.ingest.chunk_bytes = dice.one_of({1, 1 << 20});
  store.ingest.intake_bytes = dice.one_of({4096, 1 << 20});
  store.ingest.chunk_file_bytes = dice.one_of({1, 4096, 1 << 20});
  store.ingest.chunk_cache_bytes = dice.one_of({0, 4096, 1 << 20});
  store.ingest.delivery_bytes = dice.one_of({2048, 1 << 20});
  store.ingest.relayed_bytes = dice.one_of({64, 1 << 20});
  store.ingest.relay_cache_bytes = dice.one_of({0, 8192, 1 << 20});
  store.ingest.chunk_expiry_epochs = dice.one_of({12, 40});
  store.ingest.orphan_after = dice.one_of<Duration>({100ms, 3s});
  store.ingest.max_writers = dice.one_of({4, 1000, 1000});
  return store;
}

}  // namespace

Scenario Scenario::draw(uint64_t seed) {
  Dice dice(~seed);
  Scenario scenario;
  scenario.nodes = dice.one_of({3, 3, 4, 5, 6, 7, 9});
  scenario.domains = dice.one_of({0, 0, 3});
  scenario.store = draw_store(dice);
  scenario.has_curators = seed / 500 % 2 == 1;
  scenario.gives_up_ranges = seed % 1000 >= 900;
  scenario.has_explorer = seed % 500 >= 400;
  scenario.has_streamers = seed % 1000 / 100 == 7;

  scenario.balance.range_bytes = dice.one_of({1500, 4000, 1 << 20});
  scenario.balance.spread_bytes = scenario.balance.range_bytes / 2;
  scenario.balance.replace_after = 2s;
  scenario.balance.merge_after = dice.one_of<Duration>({500ms, 5s});
  scenario.balance.forget_after = dice.one_of<Duration>({8s, 1h});
  scenario.balance.dedicate_log_at = dice.one_of({3, 64});
  scenario.jobs.least_piece_time = dice.one_of<Duration>({1us, 500us});

  scenario.network = {.max_delay = dice.one_of<Duration>({300us, 2ms, 15ms}),
                      .drop = dice.sometimes(0.03),
                      .duplicate = dice.sometimes(0.1),
                      .straggle = dice.sometimes(0.03)};
  scenario.disk = {.max_delay = dice.one_of<Duration>({200us, 3ms, 30ms}),
                   .failed_write = dice.sometimes(0.01),
                   .failed_sync = dice.sometimes(0.01),
                   .failed_read = dice.sometimes(0.005)};

  scenario.length = dice.between(5s, 15s);
  scenario.between_faults = dice.one_of<Duration>({100ms, 400ms, 1500ms});
  scenario.between_requests = dice.one_of<Duration>({150ms, 500ms});
  scenario.fault_kinds = static_cast<uint32_t>(dice.next() | dice.next());

  // Only nodes outside the log call it through relays and sponsors.
  if (dice.chance(0.2)) {
    scenario.nodes = dice.one_of({8, 9, 10});
    scenario.store.cluster.direct_nodes = 0;
  }
  scenario.rack_run = dice.one_of({1, 2, 3});
  // These clusters are too small for many writes to go unvouched otherwise.
  if (dice.chance(0.5)) scenario.store.ingest.most_holders_asked = 0;
  return scenario;
}

}  // namespace chunkwise::simulation
