#include "base/packed_rows.h"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"
#include "base/scratch.h"

namespace chunkwise {
namespace {

// Its ints lie from `least` to `least + mask`, and wrap around.
RecordBatch random_rows(std::mt19937_64& random, size_t size, int64_t least, uint64_t mask) {
  RecordBatch rows{.size = size};
  const auto add = [&](ColumnType type, bool nullable, const auto& next) {
    ColumnData column{static_cast<ColumnIndex>(rows.columns.size()), type, nullable};
    for (size_t row = 0; row < size; ++row) {
      column.append(nullable && random() % 3 == 0 ? Field() : Field(next()));
    }
    rows.columns.push_back(std::move(column));
  };
  const auto next_int = [&] {
    return static_cast<int64_t>(static_cast<uint64_t>(least) + (random() & mask));
  };
  std::string text;
  add(ColumnType::kBool, false, [&] { return random() % 2 == 0; });
  add(ColumnType::kInt, false, next_int);
  add(ColumnType::kStr, true, [&] { return std::string_view(text = std::to_string(next_int())); });
  add(ColumnType::kFloat, false, [&] { return static_cast<double>(next_int()) / 3; });
  add(ColumnType::kInt, true, next_int);
  return rows;
}

Schema schema_of(const RecordBatch& rows, std::vector<ColumnIndex> key) {
  Schema schema{.key = std::move(key)};
  for (const ColumnData& column : rows.columns) {
    schema.columns.push_back({"c", column.type, column.nullable});
  }
  return schema;
}

TEST(PackedRows, ComeBackAsTheyWereOrWithTheirPositionsMoved) {
  std::mt19937_64 random(1);
  for (const size_t size : {1, 2, 7, 2048, 70'001}) {
    for (const int64_t least : {INT64_MIN, int64_t{-3}, INT64_MAX - 200}) {
      for (const int bits : {0, 8, 9, 16, 17, 32, 33, 56, 57, 64}) {
        SCOPED_TRACE(fmt::format("{} rows from {} in {} bits", size, least, bits));
        RecordBatch rows =
            random_rows(random, size, least, bits == 0 ? 0 : UINT64_MAX >> (64 - bits));
        const Schema schema = schema_of(rows, {3, 1});
        PackedRows packed = PackedRows::of(schema, rows);
        ASSERT_TRUE(encode(packed.unpack(schema)) == encode(rows));
        for (const ColumnIndex position : {1, 4}) {
          packed.move_positions(schema, position, 1000);
          move_positions(rows, position, 1000);
        }
        ASSERT_TRUE(encode(packed.unpack(schema)) == encode(rows));
        const PackedRows moved_first = PackedRows::of(schema, rows);
        ASSERT_TRUE(encode(packed.unpack_sample(schema)) ==
                    encode(moved_first.unpack_sample(schema)));
        ASSERT_EQ(packed.start, moved_first.start);
      }
    }
  }
}

TEST(PackedRows, IntsTakeOnlyTheBytesThatTheirRangeNeeds) {
  RecordBatch rows{.size = 10'000, .columns = {{0}, {1}}};
  for (int64_t row = 0; row < 10'000; ++row) {
    rows.columns[0].append(Field((int64_t{1} << 50) + 1000 * row));
    rows.columns[1].append(Field(row));
  }
  EXPECT_LT(PackedRows::of(schema_of(rows, {0}), rows).bytes.size(), 3 * rows.size + 100);
}

TEST(PackedRows, DamagedOnesAreRefusedOrHaveSoundBuffers) {
  std::mt19937_64 random(2);
  const RecordBatch rows = random_rows(random, 20, -5, UINT16_MAX);
  const Schema schema = schema_of(rows, {1});
  const PackedRows sound = PackedRows::of(schema, rows);
  size_t refused = 0;
  for (int trial = 0; trial < 20'000; ++trial) {
    PackedRows packed = sound;
    packed.bytes[random() % packed.bytes.size()] = static_cast<char>(random());
    if (trial % 8 == 0) packed.bytes.resize(random() % packed.bytes.size());
    if (trial % 8 == 1) packed.size = random() >> random() % 64;
    try {
      for (const ColumnData& column : packed.unpack(schema).columns) {
        ASSERT_TRUE(column.has_sound_buffers(packed.size));
      }
    } catch (const Error& error) {
      ASSERT_EQ(error.code(), ErrorCode::kInvalidInput);
      ++refused;
    }
  }
  EXPECT_GT(refused, 4000U);
}

}  // namespace
}  // namespace chunkwise
