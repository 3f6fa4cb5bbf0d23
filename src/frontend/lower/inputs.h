// What a loop was lowered from, and must still be if its work is done again later.
#pragma once

#include "frontend/lower/lower.h"

namespace chunkwise {

class Inputs {
 public:
  enum Extent : uint8_t { kCodeOnly, kCodeAndValues };

  explicit Inputs(const LiveLoop& loop, Extent extent = kCodeAndValues);

  // A function that the loop was given in a local.
  void add(py::handle function);

  bool unchanged();

 private:
  std::vector<py::object> outline() const;

  Value decimal_context_;
  std::vector<py::object> outline_;
  Definitions definitions_;
  std::vector<std::pair<Place, py::object>> objects_;
  std::vector<std::pair<Place, Value>> values_;
};

}  // namespace chunkwise
