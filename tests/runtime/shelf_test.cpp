#include "runtime/shelf.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/codec.h"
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
  const std::vector<double> values(150, 0.1);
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

}  // namespace
}  // namespace chunkwise
