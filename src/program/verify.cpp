#include "program/verify.h"

#include <algorithm>

#include "base/error.h"
#include "program/op_traits.h"

namespace chunkwise {
namespace {

constexpr uint32_t kMaxRegisters = 1 << 20;

void require(bool holds, std::string_view what) {
  if (!holds) throw Error(ErrorCode::kCorrupt, "a piece program is invalid: {}", what);
}

class FunctionVerifier {
 public:
  FunctionVerifier(const Program& program, const Function& function, bool is_finished)
      : program_(program), function_(function), is_finished_(is_finished) {}

  void run() {
    require(function_.registers <= kMaxRegisters, "a function has too many registers");
    require(uint64_t{function_.captures} + function_.parameters <= function_.registers,
            "a function has fewer registers than parameters");
    check(function_.body);
  }

 private:
  void check(const Block& block) {
    for (const Instruction& instruction : block) {
      require(instruction.op <= Op::kAddAll, "an unknown op");
      // A rewrite may mark what it wants to keep by an emit that has no sink.
      if (is_finished_ || instruction.op != Op::kEmit) check(instruction);
    }
  }

  void check(const Instruction& instruction) {
    const OpTraits& traits = traits_of(instruction.op);
    const auto expect = [&](bool holds, std::string_view part) {
      if (holds) return;
      require(false, fmt::format("wrong {} of `{}` in {}, line {}", part, traits.name,
                                 function_.name, instruction.line.line));
    };
    const auto in_frame = [&](Register r) { return r < function_.registers; };
    const size_t count = instruction.arguments.size();
    expect(count >= traits.min_arguments && count <= traits.max_arguments &&
               std::ranges::all_of(instruction.arguments, in_frame),
           "arguments");
    expect(instruction.result == kNoRegister || in_frame(instruction.result), "result");
    expect(instruction.blocks.size() == traits.blocks, "blocks");
    expect(traits.names.empty() ||
               (instruction.name.text().find(',') == std::string::npos &&
                traits.names.find("," + instruction.name.text() + ",") != std::string_view::npos),
           "name");
    expect(index_is_valid(instruction, traits.index), "index");
    expect(
        instruction.keywords.size() + traits.min_arguments <= count && arity_is_valid(instruction),
        "number of arguments");

    if (traits.index == IndexUse::kNewLabel) enclosing_.push_back(&instruction);
    for (const Block& block : instruction.blocks) {
      check(block);
    }
    if (traits.index == IndexUse::kNewLabel) enclosing_.pop_back();
  }

  bool index_is_valid(const Instruction& instruction, IndexUse use) const {
    const auto target = std::ranges::find(enclosing_, instruction.index, &Instruction::index);
    switch (use) {
      case IndexUse::kColumn:
        return instruction.index < program_.schema.columns.size();
      case IndexUse::kVariable:
        return instruction.index < program_.variables.size();
      case IndexUse::kClass:
        return instruction.index < program_.classes.size();
      case IndexUse::kFunction:
        return instruction.index < program_.functions.size();
      case IndexUse::kSink:
        return instruction.index < program_.sinks.size();
      case IndexUse::kBox:
        return instruction.index < program_.boxes.size();
      case IndexUse::kNewLabel:
        return target == enclosing_.end();
      case IndexUse::kLabel:
        return target != enclosing_.end() &&
               (instruction.op == Op::kLeave || (*target)->op != Op::kBlock);
      case IndexUse::kCount:
        return instruction.index <= kMaxRegisters;
      case IndexUse::kNone:
        break;
    }
    return true;
  }

  bool arity_is_valid(const Instruction& instruction) const {
    const size_t count = instruction.arguments.size();
    switch (instruction.op) {
      case Op::kRecord:
        return std::ranges::mismatch(program_.record_schema().columns, program_.schema.columns)
                   .in1 == program_.record_schema().columns.end();
      case Op::kMakeDict:
        return count % 2 == 0;
      case Op::kMakeObject:
        return count == instruction.keywords.size();
      case Op::kMakeRecord:
        return count == instruction.keywords.size() &&
               std::ranges::all_of(instruction.keywords, [&](const std::string& name) {
                 return program_.record_schema().find(name).has_value();
               });
      case Op::kMakeFunction:
        return count == program_.functions[instruction.index].captures;
      case Op::kCallFunction: {
        const Function& callee = program_.functions[instruction.index];
        return count == size_t{callee.captures} + callee.parameters && instruction.keywords.empty();
      }
      case Op::kEmit: {
        const Sink& sink = program_.sinks[instruction.index];
        return count == size_t{sink.keys} + sink.operands;
      }
      default:
        return true;
    }
  }

  const Program& program_;
  const Function& function_;
  const bool is_finished_;
  std::vector<const Instruction*> enclosing_;
};

void verify_schema(const Schema& schema, std::span<const ColumnIndex> used) {
  const auto& columns = schema.columns;
  const auto is_column = [&](ColumnIndex index) { return index < columns.size(); };
  require(!schema.key.empty() && std::ranges::all_of(schema.key, is_column) &&
              std::ranges::all_of(used, is_column),
          "a column is out of range");
  for (const Column& column : columns) {
    require(column.type <= ColumnType::kTimedelta, "a column is of no known type");
  }
}

void verify_sink(const Program& program, const Sink& sink) {
  const size_t functions = program.functions.size();
  require(sink.fold <= Fold::kBest, "a sink has no known fold");
  require(sink.keys <= kMaxRegisters && sink.operands <= kMaxRegisters, "a sink is too wide");
  require(sink.fold < Fold::kSum || sink.operands > 0, "a fold lacks its operand");
  require(sink.handler < functions && sink.limit.value_or(0) < functions &&
              sink.peek.value_or(0) < functions,
          "a sink's function is out of range");
}

}  // namespace

void verify(const Program& program) {
  verify_schema(program.schema, {});
  verify_schema(program.record_schema(), program.record_columns);
  const auto is_function = [&](FunctionIndex index) { return index < program.functions.size(); };
  for (const FunctionIndex entry : {program.body, program.finish.value_or(program.body),
                                    program.closing ? program.closing->function : program.body}) {
    require(is_function(entry) && program.functions[entry].captures == 0 &&
                program.functions[entry].parameters == 0,
            "the body or finish is missing, or takes arguments");
  }
  for (const Variable& variable : program.variables) {
    require(variable.role <= Role::kPerKey, "a variable has no known role");
  }
  if (program.current_key) {
    require(*program.current_key < program.variables.size() &&
                program.variables[*program.current_key].role == Role::kPerKey,
            "the current key is not a per-key variable");
  }
  if (program.closing) {
    require(program.closing->label < program.variables.size() &&
                program.variables[program.closing->label].role == Role::kCarried,
            "the label of its groups is not carried");
  }
  for (const Sink& sink : program.sinks) {
    verify_sink(program, sink);
  }
  for (const Class& type : program.classes) {
    require(type.kind <= ClassKind::kSecondRecord, "a class is of no known kind");
    require(type.table
                ? type.kind == ClassKind::kSecondRecord &&
                      std::ranges::equal(type.fields, type.table->columns, {}, {}, &Column::name)
                : type.kind != ClassKind::kSecondRecord,
            "a class does not fit its table");
    for (const auto* table : {&type.methods, &type.properties}) {
      for (const auto& [name, function] : *table) {
        require(is_function(function), "a method is out of range");
      }
    }
  }
  for (const Function& function : program.functions) {
    FunctionVerifier(program, function, /*is_finished=*/true).run();
  }
}

void verify_functions(const Program& program) {
  for (const Function& function : program.functions) {
    FunctionVerifier(program, function, /*is_finished=*/false).run();
  }
}

}  // namespace chunkwise
