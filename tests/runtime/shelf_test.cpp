#include "runtime/shelf.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/codec.h"
#include "runtime/addend_packing.h"
#include "runtime/kept_addends.h"

namespace chunkwise {
namespace {

using namespace std::chrono_literals;

// Two workers' views of one memory, with room for three chunks.
class Shelves : public testing::Test {
 protected:
  std::vector<char> memory_ = std::vector<char>(3 * (64 + 32));
  Shelf one_{memory_, {.chunk_bytes = 64, .patience = 24h}};
  Shelf other_{memory_, {.chunk_bytes = 64, .patience = 24h}};
};

TEST_F(Shelves, AChunkIsFoundByItsNameOnce) {
  ASSERT_TRUE(one_.put("addends", 7));
  EXPECT_FALSE(other_.find(8));
  EXPECT_EQ(other_.take(other_.find(7).value(), 7), "addends");
  EXPECT_FALSE(one_.find(7));
}

TEST_F(Shelves, ChunksThatDoNotAllFitLeaveTheirRoomToOthers) {
  Chunks many(one_);
  many.put_all(Bytes(200, 'a'));
  EXPECT_FALSE(many.complete());
  Chunks few(other_);
  few.put_all(Bytes(192, 'b'));
  EXPECT_EQ(few.take_all(), Bytes(192, 'b'));
}

TEST_F(Shelves, AChunkThatGaveWayIsLostAndFreesNothing) {
  const Shelf::Ticket old = one_.put("old").value();
  Shelf impatient(memory_, {.chunk_bytes = 64, .patience = 0s});
  const Shelf::Ticket fresh = impatient.put("new").value();
  ASSERT_EQ(fresh.slot, old.slot);
  EXPECT_EQ(one_.take(old), std::nullopt);
  EXPECT_EQ(other_.take(fresh), "new");
}

// Whatever happens to the memory, a replay is either right or refused.
TEST(KeptAddends, DamageToAnyWordIsNeverUsed) {
  const Program program{.sinks = {{.fold = Fold::kSum, .keys = 0, .operands = 1}}};
  std::vector<double> values(150);
  std::ranges::generate(values, [n = 0]() mutable { return ++n / 7.0; });
  std::vector<uint32_t> rows(values.size());
  std::fill(rows.begin() + 70, rows.end(), 1);
  const auto make_table = [&](AddendStream& stream) {
    stream.add({std::span(rows).first(70), std::span(values).first(70), 1});
    stream.add({std::span(rows).subspan(70), std::span(values).subspan(70), 2});
    CallTable table{.ticks = {0, 1}, .addend_rows = {0}, .addends = ValueColumn(std::vector{0.3})};
    stream.finish(table);
    return table;
  };
  const Seed seed{.starts = {{1000.5, 7.0}}};
  const Bytes expected = encode(make_table(*make_summariser(seed.starts[0])));

  std::vector<char> kept(12 * (512 + 32));
  const KeySet keys = KeySet::all();
  Shelf first(kept, {.chunk_bytes = 512});
  KeptAddends round({&first, 5}, keys);
  round.keep({.records = 151, .calls = {make_table(*round.record({}, 0))}});

  size_t refused = 0;
  for (size_t place = 0; place <= kept.size(); place += 8) {
    std::vector<char> memory = kept;
    if (place < memory.size()) memory[place] ^= 1;
    Shelf second(memory, {.chunk_bytes = 512});
    EXPECT_FALSE(KeptAddends({&second, 6}, keys).replay(program, {}, seed));
    const std::optional<Link> link = KeptAddends({&second, 5}, keys).replay(program, {}, seed);
    ASSERT_TRUE(link || place < memory.size());
    if (link) ASSERT_EQ(encode(link->calls[0]), expected);
    refused += link ? 0 : 1;
  }
  EXPECT_GT(refused, values.size());
}

TEST(KeptAddends, PackingKeepsEveryBit) {
  const std::vector<std::pair<std::vector<double>, size_t>> cases = {
      {{0.1, 0.1, 0.1, 0.1}, 8},    {{19.99, -0.07, 0, 21474836.47}, 16},
      {{0.0125, 3, 1e5, 7.5}, 16},  {{1, 2, 3, -0.0}, 32},
      {{0.0, -0.0, 0.0, 0.0}, 32},  {{1, 2, 3, 42949673.96}, 32},
      {{1, NAN, -INFINITY, 1}, 32}, {{0.1 + 0.2, 1, 2, 3}, 32}};
  for (const auto& [values, value_bytes] : cases) {
    for (const uint32_t groups : {1U, 256U, 257U, 65'536U}) {
      const std::vector<uint32_t> rows = {0, groups - 1, groups / 2, 0};
      std::array<uint64_t, 16> memory{};
      char* const out = reinterpret_cast<char*>(memory.data());
      std::string_view bytes(out, AddendPacker().pack({rows, values, groups}, out));
      EXPECT_EQ(bytes.size(), 16 + value_bytes + (groups > 1 ? 8 : 0));
      AddendUnpacker unpacker;
      const FloatAddends back = unpacker.unpack(bytes);
      EXPECT_TRUE(bytes.empty() && back.groups == groups && std::ranges::equal(back.rows, rows));
      EXPECT_TRUE(std::ranges::equal(std::as_bytes(back.values), std::as_bytes(std::span(values))));
    }
  }
}

}  // namespace
}  // namespace chunkwise
