#include "frontend/lower/receivers.h"

#include <algorithm>

#include "base/text.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

// Other special methods make operators return and store whatever they like. Those for subscripts
// and loops are inlined, and so followed.
bool only_inspects(const Class& type) {
  return std::ranges::all_of(type.methods, [](const auto& method) {
    return among(method.first, {"__eq__", "__ne__", "__lt__", "__le__", "__gt__", "__ge__",
                                "__hash__", "__repr__", "__str__", "__bool__", "__len__",
                                "__contains__", "__getitem__", "__setitem__", "__iter__"});
  });
}

// The library and `+=` may go through an instance by these, unseen.
constexpr std::array kWalkers = {"__iter__", "__getitem__"};

bool reaches_order(const analysis::Heap& heap, const analysis::Abstract& value) {
  constexpr analysis::Kinds kOrdered = analysis::kSets | analysis::kinds_of(Kind::kList);
  return (heap.object_kinds(heap.reach(value)) & kOrdered) != 0;
}

}  // namespace

ClassFlow::ClassFlow(const LoweredLoop& loop) : loop_(loop), program_(loop.program) {
  unknown_ = make();
  at(unknown_).parts = {unknown_, unknown_};
  at(unknown_).ordered = true;
  at(unknown_).rest = {.none = true, .other = true};
  for (FunctionIndex f = 0; f < program_.functions.size(); ++f) {
    results_.push_back(make());
    const Function& function = program_.functions[f];
    for (Register r = 0; r < function.captures + function.parameters; ++r) {
      unite(register_set(f, r), unknown_);
    }
  }
  // Such as the other side of a comparison.
  for (uint32_t index = 0; index < program_.classes.size(); ++index) {
    if (!program_.classes[index].methods.empty()) add_instance(unknown_, index);
    for (const char* name : kWalkers) {
      const auto& methods = program_.classes[index].methods;
      if (methods.contains(name)) unite(results_[methods.at(name)], unknown_);
    }
  }
  for (const VariableFacts& facts : loop.facts) {
    variables_.push_back(facts.shares_with.empty() ? make() : unknown_);
    seed(variables_.back(), facts.held ? facts.held->empty : facts.value);
    if (!facts.held) continue;
    const bool is_set = facts.held->empty.kind() == Kind::kSet;
    seed(part(variables_.back(), is_set ? 0 : 1), facts.held->key);
    seed(items(variables_.back()), facts.held->value);
  }
  if (loop.source) {
    seed(fields_.emplace_back(make()), loop.source->key);
    seed(fields_.emplace_back(make()), loop.source->value);
  }
  for (FunctionIndex f = 0; f < program_.functions.size(); ++f) {
    for_each_instruction(program_.functions[f].body,
                         [&](const Instruction& instruction) { visit(f, instruction); });
  }
  follow_slices();
  // What looks like a container's method may be a function in an instance's attribute.
  for (const auto& [call, result, arguments] : method_calls_) {
    if (!attributes_.contains(call->name) || at(arguments[0]).classes.empty()) continue;
    unite(attribute(call->name), unknown_);
    lose_track(result, std::span(arguments).subspan(1));
  }
  follow_slices();
  propagate_marks();
  if (lost_ || !std::ranges::all_of(program_.classes, only_inspects)) {
    for (Id id = 0; id < sets_.size(); ++id) {
      unite(id, unknown_);
    }
  }
}

const analysis::Survey& ClassFlow::survey() {
  if (!survey_) survey_.emplace(loop_);
  return *survey_;
}

std::pair<std::set<uint32_t>, Receivers> ClassFlow::of(FunctionIndex function, Register reg) {
  auto [classes, rest] = inferred(function, reg);
  const Set& set = at(register_set(function, reg));
  classes.insert(set.classes.begin(), set.classes.end());
  return {classes, {rest.none || set.rest.none, rest.other || set.rest.other}};
}

std::pair<std::set<uint32_t>, Receivers> ClassFlow::inferred(FunctionIndex function, Register reg) {
  if (!inferred_.contains(function)) inferred_[function] = survey().registers_of(function);
  const analysis::Abstract& value = inferred_[function].at(reg);
  std::set<uint32_t> classes;
  Receivers rest{(value.kinds & analysis::kNone) != 0, (value.kinds & ~analysis::kNone) != 0};
  for (const uint32_t id : value.objects) {
    const analysis::Object& object = survey().inference.heap[id];
    if (object.kind == Kind::kObject) classes.insert(object.index);
    rest.other |= object.kind != Kind::kObject;
  }
  return {classes, rest};
}

// An instance's attributes are not followed.
bool ClassFlow::holds_order(Id id, std::set<Id>& visited) {
  if (id == kNoId || !visited.insert(find(id)).second) return false;
  const Set& set = at(id);
  const auto may_hide = [&](uint32_t type) { return !program_.classes[type].has_fixed_fields(); };
  return set.ordered || std::ranges::any_of(set.classes, may_hide) ||
         std::ranges::any_of(set.parts, [&](Id part) { return holds_order(part, visited); });
}

bool ClassFlow::is_flat_below(VariableIndex variable, int depth) {
  Id id = variables_[variable];
  for (int level = 0; level < depth; ++level) {
    id = items(id);
  }
  std::set<Id> visited;
  if (!at(id).classes.empty() || holds_order(items(id), visited) || holds_order(keys(id), visited))
    return false;
  const analysis::Heap& heap = survey().inference.heap;
  analysis::Abstract value = survey().inference.variables[variable];
  for (int level = 0; level < depth; ++level) {
    value = heap.item(value, nullptr);
  }
  return std::ranges::none_of(value.objects, [&](uint32_t object) {
    return reaches_order(heap, heap.contents(heap[object]));
  });
}

bool ClassFlow::has_flat_keys(VariableIndex variable) {
  std::set<Id> visited;
  if (holds_order(keys(variables_[variable]), visited)) return false;
  const analysis::Inference& inference = survey().inference;
  return std::ranges::none_of(inference.variables[variable].objects, [&](uint32_t dict) {
    return reaches_order(inference.heap, inference.heap[dict].keys);
  });
}

ClassFlow::Id ClassFlow::make() {
  const auto id = static_cast<Id>(sets_.size());
  sets_.push_back({.leader = id});
  return id;
}

ClassFlow::Id ClassFlow::find(Id id) {
  while (sets_[id].leader != id) {
    id = sets_[id].leader = sets_[sets_[id].leader].leader;
  }
  return id;
}

void ClassFlow::unite(Id left, Id right) {
  Set& kept = at(left);
  Set& gone = at(right);
  if (&kept == &gone) return;
  gone.leader = kept.leader;
  kept.classes.merge(gone.classes);
  kept.ordered = kept.ordered || gone.ordered;
  kept.sliced = kept.sliced || gone.sliced;
  kept.rest = {kept.rest.none || gone.rest.none, kept.rest.other || gone.rest.other};
  const Id leader = kept.leader;
  const std::array<Id, 2> parts = gone.parts;
  for (size_t which = 0; which < parts.size(); ++which) {
    if (at(leader).parts[which] == kNoId) {
      at(leader).parts[which] = parts[which];
    } else if (parts[which] != kNoId) {
      unite(at(leader).parts[which], parts[which]);
    }
  }
}

ClassFlow::Id ClassFlow::part(Id id, size_t which) {
  if (at(id).parts[which] == kNoId) {
    const Id fresh = make();
    at(id).parts[which] = fresh;
  }
  return at(id).parts[which];
}

ClassFlow::Id ClassFlow::iterated(Id id) {
  unite(items(id), keys(id));
  return items(id);
}

ClassFlow::Id ClassFlow::attribute(const std::string& name) {
  if (!attributes_.contains(name)) attributes_[name] = make();
  return attributes_[name];
}

ClassFlow::Id ClassFlow::register_set(FunctionIndex function, Register reg) {
  if (reg == kNoRegister) return make();
  if (!registers_.contains({function, reg})) registers_[{function, reg}] = make();
  return registers_[{function, reg}];
}

void ClassFlow::add_instance(Id id, uint32_t type) {
  at(id).classes.insert(type);
  for (const char* name : kWalkers) {
    if (program_.classes[type].methods.contains(name)) unite(items(id), unknown_);
  }
  if (!program_.classes[type].has_fixed_fields()) return;
  for (const std::string& field : program_.classes[type].fields) {
    unite(items(id), attribute(field));
  }
}

// A string has items too.
void ClassFlow::add_scalar(Id id) {
  at(id).rest.other = true;
  at(items(id)).rest.other = true;
}

// A function's results count as its items, as they will be for a defaultdict that it fills.
void ClassFlow::seed(Id id, const Value& value) {
  const std::span<const Value> parts = value.items();
  const Kind kind = value.kind();
  if (kind == Kind::kUnbound) return;
  if (kind == Kind::kNone) {
    at(id).rest.none = true;
    return;
  }
  if (kind == Kind::kObject) {
    add_instance(id, static_cast<uint32_t>(value.number()));
    for (size_t i = 0; i + 1 < parts.size(); i += 2) {
      seed(attribute(std::string(parts[i].text())), parts[i + 1]);
    }
    return;
  }
  at(id).rest.other = true;
  if (kind == Kind::kList || kind == Kind::kSet || kind == Kind::kFrozenSet) at(id).ordered = true;
  if (kind == Kind::kBuilt && value.text() == "builtins.slice") at(id).sliced = true;
  // As a factory.
  if (kind == Kind::kLibrary && (value.text().ends_with("list") || value.text().ends_with("set"))) {
    at(items(id)).ordered = true;
  }
  if (kind == Kind::kFunction) return unite(items(id), results_[value.number()]);
  if (kind < Kind::kTuple || kind > Kind::kDefaultDict || kind == Kind::kCounter) add_scalar(id);
  const bool is_dict = kind >= Kind::kDict && kind <= Kind::kDefaultDict;
  for (size_t i = 0; i < parts.size(); ++i) {
    const bool is_factory = kind == Kind::kDefaultDict && i + 1 == parts.size();
    seed(is_factory ? id : part(id, is_dict && i % 2 == 0 ? 1 : 0), parts[i]);
  }
}

void ClassFlow::seed(Id id, const Type& type) {
  for (const Shape& shape : type.shapes) {
    const bool is_named = shape.kind == Kind::kLibrary || shape.kind == Kind::kBuilt;
    seed(id, is_named ? Value::of_text(shape.kind, shape.names.at(0))
                      : Value::of_items(shape.kind, {}, shape.number));
    const bool is_dict = shape.kind >= Kind::kDict && shape.kind <= Kind::kDefaultDict;
    for (size_t i = 0; i < shape.parts.size(); ++i) {
      seed(shape.kind == Kind::kObject ? attribute(shape.names.at(i))
           : is_dict && i == 2         ? id
                                       : part(id, is_dict && i == 0 ? 1 : 0),
           shape.parts[i]);
    }
  }
}

void ClassFlow::lose_track(Id result, std::span<const Id> arguments) {
  unite(result, unknown_);
  for (const Id argument : arguments) {
    unite(argument, unknown_);
  }
}

// A slice is assigned from any iterable.
void ClassFlow::take_slice(Id part, Id whole, bool is_assigned) {
  unite(part, whole);
  if (is_assigned) iterated(part);
}

void ClassFlow::follow_slices() {
  const auto may_slice = [&](const Subscript& subscript) { return at(subscript.key).sliced; };
  for (auto found = std::ranges::find_if(subscripts_, may_slice); found != subscripts_.end();
       found = std::ranges::find_if(subscripts_, may_slice)) {
    take_slice(found->value, found->container, found->is_assigned);
    subscripts_.erase(found);
  }
}

void ClassFlow::propagate_marks() {
  for (bool changed = true; changed;) {
    changed = false;
    for (const auto& [operand, result] : orders_) {
      if (at(operand).ordered && !at(result).ordered) at(result).ordered = changed = true;
    }
    for (const auto& [object, result] : attribute_reads_) {
      if (!at(object).rest.other || at(result).rest.other) continue;
      at(result).rest.other = changed = true;
    }
  }
}

void ClassFlow::visit(FunctionIndex function, const Instruction& instruction) {
  const Id result = register_set(function, instruction.result);
  std::vector<Id> arguments;
  for (const Register argument : instruction.arguments) {
    arguments.push_back(register_set(function, argument));
  }
  if (instruction.op == Op::kField && !fields_.empty()) {
    return unite(result, fields_.at(instruction.index));
  }
  switch (instruction.op) {
    case Op::kConstant:
      return seed(result, instruction.constant);
    case Op::kMove:
      return unite(result, arguments[0]);
    case Op::kLoad:
      return unite(result, variables_[instruction.index]);
    case Op::kStore:
      return unite(variables_[instruction.index], arguments.empty() ? result : arguments[0]);
    case Op::kReturn:
      return unite(results_[function], arguments.empty() ? unknown_ : arguments[0]);
    case Op::kMakeFunction:
      at(result).rest.other = true;
      unite(items(result), results_[instruction.index]);
      return lose_track(make(), arguments);
    case Op::kCallFunction:
      unite(results_[instruction.index], unknown_);
      return lose_track(result, arguments);
    case Op::kCall:
    case Op::kTry:
    case Op::kRaise:
      return lose_track(result, arguments);
    case Op::kCallMethod:
      method_calls_.push_back({&instruction, result, arguments});
      return visit_method(instruction.name, result, arguments);
    case Op::kCallLibrary:
      return visit_library(instruction, result, arguments);
    case Op::kBinary:
    case Op::kInPlace:
      return visit_operator(instruction, result, arguments);
    default:
      return visit_access(instruction, result, arguments);
  }
}

void ClassFlow::visit_operator(const Instruction& operation, Id result,
                               const std::vector<Id>& arguments) {
  at(result).rest.other = true;
  for (const Id operand : arguments) {
    orders_.emplace_back(operand, result);
    unite(items(result), items(operand));
    unite(keys(result), keys(operand));
  }
  if (operation.op != Op::kInPlace) return;
  // A list takes the keys of a dict, and a dict takes any pairs.
  if (operation.name == Operation::kPlus) iterated(result);
  if (operation.name == Operation::kBitOr) {
    const Id pairs = iterated(result);
    unite(pairs, iterated(pairs));
  }
}

void ClassFlow::visit_access(const Instruction& instruction, Id result,
                             const std::vector<Id>& arguments) {
  switch (instruction.op) {
    case Op::kGetItem:
    case Op::kSetItem: {
      const Id value = instruction.op == Op::kGetItem ? result : arguments[2];
      const bool is_assigned = instruction.op == Op::kSetItem;
      if (slices_.contains(arguments[1])) return take_slice(value, arguments[0], is_assigned);
      subscripts_.push_back({arguments[0], arguments[1], value, is_assigned});
      unite(keys(arguments[0]), arguments[1]);
      return unite(value, items(arguments[0]));
    }
    case Op::kGetAttribute:
      attribute_reads_.emplace_back(arguments[0], result);
      lost_ = lost_ || instruction.name == "__dict__";
      // A dict's bound method, whose results are the dict's items.
      if (instruction.name == Operation::kGet) unite(items(result), items(arguments[0]));
      return unite(result, attribute(instruction.name));
    case Op::kSetAttribute:
      return unite(arguments[1], attribute(instruction.name));
    case Op::kMakeObject:
      for (size_t i = 0; i < arguments.size(); ++i) {
        unite(arguments[i], attribute(instruction.keywords[i]));
      }
      return add_instance(result, instruction.index);
    case Op::kForEach:
      return unite(result, iterated(arguments[0]));
    case Op::kUnpack:
      return unite(items(result), iterated(arguments[0]));
    case Op::kMakeSlice:
      slices_.insert(result);
      at(result).sliced = true;
      return;
    case Op::kMakeTuple:
    case Op::kMakeList:
    case Op::kMakeSet:
    case Op::kMakeDict:
      at(result).rest.other = true;
      at(result).ordered |= instruction.op == Op::kMakeList || instruction.op == Op::kMakeSet;
      for (size_t i = 0; i < arguments.size(); ++i) {
        unite(part(result, instruction.op == Op::kMakeDict && i % 2 == 0 ? 1 : 0), arguments[i]);
      }
      return;
    default:
      return add_scalar(result);
  }
}

void ClassFlow::visit_method(const Name& name, Id result, const std::vector<Id>& arguments) {
  const Id receiver = arguments[0];
  if (among(name, {Operation::kAppend, Operation::kAppendLeft, Operation::kAdd}) &&
      arguments.size() == 2) {
    unite(items(receiver), arguments[1]);
    at(result).rest.none = true;
  } else if (among(name, {Operation::kGet, Operation::kSetDefault, Operation::kPop,
                          Operation::kPopLeft})) {
    unite(result, items(receiver));
    if (arguments.size() > 1) unite(keys(receiver), arguments[1]);
    if (arguments.size() > 2) unite(result, arguments[2]);
    if (arguments.size() == 2 && name != Operation::kPop) at(result).rest.none = true;
  } else if (among(name, {Operation::kDiscard, Operation::kRemove, Operation::kClear,
                          Operation::kLower, Operation::kUpper, Operation::kStrip,
                          Operation::kStartsWith, Operation::kEndsWith, Operation::kIsoformat,
                          Operation::kStrftime, Operation::kDate}) &&
             arguments.size() <= 2) {
    add_scalar(result);
    at(result).rest.none = true;
  } else if (name == Operation::kValues) {
    at(result).rest.other = true;
    unite(items(result), items(receiver));
  } else {
    lost_ = lost_ || name == "_replace" || name == "_asdict";
    unite(iterated(receiver), unknown_);
    lose_track(result, std::span(arguments).subspan(1));
  }
}

void ClassFlow::visit_library(const Instruction& call, Id result,
                              const std::vector<Id>& arguments) {
  const Name& name = call.name;
  const bool has_keywords = !call.keywords.empty();
  lost_ = lost_ || name.text().find("attr") != std::string::npos ||
          name.text().starts_with("dataclasses.") ||
          among(name, {Operation::kVars, Operation::kSlice, Operation::kOperatorMethodcaller});
  if (among(name, {Operation::kLen, Operation::kType, Operation::kIsInstance, Operation::kStr,
                   Operation::kRepr, Operation::kPrint})) {
    add_scalar(result);
  } else if (name.text().starts_with("math.") ||
             among(name, {Operation::kAbs, Operation::kRound, Operation::kInt, Operation::kFloat,
                          Operation::kBool})) {
    add_scalar(result);
  } else if (among(name, {Operation::kHeapPush, Operation::kHeapPop, Operation::kHeapPushpop,
                          Operation::kHeapReplace, Operation::kHeapify}) &&
             !arguments.empty()) {
    unite(result, items(arguments[0]));
    if (arguments.size() > 1) unite(result, arguments[1]);
  } else if (among(name, {Operation::kMin, Operation::kMax}) && arguments.size() == 2 &&
             !has_keywords) {
    unite(result, arguments[0]);
    unite(result, arguments[1]);
  } else if (among(name, {Operation::kSet, Operation::kList}) && arguments.empty()) {
    at(result).rest.other = at(result).ordered = true;
  } else if (name == Operation::kDefaultDict && arguments.size() == 1) {
    at(result).rest.other = true;
    unite(items(result), items(arguments[0]));
  } else {
    lose_track(result, arguments);
  }
}

}  // namespace chunkwise
