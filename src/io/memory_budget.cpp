#include "io/memory_budget.h"

namespace chunkwise {

MemoryBudget::Reservation& MemoryBudget::Reservation::operator=(Reservation other) noexcept {
  std::swap(budget_, other.budget_);
  std::swap(bytes_, other.bytes_);
  return *this;
}

void MemoryBudget::Reservation::resize(uint64_t bytes) {
  if (bytes == bytes_) return;
  CW_CHECK(budget_ != nullptr);
  budget_->reserved_ = budget_->reserved_ - bytes_ + bytes;
  if (bytes < bytes_) budget_->released_.wake_all();
  bytes_ = bytes;
}

Task<MemoryBudget::Reservation> MemoryBudget::reserve(uint64_t bytes) {
  if (bytes > limit_ / 2) {
    throw Error(ErrorCode::kLimitExceeded,
                "the request needs {} MiB of memory, which is over half of node_memory_bytes ({} "
                "MiB); ask for less at a time, or raise it",
                bytes >> 20, limit_ >> 20);
  }
  while (true) {
    if (std::optional<Reservation> granted = try_reserve(bytes)) co_return std::move(*granted);
    co_await released_.wait();
  }
}

std::optional<MemoryBudget::Reservation> MemoryBudget::try_reserve(uint64_t bytes) {
  // Small reservations come and go all the time, so "alone" means beside no more than a few.
  const bool is_alone = reserved_ <= reservable() / 8 && bytes <= limit_ / 2;
  if (reserved_ + bytes > reservable() && !is_alone) return std::nullopt;
  return charge(bytes);
}

}  // namespace chunkwise
