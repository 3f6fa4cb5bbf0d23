#include <fmt/format.h>

#include "program/op_traits.h"
#include "program/program.h"

namespace chunkwise {
namespace {

constexpr std::string_view kRoles[] = {"driver", "constant", "carried", "per-key"};
constexpr std::string_view kFolds[] = {"all", "first", "last", "sum", "exact sum", "best"};

// Programs are also printed to see why they do not verify, so an index may be out of range.
template <class Named>
std::string name_at(const std::vector<Named>& things, uint32_t index) {
  return index < things.size() ? things[index].name : "?";
}

std::string subject_of(const Program& program, const Instruction& instruction) {
  const uint32_t index = instruction.index;
  switch (traits_of(instruction.op).index) {
    case IndexUse::kColumn:
      return name_at(program.schema.columns, index);
    case IndexUse::kVariable:
      return name_at(program.variables, index);
    case IndexUse::kClass:
      return name_at(program.classes, index);
    case IndexUse::kFunction:
      return fmt::format("f{}", index);
    case IndexUse::kSink:
      return fmt::format("s{}", index);
    case IndexUse::kBox:
      return index < program.boxes.size() ? to_string(program.boxes[index].type) : "?";
    case IndexUse::kCount:
      return std::to_string(index);
    case IndexUse::kNewLabel:
    case IndexUse::kLabel:
      return fmt::format("L{}", index);
    case IndexUse::kNone:
      break;
  }
  return instruction.op == Op::kConstant ? to_string(instruction.constant)
                                         : instruction.name.text();
}

void print(const Program& program, const Block& block, size_t indent, std::string& out) {
  for (const Instruction& instruction : block) {
    out.append(indent, ' ');
    if (instruction.result != kNoRegister) out += fmt::format("%{} = ", instruction.result);
    out += traits_of(instruction.op).name;
    if (const auto subject = subject_of(program, instruction); !subject.empty()) {
      out += " " + subject;
    }
    size_t left = instruction.arguments.size();
    for (const Register argument : instruction.arguments) {
      const auto& keywords = instruction.keywords;
      out += fmt::format(" {}%{}",
                         left <= keywords.size() ? keywords[keywords.size() - left] + "=" : "",
                         argument);
      --left;
    }
    out += instruction.blocks.empty() ? "\n" : ":\n";
    for (size_t i = 0; i < instruction.blocks.size(); ++i) {
      if (i > 0 && !instruction.blocks[i].empty()) {
        out.append(indent, ' ') += instruction.op == Op::kIf ? "else:\n" : "except:\n";
      }
      print(program, instruction.blocks[i], indent + 2, out);
    }
  }
}

}  // namespace

std::string to_string(const Program& program) {
  std::string out;
  for (const Variable& variable : program.variables) {
    out += fmt::format("{} {}: {}\n", kRoles[static_cast<size_t>(variable.role)], variable.name,
                       to_string(variable.type));
  }
  for (size_t i = 0; i < program.sinks.size(); ++i) {
    const Sink& sink = program.sinks[i];
    out +=
        fmt::format("sink s{} {}: {}, {} keys, {} operands, handler f{}\n", i, sink.name,
                    kFolds[static_cast<size_t>(sink.fold)], sink.keys, sink.operands, sink.handler);
  }
  for (size_t i = 0; i < program.functions.size(); ++i) {
    const Function& function = program.functions[i];
    out += fmt::format("function f{} {}, {} captures, {} parameters:\n", i, function.name,
                       function.captures, function.parameters);
    print(program, function.body, 2, out);
  }
  return out;
}

}  // namespace chunkwise
