#include "frontend/remote/algebra.h"

#include "frontend/sequence_uses.h"

namespace chunkwise {

py::object item_in_cluster(py::handle stand_in, py::handle index) {
  const StandIn* self = StandIn::of(stand_in);
  const bool past_end =
      self != nullptr && PyList_Check(self->original().ptr()) && PyLong_CheckExact(index.ptr());
  return past_end ? py::object(self->original()[index]) : py::object();
}

py::object method_in_cluster(py::handle /*stand_in*/, std::string_view /*name*/,
                             std::span<PyObject* const> /*arguments*/, PyObject* /*names*/) {
  return {};
}

bool model_reads(const std::string& name, size_t index, py::handle stand_in) {
  // These copy a dict or a set in their own ways.
  static const Names copiers = {"builtins.dict",
                                "builtins.set",
                                "builtins.frozenset",
                                "builtins.set.update",
                                "builtins.set.union",
                                "builtins.dict.update",
                                "collections.Counter",
                                "collections.OrderedDict",
                                "collections.Counter.update"};
  const StandIn* whole = StandIn::of(stand_in);
  const bool is_keyed = whole != nullptr && !PyList_Check(whole->original().ptr());
  const bool second = reads_second_argument(name.substr(name.rfind('.') + 1));
  return streams_entries(stand_in) && !(is_keyed && copiers.contains(name)) &&
         (name == "itertools.chain" || index == (second ? 1 : 0));
}

py::object operation_in_cluster(std::string_view /*operation*/, py::handle /*left*/,
                                py::handle /*right*/) {
  return {};
}

}  // namespace chunkwise
