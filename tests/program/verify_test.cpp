#include <gmock/gmock.h>

#include "base/codec.h"
#include "program/program.h"

namespace chunkwise {
namespace {

Program with_body(Block body) {
  return {.schema = {.columns = {{"id"}}, .key = {0}},
          .functions = {{.name = "body", .registers = 2, .body = std::move(body)}}};
}

TEST(Program, SurvivesEncodingAndPrints) {
  const Program program =
      with_body({{.op = Op::kField, .result = 0},
                 {.op = Op::kIf, .arguments = {0}, .blocks = {{{Op::kStop}}, {}}}});
  EXPECT_THAT(to_string(load_program(encode(program))),
              testing::HasSubstr("  %0 = field id\n  if %0:\n    stop\n"));
}

TEST(Program, RefusesWhatAnEngineCouldNotRun) {
  for (const Instruction& wrong :
       std::vector<Instruction>{{.op = Op::kField, .result = 2},
                                {.op = Op::kField, .result = 0, .index = 1},
                                {.op = Op::kBinary, .arguments = {0}, .name = "+"},
                                {.op = Op::kBinary, .arguments = {0, 1}, .name = "@"},
                                {.op = Op::kLeave},
                                {.op = Op::kBlock, .blocks = {{{Op::kContinue}}}},
                                {.op = Op::kEmit},
                                {.op = static_cast<Op>(200)}}) {
    EXPECT_THROW(verify(with_body({wrong})), Error);
  }
}

TEST(Program, RefusesNestingThatWouldOverflowTheStack) {
  Block body;
  for (uint32_t label = 0; label < 500; ++label) {
    body = {{.op = Op::kBlock, .index = label, .blocks = {std::move(body)}}};
  }
  EXPECT_THROW(load_program(encode(with_body(body))), Error);
}

}  // namespace
}  // namespace chunkwise
