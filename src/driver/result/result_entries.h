// A result's entries a few thousand at a time, so that a held collection can leave the cluster
// without ever being whole in the driver. For the driver's thread only.
#pragma once

#include <pybind11/pybind11.h>

#include <functional>
#include <memory>
#include <optional>

namespace chunkwise {

namespace py = pybind11;

class HeldRemote;

// How a held set's members are read. Adding them as they came gives the set its own order.
enum class SetOrder : uint8_t { kAny, kAsTheyCame, kOwn };

struct ResultEntries {
  // Takes a dict of some of a dict's entries, or some of a list's or a set's items.
  using Take = std::function<void(py::handle entries)>;

  py::object like;  // Of the collection's type. If it is held, this is empty.
  std::shared_ptr<HeldRemote> held;
  uint64_t size = 0;
  std::function<void(const Take&)> read;  // In order; it may be called again.

  // None unless `value` is a dict, list, tuple or set, or stands for a held one.
  static std::optional<ResultEntries> of(py::handle value, SetOrder order = SetOrder::kOwn);
};

}  // namespace chunkwise
