#include "frontend/lower/array_changes.h"

#include <algorithm>
#include <map>
#include <set>

#include "analysis/edit.h"
#include "analysis/infer/inferrer.h"
#include "analysis/liveness.h"
#include "base/optimisation.h"
#include "program/packages.h"
#include "transform/survey.h"

namespace chunkwise {
namespace {

using namespace analysis;

// As `changed` takes it (cpython/package_support/changes.py). Empty if the step changes nothing.
std::string action_of(const Instruction& step) {
  static const std::map<std::string, std::string> kOperators = {
      {"+", "iadd"}, {"-", "isub"}, {"*", "imul"}, {"/", "itruediv"}, {"&", "iand"}, {"|", "ior"}};
  const auto passes = [&](const char* word) { return std::ranges::count(step.keywords, word) > 0; };
  switch (step.op) {
    case Op::kSetItem:
      return "setitem";
    case Op::kDeleteItem:
      return "delitem";
    case Op::kSetAttribute:
      return "setattr";
    case Op::kInPlace:
      return kOperators.contains(step.name.text()) ? kOperators.at(step.name.text()) : "";
    case Op::kCallMethod:
      return (is_changing_method(step.name.text()) && !passes("out")) ||
                     (is_package_method(step.name.text()) && passes("inplace"))
                 ? "." + step.name.text()
                 : "";
    default:
      return "";
  }
}

bool is_accessor(const Instruction& step) {
  return step.op == Op::kGetAttribute && is_among(step.name, "at iat iloc loc");
}

// Its result is whatever the job's function gives, which may have any other name.
bool passes_result_on(const Instruction& step) {
  return step.op == Op::kCallMethod &&
         (is_among(step.name, "pipe") || std::ranges::count(step.keywords, "by_row") > 0);
}

class ChangeWriter {
 public:
  ChangeWriter(Function& body, const Survey& survey, FunctionIndex index)
      : body_(body),
        heap_(survey.inference.heap),
        types_(survey.registers_of(index)),
        liveness_(body.body, {}) {
    list(body.body, {});
  }

  void run() {
    for (const Instruction* step : steps_) {
      if (!action_of(*step).empty() && is_of_package(step->arguments[0])) consider(*step);
    }
    if (witnesses_.empty() || !CW_OPTIMISE("changed_copies")) return;
    rewrite(body_, body_.body, [&](Instruction& step, Builder& out) { return write(step, out); });
  }

 private:
  using Steps = std::vector<const Instruction*>;

  void list(const Block& block, const Steps& loops) {
    for (const Instruction& step : block) {
      steps_.push_back(&step);
      Steps inner = loops_[&step] = loops;
      if (is_loop(step)) inner.push_back(&step);
      for (const Block& each : step.blocks) {
        list(each, inner);
      }
    }
  }

  bool is_of_package(Register value) const {
    return types_[value].objects.empty() && (types_[value].kinds & kBuilt) != 0;
  }
  bool may_hold_array(Register value) const {
    return value != kNoRegister && (heap_.everything_in(types_[value]).kinds & kBuilt) != 0;
  }

  // As in `a[i] += x`, where the changed item is put back at once.
  bool is_put_back(const Instruction& change) const {
    const auto item = std::ranges::find(steps_, change.arguments[0], &Instruction::result);
    const auto next = std::ranges::find(steps_, &change) + 1;
    return change.op == Op::kInPlace && item != steps_.end() && next != steps_.end() &&
           (*item)->op == Op::kGetItem && is_of_package((*item)->arguments[0]) &&
           std::ranges::count(steps_, change.arguments[0], &Instruction::result) == 1 &&
           !liveness_.after(change).registers.contains(change.arguments[0]) &&
           (*next)->op == Op::kSetItem &&
           (*next)->arguments ==
               std::vector{(*item)->arguments[0], (*item)->arguments[1], change.result};
  }

  // Adds the registers from which the object may have been handed to `names`. False unless a
  // package has made it in this turn.
  bool find_makers(const Instruction& change, IndexSet& names, Steps& makers) const {
    for (IndexSet done; done != names;) {
      const IndexSet next = names - done;
      done = names;
      for (const Instruction* step : steps_) {
        if (step->result == kNoRegister || !next.contains(step->result)) continue;
        const Op op = step->op;
        if (!may_hold_array(step->result)) {
          if (change.op == Op::kInPlace) return false;  // A total of numbers.
        } else if (op == Op::kMove || op == Op::kInPlace || is_accessor(*step)) {
          names.insert(step->arguments[0]);
        } else if (op == Op::kBinary || op == Op::kUnary || op == Op::kCompare ||
                   (op == Op::kCallLibrary && is_package_name(step->name.text())) ||
                   ((op == Op::kCallMethod || op == Op::kGetItem) &&
                    is_of_package(step->arguments[0]) && !passes_result_on(*step))) {
          makers.push_back(step);
        } else {
          return false;
        }
      }
    }
    return true;
  }

  // Those and the registers that may hold views of theirs.
  IndexSet with_views(IndexSet views) const {
    const auto is_view = [&](Register value) { return views.contains(value); };
    for (bool grew = true; std::exchange(grew, false);) {
      for (const Instruction* step : steps_) {
        if (!may_hold_array(step->result) || std::ranges::none_of(step->arguments, is_view))
          continue;
        const bool is_new =
            is_of_package(step->result) && (step->op == Op::kBinary || step->op == Op::kCompare);
        if (!is_new) grew |= views.insert(step->result);
      }
    }
    return views;
  }

  bool may_keep_arguments(const Instruction& step) const {
    const Op op = step.op;
    if (op == Op::kStore || op == Op::kCall || op == Op::kCallFunction) return true;
    // A model may keep the array that it was fitted to, and a frame the one that is its index.
    if (op == Op::kSetAttribute || action_of(step).starts_with(".fit")) return true;
    const bool may_change = op == Op::kSetItem || op == Op::kInPlace || op == Op::kCallMethod ||
                            step.name.has(kChanges);
    return may_change && !step.arguments.empty() && !types_[step.arguments[0]].objects.empty();
  }

  bool may_follow(const Instruction& change, const Instruction& step) const {
    const Steps& loops = loops_.at(&change);
    return std::ranges::find(steps_, &step) < std::ranges::find(steps_, &change) ||
           std::ranges::find_first_of(loops, loops_.at(&step)) != loops.end();
  }

  void consider(const Instruction& change) {
    if (is_put_back(change)) return void(witnesses_[&change]);
    IndexSet names{change.arguments[0]};
    Steps makers;
    if (!find_makers(change, names, makers)) return;
    makers_.insert(makers.begin(), makers.end());
    const IndexSet views = with_views(names);
    IndexSet& witnesses = witnesses_[&change] = views & liveness_.after(change).registers;
    if (change.result != kNoRegister) witnesses.erase(change.result);
    for (const Instruction* step : steps_) {
      const bool walks = std::ranges::count(loops_.at(&change), step) != 0;
      if (!walks && !(may_keep_arguments(*step) && may_follow(change, *step))) continue;
      const bool skips_receiver = !walks && step->op != Op::kStore && step->op != Op::kCallFunction;
      for (const Register value : std::span(step->arguments).subspan(skips_receiver ? 1 : 0)) {
        if (views.contains(value)) (walks ? walked_[&change] : kept_[step]).insert(value);
      }
    }
  }

  bool write(Instruction& step, Builder& out) {
    for (const Register value : kept_[&step]) {
      out.call("_packages.require_apart", {value});
    }
    const bool is_change = witnesses_.contains(&step);
    const bool is_maker = makers_.contains(&step);
    if (!is_change && !is_maker) return false;
    Register value = is_change ? write_change(step, out) : out.value(step);
    if (is_maker) {
      std::vector<Register> arguments = {value, out.constant(Value::integer(value))};
      std::ranges::copy_if(step.arguments, std::back_inserter(arguments),
                           [&](Register each) { return may_hold_array(each); });
      value = out.call("_packages.owned", std::move(arguments));
    }
    out.move(step.result, value);
    return true;
  }

  Register write_change(const Instruction& change, Builder& out) {
    const Register target = out.value({.op = Op::kMove, .arguments = {change.arguments[0]}});
    Instruction call{.op = Op::kCallLibrary,
                     .arguments = {target, out.constant(Value::str(action_of(change)))},
                     .name = "_packages.changed",
                     .keywords = change.keywords};
    if (change.op == Op::kSetAttribute)
      call.arguments.push_back(out.constant(Value::str(change.name)));
    call.arguments.insert(call.arguments.end(), change.arguments.begin() + 1,
                          change.arguments.end());
    const Register pair = out.value(std::move(call));
    const Register made = out.get_item(pair, out.constant(Value::integer(0)));
    for (const Register items : walked_[&change]) {
      out.call("_packages.require_apart", {items, target});
    }
    for (const Register witness : witnesses_.at(&change)) {
      is_of_package(witness)
          ? out.move(witness, out.call("_packages.after_change", {witness, target, made}))
          : void(out.call("_packages.require_apart", {witness, target}));
    }
    return out.get_item(pair, out.constant(Value::integer(1)));
  }

  Function& body_;
  const Heap& heap_;
  const std::vector<Abstract> types_;
  const Liveness liveness_;
  Steps steps_;
  std::map<const Instruction*, Steps> loops_;  // Around each step.

  std::set<const Instruction*> makers_;
  // By change: the registers that are read later and might show it, and those being gone through.
  std::map<const Instruction*, IndexSet> witnesses_;
  std::map<const Instruction*, IndexSet> walked_;
  std::map<const Instruction*, IndexSet>
      kept_;  // What a step keeps that a later change might alter.
};

}  // namespace

void change_copies(LoweredLoop& lowered) {
  if (!packages_are_loaded) return;
  const Survey survey(lowered);
  if (!survey.inference.has_arrays) return;
  Program& program = lowered.program;
  ChangeWriter(program.functions[program.body], survey, program.body).run();
}

}  // namespace chunkwise
