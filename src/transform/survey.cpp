#include "transform/survey.h"

#include "transform/normalize/simplify.h"
#include "transform/sides.h"
#include "transform/specialise/specialise.h"

namespace chunkwise::analysis {
namespace {

Loop with_source(const LoweredLoop& lowered) {
  Loop loop(lowered);
  if (lowered.source) read_source(loop, *lowered.source);
  return loop;
}

Inference infer(const Loop& loop, Survey::Extent extent) {
  Inference all(loop);
  // Of a plan's rewrites, only specialising puts other steps in an unknown one's place.
  if (extent == Survey::kAll || !all.has_unknown_steps() || specialise(loop)) return all;
  return Inference(loop, AtRefusal::kPathSkipsIt);
}

}  // namespace

Survey::Survey(const LoweredLoop& lowered, Extent extent)
    : loop(with_source(lowered)), inference(infer(loop, lowered.grouper ? kAll : extent)) {}

bool Survey::changes_object_in(VariableIndex variable) const {
  return inference.reach[variable].intersects(inference.mutated);
}

bool Survey::may_hold_heap(VariableIndex variable) const {
  return std::ranges::any_of(inference.reach[variable],
                             [&](uint32_t id) { return inference.heap[id].is_heap; });
}

bool Survey::has_sortable_sets(VariableIndex variable) const {
  const auto holds_in = [&](const Inference& known) {
    return std::ranges::all_of(known.reach[variable], [&](uint32_t id) {
      return !known.heap[id].is(kSets) || known.heap.is_totally_ordered(known.heap[id].rest);
    });
  };
  if (holds_in(inference)) return true;
  // Simplifying shows that a field which was tested is not None, but drops the code before a stop.
  const auto stops = [](const auto& entry) { return entry.first->op == Op::kStop; };
  if (inference.has_refusals() || std::ranges::any_of(inference.behaviours, stops) ||
      nests_too_deeply(loop.program)) {
    return false;
  }
  Loop simpler = loop;
  simplify(simpler);
  return holds_in(Inference(simpler));
}

std::vector<Abstract> Survey::registers_of(FunctionIndex function) const {
  std::vector<Abstract> registers = inference.parameters[function];
  registers.resize(loop.program.functions[function].registers);
  for_each_instruction(loop.program.functions[function].body, [&](const Instruction& step) {
    const auto found = inference.behaviours.find(&step);
    if (step.result == kNoRegister || found == inference.behaviours.end()) return;
    registers[step.result].merge(step.op == Op::kTry ? Abstract{kForeign} : found->second.result);
  });
  return registers;
}

}  // namespace chunkwise::analysis
