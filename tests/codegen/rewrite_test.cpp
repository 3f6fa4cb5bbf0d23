// The rewrites in front of the emitter, against the Python engine, which does without them.
#include "codegen/rewrite/rewrite.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "codegen/compile.h"
#include "engine_pair.h"

namespace chunkwise {
namespace {

// Times mostly rise, in bursts, and sometimes fall.
const TestTable& table() {
  static const TestTable kTable = [] {
    TestTable table({"user int", "ts int", "at timestamp", "m int?"});
    std::mt19937_64 random(7);
    const auto below = [&](int limit) { return static_cast<int64_t>(random() % limit); };
    int64_t user = 0;
    int64_t time = 0;
    for (size_t row = 0; row < 4500; ++row) {
      user += below(150) == 0 ? 1 : 0;
      time += below(25) == 0 ? -below(120) : below(row / 40 % 2 == 0 ? 6 : 50);
      table.add({user, time, time * 1'000'000, time});
    }
    return table;
  }();
  return kTable;
}

struct WindowLoop {
  std::string start = "deque()";
  std::string reset = "w = deque()";
  std::string time = "t.ts";
  std::string is_old = "t.ts - w[0] > SPAN";
  std::string removal = "w.popleft()";
  std::string test = "len(w) > LIMIT";
  std::string then = "out.append(t.row)";
  std::string after = "pass";

  TestLoop loop() const {
    constexpr const char* kLoop = R"(
    SPAN, LIMIT, GAP, w, user, out, old = 30, 3, timedelta(seconds=30), {}, None, [], 0
    for t in txns:
        if t.user != user:
            user = t.user
            {}
        w.append({})
        while {}:
            {}
        if {}:
            {}
        {}
    return w, out, old)";
    return TestLoop::planned(
        fmt::format(kLoop, start, reset, time, is_old, removal, test, then, after), table().schema);
  }
};

void check(const WindowLoop& window, bool lazy) {
  const TestLoop loop = window.loop();
  SCOPED_TRACE(to_string(loop.program));
  EXPECT_EQ(codegen::rewrite(loop.program).settlers.size(), lazy ? 1 : 0);
  EnginePair(loop, table(), host_cpu_level()).compare_stretch();
}

TEST(NativeRewrites, AWindowThatIsOnlyCountedIsTrimmedLazily) {
  for (const WindowLoop& window : std::initializer_list<WindowLoop>{
           {},
           {.reset = "w.clear()", .is_old = "w and w[0] <= t.ts - SPAN", .test = "len(w) >= 2"},
           {.reset = "w = deque(maxlen=5)", .is_old = "w[0] + SPAN * 2 < t.ts"},
           {.reset = "pass", .test = "len(w) >= 0", .then = "out.append(len(w))"},
           {.time = "t.at", .is_old = "t.at - w[0] > GAP", .then = "out.append((w[0], len(w)))"},
           {.time = "t.at", .is_old = "(t.at - w[0]).total_seconds() >= 20.5", .then = "w.clear()"},
           {.time = "t.at",
            .is_old = "w[0] < t.at - timedelta(seconds=SPAN)",
            .test = "len(w) > 99"}}) {
    check(window, true);
  }
}

TEST(NativeRewrites, AWindowThatCouldShowItIsLeftAlone) {
  for (const WindowLoop& window :
       std::initializer_list<WindowLoop>{{.start = "deque([-900, 4])"},
                                         {.reset = "w = deque([t.ts - 99])"},
                                         {.reset = "out.append(len(w))"},
                                         {.time = "t.m", .is_old = "t.m - w[0] > SPAN"},
                                         {.is_old = "t.row - w[0] > 5000"},
                                         {.is_old = "w[0] - t.ts > SPAN"},
                                         {.is_old = "abs(t.ts - w[0]) > SPAN"},
                                         {.is_old = "t.ts - w[0] > SPAN + t.row % 9"},
                                         {.is_old = "t.ts - w[-1] > SPAN"},
                                         {.removal = "old = w.popleft()"},
                                         {.removal = "old += w.popleft()"},
                                         {.test = "len(w) < LIMIT"},
                                         {.test = "len(w) > t.row % 5"},
                                         {.then = "w.pop()"},
                                         {.after = "old += w[0]"},
                                         {.after = "old += len(w)"}}) {
    check(window, false);
  }
}

TEST(NativeRewrites, AWindowThatWouldEmptyIsLeftToCPython) {
  EnginePair pair(WindowLoop{.is_old = "t.ts - w[0] >= 0"}.loop(), table(), host_cpu_level());
  EXPECT_EQ(pair.compare_prefix(), 0);
}

TEST(NativeRewrites, AnEmptyContainerIsMadeWhereItIsUsed) {
  const TestLoop loop(R"(
    kept, shared = [], []
    for t in txns:
        fresh, one = [], []
        if t.ts % 3 == 0:
            kept.append(fresh)
        for i in range(2):
            if t.row == 7:
                one.append(i)
        shared.append(len(one))
    return kept, shared)",
                      table().schema);
  const Program rewritten = codegen::rewrite(loop.program).program;
  const auto lists_made_first = [](const Program& program) {
    return std::ranges::count(program.functions[program.body].body, Op::kMakeList,
                              &Instruction::op);
  };
  EXPECT_EQ(lists_made_first(rewritten), lists_made_first(loop.program) - 1);
  EnginePair(loop, table(), host_cpu_level()).compare_stretch();
}

}  // namespace
}  // namespace chunkwise
