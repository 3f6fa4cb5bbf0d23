// Builds one function of the IR. It drops code that cannot be reached and labels that nothing uses.
#pragma once

#include <functional>
#include <set>
#include <utility>
#include <vector>

#include "frontend/scoped.h"
#include "program/ir.h"

namespace chunkwise {

using Label = uint32_t;

// A way out of a construct: a kLeave, kContinue, kReturn or kStop.
struct Jump {
  Op op = Op::kStop;
  Label label = 0;
  size_t cleanups = 0;  // How many finally clauses enclose its target.
};

// The stop by which the nest's loop is left. Its label marks it, until the stops have been judged.
inline constexpr Jump kExit = {Op::kStop, 1};

// A stop at which CPython's own sum() must add what the program shows.
inline constexpr Jump kExactSum = {Op::kStop, 2};

class Emitter {
 public:
  using Body = std::function<void()>;
  using Wrapper = std::function<void(const Body&)>;

  // `line` is read for each instruction.
  Emitter(std::string name, const SourceLine& line) : function_{std::move(name)}, line_(line) {}

  Register new_register() { return function_.new_register(); }
  Label new_label() { return next_label_++; }
  Jump exit(Op op, Label label = 0) const { return {op, label, cleanups_.size()}; }

  Register value(Instruction instruction);  // Into a new register.
  void effect(Instruction instruction);
  Register constant(Value value);
  void move(Register target, Register source);
  void stop(std::string reason);
  void jump(const Jump& jump);  // Runs the finally clauses on the way.

  void branch(Register test, const Body& then, const Body& otherwise = {});
  void block(Label label, const Body& body);
  Label marked_block(const Body& body);  // One that is kept, though nothing leaves it.
  void loop(Label label, const Body& body);
  void for_each(Label label, Register iterable, const std::function<void(Register)>& body);
  void try_except(std::vector<Register> classes, const Body& body,
                  const std::function<void(Register)>& handler);
  void try_finally(const Body& body, const Body& cleanup);

  // Emits all that `body` emits or, if it throws, none of it.
  void atomically(const Body& body);

  bool reachable() const { return reachable_; }
  uint32_t loop_depth() const { return loop_depth_; }
  uint32_t try_depth() const { return try_depth_; }
  // How many branches and loops are open.
  uint32_t choice_depth() const { return branch_depth_ + loop_depth_; }

  Function finish(uint32_t captures, uint32_t parameters);

 private:
  // A finally clause, and the jumps that go on after it. `pending` holds a jump's position plus
  // one.
  struct Cleanup {
    Label label = 0;
    Register pending = kNoRegister;
    std::vector<Jump> jumps;
  };

  struct Built {
    Block block;
    bool falls_through = false;
  };

  Built build(const Body& body);
  void append(Built built);
  void compound(Instruction instruction, bool falls_through);

  Function function_;
  const SourceLine& line_;
  Block* block_ = &function_.body;
  bool reachable_ = true;
  Label next_label_ = 0;
  std::set<Label> left_;

  uint32_t depth_ = 0;
  uint32_t branch_depth_ = 0;
  uint32_t loop_depth_ = 0;
  uint32_t try_depth_ = 0;
  std::vector<Cleanup*> cleanups_;
};

}  // namespace chunkwise
