#include "jobs/checkpoint/drivers.h"

#include "base/checksum.h"
#include "base/probe.h"

namespace chunkwise::jobs {
namespace {

// Of `checkpoint_interval`. A loss costs about half of that anyway.
constexpr int kIntervalPerSlowReplay = 2;
constexpr Duration kBetweenLooks = 250ms;

uint64_t subject_of(const ReadPoint& point, Crew crew) {
  uint64_t digest = checksum(encode(point.sample), point.snapshot.epoch.value ^ crew);
  const auto add = [&](const TableInfo& table) {
    digest = checksum(encode(table.schema), digest ^ table.id.value);
  };
  add(point.table);
  std::ranges::for_each(point.second_tables, add);
  return digest;
}

}  // namespace

Drivers::Driver::Driver(Drivers& job, uint64_t subject)
    : fresh_starts(job.recovery_.fresh_starts()),
      link(job.context_.env, job.recovery_, job.reader_, subject) {
  outcome.add([this, &job]() -> Task<JobOutcome> {
    const absl::Cleanup note = [this] { has_ended = true; };
    link.rough_size();
    co_return co_await job.context_.executor.drive(job.user_, job.request_, link);
  });
}

Task<JobOutcome> Drivers::drive() {
  const std::string libraries = context_.executor.libraries_for(request_, point_.needs);
  reader_.set_libraries(libraries);
  const uint64_t subject = subject_of(point_, reader_.space().crew());
  has_diverged_ = false;
  std::unique_ptr<Driver> driver = std::move(standby_);
  if (driver && !driver->has_ended && driver->fresh_starts == recovery_.fresh_starts()) {
    CW_PROBE("jobs.standby_took_over");
  } else {
    driver = std::make_unique<Driver>(*this, subject);
  }
  driver->link.activate();
  TaskGroup next;
  next.spawn([&]() -> Task<> {
    const Duration slow = context_.settings.checkpoint_interval / kIntervalPerSlowReplay;
    while (!recovery_.has_used_copies() || recovery_.saved_calls() == 0 ||
           driver->link.replay_time() <= slow) {
      co_await context_.env.sleep(kBetweenLooks);
    }
    if (!context_.env.memory().is_tight() && reader_.memory().thrift == Thrift::kNone)
      standby_ = std::make_unique<Driver>(*this, subject);
  });
  // What a call that was cut short has done is not in the record.
  const absl::Cleanup stop_recording = [this] { recovery_.record(std::nullopt); };
  Result<JobOutcome> outcome = (co_await driver->outcome.next()).result;
  has_diverged_ = driver->link.has_diverged();
  co_return outcome.take();
}

}  // namespace chunkwise::jobs
