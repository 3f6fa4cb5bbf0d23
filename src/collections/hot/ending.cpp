#include "collections/hot/ending.h"

#include <algorithm>
#include <numeric>

#include "analysis/edit.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "cpython/interpreter.h"
#include "frontend/demands/algebra.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/interrupt.h"
#include "frontend/remote/stand_in.h"
#include "frontend/scoped.h"
#include "pass/entry_reader.h"
#include "program/operations.h"
#include "program/sort_key.h"

namespace chunkwise {
namespace {

// Past this, native code in one piece is quicker.
constexpr int64_t kMostSteps = 200'000;
constexpr int kMostStopsInLoop = 3;

bool is_plain_option(const std::string& keyword) {
  return keyword == "reverse" || keyword == "default" || keyword == "n" || keyword == "method";
}

bool is_plain_step(const Instruction& step) {
  return step.blocks.empty() && step.op != Op::kMove &&
         (step.op == Op::kConstant || (step.op >= Op::kUnary && step.op <= Op::kCall));
}

// The same program, with a function of its own for each plain step of `function`.
Program with_steps(Program program, const Function& function,
                   std::map<const Instruction*, FunctionIndex>& indexes) {
  for_each_instruction(function.body, [&](const Instruction& step) {
    if (!is_plain_step(step)) return;
    const auto count = static_cast<uint32_t>(step.arguments.size());
    Instruction own = step;
    std::iota(own.arguments.begin(), own.arguments.end(), 0);
    own.result = count;
    const bool yields = step.result != kNoRegister;
    if (!yields) own.result = kNoRegister;
    indexes[&step] = program.functions.size();
    Function& added = program.functions.emplace_back(Function{
        .name = function.name, .parameters = count, .registers = count + 1, .body = {own}});
    if (yields) added.body.push_back({.op = Op::kReturn, .arguments = {count}});
  });
  return program;
}

bool selects(const Instruction& step) {
  return step.op == Op::kCallLibrary &&
         among(step.name, {Operation::kHeapqNlargest, Operation::kHeapqNsmallest});
}

// Returns [(key(item), item) for item in items]. It has the registers of `around`, and some more.
Function pairing(const Function& around, Register items, const Instruction& make_key) {
  Function function{.name = around.name, .registers = around.registers};
  analysis::Builder out(function, function.body, make_key.line);
  const Register pairs = out.value({.op = Op::kMakeList});
  const Register item = out.new_register();
  const auto turn = [&] {
    const Register key = out.value({.op = Op::kCall, .arguments = {out.value(make_key), item}});
    out.call_method("append", {pairs, out.value({.op = Op::kMakeTuple, .arguments = {key, item}})});
  };
  out.nest({.op = Op::kForEach, .result = item, .arguments = {items}}, {turn});
  out.effect({.op = Op::kReturn, .arguments = {pairs}});
  return function;
}

class Ending {
 public:
  Ending(Workspace& space, const Function& function)
      : space_(space),
        function_(function),
        program_(with_steps(space.program(), function, functions_)),
        interpreter_(program_, space.definitions(), space.variables),
        registers_(function.registers) {}

  // The jump that has left the block, if any.
  const Instruction* run(const Block& block) {
    for (const Instruction& step : block) {
      if (++steps_ > kMostSteps) throw CannotSplit();
      if (const Instruction* const jump = run(step)) return jump;
    }
    return nullptr;
  }

 private:
  py::object read(Register source) const {
    if (!registers_[source]) throw CannotSplit();
    return py::reinterpret_borrow<py::object>(unless_filled(registers_[source]));
  }

  void assign(const Instruction& step, py::object value) {
    if (step.result != kNoRegister) registers_[step.result] = std::move(value);
  }

  static bool aims_at(const Instruction* jump, Op op, const Instruction& construct) {
    return jump != nullptr && jump->op == op && jump->index == construct.index;
  }

  const Instruction* run(const Instruction& step) {
    std::vector<py::object> arguments;
    for (const Register source : step.op == Op::kTry ? std::vector<Register>() : step.arguments) {
      arguments.push_back(read(source));
    }
    const Instruction* jump = nullptr;
    switch (step.op) {
      case Op::kMove:
        return assign(step, arguments[0]), nullptr;
      case Op::kLoad:
        if (!space_.variables[step.index]) throw CannotSplit();
        return assign(step, space_.variables[step.index]), nullptr;
      case Op::kStore:
        if (!arguments.empty() && !program_.variables[step.index].is_of_group) spend(arguments[0]);
        space_.variables[step.index] = arguments.empty() ? py::object() : arguments[0];
        return nullptr;
      case Op::kIsBound:
        return assign(step, py::bool_(bool(space_.variables[step.index]))), nullptr;
      case Op::kEmit:
        std::ranges::for_each(arguments, [&](const py::object& each) { spend(each); });
        return space_.emit(step.index, arguments), nullptr;
      case Op::kIf:
        return run(step.blocks[py::bool_(arguments[0]) ? 0 : 1]);
      case Op::kTry:
        return run(step.blocks[0]);
      case Op::kBlock:
        jump = run(step.blocks[0]);
        break;
      case Op::kLoop:
        while (++steps_ <= kMostSteps && take_turn(step, jump)) {
        }
        break;
      case Op::kForEach:
        jump = stand_in_behind(arguments[0]) != nullptr ? run_passes(step, arguments[0])
                                                        : run_turns(step, arguments[0]);
        break;
      case Op::kLeave:
      case Op::kContinue:
      case Op::kReturn:
        return &step;
      default:
        if (!is_plain_step(step)) throw CannotSplit();
        return assign(step, evaluate(step, arguments)), nullptr;
    }
    if (steps_ > kMostSteps) throw CannotSplit();
    return aims_at(jump, Op::kLeave, step) ? nullptr : jump;
  }

  // False if the loop is left, by `jump`.
  bool take_turn(const Instruction& loop, const Instruction*& jump) {
    jump = run(loop.blocks[0]);
    if (aims_at(jump, Op::kContinue, loop)) jump = nullptr;
    return jump == nullptr;
  }

  const Instruction* run_turns(const Instruction& loop, const py::object& items) {
    if (py::len_hint(items) > kMostSteps) throw CannotSplit();
    const Instruction* jump = nullptr;
    for (const py::handle item : real_object(items, "the end of its group")) {
      assign(loop, py::reinterpret_borrow<py::object>(item));
      if (!take_turn(loop, jump)) break;
    }
    return jump;
  }

  const Instruction* run_passes(const Instruction& loop, const py::object& items) {
    const HeldRemote::Ptr remote = HeldRemote::of(items);
    if (!remote) throw CannotSplit();
    spend(items);
    const EntryPart part = StandIn::of(items) != nullptr
                               ? EntryPart::kKeys
                               : NativeType<StandInView>::of(items.ptr()).part;
    CW_PROBE("a hot group's loop was a pass");
    HeldRows rows = remote->in_order();
    const Instruction* jump = nullptr;
    for (int stops = 0; stops <= kMostStopsInLoop; ++stops) {
      const std::optional<Key> stop = space_.run_loop(function_, loop, rows, part, registers_);
      const StandIn* const owner = stand_in_behind(items);
      if (owner == nullptr || owner->remote() != remote || owner->is_written()) break;
      if (!stop) return nullptr;
      EntryReader reader(rows.held, KeySet({*stop, stop->successor()}), 1);
      CW_CHECK(reader.advance());
      const auto [key, value] = reader.entry();
      assign(loop, key && part == EntryPart::kKeys ? key
                   : part == EntryPart::kItems     ? py::make_tuple(key, value)
                                                   : value);
      if (!take_turn(loop, jump)) return jump;
      rows.keys = rows.keys.intersect(KeyInterval{stop->successor()});
    }
    throw CannotSplit();
  }

  static bool has_mutable_values(py::handle object) {
    const HeldRemote::Ptr remote = HeldRemote::of(object);
    return !remote || holds_mutables(remote->value_type());
  }

  // Each reading of a collection makes new copies of its values, so those that can change are
  // read only once.
  void spend(const py::object& object) {
    const StandIn* const owner = stand_in_behind(object);
    if (owner == nullptr || !has_mutable_values(object)) return;
    if (!spent_.insert(owner->remote()).second) throw CannotSplit();
  }

  py::object evaluate(const Instruction& step, std::vector<py::object>& arguments) {
    const auto held = std::ranges::find_if(arguments, is_stand_in);
    if (held != arguments.end() && std::ranges::count_if(arguments, is_stand_in) == 1 &&
        stand_in_behind(*held) != nullptr) {
      const auto position = static_cast<size_t>(held - arguments.begin());
      if (is_only_gone_through(step) && is_held_list(*held)) return *held;
      if (py::object result = sort_by_key(step, arguments, position)) return result;
      // The stand-in itself would bring a slice to the driver, where it may not fit.
      if (step.op == Op::kGetItem && PySlice_Check(arguments[1].ptr()) &&
          is_served(step, position, *held)) {
        if (py::object part = item_in_cluster(*held, arguments[1])) return part;
      }
      if (is_served(step, position, *held)) return interpreter_.call(functions_[&step], arguments);
      if (step.op == Op::kCallLibrary && position == 0 && !has_mutable_values(*held)) {
        if (py::object result = call_on_held(step, arguments)) return result;
      }
    }
    for (py::object& argument : arguments) {
      if (!is_stand_in(argument)) continue;
      if (py::len(argument) > Holding::threshold) throw CannotSplit();
      spend(argument);
      argument = real_object(argument, "the end of its group");
    }
    return interpreter_.call(functions_[&step], arguments);
  }

  // Whether it makes an iterator that is unused, or is used up at once, so that the list will do.
  bool is_only_gone_through(const Instruction& step) const {
    if (step.op != Op::kCallLibrary || step.name != Operation::kIter ||
        step.arguments.size() != 1) {
      return false;
    }
    std::vector<const Instruction*> users;
    for_each_instruction(function_.body, [&](const Instruction& user) {
      if (std::ranges::count(user.arguments, step.result) != 0) users.push_back(&user);
    });
    if (users.size() != 1) return users.empty();
    bool is_next = false;
    bool is_after = false;
    for_each_instruction(function_.body, [&](const Instruction& each) {
      is_next |= is_after && &each == users[0];
      is_after = &each == &step ||
                 (is_after && (each.op == Op::kConstant || each.op == Op::kMakeFunction));
    });
    return is_next &&
           (users[0]->op == Op::kForEach || selects(*users[0]) ||
            (users[0]->op == Op::kCallLibrary &&
             among(users[0]->name, {Operation::kList, Operation::kSorted, Operation::kSet})));
  }

  // For sorted, sort, nlargest and nsmallest of a long list, with a key that the code makes itself.
  // A pass takes the keys, and the cluster sorts. Null for any other step.
  py::object sort_by_key(const Instruction& step, std::span<const py::object> arguments,
                         size_t position) {
    const bool in_place = step.op == Op::kCallMethod && step.name == Operation::kSort;
    const bool sorts = in_place || (step.op == Op::kCallLibrary && step.name == Operation::kSorted);
    const py::object& list = arguments[position];
    if (!(sorts || selects(step)) || position != (sorts ? 0 : 1) ||
        arguments.size() != position + 1 + step.keywords.size() || !is_held_list(list) ||
        has_mutable_values(list) || py::len(list) <= Holding::threshold ||
        !(sorts || (PyLong_CheckExact(arguments[0].ptr()) && arguments[0] > py::int_(0)))) {
      return {};
    }
    const Instruction* make_key = nullptr;
    bool reverse = step.name == Operation::kHeapqNlargest;
    for (size_t at = position + 1; const std::string& keyword : step.keywords) {
      if (keyword == "key") {
        make_key = analysis::sole_definitions(function_)[step.arguments[at++]];
      } else if (sorts && keyword == "reverse" && PyBool_Check(arguments[at].ptr())) {
        reverse = arguments[at++].ptr() == Py_True;
      } else {
        return {};
      }
    }
    // So it can see or change neither the list nor anything else of the group's.
    const auto is_scalar = [&](Register captured) { return is_plain_key(read(captured)); };
    if (make_key == nullptr ||
        (make_key->op != Op::kMakeFunction && make_key->op != Op::kConstant) ||
        !std::ranges::all_of(make_key->arguments, is_scalar) || !CW_OPTIMISE("hot_sorts_by_key")) {
      return {};
    }
    const Function code = pairing(function_, step.arguments[position], *make_key);
    Ending inner(space_, code);
    inner.registers_[step.arguments[position]] = list;
    for (const Register captured : make_key->arguments) {
      inner.registers_[captured] = read(captured);
    }
    const HeldEntries::Ptr pairs = HeldEntries::of(inner.read(inner.run(code.body)->arguments[0]));
    const HeldEntries::Ptr sorted = pairs ? pairs->sorted(true, reverse) : nullptr;
    if (!sorted) throw CannotSplit();
    if (in_place) return StandIn::of(list)->replace(sorted), py::none();
    const py::object all = StandIn::make(py::list(), sorted, StandIn::of(list)->name());
    return sorts ? all : py::object(all[py::slice(py::none(), arguments[0], py::none())]);
  }

  // By the stand-in itself.
  static bool is_served(const Instruction& step, size_t position, py::handle held) {
    using enum Operation;
    if (step.op == Op::kCompare) {
      const bool is_keyed = StandIn::of(held) != nullptr && !is_held_list(held);
      return position == 1 && among(step.name, {kIn, kNotIn}) && is_keyed &&
             !has_mutable_values(held);
    }
    if (position != 0) return false;
    if (step.op == Op::kUnary) return among(step.name, {kNot, kTruth});
    if (step.op == Op::kCallLibrary) return among(step.name, {kLen, kBool});
    if (StandIn::of(held) == nullptr) return false;
    if (step.op == Op::kCallMethod && among(step.name, {kKeys, kValues, kItems})) return true;
    const bool is_plain_method = step.op == Op::kCallMethod &&
                                 among(step.name, {kGet, kSort, kTotal, kMostCommon}) &&
                                 std::ranges::all_of(step.keywords, is_plain_option);
    return (step.op == Op::kGetItem || is_plain_method) && !has_mutable_values(held);
  }

  // Null if the cluster cannot do it.
  static py::object call_on_held(const Instruction& step, std::span<const py::object> arguments) {
    const std::string& name = step.name.text();
    const size_t positional = arguments.size() - step.keywords.size();
    if (positional != 1 || !std::ranges::all_of(step.keywords, is_plain_option)) return {};
    py::list given;
    given.append(arguments[0]);
    py::dict keywords;
    for (size_t i = 0; i < step.keywords.size(); ++i) {
      keywords[py::str(step.keywords[i])] = arguments[positional + i];
    }
    const py::object function = library_object(name);
    const std::string result = "a value of one group";
    if (step.name != Operation::kSet) {
      if (py::object made = call_in_cluster(name, function, given, keywords, result)) return made;
    }
    // A dict or a set is copied in ways of its own.
    const bool copies = among(step.name, {Operation::kSet, Operation::kCounter, Operation::kDict});
    const bool is_whole = StandIn::of(arguments[0]) != nullptr && !is_held_list(arguments[0]);
    const bool reduces = among(step.name, {Operation::kSum, Operation::kMin, Operation::kMax});
    const Model* const model = Models::get().find(name, 1, step.keywords, Where::kDriver);
    if (model == nullptr || model->lazy || (is_whole && !reduces)) return {};
    if (model->takes_function) given.insert(0, function);
    const Scoped holding(
        current_run().holding,
        HoldingCall::of(model->function, copies ? py::object(py::str(result)) : py::none()));
    return model->function(*given, **keywords);
  }

  Workspace& space_;
  const Function& function_;
  std::map<const Instruction*, FunctionIndex> functions_;
  const Program program_;
  Interpreter interpreter_;
  std::vector<py::object> registers_;
  std::set<std::shared_ptr<Remote>> spent_;
  int64_t steps_ = 0;
};

}  // namespace

void run_ending(Workspace& space, FunctionIndex function) {
  try {
    const Function& code = space.program().functions[function];
    Ending(space, code).run(code.body);
  } catch (const py::error_already_set& error) {
    if (job_interrupted() || error.matches(PyExc_MemoryError)) throw;
    throw CannotSplit();
  } catch (const StopRequested&) {
    throw CannotSplit();
  } catch (const NotPlainData&) {
    throw CannotSplit();
  }
}

}  // namespace chunkwise
