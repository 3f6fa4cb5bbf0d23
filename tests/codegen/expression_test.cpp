// Every operation, on every pair of edge values, against CPython.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "codegen/compile.h"
#include "engine_pair.h"

namespace chunkwise {
namespace {

constexpr int64_t kExact = int64_t{1} << 53;
constexpr int64_t kDay = 86'400'000'000;

const std::vector<int64_t> kInts = {0,         1,          -1,
                                    2,         -2,         3,
                                    7,         -7,         10,
                                    62,        63,         64,
                                    86'400,    -1000,      int64_t{1} << 32,
                                    kExact,    kExact + 1, -kExact - 1,
                                    INT64_MAX, INT64_MIN,  INT64_MIN + 1};
const std::vector<double> kFloats = {
    0.0, -0.0,  1.0,   -1.0,   0.5,    -0.5,    1.5,   2.5,    -2.5,     2.675,     0.1,
    3.0, -7.25, 710.0, 0x1p53, 0x1p63, -0x1p63, 1e308, 5e-324, INFINITY, -INFINITY, NAN};
const std::vector<std::string_view> kTexts = {
    "",  "a",      "ab", "AB c", " a b  ",  "12",      "-7",  "1.5", "1.", ".5",
    "-", "a,b,,c", ",",  "é",    "送金 ab", "\034a\n", "aaa", "1e3", "007"};
const std::vector<int64_t> kInstants = {0,
                                        -1,
                                        1,
                                        kDay - 1,
                                        -kDay,
                                        951'782'400'000'000,
                                        1'767'225'599'999'999,
                                        1'772'323'200'000'001,
                                        -62'135'596'800'000'000,
                                        253'402'300'799'999'999};

// All pairs of each type's edge values, and then ordinary ones.
const TestTable& edge_table() {
  static const TestTable kTable = [] {
    TestTable table({"i int", "j int", "x float", "y float", "s str", "u str", "at timestamp",
                     "on timestamp", "b bool", "m int?", "n float?", "k int"});
    std::mt19937_64 random(1);
    const auto first = [](const auto& values, size_t row) { return values[row % values.size()]; };
    const auto second = [](const auto& values, size_t row) {
      return values[row / values.size() % values.size()];
    };
    for (size_t row = 0; row < 1000; ++row) {
      std::vector<Field> fields = {first(kInts, row),
                                   second(kInts, row),
                                   first(kFloats, row),
                                   second(kFloats, row),
                                   first(kTexts, row),
                                   second(kTexts, row),
                                   first(kInstants, row),
                                   second(kInstants, row),
                                   random() % 2 == 0,
                                   Field(),
                                   Field(),
                                   static_cast<int64_t>(random() % 11) - 4};
      if (row >= 500) {
        for (const size_t column : {0, 1})
          fields[column] = static_cast<int64_t>(random() % 2001) - 1000;
        for (const size_t column : {2, 3})
          fields[column] =
              (static_cast<double>(random() % 40'001) - 20'000) / (row % 2 == 0 ? 1000 : 8);
        for (const size_t column : {6, 7})
          fields[column] = static_cast<int64_t>(random() % (40'000 * kDay)) - 10'000 * kDay;
      }
      if (random() % 3 != 0) fields[9] = static_cast<int64_t>(random() % 4);
      if (random() % 3 != 0) fields[10] = first(kFloats, random());
      table.add(fields);
    }
    return table;
  }();
  return kTable;
}

constexpr const char* kLoop = R"(
    out = None
    for t in txns:
        {}
        try:
            out = {}
        except ZeroDivisionError:
            out = "zero"
        except (KeyError, IndexError):
            out = "lookup"
        except ValueError:
            out = "value"
        except (TypeError, AttributeError):
            out = "type"
    return out)";

// Native code must do all but `most_declined` of the rows that CPython can finish.
void check(const std::string& expression, size_t most_declined = 0,
           const std::string& cpu_level = host_cpu_level()) {
  SCOPED_TRACE(expression);
  const char* names =
      "i, j, x, y, s, u, at, on, b, m, n, k = t.i, t.j, t.x, t.y, t.s, t.u, t.at, t.on, t.b, t.m, "
      "t.n, t.k";
  const TestTable& table = edge_table();
  EnginePair pair({fmt::format(fmt::runtime(kLoop), names, expression), table.schema}, table,
                  cpu_level);
  EXPECT_LE(pair.compare_rows(), most_declined);
}

void check_all(std::initializer_list<const char*> expressions, size_t most_declined = 0) {
  for (const char* expression : expressions)
    check(expression, most_declined);
}

TEST(NativeExpressions, Arithmetic) {
  for (const char* op : {"+", "-", "*", "/", "//", "%"}) {
    for (const char* form : {"i {} j", "x {} y", "i {} y", "x {} j", "b {} m",
                             "n {} (i if b else x)", "i {} 7", "i {} -8"}) {
      check(fmt::format(fmt::runtime(form), op), 2);
    }
  }
  check_all({"i & j", "i | j", "i ^ j", "b & (k > 0)", "(b if k else i) ^ b", "i >> j", "~i", "-i",
             "-x", "+b", "-n", "divmod(i, j)", "divmod(x, y)", "i ** 2", "x ** 2", "abs(x) ** 0.5",
             "0.5 ** x", "k ** k", "i ** k"});
  check_all({"abs(x) ** y", "i << k", "pow(x, k)"}, 10);
}

TEST(NativeExpressions, Comparisons) {
  for (const char* op : {"==", "!=", "<", "<=", ">", ">="}) {
    for (const char* form : {"i {} j", "x {} y", "s {} u", "m {} k", "n {} m", "b {} k", "at {} on",
                             "(k, s) {} (m, u)", "s {} i"}) {
      check(fmt::format(fmt::runtime(form), op));
    }
    for (const char* form :
         {"i {} y", "(i if b else x) {} (j if k else y)", "(x, i) {} (y, j)", "[x, k] {} [y, 1]"}) {
      check(fmt::format(fmt::runtime(form), op), 25);
    }
  }
  check_all({"m is None", "n is not None", "b is True", "m in (1, 2, None)", "s in ['a', 'ab']",
             "k in {1, 2.0}", "x in (1, 2.5)", "s in u", "k in range(1, 4)", "not n", "bool(s)",
             "m or s", "n and m", "0 < k < m"});
}

TEST(NativeExpressions, NumberFunctions) {
  for (const char* name :
       {"int", "float", "abs", "round", "math.floor", "math.ceil", "math.trunc"}) {
    for (const char* argument : {"i", "b", "n"})
      check(fmt::format("{}({})", name, argument), 50);
    check(fmt::format("{}(x)", name), 25);
  }
  for (const char* name :
       {"acos",  "acosh", "asin",     "asinh",   "atan",    "atanh", "cbrt", "cos",
        "cosh",  "erf",   "erfc",     "exp",     "exp2",    "expm1", "log",  "log10",
        "log1p", "log2",  "sin",      "sinh",    "tan",     "tanh",  "sqrt", "fabs",
        "isnan", "isinf", "isfinite", "radians", "degrees", "lgamma"}) {
    check(fmt::format("math.{}(x if b else i)", name));
  }
  check("math.copysign(x, y if y == y else -1.0)");
  check("math.copysign(x, y)", 22);  // The rows in which y is a NaN.
  check_all({"math.atan2(x, y)",
             "math.fmod(x, y)",
             "math.pow(x, y)",
             "math.log(x, y)",
             "math.log(i, 2)",
             "math.hypot(x, y)",
             "math.hypot(x / 7, i, y)",
             "math.fsum([x, y / 3, i, -x])",
             "statistics.fmean((x, y, 0.1))",
             "statistics.median([x, y, -0.0, 2.0][:k + 5])",
             "statistics.median([i, j])",
             "round(x, 2)",
             "round(x, k)",
             "round(x * y, 1)",
             "round(i, k)",
             "min(i, j)",
             "max(x, y)",
             "max(0, x)",
             "min(x, y, 1)",
             "max(m, k)",
             "max(s, u)",
             "math.gcd(i, j)",
             "i.bit_length()",
             "x.is_integer()",
             "isinstance(n, (int, float))",
             "sum([x, y, k])"});
}

TEST(NativeExpressions, RoundingWithoutSse4) {
  check("math.floor(x), math.ceil(y), round(x)", 50, "x86-64");
  check("math.floor(x), x * y + x, x // y, round(x), x < y", 50, kBrief);
}

TEST(NativeExpressions, Interpolation) {
  check_all({"f'{i}|{x}|{m}|{b}|{s}{n}'", "f'{Decimal(i).scaleb(k * 2)}:{u!r}{k:03}'",
             "'%d-%s %s' % (i, s, x)", "'%d%%|%5s|%.1f' % (b, u, k)", "'%d' % (s,)",
             "'%s %s' % (k,)", "'%s' % (k, m)", "'%s%' % (k,)", "'' % ()", "'%s %d' % (m, m)"});
}

TEST(NativeExpressions, SubstringsOfLongTexts) {
  check_all({"u in s * 9 + u[:k] + 'x' * 20", "s + u in 'a' * (k + 20) + s + u[1:] + s + u",
             "'a' * 9 + s + 'a' in 'a' * 300 + u + 'a' * k"});
}

TEST(NativeExpressions, Text) {
  check_all({"s + u",
             "s * k",
             "len(s)",
             "s[k]",
             "s[k:]",
             "s[:k]",
             "s[k:m]",
             "s[::k]",
             "s[m:1:-1]",
             "s.lower()",
             "s.upper()",
             "s.strip()",
             "s.lstrip(u)",
             "s.rstrip(u)",
             "s.split()",
             "s.split(u)",
             "s.split(',', k)",
             "s.partition(u)",
             "s.find(u)",
             "s.rfind(u)",
             "s.index(u)",
             "s.count(u)",
             "s.replace(u, 'x')",
             "s.startswith(u)",
             "s.endswith(('c', u))",
             "s.isdigit()",
             "s.isalpha()",
             "s.title()",
             "u.join([s, s])",
             "int(s)",
             "float(s)",
             "str(i)",
             "str(x)",
             "f'{x / 7}{y * 1e11}{x / 1e4}'",
             "f'{s}:{i}:{x:.2f}:{m!r:>4}'",
             "'%s-%d' % (s, k)",
             "[c for c in s]",
             "s.encode()"});
  check_all({"bool(re.search('a.', s))", "re.match(r'(\\d)(x)?', s).groups()",
             "re.findall('[a-z]', s)", "re.compile('B', re.I).search(s) is None"});
}

TEST(NativeExpressions, Patterns) {
  for (const char* pattern :
       {R"(\b(ab|c)\b)", R"(^\s*a.*$)", R"(-?\d+(?:\.\d*)?)", "[^a-c,]{2,3}", "a{,2}", "a{02}",
        "[[:alpha:]]", R"(\B)", "(a|ab)(?P<rest>,b)?", "a*+a", R"(\W\w$)", "(?i)b", ""}) {
    check(fmt::format(
        "[bool(m) for m in (re.search(r'{0}', s), re.match(r'{0}', s + u), re.fullmatch(r'{0}', s),"
        " re.compile(r'{0}', re.I).search(u + s))]",
        pattern));
  }
}

TEST(NativeExpressions, Digests) {
  check_all({"hashlib.sha256(s.encode() + u.encode('utf-8')).hexdigest()",
             "hashlib.sha1(s.encode()).digest()[k:9]",
             "int(hashlib.md5(str(i).encode()).hexdigest(), 16) % 1000", "int(s, 16)",
             "s.encode()[k]", "zlib.crc32(s.encode())"});
}

TEST(NativeExpressions, Times) {
  check_all({"at.year, at.month, at.day",
             "at.hour, at.minute, at.second, at.microsecond",
             "at.weekday(), at.isoweekday()",
             "at.date()",
             "at.date().toordinal()",
             "at - on",
             "(at - on).days, (at - on).seconds",
             "(at - on).total_seconds()",
             "at.timestamp()",
             "at.date() - on.date()",
             "at + timedelta(hours=k)",
             "at.date() - timedelta(hours=i % 99)",
             "(at - on) / timedelta(days=1)",
             "(at - on) // 7",
             "abs(at - on) < timedelta(days=900)",
             "at.strftime('%Y-%m')",
             "at.strftime('%d %H')",
             "f'{at:%a %I}'",
             "f'{at:%H:%M}'",
             "at.replace(minute=k, second=0)",
             "at.isocalendar()[:2], at.date().isocalendar().weekday",
             "at.isoformat(), at.date().isoformat(), at.isoformat(' ')",
             "at.replace(microsecond=abs(k)).isoformat(), at.replace(microsecond=0).isoformat()",
             "datetime.utcfromtimestamp(k * 9999999999).isoformat()",
             "datetime.fromtimestamp(k * 9999, tz=timezone.utc).hour",
             "datetime.utcfromtimestamp(k * 99999).date()"});
}

TEST(NativeExpressions, TimesFromTheirFields) {
  check_all({"date(i, j, k)",
             "date(2000 + k, k + 5, 27 + j % 6)",
             "date.fromordinal(j % 999 + 1)",
             "datetime(1900, k, 28 + (m or 0), j % 25, second=i % 61)",
             "datetime(2024, 2, 25 + k, tzinfo=timezone.utc if b else None)",
             "at.replace(day=1), at.date().replace(day=1)",
             "at.replace(year=2001 + k)",
             "at.replace(month=k + 6, hour=0, tzinfo=None)",
             "at.date().replace(2024, k)",
             "timedelta(k, j % 99999, weeks=k)",
             "abs(at - on), (at - on).microseconds",
             "date.fromtimestamp(k * 9999999)",
             "at.tzinfo, at.fold, at.utcoffset()",
             "tuple(at.isocalendar()), at.isocalendar().week",
             "at.time(), at.time().minute",
             "at.time() < on.time(), at.time() == on.time(), at.time() >= time(6, 30)",
             "str(at), str(at.date()), at.strftime('%y/%m/%d %H:%M:%S.%f')",
             "f'{at.date():%Y %H %%}'",
             "f'{at.year}-{at.month:02d} {(at.month - 1) // 3}', f'{at.day} {on.day}'",
             "f'{at.date()} {at.hour}', (at.date() - timedelta(at.weekday())).isoformat()"});
  check_all(
      {"datetime.fromtimestamp(x * 1e5 + y, timezone.utc)", "datetime.utcfromtimestamp(y / 128)"},
      61);  // The rows with a NaN, or far out of range.
}

TEST(NativeExpressions, Zones) {
  for (const char* zone :
       {"ZoneInfo('America/New_York')", "timezone(timedelta(hours=5, minutes=30))",
        "timezone(timedelta(seconds=k * 77))",
        "ZoneInfo('Asia/Kolkata' if b else 'Europe/Dublin')"}) {
    for (const char* form :
         {"at.astimezone({0})", "at.astimezone(tz={0}).hour, at.astimezone({0}).date()",
          "datetime.fromtimestamp(k * 299999999, {0}).isoformat()",
          "at.replace(tzinfo={0}).timestamp()", "at.astimezone({0}) - on.astimezone({0})",
          "at.astimezone({0}) + timedelta(days=k) < on", "at == on.astimezone({0})",
          "at < datetime(2026, 3, 1, tzinfo={0})", "at.astimezone({0}).strftime('%d %H:%M %Z')"}) {
      check(fmt::format(fmt::runtime(form), zone));
    }
  }
}

TEST(NativeExpressions, Addresses) {
  constexpr const char* kAddress =
      "ipaddress.ip_address(f'10.{k}.{s}.{i % 300}' if b else f'10.{k + 4}.1.7')";
  for (const char* form :
       {"{}", "{} in ipaddress.ip_network('10.4.0.0/14')", "{}.is_private",
        "{} in ipaddress.ip_network('::/0')", "{} in ipaddress.ip_network('0.0.0.0/0')",
        "{} < ipaddress.IPv4Address('10.5.0.0')", "int({0}), str({0})"}) {
    check(fmt::format(fmt::runtime(form), kAddress));
  }
}

TEST(NativeExpressions, Decimals) {
  for (const char* op : {"+", "-", "*", "<", "=="}) {
    check(fmt::format("Decimal(i).scaleb(k * k * k // 4) {} Decimal(j).scaleb(m or -7)", op));
    check(fmt::format("k {} Decimal(str(x))", op));
  }
  // Decimal's own exceptions are left to CPython.
  for (const char* op : {"/", "//", "%"}) {
    check(fmt::format("Decimal(i).scaleb(k) {} Decimal(j % 41 - 20 or 7).scaleb(m or -2)", op));
  }
  for (const char* rounding : {"HALF_UP", "HALF_EVEN", "UP", "DOWN", "FLOOR", "CEILING", "05UP"}) {
    check(
        fmt::format("Decimal(i // 2 * 5 if -9999 < i < 9999 else i).scaleb(k - "
                    "3).quantize(Decimal(1).scaleb(-(m or 0)), 'ROUND_{}')",
                    rounding));
  }
  for (const char* function : {"float({})", "str({})", "abs({})", "-{}", "not {}",
                               "round({}, m or 0)", "{}.copy_negate()", "{}.copy_abs()"}) {
    check(fmt::format(fmt::runtime(function), "Decimal(i).scaleb(k * 2 - 9)"));
  }
  check_all({"int(Decimal(i).scaleb(k - 6))", "round(Decimal(i).scaleb(k - 6))"});
}

TEST(NativeExpressions, DecimalsAtTheEdgesOfTheirWords) {
  const std::vector<std::string_view> edges = {"0",
                                               "0.00",
                                               "-0.00",
                                               "1.50",
                                               "1.5",
                                               "-1.50",
                                               "0.10",
                                               "1E+3",
                                               "1000",
                                               "1E-40",
                                               "1E+40",
                                               "1E-22",
                                               "1E-23",
                                               "999999999999999",
                                               "1000000000000001",
                                               "9007199254740993",
                                               "9999999999999999",
                                               "-9999999999999999",
                                               "99999999999999.99",
                                               "99999999999999.98",
                                               "0.30000000000000004",
                                               "0.3",
                                               "Infinity",
                                               "4294967296"};
  TestTable table({"a decimal", "b decimal?", "i int"});
  for (size_t row = 0; row < edges.size() * edges.size(); ++row) {
    table.add({edges[row % edges.size()], row % 97 == 0 ? Field() : edges[row / edges.size()],
               kInts[row % kInts.size()]});
  }
  for (const char* expression :
       {"t.a + t.b", "t.a - t.b", "t.a * t.b", "t.a + t.i", "t.i - t.a", "t.a * t.i",
        "t.a * (t.i > 0)", "(t.a < t.b, t.a == t.b, t.a >= t.b)",
        "(t.a < t.i, t.i == t.a, t.a >= 1000)", "(-t.a, abs(t.a), float(t.a), not t.b)",
        "max(t.a, 0) + 1", "t.a / t.b > 1", "t.a / 3 <= t.b", "t.i / t.a < 0.1", "t.a / t.b >= t.i",
        "Decimal(str(t.a))", "statistics.median([t.a, t.a + 2, t.a - 1])",
        "statistics.median([t.a, t.b])"}) {
    SCOPED_TRACE(expression);
    EnginePair pair({fmt::format(kLoop, "pass", expression), table.schema}, table,
                    host_cpu_level());
    EXPECT_LE(pair.compare_rows(), table.records.size / 8);
  }
}

TEST(NativeExpressions, WideInts) {
  check_all({"(i * 0x9E3779B97F4A7C15 & 0xFFFFFFFFFFFFFFFF) >> 63", "i * 6364136223846793005",
             "(i * 6364136223846793005 + j) % 2**64", "i * 6364136223846793005 % j",
             "(j - (1 << 70)) // 2**64, (j + 2**64) % -7, 2**64 % (k or 1)",
             "((i * 2**63 % 2**64 ^ j) * 0xBF58476D1CE4E5B9 & (1 << 64) - 1) >> 31",
             "(i * -(2**50) | j) << 9", "i << 64 | j", "(i * 2**50 if b else j) + 2**64 > 2**65",
             "str(i * 2**50), float(i * 2**50), i * 2**50 // 7, (i * 2**50) / 3",
             "[s, u][(i * 0x9E3779B97F4A7C15 >> 62) & 1]"});
}

TEST(NativeExpressions, Moments) {
  for (const char* name : {"mean", "variance", "pvariance", "stdev", "pstdev"}) {
    for (const char* items :
         {"[x, y, x / 3][:k + 4]", "[i, j, k]", "(x * 1e9, k, y / 7, 0.1)", "[k, k, k]",
          "[Decimal(i).scaleb(-2), Decimal(j), Decimal(k).scaleb(k)]"}) {
      // `statistics` has an exception of its own.
      check(fmt::format("statistics.{}({})", name, items), 300);
    }
  }
}

TEST(NativeExpressions, SlicesOfSpreadTuples) {
  check_all({"(i, s, k)[:2], (i, s, k)[-2:], (i, s)[5:], (i, s, k)[2:1], (i, s)[-7:7]",
             "at.isocalendar()[0:2]"});
}

TEST(NativeExpressions, Containers) {
  check_all({"[1, 2, 3][k]",
             "(s, u, i)[k]",
             "[i, j, k, m][k:m]",
             "{1: s, 2.0: u, None: 3}[m]",
             "{s: 1}.get(u, x)",
             "{(k, s): 1}.get((m, u))",
             "sorted([i, j, k], reverse=b)",
             "sorted([s, u, 'b'], key=len)",
             "max([i, j, k], key=lambda v: v % 5)",
             "min({s: i, u: j}.items(), key=operator.itemgetter(1))",
             "list(enumerate(zip(s, u), k))",
             "list(reversed([i, s]))",
             "sorted({k, m or 0} | {1})",
             "{k, 1} & {m, 1}",
             "{k, 1} - {m}",
             "{k} <= {m, 1}",
             "len(set(s))",
             "Counter(s).most_common(2)",
             "dict(zip(s, u))",
             "bisect.bisect_left([-2, 0, 0, 5], k)",
             "bisect.bisect((0.5, 1, 2.5), x)",
             "[k, 1].index(m)",
             "sum(v * v for v in range(k, 9, 2))",
             "list(range(9, k, -2))",
             "any(c == 'a' for c in s)",
             "[0] * k + [m]",
             "heapq.nsmallest(2, [i, j, k])",
             "statistics.median([i % 9, j % 9, k])",
             "deque([i, j, k], maxlen=m)"});
}

}  // namespace
}  // namespace chunkwise
