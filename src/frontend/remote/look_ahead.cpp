#include "frontend/remote/look_ahead.h"

#include <algorithm>

#include "cpython/convert.h"
#include "cpython/objects.h"
#include "cpython/scalars.h"
#include "frontend/place.h"

namespace chunkwise {
namespace {

constexpr int kFramesSearched = 3;
constexpr int64_t kCreditPerTrip = 20'000;
constexpr size_t kLargestBatch = 1 << 18;
constexpr Py_ssize_t kLongestEntry = 6;

// Lower is likelier to hold what comes next. None for what is no container.
std::optional<int> rank_of(py::handle object) {
  static const py::handle deque = for_ever(library_object("collections.deque"));
  PyObject* const raw = object.ptr();
  if (py::type::handle_of(object).is(deque)) return 0;
  if (PyList_CheckExact(raw) || PyTuple_CheckExact(raw)) return 1;
  if (PyAnySet_CheckExact(raw)) return 2;
  return PyDict_CheckExact(raw) ? std::optional(3) : std::nullopt;
}

// The running functions' containers: by rank, and the smaller first, as a frontier is smaller than
// the set of all that has been seen.
std::vector<py::object> containers_at_hand() {
  std::vector<py::object> containers;
  auto frame = py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(PyEval_GetFrame()));
  for (int depth = 0; depth < kFramesSearched && frame && !frame.is_none(); ++depth) {
    for (const auto& [name, place] : Place::all_in(frame)) {
      if (py::object value = place.get(); value && rank_of(value)) containers.push_back(value);
    }
    frame = frame.attr("f_back");
  }
  std::ranges::sort(containers, {}, [](const py::object& container) {
    return std::pair(*rank_of(container), py::len(container));
  });
  return containers;
}

}  // namespace

bool is_plain_key(py::handle object) {
  if (!PyTuple_CheckExact(object.ptr())) return !is_nan(object) && scalar_to_value(object).bound();
  return std::all_of(object.begin(), object.end(), is_plain_key);
}

std::vector<py::object> LookAhead::keys_like(py::handle key, const py::dict& known) {
  std::vector<py::object> keys = {py::reinterpret_borrow<py::object>(key)};
  py::set taken;
  taken.add(key);
  const auto consider = [&](py::handle item) {
    if (Py_TYPE(item.ptr()) != Py_TYPE(key.ptr()) || !is_plain_key(item) || known.contains(item) ||
        taken.contains(item)) {
      return;
    }
    taken.add(item);
    keys.push_back(py::reinterpret_borrow<py::object>(item));
  };
  credit_ += kCreditPerTrip;
  for (const py::object& container : containers_at_hand()) {
    for (py::handle item : container) {
      if (keys.size() >= batch_ || credit_ <= 0) break;
      --credit_;
      consider(item);
      // A queue's or a heap's entries often hold a key beside its depth or its priority.
      if (PyTuple_CheckExact(item.ptr()) && PyTuple_GET_SIZE(item.ptr()) <= kLongestEntry) {
        for (py::handle part : item) {
          consider(part);
        }
      }
    }
  }
  if (keys.size() >= batch_) batch_ = std::min(batch_ * 4, kLargestBatch);
  return keys;
}

std::vector<py::object> LookAhead::indexes_near(py::handle index, uint64_t size,
                                                const py::dict& known) {
  const auto at = index.cast<uint64_t>();
  const bool ascends = at > 0 && known.contains(py::int_(at - 1));
  const bool descends = !ascends && known.contains(py::int_(at + 1));
  run_ = ascends || descends ? std::min<uint64_t>(run_ * 8, kLargestBatch) : 4;
  const uint64_t begin = ascends ? at : at - std::min(at, run_);
  const uint64_t end = descends ? at : std::min(size, at + run_);
  std::vector<py::object> indexes = {py::reinterpret_borrow<py::object>(index)};
  for (uint64_t other = begin; other < end; ++other) {
    if (py::int_ key(other); other != at && !known.contains(key)) indexes.push_back(std::move(key));
  }
  return indexes;
}

}  // namespace chunkwise
