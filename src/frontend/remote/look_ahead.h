// Guesses which keys the job will look up next, so that they are fetched with the one that it needs
// now. They are those in the queues, lists and sets of the running functions: a walk's frontier is
// in one of them, whatever it is called. A walk that keeps missing, as a recursive one does, also
// gets the keys that are named in the values fetched so far. A wrong guess costs only time. For the
// driver's thread.
#pragma once

#include <pybind11/pybind11.h>

#include <deque>
#include <optional>
#include <vector>

namespace chunkwise {

namespace py = pybind11;

// Whether it is a scalar, or a tuple of such.
bool is_plain_key(py::handle object);

class LookAhead {
 public:
  // Each lookup pays for some searching, so that a large set is not searched at every miss.
  void count_lookup() { ++lookups_, credit_ += kCreditPerLookup; }

  // A value that the job has been given, and one that has been fetched.
  void note_use(py::handle value) { last_used_ = py::reinterpret_borrow<py::object>(value); }
  void note_arrival(py::handle value);

  // `key`, and then others of its type that are not in `known`.
  std::vector<py::object> keys_like(py::handle key, const py::dict& known);

  // `index`, and then others below `size` that are not in `known`: more of them each time that a
  // miss comes soon after the last batch.
  std::vector<py::object> indexes_near(py::handle index, uint64_t size, const py::dict& known);

 private:
  static constexpr int64_t kCreditPerLookup = 16;

  class Batch;

  void add_from_containers(Batch& batch);
  void add_from_values(Batch& batch);

  int64_t credit_ = 0;
  uint64_t lookups_ = 0;
  uint64_t trips_ = 0;
  py::object last_used_;
  std::deque<py::object> arrivals_;  // The latest, if they have not been searched.
  // Which part of a value's items is the next key, if the job has been seen to follow one.
  std::optional<size_t> followed_;
  uint64_t run_ = 1;
};

}  // namespace chunkwise
