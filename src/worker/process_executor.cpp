#include "worker/process_executor.h"

#include <absl/cleanup/cleanup.h>
#include <gnu/libc-version.h>

#include "base/probe.h"
#include "base/sample_page.h"
#include "codegen/compile.h"
#include "driver/guard/opened_files.h"
#include "exchange/space.h"
#include "io/real/real_env.h"
#include "runtime/partial.h"
#include "worker/driver_pool.h"
#include "worker/environments.h"
#include "worker/library_files.h"
#include "worker/page_file.h"
#include "worker/support_cache.h"
#include "worker/worker_pool.h"

namespace chunkwise {
namespace worker {
namespace {

// Idle workers are kept beyond the slots so that a few tables can take turns without forking.
constexpr size_t kIdleWorkersPerSlot = 4;
constexpr size_t kLeastIdleWorkers = 12;
// So that a few collections that are not held fit in the driver, whatever the limit.
constexpr uint64_t kMemoryPerEntry = 2048;
constexpr uint64_t kFewEntries = 64;
constexpr uint64_t kMemoryPerAddendByte = 8;
constexpr Duration kLibraryCheckInterval = 1s;
constexpr std::string_view kWithZones = ", and time zones ";
constexpr Duration kPacingInterval = 50ms;

// glibc picks among variants of exp, log and others by what the processor has, and their last bits
// differ.
std::string_view libm_variant(const WorkerSettings& settings) {
#ifdef __x86_64__
  if (settings.portable_math) return "portable";
  const bool fused = __builtin_cpu_supports("fma") && __builtin_cpu_supports("avx2");
  return fused ? "x86-64 FMA" : "x86-64 without FMA";
#else
  std::ignore = settings;
  return CHUNKWISE_SYSTEM_LIBRARIES;
#endif
}

template <class Reply>
ToDriver reply_of(Result<Reply> result) {
  if (result.ok()) return result.take();
  const Error error = result.error();
  if (error.code() == ErrorCode::kScratchLost || error.code() == ErrorCode::kCrowdedOut)
    throw error;
  return JobFailure{error.code(), error.what()};
}

// A round or a page is at least one step. The job's space counts those of its gathers.
CriticalPath path_to(const ToDriver& reply) {
  const auto* round = std::get_if<RoundResult>(&reply);
  if (round != nullptr) return round->statistics.costs.path;
  return {std::holds_alternative<Page>(reply) ? 1U : 0U};
}

// Pauses a driver that computes while its job should wait for older ones.
Task<> pace(Env& env, Nursery::Child& driver, const MemoryWatch::Seat& seat, JobLink& link) {
  for (Duration before = driver.processor_time(); true;) {
    co_await env.sleep(kPacingInterval);
    const Duration now = std::max(before, driver.processor_time());
    driver.set_paused(link.should_pause(now - std::exchange(before, now)) &&
                      seat.verdict() == MemoryWatch::Verdict::kNone);
  }
}

using Ending = std::variant<JobOutcome, StartElsewhere>;

Task<Ending> serve(Env& env, Nursery::Child& driver, const MemoryWatch::Seat& seat, StartJob start,
                   JobLink& link, SupportCache& support, int64_t& opened_until) {
  if (driver.is_shared()) co_await driver.reach_checkpoint();
  // Each version of Python has its own bytecode.
  if (!driver.interpreter().environment) {
    start.support_code = co_await support.code_for(driver, start.request.support);
  }
  std::vector<Descriptor> attachment;
  if (const ImagePtr image = link.needs().attachment)
    attachment.push_back(image->open_descriptor());
  start.has_attachment = !attachment.empty();
  start.may_earn_pages = link.memory().thrift == Thrift::kHoldsAll;
  // Only from here, as the start of a cold process is not the job's work.
  TaskGroup pacing;
  pacing.spawn(pace(env, driver, seat, link));
  co_await driver.send(co_await encode_aside(ToIdleDriver(std::move(start))),
                       std::move(attachment));
  CriticalPath path;
  bool has_gathered = false;
  while (true) {
    auto message = co_await decode_aside<FromDriver>(co_await driver.receive());
    ToDriver reply;
    bool is_step = true;
    if (auto* round = std::get_if<RoundRequest>(&message)) {
      const Thrift last = round->source.table ? Thrift::kPages : Thrift::kHoldsAll;
      reply = reply_of(co_await attempt(link.run_round(std::move(*round))));
      // The driver would run the loop by itself. Starting again and holding more is far quicker.
      const auto* failure = std::get_if<JobFailure>(&reply);
      if (failure != nullptr && failure->code == ErrorCode::kOutOfMemory &&
          link.memory().thrift < last) {
        throw Error(failure->code, "{}", failure->message);
      }
    } else if (auto* page = std::get_if<PageRequest>(&message)) {
      is_step = !is_sample(*page);
      reply = reply_of(co_await attempt(link.read_page(std::move(*page))));
    } else if (auto* rows = std::get_if<RunRows>(&message)) {
      reply = reply_of(co_await attempt(link.write(std::move(*rows))));
    } else if (auto* gather = std::get_if<GatherRequest>(&message)) {
      has_gathered = true;
      reply = reply_of(co_await attempt(link.gather(std::move(*gather))));
    } else if (auto* compile = std::get_if<Compile>(&message)) {
      reply = reply_of(co_await attempt(link.machine_code(std::move(compile->program))));
    } else if (auto* part = std::get_if<ResultPart>(&message)) {
      co_await link.take_result(std::move(*part));
      reply = std::monostate();
    } else if (const auto* drop = std::get_if<Drop>(&message)) {
      drop->table ? link.drop(*drop->table) : link.drop_runs();
      continue;
    } else if (const auto* uncut = std::get_if<UncutState>(&message)) {
      link.note_uncut_state(uncut->begins);
      continue;
    } else if (const auto* loop = std::get_if<LoopPlace>(&message)) {
      link.note_loop(*loop);
      continue;
    } else if (const auto* lines = std::get_if<PrintedLines>(&message)) {
      link.note_printed(*lines);
      continue;
    } else if (const auto* opened = std::get_if<OpenedUntil>(&message)) {
      opened_until = opened->time;
      continue;
    } else if (auto* elsewhere = std::get_if<StartElsewhere>(&message)) {
      co_return std::move(*elsewhere);
    } else {
      if (has_gathered) path.steps += link.space().waits();
      std::get<JobOutcome>(message).path = path;
      co_return std::get<JobOutcome>(std::move(message));
    }
    if (is_step) path.add_after(path_to(reply));
    co_await driver.send(co_await encode_aside(std::exchange(reply, {})));
  }
}

class ProcessExecutor final : public Executor {
 public:
  ProcessExecutor(Env& env, const WorkerSettings& settings, MayRead may_read)
      : env_(env),
        settings_(settings),
        slots_(settings.workers),
        nursery_(env, settings_),
        drivers_(env, nursery_, settings.worker_idle_time),
        memory_(env, nursery_, settings.job_memory_bytes,
                {.fit_job = [this](exchange::SpaceId job,
                                   uint64_t room) { workers_.fit_idle(job, room); },
                 .shed = [this](uint64_t bytes) { drivers_.shed(workers_.shed(bytes)); },
                 .shared_bytes = [this] { return workers_.shelf_bytes(); }}),
        workers_(env, nursery_, memory_, std::max(kLeastIdleWorkers, kIdleWorkersPerSlot * slots_),
                 settings.worker_idle_time,
                 std::min(settings.kept_addend_bytes * slots_,
                          env.memory().limit() / kMemoryPerAddendByte),
                 std::move(may_read)) {
    tasks_.spawn(follow_library_files());
    tasks_.spawn(ask_for_looks());
  }

  // The zygote takes a third of a second to start.
  void warm_up_if(std::function<Task<bool>()> expects_jobs) {
    tasks_.spawn([this, expects_jobs = std::move(expects_jobs)]() -> Task<> {
      if (co_await expects_jobs())
        std::ignore = capture([&] { return nursery_.fork(Role::kDriver, {}); });
    });
  }

  size_t slots() const override { return slots_; }
  const std::string& cpu_level() const override { return cpu_level_; }

  std::string libraries_for(const JobRequest& request, const JobNeeds& needs) const override {
    const auto names_zones = [](std::string_view text) {
      return text.find("zoneinfo") != text.npos;
    };
    const Interpreter interpreter = environments_.match(request, needs);
    return describe_libraries(
               names_zones(request.parameters) ||
               std::ranges::any_of(request.sources, names_zones, &SourceUnit::text) ||
               interpreter.has_packages) +
           Environments::describe(interpreter);
  }

  std::string libraries_like(std::string_view others) const override {
    return describe_libraries(others.find(kWithZones) != std::string_view::npos) +
           Environments::describe(environments_.described_in(others));
  }

  std::vector<std::string> libraries_on_offer() const override {
    std::vector<std::string> all;
    for (const Interpreter& interpreter : environments_.interpreters()) {
      for (const bool with_zones : {false, true}) {
        all.push_back(describe_libraries(with_zones) + Environments::describe(interpreter));
      }
    }
    return all;
  }

  std::string pythons() const override { return environments_.versions(); }

  Task<JobOutcome> drive(std::string user, const JobRequest& request, JobLink& link) override {
    const Interpreter interpreter = environments_.match(request, link.needs());
    return unless_files_change(edition_, interpreter,
                               drive_to_end(std::move(user), interpreter, request, link));
  }

  void set_background_user(const std::string& user) override { nursery_.set_background_user(user); }

  Task<PieceResult> run_piece(PieceTask task) override {
    const std::string libraries = task.round->libraries;
    const uint64_t changes = changes_;
    // They may have changed while the piece waited for its turn.
    if (libraries_like(libraries) == libraries) {
      Interpreter interpreter = environments_.described_in(libraries);
      auto result = co_await attempt(workers_.run(std::move(task), std::move(interpreter)));
      if (result.ok()) co_await look_after(result->opened_until);
      if (changes == changes_ || (result.ok() && libraries_like(libraries) == libraries))
        co_return result.take();
    }
    throw Error(ErrorCode::kStale, "the library's files changed on {}", env_.address());
  }

  MachineCode compile(std::string_view program) const override {
    CompiledProgram compiled = chunkwise::compile(program, cpu_level_);
    return {cpu_level_, std::move(compiled.object), std::move(compiled.reason),
            compiled.is_hurried};
  }

  Bytes merge(const PieceCode& code, std::span<const std::string_view> bodies,
              std::vector<Withheld>* withheld) const override {
    return merge_partials(code, bodies, withheld);
  }

  std::vector<PlacedSeed> divide_seed(const PieceCode& code, std::string_view details,
                                      std::string_view seed) const override {
    return chunkwise::divide_seed(code, details, seed);
  }

  bool ends_round(std::string_view body) const override { return chunkwise::ends_round(body); }
  Bytes unread_body(const KeyInterval& keys) const override { return chunkwise::unread_body(keys); }

  std::string_view arguments_for_merges(std::string_view arguments) const override {
    Result<std::string_view> start =
        capture([&] { return chunkwise::arguments_for_merges(arguments); });
    return start.ok() ? *start : "";  // The pieces will report bad bytes.
  }

  bool voids_round(std::string_view body) const override {
    Result<bool> voids = capture([&] { return chunkwise::voids_round(body); });
    return voids.ok() && *voids;  // The merge will report bad bytes.
  }

 private:
  // Killing its driver is not enough: no node would take a round that is under way.
  Task<JobOutcome> unless_files_change(LibraryFiles::Edition edition, Interpreter interpreter,
                                       Task<JobOutcome> job) {
    const auto is_current = [&] {
      return edition_ == edition && environments_.is_current(interpreter);
    };
    const auto files_changed = [&] {
      return Error(ErrorCode::kUnreachable, "the library's files changed on {}", env_.address());
    };
    Completions<JobOutcome> first;
    first.add(std::move(job));
    first.add([&]() -> Task<JobOutcome> {
      while (is_current()) {
        co_await files_changed_.wait();
      }
      throw files_changed();
    });
    JobOutcome outcome = (co_await first.next()).result.take();
    if (!is_current()) throw files_changed();
    co_return outcome;
  }

  Task<JobOutcome> drive_to_end(std::string user, Interpreter interpreter,
                                const JobRequest& request, JobLink& link) {
    for (Bytes lessons; true;) {
      int64_t opened_until = 0;
      Ending ending =
          co_await drive_once(user, interpreter, request, std::move(lessons), link, opened_until);
      co_await look_after(opened_until);
      if (auto* outcome = std::get_if<JobOutcome>(&ending)) co_return std::move(*outcome);
      lessons = std::move(std::get<StartElsewhere>(ending).lessons);
      link.drop_runs();
    }
  }

  Task<Ending> drive_once(std::string user, Interpreter interpreter, const JobRequest& request,
                          Bytes lessons, JobLink& link, int64_t& opened_until) {
    const Thrift thrift = link.memory().thrift;
    const bool is_paged = thrift == Thrift::kPages;
    const bool is_regular = drivers_.note_job(user);
    DriverPool::Driver driver;
    // Packages keep state where no search for a job's traces would find it.
    const bool is_for_one_job = is_paged || interpreter.has_packages;
    if (is_for_one_job) {
      driver = nursery_.fork(Role::kDriver, interpreter, is_paged);
      driver->work_for(user);
    } else {
      driver = co_await drivers_.take(user, interpreter);
    }
    const bool stays = !interpreter.has_packages && (is_regular || !driver->is_shared());
    // Forking the next driver afterwards keeps it from competing with this job for a core.
    const absl::Cleanup restock = [&] {
      if (!interpreter.has_packages && environments_.is_current(interpreter))
        drivers_.restock(interpreter);
    };
    MemoryWatch::Seat seat(memory_, link.memory(), Role::kDriver);
    seat.take(*driver, /*fresh=*/true);
    const uint64_t hold_above = std::min(
        settings_.hold_above,
        thrift != Thrift::kNone ? kFewEntries : settings_.job_memory_bytes / kMemoryPerEntry);
    Result<Ending> outcome = co_await attempt(
        serve(env_, *driver, seat,
              {request, link.schema(), hold_above, settings_.job_memory_bytes, link.rough_size(),
               driver->page_bytes(), std::move(lessons), settings_.guard_jobs, stays},
              link, support_, opened_until));
    driver->set_paused(false);
    const bool is_gone = !outcome.ok() && outcome.error().code() == ErrorCode::kUnreachable;
    const MemoryWatch::Verdict verdict = seat.verdict();
    if (is_gone && verdict == MemoryWatch::Verdict::kCrowdedOut) throw memory_.crowded_out();
    if (is_gone && verdict != MemoryWatch::Verdict::kNone)
      outcome = Result<Ending>(std::make_exception_ptr(memory_.too_large()));
    add_to_shortage(outcome, seat.remark());
    if (is_paged) name_a_short_page_file(outcome, driver->page_bytes());
    // Unless it is gone, it has said what is too large, or has finished in time.
    if (verdict != MemoryWatch::Verdict::kNone) co_return outcome.take();
    if (is_gone) drivers_.drop_spares();
    // One that has grown would only leave, and should not hold its memory while it tidies up.
    const bool has_grown = driver->private_bytes() > kMostDriverGrowth;
    if (outcome.ok() && std::holds_alternative<JobOutcome>(*outcome) && !is_for_one_job &&
        !has_grown)
      drivers_.give_back(std::move(driver), stays);
    co_return outcome.take();
  }

  // The driver knows only of the limit, but with more room on the disk the job may have fitted.
  void name_a_short_page_file(Result<Ending>& outcome, uint64_t bytes) const {
    const uint64_t full = full_page_file_bytes(settings_);
    if (bytes >= full) return;
    add_to_shortage(
        outcome,
        fmt::format("; also, the disk of node {} could give its page file only {} of {} MiB",
                    env_.address(), bytes >> 20, full >> 20));
  }

  static void add_to_shortage(Result<Ending>& outcome, std::string_view cause) {
    if (!outcome.ok() && outcome.error().code() == ErrorCode::kOutOfMemory) {
      outcome = Result<Ending>(std::make_exception_ptr(
          Error(ErrorCode::kOutOfMemory, "{}{}", outcome.error().what(), cause)));
    }
    JobOutcome* const ended = outcome.ok() ? std::get_if<JobOutcome>(&*outcome) : nullptr;
    if (ended != nullptr && ended->failure && ended->failure->code == ErrorCode::kOutOfMemory)
      ended->failure->message += cause;
  }

  std::string describe_libraries(bool with_zones) const {
    std::string text = fmt::format("CPython {} with glibc {} ({}) and standard library {:016x}",
                                   CHUNKWISE_PYTHON_VERSION, gnu_get_libc_version(),
                                   libm_variant(settings_), edition_.modules);
    return with_zones ? fmt::format("{}{}{:016x}", text, kWithZones, edition_.zones) : text;
  }

  // Returns once a look at the files that began after `time` has ended, with all that follows.
  Task<> look_after(int64_t time) {
    // A process that runs a job's code may say anything.
    time = std::min(time, OpenedFiles::now());
    while (looked_from_ <= time) {
      CW_PROBE("worker.looked_after_an_opened_file");
      if (looking_from_ <= time) ask_for_look();
      co_await looked_.wait();
    }
  }

  void ask_for_look() {
    is_look_wanted_ = true;
    look_wanted_.wake_all();
  }

  Task<> ask_for_looks() {
    while (true) {
      co_await env_.sleep(kLibraryCheckInterval);
      ask_for_look();
    }
  }

  // Processes keep what they have read. Their pieces run again, and their jobs start again.
  Task<> follow_library_files() {
    while (true) {
      while (!std::exchange(is_look_wanted_, false)) {
        co_await look_wanted_.wait();
      }
      looking_from_ = OpenedFiles::now();
      if (co_await environments_.refresh(env_)) announce_change();
      nursery_.retire_zygotes(std::bind_front(&Environments::is_current, &environments_));
      auto edition = co_await attempt(env_.offload([files = files_] { return files->look(); }));
      if (!edition.ok()) continue;
      looked_from_ = looking_from_;
      looked_.wake_all();
      if (std::exchange(edition_, *edition) == *edition) continue;
      CW_PROBE("worker.library_files_changed");
      // The zygotes go too, so that this node is like one that has started on the new files.
      nursery_.retire_zygotes([](const Interpreter&) { return false; });
      drivers_.drop_spares();
      announce_change();
    }
  }

  void announce_change() {
    ++changes_;
    on_new_libraries();
    files_changed_.wake_all();
  }

  Env& env_;
  WorkerSettings settings_;
  size_t slots_;
  std::string cpu_level_ = host_cpu_level();
  std::shared_ptr<LibraryFiles> files_ = std::make_shared<LibraryFiles>();
  // When the latest look at the files began, and the latest that has ended well.
  int64_t looking_from_ = OpenedFiles::now();
  int64_t looked_from_ = looking_from_;
  bool is_look_wanted_ = false;
  WaitList look_wanted_;
  WaitList looked_;
  LibraryFiles::Edition edition_ = files_->look();
  uint64_t changes_ = 0;  // Of that, or of an environment.
  Environments environments_{settings_.python_environments, settings_.folder};
  WaitList files_changed_;
  Nursery nursery_;
  DriverPool drivers_;
  SupportCache support_;
  MemoryWatch memory_;
  WorkerPool workers_;
  TaskGroup tasks_;
};

}  // namespace
}  // namespace worker

std::unique_ptr<Executor> make_process_executor(Env& env, WorkerSettings settings, MayRead may_read,
                                                std::filesystem::path folder,
                                                std::function<Task<bool>()> expects_jobs) {
  settings.folder = std::move(folder);
  if (settings.workers == 0) settings.workers = usable_cores();
  auto executor = std::make_unique<worker::ProcessExecutor>(env, settings, std::move(may_read));
  if (expects_jobs) executor->warm_up_if(std::move(expects_jobs));
  return executor;
}

}  // namespace chunkwise
