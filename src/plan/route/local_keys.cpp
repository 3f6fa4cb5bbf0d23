#include "plan/route/local_keys.h"

#include <algorithm>

#include "base/leading_hash.h"
#include "base/optimisation.h"
#include "plan/classify/cell_writer.h"
#include "plan/groups/growth.h"
#include "plan/route/prefetch.h"
#include "plan/route/stages.h"
#include "plan/write/assemble.h"
#include "program/compare.h"
#include "transform/normalize/simplify.h"

namespace chunkwise {
namespace {

using namespace analysis;  // NOLINT(google-build-using-namespace)

// Other folds leave a row or two for each key, which is no more than the check moves.
bool has_row_per_use(const Plan& plan, const Log& log) {
  const auto keeps_all = [&](SinkIndex index) {
    const Sink& sink = plan.program.sinks[index];
    return sink.fold == Fold::kAll || needs_each_addend(sink, plan.program.functions[sink.handler]);
  };
  return !log.is_folded || (log.must_stay && std::ranges::any_of(log.sinks, keeps_all));
}

// The uses of each dict and set that starts empty, and is used only by key.
std::map<VariableIndex, std::vector<Use>> regrouped_uses(const Plan& plan, const Loop& loop) {
  const Inference inference(loop);
  std::map<VariableIndex, std::vector<Use>> found;
  for (const Log& log : plan.logs) {
    if (!has_row_per_use(plan, log)) continue;
    for (const VariableIndex variable : log.variables) {
      if (variable >= loop.facts.size()) continue;
      const Value& value = loop.facts[variable].value;
      const auto uses = uses_of(loop, inference, variable);
      if ((kinds_of(value.kind()) & (kDicts | kinds_of(Kind::kSet))) != 0 &&
          entries_of(value).empty() && uses && std::ranges::all_of(*uses, is_use_by_key)) {
        found[variable] = *uses;
      }
    }
  }
  return found;
}

IndexSet columns_behind(const Loop& loop, std::span<const Use> uses) {
  IndexSet registers;
  IndexSet columns;
  for (const Use& use : uses) {
    registers.insert(use.key());
  }
  for (bool grew = true; std::exchange(grew, false);) {
    for_each_instruction(loop.body().body, [&](const Instruction& step) {
      if (step.result == kNoRegister || !registers.contains(step.result)) return;
      if (step.op == Op::kField) columns.insert(step.index);
      for (const Register argument : step.arguments) {
        grew |= registers.insert(argument);
      }
    });
  }
  return columns;
}

// The analysis does not see what the driver does with such a record.
bool hides_code(const Program& program) {
  bool hides = false;
  for (const Function& function : program.functions) {
    for_each_instruction(function.body, [&](const Instruction& step) {
      hides |= step.op == Op::kStop && !step.name.empty();
    });
  }
  return hides;
}

// Leaves a body that emits those keys to sink 0.
bool cut_down_to_keys(const Plan& plan, Loop& loop, const IndexSet& variables) {
  std::vector<Use> uses;
  for (const auto& [variable, own] : regrouped_uses(plan, loop)) {
    if (variables.contains(variable)) uses.insert(uses.end(), own.begin(), own.end());
  }
  return probe_keys(loop, uses);
}

// Gives the type of the keys.
Type plan_finder(Loop loop, Plan& finder) {
  rewrite(loop.body(), loop.body().body, [&](const Instruction& probe, Builder& out) {
    if (probe.op != Op::kEmit) return false;
    out.line = loop.line;
    const Register leading = out.value({.op = Op::kField, .index = loop.program.schema.key[0]});
    out.emit(LocalKeys::kPairs, {probe.arguments[0], leading});
    out.emit(LocalKeys::kUses, {out.constant(Value::integer(1))});
    return true;
  });
  const FunctionIndex unused = loop.add_function({.name = "unused"});
  loop.program.sinks = {
      {.name = "its keys", .fold = Fold::kFirst, .keys = 2, .handler = unused},
      {.name = "their uses", .fold = Fold::kSum, .operands = 1, .handler = unused}};
  const Arguments arguments = settle(loop, {}, {});
  finder.mode = Mode::kParallel;
  assemble(std::move(loop), {}, finder);
  return arguments[LocalKeys::kPairs][0].type;
}

// Its columns are the key's group, a position and the leading key.
Output rows_of_pairs(const Type& key, const Schema& source) {
  Output output{.sink = LocalKeys::kPairs, .group = GroupColumn{0, Grouping::for_keys(key)}};
  Schema& schema = output.schema;
  schema.key = {add_column(schema, output.group->grouping.type)};
  schema.columns[0].is_hashed = can_be_hashed(schema.columns[0].type) && CW_OPTIMISE("hashed_keys");
  schema.key.push_back(*(output.ticks = add_column(schema, ColumnType::kInt)));
  output.arguments = {std::nullopt,
                      Packing{add_column(schema, source.columns[source.key[0]].type)}};
  return output;
}

Plan plan_checker(const Output& pairs, const Loop& original) {
  LoweredLoop lowered{
      {.schema = pairs.schema,
       .job_schema = original.program.record_schema(),
       .files = original.program.files,
       .variables = {{.name = "the owners of its keys"}, {.name = "its shared keys"}},
       .functions = {{.name = "check"}}},
      {VariableFacts::unseen(Value::of_items(Kind::kDict, {})),
       {.value = Value::of_items(Kind::kDict, {})}},
      original.line};
  Function& body = lowered.program.functions[0];
  Builder out(body, body.body, original.line);
  const Register key = out.value({.op = Op::kField, .index = 0});
  const Register leading = out.value({.op = Op::kField, .index = *pairs.arguments[1]->column});
  const Register owner = out.call_method("setdefault", {out.load(0), key, leading});
  out.branch(out.compare(owner, "!=", leading), [&] {
    const Register row = out.value({.op = Op::kMakeTuple, .arguments = {key, owner, leading}});
    const Register shared = out.load(LocalKeys::kShared);
    out.set_item(shared, row, out.constant(Value::none()));
  });
  Loop loop(lowered);
  simplify(loop);
  return plan_normalised(loop, {});
}

bool has_entry_part(const SharedByVariable& shared, bool (*matches)(const Value&)) {
  const auto has_one = [&](const Value& cell) {
    return std::ranges::any_of(entries_of(cell), matches);
  };
  return std::ranges::any_of(shared, [&](const auto& each) {
    return std::ranges::any_of(each.second.inherited.items(), has_one) ||
           std::ranges::any_of(each.second.completed.items(), has_one);
  });
}

bool cannot_be_boxed(const Value& value) {
  return holds_nan(value) || holds_code(type_of(value));
}

bool holds_set(const Value& value) {
  return (kinds_of(value.kind()) & kSets) != 0 || std::ranges::any_of(value.items(), holds_set);
}

}  // namespace

std::vector<ColumnIndex> columns_of_regrouped_keys(const Plan& plan) {
  if (!plan.regrouped || hides_code(plan.regrouped->loop.program)) return {};
  IndexSet columns;
  for (const auto& [variable, uses] : regrouped_uses(plan, plan.regrouped->loop)) {
    columns.merge(columns_behind(plan.regrouped->loop, uses));
  }
  return {columns.begin(), columns.end()};
}

std::optional<LocalKeys> plan_local_keys(const Plan& plan, const IndexSet& likely) {
  const Loop& whole = plan.regrouped->loop;
  IndexSet local;
  for (const auto& [variable, uses] : regrouped_uses(plan, whole)) {
    if (!columns_behind(whole, uses).intersects(likely)) continue;
    if (Loop trial = whole; cut_down_to_keys(plan, trial, {variable})) local.insert(variable);
  }
  Loop probes = whole;
  if (local.empty() || !cut_down_to_keys(plan, probes, local)) return std::nullopt;
  std::optional<Plan> in_place = plan_with_shared(plan, local, {});
  if (!in_place) return std::nullopt;
  LocalKeys found{.variables = local, .in_place = std::move(*in_place)};
  const Type key = plan_finder(std::move(probes), found.finder);
  found.pairs = rows_of_pairs(key, whole.program.schema);
  found.checker = plan_checker(found.pairs, whole);
  CW_CHECK(found.checker.mode == Mode::kParallel && found.checker.program.current_key);
  return found.finder.program.carry().empty() ? std::optional(std::move(found)) : std::nullopt;
}

std::optional<CellFinder> plan_cell_finder(const Plan& plan, const IndexSet& local,
                                           const SharedByVariable& shared) {
  if (has_entry_part(shared, cannot_be_boxed)) return std::nullopt;
  Loop loop = slice_for(plan.regrouped->loop, local, {});
  const bool has_reader = std::exchange(loop.reader, std::nullopt).has_value();
  for (VariableIndex variable = 0; variable < loop.facts.size(); ++variable) {
    VariableFacts& facts = loop.facts[variable];
    facts.used_after = facts.may_hold = facts.keys_are_local = local.contains(variable);
    facts.is_large = facts.is_summarised = facts.values_measured = false;
    facts.leaders = {};
  }
  const Inference inference(loop);
  for (const VariableIndex variable : local) {
    const auto cell = find_cell(loop, inference, variable, leading_key_registers(loop));
    // An entry that is deleted and made again has another place among those that are read.
    if (!cell || (has_reader && cell->deletes)) return std::nullopt;
  }
  loop.wanted_cells = local;
  loop.shared_entries = shared;
  CellFinder finder{plan_normalised(loop, {})};
  const Program& program = finder.plan.program;
  if (finder.plan.mode != Mode::kParallel || finder.plan.totals || !finder.plan.basis ||
      nests_too_deeply(program) ||
      std::ranges::count(program.variables, Role::kCarried, &Variable::role) > 0) {
    return std::nullopt;
  }
  for (const SinkIndex sink : finder.plan.basis->split->cell_sinks) {
    for (const VariableIndex variable :
         variables_in(program.functions[program.sinks[sink].handler]) & local) {
      finder.sinks[variable] = sink;
    }
  }
  if (finder.sinks.size() != local.size() || program.sinks.size() != local.size())
    return std::nullopt;
  mark_growing_keys(finder.plan);
  return finder;
}

std::optional<Plan> plan_with_shared(const Plan& plan, const IndexSet& local,
                                     const SharedByVariable& shared) {
  if (has_entry_part(shared, cannot_be_boxed)) return std::nullopt;
  Plan in_place = plan.regrouped->plan_in_place(local, shared);
  if (in_place.mode != Mode::kParallel || nests_too_deeply(in_place.program) ||
      !std::ranges::all_of(in_place.logs, &Log::is_folded)) {
    return std::nullopt;
  }
  // A copy of a set may have another order.
  const auto is_seen = [&](VariableIndex each) {
    return plan.regrouped->loop.facts[each].layout_seen;
  };
  const bool shows_order = in_place.program.walks_sets || in_place.program.orders_sets ||
                           std::ranges::any_of(local, is_seen);
  if (shows_order && has_entry_part(shared, holds_set)) return std::nullopt;
  return in_place;
}

}  // namespace chunkwise
