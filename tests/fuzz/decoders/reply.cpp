// What a node reads inside the replies of sandboxed processes: a driver's program, and the pieces'
// results that it merges. The replies' envelopes are in wire.cpp.

#include "fuzz/decoders/harness.h"
#include "fuzz/decoders/records.h"
#include "runtime/collector.h"
#include "runtime/float_sum.h"
#include "runtime/link.h"
#include "runtime/partial.h"

namespace chunkwise::fuzz {
namespace {

struct Conversation {
  PieceCode from_driver;
  std::vector<Bytes> from_workers;
  Bytes seed;  // The driver's, for the second round of a float sum.

  CW_FIELDS(from_driver, from_workers, seed)
};

enum class Form : uint8_t { kInts, kFloats, kRough, kRuns, kLeaders, kTooMany };

SinkOptions options_for(Form form) {
  SinkOptions options{.limit = 2};
  if (form == Form::kLeaders) options.leaders = {.count = 1, .guess_from = 2};
  if (form == Form::kTooMany) options.most_rows = 2;
  return options;
}

Bytes result_of(const Sink& sink, Form form, int64_t first) {
  constexpr int64_t kGroups = 4;
  const bool floats = form == Form::kFloats || form == Form::kRough || form == Form::kRuns;
  Collector collector(sink, 0, options_for(form));
  for (int64_t tick = 0; tick <= kGroups; ++tick) {
    const Value operand =
        floats ? Value::real(0.1 * static_cast<double>(tick)) : Value::integer(99 >> 3 * tick);
    collector.emit(tick, std::vector{Value::integer((first + tick) % kGroups), operand});
  }
  CallTable table = collector.take();
  if (sink.fold == Fold::kSum && form == Form::kRough) make_rough_sums()->finish(table);
  if (sink.fold == Fold::kSum && form == Form::kRuns) table.runs = {{.position = 1}};
  const std::vector carry{Value::integer(1)};
  return encode(Links{{Link{.records = kGroups + 1,
                            .carry_in = carry,
                            .carry_out = carry,
                            .calls = {std::move(table)},
                            .runs = std::vector<WrittenRun>(form == Form::kLeaders ? 1 : 0)}}});
}

Bytes conversation(Fold fold, Form form) {
  const Sink sink{.fold = fold, .keys = 1, .operands = 1, .handler = 1};
  const Program program{
      .schema = schema(),
      .variables = {{.role = Role::kCarried}},
      .functions = {{.name = "body", .registers = 1, .body = {{.op = Op::kField, .result = 0}}},
                    {.name = "handler", .parameters = 2, .registers = 2}},
      .sinks = {sink}};
  const PieceCode code{encode(program), encode(std::vector{options_for(form)})};
  return encode(Conversation{
      code, {result_of(sink, form, 0), result_of(sink, form, 1)}, encode(Seed{.starts = {{0.5}}})});
}

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> seeds;
  for (const Fold fold :
       {Fold::kAll, Fold::kFirst, Fold::kLast, Fold::kSum, Fold::kSummary, Fold::kBest}) {
    for (const Form form : {Form::kInts, Form::kFloats, Form::kTooMany}) {
      seeds.push_back(conversation(fold, form));
    }
  }
  for (const Form form : {Form::kRough, Form::kRuns, Form::kLeaders}) {
    seeds.push_back(conversation(Fold::kSum, form));
  }
  return seeds;
}

void decode_input(std::string_view input) {
  const auto said = decode<Conversation>(input);
  const std::vector<std::string_view> bodies(said.from_workers.begin(), said.from_workers.end());
  std::vector<Withheld> withheld;
  merge_partials(said.from_driver, bodies, &withheld);
  for (const Withheld& each : withheld) {
    divide_seed(said.from_driver, each.details, said.seed);
  }
}

}  // namespace chunkwise::fuzz
