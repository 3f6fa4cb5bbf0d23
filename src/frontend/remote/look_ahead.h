// Guesses which keys the job will look up next, so that they are fetched with the one that it needs
// now. They are those in the queues, lists and sets of the running functions: a walk's frontier is
// in one of them, whatever it is called. A wrong guess costs only time. For the driver's thread.
#pragma once

#include <pybind11/pybind11.h>

#include <vector>

namespace chunkwise {

namespace py = pybind11;

// Whether it is a scalar, or a tuple of such.
bool is_plain_key(py::handle object);

class LookAhead {
 public:
  // Each lookup pays for some searching, so that a large set is not searched at every miss.
  void count_lookup() { credit_ += kCreditPerLookup; }

  // `key`, and then others of its type that are not in `known`.
  std::vector<py::object> keys_like(py::handle key, const py::dict& known);

  // `index`, and then others below `size` that are not in `known`: more of them each time that a
  // miss comes soon after the last batch.
  std::vector<py::object> indexes_near(py::handle index, uint64_t size, const py::dict& known);

 private:
  static constexpr int64_t kCreditPerLookup = 16;

  int64_t credit_ = 0;
  size_t batch_ = 4096;
  uint64_t run_ = 1;
};

}  // namespace chunkwise
