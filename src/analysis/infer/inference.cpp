#include "analysis/infer/inference.h"

#include <fmt/format.h>

#include "analysis/edit.h"
#include "analysis/infer/effort.h"
#include "analysis/infer/inferrer.h"
#include "analysis/liveness.h"
#include "program/compare.h"
#include "program/numbered.h"
#include "program/packages.h"
#include "program/verify.h"

namespace chunkwise::analysis {
namespace {

template <class State>
bool join(State& into, const State& other) {
  if (!other) return false;
  if (!into) return into = other, true;
  bool grew = false;
  for (size_t i = 0; i < other->size(); ++i) {
    grew |= (*into)[i].merge((*other)[i]);
  }
  return grew;
}

}  // namespace

Inference::Inference(const Loop& loop, AtRefusal at_refusal) : heap(loop.program) {
  if (verifies) verify_functions(loop.program);
  Inferrer(loop, *this, at_refusal).run();
}

const Behaviour& Inference::of(const Instruction& instruction) const {
  return behaviours.at(&instruction);
}

bool Inference::has_refusals() const {
  return std::ranges::any_of(behaviours,
                             [](const auto& entry) { return !entry.second.unsafe.empty(); });
}

bool Inference::has_unknown_steps() const {
  return std::ranges::any_of(behaviours, [](const auto& entry) { return entry.second.is_unknown; });
}

bool Inference::is_frozen(const Abstract& value) const {
  if (value.objects.empty()) return true;
  const IndexSet objects = heap.reach(value);
  return !objects.intersects(mutated) && (heap.object_kinds(objects) & kinds_of(kIterator)) == 0;
}

bool Inference::makes_telling_value(const Instruction& instruction) const {
  if (instruction.op == Op::kConstant) return nans_may_meet && holds_nan(instruction.constant);
  const bool computes = instruction.op == Op::kUnary || instruction.op == Op::kBinary ||
                        instruction.op == Op::kInPlace || instruction.op == Op::kMakeObject ||
                        (instruction.op >= Op::kCallLibrary && instruction.op <= Op::kCall);
  if (computes && (of(instruction).result.kinds & compared & kForeign) != 0) return true;
  if (has_arrays && (of(instruction).result.kinds & kBuilt) != 0 && instruction.op >= Op::kUnary &&
      (computes || instruction.op == Op::kCompare ||
       (!instruction.arguments.empty() && (of(instruction).arguments[0].kinds & kBuilt) != 0))) {
    return true;
  }
  return nans_may_meet && computes && heap.may_hold_nan(of(instruction).result);
}

IndexSet Inference::writes_of(const Instruction& instruction) const {
  const Behaviour& behaviour = of(instruction);
  IndexSet result = behaviour.stores;
  if (behaviour.mutated.empty() && behaviour.filled.empty()) return result;
  const IndexSet changed = behaviour.mutated | behaviour.filled;
  for (const VariableIndex variable : written) {
    if (reach[variable].intersects(changed)) result.insert(variable);
  }
  return result;
}

Inferrer::Inferrer(const Loop& loop, Inference& result, AtRefusal at_refusal)
    : loop_(loop),
      at_refusal_(at_refusal),
      result_(result),
      heap_(result.heap),
      frames_(loop.program.functions.size()) {}

void Inferrer::run() {
  for (const VariableFacts& facts : loop_.facts) {
    result_.variables.push_back(heap_.describe(facts.container()));
    result_.has_arrays |=
        packages_are_loaded && holds_package_value(facts.value, /*only_pickled=*/true);
    if (!facts.held && !facts.sent) continue;
    const HeldShape& shape = facts.held ? *facts.held : facts.sent->shape;
    const uint32_t id = *result_.variables.back().objects.begin();
    const Abstract keys = heap_.describe(shape.key, true);
    const Abstract values = heap_.describe(shape.value, true);
    for (const uint32_t part : heap_.reach(values)) {
      heap_[part].born_in_order = shape.format.orders_sets && heap_[part].kind == Kind::kSet;
      heap_[part].is_copy = true;
    }
    heap_[id].length = kAnyLength;
    heap_[id].rest = values;
    (heap_[id].is(kSets) ? heap_[id].rest : heap_[id].keys) = keys;
  }
  result_.registers.resize(loop_.body().registers);
  frames_[loop_.program.body].called = true;
  do {
    for (FunctionIndex index = 0; index < frames_.size(); ++index) {
      if (frames_[index].called) run_function(index);
    }
    if (result_.walks_sets) lose_layouts_of_kept_sets();
    if (combines_copies_) walk_sets_that_are_seen();
  } while (heap_.take_changed());
  summarise();
}

void Inferrer::run_function(FunctionIndex index) {
  const Function& function = loop_.program.functions[index];
  Frame& frame = frames_[function_ = index];
  if (frame.definitions.empty()) {
    frame.definitions = sole_definitions(function);
    for_each_instruction(function.body, [&](const Instruction& instruction) {
      result_.behaviours[&instruction].arguments.resize(instruction.arguments.size());
    });
  }
  State state = frame.parameters;
  state->resize(function.registers);
  run_block(function.body, state);
  if (state) heap_.grow(frame.result, {kNone});
  if (index == loop_.program.body) return;

  bool grew = false;
  for_each_instruction(function.body, [&](const Instruction& instruction) {
    const Behaviour& part = result_.of(instruction);
    Behaviour& whole = frame.summary;
    grew |= whole.mutated.merge(part.mutated);
    grew |= whole.mutated.merge(part.filled);
    grew |= whole.loads.merge(part.loads);
    grew |= whole.stores.merge(part.stores);
    if (whole.unsafe.empty() && !part.unsafe.empty()) {
      whole.unsafe = part.unsafe;
      grew = true;
    }
  });
  bool unset = false;
  if (grew) heap_.mark(unset);
}

void Inferrer::summarise() {
  result_.nans_may_meet = !meetings_.empty();
  for (const Frame& frame : frames_) {
    result_.parameters.push_back(frame.parameters);
  }
  IndexSet loaded;
  for_each_instruction(loop_.body().body, [&](const Instruction& instruction) {
    Behaviour& behaviour = result_.behaviours[&instruction];
    if (behaviour.runs_job_code) {
      // What a callee does to the objects that it makes is its own affair.
      Abstract visible;
      for (const Abstract& argument : behaviour.arguments) {
        visible.merge(argument);
      }
      if (instruction.op == Op::kGetItem && behaviour.filled == behaviour.arguments[0].objects) {
        visible = behaviour.arguments[1];
        for (const uint32_t dict : behaviour.filled) {
          visible.merge(heap_[dict].factory);
        }
      }
      for (const VariableIndex variable : behaviour.loads) {
        visible.merge(result_.variables[variable]);
      }
      behaviour.mutated = behaviour.mutated & heap_.reach(visible);
      result_.captured.merge(behaviour.loads | behaviour.stores);
    }
    result_.mutated.merge(behaviour.mutated | behaviour.filled);
    result_.rebound.merge(behaviour.stores);
    loaded.merge(behaviour.loads);
  });
  result_.written = result_.rebound;
  for (VariableIndex variable = 0; variable < result_.variables.size(); ++variable) {
    result_.reach.push_back(heap_.reach(result_.variables[variable]));
    if (result_.reach.back().intersects(result_.mutated) ||
        (loop_.facts[variable].held && loaded.contains(variable))) {
      result_.written.insert(variable);
    }
  }
}

void Inferrer::run_block(const Block& block, State& state) {
  const Instruction* previous = nullptr;
  for (const Instruction& instruction : block) {
    if (!state) return;
    run_instruction(instruction, previous, state);
    previous = &instruction;
  }
}

void Inferrer::run_instruction(const Instruction& instruction, const Instruction* previous,
                               State& state) {
  constexpr uint64_t kStepsOfInstruction = 20;
  Effort::spend(kStepsOfInstruction);
  instruction_ = &instruction;
  Behaviour& behaviour = *(now_ = &result_.behaviours[&instruction]);
  behaviour.reached = behaviour.may_raise = true;

  Call call;
  const size_t positional = instruction.arguments.size() - instruction.keywords.size();
  call.positional.reserve(positional);
  call.constants.reserve(positional);
  for (size_t i = 0; i < instruction.arguments.size(); ++i) {
    const Register argument = instruction.arguments[i];
    behaviour.arguments[i].merge((*state)[argument]);
    if (i >= positional) {
      call.keywords[instruction.keywords[i - positional]] = behaviour.arguments[i];
      continue;
    }
    const Instruction* definition = frames_[function_].definitions[argument];
    call.positional.push_back(behaviour.arguments[i]);
    call.constants.push_back(
        definition != nullptr && definition->op == Op::kConstant ? &definition->constant : nullptr);
  }
  behaviour.result.merge(packages_are_loaded ? evaluate_with_packages(instruction, call)
                                             : evaluate(instruction, call));
  if (!behaviour.unsafe.empty() && at_refusal_ == AtRefusal::kPathEnds) return state.reset();
  if (behaviour.is_unknown && at_refusal_ == AtRefusal::kPathGoesOn) {
    // A stop stands for the rest of its function.
    Frame& frame = frames_[function_];
    const bool stops = instruction.op == Op::kStop;
    behaviour.result.merge(do_anything(stops ? Call{frame.parameters}.all() : call.all()));
    if (stops) heap_.grow(frame.result, behaviour.result);
  }

  switch (instruction.op) {
    case Op::kIf:
      return run_if(instruction, previous, state);
    case Op::kBlock:
      targets_[instruction.index] = {};
      run_block(instruction.blocks[0], state);
      join(state, targets_[instruction.index].leave);
      return;
    case Op::kLoop:
    case Op::kForEach:
      return run_loop(instruction, behaviour.result, state);
    case Op::kTry:
      return run_try(instruction, state);
    case Op::kLeave:
      join(targets_[instruction.index].leave, state);
      return state.reset();
    case Op::kContinue:
      join(targets_[instruction.index].next_turn, state);
      return state.reset();
    case Op::kReturn:
    case Op::kRaise:
    case Op::kStop:
      return state.reset();
    default:
      assign(instruction.result, behaviour.result, state);
  }
}

void Inferrer::assign(Register result, const Abstract& value, State& state) {
  if (result == kNoRegister) return;
  (*state)[result] = value;
  if (on_exception_ != nullptr) (**on_exception_)[result].merge(value);
  if (function_ == loop_.program.body) result_.registers[result].merge(value);
}

void Inferrer::run_if(const Instruction& branch, const Instruction* previous, State& state) {
  State otherwise = state;
  (*state)[branch.arguments[0]].kinds &= ~kNone;
  if (previous != nullptr && previous->op == Op::kCompare &&
      previous->result == branch.arguments[0] && previous->result != previous->arguments[0] &&
      result_.of(*previous).arguments[1].only(kNone)) {
    const bool is_none = previous->name == Operation::kIs || previous->name == Operation::kEqual;
    if (is_none || previous->name == Operation::kIsNot || previous->name == Operation::kNotEqual) {
      const Register tested = previous->arguments[0];
      (*(is_none ? otherwise : state))[tested].kinds &= ~kNone;
      Abstract& none = (*(is_none ? state : otherwise))[tested];
      if (!result_.of(*previous).runs_job_code) none = {none.kinds & kNone};
    }
  }
  if (previous != nullptr && previous->op == Op::kCompare && previous->name == Operation::kIs &&
      previous->result == branch.arguments[0]) {
    narrow_by_class(*previous, state, otherwise);
  }
  run_block(branch.blocks[0], state);
  run_block(branch.blocks[1], otherwise);
  join(state, otherwise);
}

// After `type(x) is C` or `x is` a numbered object, by which the lowering picks a method.
void Inferrer::narrow_by_class(const Instruction& test, State& then, State& otherwise) const {
  const std::vector<const Instruction*>& definitions = frames_[function_].definitions;
  const Instruction* const asked = definitions[test.arguments[0]];
  const Instruction* const named = definitions[test.arguments[1]];
  const auto narrow = [&](Register tested, int64_t type) {
    IndexSet instances;
    for (const uint32_t id : (*then)[tested].objects) {
      if (heap_[id].kind == Kind::kObject && heap_[id].index == type) instances.insert(id);
    }
    (*otherwise)[tested].objects = (*otherwise)[tested].objects - instances;
    (*then)[tested] = {0, instances};
  };
  if (named != nullptr && is_numbered(named->constant, loop_.program) &&
      named->op == Op::kConstant && test.arguments[0] != test.result) {
    return narrow(test.arguments[0], named->constant.number());
  }
  if (asked == nullptr || asked->op != Op::kCallLibrary || asked->name != Operation::kType ||
      asked->arguments.size() != 1 || named == nullptr || named->op != Op::kConstant ||
      named->constant.kind() != Kind::kBuilt || named->constant.text() != "class") {
    return;
  }
  // Nothing has assigned `x` since, if the steps follow one another.
  const Register tested = asked->arguments[0];
  const bool is_next = asked == &test - 1 || (asked == &test - 2 && named == &test - 1);
  if (!is_next || tested == asked->result || tested == named->result || tested == test.result)
    return;
  narrow(tested, named->constant.items()[0].number());
}

void Inferrer::run_loop(const Instruction& loop, const Abstract& item, State& state) {
  targets_[loop.index] = {};
  State turn;
  do {
    turn = state;
    assign(loop.result, item, turn);
    run_block(loop.blocks[0], turn);
    join(turn, targets_[loop.index].next_turn);
  } while (join(state, turn));
  if (loop.op == Op::kLoop) state.reset();
  join(state, targets_[loop.index].leave);
}

void Inferrer::run_try(const Instruction& attempt, State& state) {
  State caught = state;
  State* const outer = std::exchange(on_exception_, &caught);
  run_block(attempt.blocks[0], state);
  on_exception_ = outer;
  if (outer != nullptr) join(*outer, caught);
  assign(attempt.result, {kForeign}, caught);
  run_block(attempt.blocks[1], caught);
  join(state, caught);
}

Abstract Inferrer::evaluate(const Instruction& instruction, const Call& call) {
  switch (instruction.op) {
    case Op::kConstant: {
      cannot_raise();
      const auto [known, is_new] = constants_.try_emplace(&instruction);
      if (is_new) known->second = heap_.describe(instruction.constant);
      return known->second;
    }
    case Op::kMove:
      return cannot_raise(), call.at(0);
    case Op::kField:
      return cannot_raise(),
             Abstract{kinds_of_column(loop_.program.schema.columns[instruction.index])};
    case Op::kRecord:
    case Op::kMakeRecord:
      return cannot_raise(), Abstract{kRecord};
    case Op::kLoad:
      return load(instruction.index);
    case Op::kStore:
      now_->stores.insert(instruction.index);
      heap_.grow(result_.variables[instruction.index],
                 call.positional.empty() ? Abstract{kUnbound} : call.at(0));
      return cannot_raise(), Abstract{};
    case Op::kIsBound:
      return load(instruction.index), cannot_raise(), Abstract{kBool};
    case Op::kUnary:
      return unary(instruction.name, call.at(0));
    case Op::kBinary:
    case Op::kInPlace:
      return binary(instruction.name, call, instruction.op == Op::kInPlace);
    case Op::kCompare:
      return compare(instruction.name, call.at(0), call.at(1));
    case Op::kGetItem:
      return get_item(call);
    case Op::kSetItem:
    case Op::kDeleteItem:
      return set_item(call), Abstract{};
    case Op::kGetAttribute:
      return get_attribute(call.at(0), instruction.name);
    case Op::kSetAttribute:
      return set_attribute(call.at(0), instruction.name, call.at(1)), Abstract{};
    case Op::kUnpack:
      return unpack(call.at(0), instruction.index);
    case Op::kFormat:
      return render(call.at(0)), Abstract{kStr};
    case Op::kConcatenate:
      return cannot_raise(), Abstract{kStr};
    case Op::kFieldByName:
      return Abstract{kScalars & ~kBuilt};
    case Op::kDecide:
      return Abstract{kFloat};
    case Op::kUnbox:
      return cannot_raise(), unbox(loop_.program.boxes[instruction.index]);
    case Op::kCallLibrary:
      return call_library(instruction.name, call);
    case Op::kCallMethod:
      return call_method(instruction.name, call);
    case Op::kCallFunction:
      return call_function(instruction.index, call.positional);
    case Op::kCall:
      return call_value(call.at(0), call.without_first());
    case Op::kIf:
      return unary("bool", call.at(0)), Abstract{};
    case Op::kForEach:
      cannot_raise(call.at(0).kinds == 0 &&
                   std::ranges::all_of(call.at(0).objects, [&](uint32_t id) {
                     const Object& object = heap_[id];
                     return object.is(kinds_of(kRange, Kind::kList, Kind::kTuple)) ||
                            (object.is(kDicts) && object.at_entry && !object.changes);
                   }));
      return in_order(call.at(0));
    case Op::kReturn:
      heap_.grow(frames_[function_].result, call.positional.empty() ? Abstract{kNone} : call.at(0));
      return cannot_raise(), Abstract{};
    case Op::kStop:
      if (function_ != loop_.program.body) {
        refuse(instruction.name.empty() ? "a function that it calls stops"
                                        : instruction.name.text());
      }
      [[fallthrough]];
    case Op::kBlock:
    case Op::kLoop:
    case Op::kLeave:
    case Op::kContinue:
    case Op::kTry:
    case Op::kEmit:
      return cannot_raise(), Abstract{};
    case Op::kRaise:
    case Op::kAddAll:
      return {};
    default:
      return make(instruction, call);
  }
}

Abstract Inferrer::load(VariableIndex variable) {
  now_->loads.insert(variable);
  const std::string& opaque = loop_.facts[variable].opaque;
  if (!opaque.empty()) {
    refuse(fmt::format("`{}` is or holds {}, which cannot be sent to other nodes",
                       loop_.name_of(variable), opaque));
  }
  Abstract value = result_.variables[variable];
  cannot_raise((value.kinds & kUnbound) == 0);
  value.kinds &= ~kUnbound;
  return value;
}

Abstract Inferrer::unbox(const Box& box) {
  const auto [known, is_new] = constants_.try_emplace(instruction_);
  if (!is_new) return known->second;
  known->second = heap_.describe(box.type, false);
  for (const uint32_t id : heap_.reach(known->second)) {
    heap_[id].born_in_order = box.orders_sets && heap_[id].kind == Kind::kSet;
    heap_[id].is_copy = true;
  }
  return known->second;
}

Abstract Inferrer::make(const Instruction& instruction, const Call& call) {
  cannot_raise();
  const std::vector<Abstract>& items = call.positional;
  uint32_t id = 0;
  switch (instruction.op) {
    case Op::kMakeTuple:
      return tuple_of(items);
    case Op::kMakeSlice:
      id = *holding(Kind::kBuilt, {}).objects.begin();
      heap_[id].name = call.all().only(kScalars) ? "builtins.slice" : "";
      return {0, {id}};
    case Op::kMakeSet:
      run_special_methods(call.all());
      cannot_raise(heap_.is_hashable(call.all()));
      heap_[fresh(Kind::kSet, 0, UINT32_MAX)].born_in_order = items.size() <= 1;
      return holding(Kind::kSet, call.all());
    case Op::kMakeDict:
      id = fresh(Kind::kDict);
      for (size_t i = 0; i < items.size(); i += 2) {
        run_special_methods(items[i]);
        now_->may_raise |= !heap_.is_hashable(items[i]);
        heap_.add_key(id, items[i]);
        heap_.put(id, call.constant(i), items[i + 1], true);
      }
      break;
    case Op::kMakeObject:
      id = fresh(Kind::kObject, 0, instruction.index);
      for (const std::string& name : instruction.keywords) {
        const Value key = Value::str(name);
        heap_.put(id, &key, call.keywords.at(name), true);
      }
      break;
    default:
      id = fresh(instruction.op == Op::kMakeList ? Kind::kList : Kind::kFunction, 0,
                 instruction.index);
      heap_[id].length = static_cast<int64_t>(items.size());
      for (size_t i = 0; i < items.size(); ++i) {
        const Value key = Value::integer(static_cast<int64_t>(i));
        heap_.put(id, &key, items[i], true);
      }
  }
  return {0, {id}};
}

uint32_t Inferrer::fresh(Kind kind, uint32_t tag, uint32_t index) {
  const auto [site, is_new] = sites_.try_emplace({instruction_, kind, tag, index});
  if (is_new) site->second = heap_.add(kind, index);
  return site->second;
}

Abstract Inferrer::holding(Kind kind, const Abstract& items, uint32_t tag) {
  const uint32_t id = fresh(kind, tag, UINT32_MAX);
  heap_.put(id, nullptr, items);
  for (size_t i = 0; kind == kIterator && i < now_->arguments.size(); ++i) {
    heap_.grow(heap_[id].factory, now_->arguments[i]);
  }
  return {0, {id}};
}

Abstract Inferrer::tuple_of(std::span<const Abstract> items, uint32_t tag) {
  const uint32_t id = fresh(Kind::kTuple, tag, items.size());
  heap_[id].length = static_cast<int64_t>(items.size());
  for (size_t i = 0; i < items.size(); ++i) {
    const Value key = Value::integer(static_cast<int64_t>(i));
    heap_.put(id, &key, items[i], true);
  }
  return {0, {id}};
}

Abstract Inferrer::copy_of(uint32_t id) {
  const Object original = heap_[id];
  const uint32_t copy = fresh(original.kind, 1, original.index);
  for (const Object::Part& part : original.parts) {
    heap_.put(copy, original.shifts ? nullptr : &part.key, part.value);
  }
  heap_.put(copy, nullptr, original.rest);
  heap_.add_key(copy, original.keys);
  heap_.grow(heap_[copy].factory, original.factory);
  return {0, {copy}};
}

Abstract Inferrer::in_order(const Abstract& iterable) {
  Abstract items = heap_.iterated(iterable);
  for (const uint32_t id : iterable.objects) {
    const Object& object = heap_[id];
    if (object.is(kSets) && !has_known_layout(id)) refuse_followed(kUnknownSetOrder);
    if (object.is(kSets) && now_->unsafe.empty()) {
      heap_.mark(result_.walks_sets);
      heap_.mark(heap_[id].walked);
    }
    // Advancing an iterator changes it.
    if (object.kind == kIterator) now_->mutated.insert(id);
    const bool is_class = object.kind == Kind::kBuilt;
    if (is_class || (object.kind == Kind::kObject &&
                     loop_.program.classes[object.index].kind != ClassKind::kNamedTuple)) {
      refuse("it goes through one of the job's own classes or objects");
    }
  }
  return items;
}

bool Inferrer::has_known_layout(uint32_t set) const {
  const Object& object = heap_[set];
  if (!(object.born_in_order || object.derived) || object.layout_lost) return false;
  // Other hashes may depend on an address.
  const Abstract members = heap_.everything_in(object.rest);
  return (members.kinds & ~(kScalars - kBuilt)) == 0 &&
         (heap_.object_kinds(members.objects) & ~kinds_of(Kind::kTuple)) == 0;
}

void Inferrer::take_layout(uint32_t set, const Abstract& sources) {
  for (const uint32_t id : sources.objects) {
    if (heap_[id].is(kSets) && !has_known_layout(id)) heap_.mark(heap_[set].layout_lost);
    if (heap_[set].walked) heap_.mark(heap_[id].walked);
    combines_copies_ |= heap_[id].is_copy;
  }
}

void Inferrer::walk_sets_that_are_seen() {
  for (VariableIndex variable = 0; variable < loop_.facts.size(); ++variable) {
    if (!loop_.facts[variable].layout_seen) continue;
    for (const uint32_t id : heap_.reach(result_.variables[variable])) {
      heap_.mark(heap_[id].walked);
    }
  }
}

// What outlives a record crosses between processes, as its members in the order that they came.
void Inferrer::lose_layouts_of_kept_sets() {
  IndexSet kept = Liveness(loop_.body().body, {}).at_start().variables;
  for (const Frame& frame : frames_) {
    kept.merge(frame.summary.loads);
  }
  for (const VariableIndex variable : kept) {
    for (const uint32_t id : heap_.reach(result_.variables[variable])) {
      if (heap_[id].is_loose_set()) heap_.mark(heap_[id].layout_lost);
    }
  }
}

void Inferrer::mutate(uint32_t id, bool shifts, bool loses_items) {
  now_->mutated.insert(id);
  heap_.mark(heap_[id].changes);
  if (instruction_->name != Operation::kAdd) heap_.mark(heap_[id].scrambled);
  if (shifts) heap_.mark(heap_[id].shifts);
  if (loses_items) heap_.mark(heap_[id].loses_items);
}

void Inferrer::refuse(std::string reason) {
  now_->is_unknown = true;
  refuse_followed(std::move(reason));
}

void Inferrer::refuse_followed(std::string reason) {
  if (now_->unsafe.empty()) now_->unsafe = std::move(reason);
}

}  // namespace chunkwise::analysis
