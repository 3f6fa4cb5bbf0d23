// Finds the sets and lists that no code can change while a nest runs: one variable holds each, and
// is only searched. A ChangeWatch need not look inside them.
#pragma once

#include <map>

#include "analysis/index_set.h"
#include "frontend/lower/lower.h"

namespace chunkwise {

// The arguments of the job's function that nothing else held when it was called.
struct SoleArguments {
  static SoleArguments of(py::handle function, const py::dict& parameters, const JobSource& source);

  const Node* function = nullptr;
  std::map<std::string, const PyObject*> by_name;  // The caller keeps them alive.
};

analysis::IndexSet find_sealed(const Nest& nest, const LiveLoop& loop,
                               const analysis::IndexSet& variables, const SoleArguments& arguments);

}  // namespace chunkwise
