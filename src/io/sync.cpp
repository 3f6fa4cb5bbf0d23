#include "io/sync.h"

namespace chunkwise {

// A place in the queue, given up on success and on cancellation alike.
class Semaphore::Place {
 public:
  explicit Place(Semaphore& owner)
      : owner_(owner), position_(owner.queue_.emplace(owner.queue_.end())) {}
  Place(const Place&) = delete;
  ~Place() {
    owner_.queue_.erase(position_);
    owner_.wake_first();
  }

  bool first() const { return position_ == owner_.queue_.begin(); }
  WaitList::Awaiter wait() { return position_->wait(); }

 private:
  Semaphore& owner_;
  std::list<WaitList>::iterator position_;
};

Semaphore::Permit::Permit(Semaphore& owner, size_t units) : owner_(&owner), units_(units) {
  owner.available_ -= units;
}

Semaphore::Permit& Semaphore::Permit::operator=(Permit other) noexcept {
  std::swap(owner_, other.owner_);
  std::swap(units_, other.units_);
  return *this;
}

Semaphore::Permit::~Permit() {
  if (owner_ == nullptr) return;
  owner_->available_ += units_;
  owner_->wake_first();
}

Task<Semaphore::Permit> Semaphore::acquire(size_t units) {
  units = std::min(units, capacity_);
  Place place(*this);
  while (!place.first() || available_ < units) {
    co_await place.wait();
  }
  co_return Permit(*this, units);
}

std::optional<Semaphore::Permit> Semaphore::try_acquire(size_t units) {
  units = std::min(units, capacity_);
  if (!queue_.empty() || available_ < units) return std::nullopt;
  return Permit(*this, units);
}

void Semaphore::wake_first() {
  if (!queue_.empty()) queue_.front().wake_all();
}

}  // namespace chunkwise
