// Where the driver takes a record over, and what it may need then.
//
// At an exit, which is a `break`, a `return` or a `raise` that nothing in the loop can see, the
// source shows what is read afterwards. At any other stop the driver runs code that the program
// does not show, which may read and change anything.
#include <algorithm>

#include "analysis/edit.h"
#include "base/text.h"
#include "frontend/hooks/models.h"
#include "frontend/lower/lowerer.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"
#include "transform/normalize/simplify.h"

namespace chunkwise {
namespace {

bool has_stop(const Program& program, const auto& counts) {
  bool found = false;
  for (const Function& function : program.functions) {
    for_each_instruction(function.body, [&](const Instruction& step) {
      found |= step.op == Op::kStop && counts(step);
    });
  }
  return found;
}

// Most checks of a value's type can be shown never to fail.
bool may_reach_other_stop(analysis::Loop loop, const auto& is_other) {
  if (analysis::nests_too_deeply(loop.program)) return true;
  for_each_instruction(loop.body().body, [&](Instruction& step) {
    if (step.op == Op::kStop && !is_other(step)) step = {.op = Op::kReturn};
  });
  analysis::simplify(loop);
  return has_stop(loop.program, [](const Instruction&) { return true; });
}

// Whether the call around an iterator has finished with it when it returns.
bool is_used_up(const Node& iterator) {
  if (iterator.role != "iter") return iterator.role == "args";
  return iterator.parent->kind != Syntax::kGeneratorExp || is_used_up(*iterator.parent);
}

}  // namespace

void Lowerer::judge_stops(ClassFlow& flow) {
  const auto has_reason = [](const Instruction& stop) { return !stop.name.empty(); };
  const auto hides = [](const Instruction& stop) { return stop.index == 0; };
  hides_code_ = hides_code_ || has_stop(program_, has_reason) ||
                (has_stop(program_, hides) && may_reach_other_stop(flow.survey().loop, hides));
  // Of a sum the driver runs no other code of the job's, but its result may be another.
  exit_reads_state_ |=
      has_stop(program_, [](const Instruction& stop) { return stop.index == kExactSum.label; }) &&
      !hides_code_ && may_reach_other_stop(flow.survey().loop, [](const Instruction& stop) {
        return stop.index != kExit.label;
      });
  for_each_instruction(program_.functions[program_.body].body, [](Instruction& step) {
    if (step.op == Op::kStop) step.index = 0;
  });
}

// Whether it is made only of syntax that runs none of the job's functions and keeps no iterator,
// given that the loop meets none of the job's classes.
bool Lowerer::only_gathers(const Node& value) {
  static const std::set<Syntax> kListed = {
      Syntax::kAttribute, Syntax::kBinOp,   Syntax::kBoolOp,       Syntax::kCompare,
      Syntax::kConstant,  Syntax::kFor,     Syntax::kGeneratorExp, Syntax::kIf,
      Syntax::kIfExp,     Syntax::kList,    Syntax::kListComp,     Syntax::kExpr,
      Syntax::kYield,     Syntax::kSetComp, Syntax::kSubscript,    Syntax::kTuple,
      Syntax::kUnaryOp};
  const auto is_gathering = [&](const Node& call) {
    const std::string& name = call.at("func").word("id");
    if (!among(name, {"all", "any", "len", "list", "max", "min", "next", "set", "sorted", "sum",
                      "tuple"}) ||
        owner_of(name, call.enclosing_scope()) != nullptr || call.list("args").size() != 1) {
      return false;
    }
    const Operand callee = read_name(name);
    return callee.form == Form::kLive && library_name(callee.object) == "builtins." + name;
  };
  // Any other variable may hold anything, so it may only be handed on.
  const auto is_known = [&](const Node& name) {
    const Node* const owner = owner_of(name.word("id"), name.enclosing_scope());
    const auto local = here_->locals.find(name.word("id"));
    const bool is_of_turn =
        owner == here_->function && local != here_->locals.end() && !local->second.place &&
        !(local->second.operand && (local->second.operand->form == Form::kInstance ||
                                    local->second.operand->form == Form::kLive ||
                                    local->second.operand->form == Form::kContainer));
    return is_of_turn || name.role == "func" || (owner != nullptr && owner->is_inside(value)) ||
           name.word("id").starts_with('.') ||
           (name.parent == &value && value.kind == Syntax::kTuple);
  };
  bool only = true;
  walk(value, [&](const Node& node) {
    return only = only && (node.kind == Syntax::kCall ? is_gathering(node)
                           : node.kind == Syntax::kName
                               ? is_known(node)
                               : kListed.contains(node.kind) || node.type == "arguments" ||
                                     node.type == "arg");
  });
  return only;
}

// The driver works out `value` on its way out. The stop is preceded by reads of this turn's locals
// that it will use, so that what they were made from is kept for it
// (transform/normalize/stops.cpp).
void Lowerer::leave_to_driver(const Node& value) {
  const auto read = [&](const auto& self, const Operand& operand, bool is_kept) -> void {
    const bool is_generator = operand.form == Form::kGenerator;
    exit_reads_state_ |= is_generator || operand.form == Form::kClosure;
    // Any other generator has code that was never lowered.
    const bool is_group =
        is_generator && operand.activation->callable.is(Models::get().helper("each"));
    exit_gathers_group_ |= is_group;
    exit_keeps_iterator_ |= is_group ? is_kept : is_generator || operand.form == Form::kClosure;
    if (operand.form == Form::kRegister) {
      out_->value({.op = Op::kMove, .arguments = {operand.reg}});
      kept_by_exits_.push_back(operand.reg);
    }
    for (const Operand& item : operand.items) {
      self(self, item, is_kept);
    }
  };
  const bool gathers = only_gathers(value);
  for (const auto& [name, local] : here_->locals) {
    if (local.place || !mentions(value, name)) continue;
    bool is_kept = !gathers;
    walk(value,
         [&](const Node& use) { return !(is_kept |= use.is_name(name) && !is_used_up(use)); });
    if (local.operand) read(read, *local.operand, is_kept);
    if (local.reg != kNoRegister) read(read, Operand::in(local.reg), is_kept);
  }
}

// For where CPython raises, or else leaves the loop.
void Lowerer::fail() {
  function_ != program_.body || may_be_caught() ? out_->stop("") : out_->jump(kExit);
}

void Lowerer::return_in_driver(const Node& node) {
  const Node* const value = node.child("value");
  if (value != nullptr) leave_to_driver(*value);
  const bool may_raise = value != nullptr && value->kind != Syntax::kConstant;
  may_raise ? fail() : out_->jump(kExit);
}

// Where nothing in the loop can catch it, the driver may as well build the exception too.
void Lowerer::raise(std::initializer_list<const Node*> details,
                    const std::function<Register()>& exception) {
  if (function_ != program_.body || out_->try_depth() > 0)
    return out_->effect({.op = Op::kRaise, .arguments = {exception()}});
  for (const Node* detail : details) {
    if (detail == nullptr) continue;
    leave_to_driver(*detail);
    walk(*detail, [&](const Node& node) {
      if (node.kind != Syntax::kName) return true;
      const bool is_callee = node.role == "func" && node.parent == detail;
      exit_reads_state_ |= !is_callee || owner_of(node.word("id"), *here_->function) != nullptr;
      return true;
    });
  }
  fail();
}

// Whether an iterator that a turn has made, such as a group of groupby, may be read once the loop
// has been left.
bool Lowerer::may_keep_iterator() const {
  if (exit_keeps_iterator_ || (exit_gathers_group_ && !program_.classes.empty())) return true;
  if (!assumptions_.groups_are_iterators) return false;
  const analysis::Survey survey(result_.lowered);
  const analysis::Inference& inference = survey.inference;
  const auto holds_iterator = [&](const analysis::Abstract& value) {
    const analysis::Kinds kinds = inference.heap.object_kinds(inference.heap.reach(value));
    return (kinds & analysis::kinds_of(analysis::kIterator)) != 0;
  };
  return std::ranges::any_of(
             kept_by_exits_,
             [&](Register reg) { return holds_iterator(inference.registers[reg]); }) ||
         (std::ranges::any_of(inference.variables, holds_iterator) && may_be_left(nest_, source_));
}

}  // namespace chunkwise
