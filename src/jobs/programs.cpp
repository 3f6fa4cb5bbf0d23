#include "jobs/programs.h"

#include <openssl/sha.h>

#include <cmath>

#include "base/brief_programs.h"
#include "base/checksum.h"
#include "base/compression.h"
#include "base/optimisation.h"
#include "base/probe.h"

namespace chunkwise::jobs {
namespace {

constexpr size_t kMostPrograms = 1024;
constexpr size_t kMostProgramBytes = size_t{64} << 20;
constexpr size_t kLargestProgram = size_t{8} << 20;
constexpr size_t kMostUnpackedBytes = size_t{256} << 20;
constexpr int kPackingLevel = 1;

// Until a program has run, it is taken to be typical of its engine.
constexpr double kNativeSecondsPerRecord = 10e-9;
constexpr double kSlowNativeSecondsPerRecord = 150e-9;
constexpr double kPythonSecondsPerRecord = 500e-9;
// How far one piece moves the estimate towards what it showed, on a logarithmic scale.
constexpr double kWeightOfPiece = 0.5;
// A shorter piece may have been slow only because of its fixed costs, and counts for less.
constexpr Duration kTellingTime = 10ms;
// Hurried code wastes about a tenth of its time, and compiling well takes about 25 ms.
constexpr Duration kMostHurriedTime = 250ms;
// To build, send, decode and merge a table of groups.
constexpr double kSecondsPerRepeatedByte = 10e-9;
// As for a set of short texts. Far larger arguments are more likely arrays, which load at once.
constexpr double kSecondsPerArgumentByte = 20e-9;
constexpr double kMostLoadingSeconds = 0.25;

ProgramName name_of_program(std::string_view program) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(program.data()), program.size(), digest.data());
  ProgramName name{};
  std::copy_n(digest.begin(), name.size(), name.begin());
  return name;
}

}  // namespace

Task<MachineCode> Programs::machine_code(const Bytes& program) {
  if (program.size() > kLargestProgram) {
    throw Error(ErrorCode::kLimitExceeded, "a loop and its helpers are over {} MiB of code",
                kLargestProgram >> 20);
  }
  co_return co_await begin_compiling(is_brief(program) ? for_few_records(program) : program);
}

const MachineCode* Programs::find_ready(std::string_view program) const {
  const auto entry = compiled_.find(program);
  return entry != compiled_.end() && entry->second.ready ? &*entry->second.ready : nullptr;
}

Bytes Programs::for_few_records(std::string_view program) const {
  program = without_brief_mark(program);
  return find_ready(program) != nullptr ? Bytes(program) : as_brief(program);
}

const Bytes* Programs::better_object(const Round& round, double cost_left) {
  const std::string_view program = without_brief_mark(round.code.program);
  if (const MachineCode* good = find_ready(program))
    return good->object.empty() ? nullptr : &good->object;
  const Pace pace = pace_of(round);
  // The first pieces are slow for other reasons, so they say little of the rest.
  const Duration left =
      std::min(from_seconds(pace.seconds_per_record * cost_left), 2 * pace.hurried_time);
  if (pace.hurried_time + left > kMostHurriedTime) std::ignore = begin_compiling(Bytes(program));
  return nullptr;
}

Future<MachineCode> Programs::begin_compiling(const Bytes& program) {
  const auto [entry, added] = compiled_.try_emplace(program);
  entry->second.last_use = ++uses_;
  Future<MachineCode> code = entry->second.code.future();
  if (added) {
    program_bytes_ += program.size();
    tasks_.spawn(compile(program));
    evict();
  }
  return code;
}

void Programs::adopt(const Round& round, ProgramName name, Bytes packed) {
  if (name == ProgramName()) return;
  const bool suits = round.machine_code.cpu_level == executor_.cpu_level();
  auto entry = compiled_.find(round.code.program);
  if (entry == compiled_.end()) {
    if (!suits) return;
    entry = compiled_.try_emplace(round.code.program).first;
    program_bytes_ += round.code.program.size();
    entry->second.code.set(entry->second.ready.emplace(round.machine_code));
    entry->second.packed = std::move(packed);
  }
  entry->second.last_use = ++uses_;
  if (!entry->second.first_job) entry->second.first_job = round.source.inventory.space;
  give_name(entry, name);
  evict();
}

void Programs::give_name(Entries::iterator entry, ProgramName name) {
  named_[name] = entry;
  entry->second.name = name;
}

Programs::Introduction Programs::introduce(const Round& round, NodeId peer) {
  const auto entry = compiled_.find(round.code.program);
  if (entry == compiled_.end()) return {};
  Compiled& compiled = entry->second;
  if (compiled.name == ProgramName()) give_name(entry, name_of_program(entry->first));
  const bool was_told = !compiled.told.insert(peer).second;
  // A head has heard of this job's program before its holders have.
  const bool was_heard = compiled.first_job && compiled.first_job != round.source.inventory.space;
  return {compiled.name, (was_told || was_heard) && CW_OPTIMISE("named_programs")};
}

Bytes Programs::pack(const Round& round) {
  CW_PROBE("jobs.program_sent");
  const auto entry = compiled_.find(round.code.program);
  Bytes unkept;
  Bytes& packed = entry != compiled_.end() ? entry->second.packed : unkept;
  if (packed.empty()) {
    packed = compress(encode(std::pair(round.code.program, round.machine_code)), kPackingLevel);
  }
  return packed;
}

std::shared_ptr<Round> Programs::complete(const Round& round, ProgramName name, Bytes packed) {
  auto whole = std::make_shared<Round>(round);
  if (!packed.empty()) {
    std::tie(whole->code.program, whole->machine_code) =
        decode<std::pair<Bytes, MachineCode>>(decompress(packed, kMostUnpackedBytes));
  } else if (const auto named = named_.find(name);
             named != named_.end() && named->second->second.ready) {
    whole->code.program = named->second->first;
    whole->machine_code = *named->second->second.ready;
  } else {
    CW_PROBE("jobs.program_asked_again");
    return nullptr;
  }
  adopt(*whole, name, std::move(packed));
  return whole;
}

Task<> Programs::compile(Bytes program) {
  auto code = co_await attempt(
      env_.offload([&executor = executor_, program] { return executor.compile(program); }));
  Compiled& compiled = compiled_.at(program);
  if (code.ok()) {
    compiled.code.set(compiled.ready.emplace(code.take()));
  } else {
    compiled.code.fail(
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
    std::erase_if(named_, [&](const auto& entry) { return entry.second == oldest; });
    compiled_.erase(oldest);
  }
}

Programs::Pace Programs::pace_of(const Round& round) const {
  const auto known = paces_.find(checksum(without_brief_mark(round.code.program)));
  if (known != paces_.end()) return known->second;
  return {round.machine_code.object.empty() ? kPythonSecondsPerRecord : kNativeSecondsPerRecord};
}

double Programs::seconds_per_record(const Round& round) const {
  return pace_of(round).seconds_per_record;
}

double Programs::cautious_seconds_per_record(const Round& round) const {
  const Pace pace = pace_of(round);
  return std::max(pace.seconds_per_record, pace.has_run ? 0 : kSlowNativeSecondsPerRecord);
}

double Programs::loading_seconds(const Round& round) {
  if (!round.broadcast) return 0;
  return std::min(kMostLoadingSeconds, double(round.broadcast->bytes) * kSecondsPerArgumentByte);
}

double Programs::repeated_seconds(const Round& round) const {
  return pace_of(round).repeated_bytes * kSecondsPerRepeatedByte;
}

void Programs::observe(const Round& round, double cost, Duration time) {
  if (cost <= 0 || time <= 0s) return;
  Pace pace = pace_of(round);
  const double ratio = to_seconds(time) / cost / pace.seconds_per_record;
  const double trust = ratio < 1 ? 1 : std::min(1.0, to_seconds(time) / to_seconds(kTellingTime));
  pace.seconds_per_record *= std::pow(ratio, (pace.has_run ? kWeightOfPiece : 1) * trust);
  pace.has_run = true;
  if (round.machine_code.is_hurried) pace.hurried_time += time;
  remember(round, pace);
}

void Programs::observe_merge(const Round& round, uint64_t saved_bytes) {
  Pace pace = pace_of(round);
  pace.repeated_bytes = static_cast<double>(saved_bytes);
  remember(round, pace);
}

void Programs::observe_size(const Round& round, double cost, uint64_t bytes) {
  // The fixed part of a small piece's result says nothing of a large one's.
  constexpr double kTellingCost = 10'000;
  constexpr uint64_t kTellingBytes = 1 << 20;
  if (cost <= 0 || (cost < kTellingCost && bytes < kTellingBytes)) return;
  Pace pace = pace_of(round);
  pace.bytes_per_record = std::max(pace.has_seen_size ? pace.bytes_per_record / 2 : 0,
                                   static_cast<double>(bytes) / cost);
  pace.has_seen_size = true;
  remember(round, pace);
}

void Programs::remember(const Round& round, Pace pace) {
  if (paces_.size() >= kMostPrograms) paces_.erase(paces_.begin());
  paces_[checksum(without_brief_mark(round.code.program))] = pace;
}

}  // namespace chunkwise::jobs
