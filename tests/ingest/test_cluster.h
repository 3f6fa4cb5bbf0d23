// A few StoreNodes in the simulator, with a table of (key, value) pairs and no balancer.
#pragma once

#include <gtest/gtest.h>

#include "ingest/store_node.h"
#include "io/sim/simulator.h"
#include "storage/scanner.h"

namespace chunkwise {

using Pairs = std::map<int64_t, int64_t>;

class TestCluster : public testing::Test {
 protected:
  explicit TestCluster(uint64_t seed = 1) : simulator(seed) {}

  static Address address(size_t index) { return fmt::format("n{}", index); }

  // The log's one member is node 0, which the tests leave alone.
  void start(size_t nodes) {
    for (size_t index = 0; index < nodes; ++index) {
      add(index);
    }
    simulator.run_for(2s);
  }

  void add(size_t index) {
    simulator.add_node(address(index), [this, index](Env& env) {
      StoreSettings own = settings;
      if (index < racks.size()) own.cluster.failure_domain = racks[index];
      return std::make_shared<StoreNode>(env, std::vector{address(0)}, own, index == 0);
    });
    simulator.run_on(machine(index), node(index).ready());
  }

  void create_table(const std::vector<int64_t>& cuts = {}) {
    std::vector<Key> keys(cuts.size());
    std::ranges::transform(cuts, keys.begin(), [&](int64_t cut) { return key(cut); });
    table = on(0, [&](StoreNode& store, Time deadline) {
              return store.client().create_table("pairs", schema, deadline, keys);
            }).id;
  }

  SimNode& machine(size_t index) { return simulator.node(address(index)); }
  StoreNode& node(size_t index) { return machine(index).program<StoreNode>(); }
  const Layout& layout() { return node(0).leader_layout(); }
  NodeId id_of(size_t index) { return layout().node_at(address(index))->id; }
  size_t index_of(NodeId id) { return id.value - 1; }

  template <class Call, class Work = std::invoke_result_t<Call, StoreNode&, Time>>
  typename Work::Value on(size_t index, Call call, Duration timeout = 10s) {
    return simulator.run_on(
        machine(index), [&] { return call(node(index), machine(index).env().now() + timeout); });
  }

  Key key(int64_t number) const { return make_key(schema, std::array{Field(number)}); }

  RecordBatch records(const Pairs& pairs) const {
    RecordBatch batch = RecordBatch::with_all_columns(schema);
    for (const auto& [number, value] : pairs) {
      batch.columns[0].append(number);
      batch.columns[1].append(value);
      ++batch.size;
    }
    return batch;
  }

  Epoch write(size_t index, const Pairs& pairs, std::optional<BatchId> id = {},
              Duration timeout = 10s) {
    WriteRequest request{table, id.value_or(BatchId{WriterId{1}, ++sequence}),
                         WriteBatch::make(schema, records(pairs))};
    return on(
        index, [&](StoreNode& store, Time deadline) { return store.write(request, deadline); },
        timeout);
  }

  LocalRead read_view(size_t index, const KeyInterval& keys, Epoch snapshot) {
    return on(index, [&](StoreNode& store, Time deadline) {
      return store.read(table, keys, snapshot, deadline);
    });
  }

  Pairs read(size_t index, Epoch snapshot, const KeyInterval& keys = {}) {
    Scanner scanner(read_view(index, keys, snapshot).view);
    auto cursor = scanner.scan(KeySet(keys), schema.all_columns());
    Pairs pairs;
    while (const ColumnBatch* batch = cursor->next()) {
      for (size_t row = 0; row < batch->size; ++row) {
        pairs[static_cast<const int64_t*>(batch->columns[0].values)[row]] =
            static_cast<const int64_t*>(batch->columns[1].values)[row];
      }
    }
    return pairs;
  }

  // Every holder of every range must give exactly its part of `expected`.
  void expect_everywhere(Epoch snapshot, const Pairs& expected) {
    std::vector<Range> ranges = layout().as_change().ranges;
    for (const Range& range : ranges) {
      Pairs part = expected;
      std::erase_if(part, [&](const auto& pair) { return !range.keys.contains(key(pair.first)); });
      for (const NodeId holder : range.nodes()) {
        EXPECT_EQ(read(index_of(holder), snapshot, range.keys), part) << "on node " << holder.value;
      }
    }
  }

  size_t files_in(size_t index, std::string_view folder) {
    return std::ranges::count_if(machine(index).copy_disk(),
                                 [&](const auto& file) { return file.first.starts_with(folder); });
  }

  void wait_for_trim(Epoch epoch) {
    ASSERT_TRUE(simulator.run_until([&] { return node(0).view().trim() >= epoch; }, 60s));
  }

  template <class Function>
  static Error error_of(Function function) {
    const auto result = capture(function);
    return result ? Error(ErrorCode::kInternal, "it did not fail") : result.error();
  }

  StoreSettings settings;
  std::string racks;  // A letter for each node. Without one, a node is its own failure domain.
  const Schema schema = Schema::make({{"key"}, {"value"}}, {"key"});
  TableId table;
  uint64_t sequence = 0;
  Simulator simulator;
};

}  // namespace chunkwise
