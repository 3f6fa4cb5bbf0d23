// Loops whose state lasts from record to record, against CPython.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"
#include "base/probe.h"
#include "codegen/compile.h"
#include "engine_pair.h"

namespace chunkwise {
namespace {

using testing::HasSubstr;

TestTable make_table(size_t rows) {
  TestTable table({"k int", "x float", "s str", "m int?", "price decimal"});
  const std::vector<std::string_view> words = {"a", "b c", "", "é", "web"};
  const std::vector<std::string_view> prices = {"1.50", "0", "-2.125", "19.99"};
  std::mt19937_64 random(2);
  for (size_t row = 0; row < rows; ++row) {
    const auto small = [&](int limit) { return static_cast<int64_t>(random() % limit); };
    table.add({small(12), static_cast<double>(small(2000) - 500) / 7,
               words[random() % words.size()], random() % 4 == 0 ? Field() : small(5),
               prices[random() % prices.size()]});
  }
  return table;
}

void check(const std::string& body, size_t rows = 3000) {
  SCOPED_TRACE(body);
  const TestTable table = make_table(rows);
  EnginePair({body, table.schema}, table, host_cpu_level()).compare_stretch();
}

std::string reason_for(const std::string& body) {
  const TestLoop loop(body, make_table(0).schema);
  return compile(encode(loop.program), host_cpu_level()).reason;
}

TEST(NativeState, ScalarsChangeType) {
  check(R"(
    total, best, last, count = 0, None, None, 0
    for t in txns:
        total += t.x
        if best is None or t.x > best[0]:
            best = (t.x, (t.s, t.m))
        if last is not None and last.k == t.k:
            count += last.m or 0
        last = t
    return total, best, count)");
}

TEST(NativeState, AFilterSkipsOnlyIdleRows) {
  check(R"(
    n, picked, FLOOR, WORD = 0, [], 100.0, "web"
    for t in txns:
        if t.s != WORD or t.m is None or t.row % 3 == 0:
            continue
        if t.x > FLOOR and (t.k - 3) * 2 > t.m:
            n += 1
        elif t.k in (1, 2):
            picked.append(t.row)
    return n, picked)");
}

TEST(NativeState, IteratorsThatOnlyALoopGetsAreNotMade) {
  const std::vector<std::string> walks = {
      "zip(xs, q, d, t.s)",
      "enumerate(zip(d.items(), reversed(xs)), t.k)",
      "zip(range(t.k, 0, -2), enumerate(d.values(), start=-1), (1, t.s))",
      "itertools.pairwise(zip(reversed(range(2, t.k)), reversed(q)))",
      "itertools.pairwise(itertools.pairwise(d.keys()))",
      "zip(reversed(t.s), {t.k}, iter(xs))",
      "zip(it, it, xs)",
      "zip(it, itertools.pairwise(xs))",
      "zip(it, itertools.pairwise(it))",
      "enumerate(xs if t.m else d)",
      "zip(xs, None if t.m else q)",
      "zip(xs, t.k if t.m else q)"};
  for (const std::string& walk : walks) {
    check(R"(
    import itertools
    seen, xs, q, d = [], [], deque(maxlen=4), {}
    for t in txns:
        xs = xs[-5:] + [t.x] if t.k else []
        q.append(t.m)
        d[t.k] = t.s
        d.pop(t.m, None)
        it = iter(range(t.k))
        try:
            for item in )" +
              walk + R"(:
                seen.append(item)
                if t.k == 3 and xs:
                    xs.pop()
                elif t.k == 4 and len(xs) < 8:
                    xs.append(0.5)
                elif t.k == 5:
                    break
        except TypeError:
            seen.append(None)
        seen.append(next(it, None))
    return seen)",
          200);
  }
}

TEST(NativeState, AZipThatHasEndedAsksItsFirstSideAgain) {
  for (const std::string made :
       {"zip(it, t.s)", "enumerate(zip(it, t.s))", "itertools.islice(zip(it, t.s), 9)",
        "itertools.pairwise(zip(it, t.s))"}) {
    check(R"(
    import itertools
    seen = []
    for t in txns:
        it = iter(range(t.k))
        both = )" +
              made + R"(
        seen.append((list(both), list(both), next(it, None)))
    return seen)",
          50);
  }
}

TEST(NativeState, AnIteratorNotesItsSourceWhenItIsMade) {
  const TestTable table = make_table(40);
  for (const std::string source : {"[1, 2, t.k]", "deque([1, 2, t.k])"}) {
    for (const std::string maker : {"reversed", "enumerate"}) {
      const std::string body = "\n    n = []\n    for t in txns:\n        xs = " + source +
                               "\n        walk = " + maker + R"((xs)
        if t.m:
            xs.append(7)
        for item in walk:
            n.append(item)
    return n)";
      SCOPED_TRACE(body);
      EXPECT_EQ(EnginePair({body, table.schema}, table, host_cpu_level()).compare_rows(), 0);
    }
  }
}

TEST(NativeState, SlicesSumsAndShortSorts) {
  check(R"(
    seen, xs, last = [], [], ()
    for t in txns:
        xs = xs[-6:] + [t.x, t.k] if t.k else xs[t.m:] + []
        last = (last + (t.s,))[-3:]
        ys = [x for x in xs]
        ys[t.k - 6:t.k % 5] = ys if t.m else (t.m, t.s)
        zs = xs + xs
        del zs[t.k - 3:t.m]
        seen.append((xs[t.k - 8:4 - t.k], last[:t.k - 2], ys, zs, xs[::-2], (t.k,) + (t.s, 1)))
        seen.append((sum(xs), sum([t.k, True] * t.k), (t.k - 6).bit_length(), (last or [1]) * 1))
        seen.append((sorted(xs), sorted(zs, reverse=True), sorted(last), max(last), min(zs + [0])))
        seen.append(sorted([(x // 99, s) for x, s in zip(xs, last)], key=lambda p: p[0], reverse=t.k % 2))
        low, middle, high = sorted([t.k % 3, float(t.k % 2), t.k > 9])
        seen.append((low, middle, high, sorted((-0.0, t.k * 0.0)), tuple(sorted((t.s, "b", "é")))))
        try:
            seen.append((xs if t.m else last) + [t.k])
            seen.append(sorted((t.m, 2, 1)))
        except TypeError:
            seen.append(t.k)
    return seen)",
        400);
}

TEST(NativeState, SumsAndExtremesOfContainers) {
  check(R"(
    seen, floats, mixed, d, c, best = [], deque(maxlen=3), [], {}, Counter(), (0.0, 0, "")
    for t in txns:
        floats.append(t.x * (t.k % 2))
        if t.k == 5: floats.clear()
        mixed = mixed[-3:] + [t.k % 2 or 1.0, t.k > 6] if t.k else []
        d[t.s] = t.k % 3
        d.pop("a", None)
        c[t.k % 5] += 1
        seen.append((sum(floats), sum(mixed), sum(d.values()), sum(reversed(mixed))))
        seen.append((max(floats, default=None), min(mixed, default=t.s), max(d, key=d.get, default=0)))
        seen.append(max(enumerate(mixed), key=lambda p: (p[1], -p[0] // 2), default=()))
        seen.append((min(zip(floats, d), default=7), c.most_common(t.k - 2), c.most_common()))
        seen.append((list(d), tuple(d.values()), sorted(d.items()), max(c.items(), key=None)))
        seen.append([round(x, digits) for x in (t.x, t.k * 25.0, -50.0) for digits in (-1, -2, -3)])
        try:
            seen.append(max(mixed))
            seen.append(min(d.values(), key=lambda v: 1 / v))
            seen.append(max(d.items(), key=lambda p: p[1] or t.m))
        except (ValueError, ZeroDivisionError, TypeError) as error:
            seen.append((isinstance(error, ValueError), isinstance(error, TypeError)))
        d2 = {0: best, 1: best[:2]}
        now = (float(t.k % 2), t.k % 3, t.s)
        seen.append((now > d2[t.k % 2], d2[t.k % 2] >= now, now == d2[t.k % 2]))
        best = now
    return seen)",
        400);
}

TEST(NativeState, EnumsAndDataclassesAreComparedInline) {
  const uint64_t before = probe_counts()["codegen.library_call"];
  check(R"(
    from enum import IntEnum
    class Mood(Enum):
        CALM = 1
        BUSY = 2
    class Level(IntEnum):
        LOW = 1
        HIGH = 3
    class Word(str, Enum):
        WEB = "web"
        A = "a"
    @dataclass(frozen=True, order=True)
    class Pair:
        k: int
        s: str
        note: float = field(default=0.0, compare=False)
    seen, counts, levels, pairs, last = [], {}, {}, set(), Pair(0, "")
    for t in txns:
        mood = Mood.CALM if t.k % 2 else Mood.BUSY
        level = Level.LOW if t.k % 3 else Level.HIGH
        word = Word.WEB if t.m else Word.A
        seen.append((mood == Mood.CALM, mood != 1, mood in (Mood.BUSY, None), mood == level))
        seen.append((level == t.m, level < t.k, t.x >= level, max(level, Level.LOW), level == mood))
        seen.append((level * 2, t.k - level, t.x / level, level % Level.HIGH, word == t.s, word < t.s))
        counts[mood] = counts.get(mood, 0) + 1
        levels[level if t.m else t.k % 4] = t.k
        counts[mood, t.s] = counts.get((mood, t.s), 0) + counts[mood]
        pair = Pair(t.k % 2 or 0.0, t.s, t.x)
        seen.append((pair == last, pair <= last, pair in pairs, pair == (pair.k, t.s)))
        pairs.add(pair)
        last = pair
        seen.append([p.note for p in sorted([Pair(i % 3, t.s[:i], i) for i in range(t.k)], reverse=True)])
    return seen, counts, levels)",
        300);
  EXPECT_EQ(probe_counts()["codegen.library_call"], before);
}

TEST(NativeState, AListThatOneFieldSettlesIsNewForEachRecord) {
  check(R"(
    seen = []
    for t in txns:
        a, b = map(len, (t.s + " x").split(" ", 1))
        both = sorted((t.s, "b"))
        both.append(a + b + t.k)
        letters = [c for c in t.s]
        letters.append(t.k)
        seen.append((both, letters))
    return seen)",
        100);
}

TEST(NativeState, Windows) {
  check(R"(
    recent, last3, peak = defaultdict(deque), deque(maxlen=3), 0
    for t in txns:
        window = recent[t.k]
        window.append((t.row, t.x))
        while window and window[0][0] < t.row - 40:
            window.popleft()
        last3.appendleft(t.x) if t.m else last3.append(t.x)
        peak = max(peak, sum(x for _, x in window) + sum(last3))
    return peak)");
}

TEST(NativeState, NestedContainers) {
  check(R"(
    stats = defaultdict(lambda: {"n": 0, "sum": 0.0, "seen": set(), "by": Counter()})
    pairs, cache = {}, OrderedDict()
    for t in txns:
        entry = stats[t.s]
        entry["n"] += 1
        entry["sum"] += t.x
        entry["seen"].add(t.m)
        entry["by"][t.k, t.m] += 1
        pairs.setdefault(t.k, [0, 0.0])[t.row % 2] += 1
        try:
            cache.move_to_end(t.k)
        except KeyError:
            cache[t.k] = t.row
        if len(cache) > 4:
            cache.popitem(last=False)
        if t.m == 0:
            pairs.pop(t.k)
    return stats, pairs, cache)");
}

TEST(NativeState, HeapsKeepTheirLayout) {
  check(R"(
    heap, ordered, popped = [], [], []
    for t in txns:
        heapq.heappush(heap, (t.k, t.s))
        if len(heap) > 30:
            popped.append(heapq.heappop(heap))
            heapq.heappushpop(heap, (t.m or 0, t.s))
        bisect.insort(ordered, t.x)
        del ordered[20:]
    return heap, ordered, popped)");
}

TEST(NativeState, Objects) {
  check(R"(
    Point = namedtuple("Point", "x y")
    class Mood(Enum):
        CALM = 1
        BUSY = 2
    @dataclass
    class Stats:
        n: int = 0
        mean: float = 0.0
        where: object = None
        def add(self, x):
            self.n += 1
            self.mean += (x - self.mean) / self.n
        @property
        def busy(self):
            return self.n > 100
    by_key, mood, far = {}, Mood.CALM, 0
    for t in txns:
        if t.k not in by_key:
            by_key[t.k] = Stats()
        stats = by_key[t.k]
        stats.add(t.x)
        if stats.where is not None and abs(stats.where.x - t.x) > 100 and mood is Mood.BUSY:
            far += stats.where[1]
        stats.where = Point(t.x, t.k)
        mood = Mood.BUSY if stats.busy else Mood.CALM
    return by_key, mood, far)");
}

TEST(NativeState, Constants) {
  check(R"(
    RULES = {"floor": 10.0, "words": ["a", "web"], "rates": {1: 2, 2: 0.5}}
    EDGES, NAMES = (0, 10.5, 100), {3, 5, 7}
    counts = [0] * 4
    for t in txns:
        if t.x > RULES["floor"] and t.s in RULES["words"] and t.k not in NAMES:
            counts[bisect.bisect(EDGES, t.x)] += RULES["rates"].get(t.m, 1)
        for name in NAMES:
            counts[0] = counts[0] * 0.5 + name
    return counts)");
}

TEST(NativeState, MapWhereLazinessCannotShow) {
  check(R"(
    total = 0
    for t in txns:
        a, b = map(math.radians, [t.x, t.k])
        total += a * b + sum(map(len, t.s.split())) + len("-".join(map(str, range(t.k))))
    return total)");
}

TEST(NativeState, Decimals) {
  check(R"(
    total, dear = Decimal(0), 0
    for t in txns:
        total += t.price * t.k
        dear += t.price > Decimal("1.5")
    return total, dear)");
}

TEST(NativeState, GarbageIsCollected) {
  const uint64_t before = probe_counts()["codegen.collection"];
  check(R"(
    kept = {}
    for t in txns:
        kept[t.k] = [f"{t.s}{t.row}", kept.get(t.m, [""])[0], {t.row: (t.x, [t.s])}]
    return kept)",
        40'000);
  EXPECT_GT(probe_counts()["codegen.collection"], before + 3);
}

TEST(NativeState, TablesOfEverySizeGrowShrinkAndOutlastCollections) {
  const uint64_t before = probe_counts()["codegen.collection"];
  check(R"(
    tables, members, lists, total = defaultdict(dict), set(), defaultdict(list), 0
    for t in txns:
        own = tables[t.k]
        key = (t.row % (1 << t.k), t.s) if t.m else t.row % (1 << t.k)
        own[key] = [t.s * (t.row % 1500 if t.row % 50 == 0 else 1)] * (t.row % 5 * t.k * 2)
        if t.row % 3 == 0:
            total += len(own.pop(next(iter(own))))
        if t.row % 7001 == 0:
            own.clear()
            members.clear()
        members.add((t.row % 900, t.m))
        members.discard((t.row * 7 % 900, t.m))
        lists[t.k].append({"row": t.row, "text": f"{t.s}{t.row}"})
        if len(lists[t.k]) > 1 << t.k:
            lists[t.k] = lists[t.k][-2:]
        total += len(members) + len(own) + len(lists[t.k][0]["text"])
    return tables, lists, total)",
        30'000);
  EXPECT_GT(probe_counts()["codegen.collection"], before + 3);
}

TEST(NativeState, EqualKeysOfOtherKindsFindOneEntry) {
  check(R"(
    counts, members, found = Counter(), set(), []
    for t in txns:
        key = [t.k, t.k / 1, t.k > 0, t.m, t.s][t.row % 5]
        counts[key] += 1
        counts[key, t.m] += 1
        members.add((t.s, key))
        found.append((counts[t.k], counts[t.k > 5], counts[t.m], counts[t.k, t.m], len(members),
                      (t.s, t.k > 5) in members, (t.s, t.k / 1) in members, (t.k,) in counts))
    return counts, found)");
}

TEST(NativeState, DictsThatAreMadeAlikeChangeApart) {
  check(R"(
    kept, total = deque(maxlen=50), 0
    for t in txns:
        made = {"a": t.k, "b": t.x, "c": t.s} if t.m else {"b": t.row, "a": 0}
        if t.k == 1:
            made["d"] = 1
        elif t.k == 2:
            del made["a"]
        elif t.k == 3:
            made.clear()
        elif t.k == 4:
            made["b"] = made.pop("b")
        kept.append(made)
        total += kept[0].get("a", 7) + made.get("b", 9) + ("d" in made)
    return kept, total)");
}

TEST(NativeState, TextThatWaitsInAVariableIsThatOfItsOwnRow) {
  check(R"(
    previous, word, found = None, 0, []
    for t in txns:
        if previous is not None and t.k == 3:
            found.append((previous.s, word, word == t.s))
        if t.m is not None:
            word = t.k if t.m == 0 else previous.s if t.m == 1 and previous is not None else t.s
        if t.row % 5000 < 4000:
            previous = t
    return found)",
        20'000);
  EXPECT_GT(probe_counts()["codegen.waiting_texts"], 0);
}

TEST(NativeState, NumbersAmongValuesOfManyKinds) {
  check(R"(
    found = []
    for t in txns:
        mixed = [t.k, t.x, t.k > 3, t.row * 1_000_003, 2**53 + t.k, None, t.s, (), [], b""]
        a, b = mixed[t.row % 5], mixed[t.k % 4]
        found.append((a + b, a - b, b * b / 7 if t.k % 4 < 3 else 0, a / b if b else 0, a < b, a == b))
    return found)");
  EXPECT_GT(probe_counts()["codegen.likely_numbers"], 0);
}

std::string loop_with_rules(int rules) {
  std::string body = "    z = 0\n    for t in txns:";
  for (int i = 2; i < rules; ++i) {
    body += fmt::format("\n        if t.row % {0} == 1 and t.x > {0}.5: z += round(t.x) // {0}", i);
  }
  return body + "\n    return z";
}

TEST(NativeState, ALongLoopIsCompiledWithoutOptimising) {
  check(loop_with_rules(200), 300);
}

TEST(NativeState, ALongerOneIsRefused) {
  EXPECT_THAT(reason_for(loop_with_rules(1200)), HasSubstr("too long"));
}

TEST(NativeState, WhatIsUnsupportedNamesItsLine) {
  EXPECT_THAT(reason_for(R"(
    def depth(items):
        return 1 + depth(items[1:]) if items else 0
    total = 0
    for t in txns:
        total += depth([t.k])
    return total)"),
              testing::AllOf(HasSubstr("line 11"), HasSubstr("calls itself")));
}

TEST(NativeState, AnInvalidProgramIsRefused) {
  EXPECT_THROW(compile("not a program", host_cpu_level()), Error);
}

}  // namespace
}  // namespace chunkwise
