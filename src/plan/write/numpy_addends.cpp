#include "plan/write/numpy_addends.h"

#include <map>

#include "analysis/edit.h"
#include "analysis/infer/inference.h"
#include "program/packages.h"
#include "transform/normalize/package_numbers.h"

namespace chunkwise::analysis {
namespace {

// Two of NumPy's bools add up to a bool, so a sum must not start from one.
bool has_own_start(const Function& handler) {
  bool holds = true;
  for_each_instruction(handler.body, [&](const Instruction& step) {
    holds &= step.op != Op::kAddAll || step.arguments.size() == 2;
  });
  return holds;
}

SinkIndex add_sink_for_type(Loop& loop, Sink sum) {
  Function handler = loop.program.functions[sum.handler];
  for_each_instruction(handler.body, [](Instruction& step) {
    if (step.op != Op::kAddAll) return;
    step.op = Op::kCallLibrary;
    step.name = std::string(kWidenedSum);
  });
  loop.program.sinks.push_back({.name = std::move(sum.name),
                                .fold = Fold::kFirst,
                                .keys = sum.keys,
                                .operands = sum.operands,
                                .handler = loop.add_function(std::move(handler))});
  return loop.program.sinks.size() - 1;
}

}  // namespace

void separate_numpy_addends(Loop& loop) {
  if (!meets_package_values(loop)) return;
  const Inference inference(loop);
  std::map<SinkIndex, SinkIndex> for_type;
  for_each_instruction(loop.body().body, [&](const Instruction& call) {
    if (call.op != Op::kEmit) return;
    const Sink& sink = loop.program.sinks[call.index];
    if (sink.fold == Fold::kSum && (inference.of(call).arguments[sink.keys].kinds & kBuilt) != 0 &&
        has_own_start(loop.program.functions[sink.handler])) {
      for_type.try_emplace(call.index);
    }
  });
  if (for_type.empty()) return;
  for (auto& [sum, second] : for_type) {
    second = add_sink_for_type(loop, loop.program.sinks[sum]);
  }
  rewrite(loop.body(), loop.body().body, [&](Instruction& call, Builder& out) {
    if (call.op != Op::kEmit || !for_type.contains(call.index)) return false;
    Register& addend = call.arguments[loop.program.sinks[call.index].keys];
    const Register is_wide = out.call(std::string(kIsWideAddend), {addend});
    addend = out.call(std::string(kPlainAddend), {addend});
    out.branch(is_wide, [&] { out.emit(for_type.at(call.index), call.arguments); });
    return false;
  });
}

}  // namespace chunkwise::analysis
