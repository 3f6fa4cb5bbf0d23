// Facts of later uses that the source suggests, but does not prove. Each is checked as the job
// runs, and the job starts again without it if it turns out false.
#include <algorithm>

#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/lower/inputs.h"
#include "frontend/lower/lowerer.h"
#include "frontend/remote/later_uses.h"
#include "frontend/remote/stand_in.h"
#include "frontend/uses/liveness.h"

namespace chunkwise {
namespace {

py::object factory_of(const StandIn& dict) {
  return py::getattr(dict.original(), "default_factory", py::none());
}

// Whether it gives the same whenever it is called. Pieces call only the library's pure functions.
bool is_timeless(py::handle factory) {
  if (!PyFunction_Check(factory.ptr())) return library_name(factory).has_value();
  const auto* const code = reinterpret_cast<PyCodeObject*>(PyFunction_GET_CODE(factory.ptr()));
  const py::handle constants = code->co_consts;
  return py::len(code->co_names) == 0 && code->co_nlocalsplus == 0 &&
         std::none_of(constants.begin(), constants.end(),
                      [](py::handle each) { return PyCode_Check(each.ptr()); });
}

bool only_gets_and_sets_items(const Function& function, VariableIndex dict) {
  analysis::IndexSet holders;
  bool only = true;
  for (bool grew = true; std::exchange(grew, false);) {
    for_each_instruction(function.body, [&](const Instruction& step) {
      const bool gives = step.op == Op::kMove ? holders.contains(step.arguments[0])
                                              : step.op == Op::kLoad && step.index == dict;
      if (gives && step.result != kNoRegister) grew |= holders.insert(step.result);
      const bool takes = step.op == Op::kMove || step.op == Op::kGetItem || step.op == Op::kSetItem;
      for (const Register argument : std::span(step.arguments).subspan(takes ? 1 : 0)) {
        only &= !holders.contains(argument);
      }
    });
  }
  return only;
}

bool may_yield_twice_in_a_turn(const Node& loop) {
  int yields = 0;
  walk(loop, [&](const Node& node) {
    if ((node.kind != Syntax::kYield && node.kind != Syntax::kYieldFrom) ||
        &node.enclosing_scope() != &loop.enclosing_scope()) {
      return true;
    }
    for (const Node* around = &node; around != loop.parent; around = around->parent) {
      yields += around->is_loop() ? 1 : 0;
    }
    return true;
  });
  return yields > 1;
}

}  // namespace

bool may_be_left(const Nest& nest, const JobSource& source) {
  bool may = may_end_early(nest);
  for (py::object frame = nest.back().frame; !may && !frame.is_none();
       frame = frame.attr("f_back")) {
    const Node* const function = source.definition_of(frame.attr("f_code"));
    if (function == nullptr || Models::get().holds(*function)) continue;
    walk(*function, [&](const Node& node) {
      return !(may |= node.kind == Syntax::kWith || node.type.starts_with("Try"));
    });
  }
  return may;
}

void Lowerer::describe_keys(VariableIndex index, Sight sight) {
  VariableFacts& facts = result_.lowered.facts[index];
  facts.keys_seen = sight != Sight::kUnseen;
  const auto found = result_.stand_ins.find(index);
  StandIn* const dict = found != result_.stand_ins.end() ? StandIn::of(found->second) : nullptr;
  if (dict == nullptr || factory_of(*dict).is_none()) return;
  dict->require_same_defaults();
  if (!std::ranges::all_of(program_.functions, [&](const Function& function) {
        return only_gets_and_sets_items(function, index);
      })) {
    dict->require_all_keys();
  }
  if (sight == Sight::kSeen || (sight == Sight::kUnseen && is_timeless(factory_of(*dict)))) return;
  facts.keys_seen = current_run().banned.contains(kUnseenKeys);
  if (!facts.keys_seen) result_.may_lack_keys.insert(index);
}

void LiveLoop::note_lookups(VariableIndex index) const {
  const auto found = stand_ins.find(index);
  StandIn* const dict = found != stand_ins.end() ? StandIn::of(found->second) : nullptr;
  if (dict == nullptr || !may_lack_keys.contains(index)) return;
  const py::object factory = factory_of(*dict);
  if (is_timeless(factory)) return dict->note_lack_of_keys([] { return true; });
  Inputs inputs(*this, Inputs::kCodeOnly);
  inputs.add(factory);
  dict->note_lack_of_keys([inputs = std::move(inputs)]() mutable { return inputs.unchanged(); });
}

void LiveLoop::finish() {
  for (const VariableIndex index : may_lack_keys) {
    note_lookups(index);
  }
  births.settle();
  std::ranges::for_each(copies, &CopiedContainer::copy_back);
  writes.make();
}

// A pass keeps of a generator's state only what this nest needs, but another reader may need more.
// That one is noticed when the generator next asks for an item, which is too late if it yields
// first.
bool Lowerer::expect_no_other_reader(const Activation& frame, VariableIndex index) {
  const auto own =
      std::ranges::find_if(nest_, [&](auto& each) { return each.frame.is(frame.frame); });
  const std::span generators(own, std::max(own, nest_.end() - 1));
  const bool may_change =
      assumptions_.assigned.contains(result_.places[index]) || !mutables_[index].empty();
  if (generators.empty() || !may_change || frame.frame.is(grouping_frame_) ||
      !read_across_turns(*frame.loop, program_.variables[index].name)) {
    return true;
  }
  const auto yields_twice = [](auto& level) { return may_yield_twice_in_a_turn(*level.loop); };
  if (current_run().banned.contains(kSoleReaders) ||
      (std::ranges::any_of(generators, yields_twice) && may_be_left(nest_, source_))) {
    return false;
  }
  LoopLink* link = LoopLink::innermost;
  for (auto level = nest_.begin(); level + 1 != nest_.end(); ++level, link = link->outer) {
    if (level >= own) link->sole_reader = link->outer->serial;
  }
  return true;
}

}  // namespace chunkwise
