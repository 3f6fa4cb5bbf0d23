#include "plan/route/unread_columns.h"

#include <algorithm>

#include "program/operations.h"
#include "program/packing.h"

namespace chunkwise::analysis {
namespace {

// Whether it neither compares, hashes, shows nor hands on the records in its arguments.
// `has_records` tells that of an argument.
bool only_moves_records(const Instruction& step, const Behaviour& behaviour, const Heap& heap,
                        const std::function<bool(size_t)>& has_records) {
  const size_t count = step.arguments.size();
  const auto has_key_function = [&] {
    const auto key = std::ranges::find(step.keywords, "key");
    if (key == step.keywords.end()) return false;
    const Abstract& function = behaviour.arguments[count - (step.keywords.end() - key)];
    return function.kinds == 0 && heap.object_kinds(function.objects) == kinds_of(Kind::kFunction);
  };
  switch (step.op) {
    case Op::kMove:
    case Op::kStore:
    case Op::kIf:
    case Op::kForEach:
    case Op::kUnpack:
    case Op::kMakeTuple:
    case Op::kMakeList:
    case Op::kMakeObject:
    case Op::kSetAttribute:
      // Going through a record, or unpacking one, gives only names.
      return true;
    case Op::kGetAttribute:
      return (behaviour.arguments[0].kinds & kRecord) == 0 ||
             heap.program().record_schema().find(step.name).has_value();
    case Op::kUnary:
      return step.name.has(kTestsTruth);
    case Op::kCompare:
      return step.name.has(kIdentifies) && !(has_records(0) && has_records(1));
    case Op::kGetItem:
    case Op::kSetItem:
      return !has_records(1) && (behaviour.arguments[0].kinds & kRecord) == 0;
    case Op::kCallMethod:
      if (step.name == Operation::kSort) return has_key_function();
      return (behaviour.arguments[0].kinds & kRecord) == 0 &&
             (among(step.name, {Operation::kAppend, Operation::kAppendLeft, Operation::kPopLeft}) ||
              (count == 1 && among(step.name, {Operation::kPop, Operation::kClear})));
    case Op::kCallLibrary:
      if (among(step.name, {Operation::kSorted, Operation::kMin, Operation::kMax}))
        return has_key_function();
      return among(step.name, {Operation::kLen, Operation::kEnumerate, Operation::kZip,
                               Operation::kList, Operation::kReversed, Operation::kDeque,
                               Operation::kItertoolsPairwise, Operation::kIter, Operation::kNext});
    default:
      return false;
  }
}

}  // namespace

Value blank_of(const Column& column) {
  const Kind kind = kind_of(column.type);
  if (kind == Kind::kStr) return Value::str("");
  return kind == Kind::kInt || kind == Kind::kTimestamp ? Value::of_number(kind, 0) : Value();
}

IndexSet unread_columns(const Loop& loop, const Inference& inference, const IndexSet& own) {
  const auto holds_records = [&](const Abstract& value) {
    return (inference.heap.everything_in(value).kinds & kRecord) != 0;
  };
  if (inference.has_refusals() || inference.reads_whole_records) return {};
  for (VariableIndex variable = 0; variable < inference.variables.size(); ++variable) {
    if (!own.contains(variable) && holds_records(inference.variables[variable])) return {};
  }
  const Schema& schema = loop.program.record_schema();
  IndexSet unread;
  for (const ColumnIndex column : loop.program.record_columns) {
    if (blank_of(schema.columns[column]).bound()) unread.insert(column);
  }
  for (const auto& [step, behaviour] : inference.behaviours) {
    if (std::ranges::none_of(behaviour.arguments, holds_records)) continue;
    const auto has_records = [&](size_t i) { return holds_records(behaviour.arguments[i]); };
    if (!only_moves_records(*step, behaviour, inference.heap, has_records)) return {};
    if (const auto column = step->op == Op::kGetAttribute ? schema.find(step->name) : std::nullopt)
      unread.erase(*column);
  }
  return unread;
}

}  // namespace chunkwise::analysis
