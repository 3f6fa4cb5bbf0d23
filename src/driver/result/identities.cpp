#include "driver/result/identities.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <vector>

#include "cpython/convert.h"
#include "cpython/set_twins.h"
#include "driver/support.h"
#include "frontend/interrupt.h"

namespace chunkwise {
namespace {

// `finders` has a function for each id.
py::object ask(py::handle finders, py::handle object) {
  if (!finders || py::len(finders) == 0) return {};
  const py::handle find =
      PyDict_GetItem(finders.ptr(), checked(PyLong_FromVoidPtr(object.ptr())).ptr());
  py::object found = find ? find() : py::none();
  return found.is_none() ? py::object() : found;
}

const PySetObject& raw(py::handle set) {
  return *reinterpret_cast<PySetObject*>(set.ptr());
}

std::span<const setentry> slots_of(py::handle set) {
  return {raw(set).table, static_cast<size_t>(raw(set).mask) + 1};
}

py::bytes packed(std::span<const uint32_t> numbers) {
  return {reinterpret_cast<const char*>(numbers.data()), numbers.size_bytes()};
}

// Null if adding its members in their order gives the same table, or the client's hashes differ.
py::object laid_out(py::handle maker, py::handle set, bool texts_alike) {
  if (raw(set).used == 0) return {};
  const py::object ordered = in_own_order(set);
  const bool is_twin = !ordered.is(set);
  const py::list members;
  std::vector<uint32_t> slots;
  std::vector<uint32_t> removed;
  for (uint32_t slot = 0; const setentry& entry : slots_of(ordered)) {
    if (entry.hash == -1) {
      removed.push_back(slot);
    } else if (entry.key != nullptr) {
      if (!is_twin && !texts_alike && PyUnicode_CheckExact(entry.key)) return {};
      slots.push_back(slot);
      checked(PyList_Append(members.ptr(), entry.key));
    }
    ++slot;
  }
  const Py_ssize_t finger = raw(ordered).finger;
  // A second table for a larger set could take the job past its memory.
  constexpr size_t kMostTried = 100'000;
  if (!is_twin && finger == 0 && slots.size() <= kMostTried &&
      std::ranges::equal(slots_of(set), slots_of(checked(PySet_New(members.ptr()))), {},
                         &setentry::key, &setentry::key)) {
    return {};
  }
  return maker(py::type::handle_of(set), members,
               py::make_tuple(slots_of(ordered).size(), packed(slots), packed(removed), finger));
}

}  // namespace

bool hashes_texts_alike() {
  return from_support("hashes_texts_alike").ptr() == Py_True;
}

py::object recipe_of_original(py::handle object) {
  if (Py_TYPE(object.ptr())->tp_hash != PyBaseObject_Type.tp_hash) return {};
  return ask(from_support("originals"), object);
}

py::object id_of_part(py::handle object) {
  return ask(from_support("parts"), object);
}

py::object recipe_of_set_subclass(py::handle object) {
  if (!PyAnySet_Check(object.ptr())) return {};
  const py::handle base =
      reinterpret_cast<PyObject*>(PySet_Check(object.ptr()) ? &PySet_Type : &PyFrozenSet_Type);
  const auto inherits = [&](const char* name) {
    return py::type::handle_of(object).attr(name).is(base.attr(name));
  };
  const py::object maker = from_support("LaidOutSet");
  if (!maker || !inherits("__reduce__") || !inherits("__reduce_ex__") || !inherits("__iter__"))
    return {};
  const py::object made = laid_out(maker, object, hashes_texts_alike());
  if (!made) return {};
  return made.attr("__reduce__")() + py::make_tuple(object.attr("__getstate__")());
}

struct PersistentIds::State {
  py::object id_of(py::handle object) {
    // The name may come with a copy, for which pickle asks again.
    if (!std::exchange(unnamed, {}).is(object)) {
      if (py::object id = ask(parts, object)) {
        if (py::len(id) > 1) unnamed = object;
        return id;
      }
    }
    const bool is_nan = names_nan(object.ptr());
    if (!is_nan && !PyAnySet_CheckExact(object.ptr())) return py::none();
    // One id for each set or NaN, so that it stays one object.
    const py::object address = checked(PyLong_FromVoidPtr(object.ptr()));
    if (sets.contains(address)) return sets[address][py::int_(0)];
    const py::object made = is_nan ? nan_recipe(object) : laid_out(maker, object, texts_alike);
    py::object id = made ? made : py::none();
    sets[address] = py::make_tuple(id, object);
    return id;
  }

  bool names_nan(PyObject* object) const {
    return nan_recipe && PyFloat_CheckExact(object) && std::isnan(PyFloat_AS_DOUBLE(object));
  }

  // The first is for a job with packages.
  py::object nan_recipe = from_support("recipe_of_nan") ?: from_support("id_of_nan");
  py::object parts = from_support("parts");
  py::object maker = from_support("LaidOutSet");
  bool texts_alike = hashes_texts_alike();
  py::handle unnamed;
  py::dict sets;
};

PersistentIds::PersistentIds() : state_(std::make_shared<State>()) {}

py::object PersistentIds::hook() const {
  if (!state_->maker) return {};
  using Held = std::shared_ptr<State>;
  // It is called for every object, so it does without pybind11's dispatch.
  const PyCFunction call = [](PyObject* self, PyObject* object) {
    if (PyUnicode_CheckExact(object) || PyLong_CheckExact(object)) Py_RETURN_NONE;
    State& state = **static_cast<Held*>(PyCapsule_GetPointer(self, nullptr));
    if (PyFloat_CheckExact(object) && !state.names_nan(object)) Py_RETURN_NONE;
    return for_python([&] { return state.id_of(object); });
  };
  static PyMethodDef definition{"persistent_id", call, METH_O};
  const py::capsule self(new Held(state_), [](void* held) { delete static_cast<Held*>(held); });
  return checked(PyCFunction_New(&definition, self.ptr()));
}

void PersistentIds::leave_unnamed(py::handle next) {
  state_->unnamed = next;
}

void PersistentIds::forget() {
  state_->sets.clear();
}

}  // namespace chunkwise
