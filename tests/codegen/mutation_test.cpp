// A node compiles programs that a job's driver sent it. Whatever passes the verifier must give code
// or a reason, and never invalid IR.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"
#include "codegen/compile.h"
#include "engine_pair.h"

namespace chunkwise {
namespace {

constexpr const char* kSeed = R"(
    Pair = namedtuple("Pair", "a b")
    LIMITS, last, groups, total = {"a": (1, 2.5)}, None, defaultdict(lambda: deque(maxlen=2)), 0
    for t in txns:
        try:
            low, high = LIMITS.get(t.s, (t.m, t.k))
            if t.s.startswith("a") and math.exp(t.x) > high or t.at.hour // t.k in range(3):
                groups[t.s].append(Pair(t, [low]))
                math.ulp((t.s, low), max(0, t.x))
        except (TypeError, KeyError):
            continue
        for pair in sorted(groups[t.s], key=lambda p: -p.a.x):
            total += len(pair.b[0:1]) + (last is None or last[0] < t.at - timedelta(days=1))
        last = (t.at, f"{t.k}")
    return total, last, groups)";

void mutate(Program& program, std::mt19937_64& random) {
  Function& body = program.functions[program.body];
  std::vector<Instruction*> all;
  for_each_instruction(body.body, [&](Instruction& instruction) { all.push_back(&instruction); });
  Instruction& target = *all[random() % all.size()];
  const Instruction& model = *all[random() % all.size()];
  switch (random() % 6) {
    case 0:
      target.name = model.name;
      break;
    case 1:
      target.result = model.result;
      break;
    case 2:
      if (!target.blocks.empty() || !model.blocks.empty()) break;
      target = {model.op,   target.result,  target.arguments, model.index,
                model.name, model.keywords, model.constant};
      target.arguments.resize(model.arguments.size(), 0);
      break;
    case 3:
      program.sinks[0].fold = static_cast<Fold>(random() % 6);
      break;
    case 4:
      program.variables[random() % program.variables.size()].type =
          program.variables[random() % program.variables.size()].type;
      break;
    default:
      if (!target.arguments.empty())
        target.arguments[random() % target.arguments.size()] = model.result;
  }
}

TEST(Compiler, SurvivesMutatedPrograms) {
  TestLoop seed(kSeed, TestTable({"k int", "x float", "s str", "m int?", "at timestamp"}).schema);
  seed.add_sink({.fold = Fold::kSum, .keys = 1});
  const char* wanted = std::getenv("CHUNKWISE_MUTANTS");
  const int mutants = wanted != nullptr ? std::stoi(wanted) : 200;
  int compiled = 0;
  for (int i = 0; i < mutants; ++i) {
    std::mt19937_64 random(i);
    Program program = seed.program;
    for (int changes = 0; changes < 1 + i % 12; ++changes) {
      Program changed = program;
      mutate(changed, random);
      try {
        verify(changed);
        program = std::move(changed);
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): that change is left out.
      }
    }
    const CompiledProgram result = compile(encode(program), host_cpu_level());
    ASSERT_THAT(result.reason, testing::Not(testing::HasSubstr("mistake"))) << i << "\n"
                                                                            << to_string(program);
    compiled += result.object.empty() ? 0 : 1;
  }
  EXPECT_GT(compiled, mutants / 2);
}

}  // namespace
}  // namespace chunkwise
