#include "plan/lazy/fusion.h"

#include <algorithm>

#include "plan/classify/cell_writer.h"
#include "plan/lazy/restrict.h"
#include "program/op_traits.h"
#include "program/operations.h"
#include "transform/survey.h"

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

  uint32_t of_class(size_t index) const { return classes_[index]; }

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

// Writes one turn of the reader. `field` gives the entry's key, or its value.
void write_turn(Block turn, const std::function<Register(uint32_t, Builder&)>& field,
                const Renumbering& numbers, Function& body, Builder& out) {
  const uint32_t next = numbers.spare_label(0);
  rewrite(body, turn, [&](const Instruction& step, Builder& inner) {
    if (step.op == Op::kReturn) inner.effect({.op = Op::kLeave, .index = next});
    if (step.op == Op::kField) inner.move(step.result, field(step.index, inner));
    return step.op == Op::kReturn || step.op == Op::kField;
  });
  out.nest({.op = Op::kBlock, .index = next}, {[&] { out.keep(std::move(turn)); }});
}

// Gives the reader the builder's variables and functions, and returns the builder's body, on
// registers that follow the reader's.
Block absorb(LoweredLoop& reader, const LoweredLoop& builder, const Renumbering& numbers) {
  Program& program = reader.program;
  const Survey survey(builder);
  for (VariableIndex index = 0; index < builder.facts.size(); ++index) {
    const VariableFacts& own = builder.facts[index];
    program.variables.push_back(builder.program.variables[index]);
    reader.facts.push_back(own.derived(numbers.of(own.value), false));
    // The fused loop's inference notices if the reader sees a set's order, but not a heap's.
    reader.facts.back().layout_seen &= survey.may_hold_heap(index);
    for (const VariableIndex other : own.shares_with) {
      reader.facts.back().shares_with.push_back(other + numbers.variables);
    }
  }
  const FunctionIndex first_function = program.functions.size();
  for (const Function& function : builder.program.functions) {
    program.functions.push_back(numbers.of(function));
  }
  // A class has its special methods only in a loop that may call them.
  for (size_t index = 0; index < builder.program.classes.size(); ++index) {
    for (const auto& [name, method] : builder.program.classes[index].methods) {
      program.classes[numbers.of_class(index)].methods.emplace(name, first_function + method);
    }
  }
  reader.source.reset();
  // The builder's body keeps its place among the functions, with nothing in it.
  Function& moved = program.functions[first_function + builder.program.body];
  Function& body = program.functions[program.body];
  const Register first = std::exchange(body.registers, body.registers + moved.registers);
  return shifted(std::exchange(moved.body, {}), first);
}

bool is_kept(const Survey& survey, const IndexSet& objects) {
  for (VariableIndex variable = 0; variable < survey.loop.facts.size(); ++variable) {
    if (survey.loop.facts[variable].used_after &&
        survey.inference.reach[variable].intersects(objects)) {
      return true;
    }
  }
  return false;
}

bool changes(const Instruction& statement, const Inference& inference, const IndexSet& objects) {
  bool found = false;
  for_each_within(statement, [&](const Instruction& step) {
    found |= (inference.of(step).mutated | inference.of(step).filled).intersects(objects);
  });
  return found;
}

// The same loop, with a dict of Nones in the set's place.
std::optional<LoweredLoop> with_dict_for(const LoweredLoop& builder, VariableIndex set) {
  Loop loop = simplified(builder);
  auto uses = uses_of(loop, Inference(loop), set);
  if (!uses) return std::nullopt;
  std::erase_if(*uses, std::mem_fn(&Use::tests_membership));
  const auto adds = [](const Use& use) { return use.calls({Operation::kAdd}); };
  if (!std::ranges::all_of(*uses, adds)) return std::nullopt;
  replace_uses(loop, *uses, [](const Use& use, Builder& out) {
    const Register none = out.constant(Value::none());
    out.set_item(use.instruction->arguments[0], use.key(), none);
    out.move(use.instruction->result, none);
  });
  loop.facts[set].value = Value::of_items(Kind::kDict, {});
  return with_program_of(std::move(loop), builder);
}

Fused fuse_with_dicts(LoweredLoop& reader, const LoweredLoop& builder, const LoopResults& results,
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
  Block building = absorb(reader, builder, numbers);
  Fusion& fusion = reader.fusion.emplace(
      Fusion{.mark = static_cast<VariableIndex>(reader.facts.size()),
             .dicts = {seam.source.variable + numbers.variables},
             .at_leading_key = results.end_with_leading_keys(),
             .has_tuple_keys = std::ranges::any_of(results.lazy, &LazyResult::has_tuple_keys)});
  for (const VariableIndex dict : results.variables()) {
    if (dict != seam.source.variable) fusion.dicts.push_back(dict + numbers.variables);
  }
  program.variables.push_back({.name = "the end of the loop"});
  reader.facts.push_back(VariableFacts::unseen(Value::boolean(false)));

  Function& body = program.functions[program.body];
  Block turn = std::exchange(body.body, {});
  Builder out(body, body.body, reader.line);
  out.branch(out.load(fusion.mark), [&] {
    const Register entry = out.new_register();
    const auto field = [&](uint32_t index, Builder& inner) {
      return inner.get_item(entry, inner.constant(Value::integer(index)));
    };
    out.nest({.op = Op::kForEach,
              .result = entry,
              .arguments = {out.call_method("items", {out.load(fusion.dicts[0])})},
              .index = numbers.spare_label(1)},
             {[&] { write_turn(std::move(turn), field, numbers, body, out); }});
  });
  out.keep(std::move(building));

  const Survey survey(reader);
  IndexSet parts;
  for (const VariableIndex dict : fusion.dicts) {
    parts.merge(survey.inference.heap.mutable_reach(survey.inference.variables[dict]));
  }
  const Instruction& reading = survey.loop.body().body.at(1);
  // CPython's iterator would notice that.
  if (changes(reading, survey.inference, survey.inference.variables[fusion.dicts[0]].objects)) {
    return Fused::kNo;
  }
  const bool spends = changes(reading, survey.inference, parts) || is_kept(survey, parts);
  return spends ? Fused::kUsesUp : Fused::kOnlyReads;
}

// Whether each item is complete when it is appended, and no handler is around that.
bool appends_finished_items(const Loop& loop, const Inference& inference,
                            const std::vector<Use>& appends) {
  IndexSet appended;
  bool are_finished = true;
  for_each_instruction(loop.body().body, [&](const Instruction& step) {
    const Behaviour& behaviour = inference.of(step);
    const auto is_append = [&](const Instruction& each) {
      return std::ranges::count(appends, &each, &Use::instruction) > 0;
    };
    are_finished &= !(behaviour.mutated | behaviour.filled).intersects(appended);
    if (is_append(step) && behaviour.reached) {
      appended.merge(inference.heap.mutable_reach(behaviour.arguments[1]));
    }
    if (step.op != Op::kTry) return;
    for_each_instruction(step.blocks[0], [&](auto& inner) { are_finished &= !is_append(inner); });
  });
  return are_finished;
}

Fused fuse_with_list(LoweredLoop& reader, const LoweredLoop& lowered, const Seam& seam) {
  constexpr size_t kMostCopiesOfReader = 4;
  Loop loop = simplified(lowered);
  const Inference inference(loop);
  const auto uses = uses_of(loop, inference, seam.source.variable);
  const auto appends = [](const Use& use) { return use.calls({Operation::kAppend}); };
  if (!uses || uses->size() > kMostCopiesOfReader || !std::ranges::all_of(*uses, appends) ||
      has_repeats(loop, inference, {seam.source.variable}) ||
      !appends_finished_items(loop, inference, *uses)) {
    return Fused::kNo;
  }
  // A lowered loop has no kEmit of its own, so that marks the places.
  replace_uses(loop, *uses, [](const Use& use, Builder& out) {
    out.emit(0, {use.key()});
    out.move(use.instruction->result, out.constant(Value::none()));
  });
  const LoweredLoop builder = with_program_of(std::move(loop), lowered);
  const Renumbering numbers(reader, builder.program, seam.classes);
  const Function turn = reader.program.functions[reader.program.body];
  Block building = absorb(reader, builder, numbers);
  Function& body = reader.program.functions[reader.program.body];
  IndexSet items;
  rewrite(body, building, [&](const Instruction& step, Builder& out) {
    if (step.op != Op::kEmit) return false;
    items.insert(step.arguments[0]);
    const Register first = std::exchange(body.registers, body.registers + turn.registers);
    const auto item = [&](uint32_t /*index*/, Builder& /*out*/) { return step.arguments[0]; };
    write_turn(shifted(turn.body, first), item, numbers, body, out);
    return true;
  });
  body.body = std::move(building);
  if ((reader.fusion = builder.fusion)) {
    reader.fusion->mark += numbers.variables;
    for (VariableIndex& dict : reader.fusion->dicts) {
      dict += numbers.variables;
    }
  }
  if (!seam.source.is_mutable) return Fused::kOnlyReads;

  const Survey survey(reader);
  IndexSet parts;
  for (const Register item : items) {
    parts.merge(survey.inference.heap.mutable_reach(survey.inference.registers[item]));
  }
  // The builder may still read an item that it has appended.
  bool is_changed = false;
  for_each_instruction(survey.loop.body().body, [&](const Instruction& step) {
    is_changed = is_changed || (step.op == Op::kBlock && step.index == numbers.spare_label(0) &&
                                changes(step, survey.inference, parts));
  });
  return is_changed ? Fused::kNo : is_kept(survey, parts) ? Fused::kUsesUp : Fused::kOnlyReads;
}

}  // namespace

Fused fuse(LoweredLoop& reader, const LoweredLoop& builder, const LoopResults& results,
           const Seam& seam) {
  if (seam.source.is_list()) {
    return seam.shared.empty() ? fuse_with_list(reader, builder, seam) : Fused::kNo;
  }
  if (builder.fusion) return Fused::kNo;
  IndexSet unread = results.variables() - IndexSet{seam.source.variable};
  for (const auto& [own, shared] : seam.shared) {
    unread = unread - IndexSet{shared};
  }
  if (const auto less = unread.empty() ? std::nullopt : without_results(builder, unread)) {
    LoopResults read = results;
    std::erase_if(read.lazy,
                  [&](const LazyResult& each) { return unread.contains(each.variable); });
    return fuse(reader, *less, read, seam);
  }
  if (std::ranges::any_of(results.lazy, &LazyResult::is_list)) return Fused::kNo;
  if (!seam.source.is_set()) return fuse_with_dicts(reader, builder, results, seam);
  const auto with_dict =
      seam.shared.empty() ? with_dict_for(builder, seam.source.variable) : std::nullopt;
  return with_dict ? fuse_with_dicts(reader, *with_dict, results, seam) : Fused::kNo;
}

}  // namespace chunkwise
