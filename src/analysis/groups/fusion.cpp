#include "analysis/groups/fusion.h"

#include <algorithm>

#include "analysis/classify/cell_writer.h"
#include "analysis/classify/keyed.h"
#include "analysis/classify/sharing.h"
#include "analysis/route/logs.h"
#include "analysis/survey.h"
#include "program/op_traits.h"

namespace chunkwise {
namespace {

using namespace analysis;  // NOLINT(google-build-using-namespace)

// Gives the builder's parts the numbers that they have in the reader's program.
class Renumbering {
 public:
  Renumbering(LoweredLoop& reader, const Program& builder, std::span<const uint32_t> classes)
      : variables(reader.facts.size()),
        functions_(reader.program.functions.size()),
        labels_(Loop(reader).labels + 2),
        classes_(classes) {
    std::vector<std::string>& files = reader.program.files;
    for (const std::string& file : builder.files) {
      files_.push_back(std::ranges::find(files, file) - files.begin());
      if (files_.back() == files.size()) files.push_back(file);
    }
  }

  // Two labels that neither program uses.
  uint32_t spare_label(uint32_t which) const { return labels_ - 1 - which; }

  Value of(const Value& value) const {
    if (value.kind() < Kind::kTuple || value.kind() == Kind::kLibrary) return value;
    std::vector<Value> items;
    std::ranges::transform(value.items(), std::back_inserter(items),
                           [&](const Value& item) { return of(item); });
    if (value.kind() == Kind::kBuilt) {
      if (value.text() == "class") items = {Value::integer(classes_[items.at(0).number()])};
      return Value::of_text(Kind::kBuilt, std::string(value.text()), std::move(items));
    }
    const int64_t number = value.kind() == Kind::kObject     ? classes_[value.number()]
                           : value.kind() == Kind::kFunction ? value.number() + functions_
                                                             : value.number();
    return Value::of_items(value.kind(), std::move(items), number);
  }

  Function of(Function function) const {
    for_each_instruction(function.body, [&](Instruction& step) {
      step.constant = of(step.constant);
      step.line.file = files_.at(step.line.file);
      const IndexUse use = traits_of(step.op).index;
      if (use == IndexUse::kVariable) step.index += variables;
      if (use == IndexUse::kFunction) step.index += functions_;
      if (use == IndexUse::kClass) step.index = classes_[step.index];
      if (use == IndexUse::kLabel || use == IndexUse::kNewLabel) step.index += labels_;
    });
    return function;
  }

  const VariableIndex variables;

 private:
  const FunctionIndex functions_;
  const uint32_t labels_;
  const std::span<const uint32_t> classes_;
  std::vector<uint32_t> files_;
};

// Writes the reader's body as a loop over the dict's entries.
void write_entry_loop(Block turn, VariableIndex dict, const Renumbering& numbers, Function& body,
                      Builder& out) {
  const Register entry = out.new_register();
  const uint32_t next = numbers.spare_label(0);
  rewrite(body, turn, [&](const Instruction& step, Builder& inner) {
    if (step.op == Op::kReturn) inner.effect({.op = Op::kLeave, .index = next});
    if (step.op == Op::kField) {
      inner.move(step.result, inner.get_item(entry, inner.constant(Value::integer(step.index))));
    }
    return step.op == Op::kReturn || step.op == Op::kField;
  });
  out.nest(
      {.op = Op::kForEach,
       .result = entry,
       .arguments = {out.call_method("items", {out.load(dict)})},
       .index = numbers.spare_label(1)},
      {[&] { out.nest({.op = Op::kBlock, .index = next}, {[&] { out.keep(std::move(turn)); }}); }});
}

bool only_reads(const LoweredLoop& fused) {
  const Survey survey(fused);
  const auto& [loop, inference] = survey;
  IndexSet parts;
  for (const VariableIndex dict : fused.fusion->dicts) {
    parts.merge(inference.heap.mutable_reach(inference.variables[dict]));
  }
  bool reads = true;
  for_each_within(loop.body().body.at(1), [&](const Instruction& step) {
    reads &= !(inference.of(step).mutated | inference.of(step).filled).intersects(parts);
  });
  for (VariableIndex variable = 0; variable < loop.facts.size(); ++variable) {
    reads &= !loop.facts[variable].used_after || !inference.reach[variable].intersects(parts);
  }
  return reads;
}

}  // namespace

std::optional<BuiltDicts> find_built_dicts(const LoweredLoop& lowered) {
  Loop loop(lowered);
  fix_set_orders(loop);
  // What follows such a step would be left out here, though a plan may find a way to run it.
  if (Inference(loop).has_refusals()) return std::nullopt;
  normalize(loop);
  const Inference inference(loop);
  if (!inference.captured.empty()) return std::nullopt;
  BuiltDicts built{.at_leading_key = true};
  for (const VariableIndex variable : inference.written) {
    const VariableFacts& facts = loop.facts[variable];
    if (!facts.used_after) continue;
    if (variable >= lowered.facts.size() || (kinds_of(facts.value.kind()) & kDicts) == 0 ||
        !entries_of(facts.value).empty() || inference.rebound.contains(variable) ||
        !keeps_to_itself(inference, variable)) {
      return std::nullopt;
    }
    const Object& dict = inference.heap[*inference.variables[variable].objects.begin()];
    HeldShape shape{.empty = Value::of_items(facts.value.kind(), {}),
                    .key = type_from(inference.heap, dict.keys),
                    .value = type_from(inference.heap, inference.heap.item(dict, nullptr)),
                    .format = {.key = Packing(), .value = Packing()}};
    if (holds_code(shape.key) || holds_code(shape.value)) return std::nullopt;
    built.variables.push_back(variable);
    built.shapes.push_back(std::move(shape));
    const auto cell = find_cell(loop, inference, variable, leading_key_registers(loop));
    built.at_leading_key &= cell && !cell->is_nested;
    built.has_tuple_keys |= cell && cell->position;
  }
  built.at_leading_key &= !built.has_tuple_keys || built.variables.size() == 1;
  return built.variables.empty() ? std::nullopt : std::optional(std::move(built));
}

bool fuse(LoweredLoop& reader, const LoweredLoop& builder, const BuiltDicts& built,
          const Seam& seam) {
  const Renumbering numbers(reader, builder.program, seam.classes);
  Program& program = reader.program;
  for (Function& function : program.functions) {
    for_each_instruction(function.body, [&](Instruction& step) {
      const auto shared =
          std::ranges::find(seam.shared, step.index, [](auto& s) { return s.first; });
      if (traits_of(step.op).index == IndexUse::kVariable && shared != seam.shared.end()) {
        step.index = shared->second + numbers.variables;
      }
    });
  }
  for (VariableIndex index = 0; index < builder.facts.size(); ++index) {
    const VariableFacts& own = builder.facts[index];
    program.variables.push_back(builder.program.variables[index]);
    reader.facts.push_back({.value = numbers.of(own.value),
                            .opaque = own.opaque,
                            .used_after = false,
                            .layout_seen = false,
                            .elements_escape = false});
    for (const VariableIndex other : own.shares_with) {
      reader.facts.back().shares_with.push_back(other + numbers.variables);
    }
  }
  Fusion fusion{.mark = static_cast<VariableIndex>(reader.facts.size()),
                .dicts = {seam.source + numbers.variables},
                .at_leading_key = built.at_leading_key,
                .has_tuple_keys = built.has_tuple_keys};
  for (const VariableIndex dict : built.variables) {
    if (dict != seam.source) fusion.dicts.push_back(dict + numbers.variables);
  }
  program.variables.push_back({.name = "the end of the loop"});
  reader.facts.push_back({.value = Value::boolean(false), .used_after = false});
  for (const Function& function : builder.program.functions) {
    program.functions.push_back(numbers.of(function));
  }

  // The builder's body keeps its place among the functions, with nothing in it.
  Function& moved = program.functions[program.functions.size() - builder.program.functions.size() +
                                      builder.program.body];
  Function& body = program.functions[program.body];
  const Register first = body.registers;
  body.registers += moved.registers;
  Block turn = std::exchange(body.body, {});
  Builder out(body, body.body, reader.line);
  out.branch(out.load(fusion.mark),
             [&] { write_entry_loop(std::move(turn), fusion.dicts[0], numbers, body, out); });
  out.keep(shifted(std::exchange(moved.body, {}), first));
  reader.source.reset();
  reader.fusion = std::move(fusion);
  return only_reads(reader);
}

}  // namespace chunkwise
