// Real drivers, with a table that is never read.
#include <gmock/gmock.h>
#include <seccomp.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/probe.h"
#include "io/real/real_env.h"
#include "worker/process_executor.h"

namespace chunkwise {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class NoRecords final : public JobLink {
 public:
  Task<> take_result(ResultPart /*part*/) override { co_return; }
  JobMemory memory() override { return {}; }
  uint64_t rough_size() override { return 0; }
  exchange::Space& space() override { throw Error(ErrorCode::kInternal, "it keeps nothing"); }
  const Schema& schema() const override { return schema_; }
  Task<RoundResult> run_round(RoundRequest /*request*/) override { co_return RoundResult{}; }
  Task<Page> read_page(PageRequest request) override {
    co_return Page{RecordBatch::with_columns(schema_, request.columns)};
  }

 private:
  Schema schema_ = Schema::make({{"id"}}, {"id"});
};

std::vector<pid_t> children_of(pid_t pid) {
  std::ifstream list(fmt::format("/proc/{0}/task/{0}/children", pid));
  return {std::istream_iterator<pid_t>(list), {}};
}

// One that has run for 50 ms, which a spare driver never does.
std::optional<pid_t> busy_child_of(pid_t pid) {
  for (const pid_t child : children_of(pid)) {
    std::ifstream stat(fmt::format("/proc/{}/stat", child));
    const std::vector<std::string> fields{std::istream_iterator<std::string>(stat), {}};
    if (fields.size() > 13 && std::stoi(fields[13]) >= sysconf(_SC_CLK_TCK) / 20) return child;
  }
  return std::nullopt;
}

class ExecutorTest : public testing::Test {
 protected:
  ExecutorTest() {
    Credentials::create(folder / "keys");
    env = std::make_unique<RealEnv>("node", listen_on("127.0.0.1:0"), folder / "node",
                                    Credentials(folder / "keys"));
  }
  ~ExecutorTest() override {
    env.reset();
    fs::remove_all(folder);
  }

  void with_executor(const std::function<Task<>()>& test) {
    env->run(as_task([&]() -> Task<> {
      const auto owned = make_process_executor(*env, {.job_memory_bytes = 100 << 20},
                                               [](const std::string&, TableId) { return true; });
      executor = owned.get();
      co_await test();
    }));
  }

  // The repr of what `body` returns, or the failure.
  Task<std::string> run(std::string body, std::string user = "ann") {
    const JobRequest request{.sources = {{"job", "job.py", "def job(table):\n " + body + "\n"}},
                             .function = "job",
                             .result_format = ResultFormat::kRepr};
    NoRecords link;
    auto outcome = co_await attempt(executor->drive(std::move(user), request, link));
    const auto failure = outcome.ok() ? outcome->failure
                                      : JobFailure{outcome.error().code(), outcome.error().what()};
    if (failure) co_return fmt::format("{}: {}", name_of(failure->code), failure->message);
    co_return outcome->exception ? outcome->exception->traceback : outcome->value;
  }

  fs::path folder = fs::temp_directory_path() / fmt::format("chunkwise-executor-{}", getpid());
  std::unique_ptr<RealEnv> env;
  Executor* executor = nullptr;
};

TEST_F(ExecutorTest, StartsNothingUntilAJobComesAndLeavesNothingBehind) {
  with_executor([&]() -> Task<> {
    EXPECT_TRUE(children_of(getpid()).empty());
    EXPECT_EQ(co_await run("return 6 * 7"), "42");
    EXPECT_EQ(children_of(getpid()).size(), 1);
  });
  EXPECT_TRUE(children_of(getpid()).empty());
}

TEST_F(ExecutorTest, HashesWithSeedZeroAndImportsTheStandardLibrary) {
  with_executor([&]() -> Task<> {
    EXPECT_EQ(co_await run("return hash('a')"), "4644417185603328019");
    EXPECT_EQ(co_await run("import zlib, difflib; return zlib.crc32(b'a')"), "3904355907");
    EXPECT_EQ(co_await run("import zoneinfo; return zoneinfo.ZoneInfo('Asia/Tokyo').key"),
              "'Asia/Tokyo'");
  });
}

TEST_F(ExecutorTest, AJobLeavesNoTraceForTheNext) {
  with_executor([&]() -> Task<> {
    EXPECT_EQ(co_await run("import math; math.pi = 3; return math.pi"), "3");
    const std::string third = "Decimal('0.3333333333333333333333333333')";
    const std::vector<std::array<std::string, 3>> cases = {
        {"math.pi = 3", "math.pi", "3.141592653589793"},
        {"math.extra = 3", "hasattr(math, 'extra')", "False"},
        {"collections.Counter.total = len", "collections.Counter('aa').total()", "2"},
        {"collections.Counter.most_common.__defaults__ = (1,)",
         "collections.Counter('ab').most_common()", "[('a', 1), ('b', 1)]"},
        {"decimal.DefaultContext.prec = 3", "decimal.Decimal(1) / 3", third},
        {"decimal.getcontext().prec = 3", "decimal.Decimal(1) / 3", third},
        {"collections.abc.Mapping.register(int)", "isinstance(1, collections.abc.Mapping)",
         "False"},
        {"json.decoder._CONSTANTS['NaN'] = 0", "json.loads('NaN')", "nan"},
        {"json._default_encoder.item_separator = ';'", "json.dumps([1, 2])", "'[1, 2]'"},
        {"statistics.sys.set_int_max_str_digits(640)", "len(str(10**700))", "701"},
        {"import csv; csv.field_size_limit(1)", "__import__('csv').field_size_limit()", "131072"},
        {"statistics.sys.addaudithook(lambda event, _: event != 'builtins.id' or 1 / 0)",
         "id(1) > 0", "True"},
        {"json.codecs.register_error('replace', lambda error: ('!', error.end))",
         "json.codecs.lookup_error('replace').__name__", "'replace_errors'"},
        {"statistics.sys.setswitchinterval(1)", "statistics.sys.getswitchinterval()", "0.005"},
        {"(vars(int) | type('', (), {'__ror__': lambda _, real: real})())['x'] = 1",
         "'x' in vars(int)", "False"},
        {"d = json.decoder._CONSTANTS; d['N'] = d.pop('NaN')", "json.loads('NaN')", "nan"},
        {"import _strptime; _strptime._cache_lock.acquire()",
         "__import__('_strptime')._cache_lock.locked()", "False"},
        {"S = collections.abc.Sized; hook = vars(S)['__subclasshook__']; "
         "S.__subclasshook__ = lambda _: True; S._abc_caches_clear(); isinstance(1j, S); "
         "S.__subclasshook__ = hook",
         "isinstance(1j, collections.abc.Sized)", "False"},
        {"random.seed(1)", "random.Random.random(random._inst)", "0.8444218515250481"},
        {"random.seed(1)", "random.random()",
         "Refused: job.py, line 2: a job may not use unseeded randomness; call random.seed(n) or "
         "use random.Random(n), inside the job"}};
    const std::string imports = "import collections, decimal, json, math, random, statistics; ";
    for (const auto& [change, look, expected] : cases) {
      EXPECT_EQ(co_await run(imports + "return " + look), expected) << look;
      co_await env->sleep(50ms);
      EXPECT_EQ(co_await run(imports + change), "None");
      co_await env->sleep(50ms);
      EXPECT_EQ(co_await run(imports + "return " + look), expected) << change;
    }
  });
}

TEST_F(ExecutorTest, ADriverRunsFurtherJobsOfItsOwnUserOnly) {
  with_executor([&]() -> Task<> {
    const std::string job = "import re; return re.fullmatch('a+', 'aa') is not None";
    const auto reuses = [] { return probe_counts()["worker.driver_reused"]; };
    const uint64_t before = reuses();
    for (int user = 0; user < 5; ++user) {
      EXPECT_EQ(co_await run(job, std::to_string(user)), "True");
      co_await env->sleep(100ms);
    }
    EXPECT_EQ(reuses(), before);
    for (int user = 0; user < 5; ++user) {
      EXPECT_EQ(co_await run(job, std::to_string(user)), "True");
    }
    EXPECT_GT(reuses(), before);
  });
}

TEST_F(ExecutorTest, RunawayMemoryAndEndlessLoopsEndOnlyTheirJob) {
  with_executor([&]() -> Task<> {
    EXPECT_THAT(co_await run("return len([b'x' * (i + 10**7) for i in range(100)])"),
                HasSubstr("LimitExceeded"));
    EXPECT_FALSE(co_await within(200ms, run("while True: pass")));
    EXPECT_EQ(co_await run("return len(b'x' * 10**7)"), "10000000");
  });
}

TEST_F(ExecutorTest, SaysHowADriverEndedAndOutlivesItsZygote) {
  with_executor([&]() -> Task<> {
    co_await run("pass");
    const pid_t zygote = children_of(getpid()).at(0);
    for (const auto& [signal, words] : {std::pair(SIGXCPU, "crashed"), {SIGKILL, "was killed"}}) {
      Completions<std::string> job;
      job.add(run("while True: pass"));
      std::optional<pid_t> driver;
      while (!(driver = busy_child_of(zygote))) {
        CW_CHECK(!co_await job.next_within(5ms));
      }
      kill(*driver, signal);
      EXPECT_THAT(*(co_await job.next()).result, HasSubstr(words));
    }
    kill(zygote, SIGKILL);
    while (!children_of(getpid()).empty()) {
      co_await env->sleep(1ms);
    }
    EXPECT_EQ(co_await run("return 1"), "1");
  });
}

TEST_F(ExecutorTest, RefusesJobsOnAKernelWithoutLandlock) {
  const auto without_landlock = [&] {
    scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
    seccomp_rule_add(filter, SCMP_ACT_ERRNO(ENOSYS), SCMP_SYS(landlock_create_ruleset), 0);
    seccomp_load(filter);
    with_executor([&]() -> Task<> { std::cerr << co_await run("return 1"); });
    fs::remove_all(folder);
    _exit(0);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(without_landlock(), testing::ExitedWithCode(0), "Refused.*sandbox.*Landlock");
}

}  // namespace
}  // namespace chunkwise
