#include "base/write_batch.h"

#include <gmock/gmock.h>

#include <cmath>

#include "base/codec.h"

namespace chunkwise {
namespace {

using namespace std::string_view_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

Schema table() {
  return Schema::make({Column::parse("id", "float"), Column::parse("name", "str"),
                       Column::parse("at", "timestamp?")},
                      {"id"});
}

RecordBatch records(const std::vector<std::vector<Field>>& rows,
                    const std::vector<ColumnIndex>& columns = {0, 1, 2}) {
  RecordBatch batch = RecordBatch::with_columns(table(), columns);
  batch.size = rows.size();
  for (const auto& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) {
      batch.columns[i].append(row[i]);
    }
  }
  return batch;
}

void expect_refusal(const RecordBatch& batch, const std::string& message) {
  EXPECT_THAT([&] { WriteBatch::make(table(), batch); }, ThrowsMessage<Error>(HasSubstr(message)));
}

TEST(WriteBatch, MergingIsLikeOneBatchOfAllTheOperations) {
  const std::vector<std::vector<Field>> first{{2.0, "old"sv, int64_t{7}}, {3.0, "c"sv, Field()}};
  const std::vector<std::vector<Field>> second{
      {3.0, ""sv, Field()}, {2.0, "new"sv, Field()}, {1.0, "a"sv, int64_t{9}}};
  const WriteBatch a = WriteBatch::make(table(), records(first));
  const WriteBatch b = WriteBatch::make(table(), records(second), "\1\0\0"sv);
  EXPECT_EQ(encode(WriteBatch::merge(std::array{&a, &b})), encode(b));
  const WriteBatch expected = WriteBatch::make(table(), records({first[1], first[0], second[2]}));
  EXPECT_EQ(encode(WriteBatch::merge(std::array{&b, &a})), encode(expected));
}

TEST(WriteBatch, KeepsTheLastOperationOnEachKeyInKeyOrder) {
  const RecordBatch given =
      records({{"old"sv, 2.0}, {"gone"sv, 1.0}, {"new"sv, 2.0}, {""sv, 1.0}, {"c"sv, 3.0}}, {1, 0});
  const auto batch = decode<WriteBatch>(encode(WriteBatch::make(table(), given, "\0\0\0\1\0"sv)));
  ASSERT_EQ(batch.size(), 3);
  EXPECT_TRUE(batch.is_delete(0));
  const WriteBatch middle = batch.slice(KeySet(KeyInterval::with_prefix(Key{Bytes(batch.key(1))})));
  ASSERT_EQ(middle.size(), 1);
  EXPECT_FALSE(middle.is_delete(0));
  const ColumnBatch view = middle.records().view(table());
  EXPECT_EQ(view.columns[1].field(ColumnType::kStr, 0), Field("new"sv));
  EXPECT_EQ(view.columns[2].values, nullptr);
}

TEST(WriteBatch, DeletesNeedOnlyTheKey) {
  EXPECT_TRUE(WriteBatch::make_deletes(table(), records({{1.0}}, {0})).is_delete(0));
}

TEST(WriteBatch, MergesBatchesThatLeaveColumnsOut) {
  const WriteBatch a = WriteBatch::make_deletes(table(), records({{1.0, int64_t{5}}}, {0, 2}));
  const WriteBatch b = WriteBatch::make_deletes(table(), records({{2.0, int64_t{6}}}, {0, 2}));
  const WriteBatch both = WriteBatch::merge(std::array{&a, &b});
  EXPECT_EQ(both.records().view(table()).columns[2].field(ColumnType::kTimestamp, 1),
            Field(int64_t{6}));
}

TEST(WriteBatch, DropsDictionaryEntriesThatNoRecordUses) {
  RecordBatch given = records({{1.0, "a"sv, {}}});
  given.columns[1].text += std::string(1000, 'x');
  given.columns[1].offsets.push_back(1001);
  const WriteBatch batch = WriteBatch::make(table(), given);
  EXPECT_LE(batch.byte_size(), batch.expanded_size());
}

TEST(WriteBatch, CountsItsEncodedKeys) {
  const Schema schema = Schema::make({Column::parse("key", "bytes")}, {"key"});
  RecordBatch given = RecordBatch::with_all_columns(schema);
  given.size = 50'000;
  given.columns[0].append(Field(std::string(2000, '\0')));
  given.columns[0].values.resize(given.size * sizeof(uint32_t));
  EXPECT_THAT([&] { WriteBatch::make(schema, given); },
              ThrowsMessage<Error>(HasSubstr("with its keys and index")));
}

TEST(WriteBatch, NamesWhatIsWrong) {
  expect_refusal(records({{1.0}}, {0}), "column 'name' is missing");
  expect_refusal(records({{"a"sv}}, {1}), "key column 'id' is missing");
  expect_refusal(records({{std::nan(""), "a"sv, {}}}), "record 1: key column 'id' is NaN");
  expect_refusal(records({{1.0, "\xed\xa0\x80"sv, {}}}), "'name' of record 1 is not valid UTF-8");
  expect_refusal(records({{1.0, "é送"sv, INT64_MAX}}), "outside the years");
  expect_refusal({.size = kMaxWriteRecords + 1}, "the limit is 1000000");
  RecordBatch wild_code = records({{1.0, "a"sv, {}}});
  wild_code.columns[1].values[0] = 1;
  expect_refusal(wild_code, "the buffers of column 'name'");
}

TEST(Schema, NamesWhatIsWrong) {
  const auto refuses = [](const char* name, const char* type, const char* key, const char* text) {
    EXPECT_THAT([&] { Schema::make({Column::parse(name, type)}, {key}); },
                ThrowsMessage<Error>(HasSubstr(text)));
  };
  refuses("a", "integer", "a", "unknown type 'integer'");
  refuses("a", "int?", "a", "cannot allow None");
  refuses("a", "int", "b", "unknown column 'b'; the columns are a");
  refuses("a b", "int", "a b", "cannot be read as an attribute");
  refuses("from", "int", "from", "name it 'from_'");
}

}  // namespace
}  // namespace chunkwise
