// Small tools for reading, writing and rewriting blocks of instructions.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "analysis/index_set.h"
#include "program/ir.h"
#include "program/program.h"

namespace chunkwise::analysis {

// Appends instructions to a block of a function. Both must outlive it and stay in place.
class Builder {
 public:
  using Fill = std::function<void()>;

  Builder(Function& function, Block& block, SourceLine at = {})
      : line(at), function_(&function), block_(&block) {}

  Register new_register() { return function_->new_register(); }
  void keep(Instruction instruction) { block_->push_back(std::move(instruction)); }
  void keep(Block block);
  // Gives the instruction this builder's line, and no result or a new one.
  void effect(Instruction instruction);
  Register value(Instruction instruction);

  Register constant(Value value);
  Register load(VariableIndex variable) { return value({.op = Op::kLoad, .index = variable}); }
  Register is_bound(VariableIndex variable);
  Register compare(Register left, std::string relation, Register right);
  Register binary(Register left, std::string symbol, Register right);
  Register get_item(Register container, Register key);
  Register call(std::string library_name, std::vector<Register> arguments);
  Register call_method(std::string name, std::vector<Register> receiver_and_arguments);

  void move(Register to, Register from);  // Nothing, if `to` is kNoRegister.
  void store(VariableIndex variable, Register value);
  void unbind(VariableIndex variable) { effect({.op = Op::kStore, .index = variable}); }
  void set_item(Register container, Register key, Register value);
  void emit(SinkIndex sink, std::vector<Register> arguments);
  void stop(std::string reason = "") { effect({.op = Op::kStop, .name = std::move(reason)}); }

  // While a Fill runs, this builder appends to the inner block.
  void branch(Register condition, const Fill& then, const Fill& otherwise = {});
  void fill(Block& block, const Fill& contents);
  void nest(Instruction compound, std::initializer_list<Fill> fills);
  // `body`, with `handler` run on an exception of the library class `name`.
  void attempt(const Fill& body, std::string name, const Fill& handler);

  SourceLine line;

 private:
  Function* function_;
  Block* block_;
};

// Offers every instruction to `replace`, inner ones first and each still at its old address. It
// returns true if it has written a replacement, and false to keep the instruction.
using Replace = std::function<bool(Instruction&, Builder&)>;
void rewrite(Function& function, Block& block, const Replace& replace);

// Calls `visit` on the statement and on everything inside it.
template <class Statement, class Visitor>
void for_each_within(Statement& statement, Visitor&& visit) {
  visit(statement);
  for (auto& inner : statement.blocks) {
    for_each_instruction(inner, visit);
  }
}

bool has_label(const Instruction& instruction);
bool is_loop(const Instruction& instruction);
// Whether control never reaches the next instruction.
bool is_jump(const Instruction& instruction);
bool falls_through(const Block& block);

// Whether its blocks nest too deeply, or would once it is simplified, for it to be sent to another
// process.
bool nests_too_deeply(const Program& program);
inline constexpr const char* kTooDeep =
    "it has a very long chain of tests; look the value up in a dict";

// The registers that a statement assigns or reads, at any depth.
IndexSet assigned_in(const Instruction& statement);
IndexSet read_in(const Instruction& statement);

// The kLeave, kContinue and kReturn instructions in a statement that go to somewhere outside it.
std::vector<const Instruction*> exits_of(const Instruction& statement);

// By register: the instruction that assigns it, or null unless there is exactly one. Null too if
// the register may keep its value from an earlier turn of an inner loop. So wherever it is read,
// those of the instruction's arguments that have such a definition still hold what it was given.
std::vector<const Instruction*> sole_definitions(const Function& function);

// The same instructions, wherever in the source they are.
bool same_operation(const Instruction& left, const Instruction& right);
bool same_code(const Block& left, const Block& right);

// The same code, on registers that are `offset` higher.
Block shifted(Block block, Register offset);

// Numbers the registers densely, with `parameters` first.
void renumber(Function& function, std::span<const Register> parameters);

}  // namespace chunkwise::analysis
