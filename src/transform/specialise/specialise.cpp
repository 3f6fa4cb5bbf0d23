#include "transform/specialise/specialise.h"

#include <algorithm>

#include "base/optimisation.h"
#include "base/text.h"
#include "program/operations.h"
#include "transform/normalize/normalize.h"
#include "transform/normalize/package_numbers.h"
#include "transform/normalize/simplify.h"
#include "transform/specialise/specialiser.h"

namespace chunkwise::analysis {
namespace {

constexpr int kMostAttempts = 40;

bool may_be_specialised(const Instruction& step) {
  constexpr std::array kOps = {Op::kForEach,      Op::kLoop,        Op::kMakeList,
                               Op::kMakeDict,     Op::kMakeObject,  Op::kCall,
                               Op::kCallFunction, Op::kFieldByName, Op::kMakeSet};
  return std::ranges::count(kOps, step.op) > 0 || step.name.has(kStoresAll) ||
         (step.name.has(kOfSequences) && step.name.has(kRanks) && !step.name.has(kChanges)) ||
         among(step.name, {Operation::kDict, Operation::kZip, Operation::kRange,
                           Operation::kEnumerate, Operation::kMathDist});
}

bool has_instruction(const Loop& loop, bool (*is_wanted)(const Instruction&)) {
  bool found = false;
  for_each_instruction(loop.body().body,
                       [&](const Instruction& instruction) { found |= is_wanted(instruction); });
  return found;
}

bool picks_from_tuple(const Function& body) {
  IndexSet tuples;
  bool picks = false;
  for_each_instruction(body.body, [&](const Instruction& step) {
    if (step.op == Op::kMakeTuple) tuples.insert(step.result);
    picks |= step.op == Op::kGetItem && tuples.contains(step.arguments[0]);
  });
  return picks;
}

// Those that the body assigns, and no other function mentions.
IndexSet own_variables(const Loop& loop) {
  IndexSet stored;
  IndexSet shared;
  for (const Function& function : loop.program.functions) {
    for_each_instruction(function.body, [&](const Instruction& step) {
      if (step.op == Op::kStore) stored.insert(step.index);
      const bool is_access = step.op >= Op::kLoad && step.op <= Op::kIsBound;
      if (is_access && &function != &loop.body()) shared.insert(step.index);
    });
  }
  return stored - shared;
}

// Drops the constants, loads and tuples that were written in case they were needed.
void drop_unused(Function& body, const IndexSet& fixed) {
  for (bool dropped = true; std::exchange(dropped, false);) {
    IndexSet used;
    for_each_instruction(body.body,
                         [&](const Instruction& step) { used.merge(IndexSet(step.arguments)); });
    rewrite(body, body.body, [&](Instruction& step, Builder&) {
      const bool is_idle = step.op == Op::kConstant || step.op == Op::kField ||
                           step.op == Op::kRecord || step.op == Op::kMakeTuple ||
                           step.op == Op::kMakeFunction ||
                           (step.op == Op::kLoad && fixed.contains(step.index));
      return is_idle && !used.contains(step.result) && (dropped = true);
    });
  }
}

// So that the program does not depend on how many turns were unrolled without a trace.
void renumber_labels(Loop& loop, uint32_t first) {
  std::map<uint32_t, uint32_t> labels;
  for_each_instruction(loop.body().body, [&](Instruction& step) {
    if (!has_label(step) && step.op != Op::kLeave && step.op != Op::kContinue) return;
    step.index = labels.try_emplace(step.index, first + labels.size()).first->second;
  });
  loop.labels = first + labels.size();
}

// Takes the marks of the assumptions out of the code, and returns the sites of those that fail.
std::set<const Instruction*> check(std::span<const Assumption> assumptions, Loop& loop,
                                   const Inference& inference) {
  std::set<const Instruction*> failed;
  rewrite(loop.body(), loop.body().body, [&](const Instruction& mark, Builder&) {
    if (mark.op != Op::kMove || mark.name != Assumption::kMark) return false;
    const auto& [site, holds] = assumptions[mark.index];
    if (!holds(loop, inference, inference.of(mark).arguments[0])) failed.insert(site);
    return true;
  });
  return failed;
}

void add_named_columns(const Value& value, const Schema& schema, IndexSet& columns) {
  const auto column = value.kind() == Kind::kStr ? schema.find(value.text()) : std::nullopt;
  if (column) columns.insert(*column);
  for (const Value& item : value.items()) {
    add_named_columns(item, schema, columns);
  }
}

}  // namespace

std::vector<Value> columns_named(const Loop& loop) {
  const Schema& schema = loop.program.record_schema();
  IndexSet named;
  for (const VariableFacts& facts : loop.facts) {
    add_named_columns(facts.value, schema, named);
  }
  for (const Function& function : loop.program.functions) {
    for_each_instruction(function.body, [&](const Instruction& instruction) {
      add_named_columns(instruction.constant, schema, named);
    });
  }
  for (const ColumnIndex column : loop.program.record_columns) {
    named.insert(column);
  }
  std::vector<Value> names;
  for (const ColumnIndex column : named) {
    names.push_back(Value::str(schema.columns[column].name));
  }
  return names;
}

void promote_own_variables(Loop& loop) {
  keep_for_exits(loop);
  promote_privates(loop, own_variables(loop));
}

std::optional<Specialised> specialise(const Loop& original) {
  if (!has_instruction(original, may_be_specialised) && !picks_from_tuple(original.body()))
    return std::nullopt;
  // It takes each comparison to give a bool.
  if (meets_package_values(original)) return std::nullopt;
  Loop loop = original;
  promote_own_variables(loop);
  Subject subject(loop);
  for (int attempt = 0; attempt < kMostAttempts; ++attempt) {
    Specialiser specialiser(subject);
    try {
      specialiser.run();
    } catch (const AnotherAttempt&) {
      continue;
    }
    if (!specialiser.gained) break;
    if (!specialiser.idle_makers.empty()) {
      subject.kept.merge(specialiser.idle_makers);
      continue;
    }
    Loop& result = specialiser.result;
    drop_unused(result.body(), specialiser.fixed);
    renumber(result.body(), {});
    renumber_labels(result, loop.labels);
    // Specialising, or a later rewrite, may let pieces run code that they could not run before.
    const Inference inference(result);
    if (subject.changing.merge(inference.written & specialiser.fixed)) continue;
    if (auto failed = check(specialiser.assumptions, result, inference); !failed.empty()) {
      subject.kept.merge(failed);
      continue;
    }
    if (!CW_OPTIMISE("specialising")) break;
    return Specialised{std::move(result), std::move(specialiser.fixed)};
  }
  return std::nullopt;
}

void spell_out_field_names(Loop& loop) {
  const auto is_by_name = [](const Instruction& step) { return step.op == Op::kFieldByName; };
  const std::vector<Value> named =
      has_instruction(loop, is_by_name) ? columns_named(loop) : std::vector<Value>();
  for (Function& function : loop.program.functions) {
    rewrite(function, function.body, [&](Instruction& read, Builder& out) {
      if (!is_by_name(read)) return false;
      const bool is_current = read.arguments.size() == 1;
      const auto column = [&](const std::string& name) -> Instruction {
        if (is_current) return {.op = Op::kField, .index = loop.program.schema.index_of(name)};
        return {.op = Op::kGetAttribute, .arguments = {read.arguments[1]}, .name = name};
      };
      const std::function<void(std::span<const Value>)> among = [&](std::span<const Value> names) {
        if (names.empty() && &function == &loop.body()) return out.stop();
        // No other function may stop, but no handler in a piece takes this.
        if (names.empty()) {
          return out.effect(
              {.op = Op::kRaise,
               .arguments = {out.constant(Value::library("builtins.BaseException"))}});
        }
        out.branch(
            out.compare(read.arguments[0], "==", out.constant(names[0])),
            [&] { out.move(read.result, out.value(column(std::string(names[0].text())))); },
            [&] { among(names.subspan(1)); });
      };
      among(is_current ? named : read.constant.items());
      return true;
    });
  }
}

}  // namespace chunkwise::analysis
