// What later code may see of a collection.
//
// There are two answers, which do not convert. A proved one may drop work. A guessed one may only
// choose among right plans, or take a short cut that is checked as the job runs.
#pragma once

#include <cstdint>

namespace chunkwise {

// Getting and setting items by key is no use in this sense.
enum class Use : uint8_t {
  kSearch = 1,  // `in`, get() and the like.
  kWhole = 2,   // Its length, a loop, or anything else that needs all of it.
  // These are of it or of what is made from it.
  kSort = 4,
  kIndex = 8,
  kSelect = 16,  // By heapq.
};

class UseSet {
 public:
  void add(Use use) { bits_ |= static_cast<uint8_t>(use); }
  void add(UseSet other) { bits_ |= other.bits_; }
  bool has(Use use) const { return (bits_ & static_cast<uint8_t>(use)) != 0; }

 private:
  uint8_t bits_ = 0;
};

class Proved {
 public:
  // Of a collection that unknown code may get.
  Proved() = default;
  explicit Proved(UseSet all) : all_(all), is_known_(true) {}

  bool never(Use use) const { return is_known_ && !all_.has(use); }
  void join(const Proved& other) {
    all_.add(other.all_);
    is_known_ &= other.is_known_;
  }

 private:
  UseSet all_;
  bool is_known_ = false;
};

class Guessed {
 public:
  Guessed() = default;
  explicit Guessed(UseSet seen) : seen_(seen) {}

  bool seems(Use use) const { return seen_.has(use); }
  void join(const Guessed& other) { seen_.add(other.seen_); }
  void expect(Use use) { seen_.add(use); }

 private:
  UseSet seen_;
};

struct Uses {
  Proved proved;
  Guessed guessed;
};

}  // namespace chunkwise
