// Attributes that are the same in every instance and never assigned: an object's settings, such as
// a window's length. Reading one does not depend on the object, so it becomes a read of a variable.
// The analysis then sees accumulators that are only written, where it saw state that is read too.
#include <algorithm>

#include "frontend/lower/lowerer.h"
#include "frontend/lower/sharing.h"
#include "program/compare.h"

namespace chunkwise {
namespace {

// Where the instances of one class get one attribute from.
struct AttributeSources {
  size_t instances = 0;             // Those that have it.
  std::vector<Value> values;        // At loop entry.
  std::vector<Instruction> makers;  // In constructors: each a kConstant, a kLoad or something else.
};

using SettingSource = std::variant<std::monostate, Instruction, Value>;

class AttributeCensus {
 public:
  explicit AttributeCensus(const LoweredLoop& loop) : loop_(loop) {
    for (const VariableFacts& facts : loop.facts) {
      count(facts.value);
      if (facts.held) count_unseen({facts.held->key, facts.held->value});
    }
    if (loop.source) count_unseen({loop.source->key, loop.source->value});
    for (const Function& function : loop.program.functions) {
      count(function);
    }
  }

  // A kConstant or kLoad that gives the attribute for all of `classes`, or its one value at entry.
  SettingSource source(const std::set<uint32_t>& classes, const std::string& name) {
    std::vector<Value> values;
    std::vector<Instruction> makers;
    for (const uint32_t type : classes) {
      const AttributeSources& sources = attributes_[{type, name}];
      if (sources.instances != instances_[type] || assigned_.contains(name)) return {};
      values.insert(values.end(), sources.values.begin(), sources.values.end());
      makers.insert(makers.end(), sources.makers.begin(), sources.makers.end());
    }
    // Each instance may have a NaN of its own.
    if (std::ranges::any_of(values, holds_nan)) return {};
    if (makers.empty()) {
      const bool alike =
          !values.empty() && std::ranges::count(values, values[0]) == std::ssize(values);
      return alike ? SettingSource(values[0]) : SettingSource();
    }
    const Instruction& first = makers.front();
    const bool steady =
        first.op == Op::kConstant || (first.op == Op::kLoad && !stored_.contains(first.index));
    const bool alike = std::ranges::all_of(makers, [&](const Instruction& each) {
      return each.op == first.op && each.index == first.index && each.constant == first.constant;
    });
    if (!steady || !alike) return {};
    const Value& value = first.op == Op::kLoad ? loop_.facts[first.index].value : first.constant;
    const bool agree = values.empty() || (value.kind() < Kind::kTuple &&
                                          std::ranges::count(values, value) == std::ssize(values));
    return agree && value.bound() ? SettingSource(first) : SettingSource();
  }

 private:
  void count(const Value& value) {
    const std::span<const Value> items = value.items();
    if (value.kind() == Kind::kObject) {
      const auto type = static_cast<uint32_t>(value.number());
      ++instances_[type];
      for (size_t i = 0; i + 1 < items.size(); i += 2) {
        AttributeSources& sources = attributes_[{type, std::string(items[i].text())}];
        ++sources.instances;
        if (sources.values.empty() || sources.values.back() != items[i + 1])
          sources.values.push_back(items[i + 1]);
      }
    }
    for (const Value& item : items) {
      count(item);
    }
  }

  // The instances in a held collection, whose attributes may be anything.
  void count_unseen(const std::vector<Type>& types) {
    for (const Type& type : types) {
      for (const Shape& shape : type.shapes) {
        if (shape.kind == Kind::kObject) ++instances_[static_cast<uint32_t>(shape.number)];
        count_unseen(shape.parts);
      }
    }
  }

  // Only a register that is assigned once is ever the result of a kConstant or a kLoad.
  void count(const Function& function) {
    std::map<Register, Instruction> simple;
    for_each_instruction(function.body, [&](const Instruction& instruction) {
      if (instruction.op == Op::kConstant || instruction.op == Op::kLoad)
        simple[instruction.result] = instruction;
      if (instruction.op == Op::kConstant) count(instruction.constant);
      if (instruction.op == Op::kStore) stored_.insert(instruction.index);
      if (instruction.op == Op::kSetAttribute) assigned_.insert(instruction.name);
      if (instruction.op != Op::kMakeObject) return;
      ++instances_[instruction.index];
      for (size_t i = 0; i < instruction.keywords.size(); ++i) {
        AttributeSources& sources = attributes_[{instruction.index, instruction.keywords[i]}];
        ++sources.instances;
        sources.makers.push_back(simple[instruction.arguments[i]]);
      }
    });
  }

  const LoweredLoop& loop_;
  std::map<uint32_t, size_t> instances_;  // By class: at entry, and places that make one.
  std::map<std::pair<uint32_t, std::string>, AttributeSources> attributes_;
  std::set<VariableIndex> stored_;
  Names assigned_;
};

// `direct`, but a stop where the object of `read` is None.
Instruction unless_none(Function& function, const Instruction& read, const Instruction& direct) {
  const Register none = function.new_register();
  const Register test = function.new_register();
  Block steps = {
      {.op = Op::kConstant, .result = none, .constant = Value::none()},
      {.op = Op::kCompare, .result = test, .arguments = {read.arguments[0], none}, .name = "is"},
      {.op = Op::kIf, .arguments = {test}, .blocks = {{{.op = Op::kStop}}, {}}},
      direct};
  for_each_instruction(steps, [&](Instruction& step) { step.line = read.line; });
  // Labels count up from zero, and this block encloses no other.
  return {.op = Op::kBlock, .index = UINT16_MAX, .blocks = {std::move(steps)}, .line = read.line};
}

bool is_scalar(const Value& value) {
  return value.kind() < Kind::kTuple;
}

}  // namespace

void Lowerer::read_settings_directly() {
  const LoweredLoop& loop = result_.lowered;
  const auto is_plain = [](const VariableFacts& facts) {
    return facts.opaque.empty() && facts.shares_with.empty();
  };
  if (program_.classes.empty() || !std::ranges::all_of(loop.facts, is_plain)) return;
  ClassFlow flow(loop);
  if (flow.is_lost()) return;
  AttributeCensus census(loop);
  std::map<std::pair<std::set<uint32_t>, std::string>, VariableIndex> copies;
  for (FunctionIndex function = 0; function < program_.functions.size(); ++function) {
    for_each_instruction(program_.functions[function].body, [&](Instruction& read) {
      if (read.op != Op::kGetAttribute) return;
      const auto [classes, rest] = flow.of(function, read.arguments[0]);
      const auto may_be = [&](ClassKind kind) {
        return std::ranges::any_of(
            classes, [&](uint32_t type) { return program_.classes[type].kind == kind; });
      };
      // A stop in place of an AttributeError would hide the handler from the analysis.
      if (rest.other || (rest.none && assumptions_.catches) || may_be(ClassKind::kEnum)) return;
      const auto source = census.source(classes, read.name);
      Instruction direct{.op = Op::kLoad};
      if (const auto* maker = std::get_if<Instruction>(&source)) {
        direct = *maker;
      } else if (const auto* value = std::get_if<Value>(&source)) {
        // A named tuple's field can also be reached without its name, and changed.
        const bool is_watched = (value->kind() == Kind::kList || value->kind() == Kind::kDict) &&
                                !may_be(ClassKind::kNamedTuple);
        const bool copies_will_do =
            is_scalar(*value) || (std::ranges::all_of(value->items(), is_scalar) &&
                                  (value->kind() == Kind::kTuple || is_watched) &&
                                  attribute_is_only_looked_at(program_, read.name));
        if (!copies_will_do && !copies.contains({classes, read.name})) return;
        const auto [copy, added] = copies.try_emplace({classes, read.name}, origins_.size());
        if (added) {
          result_.places.push_back(Place::fixed(to_python(*value, result_.definitions)));
          program_.variables.push_back({.name = read.name});
          origins_.push_back({.innermost = 0, .outermost = nest_.size()});
          describe_value(copy->second);
        }
        direct.index = copy->second;
      } else {
        return;
      }
      direct.result = read.result;
      direct.line = read.line;
      read = rest.none ? unless_none(program_.functions[function], read, direct) : direct;
    });
  }
}

}  // namespace chunkwise
