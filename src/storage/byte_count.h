// Counts memory that any thread may be the last to hold. Thread-safe, but for Charge::set.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

namespace chunkwise {

class ByteCount {
  using Total = std::shared_ptr<std::atomic<uint64_t>>;

 public:
  // Its bytes count until it is destroyed.
  class Charge {
   public:
    Charge(Total total, uint64_t bytes) : total_(std::move(total)) { set(bytes); }
    Charge(const Charge&) = delete;
    ~Charge() { set(0); }

    void set(uint64_t bytes) { *total_ += bytes - std::exchange(bytes_, bytes); }

   private:
    Total total_;
    uint64_t bytes_ = 0;
  };

  std::shared_ptr<Charge> charge(uint64_t bytes) { return std::make_shared<Charge>(total_, bytes); }
  uint64_t total() const { return *total_; }
  size_t charges() const { return total_.use_count() - 1; }

 private:
  Total total_ = std::make_shared<std::atomic<uint64_t>>();
};

// The same object, which keeps the charge until its last copy has gone.
template <class T>
std::shared_ptr<T> holding(std::shared_ptr<T> object, std::shared_ptr<ByteCount::Charge> charge) {
  T* const pointer = object.get();
  return {std::make_shared<std::pair<std::shared_ptr<T>, std::shared_ptr<ByteCount::Charge>>>(
              std::move(object), std::move(charge)),
          pointer};
}

}  // namespace chunkwise
