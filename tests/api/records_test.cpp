#include <gmock/gmock.h>

#include "io/random.h"
#include "io/task.h"
#include "server/api/json_records.h"
#include "server/api/packed.h"

namespace chunkwise {
namespace {

using testing::HasSubstr;

const Schema& schema() {
  static const Schema schema = Schema::make(
      {Column::parse("id", "int"), Column::parse("x", "float?"), Column::parse("s", "str?"),
       Column::parse("b", "bool?"), Column::parse("raw", "bytes?"),
       Column::parse("t", "timestamp?"), Column::parse("d", "decimal?")},
      {"id"});
  return schema;
}

constexpr std::string_view kEveryType =
    R"([{"id":-9223372036854775808,"x":-0.0,"s":"é\"\u0000","b":true,"raw":"AP8=",)"
    R"("t":"0001-01-31T12:00:00.25Z","d":"1.50"},)"
    R"({"id":2,"x":"NaN","s":null,"b":null,"raw":null,"t":null,"d":null}])";

RecordBatch parse(std::string_view json) {
  return records_from_json(schema(), schema().all_columns(), json);
}

std::string complaint_about(std::string_view json) {
  auto result = capture([&] { return parse(json); });
  return result ? "none" : result.error().what();
}

TEST(JsonRecords, EveryTypeComesBackUnchanged) {
  EXPECT_EQ(records_to_json(schema(), parse(kEveryType)), kEveryType);
}

TEST(JsonRecords, ReadsLinesAndOtherSpellings) {
  const RecordBatch records = parse(
      "{\"t\": \"2026-01-01 01:00:00+01:00\", \"id\": 1, \"d\": 0.10 }\r\n\n{\"id\": 2, \"x\": "
      "NaN}");
  EXPECT_THAT(records_to_json(schema(), records),
              testing::AllOf(HasSubstr(R"("t":"2026-01-01T00:00:00Z","d":"0.10")"),
                             HasSubstr(R"("id":2,"x":"NaN")")));
}

TEST(JsonRecords, ComplaintsNameTheCause) {
  const std::pair<const char*, const char*> cases[] = {
      {R"([{"id":1},{"id":"2"}])", R"(record 2: column 'id' takes values of type int, not "2")"},
      {R"({"id":1.0})", "not 1.0"},
      {R"({"id":9223372036854775808})", "not 9223372036854775808"},
      {R"({"id":null})", "not None"},
      {R"({"x":1})", "key column 'id' is missing"},
      {R"({"id":1,"y":1})", "'y'"},
      {R"({"id":1,"id":2})", "twice"},
      {R"({"id":1,"s":[1]})", "an array or object"},
      {R"({"id":1,"t":"2026-02-30"})", "2026-02-30"},
      {R"({"id":1,"x":nul})", "not valid JSON"},
      {R"({"id":1} {"id":2})", "more text follows"},
      {R"([{"id":1})", "not valid JSON"},
      {R"([[1]])", "only a key"},
      {R"([1])", "must be a JSON object"},
  };
  for (const auto& [json, complaint] : cases) {
    EXPECT_THAT(complaint_about(json), HasSubstr(complaint)) << json;
  }
}

TEST(JsonRecords, RawMemberKeepsItsDigits) {
  EXPECT_THAT(raw_json_member(R"({"a":[1],"p":{"n":123456789012345678901234567890},"z":1})", "p"),
              R"({"n":123456789012345678901234567890})");
}

TEST(JsonRecords, FindsTheLargestMember) {
  const auto largest = largest_json_member(R"({"a":[1],"b":"long enough","c":{"d":2}})");
  EXPECT_EQ(largest.value_or(JsonMemberSize()).name, "b");
  EXPECT_FALSE(largest_json_member("[1]"));
}

TEST(Packed, RoundTrips) {
  const Operations back = unpack(schema(), pack(schema(), parse(kEveryType), {"\0\1", 2}));
  EXPECT_EQ(records_to_json(schema(), back.records), kEveryType);
  EXPECT_EQ(back.deletes, Bytes("\0\1", 2));
}

// Under the sanitizers this also shows that no damage leads outside a buffer.
TEST(Decoders, DamagedInputIsRefusedOrValid) {
  Random random(1);
  const Bytes packed = pack(schema(), parse(kEveryType));
  for (int i = 0; i < 20'000; ++i) {
    const bool is_packed = i % 2 == 0;
    Bytes input(is_packed ? packed : kEveryType);
    for (uint64_t edits = 1 + random.below(3); edits > 0; --edits) {
      random.pick(input) =
          random.chance(0.5) ? random.pick(input) : static_cast<char>(random.next());
    }
    if (random.chance(0.1)) input.resize(random.below(input.size()));
    auto result = capture([&] {
      const RecordBatch records = is_packed ? unpack(schema(), input).records : parse(input);
      records.validate(schema());
      return records_to_json(schema(), records);
    });
    if (!result)
      ASSERT_EQ(result.error().code(), ErrorCode::kInvalidInput) << result.error().what();
  }
}

}  // namespace
}  // namespace chunkwise
