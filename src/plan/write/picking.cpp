#include "plan/write/picking.h"

#include <algorithm>

#include "plan/write/assemble.h"
#include "plan/write/narrow.h"
#include "transform/normalize/normalize.h"

namespace chunkwise {
namespace analysis {
namespace {

// Ends each path with a named stop, at its first step that might matter to the driver.
void cut(Block& block, const Inference& inference, const IndexSet& changing) {
  for (auto step = block.begin(); step != block.end(); ++step) {
    const Behaviour& behaviour = inference.of(*step);
    // No engine reads a field by its name, and the driver has the whole record.
    const bool needs_driver =
        step->op == Op::kFieldByName || (step->op == Op::kStop && !step->name.empty());
    if (!behaviour.reached || !behaviour.unsafe.empty() || !behaviour.stores.empty() ||
        behaviour.loads.intersects(changing) || needs_driver) {
      // What only leads up to it often reads the very list that the driver's code will change.
      while (step != block.begin() && exits_of(step[-1]).empty()) {
        --step;
      }
      *step = {.op = Op::kStop, .name = "it is picked", .line = step->line};
      block.erase(step + 1, block.end());
      return;
    }
    for (Block& inner : step->blocks) {
      cut(inner, inference, changing);
    }
  }
}

bool skips_some(const Block& body) {
  bool returns = falls_through(body);
  for_each_instruction(body, [&](const Instruction& step) { returns |= step.op == Op::kReturn; });
  return returns;
}

// A stop without a name ends the loop, and so the pass.
void emit_picks(Loop& loop, std::span<const ColumnIndex> columns) {
  const auto count = static_cast<uint32_t>(columns.size());
  const FunctionIndex unused =
      loop.add_function({.name = "unused", .parameters = count, .registers = count});
  loop.program.sinks.push_back({.name = "the records", .operands = count, .handler = unused});
  rewrite(loop.body(), loop.body().body, [&](Instruction& step, Builder& out) {
    if (step.op != Op::kStop || step.name.empty()) return false;
    std::vector<Register> fields;
    for (const ColumnIndex column : columns) {
      fields.push_back(out.value({.op = Op::kField, .index = column}));
    }
    out.emit(0, std::move(fields));
    out.effect({.op = Op::kReturn});
    return true;
  });
}

}  // namespace
}  // namespace analysis

std::optional<PickingPlan> plan_picking(const LoweredLoop& lowered, analysis::IndexSet changing,
                                        std::span<const ColumnIndex> columns) {
  using namespace analysis;
  if (nests_too_deeply(lowered.program)) return std::nullopt;
  Loop loop(lowered);
  for (VariableIndex index = 0; index < loop.facts.size(); ++index) {
    if (loop.facts[index].held || !loop.facts[index].opaque.empty()) changing.insert(index);
  }
  const Inference whole(loop);
  cut(loop.body().body, whole, changing | whole.written);

  // Normalising may build a variable's value into the program.
  PickingPlan picking{.plan = {.mode = Mode::kPartly, .picks = true}};
  const Inference guards(loop);
  for_each_instruction(loop.body().body,
                       [&](const Instruction& step) { picking.read.merge(guards.of(step).loads); });
  if (!guards.written.empty() || picking.read.intersects(changing)) return std::nullopt;

  fix_set_orders(loop);
  normalize(loop);
  if (!skips_some(loop.body().body)) return std::nullopt;
  std::vector<Bound> bounds = find_bounds(loop, Inference(loop));
  emit_picks(loop, columns);
  loop.remarks.push_back(
      {loop.line, "pieces pick the records that matter, and the driver runs the loop on them"});
  settle(loop, {}, {});
  if (!loop.program.carry().empty()) return std::nullopt;
  assemble(std::move(loop), std::move(bounds), picking.plan);
  return nests_too_deeply(picking.plan.program) ? std::nullopt : std::optional(std::move(picking));
}

}  // namespace chunkwise
