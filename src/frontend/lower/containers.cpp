#include "frontend/lower/containers.h"

#include <algorithm>

#include "analysis/edit.h"
#include "base/text.h"
#include "cpython/objects.h"
#include "frontend/classes.h"
#include "frontend/hooks/table_object.h"
#include "frontend/interrupt.h"
#include "frontend/lower/lowerer.h"
#include "frontend/lower/parts.h"
#include "frontend/source/rare_features.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

using namespace analysis;

// The name under which the copies are banned, like a model.
constexpr const char* kCopiedContainers = "<copied containers>";

// Its type code, with "B" for a bytearray. Empty for anything else, and where items are rounded.
std::string code_of_array(py::handle object) {
  if (PyByteArray_CheckExact(object.ptr())) return "B";
  if (std::string_view(Py_TYPE(object.ptr())->tp_name) != "array.array") return "";
  const auto code = object.attr("typecode").cast<std::string>();
  return std::string_view("bBhHiIlLqQd").find(code) != std::string_view::npos ? code : "";
}

bool is_sequence(py::handle object) {
  return PyList_CheckExact(object.ptr()) || PyTuple_CheckExact(object.ptr());
}

// Whether something, such as a NumPy array, shares an array's memory.
bool is_viewed(py::handle array) {
  if (is_sequence(array)) return std::any_of(array.begin(), array.end(), is_viewed);
  if (PyByteArray_CheckExact(array.ptr()))
    return reinterpret_cast<PyByteArrayObject*>(array.ptr())->ob_exports > 0;
  // Such an array refuses even to lose no items.
  const bool refuses = PySequence_DelSlice(array.ptr(), 0, 0) != 0;
  PyErr_Clear();
  return refuses;
}

// The first of its bases that is the library's.
py::object library_base(py::handle type) {
  for (const py::handle base : type.attr("__mro__")) {
    if (!is_job_class(base)) return py::reinterpret_borrow<py::object>(base);
  }
  return py::none();
}

bool has_own_lookup(py::handle type) {
  const auto missing = find_member(type, "__missing__");
  return missing && is_job_class(missing->owner);
}

// The uses of one copy, by the steps that may be given it or its rows.
class CopyUses {
 public:
  CopyUses(LoweredLoop& loop, VariableIndex variable, py::handle real)
      : survey_(loop),
        body_(loop.program.functions[loop.program.body]),
        definitions_(sole_definitions(body_)),
        real_(real),
        array_(is_sequence(real) ? real[py::int_(0)] : py::reinterpret_borrow<py::object>(real)),
        code_(code_of_array(array_)),
        top_(survey_.inference.variables[variable].objects),
        own_(is_sequence(real) ? survey_.inference.reach[variable] : top_) {}

  bool are_allowed() {
    std::vector<const Instruction*> steps;
    for_each_instruction(body_.body, [&](const Instruction& step) { steps.push_back(&step); });
    bool allowed = true;
    size_t next = 0;
    for (const Function& function : survey_.loop.program.functions) {
      const bool is_body = &function == &survey_.loop.body();
      for_each_instruction(function.body, [&](const Instruction& step) {
        // The survey has its own copy of the code, with other reads of a held source.
        const Instruction* const original =
            is_body && next < steps.size() ? steps[next++] : nullptr;
        const auto found = survey_.inference.behaviours.find(&step);
        if (found == survey_.inference.behaviours.end()) return;
        if (original != nullptr) behaviours_[original] = &found->second;
        const std::vector<Abstract>& operands = found->second.arguments;
        for (size_t i = 0; i < operands.size(); ++i) {
          const bool is_copy = operands[i].objects.intersects(own_);
          const bool holds_row = is_sequence(real_) && holds_copy(operands[i].objects - own_);
          if (!is_copy && !holds_row) continue;
          allowed = allowed && original != nullptr && same_operation(*original, step) &&
                    original->arguments == step.arguments && !found->second.is_unknown &&
                    (!is_copy || allows(*original, i, operands)) &&
                    (!holds_row || only_takes_apart(step, i, operands));
        }
      });
    }
    return allowed && std::ranges::none_of(survey_.inference.reach,
                                           [&](const IndexSet& kept) { return has_view_in(kept); });
  }

  bool is_changed() const { return survey_.inference.mutated.intersects(own_); }

  // An array takes only numbers of its own kind and range.
  void check_stores() {
    const bool only_grows = std::ranges::all_of(stores_, [&](const auto& store) {
      return among(how_of(*store.first).first, {"+", "max"});
    });
    std::map<const Instruction*, std::pair<Register, bool>>
        checked;  // And whether it is an addend.
    for (const auto& [store, kinds] : stores_) {
      const auto [how, operand] = how_of(*store);
      if (code_ == "d") continue;
      const bool by_operand = !how.empty() && (how != "+" || only_grows);
      checked[by_operand ? definitions_[store->arguments.back()] : store] = {
          by_operand ? operand : store->arguments.back(), by_operand && how == "+"};
    }
    rewrite(body_, body_.body, [&](Instruction& step, Builder& out) {
      if (const auto store = stores_.find(&step);
          store != stores_.end() && (store->second & ~(code_ == "d" ? kFloat : kInts)) != 0) {
        step.arguments.back() =
            out.call(code_ == "d" ? "builtins.float" : "builtins.int", {step.arguments.back()});
      }
      if (const auto check = checked.find(&step); check != checked.end())
        require_range(check->second.first, check->second.second, out);
      out.keep(std::move(step));
      return true;
    });
  }

 private:
  // One that outlived the pass would go on showing the copy.
  bool has_view_in(const IndexSet& objects) const {
    const Heap& heap = survey_.inference.heap;
    return std::ranges::any_of(objects, [&](uint32_t id) {
      return heap[id].kind == kIterator && heap.reach({0, {id}}).intersects(own_);
    });
  }

  // Whether a row may be got out of one of these, as out of a pair that zip gives.
  bool holds_copy(IndexSet holders) const {
    const Heap& heap = survey_.inference.heap;
    for (bool grew = true; std::exchange(grew, false);) {
      for (const uint32_t id : IndexSet(holders)) {
        grew |= holders.merge(heap.contents(heap[id]).objects);
      }
    }
    return holders.intersects(own_);
  }

  static bool only_takes_apart(const Instruction& step, size_t position,
                               const std::vector<Abstract>& operands) {
    return step.op == Op::kMove || step.op == Op::kForEach || step.op == Op::kUnpack ||
           (step.op == Op::kGetItem && position == 0 && operands[1].only(kWhole)) ||
           (step.op == Op::kCallLibrary &&
            among(step.name, {Operation::kEnumerate, Operation::kZip}));
  }

  bool allows(const Instruction& step, size_t position, const std::vector<Abstract>& operands) {
    const Name& name = step.name;
    const bool is_array = !code_.empty();
    const bool may_change =
        is_array ? !is_sequence(real_) || !operands[position].objects.intersects(top_)
                 : PyDict_Check(real_.ptr());
    const auto stores = [&] {
      const Abstract& value = operands.back();
      stores_[&step] = value.kinds;
      return (operands[0].objects - own_).empty() && value.only(code_ == "d" ? kNumbers : kWhole);
    };
    switch (step.op) {
      case Op::kMove:
        // It is inlined only where the subscript is of the instance itself.
        return !PyDict_Check(real_.ptr()) || !has_own_lookup(py::type::handle_of(real_));
      case Op::kIf:
      case Op::kForEach:
        return true;
      case Op::kUnary:
        return name.has(kTestsTruth);
      case Op::kCompare:
        return !is_array && position == 1 && name.has(kSearches);
      case Op::kGetItem:
        return position == 0 && (!is_array || operands[1].only(kWhole | kNone));
      case Op::kDeleteItem:
        return position == 0 && may_change && !is_array;
      case Op::kSetItem:
        return position == 0 && may_change &&
               (!is_array || (operands[1].only(kWhole | kNone) && stores()));
      case Op::kCallMethod:
        if (position != 0) return false;
        if (is_array)
          return may_change && name == Operation::kAppend && operands.size() == 2 && stores();
        // An error would name the copy's class.
        return py::hasattr(real_, std::string(name.text()).c_str()) &&
               (among(name,
                      {Operation::kGet, Operation::kItems, Operation::kKeys, Operation::kValues}) ||
                (may_change && name.has(kChanges)));
      case Op::kCallLibrary:
        return among(name, {Operation::kLen, Operation::kBool, Operation::kEnumerate,
                            Operation::kZip, Operation::kAll, Operation::kAny}) ||
               (position == 0 && operands.size() == 1 &&
                !operands[0].objects.intersects(is_sequence(real_) ? top_ : IndexSet()) &&
                among(name, {Operation::kSum, Operation::kMin, Operation::kMax}));
      default:
        return false;
    }
  }

  // For a store that combines an item of the array with an operand: how, and that operand.
  std::pair<std::string, Register> how_of(const Instruction& store) const {
    const Instruction* const value = definitions_[store.arguments.back()];
    if (value == nullptr || value->arguments.size() != 2 || !value->keywords.empty()) return {};
    const Instruction* const item = definitions_[value->arguments[0]];
    const Abstract operand = survey_.registers_of(survey_.loop.program.body)[value->arguments[1]];
    const auto is_row = [&](Register reg) {
      const Abstract row = survey_.registers_of(survey_.loop.program.body)[reg];
      return row.kinds == 0 && (row.objects - own_).empty();
    };
    if (item == nullptr || item->op != Op::kGetItem || !is_row(item->arguments[0]) ||
        !operand.only(kWhole)) {
      return {};
    }
    if (!value->name.has(kBitwise) && !replaces(store, *item)) return {};
    if (value->op == Op::kCallLibrary && value->name == Operation::kMax)
      return {"max", value->arguments[1]};
    const bool combines = (value->op == Op::kInPlace || value->op == Op::kBinary) &&
                          (value->name == Operation::kPlus || value->name.has(kBitwise));
    if (!combines) return {};
    return {value->name.text(), value->arguments[1]};
  }

  // Whether the store is to the item that `read` gave, which has not changed since.
  bool replaces(const Instruction& store, const Instruction& read) const {
    std::span<const Instruction> before;  // The store, in its block.
    const auto look_in = [&](const Block& block) {
      for (size_t i = 0; i < block.size(); ++i) {
        if (&block[i] == &store) before = std::span(block).first(i);
      }
    };
    look_in(body_.body);
    for_each_instruction(
        body_.body, [&](const Instruction& step) { std::ranges::for_each(step.blocks, look_in); });
    const auto place_of = [&](const Instruction* step) {
      return std::ranges::find(before, step, [](auto& each) { return &each; }) - before.begin();
    };
    // Whether nothing from that place to the store does this.
    const auto none_from = [&](ptrdiff_t place, const auto& does) {
      bool none = place < std::ssize(before);
      for (const Instruction& statement : before.subspan(place)) {
        for_each_within(statement, [&](const Instruction& step) {
          none &= !behaviours_.contains(&step) || !does(*behaviours_.at(&step));
        });
      }
      return none;
    };
    const auto acts = [](const Behaviour& step) { return step.has_effect() || step.is_unknown; };
    // Two registers, each as it is read at a place.
    const auto are_alike = [&](const auto& self, Register one, Register other, ptrdiff_t from,
                               ptrdiff_t to) -> bool {
      if (one == other) {
        return std::none_of(before.begin() + std::min(from, to),
                            before.begin() + std::max(from, to),
                            [&](auto& step) { return assigned_in(step).contains(one); });
      }
      const ptrdiff_t left = place_of(definitions_[one]);
      const ptrdiff_t right = place_of(definitions_[other]);
      return none_from(left, acts) && none_from(right, acts) &&
             same_operation(before[left], before[right]) &&
             std::ranges::equal(
                 before[left].arguments, before[right].arguments,
                 [&](Register a, Register b) { return self(self, a, b, left, right); });
    };
    const auto is_same = [&](size_t operand) {
      return are_alike(are_alike, read.arguments[operand], store.arguments[operand],
                       place_of(&read), std::ssize(before));
    };
    return store.op == Op::kSetItem &&
           none_from(place_of(&read), [&](auto& step) { return step.mutated.intersects(own_); }) &&
           is_same(0) && is_same(1);
  }

  // Items that only grow are at their greatest when they are copied back.
  void require_range(Register number, bool is_addend, Builder& out) const {
    const int bits =
        PyByteArray_CheckExact(array_.ptr()) ? 8 : 8 * array_.attr("itemsize").cast<int>();
    const bool is_signed = std::islower(code_[0]) != 0;
    const auto most = static_cast<int64_t>(UINT64_MAX >> std::max(1, 64 - bits + is_signed));
    const auto stop_if = [&](const char* relation, int64_t bound) {
      out.branch(out.compare(number, relation, out.constant(Value::integer(bound))),
                 [&] { out.stop(); });
    };
    stop_if("<", is_signed && !is_addend ? -most - 1 : 0);
    if (!is_addend) stop_if(">", most);
  }

  const Survey survey_;
  Function& body_;
  const std::vector<const Instruction*> definitions_;
  const py::handle real_;
  const py::object array_;  // Or the first of them.
  const std::string code_;
  const IndexSet top_;
  const IndexSet own_;
  std::map<const Instruction*, const Behaviour*> behaviours_;  // By the steps of `body_`.
  std::map<const Instruction*, Kinds> stores_;
};

}  // namespace

bool extends_dict_plainly(py::handle type) {
  // No step that a copy may take asks for these.
  static const Names harmless = {"__annotate_func__",
                                 "__annotations__",
                                 "__annotations_cache__",
                                 "__dict__",
                                 "__doc__",
                                 "__firstlineno__",
                                 "__init__",
                                 "__module__",
                                 "__orig_bases__",
                                 "__parameters__",
                                 "__repr__",
                                 "__slotnames__",
                                 "__slots__",
                                 "__static_attributes__",
                                 "__str__",
                                 "__weakref__"};
  if (!is_job_class(type) || is_job_class(py::type::handle_of(type)) ||
      PyType_FastSubclass(reinterpret_cast<PyTypeObject*>(type.ptr()), Py_TPFLAGS_DICT_SUBCLASS) ==
          0)
    return false;
  const py::object base = library_base(type);
  const std::string name = library_name(base).value_or("");
  if (!among(name, {"builtins.dict", "collections.Counter", "collections.OrderedDict",
                    "collections.defaultdict"}))
    return false;
  for (const py::handle each : type.attr("__mro__")) {
    if (each.is(base)) break;
    if (py::len(each.attr("__bases__")) != 1) return false;
    for (const auto [key, member] : py::dict(each.attr("__dict__"))) {
      const auto word = key.cast<std::string>();
      const bool is_inlined =
          word == "__missing__" && name == "builtins.dict" && PyFunction_Check(member.ptr()) &&
          current_run().source.definition_of(PyFunction_GET_CODE(member.ptr())) != nullptr;
      if (!is_inlined && !harmless.contains(word) && (is_special(word) || find_member(base, word)))
        return false;
    }
  }
  return true;
}

py::object plain_copy_of(py::handle object) {
  if (current_run().banned.contains(kCopiedContainers)) return {};
  if (is_generator_of_numbers(object)) return py::list(object.attr("getstate")()[py::int_(1)]);
  if (!code_of_array(object).empty()) return py::list(py::iter(object));
  if (is_sequence(object)) {
    py::list rows;
    std::string code;
    for (const py::handle row : object) {
      if (rows.empty()) code = code_of_array(row);
      // Its holders are the sequence and the iterator.
      if (code.empty() || code != code_of_array(row) || row.ref_count() > 2) return {};
      rows.append(py::list(py::iter(row)));
    }
    return rows.empty() ? py::object() : std::move(rows);
  }
  if (Py_IS_TYPE(object.ptr(), &PyDictProxy_Type)) {
    PyObject* const viewed = parts_of(object).at(0).ptr();
    return PyDict_CheckExact(viewed) ? py::reinterpret_borrow<py::object>(viewed) : py::object();
  }
  if (!extends_dict_plainly(py::type::handle_of(object))) return {};
  const py::object base = library_base(py::type::handle_of(object));
  for (const py::handle name : py::getattr(object, "__dict__", py::tuple())) {
    if (py::hasattr(base, name)) return {};
  }
  py::object copy =
      py::hasattr(base, "default_factory") ? base(object.attr("default_factory")) : base();
  for (const py::handle entry : object.attr("items")()) {
    copy[entry[py::int_(0)]] = entry[py::int_(1)];
  }
  return copy;
}

void CopiedContainer::copy_back() const {
  if (!is_changed) return;
  const auto refill = [](py::handle array, py::handle items) {
    const py::handle type = py::type::handle_of(array);
    const py::object same =
        PyByteArray_CheckExact(array.ptr()) ? type(items) : type(array.attr("typecode"), items);
    array[py::slice(std::nullopt, std::nullopt, std::nullopt)] = same;
  };
  try {
    if (is_generator_of_numbers(real)) {
      const py::tuple state = real.attr("getstate")();
      real.attr("setstate")(py::make_tuple(state[0], py::tuple(copy), state[2]));
    } else if (PyDict_Check(real.ptr())) {
      real.attr("clear")();
      for (const py::handle entry : copy.attr("items")()) {
        real[entry[py::int_(0)]] = entry[py::int_(1)];
      }
    } else if (is_sequence(real)) {
      for (size_t row = 0; row < py::len(real); ++row) {
        refill(real[py::int_(row)], copy[py::int_(row)]);
      }
    } else {
      refill(real, copy);
    }
  } catch (const py::error_already_set& error) {
    if (job_interrupted() || error.matches(PyExc_MemoryError)) throw;
    give_up_model(kCopiedContainers);
  }
}

// None if the loop must use the object itself.
std::optional<Operand> Lowerer::read_copy(const py::object& object, const std::string& name) {
  // A watch on the copy would miss what the driver does between picked records.
  if ((rest_ == nullptr && !assumptions_.keeps_lazy) ||
      assumptions_.uncopied.contains(object.ptr()))
    return std::nullopt;
  auto found =
      std::ranges::find_if(result_.copies, [&](auto& each) { return each.real.is(object); });
  if (found == result_.copies.end()) {
    py::object copy = plain_copy_of(object);
    if (!copy) return std::nullopt;
    found = result_.copies.insert(found, {object, std::move(copy)});
  }
  const VariableIndex index = variable(first_name_of(Place::fixed(found->copy)), name, nullptr);
  return Operand::in(out_->value({.op = Op::kLoad, .index = index}));
}

void Lowerer::check_copies() {
  for (CopiedContainer& container : result_.copies) {
    container.is_changed = is_generator_of_numbers(container.real);
    if (container.is_changed) continue;  // Only its models have the copy.
    const auto place = std::ranges::find_if(
        result_.places, [&](const Place& each) { return each.get().is(container.copy); });
    const auto index = static_cast<VariableIndex>(place - result_.places.begin());
    CopyUses uses(result_.lowered, index, container.real);
    // A handler could tell an array's errors from a list's.
    const bool is_dict = PyDict_Check(container.copy.ptr());
    // An outer loop's iterator would notice that the dict is filled again.
    const bool fits =
        is_dict ? !uses.is_changed() || !is_being_iterated(container.real)
                : !assumptions_.catches && !(uses.is_changed() && is_viewed(container.real));
    if (fits && uses.are_allowed()) {
      container.is_changed = uses.is_changed();
      uses.check_stores();
    } else {
      assumptions_.uncopied.insert(container.real.ptr());
      outdated_ = true;
    }
  }
}

}  // namespace chunkwise
