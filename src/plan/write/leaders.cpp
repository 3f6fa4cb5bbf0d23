#include "plan/write/leaders.h"

#include <algorithm>

#include "program/operations.h"
#include "transform/normalize/normalize.h"

namespace chunkwise::analysis {
namespace {

bool is_whole(const Type& type) {
  return !has_shape(type, [](const Shape& shape) {
    return shape.kind < Kind::kBool || shape.kind > Kind::kBigInt;
  });
}

bool is_int_or_str(const Type& type) {
  const auto is_str = [](const Shape& shape) { return shape.kind == Kind::kStr; };
  return is_whole(type) || std::ranges::all_of(type.shapes, is_str);
}

// Whether any two such keys compare, so that dropping some hides no exception.
bool is_ordered(const Type& type) {
  if (type.shapes.size() != 1 || type.shapes[0].kind != Kind::kTuple) return is_int_or_str(type);
  return std::ranges::all_of(type.shapes[0].parts, is_ordered);
}

// Whether the handler uses its key only to find an entry of `variable`. It then adds the group's
// total to a start that is the same for all.
bool treats_keys_alike(const Function& handler, VariableIndex variable) {
  const Access access = access_of(handler, variable);
  IndexSet keys{0};
  bool alike = !access.has_others && access.items.empty() && access.keys == std::vector{0U};
  for_each_instruction(handler.body, [&](const Instruction& step) {
    for (size_t i = 0; i < step.arguments.size(); ++i) {
      if (!keys.contains(step.arguments[i])) continue;
      if (step.op == Op::kMove) keys.insert(step.result);
      const bool is_index = i == 1 && (step.op == Op::kGetItem || step.op == Op::kSetItem ||
                                       Use{&step}.calls({Operation::kGet, Operation::kSetDefault}));
      alike &= step.op == Op::kMove || is_index || (i == 0 && Use{&step, 1}.tests_membership());
    }
  });
  return alike;
}

bool is_keyed_by_leading_key(const Loop& loop, SinkIndex sink) {
  const auto definitions = sole_definitions(loop.body());
  bool is_keyed = true;
  for (const Function& function : loop.program.functions) {
    for_each_instruction(function.body, [&](const Instruction& emit) {
      if (emit.op != Op::kEmit || emit.index != sink) return;
      const Instruction* key = &function == &loop.body() ? definitions[emit.arguments[0]] : nullptr;
      is_keyed &=
          key != nullptr && key->op == Op::kField && key->index == loop.program.schema.key[0];
    });
  }
  return is_keyed;
}

}  // namespace

void mark_leaders(const Loop& loop, const Arguments& arguments, std::vector<Log>& logs) {
  for (Log& log : logs) {
    if (loop.depth > 0 || loop.program.job_schema || log.must_stay || !log.is_folded ||
        log.sinks.size() != 1 || log.variables.size() != 1) {
      continue;
    }
    const VariableIndex variable = log.variables[0];
    const VariableFacts& facts = loop.facts[variable];
    const Sink& sink = loop.program.sinks[log.sinks[0]];
    if (facts.leaders.count == 0 || loop.program.variables[variable].role != Role::kDriver ||
        sink.fold != Fold::kSum || sink.keys != 1 || sink.operands != 1) {
      continue;
    }
    const Type& key = arguments[log.sinks[0]][0].type;
    if (!is_whole(arguments[log.sinks[0]][1].type) ||
        (facts.leaders.keeps_ties && !is_ordered(key)) ||
        !treats_keys_alike(loop.program.functions[sink.handler], variable)) {
      continue;
    }
    log.leaders = facts.leaders;
    log.leaders.by_leading_key = is_int_or_str(key) && is_keyed_by_leading_key(loop, log.sinks[0]);
  }
}

}  // namespace chunkwise::analysis
