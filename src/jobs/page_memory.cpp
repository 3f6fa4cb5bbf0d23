#include "jobs/page_memory.h"

#include "base/probe.h"

namespace chunkwise::jobs {
namespace {

constexpr uint64_t kSmallPageBytes = 1 << 20;
constexpr Duration kLeastTimeToArrive = 1s;
constexpr double kSlowestBytesPerSecond = 16 << 20;

}  // namespace

Task<MemoryBudget::Reservation> PageMemory::reserve(uint64_t bytes) {
  const uint64_t node = env_.memory().limit();
  if (bytes > node) {
    throw Error(ErrorCode::kLimitExceeded,
                "reading these records needs {} MiB of memory on {}, which is over its "
                "node_memory_bytes ({} MiB); read fewer columns, or raise it",
                bytes >> 20, env_.address(), node >> 20);
  }
  if (bytes <= kSmallPageBytes) co_return budget_.charge(0);
  budget_.set_limit(node / 2);
  bytes = std::min(bytes, budget_.reservable());
  if (auto granted = budget_.try_reserve(bytes)) co_return std::move(*granted);
  CW_PROBE("jobs.page_waited_for_memory");
  co_return co_await budget_.reserve(bytes);
}

uint64_t PageMemory::keep(MemoryBudget::Reservation memory) {
  if (memory.bytes() <= kSmallPageBytes) return 0;
  const Duration patience = kLeastTimeToArrive + from_seconds(static_cast<double>(memory.bytes()) /
                                                              kSlowestBytesPerSecond);
  const uint64_t receipt = env_.random().nonzero();
  Sent& sent = sent_[receipt];
  sent.memory = std::move(memory);
  sent.expiry.spawn([this, receipt, patience]() -> Task<> {
    co_await env_.sleep(patience);
    release(receipt);
  });
  return receipt;
}

}  // namespace chunkwise::jobs
