#include "runtime/partial.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "runtime/link.h"

namespace chunkwise {
namespace {

Bytes merge_two_calls(Fold fold, const SinkOptions& options) {
  const Sink sink{.fold = fold, .operands = 1, .handler = 1};
  const Program program{.schema = Schema::make({Column::parse("k", "int")}, {"k"}),
                        .functions = {{.name = "body"}, {.parameters = 1, .registers = 1}},
                        .sinks = {sink}};
  Collector collector(sink, 0, {});
  collector.emit(0, std::vector{Value::integer(1)});
  const Bytes body = encode(Links{{Link{.records = 1, .calls = {collector.take()}}}});
  return merge_partials({encode(program), encode(std::vector{options})},
                        std::vector<std::string_view>{body, body});
}

TEST(MergePartials, RefusesADriversLimitOfZero) {
  for (const Fold fold : {Fold::kBest, Fold::kFirst}) {
    EXPECT_EQ(decode<Links>(merge_two_calls(fold, {.limit = 1})).links.at(0).calls[0].size(), 1);
    EXPECT_THROW(merge_two_calls(fold, {.limit = 0}), Error);
    EXPECT_THROW(merge_two_calls(fold, {.limit = 0, .most_rows = 0}), Error);
  }
}

}  // namespace
}  // namespace chunkwise
