// The types and effects of calls of the job's own code, whether it or Python makes them.
#include <fmt/format.h>

#include "analysis/infer/effort.h"
#include "analysis/infer/inferrer.h"

namespace chunkwise::analysis {
namespace {

// Whether the instruction neither hashes its operands nor asks if they are equal.
bool is_blind_to_identity(const Instruction& instruction) {
  const Op op = instruction.op;
  return op == Op::kIf || op == Op::kUnary || op == Op::kBinary || op == Op::kInPlace ||
         op == Op::kFormat || among(instruction.name, {Operation::kBool, Operation::kLen});
}

// A closure, getter or bound method that the loop makes. Nothing tells one from the next.
bool is_nameless_callable(const Object& object, const Program& program) {
  if (object.kind == Kind::kFunction) return !program.functions[object.index].is_live;
  return object.kind == Kind::kBuilt &&
         (object.name.starts_with("operator.") || object.name.starts_with("."));
}

// Whether the instruction could tell a copy of an instance from the original. `is_operand` is false
// for one inside a container.
bool may_go_by_identity(const Instruction& instruction, const Class& type, bool is_operand) {
  const Name& name = instruction.name;
  const bool orders = orders_operands(instruction);
  if (is_blind_to_identity(instruction) || (orders && type.methods.contains("__lt__")))
    return false;
  if (!type.methods.contains("__eq__") &&
      (type.kind == ClassKind::kPlain || (type.kind == ClassKind::kDataclass && !type.equality))) {
    return true;
  }
  // A container tries identity before `__eq__`, and its copy hashes and compares the keys anew.
  return type.kind != ClassKind::kEnum &&
         (type.methods.contains("__eq__") || type.methods.contains("__hash__")) &&
         !(is_operand && among(name, {Operation::kEqual, Operation::kNotEqual, Operation::kLen,
                                      Operation::kStr, Operation::kRepr}));
}

// False only where the instruction is known to ask its operands something else.
bool may_ask_for(const Instruction& instruction, std::string_view method) {
  const Op op = instruction.op;
  if (op == Op::kFormat) return is_among(method, "__str__ __repr__ __format__");
  const bool tests_truth =
      op == Op::kIf || (op == Op::kUnary && instruction.name.has(kTestsTruth)) ||
      (op == Op::kCallLibrary && among(instruction.name, {Operation::kBool, Operation::kLen}));
  return !tests_truth || is_among(method, "__bool__ __len__");
}

bool is_question(std::string_view method) {
  return is_among(method,
                  "__str__ __repr__ __format__ __bool__ __len__ __hash__ __eq__ __ne__ __lt__ "
                  "__le__ __gt__ __ge__");
}

}  // namespace

bool is_among(std::string_view word, std::string_view words) {
  for (size_t at = words.find(word); at != std::string_view::npos; at = words.find(word, at + 1)) {
    const size_t end = at + word.size();
    if ((at == 0 || words[at - 1] == ' ') && (end == words.size() || words[end] == ' '))
      return true;
  }
  return false;
}

bool orders_operands(const Instruction& instruction) {
  return instruction.name.has(kOrders | kRanks) || instruction.name == Operation::kHeapqMerge;
}

Abstract Inferrer::Call::at(size_t position, const std::string& keyword) const {
  if (position < positional.size()) return positional[position];
  const auto found = keywords.find(keyword);
  return found == keywords.end() ? Abstract{} : found->second;
}

const Value* Inferrer::Call::constant(size_t position) const {
  return position < constants.size() ? constants[position] : nullptr;
}

Abstract Inferrer::Call::all() const {
  Abstract result;
  for (const Abstract& argument : positional) {
    result.merge(argument);
  }
  for (const auto& [name, argument] : keywords) {
    result.merge(argument);
  }
  return result;
}

Inferrer::Call Inferrer::Call::without_first() const {
  Call rest = *this;
  if (!positional.empty()) rest.positional.erase(rest.positional.begin());
  if (!constants.empty()) rest.constants.erase(rest.constants.begin());
  return rest;
}

Abstract Inferrer::call_value(const Abstract& callee, const Call& call) {
  if ((callee.kinds & ~kNone) != 0) refuse("it calls a value that is not known to be pure");
  Abstract result;
  for (const uint32_t id : callee.objects) {
    const Object& object = heap_[id];
    if (object.kind == Kind::kLibrary) {
      result.merge(call_library(object.name, call));
    } else if (object.kind == Kind::kFunction && call.keywords.empty()) {
      std::vector<Abstract> arguments;
      for (uint32_t i = 0; i < loop_.program.functions[object.index].captures; ++i) {
        const Value position = Value::integer(i);
        arguments.push_back(heap_.item(object, &position));
      }
      arguments.insert(arguments.end(), call.positional.begin(), call.positional.end());
      result.merge(call_function(object.index, arguments));
    } else if (object.kind == Kind::kBuilt && object.name.starts_with("operator.")) {
      Abstract part = heap_.everything_in(call.all());
      result_.reads_whole_records |= (part.kinds & kRecord) != 0;
      part.kinds |= kScalars;
      result.merge(part);
      result.merge(holding(Kind::kTuple, part, 2));
      if ((heap_.object_kinds(part.objects) & kinds_of(Kind::kDefaultDict)) != 0) {
        refuse("it looks into a defaultdict through operator.itemgetter");
      }
    } else if (object.name.starts_with(".")) {
      Call bound = call;
      bound.positional.insert(bound.positional.begin(), object.factory);
      bound.constants.clear();
      result.merge(call_method(object.name.substr(1), bound));
    } else if (object.name == "class" && object.at_entry) {
      result.merge(instantiate(object.index, call));
    } else {
      refuse("it calls a class or object that could not be followed");
    }
  }
  now_->may_raise = true;
  return result;
}

// The front end spells out the making of other objects.
Abstract Inferrer::instantiate(uint32_t class_index, const Call& call) {
  const Class& type = loop_.program.classes[class_index];
  if (type.kind == ClassKind::kException && type.methods.empty() && call.all().objects.empty())
    return {kForeign};
  if (type.kind != ClassKind::kEnum || type.methods.contains("_missing_")) {
    return refuse(fmt::format("it makes a `{}` in a way that could not be followed", type.name)),
           Abstract{};
  }
  const auto [members, is_new] = constants_.try_emplace(instruction_);
  for (const auto& [name, member] : type.constants) {
    if (is_new && member.kind() == Kind::kObject) members->second.merge(heap_.describe(member));
  }
  return members->second;
}

Abstract Inferrer::call_function(FunctionIndex index, std::span<const Abstract> arguments) {
  const Function& function = loop_.program.functions[index];
  if (arguments.size() != function.captures + function.parameters) {
    return refuse(fmt::format("it calls `{}` with other arguments than it names", function.name)),
           Abstract{};
  }
  Frame& frame = frames_[index];
  heap_.mark(frame.called);
  frame.parameters.resize(arguments.size());
  for (size_t i = 0; i < arguments.size(); ++i) {
    heap_.grow(frame.parameters[i], arguments[i]);
  }
  now_->runs_job_code = true;
  now_->mutated.merge(frame.summary.mutated);
  now_->loads.merge(frame.summary.loads);
  now_->stores.merge(frame.summary.stores);
  if (!frame.summary.unsafe.empty()) refuse_followed(frame.summary.unsafe);
  return frame.result;
}

Abstract Inferrer::do_anything(const Abstract& operands) {
  const Program& program = loop_.program;
  Abstract anything = heap_.everything_in(operands);
  anything.kinds |= kScalars;
  IndexSet functions;
  for (const uint32_t id : anything.objects) {
    if (heap_[id].kind == Kind::kFunction) functions.insert(heap_[id].index);
    if (heap_[id].kind != Kind::kObject) continue;
    for (const auto& [name, method] : program.classes[heap_[id].index].methods) {
      functions.insert(method);
    }
  }
  for (const FunctionIndex index : functions) {
    const Function& function = program.functions[index];
    anything.merge(
        call_function(index, std::vector(function.captures + function.parameters, anything)));
  }
  for (const uint32_t id : heap_.reach(anything)) {
    if (heap_[id].kind == kIterator) now_->mutated.insert(id);
    if (!heap_[id].is_mutable) continue;
    mutate(id, true, true);
    heap_.put(id, nullptr, anything);
    if (heap_[id].is(kDicts)) heap_.add_key(id, anything);
    if (heap_[id].kind == Kind::kList) heap_.mark(heap_[id].is_heap);
  }
  now_->may_raise = true;
  return anything;
}

Abstract Inferrer::apply_key(const Abstract& function, const Abstract& item) {
  Abstract key = call_value(function, {.positional = {item}});
  if (function.objects.empty() || (function.kinds & kNone) != 0) key.merge(item);
  run_special_methods(key);
  const auto is_new_with_nan = [&](uint32_t id) {
    return !heap_[id].at_entry && heap_.may_hold_nan({0, {id}});
  };
  if (std::ranges::count_if(key.objects, is_new_with_nan) > 1) meetings_.insert(instruction_);
  return key;
}

bool Inferrer::can_see(const Abstract& callable, uint32_t object) const {
  Abstract visible = callable;
  for (const uint32_t id : heap_.reach(callable)) {
    if (heap_[id].kind != Kind::kFunction) continue;
    for (const VariableIndex variable : frames_[heap_[id].index].summary.loads) {
      visible.merge(result_.variables[variable]);
    }
  }
  return heap_.reach(visible).contains(object);
}

bool Inferrer::has_lasting_effect(FunctionIndex function, const Abstract& reached) {
  const Behaviour& summary = frames_[function].summary;
  return !summary.stores.empty() || std::ranges::any_of(summary.mutated, [&](uint32_t id) {
    return heap_[id].at_entry || reached.objects.contains(id);
  });
}

const Inferrer::Methods& Inferrer::special_methods_asked(uint32_t class_index) {
  const auto [known, is_new] = methods_asked_.try_emplace({instruction_, class_index});
  if (!is_new) return known->second;
  const Class& type = loop_.program.classes[class_index];
  const Op op = instruction_->op;
  for (const auto& [name, method] : type.methods) {
    if (!name.starts_with("__") || is_among(name, "__init__ __post_init__ __call__")) continue;
    // The front end inlines these, but for where `in` or the library goes through the object.
    const bool may_walk =
        op == Op::kCallMethod || instruction_->name.has(kSearches) ||
        instruction_->name == Operation::kModulo ||
        (op == Op::kCallLibrary && !among(instruction_->name, {Operation::kBool, Operation::kLen}));
    if (!may_walk && is_among(name, "__getitem__ __setitem__ __contains__ __iter__")) continue;
    if (!may_ask_for(*instruction_, name)) continue;
    known->second.emplace_back(name, method);
  }
  return known->second;
}

// Python calls these by itself, so an operation on an object may run any of them.
Abstract Inferrer::run_special_methods(const Abstract& operands) {
  const Abstract everything = operands.objects.empty() ? operands : heap_.everything_in(operands);
  if (!is_blind_to_identity(*instruction_))
    heap_.mark(result_.compared, everything.kinds & (kForeign | kBuilt));
  std::map<uint32_t, Abstract> instances;  // By class.
  for (const uint32_t id : everything.objects) {
    const auto holds_it = [&](uint32_t other) {
      return heap_.contents(heap_[other]).objects.contains(id);
    };
    // No comparison looks at a defaultdict's factory.
    if (is_nameless_callable(heap_[id], loop_.program) && !is_blind_to_identity(*instruction_) &&
        (operands.objects.contains(id) || std::ranges::any_of(everything.objects, holds_it))) {
      refuse_followed(
          "it compares or hashes a function that is made in the loop; make it before the loop");
    }
    if (heap_[id].kind != Kind::kObject) continue;
    const Class& type = loop_.program.classes[heap_[id].index];
    if (may_go_by_identity(*instruction_, type, operands.objects.contains(id))) {
      refuse_followed(
          fmt::format("it compares or hashes `{}` objects by their identity", type.name));
    }
    if (!type.methods.empty()) instances[heap_[id].index].objects.insert(id);
  }
  Abstract result;
  for (const auto& [index, selves] : instances) {
    const Class& type = loop_.program.classes[index];
    // One inside a container meets its like.
    Abstract others = selves.objects.intersects(operands.objects) ? operands : Abstract{};
    others.merge(selves);
    for (const auto& [name, method] : special_methods_asked(index)) {
      constexpr uint64_t kStepsOfCall = 20;
      Effort::spend(kStepsOfCall);
      const Function& function = loop_.program.functions[method];
      std::vector<Abstract> arguments(function.captures + function.parameters, others);
      if (!arguments.empty()) arguments[0] = selves;
      result.merge(call_function(method, arguments));
      // A piece may ask such a question more or less often than CPython, or ask it of a copy.
      if (is_question(name) && has_lasting_effect(method, everything)) {
        result_.questions_change = true;
        refuse_followed(fmt::format("`{}.{}` changes something", type.name, name));
      }
    }
  }
  return result;
}

// The value is turned into text.
void Inferrer::render(const Abstract& value) {
  const Abstract everything = heap_.everything_in(value);
  const Program& program = loop_.program;
  bool exact = (everything.kinds & kUnprintable) == 0;
  if ((everything.kinds & kRecord) != 0) {
    result_.reads_whole_records = true;
    exact &= program.record_columns.size() == program.record_schema().columns.size();
  }
  for (const uint32_t id : everything.objects) {
    const Object& object = heap_[id];
    exact &= object.is(kSequences | kDicts | kinds_of(Kind::kObject)) &&
             object.kind != Kind::kDefaultDict;
    if (object.kind != Kind::kObject) continue;
    const Class& type = program.classes[object.index];
    exact &= type.has_fixed_fields() || type.kind == ClassKind::kEnum ||
             type.methods.contains("__repr__") || type.methods.contains("__str__");
  }
  if ((heap_.object_kinds(everything.objects) & kSets) != 0) refuse_followed(kUnknownSetOrder);
  if (!exact) refuse_followed("it turns a record or object into text; name the fields instead");
  run_special_methods(value);
}

}  // namespace chunkwise::analysis
