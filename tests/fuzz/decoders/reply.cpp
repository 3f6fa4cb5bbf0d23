// What a node reads inside the replies of sandboxed processes: a driver's program, and the pieces'
// results that it merges. The replies' envelopes are in wire.cpp.

#include "fuzz/decoders/harness.h"
#include "fuzz/decoders/records.h"
#include "runtime/collector.h"
#include "runtime/link.h"
#include "runtime/partial.h"

namespace chunkwise::fuzz {
namespace {

struct Conversation {
  PieceCode from_driver;
  std::vector<Bytes> from_workers;

  CW_FIELDS(from_driver, from_workers)
};

Bytes result_of(const Sink& sink, const SinkOptions& options, int64_t first, bool floats) {
  Collector collector(sink, 0, options);
  for (int64_t tick = 0; tick < 4; ++tick) {
    const Value operand =
        floats ? Value::real(0.1 * static_cast<double>(tick)) : Value::integer(tick);
    collector.emit(tick, std::vector{Value::integer((first + tick) % 3), operand});
  }
  const Links links{{Link{.records = 4, .calls = {collector.take()}}}};
  return encode(links);
}

Bytes conversation(Fold fold, bool floats) {
  const Sink sink{.fold = fold, .keys = 1, .operands = 1, .handler = 1};
  const SinkOptions options{.limit = 2};
  const Program program{
      .schema = schema(),
      .functions = {{.name = "body", .registers = 1, .body = {{.op = Op::kField, .result = 0}}},
                    {.name = "handler", .parameters = 2, .registers = 2}},
      .sinks = {sink}};
  const PieceCode code{encode(program), encode(std::vector{options})};
  return encode(Conversation{
      code, {result_of(sink, options, 0, floats), result_of(sink, options, 1, floats)}});
}

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> seeds;
  for (const Fold fold :
       {Fold::kAll, Fold::kFirst, Fold::kLast, Fold::kSum, Fold::kExactSum, Fold::kBest}) {
    seeds.push_back(conversation(fold, false));
    seeds.push_back(conversation(fold, true));
  }
  return seeds;
}

void decode_input(std::string_view input) {
  const auto said = decode<Conversation>(input);
  merge_partials(said.from_driver,
                 std::vector<std::string_view>(said.from_workers.begin(), said.from_workers.end()));
}

}  // namespace chunkwise::fuzz
