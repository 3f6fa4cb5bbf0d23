#include "frontend/lower/emitter.h"

#include <iterator>

#include "frontend/lower/operand.h"

namespace chunkwise {

Register Emitter::value(Instruction instruction) {
  const Register result = instruction.result = new_register();
  effect(std::move(instruction));
  return result;
}

void Emitter::effect(Instruction instruction) {
  if (!reachable_) return;
  const Op op = instruction.op;
  if (op == Op::kLeave) left_.insert(instruction.index);
  instruction.line = line_;
  block_->push_back(std::move(instruction));
  reachable_ = op != Op::kLeave && op != Op::kContinue && op != Op::kReturn && op != Op::kRaise &&
               op != Op::kStop;
}

Register Emitter::constant(Value constant) {
  return value({.op = Op::kConstant, .constant = std::move(constant)});
}

void Emitter::move(Register target, Register source) {
  effect({.op = Op::kMove, .result = target, .arguments = {source}});
}

void Emitter::stop(std::string reason) {
  effect({.op = Op::kStop, .name = std::move(reason)});
}

void Emitter::jump(const Jump& jump) {
  if (!reachable_) return;
  // The driver would run a finally clause, so that is no exit.
  if (jump.op == Op::kStop && jump.label == kExit.label && !cleanups_.empty()) return stop("");
  if (jump.op == Op::kStop || jump.cleanups == cleanups_.size()) {
    effect({.op = jump.op, .index = jump.label});
    return;
  }
  Cleanup& cleanup = *cleanups_.back();
  cleanup.jumps.push_back(jump);
  move(cleanup.pending, constant(Value::integer(std::ssize(cleanup.jumps))));
  effect({.op = Op::kLeave, .index = cleanup.label});
}

Emitter::Built Emitter::build(const Body& body) {
  // Everything that goes through a program recurses as deeply as it nests.
  constexpr uint32_t kMaxDepth = 600;
  if (depth_ == kMaxDepth)
    throw Unsupported{"so long a chain of tests; look the value up in a dict"};
  const Scoped depth(depth_, depth_ + 1);
  Built built;
  const Scoped target(block_, &built.block);
  const Scoped reachable(reachable_, reachable_);
  if (body && reachable_) body();
  built.falls_through = reachable_;
  return built;
}

void Emitter::append(Built built) {
  std::ranges::move(built.block, std::back_inserter(*block_));
  reachable_ = built.falls_through;
}

void Emitter::compound(Instruction instruction, bool falls_through) {
  if (!reachable_) return;
  effect(std::move(instruction));
  reachable_ = falls_through;
}

void Emitter::atomically(const Body& body) {
  append(build(body));
}

void Emitter::branch(Register test, const Body& then, const Body& otherwise) {
  const Scoped depth(branch_depth_, branch_depth_ + 1);
  Built yes = build(then);
  Built no = build(otherwise);
  Instruction instruction{.op = Op::kIf, .arguments = {test}};
  instruction.blocks.push_back(std::move(yes.block));
  instruction.blocks.push_back(std::move(no.block));
  compound(std::move(instruction), yes.falls_through || no.falls_through);
}

void Emitter::block(Label label, const Body& body) {
  Built built = build(body);
  if (!left_.contains(label)) return append(std::move(built));
  Instruction instruction{.op = Op::kBlock, .index = label};
  instruction.blocks.push_back(std::move(built.block));
  compound(std::move(instruction), true);
}

Label Emitter::marked_block(const Body& body) {
  Instruction instruction{.op = Op::kBlock, .index = new_label()};
  const Label label = instruction.index;
  Built built = build(body);
  instruction.blocks.push_back(std::move(built.block));
  compound(std::move(instruction), built.falls_through);
  return label;
}

void Emitter::loop(Label label, const Body& body) {
  const Scoped depth(loop_depth_, loop_depth_ + 1);
  Instruction instruction{.op = Op::kLoop, .index = label};
  instruction.blocks.push_back(build(body).block);
  compound(std::move(instruction), left_.contains(label));
}

void Emitter::for_each(Label label, Register iterable, const std::function<void(Register)>& body) {
  const Scoped depth(loop_depth_, loop_depth_ + 1);
  const Register item = new_register();
  Instruction instruction{
      .op = Op::kForEach, .result = item, .arguments = {iterable}, .index = label};
  instruction.blocks.push_back(build([&] { body(item); }).block);
  compound(std::move(instruction), true);
}

void Emitter::try_except(std::vector<Register> classes, const Body& body,
                         const std::function<void(Register)>& handler) {
  const Register error = new_register();
  const Scoped depth(try_depth_, try_depth_ + 1);
  Built guarded = build(body);
  --try_depth_;
  Built caught = build([&] { handler(error); });
  Instruction instruction{.op = Op::kTry, .result = error, .arguments = std::move(classes)};
  instruction.blocks.push_back(std::move(guarded.block));
  instruction.blocks.push_back(std::move(caught.block));
  compound(std::move(instruction), guarded.falls_through || caught.falls_through);
}

void Emitter::try_finally(const Body& body, const Body& cleanup) {
  Cleanup clause{new_label(), new_register()};
  move(clause.pending, constant(Value::integer(0)));
  block(clause.label, [&] {
    std::vector<Cleanup*> inner = cleanups_;
    inner.push_back(&clause);
    const auto guarded = [&] {
      const Scoped cleanups(cleanups_, inner);
      body();
    };
    try_except({constant(Value::library("builtins.BaseException"))}, guarded, [&](Register error) {
      cleanup();
      effect({.op = Op::kRaise, .arguments = {error}});
    });
  });
  cleanup();
  for (int64_t i = 0; i < std::ssize(clause.jumps); ++i) {
    const Register position = constant(Value::integer(i + 1));
    branch(value({.op = Op::kCompare, .arguments = {clause.pending, position}, .name = "=="}),
           [&] { jump(clause.jumps[i]); });
  }
}

Function Emitter::finish(uint32_t captures, uint32_t parameters) {
  function_.captures = captures;
  function_.parameters = parameters;
  return std::move(function_);
}

}  // namespace chunkwise
