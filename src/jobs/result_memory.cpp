#include "jobs/result_memory.h"

#include "base/probe.h"

namespace chunkwise::jobs {
namespace {

// Of node_memory_bytes.
constexpr uint64_t kOneJobDivisor = 16;
constexpr uint64_t kAllJobsDivisor = 8;
constexpr uint64_t kSlightDivisor = 512;

}  // namespace

void ResultMemory::Charge::resize(uint64_t bytes) {
  const bool grows = bytes > bytes_;
  set(bytes);
  if (!grows) return;
  const uint64_t node = memory_.env_.memory().limit();
  const Address& address = memory_.env_.address();
  if (bytes > memory_.job_memory_bytes_) {
    throw Error(
        ErrorCode::kOutOfMemory,
        "a loop's results are over job_memory_bytes ({} MiB) on node {}; keep less, or raise it",
        memory_.job_memory_bytes_ >> 20, address);
  }
  if (bytes > node / kOneJobDivisor) {
    throw Error(ErrorCode::kOutOfMemory,
                "a loop's results are over a sixteenth of node_memory_bytes ({} MiB) on node {}; "
                "keep less, or raise it",
                node >> 20, address);
  }
  if (memory_.total_ > node / kAllJobsDivisor && bytes > node / kSlightDivisor &&
      job_ != memory_.by_job_.front().first) {
    CW_PROBE("jobs.results_crowded_out");
    throw Error(ErrorCode::kCrowdedOut, "other jobs' results filled the memory of node {}",
                address);
  }
}

void ResultMemory::Charge::set(uint64_t bytes) {
  if (bytes == bytes_) return;
  const uint64_t change = bytes - std::exchange(bytes_, bytes);
  memory_.total_ += change;
  auto& by_job = memory_.by_job_;
  auto found = std::ranges::find(by_job, job_, &Held::first);
  if (found == by_job.end()) found = by_job.insert(found, {job_, 0});
  if ((found->second += change) == 0) by_job.erase(found);
}

uint64_t ResultMemory::bytes_of(const exchange::SpaceId& job) const {
  const auto found = std::ranges::find(by_job_, job, &Held::first);
  return found == by_job_.end() ? 0 : found->second;
}

}  // namespace chunkwise::jobs
