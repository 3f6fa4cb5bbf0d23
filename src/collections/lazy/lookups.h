// Runs a recipe for a few keys of its dicts and sets. For the driver's thread only.
#pragma once

#include "collections/lazy/recipe.h"

namespace chunkwise {

// Those in one recipe's collections, which share a pass when they ask for the same keys.
class Lookups {
 public:
  explicit Lookups(Recipe::Ptr recipe) : recipe_(std::move(recipe)) {}

  bool are_possible();
  // A new collection, whose entries at `keys` are the result's. Null if that had better be built.
  py::object entries_at(std::span<const py::object> keys, const LazyResult& result);

  // One, and the items in an average value so far.
  uint64_t weight_of_entry() const { return 1 + items_ / std::max<uint64_t>(values_, 1); }

 private:
  void weigh(py::handle entries);
  std::optional<PassResult> seek(std::span<const py::object> keys, const LazyResult& result);
  std::optional<PassResult> scan(std::span<const py::object> keys, const LazyResult& result);
  bool is_cheaper_than_building(double cost, const LazyResult& result) const;

  const Recipe::Ptr recipe_;
  std::optional<std::optional<LoweredLoop>> at_keys_;  // Once it has been asked for.
  uint64_t trips_ = 0;
  uint64_t values_ = 0;
  uint64_t items_ = 0;
  std::vector<py::object> last_keys_;
  std::vector<py::object> last_;  // By variable. Null where it has been taken.
  analysis::IndexSet noted_;
};

}  // namespace chunkwise
