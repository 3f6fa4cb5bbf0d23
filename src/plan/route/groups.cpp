#include "plan/route/groups.h"

#include <algorithm>
#include <set>

#include "analysis/edit.h"
#include "plan/classify/cell_writer.h"
#include "program/operations.h"
#include "transform/normalize/normalize.h"

namespace chunkwise::analysis {
namespace {

using Definitions = std::vector<const Instruction*>;

// What calling a library class without arguments gives. Unbound unless it is a container.
Value empty_of_class(std::string_view name) {
  static const std::map<std::string_view, Kind> kinds = {{"builtins.list", Kind::kList},
                                                         {"builtins.set", Kind::kSet},
                                                         {"builtins.dict", Kind::kDict},
                                                         {"collections.Counter", Kind::kCounter}};
  const auto found = kinds.find(name);
  return found == kinds.end() ? Value() : Value::of_items(found->second, {});
}

Value empty_made_by(const Instruction* maker, const Definitions& definitions) {
  if (maker == nullptr) return {};
  const bool calls = maker->op == Op::kCallLibrary && maker->keywords.empty();
  if (calls && maker->name == Operation::kDefaultDict && maker->arguments.size() == 1) {
    const Instruction* factory = definitions[maker->arguments[0]];
    const bool is_known = factory != nullptr && factory->op == Op::kConstant;
    return is_known ? Value::of_items(Kind::kDefaultDict, {factory->constant}) : Value();
  }
  if (!maker->arguments.empty()) return {};
  return empty_of_class(calls                        ? std::string_view(maker->name)
                        : maker->op == Op::kMakeList ? "builtins.list"
                        : maker->op == Op::kMakeSet  ? "builtins.set"
                        : maker->op == Op::kMakeDict ? "builtins.dict"
                                                     : "");
}

Value empty_from_factory(const Program& program, const Value& factory) {
  if (factory.kind() == Kind::kLibrary) return empty_of_class(factory.text());
  if (factory.kind() != Kind::kFunction) return {};
  const Function& function = program.functions[factory.number()];
  const Definitions definitions = sole_definitions(function);
  if (function.parameters > 0) return {};
  for (const Instruction& step : function.body) {
    if (step.op == Op::kReturn && !step.arguments.empty()) {
      return empty_made_by(definitions[step.arguments[0]], definitions);
    }
    if (step.op != Op::kConstant && !empty_made_by(&step, definitions).bound()) break;
  }
  return {};
}

// Parts a handler into its *opening*, which leads from the dict to a value, and the rest.
class Opening {
 public:
  // `empties` has the dict, and then each level's containers as far as they are known.
  Opening(const Function& handler, VariableIndex dict, std::vector<Value>& empties)
      : handler_(handler),
        dict_(dict),
        depth_(empties.size() - 1),
        empties_(empties),
        definitions_(sole_definitions(handler)) {}

  bool find() {
    for (const Instruction& step : handler_.body) {
      if (reached_ == depth_ || step.op == Op::kReturn) break;
      if (!follow(step) && !opens(step)) return false;
      ++length_;
    }
    if (reached_ < depth_) return true;
    bool fits = true;
    for (const Instruction& statement : std::span(handler_.body).subspan(length_)) {
      for_each_within(statement, [&](const Instruction& step) {
        if (follow(step)) return;
        has_rest_ |= step.op != Op::kReturn;
        fits &= (step.op != Op::kLoad && step.op != Op::kStore && step.op != Op::kIsBound) ||
                step.index != dict_;
        fits &= std::ranges::none_of(step.arguments, [&](Register each) {
          return level_of(each) < depth_ ||
                 (definitions_[each] && dropped_.contains(definitions_[each]));
        });
      });
    }
    return fits;
  }

  const std::vector<uint32_t>& path() const { return path_; }
  bool has_rest() const { return has_rest_; }

  Function opening() const {
    Function function = handler_;
    function.body.resize(length_);
    return function;
  }

  // In it, the dict's variable holds the value.
  Function rest() const {
    Function function = handler_;
    function.body = rest_of(handler_.body);
    return function;
  }

 private:
  static constexpr size_t kNoLevel = SIZE_MAX;

  size_t level_of(Register holder) const {
    const auto found = levels_.find(holder);
    return found == levels_.end() ? kNoLevel : found->second;
  }

  Register origin(Register source) const {
    while (definitions_[source] != nullptr && definitions_[source]->op == Op::kMove) {
      source = definitions_[source]->arguments[0];
    }
    return source;
  }

  // Whether `key` is the one argument at which this level's container is used.
  bool is_key(Register container, Register key) {
    const size_t level = level_of(container);
    key = origin(key);
    if (level >= depth_ || level > path_.size() || key >= handler_.parameters) return false;
    if (level == path_.size()) path_.push_back(key);
    return path_[level] == key;
  }

  bool reach(const Instruction& step, size_t level) {
    if (step.result != kNoRegister && definitions_[step.result] != &step) return false;
    if (step.result != kNoRegister) levels_[step.result] = level;
    reached_ = std::max(reached_, level);
    level == depth_ ? values_.insert(&step) : dropped_.insert(&step);
    return true;
  }

  // A step along the path that makes nothing itself.
  bool follow(const Instruction& step) {
    const std::vector<Register>& given = step.arguments;
    if (step.op == Op::kLoad && step.index == dict_) return reach(step, 0);
    if (step.op == Op::kMove && level_of(given[0]) != kNoLevel)
      return reach(step, level_of(given[0]));
    return step.op == Op::kGetItem && is_key(given[0], given[1]) &&
           reach(step, level_of(given[0]) + 1);
  }

  bool makes(Register container, Register key, Register value) {
    const Instruction* maker = definitions_[origin(value)];
    const Value empty = empty_made_by(maker, definitions_);
    if (!empty.bound() || !is_key(container, key) || !dropped_.insert(maker).second) return false;
    Value& known = empties_[level_of(container) + 1];
    if (!known.bound()) known = empty;
    return known == empty;
  }

  bool is_idle(const Instruction& step) const {
    return step.op == Op::kConstant || empty_made_by(&step, definitions_).bound() ||
           (step.op == Op::kMove && step.arguments[0] < handler_.parameters);
  }

  bool opens(const Instruction& step) {
    const Use use{&step};
    const std::vector<Register>& given = step.arguments;
    if (use.calls({Operation::kSetDefault})) {
      return given.size() == 3 && makes(given[0], given[1], given[2]) &&
             reach(step, level_of(given[0]) + 1);
    }
    if (Use{&step, 1}.tests_membership()) {
      return is_key(given[1], given[0]) && dropped_.insert(&step).second;
    }
    if (step.op != Op::kIf) return is_idle(step);
    const Instruction* test = definitions_[given[0]];
    if (test == nullptr || test->op != Op::kCompare || !dropped_.contains(test)) return false;
    const size_t absent = test->name == Operation::kIn ? 1 : 0;
    dropped_.insert(&step);
    return step.blocks[1 - absent].empty() &&
           std::ranges::all_of(step.blocks[absent], [&](const Instruction& inner) {
             if (inner.op != Op::kSetItem) {
               return is_idle(inner) && inner.result != kNoRegister &&
                      definitions_[inner.result] == &inner;
             }
             return level_of(inner.arguments[0]) == level_of(test->arguments[1]) &&
                    makes(inner.arguments[0], inner.arguments[1], inner.arguments[2]);
           });
  }

  Block rest_of(const Block& block) const {
    Block rest;
    for (const Instruction& step : block) {
      if (dropped_.contains(&step)) continue;
      Instruction& copy = rest.emplace_back(step);
      if (values_.contains(&step)) {
        copy = {.op = Op::kLoad, .result = step.result, .index = dict_, .line = step.line};
      }
      for (size_t i = 0; i < copy.blocks.size(); ++i) {
        copy.blocks[i] = rest_of(step.blocks[i]);
      }
    }
    return rest;
  }

  const Function& handler_;
  const VariableIndex dict_;
  const size_t depth_;
  std::vector<Value>& empties_;
  const Definitions definitions_;

  std::map<Register, size_t> levels_;
  std::vector<uint32_t> path_;
  std::set<const Instruction*> dropped_;  // From the rest.
  std::set<const Instruction*> values_;   // Those that give the value.
  size_t reached_ = 0;
  size_t length_ = 0;
  bool has_rest_ = false;
};

// Whether the dict is empty at loop entry, or has only values that are alike and empty. Notes
// those.
bool starts_with_empties(std::vector<Value>& empties) {
  const std::span<const Value> entries = entries_of(empties[0]);
  if (entries.empty()) return true;
  const Value& value = empties[1] = entries[1];
  for (size_t i = 1; i < entries.size(); i += 2) {
    if (entries[i] != value) return false;
  }
  return empties.size() == 2 && is_mutable_container(value.kind()) && entries_of(value).empty();
}

// Fills in what the dicts' factories make. False unless every level is made in one known way.
bool agrees_with_factories(const Program& program, std::vector<Value>& empties) {
  for (size_t level = 1; level < empties.size(); ++level) {
    const Value& outer = empties[level - 1];
    if (outer.kind() == Kind::kDefaultDict) {
      const Value made = empty_from_factory(program, outer.items().back());
      if (empties[level].bound() && empties[level] != made) return false;
      empties[level] = made;
    } else if (outer.kind() != Kind::kDict) {
      return false;
    }
  }
  return empties.back().bound();
}

}  // namespace

std::optional<Groups> find_groups(const Basis& basis, const Log& log, size_t depth) {
  const Loop& loop = *basis.split;
  const VariableIndex dict = log.variables[0];
  const VariableFacts& facts = loop.facts[dict];
  if (log.variables.size() > 1 || facts.held_depth < depth || !basis.in_order) {
    return std::nullopt;
  }
  if (!hidden_state(loop, {dict}).empty()) return std::nullopt;
  std::vector<Value> empties(depth + 1);
  empties[0] = facts.value;
  if (!starts_with_empties(empties)) return std::nullopt;
  Groups groups{basis, log, {}, loop.program};
  groups.log.sinks.clear();
  for (const SinkIndex index : log.sinks) {
    const Sink& sink = loop.program.sinks[index];
    Opening opening(loop.program.functions[sink.handler], dict, empties);
    if (loop.cell_sinks.contains(index) || !opening.find()) return std::nullopt;
    groups.paths[index] = opening.path();
    groups.makers.functions[sink.handler] = opening.opening();
    if (!opening.has_rest()) {
      if (sink.fold != Fold::kFirst || sink.keys != opening.path().size()) return std::nullopt;
      continue;
    }
    groups.log.sinks.push_back(index);
    const Function& rest = groups.basis.split->program.functions[sink.handler] = opening.rest();
    IndexSet used;
    for (const Instruction& statement : rest.body) {
      used.merge(read_in(statement));
    }
    for (const uint32_t key : opening.path()) {
      groups.basis.arguments[index][key].is_unused = !used.contains(key);
    }
  }
  if (groups.log.sinks.empty() || !agrees_with_factories(loop.program, empties))
    return std::nullopt;
  VariableFacts group = facts.derived(empties.back(), true);
  group.may_hold = true;
  groups.basis.split->facts[dict] = std::move(group);
  return groups;
}

}  // namespace chunkwise::analysis
