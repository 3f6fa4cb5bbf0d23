// Instructions without blocks, and putting what is known into registers.
#include <algorithm>

#include "base/text.h"
#include "program/operations.h"
#include "transform/specialise/specialiser.h"

namespace chunkwise::analysis {
namespace {

using Origin = Known::Origin;

// Of the instructions that unrolling and inlining may write, not counting constants and loads. More
// would take longer to plan and compile than most passes take to run.
constexpr size_t kMostWritten = 1000;

bool holds_frozenset(const Value& value) {
  return value.kind() == Kind::kFrozenSet || std::ranges::any_of(value.items(), holds_frozenset);
}

}  // namespace

Fact Specialiser::unknown(Register r, Kinds kinds) {
  return folder_.keep({.reg = r, .kinds = kinds});
}

void Specialiser::stop() {
  out_.stop();
  state_.reset();
}

Register Specialiser::parameter(std::string name, Value value) {
  return out_.load(result.add_variable(std::move(name), std::move(value)));
}

// A part that has an identity is reached through its variable, so that the analysis sees what
// becomes of it. Any other is a variable of its own, whose type is then exact.
Register Specialiser::fixed_reg(Fact value, bool is_only_read) {
  if (value->reg != kNoRegister) return value->reg;
  if (value->origin == Origin::kLiteral) return out_.constant(value->value);
  if (value->origin == Origin::kVariable) return out_.load(value->index);
  if (value->origin == Origin::kShape) {
    const bool is_small = value->value.number() >= 0 && value->value.number() < 64;
    return is_small ? out_.constant(value->value) : parameter("a length", value->value);
  }
  const bool will_do =
      is_plain(value->value) || (is_only_read && value->is_fixed(kSequences | kSets) &&
                                 std::ranges::all_of(value->value.items(), is_plain));
  if (!will_do && value->parent != nullptr) {
    const Register parent = fixed_reg(value->parent);
    if (!value->parent->is_fixed(kinds_of(Kind::kObject))) {
      return out_.get_item(parent, out_.constant(value->key));
    }
    return out_.value(
        {.op = Op::kGetAttribute, .arguments = {parent}, .name = std::string(value->key.text())});
  }
  // A copy may have another order.
  if (!will_do && expanding_ != nullptr && holds_frozenset(value->value)) keep_as_it_is(expanding_);
  const std::string name = result.name_of(value->index);
  if (value->address == nullptr) return parameter(name, value->value);
  const auto [entry, is_new] = parameters_.try_emplace(value->address);
  if (is_new) entry->second = result.add_variable(name, value->value);
  return out_.load(entry->second);
}

Register Specialiser::reg(Fact value) {
  if (value->reg != kNoRegister) return value->reg;
  const auto made_of_items = [&](Op op) {
    Instruction maker{.op = op, .index = value->index};
    for (const Fact item : value->items) {
      maker.arguments.push_back(reg(item));
    }
    return out_.value(std::move(maker));
  };
  switch (value->form) {
    case Form::kFixed:
      return fixed_reg(value);
    case Form::kRecord:
      return out_.value({.op = Op::kRecord});
    case Form::kTuple:
      return made_of_items(Op::kMakeTuple);
    case Form::kSlice:
      return made_of_items(Op::kMakeSlice);
    case Form::kFunction:
      return made_of_items(Op::kMakeFunction);
    case Form::kLocal:
      return allocate(value);
    case Form::kChoice:
    case Form::kSum:
      return walk(value);
    default:
      return out_.value({.op = Op::kField, .index = value->column.value()});
  }
}

Fact Specialiser::emit(Instruction instruction, const Facts& arguments) {
  if (expanding_ != nullptr && ++size_ > kMostWritten) keep_as_it_is(expanding_);
  const bool searches = instruction.op == Op::kCompare && instruction.name.has(kSearches);
  instruction.arguments.clear();
  for (const Fact argument : arguments) {
    const bool is_searched = searches && !instruction.arguments.empty();
    instruction.arguments.push_back(
        is_searched && argument->is(Form::kFixed) ? fixed_reg(argument, true) : reg(argument));
  }
  const bool is_state = instruction.op == Op::kLoad;
  const Register value = instruction.result = out_.new_register();
  if (instruction.op == Op::kStore || instruction.op == Op::kSetItem ||
      instruction.op == Op::kSetAttribute || instruction.op == Op::kDeleteItem ||
      is_jump(instruction)) {
    instruction.result = kNoRegister;
  }
  out_.effect(std::move(instruction));
  Kinds kinds = kAnyKind;
  const auto& behaviours = subject_.inference.behaviours;
  if (const auto found = behaviours.find(frames_.back().current);
      found != behaviours.end() && found->second.result.objects.empty() &&
      found->second.result.kinds != 0) {
    kinds = found->second.result.kinds;
  }
  return folder_.keep({.reg = value, .kinds = kinds, .is_state = is_state});
}

Fact Specialiser::evaluate(const Instruction& instruction, std::span<const Fact> arguments) {
  if (instruction.op == Op::kLoad) {
    const Value& value = subject_.loop.facts[instruction.index].value;
    if (subject_.changing.contains(instruction.index) || !value.bound()) {
      return nullptr;
    }
    fixed.insert(instruction.index);
    return folder_.fixed(value, Origin::kVariable, instruction.index);
  }
  if (const Fact value = folder_.fold(instruction, arguments)) {
    if (instruction.op == Op::kFieldByName || instruction.name == Operation::kGetattr) note_gain();
    if (instruction.op != Op::kMove && !arguments.empty() && arguments[0]->is_structure()) {
      ++insights_;
    }
    return value;
  }
  if (const Fact value = look_into_local(instruction, arguments)) return value;
  return at_each_leaf(instruction, arguments);
}

Fact Specialiser::apply(Op op, std::string name, const Facts& arguments) {
  return apply({.op = op, .name = std::move(name)}, arguments);
}

Fact Specialiser::apply(const Instruction& instruction, const Facts& arguments) {
  const Op op = instruction.op;
  if (!state_) return folder_.literal(Value::none());
  if ((op == Op::kBinary || op == Op::kInPlace) && instruction.name == Operation::kPlus) {
    if (const Fact sum = add_tree(arguments[0], arguments[1])) return sum;
  }
  if (op == Op::kFieldByName && arguments[0]->is_fixed(kStr) &&
      std::ranges::count(instruction.constant.items(), arguments[0]->value) > 0) {
    note_gain();
    return apply(Op::kGetAttribute, std::string(arguments[0]->value.text()), {arguments[1]});
  }
  if (const Fact value = evaluate(instruction, arguments)) {
    // The analysis knows equal keys by their register. What turns out not to be used is dropped.
    const auto is_at_hand = [](Fact item) { return item->reg != kNoRegister; };
    const bool is_cheap = op == Op::kConstant || op == Op::kLoad || op == Op::kField ||
                          op == Op::kRecord || op == Op::kMakeTuple || op == Op::kMakeFunction;
    if (!is_cheap || !std::ranges::all_of(arguments, is_at_hand)) return value;
    Known placed = *value;
    placed.reg = reg(value);
    return folder_.keep(std::move(placed));
  }
  for (const auto attempt :
       {&Specialiser::make_local, &Specialiser::update_local, &Specialiser::make_iterator,
        &Specialiser::use_entry, &Specialiser::pick_entry, &Specialiser::merge_into,
        &Specialiser::copy_into_list, &Specialiser::copy_into_dict, &Specialiser::consume,
        &Specialiser::join_texts, &Specialiser::bisect, &Specialiser::distance,
        &Specialiser::call_known}) {
    if (const Fact value = (this->*attempt)(instruction, arguments)) return value;
  }
  return emit(instruction, arguments);
}

Fact Specialiser::call_function(FunctionIndex index, const Facts& arguments) {
  const Function& function = program_.functions[index];
  if (arguments.size() != function.captures + function.parameters) return nullptr;
  if (const Fact value = call_as_tree(index, arguments)) return value;
  if (subject_.kept.contains(frames_.back().current)) return nullptr;
  note_gain();
  return inline_call(index, arguments);
}

Fact Specialiser::call_known(const Instruction& call, const Facts& arguments) {
  if (!call.keywords.empty()) return nullptr;
  // Recursion ends where fixed structure does.
  if (call.op == Op::kCallFunction && std::ranges::any_of(arguments, [](Fact argument) {
        return argument->is(Form::kFixed) && argument->origin >= Origin::kVariable;
      })) {
    return call_function(call.index, arguments);
  }
  if (call.op != Op::kCall) return nullptr;
  const Fact callee = arguments[0];
  Facts rest(arguments.begin() + 1, arguments.end());
  if (callee->is(Form::kFunction)) {
    rest.insert(rest.begin(), callee->items.begin(), callee->items.end());
    return call_function(callee->index, rest);
  }
  if (callee->is_fixed(kinds_of(Kind::kFunction)) && callee->value.items().empty()) {
    return call_function(callee->value.number(), rest);
  }
  if (!callee->is_fixed(kinds_of(Kind::kLibrary))) return nullptr;
  const std::optional<Instruction> operation = operator_for(callee->value.text(), rest.size());
  if (!operation || (operation->op != Op::kBinary && operation->op != Op::kCompare)) {
    return nullptr;
  }
  note_gain();
  return apply(*operation, rest);
}

}  // namespace chunkwise::analysis
