#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <random>
#include <set>

#include "base/codec.h"
#include "base/error.h"
#include "base/leading_hash.h"
#include "rows/deal.h"
#include "rows/ordered_rows.h"
#include "rows/sort.h"

namespace chunkwise::rows {
namespace {

// Rows with distinct keys of random types, whose fields repeat and share long beginnings.
struct RandomRows {
  explicit RandomRows(uint64_t seed) : random(seed) {
    for (ColumnIndex i = 0, count = 1 + random() % 3; i < count; ++i) {
      schema.columns.push_back({"", static_cast<ColumnType>(random() % 10)});
      schema.key.push_back(i);
      spreads.push_back(uint64_t{1} << random() % 64);
    }
    schema.columns[0].is_hashed = can_be_hashed(schema.columns[0].type) && seed % 5 < 2;
    rows = RecordBatch::with_all_columns(schema);
    for (size_t tries = random() % (uint64_t{2} << random() % 13); tries > 0; --tries) {
      add_row();
    }
  }

  void add_row() {
    std::vector<std::string> texts(schema.key.size());
    std::vector<Field> fields;
    for (const ColumnIndex i : schema.key) {
      const auto number = static_cast<int64_t>(random() % spreads[i] - spreads[i] / 2);
      fields.push_back(field_of(schema.columns[i].type, number, texts[i]));
    }
    const Key key = make_key(schema, fields);
    if (!by_key.emplace(key, rows.size).second) return;
    for (const ColumnIndex i : schema.key) {
      append_sharing_entries(rows.columns[i], fields[i]);
    }
    ++rows.size;
  }

  // Equal texts mostly have one entry, as in a piece's rows.
  void append_sharing_entries(ColumnData& column, const Field& field) {
    const auto* const text = std::get_if<std::string_view>(&field);
    if (text == nullptr) return column.append(field);
    const auto [known, is_new] =
        codes.try_emplace({column.index, std::string(*text)}, column.view().dictionary_size);
    if (is_new || random() % 8 == 0) return column.append(field);
    column.values.append(reinterpret_cast<const char*>(&known->second), sizeof(uint32_t));
  }

  Field field_of(ColumnType type, int64_t number, std::string& text) {
    if (type == ColumnType::kBool) return number % 2 == 0;
    if (type == ColumnType::kFloat) return static_cast<double>(number) / 8;
    if (!is_text(type)) return number;
    if (type == ColumnType::kDecimal) return text = fmt::format("{}E{}", number, random() % 3);
    text.assign(random() % 3 * 7, 'a');
    for (auto rest = static_cast<uint64_t>(number) % 100'000; rest > 0; rest /= 3) {
      text += "\0a\xff"[rest % 3];
    }
    return text;
  }

  std::mt19937_64 random;
  Schema schema;
  std::vector<uint64_t> spreads;
  RecordBatch rows;
  std::map<Key, uint32_t> by_key;
  std::map<std::pair<ColumnIndex, std::string>, uint32_t> codes;
};

std::vector<PackedView> views_of(std::span<const PackedRows> batches) {
  std::vector<PackedView> views;
  std::ranges::transform(batches, std::back_inserter(views), &PackedRows::view);
  return views;
}

std::vector<RecordBatch> deal(const Schema& schema, std::span<const RecordBatch> batches,
                              std::span<const Key> cuts) {
  std::vector<PackedRows> packed;
  for (const RecordBatch& batch : batches) {
    packed.push_back(PackedRows::of(schema, batch));
  }
  std::vector<RecordBatch> hands;
  for (const PackedRows& hand : rows::deal(schema, views_of(packed), cuts)) {
    EXPECT_TRUE(hand.size == 0 || hand_of_all(hand, cuts) == hands.size());
    hands.push_back(hand.unpack(schema));
  }
  return hands;
}

Sample all_keys(const Schema& schema, const RecordBatch& rows) {
  Sample sample(rows.size, {.weight = 1});
  const ColumnBatch view = rows.view(schema);
  for (size_t row = 0; row < rows.size; ++row) {
    append_key(sample[row].key.bytes, schema, view, row);
  }
  return sample;
}

TEST(Rows, SortAsTheirEncodedKeysDo) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    const RandomRows made(seed);
    std::vector<uint32_t> expected;
    for (const auto& [key, row] : made.by_key) {
      expected.push_back(row);
    }
    ASSERT_EQ(key_order(made.schema, made.rows.view(made.schema)), expected) << seed;
  }
}

TEST(Rows, ThatAreNearlyInOrderAreSortedToo) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    RandomRows made(seed);
    const ColumnBatch all = made.rows.view(made.schema);
    std::vector<uint32_t> order = key_order(made.schema, all);
    const Bytes expected = encode(made.rows.select(order));
    for (size_t moves = seed % 6; moves > 0 && !order.empty(); --moves) {
      std::array<ptrdiff_t, 3> places{};
      std::ranges::generate(places, [&] { return made.random() % order.size(); });
      std::ranges::sort(places);
      std::rotate(order.begin() + places[0], order.begin() + places[1], order.begin() + places[2]);
    }
    std::vector<uint32_t> again = key_order(made.schema, made.rows.select(order).view(made.schema));
    std::ranges::transform(again, again.begin(), [&](uint32_t row) { return order[row]; });
    ASSERT_TRUE(encode(made.rows.select(again)) == expected) << seed;
  }
}

TEST(Rows, OfABucketAreGroupedInKeyOrder) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const ColumnType type = seed % 2 == 0 ? ColumnType::kInt : ColumnType::kStr;
    const Schema schema{.columns = {{.type = type, .is_hashed = true}, {}}, .key = {0, 1}};
    std::vector<PackedRows> batches(1 + seed % 7);
    RecordBatch all = RecordBatch::with_all_columns(schema);
    for (int64_t run = 0; PackedRows & packed : batches) {
      RecordBatch batch = RecordBatch::with_all_columns(schema);
      for (const size_t size = 1 + random() % (1 << seed % 11); batch.size < size; ++batch.size) {
        const auto key = static_cast<int64_t>(random() % (1 << random() % (1 + seed % 13)));
        const std::string text = std::to_string(key);
        batch.columns[0].append(is_text(type) ? Field(text) : Field(key));
        const auto turn = static_cast<int64_t>(batch.size);
        batch.columns[1].append(seed % 3 == 0 ? run * 2000 + turn
                                              : turn * (seed % 3 == 1 ? 7 : -7) + run);
      }
      all.append(batch.view(schema), 0, batch.size);
      packed = PackedRows::of(schema, batch);
      ++run;
    }
    OrderedRows rows(schema);
    rows.open(views_of(batches), /*sorted=*/false);
    ASSERT_TRUE(std::ranges::equal(rows.order(), key_order(schema, all.view(schema)))) << seed;
  }
}

TEST(Rows, WithOneKeyAreRefused) {
  const Schema schema{.columns = {{"", ColumnType::kFloat}}, .key = {0}};
  RecordBatch rows = RecordBatch::with_all_columns(schema);
  rows.columns[0].append(0.0);
  rows.columns[0].append(-0.0);
  rows.size = 2;
  EXPECT_THROW(key_order(schema, rows.view(schema)), Error);
}

TEST(Rows, OfHotKeysAreDealtByTheirPositions) {
  for (uint64_t seed = 0; seed < 600; ++seed) {
    const Schema schema{.columns = {{.is_hashed = seed >= 300}, {"position"}}, .key = {0, 1}};
    std::mt19937_64 random(seed);
    const std::array<int64_t, 5> hot = {INT64_MIN, -1, 0, 1, INT64_MAX};
    const auto draw = [&] {
      return random() % 3 == 0 ? hot[random() % (1 + seed % 5)]
                               : static_cast<int64_t>(random()) >> seed % 64;
    };
    std::vector batches(10, RecordBatch::with_all_columns(schema));
    std::set<Key> cuts;
    for (int64_t position = -1000; RecordBatch & batch : batches) {
      for (; batch.size < 200; ++batch.size, ++position) {
        const std::vector<Field> fields = {draw(), position};
        batch.columns[0].append(fields[0]);
        batch.columns[1].append(fields[1]);
        if (random() % 1000 > seed % 100) continue;
        cuts.insert(make_key(schema, std::span(fields).first(1 + random() % 2)));
      }
    }
    const std::vector<Key> rising(cuts.begin(), cuts.end());
    size_t dealt = 0;
    for (ptrdiff_t index = 0; const RecordBatch& hand : deal(schema, batches, rising)) {
      for (size_t row = 0; row < hand.size; ++row, ++dealt) {
        Key key;
        append_key(key.bytes, schema, hand.view(schema), row);
        ASSERT_EQ(std::ranges::upper_bound(rising, key) - rising.begin(), index) << seed;
      }
      ++index;
    }
    ASSERT_EQ(dealt, 2000);
  }
}

TEST(Rows, AreDealtBetweenTheirCuts) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    RandomRows made(seed);
    const Sample sample = all_keys(made.schema, made.rows);
    const bool whole_keys = seed % 2 == 0;
    const auto cuts = choose_cuts(made.schema, thin(sample, 200), 1 + seed % 20, whole_keys);
    std::vector halves(2, RecordBatch::with_all_columns(made.schema));
    halves[0].append(made.rows.view(made.schema), 0, made.rows.size / 2);
    halves[1].append(made.rows.view(made.schema), made.rows.size / 2, made.rows.size);
    const std::vector<RecordBatch> hands = deal(made.schema, halves, cuts);
    for (size_t i = 0; i < hands.size(); ++i) {
      ASSERT_FALSE(whole_keys && i > 0 && may_straddle(made.schema, cuts[i - 1]));
      const Sample dealt = all_keys(made.schema, hands[i]);
      for (const auto& [key, weight] : dealt) {
        ASSERT_EQ(std::ranges::upper_bound(cuts, key) - cuts.begin(), i) << seed;
        ASSERT_EQ(made.by_key.erase(key), 1);
      }
    }
    ASSERT_TRUE(made.by_key.empty());
  }
}

TEST(Rows, OfAHotTextAreDealtByPosition) {
  const Schema schema{.columns = {{"", ColumnType::kStr}, {}}, .key = {0, 1}};
  RecordBatch rows = RecordBatch::with_all_columns(schema);
  for (int64_t position = -2000; position < 2000; ++position, ++rows.size) {
    const std::string text = "merchant " + std::to_string(position % 3 == 0 ? position % 70 : 5);
    rows.columns[0].append(std::string_view(text));
    rows.columns[1].append(position);
  }
  const Sample sample = all_keys(schema, rows);
  const auto cuts = choose_cuts(schema, sample, 30, false);
  ASSERT_GT(std::ranges::count_if(cuts, [&](const Key& cut) { return may_straddle(schema, cut); }),
            10);
  for (ptrdiff_t i = 0; const RecordBatch& hand : deal(schema, {&rows, 1}, cuts)) {
    const Sample dealt = all_keys(schema, hand);
    for (const auto& [key, weight] : dealt) {
      ASSERT_EQ(std::ranges::upper_bound(cuts, key) - cuts.begin(), i);
    }
    ++i;
  }
}

// XXH3 multiplies the words of a text of 17 to 32 bytes in pairs, each mixed with its secret. One
// that equals the secret's word makes the next count for nothing.
std::string text_with_the_usual_hash(uint64_t number) {
  return fmt::format("\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe{:08}{:16}", number, 0);
}

TEST(Rows, WhoseTextsShareAHashAreSortedAndDealtApart) {
  ASSERT_EQ(leading_hash(text_with_the_usual_hash(1)), leading_hash(text_with_the_usual_hash(2)));
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    Schema schema{.columns = {{.type = ColumnType::kBytes, .is_hashed = true}, {}}, .key = {0, 1}};
    schema.key.resize(1 + seed % 2);
    RecordBatch rows = RecordBatch::with_all_columns(schema);
    for (; rows.size < 500; ++rows.size) {
      const uint64_t number = seed % 2 == 0 ? rows.size * 7 % 500 : random() % (2 + seed);
      const std::string text =
          number % 3 == 2 ? std::to_string(number) : text_with_the_usual_hash(number);
      rows.columns[0].append(std::string_view(text));
      rows.columns[1].append(static_cast<int64_t>(rows.size));
    }
    const PackedRows packed = PackedRows::of(schema, rows);
    OrderedRows ordered(schema);
    ordered.open(std::array{packed.view()}, /*sorted=*/false);
    const Sample sorted = thin(all_keys(schema, rows), rows.size);
    for (uint32_t rank = 0; rank < rows.size; ++rank) {
      ASSERT_TRUE(ordered.key_at(rank) == sorted[rank].key) << seed;
    }
    const auto cuts = choose_cuts(schema, sorted, 2 + seed % 7, seed % 4 < 2);
    for (ptrdiff_t i = 0; const RecordBatch& hand : deal(schema, {&rows, 1}, cuts)) {
      for (const auto& [key, weight] : all_keys(schema, hand)) {
        ASSERT_EQ(std::ranges::upper_bound(cuts, key) - cuts.begin(), i) << seed;
      }
      ++i;
    }
  }
}

TEST(Rows, AreFoldedByTheirTags) {
  const Schema schema{
      .columns = {{"key"}, {"position"}, {"tag"}, {"member", ColumnType::kStr, true}, {"sum"}},
      .key = {0, 1}};
  RecordBatch rows = RecordBatch::with_all_columns(schema);
  for (int64_t tag = 0; tag < 5; ++tag) {
    for (const int64_t turn : {3, 1, 5, 2, 6, 4}) {
      rows.columns[0].append(int64_t{7});
      rows.columns[1].append(10 * tag + turn);
      rows.columns[2].append(tag);
      rows.columns[3].append(turn == 6 ? Field() : Field(std::string_view()));
      rows.columns[4].append(turn == 2 ? INT64_MAX : turn);
      ++rows.size;
    }
  }
  using enum RowFold::Keep;
  const RowFolds folds{2, {{kFirst, {0, 3}}, {kEnds, {0, 3}}, {kSum, {0}, 4}, {}}};
  const PackedRows packed = PackedRows::of(schema, rows);
  const RecordBatch left = rows::deal(schema, views_of({&packed, 1}), {}, folds)[0].unpack(schema);
  const auto numbers = [&](ColumnIndex index) {
    const auto* const values = static_cast<const int64_t*>(left.columns[index].view().values);
    return fmt::format("{}", fmt::join(values, values + left.size, " "));
  };
  EXPECT_EQ(numbers(1), "1 6 11 15 16 21 22 33 31 35 32 36 34 43 41 45 42 46 44");
  EXPECT_TRUE(numbers(4).starts_with(fmt::format("1 6 1 5 6 19 {} 3", INT64_MAX)));
}

TEST(Rows, AreFoldedOnlyIfManyGo) {
  const Schema schema{.columns = {{.name = "key", .is_hashed = true}, {"position"}}, .key = {0, 1}};
  for (const int64_t keys : {30'000, 57'000}) {
    RecordBatch rows = RecordBatch::with_all_columns(schema);
    for (int64_t row = 0; row < 60'000; ++row, ++rows.size) {
      rows.columns[0].append(row % keys);
      rows.columns[1].append(row);
    }
    const PackedRows packed = PackedRows::of(schema, rows);
    const RowFolds folds{.by_tag = {{RowFold::Keep::kFirst, {0}}}};
    int64_t left = 0;
    const std::vector<Key> cuts = hash_cuts(60, std::array{KeyInterval()});
    for (const PackedRows& hand : rows::deal(schema, views_of({&packed, 1}), cuts, folds)) {
      left += static_cast<int64_t>(hand.size);
    }
    // It goes on trying a hand now and then.
    EXPECT_TRUE(keys == 30'000 ? left == keys : left > 59'000 && left <= 60'000) << left;
  }
}

TEST(Rows, KeepTheirFieldsWhenTheyAreDealt) {
  const Schema schema{.columns = {{"key"}, {"text", ColumnType::kStr, true}}, .key = {0}};
  for (const int64_t texts : {3, 5000}) {
    const auto text_of = [&](int64_t key) { return std::to_string(key % texts); };
    std::vector batches(3, RecordBatch::with_all_columns(schema));
    for (int64_t i = 0; i < 3000; ++i) {
      RecordBatch& batch = batches[i % 3];
      const int64_t key = i * 7 % 3000;
      batch.columns[0].append(key);
      // Entries are shared, as they are in a piece's rows.
      if (batch.size >= 2 && texts == 3) {
        batch.columns[1].values += batch.columns[1].values.substr(4, 4);
        batch.columns[1].nulls += '\0';
      } else {
        batch.columns[1].append(i < 3 ? Field() : Field(std::string_view(text_of(key))));
      }
      ++batch.size;
    }
    const std::vector cuts{make_key(schema, std::vector<Field>{int64_t{1000}})};
    size_t rows = 0;
    for (const RecordBatch& hand : deal(schema, batches, cuts)) {
      hand.validate(schema);
      for (size_t row = 0; row < hand.size; ++row, ++rows) {
        const int64_t key = std::get<int64_t>(hand.columns[0].view().field(ColumnType::kInt, row));
        const Field text = hand.columns[1].view().field(ColumnType::kStr, row);
        const std::string expected = text_of(key);
        ASSERT_EQ(text, key < 21 && key % 7 == 0 ? Field() : Field(std::string_view(expected)));
      }
    }
    EXPECT_EQ(rows, 3000);
  }
}

TEST(Rows, KeepTheBitsOfTheirFloats) {
  const Schema schema{.columns = {{}, {"", ColumnType::kFloat}}, .key = {0}};
  const std::vector cuts{make_key(schema, std::vector<Field>{int64_t{150}})};
  for (const double odd : {19.99, -0.0, 0.1 + 0.2, 1e300, 21474836.48, -21474836.48, 5e-324}) {
    const auto float_at = [&](int64_t key) {
      return key == 201 ? odd : double(key * 37 - 900) / 100;
    };
    std::vector batches(3, RecordBatch::with_all_columns(schema));
    for (int64_t key = 0; key < 300; ++batches[key++ % 3].size) {
      batches[key % 3].columns[0].append(key);
      batches[key % 3].columns[1].append(float_at(key));
    }
    EXPECT_LT(PackedRows::of(schema, batches[1]).bytes.size(), 6 * batches[1].size);
    for (const RecordBatch& hand : deal(schema, batches, cuts)) {
      ASSERT_EQ(hand.size, 150);
      const auto* const keys = static_cast<const int64_t*>(hand.columns[0].view().values);
      const auto* const bits = static_cast<const uint64_t*>(hand.columns[1].view().values);
      for (size_t row = 0; row < hand.size; ++row) {
        ASSERT_EQ(bits[row], std::bit_cast<uint64_t>(float_at(keys[row]))) << odd;
      }
    }
  }
}

TEST(Rows, WithRepeatedTextsAreSortedFromTheirBatches) {
  const Schema schema{.columns = {{"", ColumnType::kStr}, {}}, .key = {0, 1}};
  for (const int64_t texts : {1, 40, 900, 100'000}) {
    std::mt19937_64 random(texts);
    std::vector<std::pair<std::string, int64_t>> expected;
    std::vector<PackedRows> batches;
    while (batches.size() < 5) {
      RecordBatch batch = RecordBatch::with_all_columns(schema);
      for (; batch.size < 700; ++batch.size) {
        expected.emplace_back(std::to_string(random() % texts), expected.size() * 11 % 3500);
        batch.columns[0].append(std::string_view(expected.back().first));
        batch.columns[1].append(expected.back().second);
      }
      batches.push_back(PackedRows::of(schema, batch));
    }
    std::ranges::sort(expected);
    OrderedRows rows(schema);
    rows.open(views_of(batches), /*sorted=*/false);
    const auto order = rows.order();
    for (size_t i = 0; const auto& [text, position] : expected) {
      ASSERT_EQ(rows.column(0).view().field(ColumnType::kStr, order[i]), Field(text));
      ASSERT_EQ(rows.column(1).view().field(ColumnType::kInt, order[i++]), Field(position));
    }
  }
}

TEST(Rows, DamagedOnesAreRefusedOrDealtWithinTheirBuffers) {
  size_t refused = 0;
  std::vector<RandomRows> tables;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    const size_t size = tables.emplace_back(seed).rows.size;
    if (size < 2 || size > 300) tables.pop_back();
  }
  for (size_t trial = 0; trial < 1000; ++trial) {
    RandomRows& made = tables[trial % tables.size()];
    PackedRows packed = PackedRows::of(made.schema, made.rows);
    packed.bytes[made.random() % packed.bytes.size()] = static_cast<char>(made.random());
    const std::vector cuts = {std::next(made.by_key.begin(), made.rows.size / 2)->first};
    try {
      const auto hands = rows::deal(made.schema, views_of({&packed, 1}), cuts);
      ASSERT_EQ(hands[0].size + hands[1].size, made.rows.size);
    } catch (const Error& error) {
      ASSERT_EQ(error.code(), ErrorCode::kInvalidInput);
      ++refused;
    }
  }
  EXPECT_GT(refused, 20U);
}

TEST(Rows, OnlyAHotKeyIsCut) {
  const Schema schema{.columns = {{}, {}}, .key = {0, 1}};
  constexpr int64_t kHot = 500;
  Sample sample;
  for (int64_t i = 0; i < 4000; ++i) {
    const std::vector<Field> fields{i % 2 == 0 ? kHot : i / 4, i};
    sample.push_back({make_key(schema, fields), 1});
  }
  const auto cuts = choose_cuts(schema, sample, 10, false);
  std::vector<size_t> counts(cuts.size() + 1);
  for (const SampledKey& each : sample) {
    ++counts[std::ranges::upper_bound(cuts, each.key) - cuts.begin()];
  }
  EXPECT_LT(std::ranges::max(counts), 0.12 * sample.size());
  for (const Key& cut : cuts) {
    EXPECT_TRUE(!may_straddle(schema, cut) || read_key_int(cut.bytes) == kHot);
  }
}

}  // namespace
}  // namespace chunkwise::rows
