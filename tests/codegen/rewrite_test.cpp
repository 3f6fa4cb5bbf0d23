// The rewrites in front of the emitter, against the Python engine, which does without them.
#include "codegen/rewrite/rewrite.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "codegen/compile.h"
#include "engine_pair.h"
#include "grammar.h"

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

void check(const WindowLoop& window) {
  const TestLoop loop = window.loop();
  SCOPED_TRACE(to_string(loop.program));
  EnginePair(loop, table(), host_cpu_level()).compare_stretch();
}

TEST(NativeWindows, ThatAreOnlyCounted) {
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
    check(window);
  }
}

TEST(NativeWindows, WhoseItemsShow) {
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
    check(window);
  }
}

TEST(NativeWindows, OneThatWouldEmptyIsLeftToCPython) {
  EnginePair pair(WindowLoop{.is_old = "t.ts - w[0] >= 0"}.loop(), table(), host_cpu_level());
  EXPECT_EQ(pair.compare_prefix(), 0);
}

// As storage gives them: by user and then by time, which is now and then dense.
TestTable table_in_key_order(const std::string& user_type) {
  TestTable table({"user " + user_type, "ts int", "b bool", "rare bool"});
  table.schema.key = {1, 2, 0};
  std::mt19937_64 random(9);
  const auto below = [&](int limit) { return static_cast<int64_t>(random() % limit); };
  int64_t user = 1000;
  int64_t time = 0;
  for (size_t row = 0; row < 6005; ++row) {
    if (below(row < 1500 ? 12 : 400) == 0) std::tie(user, time) = std::pair(user + 1, below(99));
    time += below(row % 256 < 20 || row > 5990 ? 8 : 90);
    const std::string name = std::to_string(user);
    table.add(
        {user_type == "int" ? Field(user) : Field(name), time, below(5) > 0, below(200) == 0});
  }
  table.merge_repeated_texts();
  return table;
}

TEST(NativeWindows, RandomLoopsWithOneForEachKey) {
  const Grammar grammar = {
      {'L',
       {0,
        {"$B\n        w = windows[t.user]\n        w.append(t.ts)\n        while $O: w.popleft()\n"
         "        if $T: $E\n        $A"}}},
      {'B',
       {0,
        {"pass", "pass", "if not t.b: continue", "if t.rare: continue",
         "if t.rare: windows[t.user].clear()", "if t.rare: counts['before'] += 1",
         "if t.rare: windows[t.user] = deque(maxlen=4)"}}},
      {'O', {0, {"t.ts - w[0] > 30", "w and w[0] <= t.ts - SPAN", "w[0] + 9 < t.ts"}}},
      {'T', {0, {"len(w) > LIMIT", "len(w) >= LIMIT", "len(w) > 1", "len(w) >= 9", "len(w) >= 1"}}},
      {'E',
       {0,
        {"counts[t.user] += 1", "out.append((t.row, len(w), w[0]))", "w.clear()", "continue",
         "out.append(t.row); continue"}}},
      {'A',
       {0,
        {"pass", "pass", "if t.rare: out.append(t.row)", "if t.rare: w.clear()",
         "if t.rare and flag: out.append(0)\n        flag = t.rare"}}}};
  const std::array tables = {table_in_key_order("int"), table_in_key_order("str")};
  const char* wanted = std::getenv("CHUNKWISE_RANDOM_LOOPS");
  const size_t loops = wanted != nullptr ? std::stoul(wanted) : 60;
  for (size_t seed = 0; seed < loops && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    const std::string body =
        "    SPAN, LIMIT, flag = 25, 3, False\n"
        "    windows, counts, out = defaultdict(deque), Counter(), []\n"
        "    for t in txns:\n        " +
        expand(grammar, 'L', 1, random) + "\n    return counts, out";
    SCOPED_TRACE(body);
    const TestTable& table = tables[seed % 2];
    EnginePair(TestLoop::planned(body, table.schema), table, host_cpu_level()).compare_stretch();
  }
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
  const Program rewritten = codegen::rewrite(loop.program);
  const auto lists_made_first = [](const Program& program) {
    return std::ranges::count(program.functions[program.body].body, Op::kMakeList,
                              &Instruction::op);
  };
  EXPECT_EQ(lists_made_first(rewritten), lists_made_first(loop.program) - 1);
  EnginePair(loop, table(), host_cpu_level()).compare_stretch();
}

}  // namespace
}  // namespace chunkwise
