// What kAddAll means: a group's addends, in whatever form they arrived, added to its real sum.
#pragma once

#include <vector>

#include "cpython/convert.h"
#include "runtime/calls.h"

namespace chunkwise {

class Addends {
 public:
  // All three must outlive this.
  Addends(const Sink& sink, const CallTable& table, Definitions& definitions);

  // `start` plus the addends of `row`, left to right; without a start, from the first of them.
  // Throws PassFailed if their form does not tell what CPython would get.
  py::object add(py::handle start, size_t row) const;

 private:
  py::object add_to_numpy(py::handle start, size_t row) const;
  py::object add_total(py::handle start, size_t row) const;
  py::object add_listed(py::handle start, size_t row) const;
  double add_floats(double sum, std::span<const uint32_t> positions) const;
  py::object add_run(const py::object& sum, uint32_t position) const;
  double through_run(double sum, uint32_t position) const;

  const Sink& sink_;
  const CallTable& table_;
  Definitions& definitions_;
  // The positions of row r's addends are positions_[offsets_[r], offsets_[r + 1]).
  std::vector<uint32_t> offsets_;
  std::vector<uint32_t> positions_;
  std::vector<bool> is_run_;  // By position.
};

}  // namespace chunkwise
