#include "analysis/survey.h"

#include "analysis/route/sides.h"

namespace chunkwise::analysis {
namespace {

Loop with_source(const LoweredLoop& lowered) {
  Loop loop(lowered);
  if (lowered.source) read_source(loop, *lowered.source);
  return loop;
}

}  // namespace

Survey::Survey(const LoweredLoop& lowered)
    : loop(with_source(lowered)), inference(loop, AtRefusal::kPathGoesOn) {}

bool Survey::changes_object_in(VariableIndex variable) const {
  return inference.reach[variable].intersects(inference.mutated);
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
