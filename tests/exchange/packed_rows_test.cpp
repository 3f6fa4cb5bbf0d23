#include "exchange/packed_rows.h"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"

namespace chunkwise::exchange {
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

TEST(PackedRows, ComeBackAsTheyWereFromAnyPlaceInAFile) {
  std::mt19937_64 random(1);
  Bytes file;
  for (const size_t size : {0, 1, 7, 2048, 2049, 70'001}) {
    for (const int64_t least : {INT64_MIN, int64_t{-3}, INT64_MAX - 200}) {
      for (const int bits : {0, 8, 9, 16, 17, 32, 33, 64}) {
        const RecordBatch rows =
            random_rows(random, size, least, bits == 0 ? 0 : UINT64_MAX >> (64 - bits));
        const size_t begin = file.size();
        pack_rows(file, rows);
        ASSERT_EQ(file.size() % 8, 0U);
        ASSERT_TRUE(encode(unpack_rows(std::string_view(file).substr(begin))) == encode(rows))
            << size << " rows from " << least << " in " << bits << " bits";
      }
    }
  }
}

TEST(PackedRows, IntsTakeOnlyTheBytesThatTheirRangeNeeds) {
  RecordBatch rows{.size = 10'000, .columns = {{}}};
  for (int64_t row = 0; row < 10'000; ++row) {
    rows.columns[0].append(Field((int64_t{1} << 50) + row));
  }
  Bytes file;
  pack_rows(file, rows);
  EXPECT_LT(file.size(), 2 * rows.size + 100);
}

}  // namespace
}  // namespace chunkwise::exchange
