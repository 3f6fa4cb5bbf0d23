#include "rows/run_dealer.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "base/decimal_word.h"
#include "rows/ordered_rows.h"

namespace chunkwise::rows {
namespace {

enum Columns : ColumnIndex { kKey, kPosition, kFloat, kFlag, kFewTexts, kManyTexts, kDecimal };

// Makes portions of rows, all of whose fields follow from their key and position.
struct Writer {
  Writer(ColumnType type, bool is_hashed, uint64_t seed) : random(seed) {
    schema.columns[kKey] = {.type = type, .is_hashed = is_hashed};
  }

  Field field_of(ColumnIndex column, int64_t key, int64_t position) {
    if (column == kPosition) return position;
    if (column == kKey && schema.columns[kKey].type == ColumnType::kInt) return key;
    if (column == kKey) return text = fmt::format("card-{}{}", key, key % 3 ? "" : "-with-a-tail");
    if (schema.columns[column].nullable && (position + column) % 11 == 0) return {};
    if (column == kFloat) return position % 5000 < 2500 ? double(key % 999) / 100 : 1.0 / position;
    if (column == kFlag) return position % 3 == 0;
    if (column == kDecimal) return text = fmt::format("{}.5", position);
    // Even the few texts change as the run goes on.
    const int64_t number = column == kFewTexts ? position % 40 + position / 500 * 40 : position;
    return text = fmt::format("{:>{}}", number, number % 4 * 7);
  }

  RecordBatch portion(size_t size, uint64_t keys) {
    RecordBatch rows = RecordBatch::with_all_columns(schema);
    rows.columns[kDecimal].type = ColumnType::kInt;
    std::map<std::string, uint32_t> codes;
    for (; rows.size < size; ++rows.size) {
      const auto key = static_cast<int64_t>(random() % 5 == 0 ? 7 : random() % keys - keys / 3);
      const int64_t position = std::ssize(all_keys);
      all_keys.push_back(key);
      for (ColumnData& column : rows.columns) {
        const Field field = field_of(column.index, key, position);
        if (column.index == kDecimal) {
          column.append(parse_plain_decimal(text));
        } else if (column.index == kFewTexts && codes.contains(text)) {
          column.values.append(reinterpret_cast<const char*>(&codes[text]), sizeof(uint32_t));
        } else {
          if (column.index == kFewTexts) codes[text] = column.view().dictionary_size;
          column.append(field);
        }
      }
    }
    return rows;
  }

  Schema schema{.columns = {{},
                            {},
                            {"", ColumnType::kFloat, true},
                            {"", ColumnType::kBool, true},
                            {"", ColumnType::kStr},
                            {"", ColumnType::kStr, true},
                            {"", ColumnType::kDecimal}},
                .key = {kKey, kPosition}};
  std::mt19937_64 random;
  std::vector<int64_t> all_keys;  // By position.
  std::string text;
};

std::vector<PackedRows> write_run(Writer& writer, size_t portions, uint64_t keys) {
  RunDealer dealer(writer.schema);
  std::vector<PackedRows> batches;
  for (size_t i = 0; i < portions; ++i) {
    dealer.add(writer.portion(4096, keys), i + 1 == portions);
  }
  dealer.finish(batches);
  return batches;
}

TEST(RunDealer, KeepsEveryFieldAndSaysWhereTheKeysLie) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    Writer writer(seed % 2 == 0 ? ColumnType::kInt : ColumnType::kStr, seed % 4 < 2, seed);
    const Schema& schema = writer.schema;
    const std::vector<PackedRows> batches =
        write_run(writer, seed < 4 ? 1 : 10, seed < 8 ? uint64_t{1} << 50 : 300);
    EXPECT_GT(batches.size(), 2);
    std::vector<PackedView> views;
    for (const PackedRows& batch : batches) {
      views.push_back(batch.view());
      const RecordBatch rows = batch.unpack(schema);
      rows.validate(schema);
      for (size_t row = 0; row < rows.size; ++row) {
        Key key;
        append_key(key.bytes, schema, rows.view(schema), row);
        ASSERT_TRUE(batch.within.contains(key)) << seed;
      }
    }
    OrderedRows rows(schema);
    rows.open(views, /*sorted=*/false);
    ASSERT_EQ(rows.size(), writer.all_keys.size());
    RowWindow window(schema.all_columns());
    Key last;
    for (uint32_t rank = 0; rank < rows.size(); rank += 2048) {
      const ColumnBatch& shown = window.show(rows, rank, 2048);
      for (size_t row = 0; row < shown.size; ++row) {
        Key key;
        append_key(key.bytes, schema, shown, row);
        ASSERT_LT(std::exchange(last, key), key) << seed;
        const auto position = std::get<int64_t>(shown.columns[kPosition].field({}, row));
        for (const ColumnIndex i : schema.all_columns()) {
          ASSERT_EQ(shown.columns[i].field(schema.columns[i].type, row),
                    writer.field_of(i, writer.all_keys.at(position), position));
        }
      }
    }
  }
}

TEST(RunDealer, GivesASmallRunCutsThatALargerOneHasToo) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    const auto cuts_of = [&](size_t portions) {
      Writer writer(seed % 2 == 0 ? ColumnType::kInt : ColumnType::kStr, seed < 2, portions);
      std::set<Key> cuts;
      for (const PackedRows& batch : write_run(writer, portions, 1'000'000)) {
        cuts.insert(batch.within.begin);
      }
      return cuts;
    };
    const std::set<Key> few = cuts_of(3);
    const std::set<Key> many = cuts_of(12);
    EXPECT_GT(few.size(), 8);
    const auto lacking = std::ranges::count_if(few, [&](auto& cut) { return !many.contains(cut); });
    EXPECT_LE(lacking, seed < 2 ? 0 : std::ssize(few) / 8) << seed;
  }
}

TEST(RunDealer, SaysWhichPositionsABucketOfOneKeyHas) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    Writer writer(seed % 2 == 0 ? ColumnType::kInt : ColumnType::kStr, seed < 2, seed);
    const Schema& schema = writer.schema;
    size_t narrow = 0;
    for (PackedRows& batch : write_run(writer, 6, 4)) {
      batch.move_positions(schema, kPosition, 1'000'000);
      narrow += may_straddle(schema, batch.within.begin) ? 1 : 0;
      const RecordBatch rows = batch.unpack(schema);
      for (size_t row = 0; row < rows.size; ++row) {
        Key key;
        append_key(key.bytes, schema, rows.view(schema), row);
        ASSERT_TRUE(batch.within.contains(key)) << seed;
      }
    }
    EXPECT_GE(narrow, 3) << seed;
  }
}

TEST(RunDealer, LeavesRowsThatAreFewOrInOrderOrHuge) {
  Writer writer(ColumnType::kInt, /*is_hashed=*/false, 1);
  const auto is_dealt = [&](RecordBatch rows) {
    RunDealer dealer(writer.schema);
    std::vector<PackedRows> batches;
    dealer.add(std::move(rows), /*are_last=*/true);
    dealer.finish(batches);
    return batches.at(0).within != KeyInterval();
  };
  EXPECT_TRUE(is_dealt(writer.portion(4096, 1000)));
  EXPECT_FALSE(is_dealt(writer.portion(100, 1000)));
  RecordBatch rising = writer.portion(4096, 1000);
  rising.columns[kKey].values = rising.columns[kPosition].values;
  EXPECT_FALSE(is_dealt(rising));
  RecordBatch huge = writer.portion(4096, 1000);
  huge.columns[kManyTexts].text.append(1 << 20, 'x');
  huge.columns[kManyTexts].offsets.back() += 1 << 20;
  EXPECT_FALSE(is_dealt(huge));
}

}  // namespace
}  // namespace chunkwise::rows
