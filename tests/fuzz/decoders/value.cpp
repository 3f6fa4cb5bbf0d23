// Python values as plain data, and what a merge does with them.

#include "program/value.h"

#include "fuzz/decoders/harness.h"
#include "program/compare.h"

namespace chunkwise::fuzz {
namespace {

using Pair = std::pair<Value, Value>;

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Value> values = {Value::none(),
                               Value::integer(3),
                               Value::real(2.5),
                               Value::str("é"),
                               Value::wide_integer(__int128{1} << 100),
                               Value::of_text(Kind::kDecimal, "-1.50E+3"),
                               Value::of_number(Kind::kDate, 20'000)};
  const std::vector<Value> items(values.begin() + 1, values.end());
  for (const Kind kind : {Kind::kTuple, Kind::kList, Kind::kFrozenSet, Kind::kDict}) {
    values.push_back(Value::of_items(kind, items));
  }
  std::vector<Bytes> seeds;
  for (const Value& left : values) {
    for (const Value& right : values) {
      seeds.push_back(encode(Pair(left, right)));
    }
  }
  return seeds;
}

void decode_input(std::string_view input) {
  const auto [left, right] = decode<Pair>(input);
  CW_CHECK(decode<Value>(encode(left)) == left);
  to_string(left);
  std::ignore = compare(left, right);
  Bytes identity;
  append_identity(identity, left);
  if (hash_key(left) && hash_key(right) && same_key(left, right)) {
    CW_CHECK(hash_key(left) == hash_key(right));
  }
}

}  // namespace chunkwise::fuzz
