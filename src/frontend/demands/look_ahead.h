// Guesses which keys the job will look up next, so that they are fetched with the one that it needs
// now. They are those in the queues, lists and sets of the running functions: a walk's frontier is
// in one of them, whatever it is called. A depth-first walk has no frontier, so it gets the keys
// that are named beside the one it needs: the rest of that level. A wrong guess costs only time,
// and guesses are rationed by the lookups so far. For the driver's thread.
#pragma once

#include <pybind11/pybind11.h>

#include <deque>
#include <map>
#include <utility>
#include <vector>

namespace chunkwise {

namespace py = pybind11;

// Whether it is a scalar, or a tuple of such.
bool is_plain_key(py::handle object);

class LookAhead {
 public:
  // Each lookup pays for some searching, so that a large set is not searched at every miss.
  void count_lookup(py::handle key) {
    ++lookups_;
    credit_ += kCreditPerLookup;
    previous_ = std::exchange(current_, py::reinterpret_borrow<py::object>(key));
  }

  // A loop is starting to go through this set or dict, so its keys are still to come.
  static void note_loop(size_t site, py::handle container);

  // The same for any built-in collection, which may be in no variable. It keeps some of its keys,
  // and those inside its items.
  void note_items(size_t site, py::handle items);

  // `key`, and then others of its type that are not in `known`.
  std::vector<py::object> keys_like(py::handle key, const py::dict& known);

  // How many items it has looked at since this was last asked.
  uint64_t take_effort() { return std::exchange(effort_, 0); }

  // `index`, and then others below `size` that are not in `known`: more of them each time that a
  // miss comes soon after the last batch.
  std::vector<py::object> indexes_near(py::handle index, uint64_t size, const py::dict& known);

 private:
  static constexpr int64_t kCreditPerLookup = 16;

  class Batch;

  void add_from_containers(Batch& batch);
  void add_from_values(Batch& batch, const py::dict& known);
  void remember_level(const std::vector<py::object>& keys);

  // It keeps keys and no values, whose reference counts must show who else holds them.
  int64_t credit_ = 0;
  uint64_t effort_ = 0;
  uint64_t lookups_ = 0;
  uint64_t guesses_ = 0;
  py::object first_key_;
  py::object previous_;
  py::object current_;
  std::deque<py::object> parents_;  // Those whose values named a key that was missed; newest first.
  // Each batch's keys, as far as their values have not been searched; and the batch of each key.
  std::vector<std::deque<py::object>> levels_;
  py::dict level_of_;
  std::map<size_t, py::list> noted_;  // By loop.
  int64_t notes_left_ = 20'000;
  uint64_t run_ = 1;
};

}  // namespace chunkwise
