#include "jobs/programs.h"

#include "base/checksum.h"

namespace chunkwise::jobs {
namespace {

constexpr size_t kMostPrograms = 1024;
constexpr size_t kMostProgramBytes = size_t{64} << 20;
constexpr size_t kLargestProgram = size_t{8} << 20;

// Until a program has run, it is taken to be typical of its engine.
constexpr double kNativeSecondsPerRecord = 10e-9;
constexpr double kPythonSecondsPerRecord = 500e-9;
constexpr double kWeightOfGuess = 2e-3;  // As many seconds of observation.
constexpr double kRememberedSeconds = 0.2;
// A piece this short says more about its fixed costs than about its program.
constexpr Duration kShortestObservation = 1ms;

}  // namespace

Task<MachineCode> Programs::machine_code(const Bytes& program) {
  if (program.size() > kLargestProgram) {
    throw Error(ErrorCode::kLimitExceeded, "a loop and its helpers are over {} MiB of code",
                kLargestProgram >> 20);
  }
  const auto [entry, added] = compiled_.try_emplace(program);
  entry->second.last_use = ++uses_;
  const Future<MachineCode> code = entry->second.code.future();
  if (added) {
    program_bytes_ += program.size();
    tasks_.spawn(compile(program));
    evict();
  }
  co_return co_await code;
}

Task<> Programs::compile(Bytes program) {
  auto code = co_await attempt(
      env_.offload([&executor = executor_, program] { return executor.compile(program); }));
  Promise<MachineCode>& promise = compiled_.at(program).code;
  if (code.ok()) {
    promise.set(code.take());
  } else {
    promise.fail(
        Error(ErrorCode::kInternal, "a loop could not be compiled: {}", code.error().what()));
  }
}

void Programs::evict() {
  while (compiled_.size() > kMostPrograms || program_bytes_ > kMostProgramBytes) {
    const auto oldest = std::ranges::min_element(compiled_, {}, [](const auto& entry) {
      return std::pair(!entry.second.code.done(), entry.second.last_use);
    });
    if (!oldest->second.code.done()) return;
    program_bytes_ -= oldest->first.size();
    compiled_.erase(oldest);
  }
}

Programs::Speed Programs::speed_of(const Round& round) const {
  if (const auto known = speeds_.find(checksum(round.code.program)); known != speeds_.end()) {
    return known->second;
  }
  const bool native = !round.machine_code.object.empty();
  return {kWeightOfGuess,
          kWeightOfGuess / (native ? kNativeSecondsPerRecord : kPythonSecondsPerRecord)};
}

double Programs::seconds_per_record(const Round& round) const {
  const Speed speed = speed_of(round);
  return speed.seconds / speed.cost;
}

void Programs::observe(const Round& round, double cost, Duration time) {
  Speed speed = speed_of(round);
  const double predicted = cost * speed.seconds / speed.cost;
  if (time < kShortestObservation && predicted < to_seconds(time)) return;
  const double kept = std::min(1.0, kRememberedSeconds / speed.seconds);
  if (speeds_.size() >= kMostPrograms) speeds_.erase(speeds_.begin());
  speeds_[checksum(round.code.program)] = {kept * speed.seconds + to_seconds(time),
                                           kept * speed.cost + cost};
}

}  // namespace chunkwise::jobs
