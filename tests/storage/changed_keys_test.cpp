#include "storage/changed_keys.h"

#include <gtest/gtest.h>

#include <set>

#include "io/random.h"
#include "storage/version_merge.h"

namespace chunkwise {
namespace {

const Schema kSchema = Schema::make({{"key"}}, {"key"});

Key key_of(int64_t number) {
  return make_key(kSchema, std::array{Field(number)});
}

TEST(ChangedKeys, PagesHaveExactlyTheKeysOfTheEpochs) {
  constexpr uint64_t kEpochs = 12;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    const auto number = [&] { return static_cast<int64_t>(random.below(100)); };
    const Epoch after{random.below(kEpochs)};
    const KeyInterval keys{key_of(number() / 2), key_of(50 + number())};
    View view{TableId{1}, kSchema, {}, Epoch{after.value + random.below(kEpochs)}};
    MergeRules rules{view.table, kSchema, {}, {.block_records = 4}, after, /*bottom=*/true};
    std::set<int64_t> expected;
    std::vector<Change> batches;
    for (Epoch epoch{1}; epoch.value <= kEpochs; epoch = epoch.next()) {
      RecordBatch records = RecordBatch::with_all_columns(kSchema);
      for (; records.size < 10; ++records.size) {
        const int64_t key = number();
        records.columns[0].append(key);
        if (after < epoch && epoch <= view.snapshot && keys.contains(key_of(key))) {
          expected.insert(key);
        }
      }
      const auto batch = std::make_shared<const WriteBatch>(
          WriteBatch::make(kSchema, records, Bytes(random.chance(0.4) ? records.size : 0, '\1')));
      if (batches.empty() && random.chance(0.3)) {
        const Bytes segment = encode_bulk_segment(view.table, kSchema, *batch, rules.options);
        view.layers.push_back(bulk_layer(open_segment(make_image(segment)), {}, epoch));
        continue;
      }
      batches.push_back({epoch, batch});
      if (epoch.value < kEpochs && random.chance(0.6)) continue;
      rules.bottom = view.layers.empty();
      view.layers.push_back(merge_versions(rules, {}, std::exchange(batches, {})).in_memory());
    }

    std::set<int64_t> found;
    for (std::optional<Key> next = keys.begin; next;) {
      const Page page = read_changed_keys(view, {*next, keys.end}, after, 1 + seed % 9, 1 << 20);
      for (size_t row = 0; row < page.records.size; ++row) {
        found.insert(
            std::get<int64_t>(page.records.columns[0].view().field(ColumnType::kInt, row)));
      }
      ASSERT_TRUE(!page.resume || *page.resume > *next);
      next = page.resume;
    }
    EXPECT_EQ(found, expected) << "seed " << seed;
  }
}

}  // namespace
}  // namespace chunkwise
