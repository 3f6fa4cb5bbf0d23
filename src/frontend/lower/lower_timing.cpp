// Code in a loop's body that runs earlier or later than CPython would run it. It is lowered on
// trust, and then checked against what the code around it reads and changes.
#include <algorithm>

#include "analysis/edit.h"
#include "frontend/lower/lowerer.h"
#include "frontend/uses/sequence_uses.h"
#include "program/operations.h"
#include "transform/survey.h"

namespace chunkwise {
namespace {

using analysis::Abstract;
using analysis::IndexSet;
using analysis::Inference;

constexpr std::array<std::pair<analysis::Kinds, const char*>, 9> kPlainTypes = {
    {{analysis::kWhole, "builtins.int"},
     {analysis::kFloat, "builtins.float"},
     {analysis::kStr, "builtins.str"},
     {analysis::kBytes, "builtins.bytes"},
     {analysis::kDecimal, "decimal.Decimal"},
     {analysis::kinds_of(Kind::kTuple), "builtins.tuple"},
     {analysis::kinds_of(Kind::kList), "builtins.list"},
     {analysis::kinds_of(Kind::kSet), "builtins.set"},
     {analysis::kinds_of(Kind::kDict), "builtins.dict"}}};

analysis::Kinds kinds_without(const std::string& attribute) {
  analysis::Kinds lacking = py::hasattr(py::none(), attribute.c_str()) ? 0 : analysis::kNone;
  for (const auto& [kinds, type] : kPlainTypes) {
    if (!py::hasattr(library_object(type), attribute.c_str())) lacking |= kinds;
  }
  return lacking;
}

// Those of the scalars and containers that a register holds where it is used.
analysis::Kinds kinds_in(Register holder, const Function& function, const Inference& inference) {
  analysis::Kinds kinds = 0;
  for_each_instruction(function.body, [&](const Instruction& step) {
    const auto found = inference.behaviours.find(&step);
    if (found == inference.behaviours.end() || step.arguments.empty() ||
        step.arguments[0] != holder)
      return;
    const Abstract& value = found->second.arguments[0];
    kinds |= value.kinds | (inference.heap.object_kinds(value.objects) & ~analysis::kScalars);
  });
  return kinds;
}

// Whether the step looks at its operands, but not into what they hold.
bool is_shallow(const Instruction& step) {
  constexpr std::array kOps = {Op::kMove,      Op::kGetAttribute, Op::kForEach, Op::kUnpack,
                               Op::kMakeTuple, Op::kMakeList,     Op::kIf};
  return std::ranges::count(kOps, step.op) > 0 ||
         (step.op == Op::kCallMethod && step.name == Operation::kAppend) ||
         (step.op == Op::kCallLibrary && step.name == Operation::kLen);
}

// The entry that a loop is given and one that it looks up in a large collection are two objects to
// the inference, but may be one in the job.
bool may_meet(const IndexSet& some, const IndexSet& others, const analysis::Heap& heap) {
  return std::ranges::find_first_of(some, others, [&](uint32_t one, uint32_t other) {
           return one == other ||
                  (heap[one].is_copy && heap[other].is_copy && heap[one].kind == heap[other].kind &&
                   heap[one].at_entry != heap[other].at_entry);
         }) != some.end();
}

// What a part of a function touches.
struct Footprint {
  void add(const Instruction& step, const Inference& inference) {
    const auto found = inference.behaviours.find(&step);
    if (found == inference.behaviours.end()) return;
    const analysis::Behaviour& behaviour = found->second;
    const analysis::Heap& heap = inference.heap;
    IndexSet given;
    for (size_t i = 0; i < behaviour.arguments.size(); ++i) {
      const Abstract& operand = behaviour.arguments[i];
      const bool is_lazy =
          (heap.object_kinds(operand.objects) & analysis::kinds_of(analysis::kIterator)) != 0;
      const bool is_enough = (is_shallow(step) || (step.op == Op::kGetItem && i == 0)) &&
                             !is_lazy && !behaviour.runs_job_code;
      objects_read.merge(is_enough ? operand.objects : heap.reach(operand));
      given.merge(heap.reach(operand));
    }
    for (const VariableIndex variable : behaviour.loads) {
      (behaviour.runs_job_code ? objects_read : given).merge(inference.reach[variable]);
    }
    if (!behaviour.runs_job_code) objects_made.merge(behaviour.result.objects - given);
    objects_changed.merge(behaviour.mutated | behaviour.filled);
    variables_read.merge(behaviour.loads);
    variables_set.merge(behaviour.stores);
    registers_read.merge(IndexSet(step.arguments));
    if (step.result != kNoRegister) registers_set.insert(step.result);
  }

  IndexSet objects_read, objects_made, objects_changed;
  IndexSet variables_read, variables_set;
  IndexSet registers_read, registers_set;
};

// A function's steps, by how they stand to some code that runs ahead.
struct Parts {
  Parts(const Function& function, Label ahead_label, std::span<const Label> overtaken_labels,
        const Inference& inference) {
    Footprint* outside = &before;
    const std::function<void(const Block&, Footprint*)> visit = [&](const Block& block,
                                                                    Footprint* part) {
      for (const Instruction& step : block) {
        Footprint* inner = part;
        if (step.op == Op::kBlock && step.index == ahead_label) inner = &ahead, outside = &after;
        if (step.op == Op::kBlock && std::ranges::count(overtaken_labels, step.index) > 0)
          inner = &overtaken;
        (part != nullptr ? part : outside)->add(step, inference);
        for (const Block& nested : step.blocks) {
          visit(nested, inner);
        }
      }
    };
    visit(function.body, nullptr);
  }

  bool sees_changes(const analysis::Heap& heap) const {
    return may_meet(ahead.objects_read, overtaken.objects_changed, heap) ||
           ahead.variables_read.intersects(overtaken.variables_set) ||
           ahead.registers_read.intersects(overtaken.registers_set);
  }

  // Whether the code that runs ahead changes only its own objects, and iterators that it alone
  // uses.
  bool leaves_no_trace(const analysis::Heap& heap) const {
    const auto is_own_iterator = [&](uint32_t id) {
      return heap[id].kind == analysis::kIterator && !overtaken.objects_read.contains(id) &&
             !after.objects_read.contains(id);
    };
    return std::ranges::all_of(ahead.objects_changed - ahead.objects_made, is_own_iterator) &&
           ahead.variables_set.empty() &&
           !ahead.registers_set.intersects(before.registers_set | overtaken.registers_set);
  }

  Footprint before, ahead, overtaken, after;
};

// Whether a dict, set or deque may change once an iterator over it has been made in `iterator`.
bool changes_under(Register iterator, const Function& function, const Inference& inference) {
  IndexSet containers;
  bool changes = false;
  for_each_instruction(function.body, [&](const Instruction& step) {
    const auto found = inference.behaviours.find(&step);
    if (found == inference.behaviours.end()) return;
    const analysis::Behaviour& behaviour = found->second;
    changes |= may_meet(containers, behaviour.mutated | behaviour.filled, inference.heap);
    if (step.result != iterator) return;
    const analysis::Heap& heap = inference.heap;
    for (const uint32_t source : behaviour.arguments[0].objects) {
      const bool is_view = heap[source].kind == analysis::kIterator;
      for (const uint32_t id : is_view ? heap[source].factory.objects : IndexSet{source}) {
        if (heap[id].is(analysis::kDicts | analysis::kSets | analysis::kinds_of(Kind::kDeque)))
          containers.insert(id);
      }
    }
  });
  return changes;
}

// Whether nothing can fail or change in evaluating the arguments after the first.
bool has_plain_options(const Node& call) {
  const auto is_plain = [](const Node* option) {
    const Node& value = option->type == "keyword" ? option->at("value") : *option;
    return value.kind == Syntax::kName || value.kind == Syntax::kConstant ||
           value.kind == Syntax::kLambda;
  };
  return std::ranges::all_of(call.list("args").subspan(1), is_plain) &&
         std::ranges::all_of(call.list("keywords"), is_plain);
}

// Whether it is plain from a call of islice that it does not stop before the first item.
bool takes_some(const Node& call) {
  const Nodes arguments = call.list("args");
  const Node& stop = *arguments[std::min<size_t>(arguments.size() - 1, 2)];
  return stop.kind == Syntax::kConstant && !stop.constant.equal(py::int_(0));
}

}  // namespace

// A container takes the items as they come. A list of them imitates that.
Operand Lowerer::update_from(const Operand& container, const Operand& generator) {
  if (assumptions_.keeps_step) throw Unsupported{"update with this generator; use a for statement"};
  ReadAhead span{.function = function_};
  Operand items;
  Operand result;
  stop_on("builtins.BaseException", [&] {
    span.ahead = out_->marked_block([&] { items = call_helper("to_list", {generator}); });
    span.overtaken = {
        out_->marked_block([&] { result = call_builtin_method(container, "update", {{items}}); })};
  });
  read_aheads_.push_back(std::move(span));
  return result;
}

// `generator` runs all of one, and wraps the code that takes each item.
void Lowerer::run_ahead(const std::function<void(const Emitter::Wrapper&)>& generator) {
  ReadAhead span{.function = function_, .may_be_skipped = true};
  span.ahead = out_->marked_block([&] {
    generator(
        [&](const Body& consumer) { span.overtaken.push_back(out_->marked_block(consumer)); });
  });
  read_aheads_.push_back(std::move(span));
}

// Whether the iterator is sure to be asked for an item, before anything else happens.
bool Lowerer::is_surely_started(const Node& iterator) const {
  if (!is_started_at_once(iterator)) return false;
  const Node& user = *iterator.parent;
  if (iterator.role == "iter") return user.kind != Syntax::kGeneratorExp || is_surely_started(user);
  const std::string_view name = last_name(user.at("func"));
  if (assumptions_.own_consumers.contains(&user) || !has_plain_options(user)) return false;
  if (name == "islice") return takes_some(user) && is_surely_started(user);
  return name != "enumerate" || is_surely_started(user);
}

// What a generator that starts later is to go through. CPython makes its iterator now.
Operand Lowerer::waiting(const Operand& iterable) {
  return own_iterator(iterable, [&](const Operand& plain) -> Operand {
    if (plain.form == Form::kChoice) throw Unsupported{"one of several generators, started later"};
    if (plain.form != Form::kRegister) return require_iterable(plain), plain;
    const Register iterator = emit(Op::kCallLibrary, {plain}, "builtins.iter").reg;
    if (assumptions_.keeps_iterators) return {.reg = iterator, .is_iterator = true};
    dropped_iterators_.emplace(function_, iterator);
    return plain;
  });
}

// A method is looked up after its arguments. This fails first, where that would.
void Lowerer::require_method(const Operand& receiver, const Node& method) {
  const auto look_up = [&](const Operand& lacking) {
    call_builtin_method(lacking, method.word("attr"), {});
    out_->stop("");
  };
  if (receiver.form == Form::kConstant || receiver.form == Form::kTuple) {
    const py::object like = receiver.form == Form::kTuple ? py::tuple() : receiver.object;
    if (!py::hasattr(like, method.word("attr").c_str())) look_up(receiver);
  }
  if (const std::string& name = method.word("attr");
      receiver.form == Form::kRecord && !name.starts_with('_') && !is_record_method(name) &&
      !column_of_attribute(program_.schema, name)) {
    throw Unsupported{"a method that a record lacks"};
  }
  if (receiver.form != Form::kRegister || receiver.object) return;
  late_lookups_.emplace_back(function_, receiver.reg, &method);
  const analysis::Kinds lacking = assumptions_.lacking[&method];
  for (const auto& [kinds, type] : kPlainTypes) {
    if ((kinds & lacking) == 0) continue;
    const Operand test = emit(Op::kCallLibrary, {receiver, Operand::live(library_object(type))},
                              "builtins.isinstance");
    when(test, [&] { out_->stop(""); });
  }
  if ((lacking & analysis::kNone) == 0) return;
  when(compare("is", receiver, Operand::none()), [&] { look_up(Operand::none()); });
}

void Lowerer::check_timing(ClassFlow& flow) {
  if (late_lookups_.empty() && read_aheads_.empty() && dropped_iterators_.empty()) return;
  const analysis::Survey& survey = flow.survey();
  const Inference& inference = survey.inference;
  const std::vector<Function>& functions = survey.loop.program.functions;
  for (const auto& [function, iterator] : dropped_iterators_) {
    if (changes_under(iterator, functions[function], inference))
      outdated_ = assumptions_.keeps_iterators = true;
  }
  for (const auto& [function, receiver, method] : late_lookups_) {
    const analysis::Kinds lacking =
        kinds_in(receiver, functions[function], inference) & kinds_without(method->word("attr"));
    analysis::Kinds& known = assumptions_.lacking[method];
    outdated_ = outdated_ || (lacking & ~known) != 0;
    known |= lacking;
  }
  for (const ReadAhead& span : read_aheads_) {
    const Parts parts(functions[span.function], span.ahead, span.overtaken, inference);
    if (parts.sees_changes(inference.heap) ||
        (span.may_be_skipped && !parts.leaves_no_trace(inference.heap))) {
      outdated_ = assumptions_.keeps_step = true;
    }
    Function& function = program_.functions[span.function];
    analysis::rewrite(function, function.body, [&](Instruction& step, analysis::Builder& out) {
      const bool is_mark =
          step.op == Op::kBlock &&
          (step.index == span.ahead || std::ranges::count(span.overtaken, step.index) > 0);
      if (is_mark) out.keep(std::move(step.blocks[0]));
      return is_mark;
    });
  }
}

}  // namespace chunkwise
