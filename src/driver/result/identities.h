// What pickle would lose of a result: which objects are the client's own, and the layout of its
// sets. The client's support module says how it wants them. For the driver's thread only.
#pragma once

#include <pybind11/pybind11.h>

#include <memory>

namespace chunkwise {

namespace py = pybind11;

// For pickle, if the client has sent this very object and the job has left it as it was. Else null.
py::object recipe_of_original(py::handle object);
// Likewise, the persistent id of a container or the like that such an object holds.
py::object id_of_part(py::handle object);

// Whether the client is known to hash a text as the cluster does.
bool hashes_texts_alike();

// Null unless it is a kind of set whose order pickle would lose.
py::object recipe_of_set_subclass(py::handle object);

// Only `persistent_id` is asked about a plain list, dict or set. One of these serves one pickler.
class PersistentIds {
 public:
  PersistentIds();

  py::object hook() const;  // Null if the client has no use for it.
  void leave_unnamed(py::handle next);
  void forget();  // The sets that have been written.

  struct State;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace chunkwise
