#include "plan/route/logs.h"

#include <algorithm>

#include "program/operations.h"

namespace chunkwise::analysis {
namespace {

// Follows copies back to where a register's value comes from.
class Origins {
 public:
  explicit Origins(const Function& function)
      : function_(function), definitions_(sole_definitions(function)) {}

  std::optional<uint32_t> parameter(Register source) const {
    source = origin(source);
    return source < function_.parameters ? std::optional(source) : std::nullopt;
  }

  bool is_variable(Register source, VariableIndex variable) const {
    const Instruction* definition = definitions_[origin(source)];
    return definition != nullptr && definition->op == Op::kLoad && definition->index == variable;
  }

 private:
  Register origin(Register source) const {
    while (definitions_[source] != nullptr && definitions_[source]->op == Op::kMove) {
      source = definitions_[source]->arguments[0];
    }
    return source;
  }

  const Function& function_;
  std::vector<const Instruction*> definitions_;
};

}  // namespace

IndexSet hidden_state(const Loop& loop, const IndexSet& state) {
  IndexSet hidden;
  for (FunctionIndex index = 0; index < loop.given_functions; ++index) {
    if (index != loop.program.body) hidden.merge(variables_in(loop.program.functions[index]));
  }
  return hidden & state;
}

Arguments describe_arguments(const Loop& loop, const Inference& inference) {
  Arguments arguments;
  for (const Sink& sink : loop.program.sinks) {
    arguments.emplace_back(sink.keys + sink.operands);
  }
  const auto definitions = sole_definitions(loop.body());
  for_each_instruction(loop.body().body, [&](const Instruction& emit) {
    for (size_t i = 0; emit.op == Op::kEmit && i < emit.arguments.size(); ++i) {
      Argument& argument = arguments[emit.index][i];
      widen(argument.type, type_from(inference.heap, inference.of(emit).arguments[i]));
      argument.holds_loose_set |= inference.heap.holds_loose_set(inference.of(emit).arguments[i]);
      const Instruction* source = definitions[emit.arguments[i]];
      std::optional<ColumnIndex> column;
      if (source != nullptr && source->op == Op::kField) column = source->index;
      if (source != nullptr && source->op == Op::kLoad &&
          (source->index == loop.program.current_key ||
           (loop.group && loop.group->is_one_key && source->index == loop.group->label))) {
        column = loop.program.schema.key[0];
      }
      argument.is_leading_key &= column == loop.program.schema.key[0];
      if (column) argument.name = loop.program.schema.columns[*column].name;
    }
  });
  return arguments;
}

IndexSet changed_variables(const Inference& inference) {
  IndexSet changed = inference.rebound;
  for (const VariableIndex variable : inference.written) {
    if (inference.reach[variable].intersects(inference.mutated)) changed.insert(variable);
  }
  return changed;
}

bool needs_each_addend(const Sink& sink, const Function& handler) {
  bool starts_sum = false;
  for_each_instruction(handler.body, [&](const Instruction& instruction) {
    starts_sum |= instruction.op == Op::kAddAll && instruction.arguments.size() == 1;
  });
  return sink.fold == Fold::kSum && (sink.peek || starts_sum);
}

bool holds_code(const Type& type) {
  return has_shape(type, [](const Shape& shape) {
    return shape.kind == Kind::kFunction ||
           (shape.kind == Kind::kBuilt && is_callable(shape.names.at(0)));
  });
}

IndexSet variables_in(const Function& function) {
  IndexSet variables;
  for_each_instruction(function.body, [&](const Instruction& instruction) {
    if (instruction.op == Op::kLoad || instruction.op == Op::kStore ||
        instruction.op == Op::kIsBound) {
      variables.insert(instruction.index);
    }
  });
  return variables;
}

bool is_new_list(const Loop& loop, VariableIndex variable) {
  const VariableFacts& facts = loop.facts[variable];
  return loop.depth == 0 && variable < loop.given_variables && !loop.homes[variable] &&
         facts.shares_with.empty() && !facts.best_only && !facts.is_summarised &&
         facts.value.kind() == Kind::kList && facts.value.items().empty();
}

std::vector<Log> find_logs(const Split& split, const IndexSet& state, const IndexSet& excluded) {
  const Loop& loop = split.loop;
  // Code that calls a function is logged, with all that the function uses. So no fold has a part.
  const IndexSet hidden = hidden_state(loop, state & split.logged);
  // One stage completes the entries of all the dicts that a fused reader looks into.
  const IndexSet read_together = loop.reader ? IndexSet(loop.reader->dicts) & state : IndexSet();
  struct Part {
    IndexSet sinks;
    IndexSet variables;
  };
  std::vector<Part> parts;
  for (SinkIndex sink = 0; sink < loop.program.sinks.size(); ++sink) {
    const Function& handler = loop.program.functions[loop.program.sinks[sink].handler];
    // That of a Log::has_entries takes nothing.
    if (handler.parameters < loop.program.sinks[sink].keys) continue;
    Part part{{sink}, variables_in(handler) & state};
    const bool is_fold = !part.variables.empty() && !part.variables.intersects(split.logged);
    if (!is_fold) part.variables.merge(hidden);
    if (part.variables.intersects(read_together)) part.variables.merge(read_together);
    std::erase_if(parts, [&](const Part& other) {
      if (!other.variables.intersects(part.variables)) return false;
      part.sinks.merge(other.sinks);
      part.variables.merge(other.variables);
      return true;
    });
    if (!part.variables.empty()) parts.push_back(std::move(part));
  }
  std::vector<Log> logs;
  for (const auto& [sinks, variables] : parts) {
    const auto is_held = [&](VariableIndex index) { return loop.facts[index].held.has_value(); };
    const auto may_hold = [&](VariableIndex index) {
      const VariableFacts& facts = loop.facts[index];
      return facts.may_hold || facts.held_depth > 0 || !facts.used_after;
    };
    Log log{.sinks = {sinks.begin(), sinks.end()},
            .variables = {variables.begin(), variables.end()},
            .is_folded = !variables.intersects(split.logged)};
    log.must_stay = std::ranges::any_of(variables, is_held) || (!log.is_folded && split.logs_stop);
    log.may_hold = loop.facts[log.variables[0]].may_hold || is_held(log.variables[0]);
    log.is_large = loop.facts[log.variables[0]].is_large;
    log.must_stay |= log.is_large;
    if (variables.intersects(excluded)) log.sinks.clear();
    if (log.must_stay || !log.is_folded || std::ranges::all_of(variables, may_hold) ||
        (variables.size() == 1 && is_new_list(loop, log.variables[0]))) {
      logs.push_back(std::move(log));
    }
  }
  return logs;
}

void foresee_size(Log& log, const Program& program, const Arguments& arguments) {
  const auto keeps_all = [&](SinkIndex sink) { return program.sinks[sink].fold == Fold::kAll; };
  const auto follows_leading_key = [&](SinkIndex sink) {
    return std::ranges::any_of(std::span(arguments[sink]).first(program.sinks[sink].keys),
                               &Argument::is_leading_key);
  };
  log.grows_steadily = std::ranges::any_of(log.sinks, follows_leading_key) ||
                       std::ranges::any_of(log.sinks, keeps_all);
  bool may_skip = false;
  for (const Instruction& step : program.functions[program.body].body) {
    log.has_call_per_row |= !may_skip && step.op == Op::kEmit &&
                            std::ranges::count(log.sinks, step.index) != 0 &&
                            (keeps_all(step.index) ||
                             (follows_leading_key(step.index) && program.schema.key.size() == 1));
    for_each_within(step, [&](const Instruction& inner) { may_skip |= inner.op == Op::kReturn; });
  }
}

bool is_use_by_key(const Use& use) {
  return use.tests_membership() || use.is(Op::kGetItem) || use.is(Op::kSetItem) ||
         use.is(Op::kDeleteItem) ||
         use.calls({Operation::kGet, Operation::kSetDefault, Operation::kPop, Operation::kAdd,
                    Operation::kDiscard, Operation::kRemove});
}

Access access_of(const Function& handler, VariableIndex variable) {
  const Origins origins(handler);
  Access access;
  for_each_instruction(handler.body, [&](const Instruction& instruction) {
    for (size_t i = 0; instruction.op != Op::kMove && i < instruction.arguments.size(); ++i) {
      if (!origins.is_variable(instruction.arguments[i], variable)) continue;
      const Use use{&instruction, i};
      const bool has_key = is_use_by_key(use);
      const auto parameter =
          has_key || use.calls({Operation::kAppend}) ? origins.parameter(use.key()) : std::nullopt;
      if (!parameter) {
        access.has_others = true;
      } else if (!has_key) {
        access.items.push_back(*parameter);
      } else if (std::ranges::count(access.keys, *parameter) == 0) {
        access.keys.push_back(*parameter);
      }
    }
  });
  return access;
}

bool only_assigns(const Function& handler, VariableIndex dict) {
  const Origins origins(handler);
  size_t assignments = 0;
  for (const Instruction& step : handler.body) {
    if (step.op == Op::kReturn) break;
    if (step.op == Op::kMove || step.op == Op::kLoad || step.op == Op::kConstant) continue;
    if (step.op != Op::kSetItem || !origins.is_variable(step.arguments[0], dict) ||
        origins.parameter(step.arguments[1]) != 0 || origins.parameter(step.arguments[2]) != 1) {
      return false;
    }
    ++assignments;
  }
  return assignments == 1;
}

bool only_calls(const Function& handler, Operation method) {
  size_t calls = 0;
  for (const Instruction& step : handler.body) {
    if (step.op == Op::kReturn) break;
    if (step.op == Op::kMove || step.op == Op::kLoad || step.op == Op::kConstant) continue;
    if (!Use{&step}.calls({method})) return false;
    ++calls;
  }
  return calls == 1;
}

std::optional<uint32_t> only_appends(const Function& handler, VariableIndex list) {
  const Access access = access_of(handler, list);
  if (access.items.size() != 1 || !only_calls(handler, Operation::kAppend)) return std::nullopt;
  return access.items[0];
}

}  // namespace chunkwise::analysis
