// What clients sent and were told, and the check of it against the promises. It knows nothing of
// how the store works. Every put has a value of its own, so a record names the batch that wrote it.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <stdexcept>
#include <vector>

#include "base/ids.h"

namespace chunkwise::simulation {

// A broken promise.
class Violation : public std::runtime_error {
 public:
  template <class... Args>
  explicit Violation(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

using Rows = std::vector<std::pair<int64_t, int64_t>>;  // Keys and values.

struct Batch {
  std::map<int64_t, std::optional<int64_t>> operations;  // None: a delete.
  // With neither of these, its outcome is unknown.
  Epoch acknowledged;
  bool refused = false;
  bool has_twins = false;
  Epoch floor;  // If it is written at all, then in a later epoch.
};

// At `epoch` it deleted the values below `before` that were written through `checked`.
struct Cutoff {
  Epoch epoch;
  int64_t before = 0;
  Epoch checked;
};

// All the records with keys in [begin, end), as somebody was given them.
struct Reading {
  std::string source;
  Epoch snapshot;
  int64_t begin = 0;
  int64_t end = INT64_MAX;
  Rows rows;
  std::function<bool(int64_t key)> is_sampled;  // If set, only such keys were asked for.
};

class Model {
 public:
  int64_t fresh_value() { return ++last_value_; }
  Batch& add_batch() { return batches_.emplace_back(Batch{.floor = newest_}); }
  // `floor` is newest() from before the batch was first sent.
  void acknowledge(Batch& batch, Epoch epoch, Epoch floor);
  // A latest snapshot, which was asked for when newest() was `floor`.
  void note_snapshot(Epoch snapshot, Epoch floor);
  void add_cutoff(Cutoff cutoff) { cutoffs_.push_back(cutoff); }
  void add_reading(Reading reading) { readings_.push_back(std::move(reading)); }

  // Of every acknowledgement and snapshot so far.
  Epoch newest() const { return newest_; }
  size_t readings() const { return readings_.size(); }

  // Throws Violation.
  void check() const;

 private:
  int64_t last_value_ = 0;
  Epoch newest_;
  std::deque<Batch> batches_;
  std::vector<Cutoff> cutoffs_;
  std::vector<Reading> readings_;
};

}  // namespace chunkwise::simulation
