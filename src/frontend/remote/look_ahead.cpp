#include "frontend/remote/look_ahead.h"

#include <structmember.h>

#include <algorithm>
#include <span>

#include "cpython/convert.h"
#include "cpython/objects.h"
#include "cpython/scalars.h"
#include "frontend/place.h"

namespace chunkwise {
namespace {

constexpr int kFramesSearched = 3;
constexpr int64_t kCreditPerTrip = 20'000;
constexpr size_t kLargestBatch = 1 << 18;
constexpr size_t kLongestEntry = 6;
constexpr uint64_t kLeastBatch = 256;
constexpr uint64_t kGuessesPerLookup = 16;
// A walk by levels needs no more trips than this for most questions.
constexpr uint64_t kTripsBeforeFollowing = 4;
constexpr uint64_t kFollowedPerTrip = 16;
constexpr size_t kMostFollowed = 1024;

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

bool is_like(py::handle item, py::handle key) {
  return Py_TYPE(item.ptr()) == Py_TYPE(key.ptr()) && is_plain_key(item);
}

// Empty unless it is a list or a tuple.
std::span<PyObject* const> items_of(py::handle object) {
  PyObject* const raw = object.ptr();
  if (!PyList_Check(raw) && !PyTuple_Check(raw)) return {};
  return {PySequence_Fast_ITEMS(raw), static_cast<size_t>(Py_SIZE(raw))};
}

// Visits each item of a container at position 0, and then its own items, fields or attributes. Runs
// none of the job's code. Each item takes one from `credit`.
template <class Visit>
void for_each_part(py::handle container, int64_t& credit, Visit visit) {
  for (py::handle item : container) {
    if (--credit < 0) return;
    size_t position = 0;
    auto next = [&](PyObject* part) {
      part != nullptr ? visit(position++, part) : void(++position);
    };
    next(item.ptr());
    const PyTypeObject* type = Py_TYPE(item.ptr());
    if (PyObject_IS_GC(item.ptr()) != 0) {
      type->tp_traverse(
          item.ptr(),
          [](PyObject* part, void* state) {
            return (*static_cast<decltype(next)*>(state))(part), 0;
          },
          &next);
      continue;
    }
    for (const PyMemberDef* field = type->tp_members; field && field->name; ++field) {
      if (field->type != T_OBJECT_EX) continue;
      next(*reinterpret_cast<PyObject**>(reinterpret_cast<char*>(item.ptr()) + field->offset));
    }
  }
}

}  // namespace

bool is_plain_key(py::handle object) {
  PyObject* const raw = object.ptr();
  if (PyLong_CheckExact(raw) || (PyUnicode_CheckExact(raw) && PyUnicode_IS_ASCII(raw))) return true;
  if (PyTuple_CheckExact(raw)) return std::all_of(object.begin(), object.end(), is_plain_key);
  try {
    return !is_nan(object) && scalar_to_value(object).bound();
  } catch (const NotPlainData&) {
    return false;
  }
}

class LookAhead::Batch {
 public:
  Batch(py::handle key, const py::dict& known) : needed_(key), known_(known) { add(key); }

  py::handle needed() const { return needed_; }
  size_t size() const { return keys_.size(); }
  std::vector<py::object> take() { return std::move(keys_); }

  void consider(py::handle item) {
    if (is_like(item, needed_) && !known_.contains(item) && !taken_.contains(item)) add(item);
  }

 private:
  void add(py::handle key) {
    taken_.add(key);
    keys_.push_back(py::reinterpret_borrow<py::object>(key));
  }

  py::handle needed_;
  const py::dict& known_;
  py::set taken_;
  std::vector<py::object> keys_;
};

void LookAhead::note_arrival(py::handle value) {
  if (!rank_of(value)) return;
  arrivals_.push_back(py::reinterpret_borrow<py::object>(value));
  if (arrivals_.size() > kMostFollowed) arrivals_.pop_front();
}

std::vector<py::object> LookAhead::keys_like(py::handle key, const py::dict& known) {
  Batch batch(key, known);
  credit_ += kCreditPerTrip;
  add_from_containers(batch);
  if (++trips_ > kTripsBeforeFollowing) add_from_values(batch);
  return batch.take();
}

// A container that has nothing to do with the walk costs no more than the walk has so far.
void LookAhead::add_from_containers(Batch& batch) {
  const size_t most = std::min<uint64_t>(kLeastBatch + kGuessesPerLookup * lookups_, kLargestBatch);
  for (const py::object& container : containers_at_hand()) {
    for (py::handle item : container) {
      if (batch.size() >= most || credit_ <= 0) return;
      --credit_;
      batch.consider(item);
      // A queue's or a heap's entries often hold a key beside its priority, or the path to it.
      const std::span<PyObject* const> parts = items_of(item);
      for (PyObject* part : parts.size() <= kLongestEntry ? parts : parts.last(1)) {
        batch.consider(part);
      }
    }
  }
}

void LookAhead::add_from_values(Batch& batch) {
  if (!followed_ && last_used_ && rank_of(last_used_)) {
    for_each_part(last_used_, credit_, [&](size_t position, py::handle part) {
      if (is_like(part, batch.needed()) && part.equal(batch.needed())) followed_ = position;
    });
  }
  const size_t most = std::min<uint64_t>(kFollowedPerTrip * trips_, kMostFollowed);
  for (; followed_ && batch.size() < most && !arrivals_.empty(); arrivals_.pop_front()) {
    for_each_part(arrivals_.front(), credit_, [&](size_t position, py::handle part) {
      if (position == followed_ && batch.size() < 2 * most) batch.consider(part);
    });
  }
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
