#include "plan/write/zero_addends.h"

#include <algorithm>
#include <map>
#include <set>

#include "analysis/edit.h"
#include "analysis/infer/inference.h"

namespace chunkwise::analysis {
namespace {

class ZeroFinder {
 public:
  explicit ZeroFinder(const Loop& loop) : inference_(loop) {
    for_each_instruction(loop.body().body,
                         [&](const Instruction& step) { writers_.emplace(step.result, &step); });
  }

  bool adds_floats_and_zeros(const Instruction& call, size_t position) const {
    const Abstract& addend = inference_.of(call).arguments[position];
    IndexSet seen;
    return addend.objects.empty() && addend.kinds == (kFloat | kInt) &&
           has_no_other_int(call.arguments[position], seen);
  }

 private:
  bool has_no_other_int(Register r, IndexSet& seen) const {
    if (!seen.insert(r)) return true;
    const auto [begin, end] = writers_.equal_range(r);
    return std::all_of(begin, end, [&](const auto& entry) {
      const Instruction& writer = *entry.second;
      if (writer.op == Op::kMove) return has_no_other_int(writer.arguments[0], seen);
      return (inference_.of(writer).result.kinds & kInt) == 0 ||
             (writer.op == Op::kConstant && writer.constant == Value::integer(0));
    });
  }

  const Inference inference_;
  std::multimap<Register, const Instruction*> writers_;
};

SinkIndex add_sink_for_zeros(Loop& loop, SinkIndex sum) {
  Sink sink = loop.program.sinks[sum];
  Function handler = loop.program.functions[sink.handler];
  for_each_instruction(handler.body, [](Instruction& step) {
    if (step.op != Op::kAddAll) return;
    step.op = step.arguments.size() == 1 ? Op::kMove : Op::kBinary;
    step.name = step.arguments.size() == 1 ? "" : "+";
  });
  sink.fold = Fold::kFirst;
  sink.peek.reset();
  sink.handler = loop.add_function(std::move(handler));
  loop.program.sinks.push_back(std::move(sink));
  return loop.program.sinks.size() - 1;
}

}  // namespace

void separate_zero_addends(Loop& loop) {
  const std::vector<Sink> sinks = loop.program.sinks;
  const auto is_sum = [&](const Instruction& step) {
    return step.op == Op::kEmit && sinks[step.index].fold == Fold::kSum && sinks[step.index].peek &&
           !sinks[step.index].subtracts;
  };
  bool has_sum = false;
  for_each_instruction(loop.body().body, [&](const Instruction& step) { has_sum |= is_sum(step); });
  if (!has_sum || loop.depth > 0) return;
  const ZeroFinder finder(loop);
  std::set<const Instruction*> calls;
  for_each_instruction(loop.body().body, [&](const Instruction& step) {
    if (is_sum(step) && finder.adds_floats_and_zeros(step, sinks[step.index].keys))
      calls.insert(&step);
  });
  if (calls.empty()) return;
  // Adding a function may move the body's.
  Function body = std::move(loop.body());
  rewrite(body, body.body, [&](Instruction& call, Builder& out) {
    if (!calls.contains(&call)) return false;
    std::vector<Register> arguments = call.arguments;
    const Register addend = arguments[sinks[call.index].keys];
    const auto emit = [&](SinkIndex sink, Register operand) {
      arguments[sinks[call.index].keys] = operand;
      out.emit(sink, arguments);
    };
    out.branch(
        out.call("builtins.isinstance", {addend, out.constant(Value::library("builtins.float"))}),
        [&] { emit(call.index, out.call("builtins.float", {addend})); },
        [&] { emit(add_sink_for_zeros(loop, call.index), out.constant(Value::integer(0))); });
    return true;
  });
  loop.body() = std::move(body);
}

}  // namespace chunkwise::analysis
