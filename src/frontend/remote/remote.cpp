#include "frontend/remote/remote.h"

#include "cpython/convert.h"
#include "cpython/objects.h"
#include "frontend/remote/stand_in.h"

namespace chunkwise {
namespace {

class DriversEntries final : public Remote {
 public:
  explicit DriversEntries(py::object entries) : entries_(std::move(entries)) {}

  bool is_in_driver() const override { return true; }
  std::optional<std::vector<py::object>> fetch(std::span<const py::object> /*keys*/) override {
    return std::nullopt;
  }
  uint64_t fill_cost() const override { return 0; }
  std::optional<uint64_t> size() override { return py::len(entries_); }

  py::object fill(py::handle collection) override {
    // Only this set has the right layout.
    if (PySet_Check(collection.ptr())) return entries_;
    checked(PyDict_Check(collection.ptr())
                ? PyDict_Update(collection.ptr(), entries_.ptr())
                : PyList_SetSlice(collection.ptr(), 0, 0, entries_.ptr()));
    return py::reinterpret_borrow<py::object>(collection);
  }

 private:
  py::object entries_;
};

}  // namespace

std::shared_ptr<Remote> entries_of(py::handle collection) {
  if (const StandIn* const stand_in = StandIn::of(collection)) return stand_in->remote();
  return std::make_shared<DriversEntries>(
      py::reinterpret_borrow<py::object>(unless_filled(collection)));
}

}  // namespace chunkwise
