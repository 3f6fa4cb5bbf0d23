#include "ingest/chunk_files.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "io/sim/simulator.h"

namespace chunkwise {
namespace {

TEST(ChunkFiles, ACommitThatIsHeardOfWhileOthersAreDroppedIsNotForgotten) {
  Simulator simulator(1);
  ChunkFiles files(simulator.env(), 1 << 20);
  simulator.run([&]() -> Task<> {
    const Epoch trim{10};
    const Bytes bytes = "records";
    co_await files.open();
    for (const ChunkId id : {ChunkId{1}, ChunkId{2}}) {
      co_await files.append({id, ChunkKind::kBatches, checksum(bytes), bytes.size(), Epoch{1000}},
                            bytes);
    }
    files.note_commit({ChunkId{1}, Epoch{5}});
    const std::set<ChunkId> chosen = files.past_use(trim);
    files.note_commit({ChunkId{2}, Epoch{6}});
    co_await files.drop(chosen, trim);
    EXPECT_FALSE(co_await files.has(ChunkId{1}));
    EXPECT_EQ(files.past_use(trim), std::set{ChunkId{2}});
  });
}

}  // namespace
}  // namespace chunkwise
