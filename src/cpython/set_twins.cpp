#include "cpython/set_twins.h"

#include <algorithm>
#include <bit>
#include <optional>
#include <ranges>
#include <span>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/error.h"
#include "cpython/guarded.h"
#include "cpython/internals.h"
#include "cpython/objects.h"
#include "cpython/set_clone.h"

namespace chunkwise {
namespace {

// Checking a twin takes a look at each slot. Operations that need no such look afford it up to
// here.
constexpr Py_ssize_t kAlwaysChecked = 1024;
// An operand without a twin gets one if it is at most this many times as large as one that has.
constexpr Py_ssize_t kLargerOperand = 8;

PySetObject& raw(py::handle set) {
  return *reinterpret_cast<PySetObject*>(set.ptr());
}

auto entries_of(py::handle set) {
  return std::span(raw(set).table, raw(set).mask + 1) |
         std::views::filter([](const setentry& e) { return e.key != nullptr && e.hash != -1; });
}

// The very same objects, as far as a 64-bit digest of their addresses tells.
bool have_same_members(py::handle set, py::handle twin) {
  const auto digest = [](py::handle members) {
    uint64_t sum = 0;
    for (const setentry& entry : entries_of(members)) {
      const uint64_t mixed = reinterpret_cast<uint64_t>(entry.key) * 0x9e3779b97f4a7c15;
      sum += (mixed ^ (mixed >> 32)) * 0xd6e8feb86659fd93;
    }
    return sum;
  };
  return raw(set).used == raw(twin).used && digest(set) == digest(twin);
}

struct Member {
  py::object key;
  Py_hash_t hash;
};

// A list that stays valid while the job's __eq__ runs.
std::vector<Member> members_of(py::handle set) {
  std::vector<Member> members;
  for (const setentry& entry : entries_of(set)) {
    members.push_back({py::reinterpret_borrow<py::object>(entry.key), entry.hash});
  }
  return members;
}

std::vector<Member> members_only_in(py::handle set, py::handle other) {
  std::vector<PyObject*> others;
  std::ranges::transform(entries_of(other), std::back_inserter(others), &setentry::key);
  std::ranges::sort(others);
  std::vector<Member> members = members_of(set);
  std::erase_if(members, [&](auto& m) { return std::ranges::binary_search(others, m.key.ptr()); });
  return members;
}

binaryfunc plain_toggle = nullptr;  // CPython's own ^=,
binaryfunc plain_remove = nullptr;  // and -=.
getiterfunc plain_iter = nullptr;

// Adds or removes a member under a hash that is not its own.
void toggle(py::handle twin, const Member& member) {
  const py::set one;
  raw(one).table[member.hash & raw(one).mask] = {member.key.inc_ref().ptr(), member.hash};
  raw(one).fill = raw(one).used = 1;
  checked(plain_toggle(twin.ptr(), one.ptr()));
}

class Twins {
 public:
  void note_hashes(py::handle twin) {
    if (!hashes_) hashes_ = py::dict();
    for (const Member& member : members_of(twin)) {
      hashes_[member.key] = member.hash;
    }
  }

  void put(py::handle set, py::object twin) {
    if (pairs_.size() >= sweep_at_) {
      std::vector<Pair> gone;  // Freeing a member may run the job's code.
      for (auto pair = pairs_.begin(); pair != pairs_.end();) {
        const bool is_gone = PyWeakref_GET_OBJECT(pair->second.set.ptr()) != pair->first;
        if (is_gone) gone.push_back(std::move(pair->second));
        pair = is_gone ? pairs_.erase(pair) : std::next(pair);
      }
      sweep_at_ = 2 * pairs_.size() + 2;
    }
    Pair pair{py::weakref(set), std::move(twin)};
    std::swap(pairs_[set.ptr()], pair);
  }

  // Null if it has none. It may be behind the set.
  py::object find(py::handle set) const {
    if (pairs_.empty()) return {};
    const auto pair = pairs_.find(set.ptr());
    if (pair == pairs_.end() || PyWeakref_GET_OBJECT(pair->second.set.ptr()) != set.ptr())
      return {};
    return pair->second.twin;
  }

  // With the members that the set has now. A set that has gained a member whose hash in the client
  // is unknown loses its twin.
  py::object current(py::handle set) {
    py::object twin = find(set);
    if (!twin || pairs_.at(set.ptr()).is_final) return twin;
    if (have_same_members(set, twin)) {
      pairs_.at(set.ptr()).is_final = PyFrozenSet_Check(set.ptr());
      return twin;
    }
    for (const Member& lost : members_only_in(twin, set)) {
      toggle(twin, lost);
    }
    for (const Member& gained : members_only_in(set, twin)) {
      const std::optional<Py_hash_t> hash = client_hash(gained);
      if (!hash) break;
      toggle(twin, {gained.key, *hash});
    }
    if (have_same_members(set, twin)) return twin;
    pairs_.extract(set.ptr());
    return {};
  }

  py::object current_if_small(py::handle set) {
    return raw(set).used <= kAlwaysChecked ? current(set) : find(set);
  }

  // For an operand that has no twin. It is the set itself if no member hashes otherwise.
  py::object make_for(py::handle set) const {
    std::vector<Member> members = members_of(set);
    bool differs = false;
    for (Member& member : members) {
      const Py_hash_t hash = client_hash(member).value_or(member.hash);
      differs |= std::exchange(member.hash, hash) != hash;
    }
    if (!differs) return py::reinterpret_borrow<py::object>(set);
    py::set twin;
    for (const Member& member : members) {
      toggle(twin, member);
    }
    return std::move(twin);
  }

  // The twin of a new set that has been given these in turn. Null unless the client has them all,
  // and hashes one otherwise.
  py::object make_by_adding(py::handle members) const {
    std::vector<Member> known;
    bool differs = false;
    for (const py::handle key : members) {
      Member member{py::reinterpret_borrow<py::object>(key), py::hash(key)};
      const std::optional<Py_hash_t> hash = client_hash(member);
      if (!hash) return {};
      differs |= *hash != member.hash;
      known.push_back({std::move(member.key), *hash});
    }
    if (!differs) return {};
    const py::set twin;
    const py::set added;
    for (const Member& member : known) {
      if (added.contains(member.key)) continue;
      checked(PySet_Add(added.ptr(), member.key.ptr()));
      toggle(twin, member);
    }
    return twin;
  }

  bool empty() const { return pairs_.empty(); }

 private:
  struct Pair {
    py::object set;  // A weak reference.
    py::object twin;
    bool is_final = false;  // Checked, and the set cannot change.
  };

  std::optional<Py_hash_t> client_hash(const Member& member) const {
    PyObject* hash = _PyDict_GetItem_KnownHash(hashes_.ptr(), member.key.ptr(), member.hash);
    if (hash != nullptr) return PyLong_AsSsize_t(hash);
    if (PyErr_Occurred() != nullptr) throw py::error_already_set();
    return std::nullopt;
  }

  std::unordered_map<PyObject*, Pair> pairs_;
  size_t sweep_at_ = 0;
  py::object hashes_;  // The client's hash of each member that it sent.
};

Twins& twins() {
  static auto& all = *new Twins;
  return all;
}

// The set's own iterator keeps step, to count and to raise if the set changes size.
struct TwinIterator {
  PyObject head;
  PyObject* of_set;
  PyObject* of_twin;

  static TwinIterator& of(PyObject* self) { return *reinterpret_cast<TwinIterator*>(self); }

  static PyObject* next(PyObject* self) {
    PyObject* const member = PyIter_Next(of(self).of_set);
    if (member == nullptr) return nullptr;
    Py_DECREF(member);
    return PyIter_Next(of(self).of_twin);
  }

  static PyObject* length_hint(PyObject* self, PyObject* /*unused*/) {
    return PyObject_CallMethod(of(self).of_set, "__length_hint__", nullptr);
  }

  static PyObject* reduce(PyObject* self, PyObject* /*unused*/) {
    return PyObject_CallMethod(of(self).of_twin, "__reduce__", nullptr);
  }

  static void destroy(PyObject* self) {
    Py_DECREF(of(self).of_set);
    Py_DECREF(of(self).of_twin);
    PyObject_Free(self);
  }
};

PyMethodDef iterator_methods[] = {{"__length_hint__", TwinIterator::length_hint, METH_NOARGS},
                                  {"__reduce__", TwinIterator::reduce, METH_NOARGS},
                                  {}};

PyTypeObject iterator_type = {.ob_base = {PyObject_HEAD_INIT(nullptr) 0},
                              .tp_name = "set_iterator",
                              .tp_basicsize = sizeof(TwinIterator),
                              .tp_dealloc = TwinIterator::destroy,
                              .tp_iter = PyObject_SelfIter,
                              .tp_iternext = TwinIterator::next,
                              .tp_methods = iterator_methods};

PyObject* iterate(PyObject* set) {
  if (twins().empty()) return plain_iter(set);
  return guarded([&] {
    const py::object twin = twins().current(set);
    py::object of_set = checked(plain_iter(set));
    if (!twin) return of_set;
    py::object of_twin = checked(plain_iter(twin.ptr()));
    py::object both = checked(PyObject_New(PyObject, &iterator_type));
    TwinIterator::of(both.ptr()).of_set = of_set.release().ptr();
    TwinIterator::of(both.ptr()).of_twin = of_twin.release().ptr();
    return both;
  });
}

PyCFunction plain_pop = nullptr;

PyObject* pop(PyObject* set, PyObject* unused) {
  if (twins().empty()) return plain_pop(set, unused);
  return guarded([&] {
    const py::object twin = twins().current_if_small(set);
    while (twin && raw(twin).used > 0) {
      py::object member = checked(plain_pop(twin.ptr(), unused));
      const int removed = PySet_Discard(set, member.ptr());
      if (removed < 0) throw py::error_already_set();
      if (removed > 0) return member;
    }
    return checked(plain_pop(set, unused));
  });
}

_PyCFunctionFast plain_fromkeys = nullptr;

// CPython's reads a set's table directly.
PyObject* fromkeys(PyObject* type, PyObject* const* arguments, Py_ssize_t count) {
  if (count == 0 || !twins().find(arguments[0])) return plain_fromkeys(type, arguments, count);
  return guarded([&] {
    const py::iterator keys = py::iter(arguments[0]);
    std::vector<PyObject*> given(arguments, arguments + count);
    given[0] = keys.ptr();
    return checked(plain_fromkeys(type, given.data(), count));
  });
}

using Operands = std::vector<py::object>;

bool is_worth_a_twin(py::handle operand, Py_ssize_t largest_with_one) {
  return raw(operand).used <= kLargerOperand * (largest_with_one + kLargerOperand);
}

// Empty if the operation is to go without twins.
Operands twins_of(const Operands& operands) {
  Operands found;
  Py_ssize_t largest = -1;
  for (const py::object& operand : operands) {
    if (!PyAnySet_Check(operand.ptr())) return {};
    found.push_back(twins().current_if_small(operand));
    if (found.back()) largest = std::max(largest, raw(operand).used);
  }
  for (size_t i = 0; i < operands.size(); ++i) {
    if (found[i]) continue;
    const bool is_cheap = is_worth_a_twin(operands[i], largest);
    if (largest < 0 || !is_cheap || !PyAnySet_CheckExact(operands[i].ptr())) return {};
    found[i] = twins().make_for(operands[i]);
  }
  return found;
}

// Does an operation on sets, and again on their twins.
template <class Operation>
py::object with_twins(const Operands& operands, bool in_place, Operation operation) {
  Operands doubles = twins_of(operands);
  if (doubles.empty()) return checked(operation(operands));
  if (in_place && doubles[0].is(operands[0])) doubles[0] = clone_set(operands[0]);
  // First, as an operand may be its own twin and the target too.
  py::object twin = checked(operation(doubles));
  py::object result = checked(operation(operands));
  if (in_place) {
    twins().put(operands[0], doubles[0]);
  } else if (!result.is(operands[0]) && raw(result).used > 1) {
    // Nothing else has it yet, and the two types differ only in what they allow.
    Py_SET_TYPE(twin.ptr(), &PySet_Type);
    twins().put(result, std::move(twin));
  }
  return result;
}

py::object held(PyObject* object) {
  return py::reinterpret_borrow<py::object>(object);
}

bool is_sequence(py::handle object) {
  return PyList_CheckExact(object.ptr()) || PyTuple_CheckExact(object.ptr());
}

// Whether taking `other` from `set` has to do without a twin for `other`.
bool lacks_twin(py::handle set, py::handle other) {
  if (!twins().find(set) || twins().find(other)) return false;
  return !PyAnySet_CheckExact(other.ptr()) || !is_worth_a_twin(other, raw(set).used);
}

py::object part_of(py::handle twin, py::handle set, bool is_in_set) {
  const py::set part;
  for (const Member& member : members_of(twin)) {
    if (set.contains(member.key) == is_in_set) toggle(part, member);
  }
  return part;
}

void follow_removals(py::handle twin, py::handle rest) {
  checked(plain_remove(twin.ptr(), part_of(twin, rest, false).ptr()));
}

// CPython adds the members that stay to a new set, or else removes the others from a copy.
py::object twin_of_difference(py::handle twin, py::handle other, py::handle rest) {
  const bool is_set = PyAnySet_Check(other.ptr());
  if ((is_set || PyDict_CheckExact(other.ptr())) &&
      raw(twin).used / 4 <= (is_set ? raw(other).used : PyDict_GET_SIZE(other.ptr()))) {
    return part_of(twin, rest, true);
  }
  py::object copy = checked(PySet_New(twin.ptr()));
  follow_removals(copy, rest);
  return copy;
}

// Each use has a lambda's type as its tag, and so its own place for the function that it replaces.
template <bool kInPlace>
void hook_operator(binaryfunc& slot, auto /*tag*/) {
  static const binaryfunc kPlain = slot;
  slot = [](PyObject* left, PyObject* right) {
    if (!twins().find(left) && !twins().find(right)) return kPlain(left, right);
    return guarded([&] {
      return with_twins({held(left), held(right)}, kInPlace,
                        [](const Operands& sets) { return kPlain(sets[0].ptr(), sets[1].ptr()); });
    });
  };
}

PyMethodDef& method_of(const PyTypeObject& type, std::string_view name) {
  PyMethodDef* method = type.tp_methods;
  while (method->ml_name != name) {
    ++method;
  }
  return *method;
}

template <bool kInPlace>
void hook_method(PyMethodDef& method, auto /*tag*/) {
  static const PyMethodDef kPlain = method;
  CW_CHECK(kPlain.ml_flags == METH_NOARGS || kPlain.ml_flags == METH_O ||
           kPlain.ml_flags == METH_VARARGS);
  method.ml_meth = [](PyObject* self, PyObject* given) {
    if (twins().empty()) return kPlain.ml_meth(self, given);
    return guarded([&] {
      Operands operands{held(self)};
      if (kPlain.ml_flags == METH_O) operands.push_back(held(given));
      for (Py_ssize_t i = 0; kPlain.ml_flags == METH_VARARGS && i < PyTuple_GET_SIZE(given); ++i) {
        operands.push_back(held(PyTuple_GET_ITEM(given, i)));
      }
      return with_twins(operands, kInPlace, [](const Operands& sets) {
        if (kPlain.ml_flags != METH_VARARGS) {
          return kPlain.ml_meth(sets[0].ptr(), sets.size() > 1 ? sets[1].ptr() : nullptr);
        }
        const py::tuple others(sets.size() - 1);
        for (size_t i = 1; i < sets.size(); ++i) {
          others[i - 1] = sets[i];
        }
        return kPlain.ml_meth(sets[0].ptr(), others.ptr());
      });
    });
  };
}

// What is left of a set tells which members its twin loses, whatever was taken from it.
template <bool kInPlace>
void hook_difference(binaryfunc& slot, PyMethodDef& method, auto /*tag*/) {
  static const PyCFunction kMethod = method.ml_meth;
  static constexpr auto kTake = [](py::handle set, const py::tuple& others) {
    py::object twin = kInPlace ? twins().current_if_small(set) : twins().current(set);
    py::object rest = held(set.ptr());
    for (const py::handle other : others) {
      const Py_ssize_t before = raw(rest).used;
      const bool is_first = rest.is(set);
      py::object made = checked(kMethod(rest.ptr(), py::make_tuple(other).ptr()));
      if (!kInPlace) rest = std::move(made);
      if (twin && !kInPlace && is_first) {
        twin = twin_of_difference(twin, other, rest);
      } else if (twin && (!kInPlace || before <= kAlwaysChecked ||
                          before - raw(rest).used > before / kLargerOperand)) {
        follow_removals(twin, rest);
      }
    }
    if (twin && !kInPlace) twins().put(rest, std::move(twin));
    return rest;
  };
  method.ml_meth = [](PyObject* self, PyObject* given) {
    const auto others = py::reinterpret_borrow<py::tuple>(given);
    const auto is_lacking = [&](py::handle other) { return lacks_twin(self, other); };
    if (std::none_of(others.begin(), others.end(), is_lacking)) return kMethod(self, given);
    return guarded([&] {
      const py::object rest = kTake(self, others);
      return kInPlace ? py::none() : rest;
    });
  };
  static const binaryfunc kOperator = slot;
  slot = [](PyObject* left, PyObject* right) {
    if (!PyAnySet_Check(right) || !lacks_twin(left, right)) return kOperator(left, right);
    return guarded([&] { return kTake(left, py::make_tuple(py::handle(right))); });
  };
}

// With a list, CPython adds the common members in the list's order.
void hook_intersection(PyMethodDef& method, auto /*tag*/) {
  static const PyCFunction kHooked = method.ml_meth;
  method.ml_meth = [](PyObject* self, PyObject* given) {
    PyObject* const other = PyTuple_GET_SIZE(given) == 1 ? PyTuple_GET_ITEM(given, 0) : nullptr;
    if (other == nullptr || !twins().find(self) || !is_sequence(other)) return kHooked(self, given);
    return guarded([&] {
      py::object common = checked(kHooked(self, given));
      const py::set waiting = checked(PySet_New(common.ptr()));
      py::list members;
      for (const py::handle item : py::handle(other)) {
        if (waiting.empty()) break;
        const int removed = PySet_Discard(waiting.ptr(), item.ptr());
        if (removed < 0) throw py::error_already_set();
        if (removed > 0) members.append(item);
      }
      if (py::object twin = twins().make_by_adding(members)) twins().put(common, std::move(twin));
      return common;
    });
  };
}

// From 3.13 on such a method takes an array. The hooks get a tuple in every version.
void take_a_tuple(PyTypeObject& type, const char* name, auto /*tag*/) {
  PyMethodDef& method = method_of(type, name);
  if (method.ml_flags != METH_FASTCALL) return;
  static const auto kPlain = std::bit_cast<_PyCFunctionFast>(method.ml_meth);
  method.ml_flags = METH_VARARGS;
  method.ml_meth = [](PyObject* self, PyObject* given) {
    return kPlain(self, PySequence_Fast_ITEMS(given), PyTuple_GET_SIZE(given));
  };
  const py::object remade = checked(PyDescr_NewMethod(&type, &method));
  PyObject* const own = PyDict_GetItemString(members_of_type(&type), name);
  reinterpret_cast<PyMethodDescrObject*>(own)->vectorcall = PyVectorcall_Function(remade.ptr());
}

template <class Tag>
void hook_type(PyTypeObject& type) {
  take_a_tuple(type, "union", [] {});
  take_a_tuple(type, "intersection", [] {});
  take_a_tuple(type, "difference", [] {});
  type.tp_iter = iterate;
  // Subclasses take theirs from here.
  PyObject* const iter = PyDict_GetItemString(members_of_type(&type), "__iter__");
  reinterpret_cast<PyWrapperDescrObject*>(iter)->d_wrapped = reinterpret_cast<void*>(iterate);

  static const vectorcallfunc kMake = type.tp_vectorcall;
  type.tp_vectorcall = [](PyObject* self, PyObject* const* given, size_t count, PyObject* names) {
    if (PyVectorcall_NARGS(count) != 1 || names != nullptr || twins().empty()) {
      return kMake(self, given, count, names);
    }
    if (is_sequence(given[0])) {  // As from copy and pickle.
      return guarded([&] {
        py::object made = checked(kMake(self, given, count, names));
        py::object twin = raw(made).used > 1 ? twins().make_by_adding(given[0]) : py::object();
        if (twin) twins().put(made, std::move(twin));
        return made;
      });
    }
    if (!twins().find(given[0])) return kMake(self, given, count, names);
    return guarded([&] {
      return with_twins({held(given[0])}, false, [&](const Operands& sets) {
        PyObject* const source = sets[0].ptr();
        return kMake(self, &source, 1, nullptr);
      });
    });
  };
  hook_operator<false>(type.tp_as_number->nb_or, [] {});
  hook_operator<false>(type.tp_as_number->nb_and, [] {});
  hook_operator<false>(type.tp_as_number->nb_subtract, [] {});
  hook_operator<false>(type.tp_as_number->nb_xor, [] {});
  hook_method<false>(method_of(type, "copy"), [] {});
  hook_method<false>(method_of(type, "union"), [] {});
  hook_method<false>(method_of(type, "intersection"), [] {});
  hook_method<false>(method_of(type, "difference"), [] {});
  hook_method<false>(method_of(type, "symmetric_difference"), [] {});
  hook_difference<false>(type.tp_as_number->nb_subtract, method_of(type, "difference"), [] {});
  hook_intersection(method_of(type, "intersection"), [] {});
}

}  // namespace

void install_set_twins() {
  CW_CHECK(PyType_Ready(&iterator_type) == 0);
  PyNumberMethods& operators = *PySet_Type.tp_as_number;
  plain_iter = PySet_Type.tp_iter;
  plain_toggle = operators.nb_inplace_xor;
  plain_remove = operators.nb_inplace_subtract;
  take_a_tuple(PySet_Type, "update", [] {});
  take_a_tuple(PySet_Type, "intersection_update", [] {});
  take_a_tuple(PySet_Type, "difference_update", [] {});
  hook_type<py::set>(PySet_Type);
  hook_type<py::frozenset>(PyFrozenSet_Type);
  hook_operator<true>(operators.nb_inplace_or, [] {});
  hook_operator<true>(operators.nb_inplace_and, [] {});
  hook_operator<true>(operators.nb_inplace_subtract, [] {});
  hook_operator<true>(operators.nb_inplace_xor, [] {});
  hook_method<true>(method_of(PySet_Type, "update"), [] {});
  hook_method<true>(method_of(PySet_Type, "intersection_update"), [] {});
  hook_method<true>(method_of(PySet_Type, "difference_update"), [] {});
  hook_method<true>(method_of(PySet_Type, "symmetric_difference_update"), [] {});
  hook_difference<true>(operators.nb_inplace_subtract, method_of(PySet_Type, "difference_update"),
                        [] {});
  plain_pop = std::exchange(method_of(PySet_Type, "pop").ml_meth, pop);
  plain_fromkeys = std::bit_cast<_PyCFunctionFast>(std::exchange(
      method_of(PyDict_Type, "fromkeys").ml_meth, std::bit_cast<PyCFunction>(&fromkeys)));
}

py::object in_own_order(py::handle set) {
  py::object twin = twins().current(set);
  return twin ? twin : held(set.ptr());
}

void give_twin(py::handle set, py::object twin) {
  twins().note_hashes(twin);
  twins().put(set, std::move(twin));
}

void forget_twins() {
  std::exchange(twins(), {});
}

}  // namespace chunkwise
