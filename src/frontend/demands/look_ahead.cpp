#include "frontend/demands/look_ahead.h"

#include <structmember.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/size_cap.h"
#include "cpython/convert.h"
#include "cpython/nans.h"
#include "cpython/objects.h"
#include "cpython/scalars.h"
#include "frontend/place.h"

namespace chunkwise {
namespace {

constexpr int kFramesSearched = 3;
constexpr int64_t kCreditPerTrip = 20'000;
constexpr size_t kLargestBatch = 1 << 18;
constexpr size_t kLongestEntry = 6;
constexpr uint64_t kFirstGuesses = 256;
constexpr uint64_t kGuessesPerLookup = 12;
// This many keys cost about as much as the trip itself.
constexpr uint64_t kLeastGuesses = 32;
constexpr size_t kMostParents = 8;
constexpr SizeCap kMostKeysKept{1 << 16};

// Lower is likelier to hold what comes next. None for what is no container.
std::optional<int> rank_of(py::handle object) {
  static const py::handle deque = for_ever(library_object("collections.deque"));
  static const py::handle counter = for_ever(library_object("collections.Counter"));
  static const py::handle default_dict = for_ever(library_object("collections.defaultdict"));
  PyObject* const raw = object.ptr();
  const py::handle type = py::type::handle_of(object);
  if (type.is(deque)) return 0;
  if (PyList_CheckExact(raw) || PyTuple_CheckExact(raw)) return 1;
  if (PyAnySet_CheckExact(raw)) return 2;
  const bool is_dict = PyDict_CheckExact(raw) || type.is(counter) || type.is(default_dict);
  return is_dict ? std::optional(3) : std::nullopt;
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

// Such a set or dict is no frontier. One of the job's own objects is not asked for equality.
bool holds_what_was_seen(const py::object& container, py::handle first_key) {
  return py::len(container) > 0 && is_like(*container.begin(), first_key) &&
         container.contains(first_key);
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

// By a hash of the loop: the set or dict that it last began on. That may be gone, so it is only
// compared.
std::array<const PyObject*, 61> looped;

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
  Batch(py::handle key, const py::dict& known, size_t most)
      : needed_(key), known_(known), most_(most) {
    add(key);
  }

  py::handle needed() const { return needed_; }
  size_t size() const { return keys_.size(); }
  bool is_full() const { return keys_.size() >= most_; }
  std::vector<py::object> take() { return std::move(keys_); }

  void consider(py::handle item) {
    if (is_full() || !is_like(item, needed_)) return;
    if (!known_.contains(item) && !taken_.contains(item)) add(item);
  }

  // A column's keys are of one type, or None.
  void consider_with_none(py::handle key) {
    if (!key.is_none() && !needed_.is_none()) return consider(key);
    if (!is_full() && !known_.contains(key) && !taken_.contains(key)) add(key);
  }

  // A queue's or a heap's entry often holds a key beside its priority, or the path to it.
  void consider_entry(py::handle entry) {
    consider(entry);
    const std::span<PyObject* const> parts = items_of(entry);
    for (PyObject* part : parts.size() <= kLongestEntry ? parts : parts.last(1)) {
      consider(part);
    }
  }

 private:
  void add(py::handle key) {
    taken_.add(key);
    keys_.push_back(py::reinterpret_borrow<py::object>(key));
  }

  py::handle needed_;
  const py::dict& known_;
  size_t most_;
  py::set taken_;
  std::vector<py::object> keys_;
};

void LookAhead::note_loop(size_t site, py::handle container) {
  looped[site % looped.size()] = container.ptr();
}

void LookAhead::note_items(size_t site, py::handle items) {
  if (notes_left_ <= 0) return;
  py::list keys;
  const auto note = [&](py::handle key) {
    if (is_plain_key(key)) keys.append(key);
  };
  for (auto item = items.begin(); item != items.end() && notes_left_-- > 0; ++item) {
    note(*item);
    if (const auto parts = items_of(*item); parts.size() <= kLongestEntry)
      std::ranges::for_each(parts, note);
  }
  noted_[site] = std::move(keys);
}

void LookAhead::remember_level(const std::vector<py::object>& keys) {
  if (level_of_.size() + keys.size() > kMostKeysKept) {
    levels_.clear();
    level_of_.clear();
  }
  if (keys.size() > kMostKeysKept) return;
  const py::int_ index(levels_.size());
  levels_.emplace_back(keys.begin(), keys.end());
  for (const py::object& key : keys) {
    level_of_[key] = index;
  }
}

std::vector<py::object> LookAhead::keys_like(py::handle key, const py::dict& known) {
  uint64_t earned = kFirstGuesses + kGuessesPerLookup * lookups_;
  std::erase_if(noted_, [&](const auto& loop) { return !loop.second.contains(key); });
  for (const auto& [site, keys] : noted_) {
    earned += keys.size();
  }
  Batch batch(
      key, known,
      std::clamp<uint64_t>(earned - std::min(earned, guesses_), kLeastGuesses, kLargestBatch));
  for (const auto& [site, keys] : noted_) {
    std::for_each(keys.begin(), keys.end(),
                  [&](py::handle each) { batch.consider_with_none(each); });
  }
  const int64_t allowed = credit_ += kCreditPerTrip;
  add_from_containers(batch);
  if (batch.size() < kLeastGuesses) add_from_values(batch, known);
  effort_ += allowed - credit_;
  guesses_ += batch.size();
  if (!first_key_) first_key_ = py::reinterpret_borrow<py::object>(key);
  std::vector<py::object> keys = batch.take();
  remember_level(keys);
  return keys;
}

void LookAhead::add_from_containers(Batch& batch) {
  const auto has_room = [&] { return !batch.is_full() && --credit_ > 0; };
  for (const py::object& container : containers_at_hand()) {
    // A heap is taken from its front, and a stack from its back.
    if (const std::span<PyObject* const> items = items_of(container); !items.empty()) {
      for (size_t i = 0; i < items.size() && has_room(); ++i) {
        batch.consider_entry(items[i % 2 == 0 ? i / 2 : items.size() - 1 - i / 2]);
      }
      continue;
    }
    if (*rank_of(container) > 1 && first_key_ && std::ranges::count(looped, container.ptr()) == 0 &&
        holds_what_was_seen(container, first_key_)) {
      continue;
    }
    for (auto item = container.begin(); item != container.end() && has_room(); ++item) {
      batch.consider_entry(*item);
    }
  }
}

void LookAhead::add_from_values(Batch& batch, const py::dict& known) {
  const auto search = [&](py::handle key, auto visit) {
    PyObject* const value = PyDict_GetItem(known.ptr(), key.ptr());
    if (value != nullptr && rank_of(value)) for_each_part(value, credit_, visit);
  };
  std::optional<size_t> followed;
  const auto names_it = [&](py::handle key) {
    search(key, [&](size_t position, py::handle part) {
      if (is_like(part, batch.needed()) && part.equal(batch.needed())) followed = position;
    });
    return followed.has_value();
  };
  if (previous_ && names_it(previous_)) parents_.push_front(previous_);
  if (parents_.size() > kMostParents) parents_.pop_back();
  const auto parent = std::ranges::find_if(parents_, names_it);
  if (parent == parents_.end()) return;

  const auto add = [&](size_t position, py::handle part) {
    if (position == followed) batch.consider(part);
  };
  search(*parent, add);
  if (!level_of_.contains(*parent)) return;
  for (auto& level = levels_[level_of_[*parent].cast<size_t>()];
       !level.empty() && !batch.is_full() && credit_ > 0; level.pop_front()) {
    search(level.front(), add);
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
