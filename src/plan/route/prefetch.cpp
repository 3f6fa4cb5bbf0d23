#include "plan/route/prefetch.h"

#include <algorithm>
#include <set>

#include "analysis/taint.h"
#include "plan/classify/cell_writer.h"
#include "plan/route/stages.h"
#include "program/compare.h"

namespace chunkwise::analysis {
namespace {

constexpr std::string_view kProbe = "probe";

// Puts a probe of the key before each lookup, unless an earlier one has surely seen that key.
void add_probes(Block& block, const std::vector<Use>& uses, const IndexSet& stable,
                IndexSet probed) {
  Block result;
  for (Instruction& instruction : block) {
    const auto use = std::ranges::find(uses, &instruction, &Use::instruction);
    if (use != uses.end() && !probed.contains(use->key())) {
      result.push_back({.op = Op::kEmit, .arguments = {use->key()}, .name = std::string(kProbe)});
      if (stable.contains(use->key())) probed.insert(use->key());
    }
    for (Block& inner : instruction.blocks) {
      add_probes(inner, uses, stable, probed - assigned_in(instruction));
    }
    probed = probed - assigned_in(instruction);
    result.push_back(std::move(instruction));
  }
  block = std::move(result);
}

// Drops all that depends on the loop's state. False if a probe does.
bool keep_probes(Loop& loop) {
  const Inference inference(loop);
  const Taint taint = taint_with_aliases(loop, inference, inference.written);
  std::set<const Instruction*> dropped;
  bool holds = true;
  for_each_instruction(loop.body().body, [&](const Instruction& instruction) {
    if (taint.has(instruction)) dropped.insert(&instruction);
    // What a kTry catches may depend on the state too.
    holds &= instruction.op == Op::kTry ? !taint.is_within(instruction) || taint.has(instruction)
                                        : instruction.name != kProbe || !taint.has(instruction);
  });
  rewrite(loop.body(), loop.body().body,
          [&](const Instruction& instruction, Builder&) { return dropped.contains(&instruction); });
  return holds;
}

Value dict_of(Kind inner) {
  const char* factory = inner == Kind::kSet       ? "builtins.set"
                        : inner == Kind::kCounter ? "collections.Counter"
                                                  : "builtins.dict";
  return Value::of_items(Kind::kDefaultDict, {Value::library(factory)});
}

Register row_key(const Loop& loop, Builder& out) {
  return out.value({.op = Op::kField, .index = loop.program.schema.key[0]});
}

std::optional<Plan> plan_finder(Loop loop, VariableIndex variable, VariableIndex found) {
  const bool of_set = is_set(loop.facts[variable].container());
  if (!probe_keys(loop, *uses_of(loop, Inference(loop), variable))) return std::nullopt;
  rewrite(loop.body(), loop.body().body, [&](const Instruction& probe, Builder& out) {
    if (probe.name != kProbe) return false;
    out.line = loop.line;
    const Register key = probe.arguments[0];
    const Register row = row_key(loop, out);
    const Register whole = out.load(variable);
    out.branch(out.compare(key, "in", whole), [&] {
      if (of_set) return void(out.call_method("add", {out.get_item(out.load(found), row), key}));
      const Register value = out.call_method("get", {whole, key});
      out.set_item(out.get_item(out.load(found), row), key, value);
    });
    return true;
  });
  normalize(loop);
  Plan plan = plan_normalised(loop, {.may_prefetch = false});
  return plan.mode == Mode::kParallel ? std::optional(std::move(plan)) : std::nullopt;
}

// For the source's leading keys, as Layouts::as_entries lays them out.
HeldShape side_shape(const Loop& loop, const Value& empty, const Type& value) {
  const Schema& source = loop.program.schema;
  HeldShape shape{.empty = empty, .key = type_of(Packing{source.key[0]}, source), .value = value};
  RowFormat& format = shape.format;
  format.grouping = Grouping::for_keys(shape.key);
  format.schema.key = {add_column(format.schema, format.grouping.type)};
  format.schema.columns[0].is_hashed = source.is_hashed();
  format.position = add_column(format.schema, ColumnType::kInt);
  format.key = Packing{0};
  std::vector<ColumnIndex> spare;
  if (!is_set(empty)) format.value = add_packing(format.schema, value, spare);
  return shape;
}

HeldShape shape_of_found(const Loop& loop, const HeldShape& whole, const Value& empty) {
  const Kind kind = whole.empty.kind();
  Shape part{.kind = kind == Kind::kSet || kind == Kind::kCounter ? kind : Kind::kDict,
             .parts = {whole.key}};
  if (kind != Kind::kSet) part.parts.push_back(whole.value);
  return side_shape(loop, empty, {{part}});
}

// None unless the value is a dict or set of leading keys that rows can stand for.
std::optional<HeldShape> shape_of_constant(const Loop& loop, const Value& value) {
  const Kinds plain = kSets | kinds_of(Kind::kDict, Kind::kCounter);
  if ((kinds_of(value.kind()) & plain) == 0 || holds_nan(value)) return std::nullopt;
  const Type type = type_of(value);
  const std::vector<Type>& parts = type.shapes[0].parts;
  const bool is_dict = parts.size() > 1;
  HeldShape shape = side_shape(loop, Value::of_items(is_dict ? value.kind() : Kind::kSet, {}),
                               is_dict ? parts[1] : Type());
  shape.size = value.items().size() / parts.size();
  if (shape.format.grouping.by_identity || parts[0] != shape.key || holds_code(type)) {
    return std::nullopt;
  }
  return shape;
}

}  // namespace

bool probe_keys(Loop& loop, const std::vector<Use>& uses) {
  IndexSet stable;
  for (const Instruction* definition : sole_definitions(loop.body())) {
    if (definition != nullptr) stable.insert(definition->result);
  }
  add_probes(loop.body().body, uses, stable, {});
  return keep_probes(loop);
}

std::optional<Prefetch> prefetch(Loop& loop, VariableIndex variable) {
  const Schema& source = loop.program.schema;
  const HeldShape whole = *loop.facts[variable].held;
  const Inference inference(loop);
  const Abstract values = inference.heap.item(inference.variables[variable], nullptr);
  if (source.key.size() > 1 || !whole.format.key ||
      Grouping::for_keys(type_of(Packing{source.key[0]}, source)).by_identity ||
      inference.reach[variable].intersects(inference.mutated) ||
      !inference.heap.mutable_reach(values).empty()) {
    return std::nullopt;
  }
  Loop main = loop;
  const Value empty = dict_of(whole.empty.kind());
  const VariableIndex found = main.add_variable(loop.name_of(variable) + " for one row", empty);
  main.facts[found].used_after = main.facts[found].may_hold = main.facts[found].is_large = true;
  std::optional<Plan> finder = plan_finder(main, variable, found);
  if (!finder) return std::nullopt;

  main.facts[found] = VariableFacts::unseen({});
  main.facts[found].held = shape_of_found(loop, whole, empty);
  const Register part = main.body().new_register();
  rewrite(main.body(), main.body().body, [&](const Instruction& load, Builder& out) {
    if (load.op == Op::kLoad && load.index == variable) out.move(load.result, part);
    return load.op == Op::kLoad && load.index == variable;
  });
  Block rest = std::exchange(main.body().body, {});
  Builder out(main.body(), main.body().body, main.line);
  out.move(part, out.get_item(out.load(found), row_key(main, out)));
  out.keep(std::move(rest));
  main.remarks.push_back({main.line, "an earlier pass fetches the entries of `" +
                                         loop.name_of(variable) + "` that each item looks up"});
  normalize(main);
  loop = std::move(main);
  return Prefetch{found, loop.facts[found].held->format,
                  std::make_shared<Plan>(std::move(*finder))};
}

std::vector<Prefetch> upload_constants(Loop& loop, uint64_t most_sent) {
  std::vector<Prefetch> uploads;
  for (const VariableIndex variable : variables_in(loop.body())) {
    const Value value = loop.facts[variable].value;
    const size_t stride = (kinds_of(value.kind()) & kDicts) != 0 ? 2 : 1;
    if (value.items().size() / stride <= most_sent || Inference(loop).written.contains(variable)) {
      continue;
    }
    Loop joined = loop;
    joined.facts[variable].held = shape_of_constant(loop, value);
    if (!joined.facts[variable].held) continue;
    joined.facts[variable].value = {};
    normalize(joined);
    if (Inference(joined).written.contains(variable)) continue;
    loop = std::move(joined);
    uploads.push_back({variable, loop.facts[variable].held->format, nullptr, value});
  }
  return uploads;
}

}  // namespace chunkwise::analysis
