// Frames, and messages from peers, drivers and workers.

#include "cluster/feed.h"
#include "cluster/state/commands.h"
#include "fuzz/decoders/harness.h"
#include "fuzz/decoders/records.h"
#include "io/real/frames.h"
#include "worker/messages.h"

namespace chunkwise::fuzz {
namespace {

constexpr ClusterId kCluster{7};

using Message = std::variant<Command, Feed, WriteBatch, worker::FromDriver, worker::FromWorker>;

}  // namespace

std::vector<Bytes> seeds() {
  const LayoutChange change{.nodes = {{.address = "a:1"}}, .tables = {{.schema = schema()}}};
  std::vector<Bytes> seeds;
  for (const Message& message : std::vector<Message>{
           Command(CreateTable{.name = "t", .schema = schema(), .cuts = {{"k"}}}),
           Command(CommitChunk{.batches = {{}, {}}}), Feed{.changes = {change}},
           WriteBatch::make(schema(), records(4, 2)),
           worker::FromDriver(RoundRequest{.keys = KeySet::all(), .seeds = {{}}}),
           worker::FromDriver(JobOutcome{.passes = {{}}}), worker::FromWorker(PieceResult{})}) {
    FrameWriter writer(kCluster);
    writer.add(encode(message));
    writer.add(encode(message));
    seeds.push_back(writer.take());
  }
  return seeds;
}

// In short reads, as a socket may give it.
void decode_input(std::string_view input) {
  FrameReader reader(kCluster);
  const size_t step = 1 + input.size() % 61;
  while (!input.empty()) {
    std::string_view part = input.substr(0, step);
    const size_t offered = part.size();
    if (const auto bytes = reader.read(part)) encode(decode<Message>(*bytes));
    input.remove_prefix(offered - part.size());
  }
}

}  // namespace chunkwise::fuzz
